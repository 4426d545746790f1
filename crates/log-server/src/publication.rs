//! Keeps this log server's record in object storage up to date.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_bucket::{Bucket, BucketError};
use pagestore_log_protocol::LogServerRecord;
use pagestore_types::ServerId;
use tokio::time::sleep;

use crate::node::Node;

/// A restored disk is recognized if it is older than this. An idle log server writes nothing.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Reads the record of the previous process. It waits for as long as the store is unreachable.
pub(crate) async fn read_record(bucket: &Bucket, id: &ServerId) -> Option<LogServerRecord> {
    loop {
        match LogServerRecord::read_from(bucket, id).await {
            Ok(record) => return record,
            Err(error) => tracing::warn!(%error, "cannot read the log server's record"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns the `state_version` that was published.
pub(crate) async fn publish_record(node: &Node) -> Result<u64, BucketError> {
    let (member, state_version) = (node.member.clone(), node.state_version.load(Relaxed));
    LogServerRecord { member, state_version }.write_to(&node.bucket).await.map(|()| state_version)
}

pub(crate) async fn publish_records(node: Arc<Node>) {
    let mut published_version = None;
    loop {
        let mut delay = RETRY_DELAY;
        if published_version != Some(node.state_version.load(Relaxed)) {
            match publish_record(&node).await {
                Ok(version) => (published_version, delay) = (Some(version), PUBLISH_INTERVAL),
                Err(error) => tracing::debug!(%error, "cannot publish the log server's record"),
            }
        }
        sleep(delay).await;
    }
}
