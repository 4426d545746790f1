//! The keys of this crate's objects.

/// The key of the marker in each store.
pub const CLUSTER_KEY: &str = "cluster";
/// The key of the witness record in the first store.
pub const WITNESS_RECORD_KEY: &str = "witness-record";
/// The statements of nodes that wait for a confirmation.
pub const STATEMENT_PREFIX: &str = "witnesses/";
/// Followed by a process id, which a peer looks up during a handshake.
pub const PROCESS_MARKER_PREFIX: &str = "processes/";
/// Followed by a write sequence number. The object server answers a GET of such a key with `true` if
/// it has that write, and otherwise with `false`.
pub const SEQUENCE_QUERY_PREFIX: &str = "write-sequence-query/";
/// Empty objects that record each acceptance by an operator, and whether it has overruled a veto.
pub(crate) const TOKEN_SALT_PREFIX: &str = "token-salt/";
pub(crate) const SENTINEL_PREFIX: &str = "sentinels/";
pub(crate) const CATALOG_HEAD_KEY: &str = "catalog/head";
/// Has an object for each log that `cluster recover` has salvaged. Its report has named every database that
/// may have lost commits there, so no node vetoes the store for the end of that log.
pub const SALVAGED_LOG_PREFIX: &str = "salvaged-logs/";
