//! The end of a database's log, under the one lock that orders commits, epochs and streams.

use std::{collections::VecDeque, sync::Arc};

use pagestore_commit_log::{DurabilityTicket, LogPayload};
use pagestore_layer_store::LayerStore;
use pagestore_layers::RecordLocation;
use pagestore_scheduler::TokenBucket;
use pagestore_types::{ApiError, Lsn, Timestamp, WriterEpoch, WriterEpochStart, WriterToken};
use tokio::sync::oneshot;

use super::commit_ticket::CommitTicket;
use crate::{
    Result,
    ingest::{
        commit_digests::CommitDigests,
        stream_state::CommitStream,
        throttling::{MAX_QUEUED_ENTRY_COUNT, THROTTLED_RETRY_AFTER_MS, ThrottlingCause},
        unflushed_memory::UnflushedMemory,
    },
    view::{durable_state::DurableState, epoch_history::get_last_epoch},
};

/// An epoch that has been admitted. It may be used once `durability` has resolved.
#[derive(Debug)]
pub struct PendingEpoch {
    pub epoch: WriterEpoch,
    pub durability: CommitTicket,
}

/// The caller of `CommitWriter::wait_for_admission`.
pub(crate) struct NextWriter {
    pub token: Option<WriterToken>,
    pub reply: oneshot::Sender<PendingEpoch>,
}

pub(crate) struct AdmittedEntry {
    pub payload: LogPayload,
    /// The memory that was charged at its admission.
    pub charged_bytes: u64,
    /// Of the records of a commit, if they are known.
    pub locations: Option<Vec<RecordLocation>>,
}

pub(crate) struct LoggedEntry {
    pub entry: AdmittedEntry,
    pub durability: DurabilityTicket,
}

pub(super) struct QueuedEntry {
    /// `None` for a barrier, and after the ingest task has taken it.
    pub(super) logged: Option<LoggedEntry>,
    pub(super) reply: oneshot::Sender<Result<Lsn>>,
    /// The cost of applying this entry and earlier ones, in records. Only differences have a meaning.
    pub(super) cumulative_cost: usize,
}

/// The end of the log, including entries that are not durable yet.
pub(crate) struct AdmissionState {
    pub is_closed: bool,
    pub has_opened_writer: bool,
    /// The last commit stream that was begun.
    pub stream: Option<Arc<CommitStream>>,
    /// The last stream that was begun for a stored commit, with which it is compared.
    pub resent_stream: Option<Arc<CommitStream>>,
    /// Nothing is appended to the log, because the manifest CAS of a streamed commit is in flight.
    pub is_paused: bool,
    pub last_lsn: Lsn,
    /// Is dropped when `last_lsn` rises. It exists only while something waits for that.
    pub next_writer: Option<Box<NextWriter>>,
    pub last_time: Timestamp,
    pub last_page_count: u64,
    pub writer_epochs: Arc<Vec<WriterEpochStart>>,
    pub digests: CommitDigests,
    /// Covers the queue and the memory layers.
    pub memory: UnflushedMemory,
    /// Slows the sender down while flushes or compactions are behind.
    pub pacer: TokenBucket,
    pub(super) queue: VecDeque<QueuedEntry>,
    /// How many entries have left `queue`, which is the number of the entry at its front.
    pub(super) front_number: u64,
    pub(super) has_ingest_task: bool,
    /// The ingest task is responsible for the entries below this number, which include all barriers.
    pub(super) task_end_number: u64,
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
            task_end_number: 0,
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
        let index =
            number.checked_sub(self.front_number).filter(|_| number >= self.task_end_number)?;
        self.queue.get_mut(index as usize)?.logged.as_mut()
    }

    pub(super) fn is_task_responsible_for_front(&self) -> bool {
        self.front_number < self.task_end_number && !self.queue.is_empty()
    }

    /// Returns whether the entries that are durable cost more than `max_cost` to apply, apart from the first.
    pub(super) fn has_durable_backlog(&self, max_cost: usize) -> bool {
        let end_cost = self.queue.front().map_or(0, |entry| entry.cumulative_cost) + max_cost;
        let index = self.queue.partition_point(|entry| entry.cumulative_cost <= end_cost);
        let logged = self.queue.get(index).and_then(|entry| entry.logged.as_ref());
        logged.is_some_and(|logged| logged.durability.is_durable())
    }

    /// Before the queue grows, removes the barriers for which nothing waits. The front entry stays,
    /// because the ingest task may have taken its payload.
    pub(super) fn remove_abandoned_barriers(&mut self) {
        let length = self.queue.len();
        // The entries of tickets follow all barriers, so their numbers do not change.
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

    /// Returns whether a commit of `epoch` after `previous_lsn` would continue the log.
    pub fn is_next_commit(&self, epoch: WriterEpoch, previous_lsn: Lsn) -> bool {
        epoch != WriterEpoch::ZERO
            && epoch == get_last_epoch(&self.writer_epochs)
            && previous_lsn == self.last_lsn
    }

    pub fn find_epoch(&self, token: WriterToken) -> Option<WriterEpoch> {
        self.writer_epochs.iter().find(|start| start.token == token).map(|start| start.epoch)
    }

    pub fn ensure_not_paused(&self) -> Result<()> {
        if self.is_paused {
            let error = ApiError::throttled(ThrottlingCause::StreamedCommit.to_string());
            return Err(error.with_retry_after_ms(THROTTLED_RETRY_AFTER_MS));
        }
        Ok(())
    }

    /// Bounds the barriers and epochs in the queue, which stay there if their request is cancelled.
    pub fn ensure_queue_capacity(&self) -> Result<()> {
        if self.is_queue_full() {
            let error = ApiError::throttled(ThrottlingCause::Queue.to_string());
            return Err(error.with_retry_after_ms(THROTTLED_RETRY_AFTER_MS));
        }
        Ok(())
    }

    /// Ends the stream, which another write has superseded.
    #[inline]
    pub fn end_stream(&mut self) {
        if let Some(stream) = self.stream.take() {
            stream.replacement_signal.notify_one();
        }
    }

    pub fn end_revoked_streams(&mut self, token_generation: u64) {
        let is_revoked = |stream: &mut Arc<CommitStream>| {
            stream.token_generation.is_some_and(|generation| generation < token_generation)
        };
        for slot in [&mut self.stream, &mut self.resent_stream] {
            slot.take_if(is_revoked).inspect(|stream| stream.replacement_signal.notify_one());
        }
    }

    pub fn has_open_stream(&self) -> bool {
        let mut streams = self.stream.iter().chain(&self.resent_stream);
        streams.any(|stream| stream.progress.borrow().outcome.is_none())
    }

    pub fn end_resent_stream(&mut self) {
        if let Some(stream) = self.resent_stream.take() {
            stream.replacement_signal.notify_one();
        }
    }
}
