//! The pages of the database list.
//!
//! A rename can take a database past the cursor of a listing. So a client that needs every database
//! once names a *snapshot*, and gets all pages from the catalog of its first request.

use std::{collections::VecDeque, sync::Arc};

use pagestore_protocol::control::DatabaseList;
use pagestore_types::{ApiError, DatabaseName};
use parking_lot::Mutex;

use crate::{catalog::CatalogState, databases::describe_database, leader::Leader};

const DEFAULT_LIST_LIMIT: usize = 1000;
const MAX_LIST_LIMIT: usize = 1000;
/// Snapshots share what has not changed. Only abandoned listings leave one behind.
const MAX_SNAPSHOT_COUNT: usize = 64;

/// The catalogs of unfinished listings by their ids, the least recently used first.
#[derive(Default)]
pub(crate) struct ListingSnapshots(Mutex<VecDeque<(u64, Arc<CatalogState>)>>);

impl ListingSnapshots {
    fn take_snapshot(&self, id: u64) -> Option<Arc<CatalogState>> {
        let mut snapshots = self.0.lock();
        let index = snapshots.iter().position(|(other_id, _)| *other_id == id)?;
        snapshots.remove(index).map(|(_, state)| state)
    }

    fn store_snapshot(&self, id: u64, state: Arc<CatalogState>) {
        let mut snapshots = self.0.lock();
        snapshots.push_back((id, state));
        if snapshots.len() > MAX_SNAPSHOT_COUNT {
            snapshots.pop_front();
        }
    }
}

impl Leader {
    pub fn list_databases(
        &self,
        mut cursor: Option<DatabaseName>,
        limit: Option<usize>,
        include_importing: bool,
        snapshot_id: Option<u64>,
    ) -> Result<DatabaseList, ApiError> {
        let limit = limit.unwrap_or(DEFAULT_LIST_LIMIT);
        if !(1..=MAX_LIST_LIMIT).contains(&limit) {
            let message = format!("limit {limit} must be from 1 to {MAX_LIST_LIMIT}");
            return Err(ApiError::invalid_argument(message));
        }
        let snapshot = snapshot_id.and_then(|id| self.listing_snapshots.take_snapshot(id));
        let is_restarted = snapshot_id.is_some() && snapshot.is_none() && cursor.take().is_some();
        let state = snapshot.unwrap_or_else(|| self.catalog.get_state());
        let mut records = state
            .iter_databases_after(cursor)
            .filter(|record| record.is_created() && (include_importing || !record.is_importing));
        let databases: Vec<_> =
            records.by_ref().take(limit).map(|record| describe_database(&state, record)).collect();
        let next_cursor = records.next().and(databases.last()).map(|last| last.name.clone());
        if let Some(id) = snapshot_id.filter(|_| next_cursor.is_some()) {
            self.listing_snapshots.store_snapshot(id, state.clone());
        }
        Ok(DatabaseList { databases, next_cursor, is_restarted })
    }
}
