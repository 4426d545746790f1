//! Maps keys to the backends that store them.

use std::{fmt, sync::Arc};

use pagestore_types::compute_checksum;
use serde::{Deserialize, Serialize};

use crate::{LOG_PREFIX, backend::Backend, limiter::RequestLimiter, store_state::StoreState};

/// The prefix of probes of free space, to which a gateway's rule for the keys of databases must apply.
/// `probes` is no database id, so listings of databases skip it.
pub(crate) const SPACE_PROBE_PREFIX: &str = "databases/probes/";

/// The position of a store in the configuration. Log stores follow the main stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorePosition {
    pub index: usize,
    pub main_store_count: usize,
    pub log_store_count: usize,
}

impl fmt::Display for StorePosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { index, main_store_count, log_store_count } = self;
        write!(formatter, "store {index} of {main_store_count} main + {log_store_count} log stores")
    }
}

/// The connections to one store, and what the process knows about that store.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub backend: Arc<dyn Backend>,
    pub state: Arc<StoreState>,
    pub limiter: Arc<RequestLimiter>,
    pub position: StorePosition,
}

/// The mapping is part of the storage format: a change makes existing objects unreachable.
pub(crate) struct Routes {
    /// The endpoints of the main bucket, followed by those of the log bucket.
    backends: Vec<Endpoint>,
    main_backend_count: usize,
}

impl Routes {
    /// `main_backends` must not be empty.
    pub fn new(main_backends: Vec<Arc<dyn Backend>>, log_backends: Vec<Arc<dyn Backend>>) -> Self {
        let (main_store_count, log_store_count) = (main_backends.len(), log_backends.len());
        let store_count = main_store_count + log_store_count;
        let create_endpoint = |(index, backend): (_, Arc<dyn Backend>)| Endpoint {
            limiter: Arc::new(RequestLimiter::new(store_count, backend.get_max_request_count())),
            backend,
            state: Arc::default(),
            position: StorePosition { index, main_store_count, log_store_count },
        };
        let backends = main_backends.into_iter().chain(log_backends).enumerate();
        Self {
            backends: backends.map(create_endpoint).collect(),
            main_backend_count: main_store_count,
        }
    }

    pub fn from_endpoint(endpoint: Endpoint) -> Self {
        Self { backends: vec![endpoint], main_backend_count: 1 }
    }

    /// `other` must have the same stores in the same order.
    pub fn share_states_with(&self, other: &Self) -> Self {
        let mut backends = self.backends.clone();
        for (endpoint, other_endpoint) in backends.iter_mut().zip(&other.backends) {
            endpoint.state = other_endpoint.state.clone();
            endpoint.limiter = other_endpoint.limiter.clone();
        }
        Self { backends, ..*self }
    }

    pub fn map_backends(&self, map: impl Fn(Arc<dyn Backend>) -> Arc<dyn Backend>) -> Self {
        let map_endpoint =
            |endpoint: Endpoint| Endpoint { backend: map(endpoint.backend), ..endpoint };
        Self { backends: self.backends.iter().cloned().map(map_endpoint).collect(), ..*self }
    }

    pub fn get_backends(&self) -> &[Endpoint] {
        &self.backends
    }

    pub fn find_backend(&self, key: &str) -> &Endpoint {
        &self.backends[self.find_backend_index(key)]
    }

    pub fn find_backend_index(&self, key: &str) -> usize {
        let (first_index, count) = match self.backends.len() - self.main_backend_count {
            count if count > 0 && key.starts_with(LOG_PREFIX) => (self.main_backend_count, count),
            _ => (0, self.main_backend_count),
        };
        // A CRC is linear, so its low bits correlate for keys that differ in a counter. The
        // multiplication mixes all bits into the high ones, which select the backend.
        let hash = compute_checksum(key.as_bytes()).wrapping_mul(0x9e37_79b9);
        first_index + ((u64::from(hash) * count as u64) >> 32) as usize
    }

    /// Returns the backends that can hold a key that starts with `prefix`.
    pub fn find_backends_for_prefix(&self, prefix: &str) -> &[Endpoint] {
        let (main_backends, log_backends) = self.backends.split_at(self.main_backend_count);
        if prefix.starts_with(LOG_PREFIX) && !log_backends.is_empty() {
            log_backends
        } else if LOG_PREFIX.starts_with(prefix) {
            &self.backends
        } else {
            main_backends
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bucket, MemoryStore};

    fn create_routes(stores: &[MemoryStore], main_store_count: usize) -> Routes {
        let mut main_backends: Vec<_> =
            stores.iter().map(|store| store.create_backend("")).collect();
        let log_backends = main_backends.split_off(main_store_count);
        Routes::new(main_backends, log_backends)
    }

    #[test]
    fn mapping_is_stable() {
        let routes = create_routes(&vec![MemoryStore::new(); 7], 5);
        let keys = ["a", "b", "c", "databases/0/manifest", "logs/0/header", "logs/0/1", "logs/0/2"];
        assert_eq!(keys.map(|key| routes.find_backend_index(key)), [2, 4, 4, 0, 6, 5, 6]);
    }

    #[tokio::test]
    async fn spreads_keys_and_merges_listings() {
        let stores: [_; 5] = std::array::from_fn(|_| MemoryStore::new());
        let bucket = Bucket::new(create_routes(&stores, 3));
        let keys: Vec<_> = (["layers", "logs"].iter())
            .flat_map(|directory| (0..600).map(move |index| format!("{directory}/{index:04}")))
            .collect();
        for key in &keys {
            bucket.put(key, "x").await.unwrap();
        }
        for (stores, prefix) in [(&stores[..3], "layers/"), (&stores[3..], LOG_PREFIX)] {
            for store in stores {
                assert_eq!(store.list_keys(""), store.list_keys(prefix));
                assert!(store.list_keys("").len().abs_diff(600 / stores.len()) < 50);
            }
            assert_eq!(bucket.list(prefix).await.unwrap().len(), 600);
        }
        assert!(bucket.list("l").await.unwrap().iter().map(|object| &object.key).eq(&keys));
        assert_eq!(bucket.list_directories("").await.unwrap(), ["layers", "logs"]);
        bucket.delete(&keys).await.unwrap();
        assert!(stores.iter().all(|store| store.list_keys("").is_empty()));
    }
}
