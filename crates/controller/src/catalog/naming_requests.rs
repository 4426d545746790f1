//! The most recent branches, undeletes and renames, so that a repeated request is recognized whatever
//! has happened to its database or its name since.

use imbl::{OrdMap, Vector};
use pagestore_types::{DatabaseId, DatabaseName};
use serde::{Deserialize, Serialize};

/// Two chunks of a snapshot.
const MAX_REQUEST_COUNT: usize = 16_384;
const IMPORT_KEY_PREFIX: &str = "request ";

/// A request that binds `name` to a database.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct NamingRequest {
    pub request_id: u64,
    pub name: DatabaseName,
}

impl NamingRequest {
    /// Returns the `import_key` of the database that the request creates.
    pub fn to_import_key(&self) -> String {
        format!("{IMPORT_KEY_PREFIX}{:016x}", self.request_id)
    }

    pub fn from_import_key(key: &str, name: DatabaseName) -> Option<Self> {
        let request_id = u64::from_str_radix(key.strip_prefix(IMPORT_KEY_PREFIX)?, 16).ok()?;
        Some(Self { request_id, name })
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct NamingRequests {
    ids: OrdMap<NamingRequest, DatabaseId>,
    /// The keys of `ids`, oldest first.
    order: Vector<NamingRequest>,
}

impl NamingRequests {
    pub(super) fn insert_request(&mut self, request: NamingRequest, id: DatabaseId) {
        if self.ids.insert(request.clone(), id).is_none() {
            self.order.push_back(request);
        }
        if self.order.len() > MAX_REQUEST_COUNT
            && let Some(oldest) = self.order.pop_front()
        {
            self.ids.remove(&oldest);
        }
    }

    /// Returns the database to which `request` has bound its name.
    pub fn get_database_id(&self, request: &NamingRequest) -> Option<DatabaseId> {
        self.ids.get(request).copied()
    }

    /// Yields the oldest first.
    pub(super) fn iter_requests(&self) -> impl Iterator<Item = (NamingRequest, DatabaseId)> {
        self.order.iter().map(|request| (request.clone(), self.ids[request]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::{CatalogState, Change};

    #[test]
    fn a_snapshot_has_the_latest_requests() {
        let create_request =
            |index| NamingRequest { request_id: index as u64, name: "orders".parse().unwrap() };
        let mut state = CatalogState::default();
        for index in 0..=MAX_REQUEST_COUNT {
            state.apply(Change::PutNamingRequest(create_request(index), DatabaseId(index as u128)));
        }
        let mut restored = CatalogState::default();
        state.iter_snapshot().for_each(|change| restored.apply(change));
        let ids =
            [0, 1].map(|index| restored.naming_requests.get_database_id(&create_request(index)));
        assert_eq!(ids, [None, Some(DatabaseId(1))]);
    }
}
