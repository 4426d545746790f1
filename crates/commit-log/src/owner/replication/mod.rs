//! Where an owner's segments become durable: in object storage, or on two of three log servers.
//!
//! ```text
//! placement ── desired destination ─► checkpointer ── commands ─► replicator ─► store writer
//!     ▲                                (header CAS)                    └──────► member writers
//!     └──────────────── member health ◄── links of the replicator and the confirmer
//! ```

mod health;
mod link;
mod member_writer;
mod placement;
mod replicator;
mod store_writer;
mod sync_latency;
mod tail;

use std::sync::Arc;

use pagestore_log_protocol::EnsembleSource;
use pagestore_protocol::SharedSecret;
use pagestore_types::{ENSEMBLE_SIZE, EnsembleMembers, LogMember, QUORUM_SIZE};

pub(super) use self::{
    health::MemberHealth,
    link::{LinkEvent, LinkSet, MemberLink},
    placement::run_placement,
    replicator::{Replicator, ReplicatorCommand},
    tail::BYTES_PER_SEGMENT,
};
use crate::LogHeader;

/// What a log needs in order to use log servers.
#[derive(Clone)]
pub struct ReplicationServices {
    pub ensembles: Arc<dyn EnsembleSource>,
    /// The admin token.
    pub token: SharedSecret,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Destination {
    #[default]
    Store,
    Ensemble(Arc<EnsembleMembers>),
}

impl Destination {
    pub fn from_members(members: Option<EnsembleMembers>) -> Self {
        members.map_or(Self::Store, |members| Self::Ensemble(Arc::new(members)))
    }

    pub fn from_header(header: &LogHeader) -> Self {
        Self::from_members(header.ensemble.clone().map(|ensemble| ensemble.members))
    }

    pub fn get_members(&self) -> Option<&EnsembleMembers> {
        match self {
            Self::Store => None,
            Self::Ensemble(members) => Some(members),
        }
    }
}

/// The destinations that the stored header may name. A sealer fences only one of them, so an
/// acknowledgement or a confirmation needs all.
#[derive(Clone, Debug, Default)]
pub(super) struct RequiredDestinations {
    pub current: Destination,
    /// Set before a CAS that names it is sent, and until that CAS is known to have landed.
    pub next: Option<Destination>,
}

impl RequiredDestinations {
    pub fn iter(&self) -> impl Iterator<Item = &Destination> + Clone {
        std::iter::once(&self.current).chain(&self.next)
    }

    pub fn has_store(&self) -> bool {
        self.iter().any(|destination| *destination == Destination::Store)
    }
}

/// Returns the highest value that a quorum of `members` has reached.
pub(super) fn compute_quorum_value<T: Copy + Ord>(
    members: &EnsembleMembers,
    get_value: impl Fn(&LogMember) -> T,
) -> T {
    let mut values = members.each_ref().map(get_value);
    values.sort_unstable();
    values[ENSEMBLE_SIZE - QUORUM_SIZE]
}
