//! Waits for an arrival with microsecond precision. The runtime's timers round up to 1 ms.

use std::{io, os::fd::OwnedFd, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// Longer than the wake-up of an idle virtual CPU, which would otherwise be added to the latency.
const POLLING_WINDOW_S: f64 = 500e-6;

pub(crate) struct Pacer {
    timer: AsyncFd<OwnedFd>,
    polling_window_s: f64,
}

impl Pacer {
    /// With `may_poll`, the thread stays awake shortly before an arrival.
    pub fn new(may_poll: bool) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self {
            // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped.
            timer: unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?,
            polling_window_s: if may_poll { POLLING_WINDOW_S } else { 0.0 },
        })
    }

    /// Lets the thread's other tasks and its sockets run for at most about `delay_s`. It may
    /// return early.
    pub async fn wait_at_most(&self, delay_s: f64) {
        let sleep_s = delay_s - self.polling_window_s;
        // A zero timeout would disarm the timer.
        if sleep_s < 1e-6 {
            return tokio::task::yield_now().await;
        }
        let it_value = Duration::from_secs_f64(sleep_s).try_into().expect("delay_s is bounded");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
        // Setting a timer resets its expiration count, so it never has to be read.
        self.timer.readable().await.expect("the runtime is running").clear_ready();
    }
}
