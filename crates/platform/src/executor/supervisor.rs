//! Starts the threads of the workers, and replaces those whose task is stuck.
//!
//! A replaced thread finishes its poll on the CPUs of the service workers, and then exits.

use std::{collections::BTreeMap, io, sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use tokio::runtime::{Handle, Runtime};

use super::{
    worker::run_worker,
    worker_pool::{ThreadKey, WorkerConfig, WorkerPool},
};
use crate::{
    set_affinity,
    thread_priority::{lower_thread_priority, read_thread_cpu_time},
};

/// How long one poll may delay the connections and the other tasks of a worker. With the supervisor's
/// interval, it is within the 20 ms by which one database may delay another.
const STUCK_TIMEOUT: Duration = Duration::from_millis(12);
/// A replaced thread keeps its priority until it has used this much more CPU time, because most polls are
/// only slow or preempted. On a saturated host, a low priority delays its task and the exit of the process.
const LOW_PRIORITY_CPU_TIME: Duration = Duration::from_millis(100);
const MAX_REPLACED_THREAD_COUNT: usize = 512;

struct ThreadEntry {
    thread_id: Pid,
    /// The CPU time at which to lower the priority of a replaced thread.
    low_priority_time: Option<Duration>,
}

/// The last thread that exits drops it, and so the runtimes.
struct Supervisor {
    pool: Arc<WorkerPool>,
    runtimes: Vec<Runtime>,
    service_cpus: Vec<usize>,
    /// A thread removes its entry before it exits, so each `thread_id` is valid under the lock.
    threads: Mutex<BTreeMap<ThreadKey, ThreadEntry>>,
}

/// Starts a worker for each of `configs`. Returns their pool and their runtimes.
pub(crate) fn start_workers(
    configs: Vec<WorkerConfig>,
    service_cpus: Vec<usize>,
) -> io::Result<(Arc<WorkerPool>, Vec<Handle>)> {
    let (pool, runtimes) = WorkerPool::create(configs)?;
    let handles = Vec::from_iter(runtimes.iter().map(|runtime| runtime.handle().clone()));
    let threads = Mutex::default();
    let supervisor = Arc::new(Supervisor { pool: pool.clone(), runtimes, service_cpus, threads });
    let worker_count = handles.len();
    let start_threads = move || {
        for worker_index in 0..worker_count {
            let key = ThreadKey { worker_index, generation: 0 };
            supervisor.start_thread(worker_index, move |_| Some(key))?;
        }
        thread::Builder::new().name("supervisor".into()).spawn(|| supervisor.supervise_threads())
    };
    start_threads().inspect_err(|_| pool.stop_workers())?;
    Ok((pool, handles))
}

impl Supervisor {
    /// Starts a thread that runs the worker `worker_index` if `acquire_key` succeeds on it.
    fn start_thread(
        self: &Arc<Self>,
        worker_index: usize,
        acquire_key: impl FnOnce(&Self) -> Option<ThreadKey> + Send + 'static,
    ) -> io::Result<()> {
        let name = self.pool.workers[worker_index].config.thread_name.clone();
        let supervisor = self.clone();
        let run_thread = move || {
            let Self { pool, runtimes, threads, .. } = &*supervisor;
            let Some(key) = acquire_key(&supervisor) else { return };
            set_affinity(None, &pool.workers[worker_index].config.cpus);
            threads
                .lock()
                .insert(key, ThreadEntry { thread_id: gettid(), low_priority_time: None });
            run_worker(pool, key, &runtimes[worker_index]);
            threads.lock().remove(&key);
        };
        thread::Builder::new().name(name).spawn(run_thread).map(drop)
    }

    fn supervise_threads(self: Arc<Self>) {
        set_affinity(None, &self.service_cpus);
        let is_stopped = self.pool.subscribe_to_stop();
        let max_thread_count = self.runtimes.len() + MAX_REPLACED_THREAD_COUNT;
        while !*is_stopped.borrow() {
            for key in self.pool.list_stuck_threads(STUCK_TIMEOUT) {
                if self.threads.lock().len() >= max_thread_count {
                    break;
                }
                // The stuck thread keeps its worker until a successor exists.
                let result = self.start_thread(key.worker_index, move |it| it.replace_thread(key));
                if let Err(error) = result {
                    tracing::error!(%error, "cannot start a worker thread");
                }
            }
            for thread in self.threads.lock().values_mut() {
                let is_due = |time: &mut Duration| *time <= read_thread_cpu_time(thread.thread_id);
                if thread.low_priority_time.take_if(is_due).is_some() {
                    lower_thread_priority(thread.thread_id);
                }
            }
            thread::sleep(STUCK_TIMEOUT / 2);
        }
    }

    fn replace_thread(&self, stuck_key: ThreadKey) -> Option<ThreadKey> {
        let key = self.pool.replace_thread(stuck_key)?;
        if let Some(thread) = self.threads.lock().get_mut(&stuck_key) {
            set_affinity(Some(thread.thread_id), &self.service_cpus);
            thread.low_priority_time =
                Some(read_thread_cpu_time(thread.thread_id) + LOW_PRIORITY_CPU_TIME);
        }
        Some(key)
    }
}
