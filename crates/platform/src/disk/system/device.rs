//! What all operations on one disk share: its threads and its time.
//!
//! Invariant: every transfer holds a permit of `disk_time` for its modelled cost while it is in the
//! device. The device thus holds only what it finishes within the latency goal. The rest waits in the
//! fair queue, where a read can overtake a flush and a light database a heavy one.

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::Instant,
};

use pagestore_scheduler::{Consumer, Permit, READ_QUEUE_TIMEOUT, Resource, WorkClass};
use parking_lot::Mutex;

use super::{
    cost_model::{CostModel, Transfer},
    thread_pool::{JobContext, STALL_TIMEOUT, ThreadPool},
};

pub(super) struct Device {
    /// Separate from `write_pool`, because a frozen or full file system still serves reads.
    pub read_pool: Arc<ThreadPool>,
    pub write_pool: Arc<ThreadPool>,
    /// The io_uring reads that have exceeded the stall timeout and have not completed.
    pub stalled_read_count: AtomicUsize,
    pub disk_time: Resource,
    model: Mutex<CostModel>,
    /// Whether a transfer has waited for `disk_time` since the last estimate.
    was_limiting: AtomicBool,
    creation_time: Instant,
}

impl Device {
    pub fn new(cpus: Vec<usize>) -> Arc<Self> {
        let model = CostModel::new();
        Arc::new(Self {
            read_pool: ThreadPool::new("disk-read", cpus.clone()),
            write_pool: ThreadPool::new("disk-write", cpus),
            stalled_read_count: AtomicUsize::new(0),
            disk_time: Resource::new("disk_time_ns", model.get_capacity_ns()),
            model: Mutex::new(model),
            was_limiting: AtomicBool::new(false),
            creation_time: Instant::now(),
        })
    }

    /// Waits until a transfer of `byte_count` bytes may enter the device. A client's read is refused
    /// much sooner than background work.
    pub async fn acquire_time(&self, consumer: Consumer, byte_count: usize) -> io::Result<Permit> {
        let cost = match self.try_acquire_time(consumer, byte_count) {
            Ok(permit) => return Ok(permit),
            Err(cost) => cost,
        };
        let queue_timeout =
            if consumer.class == WorkClass::Read { READ_QUEUE_TIMEOUT } else { STALL_TIMEOUT };
        let result = self.disk_time.acquire_within(consumer, cost, queue_timeout).await;
        result.map_err(|error| io::Error::new(io::ErrorKind::ResourceBusy, error))
    }

    /// Like [`Self::acquire_time`], on a thread of a pool. The thread uses the time as soon as it is
    /// granted, whereas a background task would hold it until its runtime polls it.
    pub fn acquire_time_blocking(
        &self,
        job: &JobContext<'_>,
        byte_count: usize,
    ) -> io::Result<Permit> {
        let cost = match self.try_acquire_time(job.get_consumer(), byte_count) {
            Ok(permit) => return Ok(permit),
            Err(cost) => cost,
        };
        let mut request = pin!(self.disk_time.acquire(job.get_consumer(), cost));
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        // Shorter than the stall timeout, so that waiting for time does not stall the pool.
        let deadline = Instant::now() + STALL_TIMEOUT / 2;
        loop {
            if let Poll::Ready(permit) = request.as_mut().poll(&mut Context::from_waker(&waker)) {
                return Ok(permit);
            }
            let Some(remaining_time) = deadline.checked_duration_since(Instant::now()) else {
                let refusal = self.disk_time.record_refusal();
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, refusal));
            };
            thread::park_timeout(remaining_time);
        }
    }

    /// Makes the system call of one transfer, for which the job holds a permit, and measures it.
    pub fn make_transfer<T>(
        &self,
        job: &JobContext<'_>,
        byte_count: usize,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let start_time = Instant::now();
        let result = job.make_call(call)?;
        let latency = start_time.elapsed();
        self.record_transfer(Transfer { byte_count, min_latency: latency, max_latency: latency });
        Ok(result)
    }

    pub fn record_transfer(&self, transfer: Transfer) {
        let now = self.creation_time.elapsed();
        let mut model = self.model.lock();
        if model.record_transfer(now, transfer) {
            model.update_estimate(now, self.was_limiting.swap(false, Relaxed));
            self.disk_time.set_capacity(model.get_capacity_ns());
        }
    }

    /// Returns the cost if the transfer has to wait.
    fn try_acquire_time(&self, consumer: Consumer, byte_count: usize) -> Result<Permit, u64> {
        let cost = self.model.lock().compute_cost_ns(byte_count);
        self.disk_time.try_acquire(consumer, cost).ok_or_else(|| {
            self.was_limiting.store(true, Relaxed);
            cost
        })
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
