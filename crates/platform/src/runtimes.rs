//! The threads of a server process.

use std::{
    io,
    num::NonZeroUsize,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::watch,
};

use crate::{
    cpu_plan::{CpuPlan, list_allowed_cpus},
    cpu_pool::CpuPool,
    thread_priority::lower_thread_priority,
};

const MAX_BLOCKING_THREAD_COUNT: usize = 64;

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
        let cpu_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            reactor_count: cpu_count,
            foreground_thread_count: (cpu_count / 4).clamp(2, 8),
            background_thread_count: (cpu_count / 2).clamp(2, 16),
            // A quota below the allowed CPUs means that they are shared.
            pins_threads: list_allowed_cpus().is_ok_and(|cpus| cpus.len() == cpu_count),
        }
    }
}

/// The runtimes of a server. Create and drop it outside any runtime.
///
/// - Each *reactor* is a single-threaded runtime on its own thread, for connections and reads.
/// - The *foreground* runtime is for short, latency-sensitive work that belongs to no connection.
/// - The *background* runtime and its blocking pool run at low scheduling priority.
pub struct Runtimes {
    reactors: Vec<Handle>,
    /// Dropping the sender stops the reactor threads.
    _reactor_lifetime: watch::Sender<()>,
    reserve_reactor_count: usize,
    service_cpus: Vec<usize>,
    foreground: Runtime,
    background: Runtime,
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
        let plan = if config.pins_threads { CpuPlan::new(list_allowed_cpus()?) } else { None };
        let plan = plan.map(Arc::new);
        let reactor_lifetime = watch::Sender::new(());
        let reactors: Vec<_> = (0..config.reactor_count)
            .map(|index| start_reactor(index, plan.clone(), reactor_lifetime.subscribe()))
            .collect::<io::Result<_>>()?;
        let pool = plan.as_ref().map(|plan| &plan.foreground);
        let foreground = configure_builder(&mut create_pool_builder(pool, || {}), "foreground")
            .worker_threads(config.foreground_thread_count)
            .build()?;
        let pool = plan.as_ref().map(|plan| &plan.background);
        let background =
            configure_builder(&mut create_pool_builder(pool, lower_thread_priority), "background")
                .worker_threads(config.background_thread_count)
                .build()?;
        let (mut reserve_reactor_count, mut service_cpus) = (0, list_allowed_cpus()?);
        if let Some(plan) = plan {
            service_cpus.drain(..plan.count_exclusive_cpus());
            reserve_reactor_count = reactors.len().saturating_sub(plan.count_exclusive_cpus());
            foreground.spawn(plan.lend_idle_cpus(reactors.clone()));
        }
        Ok(Self {
            reactors,
            _reactor_lifetime: reactor_lifetime,
            reserve_reactor_count,
            service_cpus,
            foreground,
            background,
        })
    }

    /// Returns how many of the last reactors share their CPU with the other runtimes.
    pub fn get_reserve_reactor_count(&self) -> usize {
        self.reserve_reactor_count
    }

    /// Returns the CPUs that no reactor has to itself.
    pub fn get_service_cpus(&self) -> &[usize] {
        &self.service_cpus
    }

    pub fn get_reactors(&self) -> &[Handle] {
        &self.reactors
    }

    pub fn get_foreground(&self) -> &Handle {
        self.foreground.handle()
    }

    pub fn get_background(&self) -> &Handle {
        self.background.handle()
    }

    /// Runs `future` on the calling thread, in the context of the foreground runtime.
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        self.foreground.block_on(future)
    }

    /// Drops all tasks. Unlike `drop`, abandons the threads that are still stuck after `timeout`.
    pub fn shut_down(self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        self.foreground.shutdown_timeout(timeout);
        self.background.shutdown_timeout(deadline.saturating_duration_since(Instant::now()));
    }
}

/// Returns a builder for a runtime in which a task that occupies its thread delays no other task.
///
/// By default, the last task that it woke stays in its worker's LIFO slot, which other workers
/// cannot steal from, and nobody polls timers and sockets if that worker was the one to do so.
fn create_pool_builder(pool: Option<&Arc<CpuPool>>, prepare_thread: fn()) -> Builder {
    let mut builder = Builder::new_multi_thread();
    #[cfg(tokio_unstable)]
    {
        let pass_turn = create_hook(pool, CpuPool::pass_turn);
        builder
            .disable_lifo_slot()
            .enable_eager_driver_handoff()
            .on_after_task_poll(move |_| pass_turn());
    }
    let add_thread = create_hook(pool, CpuPool::add_current_thread);
    builder
        .on_thread_start(move || {
            prepare_thread();
            add_thread();
        })
        .on_thread_stop(create_hook(pool, CpuPool::remove_current_thread))
        .on_thread_unpark(create_hook(pool, CpuPool::take_turn))
        .on_thread_park(create_hook(pool, CpuPool::return_turn));
    builder
}

fn configure_builder<'a>(builder: &'a mut Builder, thread_name: &str) -> &'a mut Builder {
    builder.enable_all().thread_name(thread_name).max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
}

fn create_hook(pool: Option<&Arc<CpuPool>>, action: fn(&CpuPool)) -> impl Fn() + use<> {
    let pool = pool.cloned();
    move || pool.as_deref().into_iter().for_each(action)
}

fn start_reactor(
    index: usize,
    plan: Option<Arc<CpuPlan>>,
    mut lifetime: watch::Receiver<()>,
) -> io::Result<Handle> {
    let pool = plan.as_ref().map(|plan| &plan.foreground);
    let runtime = configure_builder(&mut Builder::new_current_thread(), "reactor-io")
        .on_thread_start(create_hook(pool, CpuPool::add_current_thread))
        .on_thread_stop(create_hook(pool, CpuPool::remove_current_thread))
        .build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(format!("reactor-{index}")).spawn(move || {
        plan.inspect(|plan| plan.pin_reactor_thread(index));
        // Nothing is ever sent, so `changed` returns when the sender is dropped.
        let _ = runtime.block_on(lifetime.changed());
        runtime.shutdown_background();
    })?;
    Ok(handle)
}
