//! Makes `sync` and `syncfs` durable, although most kernels do not pass them to FUSE.
//!
//! The guard intercepts the calls of the command's processes, and performs an `fsync` first. The calls of
//! other processes cannot be intercepted, so each of their changes is durable before its reply.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    num::NonZeroUsize,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use lru::LruCache;
use nix::{
    sys::stat::{major, minor},
    unistd::Pid,
};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::process_tree::{is_descendant, list_descendants};

const MAX_CACHED_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The kernel does not cycle through all thread ids within this time.
const CACHE_TIMEOUT: Duration = Duration::from_millis(250);

/// Knows whose `sync` and `syncfs` reach the volume.
pub struct SyncCoverage {
    pub has_kernel_support: AtomicBool,
    is_command_traced: bool,
    /// Whether a thread belongs to the command, and the time of that result.
    threads: Mutex<LruCache<u32, (bool, Instant), FxBuildHasher>>,
}

impl SyncCoverage {
    pub fn new(is_command_traced: bool) -> Self {
        Self {
            has_kernel_support: false.into(),
            is_command_traced,
            threads: Mutex::new(LruCache::with_hasher(MAX_CACHED_THREAD_COUNT, FxBuildHasher)),
        }
    }

    /// `thread_id` is 0 for the kernel's writeback, and for a process outside the PID namespace.
    pub fn includes_thread(&self, thread_id: u32) -> bool {
        if self.has_kernel_support.load(Ordering::Relaxed) {
            return true;
        } else if !self.is_command_traced {
            return false;
        }
        let entry = self.threads.lock().get(&thread_id).copied();
        if let Some((is_included, _)) = entry.filter(|entry| entry.1.elapsed() < CACHE_TIMEOUT) {
            return is_included;
        }
        let is_included = is_descendant(Pid::from_raw(thread_id as i32));
        self.threads.lock().put(thread_id, (is_included, Instant::now()));
        is_included
    }
}

/// Makes all changes of the command's processes durable.
pub fn sync_volume(root_directory: &File) -> io::Result<()> {
    // Only shared mappings have dirty pages in the kernel. A deleted file cannot be opened.
    let paths = list_mapped_files(root_directory.metadata()?.dev());
    paths.iter().flat_map(File::open).try_for_each(|file| file.sync_all())?;
    root_directory.sync_all()
}

/// Returns the files on `device` of which a descendant has a shared mapping.
fn list_mapped_files(device: u64) -> FxHashSet<PathBuf> {
    let expected_device = format!("{:02x}:{:02x}", major(device), minor(device));
    let mut paths = FxHashSet::default();
    for process_id in list_descendants() {
        let mappings = fs::read(format!("/proc/{process_id}/maps")).unwrap_or_default();
        for line in mappings.split(|&byte| byte == b'\n') {
            let fields: Vec<&[u8]> = line.splitn(6, |&byte| byte == b' ').collect();
            if let [_, [.., b's'], _, device, _, path] = fields[..]
                && device == expected_device.as_bytes()
            {
                paths.insert(OsStr::from_bytes(path.trim_ascii_start()).into());
            }
        }
    }
    paths
}
