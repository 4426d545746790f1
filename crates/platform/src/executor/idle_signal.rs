//! Detects that a reactor has nothing to do, through the park hooks of its runtime.
//!
//! A runtime calls the hook when it has run out of tasks, but before it polls its sockets, on which
//! more requests may have arrived meanwhile. It is *idle* only if the last poll woke almost nothing.
//!
//! A lost wake-up costs only parallelism, because the service workers run every task in the end. All
//! atomics are therefore relaxed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::runtime::Builder;

/// A runtime that has run out of tasks this soon after it polled its sockets is idle.
pub(super) const MAX_IDLE_ROUND_TIME: Duration = Duration::from_micros(25);

#[repr(align(128))]
pub(super) struct IdleSignal {
    /// Whether more tasks are queued than the service workers are about to take.
    has_surplus_tasks: Arc<AtomicBool>,
    is_parked: AtomicBool,
    state: Mutex<SignalState>,
}

#[derive(Default)]
struct SignalState {
    waker: Option<Waker>,
    /// When the runtime last polled its sockets, if surplus tasks were queued then.
    unpark_time: Option<Instant>,
    is_idle: bool,
}

impl IdleSignal {
    pub fn install(builder: &mut Builder, has_surplus_tasks: Arc<AtomicBool>) -> Arc<Self> {
        let signal =
            Arc::new(Self { has_surplus_tasks, is_parked: false.into(), state: Mutex::default() });
        let (parking_signal, unparking_signal) = (signal.clone(), signal.clone());
        builder.on_thread_park(move || parking_signal.handle_park());
        builder.on_thread_unpark(move || unparking_signal.handle_unpark());
        signal
    }

    fn handle_park(&self) {
        if !self.has_surplus_tasks.load(Relaxed) {
            return self.is_parked.store(true, Relaxed);
        }
        let mut state = self.state.lock();
        state.is_idle = state.unpark_time.is_some_and(|time| time.elapsed() < MAX_IDLE_ROUND_TIME);
        // The runtime now polls its sockets without blocking.
        state.waker.iter().for_each(Waker::wake_by_ref);
    }

    fn handle_unpark(&self) {
        self.is_parked.store(false, Relaxed);
        if self.has_surplus_tasks.load(Relaxed) {
            self.state.lock().unpark_time = Some(Instant::now());
        }
    }

    /// Is ready when the runtime is idle while surplus tasks are queued. Only the future that is
    /// passed to the runtime's `block_on` may call it.
    pub fn poll_idle(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.is_idle) {
            state.unpark_time = None;
            return Poll::Ready(());
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Returns the waker of the reactor if that is parked. Only one caller gets it.
    pub fn claim_parked_waker(&self) -> Option<Waker> {
        let is_claimed = self.is_parked.load(Relaxed) && self.is_parked.swap(false, Relaxed);
        is_claimed.then(|| self.state.lock().waker.clone())?
    }
}
