//! One io_uring per single-threaded runtime, driven by a task on that runtime.
//!
//! A read wakes the driver, which the runtime queues behind the tasks that are already runnable.
//! All their reads are then submitted with one system call, and no other thread is involved. On a
//! busy runtime that queue is long, so each read also collects completions and submits an old batch.
//!
//! Invariants:
//! - From its submission to its completion, a read is owned by `in_flight`. Dropping the caller's
//!   future does not affect it, and dropping the driver waits for it.
//! - `in_flight.len() <= MAX_TRANSFERS_IN_FLIGHT`, so neither kernel queue overflows.
//! - Reads wait in `queue` only while others are in flight, whose completion starts them.
//! - The guard is dropped before the result is sent, so a caller that is not polled holds none.

use std::{
    cell::RefCell,
    future::poll_fn,
    io, mem,
    os::fd::{AsRawFd, RawFd},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker, ready},
    time::{Duration, Instant},
};

use bytes::Bytes;
use io_uring::{IoUring, cqueue, opcode};
use pagestore_scheduler::{Consumer, Permit, Resource};
use parking_lot::Mutex;
use slab::Slab;
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::{self, Handle, RuntimeFlavor},
    sync::oneshot,
};

use super::{
    cost_model::{MAX_TRANSFERS_IN_FLIGHT, Transfer},
    device::Device,
    read::{ReadOperation, ReadRequest},
    read_queue::ReadQueue,
};
use crate::{OperationGuard, disk::create_revocation_error, executor::is_worker_thread};

/// About the latency of a fast disk. A read waits for its batch no longer than for the device.
const MAX_BATCH_DELAY: Duration = Duration::from_micros(50);

thread_local! {
    /// The runtime that last read on this thread, and its ring if it has one.
    static CURRENT_RING: RefCell<Option<(runtime::Id, Weak<SharedRing>)>> = const { RefCell::new(None) };
}

pub(super) struct RingRead {
    pub request: ReadRequest,
    pub guard: OperationGuard,
    pub reply: oneshot::Sender<io::Result<Bytes>>,
}

impl RingRead {
    fn get_device(&self) -> &Arc<Device> {
        &self.request.descriptor.device
    }

    fn send_error(self, error: io::Error) {
        drop(self.guard);
        let _ = self.reply.send(Err(error));
    }

    fn send_refusal(self) {
        let refusal = self.get_device().disk_time.record_refusal();
        self.send_error(io::Error::new(io::ErrorKind::ResourceBusy, refusal));
    }
}

/// A read that has disk time and a buffer.
struct AdmittedRead {
    operation: ReadOperation,
    permit: Permit,
    guard: OperationGuard,
    reply: oneshot::Sender<io::Result<Bytes>>,
}

impl AdmittedRead {
    fn send_content(self) {
        drop((self.permit, self.guard));
        // The send fails only if the caller has dropped its future.
        let _ = self.reply.send(Ok(self.operation.into_content()));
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

/// Returns the ring of the current runtime, or `None` if reads must use a thread.
pub(super) fn get_current_ring() -> Option<Arc<SharedRing>> {
    let runtime = Handle::current();
    CURRENT_RING.with_borrow_mut(|current| {
        current.take_if(|(runtime_id, _)| *runtime_id != runtime.id());
        let (_, ring) = current
            .get_or_insert_with(|| (runtime.id(), start_driver(&runtime).unwrap_or_default()));
        ring.upgrade()
    })
}

/// Returns for how long the oldest read of `consumer` on this thread has waited for `disk_time`.
pub fn get_disk_queue_age(disk_time: &Resource, consumer: Consumer) -> Option<Duration> {
    match CURRENT_RING.with_borrow(|current| current.as_ref()?.1.upgrade()) {
        Some(ring) => Some(ring.0.lock().queue.get_oldest_arrival_time(consumer)?.elapsed()),
        None => disk_time.get_queue_age(consumer),
    }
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

fn start_driver(runtime: &Handle) -> Option<Weak<SharedRing>> {
    // An executor drives its runtime only between tasks, so completed reads would keep their disk time.
    if runtime.runtime_flavor() != RuntimeFlavor::CurrentThread || is_worker_thread() {
        return None;
    }
    let ring = create_ring()
        .and_then(|ring| {
            let ring = Arc::new(SharedRing(Mutex::new(Driver {
                ring,
                waker: Waker::noop().clone(),
                in_flight: Slab::new(),
                held_ns: 0,
                queue: ReadQueue::new(),
                saturated_device: None,
                unsubmitted_keys: Vec::new(),
                last_reap_time: Instant::now(),
                has_failed: false,
            })));
            // SAFETY: `IoUring` owns its descriptor, and the driver never replaces the ring.
            Ok(unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?)
        })
        .inspect_err(|error| tracing::warn!(%error, "cannot create an io_uring; using pread"))
        .ok()?;
    let reference = Arc::downgrade(ring.get_ref());
    runtime.spawn(poll_fn(move |context| poll_ring(&ring, context)));
    Some(reference)
}

/// Makes all possible progress. It is ready only when the runtime shuts down.
fn poll_ring(ring: &AsyncFd<Arc<SharedRing>>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
    let mut driver = ring.get_ref().0.lock();
    driver.waker.clone_from(context.waker());
    loop {
        driver.reap_completions();
        if !driver.unsubmitted_keys.is_empty() {
            driver.submit_reads();
        }
        // Readiness is cleared before the next reap, so no completion is missed.
        ready!(ring.poll_read_ready(context))?.clear_ready();
    }
}

/// Only the thread of its runtime uses it, so the lock is uncontended.
pub(super) struct SharedRing(Mutex<Driver>);

impl SharedRing {
    pub fn start_read(&self, read: RingRead) {
        let mut driver = self.0.lock();
        driver.reap_completions();
        if driver.queue.is_empty()
            && let Some(permit) = driver.try_acquire_time(&read)
        {
            driver.push_read(read, permit);
        } else {
            driver.queue_read(read);
        }
        if let Some(&key) = driver.unsubmitted_keys.first() {
            match driver.last_reap_time - driver.in_flight[key].1 >= MAX_BATCH_DELAY {
                true => driver.submit_reads(),
                false => driver.waker.wake_by_ref(),
            }
        }
    }
}

impl AsRawFd for SharedRing {
    fn as_raw_fd(&self) -> RawFd {
        self.0.lock().ring.as_raw_fd()
    }
}

struct Driver {
    ring: IoUring,
    waker: Waker,
    /// The reads in the submission queue or the kernel, with the times at which they entered it.
    in_flight: Slab<(AdmittedRead, Instant)>,
    /// The disk time of `in_flight`.
    held_ns: u64,
    queue: ReadQueue<RingRead>,
    /// The device that counts as saturated because `queue` is not empty.
    saturated_device: Option<Arc<Device>>,
    /// The keys of the reads in the submission queue, in its order.
    unsubmitted_keys: Vec<usize>,
    last_reap_time: Instant,
    /// The kernel has refused a submission. The entries that remain in the submission queue point to
    /// freed buffers, so nothing is submitted again.
    has_failed: bool,
}

impl Driver {
    fn try_acquire_time(&self, read: &RingRead) -> Option<Permit> {
        if self.in_flight.len() == MAX_TRANSFERS_IN_FLIGHT {
            return None;
        }
        read.get_device().try_acquire_ring_time(
            read.guard.get_consumer(),
            read.request.length,
            self.held_ns,
        )
    }

    fn release_time(&mut self, device: &Device, permit: &Permit) {
        self.held_ns -= permit.get_cost();
        device.ring_time_ns.fetch_sub(permit.get_cost(), Relaxed);
    }

    fn remove_read(&mut self, key: usize) -> (AdmittedRead, Instant) {
        let (read, start_time) = self.in_flight.remove(key);
        self.release_time(read.operation.get_device(), &read.permit);
        (read, start_time)
    }

    fn queue_read(&mut self, read: RingRead) {
        if self.saturated_device.is_none() {
            read.get_device().disk_time.set_private_queue_active(true);
            self.saturated_device = Some(read.get_device().clone());
        }
        if let Err(read) =
            self.queue.push_read(read.guard.get_consumer(), read, self.last_reap_time)
        {
            read.send_refusal();
        }
    }

    fn admit_queued_reads(&mut self) {
        while let Some(read) = self.queue.peek_read() {
            let Some(permit) = self.try_acquire_time(read) else { return };
            match self.queue.pop_read(self.last_reap_time).expect("the queue is not empty") {
                Ok(read) => self.push_read(read, permit),
                Err(read) => {
                    read.get_device().ring_time_ns.fetch_sub(permit.get_cost(), Relaxed);
                    read.send_refusal();
                }
            }
        }
        if let Some(device) = self.saturated_device.take() {
            device.disk_time.set_private_queue_active(false);
        }
    }

    fn push_read(&mut self, read: RingRead, permit: Permit) {
        self.held_ns += permit.get_cost();
        if read.reply.is_closed() || read.guard.is_revoked() {
            self.release_time(read.get_device(), &permit);
            return read.send_error(create_revocation_error());
        }
        let RingRead { request, guard, reply } = read;
        let mut read =
            AdmittedRead { operation: ReadOperation::new(request), permit, guard, reply };
        if self.has_failed {
            self.release_time(read.operation.get_device(), &read.permit);
            return read.finish_on_thread();
        }
        let submission = read.operation.create_submission();
        let key = self.in_flight.insert((read, self.last_reap_time));
        self.unsubmitted_keys.push(key);
        // SAFETY: `in_flight` keeps the descriptor and the buffer alive until the completion.
        unsafe { self.ring.submission().push(&submission.user_data(key as u64)) }
            .expect("the submission queue has an entry for every read in flight");
    }

    fn submit_reads(&mut self) {
        let result = self.ring.submit();
        let submitted_count = self.unsubmitted_keys.len() - self.ring.submission().len();
        for key in self.unsubmitted_keys.drain(..submitted_count) {
            self.in_flight[key].1 = self.last_reap_time;
        }
        if let Err(error) = result
            && !matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EBUSY | libc::EINTR))
        {
            tracing::warn!(%error, "io_uring_enter failed; this reactor now uses pread");
            self.has_failed = true;
            for key in mem::take(&mut self.unsubmitted_keys) {
                self.remove_read(key).0.finish_on_thread();
            }
            self.admit_queued_reads();
        } else if !self.unsubmitted_keys.is_empty() {
            // The kernel is short of memory. Yield and retry.
            self.waker.wake_by_ref();
        }
    }

    fn pop_completion(&mut self) -> Option<cqueue::Entry> {
        self.ring.completion().next()
    }

    fn reap_completions(&mut self) {
        let now = Instant::now();
        let previous_reap_time = mem::replace(&mut self.last_reap_time, now);
        while let Some(completion) = self.pop_completion() {
            let (mut read, start_time) = self.remove_read(completion.user_data() as usize);
            let byte_count = usize::try_from(completion.result()).unwrap_or(0);
            // SAFETY: `user_data` is the key of the read that made this submission.
            unsafe { read.operation.advance(byte_count) };
            if !read.operation.is_complete() {
                read.finish_on_thread();
                continue;
            }
            let (min_latency, max_latency) = (previous_reap_time - start_time, now - start_time);
            let transfer = Transfer { byte_count, min_latency, max_latency };
            read.operation.get_device().record_transfer(
                read.permit.get_consumer().class,
                transfer,
                now,
            );
            read.send_content();
        }
        self.admit_queued_reads();
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let is_fatal = |error: io::Error| error.kind() != io::ErrorKind::Interrupted;
        while !self.in_flight.is_empty() {
            if self.has_failed || self.ring.submit_and_wait(1).is_err_and(is_fatal) {
                // The kernel may still write to the buffers, so they must never be freed.
                tracing::error!("cannot wait for io_uring completions; leaking their buffers");
                mem::forget(mem::take(&mut self.in_flight));
                return;
            }
            for completion in self.ring.completion() {
                self.in_flight.remove(completion.user_data() as usize);
            }
        }
    }
}
