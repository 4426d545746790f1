//! Retries and hedging of object store requests.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

/// Below this, scheduling noise alone would cause many hedged requests.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);

/// Applies while no latency has been measured, as in recovery. That sends thousands of reads, so the
/// slowest one would otherwise decide its duration.
const DEFAULT_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// Independent slow requests rarely overlap. If many are slow at once, the store is overloaded,
/// and sending each of them twice would make that worse.
const MAX_CONCURRENT_HEDGES: usize = 2;

/// While both requests are pending, a third is sent and replaced at this interval, or at twice the hedge
/// delay. If both hung until their timeout, the stall would look like a fault of this server.
const MIN_REPETITION_INTERVAL: Duration = Duration::from_millis(400);

/// The factor by which one sample moves the estimate of the median latency.
const MEDIAN_STEP: f64 = 1.03;

pub(crate) struct HedgedResult<T> {
    pub value: T,
    pub latency: Duration,
    pub was_hedged: bool,
}

/// Sends a slow request a second time. Clones share the limit on second requests.
#[derive(Clone)]
pub(crate) struct Hedge {
    delay: Option<Duration>,
    permits: Arc<Semaphore>,
}

impl Hedge {
    fn new(delay: Option<Duration>) -> Self {
        Self { delay, permits: Arc::new(Semaphore::new(MAX_CONCURRENT_HEDGES)) }
    }

    pub fn for_reads() -> Self {
        Self::new(Some(DEFAULT_HEDGE_DELAY))
    }

    /// Runs the idempotent `operation`, at most three times at once, and returns the first result.
    pub async fn run_request<T, F: Future<Output = T>>(
        &self,
        operation: impl Fn() -> F,
    ) -> HedgedResult<T> {
        let (start, mut was_hedged) = (Instant::now(), false);
        let first = operation();
        let second = async {
            let Some(delay) = self.delay else { return std::future::pending().await };
            sleep(delay).await;
            let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
            was_hedged = true;
            let interval = MIN_REPETITION_INTERVAL.max(2 * delay);
            let repetitions = async {
                sleep(interval).await;
                loop {
                    if let Ok(value) = timeout(interval, Box::pin(operation())).await {
                        return value;
                    }
                }
            };
            // The second request stays, because the store may have become slower than `interval`.
            tokio::select! {
                biased;
                value = Box::pin(operation()) => value,
                value = repetitions => value,
            }
        };
        let value = tokio::select! {
            biased;
            value = first => value,
            value = second => value,
        };
        HedgedResult { value, latency: start.elapsed(), was_hedged }
    }
}

/// Derives the hedge delay of requests from their median latency, so that it suits any store.
pub(crate) struct AdaptiveHedge {
    pub hedge: Hedge,
    hedge_factor: Option<f64>,
    median_latency: Option<Duration>,
    lowest_median_latency: Duration,
}

impl AdaptiveHedge {
    /// A request that takes `hedge_factor` times the median is sent a second time.
    pub fn new(hedge_factor: Option<f64>) -> Self {
        Self {
            hedge: Hedge::new(hedge_factor.map(|_| DEFAULT_HEDGE_DELAY)),
            hedge_factor,
            median_latency: None,
            lowest_median_latency: Duration::MAX,
        }
    }

    pub fn record_latency<T>(&mut self, result: &HedgedResult<T>) {
        let latency = result.latency;
        let median = match self.median_latency {
            // The estimate would need hundreds of samples to recover from an outlier as its start.
            None if result.was_hedged => latency.saturating_sub(DEFAULT_HEDGE_DELAY),
            None => latency,
            Some(median) if latency > median => median.mul_f64(MEDIAN_STEP),
            Some(median) => median.div_f64(MEDIAN_STEP),
        };
        // A multiplicative step cannot leave zero.
        self.median_latency = Some(median.max(Duration::from_micros(100)));
        self.lowest_median_latency = self.lowest_median_latency.min(median);
        self.hedge.delay = self.hedge_factor.map(|f| median.mul_f64(f).max(MIN_HEDGE_DELAY));
    }

    pub fn get_median_latency(&self) -> Duration {
        self.median_latency.unwrap_or_default()
    }

    /// Returns how much longer a typical write takes now than when the store was fastest.
    pub fn estimate_queueing_delay(&self) -> Duration {
        self.median_latency.unwrap_or_default().saturating_sub(self.lowest_median_latency)
    }
}
