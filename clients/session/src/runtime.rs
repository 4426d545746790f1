//! The tasks that do network I/O for all connections of a process, and the waits for their results.

use std::{process, time::Duration};

use pagestore_platform::Environment;
use tokio::sync::oneshot;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    error::{Error, Result},
    event_loop::{BackgroundWork, EventLoop},
};

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Runtime {
    event_loop: &'static EventLoop,
    process_id: u32,
    /// When a write lock expires, the server refuses the waiting requests with this id too.
    pub writer_id: u64,
}

/// The end of a task.
#[derive(Clone)]
pub struct Completion {
    runtime: Runtime,
    signal: CancellationToken,
}

impl Completion {
    /// Returns whether the task has ended within `timeout`.
    pub fn wait_for(&self, timeout: Duration) -> bool {
        self.runtime.event_loop.run_until(&self.signal, timeout);
        self.signal.is_cancelled()
    }
}

/// The result of a task. Dropping it detaches the task.
pub struct PendingResult<T> {
    pub completion: Completion,
    receiver: oneshot::Receiver<T>,
}

impl<T> PendingResult<T> {
    pub fn is_complete(&self) -> bool {
        self.completion.signal.is_cancelled()
    }

    pub fn wait_for_result(self) -> Result<T> {
        self.wait_unless_interrupted(|| false)
    }

    pub fn wait_unless_interrupted(
        mut self,
        mut is_interrupted: impl FnMut() -> bool,
    ) -> Result<T> {
        if self.completion.runtime.is_inherited() {
            return Err(Error::InheritedConnection);
        }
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
        let writer_id = Environment::system().generate_u64();
        Ok(Self { event_loop: EventLoop::start()?, process_id: process::id(), writer_id })
    }

    /// Returns whether this process is a fork of the one that has the event loop.
    pub fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }

    /// Returns a completion that no wait blocks on.
    pub fn create_signaled_completion(&self) -> Completion {
        let signal = CancellationToken::new();
        signal.cancel();
        Completion { runtime: *self, signal }
    }

    /// Starts a task for which the caller waits next. Without that wait, it can be delayed by some
    /// milliseconds.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Result<PendingResult<T>> {
        if self.is_inherited() {
            return Err(Error::InheritedConnection);
        }
        let ((sender, receiver), signal) = (oneshot::channel(), CancellationToken::new());
        // A panic drops the guard too.
        let guard = signal.clone().drop_guard();
        self.event_loop.get_handle().spawn(async move {
            drop(sender.send(future.await));
            drop(guard);
        });
        Ok(PendingResult { completion: Completion { runtime: *self, signal }, receiver })
    }

    /// Makes tasks progress without delay, also while no thread waits, until the result is dropped.
    pub fn begin_background_work(&self) -> Option<BackgroundWork> {
        (!self.is_inherited()).then(|| self.event_loop.begin_background_work())
    }

    pub fn spawn_background_task(
        &self,
        future: impl Future<Output = ()> + Send + 'static,
    ) -> BackgroundTask {
        AbortOnDropHandle::new(self.event_loop.get_handle().spawn(future))
    }
}
