//! The errors of the commit log.

use pagestore_bucket::BucketError;
use pagestore_manifest::ManifestError;
use pagestore_platform::InjectedFailure;
use pagestore_types::{ApiError, LogId};

const MISSING_REASON: &str = "it does not exist";

/// The log was fenced or closed before an entry was known to be durable. The entry may still be
/// recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the commit log is fenced or closed")]
pub struct LogClosed;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    #[error(transparent)]
    Closed(#[from] LogClosed),
    #[error("commit log {0} is not sealed")]
    NotSealed(LogId),
    /// The caller's manifest is stale and must be read again.
    #[error("commit log {0} was trimmed during the read")]
    Changed(LogId),
    #[error("object {key} is corrupt: {reason}")]
    Corrupt { key: String, reason: String },
    /// The log is fenced, because a commit that it acknowledged now could not be recovered.
    #[error(
        "object storage has lost or rolled back data: {key} is not what this server wrote: {reason}"
    )]
    HeaderLost { key: String, reason: String },
    /// The store may hold an altered upload, which that write replaces.
    #[error("the header of commit log {0} is unreadable while this server is writing it")]
    HeaderWriteInProgress(LogId),
    #[error("commit log {log_id} cannot be sealed yet: {reason}")]
    ReplicasUnavailable { log_id: LogId, reason: String },
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error("failpoint {0} injected a failure")]
    Injected(&'static str),
}

impl LogError {
    pub(crate) fn corrupt(key: impl Into<String>, reason: impl ToString) -> Self {
        Self::Corrupt { key: key.into(), reason: reason.to_string() }
    }

    pub(crate) fn missing(key: impl Into<String>) -> Self {
        Self::corrupt(key, MISSING_REASON)
    }

    pub(crate) fn is_missing(&self) -> bool {
        matches!(self, Self::Corrupt { reason, .. } if reason.starts_with(MISSING_REASON))
    }
}

impl From<InjectedFailure> for LogError {
    fn from(failure: InjectedFailure) -> Self {
        Self::Injected(failure.name)
    }
}

impl From<ManifestError> for LogError {
    fn from(error: ManifestError) -> Self {
        match error {
            ManifestError::Bucket(error) => error.into(),
            ManifestError::Corrupt { key, source } => Self::corrupt(key, source),
            ManifestError::MissingLayerList { key } => Self::missing(key),
            ManifestError::PendingBranch { id } => {
                Self::missing(pagestore_manifest::get_manifest_key(id))
            }
        }
    }
}

impl From<LogClosed> for ApiError {
    fn from(error: LogClosed) -> Self {
        Self::unavailable(error.to_string())
    }
}

impl From<LogError> for ApiError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Corrupt { .. } => Self::data_corrupt(error.to_string()),
            _ => Self::unavailable(error.to_string()),
        }
    }
}
