//! Reads `/proc/ID/status`. Unlike `stat`, `cmdline` and `maps`, it needs no lock that a process can hold
//! while it waits for the volume.

use std::{fs, io};

use nix::{
    libc::{SIGHUP, SIGINT, SIGKILL, SIGQUIT, SIGTERM},
    unistd::Pid,
};

/// The signals with which users end a process. Bit 0 is signal 1.
const TERMINATION_MASK: u64 =
    (1 << SIGHUP | 1 << SIGINT | 1 << SIGQUIT | 1 << SIGKILL | 1 << SIGTERM) >> 1;

pub struct ProcessStatus {
    pub name: String,
    /// Whether the main thread has exited, and the process has not been reaped.
    pub is_zombie: bool,
    pub process_id: Pid,
    pub parent_id: Pid,
    /// 0 if the thread is not traced.
    pub tracer_id: Pid,
    /// Whether a pending signal ends the thread once its system call returns.
    pub has_fatal_signal: bool,
    /// Bit `n` is the effective capability `n`.
    pub capabilities: u64,
}

pub fn read_process_status(thread_id: i32) -> io::Result<ProcessStatus> {
    let content = fs::read(format!("/proc/{thread_id}/status"))?;
    let text = String::from_utf8_lossy(&content);
    let get_field = |name| text.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(":\t"));
    let get_id = |name| get_field(name)?.parse().ok().map(Pid::from_raw);
    let get_mask = |name| u64::from_str_radix(get_field(name)?, 16).ok();
    let parse_fields = || {
        let pending_mask = get_mask("SigPnd")? | get_mask("ShdPnd")?;
        let handled_mask = get_mask("SigBlk")? | get_mask("SigIgn")? | get_mask("SigCgt")?;
        Some(ProcessStatus {
            name: get_field("Name")?.to_owned(),
            is_zombie: get_field("State")?.starts_with('Z'),
            process_id: get_id("Tgid")?,
            parent_id: get_id("PPid")?,
            tracer_id: get_id("TracerPid")?,
            has_fatal_signal: pending_mask & !handled_mask & TERMINATION_MASK != 0,
            capabilities: get_mask("CapEff")?,
        })
    };
    parse_fields().ok_or(io::ErrorKind::InvalidData.into())
}
