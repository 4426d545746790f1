//! The process between the supervisor and the command.
//!
//! An engine that outlives the supervisor would answer from a stale cache. So each of these two processes
//! kills all remaining ones when the other ends, and the kernel kills the guard's tracees if both end at
//! once. The guard also enforces the lease, and performs the command's `sync` calls.

use std::{
    convert::Infallible,
    env,
    fs::File,
    io::{self, PipeReader, Read, Write},
    os::{
        fd::{FromRawFd, OwnedFd},
        unix::process::{CommandExt, parent_id},
    },
    process::Command,
    sync::Arc,
    thread,
};

use nix::{
    sys::{
        prctl,
        signal::{Signal, kill},
    },
    unistd::{ForkResult, Pid, User, fork, getpid},
};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::{
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};

use super::{
    process_tree::{change_user, find_user, kill_descendants, reap_children, set_exit_signal},
    seccomp::SyncFilter,
    signals::Signals,
    sync_calls::sync_volume,
    tracer::{attach_to_process, resume_sync_call, resume_unless_syncing},
    watchdog::{CHECK_INTERVAL, Watchdog},
};
use crate::{Result, VolumeError};

/// The guard gets this signal when the supervisor ends. It also resumes a paused guard.
pub const SUPERVISOR_EXIT_SIGNAL: Signal = Signal::SIGCONT;
/// The supervisor passes the mount point in this variable if the command is to be traced.
pub const MOUNT_POINT_VARIABLE: &str = "VOLUME_GUARD_MOUNT_POINT";
/// The number of the inherited descriptor of the lease deadline.
pub const DEADLINE_VARIABLE: &str = "VOLUME_GUARD_DEADLINE_FD";

/// Runs `command` as `user` until it or the supervisor ends, and returns its exit code. If the command
/// cannot be executed, this also returns the error in a child process, which must then exit.
///
/// # Safety
///
/// The process must have no other thread, because this forks.
pub unsafe fn run_guard(supervisor_id: u32, user: Option<&str>, command: Command) -> Result<u8> {
    let wrap_error = || VolumeError::wrap_io("start the guard");
    let mut watchdog = create_watchdog().map_err(wrap_error())?;
    let root_directory = env::var_os(MOUNT_POINT_VARIABLE).map(File::open);
    let root_directory = root_directory.transpose().map_err(wrap_error())?;
    let (is_traced, guard_id) = (root_directory.is_some(), getpid());
    let user = user.map(find_user).transpose()?;
    prctl::set_child_subreaper(true).map_err(VolumeError::wrap_io("become a subreaper"))?;
    let (start_reader, mut start_writer) = io::pipe().map_err(wrap_error())?;
    // SAFETY: the caller guarantees that no other thread exists.
    let command_id = match unsafe { fork() }.map_err(VolumeError::wrap_io("fork the guard"))? {
        ForkResult::Parent { child } => child,
        ForkResult::Child => {
            drop(start_writer);
            let action = format!("run {}", command.get_program().display());
            let Err(error) = execute_command(command, user, is_traced, guard_id, start_reader);
            return Err(VolumeError::wrap_io(action)(error));
        }
    };
    if is_traced {
        attach_to_process(command_id).map_err(VolumeError::wrap_io("trace the command"))?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(wrap_error())?.block_on(async {
        let signals = Signals::install_handlers()?;
        // The terminal's stop signal does not reach processes in other sessions, so it must not stop the watchdog.
        let _stop_signals =
            signal(SignalKind::from_raw(Signal::SIGTSTP as i32)).map_err(wrap_error())?;
        // The lease can have expired since the instance stored its record.
        watchdog.enforce_deadline();
        thread::Builder::new().spawn(|| run_watchdog(watchdog)).map_err(wrap_error())?;
        start_writer.write_all(&[0]).map_err(wrap_error())?;
        let result = wait_for_command(supervisor_id, command_id, signals, root_directory).await;
        kill_descendants(command_id).await;
        result
    })
}

fn create_watchdog() -> io::Result<Watchdog> {
    let number = env::var(DEADLINE_VARIABLE).map_err(io::Error::other)?;
    // SAFETY: the descriptor was inherited from the supervisor, and the variable is read once.
    let descriptor = unsafe { OwnedFd::from_raw_fd(number.parse().map_err(io::Error::other)?) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(Watchdog::new(descriptor.into()))
}

fn run_watchdog(mut watchdog: Watchdog) {
    loop {
        thread::sleep(CHECK_INTERVAL);
        watchdog.enforce_deadline();
    }
}

/// Runs in the guard's child. `start_reader` has a byte once the guard has attached to it.
fn execute_command(
    mut command: Command,
    user: Option<User>,
    is_traced: bool,
    guard_id: Pid,
    mut start_reader: PipeReader,
) -> io::Result<Infallible> {
    start_reader.read_exact(&mut [0])?;
    if is_traced {
        // With privileges, the filter does not disable set-user-ID programs.
        SyncFilter::new().install_filter()?;
    }
    if let Some(user) = user {
        change_user(&user, &mut command)?;
    }
    // A change of the user clears this setting, so it comes last.
    set_exit_signal(guard_id, Signal::SIGKILL)?;
    Err(command.env_remove(MOUNT_POINT_VARIABLE).env_remove(DEADLINE_VARIABLE).exec())
}

/// Forwards signals and resumes the tracees. `root_directory` is `None` if nothing is traced.
async fn wait_for_command(
    supervisor_id: u32,
    command_id: Pid,
    mut signals: Signals,
    root_directory: Option<File>,
) -> Result<u8> {
    let (root_directory, mut syncs) = (root_directory.map(Arc::new), JoinSet::new());
    while parent_id() == supervisor_id {
        let (exit_code, _) = reap_children(command_id, |thread_id, status| {
            if !resume_unless_syncing(thread_id, status)
                && let Some(root_directory) = root_directory.clone()
            {
                syncs.spawn_blocking(move || sync_volume(&root_directory).map(|()| thread_id));
            }
        });
        if let Some(exit_code) = exit_code {
            return Ok(exit_code);
        }
        tokio::select! {
            signal = signals.receive_signal() => {
                if !matches!(signal, Signal::SIGCHLD | SUPERVISOR_EXIT_SIGNAL) {
                    _ = kill(command_id, signal);
                }
            }
            Some(result) = syncs.join_next() => {
                // `sync` cannot return an error, so a failure ends the command.
                let result = result.map_err(io::Error::other).flatten();
                resume_sync_call(result.map_err(VolumeError::wrap_io("sync the volume"))?);
            }
        }
    }
    Ok(128 + Signal::SIGKILL as u8)
}
