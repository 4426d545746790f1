//! The databases that may have stopped listing an inherited layer.
//!
//! Heartbeats spread them, so that an idle parent need not read its descendants' manifests to find that
//! out. They only say when a search is due, and never what may be deleted.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::DatabaseId;
use tokio::time::Instant;

/// Bounds a heartbeat and its reply. With more changes, any database counts as changed.
const MAX_CHANGE_COUNT: usize = 64;

/// The changes of a recent period. Each is reported throughout it, so no single message matters.
pub struct SharingChanges {
    period: Duration,
    change_times: BTreeMap<DatabaseId, Instant>,
    unknown_change_time: Option<Instant>,
}

impl SharingChanges {
    /// A server's period. A controller assumes an unknown change after half of it without a heartbeat.
    pub const SERVER_PERIOD: Duration = Duration::from_secs(10);
    /// The controller's period. It also covers a manifest write that lands after its sender has ended.
    pub const CONTROLLER_PERIOD: Duration = Duration::from_secs(45);

    pub fn new(period: Duration) -> Self {
        Self { period, change_times: BTreeMap::new(), unknown_change_time: None }
    }

    pub fn record_change(&mut self, id: DatabaseId) {
        self.remove_expired_changes();
        match self.change_times.len() < MAX_CHANGE_COUNT || self.change_times.contains_key(&id) {
            true => _ = self.change_times.insert(id, Instant::now()),
            false => self.record_unknown_change(),
        }
    }

    pub fn record_unknown_change(&mut self) {
        self.unknown_change_time = Some(Instant::now());
    }

    /// Returns `None` if any database may have changed within the period.
    pub fn list_changed_ids(&mut self) -> Option<Vec<DatabaseId>> {
        self.remove_expired_changes();
        self.unknown_change_time.is_none().then(|| self.change_times.keys().copied().collect())
    }

    fn remove_expired_changes(&mut self) {
        self.change_times.retain(|_, time| time.elapsed() < self.period);
        self.unknown_change_time.take_if(|time| time.elapsed() >= self.period);
    }
}
