//! Keeps the process within its memory limit.
//!
//! The engine's budgets count allocated bytes only, and the allocator keeps what is freed. A thread
//! therefore watches the resident size, and takes any excess out of the cache.
//!
//! The executable must use jemalloc with [`ALLOCATOR_OPTIONS`]. See `journal/heap.md`.

use std::{ffi::CStr, fs, io, ptr, sync::Weak, thread, time::Duration};

use pagestore_storage::StorageEngine;
use rustix::param::page_size;

use super::heap::{HeapPopulator, SAMPLE_INTERVAL};

/// One arena, so that any thread reuses what any other has freed, whatever the sizes. Pages have
/// sharded bins of 64 KiB slabs, so that most of their allocations take no shared lock.
pub const ALLOCATOR_OPTIONS: &CStr = c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:40,\
    retain:true,dirty_decay_ms:60000,muzzy_decay_ms:0,thp:always,metadata_thp:auto,\
    cache_oblivious:false,tcache_max:65536,slab_sizes:8192-8192:16,bin_shards:8192-8192:16";

const INTERVAL: Duration = Duration::from_millis(10);
const CHECKS_PER_SAMPLE: u32 = (SAMPLE_INTERVAL.as_millis() / INTERVAL.as_millis()) as u32;
const CHECKS_PER_PERIOD: u32 = 4 * CHECKS_PER_SAMPLE;
const MIB: u64 = 1 << 20;

/// Starts the threads that manage memory until `engine` is dropped.
pub(super) fn start_memory_manager(
    engine: Weak<StorageEngine>,
    limit_bytes: u64,
) -> io::Result<()> {
    // The kernel charges the rest to the process for sockets, page tables and files.
    let max_resident_bytes = limit_bytes - (limit_bytes / 32 + 64 * MIB).min(limit_bytes / 4);
    set_purge_delay_ms(-1);
    let heap_bytes = max_resident_bytes - (max_resident_bytes / 16 + 36 * MIB).min(limit_bytes / 4);
    let populator = HeapPopulator::start(heap_bytes as usize)?;
    let manage = move || manage_memory(&engine, populator, max_resident_bytes);
    thread::Builder::new().name("memory".into()).spawn(manage).map(drop)
}

fn manage_memory(
    engine: &Weak<StorageEngine>,
    mut populator: Option<HeapPopulator>,
    max_resident_bytes: u64,
) {
    // What was withheld at the start of this period. The cache takes a period to shrink, so the
    // excesses that are seen within one are the same memory, and do not add up.
    let (mut withheld_bytes, mut base_bytes) = (0_u64, 0);
    for index in (0..CHECKS_PER_PERIOD).cycle() {
        let (Some(engine), Ok(resident_bytes)) = (engine.upgrade(), get_resident_bytes()) else {
            return;
        };
        if index == 0 {
            withheld_bytes -= withheld_bytes.div_ceil(32);
            base_bytes = withheld_bytes;
        }
        if resident_bytes > max_resident_bytes {
            // A delay of zero purges at once.
            set_purge_delay_ms(0);
            set_purge_delay_ms(-1);
            let target_bytes = max_resident_bytes - max_resident_bytes / 24;
            let excess_bytes =
                get_resident_bytes().unwrap_or(resident_bytes).saturating_sub(target_bytes);
            withheld_bytes = withheld_bytes.max(base_bytes + excess_bytes).min(max_resident_bytes);
        }
        engine.withhold_cache_memory(withheld_bytes);
        populator.take_if(|populator| populator.is_finished());
        if let Some(populator) = populator.as_mut().filter(|_| index % CHECKS_PER_SAMPLE == 0) {
            populator.record_usage(engine.get_used_memory_bytes());
        }
        drop(engine);
        thread::sleep(INTERVAL);
    }
}

/// Sets how long freed memory is kept before it is returned to the kernel. -1 keeps it.
fn set_purge_delay_ms(mut delay_ms: isize) {
    let (name, value) = (c"arena.0.dirty_decay_ms", (&raw mut delay_ms).cast());
    // SAFETY: this setting has the type `ssize_t`, and `value` points to one for the whole call.
    let code = unsafe {
        tikv_jemalloc_sys::mallctl(
            name.as_ptr(),
            ptr::null_mut(),
            ptr::null_mut(),
            value,
            size_of::<isize>(),
        )
    };
    if code != 0 {
        tracing::warn!(code, "cannot configure the allocator");
    }
}

fn get_resident_bytes() -> io::Result<u64> {
    let fields = fs::read_to_string("/proc/self/statm")?;
    let page_count = fields.split(' ').nth(1).and_then(|field| field.parse::<u64>().ok());
    let page_count = page_count.ok_or_else(|| io::Error::other("/proc/self/statm is malformed"))?;
    Ok(page_count * page_size() as u64)
}
