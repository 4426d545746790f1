//! Keeps the backlog of one database's reads off the connection that it shares with others.
//!
//! Requests of a connection share its credit, and its responses arrive in the order in which they were
//! written, so no server can let one pass a backlog. A read that has a backlog before it therefore
//! uses the *overflow connection*, of which a group of databases has one per server.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_protocol::{Connection, Endpoint};
use tokio::time::Instant;

/// A server sends about this much in one turn of a connection.
const MAX_SHARED_READ_BYTES: usize = 256 << 10;
/// A read of small pages counts as this much, which bounds a database's part of the credit.
const MIN_READ_BYTES: usize = 8 << 10;
/// After a failed attempt, as at a server's connection limit, the shared connection is used for this long.
const RECONNECT_DELAY: Duration = Duration::from_secs(1);

/// The size of the responses that one database waits for.
#[derive(Default)]
pub(crate) struct ReadBacklog(AtomicUsize);

/// Counts one read until it is dropped.
pub(crate) struct BacklogEntry<'a> {
    backlog: &'a ReadBacklog,
    byte_count: usize,
    pub earlier_bytes: usize,
}

impl BacklogEntry<'_> {
    /// Returns whether the earlier reads fill the database's part of a shared connection.
    #[inline]
    pub fn is_overflow(&self) -> bool {
        self.earlier_bytes >= MAX_SHARED_READ_BYTES
    }
}

impl ReadBacklog {
    #[inline]
    pub fn add_read(&self, response_bytes: usize) -> BacklogEntry<'_> {
        let byte_count = response_bytes.max(MIN_READ_BYTES);
        let earlier_bytes = self.0.fetch_add(byte_count, Relaxed);
        BacklogEntry { backlog: self, byte_count, earlier_bytes }
    }
}

impl Drop for BacklogEntry<'_> {
    #[inline]
    fn drop(&mut self) {
        self.backlog.0.fetch_sub(self.byte_count, Relaxed);
    }
}

/// One route's use of the overflow connection to its current server.
pub(crate) struct OverflowLink {
    pub endpoint: Arc<Endpoint>,
    pub connection: Option<Connection>,
    pub failure_time: Option<Instant>,
}

impl OverflowLink {
    pub fn new(endpoint: Arc<Endpoint>) -> Self {
        Self { endpoint, connection: None, failure_time: None }
    }

    pub fn has_recent_failure(&self) -> bool {
        self.failure_time.is_some_and(|time| time.elapsed() < RECONNECT_DELAY)
    }
}
