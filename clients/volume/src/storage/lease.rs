//! Keeps a new instance from starting while a fenced one can still answer from its caches.
//!
//! Invariants:
//! - An instance runs only within `LEASE_DURATION` after the start of a request that has confirmed its
//!   writer epoch. That start precedes any fence, so a successor waits at most that long after its own.
//! - An instance makes its `InstanceRecord` durable after that wait, and before it starts a process.
//!   So the end of one instance implies that no earlier one runs.
//! - Only positive evidence of that end shortens the wait.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use nix::{
    libc::{O_NOFOLLOW, O_NONBLOCK},
    unistd::Pid,
};
use pagestore_client::{
    Database, DatabaseStatus, WriterEpoch,
    volume_instance::{FENCE_DELAY, find_running_instance},
};
use rustix::{
    io::{FdFlags, fcntl_setfd},
    time::{ClockId, clock_gettime},
};
use tokio::time::{Instant, sleep};

use super::TemporaryDirectory;
use crate::process_status::read_process_status;

/// The kernel answers with the names and attributes of a mount for this long, even after a crash.
pub const CACHE_TIMEOUT: Duration = Duration::from_millis(200);
/// Covers the kernel's rounding of that timeout.
const CACHE_MARGIN: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A predecessor on the same machine usually ends within this time.
const WARNING_DELAY: Duration = Duration::from_secs(1);

/// The instance that may have used the volume before this one fenced it.
pub struct Predecessor {
    /// `None` if no record is known to be the latest.
    instance_id: Option<u64>,
    fence_time: Instant,
}

impl Predecessor {
    /// `status` follows the fence of `previous_epoch`. Returns `None` if no instance can be running.
    pub async fn find_running(
        database: &Database,
        status: &DatabaseStatus,
        previous_epoch: WriterEpoch,
    ) -> Option<Self> {
        let fence_time = Instant::now();
        let instance = find_running_instance(database, status, previous_epoch).await?;
        Some(Self { instance_id: instance.instance_id, fence_time })
    }

    /// Returns once its processes have ended, or its lease has expired.
    pub async fn wait_for_end(&self, directory: &TemporaryDirectory) {
        let mut has_warned = false;
        while self.fence_time.elapsed() < FENCE_DELAY {
            if let Some(instance_id) = self.instance_id
                && let Ok(path) = get_lock_path(directory, instance_id)
                && has_instance_ended(&path).unwrap_or(false)
            {
                _ = fs::remove_file(path);
                return sleep(CACHE_TIMEOUT + CACHE_MARGIN).await;
            }
            if !has_warned && self.fence_time.elapsed() > WARNING_DELAY {
                tracing::warn!("waiting for the lease of the previous instance to expire");
                has_warned = true;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Unlike `Instant`, this clock advances while the machine is suspended.
pub fn get_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}

/// A locked file with a random name, which shows a successor on the same machine that an instance has ended.
pub struct InstanceLock {
    file: File,
    path: PathBuf,
}

impl InstanceLock {
    /// Child processes inherit the lock.
    pub fn create(directory: &TemporaryDirectory, instance_id: u64) -> io::Result<Self> {
        let path = get_lock_path(directory, instance_id)?;
        let lock = Self { file: File::create_new(&path)?, path };
        let result = lock.file.lock().and_then(|()| Ok(fcntl_setfd(&lock.file, FdFlags::empty())?));
        result.inspect_err(|_| lock.remove_file()).map(|()| lock)
    }

    /// Names the process whose end kills all processes of the command. Without it, the release of the lock
    /// proves nothing, because a process can close its descriptors.
    pub fn write_tracer_id(&self, tracer_id: Pid) -> io::Result<()> {
        self.file.write_all_at(&tracer_id.as_raw().to_le_bytes(), 0)
    }

    pub fn remove_file(&self) {
        _ = fs::remove_file(&self.path);
    }
}

fn has_instance_ended(path: &Path) -> io::Result<bool> {
    let file = File::options().read(true).custom_flags(O_NOFOLLOW | O_NONBLOCK).open(path)?;
    file.try_lock_shared()?;
    let mut tracer_id = [0; 4];
    file.read_exact_at(&mut tracer_id, 0)?;
    // An exiting process releases its locks first, then kills its tracees, and then becomes a zombie.
    match read_process_status(i32::from_le_bytes(tracer_id)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        result => result.map(|status| status.is_zombie),
    }
}

fn get_lock_path(directory: &TemporaryDirectory, instance_id: u64) -> io::Result<PathBuf> {
    Ok(directory.get_path()?.join(format!("pagestore-volume-{instance_id:016x}.lock")))
}
