//! Allocates and frees extents. Nothing here locks, since a holder could be preempted.
//!
//! Invariants:
//! - The state of a slab counts its *references*: allocated extents, allocations in progress and an
//!   evacuation. The slab keeps its class while it has one, and whoever drops the last one returns it
//!   to the pool. A count of zero is raised only by the caller that has taken the slab from the pool.
//! - An allocation counts its reference before it takes an extent, and a deallocation returns its extent
//!   before it drops the reference. So a counted allocation finds a free extent.
//! - `partial_slabs` is a hint. It may list any slab, and omits one with room only for a moment.

use std::{
    fmt,
    ptr::NonNull,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{
            AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use crate::{
    SLAB_BYTES,
    bit_set::BitSet,
    mapping::{HUGE_PAGE_BYTES, WordArray},
    size_class::{MIN_EXTENT_BYTES, SizeClass, SizeClasses},
    slab_pool::SlabPool,
    tag_table::TagTable,
};

const MAX_EXTENT_COUNT: usize = SLAB_BYTES / MIN_EXTENT_BYTES;
/// An arena that uses no more than this has no huge pages, so an idle server stays small.
const SMALL_PAGE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub(crate) struct SlabState(u64);

impl SlabState {
    /// No extent is allocated in a slab that has this flag.
    pub const EVACUATION_FLAG: u64 = 1 << 16;
    /// The slab has been evacuated above the limit, so its remaining extents belong to readers.
    pub const PINNED_FLAG: u64 = 1 << 17;
    /// Its free extents have been returned to the kernel, and it has a [`SlabTrim`].
    pub const TRIMMED_FLAG: u64 = 1 << 18;

    pub fn is_pinned(self) -> bool {
        self.0 & Self::PINNED_FLAG != 0
    }

    #[inline]
    pub fn get_reference_count(self) -> usize {
        usize::from(self.0 as u16)
    }

    #[inline]
    pub fn get_class_index(self) -> usize {
        (self.0 >> 32) as usize
    }
}

/// The last return of a slab's free extents to the kernel.
#[derive(Clone, Copy, Default)]
pub(crate) struct SlabTrim {
    /// That of the slab before the return.
    pub reference_count: usize,
    pub released_bytes: usize,
}

/// An allocated extent of the cache.
#[derive(Clone, Copy, Debug)]
pub struct CachedExtent {
    /// The argument of [`Arena::allocate_cached`]. It is arbitrary until the allocation has returned.
    pub tag: u64,
    pub address: usize,
}

/// The owner of the cached extents.
pub trait ExtentEvictor: Send + Sync {
    /// Drops the entry that holds `extent`, if that needs no waiting.
    fn evict_extent(&self, extent: CachedExtent);
}

pub(crate) struct Allocator {
    pub pool: SlabPool,
    pub sizes: SizeClasses,
    pub evictor: OnceLock<Weak<dyn ExtentEvictor>>,
    /// Where the next search for a slab to evict starts.
    pub next_victim_index: AtomicUsize,
    pub buffer_slab_count: AtomicUsize,
    /// The [`SlabState`] of each slab.
    states: WordArray,
    /// The [`SlabTrim`] of each slab that has [`SlabState::TRIMMED_FLAG`].
    trims: WordArray,
    /// For each slab, the set of its free extents.
    free_extents: WordArray,
    /// For each class, the set of its slabs that have a free extent.
    partial_slabs: WordArray,
    /// For each class, the slab at which a search of `partial_slabs` starts.
    cursors: Box<[AtomicUsize]>,
    tags: TagTable,
}

/// A handle of the allocator. The memory is unmapped when all handles and extents have been dropped.
#[derive(Clone)]
pub struct Arena(pub(crate) Arc<CacheAligned<Allocator>>);

/// Keeps a value out of the CPU cache line of its reference count.
#[repr(align(64))]
pub(crate) struct CacheAligned<T>(T);

impl<T> std::ops::Deref for CacheAligned<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0
    }
}

impl fmt::Debug for Arena {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Arena").field("resident_bytes", &self.get_resident_bytes()).finish()
    }
}

impl Arena {
    /// Reserves addresses for `capacity_bytes`. Memory is occupied only from its first use on.
    pub fn new(capacity_bytes: u64) -> Self {
        let slab_count = (capacity_bytes as usize).div_ceil(SLAB_BYTES);
        let sizes = SizeClasses::new(slab_count);
        Self(Arc::new(CacheAligned(Allocator {
            pool: SlabPool::new(slab_count),
            evictor: OnceLock::new(),
            next_victim_index: AtomicUsize::new(0),
            buffer_slab_count: AtomicUsize::new(0),
            states: WordArray::new(slab_count),
            trims: WordArray::new(slab_count),
            free_extents: WordArray::new(slab_count * MAX_EXTENT_COUNT / 64),
            partial_slabs: WordArray::new(sizes.classes.len() * slab_count.div_ceil(64)),
            cursors: sizes.classes.iter().map(|_| AtomicUsize::new(0)).collect(),
            tags: TagTable::new(slab_count),
            sizes,
        })))
    }

    /// Makes accesses faster, but a first touch takes milliseconds: see [`Self::populate_huge_page`].
    pub fn enable_huge_pages(&self) {
        self.0.pool.mapping.enable_huge_pages(SMALL_PAGE_BYTES);
    }

    /// Faults in one more huge page of the first `target_bytes`, so that no allocation has to.
    /// Returns `false` if all of them that are within the limit are resident.
    pub fn populate_huge_page(&self, target_bytes: u64) -> bool {
        let target_index = (target_bytes as usize).next_multiple_of(HUGE_PAGE_BYTES) / SLAB_BYTES;
        let pool = &self.0.pool;
        pool.populate_slabs(target_index.min(pool.get_limit_index()), HUGE_PAGE_BYTES / SLAB_BYTES)
    }

    /// Returns the size of the slabs that are in use, or free and populated, less what those above the
    /// limit have returned to the kernel.
    pub fn get_resident_bytes(&self) -> u64 {
        let pool = &self.0.pool;
        let trims = (pool.get_limit_index()..pool.get_end_index()).map(|it| self.0.get_trim(it));
        let released_bytes = trims.map(|trim| trim.released_bytes).sum();
        (pool.count_resident_slabs() * SLAB_BYTES).saturating_sub(released_bytes) as u64
    }

    /// Returns the memory of the tags of extents below 4 KiB, which the limit does not include. All
    /// other metadata takes under 1% of the resident size.
    pub fn get_tag_bytes(&self) -> u64 {
        self.0.tags.get_overflow_bytes()
    }

    /// Returns the memory that a cached extent of `length` bytes occupies.
    #[inline]
    pub fn get_cached_size(&self, length: usize) -> usize {
        let class_index = self.0.sizes.find_class_index(length, true);
        class_index.map_or(length, |index| SLAB_BYTES / self.0.sizes.classes[index].extent_count)
    }
}

impl Allocator {
    #[inline]
    pub fn get_state(&self, slab_index: usize) -> SlabState {
        SlabState(self.states[slab_index].load(SeqCst))
    }

    /// Returns zeros unless the slab is in use, and has had no allocation since its last trim.
    pub fn get_trim(&self, slab_index: usize) -> SlabTrim {
        let state = self.get_state(slab_index);
        if state.get_reference_count() == 0 || state.0 & SlabState::TRIMMED_FLAG == 0 {
            return SlabTrim::default();
        }
        let bits = self.trims[slab_index].load(SeqCst);
        SlabTrim { reference_count: (bits >> 32) as usize, released_bytes: bits as u32 as usize }
    }

    /// The caller must own the evacuation of the slab.
    pub fn set_trim(&self, slab_index: usize, trim: SlabTrim) {
        let bits = (trim.reference_count as u64) << 32 | trim.released_bytes as u64;
        self.trims[slab_index].store(bits, SeqCst);
        self.set_flag(slab_index, SlabState::TRIMMED_FLAG);
    }

    /// Returns `None` for an unused slab.
    #[inline]
    pub fn get_class(&self, state: SlabState) -> Option<&SizeClass> {
        (state.get_reference_count() > 0).then(|| &self.sizes.classes[state.get_class_index()])
    }

    #[inline]
    pub fn get_free_extents(&self, slab_index: usize) -> BitSet<'_> {
        BitSet(&self.free_extents[slab_index * MAX_EXTENT_COUNT / 64..][..MAX_EXTENT_COUNT / 64])
    }

    #[inline]
    fn get_partial_slabs(&self, class_index: usize) -> BitSet<'_> {
        let word_count = self.pool.slab_count.div_ceil(64);
        BitSet(&self.partial_slabs[class_index * word_count..][..word_count])
    }

    #[inline]
    pub fn get_tag(&self, slab_index: usize, extent_index: usize) -> &AtomicU64 {
        self.tags.get_tag(slab_index, extent_index)
    }

    #[inline]
    pub fn locate_extent(
        &self,
        class: &SizeClass,
        slab_index: usize,
        extent_index: usize,
    ) -> NonNull<u8> {
        let offset = slab_index * SLAB_BYTES + extent_index * class.extent_bytes;
        self.pool.mapping.get_pointer(offset..offset + class.extent_bytes)
    }

    /// Adds a reference and `flags` to a slab that is in use, not being evacuated, and `is_suitable`.
    /// Returns its previous state.
    #[inline]
    pub fn add_reference(
        &self,
        slab_index: usize,
        flags: u64,
        is_suitable: impl Fn(SlabState) -> bool,
    ) -> Option<SlabState> {
        let cleared_flags =
            if flags == 0 { SlabState::PINNED_FLAG | SlabState::TRIMMED_FLAG } else { 0 };
        let update = |bits| {
            let is_available =
                SlabState(bits).get_reference_count() > 0 && bits & SlabState::EVACUATION_FLAG == 0;
            (is_available && is_suitable(SlabState(bits)))
                .then_some((bits & !cleared_flags) + 1 + flags)
        };
        self.states[slab_index].fetch_update(SeqCst, SeqCst, update).ok().map(SlabState)
    }

    /// The caller must own a reference.
    pub fn set_flag(&self, slab_index: usize, flag: u64) {
        self.states[slab_index].fetch_or(flag, SeqCst);
    }

    /// Reverts [`Self::add_reference`].
    ///
    /// # Safety
    ///
    /// The caller must own a reference with these `flags`, and give it up.
    #[inline]
    pub unsafe fn drop_reference(&self, slab_index: usize, flags: u64) {
        let state = SlabState(self.states[slab_index].fetch_sub(1 + flags, SeqCst));
        let (class_index, count) = (state.get_class_index(), state.get_reference_count());
        if count == 1 {
            if !self.sizes.classes[class_index].is_cached {
                self.buffer_slab_count.fetch_sub(1, Relaxed);
            }
            self.pool.return_slab(slab_index);
        } else if flags != 0 || count == self.sizes.classes[class_index].extent_count {
            self.get_partial_slabs(class_index).insert(slab_index);
        }
    }

    /// Returns an extent in a slab below `limit_index`, to which the caller has exclusive access.
    pub fn allocate_extent(
        &self,
        class_index: usize,
        limit_index: usize,
        tag: u64,
    ) -> Option<NonNull<u8>> {
        let class = &self.sizes.classes[class_index];
        let slab_index = (self.reserve_in_partial_slab(class_index, limit_index))
            .or_else(|| self.reserve_in_new_slab(class_index, limit_index))?;
        let free_extents = self.get_free_extents(slab_index);
        // One pass can fail if others free an extent behind it and take the one ahead of it.
        let extent_index = loop {
            if let Some(index) = free_extents.take_first(0..class.extent_count) {
                break index;
            }
        };
        if class.is_cached {
            self.get_tag(slab_index, extent_index).store(tag, Relaxed);
        }
        Some(self.locate_extent(class, slab_index, extent_index))
    }

    fn reserve_in_partial_slab(&self, class_index: usize, limit_index: usize) -> Option<usize> {
        let SizeClass { extent_count, is_cached, .. } = self.sizes.classes[class_index];
        let has_room = |state: SlabState| {
            state.get_class_index() == class_index && state.get_reference_count() < extent_count
        };
        let (partial_slabs, cursor) =
            (self.get_partial_slabs(class_index), &self.cursors[class_index]);
        let end_index = limit_index.min(self.pool.get_end_index());
        let start_index = cursor.load(Relaxed).min(end_index);
        loop {
            let slab_index = (partial_slabs.find_first(start_index..end_index))
                .or_else(|| partial_slabs.find_first(0..start_index))?;
            if self.add_reference(slab_index, 0, has_room).is_none() {
                partial_slabs.remove(slab_index);
                // The removal may have undone the insertion of a concurrent deallocation.
                if self.add_reference(slab_index, 0, has_room).is_none() {
                    continue;
                }
                partial_slabs.insert(slab_index);
            }
            // Buffers cannot be moved. They fill the lowest slabs, so that the others become empty.
            if is_cached && slab_index != start_index {
                cursor.store(slab_index, Relaxed);
            }
            return Some(slab_index);
        }
    }

    fn reserve_in_new_slab(&self, class_index: usize, limit_index: usize) -> Option<usize> {
        let slab_index = self.pool.take_slab(limit_index)?;
        let SizeClass { extent_count, is_cached, .. } = self.sizes.classes[class_index];
        if !is_cached {
            self.buffer_slab_count.fetch_add(1, Relaxed);
        }
        // SAFETY: this call has taken the slab.
        unsafe { self.tags.resize_slab(slab_index, if is_cached { extent_count } else { 0 }) };
        self.get_free_extents(slab_index).fill_below(extent_count);
        self.states[slab_index].store((class_index as u64) << 32 | 1, SeqCst);
        if extent_count > 1 {
            self.get_partial_slabs(class_index).insert(slab_index);
        }
        Some(slab_index)
    }

    /// Returns the indexes of the slab and of the allocated extent at `start`.
    #[inline]
    pub fn identify_extent(&self, start: NonNull<u8>) -> (usize, usize) {
        let offset = self.pool.mapping.get_offset(start);
        let class = &self.sizes.classes[self.get_state(offset / SLAB_BYTES).get_class_index()];
        (offset / SLAB_BYTES, offset % SLAB_BYTES / class.extent_bytes)
    }

    /// # Safety
    ///
    /// `start` must come from [`Self::allocate_extent`], and must not be used afterwards.
    pub unsafe fn free_extent(&self, start: NonNull<u8>) {
        let (slab_index, extent_index) = self.identify_extent(start);
        self.get_free_extents(slab_index).insert(extent_index);
        // SAFETY: the extent had a reference.
        unsafe { self.drop_reference(slab_index, 0) };
    }
}
