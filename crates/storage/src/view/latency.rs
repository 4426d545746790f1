//! The recent latency of one database's requests.

use std::time::Duration;

use pagestore_types::LatencySummary;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A summary covers the current period and the previous one.
const PERIOD: Duration = Duration::from_secs(60);
/// Two for each power of two, from 1 µs to 134 s.
const BUCKET_COUNT: usize = 54;

struct Periods {
    start_time: Instant,
    /// The current period is first.
    counts: [[u32; BUCKET_COUNT]; 2],
}

/// It allocates at its first sample.
#[derive(Default)]
pub struct LatencyHistogram(Mutex<Option<Box<Periods>>>);

impl LatencyHistogram {
    /// Records a request that ends now. If only one in N requests is recorded, `weight` is N.
    pub fn record_request(&self, arrival_time: Instant, weight: u32) {
        let now = Instant::now();
        let duration_us = ((now - arrival_time).as_micros() as u64).max(2);
        let shift = duration_us.ilog2() as usize - 1;
        let bucket = (2 * shift + (duration_us >> shift) as usize).min(BUCKET_COUNT - 1);
        let mut periods = self.0.lock();
        let create_periods =
            || Box::new(Periods { start_time: now, counts: [[0; BUCKET_COUNT]; 2] });
        let periods = periods.get_or_insert_with(create_periods);
        periods.advance_to(now);
        periods.counts[0][bucket] = periods.counts[0][bucket].saturating_add(weight);
    }

    /// Returns `None` without a recent request.
    pub fn compute_summary(&self) -> Option<LatencySummary> {
        let mut periods = self.0.lock();
        let periods = periods.as_mut()?;
        periods.advance_to(Instant::now());
        let mut count = 0;
        let cumulative_counts: [u64; BUCKET_COUNT] = std::array::from_fn(|bucket| {
            count += periods.counts.iter().map(|counts| u64::from(counts[bucket])).sum::<u64>();
            count
        });
        let find_upper_bound = |percent: u64| {
            let next_bucket =
                1 + cumulative_counts.partition_point(|it| it * 100 < count * percent);
            (2 + next_bucket as u64 % 2) << (next_bucket / 2 - 1)
        };
        (count > 0).then(|| LatencySummary {
            count,
            p50_us: find_upper_bound(50),
            p99_us: find_upper_bound(99),
        })
    }
}

impl Periods {
    fn advance_to(&mut self, now: Instant) {
        let age = now - self.start_time;
        if age >= 2 * PERIOD {
            (self.start_time, self.counts) = (now, [[0; BUCKET_COUNT]; 2]);
        } else if age >= PERIOD {
            self.start_time += PERIOD;
            self.counts = [[0; BUCKET_COUNT], self.counts[0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_summary_has_the_upper_bounds_of_the_last_two_periods() {
        let histogram = LatencyHistogram::default();
        for (duration_us, weight) in [(100, 96), (5000, 4)] {
            histogram.record_request(Instant::now() - Duration::from_micros(duration_us), weight);
        }
        let summary = Some(LatencySummary { count: 100, p50_us: 128, p99_us: 6144 });
        for expected in [summary, summary, None] {
            assert_eq!(histogram.compute_summary(), expected);
            tokio::time::sleep(PERIOD).await;
        }
    }
}
