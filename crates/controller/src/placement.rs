//! Chooses the server for a new or displaced database.

use pagestore_types::{ApiError, ServerId};

use crate::{catalog::CatalogState, leader::Leader};

impl Leader {
    /// Returns the schedulable server with the fewest databases.
    pub fn place_new_database(&self, state: &CatalogState) -> Result<ServerId, ApiError> {
        self.find_best_server(state, |id| state.count_assigned(id))
            .ok_or_else(create_no_server_error)
    }

    /// Returns the first schedulable server of `preferred`; or else another schedulable one; or
    /// else the first of `preferred` that is at least alive.
    ///
    /// Among the others, the one with the fewest incoming moves wins, so that a failover uses the
    /// attach capacity of all survivors.
    pub fn choose_server(
        &self,
        state: &CatalogState,
        preferred: &[&ServerId],
    ) -> Result<ServerId, ApiError> {
        let find_preferred = |is_usable: &dyn Fn(&ServerId) -> bool| {
            preferred.iter().copied().find(|id| is_usable(id)).cloned()
        };
        let get_cost = |id: &ServerId| (state.incoming.count(id), state.hosted.count(id));
        find_preferred(&|id| state.is_schedulable(id))
            .or_else(|| self.find_best_server(state, get_cost))
            .or_else(|| find_preferred(&|id| state.get_live_server(id).is_some()))
            .ok_or_else(create_no_server_error)
    }

    /// A server whose heartbeats are overdue is chosen only if there is no other.
    fn find_best_server<C: Ord>(
        &self,
        state: &CatalogState,
        get_cost: impl Fn(&ServerId) -> C,
    ) -> Option<ServerId> {
        let health = self.health.lock();
        let servers = state.servers.values().filter(|server| server.is_schedulable());
        let ids = servers.map(|server| &server.id);
        ids.min_by_key(|id| (health.is_suspect(id), get_cost(id))).cloned()
    }
}

fn create_no_server_error() -> ApiError {
    ApiError::unavailable("no server is active")
}

/// Checks a server that a request names as the destination of a database.
pub(crate) fn check_requested_server(state: &CatalogState, id: &ServerId) -> Result<(), ApiError> {
    let server = state.get_server(id)?;
    if server.is_drained {
        Err(ApiError::invalid_argument(format!("server {id} is drained; activate it first")))
    } else if server.is_schedulable() {
        Ok(())
    } else {
        Err(ApiError::unavailable(format!("server {id} is stopping or down")))
    }
}
