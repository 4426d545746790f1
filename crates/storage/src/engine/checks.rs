//! Starts the maintenance of attachments and samples their load, in time that does not depend on the
//! number of idle ones. Each pass yields in between, because commits share the thread.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagestore_platform::yield_after_time_slice;
use pagestore_scheduler::WorkClass;
use pagestore_types::{DatabaseId, DatabaseLoad};
use tokio::time::Instant;

use super::StorageEngine;
use crate::attachment::Attachment;

/// How often an attachment is checked unless it is idle.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The rates by which the cache values a database's pages take this long to decay.
const RATE_DECAY_DURATION: Duration = Duration::from_secs(30);
/// Bounds how long a step of the cluster's time can delay the maintenance of an idle attachment.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The result of [`StorageEngine::sample_loads`].
#[derive(Default)]
pub struct DatabaseLoads {
    /// Those with recent requests, and the largest. Their counters start at the previous sample.
    pub databases: Vec<(DatabaseId, DatabaseLoad)>,
    /// The size of all attached databases.
    pub stored_bytes: u64,
    /// The pages that the followers on this server have served since its start.
    pub follower_read_count: u64,
}

impl StorageEngine {
    /// The result includes the `largest_count` largest databases, even if they are idle.
    pub async fn sample_loads(&self, largest_count: usize) -> DatabaseLoads {
        let mut database_ids = self.list_busy_ids().await;
        database_ids.extend(self.registry.lock().iter_largest_ids().take(largest_count));
        let mut databases = Vec::with_capacity(database_ids.len());
        for id in database_ids {
            databases.extend(self.registry.lock().sample_load(id).map(|load| (id, load)));
            yield_after_time_slice().await;
        }
        let follower_read_count = self.attachments.followers.count_served_pages().await;
        let stored_bytes = self.registry.lock().stored_bytes;
        DatabaseLoads { databases, stored_bytes, follower_read_count }
    }

    async fn list_busy_ids(&self) -> BTreeSet<DatabaseId> {
        for id in self.files.check_queue.take_database_ids() {
            yield_after_time_slice().await;
            let mut registry = self.registry.lock();
            if registry.get_entry(id).is_some_and(|entry| entry.check_time.is_some()) {
                registry.update_entry(id, |entry| entry.check_time = None);
            }
        }
        self.registry.lock().list_busy_ids()
    }

    /// Checks the attachments that are busy or due, or with `includes_idle` all of them.
    pub(super) async fn check_attachments(&self, includes_idle: bool) {
        let mut database_ids = self.list_busy_ids().await;
        match includes_idle {
            true => database_ids = self.registry.lock().list_all_ids(),
            false => database_ids.extend(self.registry.lock().iter_due_ids(Instant::now())),
        }
        let mut read_depth = 0;
        for id in database_ids {
            self.remove_stopped_attachment(id);
            let attachment = self.registry.lock().get_entry(id).map(|it| it.attachment.clone());
            if let Some(attachment) = attachment.filter(|it| it.is_active()) {
                read_depth = read_depth.max(self.check_attachment(&attachment));
            }
            yield_after_time_slice().await;
        }
        let backlog = read_depth as f64 / self.files.config.compaction.get_max_read_depth() as f64;
        self.scheduler.set_backlog(WorkClass::Compaction, backlog);
    }

    /// Returns the read depth of `attachment`.
    fn check_attachment(&self, attachment: &Arc<Attachment>) -> usize {
        self.files.counters.attachment_checks.add(1);
        let (now, had_request) = (Instant::now(), attachment.store.activity.start_check());
        if had_request {
            self.follower_planner.record_traffic(attachment, false);
        }
        attachment.maintenance.check_maintenance();
        attachment.limits.refresh_limits();
        attachment.limits.check_unsaved_debts();
        attachment.manifest.check_unsaved_usage(SCAN_INTERVAL);
        attachment.maintenance.check_cached_versions(SCAN_INTERVAL);
        let idle_duration = match had_request {
            true => Duration::ZERO,
            false => attachment.compute_idle_duration().min(MAX_CHECK_INTERVAL),
        };
        let Ok(map) = attachment.view.load_map() else { return 0 };
        let (layer_count, stored_bytes) = (map.iter_files().len() as u64, map.get_stored_bytes());
        let charged_bytes = attachment.compute_charged_bytes();
        self.registry.lock().update_entry(attachment.get_id(), |entry| {
            // A later attachment may have replaced it since the start of the check.
            if !Arc::ptr_eq(&entry.attachment, attachment) {
                return;
            }
            entry.permit.set_cost(charged_bytes);
            (entry.layer_count, entry.stored_bytes) = (layer_count, stored_bytes);
            entry.last_request_time = had_request.then_some(now).or(entry.last_request_time);
            let is_idle = idle_duration > SCAN_INTERVAL
                && entry.last_request_time.is_none_or(|time| now > time + RATE_DECAY_DURATION)
                && !attachment.store.activity.is_check_requested();
            entry.check_time = is_idle.then(|| now + idle_duration);
        });
        map.get_read_depth()
    }
}
