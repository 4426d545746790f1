//! Decides whether a commit is admitted now, and accounts for its memory until it is flushed.
//!
//! A database has three backlogs, each with a limit at which its commits stop: its unflushed bytes, its
//! share of the server's unflushed bytes, and its read depth. Before that, its sender is *paced*: the
//! allowed rate falls continuously from infinity at [`PACING_START`] of a limit to zero at the limit. The
//! backlog thus settles where that rate equals the rate of flushes or compactions, whatever that is.
//!
//! One step of compaction can take minutes, as the image of a sparse partition does. The rate then also
//! falls with the duration of that step, so that the remaining read depth lasts until its end. Such a step
//! can begin at the limit for pacing, so commits stop only at [`STOP_DEPTH_FACTOR`] times that depth.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use pagestore_layer_store::{LayerStore, MemoryPool};
use pagestore_scheduler::{Consumer, Overloaded, Permit, Resource, TokenBucket, WorkClass};
use tokio::time::{sleep, timeout};

use crate::{attachment::Attachment, ingest::queue::AdmissionState};

pub(crate) const MAX_QUEUED_ENTRY_COUNT: usize = 65_536;
/// A database is charged a quarter more than it uses, up to this. Most small commits then need no
/// lock that other databases share.
const MAX_PREPAID_BYTES: u64 = 32 << 10;
/// During a store outage, a database with more than this waiting to become durable is a bulk sender.
const MAX_OUTAGE_BACKLOG_BYTES: u64 = 512 << 10;
/// The longest that a waiting sender goes without checking for capacity.
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A sender whose flushes keep up has one open and one frozen layer, which is below this.
const PACING_START: f64 = 2.0 / 3.0;
const PACING_MIN_BYTES: u64 = 256 << 10;
/// A paced sender may use this much of its rate at once, because timers are no more precise.
const PACING_BURST_DURATION: Duration = Duration::from_millis(5);
/// A step of compaction that lasts longer than this lowers the rate further.
const LONG_STEP_S: u32 = 5;
/// The remaining read depth is then spread over this many times the step's duration so far. A layer
/// can be several times as large as its records.
const LONG_STEP_FACTOR: f64 = 8.0;
/// Commits are admitted at the lowest paced rate up to this many times the limit on the read depth.
const STOP_DEPTH_FACTOR: usize = 2;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ThrottlingCause {
    #[error("this database's flushes are behind: it has the limit of {0} unflushed bytes")]
    Flushes(u64),
    #[error("this database's compaction is behind: a read may have to search {0} runs")]
    Compaction(usize),
    #[error("the limit of {MAX_QUEUED_ENTRY_COUNT} commits is waiting to become durable")]
    Queue,
    #[error("the database has its share of the server's {0} bytes for unflushed commits")]
    Memory(u64),
    #[error("large commits exceed the server's {0} bytes for unflushed commits")]
    LargeCommits(u64),
    #[error("a streamed commit is being made durable")]
    StreamedCommit,
}

/// The memory of one database's queued commits and memory layers.
pub(crate) struct UnflushedMemory {
    ordinary: Permit,
    /// A large commit is charged apart, so that it does not throttle other databases.
    large: Permit,
    /// Has the cost of `large`.
    admitted_large: Permit,
    /// The small commits of a store outage, which no flush can free.
    outage: Permit,
    /// The part of `ordinary` that no commit uses yet.
    prepaid_bytes: u64,
    /// The charges of the commits that have not been applied.
    queued_bytes: u64,
}

fn is_large(pool: &MemoryPool, byte_count: u64) -> bool {
    byte_count > pool.unflushed.get_capacity() / 8
}

fn acquire_memory(
    resource: &Resource,
    consumer: Consumer,
    byte_count: u64,
) -> Result<Permit, Overloaded> {
    resource.try_acquire(consumer, byte_count).ok_or_else(|| resource.record_refusal())
}

impl UnflushedMemory {
    pub fn new(store: &LayerStore) -> Self {
        let consumer = Consumer::new(WorkClass::Commit, store.database_id);
        let MemoryPool { unflushed, large_commits, admitted_large_commits, log_tail, .. } =
            &store.memory;
        Self {
            ordinary: unflushed.force_acquire(consumer, 0),
            large: large_commits.force_acquire(consumer, 0),
            outage: log_tail.force_acquire(consumer, 0),
            prepaid_bytes: 0,
            queued_bytes: 0,
            admitted_large: admitted_large_commits.force_acquire(consumer, 0),
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_budgeted_bytes() + self.outage.get_cost()
    }

    /// Returns what counts against the limit for one database.
    fn get_budgeted_bytes(&self) -> u64 {
        self.ordinary.get_cost() - self.prepaid_bytes + self.large.get_cost()
    }

    fn uses_outage_memory(&self, pool: &MemoryPool, byte_count: u64) -> bool {
        pool.has_store_outage() && self.queued_bytes + byte_count <= MAX_OUTAGE_BACKLOG_BYTES
    }

    /// Returns why there is no memory for a commit of `byte_count` bytes.
    fn find_shortage(&self, store: &LayerStore, byte_count: u64) -> Option<ThrottlingCause> {
        let (pool, max_database_bytes) =
            (&store.memory, store.config.get_max_unflushed_bytes_per_database());
        let uses_outage_memory = self.uses_outage_memory(pool, byte_count);
        let resource = if uses_outage_memory {
            &pool.log_tail
        } else if self.get_budgeted_bytes() >= max_database_bytes {
            return Some(ThrottlingCause::Flushes(max_database_bytes));
        } else if byte_count < self.prepaid_bytes {
            return None;
        } else if is_large(pool, byte_count) {
            &pool.large_commits
        } else {
            &pool.unflushed
        };
        if resource.try_acquire(self.ordinary.get_consumer(), byte_count.max(1)).is_none() {
            return Some(ThrottlingCause::Memory(resource.get_capacity()));
        }
        let reserve_bytes = pool.get_small_commit_reserve().filter(|_| !uses_outage_memory)?;
        (is_large(pool, byte_count) || pool.unflushed.get_usage() >= reserve_bytes)
            .then(|| ThrottlingCause::LargeCommits(pool.unflushed.get_capacity()))
    }

    /// Charges a commit of `byte_count` bytes that needs at most `peak_bytes` of memory.
    pub fn charge_commit(
        &mut self,
        pool: &MemoryPool,
        byte_count: u64,
        peak_bytes: u64,
    ) -> Result<(), Overloaded> {
        if peak_bytes <= self.prepaid_bytes {
            self.prepaid_bytes -= peak_bytes;
        } else if self.uses_outage_memory(pool, byte_count) {
            self.outage.set_cost(self.outage.get_cost() + peak_bytes);
        } else if is_large(pool, peak_bytes) {
            self.large.merge(acquire_memory(
                &pool.large_commits,
                self.large.get_consumer(),
                peak_bytes,
            )?);
            self.admitted_large.set_cost(self.large.get_cost());
            pool.pressure.notify_one();
        } else {
            let missing_bytes = peak_bytes - std::mem::take(&mut self.prepaid_bytes);
            let prepaid_bytes = (self.ordinary.get_cost() / 4).min(MAX_PREPAID_BYTES / 2);
            match pool
                .unflushed
                .try_acquire(self.ordinary.get_consumer(), missing_bytes + prepaid_bytes)
            {
                Some(permit) => {
                    self.ordinary.merge(permit);
                    self.prepaid_bytes = prepaid_bytes;
                }
                None => self.ordinary.set_cost(self.ordinary.get_cost() + missing_bytes),
            }
        }
        self.queued_bytes += peak_bytes;
        Ok(())
    }

    /// Replaces the charge of a commit that has been applied by what it really uses.
    pub fn settle_commit(&mut self, charged_bytes: u64, used_bytes: u64) {
        self.queued_bytes -= charged_bytes;
        let max_prepaid_bytes = (self.ordinary.get_cost() / 4).min(MAX_PREPAID_BYTES);
        let is_ordinary = self.large.get_cost() + self.outage.get_cost() == 0;
        match charged_bytes.checked_sub(used_bytes) {
            Some(excess_bytes)
                if is_ordinary && self.prepaid_bytes + excess_bytes <= max_prepaid_bytes =>
            {
                self.prepaid_bytes += excess_bytes;
            }
            Some(excess_bytes) => self.release_bytes(excess_bytes),
            None => self.ordinary.set_cost(self.ordinary.get_cost() + used_bytes - charged_bytes),
        }
    }

    /// Releases `byte_count` bytes, and what is prepaid.
    pub fn release_bytes(&mut self, mut byte_count: u64) {
        for permit in [&mut self.large, &mut self.outage] {
            let released_bytes = byte_count.min(permit.get_cost());
            permit.set_cost(permit.get_cost() - released_bytes);
            byte_count -= released_bytes;
        }
        self.admitted_large.set_cost(self.large.get_cost());
        let used_bytes = self.ordinary.get_cost() - std::mem::take(&mut self.prepaid_bytes);
        self.ordinary.set_cost(used_bytes.saturating_sub(byte_count));
    }
}

impl Attachment {
    /// Returns whether a commit of `byte_count` bytes would be admitted now.
    pub fn has_ingest_capacity(&self, byte_count: u64) -> bool {
        !self.is_active()
            || self.find_throttling_cause(&self.admission.lock(), byte_count).is_none()
    }

    /// Waits until [`Self::has_ingest_capacity`] holds. The caller bounds the wait.
    pub async fn wait_for_ingest_capacity(&self, byte_count: u64) {
        loop {
            let flushed = self.store.memory.flushed.notified();
            if self.has_ingest_capacity(byte_count) {
                return;
            }
            let _ = timeout(CAPACITY_POLL_INTERVAL, flushed).await;
        }
    }

    /// Returns how long the next commit must wait for the pacing and the database's ingest limit.
    pub fn compute_ingest_delay(&self) -> Option<Duration> {
        let limit_delay = self.limits.check_ingest_rate().err().map(|excess| excess.delay);
        let mut admission = self.admission.lock();
        let Some(bytes_per_s) = self.compute_pacing_rate(&admission.memory) else {
            admission.pacer = TokenBucket::default();
            return limit_delay;
        };
        limit_delay.max(admission.pacer.compute_delay(bytes_per_s, PACING_BURST_DURATION))
    }

    /// Waits until [`Self::compute_ingest_delay`] is `None`. The caller bounds the wait.
    pub async fn wait_for_ingest_rate(&self) {
        while let Some(delay) = self.compute_ingest_delay().filter(|_| self.is_active()) {
            sleep(delay.clamp(Duration::from_millis(1), CAPACITY_POLL_INTERVAL)).await;
        }
    }

    /// Returns the allowed bytes per second, or `None` if the sender is not paced.
    fn compute_pacing_rate(&self, memory: &UnflushedMemory) -> Option<f64> {
        let config = &self.store.config;
        let max_bytes = config.get_max_unflushed_bytes_per_database() as f64;
        let read_depth = self.maintenance.get_reducible_read_depth();
        if memory.uses_outage_memory(&self.store.memory, 0) {
            return None;
        }
        let byte_count = memory.get_budgeted_bytes();
        // Pacing a database with so little would free nothing, and its share takes a lock to compute.
        let is_light =
            byte_count < PACING_MIN_BYTES.min(config.get_max_unflushed_bytes_per_database() / 64);
        let backlog = (byte_count as f64 / max_bytes)
            .max(if is_light { 0.0 } else { memory.ordinary.compute_share_fraction() })
            .max(read_depth as f64 / config.compaction.get_max_read_depth() as f64);
        let excess = ((backlog - PACING_START) / (1.0 - PACING_START)).min(0.99);
        // Halfway to the limit, the sender may fill its whole memory once per second.
        (excess > 0.0).then(|| {
            let rate = max_bytes * (1.0 - excess) / excess;
            self.compute_long_step_rate(read_depth).map_or(rate, |step_rate| step_rate.min(rate))
        })
    }

    fn compute_long_step_rate(&self, read_depth: usize) -> Option<f64> {
        let (config, start_s) = (&self.store.config, self.maintenance.step_start_s.load(Relaxed));
        let max_read_depth = config.compaction.get_max_read_depth();
        let duration_s = self.store.disk_cache.get_clock_s().saturating_sub(start_s + LONG_STEP_S);
        let is_paced = read_depth as f64 > PACING_START * max_read_depth as f64;
        (start_s > 0 && duration_s > 0 && is_paced).then(|| {
            let run_count = self.get_stop_depth().saturating_sub(read_depth).max(1) as u64;
            (run_count * config.get_max_open_bytes_per_database()) as f64
                / (LONG_STEP_FACTOR * f64::from(duration_s))
        })
    }

    fn get_stop_depth(&self) -> usize {
        STOP_DEPTH_FACTOR * self.store.config.compaction.get_max_read_depth()
    }

    pub(crate) fn find_throttling_cause(
        &self,
        admission: &AdmissionState,
        byte_count: u64,
    ) -> Option<ThrottlingCause> {
        let read_depth = self.maintenance.get_reducible_read_depth();
        if admission.is_paused {
            Some(ThrottlingCause::StreamedCommit)
        } else if let Some(cause) = admission.memory.find_shortage(&self.store, byte_count) {
            Some(cause)
        } else if read_depth >= self.get_stop_depth() {
            Some(ThrottlingCause::Compaction(read_depth))
        } else {
            admission.is_queue_full().then_some(ThrottlingCause::Queue)
        }
    }
}
