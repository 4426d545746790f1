//! What a client knows about each page server, whichever of its databases and connections has learned it.
//!
//! A slow server or link affects all of those at once. If each reacted by itself, with pings, hedges,
//! lookups and reconnects, they would multiply the load. So each reaction has one limit per server.

pub(crate) mod congestion_window;
pub(crate) mod lookup_budget;
mod probes;
mod window_queue;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_platform::sync::Mutex;
use pagestore_protocol::{Connection, Peer};

use self::{congestion_window::CongestionWindow, lookup_budget::LookupBudget};

/// The queueing delay that keeps a link busy with reads, also if they come from the store in bursts.
const READ_TARGET_DELAY: Duration = Duration::from_millis(50);
/// Bulk commits are acknowledged in bursts, and a shallow pipeline takes a costlier path in the server.
const COMMIT_TARGET_DELAY: Duration = Duration::from_millis(150);
/// A server is silent if it sends nothing for this long, plus two round trips, and then answers no ping.
const MIN_SILENCE: Duration = Duration::from_millis(12);
/// The timeout is longer by this much for one connection of a server that answers others, and while
/// too many hedges have been needless.
const DOUBTFUL_SILENCE: Duration = Duration::from_millis(110);

pub(crate) struct ServerState {
    pub address: String,
    pub peer: Arc<Peer>,
    pub read_window: Arc<CongestionWindow>,
    pub commit_window: Arc<CongestionWindow>,
    pub lookup_budget: LookupBudget,
}

impl ServerState {
    fn new(address: &str) -> Self {
        let peer = Arc::<Peer>::default();
        Self {
            address: address.to_owned(),
            read_window: CongestionWindow::new(peer.clone(), READ_TARGET_DELAY),
            commit_window: CongestionWindow::new(peer.clone(), COMMIT_TARGET_DELAY),
            peer,
            lookup_budget: LookupBudget::default(),
        }
    }

    fn is_in_use(self: &Arc<Self>) -> bool {
        // Each window holds one reference to `peer`, and each endpoint or connection another.
        Arc::strong_count(self) > 1 || Arc::strong_count(&self.peer) > 3
    }

    pub fn compute_silence_timeout(&self, round_trip: Duration) -> Duration {
        let timeout = MIN_SILENCE + 2 * round_trip.max(self.peer.estimate_delay());
        if self.read_window.hedge_budget.is_exhausted() {
            timeout + DOUBTFUL_SILENCE
        } else {
            timeout
        }
    }

    /// Returns whether a read that has waited for `wait_duration` on `connection` is unlikely to get a
    /// response. It pings the server if that is in doubt.
    pub fn is_silent(
        &self,
        connection: &Connection,
        wait_duration: Duration,
        timeout: Duration,
    ) -> bool {
        let silence = self.peer.measure_silence();
        // A read that waits for the window has no connection to ping, but the window's own ping is unanswered.
        if self.read_window.is_limited() && silence.min(wait_duration) >= timeout + DOUBTFUL_SILENCE
        {
            return true;
        }
        let timeout = if silence < timeout { timeout + DOUBTFUL_SILENCE } else { timeout };
        wait_duration >= timeout && connection.probe_silence() >= timeout
    }
}

/// The state of each server, by address.
#[derive(Default)]
pub(crate) struct ServerStates(Mutex<BTreeMap<String, Arc<ServerState>>>);

impl ServerStates {
    pub fn get_state(&self, address: &str) -> Arc<ServerState> {
        let mut states = self.0.lock();
        if let Some(state) = states.get(address) {
            return state.clone();
        }
        states.retain(|_, state| state.is_in_use());
        states.entry(address.to_owned()).or_insert(Arc::new(ServerState::new(address))).clone()
    }
}

/// Returns a lower bound of [`ServerState::compute_silence_timeout`] that takes no lock.
#[inline]
pub(crate) fn compute_min_silence_timeout(round_trip: Duration) -> Duration {
    MIN_SILENCE + 2 * round_trip
}
