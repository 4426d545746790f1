//! The two ends of a backup.

use pagestore_bucket::{Bucket, LOG_PREFIX, VerificationError, rejoin_cluster};
use pagestore_client::{Client, ClusterInfo};
use pagestore_node::has_process;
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

/// What tells the backups of one cluster from those of another, including one on a copy of its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClusterIdentity {
    pub id: ClusterId,
    /// `None` if the command or the controller was of a release before 0.3.0.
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
            let id = self.bucket.read_cluster_marker(environment).await?.cluster_id;
            rejoin_cluster(&self.bucket, environment, id).await
        };
        let id = verify_markers.await.map_err(|error| match error {
            VerificationError::Bucket(error) => error.into(),
            error => ApiError::invalid_argument(error.to_string()),
        })?;
        for (_, store) in self.bucket.split_into_stores() {
            if let Some(process_id) = info.process_id
                && !has_process(&store, process_id).await?
            {
                return Err(ApiError::invalid_argument(format!(
                    "the bucket is not that of the cluster: it belongs to cluster {id} and lacks \
                     the marker of the controller's process {process_id}; check s3_endpoints and \
                     s3_bucket"
                )));
            }
        }
        if info.process_id.is_none() {
            verify_server_logs(&self.bucket, info).await?;
        }
        self.bucket.bind_to_cluster(id);
        Ok(ClusterIdentity { id, location_checksum: info.location_checksum })
    }
}

/// Fails unless `bucket` has the log of a server in `info`. It is for a controller before release 0.3.0,
/// which does not name its process marker.
async fn verify_server_logs(bucket: &Bucket, info: &ClusterInfo) -> Result<(), ApiError> {
    for server in &info.servers {
        if bucket.get(&format!("{LOG_PREFIX}{}/header", server.log_id)).await?.is_some() {
            return Ok(());
        }
    }
    Err(ApiError::invalid_argument(format!(
        "the bucket may not be that of the cluster: it has the commit log of none of its {} servers; \
         check s3_endpoints and s3_bucket",
        info.servers.len()
    )))
}

#[cfg(test)]
mod tests {
    use pagestore_bucket::{MemoryStore, create_cluster_at_level};
    use pagestore_client::ClientConfig;
    use pagestore_platform::SimulatedNetwork;
    use pagestore_types::{LogId, envelope::FormatLevel};
    use serde_json::json;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_bucket_of_an_earlier_controller_must_have_the_log_of_one_of_its_servers() {
        let environment = Environment::simulated(&SimulatedNetwork::new(1), "backup");
        let bucket = MemoryStore::new().connect();
        create_cluster_at_level(&bucket, &environment, FormatLevel::V2).await.unwrap();
        bucket.put(&format!("{LOG_PREFIX}{}/header", LogId(2)), "header").await.unwrap();
        let config = ClientConfig::new("controller:1", "admin-token-for-tests");
        let client = Client::new(ClientConfig { environment: environment.clone(), ..config });
        let cluster = Cluster { client: client.unwrap(), bucket };
        for (log_ids, is_accepted) in [(vec![], false), (vec![1], false), (vec![1, 2], true)] {
            let create_server = |id| {
                json!({
                    "id": "server", "address": "server:1", "state": "active", "database_count": 0,
                    "log_id": LogId(id), "load": {},
                })
            };
            let info = json!({
                "servers": Vec::from_iter(log_ids.into_iter().map(create_server)),
                "database_count": 0, "rebalance_state": "running", "operation_count": 0,
                "operations": [], "pending_purge_count": 0, "retired_log_count": 0,
            });
            let info = serde_json::from_value(info).unwrap();
            assert_eq!(cluster.verify_identity(&info, &environment).await.is_ok(), is_accepted);
        }
    }
}
