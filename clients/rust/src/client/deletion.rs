//! Deletes, purges and undeletes databases.

use pagestore_protocol::control::{
    ControllerRequest, DatabaseInfo, DatabaseSelector, DeletedDatabase, DeletedDatabaseList,
    DeletionMode, DeletionResult,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName};

use super::Client;

impl Client {
    /// Returns once the deletion is durable, and no server serves the database. The database can be undeleted until the result's `purge_time`.
    pub async fn delete_database(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<DeletionResult, ApiError> {
        self.delete_database_with_mode(database, DeletionMode::Recoverable).await
    }

    /// Deletes a database without a grace period. With the id of a deleted database, it ends that one's
    /// grace period.
    pub async fn purge_database(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<DeletionResult, ApiError> {
        self.delete_database_with_mode(database, DeletionMode::Purge).await
    }

    /// A name is resolved to an id first, so that no retry or delayed request can delete a recreated
    /// database.
    pub async fn delete_database_with_mode(
        &self,
        database: impl Into<DatabaseSelector>,
        mode: DeletionMode,
    ) -> Result<DeletionResult, ApiError> {
        let mut database = database.into();
        // A purge by id may mean a deleted database, which no lookup finds.
        if database.id.is_none() || mode == DeletionMode::Recoverable {
            let lookup = ControllerRequest::create_catalog_lookup(database.clone());
            database.id = Some(self.call_controller::<DatabaseInfo>(lookup).await?.id);
        }
        // After a failover, the call waits for the lease of the former owner.
        let request = ControllerRequest::DeleteDatabase { database, mode: Some(mode) };
        self.call_controller_with_timeout(request, self.get_operation_timeout()).await
    }

    /// Restores the most recently deleted database of `name`, or the one with `id`, with all its history.
    /// It gets a new id, so earlier tokens and handles stay invalid.
    pub async fn undelete_database(
        &self,
        name: DatabaseName,
        id: Option<DatabaseId>,
        new_name: Option<DatabaseName>,
    ) -> Result<DatabaseInfo, ApiError> {
        self.undelete_database_once(name, id, new_name, None).await
    }

    /// Like [`Self::undelete_database`]. A later call with the same names and `request_id` returns the
    /// same database.
    pub async fn undelete_database_once(
        &self,
        name: DatabaseName,
        id: Option<DatabaseId>,
        new_name: Option<DatabaseName>,
        request_id: Option<u64>,
    ) -> Result<DatabaseInfo, ApiError> {
        let request_id = self.ensure_request_id(request_id);
        self.call_controller(ControllerRequest::UndeleteDatabase { name, id, new_name, request_id })
            .await
    }

    /// Returns one page of the databases that can be undeleted. `cursor` is the previous `next_cursor`.
    pub async fn list_deleted_databases(
        &self,
        cursor: Option<DatabaseId>,
    ) -> Result<DeletedDatabaseList, ApiError> {
        self.call_controller(ControllerRequest::ListDeletedDatabases { cursor }).await
    }

    /// Returns the databases that can be undeleted, ordered by name and then by deletion time.
    pub async fn list_all_deleted_databases(&self) -> Result<Vec<DeletedDatabase>, ApiError> {
        let (mut databases, mut cursor) = (Vec::new(), None);
        loop {
            let list = self.list_deleted_databases(cursor).await?;
            databases.extend(list.databases);
            cursor = list.next_cursor;
            if cursor.is_none() {
                databases.sort_by_key(|database| (database.name.clone(), database.deletion_time));
                return Ok(databases);
            }
        }
    }
}
