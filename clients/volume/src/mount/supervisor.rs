//! Runs the command only while its view of the volume is current.
//!
//! An engine answers queries from its own cache, without any request to the volume. So it is killed
//! when the volume fails, and stopped while a fence could go unnoticed.

use std::{
    io,
    os::fd::AsRawFd,
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::Ordering},
    thread,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::dup,
};
use tokio::{sync::oneshot, time::sleep};

use super::{
    guard::{DEADLINE_VARIABLE, LISTENER_VARIABLE, MOUNT_POINT_VARIABLE, SUPERVISOR_EXIT_SIGNAL},
    process_tree::{kill_descendants, reap_children, spawn_command},
    seccomp::install_filter,
    signals::{Signals, TERMINATION_SIGNALS},
    sync_calls::SyncCoverage,
    watchdog::{CHECK_INTERVAL, Watchdog},
};
use crate::{Result, VolumeError, storage::Volume};

/// Returns the exit code once the command and all its descendants have ended.
pub async fn supervise_command(
    volume: &Volume,
    signals: &mut Signals,
    mut guard: Command,
    mount_point: PathBuf,
    sync_coverage: Arc<SyncCoverage>,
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
    let guard_id = spawn_guard(guard, mount_point, sync_coverage).await?;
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
                } else if let (Some(exit_code), _) = reap_children(guard_id) {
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

/// Uses a separate thread, because without privileges the filter also disables set-user-ID programs,
/// and the main thread needs `fusermount3`.
async fn spawn_guard(
    mut guard: Command,
    mount_point: PathBuf,
    sync_coverage: Arc<SyncCoverage>,
) -> Result<Pid> {
    let (sender, receiver) = oneshot::channel();
    let run_parent_thread = move || {
        // A duplicate is inheritable.
        let listener = install_filter().and_then(|listener| Ok(dup(listener)?));
        match &listener {
            Ok(listener) => {
                guard.env(LISTENER_VARIABLE, listener.as_raw_fd().to_string());
                guard.env(MOUNT_POINT_VARIABLE, mount_point);
                sync_coverage.has_filter.store(true, Ordering::Relaxed);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot intercept sync calls, so writes may be synchronous")
            }
        }
        _ = sender.send(spawn_command(guard, None, SUPERVISOR_EXIT_SIGNAL));
        // The end of this thread would signal the guard. And with `listener` closed, the suspended calls
        // would return if the guard is killed.
        loop {
            thread::park();
        }
    };
    thread::Builder::new()
        .spawn::<_, ()>(run_parent_thread)
        .map_err(VolumeError::wrap_io("start a thread"))?;
    receiver.await.expect("a panic aborts the process")
}
