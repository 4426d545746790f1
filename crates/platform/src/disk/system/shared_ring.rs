//! One io_uring for the futures of a single-threaded runtime, driven by a task on that runtime.
//!
//! A read wakes the driver, which the runtime queues behind the tasks that are already runnable.
//! All their reads are then submitted with one system call, and no other thread is involved.

use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    sync::{Arc, Weak},
    task::{Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use pagestore_scheduler::{Consumer, Resource};
use parking_lot::Mutex;
use tokio::{
    runtime::{self, Handle, RuntimeFlavor},
    sync::oneshot,
};

use super::{read::RingRequest, ring::Ring};
use crate::{OperationGuard, executor::is_in_executor_task};

/// The ring of each runtime, for a thread that takes a runtime over from another.
static RINGS: Mutex<Vec<(runtime::Id, Weak<SharedRing>)>> = Mutex::new(Vec::new());

thread_local! {
    /// The runtime that last read on this thread, and its ring if it has one.
    static CURRENT_RING: RefCell<Option<(runtime::Id, Weak<SharedRing>)>> = const { RefCell::new(None) };
}

/// Only the thread of its runtime uses it, so the lock is uncontended.
pub(super) struct SharedRing(Mutex<Driver>);

struct Driver {
    ring: Box<Ring<oneshot::Sender<io::Result<Bytes>>>>,
    waker: Waker,
}

impl SharedRing {
    /// The future does not keep the ring, and dropping it does not affect a read that has been submitted.
    pub fn start_read(
        self: Arc<Self>,
        request: RingRequest,
        guard: OperationGuard,
    ) -> impl Future<Output = io::Result<Bytes>> {
        let ((sender, receiver), mut driver) = (oneshot::channel(), self.0.lock());
        driver.ring.start_read(request, guard, sender);
        driver.waker.wake_by_ref();
        let create_error =
            |_| io::Error::new(io::ErrorKind::Interrupted, "the runtime shut down during a read");
        async move { receiver.await.map_err(create_error)? }
    }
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

/// Returns for how long the oldest future of `consumer` on this thread has waited for `disk_time`.
pub fn get_disk_queue_age(disk_time: &Resource, consumer: Consumer) -> Option<Duration> {
    match CURRENT_RING.with_borrow(|current| current.as_ref()?.1.upgrade()) {
        Some(ring) => ring.0.lock().ring.get_queue_age(consumer),
        None => disk_time.get_queue_age(consumer),
    }
}

fn start_driver(runtime: &Handle) -> Option<Weak<SharedRing>> {
    if runtime.runtime_flavor() != RuntimeFlavor::CurrentThread {
        return None;
    }
    let ring = Ring::create(oneshot::Sender::is_closed)?;
    let shared = Arc::new(SharedRing(Mutex::new(Driver { ring, waker: Waker::noop().clone() })));
    let reference = Arc::downgrade(&shared);
    runtime.spawn(poll_fn(move |context| {
        let Driver { ring, waker } = &mut *shared.0.lock();
        waker.clone_from(context.waker());
        ring.drive_reads(context);
        // A send fails only if the caller has dropped its future.
        ring.take_results().for_each(|(sender, result)| _ = sender.send(result));
        Poll::<()>::Pending
    }));
    Some(reference)
}
