//! Finds out which files of the volume a traced system call can make writable through a mapping.
//!
//! FUSE does not report mappings. Without this, each sync would have to write back every open file.
//!
//! Invariant: whatever cannot be determined counts as [`MappedFiles::All`].

use std::{
    fs,
    mem::{self, offset_of},
    os::unix::fs::MetadataExt,
    thread,
};

use nix::{
    libc,
    sys::ptrace,
    unistd::{Gid, Pid, Uid, setfsgid, setfsuid},
};

use super::{mount_point::identify_file, seccomp::MappingCall};
use crate::file_system::format::InodeNumber;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MappedFiles {
    None,
    One(InodeNumber),
    All,
}

/// `thread_id` has stopped at the start of `call`. `device_id` is that of the volume.
pub fn find_mapped_files(thread_id: Pid, call: MappingCall, device_id: u64) -> MappedFiles {
    let inspect_call = || {
        let arguments = read_arguments(thread_id)?;
        let message_count = match call {
            MappingCall::MapFile => {
                let (file_device_id, number) = identify_descriptor(thread_id, arguments[4] as i32)?;
                let is_on_volume = file_device_id == device_id;
                return Some(if is_on_volume {
                    MappedFiles::One(number as InodeNumber)
                } else {
                    MappedFiles::None
                });
            }
            MappingCall::SendMessage => 1,
            MappingCall::SendMessages => (arguments[2] as u32).min(libc::UIO_MAXIOV as u32),
            MappingCall::Unknown => return None,
        };
        // Control data can pass a descriptor to a process that is not traced.
        let has_no_control_data = (0..message_count as usize).all(|index| {
            let offset =
                index * size_of::<libc::mmsghdr>() + offset_of!(libc::msghdr, msg_controllen);
            ptrace::read(thread_id, arguments[1].wrapping_add(offset as u64) as _) == Ok(0)
        });
        has_no_control_data.then_some(MappedFiles::None)
    };
    inspect_call().unwrap_or(MappedFiles::All)
}

/// It fails before Linux 5.3.
fn read_arguments(thread_id: Pid) -> Option<[u64; 6]> {
    const PTRACE_GET_SYSCALL_INFO: i64 = 0x420e;
    /// In `struct ptrace_syscall_info`, a header of three words and the call's number precede them.
    const FIRST_ARGUMENT_INDEX: usize = 4;
    let mut words = [0_u64; FIRST_ARGUMENT_INDEX + 6];
    let (thread_id, size) = (i64::from(thread_id.as_raw()), mem::size_of_val(&words));
    // SAFETY: the kernel writes at most `size` bytes.
    let result = unsafe {
        libc::syscall(
            libc::SYS_ptrace,
            PTRACE_GET_SYSCALL_INFO,
            thread_id,
            size,
            words.as_mut_ptr(),
        )
    };
    words.last_chunk().copied().filter(|_| result >= size as i64)
}

/// Returns the device id and the inode number.
fn identify_descriptor(thread_id: Pid, descriptor: i32) -> Option<(u64, u64)> {
    let path = format!("/proc/{thread_id}/fd/{descriptor}");
    // Without `CAP_SYS_PTRACE`, as in a container, only the owner of a process can follow its descriptors.
    let identify_as_owner = || {
        let owner = fs::metadata(format!("/proc/{thread_id}")).ok()?;
        setfsgid(Gid::from_raw(owner.gid()));
        setfsuid(Uid::from_raw(owner.uid()));
        identify_file(path.as_ref()).ok()
    };
    // That change would clear this thread's signal for the supervisor's end, so another thread makes it.
    identify_file(path.as_ref()).ok().or_else(|| {
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, identify_as_owner).ok()?.join().ok()?
        })
    })
}
