//! The log servers that replicate one commit log.

use serde::{Deserialize, Serialize};

use crate::{DiskId, Incarnation, ServerId};

/// The number of log servers that receive each segment.
pub const ENSEMBLE_SIZE: usize = 3;
/// The number of members that must sync a segment, or confirm that a log is not fenced.
pub const QUORUM_SIZE: usize = 2;

/// One log server process. After a restart, the same log server is a different member.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogMember {
    pub id: ServerId,
    /// The `host:port` at which other nodes reach it.
    pub address: String,
    pub disk_id: DiskId,
    pub incarnation: Incarnation,
}

pub type EnsembleMembers = [LogMember; ENSEMBLE_SIZE];

/// The members that a log header names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ensemble {
    /// Increases with every change of the members.
    pub epoch: u64,
    pub members: EnsembleMembers,
}
