//! Traces the command's processes with `ptrace`, so that the kernel kills all of them when the guard ends.
//!
//! A tracee stops for each signal, new thread and process, and each call that `seccomp` reports. No signal
//! except `SIGKILL` interrupts such a stop. The thread that attaches must make all other calls.

use std::{io, os::unix::process::CommandExt, process::Command};

use nix::{
    errno::Errno,
    libc::{self, c_int},
    sys::ptrace,
    unistd::Pid,
};
use rustix::process::WaitStatus;

use super::seccomp::{FILE_LEASE_MESSAGE, MappingCall, SyncCall, SyncFilter};
use crate::{Result, VolumeError};

const TRACE_OPTIONS: c_int = libc::PTRACE_O_EXITKILL
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACESECCOMP;

fn send_request(request: i64, thread_id: Pid, data: c_int) -> io::Result<()> {
    let (thread_id, data) = (i64::from(thread_id.as_raw()), i64::from(data));
    // SAFETY: the kernel dereferences no argument of the requests that have a number as their data.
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

/// Traces a thread until [`detach_from_tracee`], and makes it report a stop.
pub fn stop_thread(thread_id: Pid) -> io::Result<()> {
    attach_to_process(thread_id)?;
    send_request(libc::PTRACE_INTERRUPT.into(), thread_id, 0)
}

/// Lets a stopped thread of an untraced command continue.
pub fn detach_from_tracee(thread_id: Pid, resumption: Resumption) {
    let signal = if let Resumption::Continue(signal) = resumption { signal } else { 0 };
    // It fails only if the tracee has been killed.
    _ = send_request(libc::PTRACE_DETACH.into(), thread_id, signal);
}

/// How a stopped tracee continues.
#[derive(Clone, Copy, Debug)]
pub enum Resumption {
    /// With this signal, or 0.
    Continue(c_int),
    /// A stop signal has stopped the process, which `SIGCONT` must still resume.
    Listen,
    /// The system call at whose start it has stopped returns this error.
    FailSystemCall(Errno),
}

pub enum Stop {
    /// With this resumption, the tracee continues as if it were not traced.
    Transparent(Resumption),
    SyncCall(SyncCall),
    FileLeaseCall,
    MappingCall(MappingCall),
}

pub fn classify_stop(thread_id: Pid, status: WaitStatus) -> Stop {
    let signal_number = libc::WSTOPSIG(status.as_raw());
    Stop::Transparent(match status.as_raw() >> 16 {
        libc::PTRACE_EVENT_SECCOMP => {
            return match ptrace::getevent(thread_id).map(|message| message as u32) {
                Ok(FILE_LEASE_MESSAGE) => Stop::FileLeaseCall,
                Ok(it) if it == SyncCall::FileSystem as u32 => Stop::SyncCall(SyncCall::FileSystem),
                message => (message.ok().and_then(MappingCall::decode_message))
                    .map_or(Stop::SyncCall(SyncCall::All), Stop::MappingCall),
            };
        }
        0 => Resumption::Continue(signal_number),
        libc::PTRACE_EVENT_STOP if signal_number != libc::SIGTRAP => Resumption::Listen,
        _ => Resumption::Continue(0),
    })
}

/// After an error, the tracee is still stopped.
pub fn resume_tracee(thread_id: Pid, resumption: Resumption) -> io::Result<()> {
    let result = match resumption {
        Resumption::Continue(signal) => send_request(libc::PTRACE_CONT.into(), thread_id, signal),
        Resumption::Listen => send_request(libc::PTRACE_LISTEN.into(), thread_id, 0),
        Resumption::FailSystemCall(errno) => skip_system_call(thread_id, errno)
            .and_then(|()| send_request(libc::PTRACE_CONT.into(), thread_id, 0)),
    };
    // The tracee has been killed.
    result.or_else(
        |error| if error.raw_os_error() == Some(libc::ESRCH) { Ok(()) } else { Err(error) },
    )
}

#[cfg(target_arch = "x86_64")]
fn skip_system_call(thread_id: Pid, errno: Errno) -> io::Result<()> {
    let set_register = |offset: usize, value| ptrace::write_user(thread_id, offset as _, value);
    set_register(std::mem::offset_of!(libc::user_regs_struct, orig_rax), -1)?;
    Ok(set_register(std::mem::offset_of!(libc::user_regs_struct, rax), -(errno as i64))?)
}

/// The error ends the command, which thus cannot take its sync for a success.
#[cfg(not(target_arch = "x86_64"))]
fn skip_system_call(_: Pid, errno: Errno) -> io::Result<()> {
    Err(errno.into())
}
