//! The threads of a server process. See `journal/thread-placement.md` and `journal/idle-reactors.md`.

use std::{io, num::NonZeroUsize, sync::Arc, thread};

use tokio::runtime::Handle;

use crate::{
    Executor, Reactors,
    executor::{WorkerConfig, WorkerPool, start_workers},
    list_allowed_cpus, set_affinity,
    thread_priority::{raise_thread_priority, shorten_time_slice},
};

/// One worker in this many is a service worker.
const WORKERS_PER_SERVICE_WORKER: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuntimeConfig {
    /// How many of the first workers may serve connections.
    pub reactor_count: usize,
    /// It is raised to `reactor_count`.
    pub worker_count: usize,
    /// Assigns threads to CPUs. Only for a process that has its CPUs to itself.
    pub pins_threads: bool,
}

impl Default for RuntimeConfig {
    /// Derives the thread counts from the CPUs that this process may use.
    fn default() -> Self {
        let cpu_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            reactor_count: cpu_count,
            worker_count: cpu_count,
            // A quota below the allowed CPUs means that they are shared.
            pins_threads: list_allowed_cpus().is_ok_and(|cpus| cpus.len() == cpu_count),
        }
    }
}

/// The threads of a server. Dropping it tells them to exit, and waits for none, since one may be stuck.
///
/// - Each *worker* is a single-threaded runtime on its own thread. It is a *reactor* if it may serve
///   connections.
/// - The last quarter are the *service workers*. They run the tasks of both executors, and their
///   runtimes have the executors' timers and sockets. The other workers run those tasks while idle.
/// - The *foreground* executor is for short, latency-sensitive work that belongs to no connection.
/// - The *background* executor has other runtimes, so that its transfers do not delay that work.
/// - The *log* runtime is one thread that writes segments. It shares the first service worker's CPU.
pub struct Runtimes {
    pool: Arc<WorkerPool>,
    reactors: Vec<Handle>,
    primary_reactor_count: usize,
    service_runtimes: Vec<Handle>,
    service_cpus: Vec<usize>,
    log_thread: Reactors,
}

impl Runtimes {
    pub fn start(config: RuntimeConfig) -> io::Result<Self> {
        if config.reactor_count == 0 {
            let message = format!("reactor_count must be at least 1 in {config:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let cpus = list_allowed_cpus()?;
        let select_cpus = |index: usize| match config.pins_threads {
            true => vec![cpus[index % cpus.len()]],
            false => cpus.clone(),
        };
        let worker_count = config.worker_count.max(config.reactor_count);
        let primary_count = worker_count - (worker_count / WORKERS_PER_SERVICE_WORKER).max(1);
        let mut service_cpus = Vec::from_iter((primary_count..worker_count).flat_map(select_cpus));
        service_cpus.sort_unstable();
        service_cpus.dedup();

        // The last CPU has the long tasks and the first touches of memory, which the kernel does not
        // preempt. See `journal/segment-thread-placement.md`.
        let has_log_cpu = config.pins_threads && service_cpus.len() > 1;
        let log_cpus = if has_log_cpu { vec![service_cpus[0]] } else { service_cpus.clone() };
        let log_thread = Reactors::start_single("segments", move || {
            set_affinity(None, &log_cpus);
            if has_log_cpu {
                raise_thread_priority();
            }
            shorten_time_slice();
        })?;
        let configs = (0..worker_count).map(|index| {
            let is_service_worker = index >= primary_count;
            let role = if is_service_worker { "service" } else { "reactor" };
            let (thread_name, cpus) = (format!("{role}-{index}"), select_cpus(index));
            WorkerConfig { thread_name, cpus, is_service_worker }
        });
        let (pool, runtimes) = start_workers(configs.collect(), service_cpus.clone())?;
        Ok(Self {
            pool,
            reactors: runtimes[..config.reactor_count].to_vec(),
            primary_reactor_count: primary_count.clamp(1, config.reactor_count),
            service_runtimes: runtimes[primary_count..].to_vec(),
            service_cpus,
            log_thread,
        })
    }

    /// Returns the number of first reactors that should have the connections, unless they are saturated.
    /// The others are service workers.
    pub fn get_primary_reactor_count(&self) -> usize {
        self.primary_reactor_count
    }

    /// Returns the CPUs of the service workers.
    pub fn get_service_cpus(&self) -> &[usize] {
        &self.service_cpus
    }

    pub fn get_reactors(&self) -> &[Handle] {
        &self.reactors
    }

    pub fn get_log_runtime(&self) -> &Handle {
        &self.log_thread.get_runtimes()[0]
    }

    pub fn get_foreground(&self) -> Executor {
        let runtimes = &self.service_runtimes[..(self.service_runtimes.len() / 2).max(1)];
        Executor::with_pool(self.pool.clone(), runtimes.to_vec())
    }

    pub fn get_background(&self) -> Executor {
        let runtimes = &self.service_runtimes[self.service_runtimes.len() / 2..];
        Executor::with_pool(self.pool.clone(), runtimes.to_vec())
    }
}

impl Drop for Runtimes {
    fn drop(&mut self) {
        self.pool.stop_workers();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn log_thread_uses_only_the_first_service_cpu() {
        let config = RuntimeConfig { reactor_count: 1, worker_count: 16, pins_threads: true };
        let runtimes = Runtimes::start(config).unwrap();
        let (sender, receiver) = mpsc::channel();
        runtimes.get_log_runtime().spawn(async move { sender.send(list_allowed_cpus().unwrap()) });
        assert_eq!(receiver.recv().unwrap(), runtimes.get_service_cpus()[..1]);
    }
}
