//! The path of a log entry: admit, append to the commit log, wait until durable, apply, publish,
//! acknowledge.
//!
//! Invariants:
//! - Entries are appended to the log and to `queue` under the `admission` lock, so both have the
//!   same order. At most one ingest task runs, and it takes entries from the front.
//! - An entry is applied only after it is durable (I1), and acknowledged only after the durable
//!   LSN has been published.
//! - Nothing is admitted once `is_closed` is set. Nothing is published or acknowledged once the
//!   queue has been refused, because publishing pops the queue under the same lock (I6).
//! - The `applied` lock is held from applying an entry until it is published, so a freeze, which
//!   also takes it, never sees a commit that is applied but may still be refused.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll},
};

use pagestore_commit_log::{DurabilityTicket, LogEntry, LogPayload};
use pagestore_layers::{AppendOutcome, MemoryLayer};
use pagestore_scheduler::TokenBucket;
use pagestore_types::{ApiError, CommitInfo, Lsn, Timestamp, WriterEpochStart};
use tokio::{sync::oneshot, task::yield_now, time::Instant};

use super::{
    Attachment, DurableState, ShutdownMode, backpressure::UnflushedMemory, record_writer_epoch,
};
use crate::{Result, files::LayerStore, process::Priority};

/// A commit that may need more memory than this takes milliseconds to index. It gets a layer of its
/// own, which is built in slices before any lock is taken.
const MAX_UNSLICED_COMMIT_BYTES: u64 = 16 << 20;
/// The ingest task yields after applying this much. When a slow pack is finally stored, thousands of
/// bulk commits become durable at once, and small commits must not wait for them.
const INGEST_SLICE_BYTES: u64 = 64 << 10;

/// Resolves to the durable LSN that acknowledges a commit.
#[derive(Debug)]
pub struct CommitTicket(oneshot::Receiver<Result<Lsn>>);

impl CommitTicket {
    pub(super) fn create() -> (oneshot::Sender<Result<Lsn>>, Self) {
        let (sender, receiver) = oneshot::channel();
        (sender, Self(receiver))
    }
}

impl Future for CommitTicket {
    type Output = Result<Lsn>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<Lsn>> {
        Pin::new(&mut self.0).poll(context).map(|reply| {
            reply.unwrap_or_else(|_| {
                let message = "the database shut down before the request was acknowledged";
                Err(ApiError::unavailable(message))
            })
        })
    }
}

struct LoggedEntry {
    payload: LogPayload,
    /// The memory that was charged at its admission.
    charged_bytes: u64,
    durability: DurabilityTicket,
}

struct QueuedEntry {
    /// `None` for a barrier, and after the ingest task has taken it.
    logged: Option<LoggedEntry>,
    reply: oneshot::Sender<Result<Lsn>>,
}

/// The end of the log, including entries that are not durable yet.
pub(super) struct AdmissionState {
    pub is_closed: bool,
    pub has_opened_writer: bool,
    /// The last commit stream that was begun.
    pub stream: Option<Arc<super::commit_stream::CommitStream>>,
    /// Nothing is appended to the log, because the manifest CAS of a streamed commit is in flight.
    pub is_paused: bool,
    pub last_lsn: Lsn,
    /// Is dropped when `last_lsn` rises. It exists only while something waits for that.
    pub next_writer: Option<Box<super::writer::NextWriter>>,
    pub last_time: Timestamp,
    pub writer_epochs: Arc<Vec<WriterEpochStart>>,
    /// Covers the queue and the memory layers.
    pub memory: UnflushedMemory,
    /// Slows the sender down while flushes or compactions are behind.
    pub pacer: TokenBucket,
    /// Nonempty exactly while the ingest task runs.
    queue: VecDeque<QueuedEntry>,
}

impl AdmissionState {
    pub fn new(store: &LayerStore, durable: &DurableState) -> Self {
        Self {
            is_closed: false,
            has_opened_writer: false,
            stream: None,
            is_paused: false,
            last_lsn: durable.commit.lsn,
            next_writer: None,
            last_time: durable.commit.time,
            writer_epochs: durable.writer_epochs.clone(),
            memory: UnflushedMemory::new(store),
            pacer: TokenBucket::default(),
            queue: VecDeque::new(),
        }
    }

    pub fn count_queued_entries(&self) -> usize {
        self.queue.len()
    }

    /// Refuses every queued entry. They may still become durable, which their senders find out
    /// from the next attachment.
    pub fn refuse_queued_entries(&mut self) {
        self.queue = VecDeque::new();
    }
}

pub(super) struct AppliedState {
    pub is_closed: bool,
    pub open_layer: Option<Arc<MemoryLayer>>,
    pub open_bytes: u64,
    /// The durable state at the last freeze, which is what a flush stores.
    pub frozen: DurableState,
    /// When the first entry after the last freeze was applied, and when it must be flushed.
    pub open_period: Option<(Instant, Instant)>,
}

impl AppliedState {
    pub fn new(durable: &DurableState) -> Self {
        let frozen = durable.clone();
        Self { is_closed: false, open_layer: None, open_bytes: 0, frozen, open_period: None }
    }
}

impl Attachment {
    /// Queues a payload with the memory that was charged for it, or a barrier. The ticket resolves
    /// once it and every earlier entry have been applied.
    pub(super) fn enqueue(
        self: &Arc<Self>,
        admission: &mut AdmissionState,
        payload: Option<(LogPayload, u64)>,
    ) -> CommitTicket {
        let (reply, ticket) = CommitTicket::create();
        if payload.is_none() && admission.queue.is_empty() {
            let _ = reply.send(Ok(admission.last_lsn));
            return ticket;
        }
        let (database_id, generation) = (self.get_id(), self.store.generation);
        let logged = payload.map(|(payload, charged_bytes)| {
            let entry = LogEntry { database_id, generation, payload: payload.clone() };
            LoggedEntry { payload, charged_bytes, durability: self.services.log.append(entry) }
        });
        admission.queue.push_back(QueuedEntry { logged, reply });
        if admission.queue.len() == 1 {
            // If the gate is closed, shutdown is about to refuse the queue.
            let task = self.clone().run_ingest();
            self.spawn_task(&self.scopes.ingest, Priority::Foreground, "ingest", task);
        }
        ticket
    }

    async fn run_ingest(self: Arc<Self>) {
        let mut slice_bytes = 0;
        loop {
            let Some(logged) = self.admission.lock().queue.front_mut().map(|e| e.logged.take())
            else {
                return;
            };
            let (mut payload, mut charged_bytes, mut own_layer) = (None, 0, None);
            if let Some(logged) = logged {
                let is_durable = logged.durability.await.is_ok();
                if !is_durable || self.store.reach_failpoint("ingest.before_apply").await.is_err() {
                    self.start_shutdown(ShutdownMode::Abandon);
                    return;
                }
                (payload, charged_bytes) = (Some(logged.payload), logged.charged_bytes);
            }
            if let Some(LogPayload::Commit { commit, time }) = &payload
                && charged_bytes > MAX_UNSLICED_COMMIT_BYTES
            {
                let layer = self.create_layer();
                let outcome = layer
                    .append_in_slices(
                        commit,
                        *time,
                        self.store.process.environment.get_cluster_time().latest,
                        yield_now,
                    )
                    .await;
                own_layer = Some((layer, outcome));
            }
            if !self.apply_and_acknowledge(payload, charged_bytes, own_layer) {
                return;
            }
            slice_bytes += charged_bytes;
            if slice_bytes >= INGEST_SLICE_BYTES {
                slice_bytes = 0;
                yield_now().await;
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Completes the entry at the front of the queue. Returns whether another follows.
    fn apply_and_acknowledge(
        self: &Arc<Self>,
        payload: Option<LogPayload>,
        charged_bytes: u64,
        own_layer: Option<(Arc<MemoryLayer>, AppendOutcome)>,
    ) -> bool {
        let store = &self.store;
        let mut applied = self.applied.lock();
        if applied.is_closed {
            return false;
        }
        let (mut durable, mut long_pages) = (self.durable.borrow().clone(), Vec::new());
        let mut used_bytes = 0;
        match &payload {
            Some(LogPayload::Commit { commit, time }) => {
                let outcome = match own_layer {
                    Some((layer, outcome)) => {
                        self.freeze(&mut applied);
                        applied.open_layer = Some(self.publish_layer(layer));
                        outcome
                    }
                    None => {
                        let layer = applied
                            .open_layer
                            .get_or_insert_with(|| self.publish_layer(self.create_layer()));
                        layer.append(
                            commit,
                            *time,
                            store.process.environment.get_cluster_time().latest,
                        )
                    }
                };
                used_bytes = outcome.added_memory_bytes;
                (applied.open_bytes, long_pages) = (outcome.byte_count, outcome.long_pages);
                durable.commit =
                    CommitInfo { lsn: commit.lsn, time: *time, page_count: commit.page_count };
                self.ingested_bytes.add(commit.get_byte_count() as u64);
                store.counters.ingested_bytes.add(commit.get_byte_count() as u64);
            }
            Some(LogPayload::WriterEpoch(start)) => {
                record_writer_epoch(Arc::make_mut(&mut durable.writer_epochs), *start);
            }
            None => {}
        }
        if payload.is_some() && applied.open_period.is_none() {
            let max_age = store.process.environment.apply_jitter(store.config.max_unflushed_age);
            applied.open_period = Some((Instant::now(), Instant::now() + max_age));
        }

        let durable_lsn = durable.commit.lsn;
        let (entry, has_next) = {
            let mut admission = self.admission.lock();
            let Some(entry) = admission.queue.pop_front() else { return false };
            admission.memory.replace_charge(charged_bytes, used_bytes);
            self.durable.send_modify(|state| {
                self.durable_lsn.store(durable_lsn.0, Ordering::Release);
                *state = durable;
            });
            if admission.queue.is_empty() {
                admission.queue.shrink_to(16);
            }
            (entry, !admission.queue.is_empty())
        };
        let _ = entry.reply.send(Ok(durable_lsn));
        self.lsn_waiters.wake_through(durable_lsn);

        if charged_bytes > MAX_UNSLICED_COMMIT_BYTES
            || applied.open_bytes >= store.config.get_max_open_bytes_per_database()
        {
            self.freeze(&mut applied);
            self.schedule_flush();
        } else if !long_pages.is_empty() {
            // In the foreground, because a preempted replay would hold the layer's lock against ingest.
            let task = self.clone().replay_long_pages(long_pages);
            self.spawn_task(&self.scopes.requests, Priority::Foreground, "replay", task);
        }
        has_next
    }

    fn create_layer(&self) -> Arc<MemoryLayer> {
        let previous_commit = self.durable.borrow().commit;
        Arc::new(MemoryLayer::new(
            self.store.process.allocate_id(),
            self.get_page_size(),
            previous_commit,
        ))
    }

    fn publish_layer(&self, layer: Arc<MemoryLayer>) -> Arc<MemoryLayer> {
        self.update_map(|map| map.memory_layers.push(layer.clone()));
        layer
    }

    /// Ends the open layer. It stays in the map, and the next commit opens a new one above it.
    pub(super) fn freeze(&self, applied: &mut AppliedState) {
        applied.open_layer = None;
        applied.open_bytes = 0;
        applied.open_period = None;
        applied.frozen = self.durable.borrow().clone();
    }
}
