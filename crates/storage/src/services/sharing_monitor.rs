//! This server's part in the exchange of [`SharingChanges`].

use std::{collections::BTreeSet, time::Duration};

use pagestore_manifest::SharingChanges;
use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Without a more recent list of the cluster's changes, any database counts as changed.
const MAX_LIST_AGE: Duration = Duration::from_secs(5);

pub struct SharingMonitor {
    own_changes: Mutex<SharingChanges>,
    /// The list of the controller's last reply, with the time of its request.
    cluster_changes: Mutex<Option<(Vec<DatabaseId>, Instant)>>,
}

/// Records a change when it is dropped, since a cancelled write can land too.
pub(crate) struct SharingChangeGuard<'a>(pub &'a SharingMonitor, pub DatabaseId);

impl Drop for SharingChangeGuard<'_> {
    fn drop(&mut self) {
        self.0.own_changes.lock().record_change(self.1);
    }
}

impl Default for SharingMonitor {
    fn default() -> Self {
        Self {
            own_changes: Mutex::new(SharingChanges::new(SharingChanges::SERVER_PERIOD)),
            cluster_changes: Mutex::default(),
        }
    }
}

impl SharingMonitor {
    /// Returns the list for a heartbeat.
    pub fn list_own_changes(&self) -> Option<Vec<DatabaseId>> {
        self.own_changes.lock().list_changed_ids()
    }

    /// Takes the list in the reply to a heartbeat that was sent at `request_time`.
    pub fn set_cluster_changes(&self, ids: Option<Vec<DatabaseId>>, request_time: Instant) {
        *self.cluster_changes.lock() = ids.map(|ids| (ids, request_time));
    }

    /// Returns whether none of `holder_ids` is known or suspected to have changed within
    /// [`SharingChanges::CONTROLLER_PERIOD`].
    pub(crate) fn are_holders_unchanged(&self, holder_ids: &BTreeSet<DatabaseId>) -> bool {
        self.cluster_changes.lock().as_ref().is_some_and(|(ids, time)| {
            time.elapsed() < MAX_LIST_AGE && !ids.iter().any(|id| holder_ids.contains(id))
        })
    }
}
