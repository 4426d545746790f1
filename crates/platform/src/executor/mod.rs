//! Runs the tasks of databases, so that they share CPU time fairly and a stuck one delays no other.
//!
//! tokio's scheduler offers neither through its stable interface: its queues are FIFO, and the last
//! task that a stuck task woke cannot be stolen from its worker. See `journal/executor.md`.

mod worker_pool;

use std::{sync::Arc, time::Duration};

use pagestore_lifecycle::Spawner;
use pagestore_scheduler::{Consumer, Scheduler};
use tokio::runtime::Handle;

pub(crate) use self::worker_pool::{PoolConfig, WorkerPool, is_worker_thread};

/// A pool of worker threads, and the tokio runtime that serves their timers and sockets.
///
/// An executor that is made from a [`Handle`] has no threads, and runs its tasks on that runtime.
/// Tests and the simulation use that.
#[derive(Clone)]
pub struct Executor {
    runtime: Handle,
    pool: Option<Arc<WorkerPool>>,
}

impl Executor {
    pub(crate) fn with_pool(pool: Arc<WorkerPool>) -> Self {
        Self { runtime: pool.get_runtime().clone(), pool: Some(pool) }
    }

    /// Returns a spawner whose tasks are charged to `consumer`.
    pub fn create_spawner(&self, consumer: Consumer) -> impl Spawner {
        ConsumerSpawner { executor: self, consumer }
    }

    /// Returns the runtime, which is also where `tokio::spawn` puts a task. Its tasks run ahead of
    /// the executor's and are not isolated from each other, so they must be short and never block.
    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    pub fn register_with(&self, scheduler: &Scheduler) {
        self.pool.iter().for_each(|pool| pool.register_with(scheduler));
    }

    /// Returns the total time that threads have spent in the tasks of this executor and its runtime.
    pub fn get_busy_time(&self) -> Duration {
        let task_time = self.pool.as_ref().map_or(Duration::ZERO, |pool| pool.get_task_time());
        task_time + get_runtime_busy_time(&self.runtime)
    }
}

impl From<Handle> for Executor {
    fn from(runtime: Handle) -> Self {
        Self { runtime, pool: None }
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
        match &self.executor.pool {
            Some(pool) => pool.spawn_task(self.consumer, Box::pin(future)),
            None => self.executor.runtime.spawn_detached(future),
        }
    }
}
