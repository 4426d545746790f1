//! Removes the objects of deleted databases.
//!
//! An upload can land after any delay, also when its sender has died, so no number of purges at
//! fixed times is enough. An audit therefore lists the store again and again, and schedules another
//! purge for every deleted database that has an object.
//!
//! Invariant: objects are removed only below a tombstone. A missing manifest is damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use pagestore_manifest::{Ownership, get_layer_prefix, get_manifest_key, purge_objects};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, DatabaseId, ErrorCode};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    budget::{StoreBudget, WorkKind},
    catalog::{Change, ServerRecord},
    fleet::Fleet,
    term::Term,
};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PURGE_COUNT_PER_ROUND: usize = 4096;
const PURGE_CONCURRENCY: usize = 256;
const SERVER_PURGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The second pass removes uploads that were in flight. A shutdown takes at most 30 s.
const SECOND_PURGE_DELAY: Duration = Duration::from_secs(45);

const DATABASE_PREFIX: &str = "databases/";
const AUDIT_INTERVAL: Duration = Duration::from_secs(30);
/// A listing returns 1,000 keys per request.
const AUDIT_KEYS_PER_S: f64 = 4000.0;
/// The audit divides the ids by their first hexadecimal digits into parts of about this many keys.
const MAX_KEY_COUNT_PER_LISTING: usize = 50_000;
/// The first audit of a term assumes this many objects per database.
const ASSUMED_KEY_COUNT_PER_DATABASE: usize = 64;

pub(crate) struct Purger {
    term: Term,
    fleet: Arc<Fleet>,
    budget: Arc<StoreBudget>,
}

impl Purger {
    pub fn new(term: Term, fleet: Arc<Fleet>, budget: Arc<StoreBudget>) -> Arc<Self> {
        Arc::new(Self { term, fleet, budget })
    }

    /// Purges every database in `pending_purges` twice, `SECOND_PURGE_DELAY` apart.
    pub async fn run_purges(self: Arc<Self>) {
        let catalog = &self.term.catalog;
        let mut first_purge_times = BTreeMap::<DatabaseId, Instant>::new();
        let mut round_start_time = Instant::now();
        loop {
            sleep_until(round_start_time + PURGE_INTERVAL).await;
            round_start_time = Instant::now();
            let is_due = |id: &DatabaseId| {
                first_purge_times.get(id).is_none_or(|time| time.elapsed() >= SECOND_PURGE_DELAY)
            };
            let due_ids: Vec<_> = (catalog.get_state().pending_purges.iter().copied())
                .filter(is_due)
                .take(MAX_PURGE_COUNT_PER_ROUND)
                .collect();
            let purge = async |id| (id, self.purge_database(id).await);
            let mut results = stream::iter(due_ids).map(purge).buffer_unordered(PURGE_CONCURRENCY);
            let mut finished_ids = Vec::new();
            while let Some((id, result)) = results.next().await {
                if let Err(error) = result {
                    tracing::warn!(%id, %error, "cannot purge a deleted database");
                    // Without a tombstone no retry can succeed. The audit reports what remains.
                    finished_ids.extend((error.code == ErrorCode::DataCorrupt).then_some(id));
                } else if first_purge_times.remove(&id).is_some() {
                    finished_ids.push(id);
                } else {
                    first_purge_times.insert(id, Instant::now());
                }
            }
            if !finished_ids.is_empty() {
                let finish = catalog.transact(|transaction| {
                    finished_ids.iter().for_each(|&id| transaction.push(Change::FinishPurge(id)));
                    Ok(())
                });
                // After a refusal the purges remain pending and are repeated.
                _ = finish.await;
            }
        }
    }

    /// A purge lists every endpoint of the store, so it is spread over the servers if they can.
    async fn purge_database(&self, id: DatabaseId) -> Result<(), ApiError> {
        self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
        self.term.reach_failpoint("delete.before_purge", id).await?;
        if let Some(server) = self.select_purging_server(id) {
            let purge = self.fleet.call_server(&server, id, ServerRequest::Purge);
            if let Ok(Ok(())) = timeout(SERVER_PURGE_TIMEOUT, purge).await {
                return Ok(());
            }
        }
        self.check_tombstone(id).await?;
        purge_objects(&self.term.bucket, id, &Default::default()).await?;
        Ok(())
    }

    fn select_purging_server(&self, id: DatabaseId) -> Option<ServerRecord> {
        let state = self.term.catalog.get_state();
        let index = id.0.checked_rem(state.servers.len() as u128)? as usize;
        let server = state.servers.values().nth(index).filter(|server| server.is_schedulable())?;
        self.fleet.get_view().get_condition(&server.id).is_ready.then(|| server.clone())
    }

    async fn check_tombstone(&self, id: DatabaseId) -> Result<(), ApiError> {
        match self.term.read_manifest(id).await?.ownership {
            Ownership::Deleted => Ok(()),
            _ => Err(ApiError::data_corrupt(format!(
                "the catalog has no database {id}, but object {} is not a tombstone",
                get_manifest_key(id)
            ))),
        }
    }

    pub async fn run_audits(self: Arc<Self>) {
        let mut previous_key_count = 0;
        loop {
            sleep(AUDIT_INTERVAL).await;
            let database_count = self.term.catalog.get_state().databases.len();
            let expected_key_count = std::mem::take(&mut previous_key_count)
                .max(database_count * ASSUMED_KEY_COUNT_PER_DATABASE);
            for prefix in list_audit_prefixes(expected_key_count) {
                let key_count = self.audit_prefix(&prefix).await.unwrap_or_else(|error| {
                    tracing::warn!(prefix, %error, "cannot look for objects of deleted databases");
                    MAX_KEY_COUNT_PER_LISTING / 16
                });
                previous_key_count += key_count;
                sleep(Duration::from_secs_f64(key_count as f64 / AUDIT_KEYS_PER_S)).await;
            }
        }
    }

    /// Schedules a purge for each deleted database with an object. Returns the number of keys.
    async fn audit_prefix(&self, prefix: &str) -> Result<usize, ApiError> {
        let catalog = &self.term.catalog;
        let objects = self.term.bucket.list(prefix).await?;
        // A database is in the catalog before it has an object.
        let state = catalog.get_state();
        let unknown_ids: BTreeSet<DatabaseId> = (objects.iter())
            .filter_map(|object| {
                let id =
                    object.key.strip_prefix(DATABASE_PREFIX)?.split('/').next()?.parse().ok()?;
                let is_known =
                    state.databases.contains_key(&id) || state.pending_purges.contains(&id);
                (!is_known && object.key.starts_with(&get_layer_prefix(id))).then_some(id)
            })
            .collect();
        drop(state);
        for id in unknown_ids {
            if let Err(error) = self.check_tombstone(id).await {
                if error.code != ErrorCode::DataCorrupt {
                    return Err(error);
                }
                tracing::error!(%id, %error, "keeping the objects of a database that the catalog lacks");
                continue;
            }
            let schedule_purge = catalog.transact(|transaction| {
                transaction.push(Change::RemoveDatabase(id));
                Ok(())
            });
            schedule_purge.await?;
        }
        Ok(objects.len())
    }
}

/// Returns prefixes that together cover every database.
fn list_audit_prefixes(expected_key_count: usize) -> Vec<String> {
    let mut prefixes = vec![DATABASE_PREFIX.to_owned()];
    while expected_key_count / prefixes.len() > MAX_KEY_COUNT_PER_LISTING {
        let split_prefix = |prefix| (0..16).map(move |digit| format!("{prefix}{digit:x}"));
        prefixes = prefixes.iter().flat_map(split_prefix).collect();
    }
    prefixes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_one_audit_prefix_covers_each_database() {
        for (key_count, expected_prefix_count) in [(0, 1), (100_000, 16), (10_000_000, 256)] {
            let prefixes = list_audit_prefixes(key_count);
            assert_eq!(prefixes.len(), expected_prefix_count);
            for id in [0, 0xab << 120, u128::MAX].map(DatabaseId) {
                let key = get_layer_prefix(id);
                assert_eq!(prefixes.iter().filter(|prefix| key.starts_with(*prefix)).count(), 1);
            }
        }
    }
}
