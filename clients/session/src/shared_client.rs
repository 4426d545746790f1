//! The client of one token, whose databases share their network connections.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use pagestore_client::Client;

/// Further commits use another connection, so that renewals of write locks do not wait behind them.
const MAX_SHARED_CONNECTION_BYTES: usize = 256 << 10;

pub struct SharedClient {
    client: Client,
    /// The size of the commits in flight on the connections that also carry the renewals.
    commit_bytes: AtomicUsize,
}

/// Counts a commit until it is dropped.
pub struct CommitPermit {
    client: Arc<SharedClient>,
    byte_count: usize,
}

impl SharedClient {
    pub fn new(client: Client) -> Self {
        Self { client, commit_bytes: AtomicUsize::new(0) }
    }

    /// Returns `None` if a commit of `byte_count` bytes must use the bulk connection.
    pub fn admit_commit(self: &Arc<Self>, byte_count: usize) -> Option<CommitPermit> {
        let total_bytes = self.commit_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        let permit = CommitPermit { client: self.clone(), byte_count };
        (total_bytes <= MAX_SHARED_CONNECTION_BYTES).then_some(permit)
    }
}

impl Deref for SharedClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for CommitPermit {
    fn drop(&mut self) {
        self.client.commit_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}
