//! Compares random histories with the reference replay at every LSN.

use std::{collections::VecDeque, mem::replace, time::Duration};

use pagestore_manifest::LayerCatalog;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::{ChangeQuery, StorageConfig};
use pagestore_types::{Lsn, WriterToken};
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

use crate::planned_reads::{PendingRead, ReadStart, start_read};
use crate::support::{Cluster, Database, PAGE_BYTES, create_small_config, start_cluster};

/// The pages that histories use: a dense range, and a few that are far apart.
fn list_pages() -> Vec<u64> {
    (0..28).chain([1 << 20, 1 << 40, u64::MAX - 1]).collect()
}

#[derive(Clone, Debug)]
enum Step {
    /// `page_count` is an index into the pages, and `None` keeps the count. With `hot_page`, all
    /// records change one page, so that its chunks get long.
    Commit {
        seed: u64,
        record_count: usize,
        page_count: Option<usize>,
        hot_page: Option<usize>,
    },
    Flush,
    Compact,
    Evict,
    SetRetention(Option<u64>),
    Sleep {
        seconds: u64,
    },
    OpenWriter,
    /// Continues with a branch at one of the retained LSNs.
    Branch {
        lsn_offset: u64,
    },
    /// Continues with the ancestor or branch that has been idle for longest.
    SwitchDatabase,
    Move {
        is_prefetched: bool,
    },
    Crash {
        keeps_disk: bool,
    },
    Verify,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let page_count = prop::option::weighted(0.3, prop_oneof![0..=31usize, Just(31)]);
    let commit =
        (any::<u64>(), 0..24usize, page_count).prop_map(|(seed, record_count, page_count)| {
            Step::Commit { seed, record_count, page_count, hot_page: None }
        });
    let hot_commit =
        (any::<u64>(), 50..300usize, 0..3usize).prop_map(|(seed, record_count, page)| {
            Step::Commit { seed, record_count, page_count: None, hot_page: Some(page * 9) }
        });
    prop_oneof![
        30 => commit,
        4 => hot_commit,
        10 => Just(Step::Flush),
        2 => Just(Step::Compact),
        2 => Just(Step::Evict),
        2 => prop::option::weighted(0.8, 0..6u64).prop_map(Step::SetRetention),
        5 => (0..4u64).prop_map(|seconds| Step::Sleep { seconds }),
        1 => Just(Step::OpenWriter),
        2 => (0..12u64).prop_map(|lsn_offset| Step::Branch { lsn_offset }),
        2 => Just(Step::SwitchDatabase),
        2 => any::<bool>().prop_map(|is_prefetched| Step::Move { is_prefetched }),
        2 => any::<bool>().prop_map(|keeps_disk| Step::Crash { keeps_disk }),
        2 => Just(Step::Verify),
    ]
}

fn generate_operation(random: &mut SmallRng, allows_image: bool) -> Operation {
    let length: usize = random.random_range(0..=96);
    let mut generate_offset = |length| random.random_range(0..=PAGE_BYTES - length);
    let (source, destination) = (generate_offset(length), generate_offset(length));
    let offset = generate_offset(8);
    match random.random_range(usize::from(!allows_image)..6) {
        0 => {
            let fill_byte = random.random();
            let data =
                (0..PAGE_BYTES).map(|i| if i < source { random.random() } else { fill_byte });
            Operation::Image { data: data.collect() }
        }
        1 if allows_image && length.is_multiple_of(4) => Operation::Discard,
        1 => Operation::Copy { source, destination, length },
        2 => Operation::Add { offset, value: random.random() },
        _ => Operation::Write {
            offset: source,
            data: (0..length).map(|_| random.random()).collect(),
        },
    }
}

fn generate_commit(database: &Database, step: &Step) -> Commit {
    let &Step::Commit { seed, record_count, page_count, hot_page } = step else { unreachable!() };
    let mut random = SmallRng::seed_from_u64(seed);
    let (mut pages, last_lsn) = (list_pages(), database.history.get_last_lsn());
    let page_count = match page_count {
        Some(index) => pages.get(index).copied().unwrap_or(u64::MAX),
        None if last_lsn == 0 => 28,
        None => database.history.get_page_count(last_lsn),
    };
    pages.retain(|&page| page < page_count);
    let records = (0..if pages.is_empty() { 0 } else { record_count }).map(|_| Record {
        page: pages[hot_page.unwrap_or_else(|| random.random_range(0..1000)) % pages.len()],
        operation: generate_operation(&mut random, hot_page.is_none()),
    });
    let records = records.collect();
    Commit { lsn: last_lsn + random.random_range(1..=2), page_count, records }
}

/// Checks that the change feed names every page that differs between two retained LSNs.
async fn verify_changes(database: &Database) {
    let history = &database.history;
    for lsn in (0..=history.get_last_lsn()).rev().step_by(5) {
        let changes = database
            .attachment
            .versions
            .read_changes(ChangeQuery { after_lsn: Lsn(lsn), ..ChangeQuery::default() });
        let changes = changes.await.unwrap();
        assert_eq!(changes.lsn.0, history.get_last_lsn());
        let Some(changed_pages) = changes.pages else { continue };
        for page in list_pages().into_iter().filter(|&page| page < changes.min_page_count) {
            let read_page = |lsn| history.read_page(page, lsn).unwrap_or(vec![0; PAGE_BYTES]);
            assert!(read_page(lsn) == read_page(changes.lsn.0) || changed_pages.contains(&page));
            if let Some(records) = &changes.records {
                let mut content = read_page(lsn);
                let records = records.iter().flatten().filter(|record| record.page == page);
                records.for_each(|record| record.operation.apply(&mut content));
                assert_eq!(content, read_page(changes.lsn.0), "page {page} after lsn {lsn}");
            }
        }
    }
}

/// Checks that every page that the listing of a retained LSN omits is zeros.
async fn verify_written_pages(database: &Database) {
    let oldest_lsn = database.attachment.describe().status.oldest_lsn;
    for lsn in (oldest_lsn.0..=database.history.get_last_lsn()).rev().step_by(5) {
        for first_page in [0, 9, 1 << 40] {
            let written =
                match database.attachment.listings.list_written_pages(first_page, Lsn(lsn)).await {
                    Ok(written) => written,
                    Err(error) => return database.check_read(0, lsn, Err(error)),
                };
            assert!(written.end_page > first_page);
            for page in list_pages()
                .into_iter()
                .filter(|page| (first_page..written.end_page).contains(page))
            {
                let is_zeros = database
                    .history
                    .read_page(page, lsn)
                    .is_none_or(|data| data == [0; PAGE_BYTES]);
                assert!(is_zeros || written.ranges.iter().any(|range| range.contains(&page)));
            }
        }
    }
}

/// Looks up pages at recent LSNs, and completes some of the disk reads that this and earlier calls have planned.
fn look_up_pages(
    cluster: &Cluster,
    database: &Database,
    pending_reads: &mut Vec<(PendingRead, Option<Vec<u8>>)>,
    random: &mut SmallRng,
) {
    for page in list_pages() {
        let Some(age) = [0, 0, 0, 1, 5].get(random.random_range(0..12)) else { continue };
        let lsn = database.history.get_last_lsn().saturating_sub(*age);
        match start_read(cluster, database, page, lsn) {
            ReadStart::Finished(outcome) => database.check_read(page, lsn, outcome),
            ReadStart::Pending(read) => {
                pending_reads.push((read, database.history.read_page(page, lsn)))
            }
            ReadStart::Slow => {}
        }
    }
    let reads = Vec::from_iter(pending_reads.extract_if(.., |_| random.random_bool(0.4)));
    for (mut read, expected) in reads {
        if random.random_bool(0.05) {
            read.corrupt_block(random);
            assert_eq!(read.supply_blocks(random), None);
        } else if let Some(content) = read.supply_blocks(random) {
            assert_eq!(Some(content.to_vec()), expected);
        }
    }
}

async fn run_history(config: StorageConfig, steps: Vec<Step>, streams_commits: bool) {
    let (mut cluster, mut owner, mut other, mut database) = start_cluster(config).await;
    // For each commit, when it was submitted; and the shortest retention there has been.
    let (mut submissions, mut min_retention_s) = (Vec::new(), None);
    let (mut idle_databases, mut branch_lsn) = (VecDeque::new(), 0);
    let (mut pending_reads, mut random) = (Vec::new(), SmallRng::seed_from_u64(steps.len() as u64));
    for (step_index, step) in steps.iter().enumerate() {
        match *step {
            Step::Commit { seed, .. } => {
                let commit = generate_commit(&database, step);
                submissions.push((commit.lsn, Instant::now()));
                match streams_commits && seed % 4 == 0 {
                    true => database.commit_as_stream(commit).await,
                    false => database.commit(commit).await,
                }
            }
            Step::Flush => database.attachment.flusher.flush().await.unwrap(),
            Step::Compact => database.attachment.maintenance.compact().await.unwrap(),
            Step::Evict => database.attachment.maintenance.evict().await.unwrap(),
            Step::SetRetention(retention_s) => {
                min_retention_s = min_retention_s.into_iter().chain(retention_s).min();
                database.attachment.retention.set_retention(retention_s).await.unwrap();
            }
            Step::Sleep { seconds } => sleep(Duration::from_secs(seconds)).await,
            Step::OpenWriter => {
                let token = WriterToken(100 + step_index as u128);
                database.epoch = database.attachment.writer.open_writer(token).await.unwrap().0;
            }
            Step::Branch { lsn_offset } => {
                let lsn = database.history.get_last_lsn().saturating_sub(lsn_offset);
                match database.create_branch(lsn, &owner).await {
                    Ok(branch) => {
                        let parent_lsn = replace(&mut branch_lsn, branch.history.get_last_lsn());
                        idle_databases.push_back((
                            replace(&mut database, branch),
                            submissions.clone(),
                            parent_lsn,
                        ));
                    }
                    Err(error) => database.check_read(0, lsn, Err(error)),
                }
            }
            Step::SwitchDatabase => {
                idle_databases.push_back((database, submissions, branch_lsn));
                (database, submissions, branch_lsn) = idle_databases.pop_front().unwrap();
            }
            Step::Move { is_prefetched } => {
                for (idle, ..) in &mut idle_databases {
                    idle.move_between(&owner, &other).await;
                }
                if is_prefetched {
                    let hot_set = database.attachment.prepare_move().await.unwrap();
                    other.engine.prefetch(database.id, hot_set, Duration::MAX).await.unwrap();
                }
                database.move_between(&owner, &other).await;
                std::mem::swap(&mut owner, &mut other);
            }
            Step::Crash { keeps_disk } => {
                owner = cluster.crash_and_restart(&owner, keeps_disk).await;
                database.attach(&owner).await;
                for (idle, ..) in &mut idle_databases {
                    idle.attach(&owner).await;
                }
            }
            Step::Verify => database.verify(&list_pages()).await,
        }
        if steps.len().is_multiple_of(4) {
            // The cache moves or loses the entries of the slabs above the limit.
            owner.engine.limit_arena(random.random_range(0..8 << 20));
            sleep(Duration::from_millis(random.random_range(0..20))).await;
        }
        // The other histories keep their caches cold.
        if !steps.len().is_multiple_of(3) {
            look_up_pages(&cluster, &database, &mut pending_reads, &mut random);
        }
        let oldest_lsn = database.attachment.describe().status.oldest_lsn;
        if let Some((_, submission_time)) =
            submissions.iter().find(|(lsn, _)| *lsn == oldest_lsn.0 && *lsn > branch_lsn)
        {
            assert!(submission_time.elapsed() >= Duration::from_secs(min_retention_s.unwrap()));
        } else {
            assert_eq!(oldest_lsn, Lsn(branch_lsn));
        }
    }
    drop(pending_reads);
    database.verify(&list_pages()).await;
    verify_changes(&database).await;
    verify_written_pages(&database).await;
    for (idle, ..) in idle_databases {
        idle.attachment.maintenance.evict().await.unwrap();
        idle.verify(&list_pages()).await;
        owner.engine.delete(idle.id).await.unwrap();
    }

    // With all history expired, one image of the written pages is all that stays.
    database.attachment.retention.set_retention(Some(0)).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    database.attachment.maintenance.compact().await.unwrap();
    let diagnostics = database.attachment.describe();
    assert!(diagnostics.layers.iter().all(|layer| layer.kind == "image"), "{diagnostics:#?}");
    let keys = cluster.list_layer_keys(&database);
    let manifest = cluster.read_manifest(&database).await;
    let catalog = LayerCatalog::load(&cluster.store.connect(), &manifest).await.unwrap();
    let inherited_count =
        catalog.iter_layers(&manifest).filter(|layer| layer.origin.is_some()).count();
    assert_eq!(keys.len() + inherited_count, diagnostics.layer_count, "{keys:#?}");
    owner = cluster.crash_and_restart(&owner, false).await;
    database.attach(&owner).await;
    database.verify(&list_pages()).await;
}

proptest! {
    #[test]
    fn random_histories_match_the_reference(
        steps in prop::collection::vec(generate_step(), 1..120),
        target_layer_bytes in prop::sample::select(vec![2048, 4096, 16_384, 1 << 20]),
        shared_memory_bytes in prop::sample::select(vec![0, 8 << 20]),
        is_compression_enabled: bool,
        streams_commits: bool,
        creates_branches: bool,
    ) {
        let mut steps = steps;
        steps.retain(|step| creates_branches || !matches!(step, Step::Branch { .. }));
        let mut config = StorageConfig { shared_memory_bytes, is_compression_enabled, ..create_small_config() };
        config.compaction.target_layer_bytes = target_layer_bytes;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run_history(config, steps, streams_commits));
    }
}
