//! Mounts a volume for the lifetime of a command.
//!
//! This process never accesses its own mount: if it were killed during such a system call, the call
//! would wait forever for its reply.

mod attributes;
mod fuse;
mod guard;
mod lock_files;
mod mount_point;
mod process_tree;
mod seccomp;
mod signals;
mod supervisor;
mod sync_calls;
mod tracer;
mod watchdog;

use std::{
    panic,
    path::PathBuf,
    process::{self, Command},
    sync::Arc,
};

use nix::unistd::{User, getegid, geteuid};
use pagestore_client::Database;
use tokio::task::block_in_place;

pub use self::guard::run_guard;
use self::{fuse::FuseAdapter, signals::Signals};
use crate::{
    Result, VolumeError, VolumeOptions,
    file_system::format::{InstanceRecord, ROOT_INODE},
    storage::{Backend, InstanceLock, Volume, remove_instance_lock},
};

/// Holds the pages of many concurrent requests.
const MIN_CACHE_SIZE: u64 = 16 << 20;

#[derive(Debug)]
pub struct RunOptions {
    pub volume: VolumeOptions,
    pub mount_point: PathBuf,
    /// The name or id of the user who owns the root directory.
    pub user: Option<String>,
    /// A program that passes the user's command to [`run_guard`].
    pub guard: Command,
    /// Whether the guard traces the command. Otherwise a debugger can, but each change waits until it is
    /// durable, and processes survive a simultaneous kill of the supervisor and the guard.
    pub is_traced: bool,
}

/// Mounts the volume, runs the command, makes its changes durable and unmounts. Returns the command's
/// exit code, or 128 plus the number of the signal that ended it.
///
/// It takes over the panics, signals and children of the process. Call it on the main thread of a
/// multi-threaded runtime, because the command is killed when the calling thread ends.
pub async fn run_command(database: &Database, mut options: RunOptions) -> Result<u8> {
    let cache_size_bytes = options.volume.cache_size_bytes;
    if cache_size_bytes < MIN_CACHE_SIZE {
        return Err(VolumeError::InvalidArgument(format!(
            "the cache size is {cache_size_bytes} bytes; the minimum is {} MiB",
            MIN_CACHE_SIZE >> 20
        )));
    }
    abort_on_panic();
    let user = options.user.as_deref().map(process_tree::find_user).transpose()?;
    // These checks and the mount come first, so that a node which cannot run the command fences nobody.
    if options.is_traced {
        tracer::check_tracing_support()?;
        options.guard.env(guard::MOUNT_POINT_VARIABLE, &options.mount_point);
    }
    let volume_slot = Arc::default();
    let adapter = FuseAdapter::new(Arc::clone(&volume_slot), options.is_traced);
    let session = mount_point::mount_file_system(adapter, &options.mount_point)?;
    let mut signals = Signals::install_handlers()?;
    let open_volume = async {
        let backend = Backend::open(database, options.volume).await?;
        let volume = Volume::start(backend, cache_size_bytes).await?;
        prepare_volume(&volume, user.as_ref()).await?;
        let record = volume.backend.create_instance_record();
        // Without the lock, a successor waits for the lease to expire.
        let instance_lock = record.and_then(|it| InstanceLock::create(it.instance_id).ok());
        if let Some(predecessor) = &volume.backend.predecessor {
            predecessor.wait_for_end().await;
        }
        store_record(&volume, record).await.map(|()| (volume, record, instance_lock))
    };
    let (volume, record, instance_lock) =
        signals.run_until_terminated("open the volume", open_volume).await?;
    volume_slot.get_or_init(|| volume.clone());
    let session = session.spawn().map_err(VolumeError::wrap_io("start the FUSE thread"))?;

    let report_guard_id = |guard_id| {
        if let Some(instance_lock) = instance_lock.as_ref().filter(|_| options.is_traced) {
            _ = instance_lock.write_tracer_id(guard_id);
        }
    };
    let result =
        supervisor::supervise_command(&volume, &mut signals, options.guard, report_guard_id).await;
    // The kernel writes the dirty pages of memory mappings during the unmount at the latest.
    block_in_place(|| drop(session));
    let final_record = record.map(|it| InstanceRecord { instance_id: InstanceRecord::ENDED, ..it });
    let sync_result = signals
        .run_until_terminated("sync the last changes", store_record(&volume, final_record))
        .await;
    if let (Ok(()), Some(record)) = (&sync_result, record) {
        remove_instance_lock(record.instance_id);
    }
    volume.backend.release_hold().await;
    sync_result.and(result)
}

/// Makes `record` and all earlier changes durable.
async fn store_record(volume: &Volume, record: Option<InstanceRecord>) -> Result<()> {
    if let Some(record) = record {
        let result = volume.execute(|it| it.write_instance_record(record)).await;
        volume.describe_result("write the instance record", result)?;
    }
    volume.sync_changes().await
}

/// A panic could leave a transaction half applied, which no commit may then include.
fn abort_on_panic() {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        process::abort();
    }));
}

async fn prepare_volume(volume: &Volume, user: Option<&User>) -> Result<()> {
    volume.describe_result("remove lock files", lock_files::remove_lock_files(volume).await)?;
    let (user_id, group_id) = match user {
        Some(user) => (user.uid.as_raw(), user.gid.as_raw()),
        None if geteuid().is_root() => return Ok(()),
        None => (geteuid().as_raw(), getegid().as_raw()),
    };
    let change_owner = volume.execute(|transaction| {
        if transaction.read_inode(ROOT_INODE)?.user_id != user_id {
            transaction
                .update_inode(ROOT_INODE, |it| (it.user_id, it.group_id) = (user_id, group_id))?;
        }
        Ok(())
    });
    volume.describe_result("change the owner of the root directory", change_owner.await)
}
