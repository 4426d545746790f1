//! Measures the queueing delay between the controller and a server, so that it is not taken for silence.
//!
//! Heartbeats, stored heartbeats and pings all cross the server's link, and wait behind its data. A queue
//! that grows delays each of them more than the last, whereas a failure follows normal round trips.

use std::time::Duration;

/// A busy host delays round trips by this much without any queue.
const MAX_JITTER: Duration = Duration::from_millis(20);
/// At three times a link's capacity, each round trip takes about this many times as long as the last.
const GROWTH_FACTOR: u32 = 5;
/// A server that fails while it is congested is failed over after at most this many further timeouts.
const MAX_TIMEOUT_COUNT: u32 = 4;
/// A half-life of 2 s.
const DECAY_PER_TICK: f64 = 0.966;

#[derive(Default)]
pub(super) struct Congestion {
    min_round_trip: Option<Duration>,
    /// The highest recent excess over `min_round_trip`.
    pub peak_delay: Duration,
    /// What the timeouts of the server are extended by.
    pub allowance: Duration,
}

impl Congestion {
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let min_round_trip = self.min_round_trip.map_or(round_trip, |it| it.min(round_trip));
        self.min_round_trip = Some(min_round_trip);
        self.peak_delay = self.peak_delay.max(round_trip - min_round_trip);
    }

    /// Call it at every tick. An overload that most servers have is about to reach this one too, and
    /// its failover would only pass its load on to them.
    pub fn update_allowance(&mut self, median_delay: Duration, failure_timeout: Duration) {
        let delay = self.peak_delay.max(median_delay).saturating_sub(MAX_JITTER);
        self.allowance = (GROWTH_FACTOR * delay).min(MAX_TIMEOUT_COUNT * failure_timeout);
        self.peak_delay = self.peak_delay.min(failure_timeout).mul_f64(DECAY_PER_TICK);
    }
}
