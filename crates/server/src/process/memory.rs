//! Keeps the process within its memory limit, and page faults off the threads that serve requests.
//!
//! The first touch of a huge page takes up to milliseconds in a virtual machine, and the kernel may
//! not preempt it. A server therefore keeps the memory that it frees, and background threads
//! touch more before it is needed. The engine's budgets count allocated bytes only, so another
//! thread watches the resident size and takes any excess out of the cache.
//!
//! The executable must use jemalloc with [`ALLOCATOR_OPTIONS`]. See `journal/heap.md`.

use std::{
    ffi::CStr,
    fs, io, ptr,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use pagestore_platform::set_idle_thread_priority;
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

/// The range from whose start the allocator takes new memory.
struct Heap {
    start_address: usize,
    byte_count: usize,
    populated_bytes: AtomicUsize,
    /// How much should be populated.
    target_bytes: AtomicUsize,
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
        })
    }

    fn is_populated(&self) -> bool {
        self.populated_bytes.load(Relaxed) + HUGE_PAGE_BYTES > self.byte_count
    }

    /// Faults in one more huge page, unless `target_bytes` are populated. Returns whether it did.
    fn populate_next_page(&self) -> bool {
        let limit = self.target_bytes.load(Relaxed).min(self.byte_count);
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
    for heap in std::iter::repeat_n(heap.as_ref(), POPULATING_THREAD_COUNT).flatten() {
        let heap = Arc::downgrade(heap);
        thread::Builder::new().name("populate".into()).spawn(move || populate_heap(&heap))?;
    }
    let manage = move || manage_memory(&engine, heap.as_deref(), max_resident_bytes);
    thread::Builder::new().name("memory".into()).spawn(manage).map(drop)
}

/// Runs only on CPUs that are otherwise idle, and therefore takes no lock of the engine.
fn populate_heap(heap: &Weak<Heap>) {
    set_idle_thread_priority();
    while let Some(heap) = heap.upgrade()
        && !heap.is_populated()
    {
        if !heap.populate_next_page() {
            thread::sleep(10 * INTERVAL);
        }
    }
}

fn manage_memory(engine: &Weak<StorageEngine>, heap: Option<&Heap>, max_resident_bytes: u64) {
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
        if let Some(heap) = heap.filter(|heap| index % 5 == 0 && !heap.is_populated()) {
            // Well ahead of what the engine uses, but in proportion, so that an idle server stays small.
            heap.target_bytes.store((engine.get_used_memory_bytes() * 5 / 2) as usize, Relaxed);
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
