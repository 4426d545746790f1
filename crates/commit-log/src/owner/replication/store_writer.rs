//! Writes the tail to object storage, several segments at a time.
//!
//! A position is written with the same bytes until it holds them or a seal. It is never skipped.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use pagestore_bucket::{Bucket, WriteOutcome};

use super::tail::Tail;
use crate::{
    LogClosed,
    format::ObjectName,
    owner::{shared::SharedState, watermark::WatermarkWriter},
    retry::{AdaptiveHedge, HedgedResult},
};

type SegmentWrite = BoxFuture<'static, HedgedResult<Result<WriteOutcome, LogClosed>>>;

pub(super) struct StoreWriter {
    /// Every segment from this writer's first position up to here is stored.
    stored_end: u64,
    /// The writes of the positions from `stored_end`.
    writes: FuturesOrdered<SegmentWrite>,
    hedge: AdaptiveHedge,
    watermarks: WatermarkWriter,
}

impl StoreWriter {
    pub fn new(shared: &SharedState, first_position: u64) -> Self {
        let hedge = AdaptiveHedge::new(shared.config.segment_policy.hedge_factor);
        let watermarks = WatermarkWriter::new(shared, first_position);
        Self { stored_end: first_position, writes: FuturesOrdered::new(), hedge, watermarks }
    }

    /// Returns the position below which the store has the segments and a watermark that proves it.
    pub fn get_proven_end(&self) -> u64 {
        self.watermarks.stored_position
    }

    pub fn estimate_queueing_delay(&self) -> Duration {
        self.hedge.estimate_queueing_delay()
    }

    /// Starts the writes of new segments, and consumes the results in position order.
    pub fn poll_writes(
        &mut self,
        context: &mut Context<'_>,
        shared: &Arc<SharedState>,
        tail: &Tail,
    ) {
        for position in self.stored_end + self.writes.len() as u64..tail.get_end() {
            let content = tail.get_segment(position).expect("only durable segments are trimmed");
            let (shared, hedge) = (shared.clone(), self.hedge.hedge.clone());
            let write = async move {
                let (key, content) =
                    (&ObjectName::Segment(position).get_key(shared.log_id), &content);
                let create =
                    |bucket: Bucket| async move { bucket.create(key, content.clone()).await };
                hedge
                    .run_request(|| shared.write_checked(&shared.runtimes.segments.bucket, create))
                    .await
            };
            self.writes.push_back(write.boxed());
        }
        while let Poll::Ready(Some(result)) = self.writes.poll_next_unpin(context) {
            if !matches!(result.value, Ok(WriteOutcome::Written(_))) {
                // No later result may advance `stored_end`.
                self.writes.push_front(std::future::pending().boxed());
                return shared.fence("a seal occupies the position of the next segment");
            }
            if self.stored_end == self.get_proven_end() {
                shared.ledger.lock().statistics.watermark_wait_count += 1;
            }
            self.stored_end += 1;
            self.hedge.record_latency(&result);
            if result.was_hedged {
                shared.ledger.lock().statistics.hedged_request_count += 1;
            }
        }
        self.watermarks.poll_writes(context, shared, self.stored_end);
    }
}
