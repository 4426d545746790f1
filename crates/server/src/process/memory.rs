//! Keeps the process within its memory limit.
//!
//! The arena gets all the memory that the rest of the process does not occupy. A thread measures that
//! rest and sets the arena's limit, and the engine then shrinks its cache. If the heap grows faster,
//! [`HEAP_LIMIT`] takes slabs from the arena before the new pages are touched.
//!
//! The executable must use jemalloc with [`super::ALLOCATOR_OPTIONS`]. See `journal/arena.md`.

use std::{
    fs, io,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use pagestore_storage::StorageEngine;
use rustix::param::page_size;

use super::{
    allocator::{HUGE_PAGE_BYTES, get_active_bytes, purge_free_pages, set_purge_delay_ms},
    heap_limit::{HEAP_LIMIT, get_min_arena_bytes},
    populator::{ExpectedDemand, Populator, SAMPLE_INTERVAL},
};
use crate::Server;

const INTERVAL: Duration = Duration::from_millis(10);
const CHECKS_PER_SAMPLE: u32 = (SAMPLE_INTERVAL.as_millis() / INTERVAL.as_millis()) as u32;
/// Free pages of the heap are returned only if they have not been needed for this many checks.
const CHECKS_PER_PURGE: u32 = 40 * CHECKS_PER_SAMPLE;
const MIB: u64 = 1 << 20;

struct MemoryLimits {
    /// The arena's limit is set for this resident size.
    target_bytes: u64,
    /// Above this resident size, slabs are evicted without waiting for the engine to move their entries.
    eviction_bytes: u64,
    /// The heap does not grow beyond this resident size while memory can be reclaimed.
    max_bytes: u64,
    /// The heap may keep this much in free pages.
    max_free_heap_bytes: u64,
}

impl MemoryLimits {
    fn new(limit_bytes: u64) -> Self {
        // The kernel charges the rest to the process for sockets, page tables and files.
        let eviction_bytes = limit_bytes - (limit_bytes / 32 + 32 * MIB).min(limit_bytes / 4);
        Self {
            target_bytes: eviction_bytes - limit_bytes / 128 - 2 * MIB,
            eviction_bytes,
            max_bytes: eviction_bytes + (limit_bytes - eviction_bytes) / 3,
            max_free_heap_bytes: limit_bytes / 24 + 8 * MIB,
        }
    }
}

/// Starts the threads that manage memory until the engine of `server` is dropped.
pub(super) fn start_memory_manager(server: &Server, limit_bytes: u64) -> io::Result<()> {
    let (engine, limits) = (server.get_engine(), MemoryLimits::new(limit_bytes));
    set_purge_delay_ms(-1);
    engine.get_arena().enable_huge_pages();
    HEAP_LIMIT.set_arena(engine.get_arena().clone());
    let demand = ExpectedDemand {
        restart_bytes: engine.get_statistics().local_disk_bytes,
        takeover_bytes: server.watch_takeover_memory(),
    };
    let populator = Populator::start(engine.get_arena().clone(), limit_bytes, demand)?;
    thread::Builder::new()
        .name("reclaim".into())
        .spawn(|| HEAP_LIMIT.serve_reclaims(purge_free_pages))?;
    let engine = Arc::downgrade(engine);
    let manage = move || manage_memory(&engine, populator, &limits);
    thread::Builder::new().name("memory".into()).spawn(manage).map(drop)
}

fn manage_memory(engine: &Weak<StorageEngine>, mut populator: Populator, limits: &MemoryLimits) {
    let (mut arena_limit_bytes, mut min_free_heap_bytes, mut other_bytes) = (0, 0, 0);
    for index in (0..CHECKS_PER_PURGE).cycle() {
        let Some(engine) = engine.upgrade() else { return };
        let arena = engine.get_arena();
        // After an outage of the store, a checkpoint allocates faster than the cache can shrink.
        let checkpoint_bytes = engine.estimate_checkpoint_bytes();
        engine.withhold_cache_memory(checkpoint_bytes);
        let (heap_bytes, arena_bytes) =
            (HEAP_LIMIT.get_committed_bytes(), arena.get_resident_bytes());
        // A failure, as when descriptors are exhausted, skips this one check.
        if let Ok(ResidentSize { total_bytes, file_bytes }) = read_resident_size() {
            other_bytes = total_bytes.saturating_sub(heap_bytes + arena_bytes).max(file_bytes);
            HEAP_LIMIT.set_max_bytes(limits.max_bytes.saturating_sub(other_bytes));
            let available_bytes =
                limits.target_bytes.saturating_sub(heap_bytes + other_bytes + checkpoint_bytes);
            arena_limit_bytes = adjust_arena_limit(arena_limit_bytes, available_bytes);
            engine.limit_arena(arena_limit_bytes.max(get_min_arena_bytes(arena)));
            if total_bytes > limits.eviction_bytes {
                arena.evict_excess_slabs();
                let released_bytes = arena_bytes.saturating_sub(arena.get_resident_bytes());
                if total_bytes > limits.eviction_bytes + released_bytes {
                    HEAP_LIMIT.request_purge();
                }
            }
        }
        if index % CHECKS_PER_SAMPLE == 0 {
            let used_bytes = engine.get_used_memory_bytes();
            populator.record_usage(used_bytes);
            let active_bytes = get_active_bytes();
            let needed_bytes =
                active_bytes + other_bytes + checkpoint_bytes + get_min_arena_bytes(arena);
            engine.set_spare_memory(limits.target_bytes.saturating_sub(needed_bytes));
            let free_heap_bytes = heap_bytes.saturating_sub(active_bytes);
            min_free_heap_bytes = free_heap_bytes.min(min_free_heap_bytes);
            // A purge costs page faults, so it waits until the cache needs the memory.
            let is_wasted = free_heap_bytes > limits.max_free_heap_bytes + arena_limit_bytes
                || (index == 0 && min_free_heap_bytes > limits.max_free_heap_bytes);
            if is_wasted && used_bytes >= arena_limit_bytes / 2 {
                HEAP_LIMIT.request_purge();
            }
            if index == 0 {
                min_free_heap_bytes = free_heap_bytes;
                let (purge_count, wait_us) =
                    (HEAP_LIMIT.count_started_purges(), HEAP_LIMIT.get_wait_us());
                tracing::debug!(
                    heap_bytes,
                    free_heap_bytes,
                    arena_bytes,
                    purge_count,
                    wait_us,
                    "memory"
                );
            }
        }
        drop(engine);
        thread::sleep(INTERVAL);
    }
}

/// Returns whole huge pages, and ignores a small increase, so that no page is repeatedly released and
/// faulted in.
fn adjust_arena_limit(limit_bytes: u64, available_bytes: u64) -> u64 {
    let page_bytes = HUGE_PAGE_BYTES as u64;
    match (limit_bytes..limit_bytes + 3 * page_bytes).contains(&available_bytes) {
        true => limit_bytes,
        false => available_bytes - available_bytes % page_bytes,
    }
}

struct ResidentSize {
    total_bytes: u64,
    /// The part that is mapped from files, such as the executable.
    file_bytes: u64,
}

fn read_resident_size() -> io::Result<ResidentSize> {
    let fields = fs::read_to_string("/proc/self/statm")?;
    let parse_field = |index| {
        let page_count = fields.split(' ').nth(index).and_then(|field| field.parse::<u64>().ok());
        let byte_count = page_count.map(|count| count * page_size() as u64);
        byte_count.ok_or_else(|| io::Error::other("/proc/self/statm is malformed"))
    };
    Ok(ResidentSize { total_bytes: parse_field(1)?, file_bytes: parse_field(2)? })
}
