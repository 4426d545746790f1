//! Pauses all descendants while the instance's lease has expired.
//!
//! The supervisor and the guard each have a watchdog, so the lease holds while one of them is stalled.

use std::{fs::File, io, os::unix::fs::FileExt, time::Duration};

use nix::sys::signal::Signal;

use super::process_tree::signal_descendants;
use crate::storage::get_boot_time;

pub const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Watchdog {
    /// Holds the end of the lease, in milliseconds since boot. Both processes share it.
    deadline_file: File,
    pub is_paused: bool,
}

impl Watchdog {
    pub fn new(deadline_file: File) -> Self {
        Self { deadline_file, is_paused: false }
    }

    pub fn set_deadline(&self, deadline: Duration) -> io::Result<()> {
        self.deadline_file.write_all_at(&(deadline.as_millis() as u64).to_le_bytes(), 0)
    }

    /// Returns whether it has paused or resumed the descendants.
    pub fn enforce_deadline(&mut self) -> bool {
        let mut deadline_ms = [0; 8];
        let is_expired = self.deadline_file.read_exact_at(&mut deadline_ms, 0).is_err()
            || u64::from_le_bytes(deadline_ms) <= get_boot_time().as_millis() as u64;
        if is_expired != self.is_paused {
            signal_descendants(if is_expired { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
        std::mem::replace(&mut self.is_paused, is_expired) != is_expired
    }
}
