//! Finds what processes have left in the store without the catalog knowing: the logs of those that
//! never registered, and the markers and stored heartbeats of those that have ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use pagestore_bucket::Bucket;
use pagestore_node::{
    DEFAULT_LIMITS_KEY, PROCESS_MARKER_PREFIX, ProcessMarker, SERVER_LOCATION_PREFIX,
    get_default_limits_key, has_process, move_markers_to_list,
};
use pagestore_protocol::{StoreBinding, control::StoredHeartbeat};
use pagestore_types::{ApiError, LogId, ProcessId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::logs::SECOND_TRIM_DELAY;
use crate::{
    catalog::{CatalogState, Change, EndedLogState},
    fleet::Fleet,
    term::Term,
};

/// A log is an orphan if two scans find it unregistered.
const SCAN_INTERVAL: Duration = Duration::from_secs(15);
const SCAN_CONCURRENCY: usize = 16;

/// Unregistered logs, each with its stored heartbeat.
type Candidates = BTreeMap<LogId, Option<StoredHeartbeat>>;

enum UnlistedLog {
    Trimmed,
    Untrimmed(Option<StoredHeartbeat>),
}

pub(crate) struct OrphanScanner {
    term: Term,
    fleet: Arc<Fleet>,
    marker: Arc<ProcessMarker>,
    /// The fully trimmed logs that the catalog does not list, or no longer does. Each has the time
    /// of its second trim, until that has removed the objects whose PUTs were in flight during the first.
    unlisted_trimmed_ids: Mutex<BTreeMap<LogId, Option<Instant>>>,
}

fn is_registered(state: &CatalogState, log_id: LogId) -> bool {
    state.has_log_ended(log_id) || state.servers.values().any(|server| server.log_id == log_id)
}

impl OrphanScanner {
    pub fn new(term: Term, fleet: Arc<Fleet>, marker: Arc<ProcessMarker>) -> Arc<Self> {
        Arc::new(Self { term, fleet, marker, unlisted_trimmed_ids: Mutex::default() })
    }

    pub async fn run_scans(self: Arc<Self>) {
        let (mut candidates, mut marker_ids) = (Candidates::new(), BTreeSet::new());
        loop {
            candidates = self.scan_logs(candidates).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot scan for orphan logs");
                Candidates::new()
            });
            match self.sweep_process_objects(&marker_ids).await {
                Ok(remaining_ids) => marker_ids = remaining_ids,
                Err(error) => {
                    tracing::warn!(%error, "cannot remove the objects of ended processes")
                }
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// Retires the `previous` candidates that are still unregistered. Returns the next candidates.
    async fn scan_logs(&self, mut previous: Candidates) -> Result<Candidates, ApiError> {
        let Term { catalog, recovery, .. } = &self.term;
        let mut log_ids = recovery.list_logs().await?;
        let is_due = |time: &Option<Instant>| time.is_some_and(|time| time <= Instant::now());
        log_ids.retain(|id| {
            self.unlisted_trimmed_ids.lock().get(id).is_none_or(is_due)
                && !is_registered(&catalog.get_state(), *id)
        });
        let inspect_log = async |log_id| (log_id, self.inspect_log(log_id).await);
        let mut results = stream::iter(log_ids).map(inspect_log).buffer_unordered(SCAN_CONCURRENCY);
        let mut candidates = Candidates::new();
        while let Some((log_id, result)) = results.next().await {
            match result {
                Ok(UnlistedLog::Trimmed) => {
                    let mut ids = self.unlisted_trimmed_ids.lock();
                    let second_trim_time = Some(Instant::now() + SECOND_TRIM_DELAY);
                    ids.entry(log_id).and_modify(|time| *time = None).or_insert(second_trim_time);
                }
                Ok(UnlistedLog::Untrimmed(stored)) => _ = candidates.insert(log_id, stored),
                Err(error) => tracing::warn!(%log_id, %error, "cannot inspect an unregistered log"),
            }
        }
        // A running process without databases is waiting to be accepted. A seal would restart it.
        previous.retain(|log_id, previous| match candidates.get(log_id) {
            Some(Some(stored)) => {
                *previous == Some(*stored) || stored.load.attached_database_count > 0
            }
            Some(None) => true,
            None => false,
        });
        if !previous.is_empty() && self.fleet.is_view_reliable() {
            let retire_logs = catalog.transact(|transaction| {
                for log_id in previous.into_keys() {
                    if !is_registered(transaction, log_id) {
                        tracing::warn!(%log_id, "retiring an orphan log");
                        transaction.push(Change::PutEndedLog(log_id, EndedLogState::Retired));
                    }
                }
                Ok(())
            });
            retire_logs.await?;
        }
        Ok(candidates)
    }

    async fn inspect_log(&self, log_id: LogId) -> Result<UnlistedLog, ApiError> {
        let Term { recovery, bucket, .. } = &self.term;
        if recovery.get_header(log_id).await?.is_fully_trimmed() {
            recovery.trim_sealed_log(log_id).await?;
            return Ok(UnlistedLog::Trimmed);
        }
        let object = bucket.get(&StoredHeartbeat::get_key(log_id)).await?;
        Ok(UnlistedLog::Untrimmed(
            object.and_then(|it| StoredHeartbeat::decode(log_id, &it.content)),
        ))
    }

    /// Returns the markers that belong to no server. Those among `previous_ids` are moved to the
    /// process list, since a starting server would have registered by now.
    async fn sweep_process_objects(
        &self,
        previous_ids: &BTreeSet<ProcessId>,
    ) -> Result<BTreeSet<ProcessId>, ApiError> {
        let mut remaining_ids = BTreeSet::new();
        for (_, store) in self.term.bucket.split_into_stores() {
            let mut ids = self.sweep_process_objects_in(&store).await?;
            remaining_ids.extend(ids.extract_if(.., |id| !previous_ids.contains(id)));
            move_markers_to_list(&store, &ids).await?;
        }
        self.sweep_location_records().await?;
        Ok(remaining_ids)
    }

    /// A server stores its record after it has registered, so the catalog is read second.
    async fn sweep_location_records(&self) -> Result<(), ApiError> {
        let Term { bucket, catalog, .. } = &self.term;
        let objects = bucket.list(SERVER_LOCATION_PREFIX).await?;
        // The catalog of a former leader lacks the servers that have registered since.
        self.term.check_lease().await?;
        let mut keys: BTreeSet<_> = objects.into_iter().map(|object| object.key).collect();
        keys.remove(DEFAULT_LIMITS_KEY);
        for id in catalog.get_state().servers.keys() {
            keys.remove(&get_default_limits_key(id));
        }
        Ok(bucket.delete(&Vec::from_iter(keys)).await?)
    }

    /// Removes the objects of ended servers, and returns the markers that belong to no server.
    async fn sweep_process_objects_in(&self, store: &Bucket) -> Result<Vec<ProcessId>, ApiError> {
        let markers = list_process_objects(store, PROCESS_MARKER_PREFIX).await?;
        if !has_process(store, self.marker.get_process_id()).await? {
            tracing::warn!("storing this controller's process marker again, because it is missing");
            self.marker.store_marker().await?;
        }
        let heartbeats = list_process_objects(store, StoredHeartbeat::KEY_PREFIX).await?;
        let state = self.term.catalog.get_state();
        let has_ended =
            |id| state.has_log_ended(id) || self.unlisted_trimmed_ids.lock().contains_key(&id);
        let other_ids = markers.keys().filter(|&&id| !has_ended(id) && !is_registered(&state, id));
        let other_ids = other_ids.map(|&id| ProcessId::from(id)).collect();
        let ended_keys: Vec<_> = (markers.into_iter().chain(heartbeats))
            .filter_map(|(log_id, key)| has_ended(log_id).then_some(key))
            .collect();
        store.delete(&ended_keys).await?;
        Ok(other_ids)
    }
}

/// Returns the keys below `prefix` by the id with which they end.
async fn list_process_objects(
    store: &Bucket,
    prefix: &str,
) -> Result<BTreeMap<LogId, String>, ApiError> {
    let keys = store.list(prefix).await?.into_iter().map(|object| object.key);
    Ok(keys.filter_map(|key| Some((key.strip_prefix(prefix)?.parse().ok()?, key))).collect())
}
