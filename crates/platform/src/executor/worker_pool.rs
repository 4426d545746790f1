//! The threads of an executor.
//!
//! A worker alternates between two activities: it polls tasks from the fair run queue, and it drives
//! the tokio runtime by calling `block_on`, which any thread may do. One thread per CPU therefore does
//! all the work, and none is preempted by another while it holds a lock that a reactor needs.
//!
//! Invariants:
//! - A task is polled outside the runtime's scheduler. Whatever it wakes goes to a shared queue, and
//!   any other worker can drive the runtime meanwhile.
//! - A worker is *stuck* while one poll has lasted for `stuck_timeout`. The supervisor keeps
//!   `target_worker_count` workers that are not stuck. A surplus worker exits between two polls.
//! - An idle worker registers its waker in the critical section in which it finds the queue empty.

use std::{
    cell::Cell,
    collections::BTreeMap,
    future::poll_fn,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use pagestore_scheduler::{Consumer, RunQueue, Scheduler, WorkClass};
use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use tokio::{
    runtime::{Handle, Runtime},
    task::yield_now,
};

use crate::set_affinity;

/// A busy worker drives the runtime this often. Each time costs two system calls, or about 1%.
const RUNTIME_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// What the switch to a task costs. A new task is charged only this.
const MIN_POLL_COST_NS: u64 = 5000;
/// Bounds the threads that replace stuck ones.
const MAX_WORKER_COUNT: usize = 256;

thread_local! {
    static IS_WORKER_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_worker_thread() -> bool {
    IS_WORKER_THREAD.get()
}

type Task = async_task::Runnable<Arc<TaskAccount>>;
type WorkerId = u64;

struct TaskAccount {
    consumer: Consumer,
    /// Charged when the task next enters the queue.
    last_poll_ns: AtomicU64,
}

pub(crate) struct PoolConfig {
    pub thread_name: &'static str,
    pub resource_name: &'static str,
    /// The most workers that run at once, apart from stuck ones.
    pub worker_count: usize,
    pub stuck_timeout: Duration,
    pub prepare_thread: fn(),
}

pub(crate) struct WorkerPool {
    config: PoolConfig,
    runtime: Handle,
    state: Mutex<PoolState>,
    /// Orders the changes of affinity, which are too slow to make under the lock of `state`.
    affinity_lock: Mutex<()>,
}

struct PoolState {
    queue: RunQueue<Task>,
    workers: BTreeMap<WorkerId, Worker>,
    next_worker_id: WorkerId,
    /// Zero once the pool is stopped.
    target_worker_count: usize,
    cpus: Vec<usize>,
    /// Whether each worker has CPUs of its own. Workers wake each other, so the kernel would
    /// otherwise keep them all on one CPU.
    divides_cpus: bool,
    task_time: Duration,
    /// The part of `task_time` for which a client was waiting.
    awaited_task_time: Duration,
}

#[derive(Default)]
struct Worker {
    thread_id: Option<Pid>,
    poll_start_time: Option<Instant>,
    is_stuck: bool,
    idle_waker: Option<Waker>,
}

impl PoolState {
    fn count_available_workers(&self) -> usize {
        self.workers.values().filter(|worker| !worker.is_stuck).count()
    }

    fn list_affinities(&self) -> Vec<(Pid, Vec<usize>)> {
        let group_count = if self.divides_cpus { self.target_worker_count.max(1) } else { 1 };
        let select_cpus =
            |index| self.cpus.iter().copied().skip(index).step_by(group_count).collect();
        let thread_ids = self.workers.values().filter_map(|worker| worker.thread_id);
        thread_ids.zip((0..group_count).cycle().map(select_cpus)).collect()
    }

    fn take_idle_waker(&mut self) -> Option<Waker> {
        self.workers.values_mut().find_map(|worker| worker.idle_waker.take())
    }

    fn get_worker(&mut self, worker_id: WorkerId) -> &mut Worker {
        self.workers.get_mut(&worker_id).expect("only a worker removes its own entry")
    }
}

impl WorkerPool {
    /// Starts a pool on `cpus`. The last of its threads drops `runtime`.
    pub fn start(config: PoolConfig, runtime: Runtime, cpus: Vec<usize>) -> io::Result<Arc<Self>> {
        let state = Mutex::new(PoolState {
            queue: RunQueue::new(config.resource_name, config.worker_count),
            workers: BTreeMap::new(),
            next_worker_id: 0,
            target_worker_count: config.worker_count.min(cpus.len()),
            cpus: cpus.clone(),
            divides_cpus: false,
            task_time: Duration::ZERO,
            awaited_task_time: Duration::ZERO,
        });
        let pool = Arc::new(Self {
            config,
            runtime: runtime.handle().clone(),
            state,
            affinity_lock: Mutex::default(),
        });
        let supervised_pool = pool.clone();
        thread::Builder::new().name("supervisor".into()).spawn(move || {
            set_affinity(None, &cpus);
            supervised_pool.supervise_workers(&Arc::new(runtime));
        })?;
        Ok(pool)
    }

    /// Makes each worker exit after its current poll, without waiting for that.
    pub fn stop_workers(&self) {
        self.state.lock().target_worker_count = 0;
    }

    /// Confines the workers to `cpus`, and runs at most one on each.
    pub fn set_cpus(&self, cpus: Vec<usize>) {
        let mut state = self.state.lock();
        if state.cpus == cpus || state.target_worker_count == 0 {
            return;
        }
        state.target_worker_count = self.config.worker_count.min(cpus.len());
        (state.cpus, state.divides_cpus) = (cpus, true);
        drop(state);
        self.apply_affinities();
    }

    fn apply_affinities(&self) {
        let _writer = self.affinity_lock.lock();
        let affinities = self.state.lock().list_affinities();
        affinities.iter().for_each(|(thread_id, cpus)| set_affinity(Some(*thread_id), cpus));
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    pub fn get_task_time(&self) -> Duration {
        self.state.lock().task_time
    }

    pub fn get_awaited_task_time(&self) -> Duration {
        self.state.lock().awaited_task_time
    }

    pub fn register_with(&self, scheduler: &Scheduler) {
        self.state.lock().queue.register_with(scheduler);
    }

    pub fn spawn_task(
        self: &Arc<Self>,
        consumer: Consumer,
        future: Pin<Box<dyn Future<Output = ()> + Send>>,
    ) {
        let (pool, account) = (self.clone(), TaskAccount { consumer, last_poll_ns: 0.into() });
        let builder = async_task::Builder::new().metadata(Arc::new(account));
        let (task, handle) = builder.spawn(|_| future, move |task| pool.schedule_task(task));
        handle.detach();
        self.schedule_task(task);
    }

    fn schedule_task(&self, task: Task) {
        let account = task.metadata();
        let (consumer, cost) = (account.consumer, account.last_poll_ns.load(Relaxed));
        let mut state = self.state.lock();
        state.queue.push_item(consumer, cost.max(MIN_POLL_COST_NS), task);
        let idle_waker = state.take_idle_waker();
        drop(state);
        idle_waker.into_iter().for_each(Waker::wake);
    }

    fn supervise_workers(self: &Arc<Self>, runtime: &Arc<Runtime>) {
        loop {
            let mut state = self.state.lock();
            for worker in state.workers.values_mut() {
                let poll_time = worker.poll_start_time.map(|time| time.elapsed());
                worker.is_stuck = poll_time >= Some(self.config.stuck_timeout);
            }
            let available_count = state.count_available_workers();
            if available_count < state.target_worker_count && state.workers.len() < MAX_WORKER_COUNT
            {
                drop(state);
                match self.start_worker(runtime.clone()) {
                    Ok(()) => continue,
                    Err(error) => tracing::error!(%error, "cannot start a worker thread"),
                }
            } else if available_count > state.target_worker_count {
                state.take_idle_waker().into_iter().for_each(Waker::wake);
                drop(state);
            } else if state.target_worker_count == 0 {
                return;
            } else {
                drop(state);
            }
            thread::sleep(self.config.stuck_timeout / 2);
        }
    }

    fn start_worker(self: &Arc<Self>, runtime: Arc<Runtime>) -> io::Result<()> {
        let mut state = self.state.lock();
        let (pool, worker_id) = (self.clone(), state.next_worker_id);
        state.next_worker_id += 1;
        state.workers.insert(worker_id, Worker::default());
        drop(state);
        let builder = thread::Builder::new().name(self.config.thread_name.into());
        let result = builder.spawn(move || pool.run_worker(worker_id, &runtime));
        result.map(drop).inspect_err(|_| drop(self.state.lock().workers.remove(&worker_id)))
    }

    fn run_worker(&self, worker_id: WorkerId, runtime: &Runtime) {
        IS_WORKER_THREAD.set(true);
        (self.config.prepare_thread)();
        self.state.lock().get_worker(worker_id).thread_id = Some(gettid());
        self.apply_affinities();

        let mut runtime_poll_time = Instant::now();
        loop {
            let task = match self.poll_next_task(worker_id, None) {
                Poll::Ready(task) => task,
                Poll::Pending => {
                    let next_task = poll_fn(|it| self.poll_next_task(worker_id, Some(it.waker())));
                    runtime.block_on(next_task).inspect(|_| runtime_poll_time = Instant::now())
                }
            };
            let Some(task) = task else { return self.apply_affinities() };
            self.run_task(worker_id, task);
            if runtime_poll_time.elapsed() >= RUNTIME_POLL_INTERVAL {
                // The first yield polls the sockets and timers, and the second runs what they woke.
                runtime.block_on(async {
                    yield_now().await;
                    yield_now().await;
                });
                runtime_poll_time = Instant::now();
            }
        }
    }

    /// Returns `None` if the worker must exit.
    fn poll_next_task(&self, worker_id: WorkerId, waker: Option<&Waker>) -> Poll<Option<Task>> {
        let mut state = self.state.lock();
        if state.count_available_workers() > state.target_worker_count {
            state.workers.remove(&worker_id);
            // This worker may have been woken for a task.
            state.take_idle_waker().into_iter().for_each(Waker::wake);
            return Poll::Ready(None);
        }
        let task = state.queue.pop_item();
        let worker = state.get_worker(worker_id);
        worker.poll_start_time = task.as_ref().map(|_| Instant::now());
        worker.idle_waker = waker.filter(|_| task.is_none()).cloned();
        task.map_or(Poll::Pending, |task| Poll::Ready(Some(task)))
    }

    fn run_task(&self, worker_id: WorkerId, task: Task) {
        let (account, start_time) = (task.metadata().clone(), Instant::now());
        // `Handle::block_on` gives the task the runtime's context and a cooperative budget, but leaves
        // the runtime's scheduler to others. The panic hook has reported any panic.
        let _ = catch_unwind(AssertUnwindSafe(|| self.runtime.block_on(async { task.run() })));
        let poll_time = start_time.elapsed();
        account.last_poll_ns.store(poll_time.as_nanos() as u64, Relaxed);
        let mut state = self.state.lock();
        state.task_time += poll_time;
        if matches!(account.consumer.class, WorkClass::Read | WorkClass::Commit) {
            state.awaited_task_time += poll_time;
        }
        let worker = state.get_worker(worker_id);
        (worker.poll_start_time, worker.is_stuck) = (None, false);
    }
}
