//! Starts the command, and signals all its descendants.
//!
//! A process group would not do, because each PostgreSQL backend starts its own session. Instead this
//! process is a subreaper, so every process that the command starts remains its descendant.

use std::{ffi::CString, fs, io, os::unix::process::CommandExt, process::Command, time::Duration};

use nix::{
    errno::Errno,
    libc,
    sys::{
        prctl,
        signal::{Signal, kill},
    },
    unistd::{Pid, Uid, User, geteuid, getpid, getppid, initgroups, setgid, setuid},
};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::process::{WaitId, WaitIdOptions, WaitOptions, WaitStatus, wait, waitid};
use tokio::time::{Instant, sleep};

use crate::{Result, VolumeError, process_status::read_process_status};

/// The command needs no access to the cluster.
const SECRET_VARIABLES: [&str; 2] = ["PAGESTORE_TOKEN", "PAGESTORE_TOKEN_FILE"];
/// A killed process can remain in a system call of another file system.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub fn find_user(name_or_id: &str) -> Result<User> {
    let user = match name_or_id.parse() {
        Ok(user_id) => User::from_uid(Uid::from_raw(user_id)),
        Err(_) => User::from_name(name_or_id),
    };
    let message = match user.map_err(VolumeError::wrap_io(format!("look up user {name_or_id}")))? {
        Some(user) if geteuid().is_root() || geteuid() == user.uid => return Ok(user),
        Some(_) => format!("only root can run the command as user {name_or_id}"),
        None => format!("user {name_or_id} does not exist"),
    };
    Err(VolumeError::InvalidArgument(message))
}

/// Fails if the command could become a user whose processes no watchdog can pause.
pub fn check_signal_permission() -> Result<()> {
    const CAP_KILL: u64 = 1 << 5;
    const CAP_SETUID: u64 = 1 << 7;
    let status = read_process_status(getpid().as_raw());
    let status = status.map_err(VolumeError::wrap_io("read the capabilities of this process"))?;
    if status.capabilities & (CAP_KILL | CAP_SETUID) == CAP_SETUID {
        return Err(VolumeError::InvalidArgument(
            "with CAP_SETUID, `volume run` also needs CAP_KILL, to pause the processes of other users \
             (a container needs `--cap-add KILL`)"
                .to_owned(),
        ));
    }
    Ok(())
}

/// The child gets `exit_signal` when the calling thread ends. The caller reaps it.
pub fn spawn_child(mut command: Command, exit_signal: Signal) -> io::Result<Pid> {
    prctl::set_child_subreaper(true)?;
    for name in SECRET_VARIABLES {
        command.env_remove(name);
    }
    let parent_id = getpid();
    // SAFETY: `set_exit_signal` only makes system calls, and allocates nothing.
    let child =
        unsafe { command.pre_exec(move || set_exit_signal(parent_id, exit_signal)) }.spawn()?;
    Ok(Pid::from_raw(child.id() as i32))
}

/// Requests `exit_signal` for the end of the parent. Fails if that has already ended.
pub fn set_exit_signal(parent_id: Pid, exit_signal: Signal) -> io::Result<()> {
    prctl::set_pdeathsig(exit_signal)?;
    if getppid() == parent_id { Ok(()) } else { Err(Errno::ESRCH.into()) }
}

/// Changes the identity of this process, and the environment of `command`.
pub fn change_user(user: &User, command: &mut Command) -> io::Result<()> {
    if user.uid != geteuid() {
        command.env("HOME", &user.dir).env("USER", &user.name).env("LOGNAME", &user.name);
        initgroups(&CString::new(user.name.as_str())?, user.gid)?;
        setgid(user.gid)?;
        setuid(user.uid)?;
    }
    Ok(())
}

/// Sends `signal` to each listed process, including those that are started meanwhile.
pub fn signal_processes(list_processes: impl Fn() -> Vec<Pid>, signal: Signal) {
    let mut signalled_ids = FxHashSet::default();
    loop {
        let mut process_ids = list_processes();
        process_ids.retain(|&process_id| signalled_ids.insert(process_id));
        process_ids.iter().for_each(|&process_id| signal_process(process_id, signal));
        // Resumed processes can start new ones without end, and those are not stopped.
        if process_ids.is_empty() || signal == Signal::SIGCONT {
            return;
        }
    }
}

fn signal_process(process_id: Pid, signal: Signal) {
    _ = kill(process_id, signal);
    if signal != Signal::SIGSTOP {
        return;
    }
    // While the tracer is stalled, a stop signal stops only the thread that receives it.
    for thread_id in list_ids(&format!("/proc/{process_id}/task")) {
        // SAFETY: the call has no pointer argument.
        unsafe { libc::syscall(libc::SYS_tgkill, process_id.as_raw(), thread_id, libc::SIGSTOP) };
    }
}

/// Returns the process or thread ids in a directory of `/proc`.
pub fn list_ids(path: &str) -> impl Iterator<Item = i32> + use<> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Omits `excluded_ids` and their descendants.
pub fn list_descendants(root_id: Pid, excluded_ids: &[Pid]) -> Vec<Pid> {
    let mut children = FxHashMap::<Pid, Vec<Pid>>::default();
    for process_id in list_ids("/proc") {
        if let Some(parent_id) = read_parent_id(process_id) {
            children.entry(parent_id).or_default().push(Pid::from_raw(process_id));
        }
    }
    let (mut descendants, mut parent_ids) = (Vec::new(), vec![root_id]);
    while let Some(parent_id) = parent_ids.pop() {
        let mut child_ids = children.remove(&parent_id).unwrap_or_default();
        child_ids.retain(|child_id| !excluded_ids.contains(child_id));
        descendants.extend(&child_ids);
        parent_ids.extend(child_ids);
    }
    descendants
}

fn read_parent_id(process_id: i32) -> Option<Pid> {
    read_process_status(process_id).ok().map(|status| status.parent_id)
}

/// Spares `excluded_ids` and their descendants.
pub async fn kill_descendants(command_id: Pid, excluded_ids: &[Pid]) {
    let (start_time, list_processes) =
        (Instant::now(), || list_descendants(getpid(), excluded_ids));
    while let (_, true) = reap_children(command_id, |_, _| {})
        && (excluded_ids.is_empty() || !list_processes().is_empty())
        && start_time.elapsed() < EXIT_TIMEOUT
    {
        signal_processes(list_processes, Signal::SIGKILL);
        sleep(EXIT_POLL_INTERVAL).await;
    }
}

/// Returns whether this process has a child, and reaps none.
pub fn has_children() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(WaitId::All, options).is_ok()
}

/// Returns the command's exit code if it was among the ended children, and whether any child is left.
/// Calls `handle_stop` for each tracee that has stopped.
pub fn reap_children(
    command_id: Pid,
    mut handle_stop: impl FnMut(Pid, WaitStatus),
) -> (Option<u8>, bool) {
    let mut exit_code = None;
    loop {
        match wait(WaitOptions::NOHANG) {
            Ok(Some((id, status))) if status.stopped() => {
                handle_stop(Pid::from_raw(id.as_raw_pid()), status);
            }
            Ok(Some((id, status))) if id.as_raw_pid() == command_id.as_raw() => {
                let signal_code = status.terminating_signal().map(|signal| 128 + signal);
                exit_code = status.exit_status().or(signal_code).map(|code| code as u8);
            }
            Ok(Some(_)) => {}
            Ok(None) => return (exit_code, true),
            Err(_) => return (exit_code, false),
        }
    }
}
