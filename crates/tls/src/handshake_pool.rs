//! The threads that compute the key exchange and the signature of a listener's handshakes.
//!
//! That takes up to milliseconds, and precedes authentication. Here it delays no established connection,
//! and uses a bounded share of the CPUs. The newest handshake runs first, so in an overload those that
//! complete are fast, and the others are refused before they have cost anything.

use std::{
    collections::BTreeMap,
    io,
    num::NonZero,
    sync::{Arc, Condvar, PoisonError},
    thread,
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

const CPUS_PER_THREAD: usize = 4;
/// A client abandons its connection after 2 s, so a later handshake would be wasted.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A longer wait is a backlog, which is then reported for `BACKLOG_REPORT_TIME`.
const MAX_NORMAL_WAIT: Duration = Duration::from_millis(250);
const BACKLOG_REPORT_TIME: Duration = Duration::from_secs(2);

/// When the wait of a handshake last exceeded [`MAX_NORMAL_WAIT`].
#[derive(Default)]
pub(crate) struct HandshakeBacklog(Mutex<Option<Instant>>);

impl HandshakeBacklog {
    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < BACKLOG_REPORT_TIME)
    }
}

#[derive(Default)]
struct State {
    /// By order of arrival.
    jobs: BTreeMap<u64, Box<dyn FnOnce() + Send>>,
    next_number: u64,
    is_closed: bool,
}

#[derive(Default)]
struct JobStack {
    state: Mutex<State>,
    change: Condvar,
}

impl JobStack {
    /// Returns `None` once the pool has been dropped.
    fn wait_for_job(&self) -> Option<Box<dyn FnOnce() + Send>> {
        let is_idle = |state: &mut State| state.jobs.is_empty() && !state.is_closed;
        let result = self.change.wait_while(self.state.lock(), is_idle);
        result.unwrap_or_else(PoisonError::into_inner).jobs.pop_last().map(|(_, job)| job)
    }
}

/// Removes a job that has not started, and thereby closes its socket.
struct QueuedJob<'a>(&'a JobStack, u64);

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        let job = self.0.state.lock().jobs.remove(&self.1);
        drop(job);
    }
}

/// Dropping it ends its threads.
pub(crate) struct HandshakePool {
    stack: Arc<JobStack>,
    backlog: Arc<HandshakeBacklog>,
}

impl HandshakePool {
    pub fn start(backlog: Arc<HandshakeBacklog>) -> io::Result<Self> {
        let cpu_count = thread::available_parallelism().map_or(1, NonZero::get);
        Self::start_threads(cpu_count.div_ceil(CPUS_PER_THREAD), backlog)
    }

    fn start_threads(thread_count: usize, backlog: Arc<HandshakeBacklog>) -> io::Result<Self> {
        let pool = Self { stack: Arc::default(), backlog };
        for _ in 0..thread_count {
            let stack = pool.stack.clone();
            let run_jobs =
                move || std::iter::from_fn(|| stack.wait_for_job()).for_each(|job| job());
            thread::Builder::new().name("handshakes".to_owned()).spawn(run_jobs)?;
        }
        Ok(pool)
    }

    /// Returns the result of `job`, or fails if that takes longer than [`MAX_WAIT`].
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let (sender, mut result) = oneshot::channel();
        let _queued_job = {
            let state = &mut *self.stack.state.lock();
            state.next_number += 1;
            state.jobs.insert(state.next_number, Box::new(|| _ = sender.send(job())));
            QueuedJob(&self.stack, state.next_number)
        };
        self.stack.change.notify_one();
        let outcome = match timeout(MAX_NORMAL_WAIT, &mut result).await {
            Err(_) => {
                *self.backlog.0.lock() = Some(Instant::now());
                timeout(MAX_WAIT - MAX_NORMAL_WAIT, result).await
            }
            outcome => outcome,
        };
        outcome.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("the TLS handshake has waited for a CPU for {MAX_WAIT:?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        })
    }
}

impl Drop for HandshakePool {
    fn drop(&mut self) {
        self.stack.state.lock().is_closed = true;
        self.stack.change.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::mpsc};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overloaded_pool_runs_the_newest_jobs_first_and_no_expired_ones() {
        let pool = HandshakePool::start_threads(1, Arc::default()).unwrap();
        let ((sender, started_jobs), (release, blocker)) = (mpsc::channel(), mpsc::channel::<()>());
        let run_job =
            async |name: &'static str, delay: Duration, blocker: Option<mpsc::Receiver<()>>| {
                sleep(delay).await;
                let sender = sender.clone();
                let job = move || (sender.send(name), blocker.map(|blocker| blocker.recv()));
                pool.run_job(job).await.map(drop).map_err(|error| error.kind())
            };
        let mut blocking_job = pin!(run_job("blocking", Duration::ZERO, Some(blocker)));
        timeout(MAX_WAIT / 100, &mut blocking_job).await.unwrap_err();
        assert_eq!(started_jobs.recv(), Ok("blocking"));
        assert!(!pool.backlog.is_recent());

        // The timers of this runtime show that the running job does not block it.
        let mut later_jobs = pin!(async {
            tokio::join!(run_job("older", MAX_WAIT / 4, None), run_job("newer", MAX_WAIT / 2, None))
        });
        tokio::select! {
            result = run_job("expired", Duration::ZERO, None) => {
                assert_eq!(result, Err(io::ErrorKind::TimedOut));
            }
            _ = &mut later_jobs => panic!("the later jobs have ended before the first"),
        }
        assert!(pool.backlog.is_recent());
        drop(release);
        assert_eq!([started_jobs.recv(), started_jobs.recv()], [Ok("newer"), Ok("older")]);
        assert!(pool.stack.state.lock().jobs.is_empty());
        assert!(started_jobs.try_recv().is_err());
        sleep(BACKLOG_REPORT_TIME).await;
        assert!(!pool.backlog.is_recent());
    }
}
