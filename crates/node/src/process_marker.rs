//! The objects by which nodes prove to each other that they use one object store.
//!
//! Invariants:
//! - A process presents its id only after the marker is stored.
//! - Only ids that were found stay cached, so the markers in the store bound the cache.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use pagestore_bucket::{Bucket, BucketError};
use pagestore_platform::{Backoff, Environment};
use pagestore_protocol::StoreBinding;
use pagestore_types::{ApiError, ClusterId, ProcessId};
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub const PROCESS_MARKER_PREFIX: &str = "processes/";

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

fn get_marker_key(process_id: ProcessId) -> String {
    format!("{PROCESS_MARKER_PREFIX}{process_id}")
}

impl ProcessMarker {
    /// Stores the marker of `process_id`, and retries for as long as that fails.
    pub async fn create(
        bucket: Bucket,
        environment: &Environment,
        cluster_id: ClusterId,
        process_id: ProcessId,
    ) -> Arc<Self> {
        let (runtime, verifications) = (Handle::current(), Arc::default());
        let marker = Self { bucket, runtime, cluster_id, process_id, verifications };
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(1));
        while let Err(error) = marker.store_marker().await {
            tracing::warn!(%error, "cannot store the process marker");
            backoff.sleep().await;
        }
        Arc::new(marker)
    }

    /// Stores the marker of this process. A repeated call replaces a lost marker.
    pub async fn store_marker(&self) -> Result<(), BucketError> {
        self.bucket
            .put(&get_marker_key(self.process_id), self.cluster_id.to_string().into_bytes())
            .await
    }

    fn start_verification(&self, peer_id: ProcessId) -> Verification {
        let (bucket, cluster_id) = (self.bucket.clone(), self.cluster_id);
        let verifications = self.verifications.clone();
        let task = self.runtime.spawn(async move {
            let key = get_marker_key(peer_id);
            let error = match bucket.get(&key).await {
                Ok(Some(_)) => return Ok(()),
                Ok(None) => ApiError::permission_denied(format!(
                    "the nodes use different object stores: the store of cluster {cluster_id} has \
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
