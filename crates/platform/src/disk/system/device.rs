//! What all operations on one disk share: its threads and its time.
//!
//! Invariant: every transfer is charged its modelled cost in `disk_time` while it is in the device,
//! except for the few reads of a lightly used ring. The device thus holds about what it finishes within
//! the latency goal. The rest waits in the queue of its reactor's ring, or else in the fair queue.

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use pagestore_scheduler::{Consumer, Permit, READ_QUEUE_TIMEOUT, Resource, WorkClass};
use parking_lot::Mutex;

use super::{
    cost_model::{CostModel, Costs, Transfer},
    thread_pool::{JobContext, STALL_CHECK_INTERVAL, ThreadPool},
};

/// The bits of the fields of [`Costs`]. Every read loads them, so they share no cache line with a lock.
#[derive(Default)]
#[repr(align(128))]
struct SharedCosts([AtomicU64; 3]);

impl SharedCosts {
    fn store_costs(&self, costs: Costs) {
        let fields =
            [costs.ns_per_operation.to_bits(), costs.ns_per_byte.to_bits(), costs.capacity_ns];
        self.0.iter().zip(fields).for_each(|(field, bits)| field.store(bits, Relaxed));
    }
}

pub(super) struct Device {
    /// Separate from `write_pool`, because a frozen or full file system still serves reads.
    pub read_pool: Arc<ThreadPool>,
    pub write_pool: Arc<ThreadPool>,
    /// The io_uring reads that have exceeded the stall timeout and have not completed.
    pub stalled_read_count: AtomicUsize,
    pub disk_time: Resource,
    /// The part of the usage of `disk_time` that rings hold.
    pub ring_time_ns: AtomicU64,
    model: Mutex<CostModel>,
    costs: SharedCosts,
    /// Whether a transfer has waited for `disk_time` since the last estimate.
    was_limiting: AtomicBool,
    creation_time: Instant,
}

impl Device {
    pub fn new(cpus: Vec<usize>) -> Arc<Self> {
        let (model, costs) = (CostModel::new(), SharedCosts::default());
        costs.store_costs(model.get_costs());
        Arc::new(Self {
            read_pool: ThreadPool::new("disk-read", cpus.clone()),
            write_pool: ThreadPool::new("disk-write", cpus),
            stalled_read_count: AtomicUsize::new(0),
            disk_time: Resource::new("disk_time_ns", model.get_capacity_ns()),
            ring_time_ns: AtomicU64::new(0),
            model: Mutex::new(model),
            costs,
            was_limiting: AtomicBool::new(false),
            creation_time: Instant::now(),
        })
    }

    pub fn get_piece_bytes(&self) -> usize {
        self.model.lock().get_piece_bytes()
    }

    /// The fields may be of two successive estimates.
    #[inline]
    pub fn load_costs(&self) -> Costs {
        let [operation_bits, byte_bits, capacity_ns] =
            self.costs.0.each_ref().map(|field| field.load(Relaxed));
        Costs {
            ns_per_operation: f64::from_bits(operation_bits),
            ns_per_byte: f64::from_bits(byte_bits),
            capacity_ns,
        }
    }

    /// Records that a transfer has to wait for disk time.
    pub fn record_wait(&self) {
        if !self.was_limiting.load(Relaxed) {
            self.was_limiting.store(true, Relaxed);
        }
    }

    /// Waits until a client's read of `byte_count` bytes may enter the device, or refuses it.
    pub async fn acquire_time(&self, consumer: Consumer, byte_count: usize) -> io::Result<Permit> {
        let cost = match self.try_acquire_time(consumer, byte_count) {
            Ok(permit) => return Ok(permit),
            Err(cost) => cost,
        };
        let result = self.disk_time.acquire_within(consumer, cost, READ_QUEUE_TIMEOUT).await;
        result.map_err(|error| io::Error::new(io::ErrorKind::ResourceBusy, error))
    }

    /// Like [`Self::acquire_time`], on a thread of a pool. The thread uses the time as soon as it is
    /// granted, whereas a background task would hold it until its runtime polls it.
    ///
    /// A piece spends one latency goal in a saturated device. It first yields to the reads of rings
    /// for so long that its part of the time is the ratio of its class's share to theirs.
    ///
    /// The wait is no stall of the disk, and fails once the job is cancelled or revoked.
    pub fn acquire_time_blocking(
        &self,
        job: &JobContext<'_>,
        byte_count: usize,
    ) -> io::Result<Permit> {
        let (now, class) = (self.creation_time.elapsed(), job.get_consumer().class);
        let delay = self.model.lock().reserve_start_time(now, class, byte_count);
        if !delay.is_zero() {
            job.ensure_active()?;
            thread::sleep(delay);
        }
        let cost = match self.try_acquire_time(job.get_consumer(), byte_count) {
            Ok(permit) => return Ok(permit),
            Err(cost) => cost,
        };
        let mut request = pin!(self.disk_time.acquire(job.get_consumer(), cost));
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        let [read_share, share] =
            [WorkClass::Read, job.get_consumer().class].map(|it| self.disk_time.get_share(it));
        let max_wait = Duration::from_nanos(
            self.disk_time.get_capacity() * read_share.saturating_sub(share) / share,
        );
        let mut deadline = Instant::now() + max_wait;
        loop {
            if let Poll::Ready(permit) = request.as_mut().poll(&mut Context::from_waker(&waker)) {
                return Ok(permit);
            }
            job.ensure_active()?;
            let now = Instant::now();
            if now >= deadline {
                // Rings do not wait in the fair queue, so it cannot make them yield.
                if self.ring_time_ns.load(Relaxed) + cost > self.disk_time.get_capacity() {
                    return Ok(self.disk_time.force_acquire(job.get_consumer(), cost));
                }
                deadline = now + Duration::from_nanos(self.disk_time.get_capacity());
            }
            thread::park_timeout((deadline - now).min(STALL_CHECK_INTERVAL));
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
        let transfer = Transfer { byte_count, min_latency: latency, max_latency: latency };
        self.record_transfers(&[(job.get_consumer(), transfer)], start_time + latency);
        Ok(result)
    }

    pub fn record_transfers(&self, transfers: &[(Consumer, Transfer)], end_time: Instant) {
        let now = end_time - self.creation_time;
        let (mut model, mut is_estimate_due) = (self.model.lock(), false);
        for &(consumer, transfer) in transfers {
            if consumer.class == WorkClass::Read {
                model.record_client_read(now);
            }
            is_estimate_due = model.record_transfer(now, transfer);
        }
        if is_estimate_due {
            model.update_estimate(now, self.was_limiting.swap(false, Relaxed));
            self.costs.store_costs(model.get_costs());
            self.disk_time.set_capacity(model.get_capacity_ns());
        }
    }

    /// Returns the cost if the transfer has to wait.
    fn try_acquire_time(&self, consumer: Consumer, byte_count: usize) -> Result<Permit, u64> {
        let cost = self.load_costs().compute_cost_ns(byte_count);
        self.disk_time.try_acquire(consumer, cost).ok_or_else(|| {
            self.record_wait();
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
