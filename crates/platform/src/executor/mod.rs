//! Runs the tasks of databases, so that they share CPU time fairly and a stuck one delays no other.
//!
//! tokio's scheduler offers neither through its stable interface: its queues are FIFO, and the last
//! task that a stuck task woke cannot be stolen from its worker. See `journal/executor.md` and
//! `journal/idle-reactors.md`.

mod cpu_yield;
mod idle_signal;
mod supervisor;
mod time_slice;
mod worker;
mod worker_pool;

use std::{sync::Arc, time::Duration};

use pagestore_lifecycle::Spawner;
use pagestore_scheduler::{Consumer, Scheduler};
use pagestore_types::DatabaseId;
use tokio::runtime::Handle;

pub(crate) use self::{
    supervisor::start_workers,
    time_slice::is_in_executor_task,
    worker_pool::{WorkerConfig, WorkerPool},
};
pub use self::{
    time_slice::{move_to_service_worker, yield_after_time_slice},
    worker_pool::PriorityBoost,
};

/// The worker threads of a server, and the tokio runtimes that serve the timers and sockets of one
/// kind of task.
///
/// An executor that is made from a [`Handle`] has no threads, and runs its tasks on that runtime.
/// Tests and the simulation use that.
#[derive(Clone)]
pub struct Executor {
    /// Never empty.
    runtimes: Arc<[Handle]>,
    pool: Option<Arc<WorkerPool>>,
}

impl Executor {
    pub(crate) fn with_pool(pool: Arc<WorkerPool>, runtimes: Vec<Handle>) -> Self {
        Self { runtimes: runtimes.into(), pool: Some(pool) }
    }

    /// Returns a spawner whose tasks are charged to `consumer`. They can run on the thread of an idle
    /// reactor, so a long computation must call [`yield_after_time_slice`] or [`move_to_service_worker`].
    pub fn create_spawner(&self, consumer: Consumer) -> impl Spawner {
        ConsumerSpawner { executor: self, consumer }
    }

    /// Gives the queued and future polls of a database's tasks, on all executors of the server, at least
    /// the share of commits. Returns `None` if the executor has no run queue.
    pub fn boost_tasks(&self, database_id: DatabaseId) -> Option<PriorityBoost> {
        self.pool.as_ref().map(|pool| pool.boost_tasks(database_id))
    }

    /// Returns a runtime like the one where `tokio::spawn` puts a task. Its tasks are not isolated
    /// from each other, so they must be short and never block.
    pub fn get_runtime(&self) -> &Handle {
        &self.runtimes[0]
    }

    /// Lets `scheduler` report the run queue, which all executors of a server share.
    pub fn register_with(&self, scheduler: &Scheduler) {
        self.pool.iter().for_each(|pool| pool.register_with(scheduler));
    }

    /// Returns the total time that threads have spent in the tasks of all executors of the server.
    pub fn get_task_time(&self) -> Duration {
        self.pool.as_ref().map_or(Duration::ZERO, |pool| pool.get_task_time())
    }
}

impl From<Handle> for Executor {
    fn from(runtime: Handle) -> Self {
        Self { runtimes: [runtime].into(), pool: None }
    }
}

/// Returns the total time that the workers of `runtime` have spent in its tasks.
pub fn get_runtime_busy_time(runtime: &Handle) -> Duration {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index)).sum()
}

struct ConsumerSpawner<'a> {
    executor: &'a Executor,
    consumer: Consumer,
}

impl Spawner for ConsumerSpawner<'_> {
    fn spawn_detached(self, future: impl Future<Output = ()> + Send + 'static) {
        let Executor { runtimes, pool } = self.executor;
        match pool {
            Some(pool) => pool.spawn_task(self.consumer, runtimes, Box::pin(future)),
            None => runtimes[0].spawn_detached(future),
        }
    }
}
