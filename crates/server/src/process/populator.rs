//! Keeps page faults off the threads that serve requests.
//!
//! The first touch of a huge page takes up to milliseconds in a virtual machine, and the kernel may
//! not preempt it. A server therefore keeps the memory that it frees, and threads at a low priority
//! touch more of the arena and the heap before it is needed. They take no lock. See `journal/heap.md`.

use std::{
    collections::VecDeque,
    io, ptr,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use pagestore_arena::Arena;
use pagestore_platform::{list_allowed_cpus, set_affinity, set_background_thread_priority};
use parking_lot::Mutex;
use rustix::mm::{Advice, madvise};
use tokio::sync::watch;

use super::{
    allocator::{HUGE_PAGE_BYTES, map_permanent_range, purge_free_pages},
    heap_limit::HEAP_LIMIT,
};

/// How often [`Populator::record_usage`] must be called.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLES_PER_S: usize = (1000 / SAMPLE_INTERVAL.as_millis()) as usize;
/// One thread faults in about 330 MB/s in a virtual machine, which a bulk load outruns.
const THREAD_COUNT: usize = 6;
/// All threads populate until this much, and the growth of this many seconds, is ready.
const MIN_MARGIN_BYTES: u64 = 1 << 30;
const MARGIN_S: u64 = 5;
/// What a scan adds to the cache within seconds. One thread prepares it while there is time.
const BURST_BYTES: u64 = 2 << 30;
/// A server that uses less than this prepares for no scan, so that idle databases stay cheap.
const IDLE_BYTES: u64 = 256 << 20;

static IS_STOPPED: AtomicBool = AtomicBool::new(false);
static THREADS: Mutex<Vec<JoinHandle<()>>> = Mutex::new(Vec::new());

/// Lets the threads end during a shutdown, so that [`stop_population`] need not wait for them.
pub(super) fn request_population_stop() {
    IS_STOPPED.store(true, Relaxed);
}

/// Ends the threads before the process exits. The last thread of a process frees its memory, which at
/// their priority on a busy machine can take longer than a whole shutdown may. The wait needs no timeout,
/// since the exit would wait for them too.
pub(super) fn stop_population() {
    request_population_stop();
    let threads = std::mem::take(&mut *THREADS.lock());
    threads.iter().for_each(|handle| handle.thread().unpark());
    threads.into_iter().for_each(|handle| _ = handle.join());
}

/// The range from whose start the allocator takes new memory. It is always writable.
struct Heap {
    start_address: usize,
    byte_count: usize,
    populated_bytes: AtomicUsize,
}

impl Heap {
    fn reserve(byte_count: usize) -> Option<Self> {
        let start_address = map_permanent_range(byte_count)?;
        // Otherwise the untouched range would count as committed.
        purge_free_pages();
        HEAP_LIMIT.take_peak_committed_bytes();
        Some(Self { start_address, byte_count, populated_bytes: AtomicUsize::new(0) })
    }

    /// Faults in one more huge page, unless `target_bytes` are populated. Returns whether it did.
    fn populate_next_page(&self, target_bytes: usize) -> bool {
        let limit = target_bytes.min(self.byte_count);
        let advance = |offset: usize| Some(offset + HUGE_PAGE_BYTES).filter(|&end| end <= limit);
        let Ok(offset) = self.populated_bytes.fetch_update(Relaxed, Relaxed, advance) else {
            return false;
        };
        let start = ptr::with_exposed_provenance_mut(self.start_address + offset);
        // SAFETY: the range is within the heap, whose mapping is permanent.
        unsafe { touch_pages(start, HUGE_PAGE_BYTES) };
        true
    }
}

/// Faults in a range for writing without changing its content, whoever owns it by now.
///
/// # Safety
///
/// The range must be mapped and writable.
#[cfg(target_arch = "x86_64")]
unsafe fn touch_pages(start: *mut u8, byte_count: usize) {
    for offset in (0..byte_count).step_by(rustix::param::page_size()) {
        let address = start.wrapping_add(offset);
        // SAFETY: an atomic OR of zero cannot undo or tear a concurrent write.
        unsafe { std::arch::asm!("lock or byte ptr [{}], 0", in(reg) address, options(nostack)) };
    }
}

/// Unlike the variant above, this holds the process's memory map lock, for which others may wait.
///
/// # Safety
///
/// The range must be mapped and writable.
#[cfg(not(target_arch = "x86_64"))]
unsafe fn touch_pages(start: *mut u8, byte_count: usize) {
    // SAFETY: this advice changes no content.
    let _ = unsafe { madvise(start.cast(), byte_count, Advice::LinuxPopulateWrite) };
}

/// The memory that the caches may need much faster than it can be faulted in.
pub(super) struct ExpectedDemand {
    /// The size of the files that the previous process has left.
    pub restart_bytes: u64,
    /// This server's share of the databases of a server that fails.
    pub takeover_bytes: watch::Receiver<u64>,
}

/// What the threads populate.
struct Targets {
    /// `None` if the allocator could not reserve it.
    heap: Option<Heap>,
    arena: Arena,
    /// How much of the heap is populated beyond its committed size.
    heap_margin_bytes: AtomicU64,
    /// How much of the arena the thread on the background CPU populates.
    arena_bytes: AtomicU64,
    /// How much of it the threads on all other CPUs populate, where a fault can delay a reactor.
    urgent_arena_bytes: AtomicU64,
}

impl Targets {
    /// Returns `false` if there is nothing to populate.
    fn populate_next_page(&self, is_background: bool) -> bool {
        let margin_bytes = self.heap_margin_bytes.load(Relaxed) / if is_background { 1 } else { 2 };
        let heap_bytes = (HEAP_LIMIT.get_committed_bytes() + margin_bytes) as usize;
        // A purged page that is touched again is not counted, and no later purge returns it.
        let is_heap_due =
            margin_bytes >= HUGE_PAGE_BYTES as u64 && HEAP_LIMIT.count_started_purges() == 0;
        let arena_bytes = if is_background { &self.arena_bytes } else { &self.urgent_arena_bytes };
        self.heap.as_ref().is_some_and(|heap| is_heap_due && heap.populate_next_page(heap_bytes))
            || self.arena.populate_huge_page(arena_bytes.load(Relaxed))
    }
}

/// Dropping it ends its threads.
pub(super) struct Populator {
    targets: Arc<Targets>,
    max_heap_margin_bytes: u64,
    demand: ExpectedDemand,
    /// The memory in use during the last second, oldest first.
    samples: VecDeque<u64>,
    peak_heap_bytes: u64,
    has_huge_pages: bool,
}

impl Populator {
    pub fn start(arena: Arena, limit_bytes: u64, demand: ExpectedDemand) -> io::Result<Self> {
        let targets = Arc::new(Targets {
            heap: Heap::reserve(limit_bytes as usize),
            arena,
            heap_margin_bytes: AtomicU64::new(0),
            arena_bytes: AtomicU64::new(0),
            urgent_arena_bytes: AtomicU64::new(0),
        });
        let mut background_cpu = list_allowed_cpus()?.pop();
        for _ in 0..THREAD_COUNT {
            let (targets, cpu) = (Arc::downgrade(&targets), background_cpu.take());
            let handle = thread::Builder::new()
                .name("populate".into())
                .spawn(move || populate_memory(&targets, cpu))?;
            THREADS.lock().push(handle);
        }
        let samples = VecDeque::from([0; SAMPLES_PER_S]);
        Ok(Self {
            targets,
            max_heap_margin_bytes: limit_bytes / 64,
            demand,
            samples,
            peak_heap_bytes: 0,
            has_huge_pages: true,
        })
    }

    /// Stops the kernel from making further huge pages in the heap once that has been purged. It would
    /// fill in the purged pages around a used one, and nothing would count them.
    pub fn limit_huge_pages(&mut self) {
        let is_due =
            HEAP_LIMIT.count_started_purges() > 0 && std::mem::take(&mut self.has_huge_pages);
        if let Some(heap) = self.targets.heap.as_ref().filter(|_| is_due) {
            let start = ptr::with_exposed_provenance_mut(heap.start_address);
            // SAFETY: the advice changes no content, and the mapping is permanent.
            _ = unsafe { madvise(start, heap.byte_count, Advice::LinuxNoHugepage) };
        }
    }

    /// Returns the size of the heap's pages that are populated, but have never been committed.
    pub fn get_unused_heap_bytes(&mut self) -> u64 {
        self.peak_heap_bytes = self.peak_heap_bytes.max(HEAP_LIMIT.take_peak_committed_bytes());
        let populated_bytes = self.targets.heap.as_ref().map(|it| it.populated_bytes.load(Relaxed));
        (populated_bytes.unwrap_or(0) as u64).saturating_sub(self.peak_heap_bytes)
    }

    /// Stays ahead of `used_bytes`, but in proportion, so that an idle server stays small.
    pub fn record_usage(&mut self, used_bytes: u64) {
        let growth_bytes_per_s = used_bytes.saturating_sub(self.samples.pop_front().unwrap_or(0));
        self.samples.push_back(used_bytes);

        let burst_bytes = (used_bytes.saturating_sub(IDLE_BYTES) * 8).min(BURST_BYTES);
        // The transfers need buffers too.
        let takeover_bytes = *self.demand.takeover_bytes.borrow() / 4 * 5;
        let margin_bytes = burst_bytes.max(used_bytes * 3 / 2).max(takeover_bytes);
        let urgent_bytes = used_bytes + MIN_MARGIN_BYTES + growth_bytes_per_s * MARGIN_S;
        self.targets.heap_margin_bytes.store(used_bytes.min(self.max_heap_margin_bytes), Relaxed);
        self.targets.arena_bytes.store(used_bytes + margin_bytes, Relaxed);
        let urgent_bytes = urgent_bytes.min(used_bytes * 2).max(self.demand.restart_bytes);
        self.targets.urgent_arena_bytes.store(urgent_bytes, Relaxed);
    }
}

fn populate_memory(targets: &Weak<Targets>, background_cpu: Option<usize>) {
    set_background_thread_priority();
    if let Some(cpu) = background_cpu {
        set_affinity(None, &[cpu]);
    }
    while let Some(targets) = targets.upgrade().filter(|_| !IS_STOPPED.load(Relaxed)) {
        match targets.populate_next_page(background_cpu.is_some()) {
            // A worker that has woken up meanwhile would otherwise wait for the end of the time slice.
            true => thread::yield_now(),
            false => thread::park_timeout(2 * SAMPLE_INTERVAL),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::{c_uint, c_void};

    use rustix::mm::{MprotectFlags, mprotect};
    use tikv_jemalloc_sys::extent_hooks_t;

    use super::*;
    use crate::process::allocator::{
        read_value, set_purge_delay_ms, tests::HOOK_LOCK, write_value,
    };

    /// Protects purged pages, as the allocator does with `vm.overcommit_memory=2`.
    unsafe extern "C" fn decommit_pages(
        _hooks: *mut extent_hooks_t,
        start: *mut c_void,
        _size: usize,
        offset: usize,
        length: usize,
        _arena_index: c_uint,
    ) -> bool {
        // SAFETY: the allocator passes a range that holds no allocation.
        unsafe { mprotect(start.byte_add(offset), length, MprotectFlags::empty()) }.is_err()
    }

    #[test]
    fn heap_stays_writable_if_the_kernel_does_not_overcommit() {
        let _guard = HOOK_LOCK.lock();
        // SAFETY: the setting is a pointer to hooks that are never freed.
        unsafe {
            let hooks = *read_value::<*mut extent_hooks_t>(c"arena.0.extent_hooks");
            let hooks = extent_hooks_t { decommit: Some(decommit_pages), ..hooks };
            write_value(c"arena.0.extent_hooks", Box::into_raw(Box::new(hooks)));
        }
        let heap = Heap::reserve(8 * HUGE_PAGE_BYTES).unwrap();
        set_purge_delay_ms(0);
        while heap.populate_next_page(usize::MAX) {}
        assert_eq!(heap.populated_bytes.load(Relaxed), heap.byte_count);
    }
}
