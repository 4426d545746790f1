//! The part of a manifest that names the owner of a database, and the logs that continue its layers.

use std::collections::BTreeSet;

use pagestore_types::{Generation, LogId, ServerAddress, envelope::FormatLevel};
use serde::{Deserialize, Serialize};

/// Who may append to a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ownership {
    /// Commits above the flushed LSN may exist in this log, and in the inherited ones.
    Owned { server: ServerAddress, log_id: LogId },
    /// Everything is flushed. `successor` attaches on its first request, without the controller.
    Released { successor: Option<ServerAddress> },
    /// A tombstone. No server attaches the database again.
    Deleted,
}

impl Ownership {
    /// Returns the server that serves the database, or will on its next request.
    pub fn get_server(&self) -> Option<&ServerAddress> {
        match self {
            Self::Owned { server, .. } => Some(server),
            Self::Released { successor } => successor.as_ref(),
            Self::Deleted => None,
        }
    }
}

/// The entries of one generation of a database, and the log that has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStream {
    pub generation: Generation,
    pub log_id: LogId,
}

/// The fields that change when a database gets or loses an owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnerState {
    /// Increases with every attach.
    pub generation: Generation,
    pub ownership: Ownership,
    /// The earlier generations whose entries may not be flushed, in ascending order. Anyone may seal their
    /// logs, except the owner's own. It is empty unless the database is owned.
    pub inherited_logs: Vec<LogStream>,
    /// Whether a follower of an ended attachment may have had a lease when the ownership last changed.
    pub may_have_followers: bool,
    /// The logs of the owners that were replaced without a release, and may still serve reads under their
    /// lease. Each is sealed, or is one of `inherited_logs`. It is empty below format level 5.
    pub former_owners: BTreeSet<LogId>,
}

impl OwnerState {
    /// Returns a state without inherited logs, in which no former owner or follower serves reads.
    pub fn new(generation: Generation, ownership: Ownership) -> Self {
        Self {
            generation,
            ownership,
            inherited_logs: Vec::new(),
            may_have_followers: false,
            former_owners: BTreeSet::new(),
        }
    }

    /// Records that the owner with `log_id` is replaced without having confirmed the end of its attachment.
    pub fn add_former_owner(&mut self, log_id: LogId, format_level: FormatLevel) {
        if format_level >= FormatLevel::V5 {
            self.former_owners.insert(log_id);
        }
    }

    /// Returns whether the attachment of `generation` still owns the database.
    pub fn is_owned_in(&self, generation: Generation) -> bool {
        self.generation == generation && matches!(self.ownership, Ownership::Owned { .. })
    }

    /// Returns the streams that continue the layers: the inherited ones, and then that of the owner.
    pub fn list_log_streams(&self) -> Vec<LogStream> {
        let Ownership::Owned { log_id, .. } = self.ownership else { return Vec::new() };
        [&self.inherited_logs[..], &[LogStream { generation: self.generation, log_id }]].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ownership_requires_an_owner_and_the_same_generation() {
        let generation = Generation::ZERO;
        let mut owner = OwnerState::new(generation, Ownership::Released { successor: None });
        assert!(!owner.is_owned_in(generation));
        let server = ServerAddress { id: "server".parse().unwrap(), address: "host:1".into() };
        owner.ownership = Ownership::Owned { server, log_id: LogId(1) };
        assert!(owner.is_owned_in(generation));
        owner.generation = generation.next();
        assert!(!owner.is_owned_in(generation));
    }
}
