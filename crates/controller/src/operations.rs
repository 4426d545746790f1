//! Drives each database's pending operation to completion.
//!
//! A database has at most one operation. A delete replaces a move; a move waits for the operation
//! before it. Replacing an operation aborts its task.

use std::sync::Arc;

use pagestore_manifest::{Manifest, create_manifest};
use pagestore_protocol::control::OperationInfo;
use pagestore_types::{ApiError, DatabaseId};
use tokio::time::Instant;

use crate::{
    catalog::{CatalogState, DatabaseRecord, Operation},
    leader::Leader,
};

const MAX_LISTED_OPERATION_COUNT: usize = 100;

pub(crate) struct OperationProgress {
    start_time: Instant,
    last_error: Option<String>,
    /// A move needs nothing more from its source.
    is_released: bool,
}

/// Returns the database if `operation` is still its pending operation.
pub(crate) fn find_pending<'a>(
    state: &'a CatalogState,
    id: DatabaseId,
    operation: &Operation,
) -> Option<&'a Arc<DatabaseRecord>> {
    state.databases.get(&id).filter(|record| record.operation.as_ref() == Some(operation))
}

impl Leader {
    pub async fn supervise_operations(self: Arc<Self>) {
        let leader = self.clone();
        let list_operations = move |state: &CatalogState| {
            leader.progress.lock().retain(|id, _| state.busy_databases.contains(id));
            let get_operation =
                |id: &DatabaseId| Some((*id, state.databases[id].operation.clone()?));
            state.busy_databases.iter().filter_map(get_operation).collect()
        };
        self.supervise_tasks(list_operations, |leader, (id, operation)| {
            leader.run_operation(id, operation)
        })
        .await;
    }

    /// Never returns: the supervisor may not see the state between two equal operations.
    async fn run_operation(self: Arc<Self>, id: DatabaseId, operation: Operation) {
        let mut backoff = self.create_backoff();
        let (mut start_time, mut is_retry) = (Instant::now(), false);
        loop {
            let state = self
                .catalog
                .wait_until(|state| find_pending(state, id, &operation).is_some())
                .await;
            let record = state.databases[&id].clone();
            drop(state);
            let progress = OperationProgress { start_time, last_error: None, is_released: false };
            self.progress.lock().entry(id).or_insert(progress);
            let result = match &operation {
                Operation::Create { retention_s } => {
                    self.attempt_create(&record, &operation, *retention_s).await
                }
                Operation::Move { destination, reason } => {
                    self.attempt_move(&record, destination, *reason, is_retry).await
                }
                Operation::Delete => self.attempt_delete(&record, is_retry).await,
            };
            is_retry = result.is_err();
            let Err(error) = result else {
                start_time = Instant::now();
                continue;
            };
            let kind = operation.get_kind();
            tracing::debug!(database = %record.name, kind, %error, "an operation will be retried");
            self.metrics.count_operation_retry(kind);
            if let Some(progress) = self.progress.lock().get_mut(&id) {
                progress.last_error = Some(error.to_string());
            }
            backoff.sleep().await;
        }
    }

    async fn attempt_create(
        &self,
        record: &DatabaseRecord,
        operation: &Operation,
        retention_s: Option<u64>,
    ) -> Result<(), ApiError> {
        self.reach_failpoint("create.before_manifest", record.id).await?;
        let successor = self.catalog.get_state().get_route(record);
        let manifest = Manifest::new(record.id, record.page_size, retention_s, Some(successor));
        let permit = self.create_permits.acquire().await;
        // The id is random, so a conflict means that an earlier attempt succeeded.
        create_manifest(&self.bucket, manifest).await?;
        drop(permit);
        self.reach_failpoint("create.before_catalog", record.id).await?;
        self.finish_operation(record.id, operation, |_| {}).await
    }

    /// Clears `operation` and applies `edit`, unless another operation has replaced it.
    pub async fn finish_operation(
        &self,
        id: DatabaseId,
        operation: &Operation,
        edit: impl FnOnce(&mut DatabaseRecord),
    ) -> Result<(), ApiError> {
        self.catalog
            .transact(|transaction| {
                if find_pending(transaction, id, operation).is_some() {
                    transaction.edit_database(id, |record| {
                        record.operation = None;
                        edit(record);
                    });
                    self.record_completion(id, operation);
                }
                Ok(())
            })
            .await
    }

    pub fn record_release(&self, id: DatabaseId) {
        self.progress.lock().entry(id).and_modify(|progress| progress.is_released = true);
    }

    /// Returns whether each of `ids` has a move that waits only for its destination.
    pub fn are_released(&self, mut ids: impl Iterator<Item = DatabaseId>) -> bool {
        let progress = self.progress.lock();
        ids.all(|id| progress.get(&id).is_some_and(|progress| progress.is_released))
    }

    pub fn record_completion(&self, id: DatabaseId, operation: &Operation) {
        if let Some(progress) = self.progress.lock().remove(&id) {
            self.metrics.observe_operation(operation.get_kind(), progress.start_time.elapsed());
        }
    }

    /// Returns a state in which the database has no operation or does not exist.
    pub async fn wait_until_idle(&self, id: DatabaseId) -> Arc<CatalogState> {
        self.catalog.wait_for_operation(id, |_| true).await
    }

    /// Returns the oldest operations.
    pub fn list_operations(&self, state: &CatalogState) -> Vec<OperationInfo> {
        let progress = self.progress.lock();
        let describe = |(id, progress): (&DatabaseId, &OperationProgress)| {
            let record = state.databases.get(id)?;
            Some(OperationInfo {
                database: record.name.clone(),
                kind: record.operation.as_ref()?.get_kind().to_owned(),
                server: record.server.clone(),
                destination: record.get_destination().cloned(),
                elapsed_ms: progress.start_time.elapsed().as_millis() as u64,
                last_error: progress.last_error.clone(),
            })
        };
        let mut entries: Vec<_> = progress.iter().collect();
        entries.sort_by_key(|(_, progress)| progress.start_time);
        entries.into_iter().filter_map(describe).take(MAX_LISTED_OPERATION_COUNT).collect()
    }
}
