//! The time in which a controller listens but must not use its object store yet.
//!
//! Until it ends, the controller is no candidate, accepts no node, and executes only the operator's
//! commands that end it.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use pagestore_bucket::Bucket;
use pagestore_node::{Health, ProcessMarker};
use pagestore_platform::Environment;
use pagestore_protocol::{StoreBinding, control::InitializationResult};
use pagestore_store_identity::{
    VerificationError, create_cluster, wait_for_cluster, wait_for_store,
};
use pagestore_types::{ApiError, ClusterId, ProcessId};
use tokio::sync::SetOnce;

pub(crate) struct Startup {
    bucket: Bucket,
    environment: Environment,
    process_id: ProcessId,
    cluster_id: SetOnce<ClusterId>,
    /// Set at the end.
    marker: SetOnce<Arc<ProcessMarker>>,
}

impl Startup {
    /// Verifies the object store, and waits for as long as that is unreachable.
    pub async fn begin(
        bucket: Bucket,
        environment: Environment,
    ) -> Result<Self, VerificationError> {
        let cluster_id = match wait_for_store(&bucket, &environment).await {
            Err(VerificationError::NoCluster) => None,
            result => Some(result?),
        };
        let process_id = ProcessId(environment.generate_u64());
        let (cluster_id, marker) = (SetOnce::new_with(cluster_id), SetOnce::new());
        let startup = Self { bucket, environment, process_id, cluster_id, marker };
        if startup.cluster_id.initialized() {
            startup.finish().await?;
        }
        Ok(startup)
    }

    /// Waits until the store may be used.
    pub async fn finish(&self) -> Result<Arc<ProcessMarker>, VerificationError> {
        if let Some(marker) = self.marker.get() {
            return Ok(marker.clone());
        }
        let Self { bucket, environment, process_id, .. } = self;
        let cluster_id = tokio::select! {
            biased;
            cluster_id = self.cluster_id.wait() => *cluster_id,
            result = wait_for_cluster(bucket, environment) => result?,
        };
        _ = self.cluster_id.set(cluster_id);
        let marker =
            ProcessMarker::create(bucket.clone(), environment, cluster_id, *process_id).await;
        _ = self.marker.set(marker.clone());
        Ok(marker)
    }

    /// Returns what the controller waits for, if an operator can supply it.
    pub fn describe_wait(&self) -> Option<Health> {
        let reason = VerificationError::NoCluster.to_string();
        (!self.cluster_id.initialized()).then_some(Health::Uninitialized { reason })
    }

    /// Fails until the start-up has ended.
    pub fn get_marker(&self) -> Result<&ProcessMarker, ApiError> {
        self.marker.get().map(Arc::as_ref).ok_or_else(|| match self.describe_wait() {
            Some(Health::Uninitialized { reason }) => ApiError::unavailable(reason),
            _ => ApiError::unavailable("this controller is starting"),
        })
    }

    pub async fn initialize_cluster(&self) -> Result<InitializationResult, ApiError> {
        let is_created = !self.cluster_id.initialized();
        if is_created {
            _ = self.cluster_id.set(create_cluster(&self.bucket, &self.environment).await?);
        }
        Ok(InitializationResult { cluster_id: *self.cluster_id.wait().await, is_created })
    }
}

impl StoreBinding for Startup {
    fn get_process_id(&self) -> ProcessId {
        self.process_id
    }

    fn verify_peer(&self, peer_id: ProcessId) -> BoxFuture<'_, Result<(), ApiError>> {
        async move { self.get_marker()?.verify_peer(peer_id).await }.boxed()
    }
}
