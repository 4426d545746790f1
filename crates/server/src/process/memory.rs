//! Keeps the process within its memory limit, and page faults off the threads that serve requests.
//!
//! The first touch of a huge page takes up to milliseconds in a virtual machine, and the kernel may
//! not preempt it. A server therefore keeps the memory that it frees, and a background thread
//! touches more before it is needed. The engine's budgets count allocated bytes only, so another
//! thread watches the resident size and takes any excess out of the cache.
//!
//! The executable must use jemalloc with [`ALLOCATOR_OPTIONS`]. See `journal/heap.md`.

use std::{ffi::CStr, fs, io, ptr, sync::Weak, thread, time::Duration};

use pagestore_platform::lower_thread_priority;
use pagestore_storage::StorageEngine;
use rustix::param::page_size;

/// One arena, so that any thread reuses what any other has freed, whatever the sizes.
pub const ALLOCATOR_OPTIONS: &CStr = c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:40,\
    dirty_decay_ms:60000,muzzy_decay_ms:0,thp:always,metadata_thp:auto,cache_oblivious:false";

const INTERVAL: Duration = Duration::from_millis(50);
const MIB: u64 = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MAX_POPULATED_BYTES: u64 = 256 * MIB;

/// Starts the threads that manage memory until `engine` is dropped.
pub(super) fn start_memory_manager(
    engine: Weak<StorageEngine>,
    limit_bytes: u64,
) -> io::Result<()> {
    // The kernel charges the rest to the process for sockets, page tables and files.
    let max_resident_bytes = limit_bytes - (limit_bytes / 64 + 96 * MIB).min(limit_bytes / 4);
    set_purge_delay_ms(-1);
    let populated_engine = engine.clone();
    let populate = move || keep_memory_populated(&populated_engine, max_resident_bytes);
    thread::Builder::new().name("populate".into()).spawn(populate)?;
    let enforce = move || enforce_limit(&engine, max_resident_bytes);
    thread::Builder::new().name("memory".into()).spawn(enforce).map(drop)
}

fn keep_memory_populated(engine: &Weak<StorageEngine>, max_resident_bytes: u64) {
    lower_thread_priority();
    while let Some(used_bytes) = engine.upgrade().map(|engine| engine.get_used_memory_bytes())
        && let Ok(resident_bytes) = get_resident_bytes()
    {
        // The amount grows with the use, so that an idle server stays small.
        let byte_count = (used_bytes / 4).min(MAX_POPULATED_BYTES);
        let byte_count = byte_count.min(max_resident_bytes.saturating_sub(resident_bytes) / 4);
        if byte_count >= 4 * HUGE_PAGE_BYTES as u64 {
            populate_free_memory(byte_count as usize);
        }
        thread::sleep(INTERVAL);
    }
}

/// Makes sure that the allocator has a free range of `byte_count` bytes that is faulted in. If it
/// has one already, this gets that range and finds nothing to do.
fn populate_free_memory(byte_count: usize) {
    let mut buffer = Vec::<u8>::with_capacity(byte_count);
    for huge_page in buffer.spare_capacity_mut().chunks_mut(HUGE_PAGE_BYTES) {
        std::hint::black_box(huge_page[0].write(0));
    }
}

fn enforce_limit(engine: &Weak<StorageEngine>, max_resident_bytes: u64) {
    let mut withheld_bytes: u64 = 0;
    while let (Some(engine), Ok(resident_bytes)) = (engine.upgrade(), get_resident_bytes()) {
        if resident_bytes > max_resident_bytes {
            // A delay of zero purges at once.
            set_purge_delay_ms(0);
            set_purge_delay_ms(-1);
            let excess_bytes = resident_bytes - max_resident_bytes + max_resident_bytes / 128;
            withheld_bytes = (withheld_bytes + excess_bytes).min(max_resident_bytes);
        } else {
            withheld_bytes -= withheld_bytes.div_ceil(4096);
        }
        engine.withhold_cache_memory(withheld_bytes);
        drop(engine);
        thread::sleep(INTERVAL / 5);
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
