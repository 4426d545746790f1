//! Keeps the process within its memory limit, and page faults off the threads that serve requests.
//!
//! The first touch of a huge page takes up to milliseconds in a virtual machine, and the kernel may
//! not preempt it. A server therefore keeps the memory that it frees, and background threads
//! touch more before it is needed. The engine's budgets count allocated bytes only, so another
//! thread watches the resident size and takes any excess out of the cache.
//!
//! The executable must use jemalloc with [`ALLOCATOR_OPTIONS`]. See `journal/heap.md`.

use std::{
    collections::VecDeque,
    ffi::CStr,
    fs, io, ptr,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use pagestore_platform::{list_allowed_cpus, set_affinity, set_idle_thread_priority};
use pagestore_storage::StorageEngine;
use rustix::param::page_size;

/// One arena, so that any thread reuses what any other has freed, whatever the sizes. Pages have
/// sharded bins of 64 KiB slabs, so that most of their allocations take no shared lock.
pub const ALLOCATOR_OPTIONS: &CStr =
    c"retain:true,narenas:1,oversize_threshold:0,lg_extent_max_active_fit:40,\
    dirty_decay_ms:60000,muzzy_decay_ms:0,thp:always,metadata_thp:auto,cache_oblivious:false,tcache_max:65536,\
    slab_sizes:8192-8192:16,bin_shards:8192-8192:16";

const INTERVAL: Duration = Duration::from_millis(10);
const CHECKS_PER_PERIOD: u32 = 20;
const MIB: u64 = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// One thread faults in about 330 MB/s in a virtual machine, which a bulk load outruns.
const POPULATING_THREAD_COUNT: usize = 6;

/// All threads populate until this much, and the growth of this many seconds, is ready.
const MIN_MARGIN_BYTES: u64 = 1024 * MIB;
const MARGIN_S: u64 = 5;

/// The range from whose start the allocator takes new memory.
struct Heap {
    start_address: usize,
    byte_count: usize,
    populated_bytes: AtomicUsize,
    /// How much the thread on the background CPU populates.
    target_bytes: AtomicUsize,
    /// How much the threads on all other CPUs populate, where a fault can delay a reactor.
    urgent_target_bytes: AtomicUsize,
}

impl Heap {
    /// Allocates and frees one untouched block. The allocator keeps it, and prefers it to a new
    /// mapping.
    fn reserve(byte_count: usize) -> Option<Self> {
        let mut block = Vec::<u8>::new();
        block.try_reserve_exact(byte_count).ok()?;
        let start_address = std::hint::black_box(block.as_ptr()).expose_provenance();
        Some(Self {
            start_address,
            byte_count,
            populated_bytes: AtomicUsize::new(0),
            target_bytes: AtomicUsize::new(0),
            urgent_target_bytes: AtomicUsize::new(0),
        })
    }

    fn is_populated(&self) -> bool {
        self.populated_bytes.load(Relaxed) + HUGE_PAGE_BYTES > self.byte_count
    }

    /// Stays ahead of what the engine uses, but in proportion, so that an idle server stays small.
    fn set_targets(&self, used_bytes: u64, growth_bytes_per_s: u64) {
        let target_bytes = used_bytes * 5 / 2;
        let urgent_bytes = used_bytes + MIN_MARGIN_BYTES + growth_bytes_per_s * MARGIN_S;
        self.target_bytes.store(target_bytes as usize, Relaxed);
        self.urgent_target_bytes.store(urgent_bytes.min(target_bytes) as usize, Relaxed);
    }

    /// Faults in one more huge page, unless `target_bytes` are populated. Returns whether it did.
    fn populate_next_page(&self, target_bytes: &AtomicUsize) -> bool {
        let limit = target_bytes.load(Relaxed).min(self.byte_count);
        let advance = |offset: usize| Some(offset + HUGE_PAGE_BYTES).filter(|&end| end <= limit);
        let Ok(offset) = self.populated_bytes.fetch_update(Relaxed, Relaxed, advance) else {
            return false;
        };
        // SAFETY: the range is within the reserved block, which the allocator never unmaps.
        unsafe {
            touch_pages(
                ptr::with_exposed_provenance_mut(self.start_address + offset),
                HUGE_PAGE_BYTES,
            )
        };
        true
    }
}

/// Faults in a range for writing without changing its content, whoever owns it by now.
///
/// `madvise` would hold the process's memory map lock, for which any thread may wait, at idle
/// priority. It is used only where no instruction is at hand.
///
/// # Safety
///
/// The range must be mapped and writable.
unsafe fn touch_pages(start: *mut u8, byte_count: usize) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..byte_count).step_by(page_size()) {
        // SAFETY: an atomic OR of zero cannot undo or tear a concurrent write.
        unsafe {
            std::arch::asm!("lock or byte ptr [{}], 0", in(reg) start.wrapping_add(offset), options(nostack))
        };
    }
    #[cfg(not(target_arch = "x86_64"))]
    // SAFETY: this advice changes no content.
    let _ = unsafe {
        rustix::mm::madvise(start.cast(), byte_count, rustix::mm::Advice::LinuxPopulateWrite)
    };
}

/// Starts the threads that manage memory until `engine` is dropped.
pub(super) fn start_memory_manager(
    engine: Weak<StorageEngine>,
    limit_bytes: u64,
) -> io::Result<()> {
    // The kernel charges the rest to the process for sockets, page tables and files.
    let max_resident_bytes = limit_bytes - (limit_bytes / 32 + 64 * MIB).min(limit_bytes / 4);
    set_purge_delay_ms(-1);
    let heap_bytes = max_resident_bytes - (max_resident_bytes / 16 + 36 * MIB).min(limit_bytes / 4);
    let heap = Heap::reserve(heap_bytes as usize).map(Arc::new);
    let last_cpu = list_allowed_cpus()?.pop();
    for (index, heap) in heap.iter().cycle().take(POPULATING_THREAD_COUNT).enumerate() {
        let (heap, cpu) = (Arc::downgrade(heap), last_cpu.filter(|_| index == 0));
        thread::Builder::new().name("populate".into()).spawn(move || populate_heap(&heap, cpu))?;
    }
    let manage = move || manage_memory(&engine, heap.as_deref(), max_resident_bytes);
    thread::Builder::new().name("memory".into()).spawn(manage).map(drop)
}

/// Runs only on CPUs that are otherwise idle, and therefore takes no lock of the engine.
fn populate_heap(heap: &Weak<Heap>, background_cpu: Option<usize>) {
    set_idle_thread_priority();
    if let Some(cpu) = background_cpu {
        set_affinity(None, &[cpu]);
    }
    while let Some(heap) = heap.upgrade()
        && !heap.is_populated()
    {
        let target_bytes = background_cpu.map_or(&heap.urgent_target_bytes, |_| &heap.target_bytes);
        if !heap.populate_next_page(target_bytes) {
            thread::sleep(10 * INTERVAL);
        }
    }
}

fn manage_memory(engine: &Weak<StorageEngine>, heap: Option<&Heap>, max_resident_bytes: u64) {
    // What was withheld at the start of this period. The cache takes a period to shrink, so the
    // excesses that are seen within one are the same memory, and do not add up.
    let (mut withheld_bytes, mut base_bytes) = (0_u64, 0);
    let mut used_samples = VecDeque::from([0; 20]);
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
        if let Some(heap) = heap.filter(|heap| index % 5 == 0 && !heap.is_populated()) {
            let used_bytes = engine.get_used_memory_bytes();
            // Twenty samples are one second.
            let earlier_bytes = used_samples.pop_front().unwrap_or(0);
            used_samples.push_back(used_bytes);
            heap.set_targets(used_bytes, used_bytes.saturating_sub(earlier_bytes));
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
