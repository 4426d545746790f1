//! A second copy of the header of every acknowledged object.
//!
//! Without it, a file that was truncated, zeroed or removed would look like an interrupted write or
//! a deleted object. The file is an array of sectors. The first has an empty key and holds a lower
//! bound of the next sequence number; each other one is a header or zeros.
//!
//! Invariants:
//! - An entry is written only after its object is durable. It is synced before the write is
//!   acknowledged, unless the disk is full or failing, so it may be missing.
//! - An entry is durably cleared before its object is deleted. Linux does not write a page again
//!   after a failed sync, so each sync writes all slots whose clearing is not known to be durable.
//!
//! So after any crash, an entry proves that its key must have that version or a later one.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
};

use parking_lot::Mutex;

use super::header::{HEADER_SIZE, Header};

#[derive(Default)]
struct Slots {
    used: HashMap<String, u64>,
    /// They become free when a sync has stored zeros in them.
    cleared: Vec<u64>,
    free: BTreeSet<u64>,
    last_index: u64,
    /// Counts the calls that need a sync.
    sync_request_count: u64,
}

impl Slots {
    fn allocate_slot(&mut self) -> u64 {
        self.free.pop_first().unwrap_or_else(|| {
            self.last_index += 1;
            self.last_index
        })
    }
}

#[derive(Default)]
struct SyncState {
    next_sequence: u64,
    /// The value of `sync_request_count` at the start of the last successful sync.
    completed_request_count: u64,
}

/// The caller serializes the calls for one key.
pub(super) struct Inventory {
    file: File,
    slots: Mutex<Slots>,
    /// Held during a sync, because only one of several concurrent syncs would get an error.
    sync_state: Mutex<SyncState>,
}

impl Inventory {
    /// Returns the inventory in `file` and its entries. A damaged entry counts as missing.
    pub fn load(file: File) -> io::Result<(Self, BTreeMap<String, Header>)> {
        let slot_count = file.metadata()?.len() / HEADER_SIZE as u64;
        let mut slots = Slots { last_index: slot_count.saturating_sub(1), ..Slots::default() };
        let (mut entries, mut next_sequence) = (BTreeMap::new(), 0);
        let mut reader = BufReader::new(&file);
        for index in 0..slot_count {
            let mut sector = [0; HEADER_SIZE];
            reader.read_exact(&mut sector)?;
            match Header::decode(&sector) {
                Ok(Some((_, header))) if index == 0 => next_sequence = header.sequence,
                _ if index == 0 => {}
                Ok(Some((key, header))) if !entries.contains_key(&key) => {
                    next_sequence = next_sequence.max(header.sequence + 1);
                    slots.used.insert(key.clone(), index);
                    entries.insert(key, header);
                }
                result => {
                    // After a failed sync of the previous process, zeros may be only in the cache.
                    match write_slot(&file, index, None) {
                        Err(error) if is_disk_full(&error) && matches!(result, Ok(None)) => {}
                        write_result => write_result?,
                    }
                    slots.free.insert(index);
                }
            }
        }
        let sync_state = SyncState { next_sequence, ..SyncState::default() }.into();
        Ok((Self { file, slots: slots.into(), sync_state }, entries))
    }

    /// Returns a lower bound of the next sequence number.
    pub fn get_next_sequence(&self) -> u64 {
        self.sync_state.lock().next_sequence
    }

    /// Records a durable object. After a failure, as on a full disk, the entry is missing or old.
    pub fn record_entry(&self, key: &str, header: &Header) {
        let used_index = self.slots.lock().used.get(key).copied();
        let index = used_index.unwrap_or_else(|| self.slots.lock().allocate_slot());
        let result = write_slot(&self.file, index, Some((key, header)))
            .inspect_err(|error| tracing::warn!(%error, key, "cannot write an inventory entry"));
        match (used_index, result) {
            (Some(_), _) => {}
            (None, Ok(())) => _ = self.slots.lock().used.insert(key.to_owned(), index),
            (None, Err(_)) => _ = self.slots.lock().free.insert(index),
        }
    }

    /// The object may be deleted after the next [`Self::sync_entries`].
    pub fn clear_entry(&self, key: &str) {
        let slots = &mut *self.slots.lock();
        slots.cleared.extend(slots.used.remove(key));
    }

    /// Makes the entries durable, together with `next_sequence`, which must not decrease when the
    /// most recent object is deleted. Concurrent calls share a sync.
    pub fn sync_entries(&self, next_sequence: u64) -> io::Result<()> {
        let request_number = {
            let mut slots = self.slots.lock();
            slots.sync_request_count += 1;
            slots.sync_request_count
        };
        let mut state = self.sync_state.lock();
        if state.completed_request_count >= request_number && state.next_sequence >= next_sequence {
            return Ok(());
        }
        let (request_count, cleared) = {
            let mut slots = self.slots.lock();
            (slots.sync_request_count, std::mem::take(&mut slots.cleared))
        };
        let next_sequence = next_sequence.max(state.next_sequence);
        let result = self.write_and_sync(&cleared, next_sequence);
        if result.is_ok() {
            *state = SyncState { next_sequence, completed_request_count: request_count };
            self.slots.lock().free.extend(cleared);
        } else {
            self.slots.lock().cleared.extend(cleared);
        }
        result
    }

    fn write_and_sync(&self, cleared_indexes: &[u64], next_sequence: u64) -> io::Result<()> {
        cleared_indexes.iter().try_for_each(|&index| write_slot(&self.file, index, None))?;
        match write_slot(&self.file, 0, Some(("", &Header::with_sequence(next_sequence)))) {
            // A store on a full disk must still open and delete.
            Err(error) if is_disk_full(&error) => {}
            result => result?,
        }
        self.file.sync_data()
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::StorageFull
}

fn write_slot(file: &File, index: u64, entry: Option<(&str, &Header)>) -> io::Result<()> {
    let mut sector = [0; HEADER_SIZE];
    if let Some((key, header)) = entry {
        header.encode(key, &mut sector);
    }
    file.write_all_at(&sector, index * HEADER_SIZE as u64)
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use crate::store::tests::{get_object, open_store, put_object};

    #[test]
    fn repeated_delete_is_durable_after_a_failed_sync() {
        let directory = TempDir::new().unwrap();
        let (mut store, keys) = (open_store(&directory), ["key".to_owned()]);
        put_object(&store, "key", &[1]);
        // It discards writes and fails syncs, like a page whose writeback fails.
        let failing_file = std::fs::File::options().write(true).open("/dev/null").unwrap();
        let file = std::mem::replace(&mut store.inventory.file, failing_file);
        store.delete_objects(&keys).unwrap_err();
        store.inventory.file = file;
        store.delete_objects(&keys).unwrap();
        drop(store);
        assert_eq!(get_object(&open_store(&directory), "key"), None);
    }

    #[test]
    fn entry_is_synced_before_its_write_returns() {
        let directory = TempDir::new().unwrap();
        let store = open_store(&directory);
        let get_synced_count = || store.inventory.sync_state.lock().completed_request_count;
        let initial_count = get_synced_count();
        put_object(&store, "key", &[1]);
        assert_eq!(get_synced_count(), initial_count + 1);
    }
}
