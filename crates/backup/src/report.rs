//! The result of an operation on many databases. One damaged database does not stop the others.

use pagestore_types::{ApiError, DatabaseName, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::{BackedUpDatabase, BackupInfo, Job, Progress};

/// This many more consecutive timeouts than the job has concurrent tasks show an outage. Databases
/// are processed in a random order, so a part of them causes such a run only if it is nearly all.
const MAX_TIMEOUT_COUNT: usize = 128;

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
    /// Those of `databases` that a restore has left unchanged, because an earlier call had published them.
    /// They may have changed since. In name order.
    pub already_restored_names: Vec<DatabaseName>,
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
        Self {
            backup,
            transferred_bytes,
            reused_bytes,
            failures,
            databases,
            already_restored_names: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseFailure {
    pub name: DatabaseName,
    pub message: String,
    pub is_retryable: bool,
}

impl DatabaseFailure {
    pub(crate) fn new(name: DatabaseName, error: &ApiError) -> Self {
        Self { name, message: error.to_string(), is_retryable: error.is_retryable() }
    }
}

/// Ends an operation in which each further database would only cost another timeout.
pub(crate) struct OutageDetector {
    consecutive_timeout_count: usize,
    max_timeout_count: usize,
}

impl OutageDetector {
    pub fn new(job: &Job) -> Self {
        let max_timeout_count = MAX_TIMEOUT_COUNT + usize::from(job.concurrency.get());
        Self { consecutive_timeout_count: 0, max_timeout_count }
    }

    /// Returns the `error` of one task if the other tasks would fail too.
    pub fn record_result(&mut self, error: Option<&ApiError>) -> Result<(), ApiError> {
        let is_timeout = error.is_some_and(ApiError::is_retryable);
        self.consecutive_timeout_count =
            if is_timeout { self.consecutive_timeout_count + 1 } else { 0 };
        let is_fatal = |error: &&ApiError| {
            matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::PermissionDenied)
                || self.consecutive_timeout_count > self.max_timeout_count
        };
        error.filter(is_fatal).cloned().map_or(Ok(()), Err)
    }
}
