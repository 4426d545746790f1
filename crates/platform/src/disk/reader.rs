//! The disk reads of one event loop, which starts and collects them without a future for each.

use std::{
    io,
    ops::Range,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagestore_scheduler::Consumer;

use super::{
    DiskFile, OperationGuard,
    system::{PIECE_BYTES, Ring},
};

/// Reading this much takes a device about as long as starting another transfer.
const MAX_MERGED_GAP_BYTES: usize = 16 << 10;

/// The arguments of [`DiskFile::read_range`].
pub struct DiskRead {
    pub file: Arc<dyn DiskFile>,
    pub offset: u64,
    pub length: usize,
    pub guard: OperationGuard,
}

impl DiskRead {
    /// Extends this read over `next`, if that follows it closely in the same file, and one transfer can have
    /// both. Its guard must then be good for both. Returns the range of `next` in the result.
    #[inline]
    pub fn try_merge(&mut self, next: &Self) -> Option<Range<usize>> {
        let start = usize::try_from(next.offset.checked_sub(self.offset)?).ok()?;
        let end = start.checked_add(next.length)?;
        let is_adjacent = (self.length..=self.length + MAX_MERGED_GAP_BYTES).contains(&start);
        if !(is_adjacent && end <= PIECE_BYTES && Arc::ptr_eq(&self.file, &next.file)) {
            return None;
        }
        self.length = end;
        Some(start..end)
    }
}

/// Reads in flight, each with a `Tag` that is returned with its result exactly once.
///
/// It has an io_uring of its own. The reads of a simulated disk, and of a process that may not use
/// io_uring, are futures that it polls. Dropping it waits for the reads in its ring.
pub struct DiskReader<Tag> {
    /// The first read that can use a ring creates it. It is `Some(None)` if that has failed.
    ring: Option<Option<Box<Ring<Tag>>>>,
    futures: FuturesUnordered<BoxFuture<'static, (Tag, io::Result<Bytes>)>>,
    future_results: Vec<(Tag, io::Result<Bytes>)>,
}

impl<Tag> Default for DiskReader<Tag> {
    fn default() -> Self {
        Self { ring: None, futures: FuturesUnordered::new(), future_results: Vec::new() }
    }
}

impl<Tag: Send + 'static> DiskReader<Tag> {
    /// The read makes no progress until [`Self::submit_reads`] is called.
    pub fn start_read(&mut self, DiskRead { file, offset, length, guard }: DiskRead, tag: Tag) {
        if let Some(request) = file.prepare_ring_read(offset, length)
            && let Some(ring) = self.ring.get_or_insert_with(|| Ring::create(|_| false))
        {
            return ring.start_read(request, guard, tag);
        }
        let read = async move { (tag, file.read_range(offset, length, guard).await) };
        self.futures.push(Box::pin(read));
    }

    /// Submits the started reads with one system call. The waker of `context` is woken when this must be
    /// called again. The caller must then take all results, which cause no further wake-up.
    pub fn submit_reads(&mut self, context: &mut Context<'_>) {
        if let Some(Some(ring)) = &mut self.ring {
            ring.drive_reads(context);
        }
        while !self.futures.is_empty()
            && let Poll::Ready(Some(result)) = self.futures.poll_next_unpin(context)
        {
            self.future_results.push(result);
        }
    }

    /// Collects the completions of the ring without a system call. [`Self::submit_reads`] must follow, for
    /// the queued reads that this admits.
    #[inline]
    pub fn reap_completions(&mut self) {
        if let Some(Some(ring)) = &mut self.ring
            && ring.has_completions()
        {
            ring.reap_completions();
        }
    }

    /// Returns the reads that have been found finished.
    #[inline]
    pub fn take_results(&mut self) -> impl Iterator<Item = (Tag, io::Result<Bytes>)> {
        let ring = self.ring.as_mut().and_then(Option::as_mut);
        ring.into_iter().flat_map(|ring| ring.take_results()).chain(self.future_results.drain(..))
    }

    /// Returns for how long the oldest read of `consumer` has waited to enter the ring.
    #[inline]
    pub fn get_queue_age(&self, consumer: Consumer) -> Option<Duration> {
        self.ring.as_ref()?.as_ref()?.get_queue_age(consumer)
    }
}
