//! The retention of a database, its version holds, and the expiry of its history.
//!
//! `oldest_lsn` is raised in the manifest before any file below it is dropped (I5).

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::{BlockProvider, CacheProvider, FileMap, LayerStore, Priority};
use pagestore_manifest::{
    DurabilityMark, MIN_UNDELETE_HOLD_S, Manifest, SUSPENSION_HOLD_ID, VersionHold,
};
use pagestore_types::{ApiError, Lsn, Timestamp, VersionQuery};

use super::{
    pending_holds::{PendingHolds, create_hold, insert_hold},
    versions::VersionQueries,
};
use crate::{
    Result,
    context::DatabaseContext,
    ingest::flush::Flusher,
    metadata::{
        manifest_update::ManifestWriter,
        settings::{Settings, UpdateQueue},
        tokens::{TokenValidity, is_database_token},
    },
    services::expiry_clock::ExpiryClock,
    view::DatabaseView,
};

/// Expired data is erased once per half retention, within these bounds. Each erasure rewrites the
/// partitions that have changed.
const MIN_ERASURE_PERIOD_S: u64 = 4 * 60;
const MAX_ERASURE_PERIOD_S: u64 = 24 * 3600;
/// A file has one durability delay for all its commits. If that is longer, as after a downtime or an
/// outage, the file gets a [`DurabilityMark`].
const MAX_UNMARKED_DELAY_US: u64 = 60_000_000;
const MAX_DURABILITY_MARK_COUNT: usize = 256;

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
    let cutoff_time = now.saturating_sub(Duration::from_secs(manifest.settings.retention_s?));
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
    // A retention that was unlimited at the undelete has the shortest period, and one that became so the longest.
    let has_longest_period = end_time > now.saturating_add(get_period(u64::MAX) / 2);
    let old_s = old_s.unwrap_or(if has_longest_period { u64::MAX } else { 0 });
    let (old_period, new_period) = (get_period(old_s), get_period(new_s));
    if new_s >= old_s {
        return end_time.saturating_add(new_period - old_period);
    }
    let min_end_time =
        end_time.saturating_sub(old_period - new_period).min(now.saturating_add(new_period));
    end_time.min(now.saturating_add(Duration::from_secs(new_s))).max(min_end_time)
}

/// Decides which versions of one database stay readable.
pub struct Retention {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    manifest: Arc<ManifestWriter>,
    settings: Arc<Settings>,
    flusher: Arc<Flusher>,
    versions: Arc<VersionQueries>,
    pending_holds: Arc<PendingHolds>,
    expiry_clock: Arc<ExpiryClock>,
    /// For the holds of database tokens.
    token_queue: UpdateQueue,
    admin_queue: UpdateQueue,
}

impl Retention {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        settings: &Arc<Settings>,
        flusher: &Arc<Flusher>,
        versions: &Arc<VersionQueries>,
        pending_holds: &Arc<PendingHolds>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            manifest: manifest.clone(),
            settings: settings.clone(),
            flusher: flusher.clone(),
            versions: versions.clone(),
            pending_holds: pending_holds.clone(),
            expiry_clock: context.services.expiry_clock.clone(),
            token_queue: UpdateQueue::default(),
            admin_queue: UpdateQueue::default(),
        })
    }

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
        self.settings
            .update_history_settings(&self.admin_queue, move |manifest| {
                let old_s = manifest.settings.retention_s;
                check_condition(old_s, manifest.settings.retention_version)?;
                manifest.settings.retention_version += 1;
                if let Some(hold) = find_undelete_hold(manifest)
                    && hold.expiration_time > now
                {
                    let new_s = retention_s.unwrap_or(u64::MAX);
                    hold.expiration_time =
                        compute_undelete_hold_end(hold.expiration_time, old_s, new_s, now);
                }
                manifest.settings.retention_s = retention_s;
                Ok(())
            })
            .await
    }

    /// Keeps `lsn` readable for `duration`, across moves and restarts. A later call with the same
    /// `hold_id` replaces the hold, so a zero `duration` ends it. The hold of a `token`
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
        let now = self.expiry_clock.get_time();
        let latest = self.store.process.environment.get_cluster_time().latest;
        let queue = if is_database_token(token) { &self.token_queue } else { &self.admin_queue };
        let hold = create_hold(hold_id, lsn, duration, token, latest)?;
        let request =
            self.pending_holds.register_hold_request(hold, token, duration.is_zero(), now);
        let change = move |retention: &Self, manifest: &mut Manifest| {
            retention.manifest.check_token(manifest, token)?;
            check_condition()?;
            if manifest.is_reserved_hold(hold_id) {
                let message = format!("hold_id {hold_id} is reserved; choose one at random");
                return Err(ApiError::invalid_argument(message));
            }
            if duration.is_zero() {
                manifest.retain_holds(|hold| hold.id != hold_id && hold.expiration_time > now);
                return Ok(());
            }
            insert_hold(manifest, hold, token, now)
        };
        let retention = self.clone();
        // The update outlives a cancelled request, so it withdraws a refused hold itself.
        self.settings
            .update_history_settings(queue, move |manifest| {
                change(&retention, manifest)
                    .inspect_err(|_| retention.pending_holds.finish_request(request, false))
            })
            .await?;
        self.pending_holds.finish_request(request, true);
        Ok(())
    }

    /// Raises `oldest_lsn` to the last commit at or before `lsn`, whatever the retention.
    pub async fn expire_versions(self: &Arc<Self>, lsn: Lsn) -> Result<()> {
        if lsn <= self.view.load_map()?.oldest_lsn {
            return Ok(());
        }
        let lsn = self.versions.find_version(VersionQuery::Lsn(lsn)).await?.lsn;
        // `oldest_lsn` is never above the flushed LSN.
        self.flusher.flush().await?;
        // A call that a hold refuses must not take these versions from the followers.
        self.raise_oldest_lsn(&mut self.manifest.load_committed().stored.manifest.clone(), lsn)?;
        self.view.wait_while_active(self.manifest.announce_expiry(lsn), Duration::MAX).await?;
        let retention = self.clone();
        let change = move |manifest: &mut Manifest| retention.raise_oldest_lsn(manifest, lsn);
        self.settings.update_history_settings(&self.admin_queue, change).await
    }

    /// Fails if a client holds a version below `lsn`.
    fn raise_oldest_lsn(&self, manifest: &mut Manifest, lsn: Lsn) -> Result<()> {
        let now = self.expiry_clock.get_time();
        // The reserved holds stand for the retention, so they yield too.
        let reserved_ids = [SUSPENSION_HOLD_ID, manifest.get_undelete_hold_id()];
        for hold in manifest.version_holds.iter_mut().filter(|it| reserved_ids.contains(&it.id)) {
            hold.lsn = hold.lsn.max(lsn);
        }
        let held_lsn = (manifest.version_holds.iter())
            .filter(|hold| hold.expiration_time > now)
            .map(|hold| hold.lsn)
            .fold(self.pending_holds.get_lowest_requested_lsn(manifest, now), Lsn::min);
        if held_lsn < lsn {
            let message = format!("lsn {lsn} is above the held LSN {held_lsn}");
            return Err(ApiError::invalid_argument(message));
        }
        manifest.oldest_lsn = manifest.oldest_lsn.max(lsn);
        Ok(())
    }

    /// Returns whether a whole file has expired since the last collection.
    pub(crate) fn has_expired_file(&self) -> bool {
        let now = self.pending_holds.get_expiry_time();
        let manifest = &self.manifest.peek_committed().stored.manifest;
        self.view
            .peek_map()
            .as_ref()
            .and_then(|map| find_expired_file_end(manifest, map, now))
            .is_some_and(|end_lsn| {
                end_lsn <= self.pending_holds.get_pending_held_lsn(manifest, now)
            })
    }

    /// Returns whether the retention has passed the commit at which the database was branched.
    pub(crate) fn has_branch_point_expired(&self) -> bool {
        let now = self.store.process.environment.get_cluster_time().earliest;
        let manifest = &self.manifest.peek_committed().stored.manifest;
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
        let retention_s = self.manifest.peek_committed().stored.manifest.settings.retention_s?;
        let period_s = (retention_s / 2).clamp(MIN_ERASURE_PERIOD_S, MAX_ERASURE_PERIOD_S);
        let now_s = self.store.process.environment.get_cluster_time().earliest.0 / 1_000_000;
        Some((now_s + self.store.database_id.0 as u64 % period_s, period_s))
    }

    /// Raises `oldest_lsn` as far as the retention allows.
    pub(crate) async fn expire_history(&self) -> Result<()> {
        let store = &self.store;
        if self.manifest.has_hold_of_removed_key() {
            self.manifest
                .update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |_| Ok(()))
                .await?;
        }
        let (committed, map) = (self.manifest.load_committed(), self.view.load_map()?);
        let now = self.pending_holds.get_expiry_time();
        let latest = store.process.environment.get_cluster_time().latest;
        let limits = get_retention_limits(&committed.stored.manifest, now);
        let Some((cutoff_time, held_lsn)) = limits else { return Ok(()) };
        let held_lsn =
            held_lsn.min(self.pending_holds.get_pending_held_lsn(&committed.stored.manifest, now));
        let new_mark = (map.find_last_delayed_lsn(MAX_UNMARKED_DELAY_US))
            .map(|lsn| DurabilityMark { lsn, time: latest });
        let mut provider = CacheProvider { store, priority: Priority::Compaction };
        let mut lsn =
            Box::pin(provider.resolve(|source| map.find_retention_lsn(source, cutoff_time)))
                .await?;
        let marks = committed.stored.manifest.durability_marks.iter();
        lsn =
            marks.filter(|mark| mark.time <= cutoff_time).map(|mark| mark.lsn).fold(lsn, Lsn::max);
        if held_lsn < lsn {
            // `oldest_lsn` is always the LSN of a commit.
            lsn = Box::pin(provider.resolve(|source| map.find_held_commit_lsn(source, held_lsn)))
                .await?;
        }
        self.manifest.announce_expiry(lsn).await;
        self.manifest
            .update_manifest(Priority::Compaction, Vec::new(), Vec::new(), |manifest| {
                // The settings may have changed during the search.
                let limits = get_retention_limits(manifest, now);
                if limits.is_some_and(|(time, held_lsn)| time >= cutoff_time && held_lsn >= lsn)
                    && self.pending_holds.get_pending_held_lsn(manifest, now) >= lsn
                {
                    manifest.oldest_lsn = manifest.oldest_lsn.max(lsn);
                }
                update_marks(&mut manifest.durability_marks, new_mark, manifest.oldest_lsn);
                Ok(())
            })
            .await
    }

    /// Waits until the expiry of history is no longer suspended for holds that clients must resend.
    pub(crate) async fn wait_for_suspension_end(&self) {
        let has_retention =
            self.manifest.peek_committed().stored.manifest.settings.retention_s.is_some();
        let delay_end = self.expiry_clock.get_delay_end().filter(|_| has_retention);
        let hold_end = self.pending_holds.find_early_hold_end();
        if let Some(deadline) = self.pending_holds.get_suspension_end().max(delay_end).max(hold_end)
        {
            tokio::time::sleep_until(deadline).await;
        }
    }

    pub(crate) fn is_expiry_suspended(&self) -> bool {
        self.pending_holds.get_suspension_end().is_some()
    }
}
