//! The time by which holds end and history expires.
//!
//! The requests for holds wait in their sockets while this process is paused. After a pause, this clock
//! therefore stays at the pause's start until their clients have had the time to send them again. Otherwise
//! it is the cluster's time. Repeated pauses delay it, but never stop it.

use std::{collections::VecDeque, time::Duration};

use pagestore_platform::Environment;
use pagestore_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::history::pending_holds::HOLD_RESEND_PERIOD;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// It exceeds the steps that the resolution of the store's clock causes.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(1500);

struct State {
    tick_time: Timestamp,
    /// The start of each recent pause, and the end of its effect.
    pauses: VecDeque<(Timestamp, Instant)>,
}

pub(crate) struct ExpiryClock {
    environment: Environment,
    state: Mutex<State>,
}

impl ExpiryClock {
    pub fn new(environment: Environment) -> Self {
        let tick_time = environment.get_cluster_time().earliest;
        Self { environment, state: Mutex::new(State { tick_time, pauses: VecDeque::new() }) }
    }

    /// Each call is a tick, so whichever thread resumes first detects the pause.
    pub fn get_time(&self) -> Timestamp {
        let State { tick_time, pauses } = &mut *self.state.lock();
        let (now, instant) = (self.environment.get_cluster_time().earliest, Instant::now());
        let previous_time = std::mem::replace(tick_time, now);
        if now >= previous_time.saturating_add(MIN_PAUSE_DURATION) {
            pauses.push_back((previous_time, instant + HOLD_RESEND_PERIOD));
        }
        pauses.retain(|&(_, end_time)| instant < end_time);
        pauses.front().map_or(now, |&(start_time, _)| start_time.min(now))
    }

    /// Returns when the pauses so far stop delaying the clock, if any does.
    pub fn get_delay_end(&self) -> Option<Instant> {
        self.get_time();
        self.state.lock().pauses.back().map(|&(_, end_time)| end_time)
    }

    /// Never returns.
    pub async fn run_ticks(&self) {
        loop {
            self.get_time();
            sleep(TICK_INTERVAL).await;
        }
    }
}
