//! Saves the repeated reads of a chain of purged databases.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use pagestore_types::DatabaseId;

use crate::Manifest;

/// The cache is emptied when it would exceed this size.
const MAX_CACHE_BYTES: usize = 32 << 20;

/// The tombstones of purged databases that have branches.
///
/// Only `cluster recover` changes such a tombstone, so a cache must not outlive the term of a
/// controller, or one request of a server.
#[derive(Default)]
pub struct TombstoneCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    tombstones: BTreeMap<DatabaseId, Arc<Manifest>>,
    byte_count: usize,
}

impl TombstoneCache {
    pub(crate) fn get_tombstone(&self, id: DatabaseId) -> Option<Arc<Manifest>> {
        self.lock_entries().tombstones.get(&id).cloned()
    }

    /// Ignores any other `manifest` than the tombstone of a purged database with branches.
    pub fn insert_tombstone(&self, manifest: &Manifest) {
        let id = manifest.database_id;
        if !manifest.is_purged()
            || manifest.branch_ids.is_empty()
            || self.get_tombstone(id).is_some()
        {
            return;
        }
        let byte_count =
            size_of::<Manifest>() + manifest.branch_ids.len() * size_of::<DatabaseId>();
        let mut entries = self.lock_entries();
        if entries.byte_count + byte_count > MAX_CACHE_BYTES {
            *entries = Entries::default();
        }
        entries.tombstones.insert(id, Arc::new(manifest.clone()));
        entries.byte_count += byte_count;
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
