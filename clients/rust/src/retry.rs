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
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, sleep_until, timeout_at},
};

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

/// Limits the retries after `throttled`, which would otherwise multiply an overload.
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

    /// Returns whether the refused request may be retried.
    pub fn record_refusal(&self) -> bool {
        let add_cost = |deficit| Some(Self::MAX_DEFICIT.min(deficit + Self::REFUSAL_COST));
        let previous_deficit = self.deficit.fetch_update(Relaxed, Relaxed, add_cost);
        previous_deficit.is_ok_and(|deficit| deficit < Self::MAX_DEFICIT / 2)
    }
}

/// Ties the retries of throttled reads to the database's successes, however many reads are waiting.
///
/// A backlog thus costs an overloaded server about one refusal per eight reads that it serves. Once the
/// server refuses none, the retries double with each round trip.
///
/// A read waits behind the backlog only once, so that a second refusal does not double its latency.
pub(crate) struct RetryPacer {
    tokens: Semaphore,
    /// A read needs a permit before its first wait for `tokens`.
    first_waits: Semaphore,
    last_refusal_time: pagestore_platform::sync::Mutex<Instant>,
    /// Locked by the one read that is retried even without a token. A cancelled read leaves the time to
    /// the next one, because a backlog can time out faster than one read per probe interval.
    probe_time: Mutex<Option<Instant>>,
}

impl RetryPacer {
    /// During congestion a success earns one token, besides those that its own retry has used.
    const TOKENS_PER_RETRY: usize = 8;
    const MAX_TOKEN_COUNT: usize = 64 * Self::TOKENS_PER_RETRY;
    /// Enough to use a burst of tokens at once. Each further one would delay the reads that wait again.
    const MAX_FIRST_WAIT_COUNT: usize = Self::MAX_TOKEN_COUNT / Self::TOKENS_PER_RETRY;
    const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(20);
    /// Two round trips to an overloaded server, whose queue holds 25 ms of reads.
    const CONGESTION_DURATION: Duration = Duration::from_millis(50);

    pub fn new() -> Self {
        Self {
            tokens: Semaphore::new(Self::MAX_TOKEN_COUNT),
            first_waits: Semaphore::new(Self::MAX_FIRST_WAIT_COUNT),
            last_refusal_time: Instant::now().into(),
            probe_time: Mutex::new(None),
        }
    }

    #[inline]
    pub fn record_success(&self, was_retried: bool) {
        if self.tokens.available_permits() < Self::MAX_TOKEN_COUNT {
            let is_congested = self.last_refusal_time.lock().elapsed() < Self::CONGESTION_DURATION;
            let growth = if is_congested { 1 } else { Self::TOKENS_PER_RETRY };
            self.tokens.add_permits(growth + usize::from(was_retried) * Self::TOKENS_PER_RETRY);
        }
    }

    pub fn record_refusal(&self) {
        *self.last_refusal_time.lock() = Instant::now();
    }

    /// A read that is close to its deadline moves to the end of the backlog. Otherwise a long backlog
    /// would spend every token on a read that times out before its response arrives.
    pub async fn wait_for_token(&self, refusal: &ApiError, retry: &Retry) {
        let is_first_wait = retry.pacing_duration.is_none();
        let cutoff_time = retry.get_step_deadline() - retry.failure_timeout / 10;
        if timeout_at(cutoff_time, self.wait_in_queue(refusal, is_first_wait)).await.is_err() {
            self.wait_in_queue(refusal, is_first_wait).await;
        }
    }

    async fn wait_in_queue(&self, refusal: &ApiError, is_first_wait: bool) {
        let requested_delay = Duration::from_millis(refusal.retry_after_ms.unwrap_or(0).into());
        let probe_interval = requested_delay.clamp(MIN_RETRY_DELAY, Self::MAX_PROBE_INTERVAL);
        let acquire_tokens = async {
            let _permit = if is_first_wait { Some(self.first_waits.acquire().await) } else { None };
            self.tokens.acquire_many(Self::TOKENS_PER_RETRY as u32).await
        };
        let wait_for_probe = async {
            let mut probe_time = self.probe_time.lock().await;
            sleep_until(*probe_time.get_or_insert_with(|| Instant::now() + probe_interval)).await;
            *probe_time = None;
        };
        tokio::select! {
            biased;
            Ok(tokens) = acquire_tokens => tokens.forget(),
            () = wait_for_probe => {}
        }
    }
}

/// The deadline of one call, and its failures so far.
pub(crate) struct Retry {
    pub start_time: Instant,
    pub deadline: Instant,
    /// Failures end the call after this long, even if `deadline` is later.
    failure_timeout: Duration,
    failure_start: Option<Instant>,
    throttling_start: Option<Instant>,
    /// The total time that the call has waited in the [`RetryPacer`]. It does not lengthen the delays.
    pub pacing_duration: Option<Duration>,
    pub failure_count: u32,
    /// When the current attempt was sent, unless it is the first.
    pub resend_time: Option<Instant>,
    /// The route's connection count at the first `unavailable` since `failure_start`.
    pub failed_connection_count: Option<u64>,
    /// Whether the [`RetryBudget`] can end the call.
    pub uses_budget: bool,
    /// Whether the [`RetryPacer`] delays the call.
    pub is_read: bool,
    /// Whether the call prefers the [overflow connection](crate::overflow).
    pub is_overflow: bool,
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
            is_read: false,
            is_overflow: false,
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
