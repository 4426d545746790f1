//! Ties the reads of a throttled database to its successes, however many are waiting.
//!
//! A paced read takes a token. Its success returns the token, and a refusal does not, so the tokens are a
//! window that settles at about one refusal per eight served reads. Once the server refuses none, it doubles
//! with each round trip. Three kinds of reads are paced:
//!
//! - Every retry waits for a token. It waits behind the backlog only once, so that a second refusal does
//!   not double its latency.
//! - While refusals reach the callers, a new read with a retry budget is refused unless it finds a token. Even
//!   a refusal costs the server about a microsecond, which at ten times its capacity is half of its time.
//! - A new read without a budget waits behind an old backlog that is advancing. It would otherwise take the
//!   capacity from reads that are about to time out.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use pagestore_types::ApiError;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::retry::{MIN_RETRY_DELAY, Retry};

/// Keeps a caller that retries at once from starving the reads in flight.
pub(crate) const LOCAL_REFUSAL_DELAY: Duration = Duration::from_millis(1);

/// During congestion a success earns one permit, besides those of its own token.
const PERMITS_PER_TOKEN: usize = 8;
const MAX_TOKEN_COUNT: usize = 64;
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Two round trips to an overloaded server, whose queue holds 25 ms of reads.
const CONGESTION_DURATION: Duration = Duration::from_millis(50);
/// New reads are paced for this long after the latest evidence that they must be.
const PACING_DURATION: Duration = Duration::from_millis(250);
/// New reads wait behind a backlog whose reads have waited for this part of their timeout. A younger one
/// is not worth delaying cached reads for. An older one times out in any order, and they would too.
const BACKLOG_AGE_FRACTIONS: std::ops::Range<f64> = 0.05..0.8;

struct State {
    refusal_time: Instant,
    /// The latest refusal that has reached a caller, and its time.
    final_refusal: Option<(Instant, Box<ApiError>)>,
    /// When a read of an old backlog last got a token.
    backlog_time: Option<Instant>,
    /// When a new read was last sent without a token, because none was in flight to return one.
    new_probe_time: Instant,
}

pub(crate) struct ReadPacer {
    permits: Semaphore,
    /// A read needs one of these before its first wait for a token. There are enough to use a burst of
    /// tokens at once. Each further one would delay the reads that wait again.
    first_waits: Semaphore,
    /// Whether `final_refusal` or `backlog_time` is set, so that a new read normally takes no lock.
    paces_new_reads: AtomicBool,
    state: Mutex<State>,
    /// Locked by the one read that is retried even without a token. A cancelled read leaves the time to
    /// the next one, because a backlog can time out faster than one read per probe interval.
    probe_time: tokio::sync::Mutex<Option<Instant>>,
}

fn select_probe_interval(refusal: Option<&ApiError>) -> Duration {
    let delay_ms = refusal.map_or(u32::MAX, |refusal| refusal.retry_after_ms.unwrap_or(0));
    Duration::from_millis(delay_ms.into()).clamp(MIN_RETRY_DELAY, MAX_PROBE_INTERVAL)
}

impl ReadPacer {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = State {
            refusal_time: now,
            final_refusal: None,
            backlog_time: None,
            new_probe_time: now,
        };
        Self {
            permits: Semaphore::new(MAX_TOKEN_COUNT * PERMITS_PER_TOKEN),
            first_waits: Semaphore::new(MAX_TOKEN_COUNT),
            paces_new_reads: false.into(),
            state: Mutex::new(state),
            probe_time: tokio::sync::Mutex::new(None),
        }
    }

    #[inline]
    pub fn record_success(&self, retry: &Retry) {
        if self.permits.available_permits() < MAX_TOKEN_COUNT * PERMITS_PER_TOKEN {
            let state = self.lock_current_state();
            // The reads that were in flight at the first final refusal become its tokens.
            let is_limited = retry.uses_budget && state.final_refusal.is_some();
            let has_token =
                is_limited || retry.failure_count > 0 || retry.pacing_duration.is_some();
            let growth = match state.refusal_time.elapsed() < CONGESTION_DURATION {
                // That causes more refusals than the retry budget allows, so an overload keeps it exhausted.
                _ if is_limited => 2,
                true => 1,
                false => PERMITS_PER_TOKEN,
            };
            drop(state);
            self.permits.add_permits(growth + usize::from(has_token) * PERMITS_PER_TOKEN);
        }
    }

    pub fn record_refusal(&self) {
        self.state.lock().refusal_time = Instant::now();
    }

    /// Records a refusal that is not retried, because the budget is exhausted.
    pub fn record_final_refusal(&self, refusal: &ApiError) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        (state.refusal_time, state.final_refusal) = (now, Some((now, Box::new(refusal.clone()))));
        self.paces_new_reads.store(true, Relaxed);
    }

    /// Returns whether a new read must call [`Self::admit_new_read`].
    #[inline]
    pub fn paces_new_reads(&self) -> bool {
        self.paces_new_reads.load(Relaxed)
    }

    /// Waits until a new read may be sent, or returns the server's latest refusal.
    pub async fn admit_new_read(&self, retry: &mut Retry) -> Result<(), ApiError> {
        if retry.uses_budget {
            let result = self.try_admit_read(retry);
            if result.is_err() {
                sleep(LOCAL_REFUSAL_DELAY).await;
            }
            return result;
        }
        let cutoff_time = retry.get_cutoff_time();
        let mut wait = pin!(self.wait_in_queue(None, retry));
        let has_token = loop {
            if !self.has_advancing_backlog() || Instant::now() >= cutoff_time {
                break false;
            }
            if timeout(4 * PACING_DURATION, &mut wait).await.is_ok() {
                break true;
            }
        };
        retry.pacing_duration = has_token.then_some(Duration::ZERO);
        Ok(())
    }

    fn lock_current_state(&self) -> std::sync::MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.final_refusal.take_if(|(time, _)| time.elapsed() >= PACING_DURATION);
        state.backlog_time.take_if(|time| time.elapsed() >= PACING_DURATION);
        self.paces_new_reads
            .store(state.final_refusal.is_some() || state.backlog_time.is_some(), Relaxed);
        state
    }

    fn has_advancing_backlog(&self) -> bool {
        self.lock_current_state().backlog_time.is_some()
    }

    fn try_admit_read(&self, retry: &mut Retry) -> Result<(), ApiError> {
        let State { final_refusal, new_probe_time, .. } = &mut *self.lock_current_state();
        let Some((_, refusal)) = final_refusal else { return Ok(()) };
        match self.permits.try_acquire_many(PERMITS_PER_TOKEN as u32) {
            Ok(permits) => permits.forget(),
            Err(_) if new_probe_time.elapsed() >= select_probe_interval(Some(refusal)) => {
                *new_probe_time = Instant::now();
            }
            Err(_) => return Err(ApiError::clone(refusal)),
        }
        retry.pacing_duration = Some(Duration::ZERO);
        Ok(())
    }

    /// A read that is close to its deadline moves to the end of the backlog. Otherwise a long backlog
    /// would spend every token on a read that times out before its response arrives.
    pub async fn wait_for_token(&self, refusal: &ApiError, retry: &Retry) {
        if timeout_at(retry.get_cutoff_time(), self.wait_in_queue(Some(refusal), retry))
            .await
            .is_err()
        {
            self.wait_in_queue(Some(refusal), retry).await;
        }
    }

    fn wait_in_queue<'a>(
        &'a self,
        refusal: Option<&ApiError>,
        retry: &Retry,
    ) -> impl Future<Output = ()> + use<'a> {
        let (probe_interval, is_first_wait) =
            (select_probe_interval(refusal), retry.pacing_duration.is_none());
        let (start_time, timeout) = (Instant::now(), retry.failure_timeout);
        let acquire_token = async move {
            let _permit = if is_first_wait { Some(self.first_waits.acquire().await) } else { None };
            let permits = self.permits.acquire_many(PERMITS_PER_TOKEN as u32).await;
            permits.expect("the semaphore is never closed").forget();
            if BACKLOG_AGE_FRACTIONS.contains(&start_time.elapsed().div_duration_f64(timeout)) {
                self.state.lock().backlog_time = Some(Instant::now());
                self.paces_new_reads.store(true, Relaxed);
            }
        };
        let wait_for_probe = async move {
            let mut probe_time = self.probe_time.lock().await;
            sleep_until(*probe_time.get_or_insert_with(|| Instant::now() + probe_interval)).await;
            *probe_time = None;
        };
        async {
            tokio::select! {
                biased;
                () = acquire_token => {}
                () = wait_for_probe => {}
            }
        }
    }
}
