//! The time of a cluster, which one wrong clock does not change.
//!
//! A server has three clocks: its own, the controller's and the object store's. If at most one is
//! wrong, their median is right. Readings of the remote clocks are advanced with the monotonic
//! clock, so a step of the local wall clock does not affect them.
//!
//! A reading is an interval, so two clocks that disagree can both agree with the third. Either may
//! then be the wrong one, and the time is kept within [`MAX_ERROR`] of both.

use std::time::Duration;

use pagestore_types::Timestamp;
use tokio::time::Instant;

use crate::sync::RwLock;

/// A less precise reading would agree with a local clock that is wrong by that much. The `Date` of the
/// object store alone has an uncertainty of 2 s.
const MAX_UNCERTAINTY: Duration = Duration::from_millis(2500);
/// How far one wrong clock may shift the time.
const MAX_ERROR: Duration = Duration::from_secs(1);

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
    /// Returns the times that the remote clock can show at `now`.
    fn compute_bounds(&self, now: Instant) -> TimeBounds {
        let earliest = self.time.saturating_add(now.saturating_duration_since(self.arrival_time));
        TimeBounds { earliest, latest: earliest.saturating_add(self.uncertainty) }
    }
}

impl TimeBounds {
    fn find_nearest_time(self, time: Timestamp) -> Timestamp {
        time.clamp(self.earliest, self.latest)
    }

    fn intersect(self, other: Self) -> Option<Self> {
        let (earliest, latest) = (self.earliest.max(other.earliest), self.latest.min(other.latest));
        (earliest <= latest).then_some(Self { earliest, latest })
    }
}

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// Indexed by [`ClockSource`].
    readings: RwLock<[Option<ClockReading>; 2]>,
}

impl ClusterClock {
    pub fn record_reading(&self, source: ClockSource, reading: ClockReading) {
        let now = reading.arrival_time;
        let current = &mut self.readings.write()[source as usize];
        let bounds = current.map(|current| current.compute_bounds(now));
        let common = bounds.and_then(|bounds| bounds.intersect(reading.compute_bounds(now)));
        // A slow response that only confirms a more precise reading does not replace it.
        if reading.uncertainty <= MAX_UNCERTAINTY && (common.is_none() || common != bounds) {
            *current = Some(reading);
        } else if common.is_none() {
            // It is too imprecise to count, but proves that the remote clock has been set since.
            *current = None;
        }
    }

    pub fn get_time(&self, local_time: Timestamp) -> TimeBounds {
        let now = Instant::now();
        let remote_bounds = self.readings.read().map(|it| it.map(|it| it.compute_bounds(now)));
        let times = remote_bounds.map(|it| it.map(|it| it.find_nearest_time(local_time)));
        // If the remote clocks agree, the local one may be the wrong one.
        if let [Some(first), Some(second)] = remote_bounds
            && let Some(common) = first.intersect(second)
        {
            let time = common.find_nearest_time(local_time);
            if time == local_time || !times.contains(&Some(local_time)) {
                return TimeBounds { earliest: time, latest: time };
            }
            // It may also be right, since it agrees with one of them.
            let min_time = common.latest.max(local_time).saturating_sub(MAX_ERROR);
            let max_time = common.earliest.min(local_time).saturating_add(MAX_ERROR);
            let time = local_time.max(min_time);
            return TimeBounds {
                earliest: time.min(max_time),
                latest: min_time.max(time.min(max_time)),
            };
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
    async fn a_slow_response_ends_a_reading_that_it_contradicts() {
        let clock = ClusterClock::default();
        for (source, time_s, uncertainty_s) in [
            (ClockSource::ObjectStore, 1600, 2),
            (ClockSource::ObjectStore, 1000, 5),
            (ClockSource::Controller, 1000, 0),
        ] {
            let (time, uncertainty) =
                (Timestamp(time_s * 1_000_000), Duration::from_secs(uncertainty_s));
            let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
            clock.record_reading(source, reading);
        }
        assert_eq!(clock.get_time(Timestamp(1_600_000_000)).earliest, Timestamp(1_000_000_000));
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

    #[tokio::test(start_paused = true)]
    async fn one_wrong_clock_shifts_the_time_by_at_most_a_second() {
        const TRUE_MS: i64 = 1_000_000;
        let to_timestamp = |time_ms: i64| Timestamp(time_ms as u64 * 1000);
        // The `Date` of the store is `age_ms` old when it arrives.
        let cases = [0, 400, 999, 1999].into_iter().flat_map(|age_ms| {
            (0..3).flat_map(move |index| (-60..=60).map(move |step| (age_ms, index, step * 50)))
        });
        for (age_ms, wrong_index, error_ms) in cases {
            let [local_ms, controller_ms, store_ms] =
                [0, 1, 2].map(|index| TRUE_MS + if index == wrong_index { error_ms } else { 0 });
            let clock = ClusterClock::default();
            for (source, time_ms, uncertainty_ms) in [
                (ClockSource::Controller, controller_ms - 1, 2),
                (ClockSource::Controller, controller_ms - 300, 2400),
                (ClockSource::ObjectStore, store_ms - age_ms, 2500),
            ] {
                let (time, uncertainty) =
                    (to_timestamp(time_ms), Duration::from_millis(uncertainty_ms));
                let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
                clock.record_reading(source, reading);
            }
            let bounds = clock.get_time(to_timestamp(local_ms));
            let max_error_us = if error_ms == 0 || wrong_index == 2 { 0 } else { 1_000_000 };
            let context =
                format!("clock {wrong_index} + {error_ms} ms, age_ms {age_ms}: {bounds:?}");
            assert!(
                bounds.earliest.0.abs_diff(to_timestamp(TRUE_MS).0) <= max_error_us,
                "{context}"
            );
            assert!(bounds.latest.0 + max_error_us >= to_timestamp(TRUE_MS).0, "{context}");
        }
    }
}
