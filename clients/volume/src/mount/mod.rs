//! Mounts a volume for the lifetime of a command.
//!
//! This process never accesses its own mount: if it were killed during such a system call, the call
//! would wait forever for its reply.

mod allocation;
mod attributes;
mod block_device;
mod callers;
mod confinement;
mod control_file;
mod data_directories;
mod descriptor_tables;
mod fuse;
mod guard;
mod inherited_links;
mod inherited_settings;
mod instance;
mod kernel_cache;
mod mapping_calls;
mod mount_point;
mod open_files;
mod process_tree;
mod replayed_links;
mod seccomp;
mod settings_file;
mod signals;
mod supervisor;
mod sync_calls;
mod timelines;
mod tracer;
mod untraced;
mod watchdog;
mod writable_files;
mod writeback;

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
use self::{
    callers::Callers,
    confinement::WritablePaths,
    fuse::FuseAdapter,
    inherited_links::OwnMount,
    instance::Instance,
    mount_point::{Mount, MountPoint},
    signals::Signals,
};
use crate::{
    Result, VolumeError, VolumeOptions,
    file_system::format::{InstanceRecord, ROOT_INODE},
    storage::{Backend, InstanceLock, TemporaryDirectory, Volume, VolumeIdentity},
};

/// Holds the pages of many concurrent requests.
const MIN_CACHE_SIZE: u64 = 16 << 20;

#[derive(Debug)]
pub struct RunOptions {
    pub volume: VolumeOptions,
    pub mount_point: PathBuf,
    /// The name or id of the user who owns the root directory.
    pub user: Option<String>,
    /// The files and directories outside the mount that the command of a copy may change.
    pub writable_paths: Vec<PathBuf>,
    /// A program that passes the user's command to [`run_guard`].
    pub guard: Command,
    /// Whether the guard traces the command. Otherwise a debugger can, but each change waits until it is
    /// durable, and a new process can survive a simultaneous kill of the supervisor and the guard.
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
    process_tree::check_signal_permission()?;
    if options.is_traced {
        tracer::check_tracing_support()?;
        options.guard.env(guard::TRACE_VARIABLE, "1");
    }
    let mount_point = MountPoint::prepare(&options.mount_point)?;
    options.guard.env(guard::MOUNT_POINT_VARIABLE, &mount_point.path);
    options.guard.envs(mount_point.working_directory.map(|it| (guard::DIRECTORY_VARIABLE, it)));
    let temporary_directory = TemporaryDirectory::select(&mount_point.path);
    let writable_paths = WritablePaths::resolve(&options.writable_paths)?;
    signals::preserve_ignored_hangup(&mut options.guard);
    let mut signals = Signals::install_handlers()?;
    let read_identity = VolumeIdentity::read(database, options.volume.version);
    let VolumeIdentity { family_id, is_copy } =
        signals.run_until_terminated("open the volume", read_identity).await?;
    if is_copy {
        writable_paths.check_support()?;
    }
    let instance_slot = Arc::default();
    let adapter = FuseAdapter::new(Arc::clone(&instance_slot));
    let needs_syncs = options.volume.version.is_none();
    let mount = Mount::create(adapter, &mount_point.path, family_id, needs_syncs)?;
    let own_mount = OwnMount { path: &mount_point.path, family_id };
    let opening =
        open_volume(database, options.volume, &own_mount, &temporary_directory, user.as_ref());
    let OpenVolume { volume, record, instance_lock, is_copy } =
        signals.run_until_terminated("open the volume", opening).await?;
    let _command_directory = is_copy
        .then(|| {
            writable_paths.configure_guard(
                &mut options.guard,
                &mount_point.path,
                &temporary_directory,
                user.as_ref(),
            )
        })
        .transpose()
        .map_err(VolumeError::wrap_io("create a directory in TMPDIR"))?;
    let callers = Callers::new(family_id, options.is_traced);
    let instance = Arc::new(Instance::new(volume, callers, mount.get_notifier()));
    instance_slot.get_or_init(|| instance.clone());

    let report_guard_id = |guard_id| {
        if let Some(instance_lock) = instance_lock.as_ref().filter(|_| options.is_traced) {
            _ = instance_lock.write_tracer_id(guard_id);
        }
    };
    let result = supervisor::supervise_command(
        &instance,
        &mount,
        &mut signals,
        options.guard,
        report_guard_id,
    )
    .await;
    let mapping_result = close_mount(&instance, mount, &mut signals).await;
    let sync_result = close_volume(&instance.volume, record, instance_lock, &mut signals).await;
    sync_result.and(mapping_result).and(result)
}

struct OpenVolume {
    volume: Arc<Volume>,
    /// `None` for a past version.
    record: Option<InstanceRecord>,
    instance_lock: Option<InstanceLock>,
    is_copy: bool,
}

/// Returns once the command may start.
async fn open_volume(
    database: &Database,
    options: VolumeOptions,
    mount: &OwnMount<'_>,
    temporary_directory: &TemporaryDirectory,
    user: Option<&User>,
) -> Result<OpenVolume> {
    let backend = Backend::open(database, options, temporary_directory).await?;
    let volume = Volume::start(backend, options.cache_size_bytes).await?;
    let family_id = volume.execute(|it| Ok(it.get_family_id())).await;
    if volume.describe_result("read the superblock", family_id)? != mount.family_id {
        return Err(VolumeError::NotVolume("it was replaced during the start".to_owned()));
    }
    let record = volume.backend.create_instance_record();
    let result = data_directories::prepare_directories(&volume, mount).await;
    let is_copy = volume.describe_result("prepare the data directories", result)?;
    change_root_owner(&volume, user).await?;
    // Without the lock, a successor waits for the lease to expire.
    let instance_lock =
        record.and_then(|it| InstanceLock::create(temporary_directory, it.instance_id).ok());
    if let Some(predecessor) = &volume.backend.predecessor {
        predecessor.wait_for_end(temporary_directory).await;
    }
    store_record(&volume, record).await?;
    Ok(OpenVolume { volume, record, instance_lock, is_copy })
}

/// Records that the instance of `record` has ended.
async fn close_volume(
    volume: &Volume,
    record: Option<InstanceRecord>,
    instance_lock: Option<InstanceLock>,
    signals: &mut Signals,
) -> Result<()> {
    let final_record = record.map(|it| InstanceRecord { instance_id: InstanceRecord::ENDED, ..it });
    let result = signals.run_last_sync(store_record(volume, final_record)).await;
    if let (Ok(()), Some(instance_lock)) = (&result, instance_lock) {
        instance_lock.remove_file();
    }
    volume.backend.release_hold().await;
    result
}

/// Unmounts, so that no process gets another answer, even if it has an open file. Fails if changes of a
/// mapping are lost.
async fn close_mount(instance: &Instance, mount: Mount, signals: &mut Signals) -> Result<()> {
    let volume = &instance.volume;
    let finish_requests = async {
        instance.close_mount().await;
        let result = volume.store_deferred_pages().await;
        volume.sync_changes().await.map(|()| result)
    };
    let result = signals.run_last_sync(finish_requests).await;
    let result = result.inspect_err(|error| volume.record_failure(error.clone()));
    block_in_place(|| {
        instance.invalidate_kernel_cache();
        drop(mount);
    });
    volume.describe_result("store the changes of a mapped file", result?)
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

async fn change_root_owner(volume: &Volume, user: Option<&User>) -> Result<()> {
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
