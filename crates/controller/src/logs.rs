//! Seals, recovers and trims the commit logs of processes that have ended.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagestore_commit_log::LogState;
use pagestore_platform::Backoff;
use pagestore_types::{ApiError, LogId};
use tokio::time::sleep;

use crate::{
    catalog::{CatalogState, Change, EndedLogState},
    leader::Leader,
};

/// How many databases with entries in the log are attached at once.
const RECOVERY_CONCURRENCY: usize = 256;
/// The second trim removes objects whose PUTs were in flight during the first.
const SECOND_TRIM_DELAY: Duration = Duration::from_secs(45);
const LOG_SWEEP_INTERVAL: Duration = Duration::from_secs(15);
/// A log is an orphan if two scans find it unregistered.
const ORPHAN_SCAN_INTERVAL: Duration = Duration::from_secs(15);

impl Leader {
    /// Seals a log that the catalog lists as ended. Any other open log may belong to a process
    /// that has just started, so it is left to registration or to the orphan scan.
    pub async fn ensure_log_sealed(&self, log_id: LogId) -> Result<(), ApiError> {
        if !self.catalog.get_state().has_log_ended(log_id)
            && self.recovery.get_header(log_id).await?.state == LogState::Open
        {
            let message = format!("log {log_id} is open, but its server has not registered");
            return Err(ApiError::unavailable(message));
        }
        Ok(self.recovery.seal(log_id).await?)
    }

    pub async fn supervise_retired_logs(self: Arc<Self>) {
        let list_logs = |state: &CatalogState| state.retired_logs.iter().copied().collect();
        self.supervise_tasks(list_logs, Self::run_log_recovery).await;
    }

    async fn run_log_recovery(self: Arc<Self>, log_id: LogId) {
        let mut backoff =
            Backoff::new(&self.environment, Duration::from_millis(100), Duration::from_secs(5));
        while let Err(error) = self.attempt_log_recovery(log_id).await {
            tracing::info!(%log_id, %error, "the recovery of a log will be retried");
            backoff.sleep().await;
        }
    }

    /// Attaches every database that has entries in the log, which covers them, and trims the log.
    async fn attempt_log_recovery(&self, log_id: LogId) -> Result<(), ApiError> {
        self.ensure_log_sealed(log_id).await?;
        let server = self.recovery.get_header(log_id).await?.server_id;
        let ids = self.recovery.list_databases(log_id).await?;
        self.repair_routes(ids, Some(&server), RECOVERY_CONCURRENCY).await;
        if !self.recovery.trim_sealed_log(log_id).await? {
            let ids = self.recovery.list_uncovered_databases(log_id).await?;
            self.repair_routes(ids, None, RECOVERY_CONCURRENCY).await;
            return Err(ApiError::unavailable("some entries are not covered by a manifest yet"));
        }
        sleep(SECOND_TRIM_DELAY).await;
        self.recovery.trim_sealed_log(log_id).await?;
        self.catalog
            .transact(|transaction| {
                transaction.push(Change::PutEndedLog(log_id, EndedLogState::Trimmed));
                Ok(())
            })
            .await
    }

    /// Trims the trimmed logs again in turn, because a suspended process can store an object after
    /// any delay.
    pub async fn run_log_sweeps(self: Arc<Self>) {
        loop {
            sleep(LOG_SWEEP_INTERVAL).await;
            let log_ids = self.catalog.get_state().trimmed_logs.clone();
            for log_id in log_ids {
                if let Err(error) = self.recovery.trim_sealed_log(log_id).await {
                    tracing::warn!(%log_id, %error, "cannot sweep a trimmed log");
                }
                sleep(LOG_SWEEP_INTERVAL).await;
            }
        }
    }

    /// Retires the logs of processes that started and ended while no controller was reachable.
    pub async fn run_orphan_log_scans(self: Arc<Self>) {
        let mut candidates = BTreeSet::new();
        loop {
            candidates = self.scan_for_orphan_logs(candidates).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot scan for orphan logs");
                BTreeSet::new()
            });
            sleep(ORPHAN_SCAN_INTERVAL).await;
        }
    }

    /// Retires the `candidates` that are still unregistered. Returns the next candidates.
    async fn scan_for_orphan_logs(
        &self,
        candidates: BTreeSet<LogId>,
    ) -> Result<BTreeSet<LogId>, ApiError> {
        let is_unregistered = |state: &CatalogState, log_id: LogId| {
            !state.has_log_ended(log_id)
                && state.servers.values().all(|server| server.log_id != log_id)
        };
        if !candidates.is_empty() && self.health.lock().is_confident() {
            let retire = self.catalog.transact(|transaction| {
                for log_id in candidates {
                    if is_unregistered(transaction, log_id) {
                        tracing::warn!(%log_id, "retiring an orphan log");
                        transaction.push(Change::PutEndedLog(log_id, EndedLogState::Retired));
                    }
                }
                Ok(())
            });
            retire.await?;
        }
        let log_ids = self.recovery.list_logs().await?;
        let state = self.catalog.get_state();
        Ok(log_ids.into_iter().filter(|&log_id| is_unregistered(&state, log_id)).collect())
    }
}
