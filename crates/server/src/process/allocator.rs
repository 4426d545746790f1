//! The settings and counters of jemalloc that the server uses. See `journal/heap.md`.

use std::{ffi::CStr, ptr};

use rustix::param::page_size;
use tikv_jemalloc_sys::{MALLOCX_ARENA, extent_hooks_t, free, mallctl, mallocx};

/// One arena, so that any thread reuses what any other has freed, whatever the sizes. Pages have
/// sharded bins of 64 KiB slabs, so that most of their allocations take no shared lock. The other
/// slabs are raised to 16 KiB or more, because smaller free ones merge only when they are purged.
pub const ALLOCATOR_OPTIONS: &CStr = c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:40,\
    retain:true,dirty_decay_ms:60000,muzzy_decay_ms:0,thp:always,metadata_thp:auto,\
    cache_oblivious:false,tcache_max:65536,bin_shards:8192-8192:16,slab_sizes:8192-8192:16|\
    32-32:4|64-64:4|128-128:4|256-256:4|512-512:4|1024-1024:4|2048-2048:4|4096-4096:4|\
    48-48:6|96-96:6|192-192:6|384-384:6|768-768:6|1536-1536:6|3072-3072:6|6144-6144:6|\
    12288-12288:6";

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
pub(super) fn map_permanent_range(byte_count: usize) -> Option<usize> {
    const HOOKS: &CStr = c"arena.0.extent_hooks";
    // Without these hooks the arena can still purge pages, but never unmap or protect them. By
    // default it does the latter if the kernel does not overcommit.
    // SAFETY: the setting is a pointer to hooks that live as long as the process, before and after.
    unsafe {
        let default_hooks = *read_value::<*mut extent_hooks_t>(HOOKS).as_ref()?;
        let hooks = extent_hooks_t { dalloc: None, destroy: None, decommit: None, ..default_hooks };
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

/// Sets how long freed memory is kept before it is returned to the kernel. -1 keeps it.
pub(super) fn set_purge_delay_ms(delay_ms: isize) {
    // SAFETY: the setting is an `ssize_t`.
    unsafe { write_value(c"arena.0.dirty_decay_ms", delay_ms) }
}

/// Returns the size of the pages that hold at least one allocation.
pub(super) fn get_active_bytes() -> u64 {
    // SAFETY: the epoch, which refreshes the counters, is a `uint64_t`, and the counter a `size_t`.
    let page_count: usize = unsafe {
        write_value(c"epoch", 1_u64);
        read_value(c"stats.arenas.0.pactive")
    };
    (page_count * page_size()) as u64
}
