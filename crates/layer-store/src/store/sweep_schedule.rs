//! When a database's objects are listed in search of orphans.
//!
//! An upload that its sender has given up can land at any later time, most likely soon. So sweeps
//! follow a failed upload or a takeover at growing intervals, which end in one sweep per day.

use std::time::Duration;

use pagestore_platform::Environment;
use tokio::time::Instant;

const INTERVAL_GROWTH_FACTOR: u32 = 3;
/// S3 rejects a request 15 minutes after it was signed. Sweeps at shorter intervals than this are
/// handed on to the next attachment.
const MAX_EARLY_INTERVAL: Duration = Duration::from_secs(45 * 60);
const MAX_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The least time between two sweeps of a server, which spreads out those that follow a failover.
const MIN_SERVER_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct SweepSchedule {
    /// The next sweep is due after half to all of this.
    interval: Duration,
    due_time: Instant,
    /// Whether `due_time` has been taken from the server's sequence of sweeps.
    is_reserved: bool,
}

impl SweepSchedule {
    pub fn new(interval: Duration, environment: &Environment) -> Self {
        let interval = interval.min(MAX_INTERVAL);
        let due_time = Instant::now() + environment.apply_jitter(interval);
        Self { interval, due_time, is_reserved: false }
    }

    /// Continues from `interval` if that is shorter. It never postpones the next sweep.
    pub fn shorten_interval(&mut self, interval: Duration, environment: &Environment) {
        let schedule = Self::new(interval.min(self.interval), environment);
        match schedule.due_time < self.due_time && !self.is_reserved {
            true => *self = schedule,
            false => self.interval = schedule.interval,
        }
    }

    pub fn get_due_time(&self) -> Instant {
        self.due_time
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.due_time
    }

    /// Returns whether a recent upload may still become an orphan.
    pub fn has_early_sweep(&self) -> bool {
        self.interval <= MAX_EARLY_INTERVAL
    }

    /// Postpones a due sweep to `next_server_time`, which it advances. Returns whether it is still due.
    pub fn reserve_time(&mut self, next_server_time: &mut Instant) -> bool {
        if !std::mem::replace(&mut self.is_reserved, true) {
            self.due_time = Instant::now().max(*next_server_time);
            *next_server_time = self.due_time + MIN_SERVER_INTERVAL;
        }
        self.is_due()
    }

    /// A sweep that was forced before its time does not replace the scheduled one.
    pub fn record_sweep(&mut self, start_time: Instant, environment: &Environment) {
        if self.due_time <= start_time {
            *self = Self::new(self.interval * INTERVAL_GROWTH_FACTOR, environment);
        }
    }
}
