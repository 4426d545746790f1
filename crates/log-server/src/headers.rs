//! Follows the headers of the logs in this process's own object store.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_commit_log::{LogError, LogHeader, LogState};
use pagestore_protocol::control::HeaderReadFailure;
use pagestore_types::{ApiError, LogId};
use tokio::time::{Instant, sleep, timeout};

use crate::{node::Node, replicas::HeaderView};

/// For logs with untrimmed segments. Owners trim at about this rate.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For all logs, in order to forget the sealed ones.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(600);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A sealer waits 5 s for a fence, which includes a header read.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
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

/// Reads the headers in turn, also those of idle logs, and repeats a failed read until it succeeds. Only the
/// controller can tell whether the store fails for other nodes too.
pub(crate) async fn probe_store(node: Arc<Node>) {
    let (mut log_id, mut failed_read_count) = (LogId(0), 0);
    loop {
        if node.store_failure.lock().is_some() {
            sleep(POLL_INTERVAL).await;
        } else {
            sleep(PROBE_INTERVAL).await;
            let log_ids = node.replicas.lock().list_logs();
            // Without a log, the answer that a header does not exist shows the access too.
            log_id =
                *log_ids.iter().find(|&&id| id > log_id).or(log_ids.first()).unwrap_or(&log_id);
        }
        let cause = match timeout(PROBE_TIMEOUT, node.headers.get_header(log_id)).await {
            Ok(Ok(_) | Err(LogError::Corrupt { .. })) => None,
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some(format!("no response within {PROBE_TIMEOUT:?}")),
        };
        failed_read_count += u64::from(cause.is_some());
        let mut failure = node.store_failure.lock();
        match (&*failure, &cause) {
            (None, Some(cause)) => tracing::warn!(%log_id, cause, "cannot read a log header"),
            (Some(_), None) => tracing::info!("log headers are readable again"),
            _ => {}
        }
        *failure = cause.map(|cause| HeaderReadFailure { log_id, cause, failed_read_count });
    }
}
