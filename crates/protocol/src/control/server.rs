//! Control messages that a page server handles. The frame carries the database id.

use pagestore_types::{DatabaseId, Lsn, ServerAddress, VersionQuery};
use serde::{Deserialize, Serialize};

use crate::{Access, Permission};

/// An operation on one database. All of them are idempotent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ServerRequest {
    /// Makes this server the owner.
    Attach,
    /// Downloads what `PrepareMove` reported, before a move to this server.
    Prefetch {
        hot_set: serde_json::Value,
    },
    /// Flushes early for a move. Result: the hot set, an opaque JSON value.
    PrepareMove,
    /// Shuts the attachment down and releases the database.
    Release {
        successor: Option<ServerAddress>,
    },
    /// Shuts the attachment down and writes the tombstone.
    Delete,
    Flush,
    /// Compacts and collects garbage.
    Compact,
    /// Drops the local copies of the layers.
    Evict,
    SetRetention {
        retention_s: Option<u64>,
    },
    /// Result: `CommitInfo`.
    FindVersion {
        query: VersionQuery,
    },
    /// Result: `DatabaseDiagnostics`.
    Describe,
    /// Waits up to `timeout_ms` for a commit above `after_lsn`. Result: `ChangeSet`.
    ReadChanges {
        after_lsn: Lsn,
        timeout_ms: u32,
    },
}

impl ServerRequest {
    pub fn get_required_permission(&self, database_id: DatabaseId) -> Permission {
        match self {
            Self::FindVersion { .. } | Self::ReadChanges { .. } => {
                Permission::Database(database_id, Access::Read)
            }
            _ => Permission::Admin,
        }
    }
}
