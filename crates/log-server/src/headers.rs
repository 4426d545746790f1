//! Follows the headers of the logs in this process's own object store.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_commit_log::{LogError, LogHeader, LogState};
use pagestore_types::{ApiError, LogId};
use tokio::time::{Instant, sleep, timeout};

use crate::{node::Node, replicas::HeaderView};

/// For logs with untrimmed segments. Owners trim at about this rate.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For all logs, in order to forget the sealed ones.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(600);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const MAX_CONCURRENT_READS: usize = 32;

pub(crate) async fn refresh_header(node: &Node, log_id: LogId) -> Result<(), ApiError> {
    let header = timeout(READ_TIMEOUT, node.headers.get_header(log_id))
        .await
        .inspect(|result| record_header_state(node, log_id, result))
        .map_err(|_| format!("no response within {READ_TIMEOUT:?}"))
        .and_then(|result| result.map_err(|error| error.to_string()))
        .map_err(|cause| {
            node.metrics.count_header_error();
            ApiError::unavailable(format!(
                "the log server cannot read the header of log {log_id}: {cause}"
            ))
        })?;
    let view = match header.is_sealed() {
        true => HeaderView::Sealed,
        false => HeaderView::Unsealed {
            trim_position: header.trim_position,
            is_sealing: header.state != LogState::Open,
        },
    };
    node.replicas.lock().apply_header(log_id, view);
    node.file_manager_wakeup.notify_one();
    Ok(())
}

fn record_header_state(node: &Node, log_id: LogId, result: &Result<LogHeader, LogError>) {
    match result {
        Ok(_) => node.replicas.lock().set_headerless(log_id, false),
        Err(LogError::Corrupt { .. }) => node.replicas.lock().set_headerless(log_id, true),
        Err(_) => {}
    }
}

pub(crate) async fn poll_headers(node: Arc<Node>) {
    let (node, mut idle_poll_time) = (&*node, Instant::now());
    loop {
        let log_ids = if idle_poll_time.elapsed() >= IDLE_POLL_INTERVAL {
            idle_poll_time = Instant::now();
            node.replicas.lock().list_logs()
        } else {
            node.replicas.lock().list_watermarks().into_iter().map(|(log_id, _)| log_id).collect()
        };
        stream::iter(log_ids)
            .for_each_concurrent(MAX_CONCURRENT_READS, |log_id| async move {
                if let Err(error) = refresh_header(node, log_id).await {
                    tracing::debug!(%error, "cannot trim a log");
                }
            })
            .await;
        sleep(POLL_INTERVAL).await;
    }
}
