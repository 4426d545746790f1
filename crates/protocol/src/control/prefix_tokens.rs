//! The administration of tokens for all databases whose names have a prefix.

use pagestore_types::{DatabaseName, Secret, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Access;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum PrefixTokenRequest {
    /// -> [`IssuedPrefixToken`]. A repeated `id` returns the same token.
    Issue { id: u64, prefix: DatabaseName, rights: PrefixRights, ttl_s: u64 },
    /// -> `Vec<`[`PrefixTokenInfo`]`>`, without the expired ones.
    List,
    /// -> [`PrefixTokenInfo`]. The controller refuses the token from now on. The caller then revokes the
    /// tokens of its databases, and sends `Remove`. A repeated idempotency key gets null after that.
    Revoke { id: u64 },
    /// -> `()`.
    Remove { id: u64 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PrefixRights {
    pub access: Option<Access>,
    pub can_create: bool,
    /// Allows database tokens with at most `access`, which expire no later than the prefix token.
    pub can_issue: bool,
}

/// The catalog stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixTokenInfo {
    pub id: u64,
    pub prefix: DatabaseName,
    pub rights: PrefixRights,
    pub expires_at: Timestamp,
    /// A revocation has begun, and has not finished. A listing also sets it once the signing key is removed,
    /// because the database tokens that were obtained under a later key are still valid.
    pub is_revoking: bool,
    /// The keys that may have signed the token. Release 0.4.0 stores none, so the next leader stores all of its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signing_key_ids: Vec<u32>,
}

impl PrefixTokenInfo {
    pub fn covers_name(&self, name: &DatabaseName) -> bool {
        name.as_str().starts_with(self.prefix.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedPrefixToken {
    pub token: Secret,
    pub info: PrefixTokenInfo,
}
