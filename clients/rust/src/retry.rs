//! The deadline and the retry delays of one call.
//!
//! A delay is a fraction of the time that the failure has lasted. A move that takes 20 ms is thus
//! noticed within 5 ms of its end, while a long outage costs about one attempt per second.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_types::ApiError;
use tokio::time::{Instant, timeout_at};

use crate::config::MAX_TIMEOUT;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// A failure that has lasted this long is not a failover, and may affect every database at once.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(5);
const MAX_OUTAGE_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns for how long a failure that began at `failure_start` has counted as an outage.
pub(crate) fn measure_outage(failure_start: Instant) -> Duration {
    failure_start.elapsed().saturating_sub(OUTAGE_THRESHOLD)
}

/// Returns the delay before the next attempt, for a failure that began at `failure_start`.
pub(crate) fn generate_retry_delay(
    environment: &Environment,
    failure_start: Instant,
    error: &ApiError,
) -> Duration {
    let delay = (failure_start.elapsed() / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    let delay = delay.max((measure_outage(failure_start) / 8).min(MAX_OUTAGE_RETRY_DELAY));
    let requested_delay = Duration::from_millis(error.retry_after_ms.unwrap_or(0).into());
    requested_delay + environment.apply_jitter(delay)
}

/// The deadline of one call, and its failures so far.
pub(crate) struct Retry {
    pub start_time: Instant,
    pub deadline: Instant,
    /// Failures end the call after this long, even if `deadline` is later.
    failure_timeout: Duration,
    failure_start: Option<Instant>,
    pub failure_count: u32,
}

impl Retry {
    #[inline]
    pub fn new(timeout: Duration, failure_timeout: Duration) -> Self {
        let start_time = Instant::now();
        let deadline = start_time + timeout.min(MAX_TIMEOUT);
        Self { start_time, deadline, failure_timeout, failure_start: None, failure_count: 0 }
    }

    /// Returns the time of the first failure.
    pub fn record_failure(&mut self) -> Instant {
        self.failure_count = self.failure_count.saturating_add(1);
        *self.failure_start.get_or_insert_with(Instant::now)
    }

    /// Runs a step that precedes an attempt. If the call's time ends first, the result is `cause`.
    pub async fn run_step<T>(
        &self,
        step: impl Future<Output = Result<T, ApiError>>,
        cause: &ApiError,
    ) -> Result<T, ApiError> {
        let deadline = self.failure_start.map_or(self.deadline, |failure_start| {
            self.deadline.min(failure_start + self.failure_timeout.min(MAX_TIMEOUT))
        });
        if Instant::now() < deadline
            && let Ok(result) = timeout_at(deadline, step).await
        {
            return result;
        }
        Err(describe_timeout(self.start_time.elapsed(), cause))
    }
}

pub(crate) fn describe_timeout(elapsed: Duration, cause: &ApiError) -> ApiError {
    let message = format!("timed out after {elapsed:.1?}: {}", cause.message);
    ApiError { message, ..cause.clone() }
}
