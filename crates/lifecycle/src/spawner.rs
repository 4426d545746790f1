//! Starts a task on any executor.

use std::{
    panic::AssertUnwindSafe,
    pin::Pin,
    task::{Context, Poll},
};

use futures::FutureExt;
use tokio::{runtime::Handle, sync::oneshot};

/// Where a task runs. A panic must end only the task.
pub trait Spawner: Sized {
    fn spawn_detached(self, future: impl Future<Output = ()> + Send + 'static);

    /// Runs `future`, and drops it before its output is delivered.
    fn spawn_task<F>(self, future: F) -> TaskHandle<F::Output>
    where
        F: Future + Send + 'static,
        F::Output: Send + 'static,
    {
        TaskHandle::spawn(self, future.map(Ok))
    }
}

impl Spawner for &Handle {
    fn spawn_detached(self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn(future);
    }
}

/// The reason that a task produced no output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TaskError {
    #[error("the task was cancelled")]
    Cancelled,
    #[error("the task panicked")]
    Panicked,
}

/// Resolves to a task's output after its future has been dropped. Dropping it detaches the task.
#[derive(Debug)]
pub struct TaskHandle<T>(oneshot::Receiver<Result<T, TaskError>>);

impl<T: Send + 'static> TaskHandle<T> {
    pub(crate) fn spawn(
        spawner: impl Spawner,
        future: impl Future<Output = Result<T, TaskError>> + Send + 'static,
    ) -> Self {
        let (sender, receiver) = oneshot::channel();
        // `map` drops its future before it calls the closure.
        spawner.spawn_detached(AssertUnwindSafe(future).catch_unwind().map(|outcome| {
            // The send fails only if the task is detached.
            let _ = sender.send(outcome.unwrap_or(Err(TaskError::Panicked)));
        }));
        Self(receiver)
    }
}

impl<T> Future for TaskHandle<T> {
    type Output = Result<T, TaskError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|it| it.unwrap_or(Err(TaskError::Cancelled)))
    }
}
