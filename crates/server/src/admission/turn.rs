//! Limits the work of one turn. `journal/network-runtime.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

/// The work of a turn after the connection was idle, in bytes of responses. A burst of 32 pages of
/// 8 KiB fits.
const BURST_QUANTUM_BYTES: usize = 320 << 10;
/// The work of a turn that continues a backlog, and so the longest that a database within its share
/// waits for one that is not. Below this, the system calls of a turn lower the throughput by a quarter.
const BACKLOG_QUANTUM_BYTES: usize = 128 << 10;
/// Many connections with a backlog divide this, so that each gets a turn within the queue timeout.
const BACKLOG_ROUND_BYTES: usize = 16 << 20;
const MIN_QUANTUM_BYTES: usize = 32 << 10;
/// Input has a quantum of its own, so that a connection can refuse reads faster than it serves them.
pub(crate) const INPUT_QUANTUM_BYTES: usize = BACKLOG_QUANTUM_BYTES;
/// About the rate at which a reactor sends cached pages.
const BYTES_PER_NS: usize = 2;
/// What a turn costs even if it finds nothing to do.
pub(crate) const MIN_TURN_COST: Duration = Duration::from_micros(2);
/// A longer first turn of a connection is assumed to have been preempted.
pub(crate) const MAX_FIRST_TURN_DURATION: Duration = Duration::from_millis(2);
/// About the duration of one slice of a long replay, and three times that of a burst quantum.
const REPLAY_SLICE_DURATION: Duration = Duration::from_micros(500);
/// A page may need a replay, so its size says little about its cost. Lookups are also limited by time.
pub(crate) const PAGES_PER_CLOCK_READ: usize = 8;

/// The cost of advancing the fetch of one page: starting its I/O, or decoding what has arrived.
pub(crate) const PAGE_POLL_COST_BYTES: usize = 8 << 10;

/// What the refused read would have waited for. It indexes `Reactor::read_refusals`.
#[derive(Clone, Copy)]
pub(crate) enum Bottleneck {
    Reactor,
    Disk,
}

/// The refusals of the current turn, by [`Bottleneck`].
pub(crate) type RefusalCounts = [u64; 2];

pub(crate) struct Turn {
    pub start_time: Instant,
    pub quantum_bytes: usize,
    pub input_cost_bytes: usize,
    pub response_cost_bytes: usize,
    pub refusal_counts: RefusalCounts,
    pages_since_clock_read: usize,
}

/// Limits the pages that one turn decodes after their disk reads. Their start has already been charged to
/// the quantum of an earlier turn.
pub(crate) struct CompletionQuota {
    remaining_page_count: usize,
    deadline: Instant,
}

impl CompletionQuota {
    /// Returns whether another page may follow.
    #[inline]
    pub fn record_page(&mut self) -> bool {
        self.remaining_page_count -= 1;
        self.remaining_page_count > 0 && Instant::now() < self.deadline
    }
}

impl Turn {
    /// `waiter_count` is the length of the reactor's queue, if the turn continues a backlog.
    #[inline]
    pub fn start(waiter_count: Option<usize>) -> Self {
        let quantum_bytes = waiter_count.map_or(BURST_QUANTUM_BYTES, |count| {
            (BACKLOG_ROUND_BYTES / (count + 1)).clamp(MIN_QUANTUM_BYTES, BACKLOG_QUANTUM_BYTES)
        });
        Self {
            start_time: Instant::now(),
            quantum_bytes,
            input_cost_bytes: 0,
            response_cost_bytes: 0,
            refusal_counts: RefusalCounts::default(),
            pages_since_clock_read: 0,
        }
    }

    /// Returns the reactor time that is charged for the turn: its counted work, or half of `duration`
    /// if that is more. A duration alone would include preemptions, which are not the database's fault.
    #[inline]
    pub fn compute_cost(&self, duration: Duration) -> Duration {
        let work_ns = (self.input_cost_bytes + self.response_cost_bytes) / BYTES_PER_NS;
        (MIN_TURN_COST + Duration::from_nanos(work_ns as u64)).max(duration / 2)
    }

    pub fn continues_backlog(&self) -> bool {
        self.quantum_bytes < BURST_QUANTUM_BYTES
    }

    fn get_time_limit(&self) -> Duration {
        Duration::from_nanos((self.quantum_bytes / BYTES_PER_NS) as u64)
    }

    pub fn start_completion_quota(&self) -> CompletionQuota {
        CompletionQuota {
            remaining_page_count: self.quantum_bytes / PAGE_POLL_COST_BYTES,
            deadline: Instant::now() + self.get_time_limit(),
        }
    }

    /// Uses up the quantum if the lookup that has just failed may have run a whole slice of a replay.
    pub fn record_miss(&mut self) {
        if self.start_time.elapsed() >= REPLAY_SLICE_DURATION {
            self.response_cost_bytes = self.response_cost_bytes.max(self.quantum_bytes);
        }
    }

    /// Uses up the quantum if the turn has taken as long as sending it would.
    #[inline]
    pub fn record_lookups(&mut self, page_count: usize) {
        self.pages_since_clock_read += page_count;
        if self.pages_since_clock_read >= PAGES_PER_CLOCK_READ {
            self.pages_since_clock_read = 0;
            if self.start_time.elapsed() >= self.get_time_limit() {
                self.response_cost_bytes += self.quantum_bytes;
            }
        }
    }
}
