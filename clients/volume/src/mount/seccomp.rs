//! A seccomp filter that reports `sync`, `syncfs`, `fcntl(F_SETLEASE)` and each [`MappingCall`] to the tracer.

use std::{io, mem};

use nix::{
    errno::Errno,
    libc::{
        self, BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, seccomp_data,
        sock_filter,
    },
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

/// A call after which a file can be mapped. The value is the message of the tracer's event.
#[derive(Clone, Copy, Debug)]
pub enum MappingCall {
    /// `mmap` of a file with `MAP_SHARED`
    MapFile = 4,
    /// `sendmsg`
    SendMessage = 5,
    /// `sendmmsg`
    SendMessages = 6,
    /// Its arguments do not show which files it affects.
    Unknown = 7,
}

impl MappingCall {
    pub fn decode_message(message: u32) -> Option<Self> {
        let calls = [Self::MapFile, Self::SendMessage, Self::SendMessages, Self::Unknown];
        calls.into_iter().find(|&call| call as u32 == message)
    }
}

/// Those of the guard's architecture. A ring of `io_uring` can send messages without a further call.
const MAPPING_CALLS: [(libc::c_long, MappingCall); 3] = [
    (libc::SYS_sendmsg, MappingCall::SendMessage),
    (libc::SYS_sendmmsg, MappingCall::SendMessages),
    (libc::SYS_io_uring_setup, MappingCall::Unknown),
];
const NATIVE_ARCHITECTURE: u32 =
    if cfg!(target_arch = "x86_64") { 0xc000_003e } else { 0xc000_00b7 };
/// `mmap`, `socketcall`, `mmap2`, `sendmsg` and `sendmmsg` of i386, and the other numbers of the last two on Arm.
const MAPPING_CALLS_OF_32_BIT_PROGRAMS: [u32; 7] = [90, 102, 192, 370, 345, 296, 374];

pub struct SyncFilter {
    instructions: Vec<sock_filter>,
}

fn encode(code: u32, k: u32, jt: u8, jf: u8) -> sock_filter {
    sock_filter { code: code as u16, jt, jf, k }
}

fn load_field(offset: usize) -> sock_filter {
    encode(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0)
}

/// These rules end the program.
fn build_mapping_rules() -> Vec<sock_filter> {
    let trace_call =
        |call: MappingCall| encode(BPF_RET, libc::SECCOMP_RET_TRACE | call as u32, 0, 0);
    let match_call = |number, call| [encode(BPF_JMP | BPF_JEQ, number, 0, 1), trace_call(call)];
    let allow_call = encode(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0);
    let load_number = load_field(mem::offset_of!(seccomp_data, nr));
    let mut foreign_rules = vec![load_number];
    for number in
        MAPPING_CALLS_OF_32_BIT_PROGRAMS.into_iter().chain([libc::SYS_io_uring_setup as u32])
    {
        foreign_rules.extend(match_call(number, MappingCall::Unknown));
    }
    foreign_rules.push(allow_call);
    let mut rules = vec![
        load_field(mem::offset_of!(seccomp_data, arch)),
        encode(BPF_JMP | BPF_JEQ, NATIVE_ARCHITECTURE, foreign_rules.len() as u8, 0),
    ];
    rules.extend(foreign_rules);
    rules.push(load_number);
    rules.extend(
        MAPPING_CALLS.into_iter().flat_map(|(number, call)| match_call(number as u32, call)),
    );
    rules.extend([
        encode(BPF_JMP | BPF_JEQ, libc::SYS_mmap as u32, 0, 4),
        // The lower half of the flags. `mprotect` can make any shared mapping writable.
        load_field(mem::offset_of!(seccomp_data, args) + 3 * size_of::<u64>()),
        encode(BPF_JMP | BPF_JSET, libc::MAP_ANONYMOUS as u32, 2, 0),
        encode(BPF_JMP | BPF_JSET, libc::MAP_SHARED as u32, 0, 1),
        trace_call(MappingCall::MapFile),
        allow_call,
    ]);
    rules
}

fn build_program() -> Vec<sock_filter> {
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
    rules.chain(lease_rules).chain(build_mapping_rules()).collect()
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
