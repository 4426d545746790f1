//! Event loops on threads of their own, which run no executor tasks.

use std::{io, thread};

use tokio::{
    runtime::{Builder, Handle},
    sync::watch,
};

use crate::set_affinity;

/// Single-threaded runtimes, each on its own thread. Dropping it stops them without waiting.
pub struct Reactors {
    runtimes: Vec<Handle>,
    _lifetime: watch::Sender<()>,
}

impl Reactors {
    /// Starts `count` reactors. `select_cpu` maps an index to the CPU that its reactor is pinned to.
    pub fn start(count: usize, select_cpu: impl Fn(usize) -> Option<usize>) -> io::Result<Self> {
        let lifetime = watch::Sender::new(());
        let start = |index| {
            let cpu = select_cpu(index);
            let pin_thread = move || cpu.into_iter().for_each(|cpu| set_affinity(None, &[cpu]));
            start_event_loop(format!("reactor-{index}"), pin_thread, lifetime.subscribe())
        };
        Ok(Self {
            runtimes: (0..count).map(start).collect::<io::Result<_>>()?,
            _lifetime: lifetime,
        })
    }

    /// Starts one runtime on a thread that first calls `prepare_thread`.
    pub(crate) fn start_single(
        name: &str,
        prepare_thread: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let lifetime = watch::Sender::new(());
        let runtime = start_event_loop(name.to_owned(), prepare_thread, lifetime.subscribe())?;
        Ok(Self { runtimes: vec![runtime], _lifetime: lifetime })
    }

    pub fn get_runtimes(&self) -> &[Handle] {
        &self.runtimes
    }
}

fn start_event_loop(
    name: String,
    prepare_thread: impl FnOnce() + Send + 'static,
    mut lifetime: watch::Receiver<()>,
) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name).spawn(move || {
        prepare_thread();
        // Nothing is ever sent, so `changed` returns when the sender is dropped.
        let _ = runtime.block_on(lifetime.changed());
        runtime.shutdown_background();
    })?;
    Ok(handle)
}
