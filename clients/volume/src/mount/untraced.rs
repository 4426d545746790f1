//! Controls the processes of a command that is not traced, as far as polling can.
//!
//! The guard has a pipe for each process that it has seen, and for each process group in another session.
//! When the guard ends, the kernel closes the pipe, and sends `SIGKILL` to that owner instead of `SIGIO`.

use std::{
    collections::hash_map::Entry,
    io,
    os::fd::{AsRawFd, IntoRawFd, RawFd},
    sync::Arc,
    time::Duration,
};

use nix::{
    errno::Errno,
    libc::{self, c_int},
    unistd::{Pid, getpgid, getpid, getsid},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    descriptor_tables::{DescriptorTable, DescriptorTables},
    process_tree::list_ids,
    tracer::stop_thread,
};
use crate::process_status::read_process_status;

pub const SCAN_INTERVAL: Duration = Duration::from_millis(25);
const F_SETSIG: c_int = 10;

pub struct UntracedProcesses {
    /// The groups of this session can include processes outside the command.
    job_session_id: Pid,
    /// Whether each process of the machine is a descendant. That never changes, as the guard is a subreaper.
    processes: FxHashMap<i32, bool>,
    /// By process id, or by the negated id of a process group.
    pipes: FxHashMap<i32, (Arc<DescriptorTable>, [RawFd; 2])>,
    tables: DescriptorTables,
}

impl UntracedProcesses {
    pub fn new(job_session_id: Pid) -> Self {
        let (processes, pipes, tables) = Default::default();
        Self { job_session_id, processes, pipes, tables }
    }

    /// Makes the end of this process kill all current descendants.
    pub fn scan_processes(&mut self) {
        let process_ids: FxHashSet<i32> = list_ids("/proc").collect();
        self.processes.retain(|id, _| process_ids.contains(id));
        let (mut owners, job_session_id) = (FxHashSet::default(), self.job_session_id);
        for id in process_ids.into_iter().filter(|&id| self.classify_process(id) == Some(true)) {
            let process_id = Some(Pid::from_raw(id));
            let is_in_other_session = getsid(process_id).is_ok_and(|it| it != job_session_id);
            owners.insert(id);
            owners.extend(
                getpgid(process_id).ok().filter(|_| is_in_other_session).map(|it| -it.as_raw()),
            );
        }
        for (_, (table, descriptors)) in self.pipes.extract_if(|owner, _| !owners.contains(owner)) {
            table.close_descriptors(move || {
                // The group can have a member that the scan has missed.
                _ = set_owner(descriptors, 0);
                // SAFETY: they belong to this table, and have no other user.
                descriptors.into_iter().for_each(|it| unsafe { rustix::io::close(it) });
            });
        }
        for owner in owners {
            if let Entry::Vacant(entry) = self.pipes.entry(owner)
                && let Ok(pipe) = self.tables.open_descriptors(move || create_kill_pipe(owner))
            {
                entry.insert(pipe);
            }
        }
    }

    /// Traces and stops all threads that allow it, so that `SIGCONT` cannot resume them.
    pub fn stop_threads(&self) {
        for (id, _) in self.processes.iter().filter(|entry| *entry.1) {
            list_ids(&format!("/proc/{id}/task")).for_each(|it| _ = stop_thread(Pid::from_raw(it)));
        }
    }

    /// Returns whether the process is a descendant, or `None` if it or an ancestor has just ended.
    fn classify_process(&mut self, id: i32) -> Option<bool> {
        if let Some(&is_descendant) = self.processes.get(&id) {
            return Some(is_descendant);
        }
        let parent_id = read_process_status(id).ok()?.parent_id;
        let is_descendant = parent_id == getpid()
            || parent_id.as_raw() != 0 && self.classify_process(parent_id.as_raw())?;
        self.processes.insert(id, is_descendant);
        Some(is_descendant)
    }
}

/// The kernel closes the ends in any order, and signals the owner of the second one.
fn create_kill_pipe(owner: i32) -> io::Result<[RawFd; 2]> {
    let (reader, writer) = io::pipe()?;
    let descriptors = [reader.as_raw_fd(), writer.as_raw_fd()];
    call_fcntl(descriptors, F_SETSIG, libc::SIGKILL)?;
    call_fcntl(descriptors, libc::F_SETFL, libc::O_ASYNC)?;
    set_owner(descriptors, owner).map(|()| [reader.into_raw_fd(), writer.into_raw_fd()])
}

fn set_owner(descriptors: [RawFd; 2], owner: i32) -> io::Result<()> {
    call_fcntl(descriptors, libc::F_SETOWN, owner)
}

fn call_fcntl(descriptors: [RawFd; 2], command: c_int, argument: c_int) -> io::Result<()> {
    for descriptor in descriptors {
        // SAFETY: the argument of these commands is a number.
        Errno::result(unsafe { libc::fcntl(descriptor, command, argument) })?;
    }
    Ok(())
}
