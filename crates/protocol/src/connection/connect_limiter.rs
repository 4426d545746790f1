//! Ties the attempts to connect to one node to their successes.
//!
//! After a failover or a reset, a client needs thousands of connections at once. If their handshakes
//! queued beyond their timeout, the node would work only for attempts that have been abandoned. So a
//! burst starts with a few attempts, and each prompt success permits one more. While attempts keep
//! failing, most callers get the latest error instead of making their own.

use std::time::Duration;

use pagestore_platform::sync::Mutex;
use pagestore_types::ApiError;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

const INITIAL_LIMIT: usize = 16;
const MIN_LIMIT: usize = 2;
/// A handshake is prompt if it takes at most twice as long as the fastest one, plus this.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// From this many failures in a row, each one is shared for `SHARED_FAILURE_DURATION`.
const MAX_FAILURE_COUNT: u32 = 16;
const SHARED_FAILURE_DURATION: Duration = Duration::from_millis(20);

struct State {
    /// The number of permits, whether in use or not.
    limit: usize,
    /// The attempts that run or wait.
    attempt_count: usize,
    min_duration: Duration,
    failure_count: u32,
    last_failure: Option<(Instant, ApiError)>,
}

pub(super) struct ConnectLimiter {
    permits: Semaphore,
    state: Mutex<State>,
}

impl Default for ConnectLimiter {
    fn default() -> Self {
        let state = State {
            limit: INITIAL_LIMIT,
            attempt_count: 0,
            min_duration: Duration::MAX,
            failure_count: 0,
            last_failure: None,
        };
        Self { permits: Semaphore::new(INITIAL_LIMIT), state: Mutex::new(state) }
    }
}

/// Counts one attempt until it is dropped.
pub(super) struct ConnectAttempt<'a> {
    limiter: &'a ConnectLimiter,
    permit: Option<SemaphorePermit<'a>>,
    start_time: Instant,
}

impl ConnectLimiter {
    /// Waits until another attempt may start, or returns the error that it would get.
    pub async fn begin_attempt(&self) -> Result<ConnectAttempt<'_>, ApiError> {
        self.state.lock().attempt_count += 1;
        let mut attempt =
            ConnectAttempt { limiter: self, permit: None, start_time: Instant::now() };
        attempt.permit = self.permits.acquire().await.ok();
        attempt.start_time = Instant::now();
        let shared_error = {
            let state = self.state.lock();
            (state.last_failure.as_ref())
                .filter(|(time, _)| {
                    state.failure_count >= MAX_FAILURE_COUNT
                        && time.elapsed() < SHARED_FAILURE_DURATION
                })
                .map(|(_, error)| error.clone())
        };
        shared_error.map_or(Ok(attempt), Err)
    }
}

impl ConnectAttempt<'_> {
    /// `network_error` is `None` if the node has answered, even with a refusal that concerns one token.
    pub fn finish_attempt(mut self, network_error: Option<&ApiError>) {
        let (duration, mut state) = (self.start_time.elapsed(), self.limiter.state.lock());
        state.last_failure = network_error.map(|error| (Instant::now(), error.clone()));
        if network_error.is_some() {
            state.failure_count = state.failure_count.saturating_add(1);
        } else {
            (state.failure_count, state.min_duration) = (0, state.min_duration.min(duration));
        }
        let is_prompt = duration.saturating_sub(MAX_QUEUEING_DELAY) / 2 <= state.min_duration;
        if is_prompt && network_error.is_none() && state.attempt_count > state.limit {
            state.limit += 1;
            self.limiter.permits.add_permits(1);
        } else if !is_prompt && state.limit > MIN_LIMIT {
            state.limit -= 1;
            self.permit.take().into_iter().for_each(SemaphorePermit::forget);
        }
    }
}

impl Drop for ConnectAttempt<'_> {
    fn drop(&mut self) {
        let (permits, mut state) = (&self.limiter.permits, self.limiter.state.lock());
        self.permit = None;
        state.attempt_count -= 1;
        // The node may be slower at the next burst.
        if state.attempt_count == 0 {
            permits.forget_permits(state.limit.saturating_sub(INITIAL_LIMIT));
            permits.add_permits(INITIAL_LIMIT.saturating_sub(state.limit));
            state.limit = INITIAL_LIMIT;
        }
    }
}
