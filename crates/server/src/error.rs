//! The errors that end a server process.

use std::{io, path::PathBuf};

use pagestore_bucket::ConfigError;
use pagestore_commit_log::LogError;
use pagestore_store_identity::VerificationError;
use pagestore_types::ApiError;

/// Why a server cannot start or restart.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("{0}")]
    InvalidConfig(String),
    #[error(transparent)]
    BucketConfig(#[from] ConfigError),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("cannot use data_dir {}: {cause}", path.display())]
    DataDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot use the object store: {0}")]
    Verification(#[from] VerificationError),
    #[error("cannot create the commit log: {0}")]
    CommitLog(#[from] LogError),
    #[error("cannot start the storage engine: {}", .0.message)]
    Engine(ApiError),
    #[error("cannot {operation}: {cause}")]
    System { operation: &'static str, cause: io::Error },
}

impl ServerError {
    /// Returns whether a resource of the machine has failed, such as its disk. That can pass, unlike an
    /// invalid configuration or an unusable store.
    pub(crate) fn is_resource_failure(&self) -> bool {
        matches!(
            self,
            Self::Listen { .. }
                | Self::DataDirectory { .. }
                | Self::Engine(_)
                | Self::System { .. }
        )
    }

    /// Returns a function that wraps the error of a failed system `operation`.
    pub(crate) fn wrap_system(operation: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::System { operation, cause }
    }
}
