//! Keeps the process within its memory limit.
//!
//! The engine's budgets count allocated bytes only, and the allocator keeps what is freed. A thread
//! therefore shrinks the cache whenever the heap is about to run out of free pages. If the resident
//! size passes the limit nevertheless, it also purges the free pages, which stalls all threads.
//!
//! The executable must use jemalloc with [`super::ALLOCATOR_OPTIONS`]. See `journal/heap.md`.

use std::{
    fs, io,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use pagestore_storage::StorageEngine;
use rustix::param::page_size;

use super::{
    allocator::{get_active_bytes, set_purge_delay_ms},
    heap::{ExpectedDemand, HeapPopulator, SAMPLE_INTERVAL},
};
use crate::Server;

const INTERVAL: Duration = Duration::from_millis(10);
const CHECKS_PER_SAMPLE: u32 = (SAMPLE_INTERVAL.as_millis() / INTERVAL.as_millis()) as u32;
const CHECKS_PER_PERIOD: u32 = 4 * CHECKS_PER_SAMPLE;
/// The cache gets back one part in this many of what is withheld, per period.
const RELEASE_DIVISOR: u64 = 32;
const MIB: u64 = 1 << 20;

struct MemoryLimits {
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
        Self { max_resident_bytes, heap_bytes, max_active_bytes }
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
    let manage = move || manage_memory(&engine, populator, &limits);
    thread::Builder::new().name("memory".into()).spawn(manage).map(drop)
}

fn manage_memory(
    engine: &Weak<StorageEngine>,
    mut populator: Option<HeapPopulator>,
    &MemoryLimits { max_resident_bytes, max_active_bytes, .. }: &MemoryLimits,
) {
    // What was withheld at the start of this period. The cache takes a period to shrink, so the
    // excesses that are seen within one are the same memory, and do not add up.
    let (mut withheld_bytes, mut base_bytes) = (0_u64, 0);
    for index in (0..CHECKS_PER_PERIOD).cycle() {
        let Some(engine) = engine.upgrade() else { return };
        if index == 0 {
            withheld_bytes -= withheld_bytes.div_ceil(RELEASE_DIVISOR);
            base_bytes = withheld_bytes;
        }
        // After an outage of the store, a checkpoint allocates faster than the cache can shrink.
        let expected_bytes = get_active_bytes() + engine.estimate_checkpoint_bytes();
        let mut excess_bytes = expected_bytes.saturating_sub(max_active_bytes);
        // A failure, as when descriptors are exhausted, skips this one check.
        if let Ok(resident_bytes) = get_resident_bytes()
            && resident_bytes > max_resident_bytes
        {
            // A delay of zero purges at once.
            set_purge_delay_ms(0);
            set_purge_delay_ms(-1);
            let target_bytes = max_resident_bytes - max_resident_bytes / 24;
            let resident_bytes = get_resident_bytes().unwrap_or(resident_bytes);
            excess_bytes = excess_bytes.max(resident_bytes.saturating_sub(target_bytes));
        }
        withheld_bytes = withheld_bytes.max(base_bytes + excess_bytes).min(max_resident_bytes);
        engine.withhold_cache_memory(withheld_bytes);
        populator.take_if(|populator| populator.is_finished());
        if let Some(populator) = populator.as_mut().filter(|_| index % CHECKS_PER_SAMPLE == 0) {
            populator.record_usage(engine.get_used_memory_bytes());
        }
        drop(engine);
        thread::sleep(INTERVAL);
    }
}

fn get_resident_bytes() -> io::Result<u64> {
    let fields = fs::read_to_string("/proc/self/statm")?;
    let page_count = fields.split(' ').nth(1).and_then(|field| field.parse::<u64>().ok());
    let page_count = page_count.ok_or_else(|| io::Error::other("/proc/self/statm is malformed"))?;
    Ok(page_count * page_size() as u64)
}
