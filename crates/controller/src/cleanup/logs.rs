//! Seals, recovers and trims the commit logs of processes that have ended.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_commit_log::LogError;
use pagestore_manifest::{INHERITED_FLUSH_DELAY, Manifest};
use pagestore_platform::Backoff;
use pagestore_types::{ApiError, DatabaseId, LogId};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    budget::{StoreBudget, WorkKind},
    catalog::{CatalogState, Change, EndedLogState},
    routes::Routes,
    term::Term,
};

/// How many databases with entries in one log are attached at once.
const ATTACH_CONCURRENCY: usize = 128;
/// How many logs are scanned, or compared with their manifests, at once.
const MAX_CONCURRENT_SCANS: usize = 4;
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The second trim removes objects whose PUTs were in flight during the first.
pub(crate) const SECOND_TRIM_DELAY: Duration = Duration::from_secs(45);
const LOG_SWEEP_INTERVAL: Duration = Duration::from_secs(15);

/// When to erase the covered databases from a log that the others keep from being trimmed.
struct ErasureState {
    due_time: Instant,
    /// The databases that were uncovered, and those that the catalog listed, before the last erasure.
    remaining_ids: Option<[Vec<DatabaseId>; 2]>,
}

pub(crate) struct LogCleaner {
    term: Term,
    routes: Arc<Routes>,
    budget: Arc<StoreBudget>,
    scan_permits: Semaphore,
}

impl LogCleaner {
    pub fn new(term: Term, routes: Arc<Routes>, budget: Arc<StoreBudget>) -> Arc<Self> {
        Arc::new(Self { term, routes, budget, scan_permits: Semaphore::new(MAX_CONCURRENT_SCANS) })
    }

    pub async fn supervise_retired_logs(self: Arc<Self>) {
        let list_logs = |state: &CatalogState| state.retired_logs.iter().copied().collect();
        self.term.supervise_tasks(&self, list_logs, Self::run_log_recovery).await;
    }

    async fn run_log_recovery(self: Arc<Self>, log_id: LogId) {
        let environment = &self.term.environment;
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(5));
        let mut erasure =
            ErasureState { due_time: Instant::now() + SECOND_TRIM_DELAY, remaining_ids: None };
        while let Err(error) = self.attempt_log_recovery(log_id, &mut erasure).await {
            tracing::info!(%log_id, %error, "the recovery of a log will be retried");
            backoff.sleep().await;
        }
    }

    /// Gets every database that has entries in the log attached, and trims the log once they are flushed.
    async fn attempt_log_recovery(
        &self,
        log_id: LogId,
        erasure: &mut ErasureState,
    ) -> Result<(), ApiError> {
        let Term { catalog, recovery, .. } = &self.term;
        let ids = match recovery.seal(log_id).await {
            Ok(_) => self.run_scan(0, recovery.list_databases(log_id)).await,
            Err(error) => Err(error),
        };
        // Nothing lists the databases of a damaged log, so any of them may have been purged since.
        if matches!(ids, Err(LogError::Corrupt { .. })) && Instant::now() >= erasure.due_time {
            self.erase_ended_streams(log_id, 0, erasure).await?;
        }
        let ids = ids?;
        let server = recovery.get_header(log_id).await?.server_id;
        // An erasure needs no server, so it does not wait for those of the other databases.
        while timeout_at(erasure.due_time, self.wait_for_live_servers(ids.clone())).await.is_err() {
            let scan = self.run_scan(ids.len(), recovery.list_uncovered_databases(log_id));
            self.erase_after_changes(log_id, &ids, scan.await?, erasure).await?;
            erasure.due_time = Instant::now() + SECOND_TRIM_DELAY;
        }

        // The others were attached when they moved.
        let (state, mut unmoved_ids) = (catalog.get_state(), ids.clone());
        unmoved_ids.retain(|id| state.databases.get(id).is_some_and(|it| it.server == server));
        drop(state);
        self.attach_databases(unmoved_ids).await;
        if !self.run_scan(ids.len(), recovery.trim_sealed_log(log_id)).await? {
            let scan = self.run_scan(ids.len(), recovery.list_uncovered_databases(log_id));
            let uncovered_ids = scan.await?;
            self.attach_databases(uncovered_ids.clone()).await;
            // Each attempt reads every manifest, so it leaves the new owners time for their flushes.
            sleep(INHERITED_FLUSH_DELAY / 2).await;
            if Instant::now() >= erasure.due_time {
                self.erase_after_changes(log_id, &ids, uncovered_ids, erasure).await?;
            }
            return Err(ApiError::unavailable("some entries are not covered by a manifest yet"));
        }
        sleep(SECOND_TRIM_DELAY).await;
        recovery.trim_sealed_log(log_id).await?;
        catalog
            .transact(|transaction| {
                transaction.push(Change::PutEndedLog(log_id, EndedLogState::Trimmed));
                Ok(())
            })
            .await
    }

    /// Erases the log unless none of its databases `ids` has been covered or deleted since the last erasure.
    async fn erase_after_changes(
        &self,
        log_id: LogId,
        ids: &[DatabaseId],
        uncovered_ids: Vec<DatabaseId>,
        erasure: &mut ErasureState,
    ) -> Result<(), LogError> {
        let state = self.term.catalog.get_state();
        let listed_ids =
            ids.iter().copied().filter(|id| state.databases.contains_key(id)).collect();
        drop(state);
        let remaining_ids = Some([uncovered_ids, listed_ids]);
        if erasure.remaining_ids != remaining_ids {
            self.erase_ended_streams(log_id, ids.len(), erasure).await?;
            erasure.remaining_ids = remaining_ids;
        }
        Ok(())
    }

    /// Takes no scan permit, because a pass over a large log must not delay the recovery of others.
    async fn erase_ended_streams(
        &self,
        log_id: LogId,
        manifest_count: usize,
        erasure: &mut ErasureState,
    ) -> Result<(), LogError> {
        self.budget.acquire_permits(WorkKind::Cleanup, manifest_count).await;
        let result = self.term.recovery.erase_ended_streams(log_id).await;
        erasure.due_time = Instant::now() + SECOND_TRIM_DELAY;
        result
    }

    /// Runs a `scan` that reads the index of a log and `manifest_count` manifests.
    async fn run_scan<T>(&self, manifest_count: usize, scan: impl Future<Output = T>) -> T {
        let _permit = self.scan_permits.acquire().await;
        self.budget.acquire_permits(WorkKind::Cleanup, manifest_count).await;
        scan.await
    }

    /// Waits until none of `ids` is on a server that is down.
    async fn wait_for_live_servers(&self, mut ids: Vec<DatabaseId>) {
        while let Some(id) = ids.last() {
            let state = self.term.catalog.get_state();
            if state.databases.get(id).is_none_or(|it| state.get_live_server(&it.server).is_some())
            {
                ids.pop();
            } else {
                drop(state);
                sleep(RECOVERY_POLL_INTERVAL).await;
            }
        }
    }

    async fn attach_databases(&self, ids: Vec<DatabaseId>) {
        let has_ended_owner = |manifest: &Manifest| {
            let state = self.term.catalog.get_state();
            manifest
                .owner
                .list_log_streams()
                .iter()
                .any(|stream| state.has_log_ended(stream.log_id))
        };
        let attach_database = async |id| {
            self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
            if let Err(error) = self.routes.check_database(id, has_ended_owner).await {
                tracing::debug!(%id, %error, "cannot attach a database that has entries in a sealed log");
            }
        };
        stream::iter(ids).for_each_concurrent(ATTACH_CONCURRENCY, attach_database).await;
    }

    /// Trims the trimmed logs again in turn, because a suspended process can store an object after
    /// any delay.
    pub async fn run_log_sweeps(self: Arc<Self>) {
        loop {
            sleep(LOG_SWEEP_INTERVAL).await;
            let log_ids = self.term.catalog.get_state().trimmed_logs.clone();
            for log_id in log_ids {
                if let Err(error) = self.term.recovery.trim_sealed_log(log_id).await {
                    tracing::warn!(%log_id, %error, "cannot sweep a trimmed log");
                }
                sleep(LOG_SWEEP_INTERVAL).await;
            }
        }
    }
}
