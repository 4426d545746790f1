//! The prefetches that may still be running on the destinations of moves.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::{DatabaseId, ServerId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::catalog::CatalogState;

/// It includes the reads of the manifest, which precede the timeout of the downloads.
const MAX_PREFETCH_DURATION: Duration = Duration::from_secs(60);

/// Each has the time by which it has ended.
pub(crate) struct Prefetches(Mutex<BTreeMap<(DatabaseId, ServerId), Instant>>);

impl Prefetches {
    /// Begins with those that an earlier leader may have started.
    pub(super) fn new(state: &CatalogState) -> Self {
        let end_time = Instant::now() + MAX_PREFETCH_DURATION;
        let create_entry = |&id: &_| {
            Some(((id, state.databases[&id].get_prefetching_server()?.clone()), end_time))
        };
        Self(Mutex::new(state.busy_databases.iter().filter_map(create_entry).collect()))
    }

    /// Returns false if an earlier one may still be running on `server`.
    pub fn insert_prefetch(&self, id: DatabaseId, server: &ServerId) -> bool {
        let (mut end_times, now) = (self.0.lock(), Instant::now());
        end_times.retain(|_, end_time| now < *end_time);
        end_times.insert((id, server.clone()), now + MAX_PREFETCH_DURATION).is_none()
    }

    pub fn remove_prefetch(&self, id: DatabaseId, server: &ServerId) {
        self.0.lock().remove(&(id, server.clone()));
    }

    pub fn list_servers(&self, id: DatabaseId) -> Vec<ServerId> {
        let (end_times, now) = (self.0.lock(), Instant::now());
        let entries = end_times.iter().filter(|(key, end_time)| key.0 == id && now < **end_time);
        entries.map(|((_, server), _)| server.clone()).collect()
    }
}
