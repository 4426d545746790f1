//! Reads `/proc/ID/stat`.

use std::{fs, io};

use nix::unistd::Pid;

pub struct ProcessStatus {
    /// Whether the main thread has exited, and the process has not been reaped.
    pub is_zombie: bool,
    pub parent_id: Pid,
}

pub fn read_process_status(process_id: i32) -> io::Result<ProcessStatus> {
    let content = fs::read(format!("/proc/{process_id}/stat"))?;
    let parse_fields = || {
        // The state and the parent's id follow the name, which is in parentheses.
        let text = str::from_utf8(content.rsplit(|&byte| byte == b')').next()?).ok()?;
        let mut fields = text.split_whitespace();
        let is_zombie = fields.next()? == "Z";
        Some(ProcessStatus { is_zombie, parent_id: Pid::from_raw(fields.next()?.parse().ok()?) })
    };
    parse_fields().ok_or(io::ErrorKind::InvalidData.into())
}
