//! The notification that one entry has become durable.

use std::{
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use tokio::runtime::Handle;

use crate::LogClosed;

/// With fewer tickets, a task per runtime saves too few system calls.
const MIN_DELEGATED_COUNT: usize = 16;

#[derive(Debug, Default)]
struct TicketState {
    result: OnceLock<Result<(), LogClosed>>,
    waker: AtomicWaker,
}

/// Completes when an entry and all earlier entries of its database are durable. It may be polled
/// again afterwards. Dropping it does not withdraw the entry.
#[derive(Debug)]
pub struct DurabilityTicket(Arc<TicketState>);

impl DurabilityTicket {
    pub(super) fn new() -> (Self, TicketCompleter) {
        let state = Arc::new(TicketState::default());
        (Self(state.clone()), TicketCompleter { state, runtime: Handle::try_current().ok() })
    }

    pub fn is_durable(&self) -> bool {
        self.0.result.get() == Some(&Ok(()))
    }
}

impl Future for DurabilityTicket {
    type Output = Result<(), LogClosed>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        if self.0.result.get().is_none() {
            self.0.waker.register(context.waker());
        }
        self.0.result.get().copied().map_or(Poll::Pending, Poll::Ready)
    }
}

/// Wakes the ticket when it is dropped, and fails it unless [`complete_tickets`] came first.
#[derive(Debug)]
pub(super) struct TicketCompleter {
    state: Arc<TicketState>,
    /// The runtime that appended the entry, and probably waits for it.
    runtime: Option<Handle>,
}

impl Drop for TicketCompleter {
    fn drop(&mut self) {
        self.state.result.get_or_init(|| Err(LogClosed));
        self.state.waker.wake();
    }
}

/// Marks tickets as durable. Waking a task of another runtime is a system call, so each runtime wakes
/// its own tickets if there are many.
pub(super) fn complete_tickets(completers: Vec<TicketCompleter>) {
    for completer in &completers {
        completer.state.result.get_or_init(|| Ok(()));
    }
    if completers.len() < MIN_DELEGATED_COUNT {
        return;
    }
    let mut groups: Vec<(Handle, Vec<TicketCompleter>)> = Vec::new();
    for completer in completers {
        let Some(runtime) = &completer.runtime else { continue };
        match groups.iter_mut().find(|(other, _)| other.id() == runtime.id()) {
            Some((_, group)) => group.push(completer),
            None => groups.push((runtime.clone(), vec![completer])),
        }
    }
    for (runtime, group) in groups {
        runtime.spawn(async move { drop(group) });
    }
}
