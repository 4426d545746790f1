//! The part of a manifest that administrative calls set.

use pagestore_types::{DatabaseLimits, DatabaseSettings, Lsn};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ManifestSettings {
    pub retention_s: Option<u64>,
    /// Rises with every call that sets `retention_s`.
    pub retention_version: u64,
    /// Rises before each rename, so that the owner can tell a client that a cached name is outdated.
    pub name_version: u64,
    /// Tokens that were issued in a lower generation are revoked.
    pub token_generation: u64,
    pub limits: DatabaseLimits,
    pub growth_allowance: Option<Box<GrowthAllowance>>,
    /// This empty import has started with the settings of its backup, so the restore takes every
    /// difference for the result of a call.
    pub is_restored: bool,
}

impl ManifestSettings {
    /// Returns the settings that the owner and its followers check for each request.
    pub fn get_enforced(&self) -> DatabaseSettings {
        DatabaseSettings { token_generation: self.token_generation, limits: self.limits }
    }

    pub fn set_enforced(&mut self, settings: DatabaseSettings) {
        (self.token_generation, self.limits) = (settings.token_generation, settings.limits);
    }
}

/// Lets one commit grow a database beyond `max_size_bytes`, and bounds all later such commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrowthAllowance {
    pub previous_lsn: Lsn,
    pub page_count: u64,
    /// It never rises while the limit is `max_size_bytes`.
    pub max_page_count: u64,
    pub max_size_bytes: u64,
}
