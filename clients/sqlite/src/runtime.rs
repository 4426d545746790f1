//! The threads that do network I/O for all connections of a process.

use std::{mem::MaybeUninit, process, ptr, sync::mpsc, thread};

use tokio_util::task::AbortOnDropHandle;

use crate::error::{Error, Result};

const MAX_THREAD_COUNT: usize = 4;

pub struct Runtime {
    tokio_runtime: tokio::runtime::Runtime,
    process_id: u32,
}

/// The result of a task, for a thread outside the runtime. Dropping it detaches the task.
pub struct PendingResult<T>(mpsc::Receiver<T>);

impl<T> PendingResult<T> {
    pub fn wait_for_result(self) -> Result<T> {
        self.0.recv().map_err(|_| Error::Internal("a task panicked"))
    }
}

/// Cancels its task when it is dropped.
pub type BackgroundTask = AbortOnDropHandle<()>;

impl Runtime {
    pub fn start() -> Result<Self> {
        let thread_count = thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
        let tokio_runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("pagestore")
            .on_thread_start(block_signals)
            .enable_all()
            .build()?;
        Ok(Self { tokio_runtime, process_id: process::id() })
    }

    /// Returns whether this process is a fork of the one that has the threads.
    pub fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }

    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Result<PendingResult<T>> {
        if self.is_inherited() {
            return Err(Error::InheritedConnection);
        }
        let (sender, receiver) = mpsc::sync_channel(1);
        self.tokio_runtime.spawn(async move { drop(sender.send(future.await)) });
        Ok(PendingResult(receiver))
    }

    /// Blocks until `future` has finished on a runtime thread. Unlike `block_on`, this works when
    /// the application calls SQLite from its own runtime, and it keeps socket writes on threads
    /// that block `SIGPIPE`.
    pub fn run_task<T: Send + 'static, E: Into<Error> + Send + 'static>(
        &self,
        future: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Result<T> {
        self.spawn_task(future)?.wait_for_result()?.map_err(Into::into)
    }

    pub fn spawn_background_task(
        &self,
        future: impl Future<Output = ()> + Send + 'static,
    ) -> BackgroundTask {
        AbortOnDropHandle::new(self.tokio_runtime.spawn(future))
    }
}

/// A C program does not ignore `SIGPIPE`, so a write to a killed server would end it. The
/// application also expects its own threads to receive its signals.
fn block_signals() {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: `sigfillset` initializes the set before `pthread_sigmask` reads it.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), ptr::null_mut());
    }
}
