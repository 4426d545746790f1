//! Traces the command's processes with `ptrace`, so that the kernel kills all of them when the guard ends.
//!
//! A tracee stops for each signal, new thread and process, and `sync` or `syncfs`. No signal except
//! `SIGKILL` interrupts such a stop. The thread that attaches must make all other calls.
//!
//! Invariant of the `unsafe` blocks: the kernel dereferences no argument of these requests.

use std::{io, os::unix::process::CommandExt, process::Command};

use nix::{
    errno::Errno,
    libc::{self, c_int},
    unistd::Pid,
};
use rustix::process::WaitStatus;

use super::seccomp::SyncFilter;
use crate::{Result, VolumeError};

const TRACE_OPTIONS: c_int = libc::PTRACE_O_EXITKILL
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACESECCOMP;

fn send_request(request: i64, thread_id: Pid, data: c_int) -> io::Result<()> {
    let (thread_id, data) = (i64::from(thread_id.as_raw()), i64::from(data));
    // SAFETY: see the module's invariant.
    let result = unsafe { libc::syscall(libc::SYS_ptrace, request, thread_id, 0_i64, data) };
    Ok(Errno::result(result).map(drop)?)
}

/// Fails if a child of this process cannot be traced.
pub fn check_tracing_support() -> Result<()> {
    let filter = SyncFilter::new();
    let run_probe = move || {
        filter.install_filter()?;
        send_request(libc::PTRACE_TRACEME.into(), Pid::from_raw(0), 0)?;
        // SAFETY: it ends the child process, which has no state to release.
        unsafe { libc::_exit(0) }
    };
    // SAFETY: `run_probe` only makes system calls. It never reaches the execution of the program.
    let result = unsafe { Command::new("/").pre_exec(run_probe).status() };
    result.map(drop).map_err(VolumeError::wrap_io(
        "trace the command (this needs ptrace and seccomp, and no other tracer; see --no-trace)",
    ))
}

/// Traces `process_id` and all its future descendants.
pub fn attach_to_process(process_id: Pid) -> io::Result<()> {
    send_request(libc::PTRACE_SEIZE.into(), process_id, TRACE_OPTIONS)
}

/// Lets a stopped tracee continue as if it were not traced. Returns `false`, and leaves it stopped,
/// if it is at the start of `sync` or `syncfs`.
pub fn resume_unless_syncing(thread_id: Pid, status: WaitStatus) -> bool {
    let signal_number = libc::WSTOPSIG(status.as_raw());
    // A request fails only if the tracee has been killed.
    _ = match status.as_raw() >> 16 {
        libc::PTRACE_EVENT_SECCOMP => return false,
        0 => send_request(libc::PTRACE_CONT.into(), thread_id, signal_number),
        // A stop signal has stopped the process, which `SIGCONT` must still resume.
        libc::PTRACE_EVENT_STOP if signal_number != libc::SIGTRAP => {
            send_request(libc::PTRACE_LISTEN.into(), thread_id, 0)
        }
        _ => send_request(libc::PTRACE_CONT.into(), thread_id, 0),
    };
    true
}

/// Lets the kernel execute the `sync` or `syncfs` of a stopped tracee.
pub fn resume_sync_call(thread_id: Pid) {
    _ = send_request(libc::PTRACE_CONT.into(), thread_id, 0);
}
