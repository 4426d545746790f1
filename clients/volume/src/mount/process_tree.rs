//! Starts the command, and signals all its descendants.
//!
//! A process group would not do, because each PostgreSQL backend starts its own session. Instead this
//! process is a subreaper, so every process that the command starts remains its descendant.

use std::{ffi::CString, fs, io, os::unix::process::CommandExt, process::Command};

use nix::{
    errno::Errno,
    sys::{
        prctl,
        signal::{Signal, kill},
    },
    unistd::{Pid, Uid, User, geteuid, getgrouplist, getpid, getppid, setgid, setgroups, setuid},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::RunOptions;
use crate::{Result, VolumeError};

/// The command needs no access to the cluster.
const SECRET_VARIABLES: [&str; 2] = ["PAGESTORE_TOKEN", "PAGESTORE_TOKEN_FILE"];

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

/// The kernel kills the command when the calling thread ends. The caller reaps it.
pub fn spawn_command(options: &RunOptions, user: Option<&User>) -> io::Result<Pid> {
    prctl::set_child_subreaper(true)?;
    let mut command = Command::new(&options.program);
    command.args(&options.arguments);
    for name in SECRET_VARIABLES {
        command.env_remove(name);
    }
    let mut identity = None;
    if let Some(user) = user.filter(|user| user.uid != geteuid()) {
        command.env("HOME", &user.dir).env("USER", &user.name).env("LOGNAME", &user.name);
        let groups = getgrouplist(&CString::new(user.name.as_str())?, user.gid)?;
        identity = Some((user.uid, user.gid, groups));
    }
    let parent_id = getpid();
    let prepare_child = move || {
        if let Some((user_id, group_id, groups)) = &identity {
            setgroups(groups)?;
            setgid(*group_id)?;
            setuid(*user_id)?;
        }
        // A change of the user clears this setting, so it comes last.
        prctl::set_pdeathsig(Signal::SIGKILL)?;
        if getppid() == parent_id { Ok(()) } else { Err(Errno::ESRCH.into()) }
    };
    // SAFETY: `prepare_child` only makes system calls, and allocates nothing.
    let child = unsafe { command.pre_exec(prepare_child) }.spawn()?;
    Ok(Pid::from_raw(child.id() as i32))
}

/// Sends `signal` to each descendant, including those that are started meanwhile.
pub fn signal_descendants(signal: Signal) {
    let mut signalled_ids = FxHashSet::default();
    loop {
        let mut process_ids = list_descendants();
        process_ids.retain(|&process_id| signalled_ids.insert(process_id));
        process_ids.iter().for_each(|&process_id| _ = kill(process_id, signal));
        // Resumed processes can start new ones without end, and those are not stopped.
        if process_ids.is_empty() || signal == Signal::SIGCONT {
            return;
        }
    }
}

fn list_descendants() -> Vec<Pid> {
    let mut children = FxHashMap::<Pid, Vec<Pid>>::default();
    for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
        if let Some(process_id) = entry.file_name().to_str().and_then(|name| name.parse().ok())
            && let Some(parent_id) = read_parent_id(process_id)
        {
            children.entry(parent_id).or_default().push(Pid::from_raw(process_id));
        }
    }
    let (mut descendants, mut parent_ids) = (Vec::new(), vec![getpid()]);
    while let Some(parent_id) = parent_ids.pop() {
        let child_ids = children.remove(&parent_id).unwrap_or_default();
        descendants.extend(&child_ids);
        parent_ids.extend(child_ids);
    }
    descendants
}

fn read_parent_id(process_id: i32) -> Option<Pid> {
    let status = fs::read(format!("/proc/{process_id}/stat")).ok()?;
    // The state and the parent's id follow the name, which is in parentheses.
    let fields = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
    fields.split_whitespace().nth(1)?.parse().ok().map(Pid::from_raw)
}
