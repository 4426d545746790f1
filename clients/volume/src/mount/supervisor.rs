//! Runs the command only while its view of the volume is current.
//!
//! An engine answers queries from its own cache, without any request to the volume. So it is killed
//! when the volume fails, and stopped while a fence could go unnoticed.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    process::Command,
    sync::Arc,
    thread,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, getpgid, getpgrp, getpid},
};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::{FdFlags, fcntl_setfd},
};
use tokio::{
    io::{Interest, unix::AsyncFd},
    time::sleep,
};

use super::{
    guard::{
        DEADLINE_VARIABLE, FILE_SOCKET_VARIABLE, NAME_VARIABLE, SOCKET_VARIABLE,
        SUPERVISOR_EXIT_SIGNAL,
    },
    instance::Instance,
    mount_point::Mount,
    process_tree::{has_children, kill_descendants, list_descendants, reap_children, spawn_child},
    signals::{Signals, TERMINATION_SIGNALS},
    watchdog::{CHECK_INTERVAL, LeaseDeadline, Watchdog},
};
use crate::{Result, VolumeError, process_status::read_process_status};

/// Returns the exit code once the command and all its descendants have ended.
pub async fn supervise_command(
    instance: &Arc<Instance>,
    mount: &Mount,
    signals: &mut Signals,
    guard: Command,
    report_guard_id: impl FnOnce(Pid),
) -> Result<u8> {
    let volume = &instance.volume;
    let deadline_file = memfd_create("lease-deadline", MemfdFlags::empty())
        .map_err(VolumeError::wrap_io("share the lease deadline"))?;
    let deadline = Arc::new(LeaseDeadline(deadline_file.into()));
    let update_deadline = || {
        if let Err(error) = deadline.set_time(volume.backend.get_lease_deadline()) {
            volume.record_failure(VolumeError::wrap_io("share the lease deadline")(error));
        }
    };
    update_deadline();
    let mount_table = File::open("/proc/self/mountinfo")
        // SAFETY: a `File` owns its descriptor, and does not replace it.
        .and_then(|file| Ok(unsafe { AsyncFd::register_with_interest(file, Interest::PRIORITY) }?))
        .map_err(VolumeError::wrap_io("watch /proc/self/mountinfo"))?;
    mount.check_path()?;
    // This process inherits children through `exec`, and orphans as the first process of a container.
    let foreign_ids = if has_children() { list_descendants(getpid(), &[]) } else { Vec::new() };
    let guard_id =
        start_guard(instance, guard, &deadline).map_err(VolumeError::wrap_io("start the guard"))?;
    report_guard_id(guard_id);
    let mut watchdog = Watchdog::new(deadline.clone(), guard_id);
    let result = loop {
        tokio::select! {
            biased;
            error = volume.wait_for_failure() => break Err(error),
            (signal, is_from_key) = signals.receive_signal_with_origin() => {
                if watchdog.is_paused && TERMINATION_SIGNALS.contains(&signal) {
                    // A clean shutdown would need the cluster.
                    let cause = io::Error::other(format!("terminated by {signal}"));
                    volume.record_failure(VolumeError::wrap_io("reach the cluster")(cause));
                } else if !matches!(signal, Signal::SIGCHLD | Signal::SIGCONT) {
                    if !(is_from_key && shares_process_group(guard_id)) {
                        _ = kill(guard_id, signal);
                    }
                } else if let (Some(exit_code), _) = reap_children(guard_id, |_, _| {}) {
                    break mount.check_path().map(|()| exit_code);
                }
            }
            Ok(mut change) = mount_table.ready(Interest::PRIORITY) => change.clear_ready(),
            () = sleep(CHECK_INTERVAL) => {}
        }
        // The command's paths would lead to another file system.
        if let Err(error) = mount.check_path().and_then(|()| mount.check_guard_path(guard_id)) {
            break Err(error);
        }
        update_deadline();
        match (watchdog.enforce_deadline(), watchdog.is_paused) {
            (true, true) => {
                tracing::warn!("the command is paused until the cluster confirms the writer epoch")
            }
            (true, false) => tracing::info!("the command is resumed"),
            (false, _) => {}
        }
    };
    end_command(guard_id, foreign_ids).await;
    result
}

/// Returns whether a signal to the group of this process reaches the command too.
fn shares_process_group(guard_id: Pid) -> bool {
    // The command is the guard's first child. Orphans follow it.
    let children = fs::read_to_string(format!("/proc/{guard_id}/task/{guard_id}/children"));
    let command_id = children.ok().and_then(|it| it.split(' ').next()?.parse().ok());
    command_id.is_some_and(|id| getpgid(Some(Pid::from_raw(id))) == Ok(getpgrp()))
}

/// Kills the guard and the processes of the command, but none of `foreign_ids`.
async fn end_command(guard_id: Pid, mut foreign_ids: Vec<Pid>) {
    if !has_children() {
        return;
    }
    // Until the guard ends, all processes of the command are its descendants.
    let is_guard_running = || {
        read_process_status(guard_id.as_raw())
            .is_ok_and(|it| it.parent_id == getpid() && !it.is_zombie)
    };
    if is_guard_running() {
        if !foreign_ids.is_empty() {
            // They can have left further orphans.
            foreign_ids = list_descendants(getpid(), &[guard_id]);
        }
        // The kernel then kills the command sooner than a search could.
        _ = kill(guard_id, Signal::SIGKILL);
    }
    kill_descendants(guard_id, &foreign_ids).await;
}

fn start_guard(
    instance: &Arc<Instance>,
    mut guard: Command,
    deadline: &LeaseDeadline,
) -> io::Result<Pid> {
    let mut create_sockets = |variable| {
        let (socket, guard_socket) = UnixStream::pair()?;
        fcntl_setfd(&guard_socket, FdFlags::empty())?;
        guard.env(variable, guard_socket.as_raw_fd().to_string());
        io::Result::Ok((socket, guard_socket))
    };
    let (mut socket, _guard_socket) = create_sockets(SOCKET_VARIABLE)?;
    let (file_socket, _guard_file_socket) = create_sockets(FILE_SOCKET_VARIABLE)?;
    guard.env(DEADLINE_VARIABLE, deadline.0.as_raw_fd().to_string());
    guard.env(NAME_VARIABLE, &instance.callers.guard_name);
    let guard_id = spawn_child(guard, SUPERVISOR_EXIT_SIGNAL)?;
    _ = instance.callers.guard_id.set(guard_id);
    socket.write_all(&[0])?;
    let [instance, file_instance] = [instance; 2].map(Arc::clone);
    thread::Builder::new()
        .spawn(move || file_instance.writeback.send_file_changes(&file_socket))?;
    thread::Builder::new().spawn(move || instance.writeback.run_passes(&socket))?;
    Ok(guard_id)
}
