//! The path of a log entry: admit, append to the commit log, wait until durable, apply, publish,
//! acknowledge.
//!
//! Invariants:
//! - Entries are appended to the log and to `queue` under the `admission` lock, so both have the
//!   same order. At most one ingest task runs. It takes entries from the front, and
//!   [tickets](commit_ticket) take the others. Both hold the `applied` lock to take one.
//! - An entry is applied only after it is durable (I1), and acknowledged only after the durable
//!   LSN has been published.
//! - Nothing is admitted once `is_closed` is set. Nothing is published or acknowledged once the
//!   queue has been refused, because publishing pops the queue under the same lock (I6).
//! - The `applied` lock is held from applying an entry until it is published, so a freeze, which
//!   also takes it, never sees a commit that is applied but may still be refused.

pub(crate) mod admission;
pub(crate) mod commit_ticket;
mod inherited_entries;

use std::{sync::Arc, time::Duration};

use pagestore_commit_log::{LogEntry, LogPayload};
use pagestore_layer_store::{LayerStore, Priority};
use pagestore_manifest::Manifest;
use pagestore_platform::yield_after_time_slice;
use pagestore_types::CommitInfo;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::{
    admission::{AdmissionState, AdmittedEntry, LoggedEntry, QueuedEntry},
    commit_ticket::CommitTicket,
};
use super::commit_digests::CommitDigests;
use crate::{
    context::DatabaseContext,
    feed::FollowerFeed,
    metadata::manifest_update::ManifestWriter,
    services::{AttachmentServices, open_layers::OpenPeriod},
    tasks::{Callback, TaskSupervisor},
    view::{
        DatabaseView,
        applier::{DurableEntry, IndexedCommit, LogApplier},
        durable_state::DurableState,
    },
};

/// A commit that may need more memory than this takes milliseconds to index. It gets a layer of its
/// own, which is built in slices before any lock is taken.
const MAX_UNSLICED_COMMIT_BYTES: u64 = 16 << 20;
/// A ticket applies a commit of at most this many records.
const MAX_TICKET_RECORD_COUNT: usize = 1024;
/// Applying an entry costs as much as this many of its records.
const ENTRY_COST: usize = 16;

const INGEST_TIMEOUT: Duration = Duration::from_secs(3);
const APPLY_TIMEOUT: Duration = Duration::from_secs(1);

const APPLY_FAILPOINT: &str = "ingest.before_apply";

struct AppliedState {
    is_closed: bool,
    applier: LogApplier,
    /// The durable state at the last freeze, which is what a flush stores.
    frozen: DurableState,
    open_period: Option<OpenPeriod>,
}

impl AppliedState {
    fn new(applier: LogApplier) -> Self {
        let frozen = applier.get_view().get_durable_state();
        Self { is_closed: false, applier, frozen, open_period: None }
    }

    fn freeze_layer(&mut self) {
        self.applier.freeze_layer();
        self.open_period = None;
        self.frozen = self.applier.get_view().get_durable_state();
    }
}

/// The entries of one database from their admission until their acknowledgement.
///
/// Lock order: `applied`, then `admission` or the map lock of the view. None is held across an await.
pub(crate) struct IngestQueue {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    tasks: Arc<TaskSupervisor>,
    services: Arc<AttachmentServices>,
    manifest: Arc<ManifestWriter>,
    feed: Arc<FollowerFeed>,
    admission: Mutex<AdmissionState>,
    applied: Mutex<AppliedState>,
    /// Is called when the open layer has been frozen because it is full.
    schedule_flush: Callback,
}

impl IngestQueue {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        applier: LogApplier,
        digests: CommitDigests,
        schedule_flush: Callback,
    ) -> Arc<Self> {
        let durable = context.view.get_durable_state();
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            tasks: context.tasks.clone(),
            services: context.services.clone(),
            manifest: manifest.clone(),
            feed: context.feed.clone(),
            admission: Mutex::new(AdmissionState::new(&context.store, &durable, digests)),
            applied: Mutex::new(AppliedState::new(applier)),
            schedule_flush,
        })
    }

    /// Queues an entry, or a barrier. The ticket resolves
    /// once it and every earlier entry have been applied.
    pub(super) fn enqueue(
        self: &Arc<Self>,
        admission: &mut AdmissionState,
        entry: Option<AdmittedEntry>,
    ) -> CommitTicket {
        self.store.activity.record_request();
        let (reply, mut ticket) = CommitTicket::create();
        if entry.is_none() && admission.queue.is_empty() {
            let _ = reply.send(Ok(admission.last_lsn));
            return ticket;
        }
        admission.remove_abandoned_barriers();
        let record_count = entry.as_ref().and_then(|entry| entry.locations.as_ref()).map(Vec::len);
        let (database_id, generation) = (self.store.database_id, self.store.generation);
        let logged = entry.map(|entry| {
            self.feed.push_entry(&entry.payload, admission.queue.len());
            let log_entry = LogEntry { database_id, generation, payload: entry.payload.clone() };
            LoggedEntry { entry, durability: self.services.log.append(log_entry) }
        });
        let number = admission.front_number + admission.queue.len() as u64;
        let earlier_cost = admission.queue.back().map_or(0, |entry| entry.cumulative_cost);
        let cumulative_cost = earlier_cost + ENTRY_COST + record_count.unwrap_or(0);
        admission.queue.push_back(QueuedEntry { logged, reply, cumulative_cost });
        if record_count.is_some_and(|count| count <= MAX_TICKET_RECORD_COUNT)
            && self.store.has_generation_copy()
            && !self.has_apply_failpoint()
        {
            ticket.entry = Some((self.clone(), number));
        } else {
            self.assign_to_ingest_task(admission, number);
        }
        ticket
    }

    /// Only the ingest task performs the failpoint, which may block its thread.
    fn has_apply_failpoint(&self) -> bool {
        let failpoints = &self.store.process.environment.failpoints;
        failpoints.is_armed(APPLY_FAILPOINT, Some(self.store.database_id))
    }

    /// Makes the ingest task responsible for the entries through `number`.
    fn assign_to_ingest_task(self: &Arc<Self>, admission: &mut AdmissionState, number: u64) {
        admission.task_end_number = admission.task_end_number.max(number + 1);
        if admission.is_task_responsible_for_front()
            && !std::mem::replace(&mut admission.has_ingest_task, true)
        {
            // If the gate is closed, shutdown is about to refuse the queue.
            let task = self.clone().run_ingest();
            self.tasks.spawn_task(&self.tasks.scopes.ingest, Priority::Foreground, "ingest", task);
        }
    }

    async fn run_ingest(self: Arc<Self>) {
        let take_front_entry = || {
            let _applied = self.applied.lock();
            let mut admission = self.admission.lock();
            admission.has_ingest_task = admission.is_task_responsible_for_front();
            admission.has_ingest_task.then(|| admission.queue[0].logged.take())
        };
        loop {
            let Some(logged) = take_front_entry() else { return };
            let (mut entry, mut indexed_commit) = (None, None);
            if let Some(logged) = logged {
                let is_durable =
                    self.manifest.ensure_generation_copy(Priority::Foreground).await.is_ok()
                        && logged.durability.await.is_ok();
                if !is_durable || self.store.reach_failpoint(APPLY_FAILPOINT).await.is_err() {
                    self.tasks.abandon_attachment();
                    return;
                }
                entry = Some(logged.entry);
            }
            if let Some(AdmittedEntry { payload, charged_bytes, .. }) = &entry
                && let LogPayload::Commit { commit, time } = payload
                && *charged_bytes > MAX_UNSLICED_COMMIT_BYTES
            {
                let outcome = self.view.index_commit(commit, *time).await;
                indexed_commit = Some(outcome.expect("admission has checked previous_lsn"));
            }
            if !self.apply_and_acknowledge(&mut self.applied.lock(), entry, indexed_commit) {
                return;
            }
            yield_after_time_slice().await;
        }
    }

    /// Completes the entry at the front of the queue. Returns `false` if ingest is closed.
    fn apply_and_acknowledge(
        self: &Arc<Self>,
        applied: &mut AppliedState,
        entry: Option<AdmittedEntry>,
        indexed_commit: Option<IndexedCommit>,
    ) -> bool {
        let store = &self.store;
        if applied.is_closed {
            return false;
        }
        let (mut used_bytes, mut open_bytes, mut long_pages) = (0, None, Vec::new());
        let charged_bytes = entry.as_ref().map_or(0, |entry| entry.charged_bytes);
        if let Some(AdmittedEntry { payload, locations, .. }) = &entry {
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
            let outcome = applied
                .applier
                .apply_located_entry(entry, locations.as_deref())
                .expect("admission has checked previous_lsn");
            if let (Some(outcome), LogPayload::Commit { commit, .. }) = (outcome, payload) {
                used_bytes = outcome.added_memory_bytes;
                open_bytes = Some(outcome.memory_bytes - outcome.padding_bytes);
                long_pages = outcome.long_pages;
                self.view.get_traffic().ingested_bytes.add(commit.get_byte_count() as u64);
                store.counters.ingested_bytes.add(commit.get_byte_count() as u64);
            }
            let period = applied.open_period.get_or_insert_with(|| {
                let age = store.process.environment.apply_jitter(store.config.max_unflushed_age);
                OpenPeriod::start(
                    &self.services.open_layers,
                    store.database_id,
                    Instant::now() + age,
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
            (self.schedule_flush)();
        } else if !long_pages.is_empty() && self.view.queue_long_pages(long_pages) {
            // In the foreground, because a preempted replay would hold the layer's lock against ingest.
            let task = self.view.clone().replay_long_pages();
            self.tasks.spawn_task(
                self.view.get_request_scope(),
                Priority::Foreground,
                "replay",
                task,
            );
        }
        true
    }

    /// Makes `commit`, which the stored manifest and the map have, the end of the log.
    pub(super) fn publish_streamed_commit(&self, commit: CommitInfo) {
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

    pub(super) fn lock_admission(&self) -> parking_lot::MutexGuard<'_, AdmissionState> {
        self.admission.lock()
    }

    /// Freezes the open layer, and returns the state that a flush of it stores.
    pub(super) fn freeze_open_layer(&self) -> DurableState {
        let mut applied = self.applied.lock();
        applied.freeze_layer();
        applied.frozen.clone()
    }

    /// Returns `false`, and freezes nothing, while an entry is being applied.
    pub(super) fn try_freeze_open_layer(&self) -> bool {
        self.applied.try_lock().map(|mut applied| applied.freeze_layer()).is_some()
    }

    pub(super) fn get_frozen_state(&self) -> DurableState {
        self.applied.lock().frozen.clone()
    }

    /// It waits for no lock, and returns `true` while an entry is being applied.
    pub(crate) fn may_have_open_layer(&self) -> bool {
        self.applied.try_lock().is_none_or(|applied| applied.applier.has_open_layer())
    }

    pub(crate) fn has_open_stream(&self) -> bool {
        self.admission.lock().has_open_stream()
    }

    pub(crate) fn has_queued_entries(&self) -> bool {
        self.admission.lock().has_queued_entries()
    }

    pub(crate) fn get_unflushed_bytes(&self) -> u64 {
        self.admission.lock().memory.get_byte_count()
    }

    pub(crate) fn release_unflushed_bytes(&self, byte_count: u64) {
        self.admission.lock().memory.release_bytes(byte_count);
    }

    pub(crate) fn store_digests(&self, manifest: &mut Manifest) {
        self.admission.lock().digests.store_digests(manifest);
    }

    pub(crate) fn wait_for_admitted_entries(self: &Arc<Self>) -> CommitTicket {
        self.enqueue(&mut self.admission.lock(), None)
    }

    /// Ends the streams of tokens below `token_generation`. The ticket resolves after all admitted entries.
    pub(crate) fn end_revoked_streams(self: &Arc<Self>, token_generation: u64) -> CommitTicket {
        let mut admission = self.admission.lock();
        admission.end_revoked_streams(token_generation);
        self.enqueue(&mut admission, None)
    }

    /// Step 3 of a shutdown. Returns the state at the final freeze,
    /// or `None` if a commit is stuck half applied.
    pub(crate) async fn close_ingest(
        self: &Arc<Self>,
        waits_for_commits: bool,
    ) -> Option<DurableState> {
        let barrier = {
            let mut admission = self.admission.lock();
            admission.is_closed = true;
            self.enqueue(&mut admission, None)
        };
        if waits_for_commits {
            let _ = timeout(INGEST_TIMEOUT, barrier).await;
        }
        let final_freeze = async {
            loop {
                if let Some(mut applied) = self.applied.try_lock() {
                    applied.is_closed = true;
                    applied.freeze_layer();
                    return applied.frozen.clone();
                }
                sleep(Duration::from_millis(1)).await;
            }
        };
        let frozen = timeout(APPLY_TIMEOUT, final_freeze).await.ok();
        self.admission.lock().refuse_queued_entries();
        self.tasks.scopes.ingest.cancel();
        frozen
    }
}
