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
    /// The heartbeats of this term since the first, or since the last that reported a failed one.
    heartbeat_count: Option<u32>,
    /// The highest recent excess over `min_round_trip`.
    pub peak_delay: Duration,
    /// What the timeouts of the server are extended by.
    pub allowance: Duration,
}

impl Congestion {
    /// `round_trip` is that of the previous heartbeat. If that was the first to reach this controller, it
    /// includes the timeout of an attempt at another one.
    pub fn record_heartbeat(&mut self, round_trip: Option<Duration>) {
        let count = round_trip.and(self.heartbeat_count).map_or(0, |count| count.saturating_add(1));
        self.heartbeat_count = Some(count);
        if let Some(round_trip) = round_trip.filter(|_| count >= 2) {
            self.record_round_trip(round_trip);
        }
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_for_a_new_leader_is_no_queueing_delay() {
        for (round_trips_ms, expected_ms) in [
            ([Some(1), Some(1000), Some(1), Some(1)], 0),
            ([Some(1), None, Some(1000), Some(1)], 0),
            ([Some(1), Some(1), Some(1), Some(1000)], 999),
        ] {
            let mut congestion = Congestion::default();
            congestion.record_round_trip(Duration::from_millis(1));
            for round_trip_ms in round_trips_ms {
                congestion.record_heartbeat(round_trip_ms.map(Duration::from_millis));
            }
            assert_eq!(congestion.peak_delay.as_millis(), expected_ms, "{round_trips_ms:?}");
        }
    }
}
