//! Decides whether a commit is admitted now.
//!
//! A database has three backlogs, each with a limit at which its commits stop: its unflushed bytes, its
//! share of the server's unflushed bytes, and its read depth. Before that, its sender is *paced*: the
//! allowed rate falls continuously from infinity at [`PACING_START`] of a limit to zero at the limit. The
//! backlog thus settles where that rate equals the rate of flushes or compactions, whatever that is.
//!
//! One step of compaction can take minutes, as the image of a sparse partition does. The rate then also
//! falls with the duration of that step, so that the remaining read depth lasts until its end. Such a step
//! can begin at the limit for pacing, so commits stop only at [`STOP_DEPTH_FACTOR`] times that depth.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_layer_store::LayerStore;
use pagestore_scheduler::TokenBucket;
use tokio::time::{sleep, timeout};

use super::{
    queue::{IngestQueue, admission::AdmissionState},
    throttling::ThrottlingCause,
    unflushed_memory::UnflushedMemory,
};
use crate::{context::DatabaseContext, metadata::limits::LimitEnforcer, view::DatabaseView};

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

/// Paces and throttles the sender of one database.
pub struct Backpressure {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    limits: Arc<LimitEnforcer>,
    queue: Arc<IngestQueue>,
    /// The read depth, or 0 if compaction cannot reduce it.
    reducible_read_depth: AtomicUsize,
    /// The clock of the disk cache at the start of the running step of compaction, or 0.
    step_start_s: AtomicU32,
}

impl Backpressure {
    pub(crate) fn new(
        context: &DatabaseContext,
        limits: &Arc<LimitEnforcer>,
        queue: &Arc<IngestQueue>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            limits: limits.clone(),
            queue: queue.clone(),
            reducible_read_depth: AtomicUsize::new(0),
            step_start_s: AtomicU32::new(0),
        })
    }

    /// Returns whether a commit of `byte_count` bytes would be admitted now.
    pub fn has_ingest_capacity(&self, byte_count: u64) -> bool {
        !self.view.is_active()
            || self.find_throttling_cause(&self.queue.lock_admission(), byte_count).is_none()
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
        let mut admission = self.queue.lock_admission();
        let Some(bytes_per_s) = self.compute_pacing_rate(&admission.memory) else {
            admission.pacer = TokenBucket::default();
            return limit_delay;
        };
        limit_delay.max(admission.pacer.compute_delay(bytes_per_s, PACING_BURST_DURATION))
    }

    /// Waits until [`Self::compute_ingest_delay`] is `None`. The caller bounds the wait.
    pub async fn wait_for_ingest_rate(&self) {
        while let Some(delay) = self.compute_ingest_delay().filter(|_| self.view.is_active()) {
            sleep(delay.clamp(Duration::from_millis(1), CAPACITY_POLL_INTERVAL)).await;
        }
    }

    /// Returns the allowed bytes per second, or `None` if the sender is not paced.
    fn compute_pacing_rate(&self, memory: &UnflushedMemory) -> Option<f64> {
        let config = &self.store.config;
        let max_bytes = config.get_max_unflushed_bytes_per_database() as f64;
        let read_depth = self.reducible_read_depth.load(Relaxed);
        if memory.uses_outage_memory(&self.store.memory, 0) {
            return None;
        }
        let byte_count = memory.get_budgeted_bytes();
        // Pacing a database with so little would free nothing, and its share takes a lock to compute.
        let is_light =
            byte_count < PACING_MIN_BYTES.min(config.get_max_unflushed_bytes_per_database() / 64);
        let backlog = (byte_count as f64 / max_bytes)
            .max(if is_light { 0.0 } else { memory.compute_share_fraction() })
            .max(read_depth as f64 / config.compaction.get_max_read_depth() as f64);
        let excess = ((backlog - PACING_START) / (1.0 - PACING_START)).min(0.99);
        // Halfway to the limit, the sender may fill its whole memory once per second.
        (excess > 0.0).then(|| {
            let rate = max_bytes * (1.0 - excess) / excess;
            self.compute_long_step_rate(read_depth).map_or(rate, |step_rate| step_rate.min(rate))
        })
    }

    fn compute_long_step_rate(&self, read_depth: usize) -> Option<f64> {
        let (config, start_s) = (&self.store.config, self.step_start_s.load(Relaxed));
        let max_read_depth = config.compaction.get_max_read_depth();
        let duration_s = self.store.get_clock_s().saturating_sub(start_s + LONG_STEP_S);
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
        let read_depth = self.reducible_read_depth.load(Relaxed);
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

    pub(crate) fn is_throttled(&self) -> bool {
        self.find_throttling_cause(&self.queue.lock_admission(), 0).is_some()
    }

    pub(crate) fn set_reducible_read_depth(&self, read_depth: usize) {
        self.reducible_read_depth.store(read_depth, Relaxed);
    }

    pub(crate) fn start_compaction_step(&self) {
        self.step_start_s.store(self.store.get_clock_s().max(1), Relaxed);
    }

    pub(crate) fn end_compaction_step(&self) {
        self.step_start_s.store(0, Relaxed);
    }
}
