//! Retries and hedging of object store requests.

use std::{fmt::Display, sync::Arc, time::Duration};

use pagestore_platform::{Backoff, Environment};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::BatchPolicy;

const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Below this, scheduling noise alone would cause many hedged requests.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);

/// Recovery sends thousands of reads, so the slowest one would otherwise decide its duration.
const READ_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// Independent slow requests rarely overlap. If many are slow at once, the store is overloaded,
/// and sending each of them twice would make that worse.
const MAX_CONCURRENT_HEDGES: usize = 2;

/// The factor by which one sample moves the estimate of the median latency.
const MEDIAN_STEP: f64 = 1.03;

/// Repeats `operation` until it succeeds. Every attempt must send identical bytes, because a
/// failed one may still take effect.
pub(crate) async fn retry_until_success<T, E: Display, F: Future<Output = Result<T, E>>>(
    environment: &Environment,
    mut operation: impl FnMut() -> F,
) -> T {
    let mut backoff = None;
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "retrying a commit log request"),
        }
        let create_backoff = || Backoff::new(environment, INITIAL_BACKOFF, MAX_BACKOFF);
        backoff.get_or_insert_with(create_backoff).sleep().await;
    }
}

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
        Self::new(Some(READ_HEDGE_DELAY))
    }

    /// Runs the idempotent `operation` once or twice, and returns the first result.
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
            Box::pin(operation()).await
        };
        let value = tokio::select! {
            biased;
            value = first => value,
            value = second => value,
        };
        HedgedResult { value, latency: start.elapsed(), was_hedged }
    }
}

/// Derives the hedge delay of writes from their median latency, so that it suits any store.
pub(crate) struct AdaptiveHedge {
    pub hedge: Hedge,
    hedge_factor: Option<f64>,
    median_latency: Option<Duration>,
    lowest_median_latency: Duration,
}

impl AdaptiveHedge {
    pub fn new(policy: &BatchPolicy) -> Self {
        Self {
            hedge: Hedge::new(None),
            hedge_factor: policy.hedge_factor,
            median_latency: None,
            lowest_median_latency: Duration::MAX,
        }
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let median = match self.median_latency {
            None => latency,
            Some(median) if latency > median => median.mul_f64(MEDIAN_STEP),
            Some(median) => median.div_f64(MEDIAN_STEP),
        };
        // A multiplicative step cannot leave zero.
        self.median_latency = Some(median.max(Duration::from_micros(100)));
        self.lowest_median_latency = self.lowest_median_latency.min(median);
        self.hedge.delay = self.hedge_factor.map(|f| median.mul_f64(f).max(MIN_HEDGE_DELAY));
    }

    /// Returns how much longer a typical write takes now than when the store was fastest.
    pub fn estimate_queueing_delay(&self) -> Duration {
        self.median_latency.unwrap_or_default().saturating_sub(self.lowest_median_latency)
    }
}
