//! The errors of bucket operations.

use pagestore_types::ApiError;

use crate::RequestKind;

pub type Result<T, E = BucketError> = std::result::Result<T, E>;

/// A failed bucket operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    /// A ranged read named a key that does not exist.
    #[error("object {key:?} does not exist")]
    NotFound { key: String },
    /// The retry period ended. A write may have been applied, or may still be applied later.
    #[error("object storage is unavailable: {kind} {key:?} failed: {reason}")]
    Unavailable { kind: RequestKind, key: String, reason: String },
    /// The request cannot succeed as it is: wrong credentials, a missing bucket or an invalid key.
    #[error("object storage rejected {kind} {key:?}: {reason}")]
    Rejected { kind: RequestKind, key: String, reason: String },
}

impl From<BucketError> for ApiError {
    fn from(error: BucketError) -> Self {
        ApiError::unavailable(error.to_string())
    }
}
