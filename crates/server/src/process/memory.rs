//! Keeps the process within its memory limit.
//!
//! The engine's budgets count allocated bytes only, and the allocator keeps what is freed. A thread
//! therefore shrinks the cache whenever the heap is about to run out of free pages. If the resident
//! size passes the limit nevertheless, another thread purges the free pages, and [`HEAP_LIMIT`] lets the
//! heap grow no faster than that returns them.
//!
//! The executable must use jemalloc with [`super::ALLOCATOR_OPTIONS`]. See `journal/heap.md`.

use std::{
    fs, io, mem,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use futures::executor::block_on;
use pagestore_storage::StorageEngine;
use rustix::param::page_size;

use super::{
    allocator::{get_active_bytes, purge_free_pages, set_purge_delay_ms},
    heap::{ExpectedDemand, HeapPopulator, SAMPLE_INTERVAL},
    heap_limit::HEAP_LIMIT,
};
use crate::Server;

const INTERVAL: Duration = Duration::from_millis(10);
const CHECKS_PER_SAMPLE: u32 = (SAMPLE_INTERVAL.as_millis() / INTERVAL.as_millis()) as u32;
const CHECKS_PER_PERIOD: u32 = 4 * CHECKS_PER_SAMPLE;
/// The cache gets back one part in this many of what is withheld, per period.
const RELEASE_DIVISOR: u64 = 32;
const MIB: u64 = 1 << 20;

struct MemoryLimits {
    /// Allocations that would exceed this resident size wait for a purge.
    blocking_resident_bytes: u64,
    /// A purge starts above this resident size.
    max_resident_bytes: u64,
    heap_bytes: u64,
    max_active_bytes: u64,
}

impl MemoryLimits {
    fn new(limit_bytes: u64) -> Self {
        // The kernel charges the rest to the process for sockets, page tables and files.
        let max_resident_bytes = limit_bytes - (limit_bytes / 32 + 32 * MIB).min(limit_bytes / 4);
        let heap_bytes =
            max_resident_bytes - (max_resident_bytes / 16 + 36 * MIB).min(limit_bytes / 4);
        // The rest absorbs bursts, and the free ranges that are too short for an allocation.
        let max_active_bytes = heap_bytes - (heap_bytes / 14).min(256 * MIB);
        let blocking_resident_bytes = max_resident_bytes + (limit_bytes - max_resident_bytes) / 3;
        Self { blocking_resident_bytes, max_resident_bytes, heap_bytes, max_active_bytes }
    }
}

/// Starts the threads that manage memory until the engine of `server` is dropped.
pub(super) fn start_memory_manager(server: &Server, limit_bytes: u64) -> io::Result<()> {
    let limits = MemoryLimits::new(limit_bytes);
    set_purge_delay_ms(-1);
    let demand = ExpectedDemand {
        restart_bytes: server.get_engine().get_statistics().local_disk_bytes,
        takeover_bytes: server.watch_takeover_memory(),
    };
    let populator = HeapPopulator::start(limits.heap_bytes as usize, demand)?;
    let engine = Arc::downgrade(server.get_engine());
    thread::Builder::new()
        .name("purge".into())
        .spawn(|| HEAP_LIMIT.serve_purges(purge_free_pages))?;
    let manage = move || manage_memory(&engine, populator, &limits);
    thread::Builder::new().name("memory".into()).spawn(manage).map(drop)
}

fn manage_memory(
    engine: &Weak<StorageEngine>,
    mut populator: Option<HeapPopulator>,
    &MemoryLimits { blocking_resident_bytes, max_resident_bytes, max_active_bytes, .. }: &MemoryLimits,
) {
    // What was withheld at the start of this period. The cache takes a period to shrink, so the
    // excesses that are seen within one are the same memory, and do not add up.
    let (mut withheld_bytes, mut base_bytes) = (0_u64, 0);
    let mut purge_count = 0;
    for index in (0..CHECKS_PER_PERIOD).cycle() {
        let Some(engine) = engine.upgrade() else { return };
        if index == 0 {
            withheld_bytes -= withheld_bytes.div_ceil(RELEASE_DIVISOR);
            base_bytes = withheld_bytes;
        }
        // After an outage of the store, a checkpoint allocates faster than the cache can shrink.
        let expected_bytes = get_active_bytes() + engine.estimate_checkpoint_bytes();
        let mut excess_bytes = expected_bytes.saturating_sub(max_active_bytes);
        let committed_bytes = HEAP_LIMIT.get_committed_bytes();
        // A failure, as when descriptors are exhausted, skips this one check.
        if let Ok(ResidentSize { total_bytes, file_bytes }) = read_resident_size() {
            let non_heap_bytes = total_bytes.saturating_sub(committed_bytes).max(file_bytes);
            HEAP_LIMIT
                .set_max_committed_bytes(blocking_resident_bytes.saturating_sub(non_heap_bytes));
            if mem::replace(&mut purge_count, HEAP_LIMIT.count_finished_purges()) < purge_count {
                let target_bytes = max_resident_bytes - max_resident_bytes / 24;
                excess_bytes = excess_bytes.max(total_bytes.saturating_sub(target_bytes));
            }
            if total_bytes > max_resident_bytes {
                HEAP_LIMIT.request_purge();
            }
        }
        withheld_bytes = withheld_bytes.max(base_bytes + excess_bytes).min(max_resident_bytes);
        engine.withhold_cache_memory(withheld_bytes);
        if HEAP_LIMIT.is_exceeded() {
            // The engine's own task may be waiting for a CPU.
            block_on(engine.resize_cache());
        }
        // A purged page that is touched again is not counted, and no later purge returns it.
        populator.take_if(|it| it.is_finished() || HEAP_LIMIT.count_started_purges() > 0);
        if let Some(populator) = populator.as_mut().filter(|_| index % CHECKS_PER_SAMPLE == 0) {
            populator.record_usage(engine.get_used_memory_bytes());
        }
        drop(engine);
        thread::sleep(INTERVAL);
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
