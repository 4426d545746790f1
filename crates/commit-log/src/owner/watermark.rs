//! The task that records how far a log in object storage is durable.
//!
//! A segment proves that earlier ones were stored, but no segment does that for the last ones. Their
//! loss would look like writes that never arrived. No commit waits for a watermark.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::{Bucket, BucketError, RetryPolicy};
use pagestore_types::{LogId, envelope::StoredFormat};
use tokio::time::{Instant, sleep_until};

use super::{replication::Destination, shared::SharedState};
use crate::format::{ObjectName, Watermark};

/// The shortest time between the starts of two writes.
const WATERMARK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn write_watermarks(shared: Arc<SharedState>) {
    // A retry sends the latest position.
    let single_attempt = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let bucket = shared.bucket.clone().with_retry_policy(single_attempt);
    let mut durable_position = shared.durable_position.subscribe();
    let mut next_write_time = Instant::now();
    // A segment may have become durable before this task started.
    durable_position.mark_changed();
    loop {
        let wait_until_due = async {
            _ = durable_position.changed().await;
            sleep_until(next_write_time).await;
        };
        if shared.stopped.run_until_cancelled(wait_until_due).await.is_none() {
            return;
        }
        let position = *durable_position.borrow_and_update();
        next_write_time = Instant::now() + WATERMARK_INTERVAL;
        // Log servers keep watermarks of their own, and a header proves everything below its trim.
        if shared.get_current_destination() == Destination::Store
            && shared.ledger.lock().statistics.untrimmed_segment_count > 0
            && store_watermark(&bucket, shared.log_id, position).await.is_err()
        {
            durable_position.mark_changed();
        }
    }
}

/// Every segment below `position` must be durable, in any destination.
pub(super) async fn store_watermark(
    bucket: &Bucket,
    log_id: LogId,
    position: u64,
) -> Result<(), BucketError> {
    let key = ObjectName::Watermark(position).get_key(log_id);
    bucket.put(&key, Watermark { log_id, position }.encode()).await
}
