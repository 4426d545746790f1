//! The threads that make blocking disk calls. Nothing else runs on them, so a dead disk delays
//! nothing but its own calls.
//!
//! Invariants:
//! - A job makes each system call through [`JobContext::make_call`], which first checks that its
//!   caller still waits and is not revoked.
//! - A job owns its guard, and drops it before it sends its result. A job that has not started is
//!   dropped together with its caller's future.
//! - The pool is *stalled* while one of its calls is older than [`STALL_TIMEOUT`]. It then refuses
//!   new jobs, and the callers of the others stop waiting.

use std::{
    collections::BTreeMap,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use pagestore_scheduler::Consumer;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::oneshot, time::timeout};

use crate::{DiskCaller, OperationGuard, disk::create_revocation_error, set_affinity};

/// Ten times the p99 of a request to Amazon S3, which serves the same data.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
pub(super) const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_THREAD_COUNT: usize = 64;
const MAX_QUEUED_JOB_COUNT: usize = 65_536;
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn create_stall_error() -> io::Error {
    let message = format!("a call to the local disk has not returned for {STALL_TIMEOUT:?}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

/// Later jobs have higher ids.
type JobId = u64;
type Job = Box<dyn FnOnce(&ThreadPool, JobId) + Send>;

pub(super) struct ThreadPool {
    thread_name: &'static str,
    /// Where the threads run. They would otherwise inherit the one CPU of a reactor.
    cpus: Vec<usize>,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    queue: BTreeMap<JobId, Job>,
    next_job_id: JobId,
    /// When each running job started its current call.
    call_start_times: BTreeMap<JobId, Instant>,
    thread_count: usize,
    /// The last one is woken first, so that surplus threads time out.
    idle_threads: Vec<thread::Thread>,
}

impl PoolState {
    fn is_stalled(&self) -> bool {
        self.call_start_times.values().min().is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
    }
}

/// The access of a running job to the disk.
pub(super) struct JobContext<'a> {
    pool: &'a ThreadPool,
    job_id: JobId,
    caller: &'a dyn DiskCaller,
    is_cancelled: &'a dyn Fn() -> bool,
}

impl JobContext<'_> {
    /// Makes one system call, unless the job is cancelled or revoked.
    pub fn make_call<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if (self.is_cancelled)() {
            return Err(create_revocation_error());
        }
        self.make_cleanup_call(call)
    }

    /// Makes one system call even if nobody waits for the job, unless it is revoked.
    pub fn make_cleanup_call<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.pool.state.lock().call_start_times.insert(self.job_id, Instant::now());
        if self.caller.is_revoked() { Err(create_revocation_error()) } else { call() }
    }

    /// Shows that the job is not blocked in a system call. Fails if it is cancelled or revoked.
    pub fn ensure_active(&self) -> io::Result<()> {
        self.make_call(|| Ok(()))
    }

    pub fn get_consumer(&self) -> Consumer {
        self.caller.get_consumer()
    }
}

/// Removes a job from the queue when it is dropped.
struct QueueEntry<'a>(&'a ThreadPool, JobId);

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        // The job is dropped outside the lock, because closing its descriptor can submit another.
        let _job = self.0.state.lock().queue.remove(&self.1);
    }
}

impl ThreadPool {
    pub fn new(thread_name: &'static str, cpus: Vec<usize>) -> Arc<Self> {
        Arc::new(Self { thread_name, cpus, state: Mutex::default() })
    }

    /// Runs `operation` on a thread of this pool.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        guard: OperationGuard,
        operation: impl FnOnce(&JobContext<'_>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.ensure_not_stalled()?;
        let (sender, mut receiver) = oneshot::channel();
        let job_id = self.submit_job(Box::new(move |pool, job_id| {
            let is_cancelled = &|| sender.is_closed();
            let result = operation(&JobContext { pool, job_id, caller: &*guard, is_cancelled });
            drop(guard);
            // The send fails only if the caller has dropped its future.
            let _ = sender.send(result);
        }))?;
        let _entry = QueueEntry(self, job_id);
        loop {
            match timeout(STALL_CHECK_INTERVAL, &mut receiver).await {
                Ok(result) => {
                    return result.map_err(|_| io::Error::other("a disk job panicked"))?;
                }
                Err(_) => self.ensure_not_stalled()?,
            }
        }
    }

    /// Drops `value` on a thread of this pool, also if that has to wait until a stall ends.
    pub fn drop_on_thread(self: &Arc<Self>, value: impl Send + 'static) {
        // A refused job drops `value` here.
        let _ = self.submit_job(Box::new(move |_, _| drop(value)));
    }

    fn ensure_not_stalled(&self) -> io::Result<()> {
        if self.state.lock().is_stalled() { Err(create_stall_error()) } else { Ok(()) }
    }

    fn submit_job(self: &Arc<Self>, job: Job) -> io::Result<JobId> {
        let mut state = self.state.lock();
        if state.queue.len() >= MAX_QUEUED_JOB_COUNT {
            let message = format!("{MAX_QUEUED_JOB_COUNT} disk operations are queued");
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
        }
        let job_id = state.next_job_id;
        state.next_job_id += 1;
        state.queue.insert(job_id, job);
        let idle_thread = state.idle_threads.pop();
        let needs_thread = idle_thread.is_none() && state.thread_count < MAX_THREAD_COUNT;
        state.thread_count += usize::from(needs_thread);
        drop(state);
        idle_thread.inspect(thread::Thread::unpark);
        if needs_thread {
            let (pool, builder) = (self.clone(), thread::Builder::new());
            if let Err(error) = builder.name(self.thread_name.into()).spawn(move || pool.run_jobs())
            {
                self.state.lock().thread_count -= 1;
                drop(QueueEntry(self, job_id));
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, error));
            }
        }
        Ok(job_id)
    }

    fn run_jobs(&self) {
        set_affinity(None, &self.cpus);
        let mut state = self.state.lock();
        let mut idle_since = Instant::now();
        loop {
            if let Some((job_id, job)) = state.queue.pop_first() {
                state.call_start_times.insert(job_id, Instant::now());
                let job = std::panic::AssertUnwindSafe(|| job(self, job_id));
                // The caller learns of a panic from its closed channel.
                let _ = MutexGuard::unlocked(&mut state, || std::panic::catch_unwind(job));
                state.call_start_times.remove(&job_id);
                idle_since = Instant::now();
            } else if idle_since.elapsed() < IDLE_THREAD_TIMEOUT {
                state.idle_threads.push(thread::current());
                MutexGuard::unlocked(&mut state, || thread::park_timeout(IDLE_THREAD_TIMEOUT));
                state.idle_threads.retain(|idle| idle.id() != thread::current().id());
            } else {
                state.thread_count -= 1;
                return;
            }
        }
    }
}
