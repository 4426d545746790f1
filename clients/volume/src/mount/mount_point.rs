//! Checks the FUSE device and the mount point, and mounts.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    process::Command,
};

use fuser::{Config, MountOption, Session, SessionACL};
use nix::{
    errno::Errno,
    mount::{MntFlags, umount2},
    sys::statfs::{FUSE_SUPER_MAGIC, statfs},
    unistd::geteuid,
};

use super::fuse::FuseAdapter;
use crate::{Result, VolumeError};

const DEVICE_PATH: &str = "/dev/fuse";

/// The session answers no request until it is started, and unmounts when it is dropped.
pub fn mount_file_system(adapter: FuseAdapter, path: &Path) -> Result<Session<FuseAdapter>> {
    File::options().read(true).write(true).open(DEVICE_PATH).map_err(VolumeError::wrap_io(
        format!("open {DEVICE_PATH} (a container needs `--device {DEVICE_PATH}`)"),
    ))?;
    prepare_directory(path)
        .map_err(VolumeError::wrap_io(format!("use the mount point {}", path.display())))?;

    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName("pagestore".to_owned()),
        MountOption::Subtype("pagestore".to_owned()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        MountOption::NoDev,
        MountOption::NoSuid,
    ];
    config.acl = if geteuid().is_root() { SessionACL::All } else { SessionACL::Owner };
    // Transactions run under one lock, and the kernel would send each request to the coldest thread.
    config.n_threads = Some(1);
    Session::new(adapter, path, &config).map_err(VolumeError::wrap_io(format!(
        "mount {} (this needs CAP_SYS_ADMIN or fusermount3)",
        path.display()
    )))
}

fn prepare_directory(path: &Path) -> io::Result<()> {
    match statfs(path) {
        Err(Errno::ENOENT) => fs::create_dir_all(path)?,
        // A killed instance has left its mount behind.
        Err(Errno::ENOTCONN | Errno::ECONNABORTED) => detach_mount(path)?,
        Err(errno) => return Err(errno.into()),
        // The other instance would unmount this one, since an unmount removes the topmost mount.
        Ok(status) if status.filesystem_type() == FUSE_SUPER_MAGIC && is_mount_point(path)? => {
            return Err(io::Error::other("another FUSE file system is mounted there"));
        }
        Ok(_) => {}
    }
    match fs::read_dir(path)?.next() {
        Some(_) => Err(Errno::ENOTEMPTY.into()),
        None => Ok(()),
    }
}

fn is_mount_point(path: &Path) -> io::Result<bool> {
    Ok(fs::metadata(path)?.dev() != fs::metadata(path.join(".."))?.dev())
}

fn detach_mount(path: &Path) -> io::Result<()> {
    match umount2(path, MntFlags::MNT_DETACH) {
        // If this fails too, the next access to `path` reports the stale mount.
        Err(Errno::EPERM) => {
            Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path).status().map(drop)
        }
        result => Ok(result?),
    }
}
