//! The servers on which owners may start followers.
//!
//! Owners and the controller both apply [`select_followers`] to this list. The controller thus knows
//! where a database's follower is, without any state or message per database.

use std::hash::{DefaultHasher, Hash, Hasher};

use pagestore_types::{DatabaseId, FollowerCandidate, ServerId, select_followers};

use super::view::FleetView;
use crate::catalog::{CatalogState, ServerRecord};

pub(crate) struct FollowerCandidates(pub Vec<FollowerCandidate>);

fn iter_candidates<'a>(
    state: &'a CatalogState,
    view: &FleetView,
) -> impl Iterator<Item = &'a ServerRecord> {
    state.servers.values().filter(|server| {
        let condition = view.get_condition(&server.id);
        server.is_schedulable() && !condition.has_fault && !condition.is_degraded
    })
}

impl FollowerCandidates {
    pub fn new(state: &CatalogState, view: &FleetView) -> Self {
        let describe_server = |server: &ServerRecord| FollowerCandidate {
            server: pagestore_types::ServerAddress {
                id: server.id.clone(),
                address: server.address.clone(),
            },
            log_id: server.log_id,
            zone: state.server_zones.get(&server.id).cloned(),
        };
        Self(iter_candidates(state, view).map(describe_server).collect())
    }

    /// Returns a number that changes with the list, so that a heartbeat's reply need not carry that.
    pub fn compute_checksum(state: &CatalogState, view: &FleetView) -> u64 {
        let mut hasher = DefaultHasher::new();
        for server in iter_candidates(state, view) {
            (server.log_id, state.server_zones.get(&server.id)).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// Returns the server that has the first follower of a database of `owner`, if that has any.
    pub fn find_follower<'a>(
        &'a self,
        state: &'a CatalogState,
        database_id: DatabaseId,
        owner: &ServerId,
    ) -> Option<&'a ServerId> {
        let followers =
            select_followers(database_id, (owner, state.server_zones.get(owner)), &self.0, 1);
        followers.first().map(|follower| &follower.server.id)
    }
}
