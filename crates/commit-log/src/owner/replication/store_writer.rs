//! Writes the tail to object storage, several segments at a time.
//!
//! A position is written with the same bytes until it holds them or a seal. It is never skipped.
//!
//! A segment proves that earlier ones were stored, but no segment does that for the last ones. Their loss
//! would look like writes that never arrived, so each is acknowledged only together with a copy.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use pagestore_bucket::{Bucket, WriteOutcome};

use super::tail::Tail;
use crate::{
    LogClosed,
    format::ObjectName,
    owner::shared::SharedState,
    retry::{AdaptiveHedge, Hedge, HedgedResult},
};

type SegmentWrite = BoxFuture<'static, HedgedResult<Result<WriteOutcome, LogClosed>>>;

pub(super) struct StoreWriter {
    /// Every segment from this writer's first position up to here is stored, with its copy.
    stored_end: u64,
    /// The writes of the positions from `stored_end`.
    writes: FuturesOrdered<SegmentWrite>,
    hedge: AdaptiveHedge,
}

impl StoreWriter {
    pub fn new(shared: &SharedState, first_position: u64) -> Self {
        let hedge = AdaptiveHedge::new(shared.config.segment_policy.hedge_factor);
        Self { stored_end: first_position, writes: FuturesOrdered::new(), hedge }
    }

    pub fn get_stored_end(&self) -> u64 {
        self.stored_end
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
            let hedge = self.hedge.hedge.clone();
            let write = write_segment(shared.clone(), hedge, position, content);
            self.writes.push_back(write.boxed());
        }
        while let Poll::Ready(Some(result)) = self.writes.poll_next_unpin(context) {
            if !matches!(result.value, Ok(WriteOutcome::Written(_))) {
                // No later result may advance `stored_end`.
                self.writes.push_front(std::future::pending().boxed());
                return shared.fence("a seal occupies the position of the next segment");
            }
            self.stored_end += 1;
            self.hedge.record_latency(&result);
            if result.was_hedged {
                shared.ledger.lock().statistics.hedged_request_count += 1;
            }
        }
    }
}

/// Returns the latency of the segment's own request, which the hedge delay is derived from.
async fn write_segment(
    shared: Arc<SharedState>,
    hedge: Hedge,
    position: u64,
    content: Bytes,
) -> HedgedResult<Result<WriteOutcome, LogClosed>> {
    let (bucket, content) = (&shared.runtimes.segments.bucket, &content);
    let [key, copy_key] = &[ObjectName::Segment(position), ObjectName::SegmentCopy(position)]
        .map(|name| name.get_key(shared.log_id));
    let create_segment = async {
        let create = |bucket: Bucket| async move { bucket.create(key, content.clone()).await };
        let result = hedge.run_request(|| shared.write_checked(bucket, create)).await;
        // A fence does not wait for the copy.
        if matches!(result.value, Ok(WriteOutcome::Written(_))) { Ok(result) } else { Err(result) }
    };
    let put_copy = async {
        let put = |bucket: Bucket| async move { bucket.put(copy_key, content.clone()).await };
        Ok(hedge.run_request(|| shared.write_checked(bucket, put)).await)
    };
    match tokio::try_join!(biased; create_segment, put_copy) {
        Ok((segment, copy)) => HedgedResult {
            value: copy.value.and(segment.value),
            latency: segment.latency,
            was_hedged: segment.was_hedged || copy.was_hedged,
        },
        Err(segment) => segment,
    }
}
