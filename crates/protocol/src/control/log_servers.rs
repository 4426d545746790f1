//! The control messages about log servers and ensembles.

use pagestore_types::{EnsembleMembers, Incarnation, LogId};
use serde::{Deserialize, Serialize};

/// Asks which log servers should replicate a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnsembleRequest {
    pub log_id: LogId,
    /// The members that the stored header names. `None` if the segments go to object storage.
    pub current: Option<EnsembleMembers>,
    /// The log servers that have recently failed the owner's requests or lagged behind.
    pub suspected: Vec<Incarnation>,
}
