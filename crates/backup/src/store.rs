//! The two ends of a backup.

use pagestore_bucket::Bucket;
use pagestore_client::{Client, ClusterInfo};
use pagestore_node::has_process;
use pagestore_platform::Environment;
use pagestore_store_identity::{
    VerificationError, bind_to_cluster, read_cluster_marker, rejoin_cluster,
};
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

/// What tells the backups of one cluster from those of another, including one on a copy of its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClusterIdentity {
    pub id: ClusterId,
    /// `None` in a backup of release 0.2.0.
    pub location_checksum: Option<u32>,
}

impl ClusterIdentity {
    /// Returns whether nothing shows that the two are different clusters.
    pub fn may_equal(self, other: Self) -> bool {
        let checksums = self.location_checksum.zip(other.location_checksum);
        self.id == other.id && checksums.is_none_or(|(left, right)| left == right)
    }
}

impl Cluster {
    /// Fails unless `bucket` is the one that the controller with `info` uses.
    pub(crate) async fn verify_identity(
        &self,
        info: &ClusterInfo,
        environment: &Environment,
    ) -> Result<ClusterIdentity, ApiError> {
        let verify_markers = async {
            let id = read_cluster_marker(&self.bucket, environment).await?.cluster_id;
            rejoin_cluster(&self.bucket, environment, id).await
        };
        let id = verify_markers.await.map_err(|error| match error {
            VerificationError::Bucket(error) => error.into(),
            error => ApiError::invalid_argument(error.to_string()),
        })?;
        let process_id = info
            .process_id
            .ok_or_else(|| ApiError::unavailable("the controller reports no process_id"))?;
        for (_, store) in self.bucket.split_into_stores() {
            if !has_process(&store, process_id).await? {
                return Err(ApiError::invalid_argument(format!(
                    "the bucket is not that of the cluster: it belongs to cluster {id} and lacks \
                     the marker of the controller's process {process_id}; check s3_endpoints and \
                     s3_bucket"
                )));
            }
        }
        bind_to_cluster(&self.bucket, id);
        Ok(ClusterIdentity { id, location_checksum: info.location_checksum })
    }
}
