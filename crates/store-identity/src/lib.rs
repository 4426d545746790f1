//! Decides whether an object store is the current one of a cluster.
//!
//! - The *cluster marker* shows which cluster a store belongs to (`cluster`).
//! - A running process notices a store that is replaced by an older copy, because that lacks its
//!   *sentinel* (`store_check`, `sentinel`). The object server makes that check itself.
//! - A starting process uses a store only once it is *confirmed* (`confirmation`): by a running node, by
//!   the sentinel files of the *witnesses* that ran last, or by an operator.
//!
//! `docs/internals/store-identity.md` describes the protocol, and `testing/protocol-model` checks it.

mod cluster;
mod confirmation;
mod error;
mod evidence;
mod identity;
mod keys;
mod marker;
mod migration;
mod monitor;
mod pairing;
mod quorum;
mod record;
mod registry;
mod restore;
mod sentinel;
mod sentinel_file;
mod statement;
mod store_check;
mod token_salt;
mod verdict;

pub use cluster::{
    create_cluster, create_cluster_at_level, rejoin_cluster, verify_cluster, wait_for_cluster,
    wait_for_store,
};
pub use error::VerificationError;
pub use identity::StoreIdentity;
pub use keys::{
    CLUSTER_KEY, PROCESS_MARKER_PREFIX, SALVAGED_LOG_PREFIX, SEQUENCE_QUERY_PREFIX,
    STATEMENT_PREFIX, WITNESS_RECORD_KEY,
};
pub use marker::{ClusterMarker, raise_marker_levels, read_cluster_marker};
pub use migration::migrate_cluster;
pub use record::{ListedWitness, WitnessId, WitnessRecord};
pub use registry::{MAX_USE_TIME_AGE, WitnessRegistry};
pub use restore::restore_markers;
pub use sentinel_file::SentinelFiles;
pub use statement::{confirm_waiting_log_servers, find_waiting_log_server};
pub use store_check::{RESTORE_ADVICE, bind_to_cluster};
pub use token_salt::have_tokens_ended;
pub use verdict::VerdictSummary;
