//! Mounts with the type `fuseblk`, to which Linux 6.18 and later pass the `sync` and `syncfs` of all processes.
//!
//! Such a mount needs a block device, but never accesses it. It gets a loop device on an empty memory file,
//! which the kernel removes together with the mount.

use std::{
    fs::File,
    io, mem,
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    path::Path,
};

use nix::{
    errno::Errno,
    libc,
    mount::{MsFlags, mount},
    unistd::{getegid, geteuid},
};
use rustix::fs::{MemfdFlags, memfd_create};

const DEVICE_SIZE: u64 = 4096;
/// Another process can take a free device before this one has configured it.
const MAX_ATTEMPT_COUNT: usize = 64;
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4c82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4c0a;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// The size of `struct loop_config` and the position of its `info.lo_flags`, in 32-bit words. `fd` is first.
const CONFIG_WORD_COUNT: usize = 76;
const FLAGS_WORD_INDEX: usize = 15;

/// Mounts the connection `fuse_device`. It fails without privileges or loop devices.
pub fn mount_on_loop_device(
    fuse_device: BorrowedFd<'_>,
    path: &Path,
    subtype: &str,
) -> io::Result<()> {
    let (device_path, _device) = create_loop_device()?;
    // The last unmount waits for a reply, and no signal interrupts it. If this process were killed as the
    // last of its mount namespace, the kernel would unmount before it closes `fuse_device`, and wait
    // forever. A descriptor of the namespace delays that unmount until all descriptors are closed.
    mem::forget(File::open("/proc/self/ns/mnt")?);
    let options = format!(
        "fd={},rootmode=40000,user_id={},group_id={},default_permissions,allow_other",
        fuse_device.as_raw_fd(),
        geteuid(),
        getegid()
    );
    let flags = MsFlags::MS_NOATIME | MsFlags::MS_NODEV | MsFlags::MS_NOSUID;
    let type_name = format!("fuseblk.{subtype}");
    Ok(mount(Some(&*device_path), path, Some(&*type_name), flags, Some(&*options))?)
}

fn create_loop_device() -> io::Result<(String, File)> {
    let control = File::open("/dev/loop-control")?;
    let content = File::from(memfd_create("pagestore-volume", MemfdFlags::CLOEXEC)?);
    content.set_len(DEVICE_SIZE)?;
    let mut config = [0_u32; CONFIG_WORD_COUNT];
    (config[0], config[FLAGS_WORD_INDEX]) =
        (content.as_fd().as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
    for _ in 0..MAX_ATTEMPT_COUNT {
        // SAFETY: the request has no argument.
        let index = Errno::result(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = format!("/dev/loop{index}");
        let device = File::options().read(true).write(true).open(&path)?;
        // SAFETY: the kernel only reads a `struct loop_config`, which has the size of `config`.
        match Errno::result(unsafe {
            libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr())
        }) {
            Err(Errno::EBUSY) => {}
            result => return Ok(result.map(|_| (path, device))?),
        }
    }
    Err(Errno::EBUSY.into())
}
