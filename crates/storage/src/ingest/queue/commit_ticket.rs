//! The acknowledgement of a commit, and the path on which a commit needs no task.
//!
//! Whoever polls the ticket of a commit with few records also applies it. That is the reactor that admitted
//! it, so the work scales with the reactors, and the commits that become durable together cost one
//! wake-up and one write to the socket.
//!
//! Invariant: the ingest task is responsible for a prefix of the queue, and each later entry has a ticket
//! that applies it. A ticket that cannot do so at once, or is dropped, extends that prefix.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use pagestore_types::{ApiError, Lsn};
use tokio::sync::oneshot;

use super::IngestQueue;
use crate::Result;

/// When a slow pack is finally stored, thousands of commits become durable at once. A reactor applies
/// them only up to this cost in records, which takes about 200 µs.
const MAX_TICKET_BACKLOG_COST: usize = 3072;

/// Resolves to the durable LSN that acknowledges a commit. It must be polled or dropped, or the
/// commit may not be applied until a later one is.
pub struct CommitTicket {
    reply: oneshot::Receiver<Result<Lsn>>,
    /// The queue and the number of the entry, while this ticket is responsible for applying it.
    pub(super) entry: Option<(Arc<IngestQueue>, u64)>,
}

impl CommitTicket {
    pub(crate) fn create() -> (oneshot::Sender<Result<Lsn>>, Self) {
        let (sender, reply) = oneshot::channel();
        (sender, Self { reply, entry: None })
    }
}

impl Future for CommitTicket {
    type Output = Result<Lsn>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<Lsn>> {
        let reply = Pin::new(&mut self.reply).poll(context);
        let reply = match (reply, &self.entry) {
            (Poll::Ready(reply), _) => reply,
            (Poll::Pending, None) => return Poll::Pending,
            (Poll::Pending, Some((queue, number))) => {
                ready!(queue.poll_entry(*number, context));
                self.entry = None;
                ready!(Pin::new(&mut self.reply).poll(context))
            }
        };
        self.entry = None;
        Poll::Ready(reply.unwrap_or_else(|_| {
            Err(ApiError::unavailable("the database shut down before the request was acknowledged"))
        }))
    }
}

impl Drop for CommitTicket {
    fn drop(&mut self) {
        if let Some((queue, number)) = &self.entry {
            queue.assign_to_ingest_task(&mut queue.admission.lock(), *number);
        }
    }
}

impl std::fmt::Debug for CommitTicket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CommitTicket").finish_non_exhaustive()
    }
}

impl IngestQueue {
    /// Applies the entries through `number` once they are durable. It is also ready if the ingest
    /// task or a shutdown has taken them over.
    fn poll_entry(self: &Arc<Self>, number: u64, context: &mut Context<'_>) -> Poll<()> {
        let is_immediate = {
            let mut admission = self.admission.lock();
            let Some(logged) = admission.get_unattended_entry(number) else {
                return Poll::Ready(());
            };
            ready!(Pin::new(&mut logged.durability).poll(context)).is_ok()
                && !admission.has_durable_backlog(MAX_TICKET_BACKLOG_COST)
                && !self.has_apply_failpoint()
        };
        // A reactor must not wait for another thread.
        let Some(mut applied) = self.applied.try_lock().filter(|_| is_immediate) else {
            self.assign_to_ingest_task(&mut self.admission.lock(), number);
            return Poll::Ready(());
        };
        let take_entry = || {
            let mut admission = self.admission.lock();
            if admission.is_task_responsible_for_front() {
                self.assign_to_ingest_task(&mut admission, number);
            }
            admission.get_unattended_entry(number)?;
            admission.queue.front_mut()?.logged.take()
        };
        let apply_entries = || {
            while let Some(logged) = take_entry()
                && self.apply_and_acknowledge(&mut applied, Some(logged.entry), None)
            {}
        };
        if catch_unwind(AssertUnwindSafe(apply_entries)).is_err() {
            // The entry at the front is half applied, and would now pass as a barrier.
            applied.is_closed = true;
            drop(applied);
            self.tasks.abandon_after_panic("ingest");
        }
        Poll::Ready(())
    }
}
