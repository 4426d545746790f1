//! Messages about the identity of the object store.

use pagestore_types::{ClusterId, ProcessId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitializationResult {
    pub cluster_id: ClusterId,
    /// The bucket had no cluster before this request.
    pub is_created: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreAcceptance {
    pub cluster_id: ClusterId,
    /// The store needed no acceptance.
    pub was_confirmed: bool,
    /// Why the store was not confirmed, if that is known.
    pub reason: Option<String>,
    /// A node has vetoed the store, so its acceptance ends all database tokens and prefix tokens.
    #[serde(default)]
    pub has_veto: bool,
    /// When a controller last ran on the store, to within 5 s. Releases up to 0.3.0 do not record it.
    pub last_use_time: Option<Timestamp>,
    /// The time since `last_use_time`.
    pub age_s: Option<u64>,
    /// Changes whenever a controller becomes unconfirmed.
    pub state_id: ProcessId,
}
