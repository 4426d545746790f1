//! The errors that end a recovery.

use pagestore_bucket::{BucketError, VerificationError};
use pagestore_commit_log::LogError;
use pagestore_controller::CatalogError;
use pagestore_manifest::ManifestError;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("a controller is writing the catalog; stop all controllers and page servers first")]
    ClusterRunning,
    #[error("object {key} changed during the recovery; stop all page servers and run it again")]
    ConcurrentWrite { key: String },
    #[error("the bucket has no cluster; check the endpoints and the bucket name")]
    NoCluster,
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Marker(#[from] VerificationError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error(transparent)]
    Log(#[from] LogError),
}
