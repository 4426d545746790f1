//! Runs the command only while its view of the volume is current.
//!
//! An engine answers queries from its own cache, without any request to the volume. So it is killed
//! when the volume fails, and stopped while a fence could go unnoticed.

use std::{io, os::fd::AsRawFd, process::Command};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::time::sleep;

use super::{
    guard::{DEADLINE_VARIABLE, SUPERVISOR_EXIT_SIGNAL},
    process_tree::{kill_descendants, reap_children, spawn_child},
    signals::{Signals, TERMINATION_SIGNALS},
    watchdog::{CHECK_INTERVAL, Watchdog},
};
use crate::{Result, VolumeError, storage::Volume};

/// Returns the exit code once the command and all its descendants have ended.
pub async fn supervise_command(
    volume: &Volume,
    signals: &mut Signals,
    mut guard: Command,
    report_guard_id: impl FnOnce(Pid),
) -> Result<u8> {
    let deadline_file = memfd_create("lease-deadline", MemfdFlags::empty())
        .map_err(VolumeError::wrap_io("share the lease deadline"))?;
    guard.env(DEADLINE_VARIABLE, deadline_file.as_raw_fd().to_string());
    let mut watchdog = Watchdog::new(deadline_file.into());
    let update_deadline = |watchdog: &Watchdog| {
        if let Err(error) = watchdog.set_deadline(volume.backend.get_lease_deadline()) {
            volume.record_failure(VolumeError::wrap_io("share the lease deadline")(error));
        }
    };
    update_deadline(&watchdog);
    let guard_id = spawn_child(guard, SUPERVISOR_EXIT_SIGNAL)
        .map_err(VolumeError::wrap_io("start the guard"))?;
    report_guard_id(guard_id);
    let result = loop {
        tokio::select! {
            biased;
            error = volume.wait_for_failure() => break Err(error),
            signal = signals.receive_signal() => {
                if watchdog.is_paused && TERMINATION_SIGNALS.contains(&signal) {
                    // A clean shutdown would need the cluster.
                    let cause = io::Error::other(format!("terminated by {signal}"));
                    volume.record_failure(VolumeError::wrap_io("reach the cluster")(cause));
                } else if !matches!(signal, Signal::SIGCHLD | Signal::SIGCONT) {
                    _ = kill(guard_id, signal);
                } else if let (Some(exit_code), _) = reap_children(guard_id, |_, _| {}) {
                    break Ok(exit_code);
                }
            }
            () = sleep(CHECK_INTERVAL) => {}
        }
        update_deadline(&watchdog);
        match (watchdog.enforce_deadline(), watchdog.is_paused) {
            (true, true) => {
                tracing::warn!("the command is paused until the cluster confirms the writer epoch")
            }
            (true, false) => tracing::info!("the command is resumed"),
            (false, _) => {}
        }
    };
    kill_descendants(guard_id).await;
    result
}
