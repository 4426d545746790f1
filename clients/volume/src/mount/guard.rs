//! The process between the supervisor and the command.
//!
//! An engine that outlives the supervisor would answer from a stale cache. So each of these two processes
//! kills all remaining ones when the other ends, and the kernel kills the guard's tracees if both end at
//! once. The guard also enforces the lease, and performs the command's `sync` calls.

use std::{
    convert::Infallible,
    env,
    ffi::CString,
    fs::File,
    io::{self, PipeReader, Read, Write},
    os::{
        fd::{FromRawFd, OwnedFd},
        unix::{
            net::UnixStream,
            process::{CommandExt, parent_id},
        },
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
    unistd::{ForkResult, Pid, User, fork, geteuid, getpid, getsid, setsid},
};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::{task::JoinSet, time::sleep};

use super::{
    confinement::confine_process,
    kernel_cache::KernelCache,
    mapping_calls::find_mapped_files,
    mount_point::pin_mount,
    process_tree::{change_user, find_user, kill_descendants, reap_children, set_exit_signal},
    seccomp::SyncFilter,
    signals::Signals,
    sync_calls::perform_sync_call,
    tracer::{
        Resumption, Stop, attach_to_process, classify_stop, detach_from_tracee, resume_tracee,
    },
    untraced::{SCAN_INTERVAL, UntracedProcesses},
    watchdog::{CHECK_INTERVAL, LeaseDeadline, Watchdog},
};
use crate::{Result, VolumeError};

/// The guard gets this signal when the supervisor ends. It also resumes a paused guard.
pub const SUPERVISOR_EXIT_SIGNAL: Signal = Signal::SIGCONT;

// The supervisor passes the guard's settings in these variables.
pub const MOUNT_POINT_VARIABLE: &str = "VOLUME_GUARD_MOUNT_POINT";
/// The guard's process name.
pub const NAME_VARIABLE: &str = "VOLUME_GUARD_NAME";
/// Is set if the command is to be traced.
pub const TRACE_VARIABLE: &str = "VOLUME_GUARD_TRACE";
/// Is set if the command must enter its working directory again, because the mount has covered it.
pub const DIRECTORY_VARIABLE: &str = "VOLUME_GUARD_DIRECTORY";
/// The number of the inherited descriptor of the lease deadline.
pub const DEADLINE_VARIABLE: &str = "VOLUME_GUARD_DEADLINE_FD";
/// The number of an inherited socket. Its first byte shows that the supervisor knows the guard's id.
pub const SOCKET_VARIABLE: &str = "VOLUME_GUARD_SOCKET_FD";
/// The number of the inherited socket for the opens and releases of files.
pub const FILE_SOCKET_VARIABLE: &str = "VOLUME_GUARD_FILE_SOCKET_FD";
const VARIABLES: [&str; 7] = [
    MOUNT_POINT_VARIABLE,
    NAME_VARIABLE,
    TRACE_VARIABLE,
    DIRECTORY_VARIABLE,
    DEADLINE_VARIABLE,
    SOCKET_VARIABLE,
    FILE_SOCKET_VARIABLE,
];

/// Runs `command` as `user` until it or the supervisor ends, and returns its exit code. If the command
/// cannot be executed, this also returns the error in a child process, which must then exit.
///
/// # Safety
///
/// The process must have no other thread, because this forks.
pub unsafe fn run_guard(supervisor_id: u32, user: Option<&str>, command: Command) -> Result<u8> {
    let wrap_error = || VolumeError::wrap_io("start the guard");
    let deadline = take_descriptor(DEADLINE_VARIABLE).map_err(wrap_error())?;
    let deadline = Arc::new(LeaseDeadline(deadline.into()));
    let mut socket = UnixStream::from(take_descriptor(SOCKET_VARIABLE).map_err(wrap_error())?);
    let file_socket = take_descriptor(FILE_SOCKET_VARIABLE).map_err(wrap_error())?.into();
    let (root_directory, kernel_cache) = enter_mount(&mut socket).map_err(wrap_error())?;
    let (is_traced, guard_id) = (env::var_os(TRACE_VARIABLE).is_some(), getpid());
    let mut watchdog = Watchdog::new(deadline.clone(), guard_id);
    let user = user.map(find_user).transpose()?;
    if user.as_ref().map_or_else(geteuid, |it| it.uid).is_root() {
        let mount_point = env::var_os(MOUNT_POINT_VARIABLE).unwrap_or_default();
        pin_mount(mount_point.as_ref(), &root_directory).map_err(VolumeError::wrap_io(
            "create a mount namespace, which a command needs that runs as root (see --user)",
        ))?;
    }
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
    // A stop signal to the job does not reach the command's other sessions, so it must not stop the watchdog.
    // With only a group of its own, the guard's end could orphan the job's group, which would get `SIGHUP`.
    let job_session_id = getsid(None).map_err(VolumeError::wrap_io("find the guard's session"))?;
    setsid().map_err(VolumeError::wrap_io("start a session for the guard"))?;
    if is_traced && let Some(exit_code) = attach_to_command(command_id)? {
        return Ok(exit_code);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(wrap_error())?;
    let result = runtime.block_on(async {
        let signals = Signals::install_handlers()?;
        // The lease can have expired since the instance stored its record.
        watchdog.enforce_deadline();
        thread::Builder::new().spawn(|| run_watchdog(watchdog)).map_err(wrap_error())?;
        kernel_cache
            .clone()
            .start_threads([socket, file_socket], deadline.clone())
            .map_err(wrap_error())?;
        let mut untraced_processes = (!is_traced).then(|| UntracedProcesses::new(job_session_id));
        start_writer.write_all(&[0]).map_err(wrap_error())?;
        let result = wait_for_command(
            supervisor_id,
            command_id,
            signals,
            root_directory,
            &kernel_cache,
            &deadline,
            untraced_processes.as_mut(),
        )
        .await;
        kill_descendants(command_id, &[]).await;
        if parent_id() != supervisor_id {
            kernel_cache.remove_outside_pages();
        }
        result
    });
    // A `sync` of a killed process can still wait for space.
    runtime.shutdown_background();
    result
}

/// Returns the command's exit code if a signal to the job has already ended it.
fn attach_to_command(command_id: Pid) -> Result<Option<u8>> {
    let Err(error) = attach_to_process(command_id) else { return Ok(None) };
    let (exit_code, _) = reap_children(command_id, |_, _| {});
    exit_code.map(Some).ok_or_else(|| VolumeError::wrap_io("trace the command")(error))
}

fn take_descriptor(variable: &str) -> io::Result<OwnedFd> {
    let number = env::var(variable).map_err(io::Error::other)?;
    // SAFETY: the descriptor was inherited from the supervisor, and each variable is read once.
    let descriptor = unsafe { OwnedFd::from_raw_fd(number.parse().map_err(io::Error::other)?) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

/// Opens the root directory of the supervisor's mount, which also makes `umount` fail.
fn enter_mount(socket: &mut UnixStream) -> io::Result<(File, Arc<KernelCache>)> {
    prctl::set_name(&CString::new(env::var(NAME_VARIABLE).map_err(io::Error::other)?)?)?;
    socket.read_exact(&mut [0])?;
    env::var_os(DIRECTORY_VARIABLE).map_or(Ok(()), env::set_current_dir)?;
    let root_directory = File::open(env::var_os(MOUNT_POINT_VARIABLE).unwrap_or_default())?;
    KernelCache::open(&root_directory).map(|kernel_cache| (root_directory, kernel_cache))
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
    confine_process(&mut command)?;
    if let Some(user) = user {
        change_user(&user, &mut command)?;
    }
    // A change of the user clears this setting, so it comes last.
    set_exit_signal(guard_id, Signal::SIGKILL)?;
    for name in VARIABLES {
        command.env_remove(name);
    }
    Err(command.exec())
}

/// Forwards signals, and resumes the tracees while the lease is valid.
async fn wait_for_command(
    supervisor_id: u32,
    command_id: Pid,
    mut signals: Signals,
    root_directory: File,
    kernel_cache: &Arc<KernelCache>,
    deadline: &LeaseDeadline,
    mut untraced_processes: Option<&mut UntracedProcesses>,
) -> Result<u8> {
    let (root_directory, mut syncs) = (Arc::new(root_directory), JoinSet::new());
    let mut resumptions = Vec::new();
    let is_traced = untraced_processes.is_none();
    while parent_id() == supervisor_id {
        let (exit_code, _) =
            reap_children(command_id, |thread_id, status| match classify_stop(thread_id, status) {
                Stop::Transparent(resumption) => resumptions.push((thread_id, resumption)),
                Stop::SyncCall(call) => {
                    let root_directory = root_directory.clone();
                    syncs.spawn_blocking(move || {
                        Ok((thread_id, perform_sync_call(&root_directory, call)?))
                    });
                }
                Stop::MappingCall(call) => {
                    kernel_cache.add_mapped_files(find_mapped_files(
                        thread_id,
                        call,
                        kernel_cache.device_id,
                    ));
                    resumptions.push((thread_id, Resumption::Continue(0)));
                }
                Stop::FileLeaseCall => {
                    let kernel_cache = kernel_cache.clone();
                    syncs.spawn_blocking(move || {
                        kernel_cache.wait_for_descriptors();
                        Ok((thread_id, Resumption::Continue(0)))
                    });
                }
            });
        if let Some(exit_code) = exit_code {
            return Ok(exit_code);
        }
        if let Some(processes) = &mut untraced_processes {
            processes.scan_processes();
            if deadline.has_expired() {
                processes.stop_threads();
            } else {
                resumptions.drain(..).for_each(|it| detach_from_tracee(it.0, it.1));
            }
        // A stopped tracee that gets `SIGCONT` stops for the tracer first, so it stays paused.
        } else if !resumptions.is_empty() && !deadline.has_expired() {
            (resumptions.drain(..).try_for_each(|it| resume_tracee(it.0, it.1)))
                .map_err(VolumeError::wrap_io("resume the command"))?;
        }
        tokio::select! {
            signal = signals.receive_signal() => {
                if !matches!(signal, Signal::SIGCHLD | SUPERVISOR_EXIT_SIGNAL) {
                    _ = kill(command_id, signal);
                }
            }
            Some(result) = syncs.join_next() => {
                let result = result.map_err(io::Error::other).flatten();
                resumptions.push(result.map_err(VolumeError::wrap_io("sync the volume"))?);
            }
            () = sleep(SCAN_INTERVAL), if !is_traced || !resumptions.is_empty() => {}
        }
    }
    Ok(128 + Signal::SIGKILL as u8)
}

#[cfg(test)]
mod tests {
    use nix::sys::wait::{Id, WaitPidFlag, waitid};

    use super::*;

    #[test]
    fn command_that_has_ended_before_the_attach_has_its_exit_code() {
        let child_id = Command::new("sh").args(["-c", "kill -KILL $$"]).spawn().unwrap().id();
        let command_id = Pid::from_raw(child_id as i32);
        waitid(Id::Pid(command_id), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT).unwrap();
        assert_eq!(attach_to_command(command_id).unwrap(), Some(128 + Signal::SIGKILL as u8));
    }
}
