//! The disk reads of one task, which it starts and collects without a future for each.
//!
//! Invariants:
//! - Each entry of `tags` gets exactly one result, from `inbox` or from `futures`.
//! - A buffer belongs to the disk until its read has completed. Dropping the set frees none of them.

use std::{
    collections::VecDeque,
    io, mem,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use slab::Slab;

use super::{DiskFile, OperationGuard};

/// The key of a read in its set, and its result.
type Completion = (usize, io::Result<Bytes>);

/// The arguments of [`DiskFile::read_range`].
pub struct DiskRead {
    pub file: Arc<dyn DiskFile>,
    pub offset: u64,
    pub length: usize,
    pub guard: OperationGuard,
}

#[derive(Default)]
struct InboxState {
    completions: VecDeque<Completion>,
    waker: Option<Waker>,
}

/// Receives the results of reads from any thread.
#[derive(Default)]
pub(super) struct Inbox(Arc<Mutex<InboxState>>);

impl Inbox {
    pub fn create_reply(&self, key: usize) -> ReadReply {
        ReadReply { inbox: Arc::downgrade(&self.0), key }
    }

    pub fn poll_completion(&self, context: &mut Context<'_>) -> Poll<Completion> {
        let mut state = self.0.lock();
        if let Some(completion) = state.completions.pop_front() {
            return Poll::Ready(completion);
        }
        state.waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        Poll::Pending
    }
}

/// The destination of one read's result. Dropping it sends an error.
pub struct ReadReply {
    inbox: Weak<Mutex<InboxState>>,
    key: usize,
}

impl ReadReply {
    /// Returns whether nobody waits for the result.
    pub(super) fn is_closed(&self) -> bool {
        self.inbox.strong_count() == 0
    }

    /// Only the first call has an effect.
    pub(super) fn send_result(&mut self, result: io::Result<Bytes>) {
        let Some(inbox) = mem::take(&mut self.inbox).upgrade() else { return };
        let mut state = inbox.lock();
        state.completions.push_back((self.key, result));
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Drop for ReadReply {
    fn drop(&mut self) {
        if !self.is_closed() {
            let message = "the runtime shut down during a read";
            self.send_result(Err(io::Error::new(io::ErrorKind::Interrupted, message)));
        }
    }
}

/// Reads in flight, each with a `Tag` that is returned with its result.
pub struct DiskReadSet<Tag> {
    tags: Slab<Tag>,
    inbox: Inbox,
    /// The reads that no io_uring has accepted.
    futures: Option<FuturesUnordered<BoxFuture<'static, Completion>>>,
}

impl<Tag> Default for DiskReadSet<Tag> {
    fn default() -> Self {
        Self { tags: Slab::new(), inbox: Inbox::default(), futures: None }
    }
}

impl<Tag> DiskReadSet<Tag> {
    pub fn count_reads(&self) -> usize {
        self.tags.len()
    }

    /// The read may make no progress until [`Self::poll_result`] is called.
    pub fn start_read(&mut self, DiskRead { file, offset, length, guard }: DiskRead, tag: Tag) {
        let key = self.tags.insert(tag);
        let create_reply = || self.inbox.create_reply(key);
        if let Err(guard) = file.try_start_read(offset, length, guard, &create_reply) {
            let read = async move { (key, file.read_range(offset, length, guard).await) };
            self.futures.get_or_insert_default().push(Box::pin(read));
        }
    }

    /// Returns a finished read. An empty set is pending, and wakes nobody.
    #[inline]
    pub fn poll_result(&mut self, context: &mut Context<'_>) -> Poll<(Tag, io::Result<Bytes>)> {
        if self.tags.is_empty() {
            return Poll::Pending;
        }
        let completion = match self.futures.as_mut().map(|it| it.poll_next_unpin(context)) {
            Some(Poll::Ready(Some(completion))) => Poll::Ready(completion),
            _ => self.inbox.poll_completion(context),
        };
        completion.map(|(key, result)| (self.tags.remove(key), result))
    }
}
