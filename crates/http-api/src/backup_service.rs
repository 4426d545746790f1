//! Runs the backup operations of HTTP callers.
//!
//! Invariants:
//! - Both buckets come from the node's configuration. A caller can name no endpoint or credential.
//! - At most one operation runs at a time. It has its own threads and connections, so it does not
//!   delay the controller, and it continues if its caller disconnects.

use std::sync::Arc;

use pagestore_backup::{BackupStore, Cluster, Job, Progress};
use pagestore_bucket::Bucket;
use pagestore_client::Client;
use pagestore_types::ApiError;
use serde::Serialize;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
};

pub struct BackupService {
    store: BackupStore,
    cluster_bucket: Bucket,
    runtime: Handle,
    operation_permit: Arc<Semaphore>,
    last_operation: watch::Sender<Option<(&'static str, Job)>>,
}

#[derive(Serialize)]
pub(crate) struct RunningOperation {
    /// `create`, `verify`, `restore` or `delete`.
    kind: &'static str,
    #[serde(flatten)]
    progress: Progress,
}

impl BackupService {
    /// Nothing else may use the connections of `cluster_bucket`, because they belong to `runtime`.
    pub fn new(store: BackupStore, cluster_bucket: Bucket, runtime: Handle) -> Self {
        let operation_permit = Arc::new(Semaphore::new(1));
        Self {
            store,
            cluster_bucket,
            runtime,
            operation_permit,
            last_operation: watch::Sender::default(),
        }
    }

    pub(crate) fn open_cluster(&self, client: Client) -> Cluster {
        Cluster { client, bucket: self.cluster_bucket.clone() }
    }

    pub(crate) fn get_running_operation(&self) -> Option<RunningOperation> {
        let (kind, job) = self.last_operation.borrow().clone()?;
        let is_running = self.operation_permit.available_permits() == 0;
        is_running.then(|| RunningOperation { kind, progress: job.get_progress() })
    }

    pub(crate) async fn run_query<T: Send + 'static, F>(
        &self,
        query: impl FnOnce(BackupStore) -> F,
    ) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let task = self.runtime.spawn(query(self.store.clone()));
        task.await
            .map_err(|error| ApiError::unavailable(format!("the backup task failed: {error}")))?
    }

    pub(crate) async fn run_operation<T: Send + 'static, F>(
        &self,
        kind: &'static str,
        operation: impl FnOnce(BackupStore, Job) -> F,
    ) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let permit = self.operation_permit.clone().try_acquire_owned().map_err(|_| {
            ApiError::throttled("another backup operation is running; `GET /v1/backups` shows it")
        })?;
        let job = Job::default();
        self.last_operation.send_replace(Some((kind, job.clone())));
        self.run_query(|store| {
            let operation = operation(store, job);
            async move {
                let result = operation.await;
                let error = result.as_ref().err().map(tracing::field::display);
                tracing::info!(target: "audit", backup_operation = kind, error);
                drop(permit);
                result
            }
        })
        .await
    }
}
