//! The deadline and the retry delays of one call.
//!
//! A delay is a fraction of the time that the failure has lasted. A move that takes 20 ms is thus
//! noticed within 5 ms of its end, while a long outage costs about one attempt per second.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use pagestore_platform::Environment;
use pagestore_types::ApiError;
use tokio::time::{Instant, timeout_at};

use crate::{config::MAX_TIMEOUT, servers::congestion_window::Demand};

pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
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

/// Limits the retries after `throttled`, or the hedges, which would otherwise multiply an overload.
///
/// It follows gRPC's retry throttling. A refusal adds to a deficit, a success subtracts a tenth as
/// much, and retries stop while the deficit is above half its limit. Rare refusals thus stay
/// invisible, and frequent ones reach the caller at once.
#[derive(Default)]
pub(crate) struct RetryBudget {
    deficit: AtomicU32,
}

impl RetryBudget {
    const REFUSAL_COST: u32 = 10;
    const MAX_DEFICIT: u32 = 32 * Self::REFUSAL_COST;

    #[inline]
    pub fn record_success(&self) {
        let _ = self.deficit.fetch_update(Relaxed, Relaxed, |deficit| deficit.checked_sub(1));
    }

    pub fn is_exhausted(&self) -> bool {
        self.deficit.load(Relaxed) >= Self::MAX_DEFICIT / 2
    }

    /// Records a refusal, and returns whether its request may be retried.
    pub fn try_spend(&self) -> bool {
        let add_cost = |deficit| Some(Self::MAX_DEFICIT.min(deficit + Self::REFUSAL_COST));
        let previous_deficit = self.deficit.fetch_update(Relaxed, Relaxed, add_cost);
        previous_deficit.is_ok_and(|deficit| deficit < Self::MAX_DEFICIT / 2)
    }
}

/// The deadline of one call, and its failures so far.
pub(crate) struct Retry {
    pub start_time: Instant,
    pub deadline: Instant,
    /// Failures end the call after this long, even if `deadline` is later.
    pub failure_timeout: Duration,
    failure_start: Option<Instant>,
    throttling_start: Option<Instant>,
    /// The total time that the call has waited in the [pacer](crate::read_pacer). It does not lengthen the delays.
    pub pacing_duration: Option<Duration>,
    pub failure_count: u32,
    /// When the current attempt was sent, unless it is the first.
    pub resend_time: Option<Instant>,
    /// The route's connection count at the first `unavailable` since `failure_start`.
    pub failed_connection_count: Option<u64>,
    /// Whether the [`RetryBudget`] can end the call.
    pub uses_budget: bool,
    /// Whether a congestion window can end the call.
    pub is_refusable: bool,
    /// Whether the [pacer](crate::read_pacer) delays the call.
    pub is_read: bool,
    /// Whether the call prefers the [overflow connection](crate::overflow).
    pub is_overflow: bool,
    /// What each attempt needs from a congestion window, unless its size is negligible.
    pub demand: Option<Demand>,
}

impl Retry {
    #[inline]
    pub fn new(timeout: Duration, failure_timeout: Duration) -> Self {
        let start_time = Instant::now();
        let deadline = start_time + timeout.min(MAX_TIMEOUT);
        Self {
            start_time,
            deadline,
            failure_timeout: failure_timeout.min(MAX_TIMEOUT),
            failure_start: None,
            throttling_start: None,
            pacing_duration: None,
            failure_count: 0,
            resend_time: None,
            failed_connection_count: None,
            uses_budget: false,
            is_refusable: false,
            is_read: false,
            is_overflow: false,
            demand: None,
        }
    }

    /// Returns the time of the first failure.
    pub fn record_failure(&mut self) -> Instant {
        self.failure_count = self.failure_count.saturating_add(1);
        *self.failure_start.get_or_insert_with(Instant::now)
    }

    /// Is called after an attempt has waited at a working node, so the next failure is a new one.
    pub fn record_recovery(&mut self) {
        (self.failure_start, self.throttling_start) = (None, None);
        (self.failed_connection_count, self.pacing_duration) = (None, None);
    }

    /// Returns the time of the first `throttled`. The delays after it start short even if an
    /// outage came first, because the server is answering again.
    pub fn record_throttling(&mut self) -> Instant {
        *self.throttling_start.get_or_insert_with(Instant::now)
    }

    pub fn was_throttled(&self) -> bool {
        self.throttling_start.is_some()
    }

    /// Returns what is left of a server-side wait that started with the call, rounded up.
    #[inline]
    pub fn get_remaining_ms(&self, wait: Duration) -> u32 {
        if wait.is_zero() {
            return 0;
        }
        let remaining = wait.saturating_sub(self.start_time.elapsed());
        u32::try_from(remaining.as_micros().div_ceil(1000)).unwrap_or(u32::MAX)
    }

    fn get_step_deadline(&self) -> Instant {
        self.failure_start
            .map_or(self.deadline, |start| self.deadline.min(start + self.failure_timeout))
    }

    /// Returns the time from which a response would probably arrive too late.
    pub fn get_cutoff_time(&self) -> Instant {
        self.get_step_deadline() - self.failure_timeout / 10
    }

    /// Runs a step that precedes an attempt. If the call's time ends first, the result is `cause`.
    pub async fn run_step<T>(
        &self,
        step: impl Future<Output = Result<T, ApiError>>,
        cause: &ApiError,
    ) -> Result<T, ApiError> {
        let deadline = self.get_step_deadline();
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
