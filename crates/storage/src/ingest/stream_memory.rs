//! The memory of streamed commits.
//!
//! A stream is charged what it holds at present: its parts, and the *jobs* that sort, upload and merge them.
//! The more streams there are, the smaller are their slices, so any number of them make progress.
//!
//! Invariants:
//! - Only a slice is held while the server waits for a client, and only for [`CHECK_INTERVAL`] once
//!   another part waits for memory. A job ends at the pace of the server.
//! - A job never waits for the memory of parts or of another job, so every wait ends.

use std::time::Duration;

use pagestore_layer_store::LayerStore;
use pagestore_layers::MemoryLayer;
use pagestore_scheduler::{Consumer, Permit, Resource, WorkClass};
use pagestore_types::RecordBatch;
use tokio::time::{Instant, sleep};

/// How often a stream that gets no part checks whether it must store its slice.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A smaller part counts as this much, which bounds the number of parts.
pub(crate) const MIN_PART_BYTES: usize = 64;
/// The merge of a larger stream is *long*. Long merges leave room for one other job.
const MAX_SHORT_MERGE_BYTES: u64 = 256 << 20;
/// A job is charged at most one part in this many of `stream_jobs`.
const MIN_JOB_COUNT: u64 = 3;
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Equal shares of `stream_parts` or `stream_jobs`, and of `large_commits`.
type StreamPermits = [Permit; 2];
pub(crate) type Part = (RecordBatch, StreamPermits);

/// The parts of a stream that have not been sorted yet.
pub(crate) struct Slice {
    batches: Vec<RecordBatch>,
    /// An upper bound on their size in a memory layer.
    layer_bytes: u64,
    permits: StreamPermits,
    start_time: Instant,
}

impl Slice {
    /// Adds a part of `layer_bytes` to `slice`, which is `None` while it is empty.
    pub fn add_part(slice: &mut Option<Self>, (batch, permits): Part, layer_bytes: u64) {
        let Some(slice) = slice else {
            let start_time = Instant::now();
            *slice = Some(Self { batches: vec![batch], layer_bytes, permits, start_time });
            return;
        };
        slice.batches.push(batch);
        slice.layer_bytes += layer_bytes;
        slice.permits.iter_mut().zip(permits).for_each(|(total, permit)| total.merge(permit));
    }
}

pub(crate) struct StreamMemory<'a>(pub &'a LayerStore);

impl StreamMemory<'_> {
    pub async fn acquire_for_part(&self, batch: RecordBatch) -> Part {
        let parts = &self.0.memory.stream_parts;
        // With a low `max_commit_bytes`, a larger charge would leave no memory for processing the part.
        let byte_count = (batch.0.len().max(MIN_PART_BYTES) as u64).min(parts.get_capacity());
        (batch, self.acquire_bytes(parts, WorkClass::Commit, byte_count).await)
    }

    /// Returns whether `slice` has the size of a layer or its share of `stream_parts`, or delays a part.
    pub fn must_store_slice(&self, slice: &Slice) -> bool {
        let parts = &self.0.memory.stream_parts;
        // The other half is for the parts that arrive while slices are sorted.
        let share_bytes = parts.get_capacity() / 2 / parts.count_consumers().max(1) as u64;
        slice.layer_bytes >= self.0.config.compaction.target_layer_bytes
            || slice.permits[0].get_cost() >= share_bytes
            || (slice.start_time.elapsed() >= CHECK_INTERVAL && parts.has_waiters())
    }

    /// Exchanges the memory of the parts of `slice` for that of its memory layer and its file.
    pub async fn acquire_for_slice(&self, slice: Slice) -> (Vec<RecordBatch>, StreamPermits) {
        let byte_count = slice.layer_bytes + slice.permits[0].get_cost();
        let permits = self.acquire_for_job(WorkClass::Commit, byte_count).await;
        (slice.batches, permits)
    }

    /// Waits for the memory of the final merge of `record_bytes`.
    pub async fn acquire_for_merge(&self, record_bytes: u64) -> (StreamPermits, Option<Permit>) {
        let (config, memory) = (&self.0.config, &self.0.memory);
        // The windows of the runs, what is read ahead of them, and the files that are being uploaded.
        let layer_count = config.get_max_buffered_file_count() as u64 + 2;
        let byte_count = (layer_count * config.compaction.target_layer_bytes)
            .min(MemoryLayer::MAX_EXPANSION * record_bytes)
            .min(self.get_max_job_bytes());
        // In a class of their own, merges do not delay slices by the length of their queue.
        let is_small = record_bytes <= config.compaction.target_layer_bytes;
        let class = if is_small { WorkClass::Commit } else { WorkClass::Flush };
        let mut long_permit = None;
        if record_bytes > MAX_SHORT_MERGE_BYTES {
            let consumer = Consumer::new(class, self.0.database_id);
            long_permit = Some(memory.long_stream_merges.acquire(consumer, byte_count).await);
        }
        (self.acquire_for_job(class, byte_count).await, long_permit)
    }

    fn get_max_job_bytes(&self) -> u64 {
        self.0.memory.stream_jobs.get_capacity() / MIN_JOB_COUNT
    }

    async fn acquire_for_job(&self, class: WorkClass, byte_count: u64) -> StreamPermits {
        let (pool, byte_count) = (&self.0.memory, byte_count.min(self.get_max_job_bytes()));
        let permits = self.acquire_bytes(&pool.stream_jobs, class, byte_count).await;
        if byte_count >= self.0.config.compaction.target_layer_bytes {
            pool.pressure.notify_one();
        }
        permits
    }

    /// A wait in the queue of `large_commits` would cause the refusal of commits that fit, so it polls.
    async fn acquire_bytes(
        &self,
        resource: &Resource,
        class: WorkClass,
        byte_count: u64,
    ) -> StreamPermits {
        let (memory, database_id) = (&self.0.memory, self.0.database_id);
        let permit = resource.acquire(Consumer::new(class, database_id), byte_count).await;
        let consumer = Consumer::new(WorkClass::Commit, database_id);
        loop {
            if let Some(pool_permit) = memory.large_commits.try_acquire(consumer, byte_count) {
                return [permit, pool_permit];
            }
            memory.large_commits.record_refusals(1);
            sleep(RESERVATION_POLL_INTERVAL).await;
        }
    }
}
