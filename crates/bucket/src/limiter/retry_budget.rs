//! The retries of all operations on one partition of a store.
//!
//! While retries fail, they start one at a time, at a growing interval. Each that succeeds lets several
//! more start at once, so the end of an outage reaches all operations within a few round trips.

use std::time::Duration;

use tokio::time::Instant;

use super::queue::{CLASS_COUNT, Limit};

const MIN_INTERVAL: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_millis(250);
const RETRIES_PER_SUCCESS: u32 = 16;
/// After this long without a retry, the interval starts at its minimum.
const RESET_TIME: Duration = Duration::from_secs(1);

/// The class of a retry is the number of earlier retries of its operation.
pub(super) struct RetryBudget {
    interval: Duration,
    last_retry_time: Instant,
    credit_count: u32,
}

impl RetryBudget {
    pub fn new() -> Self {
        Self { interval: MIN_INTERVAL, last_retry_time: Instant::now(), credit_count: 0 }
    }

    /// `waiter_count` bounds the credit, so that none is saved up for the next outage.
    pub fn record_success(&mut self, waiter_count: usize) {
        self.interval = MIN_INTERVAL;
        self.credit_count = (self.credit_count + RETRIES_PER_SUCCESS).min(waiter_count as u32);
    }
}

impl Limit for RetryBudget {
    /// Operations that keep failing, such as those on one object, do not delay the first retry of another.
    const WEIGHTS: [f64; CLASS_COUNT] = [256.0, 64.0, 16.0, 4.0, 1.0];

    fn try_take_unit(&mut self, _class: usize, now: Instant) -> bool {
        if now - self.last_retry_time >= RESET_TIME {
            self.interval = MIN_INTERVAL;
        }
        if self.credit_count > 0 {
            self.credit_count -= 1;
        } else if now >= self.last_retry_time + self.interval {
            self.interval = MAX_INTERVAL.min(2 * self.interval);
        } else {
            return false;
        }
        self.last_retry_time = now;
        true
    }

    fn get_next_unit_time(&self) -> Option<Instant> {
        Some(self.last_retry_time + self.interval)
    }
}
