//! One route's view of the servers that can answer its reads: their connections, load and liveness.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use pagestore_platform::sync::Mutex;
use pagestore_protocol::{Connection, ControllerLink, Endpoint, PendingResponse, Request};
use pagestore_types::{ApiError, FollowerInfo, FollowerState};
use tokio::time::Instant;

use super::{directory::Listing, server_activity::ServerActivity};
use crate::endpoint_pool::EndpointPool;

/// It outlasts the time after which a connection closes itself.
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// An overloaded server answers pings late, so it does not count as silent for this long after `throttled`.
const OVERLOAD_DURATION: Duration = Duration::from_millis(250);
/// A connection counts as silent after this long even if its server answers other connections.
const MAX_CONNECTION_SILENCE: Duration = Duration::from_millis(250);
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

/// A ping to the owner.
struct Probe {
    /// `None` once the owner has answered.
    response: Option<PendingResponse>,
    start_time: Instant,
    /// The value of [`Replicas::owner_answer_count`] at `start_time`.
    answer_count: u32,
    /// When the server was last found to answer any connection, or `start_time`.
    activity_check_time: Instant,
}

#[derive(Default)]
struct Peers {
    listing: Option<Arc<Listing>>,
    followers: Vec<Arc<FollowerPeer>>,
}

pub(crate) struct Replicas {
    owner_activity: Mutex<Arc<ServerActivity>>,
    peers: Mutex<Peers>,
    pub owner_reads: ReadCounter,
    owner_answer_count: AtomicU32,
    probe: Mutex<Option<Box<Probe>>>,
    throttling_time: Mutex<Option<Instant>>,
}

impl Peers {
    fn adopt_listing(&mut self, listing: &Arc<Listing>, pool: &EndpointPool) {
        if self.listing.as_ref().is_some_and(|it| Arc::ptr_eq(it, listing)) {
            return;
        }
        self.listing = Some(listing.clone());
        let get_or_create_peer = |info: &FollowerInfo| {
            self.followers.iter().find(|peer| peer.info == *info).cloned().unwrap_or_else(|| {
                let (info, endpoint) = (info.clone(), pool.get_endpoint(&info.server.address));
                let (reads, connection, retry_time) = Default::default();
                Arc::new(FollowerPeer { info, endpoint, reads, connection, retry_time })
            })
        };
        let followers = listing.list.followers.iter().map(get_or_create_peer).collect();
        let previous = std::mem::replace(&mut self.followers, followers).into_iter();
        previous.filter_map(Arc::into_inner).for_each(|peer| pool.release_endpoint(peer.endpoint));
    }
}

impl Replicas {
    pub fn new(owner_activity: Arc<ServerActivity>) -> Self {
        let (peers, owner_reads, owner_answer_count, probe, throttling_time) = Default::default();
        let owner_activity = Mutex::new(owner_activity);
        Self { owner_activity, peers, owner_reads, owner_answer_count, probe, throttling_time }
    }

    pub fn list_peers(
        &self,
        listing: &Arc<Listing>,
        pool: &EndpointPool,
    ) -> Vec<Arc<FollowerPeer>> {
        let mut peers = self.peers.lock();
        peers.adopt_listing(listing, pool);
        peers.followers.clone()
    }

    /// Returns the follower that should answer instead of the owner, preferring those that are ready.
    pub fn select_substitute(
        &self,
        listing: &Arc<Listing>,
        pool: &EndpointPool,
    ) -> Option<Arc<FollowerPeer>> {
        let (mut peers, now) = (self.peers.lock(), Some(Instant::now()));
        peers.adopt_listing(listing, pool);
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
        peers.adopt_listing(listing, pool);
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

    /// `read_start_time` is `None` for an error, which may not have come from the owner.
    pub fn record_owner_answer(&self, read_start_time: Option<Instant>) {
        self.owner_answer_count.fetch_add(1, Relaxed);
        read_start_time.inspect(|&time| self.owner_activity.lock().record_answer(time));
    }

    pub fn record_throttling(&self) {
        *self.throttling_time.lock() = Some(Instant::now());
    }

    /// Returns whether the owner has answered neither a read nor a ping for `timeout`. It starts at most
    /// one ping per `timeout`, however many reads wait.
    pub fn is_owner_silent(&self, connection: &Connection, timeout: Duration) -> bool {
        if self.throttling_time.lock().is_some_and(|time| time.elapsed() < OVERLOAD_DURATION) {
            return false;
        }
        let (mut probe, answer_count) = (self.probe.lock(), self.owner_answer_count.load(Relaxed));
        if let Some(probe) = &mut *probe {
            probe.response.take_if(|response| response.now_or_never().is_some());
            if probe.activity_check_time.elapsed() < timeout {
                return false;
            }
            if probe.response.is_some() {
                if std::mem::replace(&mut probe.answer_count, answer_count) != answer_count {
                    probe.start_time = Instant::now();
                } else if probe.start_time.elapsed() >= MAX_CONNECTION_SILENCE
                    || !self.owner_activity.lock().has_answered_after(probe.activity_check_time)
                {
                    return true;
                }
                probe.activity_check_time = Instant::now();
                return false;
            }
        }
        let start_time = Instant::now();
        let response = Some(connection.send(&Request::Ping, start_time + PING_TIMEOUT));
        *probe = Some(Box::new(Probe {
            response,
            start_time,
            answer_count,
            activity_check_time: start_time,
        }));
        false
    }

    /// Also lets the connection to the former owner close.
    pub fn replace_owner(&self, owner_activity: Arc<ServerActivity>) {
        *self.owner_activity.lock() = owner_activity;
        *self.probe.lock() = None;
    }
}
