//! The threads of a server process.

use std::{
    io,
    num::NonZeroUsize,
    sync::{Arc, atomic::AtomicUsize},
    thread,
    time::Duration,
};

use tokio::runtime::{Builder, Handle};

use crate::{
    Executor, Reactors,
    cpu_plan::CpuPlan,
    executor::{PoolConfig, WorkerPool},
    list_allowed_cpus, set_affinity,
    thread_priority::{lower_thread_priority, shorten_time_slice},
};

/// For name resolution. Disk calls have threads of their own.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// How long one poll may delay the other tasks of a worker. With the supervisor's interval, the first
/// is within the 20 ms by which one database may delay another. A second background worker on the
/// same CPU preempts the first while it holds locks, so it starts only after a longer time.
const FOREGROUND_STUCK_TIMEOUT: Duration = Duration::from_millis(12);
const BACKGROUND_STUCK_TIMEOUT: Duration = Duration::from_millis(100);
/// Each executor's share of a pinned server is one CPU in this many.
const CPUS_PER_RUNTIME_THREAD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuntimeConfig {
    pub reactor_count: usize,
    pub foreground_thread_count: usize,
    pub background_thread_count: usize,
    /// Assigns threads to CPUs. Only for a process that has its CPUs to itself.
    pub pins_threads: bool,
}

impl Default for RuntimeConfig {
    /// Derives the thread counts from the CPUs that this process may use.
    fn default() -> Self {
        let cpu_count = count_usable_cpus();
        Self {
            reactor_count: cpu_count,
            foreground_thread_count: (cpu_count / 4).clamp(2, 8),
            background_thread_count: (cpu_count / 2).clamp(2, 16),
            // A quota below the allowed CPUs means that they are shared.
            pins_threads: list_allowed_cpus().is_ok_and(|cpus| cpus.len() == cpu_count),
        }
    }
}

fn count_usable_cpus() -> usize {
    thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// The threads of a server. Dropping it tells them to exit, and waits for none, since one may be stuck.
///
/// - Each *reactor* is a single-threaded runtime on its own thread, for connections and reads.
/// - The *log* runtime is one thread that writes segments. It shares the CPUs of the executors.
/// - The *foreground* executor is for short, latency-sensitive work that belongs to no connection.
/// - The *background* executor runs at low scheduling priority.
pub struct Runtimes {
    reactors: Reactors,
    log_runtime: Handle,
    primary_reactor_count: Option<Arc<AtomicUsize>>,
    service_cpus: Vec<usize>,
    /// Of the foreground and the background executor.
    pools: [Arc<WorkerPool>; 2],
}

impl Runtimes {
    pub fn start(config: RuntimeConfig) -> io::Result<Self> {
        if config.reactor_count == 0
            || config.foreground_thread_count == 0
            || config.background_thread_count == 0
        {
            let message = format!("every thread count must be at least 1 in {config:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let cpus = list_allowed_cpus()?;
        let plan = CpuPlan::new(cpus.clone()).filter(|_| config.pins_threads);
        let select_cpu = |index| plan.as_ref().map(|plan| plan.get_reactor_cpu(index));
        let reactors = Reactors::start(config.reactor_count, select_cpu)?;

        let [foreground_cpus, background_cpus] = match &plan {
            Some(plan) => plan.select_pool_cpus(plan.count_exclusive_cpus()),
            None => [cpus.clone(), cpus.clone()],
        };
        let foreground = PoolConfig {
            thread_name: "foreground",
            resource_name: "foreground_cpus",
            worker_count: config.foreground_thread_count,
            stuck_timeout: FOREGROUND_STUCK_TIMEOUT,
            prepare_thread: || {},
        };
        let background = PoolConfig {
            thread_name: "background",
            resource_name: "background_cpus",
            worker_count: config.background_thread_count,
            stuck_timeout: BACKGROUND_STUCK_TIMEOUT,
            prepare_thread: lower_thread_priority,
        };
        let pools =
            [start_pool(foreground, foreground_cpus)?, start_pool(background, background_cpus)?];

        let (mut primary_reactor_count, mut service_cpus) = (None, cpus);
        if let Some(plan) = plan {
            service_cpus.drain(..plan.count_exclusive_cpus());
            let primary_count = primary_reactor_count
                .insert(Arc::new(AtomicUsize::new(
                    plan.count_exclusive_cpus().min(config.reactor_count),
                )))
                .clone();
            pools[0].get_runtime().spawn(plan.lend_idle_cpus(
                reactors.get_runtimes().to_vec(),
                pools.clone(),
                primary_count,
            ));
        }
        let log_cpus = service_cpus.clone();
        let log_runtime = reactors.start_companion("segments", move || {
            set_affinity(None, &log_cpus);
            shorten_time_slice();
        })?;
        Ok(Self { reactors, log_runtime, primary_reactor_count, service_cpus, pools })
    }

    /// Returns the changing number of first reactors that have their CPUs to themselves, if threads are pinned.
    pub fn get_primary_reactor_count(&self) -> Option<Arc<AtomicUsize>> {
        self.primary_reactor_count.clone()
    }

    /// Returns the CPUs that no reactor has to itself.
    pub fn get_service_cpus(&self) -> &[usize] {
        &self.service_cpus
    }

    pub fn get_reactors(&self) -> &[Handle] {
        self.reactors.get_runtimes()
    }

    pub fn get_log_runtime(&self) -> &Handle {
        &self.log_runtime
    }

    pub fn get_foreground(&self) -> Executor {
        Executor::with_pool(self.pools[0].clone())
    }

    pub fn get_background(&self) -> Executor {
        Executor::with_pool(self.pools[1].clone())
    }
}

impl Drop for Runtimes {
    fn drop(&mut self) {
        self.pools.iter().for_each(|pool| pool.stop_workers());
    }
}

/// The workers drive the runtime themselves, unless the machine is so large that one CPU cannot carry
/// its traffic to object storage.
fn start_pool(config: PoolConfig, cpus: Vec<usize>) -> io::Result<Arc<WorkerPool>> {
    let thread_count =
        (count_usable_cpus() / CPUS_PER_RUNTIME_THREAD).clamp(1, config.worker_count);
    let mut builder = match thread_count {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let (prepare_thread, thread_cpus) = (config.prepare_thread, cpus.clone());
    builder
        .enable_all()
        .worker_threads(thread_count)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name(format!("{}-io", config.thread_name))
        .on_thread_start(move || {
            prepare_thread();
            set_affinity(None, &thread_cpus);
        });
    // tokio panics if it cannot create the first thread of a multi-threaded runtime.
    let runtime = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| builder.build()))
        .map_err(|_| io::Error::from_raw_os_error(libc::EAGAIN))??;
    WorkerPool::start(config, runtime, cpus)
}
