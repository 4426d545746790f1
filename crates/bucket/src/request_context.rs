//! What the transport of a request needs to know about the operation that sent it.
//!
//! It is task-local, because the S3 library passes no value of ours through all of its calls.

use std::sync::Arc;

use pagestore_types::ClusterId;

use crate::store_state::StoreState;

/// In a request to the object server: the cluster that the bucket must belong to.
pub const CLUSTER_ID_HEADER: &str = "x-pagestore-cluster-id";
/// In a response of the object server: a number that every write raises. In a request: the highest
/// such number that the client has received.
pub const WRITE_SEQUENCE_HEADER: &str = "x-pagestore-write-sequence";

tokio::task_local! {
    /// The cluster id is `None` until the start-up check has identified the cluster.
    pub(crate) static REQUEST_TARGET: (Option<ClusterId>, Arc<StoreState>);
}
