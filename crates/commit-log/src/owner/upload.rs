//! Retries and hedging for the owner's writes.

use std::{fmt::Display, pin::pin, time::Duration};

use pagestore_platform::{Backoff, Environment};
use tokio::time::{Instant, timeout};

use crate::BatchPolicy;

const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Below this, scheduling noise alone would cause many hedged requests.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);

/// The factor by which one sample moves the estimate of the median latency.
const MEDIAN_STEP: f64 = 1.03;

/// Repeats `operation` until it succeeds. Every attempt must send identical bytes, because a
/// failed one may still take effect.
pub(super) async fn retry_until_success<T, E: Display, F: Future<Output = Result<T, E>>>(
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

pub(super) struct HedgedResult<T> {
    pub value: T,
    pub latency: Duration,
    pub was_hedged: bool,
}

/// Runs `operation`, and after `delay` a second copy of it. Returns the first result.
pub(super) async fn run_hedged<T, F: Future<Output = T>>(
    delay: Option<Duration>,
    operation: impl Fn() -> F,
) -> HedgedResult<T> {
    let start = Instant::now();
    let mut first = pin!(operation());
    let (value, was_hedged) = match delay {
        None => (first.await, false),
        Some(delay) => match timeout(delay, &mut first).await {
            Ok(value) => (value, false),
            Err(_) => tokio::select! {
                biased;
                value = first => (value, true),
                value = operation() => (value, true),
            },
        },
    };
    HedgedResult { value, latency: start.elapsed(), was_hedged }
}

/// Derives the hedge delay from the store's median latency, so that a slow store is not sent
/// every request twice.
pub(super) struct HedgeTimer {
    hedge_factor: Option<f64>,
    median_latency: Option<Duration>,
}

impl HedgeTimer {
    pub fn new(policy: &BatchPolicy) -> Self {
        Self { hedge_factor: policy.hedge_factor, median_latency: None }
    }

    pub fn get_delay(&self) -> Option<Duration> {
        Some(self.median_latency?.mul_f64(self.hedge_factor?).max(MIN_HEDGE_DELAY))
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let median = match self.median_latency {
            None => latency,
            Some(median) if latency > median => median.mul_f64(MEDIAN_STEP),
            Some(median) => median.div_f64(MEDIAN_STEP),
        };
        // A multiplicative step cannot leave zero.
        self.median_latency = Some(median.max(Duration::from_micros(100)));
    }
}
