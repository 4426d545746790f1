//! The parameters and results of deleting a database.

use pagestore_types::{DatabaseId, DatabaseName, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeletionMode {
    /// The database can be undeleted during the cluster's grace period. An unfinished import is
    /// purged instead.
    Recoverable,
    /// Needs the id, which may be that of a database in its grace period.
    Purge,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionResult {
    /// The end of the grace period, or `None` if the database has been purged.
    pub purge_time: Option<Timestamp>,
    /// After a purge: the branches, direct or not, that still have data of the database. One that is
    /// deleted counts until it is purged too.
    pub remaining_branches: Vec<DatabaseName>,
}

/// A database that can be undeleted until `purge_time`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedDatabase {
    pub id: DatabaseId,
    pub name: DatabaseName,
    pub deletion_time: Timestamp,
    pub purge_time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedDatabaseList {
    pub databases: Vec<DeletedDatabase>,
    pub next_cursor: Option<DatabaseId>,
}
