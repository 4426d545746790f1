//! Counts what a database has used since its creation.
//!
//! The totals are those of the manifest at the attach plus the counters of this attachment. Every
//! manifest write stores them, so a move loses nothing that was counted before its release, and a crash
//! loses what followed the last write. Nothing is ever counted twice.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_manifest::Manifest;
use pagestore_types::{DatabaseUsage, OwnUsage, UsageCounters};

use crate::view::DatabaseView;

/// Usage gets a manifest write of its own once it has exceeded one of these for [`SAVE_DELAY`]. Less
/// usage costs less than that write.
const MAX_UNSAVED_USAGE: UsageCounters =
    UsageCounters { read_count: 10_000, ingested_bytes: 1 << 20 };
const SAVE_DELAY: Duration = Duration::from_secs(300);

pub(crate) struct UsageMeter {
    view: Arc<DatabaseView>,
    /// The usage of earlier attachments.
    initial_usage: UsageCounters,
    /// For how long the usage that no manifest has is known to have been large.
    unsaved_usage_age_ms: AtomicU64,
}

impl UsageMeter {
    pub(super) fn new(view: Arc<DatabaseView>, initial_usage: UsageCounters) -> Self {
        Self { view, initial_usage, unsaved_usage_age_ms: AtomicU64::new(0) }
    }

    /// Returns whether the usage above `saved` gets a manifest write now. `interval` is the time since
    /// the last call.
    pub(super) fn is_save_due(&self, saved: UsageCounters, interval: Duration) -> bool {
        let current = self.get_usage_counters();
        if current.read_count < saved.read_count + MAX_UNSAVED_USAGE.read_count
            && current.ingested_bytes < saved.ingested_bytes + MAX_UNSAVED_USAGE.ingested_bytes
        {
            return false;
        }
        let age_ms = self.unsaved_usage_age_ms.fetch_add(interval.as_millis() as u64, Relaxed);
        let is_due = Duration::from_millis(age_ms) + interval >= SAVE_DELAY;
        if is_due {
            self.unsaved_usage_age_ms.store(0, Relaxed);
        }
        is_due
    }

    pub(super) fn get_usage_counters(&self) -> UsageCounters {
        UsageCounters {
            read_count: self.initial_usage.read_count
                + self.view.get_traffic().served_page_count.get(),
            ingested_bytes: self.initial_usage.ingested_bytes
                + self.view.get_traffic().ingested_bytes.get(),
        }
    }

    /// Adds the usage to a manifest that is about to be stored.
    pub(crate) fn record_usage(&self, manifest: &mut Manifest) {
        manifest.usage = self.get_usage_counters();
        self.unsaved_usage_age_ms.store(0, Relaxed);
    }

    /// Returns whether the usage is waiting for a manifest write of its own.
    pub(crate) fn has_unsaved_usage(&self) -> bool {
        self.unsaved_usage_age_ms.load(Relaxed) > 0
    }

    /// Returns `None` after the shutdown.
    pub(crate) fn compute_usage(&self, manifest: &Manifest) -> Option<OwnUsage> {
        let map = self.view.load_map().ok()?;
        let own_layers = map.iter_files().filter(|layer| manifest.is_own_layer(&layer.descriptor));
        let file_bytes: u64 = own_layers.map(|layer| layer.descriptor.byte_count).sum();
        let log_bytes: u64 =
            map.memory_layers.iter().map(|layer| layer.lock_content().get_byte_count()).sum();
        let usage = DatabaseUsage::new(file_bytes + log_bytes, self.get_usage_counters());
        Some(OwnUsage { usage, has_only_own_layers: manifest.branch_point.is_none() })
    }
}
