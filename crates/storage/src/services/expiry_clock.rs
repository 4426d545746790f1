//! The time by which holds end and history expires.
//!
//! No request for a hold gets through while this process is paused, or cut off from the rest of the
//! cluster. This clock therefore stays at the start of such an *interruption* until the process has served
//! for as long as clients need to send them again. Otherwise it is the cluster's time. Repeated
//! interruptions delay it, but never stop it.

use std::{collections::VecDeque, sync::OnceLock, time::Duration};

use pagestore_manifest::HOLD_RESEND_PERIOD;
use pagestore_platform::Environment;
use pagestore_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// It exceeds the steps that the resolution of the store's clock causes.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(1500);

/// Returns whether the server has its lease.
type ServingCheck = Box<dyn Fn() -> bool + Send + Sync>;

struct State {
    tick: (Timestamp, Instant),
    /// The total time without an interruption.
    serving_duration: Duration,
    /// The start of each recent interruption, and the `serving_duration` at which its effect ends.
    interruptions: VecDeque<(Timestamp, Duration)>,
}

pub(crate) struct ExpiryClock {
    environment: Environment,
    start_time: Instant,
    pub is_serving: OnceLock<ServingCheck>,
    state: Mutex<State>,
}

impl ExpiryClock {
    pub fn new(environment: Environment) -> Self {
        let tick = (environment.get_cluster_time().earliest, Instant::now());
        let state =
            State { tick, serving_duration: Duration::ZERO, interruptions: VecDeque::new() };
        Self {
            environment,
            start_time: tick.1,
            is_serving: OnceLock::new(),
            state: Mutex::new(state),
        }
    }

    /// Each call is a tick, so whichever thread resumes first detects a pause.
    pub fn get_time(&self) -> Timestamp {
        let State { tick, serving_duration, interruptions } = &mut *self.state.lock();
        let (now, instant) = (self.environment.get_cluster_time().earliest, Instant::now());
        let (previous_time, previous_instant) = std::mem::replace(tick, (now, instant));
        let end_duration = *serving_duration + HOLD_RESEND_PERIOD;
        if now < previous_time.saturating_add(MIN_PAUSE_DURATION)
            && self.is_serving.get().is_none_or(|check| check())
        {
            *serving_duration += instant - previous_instant;
        } else if interruptions.back().is_none_or(|&(_, end)| end < end_duration) {
            interruptions.push_back((previous_time, end_duration));
        }
        interruptions.retain(|&(_, end)| *serving_duration < end);
        interruptions.front().map_or(now, |&(start_time, _)| start_time.min(now))
    }

    /// Returns when the interruptions so far stop delaying the clock unless another follows, if any does.
    pub fn get_delay_end(&self) -> Option<Instant> {
        self.get_time();
        let State { tick, serving_duration, interruptions } = &*self.state.lock();
        interruptions.back().map(|&(_, end)| tick.1 + (end - *serving_duration))
    }

    /// Returns for how long clients may still resend the holds that an earlier process of this server has
    /// received for a database whose last commit is from `commit_time`.
    pub fn compute_resend_duration(&self, commit_time: Timestamp) -> Duration {
        let now = self.environment.get_cluster_time().latest;
        match commit_time.saturating_add(self.start_time.elapsed()) < now {
            true => HOLD_RESEND_PERIOD.saturating_sub(self.state.lock().serving_duration),
            false => Duration::ZERO,
        }
    }

    /// Never returns.
    pub async fn run_ticks(&self) {
        loop {
            self.get_time();
            sleep(TICK_INTERVAL).await;
        }
    }
}
