//! The result of an operation on many databases. One damaged database does not stop the others.

use pagestore_types::{ApiError, DatabaseName, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::{BackedUpDatabase, BackupInfo, Progress};

/// More timeouts than this show an outage, in which each further database would cost another.
const MAX_TIMEOUT_COUNT: usize = 16;

#[derive(Clone, Debug, Serialize)]
pub struct BackupReport {
    #[serde(flatten)]
    pub backup: BackupInfo,
    pub transferred_bytes: u64,
    pub reused_bytes: u64,
    /// In name order.
    pub failures: Vec<DatabaseFailure>,
    /// The databases for which the operation has succeeded, in name order.
    pub databases: Vec<BackedUpDatabase>,
}

impl BackupReport {
    pub(crate) fn new(
        backup: BackupInfo,
        mut databases: Vec<BackedUpDatabase>,
        mut failures: Vec<DatabaseFailure>,
        Progress { transferred_bytes, reused_bytes, .. }: Progress,
    ) -> Self {
        databases.sort_by(|left, right| left.name.cmp(&right.name));
        failures.sort_by(|left, right| left.name.cmp(&right.name));
        Self { backup, transferred_bytes, reused_bytes, failures, databases }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseFailure {
    pub name: DatabaseName,
    pub message: String,
    pub is_retryable: bool,
}

impl DatabaseFailure {
    /// Adds `error` to `failures`, or returns it if the other databases would fail too.
    pub(crate) fn record_error(
        failures: &mut Vec<Self>,
        name: DatabaseName,
        error: ApiError,
    ) -> Result<(), ApiError> {
        let is_retryable = error.is_retryable();
        let count_timeouts = || failures.iter().filter(|failure| failure.is_retryable).count();
        let is_refused =
            matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::PermissionDenied);
        if is_refused || (is_retryable && count_timeouts() >= MAX_TIMEOUT_COUNT) {
            return Err(error);
        }
        failures.push(Self { name, message: error.to_string(), is_retryable });
        Ok(())
    }
}
