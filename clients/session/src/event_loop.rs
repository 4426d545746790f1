//! The event loop of a process, which is driven by whichever thread waits for a result.
//!
//! Waking a thread costs about as much as a loopback round trip, so the calling thread
//! sends its own request and receives the response. A background thread takes over when no other does.
//! See `journal/sqlite-latency.md`.
//!
//! Invariants:
//! - One thread at a time drives the loop. Another waiting thread takes over when it leaves.
//! - The loop is undriven for at most two `STANDBY_INTERVAL`s, and never while a [`BackgroundWork`]
//!   exists.
//! - A task may run on any of the application's threads, so it neither blocks nor calls the application.
//! - No thread receives `SIGPIPE` for a socket of the loop. A C program does not ignore that signal, so
//!   a write to a killed server would end it.

use std::{
    io,
    mem::MaybeUninit,
    ptr,
    sync::{Condvar, PoisonError},
    thread,
    time::{Duration, Instant},
};

use pagestore_platform::sync::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::Notify,
    task::yield_now,
};
use tokio_util::sync::CancellationToken;

/// Far below the shortest timer of a task, and above the time between the calls of a busy thread.
const STANDBY_INTERVAL: Duration = Duration::from_millis(10);
/// For name resolution, and for copying prefetched pages.
const MAX_BLOCKING_THREAD_COUNT: usize = 8;
/// How often a thread that cannot drive the loop checks for its result.
const EXITING_THREAD_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct State {
    waiting_thread_count: usize,
    /// Whether a wait has ended during the current `STANDBY_INTERVAL`.
    was_driven: bool,
    background_work_count: usize,
}

pub struct EventLoop {
    runtime: tokio::runtime::Runtime,
    state: Mutex<State>,
    /// Tells the background thread that another thread can drive the loop.
    handover_signal: Notify,
    /// Ends the standby of the background thread.
    work_signal: Condvar,
}

/// Makes the background thread drive the loop until it is dropped.
pub struct BackgroundWork(&'static EventLoop);

impl Drop for BackgroundWork {
    fn drop(&mut self) {
        self.0.state.lock().background_work_count -= 1;
    }
}

impl EventLoop {
    pub fn start() -> io::Result<&'static Self> {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .thread_name("pagestore")
            .on_thread_start(block_all_signals)
            .enable_all()
            .build()?;
        let (state, handover_signal, work_signal) = Default::default();
        let event_loop: &'static Self =
            Box::leak(Box::new(Self { runtime, state, handover_signal, work_signal }));
        thread::Builder::new().name("pagestore".into()).spawn(|| {
            block_all_signals();
            loop {
                event_loop.wait_until_undriven();
                event_loop.runtime.block_on(event_loop.wait_for_other_driver());
            }
        })?;
        Ok(event_loop)
    }

    pub fn get_handle(&self) -> &Handle {
        self.runtime.handle()
    }

    pub fn begin_background_work(&'static self) -> BackgroundWork {
        self.state.lock().background_work_count += 1;
        self.work_signal.notify_one();
        BackgroundWork(self)
    }

    /// Runs tasks on this thread until `signal` is cancelled or `timeout` has passed.
    pub fn run_until(&self, signal: &CancellationToken, timeout: Duration) {
        if signal.is_cancelled() {
            return;
        }
        if !can_enter_runtime() {
            let start_time = Instant::now();
            while !signal.is_cancelled() && start_time.elapsed() < timeout {
                thread::sleep(EXITING_THREAD_POLL_INTERVAL);
            }
            return;
        }
        self.state.lock().waiting_thread_count += 1;
        self.handover_signal.notify_one();
        let wait = async { _ = tokio::time::timeout(timeout, signal.cancelled()).await };
        suppress_sigpipe(|| self.runtime.block_on(wait));
        let mut state = self.state.lock();
        state.waiting_thread_count -= 1;
        state.was_driven = true;
    }

    fn wait_until_undriven(&self) {
        let mut state = self.state.lock();
        while state.background_work_count == 0 {
            let wait = self.work_signal.wait_timeout(state, STANDBY_INTERVAL);
            (state, _) = wait.unwrap_or_else(PoisonError::into_inner);
            if !std::mem::take(&mut state.was_driven) && state.waiting_thread_count == 0 {
                return;
            }
        }
    }

    async fn wait_for_other_driver(&self) {
        let is_needed =
            |state: &State| state.background_work_count > 0 || state.waiting_thread_count == 0;
        while is_needed(&self.state.lock()) {
            self.handover_signal.notified().await;
        }
        // This sends the other thread's request, so that the handover overlaps its round trip.
        yield_now().await;
    }
}

/// Returns `false` once tokio's thread-local variables may have been destroyed, as in an `atexit`
/// handler that commits a transaction.
fn can_enter_runtime() -> bool {
    struct Sentinel;

    impl Drop for Sentinel {
        fn drop(&mut self) {}
    }

    thread_local! {
        // Variables are destroyed in the reverse order of their first use, so this uses tokio's first.
        static SENTINEL: Sentinel = {
            let (_, receiver) = tokio::sync::oneshot::channel::<()>();
            _ = receiver.blocking_recv();
            Sentinel
        };
    }
    Handle::try_current().is_err_and(|error| error.is_missing_context())
        && SENTINEL.try_with(|_| ()).is_ok()
}

/// The application expects its own threads to receive its signals.
fn block_all_signals() {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: `sigfillset` initializes the set before `pthread_sigmask` reads it.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), ptr::null_mut());
    }
}

/// Blocks `SIGPIPE` on this thread during `operation`, and discards one that it raises.
fn suppress_sigpipe(operation: impl FnOnce()) {
    let (mut signals, mut previous_mask) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigemptyset` initializes `signals` before the other calls read it.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), previous_mask.as_mut_ptr());
    }
    operation();
    let zero_timeout = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the calls above have initialized both sets.
    unsafe {
        libc::sigtimedwait(signals.as_ptr(), ptr::null_mut(), &zero_timeout);
        libc::pthread_sigmask(libc::SIG_SETMASK, previous_mask.as_ptr(), ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Returns whether a task that sleeps has finished after a wait on this thread.
    fn run_task(event_loop: &EventLoop) -> bool {
        let signal = CancellationToken::new();
        let guard = signal.clone().drop_guard();
        event_loop.get_handle().spawn(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            drop(guard);
        });
        event_loop.run_until(&signal, TIMEOUT);
        signal.is_cancelled()
    }

    #[test]
    fn tasks_finish_with_several_waiting_threads_and_with_none() {
        let event_loop = EventLoop::start().unwrap();
        for _ in 0..3 {
            thread::scope(|scope| {
                for _ in 0..4 {
                    scope.spawn(|| assert!((0..20).all(|_| run_task(event_loop))));
                }
            });
            let (sender, receiver) = mpsc::channel();
            event_loop.get_handle().spawn(async move { sender.send(()) });
            receiver.recv_timeout(TIMEOUT).unwrap();
        }
    }

    #[test]
    fn a_thread_can_wait_in_the_destructor_of_a_thread_local_variable() {
        struct Connection(&'static EventLoop, mpsc::Sender<bool>);

        impl Drop for Connection {
            fn drop(&mut self) {
                let _work = self.0.begin_background_work();
                self.1.send(run_task(self.0) && run_task(self.0)).unwrap();
            }
        }

        thread_local!(static CONNECTION: std::cell::Cell<Option<Connection>> = const { std::cell::Cell::new(None) });
        let (event_loop, (sender, receiver)) = (EventLoop::start().unwrap(), mpsc::channel());
        thread::spawn(move || {
            CONNECTION.set(Some(Connection(event_loop, sender)));
            run_task(event_loop)
        });
        assert_eq!(receiver.recv(), Ok(true));
    }
}
