//! Checks the FUSE device and the mount point, mounts and unmounts.

use std::{
    env,
    ffi::OsString,
    fs::{self, File, Permissions},
    io,
    mem::ManuallyDrop,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::fs::{MetadataExt, PermissionsExt},
    },
    path::{self, Path, PathBuf},
    process::Command,
};

use fuser::{BackgroundSession, Config, MountOption, Notifier, Session, SessionACL};
use nix::{
    errno::Errno,
    mount::{MntFlags, MsFlags, mount, umount2},
    sched::{CloneFlags, unshare},
    sys::statfs::{FUSE_SUPER_MAGIC, statfs},
    unistd::{Pid, geteuid},
};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, makedev, open, statx},
};

use super::{block_device::mount_on_loop_device, fuse::FuseAdapter};
use crate::{Result, VolumeError};

const DEVICE_PATH: &str = "/dev/fuse";
pub const SUBTYPE_PREFIX: &str = "pagestore";
const WRITE_PERMISSIONS: u32 = 0o222;
const OWNER_WRITE_PERMISSION: u32 = 0o200;

/// The mount table thus shows which mounts belong to a volume and its copies, even if they do not answer. The
/// source of a mount cannot have the id, because that of the type `fuseblk` is a device.
pub fn format_subtype(family_id: u32) -> String {
    format!("{SUBTYPE_PREFIX}-{family_id:08x}")
}

/// An empty directory.
pub struct MountPoint {
    /// It is canonical.
    pub path: PathBuf,
    /// Where the command starts, if the inherited directory would be the one that the mount covers.
    pub working_directory: Option<PathBuf>,
}

impl MountPoint {
    pub fn prepare(path: &Path) -> Result<Self> {
        open_device()?;
        let prepare_path = || {
            // These are unknown once a stale mount that contains them has been removed.
            let (path, working_directory) = (path::absolute(path)?, env::current_dir().ok());
            prepare_directory(&path)?;
            let path = path.canonicalize()?;
            let is_covered = identify_file(Path::new(".")).ok() == Some(identify_file(&path)?);
            let working_directory = (working_directory.filter(|it| it.starts_with(&path)))
                .or(is_covered.then(|| path.clone()));
            io::Result::Ok(Self { path, working_directory })
        };
        prepare_path()
            .map_err(VolumeError::wrap_io(format!("use the mount point {}", path.display())))
    }
}

/// The directory below a mount, to which the command's paths lead after a lazy unmount. It has no write
/// permission until this is dropped.
struct CoveredDirectory {
    directory: File,
    original_permissions: Permissions,
}

impl CoveredDirectory {
    /// It fails for another user's directory, and on a read-only file system.
    fn deny_writes(directory: File) -> io::Result<Self> {
        let original_permissions = directory.metadata()?.permissions();
        let mode = original_permissions.mode() & !WRITE_PERMISSIONS;
        directory.set_permissions(Permissions::from_mode(mode))?;
        Ok(Self { directory, original_permissions })
    }
}

impl Drop for CoveredDirectory {
    fn drop(&mut self) {
        _ = self.directory.set_permissions(self.original_permissions.clone());
    }
}

/// It unmounts when it is dropped.
pub struct Mount {
    path: PathBuf,
    device_id: u64,
    connection: OwnedFd,
    _covered_directory: Option<CoveredDirectory>,
    /// Its destructor would unmount whatever is at the path.
    session: ManuallyDrop<BackgroundSession>,
}

impl Mount {
    /// If `needs_syncs`, it prefers a type of mount that receives `sync` and `syncfs`.
    pub fn create(
        adapter: FuseAdapter,
        path: &Path,
        family_id: u32,
        needs_syncs: bool,
    ) -> Result<Self> {
        let (mut config, subtype) = (Config::default(), format_subtype(family_id));
        config.mount_options = vec![
            MountOption::FSName("pagestore".to_owned()),
            MountOption::Subtype(subtype.clone()),
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
            MountOption::NoDev,
            MountOption::NoSuid,
        ];
        config.acl = if geteuid().is_root() { SessionACL::All } else { SessionACL::Owner };
        // Transactions run under one lock, and the kernel would send each request to the coldest thread.
        config.n_threads = Some(1);
        let (device, directory) = (open_device()?, File::open(path));
        let session = if needs_syncs
            && geteuid().is_root()
            && mount_on_loop_device(device.as_fd(), path, &subtype).is_ok()
        {
            Session::from_fd(adapter, device.into(), config.acl, config)
        } else {
            Session::new(adapter, path, &config)
        };
        let action = format!("mount {} (this needs CAP_SYS_ADMIN or fusermount3)", path.display());
        let describe_mount = |session: Session<FuseAdapter>| {
            Ok(Self {
                path: path.to_owned(),
                device_id: identify_file(path)?.0,
                connection: session.as_fd().try_clone_to_owned()?,
                _covered_directory: directory.and_then(CoveredDirectory::deny_writes).ok(),
                session: ManuallyDrop::new(session.spawn()?),
            })
        };
        session.and_then(describe_mount).map_err(VolumeError::wrap_io(action))
    }

    pub fn get_notifier(&self) -> Notifier {
        self.session.notifier()
    }

    /// Fails if the path leads elsewhere: after an unmount, another mount, or a rename of a parent.
    pub fn check_path(&self) -> Result<()> {
        match identify_file(&self.path) {
            Ok((device_id, _)) if device_id == self.device_id => Ok(()),
            Ok(_) | Err(rustix::io::Errno::NOENT | rustix::io::Errno::NOTDIR) => {
                Err(VolumeError::Unmounted(self.path.clone()))
            }
            // The command's accesses fail too.
            Err(_) => Ok(()),
        }
    }

    /// Fails if the path leads elsewhere in the mount namespace of `guard_id`, which [`pin_mount`] can create.
    pub fn check_guard_path(&self, guard_id: Pid) -> Result<()> {
        let mut path = OsString::from(format!("/proc/{guard_id}/root"));
        path.push(&self.path);
        match identify_file(path.as_ref()) {
            Ok((device_id, _)) if device_id != self.device_id => {
                Err(VolumeError::Unmounted(self.path.clone()))
            }
            // After an error, the guard has ended.
            _ => Ok(()),
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        // Once the connection has ended, another mount can have the device id.
        let mut connection = [PollFd::new(&self.connection, PollFlags::empty())];
        if identify_file(&self.path).is_ok_and(|it| it.0 == self.device_id)
            && poll(&mut connection, Some(&Timespec::default())) == Ok(0)
        {
            _ = detach_mount(&self.path);
        }
    }
}

/// Moves this process into a mount namespace in which no unmount from outside uncovers the directory `path`.
/// Root needs that, because it can write to a [`CoveredDirectory`]. `root_directory` is that of the mount.
pub fn pin_mount(path: &Path, root_directory: &File) -> io::Result<()> {
    unshare(CloneFlags::CLONE_NEWNS)?;
    // All other mounts keep their propagation. An unmount propagates only to the lower of these two.
    let no_text = None::<&str>;
    mount(no_text, path, no_text, MsFlags::MS_PRIVATE, no_text)?;
    mount(Some(path), path, no_text, MsFlags::MS_BIND, no_text)?;
    if identify_file(path)?.0 != root_directory.metadata()?.dev() {
        return Err(io::Error::other("the volume is not mounted at its mount point"));
    }
    Ok(())
}

fn open_device() -> Result<File> {
    File::options().read(true).write(true).open(DEVICE_PATH).map_err(VolumeError::wrap_io(format!(
        "open {DEVICE_PATH} (a container needs `--device {DEVICE_PATH}`)"
    )))
}

fn prepare_directory(path: &Path) -> io::Result<()> {
    match statfs(path) {
        Err(Errno::ENOENT) => fs::create_dir_all(path)?,
        // A killed instance has left its mount behind.
        Err(Errno::ENOTCONN | Errno::ECONNABORTED) => detach_mount(&resolve_path(path)?)?,
        Err(errno) => return Err(errno.into()),
        // This mount would hide the other one from its command.
        Ok(status) if status.filesystem_type() == FUSE_SUPER_MAGIC && is_mount_point(path)? => {
            return Err(io::Error::other("another FUSE file system is mounted there"));
        }
        Ok(_) => {}
    }
    if fs::read_dir(path)?.next().is_some() {
        return Err(Errno::ENOTEMPTY.into());
    }
    let metadata = fs::metadata(path)?;
    if !geteuid().is_root() && metadata.uid() != geteuid().as_raw() {
        let message =
            "it belongs to another user, so it cannot be protected from writes after an unmount";
        return Err(io::Error::other(message));
    }
    // A killed instance has left it without write permission, which `fusermount3` requires.
    let mode = metadata.mode();
    if mode & WRITE_PERMISSIONS == 0 && !geteuid().is_root() {
        _ = fs::set_permissions(path, Permissions::from_mode(mode | OWNER_WRITE_PERMISSION));
    }
    Ok(())
}

/// Returns the device id and the inode number. For the root of a FUSE mount, this sends no request.
pub fn identify_file(path: &Path) -> rustix::io::Result<(u64, u64)> {
    let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
}

fn is_mount_point(path: &Path) -> io::Result<bool> {
    let path = path.canonicalize()?;
    Ok(identify_file(&path)?.0 != identify_file(path.parent().unwrap_or(&path))?.0)
}

/// Unlike `canonicalize`, this sends no request to a mount at `path`.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    let descriptor = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    fs::read_link(format!("/proc/self/fd/{}", descriptor.as_raw_fd()))
}

/// `path` is canonical.
fn detach_mount(path: &Path) -> io::Result<()> {
    // `MNT_FORCE` ends the connection first. Otherwise the call would wait for a reply of this process.
    match umount2(path, MntFlags::MNT_DETACH | MntFlags::MNT_FORCE) {
        Err(Errno::EPERM) if umount2(path, MntFlags::MNT_DETACH).is_ok() => Ok(()),
        Err(Errno::EPERM) => {
            // The usual search would end at the error of a directory on this volume.
            let run_program = |directory: PathBuf| {
                let mut command = Command::new(directory.join("fusermount3"));
                command.args(["-u", "-z", "--"]).arg(path).status().ok()
            };
            let directories = env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
            match env::split_paths(&directories).find_map(run_program) {
                Some(status) if status.success() => Ok(()),
                _ => Err(io::Error::other("fusermount3 cannot remove the stale mount")),
            }
        }
        result => Ok(result?),
    }
}
