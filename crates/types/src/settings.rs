//! The settings and counters that a manifest carries from one owner to the next.

use serde::{Deserialize, Deserializer, Serialize};

use crate::{ApiError, DEFAULT_FOLLOWER_COUNT, MAX_FOLLOWER_COUNT};

/// What the owner of a database enforces, besides the retention.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    /// Tokens that were issued in a lower generation are revoked.
    pub token_generation: u64,
    pub limits: DatabaseLimits,
}

/// In the settings of a database, `None` selects the cluster default. Anywhere else it is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseLimits {
    /// The page count times the page size.
    pub max_size_bytes: Option<u64>,
    /// Each page of a request counts as one read.
    pub max_reads_per_s: Option<u64>,
    /// The encoded records of commits.
    pub max_ingest_bytes_per_s: Option<u64>,
    /// How many followers the database has while it has traffic. See [`Self::get_follower_count`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follower_count: Option<u64>,
}

/// The positional encoding of [`DatabaseLimits`] in format levels 2 and 3.
#[derive(Serialize, Deserialize)]
#[serde(remote = "DatabaseLimits")]
pub struct LegacyLimits {
    max_size_bytes: Option<u64>,
    max_reads_per_s: Option<u64>,
    max_ingest_bytes_per_s: Option<u64>,
    #[serde(skip)]
    follower_count: Option<u64>,
}

impl DatabaseLimits {
    pub fn get_follower_count(&self) -> u64 {
        self.follower_count.unwrap_or(DEFAULT_FOLLOWER_COUNT).min(MAX_FOLLOWER_COUNT)
    }

    #[must_use]
    pub fn with_defaults(self, defaults: Self) -> Self {
        Self {
            max_size_bytes: self.max_size_bytes.or(defaults.max_size_bytes),
            max_reads_per_s: self.max_reads_per_s.or(defaults.max_reads_per_s),
            max_ingest_bytes_per_s: self.max_ingest_bytes_per_s.or(defaults.max_ingest_bytes_per_s),
            follower_count: self.follower_count.or(defaults.follower_count),
        }
    }
}

/// Changes to [`DatabaseLimits`]. `None` keeps a limit, and `Some(None)` clears it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LimitsUpdate {
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub max_size_bytes: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub max_reads_per_s: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub max_ingest_bytes_per_s: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub follower_count: Option<Option<u64>>,
}

impl LimitsUpdate {
    /// Refuses a limit of 0, which some would expect to mean no limit and others no access.
    pub fn validate_values(&self) -> Result<(), ApiError> {
        if let Some(count) = self.follower_count.flatten().filter(|it| *it > MAX_FOLLOWER_COUNT) {
            return Err(ApiError::invalid_argument(format!(
                "follower_count {count} must be from 0 to {MAX_FOLLOWER_COUNT}"
            )));
        }
        let values = [
            ("max_size_bytes", self.max_size_bytes),
            ("max_reads_per_s", self.max_reads_per_s),
            ("max_ingest_bytes_per_s", self.max_ingest_bytes_per_s),
        ];
        match values.into_iter().find(|(_, value)| *value == Some(Some(0))) {
            Some((name, _)) => {
                Err(ApiError::invalid_argument(format!("{name} 0 must be at least 1")))
            }
            None => Ok(()),
        }
    }

    pub fn apply_to(&self, limits: &mut DatabaseLimits) {
        limits.follower_count = self.follower_count.unwrap_or(limits.follower_count);
        limits.max_size_bytes = self.max_size_bytes.unwrap_or(limits.max_size_bytes);
        limits.max_reads_per_s = self.max_reads_per_s.unwrap_or(limits.max_reads_per_s);
        limits.max_ingest_bytes_per_s =
            self.max_ingest_bytes_per_s.unwrap_or(limits.max_ingest_bytes_per_s);
    }
}

/// Tells an explicit null from an absent field.
pub fn deserialize_present<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<Option<u64>>, D::Error> {
    Deserialize::deserialize(input).map(Some)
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

/// What a database occupies now, and its [`UsageCounters`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseUsage {
    /// The layer files that count for it, which include retained history, and its unflushed commits.
    pub stored_bytes: u64,
    /// Pages.
    pub read_count: u64,
    /// The encoded records of durable commits.
    pub ingested_bytes: u64,
}

impl DatabaseUsage {
    pub fn new(
        stored_bytes: u64,
        UsageCounters { read_count, ingested_bytes }: UsageCounters,
    ) -> Self {
        Self { stored_bytes, read_count, ingested_bytes }
    }
}

/// The usage of a database without the layers that it has inherited.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnUsage {
    #[serde(flatten)]
    pub usage: DatabaseUsage,
    /// False if that is unknown.
    #[serde(default)]
    pub has_only_own_layers: bool,
}
