//! A seccomp filter that reports `sync`, `syncfs` and `fcntl(F_SETLEASE)` to the tracer.

use std::{io, mem};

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

/// The same values, each with a number of `fcntl` or `fcntl64`.
const FCNTL_CALLS: [(u32, u32); 6] = [
    (0xc000_003e, 72),
    (0x4000_0003, 55),
    (0x4000_0003, 221),
    (0xc000_00b7, 25),
    (0x4000_0028, 55),
    (0x4000_0028, 221),
];

/// The message of the tracer's event for `F_SETLEASE`.
pub const FILE_LEASE_MESSAGE: u32 = 3;

/// The value is the message of the tracer's event.
#[derive(Clone, Copy, Debug)]
pub enum SyncCall {
    All = 1,
    FileSystem = 2,
}

pub struct SyncFilter {
    instructions: Vec<sock_filter>,
}

fn build_program() -> Vec<sock_filter> {
    let encode = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load_field = |offset: usize| encode(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let rules = SYNC_CALLS.into_iter().flat_map(|(architecture, [sync, syncfs])| {
        [
            load_field(mem::offset_of!(seccomp_data, arch)),
            encode(BPF_JMP | BPF_JEQ, architecture, 0, 5),
            load_field(mem::offset_of!(seccomp_data, nr)),
            encode(BPF_JMP | BPF_JEQ, sync, 0, 1),
            encode(BPF_RET, libc::SECCOMP_RET_TRACE | SyncCall::All as u32, 0, 0),
            encode(BPF_JMP | BPF_JEQ, syncfs, 0, 1),
            encode(BPF_RET, libc::SECCOMP_RET_TRACE | SyncCall::FileSystem as u32, 0, 0),
        ]
    });
    let lease_rules = FCNTL_CALLS.into_iter().flat_map(|(architecture, fcntl)| {
        [
            load_field(mem::offset_of!(seccomp_data, arch)),
            encode(BPF_JMP | BPF_JEQ, architecture, 0, 5),
            load_field(mem::offset_of!(seccomp_data, nr)),
            encode(BPF_JMP | BPF_JEQ, fcntl, 0, 3),
            // The lower half of the second argument
            load_field(mem::offset_of!(seccomp_data, args) + size_of::<u64>()),
            encode(BPF_JMP | BPF_JEQ, libc::F_SETLEASE as u32, 0, 1),
            encode(BPF_RET, libc::SECCOMP_RET_TRACE | FILE_LEASE_MESSAGE, 0, 0),
        ]
    });
    rules.chain(lease_rules).chain([encode(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0)]).collect()
}

impl SyncFilter {
    pub fn new() -> Self {
        Self { instructions: build_program() }
    }

    /// Applies the filter to the calling thread and its future children. It allocates nothing.
    pub fn install_filter(&self) -> io::Result<()> {
        if !cfg!(any(target_arch = "x86_64", target_arch = "aarch64")) {
            return Err(Errno::ENOSYS.into());
        }
        let (len, filter) = (self.instructions.len() as u16, self.instructions.as_ptr().cast_mut());
        let program = libc::sock_fprog { len, filter };
        let (operation, flags) =
            (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
        loop {
            // SAFETY: the kernel only reads `program` and the instructions, which outlive the call.
            let result = unsafe { libc::syscall(libc::SYS_seccomp, operation, flags, &program) };
            match Errno::result(result) {
                Err(Errno::EACCES) if !prctl::get_no_new_privs()? => prctl::set_no_new_privs()?,
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
