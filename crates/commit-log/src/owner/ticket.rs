//! The notification that one entry has become durable.

use std::{
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
};

use futures::task::AtomicWaker;

use crate::LogClosed;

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
        (Self(state.clone()), TicketCompleter(state))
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

/// Fails the ticket if it is dropped before [`Self::mark_durable`].
#[derive(Debug)]
pub(super) struct TicketCompleter(Arc<TicketState>);

impl TicketCompleter {
    pub fn mark_durable(self) {
        self.0.result.get_or_init(|| Ok(()));
    }
}

impl Drop for TicketCompleter {
    fn drop(&mut self) {
        self.0.result.get_or_init(|| Err(LogClosed));
        self.0.waker.wake();
    }
}
