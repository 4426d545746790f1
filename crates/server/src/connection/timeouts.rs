//! Closes idle and stalled connections, with one periodic timer per connection.

use std::{pin::Pin, task::Context, time::Duration};

use pagestore_types::ApiError;
use tokio::{
    task::coop::has_budget_remaining,
    time::{Instant, Sleep, sleep},
};

use super::Connection;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How long a client may leave a frame or commit incomplete, or a response unread.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The same, for a connection that retains buffer memory up to its fair share.
const STALL_TIMEOUT_UNDER_PRESSURE: Duration = Duration::from_secs(2);

pub(super) struct ActivityMonitor {
    timer: Pin<Box<Sleep>>,
    /// `timer` has the task's waker, and need not be polled, until this time.
    next_poll_time: Instant,
    check_interval: Duration,
    /// When a frame last arrived, a request completed or the socket accepted output.
    last_progress: Instant,
}

impl ActivityMonitor {
    pub fn new(idle_timeout: Duration) -> Self {
        let check_interval = CHECK_INTERVAL.min(idle_timeout);
        let timer = Box::pin(sleep(check_interval));
        Self {
            timer,
            next_poll_time: Instant::now(),
            check_interval,
            last_progress: Instant::now(),
        }
    }

    /// Replaces the timer with one of the current runtime.
    pub fn restart_timer(&mut self) {
        self.timer.set(sleep(self.check_interval));
        self.next_poll_time = Instant::now();
    }

    #[inline]
    pub fn record_progress(&mut self, now: Instant) {
        self.last_progress = now;
    }
}

impl Connection {
    /// Fails if the connection has timed out. Otherwise the task is woken for the next check.
    pub(super) fn poll_timeouts(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        if self.slice.start_time < self.activity.next_poll_time {
            return Ok(());
        }
        while self.activity.timer.as_mut().poll(context).is_ready() {
            self.attachments.remove_inactive();
            self.check_progress()?;
            self.activity.timer.as_mut().reset(Instant::now() + self.activity.check_interval);
        }
        // A task without budget has not registered its waker, and is polled again.
        if has_budget_remaining() {
            self.activity.next_poll_time = self.activity.timer.deadline();
        }
        Ok(())
    }

    fn check_progress(&self) -> Result<(), ApiError> {
        // Other requests on the connection are no progress of a commit.
        if self.assembler.get_last_part_time().is_some_and(|time| time.elapsed() >= STALL_TIMEOUT) {
            let message = format!("the client did not complete its commit for {STALL_TIMEOUT:?}");
            return Err(ApiError::unavailable(message));
        }
        let is_under_pressure = self.buffer_account.is_at_fair_share();
        let stall_timeout =
            if is_under_pressure { STALL_TIMEOUT_UNDER_PRESSURE } else { STALL_TIMEOUT };
        let (limit, condition) = if !self.output.is_empty() {
            (stall_timeout, "did not read its responses")
        } else if self.input.has_buffered_bytes() || self.assembler.is_assembling() {
            (stall_timeout, "did not complete its request")
        } else if self.count_requests_in_flight() == 0 {
            (self.server.settings.idle_timeout, "was idle")
        } else {
            return Ok(());
        };
        if self.activity.last_progress.elapsed() < limit {
            return Ok(());
        }
        Err(ApiError::unavailable(format!("the client {condition} for {limit:?}")))
    }
}
