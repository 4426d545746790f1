//! The objects by which nodes prove to each other that they use one object store.
//!
//! Invariants:
//! - A process presents its id only after the marker is in every store of the bucket. Any one of
//!   them may be a copy.
//! - Only ids that were found stay cached, so it grows by one per process of the cluster.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use pagestore_bucket::{Bucket, BucketError, RequestPriority};
use pagestore_platform::{Backoff, Environment};
use pagestore_protocol::StoreBinding;
pub use pagestore_store_identity::PROCESS_MARKER_PREFIX;
use pagestore_types::{ApiError, ClusterId, ProcessId};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::has_process;

/// The objects of single servers. The controller removes all others, such as the records of release 0.3.0.
pub const SERVER_LOCATION_PREFIX: &str = "servers/";

/// The cluster's default limits, for a server that starts while no controller answers. A controller of release
/// 0.4.0 does not update this object, but its sweep removes it.
pub const DEFAULT_LIMITS_KEY: &str = "servers/~limits";

/// Returns the key at which a server of release 0.4.0 stores its copy of the default limits.
pub fn get_default_limits_key(server_id: &pagestore_types::ServerId) -> String {
    format!("{SERVER_LOCATION_PREFIX}{server_id}~limits")
}

/// Concurrent connections with one id share a request.
type Verification = Shared<BoxFuture<'static, Result<(), ApiError>>>;

pub struct ProcessMarker {
    bucket: Bucket,
    /// The runtime that drives the connections of `bucket`.
    runtime: Handle,
    cluster_id: ClusterId,
    process_id: ProcessId,
    verifications: Arc<Mutex<BTreeMap<ProcessId, Verification>>>,
}

pub(crate) fn get_marker_key(process_id: ProcessId) -> String {
    format!("{PROCESS_MARKER_PREFIX}{process_id}")
}

impl ProcessMarker {
    /// Stores the marker of `process_id`, and retries for as long as the store is unavailable.
    pub async fn create(
        bucket: Bucket,
        environment: &Environment,
        cluster_id: ClusterId,
        process_id: ProcessId,
    ) -> Result<Arc<Self>, BucketError> {
        let (runtime, verifications) = (Handle::current(), Arc::default());
        let bucket = bucket.with_priority(RequestPriority::Critical);
        let marker = Self { bucket, runtime, cluster_id, process_id, verifications };
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(1));
        while let Err(error) = marker.store_marker().await {
            if matches!(error, BucketError::Rejected { .. }) {
                return Err(error);
            }
            tracing::warn!(%error, "cannot store the process marker");
            backoff.sleep().await;
        }
        Ok(Arc::new(marker))
    }

    /// Stores the marker of this process. A repeated call replaces a lost marker.
    pub async fn store_marker(&self) -> Result<(), BucketError> {
        let key = &get_marker_key(self.process_id);
        let writes = self.bucket.split_into_stores().map(|(_, store)| async move {
            store.put(key, self.cluster_id.to_string().into_bytes()).await
        });
        try_join_all(writes).await.map(drop)
    }

    fn start_verification(&self, peer_id: ProcessId) -> Verification {
        let (bucket, cluster_id) = (self.bucket.clone(), self.cluster_id);
        let verifications = self.verifications.clone();
        let task = self.runtime.spawn(async move {
            let key = &get_marker_key(peer_id);
            let reads = bucket
                .split_into_stores()
                .map(|(_, store)| async move { has_process(&store, peer_id).await });
            let error = match try_join_all(reads).await {
                Ok(results) if !results.contains(&false) => return Ok(()),
                Ok(_) => ApiError::permission_denied(format!(
                    "the nodes use different object stores: a store of cluster {cluster_id} has \
                     no object {key:?}, so one of them is configured with another cluster's \
                     bucket or with a copy of the bucket"
                )),
                Err(error) => error.into(),
            };
            verifications.lock().remove(&peer_id);
            Err(error)
        });
        let wrap_error = |error| Err(ApiError::unavailable(format!("{error}")));
        task.map(move |result| result.unwrap_or_else(wrap_error)).boxed().shared()
    }
}

impl StoreBinding for ProcessMarker {
    fn get_process_id(&self) -> ProcessId {
        self.process_id
    }

    fn verify_peer(&self, peer_id: ProcessId) -> BoxFuture<'_, Result<(), ApiError>> {
        let mut verifications = self.verifications.lock();
        let entry = verifications.entry(peer_id);
        entry.or_insert_with(|| self.start_verification(peer_id)).clone().boxed()
    }
}

#[cfg(test)]
mod tests {
    use pagestore_bucket::MemoryStore;
    use pagestore_platform::SimulatedNetwork;
    use pagestore_types::{ErrorCode, LogId};

    use super::*;

    async fn create_marker(stores: &[MemoryStore], log_id: LogId) -> Arc<ProcessMarker> {
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "node");
        let bucket = MemoryStore::connect_to_all(stores);
        ProcessMarker::create(bucket, &environment, ClusterId(1), log_id.into()).await.unwrap()
    }

    #[tokio::test]
    async fn a_peer_is_refused_if_any_one_of_its_stores_differs() {
        let stores: [_; 3] = std::array::from_fn(|_| MemoryStore::new());
        let peer_id = create_marker(&stores, LogId(1)).await.get_process_id();
        create_marker(&stores, LogId(2)).await.verify_peer(peer_id).await.unwrap();
        for index in 0..stores.len() {
            let mut other_stores = stores.clone();
            other_stores[index] = MemoryStore::new();
            let result = create_marker(&other_stores, LogId(3)).await.verify_peer(peer_id).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::PermissionDenied);
        }
    }
}
