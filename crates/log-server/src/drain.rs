//! Finds out whether a draining log server is still a member of any log.
//!
//! A sealer may need the answer of a member that holds no segment. The controller knows only the
//! ensembles of owners that still ask it, so the headers decide.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use pagestore_commit_log::LogError;
use pagestore_types::LogId;
use tokio::time::{Instant, sleep};

use crate::{headers::MAX_CONCURRENT_READS, node::Node};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The scans continue after the drain, because an owner's change may have been in flight.
const DRAINED_POLL_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn watch_drain(node: Arc<Node>) {
    let (mut sealed_ids, mut warning_time) = (BTreeSet::new(), Instant::now());
    loop {
        let mut may_be_member = true;
        if node.is_draining.load(Relaxed) {
            let result = find_naming_log(&node, &mut sealed_ids).await;
            may_be_member = !matches!(result, Ok(None));
            if may_be_member && warning_time.elapsed() >= WARNING_INTERVAL {
                warning_time = Instant::now();
                match result {
                    Ok(log_id) => tracing::warn!(?log_id, "the drain waits for an unsealed log"),
                    Err(error) => tracing::warn!(%error, "the drain waits for a log's header"),
                }
            }
        } else {
            warning_time = Instant::now();
        }
        node.may_be_member.store(may_be_member, Relaxed);
        let scan_time = Instant::now();
        sleep(POLL_INTERVAL).await;
        while !may_be_member
            && node.is_draining.load(Relaxed)
            && scan_time.elapsed() < DRAINED_POLL_INTERVAL
        {
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns an unsealed log whose header names this log server, in any incarnation. It skips and
/// extends `sealed_ids`.
async fn find_naming_log(
    node: &Node,
    sealed_ids: &mut BTreeSet<LogId>,
) -> Result<Option<LogId>, LogError> {
    let mut log_ids = node.headers.list_logs().await?;
    log_ids.retain(|log_id| !sealed_ids.contains(log_id));
    let mut headers = stream::iter(log_ids)
        .map(|log_id| node.headers.get_header(log_id))
        .buffer_unordered(MAX_CONCURRENT_READS);
    while let Some(header) = headers.next().await.transpose()? {
        let mut members = header.ensemble.iter().flat_map(|ensemble| &ensemble.members);
        if header.is_sealed() {
            sealed_ids.insert(header.log_id);
        } else if members.any(|member| member.id == node.member.id) {
            return Ok(Some(header.log_id));
        }
    }
    Ok(None)
}
