//! The attempts at renames during this term.
//!
//! A rename that also changes the owner's settings has a *reservation* in the catalog. It keeps other
//! requests from taking the new name and from renaming or deleting the database, so nothing refuses the
//! rename once a setting has changed. It outlasts a failed attempt, so that this holds for the retry too.

use std::{collections::BTreeMap, time::Duration};

use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::catalog::{CatalogState, Change, Transaction};

/// It exceeds the time for which the HTTP API retries a call.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(12);

pub(crate) struct RenameTable(Mutex<Renames>);

#[derive(Default)]
struct Renames {
    attempt_counts: BTreeMap<DatabaseId, usize>,
    /// When each reservation ends, or `None` while an attempt uses it.
    reservation_end_times: BTreeMap<DatabaseId, Option<Instant>>,
    /// The `name_version` that an attempt may have sent to the owner before it failed or was dropped.
    interrupted: BTreeMap<DatabaseId, u64>,
}

/// Ends the attempt when it is dropped.
pub(crate) struct RenameGuard<'a> {
    table: &'a RenameTable,
    id: DatabaseId,
    has_reservation: bool,
    /// Set while the owner may have a `name_version` that the catalog lacks.
    pub pending_name_version: Option<u64>,
}

impl RenameTable {
    pub fn new(state: &CatalogState) -> Self {
        let end_time = Some(Instant::now() + RESERVATION_TIMEOUT);
        let reservation_end_times = state.reserved_names.keys().map(|&id| (id, end_time)).collect();
        Self(Mutex::new(Renames { reservation_end_times, ..Renames::default() }))
    }

    pub fn begin_attempt(&self, id: DatabaseId, has_reservation: bool) -> RenameGuard<'_> {
        let mut renames = self.0.lock();
        *renames.attempt_counts.entry(id).or_default() += 1;
        renames.reservation_end_times.extend(has_reservation.then_some((id, None)));
        RenameGuard { table: self, id, has_reservation, pending_name_version: None }
    }

    pub fn has_attempt(&self, id: DatabaseId) -> bool {
        self.0.lock().attempt_counts.contains_key(&id)
    }

    pub fn is_reservation_in_use(&self, id: DatabaseId) -> bool {
        self.0.lock().reservation_end_times.get(&id) == Some(&None)
    }

    pub fn list_expired_reservations(&self) -> Vec<DatabaseId> {
        let (renames, now) = (self.0.lock(), Instant::now());
        let entries = renames.reservation_end_times.iter();
        entries.filter(|(_, time)| time.is_some_and(|it| it <= now)).map(|(&id, _)| id).collect()
    }

    pub fn end_reservation(&self, transaction: &mut Transaction, id: DatabaseId) {
        self.0.lock().reservation_end_times.remove(&id);
        transaction.push(Change::SetReservedName(id, None));
    }

    pub fn record_interruption(&self, id: DatabaseId, name_version: u64) {
        let interrupted = &mut self.0.lock().interrupted;
        let highest_version = interrupted.entry(id).or_default();
        *highest_version = name_version.max(*highest_version);
    }

    pub fn list_interrupted(&self) -> Vec<(DatabaseId, u64)> {
        self.0.lock().interrupted.iter().map(|(&id, &name_version)| (id, name_version)).collect()
    }

    pub fn remove_interrupted(&self, id: DatabaseId, name_version: u64) {
        let interrupted = &mut self.0.lock().interrupted;
        if interrupted.get(&id) == Some(&name_version) {
            interrupted.remove(&id);
        }
    }
}

impl RenameGuard<'_> {
    pub fn end_reservation(&mut self, transaction: &mut Transaction) {
        if std::mem::take(&mut self.has_reservation) {
            self.table.end_reservation(transaction, self.id);
        }
    }
}

impl Drop for RenameGuard<'_> {
    fn drop(&mut self) {
        if let Some(name_version) = self.pending_name_version {
            self.table.record_interruption(self.id, name_version);
        }
        let (mut renames, id) = (self.table.0.lock(), self.id);
        if let Some(count @ 2..) = renames.attempt_counts.remove(&id) {
            renames.attempt_counts.insert(id, count - 1);
        }
        if self.has_reservation {
            renames.reservation_end_times.insert(id, Some(Instant::now() + RESERVATION_TIMEOUT));
        }
    }
}
