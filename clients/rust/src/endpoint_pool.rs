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

use crate::{ClientConfig, servers::ServerState};

/// Bounds the connections that a client keeps for databases without a handle.
const MAX_OPEN_POOL_COUNT: usize = 64;

/// The most recently used is first. Each handle in a pool holds one reference.
struct PoolList<K>(VecDeque<(K, Arc<EndpointPool>)>);

impl<K> Default for PoolList<K> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq> PoolList<K> {
    fn take_pool(&mut self, key: &K) -> Option<Arc<EndpointPool>> {
        let index = self.0.iter().position(|(other_key, _)| other_key == key)?;
        self.0.remove(index).map(|(_, pool)| pool)
    }

    /// Returns the entry that exceeds `max_count`.
    fn push_pool(
        &mut self,
        key: K,
        pool: Arc<EndpointPool>,
        max_count: usize,
    ) -> Option<(K, Arc<EndpointPool>)> {
        self.0.push_front((key, pool));
        if self.0.len() > max_count { self.0.pop_back() } else { None }
    }
}

/// The pools that the siblings of one client have displaced, by the index of the sibling.
#[derive(Default)]
struct SparePools {
    pools: PoolList<(u64, Option<DatabaseId>)>,
    sibling_count: u64,
}

/// The pools for the next handles.
#[derive(Default)]
pub(crate) struct OpenPools {
    pools: Mutex<PoolList<Option<DatabaseId>>>,
    spare_pools: Arc<Mutex<SparePools>>,
    /// `None` in a client that is no sibling, which keeps no spare pools.
    sibling_index: Option<u64>,
}

impl OpenPools {
    pub fn create_sibling(&self) -> Self {
        let spare_pools = self.spare_pools.clone();
        let sibling_index = {
            let count = &mut spare_pools.lock().sibling_count;
            *count += 1;
            Some(*count)
        };
        Self { pools: Mutex::default(), spare_pools, sibling_index }
    }

    /// Returns a pool with fewer than `databases_per_connection` handles. With an id, all are of that database.
    pub fn get_pool(&self, id: Option<DatabaseId>, config: &ClientConfig) -> Arc<EndpointPool> {
        let mut pools = self.pools.lock();
        let take_spare_pool = || {
            let key = (self.sibling_index?, id);
            self.spare_pools.lock().pools.take_pool(&key)
        };
        let pool = (pools.take_pool(&id).or_else(take_spare_pool))
            .filter(|pool| Arc::strong_count(pool) <= config.databases_per_connection)
            .unwrap_or_default();
        let displaced = pools.push_pool(id, pool.clone(), MAX_OPEN_POOL_COUNT);
        if let Some(((id, pool), index)) = displaced.zip(self.sibling_index) {
            self.spare_pools.lock().pools.push_pool(
                (index, id),
                pool,
                config.max_spare_database_count,
            );
        }
        pool
    }
}

impl Drop for OpenPools {
    fn drop(&mut self) {
        if let Some(index) = self.sibling_index {
            self.spare_pools.lock().pools.0.retain(|((other_index, _), _)| *other_index != index);
        }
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

    pub fn get_endpoint(&self, server: &ServerState) -> Arc<Endpoint> {
        let ServerState { address, peer, .. } = server;
        let create_endpoint = || Arc::new(Endpoint::new(address.clone(), peer.clone()));
        self.endpoints.lock().entry(address.clone()).or_insert_with(create_endpoint).clone()
    }

    /// Releases one reference, and closes the connection if no other database uses it.
    pub fn release_endpoint(&self, endpoint: Arc<Endpoint>) {
        let mut endpoints = self.endpoints.lock();
        if Arc::strong_count(&endpoint) == 2 {
            endpoints.remove(&endpoint.address);
        }
    }
}
