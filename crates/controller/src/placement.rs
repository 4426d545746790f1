//! Chooses the server for a new or displaced database.

use std::{cmp::Reverse, collections::BinaryHeap};

use pagestore_types::{ApiError, ServerId};

use crate::{catalog::CatalogState, fleet::FleetView};

/// A server gets the branches of its databases until it has this many more databases than another.
const MAX_EXCESS_DATABASE_COUNT: usize = 32;

/// The catalog together with the health of its servers.
#[derive(Clone, Copy)]
pub(crate) struct Placement<'a> {
    pub state: &'a CatalogState,
    pub view: &'a FleetView,
}

impl<'a> Placement<'a> {
    /// Returns whether the server may be given databases, and has shown that it can serve them.
    pub fn is_destination(self, id: &ServerId) -> bool {
        self.view.get_condition(id).is_ready && self.state.is_schedulable(id)
    }

    /// Returns whether the server is a destination, or will be one once it has been observed.
    pub fn is_possible_destination(self, id: &ServerId) -> bool {
        !self.view.get_condition(id).has_fault && self.state.is_schedulable(id)
    }

    /// Returns the stable destinations, or all destinations if none is stable.
    pub fn list_destinations(self) -> Vec<&'a ServerId> {
        let destinations = self.state.servers.keys().filter(|id| self.is_destination(id));
        let (unstable, stable): (Vec<_>, Vec<_>) =
            destinations.partition(|id| self.view.get_condition(id).is_unstable);
        if stable.is_empty() { unstable } else { stable }
    }

    /// Returns the number of databases that are on the server, moving to it or due to return.
    pub fn count_expected(self, id: &ServerId) -> usize {
        self.state.count_assigned(id) + self.state.displaced.count(id)
    }

    /// Returns whether the server has far more databases than the one that would get a new database.
    pub fn exceeds_share(self, id: &ServerId) -> bool {
        self.place_new_database().is_ok_and(|other_id| {
            self.count_expected(id) >= self.count_expected(&other_id) + MAX_EXCESS_DATABASE_COUNT
        })
    }

    /// Returns the number of databases that are due to return to the server, and not withheld from it.
    pub fn count_returning(self, id: &ServerId) -> usize {
        let withheld_ids = self.view.get_condition(id).withheld_ids.iter();
        let records = withheld_ids.filter_map(|id| self.state.databases.get(id));
        self.state.displaced.count(id)
            - records.filter(|it| it.home_server.as_ref() == Some(id)).count()
    }

    /// Returns whether the server has a database that it will lose when a stopped server restarts.
    pub fn has_temporary_database(self, id: &ServerId) -> bool {
        let Self { state, .. } = self;
        let stopped = state.servers.values().filter(|it| !it.is_drained && !it.is_schedulable());
        let mut displaced_ids = stopped.flat_map(|server| state.displaced.iter(&server.id));
        displaced_ids.any(|database_id| state.databases[&database_id].server == *id)
    }

    /// Returns the destination with the fewest databases, other than `excluded_id`.
    pub fn find_other_destination(self, excluded_id: &ServerId) -> Option<&'a ServerId> {
        let others = self.list_destinations().into_iter().filter(|id| *id != excluded_id);
        others.min_by_key(|id| self.count_expected(id))
    }

    /// Returns the schedulable server with the fewest databases. One with a fault is chosen only if
    /// there is no other, since a new database has no service to lose.
    pub fn place_new_database(self) -> Result<ServerId, ApiError> {
        let servers = self.state.servers.values().filter(|server| server.is_schedulable());
        let best_id = servers.map(|server| &server.id).min_by_key(|id| {
            let condition = self.view.get_condition(id);
            (
                condition.has_fault,
                condition.is_unstable,
                condition.is_saturated,
                self.count_expected(id),
            )
        });
        best_id.cloned().ok_or_else(create_no_server_error)
    }
}

/// Distributes databases so that each goes to the server that then has the fewest.
pub(crate) struct DestinationHeap<'a>(BinaryHeap<Reverse<(usize, &'a ServerId)>>);

impl<'a> DestinationHeap<'a> {
    /// Returns `None` if `ids` is empty.
    pub fn new(placement: Placement, ids: impl Iterator<Item = &'a ServerId>) -> Option<Self> {
        let heap: BinaryHeap<_> =
            ids.map(|id| Reverse((placement.count_expected(id), id))).collect();
        (!heap.is_empty()).then_some(Self(heap))
    }

    pub fn assign_database(&mut self) -> ServerId {
        let mut emptiest = self.0.peek_mut().expect("the heap is not empty");
        let Reverse((database_count, id)) = &mut *emptiest;
        *database_count += 1;
        id.clone()
    }
}

pub(crate) fn create_no_server_error() -> ApiError {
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
