//! Expires history and deletes objects that nothing needs.
//!
//! `oldest_lsn` is raised in the manifest before any file below it is dropped, and an object is
//! deleted only after a stored manifest has dropped it and its last reader has finished (I5).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagestore_layer_store::{BlockProvider, CacheProvider, FLUSH_TASK, FileMap, Priority};
use pagestore_manifest::{
    DurabilityMark, MIN_UNDELETE_HOLD_S, Manifest, ObjectName, VersionHold, get_copy_key,
    get_layer_prefix,
};
use pagestore_platform::TimeBounds;
use pagestore_types::{ApiError, Lsn, Timestamp, VersionQuery};
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    Result,
    attachment::{Attachment, TokenValidity},
    view::read::create_expired_error,
};

/// The limit for database tokens. The admin token has as many again, which they cannot take.
const MAX_VERSION_HOLD_COUNT: usize = 64;
const MAX_VERSION_HOLD_DURATION: Duration = Duration::from_secs(24 * 3600);

/// Expired data is erased once per half retention, within these bounds. Each erasure rewrites the
/// partitions that have changed.
const MIN_ERASURE_PERIOD_S: u64 = 4 * 60;
const MAX_ERASURE_PERIOD_S: u64 = 24 * 3600;
/// A file has one durability delay for all its commits. If that is longer, as after a downtime or an
/// outage, the file gets a [`DurabilityMark`].
const MAX_UNMARKED_DELAY_US: u64 = 60_000_000;
const MAX_DURABILITY_MARK_COUNT: usize = 256;

/// A flush or a revocation waits for the manifest behind at most this many updates of each queue.
const MAX_CONCURRENT_HISTORY_UPDATES: usize = 4;

/// Where changes of holds, the retention and other settings wait while their requests can still be cancelled.
pub(crate) struct HistoryUpdateQueues {
    database_tokens: Arc<Semaphore>,
    admin: Arc<Semaphore>,
    pub settings: Arc<Semaphore>,
    /// Separate, so that a revocation waits for no other queue.
    pub revocations: Arc<Semaphore>,
}

impl Default for HistoryUpdateQueues {
    fn default() -> Self {
        let create_queue = || Arc::new(Semaphore::new(MAX_CONCURRENT_HISTORY_UPDATES));
        Self {
            database_tokens: create_queue(),
            admin: create_queue(),
            settings: create_queue(),
            revocations: create_queue(),
        }
    }
}

pub(crate) fn get_max_hold_count(token: Option<TokenValidity>) -> usize {
    if token.is_some() { MAX_VERSION_HOLD_COUNT } else { 2 * MAX_VERSION_HOLD_COUNT }
}

/// Appends `new_mark` unless an earlier one covers its LSN, and removes the expired ones.
fn update_marks(
    marks: &mut Vec<DurabilityMark>,
    new_mark: Option<DurabilityMark>,
    oldest_lsn: Lsn,
) {
    let is_new = |mark: &DurabilityMark| marks.last().is_none_or(|last| last.lsn < mark.lsn);
    marks.extend(new_mark.filter(is_new));
    marks.retain(|mark| mark.lsn > oldest_lsn);
    marks.truncate(MAX_DURABILITY_MARK_COUNT);
}

/// Returns the time before which history has expired, and the lowest LSN that is held anyway.
fn get_retention_limits(manifest: &Manifest, now: Timestamp) -> Option<(Timestamp, Lsn)> {
    let cutoff_time = now.saturating_sub(Duration::from_secs(manifest.retention_s?));
    let holds = manifest.version_holds.iter().filter(|hold| hold.expiration_time > now);
    Some((cutoff_time, holds.map(|hold| hold.lsn).min().unwrap_or(Lsn::MAX)))
}

/// Raises `oldest_lsn` past the files that have expired, as they do while a database is unattached.
pub(crate) fn expire_whole_files(manifest: &mut Manifest, map: &mut FileMap, now: Timestamp) {
    while let Some(end_lsn) = find_expired_file_end(manifest, map, now) {
        (manifest.oldest_lsn, map.oldest_lsn) = (end_lsn, end_lsn);
    }
}

fn find_expired_file_end(manifest: &Manifest, map: &FileMap, now: Timestamp) -> Option<Lsn> {
    let (cutoff_time, held_lsn) = get_retention_limits(manifest, now)?;
    map.find_expired_file_end(cutoff_time).filter(|&end_lsn| end_lsn <= held_lsn)
}

/// That hold stands for the retention, so it yields to whatever overrides the retention.
fn find_undelete_hold(manifest: &mut Manifest) -> Option<&mut VersionHold> {
    let id = manifest.get_undelete_hold_id();
    manifest.version_holds.iter_mut().find(|hold| hold.id == id)
}

/// Returns the new `end_time` of an undelete's hold after the retention changes from `old_s` to `new_s`.
///
/// Invariant: the hold lasts for at least one retention and [`MIN_UNDELETE_HOLD_S`] from the undelete.
/// Its end therefore yields an upper bound on the time of the undelete, which the manifest does not store.
fn compute_undelete_hold_end(
    end_time: Timestamp,
    old_s: Option<u64>,
    new_s: u64,
    now: Timestamp,
) -> Timestamp {
    // The upper bound keeps the sums below from saturating.
    let get_period = |retention_s: u64| {
        Duration::from_secs(retention_s.clamp(MIN_UNDELETE_HOLD_S, u32::MAX.into()))
    };
    let Some(old_s) = old_s else { return now.saturating_add(get_period(new_s)) };
    let (old_period, new_period) = (get_period(old_s), get_period(new_s));
    if new_s >= old_s {
        return end_time.saturating_add(new_period - old_period);
    }
    let min_end_time =
        end_time.saturating_sub(old_period - new_period).min(now.saturating_add(new_period));
    end_time.min(now.saturating_add(Duration::from_secs(new_s))).max(min_end_time)
}

impl Attachment {
    /// Sets how long history is kept. `None` keeps all of it.
    pub async fn set_retention(self: &Arc<Self>, retention_s: Option<u64>) -> Result<()> {
        self.set_retention_if(retention_s, |_, _| Ok(())).await
    }

    /// Like [`Self::set_retention`]. `check_condition` runs under the lock of the manifest, and gets
    /// the current retention and its version.
    pub async fn set_retention_if(
        self: &Arc<Self>,
        retention_s: Option<u64>,
        check_condition: impl FnOnce(Option<u64>, u64) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let now = self.store.process.environment.get_cluster_time().latest;
        self.update_history_settings(&self.history_update_queues.admin, move |manifest| {
            let old_s = manifest.retention_s;
            check_condition(old_s, manifest.retention_version)?;
            manifest.retention_version += 1;
            if let Some((new_s, hold)) = retention_s.zip(find_undelete_hold(manifest))
                && hold.expiration_time > now
            {
                hold.expiration_time =
                    compute_undelete_hold_end(hold.expiration_time, old_s, new_s, now);
            }
            manifest.retention_s = retention_s;
            Ok(())
        })
        .await
    }

    /// Keeps `lsn` readable for `duration`, across moves and restarts. A later call with the same
    /// `hold_id` replaces the hold, so a zero `duration` ends it. The hold of a database `token`
    /// ends when that expires or is revoked.
    pub async fn hold_version(
        self: &Arc<Self>,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
        token: Option<TokenValidity>,
    ) -> Result<()> {
        self.hold_version_if(hold_id, lsn, duration, token, || Ok(())).await
    }

    /// Like [`Self::hold_version`]. `check_condition` runs under the lock of the manifest.
    pub async fn hold_version_if(
        self: &Arc<Self>,
        hold_id: u64,
        lsn: Lsn,
        duration: Duration,
        token: Option<TokenValidity>,
        check_condition: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        if duration > MAX_VERSION_HOLD_DURATION {
            return Err(ApiError::invalid_argument(format!(
                "the hold duration {duration:?} exceeds the limit of {MAX_VERSION_HOLD_DURATION:?}"
            )));
        }
        let TimeBounds { earliest: now, latest } =
            self.store.process.environment.get_cluster_time();
        let expiration_time = latest.saturating_add(duration);
        let expiration_time =
            token.map_or(expiration_time, |it| it.expiration_time.min(expiration_time));
        let HistoryUpdateQueues { database_tokens, admin, .. } = &self.history_update_queues;
        let queue = if token.is_some() { database_tokens } else { admin };
        let hold = VersionHold { id: hold_id, lsn, expiration_time };
        let request = self.register_hold_request(hold, token, duration.is_zero(), now);
        let change = move |attachment: &Self, manifest: &mut Manifest| {
            attachment.check_token(manifest, token)?;
            check_condition()?;
            if hold_id == manifest.get_undelete_hold_id() {
                let message = format!("hold_id {hold_id} is reserved; choose one at random");
                return Err(ApiError::invalid_argument(message));
            }
            if duration.is_zero() {
                manifest.retain_holds(|hold| hold.id != hold_id && hold.expiration_time > now);
                return Ok(());
            }
            attachment.insert_hold(manifest, hold, token, now)
        };
        let attachment = self.clone();
        // The update outlives a cancelled request, so it withdraws a refused hold itself.
        self.update_history_settings(queue, move |manifest| {
            change(&attachment, manifest)
                .inspect_err(|_| attachment.pending_holds.finish_request(request, false))
        })
        .await?;
        self.pending_holds.finish_request(request, true);
        Ok(())
    }

    /// Replaces the hold with the same id. After an error, `manifest` has lost no unexpired hold.
    pub(crate) fn insert_hold(
        &self,
        manifest: &mut Manifest,
        hold: VersionHold,
        token: Option<TokenValidity>,
        now: Timestamp,
    ) -> Result<()> {
        if hold.lsn < manifest.oldest_lsn {
            return Err(create_expired_error(hold.lsn, manifest.oldest_lsn));
        }
        let is_kept = |other: &VersionHold| other.id != hold.id && other.expiration_time > now;
        let (reserved_id, max_count) = (manifest.get_undelete_hold_id(), get_max_hold_count(token));
        let others = manifest.version_holds.iter().filter(|it| is_kept(it) && it.id != reserved_id);
        if others.count() >= max_count {
            let message = format!("the database has the limit of {max_count} version holds");
            return Err(ApiError::throttled(message));
        }
        manifest.retain_holds(is_kept);
        manifest.version_holds.push(hold);
        if let Some(token) = token {
            manifest.hold_token_generations.insert(hold.id, token.generation);
            manifest.hold_signing_key_ids.extend(token.signing_key_id.map(|id| (hold.id, id)));
        }
        Ok(())
    }

    /// Raises `oldest_lsn` to the last commit at or before `lsn`, whatever the retention.
    pub async fn expire_versions(self: &Arc<Self>, lsn: Lsn) -> Result<()> {
        if lsn <= self.view.load_map()?.oldest_lsn {
            return Ok(());
        }
        let lsn = self.find_version(VersionQuery::Lsn(lsn)).await?.lsn;
        // `oldest_lsn` is never above the flushed LSN.
        self.flush().await?;
        let now = self.store.process.environment.get_cluster_time().earliest;
        let attachment = self.clone();
        self.update_history_settings(&self.history_update_queues.admin, move |manifest| {
            if let Some(hold) = find_undelete_hold(manifest) {
                hold.lsn = hold.lsn.max(lsn);
            }
            let held_lsn = (manifest.version_holds.iter())
                .filter(|hold| hold.expiration_time > now)
                .map(|hold| hold.lsn)
                .fold(attachment.get_lowest_requested_lsn(manifest, now), Lsn::min);
            if held_lsn < lsn {
                let message = format!("lsn {lsn} is above the held LSN {held_lsn}");
                return Err(ApiError::invalid_argument(message));
            }
            manifest.oldest_lsn = manifest.oldest_lsn.max(lsn);
            Ok(())
        })
        .await
    }

    /// Also stores a copy, so that a manifest that is rebuilt, or goes back, cannot undo `change`.
    pub(crate) async fn update_history_settings(
        self: &Arc<Self>,
        queue: &Arc<Semaphore>,
        change: impl FnOnce(&mut Manifest) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // Both tasks outlive a cancelled request, so they share its permit.
        let permit = Arc::new(
            self.view.wait_while_active(queue.clone().acquire_owned(), Duration::MAX).await?,
        );
        let update_permit = permit.clone();
        self.update_settings(move |manifest| {
            drop(update_permit);
            change(manifest)
        })
        .await?;
        self.refresh_limits();
        let attachment = self.clone();
        let copy = async move {
            let _permit = permit;
            attachment.replace_copies(Priority::Foreground).await
        };
        self.run_task(&self.scopes.maintenance, Priority::Foreground, FLUSH_TASK, copy).await
    }

    pub(crate) async fn update_settings(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Manifest) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // An update that changes nothing sends no CAS, which would notice a later owner.
        self.confirm_durable_state().await?;
        let attachment = self.clone();
        let update = async move {
            attachment.update_manifest(Priority::Foreground, Vec::new(), Vec::new(), change).await
        };
        self.run_task(&self.scopes.maintenance, Priority::Foreground, "settings update", update)
            .await
    }

    pub(crate) fn has_hold_of_removed_key(&self) -> bool {
        !self.list_holds_of_removed_keys(&self.manifest.load().stored.manifest).is_empty()
    }

    /// Returns whether a whole file has expired since the last collection.
    pub(crate) fn has_expired_file(&self) -> bool {
        let now = self.store.process.environment.get_cluster_time().earliest;
        let manifest = &self.manifest.load().stored.manifest;
        self.view
            .peek_map()
            .as_ref()
            .and_then(|map| find_expired_file_end(manifest, map, now))
            .is_some_and(|end_lsn| end_lsn <= self.get_pending_held_lsn(manifest, now))
    }

    /// Returns whether the retention has passed the commit at which the database was branched.
    pub(crate) fn has_branch_point_expired(&self) -> bool {
        let now = self.store.process.environment.get_cluster_time().earliest;
        let manifest = &self.manifest.load().stored.manifest;
        (manifest.branch_point.zip(get_retention_limits(manifest, now)))
            .is_some_and(|(branch_point, (cutoff_time, _))| branch_point.time <= cutoff_time)
    }

    /// Numbers the erasure periods by the cluster's time, so that moves do not postpone their end.
    /// Each database has another phase.
    pub(crate) fn get_erasure_period_index(&self) -> Option<u64> {
        self.get_erasure_clock().map(|(time_s, period_s)| time_s / period_s + 1)
    }

    /// Returns the time until the next erasure period.
    pub(crate) fn compute_erasure_delay(&self) -> Option<Duration> {
        let (time_s, period_s) = self.get_erasure_clock()?;
        Some(Duration::from_secs(period_s - time_s % period_s))
    }

    /// Returns the time plus the phase of this database, and its erasure period, in seconds.
    fn get_erasure_clock(&self) -> Option<(u64, u64)> {
        let retention_s = self.manifest.load().stored.manifest.retention_s?;
        let period_s = (retention_s / 2).clamp(MIN_ERASURE_PERIOD_S, MAX_ERASURE_PERIOD_S);
        let now_s = self.store.process.environment.get_cluster_time().earliest.0 / 1_000_000;
        Some((now_s + self.get_id().0 as u64 % period_s, period_s))
    }

    /// Raises `oldest_lsn` as far as the retention allows.
    pub(crate) async fn expire_history(self: &Arc<Self>) -> Result<()> {
        let store = &self.store;
        if self.has_hold_of_removed_key() {
            self.update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |_| Ok(())).await?;
        }
        let (committed, map) = (self.manifest.load_full(), self.view.load_map()?);
        let TimeBounds { earliest: now, latest } = store.process.environment.get_cluster_time();
        let limits = get_retention_limits(&committed.stored.manifest, now);
        let Some((cutoff_time, held_lsn)) = limits else { return Ok(()) };
        let held_lsn = held_lsn.min(self.get_pending_held_lsn(&committed.stored.manifest, now));
        let new_mark = (map.find_last_delayed_lsn(MAX_UNMARKED_DELAY_US))
            .map(|lsn| DurabilityMark { lsn, time: latest });
        let mut provider = CacheProvider { store, priority: Priority::Compaction };
        let mut lsn =
            provider.resolve(|source| map.find_retention_lsn(source, cutoff_time)).await?;
        let marks = committed.stored.manifest.durability_marks.iter();
        lsn =
            marks.filter(|mark| mark.time <= cutoff_time).map(|mark| mark.lsn).fold(lsn, Lsn::max);
        if held_lsn < lsn {
            // `oldest_lsn` is always the LSN of a commit.
            lsn = provider.resolve(|source| map.find_held_commit_lsn(source, held_lsn)).await?;
        }
        self.update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |manifest| {
            // The settings may have changed during the search.
            let limits = get_retention_limits(manifest, now);
            if limits.is_some_and(|(time, held_lsn)| time >= cutoff_time && held_lsn >= lsn)
                && self.get_pending_held_lsn(manifest, now) >= lsn
            {
                manifest.oldest_lsn = manifest.oldest_lsn.max(lsn);
            }
            update_marks(&mut manifest.durability_marks, new_mark, manifest.oldest_lsn);
            Ok(())
        })
        .await
    }

    /// Drops the files that no retained read needs.
    pub(crate) async fn drop_garbage(self: &Arc<Self>, erasure_lsn: Lsn) -> Result<()> {
        let map = self.view.load_map()?;
        if map.oldest_lsn == Lsn::ZERO {
            return Ok(());
        }
        let (garbage, oldest_lsn) = (map.list_garbage(), map.oldest_lsn);
        let completes_collection = map.collected_lsn < oldest_lsn
            && map.plan_retention_images(erasure_lsn).next().is_none();
        drop(map);
        self.store.reach_failpoint("garbage_collection.before_manifest").await?;
        self.update_manifest(Priority::Compaction, Vec::new(), garbage, |_| Ok(())).await?;
        if completes_collection {
            self.view.update_map(|map| map.collected_lsn = oldest_lsn);
        }
        Ok(())
    }

    /// Deletes the objects whose last handle has been dropped, once a manifest copy lacks them too and
    /// no branch needs them.
    pub(crate) async fn delete_unused_objects(self: &Arc<Self>) -> Result<()> {
        if !self.is_deletion_due() {
            return Ok(());
        }
        // The keys stay queued until they are deleted, so that shutdown knows about them.
        let (queued_keys, copy_request_count) = {
            let objects = self.store.objects.lock();
            (objects.deletable_keys.clone(), objects.copy_request_count)
        };
        let queued_count = queued_keys.len();
        if queued_count > 0 || copy_request_count > 0 {
            let current = self.manifest.load_full();
            self.store.store_manifest_copy(Priority::Compaction, &current.stored.manifest).await?;
            self.store.objects.lock().copy_request_count -= copy_request_count;
        }
        let references = self.find_branch_references().await?;
        let (shared_keys, mut keys): (Vec<_>, Vec<_>) = BTreeSet::from_iter(queued_keys)
            .into_iter()
            .partition(|key| references.contains_key(key));
        let versions = self.store.list_obsolete_copies();
        keys.extend(versions.iter().map(|&version| get_copy_key(self.get_id(), version)));
        if !keys.is_empty() {
            let (bucket, _guard) =
                self.store.enter_bucket(Priority::Compaction, "delete objects")?;
            bucket.delete(&keys).await?;
        }
        let mut objects = self.store.objects.lock();
        objects.deletable_keys.splice(..queued_count, shared_keys);
        objects.copy_versions.retain(|version| !versions.contains(version));
        Ok(())
    }

    /// Deletes the unlisted objects of this and earlier generations: those of earlier owners, of
    /// attaches that lost the race for this generation, and uploads that landed after their
    /// deletion. No later manifest can list one, because a generation adds only objects that are
    /// named after it, and only while they have a handle or `manifest_lock` is held.
    ///
    /// It deletes nothing while a listed layer is missing. The manifest may then be an older version,
    /// and the unlisted objects the only copy of the data.
    pub(crate) async fn sweep_orphans(self: &Arc<Self>) -> Result<()> {
        let (store, start_time) = (&self.store, Instant::now());
        let objects = {
            // While the map is held, none of its layers is deleted, so the listing must have them all.
            let map = self.view.load_map()?;
            let (bucket, _guard) = store.enter_bucket(Priority::Compaction, "list objects")?;
            let prefix = get_layer_prefix(store.database_id);
            let objects = bucket.list(&prefix).await?;
            let missing_key = (map.iter_files())
                .filter(|layer| layer.descriptor.origin.is_none())
                .map(|layer| layer.get_key())
                .find(|key| objects.binary_search_by(|object| object.key.cmp(key)).is_err());
            if let Some(key) = missing_key {
                tracing::error!(key, "a layer object does not exist, so no orphan is deleted");
                store.objects.lock().sweeps.record_sweep(start_time, &store.process.environment);
                return Ok(());
            }
            objects
        };
        store.record_manifest_copies(&objects);
        {
            let _updater = self.manifest_lock.lock().await;
            let lists = &self.manifest.load().stored.manifest.layer_lists;
            let lists: BTreeSet<_> = lists.iter().collect();
            let mut tracker = store.objects.lock();
            // Until shutdown begins, every listed layer has a handle, and no CAS is abandoned.
            self.view.ensure_active()?;
            for object in objects {
                if let Some(name) = ObjectName::parse(&object.key)
                    && name.generation <= store.generation
                    && !lists.contains(&name)
                    && !tracker.live_ids.contains(&name.id)
                {
                    tracker.deletable_keys.push(object.key);
                }
            }
            tracker.sweeps.record_sweep(start_time, &store.process.environment);
        }
        // An eviction before the next search would forget what this sweep has found.
        self.reference_searches.set_delay(Duration::ZERO);
        self.delete_unused_objects().await?;
        self.update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |manifest| {
            // The flag is set again if this attachment ends while an early sweep is scheduled.
            manifest.may_have_orphans = false;
            Ok(())
        })
        .await
    }
}
