//! A cancellation tree whose tasks are counted by one gate.
//!
//! Invariants:
//! - A task enters the gate before it is spawned and leaves it after its future has been dropped,
//!   whether it completed, was cancelled, panicked or was never polled.
//! - No poll of a task's future starts after the task has observed the cancellation.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use pin_project_lite::pin_project;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::{Gate, GateClosed, GateGuard, Spawner, TaskError, TaskHandle};

/// A node of a cancellation tree. Clones refer to the same node; dropping one cancels nothing.
#[derive(Clone, Debug)]
pub struct TaskScope {
    gate: Gate,
    token: CancellationToken,
}

impl TaskScope {
    /// Creates the root of a tree whose tasks all enter `gate`.
    pub fn new(gate: Gate) -> Self {
        Self { gate, token: CancellationToken::new() }
    }

    /// Creates a scope that is cancelled with this one and can also be cancelled alone.
    #[must_use]
    pub fn create_child(&self) -> Self {
        Self { gate: self.gate.clone(), token: self.token.child_token() }
    }

    pub fn get_gate(&self) -> &Gate {
        &self.gate
    }

    /// Cancels this scope and all its descendants.
    pub fn cancel(&self) {
        self.token.cancel();
    }

    pub fn is_cancelled(&self) -> bool {
        self.token.is_cancelled()
    }

    /// Waits until this scope is cancelled.
    pub async fn cancelled(&self) {
        self.token.cancelled().await;
    }

    /// Runs `future` through `spawner` as the gate holder `name`.
    ///
    /// Once the scope is cancelled, `future` is dropped at its next suspension point. In a scope
    /// that is already cancelled it is dropped without being polled.
    pub fn spawn<F>(
        &self,
        spawner: impl Spawner,
        name: &'static str,
        future: F,
    ) -> Result<TaskHandle<F::Output>, GateClosed>
    where
        F: Future + Send + 'static,
        F::Output: Send + 'static,
    {
        let guard = self.gate.enter(name)?;
        let cancellation = self.token.clone().cancelled_owned();
        Ok(TaskHandle::spawn(spawner, ScopedTask { future, cancellation, guard }))
    }
}

pin_project! {
    /// Fields are dropped in declaration order, so `guard` outlives `future`.
    struct ScopedTask<F> {
        #[pin]
        future: F,
        #[pin]
        cancellation: WaitForCancellationFutureOwned,
        guard: GateGuard,
    }
}

impl<F: Future> Future for ScopedTask<F> {
    type Output = Result<F::Output, TaskError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let task = self.project();
        if task.cancellation.poll(context).is_ready() {
            return Poll::Ready(Err(TaskError::Cancelled));
        }
        task.future.poll(context).map(Ok)
    }
}
