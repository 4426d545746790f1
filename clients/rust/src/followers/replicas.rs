//! One route's view of the servers that can answer its reads: their connections and load.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use pagestore_protocol::{Connection, ControllerLink, Endpoint};
use pagestore_types::{ApiError, FollowerInfo, FollowerState};
use tokio::time::Instant;

use super::directory::Listing;
use crate::{
    endpoint_pool::EndpointPool,
    servers::{ServerState, ServerStates},
};

/// A longer backlog waits, instead of moving to a follower at once.
const MAX_SUBSTITUTED_READ_COUNT: u32 = 1024;

#[derive(Default)]
pub(crate) struct ReadCounter(AtomicU32);

/// Counts one read as in flight until it is dropped.
pub(crate) struct CountedRead<'a>(&'a ReadCounter);

impl ReadCounter {
    pub fn count_read(&self) -> CountedRead<'_> {
        self.0.fetch_add(1, Relaxed);
        CountedRead(self)
    }
}

impl Drop for CountedRead<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

pub(crate) struct FollowerPeer {
    info: FollowerInfo,
    pub server: Arc<ServerState>,
    endpoint: Arc<Endpoint>,
    pub reads: ReadCounter,
    connection: Mutex<Option<Connection>>,
    /// It gets no read before this time.
    retry_time: Mutex<Option<Instant>>,
}

impl FollowerPeer {
    pub async fn connect(&self, controller: &ControllerLink) -> Result<Connection, ApiError> {
        if let Some(connection) = self.connection.lock().as_ref().filter(|it| !it.is_closed()) {
            return Ok(connection.clone());
        }
        let connection = Box::pin(controller.connect_to_server(&self.endpoint)).await?;
        // A later process may serve a restored bucket, in which an LSN names another version.
        if connection.get_peer_id() != Some(self.info.log_id.into()) {
            let id = &self.info.server.id;
            return Err(ApiError::unavailable(format!("the follower on server {id} has ended")));
        }
        Ok(self.connection.lock().insert(connection).clone())
    }

    /// The next attempt also replaces a connection that has an earlier token.
    pub fn record_failure(&self, retry_delay: Duration) {
        *self.retry_time.lock() = Some(Instant::now() + retry_delay);
        *self.connection.lock() = None;
    }
}

#[derive(Default)]
struct Peers {
    listing: Option<Arc<Listing>>,
    followers: Vec<Arc<FollowerPeer>>,
}

pub(crate) struct Replicas {
    servers: Arc<ServerStates>,
    peers: Mutex<Peers>,
    pub owner_reads: ReadCounter,
}

impl Peers {
    fn adopt_listing(
        &mut self,
        listing: &Arc<Listing>,
        pool: &EndpointPool,
        servers: &ServerStates,
    ) {
        if self.listing.as_ref().is_some_and(|it| Arc::ptr_eq(it, listing)) {
            return;
        }
        self.listing = Some(listing.clone());
        let get_or_create_peer = |info: &FollowerInfo| {
            self.followers.iter().find(|peer| peer.info == *info).cloned().unwrap_or_else(|| {
                let server = servers.get_state(&info.server.address);
                let (info, endpoint) = (info.clone(), pool.get_endpoint(&server));
                let (reads, connection, retry_time) = Default::default();
                Arc::new(FollowerPeer { info, server, endpoint, reads, connection, retry_time })
            })
        };
        let followers = listing.list.followers.iter().map(get_or_create_peer).collect();
        let previous = std::mem::replace(&mut self.followers, followers).into_iter();
        previous.filter_map(Arc::into_inner).for_each(|peer| pool.release_endpoint(peer.endpoint));
    }
}

impl Replicas {
    pub fn new(servers: Arc<ServerStates>) -> Self {
        Self { servers, peers: Mutex::default(), owner_reads: ReadCounter::default() }
    }

    pub fn list_peers(
        &self,
        listing: &Arc<Listing>,
        pool: &EndpointPool,
    ) -> Vec<Arc<FollowerPeer>> {
        let mut peers = self.peers.lock();
        peers.adopt_listing(listing, pool, &self.servers);
        peers.followers.clone()
    }

    /// Returns the follower that should answer instead of the owner, preferring those that are ready.
    pub fn select_substitute(
        &self,
        listing: &Arc<Listing>,
        pool: &EndpointPool,
    ) -> Option<Arc<FollowerPeer>> {
        let (mut peers, now) = (self.peers.lock(), Some(Instant::now()));
        peers.adopt_listing(listing, pool, &self.servers);
        let usable = peers.followers.iter().filter(|peer| {
            *peer.retry_time.lock() <= now
                && peer.reads.0.load(Relaxed) < MAX_SUBSTITUTED_READ_COUNT
        });
        usable
            .min_by_key(|it| (it.info.state != FollowerState::Ready, it.reads.0.load(Relaxed)))
            .cloned()
    }

    /// Returns the ready follower that has the fewest reads in flight, or `None` for the owner. Equal
    /// ones take turns.
    pub fn select_least_loaded(
        &self,
        listing: &Arc<Listing>,
        pool: &EndpointPool,
        (read_number, now): (usize, Instant),
    ) -> Option<Arc<FollowerPeer>> {
        let mut peers = self.peers.lock();
        peers.adopt_listing(listing, pool, &self.servers);
        let replica_count = peers.followers.len() + 1;
        let is_usable = |peer: &Arc<FollowerPeer>| {
            peer.info.state == FollowerState::Ready && *peer.retry_time.lock() <= Some(now)
        };
        (0..replica_count)
            .map(|offset| {
                peers.followers.get((read_number % replica_count + offset) % replica_count)
            })
            .filter(|peer| peer.is_none_or(is_usable))
            .min_by_key(|peer| peer.map_or(&self.owner_reads, |it| &it.reads).0.load(Relaxed))?
            .cloned()
    }
}
