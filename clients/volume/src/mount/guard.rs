//! The process between the supervisor and the command.
//!
//! If the supervisor is killed, the kernel can end only its direct child. An engine below a wrapper script
//! would survive, and answer from a stale cache. So each of these two processes kills all remaining ones
//! when the other ends. The guard also enforces the lease, and performs the command's `sync` calls.

use std::{
    env, io,
    os::{
        fd::{FromRawFd, OwnedFd},
        unix::process::parent_id,
    },
    path::PathBuf,
    process::Command,
};

use nix::sys::signal::{Signal, kill};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};

use super::{
    process_tree::{find_user, kill_descendants, reap_children, spawn_command},
    signals::Signals,
    sync_calls::start_interception,
    watchdog::{CHECK_INTERVAL, Watchdog},
};
use crate::{Result, VolumeError};

/// The guard gets this signal when the supervisor ends. It also resumes a paused guard.
pub const SUPERVISOR_EXIT_SIGNAL: Signal = Signal::SIGCONT;
/// The supervisor passes the mount point, and the numbers of inherited descriptors, in these variables.
pub const MOUNT_POINT_VARIABLE: &str = "VOLUME_GUARD_MOUNT_POINT";
pub const DEADLINE_VARIABLE: &str = "VOLUME_GUARD_DEADLINE_FD";
pub const LISTENER_VARIABLE: &str = "VOLUME_GUARD_LISTENER_FD";

/// Runs `command` as `user` until it or the supervisor ends, and returns its exit code.
pub async fn run_guard(supervisor_id: u32, user: Option<&str>, mut command: Command) -> Result<u8> {
    let mut signals = Signals::install_handlers()?;
    // The terminal's stop signal does not reach processes in other sessions, so it must not stop the watchdog.
    let _stop_signals = signal(SignalKind::from_raw(Signal::SIGTSTP as i32))
        .map_err(VolumeError::wrap_io("install the signal handlers"))?;
    let mut watchdog = attach_to_supervisor().map_err(VolumeError::wrap_io("start the guard"))?;
    command
        .env_remove(MOUNT_POINT_VARIABLE)
        .env_remove(DEADLINE_VARIABLE)
        .env_remove(LISTENER_VARIABLE);
    let user = user.map(find_user).transpose()?;
    let command_id = spawn_command(command, user.as_ref(), Signal::SIGKILL)?;
    let mut exit_code = None;
    while exit_code.is_none() && parent_id() == supervisor_id {
        watchdog.enforce_deadline();
        tokio::select! {
            signal = signals.receive_signal() => match signal {
                Signal::SIGCHLD | SUPERVISOR_EXIT_SIGNAL => (exit_code, _) = reap_children(command_id),
                signal => _ = kill(command_id, signal),
            },
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
    kill_descendants(command_id).await;
    Ok(exit_code.unwrap_or(128 + Signal::SIGKILL as u8))
}

fn attach_to_supervisor() -> io::Result<Watchdog> {
    let take_descriptor = |variable| {
        let number =
            env::var(variable).map_err(io::Error::other)?.parse().map_err(io::Error::other)?;
        // SAFETY: the descriptor was inherited from the supervisor, and each variable is read once.
        let descriptor = unsafe { OwnedFd::from_raw_fd(number) };
        fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
        io::Result::Ok(descriptor)
    };
    if let Some(mount_point) = env::var_os(MOUNT_POINT_VARIABLE) {
        start_interception(take_descriptor(LISTENER_VARIABLE)?, &PathBuf::from(mount_point))?;
    }
    Ok(Watchdog::new(take_descriptor(DEADLINE_VARIABLE)?.into()))
}
