//! The requests that delete and purge databases, and list those that can be undeleted.

use std::sync::Arc;

use pagestore_manifest::Manifest;
use pagestore_protocol::Fence;
use pagestore_protocol::control::{
    DatabaseSelector, DeletedDatabase, DeletedDatabaseList, DeletionMode, DeletionResult,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName};

use crate::{
    catalog::{CatalogState, Change, Operation, Transaction},
    cleanup::purge_finished_origins,
    leader::Leader,
    operations::wait_until_idle,
    setting::Setting,
};

const LIST_LIMIT: usize = 1000;

/// For a name alone, the error has the id of the most recently deleted database of that name.
pub(crate) fn create_not_found_error(
    state: &CatalogState,
    selector: &DatabaseSelector,
) -> ApiError {
    let error = selector.to_not_found_error();
    match state.deleted.select_record(selector).filter(|_| selector.id.is_none()) {
        Some(deleted) => ApiError::database_not_found(format!(
            "{}; the deleted database of that name has id {}",
            error.message, deleted.id
        )),
        None => error,
    }
}

impl Leader {
    pub async fn delete_database(
        &self,
        selector: &DatabaseSelector,
        mode: DeletionMode,
        call_digest: Option<u128>,
        fence: &Fence,
    ) -> Result<DeletionResult, ApiError> {
        let begin = self.catalog.transact(|transaction| {
            let id = match selector.id {
                Some(id) if transaction.has_removal(call_digest) => id,
                _ => {
                    let id = self.begin_delete(transaction, selector, mode, fence)?;
                    transaction.record_removal(selector.id.and(call_digest));
                    id
                }
            };
            let operation = transaction.databases.get(&id).and_then(|it| it.operation.as_ref());
            Ok((id, mode == DeletionMode::Purge || operation == Some(&Operation::Delete)))
        });
        let (id, is_purge) = begin.await?;
        let state =
            self.reconciler.wait_unless_damaged(id, wait_until_idle(&self.catalog, id)).await?;
        let purge_time = state.deleted.get_record(id).map(|record| record.deletion.purge_time);
        drop(state);
        let remaining_branches = match purge_time {
            Some(_) => Vec::new(),
            None if !is_purge && self.term.is_undeleted(id).await? => {
                return Err(ApiError::database_not_found(format!(
                    "database id {id} was deleted, and has been undeleted with another id"
                )));
            }
            None => self.finish_purge(id).await?,
        };
        Ok(DeletionResult { purge_time, remaining_branches })
    }

    fn begin_delete(
        &self,
        transaction: &mut Transaction,
        selector: &DatabaseSelector,
        mode: DeletionMode,
        fence: &Fence,
    ) -> Result<DatabaseId, ApiError> {
        let Ok(record) = transaction.select_any_database(selector) else {
            // The retry of a deletion by name must not reach an earlier database of that name.
            let deleted = selector.id.and(transaction.deleted.select_record(selector));
            let id = deleted.ok_or_else(|| create_not_found_error(transaction, selector))?.id;
            if mode == DeletionMode::Purge {
                self.ensure_erasable(id)?;
                transaction.ensure_not_undeleting(id)?;
                transaction.push(Change::RemoveDatabase(id));
            }
            return Ok(id);
        };
        // A request can be repeated, or arrive late, after the name has been reused.
        if mode == DeletionMode::Purge && selector.id.is_none() {
            return Err(ApiError::invalid_argument(format!(
                "a purge needs the id of the database; {} has id {}",
                record.name, record.id
            )));
        }
        if record.is_protected {
            return Err(ApiError::permission_denied(format!(
                "database {} has deletion protection; turn it off first",
                record.name
            )));
        }
        let (id, grace_period_s) =
            (record.id, self.deletion_grace_period.as_secs_f64().ceil() as u64);
        let is_recoverable = grace_period_s > 0 && !record.is_importing;
        if mode == DeletionMode::Purge || !is_recoverable {
            self.ensure_erasable(id)?;
        }
        let (name, is_being_deleted) = (record.name.clone(), record.is_being_deleted());
        if !is_being_deleted {
            // Only a rename keeps its reservation against a deletion after its attempt has failed.
            let renames = &self.routes.renames;
            if transaction.reserved_names.get(&id) == Some(&name)
                && !renames.is_reservation_in_use(id)
            {
                renames.end_reservation(transaction, id);
            }
            transaction.ensure_no_reservation(|other_id, _| other_id == id)?;
            fence.record_change(Setting::Protection(id))?;
            fence.record_change(Setting::Binding(&name))?;
        }
        let operation = match mode {
            DeletionMode::Recoverable if is_being_deleted => return Ok(id),
            DeletionMode::Recoverable if is_recoverable => {
                Operation::RecoverableDelete { grace_period_s }
            }
            _ => Operation::Delete,
        };
        transaction.edit_database(id, |record| {
            record.home_server = record.get_prefetching_server().cloned();
            record.operation = Some(operation);
        });
        Ok(id)
    }

    fn ensure_erasable(&self, id: DatabaseId) -> Result<(), ApiError> {
        if self.bucket.has_versioning() {
            return Err(ApiError::permission_denied(format!(
                "a purge cannot erase database id {id}, because the bucket has versioning and retains \
                 deleted objects; move the cluster to a bucket that has never had versioning"
            )));
        }
        Ok(())
    }

    /// Deletes the layers that no branch lists, also those under the ids from before an undelete or restore.
    async fn delete_layers(&self, mut tombstone: Manifest) -> Result<(), ApiError> {
        loop {
            if !self.term.are_all_layers_shared(tombstone.database_id).await {
                self.term.purge_unreferenced_objects(Arc::new(tombstone.clone())).await?;
            }
            let is_purged = |id: &DatabaseId| {
                let state = self.catalog.get_state();
                !state.databases.contains_key(id) && state.deleted.get_record(*id).is_none()
            };
            let Some(former_id) = tombstone.get_former_id().filter(is_purged) else {
                return Ok(());
            };
            tombstone = self.term.end_grace_period(former_id).await?;
        }
    }

    /// Makes the tombstone unrecoverable, and returns the names of the branches that have its data.
    async fn finish_purge(&self, id: DatabaseId) -> Result<Vec<DatabaseName>, ApiError> {
        let tombstone = self.term.end_grace_period(id).await?;
        self.ensure_erasable(id)?;
        if tombstone.origin_id.is_some()
            && let Err(error) = purge_finished_origins(&self.term).await
        {
            tracing::warn!(%error, "cannot check the shared layers of a restore");
        }
        let mut ids = tombstone.branch_ids.clone();
        let add_context = |problem: &str, error: ApiError| {
            let message = format!("database id {id} is purged, but {problem}: {}", error.message);
            ApiError { message, ..error }
        };
        let search = self.term.find_descendants(tombstone.clone()).await;
        let problem = "the branches that have its data are unknown";
        ids.extend(search.map_err(|error| add_context(problem, error))?);
        // Only a third-party store can get versioning, and it never loses that.
        if self.bucket.split_into_stores().any(|(_, store)| store.get_store_state().needs_check()) {
            let deletion = self.delete_layers(tombstone).await;
            deletion.map_err(|error| add_context("its layers are not deleted yet", error))?;
            self.bucket.probe_versioning(&self.term.environment).await?;
            self.ensure_erasable(id)?;
        }
        let state = self.catalog.get_state();
        let find_name = |id| match state.databases.get(&id) {
            Some(record) => Some(record.name.clone()),
            None => Some(state.deleted.get_record(id)?.deletion.name.clone()),
        };
        let mut names: Vec<_> = ids.into_iter().filter_map(find_name).collect();
        names.sort();
        Ok(names)
    }

    pub fn list_deleted_databases(&self, cursor: Option<DatabaseId>) -> DeletedDatabaseList {
        let state = self.catalog.get_state();
        let mut records = state.deleted.iter_records_after(cursor).map(|record| DeletedDatabase {
            id: record.id,
            name: record.deletion.name.clone(),
            deletion_time: record.deletion.deletion_time,
            purge_time: record.deletion.purge_time,
        });
        let databases: Vec<_> = records.by_ref().take(LIST_LIMIT).collect();
        let next_cursor = records.next().and(databases.last()).map(|last| last.id);
        DeletedDatabaseList { databases, next_cursor }
    }
}
