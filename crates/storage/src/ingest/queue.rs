//! The path of a log entry: admit, append to the commit log, wait until durable, apply, publish,
//! acknowledge.
//!
//! Invariants:
//! - Entries are appended to the log and to `queue` under the `admission` lock, so both have the
//!   same order. At most one ingest task runs. It takes entries from the front, and while there is
//!   none, [tickets](super::commit_ticket) do. Both hold the `applied` lock to take one.
//! - An entry is applied only after it is durable (I1), and acknowledged only after the durable
//!   LSN has been published.
//! - Nothing is admitted once `is_closed` is set. Nothing is published or acknowledged once the
//!   queue has been refused, because publishing pops the queue under the same lock (I6).
//! - The `applied` lock is held from applying an entry until it is published, so a freeze, which
//!   also takes it, never sees a commit that is applied but may still be refused.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use pagestore_commit_log::{DurabilityTicket, LogEntry, LogPayload};
use pagestore_layer_store::{LayerStore, Priority};
use pagestore_layers::{AppendOutcome, MemoryLayer};
use pagestore_scheduler::TokenBucket;
use pagestore_types::{CommitInfo, Lsn, Timestamp, WriterEpochStart};
use tokio::{sync::oneshot, task::yield_now, time::Instant};

use crate::{
    Result,
    attachment::{
        Attachment, CommitDigests, CommitTicket, DurableState, ShutdownMode, record_writer_epoch,
    },
    ingest::{
        backpressure::{MAX_QUEUED_ENTRY_COUNT, UnflushedMemory},
        open_layers::OpenPeriod,
    },
};

/// A commit that may need more memory than this takes milliseconds to index. It gets a layer of its
/// own, which is built in slices before any lock is taken.
const MAX_UNSLICED_COMMIT_BYTES: u64 = 16 << 20;
/// The ingest task yields after applying this much. When a slow pack is finally stored, thousands of
/// bulk commits become durable at once, and small commits must not wait for them.
const INGEST_SLICE_BYTES: u64 = 64 << 10;
/// A ticket applies a commit that needs at most this much memory and has fewer than so many entries
/// before it, which takes about as long as a read.
const MAX_TICKET_COMMIT_BYTES: u64 = 32 << 10;
const MAX_TICKET_ENTRY_COUNT: usize = 16;

const APPLY_FAILPOINT: &str = "ingest.before_apply";

pub(crate) struct LoggedEntry {
    pub payload: LogPayload,
    /// The memory that was charged at its admission.
    pub charged_bytes: u64,
    pub durability: DurabilityTicket,
}

struct QueuedEntry {
    /// `None` for a barrier, and after the ingest task has taken it.
    logged: Option<LoggedEntry>,
    reply: oneshot::Sender<Result<Lsn>>,
}

/// The end of the log, including entries that are not durable yet.
pub(crate) struct AdmissionState {
    pub is_closed: bool,
    pub has_opened_writer: bool,
    /// The last commit stream that was begun.
    pub stream: Option<Arc<super::commit_stream::CommitStream>>,
    /// The last stream that was begun for a stored commit, with which it is compared.
    pub resent_stream: Option<Arc<super::commit_stream::CommitStream>>,
    /// Nothing is appended to the log, because the manifest CAS of a streamed commit is in flight.
    pub is_paused: bool,
    pub last_lsn: Lsn,
    /// Is dropped when `last_lsn` rises. It exists only while something waits for that.
    pub next_writer: Option<Box<super::writer::NextWriter>>,
    pub last_time: Timestamp,
    pub last_page_count: u64,
    pub writer_epochs: Arc<Vec<WriterEpochStart>>,
    pub digests: CommitDigests,
    /// Covers the queue and the memory layers.
    pub memory: UnflushedMemory,
    /// Slows the sender down while flushes or compactions are behind.
    pub pacer: TokenBucket,
    queue: VecDeque<QueuedEntry>,
    /// How many entries have left `queue`, which is the number of the entry at its front.
    front_number: u64,
    has_ingest_task: bool,
}

impl AdmissionState {
    pub fn new(store: &LayerStore, durable: &DurableState, digests: CommitDigests) -> Self {
        Self {
            is_closed: false,
            has_opened_writer: false,
            stream: None,
            resent_stream: None,
            is_paused: false,
            last_lsn: durable.commit.lsn,
            next_writer: None,
            last_time: durable.commit.time,
            last_page_count: durable.commit.page_count,
            writer_epochs: durable.writer_epochs.clone(),
            digests,
            memory: UnflushedMemory::new(store),
            pacer: TokenBucket::default(),
            queue: VecDeque::new(),
            front_number: 0,
            has_ingest_task: false,
        }
    }

    pub fn is_queue_full(&self) -> bool {
        self.queue.len() >= MAX_QUEUED_ENTRY_COUNT
    }

    /// Returns the entry `number`, unless it has left the queue or the ingest task is responsible for it.
    pub fn get_unattended_entry(&mut self, number: u64) -> Option<&mut LoggedEntry> {
        let index = number.checked_sub(self.front_number).filter(|_| !self.has_ingest_task)?;
        self.queue.get_mut(index as usize)?.logged.as_mut()
    }

    /// Takes the front entry, while [`Self::get_unattended_entry`] has the entry `last_number`.
    pub fn take_unattended_entry(&mut self, last_number: u64) -> Option<LoggedEntry> {
        self.get_unattended_entry(last_number)?;
        self.queue.front_mut()?.logged.take()
    }

    /// Before the queue grows, removes the barriers for which nothing waits. The front entry stays,
    /// because the ingest task may have taken its payload.
    fn remove_abandoned_barriers(&mut self) {
        let length = self.queue.len();
        // Tickets find their entries by number only while no ingest task runs.
        if self.has_ingest_task && length == self.queue.capacity() {
            let mut is_front = true;
            self.queue.retain(|entry| {
                std::mem::take(&mut is_front) || entry.logged.is_some() || !entry.reply.is_closed()
            });
            self.front_number += (length - self.queue.len()) as u64;
            self.queue.reserve(self.queue.len());
        }
    }

    /// Refuses every queued entry. They may still become durable, which their senders find out
    /// from the next attachment.
    pub fn refuse_queued_entries(&mut self) {
        self.queue = VecDeque::new();
    }
}

pub(crate) struct AppliedState {
    pub is_closed: bool,
    pub open_layer: Option<Arc<MemoryLayer>>,
    /// The durable state at the last freeze, which is what a flush stores.
    pub frozen: DurableState,
    open_period: Option<OpenPeriod>,
}

impl AppliedState {
    pub fn new(durable: &DurableState) -> Self {
        let frozen = durable.clone();
        Self { is_closed: false, open_layer: None, frozen, open_period: None }
    }
}

impl Attachment {
    /// Queues a payload with the memory that was charged for it, or a barrier. The ticket resolves
    /// once it and every earlier entry have been applied.
    pub(crate) fn enqueue(
        self: &Arc<Self>,
        admission: &mut AdmissionState,
        payload: Option<(LogPayload, u64)>,
    ) -> CommitTicket {
        let (reply, mut ticket) = CommitTicket::create();
        if payload.is_none() && admission.queue.is_empty() {
            let _ = reply.send(Ok(admission.last_lsn));
            return ticket;
        }
        admission.remove_abandoned_barriers();
        let is_small =
            matches!(payload, Some((LogPayload::Commit { .. }, ..=MAX_TICKET_COMMIT_BYTES)));
        let (database_id, generation) = (self.get_id(), self.store.generation);
        let logged = payload.map(|(payload, charged_bytes)| {
            let entry = LogEntry { database_id, generation, payload: payload.clone() };
            LoggedEntry { payload, charged_bytes, durability: self.services.log.append(entry) }
        });
        let index = admission.queue.len();
        admission.queue.push_back(QueuedEntry { logged, reply });
        if is_small
            && index < MAX_TICKET_ENTRY_COUNT
            && !admission.has_ingest_task
            && self.store.has_generation_copy()
            && !self.has_apply_failpoint()
        {
            ticket.entry = Some((self.clone(), admission.front_number + index as u64));
        } else {
            self.start_ingest_task(admission);
        }
        ticket
    }

    /// Only the ingest task performs the failpoint, which may block its thread.
    pub(crate) fn has_apply_failpoint(&self) -> bool {
        self.store.process.environment.failpoints.is_armed(APPLY_FAILPOINT, Some(self.get_id()))
    }

    /// Makes the ingest task responsible for the queue, until that is empty.
    pub(crate) fn start_ingest_task(self: &Arc<Self>, admission: &mut AdmissionState) {
        if !admission.queue.is_empty() && !std::mem::replace(&mut admission.has_ingest_task, true) {
            // If the gate is closed, shutdown is about to refuse the queue.
            let task = self.clone().run_ingest();
            self.spawn_task(&self.scopes.ingest, Priority::Foreground, "ingest", task);
        }
    }

    async fn run_ingest(self: Arc<Self>) {
        let take_front_entry = || {
            let _applied = self.applied.lock();
            let mut admission = self.admission.lock();
            admission.has_ingest_task = !admission.queue.is_empty();
            admission.queue.front_mut().map(|entry| entry.logged.take())
        };
        let mut slice_bytes = 0;
        loop {
            let Some(logged) = take_front_entry() else { return };
            let (mut payload, mut charged_bytes, mut own_layer) = (None, 0, None);
            if let Some(logged) = logged {
                let is_durable = self.ensure_generation_copy(Priority::Foreground).await.is_ok()
                    && logged.durability.await.is_ok();
                if !is_durable || self.store.reach_failpoint(APPLY_FAILPOINT).await.is_err() {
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
            if !self.apply_and_acknowledge(
                &mut self.applied.lock(),
                payload,
                charged_bytes,
                own_layer,
            ) {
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

    /// Completes the entry at the front of the queue. Returns `false` if ingest is closed.
    pub(crate) fn apply_and_acknowledge(
        self: &Arc<Self>,
        applied: &mut AppliedState,
        payload: Option<LogPayload>,
        charged_bytes: u64,
        own_layer: Option<(Arc<MemoryLayer>, AppendOutcome)>,
    ) -> bool {
        let store = &self.store;
        if applied.is_closed {
            return false;
        }
        let (mut durable, mut long_pages) = (self.durable.borrow().clone(), Vec::new());
        let (mut used_bytes, mut open_bytes) = (0, None);
        match &payload {
            Some(LogPayload::Commit { commit, time }) => {
                let outcome = match own_layer {
                    Some((layer, outcome)) => {
                        self.freeze(applied);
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
                (open_bytes, long_pages) = (Some(outcome.memory_bytes), outcome.long_pages);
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
        if payload.is_some() {
            let period = applied.open_period.get_or_insert_with(|| {
                let max_age =
                    store.process.environment.apply_jitter(store.config.max_unflushed_age);
                OpenPeriod::start(
                    &self.services.open_layers,
                    self.get_id(),
                    Instant::now() + max_age,
                )
            });
            open_bytes.inspect(|&byte_count| period.set_byte_count(byte_count));
        }

        let durable_lsn = durable.commit.lsn;
        let entry = {
            let mut admission = self.admission.lock();
            let Some(entry) = admission.queue.pop_front() else { return false };
            admission.front_number += 1;
            admission.memory.settle_commit(charged_bytes, used_bytes);
            self.durable.send_modify(|state| {
                self.durable_lsn.store(durable_lsn.0, Ordering::Release);
                *state = durable;
            });
            if admission.queue.is_empty() {
                admission.queue.shrink_to(16);
            }
            entry
        };
        let _ = entry.reply.send(Ok(durable_lsn));
        self.lsn_waiters.wake_through(durable_lsn);

        if charged_bytes > MAX_UNSLICED_COMMIT_BYTES
            || open_bytes >= Some(store.config.get_max_open_bytes_per_database())
        {
            self.freeze(applied);
            self.schedule_flush();
        } else if !long_pages.is_empty() {
            // In the foreground, because a preempted replay would hold the layer's lock against ingest.
            let task = self.clone().replay_long_pages(long_pages);
            self.spawn_task(&self.scopes.requests, Priority::Foreground, "replay", task);
        }
        true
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
    pub(crate) fn freeze(&self, applied: &mut AppliedState) {
        applied.open_layer = None;
        applied.open_period = None;
        applied.frozen = self.durable.borrow().clone();
    }
}
