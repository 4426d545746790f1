//! Empties slabs of the cache, so that their memory can serve another class, a buffer or the heap.

use std::sync::{Weak, atomic::Ordering::Relaxed};

use crate::{
    SLAB_BYTES,
    allocator::{Allocator, Arena, CachedExtent, ExtentEvictor, SlabState, SlabTrim},
    size_class::SizeClass,
};

/// The slab that a buffer takes from the cache is the emptiest of this many.
const VICTIM_SAMPLE_LENGTH: usize = 16;

/// Prevents allocations in one slab of the cache. The slab becomes free once this guard and all its
/// extents have been dropped.
pub struct Evacuation<'a> {
    allocator: &'a Allocator,
    class: &'a SizeClass,
    slab_index: usize,
}

impl Evacuation<'_> {
    pub fn iter_extents(&self) -> impl Iterator<Item = CachedExtent> {
        let &Self { allocator, class, slab_index } = self;
        let free_extents = allocator.get_free_extents(slab_index);
        let indexes = (0..class.extent_count).filter(move |&index| !free_extents.contains(index));
        indexes.map(move |index| CachedExtent {
            tag: allocator.get_tag(slab_index, index).load(Relaxed),
            address: allocator.locate_extent(class, slab_index, index).addr().get(),
        })
    }

    /// Returns the free extents of a slab that readers still hold to the kernel. Otherwise one
    /// page in the buffer of a slow connection would keep a whole slab resident.
    fn release_free_extents(&self) {
        let &Self { allocator, class, slab_index } = self;
        let reference_count = allocator.get_state(slab_index).get_reference_count();
        if [1, allocator.get_trim(slab_index).reference_count].contains(&reference_count) {
            return;
        }
        let free_extents = allocator.get_free_extents(slab_index);
        let get_offset = |index| slab_index * SLAB_BYTES + index * class.extent_bytes;
        let (mut start_index, mut released_bytes) = (0, 0);
        for end_index in 0..=class.extent_count {
            if end_index == class.extent_count || !free_extents.remove(end_index) {
                let range = get_offset(start_index)..get_offset(end_index);
                // SAFETY: this call has removed these extents from `free_extents`.
                released_bytes += unsafe { allocator.pool.mapping.release_range(range) };
                (start_index..end_index).for_each(|index| free_extents.insert(index));
                start_index = end_index + 1;
            }
        }
        allocator.set_trim(slab_index, SlabTrim { reference_count, released_bytes });
    }
}

impl Drop for Evacuation<'_> {
    fn drop(&mut self) {
        if self.slab_index >= self.allocator.pool.get_limit_index() {
            self.release_free_extents();
            self.allocator.set_flag(self.slab_index, SlabState::PINNED_FLAG);
        }
        // SAFETY: `Arena::start_evacuation` has added this reference.
        unsafe { self.allocator.drop_reference(self.slab_index, SlabState::EVACUATION_FLAG) };
    }
}

impl Arena {
    /// Returns `None` unless the slab belongs to the cache and is not being evacuated.
    fn start_evacuation(&self, slab_index: usize) -> Option<Evacuation<'_>> {
        let allocator = &**self.0;
        let get_class = |state: SlabState| &allocator.sizes.classes[state.get_class_index()];
        let is_cached = |state| get_class(state).is_cached;
        let state = allocator.add_reference(slab_index, SlabState::EVACUATION_FLAG, is_cached)?;
        Some(Evacuation { allocator, class: get_class(state), slab_index })
    }

    /// Returns the index, state and class of each slab in use.
    fn iter_used_slabs(&self) -> impl Iterator<Item = (usize, SlabState, &SizeClass)> {
        (0..self.0.pool.get_end_index()).filter_map(|slab_index| {
            let state = self.0.get_state(slab_index);
            Some((slab_index, state, self.0.get_class(state)?))
        })
    }

    /// Returns the emptiest slabs of the cache whose extents fit in the other slabs of their class, and
    /// then those above the limit.
    pub fn plan_evacuations(&self) -> impl Iterator<Item = Evacuation<'_>> {
        let (classes, limit_index) = (&self.0.sizes.classes, self.0.pool.get_limit_index());
        let (mut slab_indexes, mut partial_slabs) = (Vec::new(), vec![Vec::new(); classes.len()]);
        let mut slab_counts = vec![0; classes.len()];
        for (slab_index, state, class) in self.iter_used_slabs().filter(|it| it.2.is_cached) {
            let free_count = class.extent_count.saturating_sub(state.get_reference_count());
            slab_counts[state.get_class_index()] += 1;
            if slab_index >= limit_index {
                slab_indexes.push(slab_index);
            } else if free_count > 0 {
                partial_slabs[state.get_class_index()].push((free_count, slab_index));
            }
        }
        for ((class, mut slabs), slab_count) in classes.iter().zip(partial_slabs).zip(slab_counts) {
            let free_count: usize = slabs.iter().map(|(free_count, _)| free_count).sum();
            // The next insertions fill a few free extents, so moving others there would be futile.
            let excess_count = (free_count / class.extent_count).saturating_sub(slab_count / 256);
            slabs.sort_unstable();
            slab_indexes.extend(slabs.iter().rev().take(excess_count).map(|&(_, index)| index));
        }
        slab_indexes.into_iter().rev().filter_map(|index| self.start_evacuation(index))
    }

    /// Evicts the extents of one slab of the cache. Returns `false` if there is none to try.
    pub(crate) fn evict_slab(&self) -> bool {
        let Some(evictor) = self.0.evictor.get().and_then(|it| it.upgrade()) else { return false };
        let end_index = self.0.pool.get_limit_index().min(self.0.pool.get_end_index());
        let start_index = self.0.next_victim_index.load(Relaxed).min(end_index);
        let candidates = (start_index..end_index).chain(0..start_index).filter_map(|slab_index| {
            let state = self.0.get_state(slab_index);
            let class = self.0.get_class(state).filter(|class| class.is_cached)?;
            self.0.next_victim_index.store(slab_index + 1, Relaxed);
            Some((state.get_reference_count().min(class.extent_count), slab_index))
        });
        let Some((_, slab_index)) = candidates.take(VICTIM_SAMPLE_LENGTH).min() else {
            return false;
        };
        if let Some(evacuation) = self.start_evacuation(slab_index) {
            evacuation.iter_extents().for_each(|extent| evictor.evict_extent(extent));
        }
        true
    }

    /// Names the cache from which buffers take slabs. Only the first call has an effect.
    pub fn set_evictor(&self, evictor: Weak<dyn ExtentEvictor>) {
        _ = self.0.evictor.set(evictor);
    }

    /// Sets the resident size that the arena has once [`Self::plan_evacuations`] has been carried out
    /// and [`Self::release_excess_slabs`] has been called. Only buffers can exceed it.
    pub fn set_limit_bytes(&self, limit_bytes: u64) {
        self.0.pool.set_limit_index(self.compute_limit_index(limit_bytes));
    }

    /// Like [`Self::set_limit_bytes`], but never raises the limit. It does not allocate.
    pub fn lower_limit_bytes(&self, limit_bytes: u64) {
        self.0.pool.lower_limit_index(self.compute_limit_index(limit_bytes));
    }

    fn compute_limit_index(&self, limit_bytes: u64) -> usize {
        let mut available_bytes = limit_bytes as usize;
        // A buffer cannot be moved, and neither can an evicted extent that a reader still holds. Each
        // such slab above the limit lowers it by its resident size.
        for slab_index in (0..self.0.pool.get_end_index()).rev() {
            if slab_index < available_bytes / SLAB_BYTES {
                break;
            }
            let state = self.0.get_state(slab_index);
            if self.0.get_class(state).is_some_and(|class| !class.is_cached || state.is_pinned()) {
                let resident_bytes = SLAB_BYTES - self.0.get_trim(slab_index).released_bytes;
                available_bytes = available_bytes.saturating_sub(resident_bytes);
            }
        }
        available_bytes / SLAB_BYTES
    }

    /// Returns the size of the slabs below the limit that hold no buffer.
    pub fn get_cacheable_bytes(&self) -> u64 {
        let limit_index = self.0.pool.get_limit_index();
        let slabs = self.iter_used_slabs().take_while(|it| it.0 < limit_index);
        ((limit_index - slabs.filter(|it| !it.2.is_cached).count()) * SLAB_BYTES) as u64
    }

    /// Evicts the cache from the slabs above the limit, and releases them. It does not allocate or wait.
    pub fn evict_excess_slabs(&self) {
        self.release_excess_slabs();
        let Some(evictor) = self.0.evictor.get().and_then(Weak::upgrade) else { return };
        let slab_indexes = self.0.pool.get_limit_index()..self.0.pool.get_end_index();
        for evacuation in slab_indexes.filter_map(|index| self.start_evacuation(index)) {
            evacuation.iter_extents().for_each(|extent| evictor.evict_extent(extent));
            drop(evacuation);
            self.release_excess_slabs();
        }
    }

    /// Returns the free slabs above the limit to the kernel.
    pub fn release_excess_slabs(&self) {
        self.0.pool.release_excess_slabs();
    }

    /// Returns the size of the slabs that hold buffers.
    pub fn get_buffer_bytes(&self) -> u64 {
        (self.0.buffer_slab_count.load(Relaxed) * SLAB_BYTES) as u64
    }
}
