//! The I/O of one attempt to attach a database at one version of its manifest. `takeover` has its invariants.

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, Shared, join_all};
use pagestore_bucket::{Bucket, ListedObject};
use pagestore_commit_log::EntryReader;
use pagestore_layer_store::{FileMap, Layer, LayerStore, Priority};
use pagestore_layers::validate_descriptors;
use pagestore_manifest::{
    CasOutcome, LayerCatalog, LayerDescriptor, LogStream, Manifest, StoredManifest,
    get_layer_prefix, replace_manifest,
};
use pagestore_scheduler::Permit;
use pagestore_types::{ApiError, Commit, Lsn, Timestamp};

use super::{
    attach_plan::{
        AttachInputs, AttachPlan, ReservationAction, may_have_lost_holds, plan_attach,
        select_reservation_action,
    },
    attempt_error::AttemptError,
    manifest_check::check_manifest_is_current,
    replay::Replay,
    takeover::{Claim, Takeover},
};
use crate::{
    AttachMode, Attachment,
    history::retention::expire_whole_files,
    metadata::manifest_update::CommittedManifest,
    view::{DatabaseView, applier::LogApplier},
};

/// One connection to object storage transfers about this much in the time of a round trip.
const MAX_PRELOADED_BYTES: u64 = 2 << 20;
const MAX_PRELOADED_LAYER_COUNT: usize = 16;
const MAX_PRELOAD_WAIT: Duration = Duration::from_secs(2);
const MAX_FOREGROUND_REPLAY_BYTES: u64 = 1 << 20;
/// The log replay of a promotion runs in the foreground up to this size.
const MAX_PROMOTION_REPLAY_BYTES: u64 = 16 << 20;

/// The layer objects of a database.
pub(super) type Listing<'a> = Shared<BoxFuture<'a, crate::Result<Vec<ListedObject>>>>;

type Result<T> = std::result::Result<T, AttemptError>;

/// Returns `None` if there is nothing to replay.
///
/// Databases share the CPU time of a priority equally, so a long replay at that of all other attaches
/// ends after the last of them. That of a promotion therefore runs in the foreground.
fn select_replay_priority(
    log_bytes: u64,
    followed_bytes: u64,
    attach_priority: Priority,
) -> Option<Priority> {
    match log_bytes + followed_bytes {
        0 => None,
        1..=MAX_FOREGROUND_REPLAY_BYTES => Some(attach_priority),
        _ if followed_bytes > 0 && log_bytes <= MAX_PROMOTION_REPLAY_BYTES => {
            Some(Priority::Foreground)
        }
        _ => Some(Priority::Handover),
    }
}

/// Applies the `commits` of a follower, which saves their download.
async fn replay_followed_commits(
    store: &Arc<LayerStore>,
    replay: Replay,
    commits: Vec<(Arc<Commit>, Timestamp)>,
    priority: Priority,
) -> Result<Replay> {
    let byte_count = commits.iter().map(|(commit, _)| commit.get_byte_count() as u64).sum();
    let Some(priority) = select_replay_priority(0, byte_count, priority) else { return Ok(replay) };
    let task_store = store.clone();
    let task = async move { Ok(replay.apply_commits(&task_store, commits, byte_count).await) };
    store.run_task(&store.scope, priority, "promotion", task).await?
}

pub(super) struct AttachAttempt<'a, 'listing> {
    pub takeover: &'a Takeover,
    pub store: &'a Arc<LayerStore>,
    /// The manifest that this attempt replaces.
    pub current: &'a StoredManifest,
    pub listing: Listing<'listing>,
    pub priority: Priority,
}

/// The result of the replay of all sealed logs.
struct ReplayedLogs {
    replay: Replay,
    /// The streams that have an entry above the layers.
    nonempty_streams: Vec<LogStream>,
    has_refused_commits: bool,
    /// The memory of the commits from this server's follower.
    followed_bytes: u64,
    /// The size of the entries that were read from the logs.
    log_bytes: u64,
}

impl AttachAttempt<'_, '_> {
    pub async fn try_attach(
        &self,
        mode: AttachMode,
        claim: &mut Option<Claim>,
    ) -> Result<Arc<Attachment>> {
        let Self { takeover, store, priority, .. } = *self;
        let (previous, database_id) = (&self.current.manifest, store.database_id);
        self.import_reservation();
        let load_catalog = async { Ok(LayerCatalog::load(self.get_bucket(), previous).await?) };
        let find_entries = async {
            match claim {
                Some(_) => Ok(Vec::new()),
                None => takeover.find_log_entries(previous, priority).await,
            }
        };
        let (catalog, mut readers) = tokio::try_join!(biased; load_catalog, find_entries)?;
        if let Some(refusal) = &previous.handover.refusal {
            let recovery = takeover.get_recovery(priority);
            Box::pin(recovery.record_refusal(database_id, **refusal)).await?;
        }
        let (map, layers) = self.open_layers(&catalog).await?;
        let preloads = self.start_preloads(&map, &layers, mode);
        let plan = plan_attach(previous, &self.collect_inputs());
        let applier = LogApplier::new(store.clone(), map, previous.writer_epochs.clone());
        let view = applier.get_view().clone();

        let followed_commits = match plan.may_inherit && !plan.streams.is_empty() {
            true => takeover.list_followed_commits(previous),
            false => Vec::new(),
        };
        let confirmed_lsn = followed_commits.last().map_or(previous.flushed.lsn, |it| it.0.lsn);
        let store_claim = async {
            // Only the log tells the layers of an unfinished flush from those of a later manifest.
            if claim.is_none()
                || !plan.may_inherit
                || self.verify_manifest(&view, &layers, confirmed_lsn).await.is_err()
            {
                return Ok(None);
            }
            self.store_manifest(self.current, plan.create_claim()).await.map(Some)
        };
        let replay = Replay::new(applier, previous);
        let replay = replay_followed_commits(store, replay, followed_commits, priority);
        // A failed replay must not abandon the CAS.
        let (claimed, replay) = tokio::join!(biased; store_claim, replay);
        let (claimed, replay) = (claimed?, replay?);
        if let Some(log_id) = claim.take().map(|claim| claim.log_id) {
            tracing::debug!(%database_id, is_claimed = claimed.is_some(), "attach awaits the seal");
            store.reach_failpoint("attach.after_claim").await?;
            // The search for the entries reports the cause of a failure.
            _ = takeover.get_recovery(Priority::Foreground).wait_for_seal(log_id).await;
            readers = takeover.find_log_entries(previous, priority).await?;
        }

        let mut replayed = self.replay_streams(&plan, replay, readers, confirmed_lsn).await?;
        if claimed.is_none() {
            self.verify_manifest(&view, &layers, view.get_durable_lsn()).await?;
        }
        let stored = self.complete_manifest(plan, claimed, &mut replayed).await?;
        preloads.await;
        Ok(self.create_attachment(CommittedManifest { stored, catalog }, replayed))
    }

    fn get_bucket(&self) -> &Bucket {
        self.takeover.files.get_bucket(self.priority)
    }

    fn get_earliest_time(&self) -> Timestamp {
        self.store.process.environment.get_cluster_time().earliest
    }

    fn collect_inputs(&self) -> AttachInputs<'_> {
        let attachments = &self.takeover.attachments;
        let commit_time = self.current.manifest.flushed.time;
        AttachInputs {
            server: &self.takeover.server,
            log_id: attachments.log.get_id(),
            generation: self.store.generation,
            format_level: self.store.get_format_level(),
            time: self.store.process.environment.get_cluster_time(),
            own_resend_duration: attachments.expiry_clock.compute_resend_duration(commit_time),
        }
    }

    /// Precedes the CAS that removes the reservation from the manifest, which can land in a failed attach.
    fn import_reservation(&self) {
        let (previous, attachments) = (&self.current.manifest, &self.takeover.attachments);
        if let Some(keeper) = attachments.reservations.get()
            && let ReservationAction::Replace(reservation) =
                select_reservation_action(previous, attachments.log.get_id())
        {
            keeper.import_reservation(previous.database_id, reservation);
        }
    }

    /// Returns the map of all layers of the manifest, and those layers.
    async fn open_layers(&self, catalog: &LayerCatalog) -> Result<(FileMap, Vec<Arc<Layer>>)> {
        let previous = &self.current.manifest;
        validate_descriptors(previous, catalog.iter_layers(previous).map(Arc::as_ref))
            .map_err(|error| AttemptError::Suspect(error.to_string()))?;
        let layers: Vec<_> = catalog
            .iter_layers(previous)
            .map(|descriptor| Layer::new(self.store, LayerDescriptor::clone(descriptor), true))
            .collect();
        let mut map = FileMap::new(previous.page_size, previous.flushed, previous.oldest_lsn);
        map.branch_lsn = previous.branch_point.map(|point| point.lsn).unwrap_or_default();
        map.insert_files(layers.iter().cloned());
        self.store.adopt_spare_directory(&layers).await;
        Ok((map, layers))
    }

    /// Starts to download a small database for the read that waits. The downloads overlap the CAS, which
    /// saves that read a round trip. The result waits for those that must end before the attach does.
    fn start_preloads(
        &self,
        map: &FileMap,
        layers: &[Arc<Layer>],
        mode: AttachMode,
    ) -> impl Future<Output = ()> + use<> {
        let mut awaited_loads = Vec::new();
        if mode == AttachMode::ForRead
            && layers.len() <= MAX_PRELOADED_LAYER_COUNT
            && map.get_stored_bytes() <= MAX_PRELOADED_BYTES
        {
            for layer in layers.iter().filter(|layer| !layer.is_local() && layer.fits_block_cache())
            {
                // While attaches wait for memory, an eviction would soon remove the local file.
                // Behind the other handovers, the loads would also hold the permits that reads need.
                match self.store.memory.attachments.has_waiters() {
                    true => awaited_loads.push(layer.start_memory_load(Priority::Foreground)),
                    false => drop(layer.start_load(self.priority)),
                }
            }
        }
        // Attaches that outran their loads would overload `store_reads`, which then refuses their first reads.
        async move {
            let loads = join_all(awaited_loads.into_iter().map(|load| load.wait_until_finished()));
            _ = tokio::time::timeout(MAX_PRELOAD_WAIT, loads).await;
        }
    }

    /// Fails if the store has evidence of a later manifest, or of a commit above `end_lsn`.
    async fn verify_manifest(
        &self,
        view: &DatabaseView,
        layers: &[Arc<Layer>],
        end_lsn: Lsn,
    ) -> Result<()> {
        let previous = &self.current.manifest;
        let objects = self.listing.clone().await?;
        self.store.record_manifest_copies(&objects);
        check_manifest_is_current(self.get_bucket(), previous, view, end_lsn, objects).await?;
        // The last owner may have stopped between the CAS of a streamed commit and its copy.
        if layers
            .iter()
            .any(|it| it.descriptor.commits.is_some() && it.descriptor.name.is_provisional())
        {
            self.store.store_manifest_copy(self.priority, previous).await?;
        }
        Ok(())
    }

    /// Continues `replay` with `readers`, which has one reader for each stream of `plan`. The commits through
    /// `confirmed_lsn` are known to be durable.
    async fn replay_streams(
        &self,
        plan: &AttachPlan,
        replay: Replay,
        mut readers: Vec<EntryReader>,
        confirmed_lsn: Lsn,
    ) -> Result<ReplayedLogs> {
        let (previous, database_id) = (&self.current.manifest, self.store.database_id);
        let has_refused_commits = (self.takeover)
            .omit_refused_commits(database_id, &plan.streams, &mut readers, self.priority)
            .await?;
        // Only this attach is certain to find the refusal in the log.
        let may_inherit = plan.may_inherit && !has_refused_commits;
        let nonempty_streams = (plan.streams.iter().zip(&readers))
            .filter_map(|(&stream, reader)| (reader.get_byte_count() > 0).then_some(stream))
            .collect();
        tracing::debug!(%database_id, "attach reads the log");
        if confirmed_lsn > previous.flushed.lsn
            && readers.iter().all(|it| it.get_max_lsn() < confirmed_lsn)
        {
            return Err(AttemptError::Suspect(format!(
                "its log ends below the durable lsn {confirmed_lsn}"
            )));
        }
        let followed_lsn = replay.applier.get_view().get_durable_lsn();
        readers.iter_mut().for_each(|reader| reader.skip_through(followed_lsn));
        let log_bytes = readers.iter().map(EntryReader::get_byte_count).sum();
        let followed_bytes = replay.unflushed_memory.as_ref().map_or(0, Permit::get_cost);
        let mut replay = self.replay_logs(replay, readers, may_inherit).await?;
        if replay.applier.get_view().get_durable_state().is_covered_by(previous) {
            replay.unflushed_memory = None;
        }
        Ok(ReplayedLogs {
            replay,
            nonempty_streams,
            has_refused_commits,
            followed_bytes,
            log_bytes,
        })
    }

    async fn replay_logs(
        &self,
        replay: Replay,
        readers: Vec<EntryReader>,
        may_inherit: bool,
    ) -> Result<Replay> {
        let store = self.store;
        let byte_count = readers.iter().map(EntryReader::get_byte_count).sum();
        let followed_bytes = replay.unflushed_memory.as_ref().map_or(0, Permit::get_cost);
        let priority = select_replay_priority(byte_count, followed_bytes, self.priority);
        let Some(priority) = priority.filter(|_| byte_count > 0) else {
            return Ok(replay);
        };
        let recovery = self.takeover.get_recovery(priority);
        let readers = readers.into_iter().map(|it| it.with_recovery(recovery.clone())).collect();
        let task_store = store.clone();
        let task = async move {
            Ok(replay.apply_entries(&task_store, priority, readers, may_inherit).await)
        };
        store.run_task(&store.scope, priority, "recovery flush", task).await?
    }

    /// Returns the stored manifest with which the attachment starts. It writes one unless `claimed` suffices.
    async fn complete_manifest(
        &self,
        plan: AttachPlan,
        claimed: Option<StoredManifest>,
        replayed: &mut ReplayedLogs,
    ) -> Result<StoredManifest> {
        let (previous, replay) = (&self.current.manifest, &mut replayed.replay);
        let view = replay.applier.get_view();
        let durable = view.get_durable_state();
        let is_claim_sufficient = replay.unflushed_memory.is_some()
            || (durable.is_covered_by(previous) && !replayed.has_refused_commits);
        let claimed = match claimed {
            Some(stored) if is_claim_sufficient => return Ok(stored),
            claimed => claimed,
        };
        let mut manifest = plan.manifest;
        if replay.unflushed_memory.is_some() {
            manifest.owner.inherited_logs = std::mem::take(&mut replayed.nonempty_streams);
        } else {
            (manifest.flushed, manifest.writer_epochs) =
                (durable.commit, durable.writer_epochs.to_vec());
            replay.digests.store_digests(&mut manifest);
        }
        self.takeover.attachments.remove_ended_owners(&mut manifest);
        let now = self.get_earliest_time();
        if may_have_lost_holds(previous, now) {
            // The suspension replaces these holds, which would otherwise cause one in every attach.
            manifest.retain_holds(|hold| hold.expiration_time > now);
        } else if !previous.owner.may_have_followers
            && !self.takeover.early_holds.lock().has_holds(previous.database_id)
        {
            let expiry_time = (self.takeover.attachments.expiry_clock.get_time())
                .min(previous.handover.time.unwrap_or(now));
            view.update_map(|map| expire_whole_files(&mut manifest, map, expiry_time));
        }
        for layer in replay.new_layers.drain(..) {
            layer.set_listed(true);
            manifest.layers.inline.push(Arc::new(layer.descriptor.clone()));
        }
        self.store_manifest(claimed.as_ref().unwrap_or(self.current), manifest).await
    }

    /// Replaces `current` by `manifest`, whose further layers a replay has uploaded.
    async fn store_manifest(
        &self,
        current: &StoredManifest,
        manifest: Manifest,
    ) -> Result<StoredManifest> {
        let (Self { store, priority, .. }, log) = (self, &self.takeover.attachments.log);
        let (bucket, previous) = (self.get_bucket(), &current.manifest);
        store.reach_failpoint("attach.before_manifest").await?;
        let replayed_layers = manifest.layers.inline[previous.layers.inline.len()..].to_vec();
        let stored = match replace_manifest(bucket, current, manifest).await? {
            CasOutcome::Written(stored) => stored,
            CasOutcome::Conflict(winner) => {
                // This CAS can no longer land. Had it landed, its layers would stay in the manifest until a
                // later generation. A winner that is a late release does not know of them, and may
                // have skipped a generation.
                let is_unlisted = |layer| !winner.manifest.layers.inline.contains(layer);
                if (winner.manifest.owner.generation <= store.generation
                    || winner.manifest.version == previous.version + 1)
                    && replayed_layers.first().is_some_and(is_unlisted)
                {
                    let prefix = get_layer_prefix(store.database_id);
                    let keys =
                        replayed_layers.iter().map(|layer| prefix.clone() + &layer.get_file_name());
                    bucket.delete(&keys.collect::<Vec<_>>()).await.map_err(ApiError::from)?;
                }
                return Err(AttemptError::Conflict);
            }
        };
        log.mark_covered_by(&stored.manifest);
        // Commits wait for this copy, and on log servers they must not wait for the store.
        if log.uses_log_servers() {
            store.store_manifest_copy(*priority, &stored.manifest).await?;
        }
        Ok(stored)
    }

    fn create_attachment(
        &self,
        committed: CommittedManifest,
        replayed: ReplayedLogs,
    ) -> Arc<Attachment> {
        let (&Self { takeover, store, .. }, previous) = (self, &self.current.manifest);
        let ReplayedLogs { replay, followed_bytes, log_bytes, .. } = replayed;
        takeover.files.counters.attaches.add(1);
        let (database_id, inherits_log) = (store.database_id, replay.unflushed_memory.is_some());
        tracing::debug!(%database_id, inherits_log, followed_bytes, log_bytes, "attach finished");
        for &log_id in &committed.stored.manifest.owner.former_owners {
            takeover.attachments.recovery.get_lease_deadlines().record_seal(log_id);
        }
        if committed.stored.manifest.layers.may_have_orphans {
            store.schedule_orphan_sweep();
        }
        let attachment = Attachment::new(
            store.clone(),
            takeover.attachments.clone(),
            committed,
            replay.applier,
            replay.digests,
        );
        if let Some(debts) = &previous.handover.rate_debts {
            attachment.limits.import_debts(debts);
        }
        if let Some(memory) = replay.unflushed_memory {
            attachment.queue.adopt_inherited_entries(memory);
        }
        if may_have_lost_holds(previous, self.get_earliest_time()) {
            attachment.pending_holds.start_hold_resend_period();
        }
        attachment.pending_holds.load_resend_period();
        if let Some(handover_time) = previous.handover.time {
            attachment.pending_holds.delay_expiry_after_move(handover_time);
        }
        attachment.manifest.start_generation_copy();
        attachment
    }
}
