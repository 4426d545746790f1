//! Indexes the attachments of a server by last request, next check and size, and charges their memory.
//!
//! Invariants:
//! - An attachment has an entry, and with it a permit, from its attach until after its shutdown.
//! - The indexes and totals are functions of the entries. Every change goes through
//!   [`Registry::insert_entry`] and [`Registry::remove_entry`].
//! - A database has an entry or deferred maintenance, never both.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use pagestore_scheduler::Permit;
use pagestore_types::{DatabaseId, DatabaseLoad};
use tokio::time::Instant;

use crate::attachment::{Attachment, DeferredMaintenance};

/// The memory for the deferred maintenance of one database, in two trees that are half full.
const DEFERRED_MAINTENANCE_BYTES: u64 = 256;

/// Orders attachments from the least to the most recently used.
pub(super) type RecencyKey = (Option<Instant>, DatabaseId);

pub(super) struct Entry {
    pub attachment: Arc<Attachment>,
    pub permit: Permit,
    /// As of the last check. `None` if only the controller or maintenance has needed the attachment.
    pub last_request_time: Option<Instant>,
    /// The next check of an idle attachment. Any other is checked in every scan.
    pub check_time: Option<Instant>,
    pub layer_count: u64,
    pub stored_bytes: u64,
    /// The counters at the last sample of the load.
    pub sampled_load: DatabaseLoad,
    /// Set once it is being released for its memory.
    pub eviction: Option<Eviction>,
}

#[derive(Clone, Copy)]
pub(super) struct Eviction {
    pub had_branch_point: bool,
}

#[derive(Default)]
pub(super) struct Registry {
    entries: BTreeMap<DatabaseId, Box<Entry>>,
    busy_ids: BTreeSet<DatabaseId>,
    check_times: BTreeSet<(Instant, DatabaseId)>,
    /// Excludes the attachments that are being evicted.
    recency_order: BTreeSet<RecencyKey>,
    size_order: BTreeSet<(u64, DatabaseId)>,
    deferred: BTreeMap<DatabaseId, DeferredMaintenance>,
    deferred_times: BTreeSet<(Instant, DatabaseId)>,
    /// The permits of the attachments that are not being evicted.
    pub retained_bytes: u64,
    pub layer_count: u64,
    pub stored_bytes: u64,
}

impl Registry {
    /// Adds a new attachment, which takes over the deferred maintenance of its database.
    pub fn add_attachment(&mut self, attachment: Arc<Attachment>, mut permit: Permit) {
        permit.set_cost(attachment.compute_charged_bytes());
        attachment.resume_maintenance(self.take_deferred_maintenance(attachment.get_id()));
        self.insert_entry(Box::new(Entry {
            attachment,
            permit,
            last_request_time: None,
            check_time: None,
            layer_count: 0,
            stored_bytes: 0,
            sampled_load: DatabaseLoad::default(),
            eviction: None,
        }));
    }

    /// Removes the attachment of a database if its shutdown has finished. Returns whether it did.
    pub fn remove_stopped_attachment(&mut self, database_id: DatabaseId) -> bool {
        let is_stopped =
            self.get_entry(database_id).is_some_and(|it| it.attachment.is_shutdown_finished());
        if is_stopped
            && let Some(entry) = self.remove_entry(database_id)
            && let Some(eviction) = entry.eviction
            && let Some(deferred) = entry.attachment.defer_maintenance(eviction.had_branch_point)
        {
            self.insert_deferred_maintenance(database_id, deferred);
        }
        is_stopped
    }

    pub fn get_entry(&self, database_id: DatabaseId) -> Option<&Entry> {
        self.entries.get(&database_id).map(Box::as_ref)
    }

    pub fn update_entry<T>(
        &mut self,
        database_id: DatabaseId,
        update: impl FnOnce(&mut Entry) -> T,
    ) -> Option<T> {
        let mut entry = self.remove_entry(database_id)?;
        let result = update(&mut entry);
        self.insert_entry(entry);
        Some(result)
    }

    fn insert_entry(&mut self, entry: Box<Entry>) {
        let database_id = entry.attachment.get_id();
        match entry.check_time {
            Some(time) => self.check_times.insert((time, database_id)),
            None => self.busy_ids.insert(database_id),
        };
        if entry.eviction.is_none() {
            self.recency_order.insert((entry.last_request_time, database_id));
            self.retained_bytes += entry.permit.get_cost();
        }
        self.size_order.insert((entry.stored_bytes, database_id));
        self.layer_count += entry.layer_count;
        self.stored_bytes += entry.stored_bytes;
        let previous = self.entries.insert(database_id, entry);
        debug_assert!(previous.is_none(), "database {database_id} has two attachments");
    }

    fn remove_entry(&mut self, database_id: DatabaseId) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&database_id)?;
        match entry.check_time {
            Some(time) => self.check_times.remove(&(time, database_id)),
            None => self.busy_ids.remove(&database_id),
        };
        if self.recency_order.remove(&(entry.last_request_time, database_id)) {
            self.retained_bytes -= entry.permit.get_cost();
        }
        self.size_order.remove(&(entry.stored_bytes, database_id));
        self.layer_count -= entry.layer_count;
        self.stored_bytes -= entry.stored_bytes;
        Some(entry)
    }

    /// Returns the size of a database, and the increase of its counters since the last call.
    pub fn sample_load(&mut self, database_id: DatabaseId) -> Option<DatabaseLoad> {
        let entry = self.entries.get_mut(&database_id).filter(|it| it.attachment.is_active())?;
        let load = entry.attachment.get_load();
        let previous = std::mem::replace(&mut entry.sampled_load, load);
        Some(DatabaseLoad {
            read_count: load.read_count - previous.read_count,
            follower_read_count: load.follower_read_count - previous.follower_read_count,
            ingested_bytes: load.ingested_bytes - previous.ingested_bytes,
            ..load
        })
    }

    pub fn list_all_ids(&self) -> BTreeSet<DatabaseId> {
        self.entries.keys().copied().collect()
    }

    pub fn list_busy_ids(&self) -> BTreeSet<DatabaseId> {
        self.busy_ids.clone()
    }

    /// Returns the idle attachments whose check is due at `now`.
    pub fn iter_due_ids(&self, now: Instant) -> impl Iterator<Item = DatabaseId> {
        self.check_times.iter().take_while(move |(time, _)| *time <= now).map(|&(_, id)| id)
    }

    pub fn iter_largest_ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.size_order.iter().rev().map(|&(_, id)| id)
    }

    /// Returns the least recently used attachment after `start`.
    pub fn find_least_recent(
        &self,
        start: Bound<RecencyKey>,
    ) -> Option<(RecencyKey, Arc<Attachment>)> {
        let &key = self.recency_order.range((start, Bound::Unbounded)).next()?;
        Some((key, self.entries[&key.1].attachment.clone()))
    }

    fn insert_deferred_maintenance(&mut self, id: DatabaseId, deferred: DeferredMaintenance) {
        self.deferred_times.insert((deferred.due_time, id));
        self.deferred.insert(id, deferred);
    }

    pub fn take_deferred_maintenance(&mut self, id: DatabaseId) -> Option<DeferredMaintenance> {
        let deferred = self.deferred.remove(&id)?;
        self.deferred_times.remove(&(deferred.due_time, id));
        Some(deferred)
    }

    /// Returns a database whose deferred maintenance is due, and makes that due again at `retry_time`.
    pub fn claim_due_maintenance(&mut self, retry_time: Instant) -> Option<DatabaseId> {
        let &(_, id) = self.deferred_times.first().filter(|(time, _)| *time <= Instant::now())?;
        let mut deferred = self.take_deferred_maintenance(id)?;
        deferred.due_time = retry_time;
        self.insert_deferred_maintenance(id, deferred);
        Some(id)
    }

    pub fn get_deferred_maintenance_bytes(&self) -> u64 {
        self.deferred.len() as u64 * DEFERRED_MAINTENANCE_BYTES
    }
}
