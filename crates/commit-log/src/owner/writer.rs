//! The task that writes segments and bulk packs, several at a time, and completes tickets.
//!
//! Invariants:
//! - Results are consumed in position order, so a ticket completes only when its segment and all
//!   earlier ones are stored.
//! - A position is written with the same bytes until it holds them or a seal. It is never skipped.
//! - A pack is stored before a segment refers to it.
//! - A run is in the ledger before its ticket completes, so coverage cannot arrive before the run.

use std::{panic::resume_unwind, sync::Arc};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use pagestore_bucket::{Bucket, Payload, WriteOutcome};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::{
    batcher::{PendingFragment, SegmentItem, StoredPack},
    ledger::{DurableSegment, PackInfo},
    shared::SharedState,
};
use crate::{
    Coverage, LogClosed,
    format::{ContainerBuilder, ContainerKind, Fragment, Run},
    retry::{AdaptiveHedge, Hedge, HedgedResult},
};

/// A segment with the fragments that it makes durable.
struct SegmentWrite {
    segment: DurableSegment,
    fragments: Vec<PendingFragment>,
    result: HedgedResult<Result<WriteOutcome, LogClosed>>,
}

pub(super) struct Writer {
    shared: Arc<SharedState>,
    next_position: u64,
    segment_writes: FuturesOrdered<BoxFuture<'static, SegmentWrite>>,
    segment_hedge: AdaptiveHedge,
    pack_writes:
        FuturesOrdered<AbortOnDropHandle<(StoredPack, HedgedResult<Result<(), LogClosed>>)>>,
    pack_hedge: AdaptiveHedge,
}

impl Writer {
    pub fn new(shared: Arc<SharedState>) -> Self {
        Self {
            next_position: 0,
            segment_writes: FuturesOrdered::new(),
            segment_hedge: AdaptiveHedge::new(shared.config.segment_policy.hedge_factor),
            pack_writes: FuturesOrdered::new(),
            pack_hedge: AdaptiveHedge::new(shared.config.bulk_policy.hedge_factor),
            shared,
        }
    }

    pub async fn run(mut self) {
        let shared = self.shared.clone();
        let mut stopped = std::pin::pin!(shared.stopped.cancelled());
        loop {
            let due_time = self.start_due_writes();
            tokio::select! {
                biased;
                () = &mut stopped => break,
                Some(write) = self.segment_writes.next() => self.complete_segment(write),
                Some(write) = self.pack_writes.next() => match write {
                    Ok((pack, result)) => self.complete_pack(pack, &result),
                    Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                    Err(_) => break,
                },
                () = shared.writer_wakeup.notified() => {}
                () = async { sleep_until(due_time.expect("the branch is enabled")).await },
                    if due_time.is_some() => {}
            }
        }
        // Dropping the writes in flight fails their tickets.
    }

    /// Returns the time at which the next write is due.
    fn start_due_writes(&mut self) -> Option<Instant> {
        loop {
            let now = Instant::now();
            let (items, fragments, due_time) = self.shared.update_batcher(|batcher| {
                (batcher.cut_segment(now), batcher.cut_pack(now), batcher.get_due_time(now))
            })?;
            if let Some(items) = items {
                self.start_segment(items);
            }
            if let Some(fragments) = fragments {
                self.start_pack(fragments);
            }
            if due_time.is_none_or(|due_time| due_time > now) {
                return due_time;
            }
        }
    }

    fn start_segment(&mut self, mut items: Vec<SegmentItem>) {
        let durable_position = *self.shared.durable_position.borrow();
        let kind = ContainerKind::Segment { position: self.next_position, durable_position };
        self.next_position += 1;
        let capacity = items.iter().map(SegmentItem::estimate_byte_count).sum();
        let mut builder = ContainerBuilder::new(self.shared.log_id, kind, capacity);
        add_segment_items(&mut builder, &items);
        let encoded = builder.finish();

        let byte_count = encoded.get_byte_count();
        let mut segment = DurableSegment { byte_count, runs: encoded.runs, packs: Vec::new() };
        // Small commits come first, so that they are acknowledged before bulk data is applied.
        items.sort_by_key(|item| matches!(item, SegmentItem::Pack(_)));
        let mut fragments = Vec::with_capacity(items.len());
        for item in items {
            match item {
                SegmentItem::Inline(pending) => fragments.push(pending),
                SegmentItem::Pack(pack) => {
                    let grace_period = self.shared.config.bulk_grace_period;
                    let info = PackInfo::new(pack.byte_count, pack.sequence, grace_period);
                    segment.packs.push((pack.sequence, info));
                    fragments.extend(pack.fragments);
                }
            }
        }

        let (shared, hedge) = (self.shared.clone(), self.segment_hedge.hedge.clone());
        let (key, payload) = (encoded.key, Payload::from(encoded.chunks));
        let write = async move {
            let (key, payload) = (&key, &payload);
            let create = |bucket: Bucket| async move { bucket.create(key, payload.clone()).await };
            let result = hedge.run_request(|| shared.write_checked(&shared.bucket, create)).await;
            SegmentWrite { segment, fragments, result }
        };
        self.segment_writes.push_back(write.boxed());
    }

    fn complete_segment(&mut self, SegmentWrite { segment, fragments, result }: SegmentWrite) {
        if !matches!(result.value, Ok(WriteOutcome::Written(_))) {
            return self.shared.fence("a seal occupies the position of the next segment");
        }
        self.segment_hedge.record_latency(&result);
        let durable_position = {
            let mut ledger = self.shared.ledger.lock();
            ledger.statistics.hedged_request_count += u64::from(result.was_hedged);
            ledger.record_segment(segment)
        };
        let complete = self.shared.update_batcher(|batcher| {
            batcher.adapt_segment_interval(self.segment_hedge.estimate_queueing_delay());
            batcher.complete_segment(&fragments)
        });
        for stream in complete.unwrap_or_default() {
            self.shared.ledger.lock().remove_covered_runs(stream, Coverage::All);
        }
        for completer in fragments.into_iter().filter_map(|pending| pending.completer) {
            completer.mark_durable();
        }
        self.shared.durable_position.send_replace(durable_position);
    }

    /// Encodes in another task, because megabytes of checksumming would delay the segments.
    fn start_pack(&mut self, fragments: Vec<PendingFragment>) {
        let sequence = self.shared.ledger.lock().allocate_pack();
        let hedge = self.pack_hedge.hedge.clone();
        let write = write_pack(self.shared.clone(), sequence, fragments, hedge);
        self.pack_writes.push_back(AbortOnDropHandle::new(tokio::spawn(write)));
    }

    fn complete_pack(&mut self, pack: StoredPack, result: &HedgedResult<Result<(), LogClosed>>) {
        self.pack_hedge.record_latency(result);
        self.shared.ledger.lock().statistics.hedged_request_count += u64::from(result.was_hedged);
        self.shared.update_batcher(|batcher| batcher.complete_pack(pack));
    }
}

/// Adds `items` grouped by stream. The sort is stable, so each stream keeps its order.
fn add_segment_items(builder: &mut ContainerBuilder, items: &[SegmentItem]) {
    enum Part<'a> {
        Fragment(&'a Fragment),
        Reference(&'a Run),
    }
    let mut parts = Vec::with_capacity(items.len());
    for item in items {
        match item {
            SegmentItem::Inline(pending) => {
                parts.push((pending.stream, Part::Fragment(&pending.fragment)));
            }
            SegmentItem::Pack(pack) => {
                parts.extend(pack.runs.iter().map(|run| (run.stream, Part::Reference(run))));
            }
        }
    }
    parts.sort_by_key(|(stream, _)| *stream);
    for (stream, part) in parts {
        match part {
            Part::Fragment(fragment) => builder.add_fragment(stream, fragment),
            Part::Reference(run) => builder.add_reference(run),
        }
    }
}

async fn write_pack(
    shared: Arc<SharedState>,
    sequence: u64,
    mut fragments: Vec<PendingFragment>,
    hedge: Hedge,
) -> (StoredPack, HedgedResult<Result<(), LogClosed>>) {
    fragments.sort_by_key(|pending| pending.stream);
    let mut builder = ContainerBuilder::new(shared.log_id, ContainerKind::Pack { sequence }, 0);
    for pending in &fragments {
        builder.add_fragment(pending.stream, &pending.fragment);
    }
    let encoded = builder.finish();
    // After an error the log has stopped, so no segment will refer to the pack.
    let result = hedge.run_request(|| shared.put_checked(&shared.bucket, &encoded)).await;
    let byte_count = encoded.get_byte_count();
    (StoredPack { sequence, byte_count, runs: encoded.runs, fragments }, result)
}
