//! Binds a connection to one object store.
//!
//! A copy of a bucket has the same cluster id and tokens as the original, so neither tells them
//! apart. Each node therefore stores a random process id when it starts, and presents it in the
//! handshake. Two nodes use one store if each finds the id of the other in its own: a node on a
//! copy started after the copy was made. A client presents the id of its controller.

use futures::future::BoxFuture;
use pagestore_types::{ApiError, ProcessId};

/// A node's view of the process ids in its object store.
pub trait StoreBinding: Send + Sync {
    /// Returns the id of this process, which is in the store.
    fn get_process_id(&self) -> ProcessId;

    /// Fails with `permission_denied` if the store lacks `peer_id`, and with `unavailable` if the
    /// store cannot be read.
    fn verify_peer(&self, peer_id: ProcessId) -> BoxFuture<'_, Result<(), ApiError>>;
}
