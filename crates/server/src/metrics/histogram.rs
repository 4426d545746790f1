//! A latency histogram that one reactor updates without locks.

use std::{
    array,
    iter::Sum,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// Bucket `i` counts latencies up to `FIRST_BOUND_US << i`. The last bucket has no upper bound.
const BUCKET_COUNT: usize = 24;
const FIRST_BOUND_US: u64 = 8;

#[derive(Default)]
pub(crate) struct LatencyHistogram {
    counts: [AtomicU64; BUCKET_COUNT],
    sum_us: AtomicU64,
}

impl LatencyHistogram {
    /// Records `sample_count` samples of the same `latency`.
    #[inline]
    pub fn record(&self, latency: Duration, sample_count: u64) {
        let latency_us = latency.as_micros() as u64;
        let index = latency_us.div_ceil(FIRST_BOUND_US).next_power_of_two().ilog2() as usize;
        self.counts[index.min(BUCKET_COUNT - 1)].fetch_add(sample_count, Relaxed);
        self.sum_us.fetch_add(latency_us * sample_count, Relaxed);
    }

    pub fn create_snapshot(&self) -> LatencySnapshot {
        LatencySnapshot {
            counts: self.counts.each_ref().map(|count| count.load(Relaxed)),
            sum_us: self.sum_us.load(Relaxed),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LatencySnapshot {
    counts: [u64; BUCKET_COUNT],
    sum_us: u64,
}

impl LatencySnapshot {
    pub fn count_samples(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn get_sum_seconds(&self) -> f64 {
        self.sum_us as f64 / 1e6
    }

    /// Returns each bucket's upper bound in seconds and its count. `f64::MAX` means no bound.
    pub fn list_buckets(&self) -> [(f64, u64); BUCKET_COUNT] {
        let mut buckets =
            array::from_fn(|index| ((FIRST_BOUND_US << index) as f64 / 1e6, self.counts[index]));
        buckets[BUCKET_COUNT - 1].0 = f64::MAX;
        buckets
    }

    /// Returns the samples that were recorded after `earlier`.
    pub fn subtract_snapshot(&self, earlier: &Self) -> Self {
        Self {
            counts: array::from_fn(|index| self.counts[index] - earlier.counts[index]),
            sum_us: self.sum_us - earlier.sum_us,
        }
    }

    /// Estimates the 99th percentile by linear interpolation in its bucket; 0 without samples.
    pub fn estimate_p99_us(&self) -> u64 {
        let mut rank = (self.count_samples() * 99).div_ceil(100);
        let mut lower_bound_us = 0;
        for (index, &count) in self.counts.iter().enumerate() {
            let upper_bound_us = FIRST_BOUND_US << index;
            if count > 0 && rank <= count {
                return lower_bound_us + (upper_bound_us - lower_bound_us) * rank / count;
            }
            rank -= count;
            lower_bound_us = upper_bound_us;
        }
        0
    }
}

impl Sum for LatencySnapshot {
    fn sum<I: Iterator<Item = Self>>(snapshots: I) -> Self {
        snapshots.fold(Self::default(), |total, snapshot| Self {
            counts: array::from_fn(|index| total.counts[index] + snapshot.counts[index]),
            sum_us: total.sum_us + snapshot.sum_us,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_bounds_are_inclusive() {
        let histogram = LatencyHistogram::default();
        for latency_us in [0, 8, 9, 16, 17, 3_600_000_000] {
            histogram.record(Duration::from_micros(latency_us), 1);
        }
        let buckets = histogram.create_snapshot().list_buckets();
        assert_eq!(buckets[..3], [(8e-6, 2), (16e-6, 2), (32e-6, 1)]);
        assert_eq!(buckets.last(), Some(&(f64::MAX, 1)));
    }

    #[test]
    fn percentile_covers_only_the_interval() {
        let histogram = LatencyHistogram::default();
        histogram.record(Duration::from_secs(1), 1000);
        let earlier = histogram.create_snapshot();
        assert_eq!(earlier.subtract_snapshot(&earlier).estimate_p99_us(), 0);
        histogram.record(Duration::from_micros(10), 980);
        histogram.record(Duration::from_micros(200), 20);
        assert_eq!(histogram.create_snapshot().subtract_snapshot(&earlier).estimate_p99_us(), 192);
    }
}
