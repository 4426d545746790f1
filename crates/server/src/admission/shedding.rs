//! Decides when queued reads are refused.
//!
//! A database has a *standing queue* while many of its reads wait and the oldest has waited for half of
//! the queue timeout. That alone may be a burst, or the backlog of a pause, which drains by itself. The
//! database is *overloaded* once that queue grows although it is being served, or has stood for
//! [`BURST_DURATION`]. Its queue then has a timeout, and a length limit that follows the service rate, so
//! that nearly all the excess is refused on arrival, before it has cost anything.
//!
//! Time in which the client did not read its responses does not count.

use std::time::Duration;

use pagestore_types::DatabaseId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A client with no more reads of a database in flight limits its own rate, as a scan does.
const MAX_SHALLOW_READ_COUNT: usize = 32;
/// The backlog after a pause of the server, its host or the client drains sooner than this.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// An overload ends after this long without a refusal or a long wait.
const RECOVERY_DURATION: Duration = Duration::from_millis(200);
/// Each served read changes the length limit by this. A change shows only one queue length later, so
/// a step of 1 would make the limit oscillate between nothing and twice its right value.
const LENGTH_LIMIT_STEP: f32 = 0.25;

/// The queued reads of one database, of which there is at least one.
#[derive(Clone, Copy)]
pub(super) struct QueueSummary {
    pub database_id: DatabaseId,
    pub read_count: usize,
    pub oldest_entry_time: Instant,
}

pub(super) struct LoadShedder {
    queue_timeout: Duration,
    /// The total time for which the socket has accepted no output.
    pub blocked_time: Duration,
    standing_queues: FxHashMap<DatabaseId, StandingQueue>,
}

/// All times are by the queue clock.
struct StandingQueue {
    start_time: Instant,
    expiry_time: Instant,
    /// The time and the queue length from which growth is measured.
    sample: (Instant, usize),
    was_served_since_sample: bool,
    /// Set while the database is overloaded.
    length_limit: Option<f32>,
}

impl StandingQueue {
    fn check_overload(&mut self, read_count: usize, now: Instant, sample_interval: Duration) {
        let (sample_time, sample_count) = self.sample;
        if self.length_limit.is_some() || now - sample_time < sample_interval {
            return;
        }
        // At twice the capacity, a queue grows by half in the first interval.
        let is_growing =
            self.was_served_since_sample && read_count > sample_count + sample_count / 4;
        if is_growing || now - self.start_time >= BURST_DURATION {
            self.length_limit = Some(MAX_SHALLOW_READ_COUNT as f32);
        }
        (self.sample, self.was_served_since_sample) = ((now, read_count), false);
    }

    fn change_length_limit(&mut self, change: f32) {
        self.length_limit = self.length_limit.map(|limit| (limit + change).max(1.0));
    }
}

impl LoadShedder {
    pub fn new(queue_timeout: Duration) -> Self {
        Self { queue_timeout, blocked_time: Duration::ZERO, standing_queues: FxHashMap::default() }
    }

    /// Converts `now` to the *queue clock*, which stops while the socket accepts no output.
    #[inline]
    pub fn get_queue_time(&self, now: Instant) -> Instant {
        now - self.blocked_time
    }

    /// Forgets the standing queues that have drained. Call it at the start of each slice.
    #[inline]
    pub fn remove_expired_queues(&mut self, now: Instant) {
        if !self.standing_queues.is_empty() {
            let now = self.get_queue_time(now);
            self.standing_queues.retain(|_, queue| now < queue.expiry_time);
        }
    }

    pub fn is_overloaded(&self, database_id: DatabaseId) -> bool {
        self.standing_queues.get(&database_id).is_some_and(|queue| queue.length_limit.is_some())
    }

    /// Returns whether a new read is refused. `summary` describes all queued reads of its database.
    pub fn refuses_new_read(&mut self, summary: QueueSummary, now: Instant) -> bool {
        let now = self.get_queue_time(now);
        let Some(queue) = self.observe_queue(summary, now) else { return false };
        let is_refused = queue.length_limit.is_some_and(|limit| summary.read_count as f32 >= limit);
        if is_refused {
            queue.expiry_time = now + RECOVERY_DURATION;
        }
        is_refused
    }

    /// Returns whether the read that entered its queue at `entry_time` is refused.
    pub fn refuses_queued_read(
        &mut self,
        summary: QueueSummary,
        entry_time: Instant,
        now: Instant,
    ) -> bool {
        let (now, queue_timeout) = (self.get_queue_time(now), self.queue_timeout);
        let Some(queue) = self.observe_queue(summary, now) else { return false };
        let is_refused = queue.length_limit.is_some() && now - entry_time >= queue_timeout;
        if is_refused {
            queue.change_length_limit(-LENGTH_LIMIT_STEP);
        }
        is_refused
    }

    /// Records that the read which entered its queue at `entry_time` is answered or starts its fetch.
    #[inline]
    pub fn record_service(&mut self, database_id: DatabaseId, entry_time: Instant, now: Instant) {
        if self.standing_queues.is_empty() {
            return;
        }
        let is_late = self.get_queue_time(now) - entry_time >= self.queue_timeout / 2;
        if let Some(queue) = self.standing_queues.get_mut(&database_id) {
            queue.was_served_since_sample = true;
            queue.change_length_limit(if is_late { -LENGTH_LIMIT_STEP } else { LENGTH_LIMIT_STEP });
        }
    }

    fn observe_queue(&mut self, summary: QueueSummary, now: Instant) -> Option<&mut StandingQueue> {
        let QueueSummary { database_id, read_count, oldest_entry_time } = summary;
        let target_delay = self.queue_timeout / 2;
        if read_count <= MAX_SHALLOW_READ_COUNT || now - oldest_entry_time < target_delay {
            return self.standing_queues.get_mut(&database_id);
        }
        let queue = self.standing_queues.entry(database_id).or_insert(StandingQueue {
            start_time: now,
            expiry_time: now,
            sample: (now, read_count),
            was_served_since_sample: false,
            length_limit: None,
        });
        queue.expiry_time = now + RECOVERY_DURATION;
        queue.check_overload(read_count, now, target_delay);
        Some(queue)
    }
}
