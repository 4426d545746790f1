//! The errors that end a recovery.

use std::collections::BTreeSet;

use pagestore_bucket::BucketError;
use pagestore_commit_log::LogError;
use pagestore_controller::CatalogError;
use pagestore_manifest::ManifestError;
use pagestore_store_identity::{VerificationError, WitnessId};
use pagestore_types::{ClusterId, DatabaseId, LogId};

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("a controller is writing the catalog; stop all controllers and page servers first")]
    ClusterRunning,
    #[error(
        "a page server is running: it has created commit log {0} during the recovery; stop all page \
         servers and run it again"
    )]
    ServerRunning(LogId),
    #[error(
        "the object store may be an older copy, because log {log_id} has newer entries of database id \
         {database_id} than its manifest allows; put the current store back or, to discard those entries, \
         repeat the command with --accept-store"
    )]
    NewerLog { log_id: LogId, database_id: DatabaseId },
    #[error("object {key} changed during the recovery; stop all page servers and run it again")]
    ConcurrentWrite { key: String },
    #[error("the bucket has no cluster; check the endpoints and the bucket name")]
    NoCluster,
    #[error(
        "the marker is lost, and the other objects name {}; run it again with --cluster-id and the id \
         from the name of the file cluster-<id> in a page server's data directory, or any id if no \
         server has such a file",
        describe_cluster_ids(.0)
    )]
    UnknownClusterId(BTreeSet<ClusterId>),
    #[error(
        "the object store may be an older copy: {0} waits for a confirmation, and its /health has the \
         reason. Put the current store back or, to lose the commits that this one lacks, run it again \
         with --accept-store"
    )]
    UnconfirmedStore(WitnessId),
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

fn describe_cluster_ids(ids: &BTreeSet<ClusterId>) -> String {
    let names: Vec<_> = ids.iter().map(|id| format!("cluster {id}")).collect();
    if names.is_empty() { "no cluster".to_owned() } else { names.join(" and ") }
}
