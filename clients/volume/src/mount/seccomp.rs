//! A seccomp filter that suspends `sync` and `syncfs` until a listener resumes them.
//!
//! Invariant of the `unsafe` blocks: each pointer refers to a live value of the type that the kernel expects.

use std::{
    io, mem,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use nix::{
    errno::Errno,
    libc::{self, BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter},
    sys::prctl,
};

/// The `AUDIT_ARCH` values of x86-64, i386, AArch64 and Arm, with their numbers of `sync` and `syncfs`.
const SYNC_CALLS: [(u32, [u32; 2]); 4] = [
    (0xc000_003e, [162, 306]),
    (0x4000_0003, [36, 344]),
    (0xc000_00b7, [81, 267]),
    (0x4000_0028, [36, 373]),
];

fn build_program() -> Vec<sock_filter> {
    let encode = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load_field = |offset: usize| encode(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let rules = SYNC_CALLS.into_iter().flat_map(|(architecture, [sync, syncfs])| {
        [
            load_field(mem::offset_of!(seccomp_data, arch)),
            encode(BPF_JMP | BPF_JEQ, architecture, 0, 4),
            load_field(mem::offset_of!(seccomp_data, nr)),
            encode(BPF_JMP | BPF_JEQ, sync, 1, 0),
            encode(BPF_JMP | BPF_JEQ, syncfs, 0, 1),
            encode(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
        ]
    });
    rules.chain([encode(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0)]).collect()
}

/// Applies the filter to the calling thread and its future children, and returns the listener.
pub fn install_filter() -> io::Result<OwnedFd> {
    if !cfg!(any(target_arch = "x86_64", target_arch = "aarch64")) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let mut instructions = build_program();
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // `TSYNC_ESRCH` has no effect here, but excludes the kernels that cannot resume a call.
    let required_flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW
        | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
    let mut flags = required_flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    loop {
        let operation = libc::SECCOMP_SET_MODE_FILTER;
        // SAFETY: `program` and `instructions` outlive the call.
        match Errno::result(unsafe { libc::syscall(libc::SYS_seccomp, operation, flags, &program) })
        {
            // SAFETY: the result is a new descriptor.
            Ok(listener) => return Ok(unsafe { OwnedFd::from_raw_fd(listener as i32) }),
            Err(Errno::EINVAL) if flags != required_flags => flags = required_flags,
            Err(Errno::EACCES) if !prctl::get_no_new_privs()? => prctl::set_no_new_privs()?,
            Err(errno) => return Err(errno.into()),
        }
    }
}

/// Blocks until a call is suspended, and returns its id.
pub fn receive_call(listener: &OwnedFd) -> io::Result<u64> {
    let (descriptor, request) = (listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV);
    loop {
        // SAFETY: the structure consists of integers.
        let mut notification: libc::seccomp_notif = unsafe { mem::zeroed() };
        // SAFETY: `request` writes one `seccomp_notif`.
        match Errno::result(unsafe { libc::ioctl(descriptor, request, &mut notification) }) {
            Ok(_) => return Ok(notification.id),
            Err(Errno::EINTR | Errno::ENOENT) => {}
            Err(errno) => return Err(errno.into()),
        }
    }
}

/// Lets the kernel execute a suspended call, unless its process has ended.
pub fn resume_call(listener: &OwnedFd, call_id: u64) {
    let (descriptor, request) = (listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND);
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let mut response = libc::seccomp_notif_resp { id: call_id, val: 0, error: 0, flags };
    // SAFETY: `request` reads one `seccomp_notif_resp`.
    let mut send_response = || unsafe { libc::ioctl(descriptor, request, &mut response) };
    while Errno::result(send_response()) == Err(Errno::EINTR) {}
}
