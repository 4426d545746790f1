//! Deletes, purges and undeletes databases.

use pagestore_protocol::control::{
    ControllerRequest, DatabaseInfo, DatabaseSelector, DeletedDatabase, DeletedDatabaseList,
    DeletionMode, DeletionResult,
};
use pagestore_types::{ApiError, DatabaseId, DatabaseName, ErrorCode, envelope::FormatLevel};

use super::Client;

impl Client {
    /// Returns once the deletion is durable. The database can be undeleted until the result's `purge_time`.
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
        let (mut database, controller) = (database.into(), &self.0.controller);
        // A purge by id may mean a deleted database, which no lookup finds.
        if database.id.is_none() || mode == DeletionMode::Recoverable {
            let lookup = ControllerRequest::create_catalog_lookup(database.clone());
            database.id = Some(self.call_controller::<DatabaseInfo>(lookup).await?.id);
        }
        let create_request = |is_retry| ControllerRequest::DeleteDatabase {
            database: database.clone(),
            mode: Some(mode),
            is_retry,
        };
        let mut retry = self.create_retry(self.0.config.request_timeout);
        let result = retry
            .call_controller(controller, create_request(false), self.1, ApiError::is_retryable)
            .await;
        let result = match result {
            // An attempt whose response was lost may have purged it.
            Err(error) if error.code == ErrorCode::DatabaseNotFound && retry.failure_count > 0 => {
                let request = create_request(true);
                match retry
                    .call_controller(controller, request, self.1, ApiError::is_retryable)
                    .await
                {
                    Err(error) if error.code == ErrorCode::DatabaseNotFound => self
                        .check_deletion_by_older_controller(database.id, error)
                        .await
                        .map(|()| None),
                    result => result,
                }
            }
            result => result,
        };
        // A controller of release 0.1.0 always purges, and has no result.
        result.map(Option::unwrap_or_default)
    }

    /// Explains `error` if the controller runs release 0.2.0 or earlier, which ignores `is_retry` and
    /// reports no `process_id`. It succeeds only if the lost result can have had no content.
    async fn check_deletion_by_older_controller(
        &self,
        id: Option<DatabaseId>,
        error: ApiError,
    ) -> Result<(), ApiError> {
        let cluster = self.get_cluster().await?;
        if cluster.process_id.is_some() {
            return Err(error);
        }
        match self.get_catalog_entry(DatabaseSelector { name: None, id }).await {
            // The name is unbound because of a rename.
            Ok(_) => Err(error),
            Err(error) if error.code != ErrorCode::DatabaseNotFound => Err(error),
            // That level has neither branches nor a grace period.
            Err(_) if cluster.format_level == FormatLevel::V1 => Ok(()),
            Err(_) => Err(ApiError::database_not_found(
                "the database is deleted, but the response was lost, and a controller of release \
                 0.2.0 cannot repeat it; its branches, if it has any, still have its data",
            )),
        }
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
