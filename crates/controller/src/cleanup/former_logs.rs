//! Erases a database from the commit logs of its former owners, while a compaction waits.
//!
//! Nothing records those owners, so every other server and every ended log is asked.

use futures::future::try_join_all;
use pagestore_commit_log::LogError;
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, DatabaseId, ErrorCode, LogId};

use crate::{fleet::Fleet, term::Term};

/// The owner erases its own log, `owner_log_id`.
pub(crate) async fn erase_former_logs(
    term: &Term,
    fleet: &Fleet,
    database_id: DatabaseId,
    owner_log_id: LogId,
) -> Result<(), ApiError> {
    let state = term.catalog.get_state();
    let servers = state.servers.values().filter(|it| !it.is_down() && it.log_id != owner_log_id);
    let calls = servers.map(|server| async move {
        match fleet.call_server(server, database_id, ServerRequest::EraseLogEntries).await {
            // A server of release 0.4.0 lacks the request.
            Err(error) if error.code == ErrorCode::InvalidArgument => Ok(()),
            result => result,
        }
    });
    try_join_all(Vec::from_iter(calls)).await?;
    for log_id in state.retired_logs.clone() {
        let erasure = async {
            term.recovery.seal(log_id).await?;
            term.recovery.erase_ended_streams_of(log_id, Some(database_id)).await
        };
        match erasure.await {
            // Only `cluster recover` changes a log that cannot be sealed.
            Ok(()) | Err(LogError::Corrupt { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
