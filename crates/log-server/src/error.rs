//! Why a log server cannot start.

use std::io;

use pagestore_bucket::ConfigError;
use pagestore_store_identity::VerificationError;
use pagestore_types::{ApiError, ClusterId, ServerId, envelope::FormatError};

#[derive(Debug, thiserror::Error)]
pub enum LogServerError {
    #[error("{}", .0.message)]
    InvalidConfig(ApiError),
    #[error(transparent)]
    BucketConfig(#[from] ConfigError),
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("cannot {operation}: {cause}")]
    System { operation: String, cause: io::Error },
    #[error(
        "data_dir belongs to log server {id} of cluster {cluster_id}, and may hold its commits; \
         correct id, data_dir or the object store options"
    )]
    ForeignDirectory { id: ServerId, cluster_id: ClusterId },
    #[error("data_dir was written by a newer release: {0}")]
    NewerFormat(FormatError),
}

impl LogServerError {
    pub(crate) fn wrap_system(operation: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::System { operation: operation.into(), cause }
    }
}

impl From<ApiError> for LogServerError {
    fn from(error: ApiError) -> Self {
        Self::InvalidConfig(error)
    }
}
