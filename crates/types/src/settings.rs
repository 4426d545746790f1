//! The settings and counters that a manifest carries from one owner to the next.

use serde::{Deserialize, Serialize};

/// What the owner of a database enforces, besides the retention.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    /// Tokens that were issued in a lower generation are revoked.
    pub token_generation: u64,
    pub limits: DatabaseLimits,
}

/// `None` sets no limit for this database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseLimits {
    pub max_size_bytes: Option<u64>,
    pub max_reads_per_s: Option<u64>,
    pub max_ingest_bytes_per_s: Option<u64>,
}

/// Totals since the creation of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounters {
    pub read_count: u64,
    pub ingested_bytes: u64,
}

/// The cluster's values for what a database does not set itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseDefaults {
    pub retention_s: Option<u64>,
    pub limits: DatabaseLimits,
}
