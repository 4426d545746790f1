//! Ties the lookups for the databases of one server to their successes.
//!
//! A lookup succeeds if it finds another owner. While lookups do not, one database asks on behalf of
//! all, and the others are deferred. They start as soon as one succeeds, so a failover takes no longer.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use tokio::time::Instant;

use crate::route::Route;

/// This many lookups in a row may find nothing before the others are deferred.
const MAX_DEFICIT: u32 = 16;
/// The deficit ends after this long without a lookup.
const DEFICIT_DURATION: Duration = Duration::from_secs(6);

#[derive(Default)]
struct State {
    deficit: u32,
    last_start_time: Option<Instant>,
    deferred_routes: Vec<Weak<Route>>,
}

#[derive(Default)]
pub(crate) struct LookupBudget(Mutex<State>);

impl LookupBudget {
    /// Returns whether a lookup may start. With an exhausted budget, one may start per `probe_interval`.
    pub fn try_start_lookup(&self, probe_interval: Duration) -> bool {
        let mut state = self.0.lock();
        let idle_duration = state.last_start_time.map_or(Duration::MAX, |time| time.elapsed());
        if idle_duration >= DEFICIT_DURATION {
            state.deficit = 0;
        }
        let may_start = state.deficit < MAX_DEFICIT || idle_duration >= probe_interval;
        if may_start {
            state.last_start_time = Some(Instant::now());
        }
        may_start
    }

    /// The caller adds a route only once, until [`Self::record_new_owner`] has returned it.
    pub fn defer_route(&self, route: &Arc<Route>) {
        let routes = &mut self.0.lock().deferred_routes;
        if routes.len() == routes.capacity() {
            routes.retain(|route| route.strong_count() > 0);
        }
        routes.push(Arc::downgrade(route));
    }

    pub fn record_same_owner(&self) {
        let deficit = &mut self.0.lock().deficit;
        *deficit = deficit.saturating_add(1);
    }

    /// Returns the routes that have been deferred.
    pub fn record_new_owner(&self) -> Vec<Weak<Route>> {
        let mut state = self.0.lock();
        state.deficit = 0;
        std::mem::take(&mut state.deferred_routes)
    }
}
