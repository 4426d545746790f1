//! What an attachment costs and has yet to do, which decides when it is checked and released.

use std::time::Duration;

use pagestore_layer_store::{FileMap, StorageConfig, SweepSchedule};
use pagestore_manifest::{ErasureProgress, Manifest};
use pagestore_types::{Lsn, Timestamp};
use tokio::time::Instant;

use super::Attachment;

/// The memory of an attachment without layers, with its entries in the engine's tables.
pub(crate) const ATTACHMENT_BASE_BYTES: u64 = 12 << 10;
/// A layer's handle, its descriptors, its entries in the layer map and the record of its local file.
const BYTES_PER_LAYER: u64 = 1280;
/// At least this many databases of any size can stay attached. The cache yields the rest of their memory.
const MIN_ATTACHMENT_COUNT: u64 = 16;
/// A parent looks for the layers that its branches have dropped within this many times `orphan_sweep_delay`.
const SHARED_LAYER_DELAY_FACTOR: u32 = 8;

/// What a release would interrupt, in ascending order of its cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PendingWork {
    None,
    Requests,
    /// The deletion of unused objects, which a later sweep repeats. It lasts while the store fails deletes.
    Cleanup,
    Maintenance,
    StreamedCommit,
}

/// The maintenance that a released database still needs without any further request.
pub(crate) struct DeferredMaintenance {
    pub due_time: Instant,
    erasure: ErasureProgress,
    sweeps: SweepSchedule,
}

/// Returns the charge for an attachment of `manifest` with `layer_count` layers.
pub(crate) fn compute_attachment_bytes(
    config: &StorageConfig,
    manifest: &Manifest,
    layer_count: usize,
) -> u64 {
    let copied_bytes =
        size_of_val(&manifest.commit_digests[..]) + size_of_val(&manifest.writer_epochs[..]);
    let manifest_bytes = 3 * copied_bytes
        + size_of_val(&manifest.version_holds[..])
        + manifest.branch_ids.len() * size_of_val(&manifest.database_id);
    (ATTACHMENT_BASE_BYTES + layer_count as u64 * BYTES_PER_LAYER + manifest_bytes as u64)
        .min(config.max_attachment_bytes / MIN_ATTACHMENT_COUNT)
        .max(ATTACHMENT_BASE_BYTES)
}

impl Attachment {
    /// Excludes unflushed commits and cached blocks, which have their own accounts.
    pub(crate) fn compute_charged_bytes(&self) -> u64 {
        let layer_count = self.view.load_map().map_or(0, |map| map.iter_files().len());
        let manifest = &self.manifest.peek_committed().stored.manifest;
        compute_attachment_bytes(&self.store.config, manifest, layer_count)
    }

    pub(crate) fn get_pending_work(&self) -> PendingWork {
        if self.queue.has_open_stream() {
            PendingWork::StreamedCommit
        } else if self.maintenance.has_work_besides_cleanup() {
            PendingWork::Maintenance
        } else if self.maintenance.has_job()
            || !self.store.scope.get_gate().list_holders().is_empty()
        {
            PendingWork::Cleanup
        } else if self.queue.has_queued_entries()
            || self.store.activity.has_request()
            || self.view.has_waiters()
            // Below format level 4, the next attachment would not know that a limit is used up.
            || self.limits.has_exceeded_rate()
        {
            PendingWork::Requests
        } else {
            PendingWork::None
        }
    }

    /// Returns for how long no maintenance becomes due, unless there is a request or a task.
    pub(crate) fn compute_idle_duration(&self) -> Duration {
        let manifest = &self.manifest.peek_committed().stored.manifest;
        let now = self.store.process.environment.get_cluster_time().earliest;
        let Ok(map) = self.view.load_map() else { return Duration::ZERO };
        if self.get_pending_work() > PendingWork::None
            || self.manifest.usage.has_unsaved_usage()
            || self.retention.is_expiry_suspended()
            // The signing key of a hold can be removed at any time.
            || manifest.version_holds.iter().any(|hold| {
                let is_unlimited = manifest.settings.retention_s.is_none();
                hold.expiration_time > now
                    && !(is_unlimited && hold.id == manifest.get_undelete_hold_id())
            })
        {
            return Duration::ZERO;
        }
        let objects = self.store.objects.lock();
        if objects.needs_cleanup() || objects.live_ids.len() > map.iter_files().len() {
            return Duration::ZERO;
        }
        let compute_delay = |time: Timestamp| Duration::from_micros(time.0.saturating_sub(now.0));
        let expiry_delay = (map.find_oldest_file_time().zip(manifest.settings.retention_s))
            .map(|(time, retention_s)| time.saturating_add(Duration::from_secs(retention_s)))
            .map(compute_delay);
        let sweep_delay = objects.sweeps.get_due_time() - Instant::now();
        expiry_delay
            .into_iter()
            .chain(self.retention.compute_erasure_delay())
            .fold(sweep_delay, Duration::min)
    }

    /// Returns whether a release would neither interrupt work nor be followed by an attach for a cleanup,
    /// or for the renewal of a hold.
    pub(crate) fn is_quiescent(&self) -> bool {
        let Ok(map) = self.view.load_map() else { return false };
        self.get_pending_work() == PendingWork::None
            && !self.pending_holds.has_client_hold()
            && !self.store.may_leave_objects(map.iter_files().len())
    }

    /// Returns the record for the release of `manifest`, or `None` if the next attachment must check
    /// for garbage itself.
    pub(super) fn create_erasure_record(
        &self,
        manifest: &Manifest,
        map: &FileMap,
    ) -> Option<ErasureProgress> {
        // A cancelled update of the retention may have landed without having been published.
        let is_current = manifest.version == self.manifest.peek_committed().stored.manifest.version;
        if !is_current || self.maintenance.has_job() {
            return None;
        }
        let mut progress = self.compute_erasure_progress(map.branch_lsn > Lsn::ZERO);
        if let Some((due_time, retention_s)) =
            progress.due_time.as_mut().zip(manifest.settings.retention_s)
        {
            // The final flush writes the oldest file if there is no other.
            let file_time =
                map.find_oldest_file_time().unwrap_or(self.view.get_durable_state().commit.time);
            *due_time = file_time.saturating_add(Duration::from_secs(retention_s)).min(*due_time);
        }
        Some(progress)
    }

    fn compute_erasure_progress(&self, has_branch_point: bool) -> ErasureProgress {
        let (ended_period_index, erased_lsn) = self.maintenance.get_erasure_progress();
        let erased_lsn = if has_branch_point { Lsn::ZERO } else { erased_lsn };
        let erased_lsn = erased_lsn.max(self.maintenance.get_inherited_erased_lsn());
        let current_period_index = self.retention.get_erasure_period_index().unwrap_or(0);
        let period_index = ended_period_index.unwrap_or(current_period_index);
        let is_overdue = period_index != current_period_index;
        let now = self.store.process.environment.get_cluster_time().earliest;
        let due_time = (self.retention.compute_erasure_delay())
            .filter(|_| erased_lsn < self.view.get_durable_lsn())
            .map(|delay| if is_overdue { self.store.config.orphan_sweep_delay } else { delay })
            .map(|delay| now.saturating_add(delay));
        ErasureProgress { generation: self.store.generation, period_index, erased_lsn, due_time }
    }

    /// Returns whether a branch still shares the files that the retention will make it rewrite.
    pub(crate) fn has_unexpired_branch_point(&self) -> bool {
        self.view.load_map().is_ok_and(|map| map.branch_lsn > Lsn::ZERO)
    }

    /// Is called after the shutdown, with the result of [`Self::has_unexpired_branch_point`] before it.
    pub(crate) fn defer_maintenance(&self, had_branch_point: bool) -> Option<DeferredMaintenance> {
        let (now, sweep_delay) = (Instant::now(), self.store.config.orphan_sweep_delay);
        let has_refused_commit = self.writer.get_admitted_lsn() > self.view.get_durable_lsn();
        let objects = self.store.objects.lock();
        let is_interrupted = has_refused_commit
            || !objects.live_ids.is_empty()
            || !self.is_handed_over()
            || self.maintenance.has_job()
            || objects.has_unfinished_update;
        let mut sweeps = objects.sweeps;
        // Only a sweep finds the objects that this attachment has not deleted.
        if is_interrupted || objects.needs_cleanup() {
            let has_unshared_work = is_interrupted
                || objects.needs_cleanup_beyond(self.maintenance.count_shared_keys());
            let factor = if has_unshared_work { 2 } else { SHARED_LAYER_DELAY_FACTOR };
            sweeps.shorten_interval(factor * sweep_delay, &self.store.process.environment);
        }
        let sweep_time = sweeps.has_early_sweep().then(|| sweeps.get_due_time());

        let erasure = self.compute_erasure_progress(had_branch_point);
        let cluster_time = self.store.process.environment.get_cluster_time().earliest;
        let erasure_time = (erasure.due_time)
            .map(|time| now + Duration::from_micros(time.0.saturating_sub(cluster_time.0)));

        let due_time = sweep_time.into_iter().chain(erasure_time).min()?;
        Some(DeferredMaintenance { due_time, erasure, sweeps })
    }

    /// Continues the schedules of an earlier attachment, from `deferred` or else from the manifest. It
    /// precedes the first check.
    pub(crate) fn resume_maintenance(&self, deferred: Option<DeferredMaintenance>) {
        let is_latest = |it: &ErasureProgress| it.generation.next() == self.store.generation;
        let stored = self.manifest.peek_committed().stored.manifest.handover.erasure_progress;
        if let Some(progress) = stored.filter(is_latest).or(deferred.as_ref().map(|it| it.erasure))
        {
            let erased_lsn = if is_latest(&progress) { progress.erased_lsn } else { Lsn::ZERO };
            self.maintenance.resume_erasure(progress.period_index, erased_lsn);
        }
        if let Some(deferred) = deferred
            && deferred.sweeps.has_early_sweep()
            && is_latest(&deferred.erasure)
        {
            self.store.objects.lock().sweeps = deferred.sweeps;
        }
    }
}
