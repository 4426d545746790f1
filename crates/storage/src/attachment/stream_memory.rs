//! The memory of one streamed commit.
//!
//! Only a few large streams fit at once. While another is refused, a slow one therefore *spills*: it
//! uploads what it holds, and gives up its memory until its next part.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_layers::MemoryLayer;
use pagestore_scheduler::{Consumer, Permit, WorkClass};
use pagestore_types::MAX_STREAM_PART_BYTES;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Result, files::LayerStore};

pub(super) const MAX_QUEUED_PART_COUNT: usize = 8;
/// A stream that needs more than this part of the most reserves the most. So streams that have
/// grown halfway do not wait for each other.
const SMALL_STREAM_DIVISOR: u64 = 16;
/// After a spill, the refused clients have this long to repeat their requests.
const YIELD_DURATION: Duration = Duration::from_secs(3);
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct StreamMemory {
    store: Arc<LayerStore>,
    permit: Mutex<Permit>,
    is_spilling: AtomicBool,
}

impl StreamMemory {
    pub fn new(store: Arc<LayerStore>) -> Self {
        let consumer = Consumer::new(WorkClass::Commit, store.database_id);
        let permit = Mutex::new(store.memory.large_commits.force_acquire(consumer, 0));
        Self { store, permit, is_spilling: AtomicBool::new(false) }
    }

    /// Returns the most memory that one stream needs, and that all may have. Streams last long, so
    /// they leave half of the memory for large commits to the others.
    fn get_limits(&self) -> (u64, u64) {
        let config = &self.store.config;
        // One slice, the file that is built from it, and the files that are being uploaded.
        let layer_count = config.get_max_buffered_file_count() as u64 + 2;
        let stream_bytes = layer_count * config.compaction.target_layer_bytes
            + (MAX_QUEUED_PART_COUNT * MAX_STREAM_PART_BYTES) as u64;
        let total_bytes = self.store.memory.large_commits.get_capacity() / 2;
        (stream_bytes.min(total_bytes), total_bytes)
    }

    /// Reserves what further `record_bytes` need.
    pub fn reserve_bytes(&self, record_bytes: u64) -> Result<()> {
        let pool = &self.store.memory;
        let (mut permit, resource) = (self.permit.lock(), &pool.large_commits);
        if self.is_spilling.load(Relaxed) {
            return Err(resource.record_refusal().into());
        }
        let (stream_bytes, total_bytes) = self.get_limits();
        let mut byte_count = permit.get_cost() + MemoryLayer::MAX_EXPANSION * record_bytes;
        if byte_count > stream_bytes / SMALL_STREAM_DIVISOR {
            byte_count = stream_bytes;
        }
        if byte_count > permit.get_cost() {
            let addition =
                resource.try_acquire(permit.get_consumer(), byte_count - permit.get_cost());
            let Some(addition) = addition.filter(|_| resource.get_usage() <= total_bytes) else {
                pool.stream_refusal_count.fetch_add(1, Relaxed);
                return Err(resource.record_refusal().into());
            };
            permit.merge(addition);
            pool.pressure.notify_one();
        }
        Ok(())
    }

    /// Repeats [`Self::reserve_bytes`] until it succeeds.
    pub async fn wait_for_bytes(&self, record_bytes: u64) {
        while self.reserve_bytes(record_bytes).is_err() {
            sleep(RESERVATION_POLL_INTERVAL).await;
        }
    }

    /// Returns a function for periodic calls with the stream's record bytes so far. Its result is
    /// whether, since the previous call, this stream was slow and another was refused.
    pub fn create_spill_check(&self) -> impl FnMut(u64) -> bool {
        let count_refusals = || self.store.memory.stream_refusal_count.load(Relaxed);
        let (mut previous_bytes, mut previous_refusal_count) = (0, count_refusals());
        move |record_bytes| {
            let is_slow =
                record_bytes - previous_bytes < self.get_limits().0 / SMALL_STREAM_DIVISOR;
            let is_contended = count_refusals() > previous_refusal_count;
            (previous_bytes, previous_refusal_count) = (record_bytes, count_refusals());
            is_slow && is_contended && self.permit.lock().get_cost() > 0
        }
    }

    /// Returns all memory once `upload` has stored what occupied it. Parts are refused meanwhile.
    pub async fn spill_records(&self, upload: impl Future<Output = Result<()>>) -> Result<()> {
        self.is_spilling.store(true, Relaxed);
        upload.await?;
        self.permit.lock().set_cost(0);
        sleep(YIELD_DURATION).await;
        self.is_spilling.store(false, Relaxed);
        Ok(())
    }
}
