//! The attach protocol: how this process becomes the owner of a database.
//!
//! Ownership changes in two ways only: the last owner released the manifest with everything
//! flushed, or its whole commit log is sealed and is replayed here. The manifest CAS decides between
//! competing attaches, and any conflict starts the protocol again.
//!
//! The CAS normally follows the replay, so that damage leaves the manifest as it is. In a failover it is
//! a [`Claim`], which precedes the seal.
//!
//! Invariants, each of which has a mutation in the protocol model:
//! - The new manifest inherits every log stream of the previous one that may have an unflushed entry.
//! - Nothing is served before the CAS has landed, because a late release can still win.
//! - Nothing is served before every inherited log is sealed, or is the log of this process.
//! - A gap is corruption only if the manifest is unchanged afterwards.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all, try_join_all},
};
use pagestore_bucket::ListedObject;
use pagestore_commit_log::{EntryReader, LogError, LogPayload, LogRecovery, LogState};
use pagestore_layer_store::{FileMap, FileServices, Layer, LayerStore, Priority};
use pagestore_layers::validate_descriptors;
use pagestore_manifest::{
    CasOutcome, HOLD_RESEND_PERIOD, LayerCatalog, LayerDescriptor, LogStream, Manifest, Ownership,
    StoredManifest, get_layer_prefix, read_existing_manifest, replace_manifest,
};
use pagestore_scheduler::Permit;
use pagestore_types::{
    ApiError, Commit, DatabaseId, ErrorCode, Generation, LogId, ServerAddress, Timestamp,
};
use parking_lot::Mutex;

use super::{
    attach_memory::AttachMemory,
    attempt_error::{AttemptError, create_log_error},
    early_holds::EarlyHolds,
    manifest_check::check_manifest_is_current,
    replay::Replay,
};
use crate::{
    AttachMode, Attachment, Result,
    history::{pending_holds::may_have_missed_renewal, retention::expire_whole_files},
    metadata::manifest_update::CommittedManifest,
    services::AttachmentServices,
    view::applier::LogApplier,
};

/// Attaches that lose this many races in a row fail with a retryable error.
const MAX_ATTEMPT_COUNT: usize = 8;
/// One connection to object storage transfers about this much in the time of a round trip.
const MAX_PRELOADED_BYTES: u64 = 2 << 20;
const MAX_PRELOADED_LAYER_COUNT: usize = 16;
const MAX_PRELOAD_WAIT: Duration = Duration::from_secs(2);
const MAX_FOREGROUND_REPLAY_BYTES: u64 = 1 << 20;
/// The log replay of a promotion runs in the foreground up to this size.
const MAX_PROMOTION_REPLAY_BYTES: u64 = 16 << 20;
/// If owners keep failing before their first flush, an attach uploads the replayed commits.
const MAX_INHERITED_LOG_COUNT: usize = 4;

pub(crate) fn create_not_found_error(database_id: DatabaseId) -> ApiError {
    ApiError::database_not_found(format!("database {database_id} does not exist"))
}

pub(crate) fn create_not_owner_error(
    database_id: DatabaseId,
    owner: Option<ServerAddress>,
) -> ApiError {
    ApiError::unavailable(format!("database {database_id} is not on this server")).with_owner(owner)
}

/// The layer objects of a database.
type Listing<'a> = Shared<BoxFuture<'a, Result<Vec<ListedObject>>>>;

/// Polls `listing` while `step` runs. It then adds no round trip, and a long replay cannot use up its timeout.
async fn run_beside_listing<T>(step: impl Future<Output = T>, listing: Listing<'_>) -> T {
    tokio::select! {
        biased;
        result = step => result,
        never = listing.then(|_| std::future::pending()) => never,
    }
}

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
) -> Result<Replay, AttemptError> {
    let byte_count = commits.iter().map(|(commit, _)| commit.get_byte_count() as u64).sum();
    let Some(priority) = select_replay_priority(0, byte_count, priority) else { return Ok(replay) };
    let task_store = store.clone();
    let task = async move { Ok(replay.apply_commits(&task_store, commits, byte_count).await) };
    store.run_task(&store.scope, priority, "promotion", task).await?
}

/// The part of an attach that runs while the controller is sealing `log_id`.
pub(crate) struct Claim {
    pub log_id: LogId,
    /// They are released when the attach has nothing to do but wait for the seal.
    pub permits: Vec<Permit>,
}

pub(crate) struct Takeover {
    files: Arc<FileServices>,
    attachments: Arc<AttachmentServices>,
    pub server: ServerAddress,
    pub has_exclusive_id: AtomicBool,
    pub(super) early_holds: Mutex<EarlyHolds>,
    /// The manifest version at which an attach found damage. While it is current, a request tries that
    /// attach again and gets its error, instead of being sent to the ended owner that it names.
    damaged_versions: Mutex<BTreeMap<DatabaseId, u64>>,
    foreground_recovery: LogRecovery,
    background_recovery: LogRecovery,
}

impl Takeover {
    pub fn new(
        files: Arc<FileServices>,
        attachments: Arc<AttachmentServices>,
        recovery: LogRecovery,
        server: ServerAddress,
    ) -> Self {
        let background_recovery =
            recovery.with_bucket(files.get_bucket(Priority::Handover).clone());
        Self {
            files,
            attachments,
            server,
            has_exclusive_id: AtomicBool::new(true),
            early_holds: Mutex::default(),
            damaged_versions: Mutex::default(),
            foreground_recovery: recovery,
            background_recovery,
        }
    }

    /// Returns whether `server` is this process or one that it has replaced.
    pub fn is_this_server(&self, server: &ServerAddress) -> bool {
        server.id == self.server.id
            && (server.address == self.server.address
                || self.has_exclusive_id.load(Ordering::Relaxed))
    }

    fn get_recovery(&self, priority: Priority) -> &LogRecovery {
        match priority {
            Priority::Foreground => &self.foreground_recovery,
            _ => &self.background_recovery,
        }
    }

    /// Reads the manifest of a database that is not attached here.
    pub async fn read_live_manifest(
        &self,
        database_id: DatabaseId,
        priority: Priority,
    ) -> Result<StoredManifest> {
        let bucket = self.files.get_bucket(priority);
        let known_version =
            self.attachments.failures.manifest_versions.lock().get(&database_id).copied();
        let stored = read_existing_manifest(bucket, database_id).await?;
        if let Some(known_version) = known_version {
            stored.check_version(known_version)?;
            self.attachments.failures.manifest_versions.lock().remove(&database_id);
        }
        let manifest = &stored.manifest;
        // An earlier attachment here may have ended without knowing the outcome of its last CAS.
        self.attachments.log.mark_covered_by(manifest);
        match manifest.ownership {
            Ownership::Deleted => Err(create_not_found_error(database_id)),
            _ => Ok(stored),
        }
    }

    /// Fails with the server that `manifest` names, unless `mode` allows an attach here.
    pub fn check_named_server(&self, manifest: &Manifest, mode: AttachMode) -> Result<()> {
        let (database_id, named_server) = (manifest.database_id, manifest.ownership.get_server());
        if mode != AttachMode::Ordered
            && named_server.is_none_or(|s| !self.is_this_server(s))
            && self.damaged_versions.lock().get(&database_id) != Some(&manifest.version)
        {
            return Err(create_not_owner_error(database_id, named_server.cloned()));
        }
        Ok(())
    }

    /// Attaches a database. Any earlier attachment of it in this process must have shut down.
    /// The caller runs on the runtime of `priority`.
    pub(super) async fn attach(
        &self,
        database_id: DatabaseId,
        mode: AttachMode,
        priority: Priority,
        mut claim: Option<Claim>,
        memory: &mut AttachMemory,
    ) -> Result<Arc<Attachment>> {
        tracing::debug!(%database_id, "attach started");
        let mut suspect_version = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let bucket = self.files.get_bucket(priority);
            let listing = async move { Ok(bucket.list(&get_layer_prefix(database_id)).await?) }
                .boxed()
                .shared();
            let stored =
                run_beside_listing(self.read_live_manifest(database_id, priority), listing.clone())
                    .await?;
            let manifest = &stored.manifest;
            self.check_named_server(manifest, mode)?;
            let owner_log_id = manifest.list_log_streams().last().map(|stream| stream.log_id);
            if claim.as_ref().is_some_and(|claim| Some(claim.log_id) != owner_log_id) {
                return Err(create_not_owner_error(database_id, None));
            }
            memory.charge_layers(&self.files, manifest)?;
            let generation = manifest.generation.next();
            let store =
                LayerStore::new(self.files.clone(), database_id, generation, manifest.page_size);
            let cancel_guard = store.cancel_on_drop();
            let attempt = Box::pin(self.try_attach(
                &store,
                &stored,
                listing.clone(),
                mode,
                priority,
                &mut claim,
            ));
            let outcome = run_beside_listing(attempt, listing).await;
            cancel_guard.disarm();
            let error = match outcome {
                Ok(attachment) => {
                    self.damaged_versions.lock().remove(&database_id);
                    return Ok(attachment);
                }
                Err(error) => error,
            };
            store.close().await;
            store.dispose_of_directory(true).await;
            // No CAS has named these layers. If a late release has won, no sweep would find them.
            let unused_keys = std::mem::take(&mut store.objects.lock().deletable_keys);
            self.files.get_bucket(priority).delete(&unused_keys).await?;
            let error = match error {
                AttemptError::Conflict => continue,
                AttemptError::Failed(error) => error,
                AttemptError::Suspect(problem) => {
                    if suspect_version.replace(manifest.version) != Some(manifest.version) {
                        continue;
                    }
                    ApiError::data_corrupt(format!(
                        "cannot attach database {database_id}: {problem}"
                    ))
                }
            };
            if error.code == ErrorCode::DataCorrupt {
                self.damaged_versions.lock().insert(database_id, manifest.version);
            }
            return Err(error);
        }
        Err(ApiError::unavailable(format!("the manifest of database {database_id} keeps changing")))
    }

    async fn try_attach(
        &self,
        store: &Arc<LayerStore>,
        current: &StoredManifest,
        listing: Listing<'_>,
        mode: AttachMode,
        priority: Priority,
        claim: &mut Option<Claim>,
    ) -> Result<Arc<Attachment>, AttemptError> {
        let bucket = self.files.get_bucket(priority);
        let (previous, database_id) = (&current.manifest, store.database_id);
        self.import_reservation(previous);
        let load_catalog = async { Ok(LayerCatalog::load(bucket, previous).await?) };
        let find_entries = async {
            match claim {
                Some(_) => Ok(Vec::new()),
                None => self.find_log_entries(previous, priority).await,
            }
        };
        let (catalog, mut readers) = tokio::try_join!(biased; load_catalog, find_entries)?;
        if let Some(refusal) = &previous.refusal {
            let recovery = self.get_recovery(priority);
            Box::pin(recovery.record_refusal(database_id, **refusal)).await?;
        }
        validate_descriptors(previous, catalog.iter_layers(previous).map(Arc::as_ref))
            .map_err(|error| AttemptError::Suspect(error.to_string()))?;
        let layers: Vec<_> = catalog
            .iter_layers(previous)
            .map(|d| Layer::new(store, LayerDescriptor::clone(d), true))
            .collect();
        let mut map = FileMap::new(previous.page_size, previous.flushed, previous.oldest_lsn);
        map.branch_lsn = previous.branch_point.map(|point| point.lsn).unwrap_or_default();
        map.insert_files(layers.iter().cloned());
        store.adopt_spare_directory(&layers).await;
        // These downloads overlap the CAS, which saves the read a round trip.
        let mut awaited_loads = Vec::new();
        if mode == AttachMode::ForRead
            && layers.len() <= MAX_PRELOADED_LAYER_COUNT
            && map.get_stored_bytes() <= MAX_PRELOADED_BYTES
        {
            for layer in layers.iter().filter(|layer| !layer.is_local() && layer.fits_block_cache())
            {
                // While attaches wait for memory, an eviction would soon remove the local file.
                // Behind the other handovers, the loads would also hold the permits that reads need.
                match store.memory.attachments.has_waiters() {
                    true => awaited_loads.push(layer.start_memory_load(Priority::Foreground)),
                    false => drop(layer.start_load(priority)),
                }
            }
        }

        let mut manifest = previous.clone();
        (manifest.generation, manifest.reservation) = (store.generation, None);
        manifest.handover_time = None;
        manifest.refusal = None;
        manifest.ownership =
            Ownership::Owned { server: self.server.clone(), log_id: self.attachments.log.get_id() };
        manifest.may_have_orphans |= matches!(previous.ownership, Ownership::Owned { .. });
        manifest.may_have_followers |= matches!(previous.ownership, Ownership::Owned { .. });
        let now = self.files.process.environment.get_cluster_time().latest;
        manifest.limit_suspension(now.saturating_add(HOLD_RESEND_PERIOD));
        if previous.generation == Generation::ZERO {
            manifest.limit_undelete_hold(now);
        }
        self.suspend_expiry_for_early_holds(previous, &mut manifest);
        let applier = LogApplier::new(store.clone(), map, previous.writer_epochs.clone());
        let view = applier.get_view().clone();
        let verify_manifest = async |end_lsn| {
            let objects = listing.clone().await?;
            store.record_manifest_copies(&objects);
            check_manifest_is_current(bucket, previous, &view, end_lsn, objects).await?;
            // The last owner may have stopped between the CAS of a streamed commit and its copy.
            if layers
                .iter()
                .any(|it| it.descriptor.commits.is_some() && it.descriptor.name.is_provisional())
            {
                store.store_manifest_copy(priority, previous).await?;
            }
            Ok::<_, AttemptError>(())
        };
        let streams = previous.list_log_streams();
        let may_inherit =
            store.get_format_level().is_finalized() && streams.len() <= MAX_INHERITED_LOG_COUNT;

        let followed_commits = match may_inherit && !streams.is_empty() {
            true => self.list_followed_commits(previous),
            false => Vec::new(),
        };
        let confirmed_lsn = followed_commits.last().map_or(previous.flushed.lsn, |it| it.0.lsn);
        let store_claim = async {
            // Only the log tells the layers of an unfinished flush from those of a later manifest.
            if claim.is_none() || !may_inherit || verify_manifest(confirmed_lsn).await.is_err() {
                return Ok(None);
            }
            let manifest = Manifest { inherited_logs: streams.clone(), ..manifest.clone() };
            self.store_manifest(store, current, manifest, priority).await.map(Some)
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
            _ = self.foreground_recovery.wait_for_seal(log_id).await;
            readers = self.find_log_entries(previous, priority).await?;
        }

        let has_refused_commits =
            self.omit_refused_commits(database_id, &streams, &mut readers, priority).await?;
        // Only this attach is certain to find the refusal in the log.
        let may_inherit = may_inherit && !has_refused_commits;
        let select_nonempty =
            |(stream, reader): (_, &EntryReader)| (reader.get_byte_count() > 0).then_some(stream);
        manifest.inherited_logs =
            streams.into_iter().zip(&readers).filter_map(select_nonempty).collect();
        tracing::debug!(%database_id, "attach reads the log");
        if confirmed_lsn > previous.flushed.lsn
            && readers.iter().all(|it| it.get_max_lsn() < confirmed_lsn)
        {
            return Err(AttemptError::Suspect(format!(
                "its log ends below the durable lsn {confirmed_lsn}"
            )));
        }
        let followed_lsn = view.get_durable_lsn();
        readers.iter_mut().for_each(|reader| reader.skip_through(followed_lsn));
        let log_bytes: u64 = readers.iter().map(EntryReader::get_byte_count).sum();
        let followed_bytes = replay.unflushed_memory.as_ref().map_or(0, Permit::get_cost);
        let Replay { applier, mut digests, new_layers, unflushed_memory } =
            self.replay_logs(store, replay, readers, may_inherit, priority).await?;
        let durable = view.get_durable_state();
        let has_entries = !durable.is_covered_by(previous);
        let unflushed_memory = unflushed_memory.filter(|_| has_entries);
        let get_time = || store.process.environment.get_cluster_time().earliest;
        // Only a release stores the holds that were waiting for the store.
        let may_have_lost_holds = || {
            matches!(previous.ownership, Ownership::Owned { .. })
                || may_have_missed_renewal(previous, get_time())
        };
        let stored = match claimed {
            Some(stored) if !has_entries && !has_refused_commits => stored,
            Some(stored) if unflushed_memory.is_some() => stored,
            _ => {
                if claimed.is_none() {
                    verify_manifest(durable.commit.lsn).await?;
                }
                if unflushed_memory.is_none() {
                    manifest.inherited_logs.clear();
                    (manifest.flushed, manifest.writer_epochs) =
                        (durable.commit, durable.writer_epochs.to_vec());
                    digests.store_digests(&mut manifest);
                }
                let now = get_time();
                if may_have_lost_holds() {
                    // The suspension replaces these holds, which would otherwise cause one in every attach.
                    manifest.retain_holds(|hold| hold.expiration_time > now);
                } else if !previous.may_have_followers
                    && !self.early_holds.lock().has_holds(database_id)
                {
                    let expiry_time = (self.attachments.expiry_clock.get_time())
                        .min(previous.handover_time.unwrap_or(now));
                    view.update_map(|map| expire_whole_files(&mut manifest, map, expiry_time));
                }
                for layer in new_layers {
                    layer.set_listed(true);
                    manifest.layers.push(Arc::new(layer.descriptor.clone()));
                }
                self.store_manifest(store, claimed.as_ref().unwrap_or(current), manifest, priority)
                    .await?
            }
        };
        // Attaches that outran their loads would overload `store_reads`, which then refuses their first reads.
        let loads = join_all(awaited_loads.into_iter().map(|load| load.wait_until_finished()));
        _ = tokio::time::timeout(MAX_PRELOAD_WAIT, loads).await;
        self.files.counters.attaches.add(1);
        let inherits_log = unflushed_memory.is_some();
        tracing::debug!(%database_id, inherits_log, followed_bytes, log_bytes, "attach finished");
        if stored.manifest.may_have_orphans {
            store.schedule_orphan_sweep();
        }
        let attachment = Attachment::new(
            store.clone(),
            self.attachments.clone(),
            CommittedManifest { stored, catalog },
            applier,
            digests,
        );
        if let Some(debts) = &previous.rate_debts {
            attachment.limits.import_debts(debts);
        }
        if let Some(memory) = unflushed_memory {
            attachment.queue.adopt_inherited_entries(memory);
        }
        if may_have_lost_holds() {
            attachment.pending_holds.start_hold_resend_period();
        }
        attachment.pending_holds.load_resend_period();
        if let Some(handover_time) = previous.handover_time {
            attachment.pending_holds.delay_expiry_after_move(handover_time);
        }
        attachment.manifest.start_generation_copy();
        Ok(attachment)
    }

    /// Precedes the CAS that removes the reservation from the manifest, which can land in a failed attach.
    fn import_reservation(&self, previous: &Manifest) {
        let reservation = match previous.ownership {
            Ownership::Released { .. } if previous.format_level.is_finalized() => {
                previous.reservation.as_deref().copied()
            }
            // A failover drops it.
            Ownership::Owned { log_id, .. } if log_id != self.attachments.log.get_id() => None,
            _ => return,
        };
        if let Some(keeper) = self.attachments.reservations.get() {
            keeper.import_reservation(previous.database_id, reservation);
        }
    }

    /// The holds that wait for an attach are only in the memory of the successor, which may be another
    /// server, or an earlier process of this one.
    fn suspend_expiry_for_early_holds(&self, previous: &Manifest, manifest: &mut Manifest) {
        let Ownership::Released { successor: Some(successor) } = &previous.ownership else {
            return;
        };
        let duration = match successor.id == self.server.id {
            true => self.attachments.expiry_clock.compute_resend_duration(previous.flushed.time),
            false => HOLD_RESEND_PERIOD,
        };
        if !duration.is_zero() {
            let now = self.files.process.environment.get_cluster_time().earliest;
            manifest.suspend_expiry(now.saturating_add(duration));
        }
    }

    /// Replaces `current` by `manifest`, whose further layers a replay has uploaded.
    async fn store_manifest(
        &self,
        store: &LayerStore,
        current: &StoredManifest,
        manifest: Manifest,
        priority: Priority,
    ) -> Result<StoredManifest, AttemptError> {
        let (bucket, previous) = (self.files.get_bucket(priority), &current.manifest);
        store.reach_failpoint("attach.before_manifest").await?;
        let replayed_layers = manifest.layers[previous.layers.len()..].to_vec();
        let stored = match replace_manifest(bucket, current, manifest).await? {
            CasOutcome::Written(stored) => stored,
            CasOutcome::Conflict(winner) => {
                // This CAS can no longer land. Had it landed, its layers would stay in the manifest until a
                // later generation. A winner that is a late release does not know of them, and may
                // have skipped a generation.
                let is_unlisted = |layer| !winner.manifest.layers.contains(layer);
                if (winner.manifest.generation <= store.generation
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
        self.attachments.log.mark_covered_by(&stored.manifest);
        // Commits wait for this copy, and on log servers they must not wait for the store.
        if self.attachments.log.uses_log_servers() {
            store.store_manifest_copy(priority, &stored.manifest).await?;
        }
        Ok(stored)
    }

    /// Seals `log_id` if it belongs to an earlier process of this server. Whether the log of
    /// another server may be sealed is the controller's decision.
    async fn seal_earlier_log(
        &self,
        owner: &ServerAddress,
        log_id: LogId,
        priority: Priority,
    ) -> Result<(), LogError> {
        if self.is_this_server(owner) {
            // If it is this process that has been replaced, it must not fence its replacement.
            self.attachments.log.confirm_ownership().await?;
            self.get_recovery(priority).seal(log_id).await?;
        }
        Ok(())
    }

    /// Succeeds if `owner` can acknowledge no more commits of a database that is not attached here.
    pub async fn ensure_owner_stopped(
        &self,
        database_id: DatabaseId,
        owner: ServerAddress,
        log_id: LogId,
    ) -> Result<()> {
        let is_stopped = async {
            self.seal_earlier_log(&owner, log_id, Priority::Foreground).await?;
            let header = self.foreground_recovery.get_header(log_id).await?;
            Ok(matches!(header.state, LogState::Sealed { .. }))
        };
        if log_id == self.attachments.log.get_id() || is_stopped.await.map_err(create_log_error)? {
            return Ok(());
        }
        Err(create_not_owner_error(database_id, Some(owner)))
    }

    /// Locates the entries that the layers of `manifest` lack, in each of its log streams.
    async fn find_log_entries(
        &self,
        manifest: &Manifest,
        priority: Priority,
    ) -> Result<Vec<EntryReader>, AttemptError> {
        let Ownership::Owned { server, .. } = &manifest.ownership else { return Ok(Vec::new()) };
        let streams = manifest.list_log_streams().into_iter();
        try_join_all(
            streams.map(|stream| self.find_stream_entries(manifest, server, stream, priority)),
        )
        .await
    }

    /// `server` is the owner in `manifest`.
    async fn find_stream_entries(
        &self,
        manifest: &Manifest,
        server: &ServerAddress,
        LogStream { generation, log_id }: LogStream,
        priority: Priority,
    ) -> Result<EntryReader, AttemptError> {
        let (&Manifest { database_id, flushed, .. }, log) = (manifest, &self.attachments.log);
        if log_id == log.get_id() {
            return Ok(log.find_own_entries(database_id, generation, flushed.lsn).await?);
        }
        let find_entries = async {
            self.seal_earlier_log(server, log_id, priority).await?;
            let recovery = self.get_recovery(priority);
            let find = || recovery.find_entries(log_id, database_id, generation, flushed.lsn);
            match find().await {
                // The controller has begun this seal. If damage prevents it, clients get that error.
                // After a failed release, a running owner inherits its own log.
                Err(LogError::NotSealed(_))
                    if !matches!(manifest.ownership, Ownership::Owned { log_id: id, .. } if id == log_id)
                        || recovery.get_header(log_id).await?.state != LogState::Open =>
                {
                    recovery.seal(log_id).await?;
                    find().await
                }
                result => result,
            }
        };
        find_entries.await.map_err(|error| match error {
            LogError::NotSealed { .. } => {
                create_not_owner_error(database_id, Some(server.clone())).into()
            }
            _ => error.into(),
        })
    }

    /// Ends the last stream that has entries where a release has refused its commits, and returns whether
    /// one has. The manifest that lists the stream is then from an older copy of the store, or outdated.
    async fn omit_refused_commits(
        &self,
        database_id: DatabaseId,
        streams: &[LogStream],
        readers: &mut [EntryReader],
        priority: Priority,
    ) -> Result<bool, AttemptError> {
        let last = streams.iter().zip(readers).rfind(|(_, reader)| reader.get_byte_count() > 0);
        let Some((stream, reader)) =
            last.filter(|(stream, _)| stream.log_id != self.attachments.log.get_id())
        else {
            return Ok(false);
        };
        let recovery = self.get_recovery(priority);
        let lsn = recovery.find_release_lsn(stream.log_id, database_id, stream.generation).await?;
        let end_lsn = lsn.filter(|&lsn| lsn < reader.get_max_lsn());
        Ok(end_lsn.map(|lsn| reader.end_at(lsn)).is_some())
    }

    /// Returns the durable commits above the layers of `manifest` that this server has as a follower.
    fn list_followed_commits(&self, manifest: &Manifest) -> Vec<(Arc<Commit>, Timestamp)> {
        let followers = &self.attachments.followers;
        let entries = followers.list_confirmed_entries(manifest.database_id, manifest.flushed.lsn);
        Vec::from_iter(entries.into_iter().filter_map(|entry| match entry {
            LogPayload::Commit { commit, time } => Some((commit, time)),
            LogPayload::WriterEpoch(_) => None,
        }))
    }

    async fn replay_logs(
        &self,
        store: &Arc<LayerStore>,
        replay: Replay,
        readers: Vec<EntryReader>,
        may_inherit: bool,
        priority: Priority,
    ) -> Result<Replay, AttemptError> {
        let byte_count = readers.iter().map(EntryReader::get_byte_count).sum();
        let followed_bytes = replay.unflushed_memory.as_ref().map_or(0, Permit::get_cost);
        let priority = select_replay_priority(byte_count, followed_bytes, priority);
        let Some(priority) = priority.filter(|_| byte_count > 0) else {
            return Ok(replay);
        };
        let recovery = self.get_recovery(priority);
        let readers = readers.into_iter().map(|it| it.with_recovery(recovery.clone())).collect();
        let task_store = store.clone();
        let task = async move {
            Ok(replay.apply_entries(&task_store, priority, readers, may_inherit).await)
        };
        store.run_task(&store.scope, priority, "recovery flush", task).await?
    }
}
