//! The errors of one attempt to attach a database.

use pagestore_commit_log::LogError;
use pagestore_manifest::ManifestError;
use pagestore_types::ApiError;

use crate::view::applier::LogGap;

pub(crate) fn create_log_error(error: LogError) -> ApiError {
    ApiError::unavailable(format!("cannot read the previous owner's commit log: {error}"))
}

/// Why one attempt did not attach.
pub(crate) enum AttemptError {
    /// Another process wrote the manifest.
    Conflict,
    /// Something that the manifest refers to is missing or damaged. A later owner may have
    /// removed it, so it is corruption only if the manifest is unchanged.
    Suspect(String),
    Failed(ApiError),
}

impl From<ApiError> for AttemptError {
    fn from(error: ApiError) -> Self {
        Self::Failed(error)
    }
}

impl From<LogError> for AttemptError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Changed { .. } => Self::Conflict,
            LogError::Corrupt { .. } => Self::Suspect(error.to_string()),
            _ => create_log_error(error).into(),
        }
    }
}

impl From<ManifestError> for AttemptError {
    fn from(error: ManifestError) -> Self {
        match error {
            ManifestError::MissingLayerList { .. } => Self::Suspect(error.to_string()),
            _ => Self::Failed(error.into()),
        }
    }
}

impl From<LogGap> for AttemptError {
    fn from(gap: LogGap) -> Self {
        Self::Suspect(gap.to_string())
    }
}
