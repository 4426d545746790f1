//! Limits the bytes of large entries that are in flight to the log servers.
//!
//! Segments become durable in order, so a small commit waits for all bytes that were sent before it.
//! The rest of a large entry stays in its stream's queue, where small commits overtake it. Bytes on
//! the wire delay nobody, so the window grows for as long as it adds little latency, as in TCP Vegas.

use std::time::Duration;

use tokio::time::Instant;

/// The window shrinks while segments take more than this multiple of their lowest latency.
const MAX_LATENCY_FACTOR: f64 = 1.5;
/// Each segment changes the window by this fraction of its bytes.
const STEP_DIVISOR: usize = 4;
/// The window while there are no small commits, and its upper bound, as a multiple of its minimum.
const MAX_WINDOW_FACTOR: usize = 4;
/// The lowest latency is that of the current and the previous period of this length.
const LATENCY_PERIOD: Duration = Duration::from_secs(5);

pub(super) struct LargeWindow {
    min_bytes: usize,
    window_bytes: usize,
    in_flight_bytes: usize,
    /// The lowest latency of a segment in the previous and the current period.
    min_latencies: [Duration; 2],
    period_end: Instant,
}

impl LargeWindow {
    pub fn new(min_bytes: usize) -> Self {
        Self {
            min_bytes: min_bytes.max(1),
            window_bytes: min_bytes.max(1),
            in_flight_bytes: 0,
            min_latencies: [Duration::MAX; 2],
            period_end: Instant::now(),
        }
    }

    fn get_max_bytes(&self) -> usize {
        self.min_bytes.saturating_mul(MAX_WINDOW_FACTOR)
    }

    pub fn is_open(&self, has_small_commits: bool) -> bool {
        self.in_flight_bytes
            < if has_small_commits { self.window_bytes } else { self.get_max_bytes() }
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.in_flight_bytes += byte_count;
    }

    /// Records that a segment with `byte_count` bytes of the window is durable after `latency`.
    pub fn complete_segment(&mut self, byte_count: usize, latency: Duration, now: Instant) {
        if now >= self.period_end {
            // The queue must drain, or its delay would become part of the lowest latency.
            self.window_bytes /= 2;
            self.min_latencies = [self.min_latencies[1], latency];
            self.period_end = now + LATENCY_PERIOD;
        }
        self.min_latencies[1] = self.min_latencies[1].min(latency);
        if latency > self.min_latencies[0].min(self.min_latencies[1]).mul_f64(MAX_LATENCY_FACTOR) {
            self.window_bytes = self.window_bytes.saturating_sub(byte_count / STEP_DIVISOR);
        } else if self.in_flight_bytes >= self.window_bytes / 2 {
            self.window_bytes += byte_count / STEP_DIVISOR;
        }
        self.window_bytes = self.window_bytes.clamp(self.min_bytes, self.get_max_bytes());
        self.in_flight_bytes -= byte_count;
    }
}
