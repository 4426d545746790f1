//! The prefetches that may still be running on the destinations of moves.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::{DatabaseId, ServerId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::catalog::CatalogState;

/// No prefetch continues for longer once its server has begun it.
pub(crate) const MAX_PREFETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A prefetch is remembered for this long after its deadline, since it may have begun late.
const MAX_START_DELAY: Duration = Duration::from_secs(50);

/// Each has the deadline of its request.
pub(crate) struct Prefetches(Mutex<BTreeMap<(DatabaseId, ServerId), Instant>>);

impl Prefetches {
    /// Begins with those that an earlier leader may have started.
    pub(super) fn new(state: &CatalogState) -> Self {
        let deadline = Instant::now() + MAX_PREFETCH_TIMEOUT;
        let find_key = |&id: &_| Some((id, state.databases[&id].get_prefetching_server()?.clone()));
        let pending_keys = state.busy_databases.iter().filter_map(find_key);
        let keys = pending_keys.chain(state.cancelled_moves.iter().cloned());
        Self(Mutex::new(keys.map(|key| (key, deadline)).collect()))
    }

    /// Returns false if an earlier one may still be running on `server`.
    pub fn insert_prefetch(&self, id: DatabaseId, server: &ServerId, timeout: Duration) -> bool {
        let (mut deadlines, now, key) = (self.0.lock(), Instant::now(), (id, server.clone()));
        deadlines.retain(|_, deadline| now < *deadline + MAX_START_DELAY);
        let previous = deadlines.get(&key).copied();
        deadlines.insert(key, previous.unwrap_or(now).max(now + timeout));
        previous.is_none()
    }

    pub fn remove_prefetch(&self, id: DatabaseId, server: &ServerId) {
        self.0.lock().remove(&(id, server.clone()));
    }

    /// Returns the servers that may be prefetching a database, each with the deadline of its request.
    pub fn list_servers(&self, id: DatabaseId) -> Vec<(ServerId, Instant)> {
        let (deadlines, now) = (self.0.lock(), Instant::now());
        (deadlines.iter())
            .filter(|(key, deadline)| key.0 == id && now < **deadline + MAX_START_DELAY)
            .map(|((_, server), deadline)| (server.clone(), *deadline))
            .collect()
    }
}
