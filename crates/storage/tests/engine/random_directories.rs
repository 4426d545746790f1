//! Compares the page directory with the reference replay, for each page size, while its entries are
//! evicted and its database is changed, flushed, compacted, expired and branched.
//!
//! `PAGESTORE_FIRST_SEED` and `PAGESTORE_SEED_COUNT` select other seeds.

use std::time::Duration;

use pagestore_platform::MemoryDisk;
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{Lsn, PageSize};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::sleep;

use crate::{planned_reads::*, support::*};

const STEP_COUNT: usize = 250;
const DENSE_PAGE_COUNT: u64 = 70;
const SPARSE_PAGES: [u64; 3] = [1 << 17, 1 << 40, u64::MAX - 1];

/// The numbers of reads by the path that they have taken.
#[derive(Debug, Default)]
struct ReadCounts {
    served: usize,
    one_block: usize,
    several_blocks: usize,
}

struct Run {
    cluster: Cluster,
    server: Server,
    database: Database,
    random: SmallRng,
    /// The page count between two shrinks. The pages of a dense database are pinned while it is busy.
    max_page_count: u64,
    pending_reads: Vec<(PendingRead, Option<Vec<u8>>)>,
}

impl Run {
    /// Half of the draws are one of four hot pages.
    fn draw_page(&mut self) -> u64 {
        match self.random.random_range(0..16) {
            0 => *SPARSE_PAGES.choose(&mut self.random).unwrap(),
            1..8 => self.random.random_range(0..DENSE_PAGE_COUNT),
            _ => self.random.random_range(0..4) * 20,
        }
    }

    fn generate_operation(&mut self, image_percent: u32) -> Operation {
        let (page_bytes, random) = (self.database.history.get_page_size(), &mut self.random);
        let length = random.random_range(1..=64);
        let [source, destination] = [(); 2].map(|()| random.random_range(0..page_bytes - 64));
        if random.random_ratio(image_percent, 100) {
            let mut data = vec![random.random(); page_bytes];
            random.fill(&mut data[..source]);
            return Operation::Image { data };
        }
        match random.random_range(0..100) {
            0 => Operation::Discard,
            1..20 => Operation::Copy { source, destination, length },
            20..50 => Operation::Add { offset: source, value: random.random() },
            _ => Operation::Write { offset: source, data: vec![random.random(); length] },
        }
    }

    async fn commit_records(&mut self, record_count: usize, image_percent: u32) {
        let page_count = match self.random.random_ratio(1, 25) {
            true => self.random.random_range(1..DENSE_PAGE_COUNT),
            false => self.max_page_count,
        };
        let mut records = Vec::from_iter((0..record_count).map(|_| Record {
            page: self.draw_page(),
            operation: self.generate_operation(image_percent),
        }));
        records.retain(|record| record.page < page_count);
        let lsn = self.database.history.get_last_lsn() + self.random.random_range(1..=2);
        let commit = Commit { lsn, page_count, records };
        match self.random.random_ratio(1, 40) && record_count < 20 {
            true => self.database.commit_as_stream(commit).await,
            false => self.database.commit(commit).await,
        }
    }

    async fn read_pages(&mut self, counts: &mut ReadCounts) {
        for _ in 0..self.random.random_range(0..24) {
            let (page, age) = (self.draw_page(), [0, 0, 0, 1, 4, 30].choose(&mut self.random));
            let lsn = self.database.history.get_last_lsn().saturating_sub(*age.unwrap());
            if self.random.random_ratio(1, 4) {
                if let ReadStart::Pending(read) =
                    start_read(&self.cluster, &self.database, page, lsn)
                {
                    self.pending_reads.push((read, self.database.history.read_page(page, lsn)));
                }
                continue;
            }
            match check_planned_read(&self.cluster, &self.database, (page, lsn), &mut self.random)
                .await
            {
                Some(0) => counts.served += 1,
                Some(1) => counts.one_block += 1,
                Some(_) => counts.several_blocks += 1,
                None => {}
            }
        }
        let reads = Vec::from_iter(self.pending_reads.extract_if(.., |_| self.random.random()));
        for (read, expected) in reads {
            let content = read.supply_blocks(&mut self.random);
            assert!(content.is_none_or(|content| Some(content.to_vec()) == expected));
        }
    }

    async fn run_step(&mut self) {
        let (attachment, last_lsn) =
            (self.database.attachment.clone(), self.database.history.get_last_lsn());
        match self.random.random_range(0..100) {
            0..55 => {
                let record_count = self.random.random_range(0..16);
                self.commit_records(record_count, 4).await
            }
            55..58 => self.commit_records(400, 0).await,
            58..61 => self.commit_records(40, 60).await,
            61..73 => attachment.flusher.flush().await.unwrap(),
            73..75 => attachment.maintenance.compact().await.unwrap(),
            75 => attachment.maintenance.evict().await.unwrap(),
            76..78 => {
                let lsn = Lsn(last_lsn.saturating_sub(self.random.random_range(0..20)));
                _ = attachment.retention.expire_versions(lsn).await;
            }
            78 => {
                let lsn = last_lsn.saturating_sub(self.random.random_range(0..8));
                if let Ok(branch) = self.database.create_branch(lsn, &self.server).await {
                    self.database = branch;
                }
            }
            79..90 => {
                // The cache then has room for none, some or all of the pages.
                let page_count = *[0, 4, 16, 64, 4096].choose(&mut self.random).unwrap();
                let byte_count = page_count * (self.database.history.get_page_size() as u64 + 512);
                self.server.engine.limit_cache(byte_count);
                sleep(Duration::from_millis(self.random.random_range(0..200))).await;
            }
            90..93 => self.server.engine.limit_arena(self.random.random_range(0..24 << 20)),
            _ => sleep(Duration::from_millis(self.random.random_range(0..3000))).await,
        }
    }
}

async fn run_seed(seed: u64, counts: &mut ReadCounts) {
    let mut random = SmallRng::seed_from_u64(seed);
    let page_bytes = [512, 8192, 512, 1024, 65_536, 4096][seed as usize % 6];
    let mut config = StorageConfig {
        keeps_pages_compressed: random.random(),
        max_attachment_bytes: 64 << 20,
        ..StorageConfig::new(256 << 20, 1 << 30)
    };
    config.compaction = create_small_config().compaction;
    config.compaction.target_layer_bytes = page_bytes * [8, 32, 512].choose(&mut random).unwrap();
    let mut cluster = Cluster::new(config);
    let server = cluster.start_server("a", MemoryDisk::new()).await;
    let page_size = PageSize::try_from(page_bytes).unwrap();
    let database = cluster.create_database_with_page_size(&server, page_size).await;
    let max_page_count = if random.random_ratio(1, 3) { u64::MAX } else { DENSE_PAGE_COUNT };
    let mut run =
        Run { cluster, server, database, random, max_page_count, pending_reads: Vec::new() };
    run.commit_records(100, 100).await;
    for _ in 0..STEP_COUNT {
        run.run_step().await;
        run.read_pages(counts).await;
    }
    // Images have been made from the directory, so the files must be right without it.
    let Run { mut cluster, server, mut database, mut random, .. } = run;
    let server = cluster.crash_and_restart(&server, false).await;
    database.attach(&server).await;
    for page in (0..DENSE_PAGE_COUNT).chain(SPARSE_PAGES) {
        let read = (page, database.history.get_last_lsn());
        check_planned_read(&cluster, &database, read, &mut random).await;
    }
}

#[test]
fn random_reads_match_the_reference_while_entries_are_evicted() {
    let get_number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first_seed = get_number("PAGESTORE_FIRST_SEED", 0);
    let mut counts = ReadCounts::default();
    for seed in first_seed..first_seed + get_number("PAGESTORE_SEED_COUNT", 18) {
        println!("seed {seed}");
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap()
            .block_on(run_seed(seed, &mut counts));
    }
    println!("{counts:?}");
    assert!(counts.served.min(counts.one_block).min(counts.several_blocks) > 100, "{counts:?}");
}
