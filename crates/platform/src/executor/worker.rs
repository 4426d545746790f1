//! The loop of a worker thread, which alternates between its runtime and the run queue.
//!
//! One thread per CPU does all the work, so none is preempted while it holds a lock that a read needs.
//! A task is polled outside the runtime's scheduler. Whatever it wakes goes to a shared queue, and
//! another thread can take the runtime over if the task is stuck.

use std::{
    future::poll_fn,
    ops::ControlFlow::{self, Break, Continue},
    panic::{AssertUnwindSafe, catch_unwind},
    pin::{Pin, pin},
    sync::atomic::Ordering::Relaxed,
    task::Poll,
    time::{Duration, Instant},
};

use pagestore_scheduler::WorkClass;
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Runtime, task::yield_now};

use super::{
    cpu_yield::CpuYielder,
    idle_signal::{IdleSignal, MAX_IDLE_ROUND_TIME},
    time_slice::run_in_time_slice,
    worker_pool::{Task, ThreadKey, WorkerPool},
};

/// How long a request can wait for the tasks that its reactor has started while it was idle.
const REACTOR_TIME_SLICE: Duration = Duration::from_micros(75);
/// Each switch to the runtime costs two system calls and a pass through the run queue, or about 2%.
const SERVICE_TIME_SLICE: Duration = Duration::from_micros(200);
/// A longer poll is charged its CPU time, which takes a system call to read.
const MAX_UNVERIFIED_POLL_TIME: Duration = Duration::from_micros(400);
/// The longest time for which a service worker starts tasks without returning to its runtime.
const MAX_SERVICE_PERIOD: Duration = Duration::from_millis(2);
/// On the only worker of a server, busy connections get this many times as long as flushes and compactions.
const SOLE_WORKER_RUNTIME_WEIGHT: u32 = 8;

/// Returns when the pool is stopped or the thread has been replaced.
pub(super) fn run_worker(pool: &WorkerPool, key: ThreadKey, runtime: &Runtime) {
    let mut is_stopped = pool.subscribe_to_stop();
    let stop = pin!(async { drop(is_stopped.wait_for(|&is_stopped| is_stopped).await) });
    let mut thread = WorkerThread { pool, key, runtime, stop, background_time: Duration::ZERO };
    let _ = match &pool.workers[key.worker_index].idle_signal {
        Some(idle_signal) => thread.run_reactor(idle_signal),
        None => thread.run_service_worker(),
    };
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

struct WorkerThread<'a> {
    pool: &'a WorkerPool,
    key: ThreadKey,
    runtime: &'a Runtime,
    stop: Pin<&'a mut dyn Future<Output = ()>>,
    /// The time in tasks that no client waits for, since the last [`Self::serve_runtime`].
    background_time: Duration,
}

impl WorkerThread<'_> {
    fn run_reactor(&mut self, idle_signal: &IdleSignal) -> ControlFlow<()> {
        loop {
            self.drive_runtime(poll_fn(|context| idle_signal.poll_idle(context)))?;
            self.run_tasks(None, REACTOR_TIME_SLICE)?;
        }
    }

    fn run_service_worker(&mut self) -> ControlFlow<()> {
        let (pool, index) = (self.pool, self.key.worker_index);
        let mut yielder = CpuYielder::new();
        loop {
            let next_task = poll_fn(|context| pool.poll_next_task(index, Some(context.waker())));
            let (mut task, mut duration) = (Some(self.drive_runtime(next_task)?), Duration::ZERO);
            // If both are saturated, the run queue gets as much time as the runtime.
            while self.run_tasks(task.take(), duration.max(SERVICE_TIME_SLICE))? {
                yielder.yield_cpu();
                duration = self.serve_runtime()?.min(MAX_SERVICE_PERIOD);
            }
        }
    }

    /// Runs what is ready in the runtime of a service worker. Returns the time that is now due to the run queue.
    fn serve_runtime(&mut self) -> ControlFlow<(), Duration> {
        let background_time = std::mem::take(&mut self.background_time);
        if self.pool.workers.len() > 1 || background_time.is_zero() {
            return self.run_runtime_round();
        }
        let end_time =
            Instant::now() + SOLE_WORKER_RUNTIME_WEIGHT * background_time.min(SERVICE_TIME_SLICE);
        while self.run_runtime_round()? > MAX_IDLE_ROUND_TIME && Instant::now() < end_time {}
        Continue(Duration::ZERO)
    }

    /// Returns its duration.
    fn run_runtime_round(&mut self) -> ControlFlow<(), Duration> {
        let start_time = Instant::now();
        // The first yield polls the sockets and timers, and the second runs what they woke.
        self.drive_runtime(async {
            yield_now().await;
            yield_now().await;
        })?;
        Continue(start_time.elapsed())
    }

    /// Runs the tasks of the runtime until `future` is ready.
    fn drive_runtime<T>(&mut self, future: impl Future<Output = T>) -> ControlFlow<(), T> {
        let mut future = pin!(future);
        self.runtime.block_on(poll_fn(|context| match self.stop.as_mut().poll(context) {
            Poll::Ready(()) => Poll::Ready(Break(())),
            Poll::Pending => future.as_mut().poll(context).map(Continue),
        }))
    }

    /// Polls `first_task` and further tasks for `duration`. Returns `false` if it ran out of tasks.
    fn run_tasks(
        &mut self,
        mut first_task: Option<Task>,
        duration: Duration,
    ) -> ControlFlow<(), bool> {
        let index = self.key.worker_index;
        let is_on_service_worker = self.pool.workers[index].config.is_service_worker;
        let mut now = Instant::now();
        let (start_time, start_cpu_time, end_time) = (now, get_thread_cpu_time(), now + duration);
        while now < end_time {
            let task = first_task.take().map(Poll::Ready);
            let Poll::Ready(task) = task.unwrap_or_else(|| self.pool.poll_next_task(index, None))
            else {
                return Continue(false);
            };
            let (account, deadline) =
                (task.metadata().clone(), end_time.min(now + SERVICE_TIME_SLICE));
            run_in_time_slice(deadline, is_on_service_worker, || {
                // `Handle::block_on` gives the task the runtime's context and a cooperative budget, but
                // leaves the runtime's scheduler to others. The panic hook has reported any panic.
                let _ = catch_unwind(AssertUnwindSafe(|| {
                    account.runtime.block_on(async { task.run() })
                }));
            });
            let poll_time = now.elapsed();
            // A charge for the time in which the thread was preempted would suspend the task until every
            // other database has had as much, which can take many seconds.
            let mut cost = poll_time;
            if poll_time > MAX_UNVERIFIED_POLL_TIME {
                let cpu_time = get_thread_cpu_time() - start_cpu_time;
                cost = cpu_time.saturating_sub(now - start_time).min(poll_time);
            }
            now += poll_time;
            if account.consumer.class > WorkClass::Commit {
                self.background_time += poll_time;
            }
            account.last_poll_ns.store(cost.as_nanos() as u64, Relaxed);
            if !self.pool.finish_poll(self.key, poll_time) {
                return Break(());
            }
        }
        Continue(true)
    }
}
