//! A repeated check whose results all requests of a process share.
//!
//! No task is spawned: a waiting request runs the check, and the others wait for its result. At most
//! one check starts per [`MIN_CHECK_INTERVAL`], however many requests wait or fail.

use std::time::Duration;

use pagestore_bucket::RequestError;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A check that has not ended by then is also run by another waiting request.
const HEDGE_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
struct State {
    /// The start of the latest check that has succeeded.
    verification_time: Option<Instant>,
    last_start_time: Option<Instant>,
    is_last_check_running: bool,
    /// The end and the error of the latest check that has failed.
    failure: Option<(Instant, RequestError)>,
}

#[derive(Default)]
pub(crate) struct Evidence(watch::Sender<State>);

/// Ends a check, also if its request is dropped.
struct RunningCheck<'a>(&'a Evidence, Instant);

impl Drop for RunningCheck<'_> {
    fn drop(&mut self) {
        let Self(Evidence(state), start_time) = *self;
        state.send_modify(|state| {
            state.is_last_check_running &= state.last_start_time != Some(start_time)
        });
    }
}

impl Evidence {
    /// Waits until a check that started at or after `min_start_time` has succeeded. It fails if a
    /// check fails meanwhile, except that a busy store is asked again for `timeout`.
    pub async fn wait_for_check<F: Future<Output = Result<(), RequestError>>>(
        &self,
        min_start_time: Instant,
        timeout: Duration,
        check: impl Fn() -> F,
    ) -> Result<(), RequestError> {
        let is_verified = |state: &State| state.verification_time >= Some(min_start_time);
        let (wait_start_time, mut changes) = (Instant::now(), self.0.subscribe());
        loop {
            let due_time = {
                let state = changes.borrow_and_update();
                if is_verified(&state) {
                    return Ok(());
                }
                if let Some((end_time, error)) = &state.failure
                    && *end_time > wait_start_time
                    && (!error.is_busy() || wait_start_time.elapsed() >= timeout)
                {
                    return Err(error.clone());
                }
                state.compute_due_time(min_start_time)
            };
            let Some(running_check) = self.start_check(min_start_time) else {
                _ = timeout_at(due_time.unwrap_or_else(Instant::now), changes.changed()).await;
                continue;
            };
            let result = tokio::select! {
                biased;
                result = Box::pin(check()) => result,
                _ = changes.wait_for(is_verified) => return Ok(()),
            };
            self.0.send_modify(|state| match result {
                Ok(()) => {
                    state.verification_time = state.verification_time.max(Some(running_check.1))
                }
                Err(error) => state.failure = Some((Instant::now(), error)),
            });
        }
    }

    fn start_check(&self, min_start_time: Instant) -> Option<RunningCheck<'_>> {
        let (now, mut is_started) = (Instant::now(), false);
        self.0.send_if_modified(|state| {
            if state.compute_due_time(min_start_time) <= Some(now) {
                (state.last_start_time, state.is_last_check_running) = (Some(now), true);
                is_started = true;
            }
            false
        });
        is_started.then(|| RunningCheck(self, now))
    }
}

impl State {
    /// Returns when the next check may start, or `None` for the first.
    fn compute_due_time(&self, min_start_time: Instant) -> Option<Instant> {
        let start_time = self.last_start_time?;
        let is_result_awaited = self.is_last_check_running && start_time >= min_start_time;
        Some(start_time + if is_result_awaited { HEDGE_DELAY } else { MIN_CHECK_INTERVAL })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::try_join_all;
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(4);

    #[tokio::test(start_paused = true)]
    async fn requests_share_checks_of_a_busy_store_at_a_bounded_rate() {
        let (evidence, check_count) = (Evidence::default(), Cell::new(0));
        let start_time = Instant::now();
        let check = async || {
            check_count.set(check_count.get() + 1);
            sleep(Duration::from_millis(1)).await;
            let is_busy = start_time.elapsed() < Duration::from_secs(1);
            if is_busy { Err(RequestError::Busy(String::new())) } else { Ok(()) }
        };
        let waits = (0..100).map(|_| evidence.wait_for_check(start_time, TIMEOUT, &check));
        try_join_all(waits).await.unwrap();
        assert_eq!(check_count.get(), 21);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_check_delays_no_request_for_long() {
        let (evidence, is_first) = (Evidence::default(), Cell::new(true));
        let start_time = Instant::now();
        let check = async || {
            sleep(TIMEOUT * u32::from(is_first.replace(false))).await;
            Ok(())
        };
        let waits = (0..2).map(|_| evidence.wait_for_check(start_time, TIMEOUT, &check));
        try_join_all(waits).await.unwrap();
        assert_eq!(start_time.elapsed(), HEDGE_DELAY);
    }
}
