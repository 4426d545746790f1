//! Limits the work of one time slice of a connection. `journal/network-runtime.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

/// The work of a slice after the connection was idle, in bytes of responses. A burst of 32 pages of
/// 8 KiB fits.
const BURST_QUANTUM_BYTES: usize = 320 << 10;
/// The work of a slice that continues a backlog, and so the longest that a database within its share
/// waits for one that is not. Below this, the system calls of a slice lower the throughput by a quarter.
const BACKLOG_QUANTUM_BYTES: usize = 128 << 10;
/// Many connections with a backlog divide this, so that each gets a slice within the queue timeout.
const BACKLOG_ROUND_BYTES: usize = 16 << 20;
const MIN_QUANTUM_BYTES: usize = 32 << 10;
/// A smaller read is not worth a wait for the next slice.
const SMALL_RESPONSE_BYTES: usize = 16 << 10;
/// Input has a quantum of its own, so that a connection can refuse reads faster than it serves them.
pub(crate) const INPUT_QUANTUM_BYTES: usize = BACKLOG_QUANTUM_BYTES;
/// About the rate at which a reactor sends cached pages.
const BYTES_PER_NS: usize = 2;
/// What a slice costs even if it finds nothing to do.
const MIN_SLICE_COST: Duration = Duration::from_micros(2);
/// A longer first slice of a connection is assumed to have been preempted.
const MAX_FIRST_SLICE_DURATION: Duration = Duration::from_millis(2);
/// About the duration of one slice of a long replay, and three times that of a burst quantum.
const REPLAY_SLICE_DURATION: Duration = Duration::from_micros(500);
/// A page may need a replay, so its size says little about its cost. Lookups are also limited by time.
const PAGES_PER_CLOCK_READ: usize = 8;

/// The cost of advancing the fetch of one page: starting its I/O, or decoding what has arrived.
pub(crate) const PAGE_POLL_COST_BYTES: usize = 8 << 10;

/// The cost of submitting the disk read of a block, and again of verifying and decoding it.
pub(crate) const BLOCK_COST_BYTES: usize = 4 << 10;

/// What the refused read would have waited for. It indexes `Reactor::read_refusals`.
#[derive(Clone, Copy)]
pub(crate) enum Bottleneck {
    Reactor,
    Disk,
}

/// The refusals of the current slice, by [`Bottleneck`].
pub(crate) type RefusalCounts = [u64; 2];

/// The current time slice of a connection, or its latest one.
pub(crate) struct TimeSlice {
    pub start_time: Instant,
    /// That of the previous slice, until this one has finished. The same applies to `cost`.
    pub end_time: Instant,
    pub cost: Duration,
    pub quantum_bytes: usize,
    max_quantum_bytes: usize,
    pub input_cost_bytes: usize,
    pub response_cost_bytes: usize,
    pub refusal_counts: RefusalCounts,
    pages_since_clock_read: usize,
    previous_duration: Duration,
}

impl TimeSlice {
    pub fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            end_time: now,
            cost: MIN_SLICE_COST,
            quantum_bytes: BURST_QUANTUM_BYTES,
            max_quantum_bytes: BURST_QUANTUM_BYTES,
            input_cost_bytes: 0,
            response_cost_bytes: 0,
            refusal_counts: RefusalCounts::default(),
            pages_since_clock_read: 0,
            previous_duration: MAX_FIRST_SLICE_DURATION,
        }
    }

    /// `waiter_count` is the length of the loop's queue, if the slice continues a backlog.
    #[inline]
    pub fn restart(&mut self, now: Instant, waiter_count: Option<usize>) {
        self.quantum_bytes = waiter_count.map_or(BURST_QUANTUM_BYTES, |count| {
            (BACKLOG_ROUND_BYTES / (count + 1)).clamp(MIN_QUANTUM_BYTES, BACKLOG_QUANTUM_BYTES)
        });
        self.max_quantum_bytes = BURST_QUANTUM_BYTES;
        (self.start_time, self.input_cost_bytes, self.response_cost_bytes) = (now, 0, 0);
        (self.refusal_counts, self.pages_since_clock_read) = Default::default();
    }

    pub fn limit_quantum(&mut self, max_bytes: usize) {
        self.max_quantum_bytes = max_bytes.max(MIN_QUANTUM_BYTES);
        self.quantum_bytes = self.quantum_bytes.min(self.max_quantum_bytes);
    }

    /// Returns whether a read of `response_bytes` may start behind `queued_bytes` of output. A response that
    /// is made within one slice is not copied, so the quantum grows for the first read of a slice, and a later
    /// one that does not fit waits for the next. A read that exceeds every slice starts at once.
    #[inline]
    pub fn admit_read(&mut self, queued_bytes: usize, response_bytes: usize) -> bool {
        if self.has_room_for(queued_bytes + response_bytes) {
            return true;
        }
        if response_bytes > self.max_quantum_bytes || response_bytes <= SMALL_RESPONSE_BYTES {
            return self.has_room_for(queued_bytes);
        }
        let is_first = self.response_cost_bytes + queued_bytes <= SMALL_RESPONSE_BYTES;
        if is_first {
            self.quantum_bytes = self.quantum_bytes.max(response_bytes + 2 * SMALL_RESPONSE_BYTES);
        }
        is_first
    }

    /// Computes the reactor time that is charged for the slice: its counted work, or half of its duration
    /// if that is more. A duration alone would include preemptions, which are not the database's fault.
    #[inline]
    pub fn finish(&mut self, now: Instant) {
        // A preemption rarely lengthens two slices in a row.
        let duration = now - self.start_time;
        let duration = duration.min(std::mem::replace(&mut self.previous_duration, duration));
        let work_ns = (self.input_cost_bytes + self.response_cost_bytes) / BYTES_PER_NS;
        self.cost = (MIN_SLICE_COST + Duration::from_nanos(work_ns as u64)).max(duration / 2);
        self.end_time = now;
    }

    #[inline]
    pub fn has_time_left(&self) -> bool {
        self.has_room_for(0)
    }

    /// Returns whether some of the quantum would be left after `byte_count` bytes of responses.
    #[inline]
    pub fn has_room_for(&self, byte_count: usize) -> bool {
        self.response_cost_bytes + byte_count < self.quantum_bytes
    }

    /// Uses up the quantum if the lookup that has just failed may have run a whole slice of a replay.
    pub fn record_slow_page(&mut self) {
        if self.start_time.elapsed() >= REPLAY_SLICE_DURATION {
            self.response_cost_bytes = self.response_cost_bytes.max(self.quantum_bytes);
        }
    }

    /// Charges a lookup or a decoded block that has produced `byte_count` bytes. It uses up the quantum if
    /// the slice has taken as long as sending that would.
    #[inline]
    pub fn record_page(&mut self, byte_count: usize) {
        self.response_cost_bytes += byte_count;
        self.pages_since_clock_read += 1;
        if self.pages_since_clock_read >= PAGES_PER_CLOCK_READ {
            self.pages_since_clock_read = 0;
            let time_limit = Duration::from_nanos((self.quantum_bytes / BYTES_PER_NS) as u64);
            if self.start_time.elapsed() >= time_limit {
                self.response_cost_bytes = self.response_cost_bytes.max(self.quantum_bytes);
            }
        }
    }
}
