//! Limits the work of one turn. `journal/network-runtime.md` has the measurements.

use std::{ops::RangeInclusive, time::Duration};

use tokio::time::Instant;

/// The work of a turn after the connection was idle, in bytes of requests or of responses. A burst
/// of 32 pages of 8 KiB fits.
const BURST_QUANTUM_BYTES: usize = 320 << 10;
/// The work of a turn that continues a backlog: one byte per nanosecond that connections without a
/// backlog took before it, within this range. Those then wait for one short turn, and cannot starve
/// the others. Below 128 KiB, the system calls of a turn lower the throughput by a quarter.
const BACKLOG_QUANTUM_BYTES: RangeInclusive<usize> = 128 << 10..=2 << 20;
/// About the rate at which a reactor sends cached pages.
const BYTES_PER_NS: usize = 2;
/// A page may need a replay, so its size says little about its cost. Lookups are also limited by time.
pub(super) const PAGES_PER_CLOCK_READ: usize = 8;

pub(super) struct Turn {
    pub start_time: Instant,
    pub quantum_bytes: usize,
    /// Input has a quantum of its own, so that a connection can refuse reads faster than it serves them.
    pub input_cost_bytes: usize,
    pub response_cost_bytes: usize,
    pages_since_clock_read: usize,
}

impl Turn {
    /// `backlog_time` is since when the turn could have started, if it continues a backlog.
    #[inline]
    pub fn start(backlog_time: Option<Instant>) -> Self {
        let start_time = Instant::now();
        let quantum_bytes = backlog_time.map_or(BURST_QUANTUM_BYTES, |backlog_time| {
            let wait_ns = (start_time - backlog_time).as_nanos() as usize;
            wait_ns.clamp(*BACKLOG_QUANTUM_BYTES.start(), *BACKLOG_QUANTUM_BYTES.end())
        });
        Self {
            start_time,
            quantum_bytes,
            input_cost_bytes: 0,
            response_cost_bytes: 0,
            pages_since_clock_read: 0,
        }
    }

    /// Uses up the quantum if the turn has taken as long as sending it would.
    #[inline]
    pub fn record_lookups(&mut self, page_count: usize) {
        self.pages_since_clock_read += page_count;
        if self.pages_since_clock_read >= PAGES_PER_CLOCK_READ {
            self.pages_since_clock_read = 0;
            let time_limit = Duration::from_nanos((self.quantum_bytes / BYTES_PER_NS) as u64);
            if self.start_time.elapsed() >= time_limit {
                self.response_cost_bytes += self.quantum_bytes;
            }
        }
    }
}
