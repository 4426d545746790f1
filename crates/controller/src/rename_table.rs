//! The renames that are in progress during this term.
//!
//! A rename that also changes the owner's settings has a *reservation*. It keeps other requests from taking
//! the new name and from renaming or deleting the database, so nothing refuses the rename once a setting
//! has changed. Reservations are taken and checked inside transactions, which orders them.

use std::collections::BTreeMap;

use pagestore_types::{ApiError, DatabaseId, DatabaseName};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct RenameTable(Mutex<Renames>);

#[derive(Default)]
struct Renames {
    attempt_counts: BTreeMap<DatabaseId, usize>,
    reservations: BTreeMap<DatabaseId, DatabaseName>,
    /// The `name_version` that an attempt may have sent to the owner before it failed or was dropped.
    interrupted: BTreeMap<DatabaseId, u64>,
}

/// Ends the attempt and its reservation when it is dropped.
pub(crate) struct RenameGuard<'a> {
    table: &'a RenameTable,
    id: DatabaseId,
    has_reservation: bool,
    /// Set while the owner may have a `name_version` that the catalog lacks.
    pub pending_name_version: Option<u64>,
}

impl RenameTable {
    pub fn begin_attempt(
        &self,
        id: DatabaseId,
        reserved_name: Option<DatabaseName>,
    ) -> RenameGuard<'_> {
        let (mut renames, has_reservation) = (self.0.lock(), reserved_name.is_some());
        *renames.attempt_counts.entry(id).or_default() += 1;
        renames.reservations.extend(reserved_name.map(|name| (id, name)));
        RenameGuard { table: self, id, has_reservation, pending_name_version: None }
    }

    pub fn has_attempt(&self, id: DatabaseId) -> bool {
        self.0.lock().attempt_counts.contains_key(&id)
    }

    pub fn ensure_database_unreserved(&self, id: DatabaseId) -> Result<(), ApiError> {
        match self.0.lock().reservations.get(&id) {
            Some(name) => Err(create_reservation_error(id, name)),
            None => Ok(()),
        }
    }

    pub fn ensure_name_unreserved(&self, name: &DatabaseName) -> Result<(), ApiError> {
        match self.0.lock().reservations.iter().find(|(_, reserved)| *reserved == name) {
            Some((&id, _)) => Err(create_reservation_error(id, name)),
            None => Ok(()),
        }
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

fn create_reservation_error(id: DatabaseId, name: &DatabaseName) -> ApiError {
    ApiError::unavailable(format!("database id {id} is being renamed to {name}"))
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
            renames.reservations.remove(&id);
        }
    }
}
