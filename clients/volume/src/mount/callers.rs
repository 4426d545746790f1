//! Determines who has sent a FUSE request.

use std::{
    iter::successors,
    num::NonZeroUsize,
    sync::OnceLock,
    time::{Duration, Instant},
};

use lru::LruCache;
use nix::unistd::{Pid, getpid};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use crate::process_status::{ProcessStatus, read_process_status};

const MAX_CACHED_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The kernel does not cycle through all thread ids within this time.
const CACHE_TIMEOUT: Duration = Duration::from_millis(250);
/// Process ids can be reused during a search, which could then form a cycle.
const MAX_ANCESTOR_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The guard traces the process, so it intercepts its `sync` and `syncfs`. Each change of any other
    /// caller is durable before the reply.
    Traced,
    /// A thread of the command that is not traced.
    Untraced,
    Guard,
    /// The command of another instance of this volume, or of a branch, version or backup of it. Absolute
    /// paths in its files and its configuration name this mount, where it expects its own files.
    OtherInstance,
    /// Any other thread. No watchdog pauses it.
    Outside,
}

pub struct Callers {
    /// The name of each guard of a volume with the same origin.
    pub guard_name: String,
    pub guard_id: OnceLock<Pid>,
    /// Otherwise the guard traces a thread only to pause it.
    is_command_traced: bool,
    /// With the time of each result.
    threads: Mutex<LruCache<u32, (Caller, Instant), FxBuildHasher>>,
}

impl Callers {
    pub fn new(family_id: u32, is_command_traced: bool) -> Self {
        Self {
            // The kernel keeps 15 bytes.
            guard_name: format!("volume-{family_id:08x}"),
            guard_id: OnceLock::new(),
            is_command_traced,
            threads: Mutex::new(LruCache::with_hasher(MAX_CACHED_THREAD_COUNT, FxBuildHasher)),
        }
    }

    /// `thread_id` is 0 for a process outside the PID namespace.
    pub fn classify_thread(&self, thread_id: u32) -> Caller {
        let entry = self.threads.lock().get(&thread_id).copied();
        if let Some((caller, _)) = entry.filter(|entry| entry.1.elapsed() < CACHE_TIMEOUT) {
            return caller;
        }
        let Ok(status) = read_process_status(thread_id as i32) else { return Caller::Outside };
        let caller = match self.guard_id.get() {
            Some(&guard_id)
                if self.is_command_traced && is_traced_by(&status, thread_id, guard_id) =>
            {
                Caller::Traced
            }
            Some(&guard_id) if status.process_id == guard_id => Caller::Guard,
            _ => self.classify_by_ancestors(status),
        };
        self.threads.lock().put(thread_id, (caller, Instant::now()));
        caller
    }

    /// An instance that this instance's command has started is part of that command.
    fn classify_by_ancestors(&self, status: ProcessStatus) -> Caller {
        let read_parent = |it: &ProcessStatus| read_process_status(it.parent_id.as_raw()).ok();
        let (ancestors, mut caller) = (successors(Some(status), read_parent), Caller::Outside);
        for ancestor in
            ancestors.take(MAX_ANCESTOR_COUNT).take_while(|it| it.process_id != getpid())
        {
            if ancestor.name == self.guard_name {
                if ancestor.parent_id == getpid() {
                    return Caller::Untraced;
                }
                caller = Caller::OtherInstance;
            }
        }
        caller
    }
}

/// The workers of `io_uring` are threads that no tracer gets. They make no `sync` call.
fn is_traced_by(status: &ProcessStatus, thread_id: u32, tracer_id: Pid) -> bool {
    let process_id = status.process_id.as_raw();
    status.tracer_id == tracer_id
        || process_id != thread_id as i32
            && read_process_status(process_id).is_ok_and(|it| it.tracer_id == tracer_id)
}
