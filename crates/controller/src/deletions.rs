//! The requests that delete and purge databases, and list those that can be undeleted.

use std::time::Duration;

use pagestore_manifest::BranchReferences;
use pagestore_protocol::control::{
    DatabaseSelector, DeletedDatabase, DeletedDatabaseList, DeletionMode, DeletionResult,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName};
use tokio::time::timeout;

use crate::{
    catalog::{Change, Operation, Transaction},
    leader::Leader,
    operations::wait_until_idle,
};

const LIST_LIMIT: usize = 1000;
/// After this long, a purge names only the direct branches.
const BRANCH_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

impl Leader {
    pub async fn delete_database(
        &self,
        selector: &DatabaseSelector,
        mode: DeletionMode,
    ) -> Result<DeletionResult, ApiError> {
        let begin =
            self.catalog.transact(|transaction| self.begin_delete(transaction, selector, mode));
        let id = begin.await?;
        let state =
            self.reconciler.wait_unless_damaged(id, wait_until_idle(&self.catalog, id)).await?;
        let purge_time = state.deleted.get_record(id).map(|record| record.deletion.purge_time);
        drop(state);
        let remaining_branches = match purge_time {
            Some(_) => Vec::new(),
            None => self.finish_purge(id).await?,
        };
        Ok(DeletionResult { purge_time, remaining_branches })
    }

    fn begin_delete(
        &self,
        transaction: &mut Transaction,
        selector: &DatabaseSelector,
        mode: DeletionMode,
    ) -> Result<DatabaseId, ApiError> {
        // An abandoned import can be deleted by name, although lookups do not find it.
        let record = match (&selector.name, selector.id) {
            (Some(name), None) => {
                transaction.get_database_by_name(name).filter(|record| record.is_created())
            }
            _ => transaction.select_database(selector).ok(),
        };
        let Some(record) = record else {
            let deleted = transaction.deleted.select_record(selector);
            let id = deleted.ok_or_else(|| selector.to_not_found_error())?.id;
            // The retry of a purge by name must not reach an earlier database of that name.
            if selector.id.is_none() {
                return Err(ApiError::database_not_found(format!(
                    "{}; purging the deleted database of that name requires its id {id}",
                    selector.to_not_found_error().message
                )));
            }
            if mode == DeletionMode::Purge {
                transaction.ensure_not_undeleting(id)?;
                transaction.push(Change::RemoveDatabase(id));
            }
            return Ok(id);
        };
        if record.is_protected {
            return Err(ApiError::permission_denied(format!(
                "database {} has deletion protection; turn it off first",
                record.name
            )));
        }
        let (id, grace_period_s) =
            (record.id, self.deletion_grace_period.as_secs_f64().ceil() as u64);
        let is_recoverable = grace_period_s > 0 && self.term.is_finalized() && !record.is_importing;
        let operation = match mode {
            DeletionMode::Recoverable if record.is_being_deleted() => return Ok(id),
            DeletionMode::Recoverable if is_recoverable => {
                Operation::RecoverableDelete { grace_period_s }
            }
            _ => Operation::Delete,
        };
        transaction.edit_database(id, |record| record.operation = Some(operation));
        Ok(id)
    }

    /// Makes the tombstone unrecoverable, and returns the names of the branches that have its data.
    async fn finish_purge(&self, id: DatabaseId) -> Result<Vec<DatabaseName>, ApiError> {
        let tombstone = self.term.end_grace_period(id).await?;
        let mut ids = tombstone.branch_ids.clone();
        let search = async {
            // The branches from before an undelete have the data too.
            let mut first = tombstone;
            while let Some(former_id) = first.get_former_id() {
                first = self.term.read_manifest(former_id).await?;
            }
            Ok::<_, ApiError>(BranchReferences::load(&self.bucket, &first).await?.descendant_ids)
        };
        ids.extend(timeout(BRANCH_SEARCH_TIMEOUT, search).await.into_iter().flatten().flatten());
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
