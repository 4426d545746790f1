//! Deletes a database: first the tombstone, then the name, and in the background the objects.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_manifest::{purge_objects, write_tombstone};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, DatabaseId, LogId, ServerAddress, ServerId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    catalog::{Change, DatabaseRecord, Operation, ServerRecord},
    leader::Leader,
    pacer::Pacer,
};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// More purges than this are spread over one `PURGE_INTERVAL`.
const MIN_PURGE_RATE_PER_S: usize = 500;
const PURGE_CONCURRENCY: usize = 128;
const SERVER_PURGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The second pass removes uploads that were in flight. A shutdown takes at most 30 s.
const SECOND_PURGE_DELAY: Duration = Duration::from_secs(45);

impl Leader {
    pub async fn attempt_delete(
        &self,
        record: &DatabaseRecord,
        is_retry: bool,
    ) -> Result<(), ApiError> {
        let id = record.id;
        self.reach_failpoint("delete.before_tombstone", id).await?;
        match self.find_healthy_server(&record.server).filter(|_| !is_retry) {
            // The server writes the tombstone, or refuses if another one owns the database.
            Some(server) => self.call_server(&server, id, ServerRequest::Delete).await?,
            None => {
                let stop_owner = |owner, log_id| self.stop_owner(id, owner, log_id);
                write_tombstone(&self.bucket, id, stop_owner).await?;
            }
        }
        self.reach_failpoint("delete.before_catalog", id).await?;
        self.catalog
            .transact(|transaction| {
                if transaction.databases.contains_key(&id) {
                    transaction.push(Change::RemoveDatabase(id));
                    self.record_completion(id, &Operation::Delete);
                }
                Ok(())
            })
            .await
    }

    /// Returns once `owner` can acknowledge no further commit of the database.
    async fn stop_owner(
        &self,
        id: DatabaseId,
        owner: ServerAddress,
        log_id: LogId,
    ) -> Result<(), ApiError> {
        match self.catalog.get_state().get_live_process(&owner.id, log_id).cloned() {
            Some(server) => self.call_server(&server, id, ServerRequest::Delete).await,
            None => self.ensure_log_sealed(log_id).await,
        }
    }

    /// Makes the catalog follow a manifest that is a tombstone.
    pub async fn begin_delete_of_tombstone(&self, id: DatabaseId) -> Result<(), ApiError> {
        self.catalog
            .transact(|transaction| {
                if transaction.databases.contains_key(&id) {
                    transaction
                        .edit_database(id, |record| record.operation = Some(Operation::Delete));
                }
                Ok(())
            })
            .await
    }

    /// Purges every deleted database twice, `SECOND_PURGE_DELAY` apart.
    pub async fn run_purges(self: Arc<Self>) {
        let mut first_purge_times = BTreeMap::<DatabaseId, Instant>::new();
        let mut round_start_time = Instant::now();
        loop {
            sleep_until(round_start_time + PURGE_INTERVAL).await;
            round_start_time = Instant::now();
            let is_due = |id: &&DatabaseId| {
                first_purge_times.get(id).is_none_or(|time| time.elapsed() >= SECOND_PURGE_DELAY)
            };
            let due_ids: Vec<_> =
                self.catalog.get_state().pending_purges.iter().filter(is_due).copied().collect();
            let pacer = Pacer::new(due_ids.len().max(MIN_PURGE_RATE_PER_S));
            let purge = async |id| {
                pacer.wait_for_turn().await;
                (id, self.purge_database(id).await)
            };
            let mut results = stream::iter(due_ids).map(purge).buffer_unordered(PURGE_CONCURRENCY);
            let mut finished_ids = Vec::new();
            while let Some((id, result)) = results.next().await {
                if let Err(error) = result {
                    tracing::warn!(%id, %error, "cannot purge a deleted database");
                } else if first_purge_times.remove(&id).is_some() {
                    finished_ids.push(id);
                } else {
                    first_purge_times.insert(id, Instant::now());
                }
            }
            if !finished_ids.is_empty() {
                let finish = self.catalog.transact(|transaction| {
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
        self.reach_failpoint("delete.before_purge", id).await?;
        if let Some(server) = self.select_purging_server(id)
            && let Ok(Ok(())) =
                timeout(SERVER_PURGE_TIMEOUT, self.call_server(&server, id, ServerRequest::Purge))
                    .await
        {
            return Ok(());
        }
        purge_objects(&self.bucket, id).await?;
        Ok(())
    }

    fn select_purging_server(&self, id: DatabaseId) -> Option<ServerRecord> {
        let state = self.catalog.get_state();
        let index = id.0.checked_rem(state.servers.len() as u128)? as usize;
        self.find_healthy_server(state.servers.keys().nth(index)?)
    }

    fn find_healthy_server(&self, id: &ServerId) -> Option<ServerRecord> {
        let server = self.catalog.get_state().servers.get(id)?.clone();
        (server.is_schedulable() && !self.health.lock().is_suspect(id)).then_some(server)
    }
}
