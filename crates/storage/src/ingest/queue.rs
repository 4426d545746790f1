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

use std::{collections::VecDeque, sync::Arc};

use pagestore_commit_log::{DurabilityTicket, LogEntry, LogPayload};
use pagestore_layer_store::{LayerStore, Priority};
use pagestore_scheduler::TokenBucket;
use pagestore_types::{CommitInfo, Lsn, Timestamp, WriterEpochStart};
use tokio::{sync::oneshot, task::yield_now, time::Instant};

use crate::{
    Result,
    attachment::{Attachment, CommitDigests, CommitTicket, ShutdownMode},
    ingest::{
        backpressure::{MAX_QUEUED_ENTRY_COUNT, UnflushedMemory},
        open_layers::OpenPeriod,
    },
    view::{
        applier::{DurableEntry, IndexedCommit, LogApplier},
        durable_state::DurableState,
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

    pub fn has_queued_entries(&self) -> bool {
        !self.queue.is_empty()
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
    pub applier: LogApplier,
    /// The durable state at the last freeze, which is what a flush stores.
    pub frozen: DurableState,
    open_period: Option<OpenPeriod>,
}

impl AppliedState {
    pub fn new(applier: LogApplier) -> Self {
        let frozen = applier.get_view().get_durable_state();
        Self { is_closed: false, applier, frozen, open_period: None }
    }

    pub fn freeze_layer(&mut self) {
        self.applier.freeze_layer();
        self.open_period = None;
        self.frozen = self.applier.get_view().get_durable_state();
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
        self.store.activity.record_request();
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
            let (mut payload, mut charged_bytes, mut indexed_commit) = (None, 0, None);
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
                indexed_commit = Some(self.view.index_commit(commit, *time).await);
            }
            if !self.apply_and_acknowledge(
                &mut self.applied.lock(),
                payload,
                charged_bytes,
                indexed_commit,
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
        indexed_commit: Option<IndexedCommit>,
    ) -> bool {
        let store = &self.store;
        if applied.is_closed {
            return false;
        }
        let (mut used_bytes, mut open_bytes, mut long_pages) = (0, None, Vec::new());
        if let Some(payload) = &payload {
            let entry = match (payload, indexed_commit) {
                (_, Some(commit)) => {
                    applied.freeze_layer();
                    DurableEntry::IndexedCommit(commit)
                }
                (LogPayload::Commit { commit, time }, None) => {
                    DurableEntry::Commit { commit, time: *time }
                }
                (LogPayload::WriterEpoch(start), None) => DurableEntry::WriterEpoch(*start),
            };
            let outcome =
                applied.applier.apply_entry(entry).expect("admission has checked previous_lsn");
            if let (Some(outcome), LogPayload::Commit { commit, .. }) = (outcome, payload) {
                used_bytes = outcome.added_memory_bytes;
                (open_bytes, long_pages) = (Some(outcome.memory_bytes), outcome.long_pages);
                self.view.get_traffic().ingested_bytes.add(commit.get_byte_count() as u64);
                store.counters.ingested_bytes.add(commit.get_byte_count() as u64);
            }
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

        let (entry, publication) = {
            let mut admission = self.admission.lock();
            let Some(entry) = admission.queue.pop_front() else { return false };
            admission.front_number += 1;
            admission.memory.settle_commit(charged_bytes, used_bytes);
            let publication = applied.applier.publish_entries();
            if admission.queue.is_empty() {
                admission.queue.shrink_to(16);
            }
            (entry, publication)
        };
        let _ = entry.reply.send(Ok(publication.lsn));
        drop(publication);

        if charged_bytes > MAX_UNSLICED_COMMIT_BYTES
            || open_bytes >= Some(store.config.get_max_open_bytes_per_database())
        {
            applied.freeze_layer();
            self.schedule_flush();
        } else if !long_pages.is_empty() {
            // In the foreground, because a preempted replay would hold the layer's lock against ingest.
            let task = self.view.clone().replay_long_pages(long_pages);
            self.spawn_task(self.view.get_request_scope(), Priority::Foreground, "replay", task);
        }
        true
    }

    /// Makes `commit`, which the stored manifest and the map have, the end of the log.
    pub(crate) fn publish_streamed_commit(&self, commit: CommitInfo) {
        let mut applied = self.applied.lock();
        if applied.is_closed {
            return;
        }
        let outcome = applied.applier.apply_entry(DurableEntry::FlushedCommit(commit));
        outcome.expect("a flushed commit has no previous_lsn to check");
        let publication = {
            let mut admission = self.admission.lock();
            (admission.last_lsn, admission.last_time) = (commit.lsn, commit.time);
            admission.last_page_count = commit.page_count;
            admission.next_writer = None;
            applied.applier.publish_entries()
        };
        drop(publication);
        applied.freeze_layer();
    }
}
