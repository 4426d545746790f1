//! The threads that do network I/O for all connections of a process.

use std::{mem::MaybeUninit, process, ptr, sync::Arc, thread, time::Duration};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Error, Result};

const MAX_THREAD_COUNT: usize = 4;
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Runtime {
    tokio_runtime: tokio::runtime::Runtime,
    process_id: u32,
}

/// The end of a task, for a thread outside the runtime.
#[derive(Default)]
pub struct Completion {
    is_complete: Mutex<bool>,
    signal: Condvar,
}

impl Completion {
    pub fn create_complete() -> Arc<Self> {
        Arc::new(Self { is_complete: Mutex::new(true), ..Self::default() })
    }

    /// Returns whether the task has ended within `timeout`.
    pub fn wait_for(&self, timeout: Duration) -> bool {
        let mut is_complete = self.is_complete.lock();
        self.signal.wait_while_for(&mut is_complete, |is_complete| !*is_complete, timeout);
        *is_complete
    }
}

/// Signals the completion when it is dropped, which a panic does too.
struct CompletionGuard(Arc<Completion>);

impl Drop for CompletionGuard {
    fn drop(&mut self) {
        *self.0.is_complete.lock() = true;
        self.0.signal.notify_one();
    }
}

/// The result of a task. Dropping it detaches the task.
pub struct PendingResult<T> {
    pub completion: Arc<Completion>,
    receiver: oneshot::Receiver<T>,
}

impl<T> PendingResult<T> {
    pub fn is_complete(&self) -> bool {
        *self.completion.is_complete.lock()
    }

    pub fn wait_for_result(self) -> Result<T> {
        self.wait_unless_interrupted(|| false)
    }

    pub fn wait_unless_interrupted(
        mut self,
        mut is_interrupted: impl FnMut() -> bool,
    ) -> Result<T> {
        while !self.completion.wait_for(INTERRUPT_CHECK_INTERVAL) {
            if is_interrupted() {
                return Err(Error::Interrupted);
            }
        }
        self.receiver.try_recv().map_err(|_| Error::Internal("a task panicked"))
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

    /// Runs `future` on a runtime thread. Unlike `block_on`, this works when the application calls
    /// SQLite from its own runtime, and it keeps socket writes on threads that block `SIGPIPE`.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Result<PendingResult<T>> {
        if self.is_inherited() {
            return Err(Error::InheritedConnection);
        }
        let (sender, receiver) = oneshot::channel();
        let completion = Arc::<Completion>::default();
        let guard = CompletionGuard(completion.clone());
        self.tokio_runtime.spawn(async move {
            drop(sender.send(future.await));
            drop(guard);
        });
        Ok(PendingResult { completion, receiver })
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
