//! The pages of the database list.
//!
//! A rename can take a database past the cursor of a listing. So a client that needs every database
//! once names a *snapshot*, and gets all pages from the catalog of its first request.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_protocol::control::DatabaseList;
use pagestore_types::{ApiError, DatabaseName};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{catalog::CatalogState, databases::describe_database, leader::Leader};

const DEFAULT_LIST_LIMIT: usize = 1000;
const MAX_LIST_LIMIT: usize = 1000;
/// Snapshots share what has not changed. Further listings of several pages wait for their turn.
const MAX_SNAPSHOT_COUNT: usize = 64;
/// A snapshot that is unused for this long may be replaced.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The catalogs of unfinished listings by their ids, each with the time of its last use.
#[derive(Default)]
pub(crate) struct ListingSnapshots(Mutex<BTreeMap<u64, (Arc<CatalogState>, Instant)>>);

impl ListingSnapshots {
    fn get_snapshot(&self, id: u64) -> Option<Arc<CatalogState>> {
        self.0.lock().get(&id).map(|(state, _)| state.clone())
    }

    fn store_snapshot(&self, id: u64, state: Arc<CatalogState>) -> Result<(), ApiError> {
        let mut snapshots = self.0.lock();
        if !snapshots.contains_key(&id) && snapshots.len() >= MAX_SNAPSHOT_COUNT {
            snapshots.retain(|_, (_, use_time)| use_time.elapsed() < SNAPSHOT_IDLE_TIMEOUT);
            if snapshots.len() >= MAX_SNAPSHOT_COUNT {
                let message = format!("{MAX_SNAPSHOT_COUNT} listings are in progress");
                return Err(ApiError::throttled(message));
            }
        }
        snapshots.insert(id, (state, Instant::now()));
        Ok(())
    }
}

pub(crate) fn check_list_limit(limit: Option<usize>) -> Result<usize, ApiError> {
    match limit.unwrap_or(DEFAULT_LIST_LIMIT) {
        limit @ 1..=MAX_LIST_LIMIT => Ok(limit),
        limit => Err(ApiError::invalid_argument(format!(
            "limit {limit} must be from 1 to {MAX_LIST_LIMIT}"
        ))),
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
        let limit = check_list_limit(limit)?;
        let snapshot = snapshot_id.and_then(|id| self.listing_snapshots.get_snapshot(id));
        let is_restarted = snapshot_id.is_some() && snapshot.is_none() && cursor.take().is_some();
        let state = snapshot.unwrap_or_else(|| self.catalog.get_state());
        let mut records = state
            .iter_databases_after(cursor)
            .filter(|record| record.is_created() && (include_importing || !record.is_importing));
        let databases: Vec<_> =
            records.by_ref().take(limit).map(|record| describe_database(&state, record)).collect();
        let next_cursor = records.next().and(databases.last()).map(|last| last.name.clone());
        match snapshot_id {
            Some(id) if next_cursor.is_some() => {
                self.listing_snapshots.store_snapshot(id, state.clone())?;
            }
            Some(id) => _ = self.listing_snapshots.0.lock().remove(&id),
            None => {}
        }
        Ok(DatabaseList { databases, next_cursor, is_restarted })
    }
}
