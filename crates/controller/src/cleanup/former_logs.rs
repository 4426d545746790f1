//! Erases a database from the commit logs of its former owners, while a compaction waits.
//!
//! Nothing records those owners, so every other server and every ended log is asked.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::future::try_join_all;
use pagestore_commit_log::LogError;
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, DatabaseId, ErrorCode, LogId};
use parking_lot::Mutex;

use crate::{fleet::Fleet, term::Term};

#[derive(Default)]
pub(crate) struct FormerLogEraser {
    request_count: AtomicU64,
    /// The number of each database's latest request, until a pass that began after it has succeeded.
    pending_requests: Mutex<BTreeMap<DatabaseId, u64>>,
    /// A pass downloads every sealed log, so the requests that arrive during one share the next.
    pass_lock: tokio::sync::Mutex<()>,
}

impl FormerLogEraser {
    /// The owner erases its own log, `owner_log_id`.
    pub async fn erase_database(
        &self,
        term: &Term,
        fleet: &Fleet,
        database_id: DatabaseId,
        owner_log_id: LogId,
    ) -> Result<(), ApiError> {
        let state = term.catalog.get_state();
        let servers =
            state.servers.values().filter(|it| !it.is_down() && it.log_id != owner_log_id);
        let calls = servers.map(|server| async move {
            match fleet.call_server(server, database_id, ServerRequest::EraseLogEntries).await {
                // A server of release 0.4.0 lacks the request.
                Err(error) if error.code == ErrorCode::InvalidArgument => Ok(()),
                result => result,
            }
        });
        try_join_all(Vec::from_iter(calls)).await?;
        Ok(self.erase_sealed_logs(term, database_id).await?)
    }

    async fn erase_sealed_logs(&self, term: &Term, id: DatabaseId) -> Result<(), LogError> {
        self.pending_requests.lock().insert(id, self.request_count.fetch_add(1, Relaxed));
        let _pass = self.pass_lock.lock().await;
        let requests = self.pending_requests.lock().clone();
        if !requests.contains_key(&id) {
            return Ok(());
        }
        let log_ids = term.catalog.get_state().retired_logs.clone();
        for log_id in log_ids {
            match term.recovery.seal(log_id).await {
                // A damaged log may stay unsealed until `cluster recover`.
                Ok(_) | Err(LogError::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
            term.recovery.erase_ended_streams_of(log_id, |id| requests.contains_key(&id)).await?;
        }
        self.pending_requests.lock().retain(|id, number| requests.get(id) != Some(number));
        Ok(())
    }
}
