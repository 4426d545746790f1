//! Pauses the command's processes while the instance's lease has expired.
//!
//! The supervisor and the guard each have a watchdog, so the lease holds while one of them is stalled.

use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc, time::Duration};

use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, getpid},
};

use super::process_tree::{list_descendants, signal_processes};
use crate::storage::get_boot_time;

pub const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A file with the end of the lease, in milliseconds since boot. Both processes share it.
pub struct LeaseDeadline(pub File);

impl LeaseDeadline {
    pub fn set_time(&self, deadline: Duration) -> io::Result<()> {
        self.0.write_all_at(&(deadline.as_millis() as u64).to_le_bytes(), 0)
    }

    pub fn has_expired(&self) -> bool {
        let mut deadline_ms = [0; 8];
        self.0.read_exact_at(&mut deadline_ms, 0).is_err()
            || u64::from_le_bytes(deadline_ms) <= get_boot_time().as_millis() as u64
    }
}

pub struct Watchdog {
    deadline: Arc<LeaseDeadline>,
    guard_id: Pid,
    pub is_paused: bool,
}

impl Watchdog {
    pub fn new(deadline: Arc<LeaseDeadline>, guard_id: Pid) -> Self {
        Self { deadline, guard_id, is_paused: false }
    }

    /// Returns whether the pause has begun or ended.
    pub fn enforce_deadline(&mut self) -> bool {
        let is_expired = self.deadline.has_expired();
        let list_processes = || list_descendants(self.guard_id, &[]);
        if is_expired {
            // A shell or the kernel can have sent `SIGCONT` since the last check.
            signal_processes(list_processes, Signal::SIGSTOP);
        } else if self.is_paused {
            signal_processes(list_processes, Signal::SIGCONT);
            if self.guard_id != getpid() {
                // A stopped guard would resume no tracee.
                _ = kill(self.guard_id, Signal::SIGCONT);
            }
        }
        std::mem::replace(&mut self.is_paused, is_expired) != is_expired
    }
}
