//! The path of a log entry: admit, append to the commit log, wait until durable, apply, publish,
//! acknowledge.
//!
//! Invariants:
//! - Entries are appended to the log and to `queue` under the `admission` lock, so both have the
//!   same order. At most one ingest task runs, and it takes entries from the front.
//! - An entry is applied only after it is durable (I1), and acknowledged only after the durable
//!   LSN has been published.
//! - Nothing is admitted once `is_closed` is set. Nothing is published or acknowledged once the
//!   queue has been disowned, because publishing pops the queue under the same lock (I6).
//! - The `applied` lock is held from applying an entry until it is published, so a freeze, which
//!   also takes it, never sees a commit that is applied but may still be disowned.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll},
    time::Duration,
};

use pagestore_commit_log::{DurabilityTicket, LogEntry, LogPayload};
use pagestore_layers::MemoryLayer;
use pagestore_types::{ApiError, CommitInfo, Lsn, Timestamp, WriterEpochStart};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::{Attachment, DurableState, ShutdownMode, record_writer_epoch};
use crate::{
    Result,
    ingest_pacer::SenderPace,
    memory_budget::Reservation,
    node::{Node, Priority},
};

const MAX_QUEUED_ENTRY_COUNT: usize = 65_536;
/// A database whose unflushed data stays below this with a commit may use an eighth more memory than
/// the others have taken, so that bulk loads do not throttle small commits.
const SMALL_DATABASE_BYTES: u64 = 1 << 20;
/// The longest that a waiting sender goes without checking for capacity.
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(20);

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

struct QueuedEntry {
    /// `None` for a barrier, and after the ingest task has taken it.
    logged: Option<(LogPayload, DurabilityTicket)>,
    reply: oneshot::Sender<Result<Lsn>>,
}

/// The end of the log, including entries that are not durable yet.
pub(super) struct AdmissionState {
    pub is_closed: bool,
    pub has_opened_writer: bool,
    pub last_lsn: Lsn,
    pub last_time: Timestamp,
    pub writer_epochs: Arc<Vec<WriterEpochStart>>,
    /// Covers the queue and the memory layers.
    pub memory: Reservation,
    pub pace: SenderPace,
    /// Nonempty exactly while the ingest task runs.
    queue: VecDeque<QueuedEntry>,
}

impl AdmissionState {
    pub fn new(node: &Node, durable: &DurableState) -> Self {
        Self {
            is_closed: false,
            has_opened_writer: false,
            last_lsn: durable.commit.lsn,
            last_time: durable.commit.time,
            writer_epochs: durable.writer_epochs.clone(),
            memory: node.unflushed_memory.reserve(0),
            pace: SenderPace::default(),
            queue: VecDeque::new(),
        }
    }

    /// Refuses every queued entry. They may still become durable, which their senders find out
    /// from the next attachment.
    pub fn disown_queue(&mut self) {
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
    /// Returns whether a commit of `byte_count` bytes would be admitted now.
    pub fn has_ingest_capacity(&self, byte_count: u64) -> bool {
        !self.is_active()
            || self.find_throttling_cause(&self.admission.lock(), byte_count).is_none()
    }

    /// Waits until [`Self::has_ingest_capacity`] holds. The caller bounds the wait.
    pub async fn wait_for_ingest_capacity(&self, byte_count: u64) {
        loop {
            let released = self.get_node().unflushed_memory.released.notified();
            if self.has_ingest_capacity(byte_count) {
                return;
            }
            let _ = timeout(CAPACITY_POLL_INTERVAL, released).await;
        }
    }

    pub(super) fn find_throttling_cause(
        &self,
        admission: &AdmissionState,
        byte_count: u64,
    ) -> Option<&'static str> {
        let node = self.get_node();
        let database_bytes = admission.memory.get_byte_count();
        let mut server_limit = node.config.max_unflushed_bytes;
        if database_bytes + byte_count < SMALL_DATABASE_BYTES {
            server_limit += server_limit / 8 + node.unflushed_excess_bytes.load(Ordering::Relaxed);
        }
        if database_bytes >= node.config.get_max_unflushed_bytes_per_database() {
            Some("this database's flushes are behind")
        } else if node.unflushed_memory.get_used_bytes() >= server_limit {
            Some("the server's memory for unflushed commits is full")
        } else if self.maintenance.is_in_debt() {
            Some("this database's compaction is behind")
        } else if admission.pace.is_ahead() {
            Some("the reads of other databases are waiting for the local disk")
        } else if admission.queue.len() >= MAX_QUEUED_ENTRY_COUNT {
            Some("too many commits are waiting to become durable")
        } else {
            None
        }
    }

    /// Charges an admitted commit to the server's memory for unflushed commits.
    pub(super) fn reserve_commit_memory(&self, admission: &mut AdmissionState, byte_count: u64) {
        let node = self.get_node();
        let limit = node.config.max_unflushed_bytes;
        let used_bytes = node.unflushed_memory.get_used_bytes();
        if used_bytes < limit {
            let excess_bytes = (used_bytes + byte_count).saturating_sub(limit);
            node.unflushed_excess_bytes.store(excess_bytes, Ordering::Relaxed);
        }
        admission.memory.grow(byte_count);
    }

    /// Queues `payload`, or a barrier. The ticket resolves once it and every earlier entry have
    /// been applied.
    pub(super) fn enqueue(
        self: &Arc<Self>,
        admission: &mut AdmissionState,
        payload: Option<LogPayload>,
    ) -> CommitTicket {
        let (reply, ticket) = CommitTicket::create();
        if payload.is_none() && admission.queue.is_empty() {
            let _ = reply.send(Ok(admission.last_lsn));
            return ticket;
        }
        let (database_id, generation) = (self.get_id(), self.store.generation);
        let logged = payload.map(|payload| {
            let entry = LogEntry { database_id, generation, payload: payload.clone() };
            (payload, self.get_node().log.append(entry))
        });
        admission.queue.push_back(QueuedEntry { logged, reply });
        if admission.queue.len() == 1 {
            // If the gate is closed, shutdown is about to disown the queue.
            let task = self.clone().run_ingest();
            self.spawn_task(&self.scopes.ingest, Priority::Foreground, "ingest", task);
        }
        ticket
    }

    async fn run_ingest(self: Arc<Self>) {
        loop {
            let Some(logged) = self.admission.lock().queue.front_mut().map(|e| e.logged.take())
            else {
                return;
            };
            let mut payload = None;
            if let Some((logged_payload, ticket)) = logged {
                let is_durable = ticket.await.is_ok();
                if !is_durable || self.store.reach_failpoint("ingest.before_apply").await.is_err() {
                    self.start_shutdown(ShutdownMode::Abandon);
                    return;
                }
                payload = Some(logged_payload);
            }
            if !self.apply_and_acknowledge(payload) {
                return;
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Completes the entry at the front of the queue. Returns whether another follows.
    fn apply_and_acknowledge(self: &Arc<Self>, payload: Option<LogPayload>) -> bool {
        let node = self.get_node();
        let mut applied = self.applied.lock();
        if applied.is_closed {
            return false;
        }
        let (mut durable, mut long_pages) = (self.durable.borrow().clone(), Vec::new());
        match &payload {
            Some(LogPayload::Commit { commit, time }) => {
                let layer =
                    applied.open_layer.get_or_insert_with(|| self.open_layer(durable.commit));
                let outcome =
                    layer.append(commit, *time, node.environment.get_cluster_time().latest);
                (applied.open_bytes, long_pages) = (outcome.byte_count, outcome.long_pages);
                durable.commit =
                    CommitInfo { lsn: commit.lsn, time: *time, page_count: commit.page_count };
                self.ingested_bytes.add(commit.get_byte_count() as u64);
                node.counters.ingested_bytes.add(commit.get_byte_count() as u64);
            }
            Some(LogPayload::WriterEpoch(start)) => {
                record_writer_epoch(Arc::make_mut(&mut durable.writer_epochs), *start);
            }
            None => {}
        }
        if payload.is_some() && applied.open_period.is_none() {
            let max_age = node.environment.apply_jitter(node.config.max_unflushed_age);
            applied.open_period = Some((Instant::now(), Instant::now() + max_age));
        }

        let durable_lsn = durable.commit.lsn;
        let (entry, has_next) = {
            let mut admission = self.admission.lock();
            let Some(entry) = admission.queue.pop_front() else { return false };
            self.durable_lsn.store(durable_lsn.0, Ordering::Release);
            self.durable.send_replace(durable);
            if admission.queue.is_empty() {
                admission.queue.shrink_to(16);
            }
            (entry, !admission.queue.is_empty())
        };
        let _ = entry.reply.send(Ok(durable_lsn));

        if applied.open_bytes >= node.config.get_max_open_bytes_per_database() {
            self.freeze(&mut applied);
            self.schedule_flush();
        } else if !long_pages.is_empty() {
            // In the foreground, because a preempted replay would hold the layer's lock against ingest.
            let task = self.clone().replay_long_pages(long_pages);
            self.spawn_task(&self.scopes.requests, Priority::Foreground, "replay", task);
        }
        has_next
    }

    fn open_layer(&self, previous_commit: CommitInfo) -> Arc<MemoryLayer> {
        let id = self.get_node().allocate_id();
        let layer = Arc::new(MemoryLayer::new(id, self.get_page_size(), previous_commit));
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
