//! The two ends of a backup.

use pagestore_bucket::{Bucket, VerificationError};
use pagestore_client::Client;
use pagestore_platform::Environment;
use pagestore_types::{ApiError, ClusterId};

/// A bucket with the backups of any number of clusters.
#[derive(Clone)]
pub struct BackupStore {
    pub(crate) bucket: Bucket,
    pub(crate) environment: Environment,
}

impl BackupStore {
    pub fn new(bucket: Bucket) -> Self {
        Self::with_environment(bucket, Environment::system())
    }

    pub fn with_environment(bucket: Bucket, environment: Environment) -> Self {
        Self { bucket, environment }
    }
}

/// A running cluster.
#[derive(Clone)]
pub struct Cluster {
    /// It must have the admin token.
    pub client: Client,
    /// A backup only reads it.
    pub bucket: Bucket,
}

impl Cluster {
    pub(crate) async fn read_id(&self, environment: &Environment) -> Result<ClusterId, ApiError> {
        match self.bucket.read_cluster_marker(environment).await {
            Ok(marker) => Ok(marker.cluster_id),
            Err(VerificationError::Bucket(error)) => Err(error.into()),
            Err(error) => Err(ApiError::invalid_argument(error.to_string())),
        }
    }
}
