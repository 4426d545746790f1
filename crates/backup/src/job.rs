//! The limits and the progress of one operation.

use std::{num::NonZeroU16, panic::resume_unwind, sync::Arc};

use futures::{FutureExt, StreamExt, stream, stream::BoxStream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::AbortOnDropHandle;

/// A transfer takes one permit for each started unit of this size, which bounds requests and memory.
const BYTES_PER_PERMIT: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// 0 until the databases have been listed.
    pub database_count: usize,
    pub finished_database_count: usize,
    /// The layers that have been read and verified.
    pub transferred_bytes: u64,
    /// The layers that the destination already had.
    pub reused_bytes: u64,
}

/// Use each job for one operation. Clones share its progress.
#[derive(Clone)]
pub struct Job {
    pub(crate) concurrency: NonZeroU16,
    transfer_permits: Arc<Semaphore>,
    progress: Arc<Mutex<Progress>>,
}

impl Default for Job {
    fn default() -> Self {
        Self::new(Self::DEFAULT_CONCURRENCY)
    }
}

impl Job {
    pub const DEFAULT_CONCURRENCY: NonZeroU16 = NonZeroU16::new(32).unwrap();

    /// `concurrency` limits the databases and the transfers in progress. Each needs 8 MiB of buffers.
    pub fn new(concurrency: NonZeroU16) -> Self {
        let transfer_permits = Arc::new(Semaphore::new(concurrency.get().into()));
        Self { concurrency, transfer_permits, progress: Arc::default() }
    }

    pub fn get_progress(&self) -> Progress {
        *self.progress.lock()
    }

    pub(crate) fn update_progress(&self, change: impl FnOnce(&mut Progress)) {
        change(&mut self.progress.lock());
    }

    pub(crate) async fn reserve_transfer(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let count = byte_count.div_ceil(BYTES_PER_PERMIT).clamp(1, self.concurrency.get().into());
        self.transfer_permits.acquire_many(count as u32).await.expect("it is never closed")
    }

    /// Runs one task for each of `inputs`, so that checksums are computed on all threads. Yields the
    /// results in the order of completion. Dropping the stream aborts the tasks.
    pub(crate) fn run_tasks<'a, T: Send + 'a, F>(
        &self,
        inputs: Vec<T>,
        mut create_task: impl FnMut(T) -> F + Send + 'a,
    ) -> BoxStream<'a, F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let spawn_task = move |input| {
            AbortOnDropHandle::new(tokio::spawn(create_task(input)))
                .map(|result| result.unwrap_or_else(|error| resume_unwind(Box::new(error))))
        };
        stream::iter(inputs).map(spawn_task).buffer_unordered(self.concurrency.get().into()).boxed()
    }
}
