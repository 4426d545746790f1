//! A second copy of the header of every acknowledged object.
//!
//! Without it, a file that was truncated, zeroed or removed would look like an interrupted write or
//! a deleted object. The file is an array of sectors. The first has an empty key and holds a lower
//! bound of the next sequence number; each other one is a header or zeros.
//!
//! Invariants:
//! - An entry is written only after its object is durable. It is not synced, so it may be missing.
//! - An entry is durably cleared before its object is deleted.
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
    free: BTreeSet<u64>,
    last_index: u64,
}

impl Slots {
    fn allocate_slot(&mut self) -> u64 {
        self.free.pop_first().unwrap_or_else(|| {
            self.last_index += 1;
            self.last_index
        })
    }
}

/// The caller serializes the calls for one key.
pub(super) struct Inventory {
    file: File,
    slots: Mutex<Slots>,
    next_sequence: Mutex<u64>,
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
                    if !matches!(result, Ok(None)) {
                        write_slot(&file, index, None)?;
                    }
                    slots.free.insert(index);
                }
            }
        }
        Ok((Self { file, slots: slots.into(), next_sequence: next_sequence.into() }, entries))
    }

    /// Returns a lower bound of the next sequence number.
    pub fn get_next_sequence(&self) -> u64 {
        *self.next_sequence.lock()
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
    pub fn clear_entry(&self, key: &str) -> io::Result<()> {
        let Some(index) = self.slots.lock().used.get(key).copied() else { return Ok(()) };
        write_slot(&self.file, index, None)?;
        let mut slots = self.slots.lock();
        slots.used.remove(key);
        slots.free.insert(index);
        Ok(())
    }

    /// Makes the entries durable, together with `next_sequence`, which must not decrease when the
    /// most recent object is deleted.
    pub fn sync_entries(&self, next_sequence: u64) -> io::Result<()> {
        let mut stored_sequence = self.next_sequence.lock();
        *stored_sequence = next_sequence.max(*stored_sequence);
        let header = Header::with_sequence(*stored_sequence);
        match write_slot(&self.file, 0, Some(("", &header))) {
            // A store on a full disk must still open and delete.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            result => result?,
        }
        drop(stored_sequence);
        self.file.sync_data()
    }
}

fn write_slot(file: &File, index: u64, entry: Option<(&str, &Header)>) -> io::Result<()> {
    let mut sector = [0; HEADER_SIZE];
    if let Some((key, header)) = entry {
        header.encode(key, &mut sector);
    }
    file.write_all_at(&sector, index * HEADER_SIZE as u64)
}
