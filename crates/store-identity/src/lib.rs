//! Decides whether an object store is the current one of a cluster.

mod cluster;
mod confirmation;
mod error;
mod evidence;
mod identity;
mod keys;
mod marker;
mod migration;
mod pairing;
mod refusal;
mod restore;
mod sentinel;
mod sentinel_file;
mod store_check;

pub use cluster::{
    create_cluster, create_cluster_at_level, rejoin_cluster, verify_cluster, wait_for_cluster,
    wait_for_store,
};
pub use error::VerificationError;
pub use identity::{StoreIdentity, bind_to_cluster};
pub use keys::CLUSTER_KEY;
pub use marker::{ClusterMarker, raise_marker_levels, read_cluster_marker};
pub use migration::migrate_cluster;
pub use restore::restore_markers;
pub use sentinel_file::{RESTORE_ADVICE, read_host_name};
