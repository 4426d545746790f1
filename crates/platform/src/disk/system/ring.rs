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
//! - A read that has been in flight for [`STALL_TIMEOUT`] fails, and so do the queued ones. It keeps its
//!   guard and its buffer, and makes all later reads fail at once, until it completes.

use std::{
    cell::RefCell,
    future::poll_fn,
    io, mem,
    os::fd::{AsRawFd, RawFd},
    pin::{Pin, pin},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker, ready},
    time::{Duration, Instant},
};

use io_uring::{IoUring, cqueue, opcode, squeue};
use pagestore_scheduler::{Consumer, Resource};
use parking_lot::Mutex;
use slab::Slab;
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::{self, Handle, RuntimeFlavor},
    time::{Sleep, sleep},
};

use super::{
    cost_model::{MAX_TRANSFERS_IN_FLIGHT, Transfer},
    device::Device,
    read::{ReadOperation, ReadRequest},
    read_queue::ReadQueue,
    ring_account::RingAccount,
    thread_pool::{STALL_CHECK_INTERVAL, STALL_TIMEOUT, create_stall_error},
};
use crate::{
    OperationGuard, ReadReply, disk::create_revocation_error, executor::is_in_executor_task,
};

/// About the latency of a loaded disk. A read waits for its batch no longer than for the device.
const MAX_BATCH_DELAY: Duration = Duration::from_micros(150);
/// The kernel notifies the device once per read of a smaller batch, and otherwise once for all.
const MIN_PLUGGED_ENTRY_COUNT: usize = 3;
/// The key of a no-op that brings a batch to that size.
const PADDING_KEY: usize = usize::MAX;

/// The ring of each runtime, for a thread that takes a runtime over from another.
static RINGS: Mutex<Vec<(runtime::Id, Weak<SharedRing>)>> = Mutex::new(Vec::new());

thread_local! {
    /// The runtime that last read on this thread, and its ring if it has one.
    static CURRENT_RING: RefCell<Option<(runtime::Id, Weak<SharedRing>)>> = const { RefCell::new(None) };
}

pub(super) struct RingRead {
    pub request: ReadRequest,
    pub guard: OperationGuard,
    pub reply: ReadReply,
}

impl RingRead {
    fn get_device(&self) -> &Arc<Device> {
        &self.request.descriptor.device
    }

    fn send_error(mut self, error: io::Error) {
        drop(self.guard);
        self.reply.send_result(Err(error));
    }

    fn send_refusal(self) {
        let refusal = self.get_device().disk_time.record_refusal();
        self.send_error(io::Error::new(io::ErrorKind::ResourceBusy, refusal));
    }
}

/// A read that has disk time and a buffer.
struct AdmittedRead {
    operation: ReadOperation,
    cost_ns: u64,
    guard: OperationGuard,
    reply: ReadReply,
    /// When it entered the submission queue, and then the kernel.
    start_time: Instant,
    /// Whether it is counted in `Device::stalled_read_count`.
    is_stalled: bool,
}

impl AdmittedRead {
    fn send_content(mut self) {
        drop(self.guard);
        self.reply.send_result(Ok(self.operation.into_content()));
    }

    /// Finishes a short or failed read with `pread`, which determines the error that the caller sees.
    fn finish_on_thread(self) {
        let Self { operation, cost_ns, guard, mut reply, .. } = self;
        let device = operation.get_device();
        let permit = device.disk_time.force_acquire(guard.get_consumer(), cost_ns);
        let pool = device.read_pool.clone();
        tokio::spawn(async move {
            let result = pool.run_job(guard, |job| operation.read_remainder(job, Some(permit)));
            reply.send_result(result.await);
        });
    }
}

/// Returns whether the kernel and any seccomp profile allow io_uring.
pub(super) fn is_supported() -> bool {
    create_ring().is_ok()
}

/// Returns the ring of the current runtime, or `None` if reads must use a thread.
pub(super) fn get_current_ring() -> Option<Arc<SharedRing>> {
    // The runtime of such a task belongs to another thread.
    if is_in_executor_task() {
        return None;
    }
    let runtime = Handle::current();
    CURRENT_RING.with_borrow_mut(|current| {
        current.take_if(|(runtime_id, _)| *runtime_id != runtime.id());
        let (_, ring) = current.get_or_insert_with(|| (runtime.id(), find_or_start_ring(&runtime)));
        ring.upgrade()
    })
}

fn find_or_start_ring(runtime: &Handle) -> Weak<SharedRing> {
    let mut rings = RINGS.lock();
    rings.retain(|(_, ring)| ring.strong_count() > 0);
    if let Some((_, ring)) = rings.iter().find(|(runtime_id, _)| *runtime_id == runtime.id()) {
        return ring.clone();
    }
    let ring = start_driver(runtime).unwrap_or_default();
    rings.push((runtime.id(), ring.clone()));
    ring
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
    if runtime.runtime_flavor() != RuntimeFlavor::CurrentThread {
        return None;
    }
    let ring = create_ring()
        .and_then(|ring| {
            let ring = Arc::new(SharedRing(Mutex::new(Driver {
                ring,
                waker: Waker::noop().clone(),
                in_flight: Slab::new(),
                accounts: Vec::new(),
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
    runtime.spawn(async move {
        let mut stall_timer = pin!(None);
        poll_fn(|context| poll_ring(&ring, stall_timer.as_mut(), context)).await
    });
    Some(reference)
}

/// Makes all possible progress. It is ready only when the runtime shuts down.
fn poll_ring(
    ring: &AsyncFd<Arc<SharedRing>>,
    mut stall_timer: Pin<&mut Option<Sleep>>,
    context: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    let mut driver = ring.get_ref().0.lock();
    driver.waker.clone_from(context.waker());
    while !driver.accounts.is_empty() {
        match stall_timer.as_mut().as_pin_mut().map(|timer| timer.poll(context)) {
            None => stall_timer.set(Some(sleep(STALL_CHECK_INTERVAL))),
            Some(Poll::Pending) => break,
            Some(Poll::Ready(())) => {
                stall_timer.set(None);
                driver.reap_completions();
                driver.fail_stalled_reads();
                driver.accounts.retain(|account| !account.is_idle());
            }
        }
    }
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
            && let Some(cost_ns) = driver.try_acquire_time(read.get_device(), read.request.length)
        {
            driver.push_read(read, cost_ns);
        } else {
            driver.queue_read(read);
        }
        if let Some(&key) = driver.unsubmitted_keys.iter().find(|&&key| key != PADDING_KEY) {
            driver.waker.wake_by_ref();
            if driver.last_reap_time - driver.in_flight[key].start_time >= MAX_BATCH_DELAY {
                driver.submit_reads();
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
    /// The reads in the submission queue or the kernel.
    in_flight: Slab<AdmittedRead>,
    /// One for each device that was read lately. A server has one device.
    accounts: Vec<RingAccount>,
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
    fn get_account(&mut self, device: &Arc<Device>) -> &mut RingAccount {
        let index = self.accounts.iter().position(|it| Arc::ptr_eq(&it.device, device));
        let index = index.unwrap_or_else(|| {
            self.accounts.push(RingAccount::new(device.clone(), self.last_reap_time));
            self.accounts.len() - 1
        });
        &mut self.accounts[index]
    }

    fn try_acquire_time(&mut self, device: &Arc<Device>, byte_count: usize) -> Option<u64> {
        if self.in_flight.len() == MAX_TRANSFERS_IN_FLIGHT {
            return None;
        }
        self.get_account(device).try_acquire_time(byte_count)
    }

    fn remove_read(&mut self, key: usize) -> AdmittedRead {
        let read = self.in_flight.remove(key);
        let device = read.operation.get_device();
        self.get_account(device).release_time(read.cost_ns);
        if read.is_stalled {
            device.stalled_read_count.fetch_sub(1, Relaxed);
        }
        read
    }

    fn fail_stalled_reads(&mut self) {
        let mut is_stalled = false;
        for (_, read) in &mut self.in_flight {
            if !read.is_stalled && self.last_reap_time - read.start_time >= STALL_TIMEOUT {
                read.is_stalled = true;
                read.operation.get_device().stalled_read_count.fetch_add(1, Relaxed);
                read.reply.send_result(Err(create_stall_error()));
            }
            is_stalled |= read.is_stalled;
        }
        while is_stalled
            && let Some(Ok(read) | Err(read)) = self.queue.pop_read(self.last_reap_time)
        {
            read.send_error(create_stall_error());
        }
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
            let (device, length) = (read.get_device().clone(), read.request.length);
            let Some(cost_ns) = self.try_acquire_time(&device, length) else { return };
            match self.queue.pop_read(self.last_reap_time).expect("the queue is not empty") {
                Ok(read) => self.push_read(read, cost_ns),
                Err(read) => {
                    self.get_account(&device).release_time(cost_ns);
                    read.send_refusal();
                }
            }
        }
        if let Some(device) = self.saturated_device.take() {
            device.disk_time.set_private_queue_active(false);
        }
    }

    fn push_read(&mut self, read: RingRead, cost_ns: u64) {
        if read.reply.is_closed() || read.guard.is_revoked() {
            self.get_account(read.get_device()).release_time(cost_ns);
            return read.send_error(create_revocation_error());
        }
        let RingRead { request, guard, reply } = read;
        let mut read = AdmittedRead {
            operation: ReadOperation::new(request),
            cost_ns,
            guard,
            reply,
            start_time: self.last_reap_time,
            is_stalled: false,
        };
        if self.has_failed {
            self.get_account(read.operation.get_device()).release_time(cost_ns);
            return read.finish_on_thread();
        }
        let submission = read.operation.create_submission();
        let key = self.in_flight.insert(read);
        // SAFETY: `in_flight` keeps the descriptor and the buffer alive until the completion.
        unsafe { self.push_entry(submission, key) };
    }

    /// # Safety
    ///
    /// What `entry` refers to must stay valid until its completion.
    unsafe fn push_entry(&mut self, entry: squeue::Entry, key: usize) {
        self.unsubmitted_keys.push(key);
        // SAFETY: the caller guarantees it.
        unsafe { self.ring.submission().push(&entry.user_data(key as u64)) }
            .expect("the submission queue has more entries than there can be reads in flight");
    }

    fn submit_reads(&mut self) {
        self.accounts.iter_mut().for_each(RingAccount::update_charge);
        if self.unsubmitted_keys.len() == MIN_PLUGGED_ENTRY_COUNT - 1
            && self.ring.params().is_feature_skip_cqe_on_success()
        {
            let padding = opcode::Nop::new().build().flags(squeue::Flags::SKIP_SUCCESS);
            // SAFETY: a no-op refers to no memory.
            unsafe { self.push_entry(padding, PADDING_KEY) };
        }
        let result = self.ring.submit();
        let submitted_count = self.unsubmitted_keys.len() - self.ring.submission().len();
        for key in self.unsubmitted_keys.drain(..submitted_count) {
            if key != PADDING_KEY {
                self.in_flight[key].start_time = self.last_reap_time;
            }
        }
        if let Err(error) = result
            && !matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EBUSY | libc::EINTR))
        {
            tracing::warn!(%error, "io_uring_enter failed; this reactor now uses pread");
            self.has_failed = true;
            for key in mem::take(&mut self.unsubmitted_keys) {
                if key != PADDING_KEY {
                    self.remove_read(key).finish_on_thread();
                }
            }
            self.admit_queued_reads();
        } else if !self.unsubmitted_keys.is_empty() {
            // The kernel is short of memory. Yield and retry.
            self.waker.wake_by_ref();
        }
    }

    fn pop_completion(&mut self) -> Option<cqueue::Entry> {
        self.ring.completion().find(|entry| entry.user_data() != PADDING_KEY as u64)
    }

    fn reap_completions(&mut self) {
        let now = Instant::now();
        let previous_reap_time = mem::replace(&mut self.last_reap_time, now);
        let earlier_count = self.in_flight.len();
        while let Some(completion) = self.pop_completion() {
            let mut read = self.remove_read(completion.user_data() as usize);
            let byte_count = usize::try_from(completion.result()).unwrap_or(0);
            // SAFETY: `user_data` is the key of the read that made this submission.
            unsafe { read.operation.advance(byte_count) };
            if !read.operation.is_complete() {
                read.finish_on_thread();
                continue;
            }
            let [min_latency, max_latency] =
                [previous_reap_time, now].map(|time| time - read.start_time);
            let transfer = Transfer { byte_count, min_latency, max_latency };
            let account = self.get_account(read.operation.get_device());
            account.record_transfer(read.guard.get_consumer(), transfer, now);
            read.send_content();
        }
        let has_completions = self.in_flight.len() < earlier_count;
        self.admit_queued_reads();
        if has_completions {
            self.accounts.iter_mut().for_each(RingAccount::update_charge);
        }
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
            while let Some(completion) = self.pop_completion() {
                self.remove_read(completion.user_data() as usize);
            }
        }
    }
}
