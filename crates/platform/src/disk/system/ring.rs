//! One io_uring per single-threaded runtime, driven by a task on that runtime.
//!
//! A read wakes the driver, which the runtime queues behind the tasks that are already runnable.
//! All their reads are then submitted with one system call, and no other thread is involved.
//!
//! Invariants:
//! - From its submission to its completion, an operation is owned by `in_flight`. Dropping the
//!   caller's future does not affect it, and dropping the driver waits for it.
//! - `in_flight.len() <= QUEUE_DEPTH`, so neither kernel queue overflows.

use std::{
    cell::RefCell,
    future::poll_fn,
    io, mem,
    task::{Context, Poll, ready},
};

use io_uring::IoUring;
use slab::Slab;
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::{self, Handle, RuntimeFlavor},
    sync::mpsc,
};

use super::read::ReadOperation;

/// The limit on submitted reads per runtime. All reactors together must stay below the device's
/// request count, commonly 256: a submission beyond it blocks the thread, and every cached read.
const QUEUE_DEPTH: usize = 28;
const MAX_QUEUED_READ_COUNT: usize = 256;

type ReadQueue = mpsc::Sender<ReadOperation>;

thread_local! {
    /// The runtime that last read on this thread, and its queue if it has a ring.
    static CURRENT_QUEUE: RefCell<Option<(runtime::Id, Option<ReadQueue>)>> =
        const { RefCell::new(None) };
}

/// Returns whether the kernel and any seccomp profile allow io_uring.
pub(super) fn is_supported() -> bool {
    create_ring().is_ok()
}

/// Returns the queue of the current runtime, or `None` if reads must use the blocking pool.
pub(super) fn get_current_queue() -> Option<ReadQueue> {
    let runtime = Handle::current();
    CURRENT_QUEUE.with_borrow_mut(|current| {
        current.take_if(|(runtime_id, _)| *runtime_id != runtime.id());
        current.get_or_insert_with(|| (runtime.id(), start_driver(&runtime))).1.clone()
    })
}

fn create_ring() -> io::Result<IoUring> {
    // With cooperative task work (Linux 5.19), a completion does not interrupt a running reactor.
    let entry_count = QUEUE_DEPTH as u32;
    IoUring::builder()
        .setup_coop_taskrun()
        .build(entry_count)
        .or_else(|_| IoUring::new(entry_count))
}

fn start_driver(runtime: &Handle) -> Option<ReadQueue> {
    if runtime.runtime_flavor() != RuntimeFlavor::CurrentThread {
        return None;
    }
    let ring = create_ring()
        .and_then(|ring| {
            // SAFETY: `IoUring` owns its descriptor, and the driver never replaces the ring.
            Ok(unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?)
        })
        .inspect_err(|error| tracing::warn!(%error, "cannot create an io_uring; using pread"))
        .ok()?;
    let (sender, queue) = mpsc::channel(MAX_QUEUED_READ_COUNT);
    let mut driver = Driver { ring, queue, batch: Vec::new(), in_flight: Slab::new() };
    runtime.spawn(poll_fn(move |context| driver.poll_operations(context)));
    Some(sender)
}

struct Driver {
    ring: AsyncFd<IoUring>,
    queue: mpsc::Receiver<ReadOperation>,
    batch: Vec<ReadOperation>,
    in_flight: Slab<ReadOperation>,
}

impl Driver {
    /// Makes all possible progress. Ready once the queue is closed and every read has completed.
    fn poll_operations(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            self.reap_completions();
            let free_count = QUEUE_DEPTH - self.in_flight.len();
            if free_count > 0 {
                match self.queue.poll_recv_many(context, &mut self.batch, free_count) {
                    Poll::Ready(0) if self.in_flight.is_empty() => return Poll::Ready(()),
                    Poll::Ready(0) | Poll::Pending => {}
                    Poll::Ready(_) => {
                        self.push_batch();
                        continue;
                    }
                }
            }
            if !self.ring.get_mut().submission().is_empty() {
                // The kernel leaves entries queued only when it is short of memory. Yield and retry.
                let _ = self.ring.get_ref().submit();
                if !self.ring.get_mut().submission().is_empty() {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                continue;
            }
            match ready!(self.ring.poll_read_ready(context)) {
                // Readiness is cleared before the next reap, so no completion is missed.
                Ok(mut readiness) => readiness.clear_ready(),
                Err(_runtime_shutdown) => return Poll::Ready(()),
            }
        }
    }

    fn push_batch(&mut self) {
        let mut submissions = self.ring.get_mut().submission();
        for mut operation in self.batch.drain(..).filter(|operation| !operation.is_cancelled()) {
            let submission = operation.create_submission();
            let key = self.in_flight.insert(operation);
            // SAFETY: `in_flight` keeps the descriptor and the buffer alive until the completion.
            unsafe { submissions.push(&submission.user_data(key as u64)) }
                .expect("the submission queue has an entry for every operation in flight");
        }
    }

    fn reap_completions(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let operation = self.in_flight.remove(completion.user_data() as usize);
            // SAFETY: `user_data` is the key of the operation that made this submission.
            unsafe { operation.complete_submission(completion.result()) };
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        while !self.in_flight.is_empty() {
            if let Err(error) = self.ring.get_ref().submit_and_wait(1)
                && error.kind() != io::ErrorKind::Interrupted
            {
                // The kernel may still write to the buffers, so they must never be freed.
                tracing::error!(%error, "cannot wait for io_uring completions; leaking buffers");
                mem::forget(mem::take(&mut self.in_flight));
                return;
            }
            for completion in self.ring.get_mut().completion() {
                self.in_flight.remove(completion.user_data() as usize);
            }
        }
    }
}
