//! The settings and counters of jemalloc that the server uses. See `journal/heap.md`.

use std::{
    ffi::{CStr, c_uint, c_void},
    ptr,
    sync::OnceLock,
};

use rustix::{
    mm::{Advice, madvise},
    param::page_size,
};
use tikv_jemalloc_sys::{MALLOCX_ARENA, extent_alloc_t, extent_hooks_t, free, mallctl, mallocx};

use super::heap_limit::HEAP_LIMIT;

/// One arena, so that any thread reuses what any other has freed, whatever the sizes. Pages have
/// sharded bins of 64 KiB slabs, so that most of their allocations take no shared lock. The other
/// slabs are raised to 16 KiB or more, because smaller free ones merge only when they are purged.
pub const ALLOCATOR_OPTIONS: &CStr = c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:40,\
    retain:true,dirty_decay_ms:60000,muzzy_decay_ms:0,thp:always,metadata_thp:auto,\
    cache_oblivious:false,tcache_max:65536,bin_shards:8192-8192:16,slab_sizes:8192-8192:16|\
    32-32:4|64-64:4|128-128:4|256-256:4|512-512:4|1024-1024:4|2048-2048:4|4096-4096:4|\
    48-48:6|96-96:6|192-192:6|384-384:6|768-768:6|1536-1536:6|3072-3072:6|6144-6144:6|\
    12288-12288:6";

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

static DEFAULT_MAP_HOOK: OnceLock<extent_alloc_t> = OnceLock::new();

/// Returns the default value if `name` is unknown.
///
/// # Safety
///
/// `name` must have the C type that corresponds to `T`.
pub(super) unsafe fn read_value<T: Default>(name: &CStr) -> T {
    let (mut value, mut size) = (T::default(), size_of::<T>());
    // SAFETY: `value` has `size` bytes and, by the caller's guarantee, the right type.
    unsafe { mallctl(name.as_ptr(), (&raw mut value).cast(), &mut size, ptr::null_mut(), 0) };
    value
}

/// # Safety
///
/// `name` must have the C type that corresponds to `T`.
pub(super) unsafe fn write_value<T>(name: &CStr, mut value: T) {
    let (pointer, size) = ((&raw mut value).cast(), size_of::<T>());
    // SAFETY: `value` has `size` bytes and, by the caller's guarantee, the right type.
    let code = unsafe { mallctl(name.as_ptr(), ptr::null_mut(), ptr::null_mut(), pointer, size) };
    if code != 0 {
        tracing::warn!(code, ?name, "cannot configure the allocator");
    }
}

/// Makes the allocator map `byte_count` untouched bytes, which it then prefers to a new mapping.
/// Returns their address. The range stays mapped and writable until the process ends.
/// From this call on, [`HEAP_LIMIT`] applies to the arena.
pub(super) fn map_permanent_range(byte_count: usize) -> Option<usize> {
    const HOOKS: &CStr = c"arena.0.extent_hooks";
    // Without these hooks the arena can still purge pages, but never unmap or protect them. By
    // default it does the latter if the kernel does not overcommit.
    // SAFETY: the setting is a pointer to hooks that live as long as the process, before and after.
    unsafe {
        let default_hooks = *read_value::<*mut extent_hooks_t>(HOOKS).as_ref()?;
        _ = DEFAULT_MAP_HOOK.set(default_hooks.alloc?);
        let free_page_count: usize = read_counter(c"stats.arenas.0.pdirty");
        HEAP_LIMIT.commit_bytes(get_active_bytes() as usize + free_page_count * page_size());
        let hooks = extent_hooks_t {
            alloc: Some(map_pages),
            dalloc: None,
            destroy: None,
            commit: Some(commit_pages),
            decommit: Some(decommit_pages),
            purge_forced: Some(purge_pages),
            ..default_hooks
        };
        let hooks = Box::into_raw(Box::new(hooks));
        write_value(HOOKS, hooks);
        (read_value::<*mut extent_hooks_t>(HOOKS) == hooks).then_some(())?;
    }
    // SAFETY: the size is positive, and the block is freed once, by its allocator.
    unsafe {
        let block = mallocx(byte_count.max(1), MALLOCX_ARENA(0));
        let address = block.expose_provenance();
        free(block);
        (address != 0).then_some(address)
    }
}

/// Maps writable pages, but reports them as not committed, so that [`commit_pages`] precedes their use.
unsafe extern "C" fn map_pages(
    hooks: *mut extent_hooks_t,
    address: *mut c_void,
    length: usize,
    alignment: usize,
    is_zeroed: *mut bool,
    is_committed: *mut bool,
    arena_index: c_uint,
) -> *mut c_void {
    let Some(map_hook) = DEFAULT_MAP_HOOK.get() else { return ptr::null_mut() };
    // SAFETY: the arguments are those of the allocator for this hook.
    unsafe {
        let start = map_hook(hooks, address, length, alignment, is_zeroed, &mut true, arena_index);
        if !start.is_null() && *is_committed {
            HEAP_LIMIT.commit_bytes(length);
        }
        start
    }
}

/// The pages are writable already, so this only waits for [`HEAP_LIMIT`], and never fails.
unsafe extern "C" fn commit_pages(
    _hooks: *mut extent_hooks_t,
    _extent: *mut c_void,
    _extent_size: usize,
    _offset: usize,
    length: usize,
    _arena_index: c_uint,
) -> bool {
    HEAP_LIMIT.commit_bytes(length);
    false
}

/// Like [`purge_pages`], for pages that the allocator commits again before their next use.
unsafe extern "C" fn decommit_pages(
    hooks: *mut extent_hooks_t,
    extent: *mut c_void,
    extent_size: usize,
    offset: usize,
    length: usize,
    arena_index: c_uint,
) -> bool {
    // SAFETY: the allocator passes a range of whole pages that holds no allocation.
    let has_failed =
        unsafe { purge_pages(hooks, extent, extent_size, offset, length, arena_index) };
    if !has_failed {
        HEAP_LIMIT.decommit_bytes(length);
    }
    has_failed
}

/// Returns free pages to the kernel, and `true` if that fails.
///
/// The default hook only unmaps them. A huge page that is partly in use then stays charged to the
/// cgroup as a whole, and its unmapped part is charged a second time when it is used again.
unsafe extern "C" fn purge_pages(
    _hooks: *mut extent_hooks_t,
    extent: *mut c_void,
    _extent_size: usize,
    offset: usize,
    length: usize,
    _arena_index: c_uint,
) -> bool {
    // SAFETY: the allocator passes a range of whole pages that holds no allocation.
    unsafe {
        let start = extent.byte_add(offset);
        // This advice splits a huge page at once if it covers only a part.
        for page in [start, start.byte_add(length - page_size())] {
            let _ = madvise(page, page_size(), Advice::LinuxFree);
        }
        madvise(start, length, Advice::LinuxDontNeed).is_err()
    }
}

/// Sets how long freed memory is kept before it is returned to the kernel. -1 keeps it.
pub(super) fn set_purge_delay_ms(delay_ms: isize) {
    // SAFETY: the setting is an `ssize_t`.
    unsafe { write_value(c"arena.0.dirty_decay_ms", delay_ms) }
}

/// Returns all free pages to the kernel, in the calling thread alone.
pub(super) fn purge_free_pages() {
    let (name, null) = (c"arena.0.purge".as_ptr(), ptr::null_mut());
    // SAFETY: this command has no value.
    unsafe { mallctl(name, null, ptr::null_mut(), null, 0) };
}

/// # Safety
///
/// `name` must be a `size_t`.
unsafe fn read_counter(name: &CStr) -> usize {
    // SAFETY: the epoch, which refreshes the counters, is a `uint64_t`.
    unsafe {
        write_value(c"epoch", 1_u64);
        read_value(name)
    }
}

/// Returns the size of the pages that hold at least one allocation.
pub(super) fn get_active_bytes() -> u64 {
    // SAFETY: the counter is a `size_t`.
    (unsafe { read_counter(c"stats.arenas.0.pactive") } * page_size()) as u64
}

#[cfg(test)]
pub(super) mod tests {
    use std::{fs::File, os::unix::fs::FileExt};

    use parking_lot::Mutex;
    use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

    use super::*;

    /// Held by each test that replaces the hooks, which the whole process shares.
    pub static HOOK_LOCK: Mutex<()> = Mutex::new(());

    /// Returns whether the physical page at `address` is part of a huge one. That needs root.
    fn is_in_huge_page(address: usize) -> Option<bool> {
        const FRAME_NUMBER_MASK: u64 = (1 << 55) - 1;
        const KPF_THP: u64 = 1 << 22;
        let read_entry = |path, index: u64| {
            let mut entry = [0; 8];
            File::open(path).ok()?.read_exact_at(&mut entry, 8 * index).ok()?;
            Some(u64::from_ne_bytes(entry))
        };
        let entry = read_entry("/proc/self/pagemap", (address / page_size()) as u64)?;
        Some(read_entry("/proc/kpageflags", entry & FRAME_NUMBER_MASK)? & KPF_THP != 0)
    }

    #[test]
    fn an_allocation_at_the_limit_waits_for_the_purge_of_ranges_that_are_too_short() {
        const HOLE_BYTES: usize = 256 << 10;
        const HOLE_COUNT: usize = 128;
        let _guard = HOOK_LOCK.lock();
        map_permanent_range(1).unwrap();
        set_purge_delay_ms(-1);
        purge_free_pages();
        std::thread::spawn(|| HEAP_LIMIT.serve_reclaims(purge_free_pages));
        // SAFETY: each block is written within its size, and freed at most once. A freed block stays
        // mapped, and no other thread uses the arena.
        unsafe {
            let allocate_block = |byte_count| {
                let block = mallocx(byte_count, MALLOCX_ARENA(0));
                block.write_bytes(1, byte_count);
                block
            };
            let blocks = [(); 2 * HOLE_COUNT].map(|()| allocate_block(HOLE_BYTES));
            let holes = Vec::from_iter(blocks.into_iter().step_by(2));
            holes.iter().for_each(|&hole| free(hole));
            let limit_bytes = HEAP_LIMIT.get_committed_bytes();
            HEAP_LIMIT.set_max_bytes(limit_bytes);

            free(allocate_block(HOLE_BYTES));
            assert_eq!(HEAP_LIMIT.count_started_purges(), 0, "a free range needs no purge");

            allocate_block(HOLE_BYTES * HOLE_COUNT / 2);
            let purged_holes = holes.iter().filter(|hole| hole.cast::<u8>().read_volatile() == 0);
            assert!(purged_holes.count() >= HOLE_COUNT / 4);
            assert!(HEAP_LIMIT.get_committed_bytes() <= limit_bytes);

            // Pages that are in use may exceed the limit, since a wait would free none of them.
            allocate_block(HOLE_BYTES * HOLE_COUNT);
            assert!(HEAP_LIMIT.get_committed_bytes() > limit_bytes);
        }
        HEAP_LIMIT.set_max_bytes(u64::MAX);
    }

    #[test]
    fn a_purge_splits_the_huge_pages_that_stay_partly_in_use() {
        const RANGE_COUNT: usize = 8;
        let _guard = HOOK_LOCK.lock();
        map_permanent_range(1).unwrap();
        // SAFETY: the hooks are never freed, and all addresses are within a new mapping.
        let results = [(); RANGE_COUNT].map(|()| unsafe {
            let (size, protection) = (3 * HUGE_PAGE_BYTES, ProtFlags::READ | ProtFlags::WRITE);
            let mapping = mmap_anonymous(ptr::null_mut(), size, protection, MapFlags::PRIVATE);
            let start = mapping.unwrap().map_addr(|it| it.next_multiple_of(HUGE_PAGE_BYTES));
            let size = 2 * HUGE_PAGE_BYTES;
            let _ = madvise(start, size, Advice::LinuxHugepage);
            start.write_bytes(1, size);
            // The kernel must not merge the pages again.
            let _ = madvise(start, size, Advice::LinuxNoHugepage);
            let check_ends = || [start.addr(), start.addr() + size - 1].map(is_in_huge_page);
            (check_ends() == [Some(true); 2]).then(|| {
                let hooks = read_value::<*mut extent_hooks_t>(c"arena.0.extent_hooks");
                let purge = (*hooks).purge_forced.unwrap();
                assert!(!purge(hooks, start, size, size / 4, size / 2, 0));
                let offsets = [size / 4 - 1, size / 4, size / 4 * 3 - 1, size / 4 * 3];
                assert_eq!(offsets.map(|offset| *start.cast::<u8>().add(offset)), [1, 0, 0, 1]);
                check_ends() == [Some(false); 2]
            })
        });
        if results.contains(&None) {
            return eprintln!("Skipped: this test needs root and transparent huge pages.");
        }
        // The kernel omits the split of a page that it has locked at that moment.
        assert!(results.contains(&Some(true)), "no huge page was split");
    }
}
