//! When the manifests of released databases must be read again, because maintenance becomes due.
//!
//! It exists only in memory. A new leader rebuilds it from the manifests.

use std::collections::{BTreeMap, BTreeSet};

use pagestore_types::{DatabaseId, Timestamp};

#[derive(Default)]
pub(crate) struct MaintenanceSchedule {
    due_times: BTreeMap<DatabaseId, Timestamp>,
    queue: BTreeSet<(Timestamp, DatabaseId)>,
}

impl MaintenanceSchedule {
    /// Keeps the earlier time if the database is scheduled already.
    pub fn schedule_database(&mut self, id: DatabaseId, due_time: Timestamp) {
        let time = self.due_times.entry(id).or_insert(due_time);
        self.queue.remove(&(*time, id));
        *time = due_time.min(*time);
        self.queue.insert((*time, id));
    }

    pub fn take_due_ids(&mut self, now: Timestamp) -> Vec<DatabaseId> {
        let mut ids = Vec::new();
        while let Some(&(_, id)) = self.queue.first().filter(|(time, _)| *time <= now) {
            self.queue.pop_first();
            self.due_times.remove(&id);
            ids.push(id);
        }
        ids
    }
}
