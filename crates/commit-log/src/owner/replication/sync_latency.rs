//! Finds the members that answer, but sync segments much later than the fastest one.
//!
//! A quorum hides such a member, until another one restarts and every commit waits for it. The members of a
//! log get the same segments, so the load of this log does not affect the comparison.

use std::time::Duration;

use tokio::time::Instant;

/// A member is slow while its latency exceeds this multiple of the lowest one, plus the margin.
const MAX_LATENCY_RATIO: u32 = 4;
const LATENCY_MARGIN: Duration = Duration::from_millis(50);
/// It is reported once it has been slow at this many more ticks than it has been fast.
const MIN_SLOW_TICK_COUNT: u32 = 20;
/// Two suspected members without spares send the log to object storage, which is faster than this.
const MIN_QUORUM_LATENCY: Duration = Duration::from_millis(250);

/// Times one segment of a member at a time, from its creation to its sync.
#[derive(Default)]
pub(super) struct SyncLatency {
    /// The end of the log at the start of the current sample.
    pending_sample: Option<(u64, Instant)>,
    last_latency: Option<Duration>,
    has_sample_since_tick: bool,
    slow_tick_count: u32,
}

impl SyncLatency {
    pub fn record_positions(&mut self, synced_end: u64, log_end: u64) {
        if let Some((_, start_time)) = self.pending_sample.take_if(|(end, _)| *end <= synced_end) {
            (self.last_latency, self.has_sample_since_tick) = (Some(start_time.elapsed()), true);
        }
        if self.pending_sample.is_none() && synced_end < log_end {
            self.pending_sample = Some((log_end, Instant::now()));
        }
    }

    pub fn get_latency(&self) -> Option<Duration> {
        self.last_latency.max(self.pending_sample.map(|(_, start_time)| start_time.elapsed()))
    }

    /// Returns whether the member must be reported. The ticks of an idle log do not count.
    pub fn record_tick(&mut self, lowest_latency: Duration, has_suspected_peer: bool) -> bool {
        let is_active =
            std::mem::take(&mut self.has_sample_since_tick) || self.pending_sample.is_some();
        let Some(latency) = self.get_latency().filter(|_| is_active) else { return false };
        let is_slow = latency > lowest_latency * MAX_LATENCY_RATIO + LATENCY_MARGIN;
        self.slow_tick_count = match is_slow {
            true => MIN_SLOW_TICK_COUNT.min(self.slow_tick_count + 1),
            false => self.slow_tick_count.saturating_sub(1),
        };
        self.slow_tick_count == MIN_SLOW_TICK_COUNT
            && (!has_suspected_peer || latency >= MIN_QUORUM_LATENCY)
    }
}
