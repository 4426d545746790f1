//! One io_uring per single-threaded runtime, driven by a task on that runtime.
//!
//! A read wakes the driver, which the runtime queues behind the tasks that are already runnable.
//! All their reads are then submitted with one system call, and no other thread is involved.
//!
//! Invariants:
//! - From its submission to its completion, a read is owned by `in_flight`. Dropping the caller's
//!   future does not affect it, and dropping the driver waits for it.
//! - `in_flight.len() <= MAX_TRANSFERS_IN_FLIGHT`, so neither kernel queue overflows.
//! - A read in `queue` holds disk time, which bounds the length of the queue.
//! - The guard is dropped before the result is sent, so a caller that is not polled holds none.

use std::{
    cell::RefCell,
    future::poll_fn,
    io, mem,
    task::{Context, Poll, ready},
    time::Instant,
};

use bytes::Bytes;
use io_uring::{IoUring, opcode};
use pagestore_scheduler::Permit;
use slab::Slab;
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::{self, Handle, RuntimeFlavor},
    sync::{mpsc, oneshot},
};

use super::{
    cost_model::{MAX_TRANSFERS_IN_FLIGHT, Transfer},
    read::ReadOperation,
};
use crate::{OperationGuard, disk::create_revocation_error, executor::is_worker_thread};

type ReadQueue = mpsc::UnboundedSender<RingRead>;

thread_local! {
    /// The runtime that last read on this thread, and its queue if it has a ring.
    static CURRENT_QUEUE: RefCell<Option<(runtime::Id, Option<ReadQueue>)>> =
        const { RefCell::new(None) };
}

pub(super) struct RingRead {
    pub operation: ReadOperation,
    pub permit: Permit,
    pub guard: OperationGuard,
    pub reply: oneshot::Sender<io::Result<Bytes>>,
}

impl RingRead {
    fn send_result(self, result: io::Result<()>) {
        drop((self.permit, self.guard));
        // The send fails only if the caller has dropped its future.
        let _ = self.reply.send(result.map(|()| self.operation.into_content()));
    }

    /// Finishes a short or failed read with `pread`, which determines the error that the caller sees.
    fn finish_on_thread(self) {
        let Self { operation, permit, guard, reply } = self;
        let pool = operation.get_device().read_pool.clone();
        tokio::spawn(async move {
            let result = pool.run_job(guard, |job| operation.read_remainder(job, Some(permit)));
            let _ = reply.send(result.await);
        });
    }
}

/// Returns whether the kernel and any seccomp profile allow io_uring.
pub(super) fn is_supported() -> bool {
    create_ring().is_ok()
}

/// Returns the queue of the current runtime, or `None` if reads must use a thread.
pub(super) fn get_current_queue() -> Option<ReadQueue> {
    let runtime = Handle::current();
    CURRENT_QUEUE.with_borrow_mut(|current| {
        current.take_if(|(runtime_id, _)| *runtime_id != runtime.id());
        let (_, queue) = current.get_or_insert_with(|| (runtime.id(), start_driver(&runtime)));
        queue.clone().filter(|queue| !queue.is_closed())
    })
}

fn create_ring() -> io::Result<IoUring> {
    // With cooperative task work (Linux 5.19), a completion does not interrupt a running reactor.
    let entry_count = MAX_TRANSFERS_IN_FLIGHT.next_power_of_two() as u32;
    let mut ring = IoUring::builder()
        .setup_coop_taskrun()
        .build(entry_count)
        .or_else(|_| IoUring::new(entry_count))?;
    // A seccomp profile can allow `io_uring_setup` and deny `io_uring_enter`.
    // SAFETY: a no-op refers to no memory.
    unsafe { ring.submission().push(&opcode::Nop::new().build()) }.map_err(io::Error::other)?;
    ring.submit_and_wait(1)?;
    ring.completion().next().ok_or(io::ErrorKind::Unsupported)?;
    Ok(ring)
}

fn start_driver(runtime: &Handle) -> Option<ReadQueue> {
    // An executor drives its runtime only between tasks, so completed reads would keep their disk time.
    if runtime.runtime_flavor() != RuntimeFlavor::CurrentThread || is_worker_thread() {
        return None;
    }
    let ring = create_ring()
        .and_then(|ring| {
            // SAFETY: `IoUring` owns its descriptor, and the driver never replaces the ring.
            Ok(unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?)
        })
        .inspect_err(|error| tracing::warn!(%error, "cannot create an io_uring; using pread"))
        .ok()?;
    let (sender, queue) = mpsc::unbounded_channel();
    let mut driver = Driver {
        ring,
        queue,
        batch: Vec::new(),
        in_flight: Slab::new(),
        unsubmitted_keys: Vec::new(),
        last_reap_time: Instant::now(),
        has_failed: false,
    };
    runtime.spawn(poll_fn(move |context| driver.poll_reads(context)));
    Some(sender)
}

struct Driver {
    ring: AsyncFd<IoUring>,
    queue: mpsc::UnboundedReceiver<RingRead>,
    batch: Vec<RingRead>,
    /// The reads in the submission queue or the kernel, with the times of their submission.
    in_flight: Slab<(RingRead, Instant)>,
    /// The keys of the reads in the submission queue, in its order.
    unsubmitted_keys: Vec<usize>,
    last_reap_time: Instant,
    /// The kernel has refused a submission. The entries that remain in the submission queue point to
    /// freed buffers, so nothing is submitted again.
    has_failed: bool,
}

impl Driver {
    /// Makes all possible progress. Ready once the queue is closed and every read has completed.
    fn poll_reads(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            self.reap_completions();
            let free_count = MAX_TRANSFERS_IN_FLIGHT - self.in_flight.len();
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
            if !self.unsubmitted_keys.is_empty() {
                self.submit_reads();
                if !self.unsubmitted_keys.is_empty() {
                    // The kernel is short of memory. Yield and retry.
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
        for mut read in self.batch.drain(..) {
            if read.reply.is_closed() || read.guard.is_revoked() {
                read.send_result(Err(create_revocation_error()));
            } else if self.has_failed {
                read.finish_on_thread();
            } else {
                let submission = read.operation.create_submission();
                let key = self.in_flight.insert((read, self.last_reap_time));
                self.unsubmitted_keys.push(key);
                // SAFETY: `in_flight` keeps the descriptor and the buffer alive until the completion.
                unsafe { submissions.push(&submission.user_data(key as u64)) }
                    .expect("the submission queue has an entry for every read in flight");
            }
        }
    }

    fn submit_reads(&mut self) {
        let result = self.ring.get_ref().submit();
        let submitted_count = self.unsubmitted_keys.len() - self.ring.get_mut().submission().len();
        self.unsubmitted_keys.drain(..submitted_count);
        if let Err(error) = result
            && !matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EBUSY | libc::EINTR))
        {
            tracing::warn!(%error, "io_uring_enter failed; this reactor now uses pread");
            self.has_failed = true;
            self.queue.close();
            for key in self.unsubmitted_keys.drain(..) {
                self.in_flight.remove(key).0.finish_on_thread();
            }
        }
    }

    fn reap_completions(&mut self) {
        let now = Instant::now();
        let previous_reap_time = mem::replace(&mut self.last_reap_time, now);
        for completion in self.ring.get_mut().completion() {
            let (mut read, start_time) = self.in_flight.remove(completion.user_data() as usize);
            let byte_count = usize::try_from(completion.result()).unwrap_or(0);
            // SAFETY: `user_data` is the key of the read that made this submission.
            unsafe { read.operation.advance(byte_count) };
            if !read.operation.is_complete() {
                read.finish_on_thread();
                continue;
            }
            let (min_latency, max_latency) = (previous_reap_time - start_time, now - start_time);
            let transfer = Transfer { byte_count, min_latency, max_latency };
            read.operation.get_device().record_transfer(transfer);
            read.send_result(Ok(()));
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let is_fatal = |error: io::Error| error.kind() != io::ErrorKind::Interrupted;
        while !self.in_flight.is_empty() {
            if self.has_failed || self.ring.get_ref().submit_and_wait(1).is_err_and(is_fatal) {
                // The kernel may still write to the buffers, so they must never be freed.
                tracing::error!("cannot wait for io_uring completions; leaking their buffers");
                mem::forget(mem::take(&mut self.in_flight));
                return;
            }
            for completion in self.ring.get_mut().completion() {
                self.in_flight.remove(completion.user_data() as usize);
            }
        }
    }
}
