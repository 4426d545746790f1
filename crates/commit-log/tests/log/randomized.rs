//! Seeded histories of appends and flushes under store faults, each ending in a seal that races
//! the live owner. `PAGESTORE_LOG_SEED_COUNT` sets the number of seeds.

use std::time::Duration;

use pagestore_bucket::MemoryFaults;
use pagestore_commit_log::{BatchPolicy, DurabilityTicket, LogConfig, LogError, LogPayload};
use pagestore_types::{DatabaseId, Generation, Lsn};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use crate::fixture::*;

const DATABASE_COUNT: usize = 4;

#[derive(Default)]
pub struct History {
    pub entries: Vec<(LogPayload, DurabilityTicket)>,
    last_lsn: u64,
    last_epoch: u64,
    /// The entries that a flush has covered, with their highest LSN and epoch.
    flushed_count: usize,
    pub flushed_lsn: u64,
    pub flushed_epoch: u64,
}

impl History {
    fn count_durable_entries(&self) -> usize {
        let count = self.entries.iter().take_while(|(_, ticket)| ticket.is_durable()).count();
        assert!(!self.entries[count..].iter().any(|(_, ticket)| ticket.is_durable()));
        count
    }

    pub fn generate_payload(&mut self, random: &mut StdRng) -> LogPayload {
        if random.random_ratio(1, 10) {
            self.last_epoch += 1;
            return LogPayload::WriterEpoch(create_epoch_start(self.last_epoch));
        }
        self.last_lsn += 1;
        let batch_count = [0, 1, 1, 1, 2, 8][random.random_range(0..6)];
        let sizes: Vec<_> = (0..batch_count).map(|_| random.random_range(0..400)).collect();
        create_commit(self.last_lsn, &sizes)
    }

    pub fn flush_random_prefix(&mut self, random: &mut StdRng) {
        self.flushed_count = random.random_range(self.flushed_count..=self.count_durable_entries());
        for (payload, _) in &self.entries[..self.flushed_count] {
            match payload {
                LogPayload::Commit { commit, .. } => self.flushed_lsn = commit.lsn.0,
                LogPayload::WriterEpoch(start) => self.flushed_epoch = start.epoch.0,
            }
        }
    }

    /// The uncovered part of `payloads` must be a prefix of the unflushed entries that includes
    /// all durable ones.
    pub fn verify_recovery(&self, mut payloads: Vec<LogPayload>, seed: u64) {
        payloads.retain(|payload| match payload {
            LogPayload::Commit { commit, .. } => commit.lsn.0 > self.flushed_lsn,
            LogPayload::WriterEpoch(start) => start.epoch.0 > self.flushed_epoch,
        });
        let end = self.flushed_count + payloads.len();
        assert!(end >= self.count_durable_entries(), "seed {seed} lost a durable entry");
        let expected = self.entries[self.flushed_count..end].iter().map(|(payload, _)| payload);
        assert!(payloads.iter().eq(expected), "seed {seed} recovered other entries");
    }
}

pub fn generate_config(random: &mut StdRng) -> LogConfig {
    let generate_policy = |random: &mut StdRng| BatchPolicy {
        min_interval: Duration::from_millis(random.random_range(0..10)),
        target_bytes: random.random_range(1..4000),
        max_in_flight_count: random.random_range(1..16),
        hedge_factor: random.random_bool(0.5).then_some(1.2),
    };
    LogConfig {
        segment_policy: generate_policy(random),
        bulk_policy: generate_policy(random),
        max_inline_backlog_bytes: random.random_range(0..8000),
        max_inline_commit_bytes: random.random_range(0..2000),
        checkpoint_interval: Duration::from_millis(random.random_range(1..300)),
        checkpoint_segment_count: random.random_range(1..30),
        checkpoint_tail_bytes: random.random_range(1..50_000),
        checkpoint_bulk_bytes: 100_000,
        rewritten_pack_bytes: random.random_range(1..10_000),
        min_merge_width: random.random_range(2..5),
        bulk_grace_period: Duration::from_millis(random.random_range(0..300)),
        replicated_segment_policy: generate_policy(random),
        max_inline_bytes_per_s: random.random_range(0..200_000),
        replicated_checkpoint_interval: Duration::from_millis(random.random_range(1..5000)),
        max_tail_bytes: random.random_range(1..1_000_000),
        max_awaited_bytes: random.random_range(0..50_000),
        max_awaited_commit_count: random.random_range(0..10),
        large_fragment_bytes: random.random_range(0..1000),
        large_window_bytes: random.random_range(0..500),
    }
}

pub fn generate_faults(random: &mut StdRng) -> MemoryFaults {
    let probability = [0.0, 0.01, 0.05][random.random_range(0..3)];
    MemoryFaults {
        latency: Duration::ZERO..=Duration::from_millis(random.random_range(0..20)),
        error_probability: probability,
        throttling_probability: probability,
        conflict_probability: probability,
        lost_response_probability: probability,
        late_write_probability: probability,
        late_write_delay: Duration::ZERO..=Duration::from_secs(2),
    }
}

/// Returns the bytes that checkpoints and merges copied.
async fn run_history(seed: u64) -> u64 {
    let random = &mut StdRng::seed_from_u64(seed);
    let fixture = Fixture::with_config(generate_config(random), seed).await;
    fixture.store.set_faults(generate_faults(random));
    let log_id = fixture.log.get_id();
    let mut histories: [History; DATABASE_COUNT] = Default::default();
    let (seal_step, mut seals) = (random.random_range(0..400), Vec::new());
    for step in 0..seal_step + 100 {
        let index = random.random_range(0..DATABASE_COUNT);
        let (database_id, history) = (DatabaseId(index as u128), &mut histories[index]);
        match random.random_range(0..100) {
            // Database 0 never flushes.
            0..8 if index > 0 => {
                history.flush_random_prefix(random);
                fixture.mark_flushed(database_id, history.flushed_lsn, history.flushed_epoch);
            }
            8 => match fixture.read_own_entries(database_id, history.flushed_lsn).await {
                Ok(payloads) => history.verify_recovery(payloads, seed),
                Err(error) => assert!(!matches!(error, LogError::Corrupt { .. }), "seed {seed}"),
            },
            9..50 => sleep(Duration::from_millis(random.random_range(1..20))).await,
            _ => {
                let payload = history.generate_payload(random);
                history.entries.push((payload.clone(), fixture.append(database_id, payload)));
            }
        }
        if step == seal_step || step == seal_step + 3 {
            let recovery = fixture.create_recovery();
            seals.push(tokio::spawn(async move { while recovery.seal(log_id).await.is_err() {} }));
        }
    }
    for seal in seals {
        seal.await.unwrap();
    }
    advance_until_idle().await;

    fixture.store.set_faults(MemoryFaults::default());
    let recovery = fixture.create_recovery();
    for (index, history) in histories.iter().enumerate() {
        let (database_id, above_lsn) = (DatabaseId(index as u128), Lsn(history.flushed_lsn));
        let payloads = read_entries(&recovery, log_id, database_id, GENERATION, above_lsn).await;
        history.verify_recovery(payloads.unwrap_or_else(|e| panic!("seed {seed}: {e}")), seed);
        fixture.store_manifest(database_id, |manifest| manifest.owner.generation = Generation(2));
    }
    fixture.log.close().await.unwrap();
    fixture.assert_only_fences_remain().await;
    fixture.log.get_statistics().rewritten_bytes
}

pub fn get_seed_count() -> u64 {
    std::env::var("PAGESTORE_LOG_SEED_COUNT").map_or(300, |count| count.parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn durable_entries_are_recovered_exactly_once() {
    let mut rewritten_bytes = 0;
    for seed in 0..get_seed_count() {
        rewritten_bytes += run_history(seed).await;
    }
    assert!(rewritten_bytes > 0);
}
