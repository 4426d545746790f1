//! The task that writes segments and bulk packs, several at a time, and completes tickets.
//!
//! Invariants:
//! - A ticket completes only when its segment and all earlier ones are durable.
//! - A pack is stored before a segment refers to it.
//! - A run is in the ledger before its ticket completes, so coverage cannot arrive before the run.

use std::{collections::VecDeque, future::poll_fn, panic::resume_unwind, sync::Arc, task::Poll};

use futures::{StreamExt, stream::FuturesOrdered};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    batcher::{PendingFragment, SegmentItem, StoredPack},
    indexer::INDEXING_BATCH_RUN_COUNT,
    ledger::{DurableSegment, PackInfo},
    replication::{Replicator, ReplicatorCommand},
    shared::SharedState,
    ticket::complete_tickets,
};
use crate::{
    Coverage, LogClosed,
    format::{ContainerBuilder, ContainerKind, Fragment, Run},
    retry::{AdaptiveHedge, Hedge, HedgedResult},
};

type PackResult = HedgedResult<Result<(), LogClosed>>;

/// A segment with the fragments that it makes durable.
struct SegmentWrite {
    segment: DurableSegment,
    fragments: Vec<PendingFragment>,
}

pub(super) struct Writer {
    shared: Arc<SharedState>,
    replicator: Replicator,
    /// The segments whose tickets have not completed. They are the last ones of the log.
    segment_writes: VecDeque<SegmentWrite>,
    pack_writes: FuturesOrdered<AbortOnDropHandle<(StoredPack, PackResult)>>,
    pack_hedge: AdaptiveHedge,
}

impl Writer {
    pub fn new(shared: Arc<SharedState>) -> Self {
        Self {
            replicator: Replicator::new(shared.clone()),
            segment_writes: VecDeque::new(),
            pack_writes: FuturesOrdered::new(),
            pack_hedge: AdaptiveHedge::new(shared.config.bulk_policy.hedge_factor),
            shared,
        }
    }

    pub async fn run(mut self, mut commands: mpsc::Receiver<ReplicatorCommand>) {
        let shared = self.shared.clone();
        let mut stopped = std::pin::pin!(shared.stopped.cancelled());
        loop {
            let due_time = self.start_due_writes();
            let replicator = &mut self.replicator;
            let first_position = replicator.get_next_position() - self.segment_writes.len() as u64;
            let durable_segments = poll_fn(|context| {
                replicator.poll_destinations(context);
                match replicator.get_durable_position() - first_position {
                    0 => Poll::Pending,
                    segment_count => Poll::Ready(segment_count),
                }
            });
            tokio::select! {
                biased;
                () = &mut stopped => break,
                Some(command) = commands.recv() => self.replicator.handle_command(command),
                Some(write) = self.pack_writes.next() => match write {
                    Ok((pack, result)) => self.complete_pack(pack, &result),
                    Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                    Err(_) => break,
                },
                segment_count = durable_segments => {
                    (0..segment_count).for_each(|_| self.complete_segment());
                }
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
            let destination = self.replicator.get_destination_status();
            let (items, fragments, due_time) = self.shared.update_batcher(|batcher| {
                batcher.set_destination_status(destination);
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
        let kind = ContainerKind::Segment {
            position: self.replicator.get_next_position(),
            durable_position: self.replicator.get_durable_position(),
        };
        let capacity = items.iter().map(SegmentItem::estimate_byte_count).sum();
        let mut builder = ContainerBuilder::new(self.shared.log_id, kind, capacity);
        add_segment_items(&mut builder, &items);
        let encoded = builder.finish();

        let byte_count = encoded.get_byte_count();
        self.replicator.push_segment(encoded.chunks[0].clone(), encoded.runs.len());
        let is_replicated = self.replicator.estimate_store_queueing_delay().is_none();
        let mut segment =
            DurableSegment { byte_count, is_replicated, runs: encoded.runs, packs: Vec::new() };
        // Small commits come first, so that they are acknowledged before bulk data is applied.
        items.sort_by_key(|item| matches!(item, SegmentItem::Pack(_)));
        let mut fragments = Vec::with_capacity(items.len());
        for item in items {
            match item {
                SegmentItem::Inline(pending) => fragments.push(pending),
                SegmentItem::Pack(pack) => {
                    let grace_period = self.shared.config.bulk_grace_period;
                    let info =
                        PackInfo::new(pack.byte_count, &pack.runs, pack.sequence, grace_period);
                    segment.packs.push((pack.sequence, info));
                    fragments.extend(pack.fragments);
                }
            }
        }
        self.segment_writes.push_back(SegmentWrite { segment, fragments });
    }

    /// Completes the oldest segment in flight.
    fn complete_segment(&mut self) {
        let SegmentWrite { segment, mut fragments } =
            self.segment_writes.pop_front().expect("a durable segment was in flight");
        let (durable_position, unindexed_run_count) = {
            let mut ledger = self.shared.ledger.lock();
            (ledger.record_segment(segment), ledger.unindexed_runs.len())
        };
        let now = Instant::now();
        let complete =
            self.shared.update_batcher(|batcher| batcher.complete_segment(&fragments, now));
        for stream in complete.unwrap_or_default() {
            self.shared.remove_covered_runs(stream, Coverage::All);
        }
        complete_tickets(
            fragments.iter_mut().filter_map(|pending| pending.completer.take()).collect(),
        );
        self.shared.durable_position.send_replace(durable_position);
        if unindexed_run_count >= INDEXING_BATCH_RUN_COUNT {
            self.shared.indexer_wakeup.notify_one();
        }
    }

    /// Uses another runtime, because checksumming and sending megabytes would delay the segments.
    fn start_pack(&mut self, fragments: Vec<PendingFragment>) {
        let sequence = self.shared.ledger.lock().allocate_pack();
        let hedge = self.pack_hedge.hedge.clone();
        let write = write_pack(self.shared.clone(), sequence, fragments, hedge);
        self.pack_writes.push_back(AbortOnDropHandle::new(self.shared.foreground.spawn(write)));
    }

    fn complete_pack(&mut self, pack: StoredPack, result: &PackResult) {
        self.pack_hedge.record_latency(result);
        self.shared.ledger.lock().statistics.hedged_request_count += u64::from(result.was_hedged);
        let write_time = self.shared.pack_bucket.estimate_log_write_time(1);
        self.shared.update_batcher(|batcher| {
            batcher.adapt_bulk_policy(self.pack_hedge.get_median_latency(), write_time);
            batcher.complete_pack(pack, Instant::now());
        });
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
) -> (StoredPack, PackResult) {
    fragments.sort_by_key(|pending| pending.stream);
    let mut builder = ContainerBuilder::new(shared.log_id, ContainerKind::Pack { sequence }, 0);
    for pending in &fragments {
        builder.add_fragment(pending.stream, &pending.fragment);
    }
    let encoded = builder.finish();
    // After an error the log has stopped, so no segment will refer to the pack.
    let result = hedge.run_request(|| shared.put_checked(&shared.pack_bucket, &encoded)).await;
    let byte_count = encoded.get_byte_count();
    (StoredPack { sequence, byte_count, runs: encoded.runs, fragments }, result)
}
