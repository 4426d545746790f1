//! The entries of consecutive pages, and the table that finds them without a lock.
//!
//! A table only gains leaves. Eviction marks a leaf as unused, and then replaces the table by one without it.

use std::{
    hash::BuildHasher,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use pagestore_layers::PageHashState;
use pagestore_platform::PrefetchList;
use pagestore_types::Lsn;
use parking_lot::{Mutex, MutexGuard};

use super::{PageDirectory, entry::Entry, entry_memory::EntryMemory};
use crate::cache::EntryStore;

/// With its header and its reference counts, a leaf fills an allocation of 2 KiB.
pub(super) const LEAF_LENGTH: usize = 30;
/// The charge of a leaf, which includes its slots in a table and in the registry.
pub(super) const LEAF_BYTES: usize = 2048 + 128;
/// Marks the arena tags that name an entry.
const TAG_PREFIX: u64 = 0xd17e << 48;
const UNREGISTERED: usize = usize::MAX;
/// About 30 µs, which outlasts a holder that is running but not one that has been preempted.
const LOCK_ATTEMPT_COUNT: usize = 256;

#[repr(align(64))]
pub(super) struct EntryLock(pub Mutex<Entry>);

const _: () = assert!(size_of::<EntryLock>() == 64 && size_of::<Leaf>() + 64 == 2048);

/// Never sleeps.
#[inline]
pub(super) fn spin_for_lock<T>(mutex: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    mutex.try_lock().or_else(|| {
        (0..LOCK_ATTEMPT_COUNT).find_map(|_| {
            (0..4).for_each(|_| std::hint::spin_loop());
            mutex.try_lock()
        })
    })
}

/// Returns the index of the leaf of `page`, and that of its entry.
#[inline]
pub(super) fn locate_page(page: u64) -> (u64, usize) {
    (page / LEAF_LENGTH as u64, (page % LEAF_LENGTH as u64) as usize)
}

/// Returns the registry key of a leaf and the index of an entry, if `tag` may name one.
pub(super) fn decode_tag(tag: u64) -> Option<(usize, usize)> {
    let (key, entry_index) = locate_page(tag ^ TAG_PREFIX);
    (tag >> 48 == TAG_PREFIX >> 48).then_some((key as usize, entry_index))
}

pub(super) struct Leaf {
    pub entries: [EntryLock; LEAF_LENGTH],
    pub index: u64,
    pub directory: Weak<PageDirectory>,
    /// No entry that is not open has missed a record above this LSN. It is raised under that entry's lock.
    pub missed_lsn: AtomicU64,
    /// Eviction has found the leaf worthless, and no read has missed in it since.
    pub is_unused: AtomicBool,
    page_bytes: usize,
    registry_key: usize,
    cache: Arc<EntryStore>,
}

impl Leaf {
    /// Returns a leaf whose entries will get the records above `lsn`, unless the registry stays locked. The
    /// cache must have room for it.
    pub fn new(directory: &Arc<PageDirectory>, index: u64, lsn: Lsn) -> Option<Arc<Self>> {
        let cache = &directory.cache;
        let mut leaf = Arc::new(Self {
            entries: std::array::from_fn(|_| EntryLock(Mutex::new(Entry::new(lsn)))),
            index,
            directory: Arc::downgrade(directory),
            missed_lsn: AtomicU64::new(0),
            is_unused: AtomicBool::new(false),
            page_bytes: directory.page_bytes,
            registry_key: UNREGISTERED,
            cache: cache.clone(),
        });
        let mut leaves = spin_for_lock(&cache.leaves.slab)?;
        Arc::get_mut(&mut leaf).expect("the leaf is new").registry_key = leaves.vacant_key();
        leaves.insert(Arc::downgrade(&leaf));
        cache.charge_directory(LEAF_BYTES);
        Some(leaf)
    }

    #[inline]
    pub fn get_memory(&self, entry_index: usize) -> EntryMemory<'_> {
        let tag = TAG_PREFIX | (self.registry_key * LEAF_LENGTH + entry_index) as u64;
        EntryMemory { cache: &self.cache, tag, page_bytes: self.page_bytes }
    }
}

impl Drop for Leaf {
    fn drop(&mut self) {
        if self.registry_key == UNREGISTERED {
            return;
        }
        for (index, EntryLock(entry)) in self.entries.iter().enumerate() {
            entry.lock().reset_to(Lsn::ZERO, self.get_memory(index));
        }
        self.cache.leaves.slab.lock().remove(self.registry_key);
        self.cache.release_directory(LEAF_BYTES);
    }
}

/// A leaf with its index, so that a probe does not load the leaf.
type Slot = OnceLock<(u64, Arc<Leaf>)>;

const MAX_PREFETCHED_SLOT_COUNT: usize = 8;

/// A hash table with linear probing, which is at most half full. One thread at a time may insert.
pub(super) struct LeafTable {
    slots: Box<[Slot]>,
    hash_state: PageHashState,
    pub leaf_count: AtomicUsize,
    /// About how many leaves are marked as unused.
    pub unused_count: AtomicUsize,
}

impl LeafTable {
    /// The table has room for at least one more leaf.
    pub fn new(leaves: Vec<Arc<Leaf>>, hash_state: &PageHashState) -> Self {
        let slot_count = (2 * leaves.len() + 2).next_power_of_two();
        let table = Self {
            slots: (0..slot_count).map(|_| OnceLock::new()).collect(),
            hash_state: hash_state.clone(),
            leaf_count: AtomicUsize::new(0),
            unused_count: AtomicUsize::new(0),
        };
        leaves.into_iter().for_each(|leaf| table.insert_leaf(leaf));
        table
    }

    pub fn list_read_lines(&self, list: &mut PrefetchList) {
        list.add_value(self);
        if self.slots.len() <= MAX_PREFETCHED_SLOT_COUNT {
            list.add_value(&*self.slots);
        }
    }

    /// Returns the slot that has the leaf, or else the empty one that would get it.
    #[inline]
    fn find_slot(&self, leaf_index: u64) -> &Slot {
        let mut position = self.hash_state.hash_one(leaf_index) as usize;
        loop {
            let slot = &self.slots[position & (self.slots.len() - 1)];
            if slot.get().is_none_or(|(index, _)| *index == leaf_index) {
                return slot;
            }
            position = position.wrapping_add(1);
        }
    }

    #[inline]
    pub fn find_leaf(&self, leaf_index: u64) -> Option<&Leaf> {
        // Another leaf may have been inserted into an empty slot meanwhile.
        let (index, leaf) = self.find_slot(leaf_index).get()?;
        (*index == leaf_index).then_some(leaf)
    }

    pub fn is_full(&self) -> bool {
        2 * self.leaf_count.load(Relaxed) >= self.slots.len()
    }

    pub fn insert_leaf(&self, leaf: Arc<Leaf>) {
        let is_inserted = self.find_slot(leaf.index).set((leaf.index, leaf)).is_ok();
        assert!(is_inserted, "the table has the leaf already");
        self.leaf_count.fetch_add(1, Relaxed);
    }

    pub fn iter_leaves(&self) -> impl Iterator<Item = &Arc<Leaf>> {
        self.slots.iter().filter_map(|slot| Some(&slot.get()?.1))
    }
}
