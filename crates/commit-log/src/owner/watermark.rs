//! Records how far a log in object storage is stored, before that part is acknowledged. It is used only at
//! format level 3, whose sealers and trims may not know the copies of segments.
//!
//! A watermark is sent only after the segments below it are stored, so no crash leaves it without them.
//! Each has a key of its own.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagestore_bucket::{Bucket, BucketError};
use pagestore_types::{LogId, envelope::StoredFormat};

use super::shared::SharedState;
use crate::{
    LogClosed,
    format::{ObjectName, Watermark},
    retry::{AdaptiveHedge, HedgedResult},
};

/// The segments that are stored while this many watermarks are in flight share the next one.
const MAX_IN_FLIGHT_COUNT: usize = 4;

type WatermarkWrite = BoxFuture<'static, (u64, HedgedResult<Result<(), LogClosed>>)>;

pub(super) struct WatermarkWriter {
    /// The highest stored watermark, or the first position.
    pub stored_position: u64,
    started_position: u64,
    writes: FuturesUnordered<WatermarkWrite>,
    hedge: AdaptiveHedge,
}

impl WatermarkWriter {
    pub fn new(shared: &SharedState, first_position: u64) -> Self {
        Self {
            stored_position: first_position,
            started_position: first_position,
            writes: FuturesUnordered::new(),
            hedge: AdaptiveHedge::new(shared.config.segment_policy.hedge_factor),
        }
    }

    /// Advances `stored_position` towards `segment_end`, below which all segments must be stored.
    pub fn poll_writes(
        &mut self,
        context: &mut Context<'_>,
        shared: &Arc<SharedState>,
        segment_end: u64,
    ) {
        loop {
            if self.started_position < segment_end && self.writes.len() < MAX_IN_FLIGHT_COUNT {
                self.start_write(shared.clone(), segment_end);
            }
            let Poll::Ready(Some((position, result))) = self.writes.poll_next_unpin(context) else {
                return;
            };
            // After an error the log has stopped.
            if result.value.is_ok() {
                self.stored_position = self.stored_position.max(position);
                self.hedge.record_latency(&result);
            }
            if result.was_hedged {
                shared.ledger.lock().statistics.hedged_request_count += 1;
            }
        }
    }

    fn start_write(&mut self, shared: Arc<SharedState>, position: u64) {
        self.started_position = position;
        let (log_id, hedge) = (shared.log_id, self.hedge.hedge.clone());
        let write = async move {
            let put = |bucket| async move { store_watermark(&bucket, log_id, position).await };
            let bucket = &shared.runtimes.segments.bucket;
            (position, hedge.run_request(|| shared.write_checked(bucket, put)).await)
        };
        self.writes.push(write.boxed());
    }
}

/// Every segment below `position` must be in object storage, or durable in another destination.
pub(super) async fn store_watermark(
    bucket: &Bucket,
    log_id: LogId,
    position: u64,
) -> Result<(), BucketError> {
    let key = ObjectName::Watermark(position).get_key(log_id);
    bucket.put(&key, Watermark { log_id, position }.encode()).await
}
