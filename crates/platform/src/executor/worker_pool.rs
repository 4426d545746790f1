//! The run queue that all workers share, and the choice of the worker for a task.
//!
//! A server has one *worker* per CPU, each with a single-threaded tokio runtime. The *service workers*
//! divide their time between that runtime and the run queue. The others serve connections, and take a
//! task only while they are idle and the service workers have more than they can start.
//!
//! Invariants:
//! - A service worker registers its waker in the critical section in which it finds the queue empty.
//!   Every task therefore runs, however busy the other workers are. A task that yields may wake no worker,
//!   so a thread that exits after that poll wakes one.
//! - Exactly one thread, that of the current `generation`, may drive a worker's runtime. The generation
//!   changes only while that thread polls a task, and the thread checks it after each poll.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::{Duration, Instant},
};

use async_task::{ScheduleInfo, WithInfo};
use pagestore_scheduler::{Consumer, RunQueue, Scheduler, WorkClass};
use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::watch,
};

use super::{
    idle_signal::IdleSignal,
    time_slice::{is_on_service_worker, requires_service_worker},
};

/// What the switch to a task costs. A new task is charged only this.
const MIN_POLL_COST_NS: u64 = 5000;
/// For name resolution. Disk calls have threads of their own.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
const BOOSTED_CLASS: WorkClass = WorkClass::Commit;

pub(super) type Task = async_task::Runnable<Arc<TaskAccount>>;

pub(super) struct TaskAccount {
    pub consumer: Consumer,
    /// Serves the timers and sockets of the task.
    pub runtime: Handle,
    /// Charged when the task next enters the queue.
    pub last_poll_ns: AtomicU64,
}

pub(crate) struct WorkerConfig {
    pub thread_name: String,
    pub cpus: Vec<usize>,
    pub is_service_worker: bool,
}

pub(super) struct Worker {
    pub config: WorkerConfig,
    /// `None` for a service worker.
    pub idle_signal: Option<Arc<IdleSignal>>,
}

/// One of the successive threads of a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ThreadKey {
    pub worker_index: usize,
    pub generation: u64,
}

pub(crate) struct WorkerPool {
    pub(super) workers: Vec<Worker>,
    state: Mutex<PoolState>,
    has_surplus_tasks: Arc<AtomicBool>,
    spawn_count: AtomicUsize,
    is_stopped: watch::Sender<bool>,
}

struct PoolState {
    queue: RunQueue<Task>,
    /// Tasks that have left `queue`, and that a reactor has passed on to the service workers.
    service_queue: VecDeque<Task>,
    /// The number of [`PriorityBoost`]s of each database that has one.
    boost_counts: BTreeMap<DatabaseId, usize>,
    workers: Vec<WorkerState>,
    /// The service workers that are not polling a task.
    available_service_worker_count: usize,
    task_time: Duration,
}

#[derive(Default)]
struct WorkerState {
    generation: u64,
    poll_start_time: Option<Instant>,
    /// Of a service worker that waits for a task.
    waker: Option<Waker>,
}

/// While it exists, the flushes, compactions and downloads of one database have the share of commits.
#[must_use = "the boost ends when it is dropped"]
pub struct PriorityBoost {
    pool: Arc<WorkerPool>,
    database_id: DatabaseId,
}

impl Drop for PriorityBoost {
    fn drop(&mut self) {
        let boost_counts = &mut self.pool.state.lock().boost_counts;
        if let Some(count @ 2..) = boost_counts.remove(&self.database_id) {
            boost_counts.insert(self.database_id, count - 1);
        }
    }
}

impl PoolState {
    fn count_surplus_tasks(&self) -> usize {
        let worker_count =
            self.available_service_worker_count.saturating_sub(self.service_queue.len());
        self.queue.count_items().saturating_sub(worker_count)
    }
}

impl WorkerPool {
    /// Returns a pool without threads, and the runtime of each worker.
    pub(super) fn create(configs: Vec<WorkerConfig>) -> io::Result<(Arc<Self>, Vec<Runtime>)> {
        let has_surplus_tasks = Arc::<AtomicBool>::default();
        let state = Mutex::new(PoolState {
            queue: RunQueue::new("executor_cpus", configs.len()),
            service_queue: VecDeque::new(),
            boost_counts: BTreeMap::new(),
            workers: configs.iter().map(|_| WorkerState::default()).collect(),
            available_service_worker_count: configs
                .iter()
                .filter(|it| it.is_service_worker)
                .count(),
            task_time: Duration::ZERO,
        });
        let (mut workers, mut runtimes) = (Vec::new(), Vec::new());
        for config in configs {
            let mut builder = Builder::new_current_thread();
            builder.enable_all().max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
            let idle_signal = (!config.is_service_worker)
                .then(|| IdleSignal::install(&mut builder, has_surplus_tasks.clone()));
            runtimes.push(builder.thread_name("resolver").build()?);
            workers.push(Worker { config, idle_signal });
        }
        let (spawn_count, is_stopped) = Default::default();
        Ok((
            Arc::new(Self { workers, state, has_surplus_tasks, spawn_count, is_stopped }),
            runtimes,
        ))
    }

    /// Makes each thread exit after its current poll, without waiting for that.
    pub fn stop_workers(&self) {
        self.is_stopped.send_replace(true);
    }

    pub(super) fn subscribe_to_stop(&self) -> watch::Receiver<bool> {
        self.is_stopped.subscribe()
    }

    pub fn get_task_time(&self) -> Duration {
        self.state.lock().task_time
    }

    pub fn register_with(&self, scheduler: &Scheduler) {
        self.state.lock().queue.register_with(scheduler);
    }

    pub(super) fn boost_tasks(self: &Arc<Self>, database_id: DatabaseId) -> PriorityBoost {
        let mut state = self.state.lock();
        *state.boost_counts.entry(database_id).or_default() += 1;
        let create_consumer = |class| Consumer::new(class, database_id);
        for class in WorkClass::ALL.into_iter().filter(|&class| class > BOOSTED_CLASS) {
            state.queue.move_items(create_consumer(class), create_consumer(BOOSTED_CLASS));
        }
        PriorityBoost { pool: self.clone(), database_id }
    }

    /// The task uses one of `runtimes`.
    pub fn spawn_task(
        self: &Arc<Self>,
        consumer: Consumer,
        runtimes: &[Handle],
        future: Pin<Box<dyn Future<Output = ()> + Send>>,
    ) {
        let runtime = runtimes[self.spawn_count.fetch_add(1, Relaxed) % runtimes.len()].clone();
        let account = Arc::new(TaskAccount { consumer, runtime, last_poll_ns: 0.into() });
        let pool = self.clone();
        let schedule =
            move |task, info: ScheduleInfo| pool.schedule_task(task, info.woken_while_running);
        let (task, handle) =
            async_task::Builder::new().metadata(account).spawn(|_| future, WithInfo(schedule));
        handle.detach();
        self.schedule_task(task, false);
    }

    /// If the task `has_yielded`, the calling worker is about to become available.
    fn schedule_task(&self, task: Task, has_yielded: bool) {
        let account = task.metadata();
        let (mut consumer, cost) = (account.consumer, account.last_poll_ns.load(Relaxed));
        let mut state = self.state.lock();
        if consumer.class > BOOSTED_CLASS && state.boost_counts.contains_key(&consumer.database_id)
        {
            consumer.class = BOOSTED_CLASS;
        }
        match has_yielded && requires_service_worker() {
            true => state.service_queue.push_back(task),
            false => state.queue.push_item(consumer, cost.max(MIN_POLL_COST_NS), task),
        }
        let is_on_service_worker = has_yielded && is_on_service_worker();
        let mut waker = None;
        if state.queue.count_items() + state.service_queue.len() > usize::from(is_on_service_worker)
        {
            // Long work goes to the last service worker first, and leaves the first to short work.
            let mut wakers = state.workers.iter_mut().filter_map(|worker| worker.waker.take());
            waker = if consumer.class <= WorkClass::Commit {
                wakers.next()
            } else {
                wakers.next_back()
            };
        }
        let surplus_count = state.count_surplus_tasks();
        self.publish_surplus(surplus_count > usize::from(is_on_service_worker));
        drop(state);
        if waker.is_none() && surplus_count > usize::from(has_yielded) {
            let mut signals = self.workers.iter().rev().filter_map(|it| it.idle_signal.as_ref());
            waker = signals.find_map(|signal| signal.claim_parked_waker());
        }
        waker.into_iter().for_each(Waker::wake);
    }

    /// Every reactor reads the flag before it parks, so it is written only when it changes.
    fn publish_surplus(&self, has_surplus_tasks: bool) {
        if self.has_surplus_tasks.load(Relaxed) != has_surplus_tasks {
            self.has_surplus_tasks.store(has_surplus_tasks, Relaxed);
        }
    }

    /// Takes the next task for the worker `index`, which must then call [`Self::finish_poll`]. If there
    /// is none, a service worker can leave a `waker`.
    pub(super) fn poll_next_task(&self, index: usize, waker: Option<&Waker>) -> Poll<Task> {
        let is_service_worker = self.workers[index].config.is_service_worker;
        let mut state = self.state.lock();
        let task = match is_service_worker {
            true => state.service_queue.pop_front().or_else(|| state.queue.pop_item()),
            false => (state.count_surplus_tasks() > 0).then(|| state.queue.pop_item()).flatten(),
        };
        state.workers[index].poll_start_time = task.as_ref().map(|_| Instant::now());
        state.workers[index].waker = waker.filter(|_| task.is_none()).cloned();
        state.available_service_worker_count -= usize::from(is_service_worker && task.is_some());
        self.publish_surplus(state.count_surplus_tasks() > 0);
        task.map_or(Poll::Pending, Poll::Ready)
    }

    /// Returns `false` if the thread has been replaced, and must exit.
    pub(super) fn finish_poll(&self, thread: ThreadKey, poll_time: Duration) -> bool {
        let mut state = self.state.lock();
        state.task_time += poll_time;
        let is_current = state.workers[thread.worker_index].generation == thread.generation;
        if is_current {
            self.release_worker(&mut state, thread.worker_index);
        } else if state.queue.count_items() + state.service_queue.len() > 0 {
            // If the task has yielded, `schedule_task` has left it to this thread.
            let waker = state.workers.iter_mut().find_map(|worker| worker.waker.take());
            drop(state);
            waker.into_iter().for_each(Waker::wake);
        }
        is_current
    }

    fn release_worker(&self, state: &mut PoolState, index: usize) {
        state.workers[index].poll_start_time = None;
        state.available_service_worker_count +=
            usize::from(self.workers[index].config.is_service_worker);
        self.publish_surplus(state.count_surplus_tasks() > 0);
    }

    /// Lists the current threads whose poll has lasted for `timeout`.
    pub(super) fn list_stuck_threads(&self, timeout: Duration) -> Vec<ThreadKey> {
        let (state, now) = (self.state.lock(), Instant::now());
        (state.workers.iter().enumerate())
            .filter(|(_, worker)| worker.poll_start_time.is_some_and(|time| now - time >= timeout))
            .map(|(worker_index, worker)| ThreadKey { worker_index, generation: worker.generation })
            .collect()
    }

    /// Makes the caller the successor of `stuck_thread`, unless that has left its task or has one.
    pub(super) fn replace_thread(&self, stuck_thread: ThreadKey) -> Option<ThreadKey> {
        let ThreadKey { worker_index, generation } = stuck_thread;
        let mut state = self.state.lock();
        let worker = &mut state.workers[worker_index];
        if worker.generation != generation || worker.poll_start_time.is_none() {
            return None;
        }
        worker.generation += 1;
        self.release_worker(&mut state, worker_index);
        Some(ThreadKey { worker_index, generation: generation + 1 })
    }
}
