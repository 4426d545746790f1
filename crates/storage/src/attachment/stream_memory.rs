//! The memory of one streamed commit.
//!
//! Only a few large streams fit at once. While another is refused, one that is slow or has had its turn
//! therefore *spills*: it uploads what it holds, and gives up its memory until its next part. The refused
//! ones get it in the order of their first refusal. If so many wait that their clients would time out
//! before their turns, only slow streams spill, so that the others finish.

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
use tokio::time::{Instant, sleep};

use crate::{Result, files::LayerStore};

pub(super) const MAX_QUEUED_PART_COUNT: usize = 8;
/// A stream that needs more than this part of the most reserves the most. So streams that have
/// grown halfway do not wait for each other.
const SMALL_STREAM_DIVISOR: u64 = 16;
/// After a spill, the refused clients have this long to repeat their requests.
const YIELD_DURATION: Duration = Duration::from_secs(3);
/// Streams take turns while at most this many wait per stream that fits in memory. A turn lasts up to
/// 10 s, and a client's default `request_timeout` is 30 s.
const MAX_WAITING_TURN_COUNT: u64 = 2;
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A stream that has been refused the memory of a large one.
pub(crate) struct WaitingStream {
    id: u64,
    request_time: Instant,
    /// Only a stream whose client repeats its request keeps later ones waiting.
    is_repeated: bool,
}

pub(super) struct StreamMemory {
    store: Arc<LayerStore>,
    id: u64,
    /// Equal shares of `large_commits` and `streams`.
    permits: Mutex<[Permit; 2]>,
    is_spilling: AtomicBool,
    /// Whether a wait in the queue has ended since the previous spill check.
    has_left_queue: AtomicBool,
}

impl StreamMemory {
    pub fn new(store: Arc<LayerStore>) -> Self {
        let consumer = Consumer::new(WorkClass::Commit, store.database_id);
        let resources = [&store.memory.large_commits, &store.memory.streams];
        let permits = Mutex::new(resources.map(|resource| resource.force_acquire(consumer, 0)));
        let id = store.process.allocate_id().sequence;
        let (is_spilling, has_left_queue) = Default::default();
        Self { store, id, permits, is_spilling, has_left_queue }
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
        let ([permit, stream_permit], resource) = (&mut *self.permits.lock(), &pool.large_commits);
        if self.is_spilling.load(Relaxed) {
            return Err(resource.record_refusal().into());
        }
        let (stream_bytes, total_bytes) = self.get_limits();
        let mut byte_count = permit.get_cost() + MemoryLayer::MAX_EXPANSION * record_bytes;
        let is_large = byte_count > stream_bytes / SMALL_STREAM_DIVISOR;
        if is_large {
            byte_count = stream_bytes;
        }
        if byte_count > permit.get_cost() {
            let (added_bytes, mut waiters) =
                (byte_count - permit.get_cost(), pool.waiting_streams.lock());
            let earlier_count = if is_large { self.enter_queue(&mut waiters) } else { 0 };
            let has_room = pool.streams.get_usage() + added_bytes + earlier_count * stream_bytes
                <= total_bytes;
            let addition =
                has_room.then(|| resource.try_acquire(permit.get_consumer(), added_bytes));
            let Some(addition) = addition.flatten() else {
                pool.stream_refusal_count.fetch_add(1, Relaxed);
                return Err(resource.record_refusal().into());
            };
            if waiters.iter().any(|waiter| waiter.id == self.id && waiter.is_repeated) {
                self.has_left_queue.store(true, Relaxed);
            }
            waiters.retain(|waiter| waiter.id != self.id);
            permit.merge(addition);
            stream_permit.set_cost(byte_count);
            pool.pressure.notify_one();
        }
        Ok(())
    }

    /// Returns the number of streams that go before this one.
    fn enter_queue(&self, waiters: &mut Vec<WaitingStream>) -> u64 {
        let (id, request_time) = (self.id, Instant::now());
        waiters.retain(|waiter| request_time - waiter.request_time < YIELD_DURATION);
        let index = waiters.iter().position(|waiter| waiter.id == id).unwrap_or(waiters.len());
        let waiter = WaitingStream { id, request_time, is_repeated: index < waiters.len() };
        match waiters.get_mut(index) {
            Some(entry) => *entry = waiter,
            None => waiters.push(waiter),
        }
        waiters[..index].iter().filter(|waiter| waiter.is_repeated).count() as u64
    }

    /// Returns whether every waiting stream would get a turn before its client times out.
    fn can_take_turns(&self) -> bool {
        let (stream_bytes, total_bytes) = self.get_limits();
        let is_waiting = |waiter: &&WaitingStream| {
            waiter.is_repeated && waiter.request_time.elapsed() < YIELD_DURATION
        };
        let waiter_count =
            self.store.memory.waiting_streams.lock().iter().filter(is_waiting).count();
        waiter_count as u64 * stream_bytes <= MAX_WAITING_TURN_COUNT * total_bytes
    }

    /// Repeats [`Self::reserve_bytes`] until it succeeds.
    pub async fn wait_for_bytes(&self, record_bytes: u64) {
        while self.reserve_bytes(record_bytes).is_err() {
            sleep(RESERVATION_POLL_INTERVAL).await;
        }
    }

    /// Returns a function for periodic calls with the stream's record bytes so far. Its result is
    /// whether, since the previous call, another stream was refused, and this one was slow, or had
    /// its memory throughout and [can take turns](Self::can_take_turns).
    pub fn create_spill_check(&self) -> impl FnMut(u64) -> bool {
        let count_refusals = || self.store.memory.stream_refusal_count.load(Relaxed);
        let (mut previous_bytes, mut previous_refusal_count) = (0, count_refusals());
        let mut had_memory = false;
        move |record_bytes| {
            // The time in the queue says nothing about the client's rate.
            let is_slow = !self.has_left_queue.swap(false, Relaxed)
                && record_bytes - previous_bytes < self.get_limits().0 / SMALL_STREAM_DIVISOR;
            let is_contended = count_refusals() > previous_refusal_count;
            (previous_bytes, previous_refusal_count) = (record_bytes, count_refusals());
            let has_memory = self.permits.lock()[0].get_cost() > 0;
            let must_spill =
                is_contended && has_memory && (is_slow || (had_memory && self.can_take_turns()));
            had_memory = has_memory && !must_spill;
            must_spill
        }
    }

    /// Parts are refused while `is_spilling`.
    pub fn set_spilling(&self, is_spilling: bool) {
        self.is_spilling.store(is_spilling, Relaxed);
    }

    /// Returns all memory once `upload` has stored what occupied it, and then accepts parts again.
    pub async fn spill_records(&self, upload: impl Future<Output = Result<()>>) -> Result<()> {
        upload.await?;
        self.permits.lock().iter_mut().for_each(|permit| permit.set_cost(0));
        sleep(YIELD_DURATION).await;
        self.set_spilling(false);
        Ok(())
    }
}
