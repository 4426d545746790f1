//! The connections to page servers that several databases share.
//!
//! Invariant: a pool holds one reference to each of its endpoints and each user one more, so a count
//! of 2 identifies the last user.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
};

use pagestore_platform::sync::Mutex;
use pagestore_protocol::Endpoint;
use pagestore_types::DatabaseId;

/// Bounds the connections that a client keeps for databases without a handle.
const MAX_OPEN_POOL_COUNT: usize = 64;

/// The pools for the next handles, the most recently used first. Each handle in a pool holds one reference.
#[derive(Default)]
pub(crate) struct OpenPools(Mutex<VecDeque<(Option<DatabaseId>, Arc<EndpointPool>)>>);

impl OpenPools {
    /// Returns a pool with fewer than `max_handle_count` handles. With an id, all are of that database.
    pub fn get_pool(&self, id: Option<DatabaseId>, max_handle_count: usize) -> Arc<EndpointPool> {
        let mut pools = self.0.lock();
        let index = pools.iter().position(|(other_id, _)| *other_id == id);
        let pool = (index.and_then(|index| pools.remove(index)).map(|(_, pool)| pool))
            .filter(|pool| Arc::strong_count(pool) <= max_handle_count)
            .unwrap_or_default();
        pools.push_front((id, pool.clone()));
        pools.truncate(MAX_OPEN_POOL_COUNT);
        pool
    }
}

/// The endpoints that a group of databases shares.
#[derive(Default)]
pub(crate) struct EndpointPool {
    endpoints: Mutex<BTreeMap<String, Arc<Endpoint>>>,
    bulk_pool: OnceLock<Arc<Self>>,
    overflow_pool: OnceLock<Box<Self>>,
    /// Each route of the group holds a clone.
    pub membership: Arc<()>,
}

impl EndpointPool {
    pub fn has_several_routes(&self) -> bool {
        Arc::strong_count(&self.membership) > 2
    }

    /// Returns the same group's endpoints for the [backlogs of reads](crate::overflow).
    pub fn get_overflow_pool(&self) -> &Self {
        self.overflow_pool.get_or_init(Box::default)
    }

    /// Returns the same group's endpoints for large requests.
    pub fn get_bulk_pool(&self) -> Arc<Self> {
        self.bulk_pool.get_or_init(Arc::default).clone()
    }

    pub fn get_endpoint(&self, address: &str) -> Arc<Endpoint> {
        let create_endpoint = || Arc::new(Endpoint::new(address.to_owned()));
        self.endpoints.lock().entry(address.to_owned()).or_insert_with(create_endpoint).clone()
    }

    /// Releases one reference, and closes the connection if no other database uses it.
    pub fn release_endpoint(&self, endpoint: Arc<Endpoint>) {
        let mut endpoints = self.endpoints.lock();
        if Arc::strong_count(&endpoint) == 2 {
            endpoints.remove(&endpoint.address);
        }
    }
}
