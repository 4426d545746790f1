//! Keeps this log server's record in object storage up to date.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_bucket::{Bucket, BucketError};
use pagestore_log_protocol::LogServerRecord;
use pagestore_types::{DiskId, ServerId};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// A restored disk is recognized if it is older than this. An idle log server writes nothing.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
/// An unchanged record is read at this interval, and written again if it is lost or replaced.
const VERIFY_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns the highest state version that other nodes know of the disk `disk_id`. `records` are those
/// of the previous process, and are preserved if that had another disk. It waits for as long as the
/// store is unreachable.
pub(crate) async fn find_known_version(
    bucket: &Bucket,
    id: &ServerId,
    disk_id: DiskId,
    records: impl Iterator<Item = LogServerRecord>,
) -> u64 {
    let former = retry_request(|| LogServerRecord::read_former_disk(bucket, id, disk_id)).await;
    let mut known_version = 0;
    for record in records.chain(former) {
        if record.member.disk_id == disk_id {
            known_version = known_version.max(record.state_version);
        } else {
            retry_request(|| record.write_as_former_disk(bucket)).await;
        }
    }
    known_version
}

/// Reads the record of the previous process. It waits for as long as the store is unreachable.
pub(crate) async fn read_record(bucket: &Bucket, id: &ServerId) -> Option<LogServerRecord> {
    retry_request(|| LogServerRecord::read_from(bucket, id)).await
}

async fn retry_request<T, F: Future<Output = Result<T, BucketError>>>(
    request: impl Fn() -> F,
) -> T {
    loop {
        match request().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "cannot access the log server's record"),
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
    let (mut published_version, mut publish_time) = (None, Instant::now());
    loop {
        let mut delay = RETRY_DELAY;
        if published_version != Some(node.state_version.load(Relaxed))
            || publish_time.elapsed() >= VERIFY_INTERVAL
        {
            match publish_record(&node).await {
                Ok(version) => {
                    // A read that finds the record current must not delay the next change.
                    if published_version.replace(version) != Some(version) {
                        delay = PUBLISH_INTERVAL;
                    }
                    publish_time = Instant::now();
                }
                Err(error) => tracing::debug!(%error, "cannot publish the log server's record"),
            }
        }
        sleep(delay).await;
    }
}
