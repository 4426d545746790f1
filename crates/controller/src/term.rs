//! What every part of the active controller uses during one term, and how its tasks are run.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use pagestore_bucket::{Bucket, RequestPriority};
use pagestore_commit_log::{LogRecovery, LogState};
use pagestore_manifest::{
    BranchReferences, CasOutcome, Manifest, ManifestError, TombstoneCache, get_manifest_key,
    read_existing_manifest, replace_manifest,
};
use pagestore_platform::Environment;
use pagestore_types::{ApiError, DatabaseId, ErrorCode, LogId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    catalog::{Catalog, CatalogState},
    cleanup::SharedLayers,
    descendants::KnownParents,
    maintenance_schedule::MaintenanceSchedule,
    metrics::Metrics,
};

const LEASE_TIMEOUT: Duration = Duration::from_millis(250);
const TASK_RESTART_DELAY: Duration = Duration::from_secs(1);

/// Handles to the catalog, object storage, the schedule of maintenance, and what is known about branches.
#[derive(Clone)]
pub(crate) struct Term {
    pub environment: Environment,
    pub bucket: Bucket,
    pub recovery: LogRecovery,
    pub metrics: Arc<Metrics>,
    pub catalog: Arc<Catalog>,
    pub maintenance: Arc<Mutex<MaintenanceSchedule>>,
    pub tombstones: Arc<TombstoneCache>,
    pub known_parents: Arc<Mutex<KnownParents>>,
    pub shared_layers: Arc<Mutex<SharedLayers>>,
}

impl Term {
    /// Returns a clone whose `bucket` has `priority`.
    pub fn with_priority(&self, priority: RequestPriority) -> Self {
        Self { bucket: self.bucket.clone().with_priority(priority), ..self.clone() }
    }

    /// Fails unless the lease is valid or is renewed shortly, as it is after a pause.
    pub async fn check_lease(&self) -> Result<(), ApiError> {
        timeout(LEASE_TIMEOUT, self.catalog.wait_for_lease()).await.map_err(|_| {
            ApiError::unavailable("the controller cannot write its catalog to object storage")
        })
    }

    /// Reads the manifest of a database that has been created. A missing one is damage.
    pub async fn read_manifest(&self, id: DatabaseId) -> Result<Manifest, ApiError> {
        Ok(read_existing_manifest(&self.bucket, id).await?.manifest)
    }

    /// Converts the `result` of a search of descendants. The catalog tells a lost manifest without a copy,
    /// such as the tombstone of a purge, from a pending creation.
    pub async fn classify_search_error<T>(
        &self,
        result: Result<T, ManifestError>,
    ) -> Result<T, ApiError> {
        if let Err(ManifestError::PendingBranch { id }) = result
            && !self.catalog.get_state().busy_databases.contains(&id)
        {
            // The creation may have ended since the search.
            self.read_manifest(id).await?;
        }
        Ok(result?)
    }

    pub async fn find_branch_damage(&self, id: DatabaseId) -> Result<Option<String>, ApiError> {
        // A cached tombstone would hide the damage of its object.
        let (manifest, cache) = (self.read_manifest(id).await?, TombstoneCache::default());
        let result = BranchReferences::load(&self.bucket, &cache, &manifest).await;
        match self.classify_search_error(result).await {
            Err(error) if error.code == ErrorCode::DataCorrupt => Ok(Some(error.message)),
            _ => Ok(None),
        }
    }

    /// Returns the tombstone of a database that the catalog has purged, after making it unrecoverable.
    pub async fn end_grace_period(&self, id: DatabaseId) -> Result<Manifest, ApiError> {
        let mut stored = read_existing_manifest(&self.bucket, id).await?;
        while stored.manifest.deletion.is_some() {
            let mut tombstone = stored.manifest.clone();
            tombstone.mark_deleted();
            // The store may have gone back to the tombstone from before the undelete.
            tombstone.branch_ids.extend(self.catalog.get_state().undeleted_ids.get(&id));
            let (CasOutcome::Written(next) | CasOutcome::Conflict(next)) =
                replace_manifest(&self.bucket, &stored, tombstone).await?;
            stored = next;
        }
        self.tombstones.insert_tombstone(&stored.manifest);
        ensure_purged(&stored.manifest).map(|()| stored.manifest)
    }

    /// Seals a log that the catalog lists as ended. Any other open log may belong to a process
    /// that has just started, so it is left to registration or to the orphan scan.
    pub async fn ensure_log_sealed(&self, log_id: LogId) -> Result<(), ApiError> {
        if !self.catalog.get_state().has_log_ended(log_id)
            && self.recovery.get_header(log_id).await?.state == LogState::Open
        {
            let message = format!("log {log_id} is open, but its server has not registered");
            return Err(ApiError::unavailable(message));
        }
        Ok(self.recovery.seal(log_id).await?)
    }

    pub async fn reach_failpoint(
        &self,
        name: &'static str,
        id: DatabaseId,
    ) -> Result<(), ApiError> {
        let result = self.environment.failpoints.reach(name, Some(id)).await;
        result.map_err(|error| ApiError::unavailable(error.to_string()))
    }

    /// Keeps one task of `part` running for each key that `list_keys` derives from the committed
    /// catalog. The task is aborted when its key disappears.
    pub async fn supervise_tasks<P, K, F>(
        &self,
        part: &Arc<P>,
        list_keys: impl Fn(&CatalogState) -> Vec<K>,
        run_task: impl Fn(Arc<P>, K) -> F + Copy + Send + 'static,
    ) where
        P: Send + Sync + 'static,
        K: Ord + Clone + Send + 'static,
        F: Future<Output = ()> + Send,
    {
        let mut receiver = self.catalog.subscribe();
        let mut tasks = BTreeMap::new();
        loop {
            let state = receiver.borrow_and_update().clone();
            let mut previous_tasks = std::mem::take(&mut tasks);
            for key in list_keys(&state) {
                let task = previous_tasks.remove(&key).unwrap_or_else(|| {
                    let key = key.clone();
                    spawn_task(part, move |part| run_task(part, key.clone()))
                });
                tasks.insert(key, task);
            }
            drop((previous_tasks, state));
            receiver.changed().await.expect("self holds the sender");
        }
    }
}

/// Checks the manifest of a database that the catalog does not have.
pub(crate) fn ensure_purged(manifest: &Manifest) -> Result<(), ApiError> {
    let id = manifest.database_id;
    if !manifest.is_purged() {
        return Err(ApiError::data_corrupt(format!(
            "the catalog has no database {id}, but object {} is not the tombstone of a purge",
            get_manifest_key(id)
        )));
    }
    Ok(())
}

/// Runs the task that `create_task` returns for `part`, and starts it again after a panic.
pub(crate) fn spawn_task<P: Send + Sync + 'static, F: Future<Output = ()> + Send>(
    part: &Arc<P>,
    create_task: impl Fn(Arc<P>) -> F + Send + 'static,
) -> AbortOnDropHandle<()> {
    let part = part.clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while AssertUnwindSafe(create_task(part.clone())).catch_unwind().await.is_err() {
            tracing::error!("starting a task again after a panic");
            sleep(TASK_RESTART_DELAY).await;
        }
    }))
}
