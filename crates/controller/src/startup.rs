//! The time in which a controller listens but must not use its object store yet.
//!
//! Until it ends, the controller is no candidate, accepts no node, and executes only the operator's
//! commands that end it. A process never returns to that state: after a veto it is replaced.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use pagestore_bucket::Bucket;
use pagestore_node::{Health, ProcessMarker};
use pagestore_platform::Environment;
use pagestore_protocol::{
    Authenticator, StoreBinding,
    control::{InitializationResult, StoreAcceptance},
};
use pagestore_store_identity::{
    StoreIdentity, VerdictSummary, VerificationError, WitnessRecord, create_cluster,
    have_tokens_ended, wait_for_cluster, wait_for_store,
};
use pagestore_types::{ApiError, ClusterId, ProcessId};
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};

use crate::catalog::list_server_addresses;

/// The catalog is large, so it is read only if the servers in the witness record have not answered by then.
const CATALOG_READ_DELAY: Duration = Duration::from_millis(500);
const MAX_CATALOG_PEER_COUNT: usize = 16;
/// How long a command waits for the confirmation that it has started.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Startup {
    pub identity: Arc<StoreIdentity>,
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
        identity: Arc<StoreIdentity>,
        bucket: Bucket,
        environment: Environment,
    ) -> Result<Self, VerificationError> {
        let cluster_id = match wait_for_store(&bucket, &environment).await {
            Err(VerificationError::NoCluster) => None,
            result => Some(result?),
        };
        let process_id = ProcessId(environment.generate_u64());
        let (cluster_id, marker) = (SetOnce::new_with(cluster_id), SetOnce::new());
        Ok(Self { identity, bucket, environment, process_id, cluster_id, marker })
    }

    /// Waits until the store may be used.
    pub async fn finish(
        &self,
        authenticator: &Authenticator,
    ) -> Result<Arc<ProcessMarker>, VerificationError> {
        let Self { bucket, environment, process_id, .. } = self;
        let cluster_id = tokio::select! {
            biased;
            cluster_id = self.cluster_id.wait() => *cluster_id,
            result = wait_for_cluster(bucket, environment) => result?,
        };
        _ = self.cluster_id.set(cluster_id);
        // The witness record may be lost, or lack the servers that have registered last.
        let peers = async {
            loop {
                sleep(CATALOG_READ_DELAY).await;
                if let Ok(mut addresses) = list_server_addresses(bucket, cluster_id).await {
                    addresses.truncate(MAX_CATALOG_PEER_COUNT);
                    return addresses;
                }
            }
        };
        self.identity.confirm_store(cluster_id, authenticator, peers.boxed().shared()).await?;
        let marker =
            ProcessMarker::create(bucket.clone(), environment, cluster_id, *process_id).await?;
        _ = self.marker.set(marker.clone());
        Ok(marker)
    }

    /// Returns what the controller waits for, if an operator can supply it.
    pub fn describe_wait(&self) -> Option<Health> {
        if !self.cluster_id.initialized() {
            return Some(Health::Uninitialized {
                reason: VerificationError::NoCluster.to_string(),
            });
        }
        let VerdictSummary { waiting_node_count, has_objection } =
            self.identity.get_verdict_summary();
        let reason = self.get_wait_reason()?;
        Some(Health::Unconfirmed { reason, waiting_node_count, has_objection })
    }

    /// Fails until the start-up has ended.
    pub fn get_marker(&self) -> Result<&ProcessMarker, ApiError> {
        self.marker.get().map(Arc::as_ref).ok_or_else(|| match self.describe_wait() {
            Some(Health::Uninitialized { reason } | Health::Unconfirmed { reason, .. }) => {
                ApiError::unavailable(reason)
            }
            _ => ApiError::unavailable("this controller is starting"),
        })
    }

    pub async fn initialize_cluster(&self) -> Result<InitializationResult, ApiError> {
        let is_created = !self.cluster_id.initialized();
        if is_created {
            _ = self.cluster_id.set(create_cluster(&self.bucket, &self.environment).await?);
        }
        // Until the store has data, a repetition resumes the command.
        if !self.marker.initialized() && self.identity.confirm_new_store().await? {
            self.wait_for_confirmation().await?;
        }
        Ok(InitializationResult { cluster_id: *self.cluster_id.wait().await, is_created })
    }

    /// Describes the store, and accepts it if `state_id` is that of an earlier description.
    pub async fn accept_store(
        &self,
        state_id: Option<ProcessId>,
    ) -> Result<StoreAcceptance, ApiError> {
        let cluster_id = *self.cluster_id.get().ok_or(VerificationError::NoCluster)?;
        let record = WitnessRecord::read(&self.bucket).await?;
        let (was_confirmed, reason) = (self.marker.initialized(), self.get_wait_reason());
        if let Some(veto) = record.get_binding_veto().filter(|_| was_confirmed) {
            return Err(ApiError::unavailable(format!("this controller restarts, because {veto}")));
        }
        if let Some(state_id) = state_id.filter(|_| !was_confirmed) {
            if state_id != self.process_id {
                return Err(ApiError::unavailable(format!(
                    "state_id {state_id} is that of another controller process"
                )));
            }
            self.identity.accept_store().await?;
            self.wait_for_confirmation().await?;
        }
        // A veto can arrive at any time, and a repeated request finds it overruled.
        let has_veto = match state_id {
            Some(_) => have_tokens_ended(&self.bucket, None).await?,
            None => record.veto.is_some(),
        };
        let (now, last_use_time) = (self.environment.get_wall_time(), record.use_time);
        let age_s =
            last_use_time.map(|time| Duration::from_micros(now.0.saturating_sub(time.0)).as_secs());
        Ok(StoreAcceptance {
            cluster_id,
            was_confirmed,
            reason,
            has_veto,
            last_use_time,
            age_s,
            state_id: self.process_id,
        })
    }

    async fn wait_for_confirmation(&self) -> Result<(), ApiError> {
        _ = timeout(CONFIRMATION_TIMEOUT, self.marker.wait()).await;
        self.get_marker().map(drop)
    }

    fn get_wait_reason(&self) -> Option<String> {
        self.identity.watch_wait_reason().borrow().clone()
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
