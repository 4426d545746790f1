//! The keys of this crate's objects.

/// The key of the marker in each store.
pub const CLUSTER_KEY: &str = "cluster";
