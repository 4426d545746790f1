//! Removes the objects of deleted databases.
//!
//! An upload can land after any delay, also when its sender has died, so no number of purges at
//! fixed times is enough. An audit therefore lists the store again and again, and schedules another
//! purge for every deleted database that has an object. It also removes replaced manifest copies.
//!
//! Invariants:
//! - Objects are removed only below a tombstone that cannot be recovered, and only if no branch lists
//!   them. A missing manifest is damage.
//! - A purge stays pending until it has succeeded twice. After damage, that record is also the proof from
//!   which a recovery rebuilds the tombstone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use pagestore_manifest::{Manifest, get_layer_prefix, list_inherited_layers, list_purged_origins};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, DatabaseId, ErrorCode};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::manifest_copies::{remove_replaced_copies, store_missing_copies};
use crate::{
    budget::{StoreBudget, WorkKind},
    catalog::{Change, ServerRecord},
    fleet::Fleet,
    term::{Term, ensure_purged},
};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PURGE_COUNT_PER_ROUND: usize = 4096;
const PURGE_CONCURRENCY: usize = 256;
const REFERENCE_SEARCH_CONCURRENCY: usize = 16;
const SERVER_PURGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The second pass removes uploads that were in flight. A shutdown takes at most 30 s, and an erasure 45 s.
const SECOND_PURGE_DELAY: Duration = Duration::from_secs(40);
/// A purge that has found damage succeeds only after a repair.
const DAMAGE_RETRY_DELAY: Duration = Duration::from_secs(30);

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

    /// Schedules the purge of each deleted database whose grace period has ended.
    pub async fn run_expirations(self: Arc<Self>) {
        let catalog = &self.term.catalog;
        loop {
            sleep(PURGE_INTERVAL).await;
            let now = self.term.environment.get_cluster_time().earliest;
            if catalog.get_state().deleted.iter_expired_ids(now).next().is_none() {
                continue;
            }
            let expiration = catalog.transact(|transaction| {
                let undeleting_ids: BTreeSet<_> = transaction.iter_undeleting_ids().collect();
                let ids = transaction
                    .deleted
                    .iter_expired_ids(now)
                    .filter(|id| !undeleting_ids.contains(id));
                for id in Vec::from_iter(ids.take(MAX_PURGE_COUNT_PER_ROUND)) {
                    transaction.push(Change::RemoveDatabase(id));
                }
                Ok(())
            });
            // After a refusal the next round finds the same databases.
            _ = expiration.await;
        }
    }

    /// Removes the layers of purged databases once their descendants have dropped them.
    pub async fn run_reference_searches(self: Arc<Self>) {
        loop {
            sleep(PURGE_INTERVAL).await;
            let (mut tombstones, descendant_ids) =
                self.term.shared_layers.lock().start_due_searches();
            // One pass over the known holders usually shows that all their ancestors' layers are needed.
            let layer_ids = list_inherited_layers(&self.term.bucket, descendant_ids).await;
            tombstones.retain(|tombstone| {
                let id = tombstone.database_id;
                layer_ids.get(&id).map_or(0, BTreeSet::len)
                    < self.term.shared_layers.lock().count_layers(id)
            });
            let search = async |tombstone: Arc<Manifest>| {
                let id = tombstone.database_id;
                self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
                if let Err(error) = self.term.purge_unreferenced_objects(tombstone).await {
                    tracing::warn!(%id, %error, "cannot remove the shared layers of a purged database");
                }
            };
            stream::iter(tombstones)
                .for_each_concurrent(REFERENCE_SEARCH_CONCURRENCY, search)
                .await;
        }
    }

    /// Purges every database in `pending_purges` twice, `SECOND_PURGE_DELAY` apart. A purge continues
    /// beyond its round, so a slow one delays no other.
    pub async fn run_purges(self: Arc<Self>) {
        let (purger, catalog) = (&*self, &self.term.catalog);
        // A purge has no due time while it runs, and until the catalog has recorded its end.
        let mut due_times = BTreeMap::<DatabaseId, Option<Instant>>::new();
        let (mut once_purged_ids, mut finished_ids) = (BTreeSet::new(), Vec::new());
        let permits = &Semaphore::new(PURGE_CONCURRENCY);
        let run_purge = |id, is_first| async move {
            let _permit = permits.acquire().await;
            let result = purger.purge_database(id).await;
            if result.is_err() {
                // Its tombstone may be final nevertheless.
                purger.fleet.record_purged_branch(id);
            }
            if result.is_ok()
                && is_first
                && let Err(error) = purger.purge_unknown_origins(id).await
            {
                tracing::warn!(%id, %error, "cannot remove the layers of a purged ancestor");
            }
            (id, result)
        };
        let mut purges = FuturesUnordered::new();
        loop {
            let round_end_time = Instant::now() + PURGE_INTERVAL;
            let unrecorded_ids = std::mem::take(&mut finished_ids);
            let record_finished_purges = async {
                if !unrecorded_ids.is_empty() {
                    // After a refusal the purges remain pending and are repeated.
                    _ = (catalog.transact(|transaction| {
                        for &id in &unrecorded_ids {
                            transaction.push(Change::FinishPurge(id));
                        }
                        Ok(())
                    }))
                    .await;
                }
            };
            let mut ended_ids = BTreeSet::new();
            let collect_results = async {
                while let Ok(Some((id, result))) = timeout_at(round_end_time, purges.next()).await {
                    let delay = match result {
                        Result::<(), ApiError>::Err(error) => {
                            tracing::warn!(%id, %error, "cannot purge a deleted database");
                            let is_damaged = error.code == ErrorCode::DataCorrupt;
                            Some(if is_damaged { DAMAGE_RETRY_DELAY } else { Duration::ZERO })
                        }
                        Ok(()) if once_purged_ids.insert(id) => Some(SECOND_PURGE_DELAY),
                        Ok(()) => {
                            once_purged_ids.remove(&id);
                            finished_ids.push(id);
                            None
                        }
                    };
                    due_times.insert(id, delay.map(|delay| Instant::now() + delay));
                    ended_ids.insert(id);
                }
                self.term.shared_layers.lock().expedite_searches(&ended_ids);
                sleep_until(round_end_time).await;
            };
            tokio::join!(biased; record_finished_purges, collect_results);
            for id in unrecorded_ids {
                due_times.remove(&id);
            }

            let now = Instant::now();
            let is_due = |id: &DatabaseId| {
                due_times.get(id).is_none_or(|time| time.is_some_and(|time| time <= now))
            };
            let due_ids: Vec<_> = (catalog.get_state().pending_purges.iter().copied())
                .filter(is_due)
                .take(MAX_PURGE_COUNT_PER_ROUND - purges.len())
                .collect();
            for id in due_ids {
                due_times.insert(id, None);
                purges.push(run_purge(id, !once_purged_ids.contains(&id)));
            }
        }
    }

    /// A purge lists every endpoint of the store, so it is spread over the servers if they can. They
    /// refuse one whose tombstone is recoverable or has branches.
    async fn purge_database(&self, id: DatabaseId) -> Result<(), ApiError> {
        self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
        self.term.reach_failpoint("delete.before_purge", id).await?;
        if let Some(server) = self.select_purging_server(id) {
            let purge = self.fleet.call_server(&server, id, ServerRequest::Purge);
            if let Ok(Ok(())) = timeout(SERVER_PURGE_TIMEOUT, purge).await {
                return Ok(());
            }
        }
        self.term.purge_unreferenced_objects(Arc::new(self.term.end_grace_period(id).await?)).await
    }

    /// Tells the live ancestors of `id` about its purge, and searches from the purged ones. After a
    /// takeover, only the audit would find those.
    async fn purge_unknown_origins(&self, id: DatabaseId) -> Result<(), ApiError> {
        let tombstone = self.term.read_manifest(id).await;
        if !tombstone.as_ref().is_ok_and(|tombstone| tombstone.origin_id.is_none()) {
            self.fleet.record_purged_branch(id);
        }
        let tombstone = tombstone?;
        for origin in
            list_purged_origins(&self.term.bucket, &self.term.tombstones, &tombstone).await?
        {
            if self.term.shared_layers.lock().begin_search(&origin) {
                self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
                self.term.purge_unreferenced_objects(origin).await?;
            }
        }
        Ok(())
    }

    fn select_purging_server(&self, id: DatabaseId) -> Option<ServerRecord> {
        let state = self.term.catalog.get_state();
        let index = id.0.checked_rem(state.servers.len() as u128)? as usize;
        let server = state.servers.values().nth(index).filter(|server| server.is_schedulable())?;
        self.fleet.get_view().get_condition(&server.id).is_ready.then(|| server.clone())
    }

    async fn check_tombstone(&self, id: DatabaseId) -> Result<(), ApiError> {
        ensure_purged(&self.term.read_manifest(id).await?)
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
            if let Err(error) = self.term.bucket.delete_space_probes().await {
                tracing::warn!(%error, "cannot delete the objects of servers' probes");
            }
        }
    }

    /// Schedules a purge for each deleted database with an object, and stores the manifest copies that
    /// live ones lack. Returns the number of keys.
    async fn audit_prefix(&self, prefix: &str) -> Result<usize, ApiError> {
        let catalog = &self.term.catalog;
        let objects = self.term.bucket.list(prefix).await?;
        // A database is in the catalog before it has an object.
        let state = catalog.get_state();
        let unknown_ids: Vec<DatabaseId> = (objects.iter())
            .filter_map(|object| {
                let id = parse_database_id(&object.key)?;
                let is_known = state.databases.contains_key(&id)
                    || state.deleted.get_record(id).is_some()
                    || state.pending_purges.contains(&id);
                (!is_known && object.key.starts_with(&get_layer_prefix(id))).then_some(id)
            })
            .collect();
        drop(state);
        for ids in unknown_ids.chunk_by(DatabaseId::eq) {
            let (id, object_count) = (ids[0], ids.len());
            if object_count <= self.term.shared_layers.lock().count_layers(id) {
                continue;
            }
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
        store_missing_copies(&self.term, &self.budget, &objects).await;
        remove_replaced_copies(&self.term, &self.budget, &objects).await;
        Ok(objects.len())
    }
}

pub(super) fn parse_database_id(key: &str) -> Option<DatabaseId> {
    key.strip_prefix(DATABASE_PREFIX)?.split('/').next()?.parse().ok()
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
