//! The time of a cluster, which one wrong clock does not change.
//!
//! A server has three clocks: its own, the controller's and the object store's. If at most one is
//! wrong, their median is right. Readings of the remote clocks are advanced with the monotonic
//! clock, so a step of the local wall clock does not affect them.

use std::time::Duration;

use pagestore_types::Timestamp;
use parking_lot::RwLock;
use tokio::time::Instant;

/// A less precise reading would agree with a local clock that is wrong by that much. The `Date` of the
/// object store alone has an uncertainty of 2 s.
const MAX_UNCERTAINTY: Duration = Duration::from_millis(2500);

/// A clock on another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockSource {
    Controller,
    ObjectStore,
}

/// An interval that contains a point in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

/// The time that a remote clock reported in a response.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub time: Timestamp,
    /// When the response arrived.
    pub arrival_time: Instant,
    /// How far the remote clock may have been past `time` then: the round trip plus the resolution.
    pub uncertainty: Duration,
}

impl ClockReading {
    /// Returns the time nearest to `local_time` that the remote clock can show now.
    fn find_nearest_time(&self, local_time: Timestamp, now: Instant) -> Timestamp {
        let earliest = self.time.saturating_add(now.saturating_duration_since(self.arrival_time));
        local_time.clamp(earliest, earliest.saturating_add(self.uncertainty))
    }
}

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// Indexed by [`ClockSource`].
    readings: RwLock<[Option<ClockReading>; 2]>,
}

impl ClusterClock {
    pub fn record_reading(&self, source: ClockSource, reading: ClockReading) {
        if reading.uncertainty <= MAX_UNCERTAINTY {
            self.readings.write()[source as usize] = Some(reading);
        }
    }

    pub fn get_time(&self, local_time: Timestamp) -> TimeBounds {
        let now = Instant::now();
        let find_time = |reading: ClockReading| reading.find_nearest_time(local_time, now);
        let readings = *self.readings.read();
        let times = readings.map(|reading| reading.map(find_time));
        // If only the local clock disagrees, the median would be an end of the less precise reading.
        if let [Some(first), Some(second)] = readings
            && !times.contains(&Some(local_time))
            && let time = second.find_nearest_time(find_time(first), now)
            && first.find_nearest_time(time, now) == time
        {
            return TimeBounds { earliest: time, latest: time };
        }
        let (first, second) = match times {
            [Some(first), Some(second)] => {
                let median = local_time.clamp(first.min(second), first.max(second));
                (median, median)
            }
            // Of two clocks, either may be the wrong one.
            [first, second] => (local_time, first.or(second).unwrap_or(local_time)),
        };
        TimeBounds { earliest: first.min(second), latest: first.max(second) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn get_bounds_after_one_second(local_s: u64, remote_s: &[u64]) -> [u64; 2] {
        let (clock, second) = (ClusterClock::default(), Duration::from_secs(1));
        for (source, time_s) in
            [ClockSource::ObjectStore, ClockSource::Controller].into_iter().zip(remote_s)
        {
            let time = Timestamp(time_s * 1_000_000);
            clock.record_reading(
                source,
                ClockReading { time, arrival_time: Instant::now(), uncertainty: second },
            );
        }
        tokio::time::sleep(second).await;
        let bounds = clock.get_time(Timestamp((local_s + 1) * 1_000_000));
        [bounds.earliest, bounds.latest].map(|time| time.0 / 1_000_000)
    }

    #[tokio::test(start_paused = true)]
    async fn one_wrong_clock_of_three_is_ignored_and_one_of_two_widens_the_bounds() {
        assert_eq!(get_bounds_after_one_second(1000, &[400, 1000]).await, [1001, 1001]);
        assert_eq!(get_bounds_after_one_second(1000, &[1000, 1600]).await, [1001, 1001]);
        assert_eq!(get_bounds_after_one_second(400, &[1000, 1000]).await, [1001, 1001]);
        assert_eq!(get_bounds_after_one_second(1600, &[1000, 1000]).await, [1002, 1002]);
        assert_eq!(get_bounds_after_one_second(1600, &[1000]).await, [1002, 1601]);
        assert_eq!(get_bounds_after_one_second(1000, &[]).await, [1001, 1001]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_response_does_not_confirm_a_wrong_local_clock() {
        let clock = ClusterClock::default();
        for (source, uncertainty_ms) in [
            (ClockSource::Controller, 0),
            (ClockSource::ObjectStore, 2010),
            (ClockSource::ObjectStore, 5300),
        ] {
            let (time, uncertainty) = (Timestamp(1_000_000), Duration::from_millis(uncertainty_ms));
            let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
            clock.record_reading(source, reading);
        }
        assert_eq!(clock.get_time(Timestamp(4_000_000)).latest, Timestamp(1_000_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_wrong_local_clock_yields_to_the_more_precise_remote_one() {
        let clock = ClusterClock::default();
        for (source, time_us, uncertainty_us) in
            [(ClockSource::ObjectStore, 1000, 1000), (ClockSource::Controller, 1500, 10)]
        {
            let (time, uncertainty) = (Timestamp(time_us), Duration::from_micros(uncertainty_us));
            let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
            clock.record_reading(source, reading);
        }
        let times = [0, 1200, 9000].map(|local_us| clock.get_time(Timestamp(local_us)).earliest.0);
        assert_eq!(times, [1500, 1200, 1510]);
    }
}
