//! The shutdown of one attachment.
//!
//! It runs once, in a task of its own, and every caller joins that task. Each step has a timeout
//! and needs no help from the tasks that it stops, so it ends within 20 s whatever they do (I8):
//!
//! 1. Refuse new requests, and wake those that wait.
//! 2. Cancel compaction, eviction and garbage collection.
//! 3. Close ingest, wait for the admitted commits, and refuse what is left (I6).
//! 4. Freeze, flush and release the manifest, or write the tombstone. If this fails, nothing is
//!    lost: the manifest still names the commit log, which has the commits.
//! 5. Cancel everything else, close the gate and wait for it.
//! 6. Revoke the handle, and report what is stuck (I7).
//!
//! In a move, reads at or below the durable LSN are exempt from step 1, and step 5 waits until the
//! destination is ready. This *read period* overlaps the timeouts of steps 3 and 4, so it does not add
//! to the limit. Such pages never change, so serving them needs no ownership.

use std::{
    collections::BTreeSet,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{Arc, OnceLock, atomic::Ordering},
    time::Duration,
};

use futures::FutureExt;
use pagestore_commit_log::{Coverage, LogEntry, LogPayload};
use pagestore_layer_store::{FileMap, OutputOptions, Priority, RunWriter};
use pagestore_lifecycle::Spawner;
use pagestore_manifest::{
    CasOutcome, MAX_READ_PERIOD, OwnerEnd, Ownership, StoredRefusal, replace_manifest,
    write_tombstone,
};
use pagestore_scheduler::Permit;
use pagestore_types::{ApiError, LogId, ServerAddress, Timestamp, WriterEpochStart};
use tokio::{sync::watch, time::timeout};

use super::Attachment;
use crate::{
    Result,
    ingest::flush::iter_frozen_contents,
    services::reservations::ReleasedAttachment,
    view::{DatabaseView, durable_state::DurableState},
};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(11);
/// A slow or stuck release gives up its permit after this long, so that it delays no other.
const RELEASE_PERMIT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a release waits for the log entry of a refusal, which a closing log would drop. The log may
/// be stalled.
const REFUSAL_LOGGING_TIMEOUT: Duration = Duration::from_millis(250);
/// A final flush of more than this would delay other databases' commits in the foreground.
const MAX_FOREGROUND_FLUSH_BYTES: u64 = 1 << 20;

/// Commits wait during the read period, so it ends this long after the release at the latest.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ShutdownMode {
    /// Flush everything, and let `successor` attach.
    Release {
        successor: Option<ServerAddress>,
        keeps_local_files: bool,
        has_read_period: bool,
    },
    Delete,
    /// Leave the manifest as it is. Another server may own the database already.
    Abandon,
}

#[derive(Clone, Default)]
struct Progress {
    /// The result of step 4, once it has ended.
    handover: Option<Result<()>>,
    serves_reads: bool,
    is_finished: bool,
}

pub(crate) struct Shutdown {
    /// The time of the expiry clock at the start. The attachment accepts no later hold.
    expiry_time: Timestamp,
    view: Arc<DatabaseView>,
    mode: ShutdownMode,
    progress: watch::Sender<Progress>,
    /// The `former_owners` of the tombstone that a deletion has written.
    former_owners: OnceLock<BTreeSet<LogId>>,
}

impl Shutdown {
    async fn wait_until(&self, condition: impl FnMut(&Progress) -> bool) -> Result<()> {
        let mut progress = self.progress.subscribe();
        let progress = progress.wait_for(condition).await.expect("the sender is borrowed");
        progress.handover.clone().expect("step 4 has ended")
    }

    async fn run_read_period(&self) {
        let mut progress = self.progress.subscribe();
        let wait_for_destination = async {
            _ = progress.wait_for(|it| !it.serves_reads || it.handover.is_some()).await;
            let is_over = |it: &Progress| !it.serves_reads || it.handover != Some(Ok(()));
            _ = timeout(DESTINATION_TIMEOUT, progress.wait_for(is_over)).await;
        };
        _ = timeout(MAX_READ_PERIOD, wait_for_destination).await;
        self.end_read_period();
    }

    fn end_read_period(&self) {
        self.view.refuse_requests(false);
        self.progress.send_if_modified(|progress| std::mem::take(&mut progress.serves_reads));
    }
}

impl Attachment {
    /// Begins the shutdown, unless it has begun. Returns the mode that is in effect.
    pub(crate) fn start_shutdown(self: &Arc<Self>, mode: ShutdownMode) -> &ShutdownMode {
        let mut is_first = false;
        let shutdown = self.shutdown.get_or_init(|| {
            is_first = true;
            let serves_reads = matches!(mode, ShutdownMode::Release { has_read_period: true, .. });
            self.view.refuse_requests(serves_reads);
            Shutdown {
                view: self.view.clone(),
                mode,
                expiry_time: self.services.expiry_clock.get_time(),
                progress: watch::Sender::new(Progress { serves_reads, ..Progress::default() }),
                former_owners: OnceLock::new(),
            }
        });
        if is_first {
            self.services.active_count.fetch_sub(1, Ordering::Relaxed);
            self.store.activity.request_check();
            let spawner = self.store.process.create_spawner(Priority::Foreground, self.get_id());
            spawner.spawn_detached(self.clone().run_shutdown());
        }
        &shutdown.mode
    }

    fn get_shutdown(&self) -> &Shutdown {
        self.shutdown.get().expect("shutdown has begun")
    }

    /// Does nothing unless shutdown has begun.
    pub(crate) fn end_read_period(&self) {
        self.shutdown.get().inspect(|shutdown| shutdown.end_read_period());
    }

    /// Follows a successful shutdown in [`ShutdownMode::Delete`].
    pub(crate) fn list_former_owners_of_tombstone(&self) -> BTreeSet<LogId> {
        self.get_shutdown().former_owners.get().expect("the tombstone has been written").clone()
    }

    pub(crate) fn has_large_final_flush(&self) -> bool {
        self.queue.get_unflushed_bytes() > MAX_FOREGROUND_FLUSH_BYTES
    }

    /// Waits for step 4 and the read period of a shutdown that has begun. Returns its mode if step 4
    /// succeeded.
    pub(crate) async fn wait_for_handover(&self) -> Result<&ShutdownMode> {
        let shutdown = self.get_shutdown();
        shutdown
            .wait_until(|it| it.handover.is_some() && !it.serves_reads)
            .await
            .map(|()| &shutdown.mode)
    }

    /// Waits for step 4 of a shutdown that has begun, and returns its result.
    pub(crate) async fn wait_for_release(&self) -> Result<()> {
        self.get_shutdown().wait_until(|progress| progress.handover.is_some()).await
    }

    /// Waits for the end of a shutdown that has begun. Returns the result of step 4.
    pub(crate) async fn wait_for_shutdown(&self) -> Result<()> {
        self.get_shutdown().wait_until(|progress| progress.is_finished).await
    }

    /// Returns whether step 4 has succeeded.
    pub(super) fn is_handed_over(&self) -> bool {
        self.shutdown.get().is_some_and(|it| it.progress.borrow().handover == Some(Ok(())))
    }

    /// Returns whether a shutdown has begun that leaves the database to `server`.
    pub(crate) fn is_releasing_to(&self, server: &ServerAddress) -> bool {
        let mode = self.shutdown.get().map(|shutdown| &shutdown.mode);
        matches!(mode, Some(ShutdownMode::Release { successor: Some(it), .. }) if it == server)
    }

    pub(crate) fn is_shutdown_finished(&self) -> bool {
        self.shutdown.get().is_some_and(|shutdown| shutdown.progress.borrow().is_finished)
    }

    async fn run_shutdown(self: Arc<Self>) {
        let shutdown = self.get_shutdown();
        let (keeps_local_files, ()) =
            tokio::join!(biased; self.end_ownership(), shutdown.run_read_period());
        self.close_files(keeps_local_files).await;
        shutdown.progress.send_modify(|progress| progress.is_finished = true);
    }

    /// Steps 1 to 4. Returns whether the local files are likely to be needed again.
    async fn end_ownership(self: &Arc<Self>) -> bool {
        let Shutdown { mode, progress, .. } = self.get_shutdown();
        let database_id = self.get_id();
        self.view.get_request_scope().cancel();
        self.tasks.scopes.maintenance.cancel();
        let frozen = self.queue.close_ingest(matches!(mode, ShutdownMode::Release { .. })).await;
        self.tasks.scopes.flush.cancel();
        match mode {
            // A recoverable deletion begins with a release that has no successor.
            ShutdownMode::Delete | ShutdownMode::Release { successor: None, .. } => {
                self.feed.stop_followers();
            }
            ShutdownMode::Release { successor, .. } => {
                self.feed.release_followers(successor.as_ref())
            }
            ShutdownMode::Abandon => self.feed.release_followers(None),
        }

        // After a panic in step 4, the remaining steps must still run.
        let handover = AssertUnwindSafe(self.hand_over(mode, frozen)).catch_unwind();
        let create_error = |outcome| {
            ApiError::unavailable(format!("the final flush of database {database_id} {outcome}"))
        };
        let handover = match timeout(HANDOVER_TIMEOUT, handover).await {
            Ok(Ok(handover)) => handover,
            Ok(Err(_)) => Err(create_error("panicked")),
            Err(_) => Err(create_error("timed out")),
        };
        if let Err(error) = &handover {
            tracing::warn!(%database_id, %error, "shutting down without a handover");
            let version = self.manifest.peek_committed().stored.manifest.version;
            self.services.failures.manifest_versions.lock().insert(database_id, version);
        }
        // After a failed handover, the database is likely to be attached here again.
        let keeps_local_files = handover.is_err()
            || matches!(mode, ShutdownMode::Release { keeps_local_files: true, .. });
        progress.send_modify(|progress| progress.handover = Some(handover));
        keeps_local_files
    }

    /// Steps 5 and 6.
    async fn close_files(&self, keeps_local_files: bool) {
        let (store, database_id) = (&self.store, self.get_id());
        let stuck_tasks = store.close().await;
        if !stuck_tasks.is_empty() {
            tracing::error!(%database_id, ?stuck_tasks, "shutdown left stuck tasks behind");
            store.counters.stuck_shutdowns.add(1);
        }
        self.view.drop_map();
        self.queue.release_unflushed_bytes(u64::MAX);
        store.dispose_of_directory(keeps_local_files).await;
        store.counters.shutdowns.add(1);
    }

    /// Step 4.
    async fn hand_over(
        self: &Arc<Self>,
        mode: &ShutdownMode,
        frozen: Option<DurableState>,
    ) -> Result<()> {
        let store = &self.store;
        let attachment = self.clone();
        if matches!(mode, ShutdownMode::Delete | ShutdownMode::Release { successor: None, .. }) {
            self.feed.wait_for_followers().await;
        }
        match (mode, frozen) {
            (ShutdownMode::Release { successor, .. }, Some(frozen)) => {
                let memory = self.acquire_final_flush_memory().await;
                let permit =
                    self.services.releases.acquire(store.get_consumer(Priority::Handover), 1).await;
                let (priority, _foreground_permit) = match self.has_large_final_flush() {
                    false => self.services.select_handover_priority(self.get_id()),
                    true => (Priority::Handover, None),
                };
                let scope = store.scope.clone();
                let options = OutputOptions { scope, priority, is_urgent: true, is_cached: false };
                let (map, successor) = (self.view.load_map()?, successor.clone());
                let release = async move {
                    attachment.release(options, memory, &map, frozen, successor).await
                };
                let mut task = pin!(store.run_task(&store.scope, priority, "final flush", release));
                let outcome = timeout(RELEASE_PERMIT_TIMEOUT, &mut task).await;
                drop(permit);
                match outcome {
                    Ok(outcome) => outcome,
                    Err(_) => task.await,
                }
            }
            (ShutdownMode::Delete, _) => {
                let deletion = async move { attachment.write_tombstone().await };
                store.run_task(&store.scope, Priority::Foreground, "tombstone", deletion).await
            }
            _ => Err(store.create_refusal()),
        }
    }

    /// Waits for the memory of the files that the final flush buffers. They are a copy of the memory
    /// layers, which after a store outage are too large to be copied all at once.
    async fn acquire_final_flush_memory(&self) -> Permit {
        let unflushed_bytes = self.queue.get_unflushed_bytes();
        let byte_count = unflushed_bytes.min(self.store.config.get_max_buffered_file_bytes());
        let consumer = self.store.get_consumer(Priority::Handover);
        let (pool, reserve) = (&self.store.memory, &self.services.final_flush_reserve);
        let is_small = byte_count <= reserve.get_capacity() / 4;
        tokio::select! {
            biased;
            permit = pool.final_flushes.acquire(consumer, byte_count) => permit,
            permit = reserve.acquire(consumer, byte_count), if is_small => permit,
        }
    }

    /// Flushes the memory layers of `map` and releases the manifest in the same CAS.
    ///
    /// An update by a cancelled or stuck task may land first. `map` was loaded before the manifest
    /// is, so it has every memory layer that any such manifest lacks.
    async fn release(
        &self,
        options: OutputOptions,
        memory: Permit,
        map: &FileMap,
        frozen: DurableState,
        successor: Option<ServerAddress>,
    ) -> Result<()> {
        let store = &self.store;
        store.reach_failpoint("shutdown.before_final_flush").await?;
        let has_refused_commit = self.writer.get_admitted_lsn() > frozen.commit.lsn;
        let mut may_have_orphans =
            store.may_leave_objects(map.iter_files().len()) || has_refused_commit;
        let mut current = self.manifest.peek_committed().stored.clone();
        let (mut flushed, mut memory) = (None, Some(memory));
        while current.manifest.owner.is_owned_in(store.generation) {
            let start_lsn = current.manifest.flushed.lsn;
            let layers = match flushed.take() {
                Some((flushed_start_lsn, layers)) if flushed_start_lsn == start_lsn => layers,
                _ => {
                    let _memory = match memory.take() {
                        Some(memory) => memory,
                        None => self.acquire_final_flush_memory().await,
                    };
                    let contents: Vec<_> =
                        iter_frozen_contents(map, start_lsn, frozen.commit.lsn).collect();
                    RunWriter::write_memory_layers(store, options.clone(), map, &contents).await?
                }
            };
            let mut manifest = current.manifest.clone();
            manifest.owner.ownership = Ownership::Released { successor: successor.clone() };
            manifest.owner.inherited_logs.clear();
            if has_refused_commit {
                // Until this CAS lands, an attach can replay that commit into layers of the next
                // generation. Only layers of an earlier generation prove no manifest out of date.
                manifest.owner.generation = store.generation.skip_refused_commits();
                let lsn = frozen.commit.lsn.max(start_lsn);
                manifest.handover.refusal = (current.manifest.owner.list_log_streams().pop())
                    .map(|stream| Box::new(StoredRefusal { stream, lsn }));
            }
            self.manifest.usage.record_usage(&mut manifest);
            // The CAS of a streamed commit may have landed without having been published here.
            if frozen.commit.lsn > start_lsn {
                manifest.flushed = frozen.commit;
            }
            manifest.writer_epochs.clone_from(&frozen.writer_epochs);
            self.queue.store_digests(&mut manifest);
            self.pending_holds.store_pending_holds(&mut manifest);
            let is_move = current.manifest.owner.ownership.get_server().map(|it| &it.id)
                != successor.as_ref().map(|it| &it.id);
            manifest.handover.time = (is_move && manifest.settings.retention_s.is_some())
                .then_some(self.get_shutdown().expiry_time);
            manifest.handover.rate_debts = self.limits.export_debts();
            manifest.handover.reservation = successor.as_ref().and_then(|_| {
                let keeper = self.services.reservations.get()?;
                let attachment = ReleasedAttachment {
                    database_id: self.get_id(),
                    start_time: self.get_start_time(),
                    final_lsn: manifest.flushed.lsn,
                    is_move,
                };
                keeper.export_reservation(attachment).map(Box::new)
            });
            // A failed upload of the final flush has scheduled a sweep, which the successor inherits.
            may_have_orphans |= store.objects.lock().sweeps.has_early_sweep();
            manifest.layers.may_have_orphans |= may_have_orphans;
            manifest.handover.erasure_progress = self.create_erasure_record(&current.manifest, map);
            manifest.owner.may_have_followers = self.feed.may_have_followers();
            self.services.remove_ended_owners(&mut manifest);
            for layer in &layers {
                layer.set_listed(true);
                manifest.layers.inline.push(Arc::new(layer.descriptor.clone()));
            }
            store.reach_failpoint("shutdown.before_release").await?;
            let (bucket, _guard) = store.enter_bucket(options.priority, "release manifest")?;
            let (CasOutcome::Written(stored) | CasOutcome::Conflict(stored)) =
                replace_manifest(bucket, &current, manifest).await?;
            current = stored;
            may_have_orphans = true;
            flushed = Some((start_lsn, layers));
        }
        // The log has the refused commits until its next checkpoint. This entry ends them for an attach
        // or a recovery that finds no current manifest. It opens no epoch, and is covered at once.
        let mut refusal = None;
        let generation = current.manifest.owner.generation;
        if let Ownership::Released { .. } = current.manifest.owner.ownership
            && has_refused_commit
            && generation == store.generation.skip_refused_commits()
            && let Some(&start) = current.manifest.writer_epochs.last()
        {
            let start = WriterEpochStart { start_lsn: current.manifest.flushed.lsn, ..start };
            let (database_id, payload) = (self.get_id(), LogPayload::WriterEpoch(start));
            refusal = Some(self.services.log.append(LogEntry { database_id, generation, payload }));
        }
        // Either a release has landed, or a failover has begun. That may still need this log's entries.
        self.services.log.mark_covered_by(&current.manifest);
        self.services.log.request_erasure(self.get_id());
        if let Some(ticket) = refusal {
            _ = timeout(REFUSAL_LOGGING_TIMEOUT, ticket).await;
        }
        Ok(())
    }

    async fn write_tombstone(&self) -> Result<()> {
        // The attach has sealed the inherited logs, and recorded their owners.
        let streams = self.manifest.peek_committed().stored.manifest.owner.list_log_streams();
        let ensure_owner_stopped = |owner: ServerAddress, log_id| {
            let refusal = || self.store.create_refusal().with_owner(Some(owner));
            let is_stopped = streams.iter().any(|stream| stream.log_id == log_id);
            std::future::ready(if is_stopped { Ok(OwnerEnd::Confirmed) } else { Err(refusal()) })
        };
        self.store.reach_failpoint("shutdown.before_tombstone").await?;
        let (bucket, _guard) = self.store.enter_bucket(Priority::Foreground, "write tombstone")?;
        let former_owners = write_tombstone(bucket, self.get_id(), ensure_owner_stopped).await?;
        self.get_shutdown().former_owners.get_or_init(|| former_owners);
        self.services.log.mark_covered(self.get_id(), self.store.generation, Coverage::All);
        self.services.log.request_erasure(self.get_id());
        Ok(())
    }
}
