//! The fleet-wide rates of the work that could saturate the object store.
//!
//! A limit on concurrency alone keeps the object store saturated until the last move, and every
//! commit in the cluster then waits in the store's queues. The rates therefore fall while the store
//! or commits are slower than they are without such work. See `journal/fleet-pacing.md`.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_node::PROCESS_MARKER_PREFIX;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{fleet::Fleet, term::Term};

/// Permits that were not used within this time are lost.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
/// Work that cannot wait delays other work by at most this long.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(1);

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const BASELINE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_REQUEST_COUNT: usize = 7;
/// More permits than this in one `PROBE_INTERVAL` may affect the store's latency.
const MAX_IDLE_PERMIT_COUNT: usize = 32;
/// The store is congested above this multiple of its baseline latency, plus `LATENCY_MARGIN`.
const MAX_LATENCY_RATIO: f64 = 1.4;
/// The same for the servers' commit p99. Unlike the probes, it shows a single saturated endpoint.
const MAX_COMMIT_LATENCY_RATIO: f64 = 2.0;
const LATENCY_MARGIN: Duration = Duration::from_millis(5);
const MIN_RATE_FRACTION: f64 = 0.2;
const RATE_DECREASE_FACTOR: f64 = 0.75;
const RATE_INCREASE_STEP: f64 = 0.1;
const BASELINE_SAMPLE_WEIGHT: f64 = 0.25;

/// Grants permits at a steady rate.
pub(crate) struct RateLimiter {
    interval: Duration,
    next_time: Instant,
}

impl RateLimiter {
    pub fn new(rate_per_s: f64) -> Self {
        Self { interval: Duration::from_secs_f64(rate_per_s.recip()), next_time: Instant::now() }
    }

    fn set_rate(&mut self, rate_per_s: f64) {
        self.interval = Duration::from_secs_f64(rate_per_s.recip());
    }

    /// Takes `permit_count` permits, and returns the time from which they may be used.
    fn reserve_permits(&mut self, permit_count: usize) -> Instant {
        let now = Instant::now();
        let start_time = self.next_time.max(now.checked_sub(MAX_BURST_DURATION).unwrap_or(now));
        self.next_time = start_time + self.interval.mul_f64(permit_count as f64);
        start_time
    }

    pub fn try_acquire_permit(&mut self) -> bool {
        self.try_reserve_permit(Duration::ZERO)
    }

    /// Takes a permit if one is due within `max_delay`.
    fn try_reserve_permit(&mut self, max_delay: Duration) -> bool {
        let is_due = self.next_time <= Instant::now() + max_delay;
        if is_due {
            self.reserve_permits(1);
        }
        is_due
    }
}

/// Each kind has its own rate, so that none waits behind another.
#[derive(Clone, Copy)]
pub(crate) enum WorkKind {
    Move,
    /// The attach of a database that has traffic, after the failure of several servers.
    UrgentAttach,
    Delete,
    /// A purge, or a read of one manifest.
    Cleanup,
}

impl WorkKind {
    const ALL: [Self; 4] = [Self::Move, Self::UrgentAttach, Self::Delete, Self::Cleanup];

    fn get_max_rate_per_s(self) -> f64 {
        match self {
            Self::Move | Self::Delete => 2500.0,
            // It replays a log, so it makes about twice the requests of a move.
            Self::UrgentAttach => 1250.0,
            Self::Cleanup => 4000.0,
        }
    }
}

/// The usual value of a latency, while no budgeted work runs.
struct LatencyBaseline(Option<Duration>);

impl LatencyBaseline {
    fn add_sample(&mut self, sample: Duration) {
        let baseline = self.0.unwrap_or(sample);
        // The cap keeps an outage from raising the baseline for long.
        let sample = sample.min(2 * baseline + LATENCY_MARGIN).mul_f64(BASELINE_SAMPLE_WEIGHT);
        self.0 = Some(baseline.mul_f64(1.0 - BASELINE_SAMPLE_WEIGHT) + sample);
    }

    fn is_exceeded(&self, latency: Duration, max_ratio: f64) -> bool {
        self.0.is_some_and(|baseline| latency > baseline.mul_f64(max_ratio) + LATENCY_MARGIN)
    }
}

pub(crate) struct StoreBudget {
    term: Term,
    fleet: Arc<Fleet>,
    usage: Mutex<BudgetUsage>,
}

struct BudgetUsage {
    limiters: [RateLimiter; WorkKind::ALL.len()],
    /// The permits that were taken since the previous probe interval.
    permit_count: usize,
}

impl StoreBudget {
    pub fn new(term: Term, fleet: Arc<Fleet>) -> Arc<Self> {
        let limiters = WorkKind::ALL.map(|kind| RateLimiter::new(kind.get_max_rate_per_s()));
        Arc::new(Self { term, fleet, usage: Mutex::new(BudgetUsage { limiters, permit_count: 0 }) })
    }

    pub fn try_acquire_permit(&self, kind: WorkKind) -> bool {
        let mut usage = self.usage.lock();
        let is_acquired = usage.limiters[kind as usize].try_acquire_permit();
        usage.permit_count += usize::from(is_acquired);
        is_acquired
    }

    /// Accounts for work that starts without a permit, so that other work of `kind` yields to it.
    pub fn charge_permit(&self, kind: WorkKind) {
        let mut usage = self.usage.lock();
        usage.limiters[kind as usize].try_reserve_permit(MAX_DEBT_DURATION);
        usage.permit_count += 1;
    }

    /// Callers return in the order of their calls.
    pub async fn acquire_permits(&self, kind: WorkKind, permit_count: usize) {
        let start_time = {
            let mut usage = self.usage.lock();
            usage.permit_count += permit_count;
            usage.limiters[kind as usize].reserve_permits(permit_count)
        };
        sleep_until(start_time).await;
    }

    /// Adapts the rates to the store's latency, by additive increase and multiplicative decrease.
    pub async fn run_latency_probes(self: Arc<Self>) {
        let mut probe_baseline = LatencyBaseline(Some(self.measure_latency().await));
        let (mut commit_baseline, mut baseline_time) = (LatencyBaseline(None), Instant::now());
        let mut rate_fraction: f64 = 1.0;
        loop {
            sleep(PROBE_INTERVAL).await;
            let permit_count = std::mem::take(&mut self.usage.lock().permit_count);
            let mut is_congested = false;
            let commit_latency = self.fleet.get_view().compute_median_commit_p99();
            if permit_count > MAX_IDLE_PERMIT_COUNT {
                is_congested = probe_baseline
                    .is_exceeded(self.measure_latency().await, MAX_LATENCY_RATIO)
                    || commit_latency.is_some_and(|it| {
                        commit_baseline.is_exceeded(it, MAX_COMMIT_LATENCY_RATIO)
                    });
            } else if baseline_time.elapsed() >= BASELINE_PROBE_INTERVAL {
                probe_baseline.add_sample(self.measure_latency().await);
                if let Some(latency) = commit_latency {
                    commit_baseline.add_sample(latency);
                }
                baseline_time = Instant::now();
            }
            rate_fraction = match is_congested {
                true => (rate_fraction * RATE_DECREASE_FACTOR).max(MIN_RATE_FRACTION),
                false => (rate_fraction + RATE_INCREASE_STEP).min(1.0),
            };
            for (limiter, kind) in self.usage.lock().limiters.iter_mut().zip(WorkKind::ALL) {
                limiter.set_rate(kind.get_max_rate_per_s() * rate_fraction);
            }
        }
    }

    /// Returns the median duration of reads of random keys, which go to random endpoints.
    async fn measure_latency(&self) -> Duration {
        let measure_request = async |_| {
            let key = format!("{PROCESS_MARKER_PREFIX}{}", self.term.environment.generate_u64());
            let start_time = Instant::now();
            _ = timeout(PROBE_TIMEOUT, self.term.bucket.get(&key)).await;
            start_time.elapsed()
        };
        let mut latencies = join_all((0..PROBE_REQUEST_COUNT).map(measure_request)).await;
        *latencies.select_nth_unstable(PROBE_REQUEST_COUNT / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_available_permits(limiter: &mut RateLimiter) -> usize {
        std::iter::from_fn(|| limiter.try_acquire_permit().then_some(())).count()
    }

    #[tokio::test(start_paused = true)]
    async fn idle_time_permits_only_a_short_burst() {
        let mut limiter = RateLimiter::new(100.0);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(count_available_permits(&mut limiter), 11);
        tokio::time::advance(Duration::from_millis(50)).await;
        assert_eq!(count_available_permits(&mut limiter), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn debt_delays_permits_for_a_bounded_time() {
        let mut limiter = RateLimiter::new(100.0);
        (0..10_000).for_each(|_| _ = limiter.try_reserve_permit(MAX_DEBT_DURATION));
        assert_eq!(count_available_permits(&mut limiter), 0);
        tokio::time::advance(MAX_DEBT_DURATION + Duration::from_millis(20)).await;
        assert_eq!(count_available_permits(&mut limiter), 2);
    }
}
