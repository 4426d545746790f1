//! Keeps a new instance from starting while a fenced one can still answer from its caches.
//!
//! Invariants:
//! - An instance runs only within [`LEASE_DURATION`] after the start of a request that has confirmed its
//!   writer epoch. That start precedes any fence, so a successor waits at most that long after its own.
//! - An instance makes its [`InstanceRecord`] durable after that wait, and before it starts a process.
//!   So the end of one instance implies that no earlier one runs.
//! - Only positive evidence of that end shortens the wait.

use std::{
    env,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
    time::Duration,
};

use nix::{
    libc::{O_NOFOLLOW, O_NONBLOCK},
    unistd::Pid,
};
use pagestore_client::{Database, DatabaseStatus, Lsn, WriterEpoch};
use rustix::{
    io::{FdFlags, fcntl_setfd},
    time::{ClockId, clock_gettime},
};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    file_system::format::{INSTANCE_PAGE, InstanceRecord, decode_value},
    process_status::read_process_status,
};

/// It exceeds the duration of a failover, which therefore pauses no process.
pub const LEASE_DURATION: Duration = Duration::from_secs(10);
/// Covers the time that the predecessor needs to pause its processes, and differences of clock rates.
const LEASE_MARGIN: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A predecessor on the same machine usually ends within this time.
const WARNING_DELAY: Duration = Duration::from_secs(1);
/// Hiding a later instance's record from the last two LSNs takes three epochs: that of the instance,
/// that of a rewind, and that of another commit.
const MAX_EPOCH_GAP: u64 = 2;
/// The commit of `create_volume`.
const CREATION_LSN: Lsn = Lsn(1);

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
        let (fence_time, lsn) = (Instant::now(), status.durable_lsn);
        if lsn == status.branch_point.map_or(CREATION_LSN, |point| point.lsn) {
            return None;
        }
        let read_record = async |lsn| {
            let page = database.read_page(INSTANCE_PAGE, lsn).await;
            page.map(|page| decode_value::<InstanceRecord>(&page))
        };
        // A rewind is one commit, which restores an older record.
        let records = tokio::try_join!(read_record(Lsn(lsn.0 - 1)), read_record(lsn));
        let record = (records.into_iter().flat_map(<[_; 2]>::from))
            .filter(|record| record.database_hash == hash_database_id(database))
            .max_by_key(|record| record.writer_epoch)
            .filter(|record| previous_epoch.0.wrapping_sub(record.writer_epoch) <= MAX_EPOCH_GAP);
        let instance_id = record.map(|record| record.instance_id);
        (instance_id != Some(InstanceRecord::ENDED)).then_some(Self { instance_id, fence_time })
    }

    /// Returns once its processes have ended, or its lease has expired.
    pub async fn wait_for_end(&self) {
        let mut has_warned = false;
        while self.fence_time.elapsed() < LEASE_DURATION + LEASE_MARGIN {
            if let Some(instance_id) = self.instance_id
                && has_instance_ended(instance_id).unwrap_or(false)
            {
                return remove_instance_lock(instance_id);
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

pub fn create_instance_record(database: &Database, epoch: WriterEpoch) -> InstanceRecord {
    InstanceRecord {
        database_hash: hash_database_id(database),
        writer_epoch: epoch.0,
        instance_id: rand::random_range(1..=u64::MAX),
    }
}

/// A locked file with a random name, which shows a successor on the same machine that an instance has ended.
pub struct InstanceLock(File);

impl InstanceLock {
    /// Child processes inherit the lock.
    pub fn create(instance_id: u64) -> io::Result<Self> {
        let file = File::create_new(get_lock_path(instance_id))?;
        let result = file.lock().and_then(|()| Ok(fcntl_setfd(&file, FdFlags::empty())?));
        result.map(|()| Self(file)).inspect_err(|_| remove_instance_lock(instance_id))
    }

    /// Names the process whose end kills all processes of the command. Without it, the release of the lock
    /// proves nothing, because a process can close its descriptors.
    pub fn write_tracer_id(&self, tracer_id: Pid) -> io::Result<()> {
        self.0.write_all_at(&tracer_id.as_raw().to_le_bytes(), 0)
    }
}

pub fn remove_instance_lock(instance_id: u64) {
    _ = fs::remove_file(get_lock_path(instance_id));
}

fn has_instance_ended(instance_id: u64) -> io::Result<bool> {
    let path = get_lock_path(instance_id);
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

fn get_lock_path(instance_id: u64) -> PathBuf {
    env::temp_dir().join(format!("pagestore-volume-{instance_id:016x}.lock"))
}

fn hash_database_id(database: &Database) -> u64 {
    xxh3_64(database.get_id().to_string().as_bytes())
}
