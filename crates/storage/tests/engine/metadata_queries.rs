//! Compares the answers that come from indexes and descriptors alone with the full reference.
//!
//! Export, verify and rewind skip the pages that these answers omit. Small index blocks put a block
//! boundary within most pages, and a branch at every LSN truncates the files at every position.

use std::{collections::BTreeSet, time::Duration};

use pagestore_bucket::MemoryFaults;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::{ChangeQuery, StorageConfig};
use pagestore_types::{Lsn, WrittenPages};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::support::{
    Database, PAGE_BYTES, create_additions, create_manual_config, create_small_config,
    start_cluster,
};

const PAGE_COUNT: u64 = 400;
const COMMIT_COUNT: u64 = 24;

async fn commit_random_records(database: &mut Database, random: &mut SmallRng, stride: u64) {
    let page_count = if random.random_ratio(1, 8) { PAGE_COUNT / 2 } else { PAGE_COUNT };
    let generate_record = |_| {
        // Page 0 has so many chunks that they fill more blocks than one listing reads.
        let page = random.random_range(0..page_count).saturating_sub(40) / stride * stride;
        let operation = match random.random_range(0..8) {
            0 => Operation::Discard,
            1 | 2 => Operation::Add { offset: 8, value: random.random() },
            _ => Operation::Image { data: vec![random.random_range(1..=255); PAGE_BYTES] },
        };
        Record { page, operation }
    };
    let records = (0..20).map(generate_record).collect();
    database.commit(Commit { lsn: database.history.get_last_lsn() + 1, page_count, records }).await;
    if random.random_ratio(1, 8) {
        database.attachment.flusher.flush().await.unwrap();
    }
}

fn read_expected_page(database: &Database, page: u64, lsn: u64) -> Vec<u8> {
    database.history.read_page(page, lsn).unwrap_or(vec![0; PAGE_BYTES])
}

/// Returns the pages that have a record in a commit above `lsn`.
fn list_recorded_pages(database: &Database, lsn: u64) -> BTreeSet<u64> {
    let commits = database.history.get_commits().iter().filter(|commit| commit.lsn > lsn);
    commits.flat_map(|commit| &commit.records).map(|record| record.page).collect()
}

async fn verify_listings(database: &Database, lsn: u64, context: &str) {
    let has_content = |&page: &u64| read_expected_page(database, page, lsn) != [0; PAGE_BYTES];
    let expected_pages: BTreeSet<_> = (0..PAGE_COUNT).filter(has_content).collect();
    // A listing continues at any page.
    for first_page in expected_pages.iter().flat_map(|&page| [page, page + 1]).chain([0]) {
        let written =
            database.attachment.listings.list_written_pages(first_page, Lsn(lsn)).await.unwrap();
        assert!(written.end_page > first_page, "{context}, lsn {lsn}: {written:?}");
        for page in expected_pages.range(first_page..written.end_page) {
            assert!(
                written.ranges.iter().any(|range| range.contains(page)),
                "{context}, lsn {lsn}: the listing from page {first_page} omits page {page}"
            );
        }
    }
}

async fn verify_changes(database: &Database, after_lsn: u64, context: &str) {
    let query = ChangeQuery { after_lsn: Lsn(after_lsn), ..ChangeQuery::default() };
    let changes = database.attachment.versions.read_changes(query).await.unwrap();
    let Some(pages) = changes.pages else { return };
    for page in (0..changes.min_page_count).filter(|page| !pages.contains(page)) {
        let [before, after] =
            [after_lsn, changes.lsn.0].map(|lsn| read_expected_page(database, page, lsn));
        assert!(before == after, "{context}: the changes after lsn {after_lsn} omit page {page}");
    }
}

#[tokio::test(start_paused = true)]
async fn listings_and_changes_of_branches_at_every_lsn_match_the_reference() {
    for seed in 0..6 {
        let mut random = SmallRng::seed_from_u64(seed);
        let config = if seed < 4 { create_manual_config() } else { create_small_config() };
        let layer_block_length = 1 + seed as usize % 3;
        let config = StorageConfig { layer_block_length, shared_memory_bytes: 8 << 20, ..config };
        let (_cluster, a, _, mut parent) = start_cluster(config).await;
        let stride = [16, 7][seed as usize % 2];
        for _ in 0..COMMIT_COUNT {
            commit_random_records(&mut parent, &mut random, stride).await;
        }
        for lsn in 0..=COMMIT_COUNT {
            let context = format!("seed {seed}, branch at lsn {lsn}");
            let mut branch = parent.create_branch(lsn, &a).await.unwrap();
            verify_listings(&branch, lsn, &context).await;
            for _ in 0..3 {
                commit_random_records(&mut branch, &mut random, stride).await;
            }
            branch.attachment.flusher.flush().await.unwrap();
            let child = branch.create_branch(lsn + 1, &a).await.unwrap();
            verify_listings(&child, lsn + 1, &context).await;
            verify_listings(&branch, lsn + 2, &context).await;
            for after_lsn in lsn.saturating_sub(1)..=lsn + 3 {
                verify_changes(&branch, after_lsn, &context).await;
            }
            verify_listings(&parent, lsn, &format!("seed {seed}, parent")).await;
            verify_changes(&parent, lsn, &format!("seed {seed}, parent")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_listing_of_a_branch_names_no_page_of_a_later_commit_of_its_parent() {
    for stride in [1, 5] {
        let config = StorageConfig { layer_block_length: 2, ..create_manual_config() };
        let (_cluster, a, _, mut parent) = start_cluster(config).await;
        parent.commit(create_additions(1, 1000, [0, 700])).await;
        parent.commit(create_additions(2, 1000, (1..900).step_by(stride))).await;
        parent.attachment.flusher.flush().await.unwrap();
        let branch = parent.create_branch(1, &a).await.unwrap();
        let (mut first_page, mut pages) = (0, Vec::new());
        while first_page < u64::MAX {
            let written =
                branch.attachment.listings.list_written_pages(first_page, Lsn(1)).await.unwrap();
            assert!([1, 701, u64::MAX].contains(&written.end_page), "{written:?}");
            pages.extend(written.ranges.into_iter().flatten());
            first_page = written.end_page;
        }
        assert_eq!(pages, [0, 700]);
    }
}

#[tokio::test(start_paused = true)]
async fn changes_name_no_page_of_hidden_history() {
    let read_pages = async |database: &Database, after_lsn, hidden_lsn| {
        let (after_lsn, hidden_lsn) = (Lsn(after_lsn), Lsn(hidden_lsn));
        let query = ChangeQuery { after_lsn, hidden_lsn, ..ChangeQuery::default() };
        database
            .attachment
            .versions
            .read_changes(query)
            .await
            .unwrap()
            .pages
            .map(BTreeSet::from_iter)
    };
    let (_cluster, _a, _, mut database) = start_cluster(create_manual_config()).await;
    for (lsn, page) in [(1, 5), (2, 9), (3, 11)] {
        database.commit(create_additions(lsn, 16, [page])).await;
        if lsn > 1 {
            database.attachment.flusher.flush().await.unwrap();
        }
    }
    assert_eq!(read_pages(&database, 1, 1).await, None);
    // Neither a caller with all history nor a later file loses its page list.
    assert_eq!(read_pages(&database, 0, 0).await, Some(list_recorded_pages(&database, 0)));
    assert_eq!(read_pages(&database, 2, 1).await, Some(list_recorded_pages(&database, 2)));
}

#[tokio::test(start_paused = true)]
async fn the_listing_of_a_branch_omits_a_page_that_was_discarded_before_it() {
    let (_cluster, a, _, mut parent) = start_cluster(create_manual_config()).await;
    parent.commit(create_additions(1, 1000, [700])).await;
    let records = vec![Record { page: 700, operation: Operation::Discard }];
    parent.commit(Commit { lsn: 2, page_count: 1000, records }).await;
    let branch = parent.create_branch(2, &a).await.unwrap();
    let written = branch.attachment.listings.list_written_pages(0, Lsn(2)).await.unwrap();
    assert!(written.ranges.is_empty(), "the listing names a page of the earlier history");
}

/// Returns all responses of the listing at the last LSN.
async fn list_responses(database: &Database, hidden_lsn: u64) -> Vec<WrittenPages> {
    let (lsn, mut responses) = (Lsn(database.history.get_last_lsn()), Vec::<WrittenPages>::new());
    while let first_page = responses.last().map_or(0, |it| it.end_page)
        && first_page < u64::MAX
    {
        let listing =
            database.attachment.listings.list_readable_pages(first_page, lsn, Lsn(hidden_lsn));
        responses.push(listing.await.unwrap());
        assert!(responses[responses.len() - 1].end_page > first_page);
    }
    responses
}

#[tokio::test(start_paused = true)]
async fn a_listing_without_history_depends_only_on_the_listed_version() {
    for seed in 0..6 {
        let mut random = SmallRng::seed_from_u64(seed);
        let config = if seed < 3 { create_manual_config() } else { create_small_config() };
        let config =
            StorageConfig { layer_block_length: 2, shared_memory_bytes: 8 << 20, ..config };
        let (_cluster, a, _, mut parent) = start_cluster(config).await;
        for lsn in 1..=COMMIT_COUNT {
            commit_random_records(&mut parent, &mut random, [1, 7, 16][seed as usize % 3]).await;
            let has_content =
                |&page: &u64| read_expected_page(&parent, page, lsn) != [0; PAGE_BYTES];
            let expected_pages = Vec::from_iter((0..PAGE_COUNT).filter(has_content));
            let responses = list_responses(&parent, lsn).await;
            assert_eq!(responses.len(), 1);
            let pages = Vec::from_iter(responses[0].ranges.iter().cloned().flatten());
            assert_eq!(pages, expected_pages, "seed {seed}, lsn {lsn}");
            if lsn % 5 == 0 {
                let branch = parent.create_branch(lsn, &a).await.unwrap();
                assert_eq!(list_responses(&branch, 0).await, responses, "seed {seed}, lsn {lsn}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_without_history_progresses_and_names_damaged_pages() {
    let config = StorageConfig { shared_memory_bytes: 0, ..StorageConfig::new(256 << 20, 0) };
    let (cluster, _a, _, mut database) = start_cluster(config).await;
    let discarded_pages = (1..1000).map(|index| index * 1000 + 6);
    let pages = [0, 1_000_001].into_iter().chain(discarded_pages.clone());
    database.commit(create_additions(1, 1 << 20, pages)).await;
    let records = discarded_pages.map(|page| Record { page, operation: Operation::Discard });
    database.commit(Commit { lsn: 2, page_count: 1 << 20, records: records.collect() }).await;
    database.attachment.flusher.flush().await.unwrap();
    cluster.store.corrupt_object(&cluster.list_layer_keys(&database)[0], 0);
    database.attachment.maintenance.evict().await.unwrap();
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(400)));
    let responses = list_responses(&database, 2).await;
    assert!(
        responses.len() > 2 && responses.iter().all(|it| it.end_page % 1000 != 7),
        "{responses:?}"
    );
    let pages = Vec::from_iter(responses.into_iter().flat_map(|it| it.ranges).flatten());
    assert_eq!(pages, [0, 1_000_001]);
}
