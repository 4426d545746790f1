//! A time limit for which another process waits instead of an answer.
//!
//! A timer cannot enforce it: after a pause, other threads run before the timer's task, and the monotonic
//! clock does not count a suspension of the machine. So each operation compares both clocks.

use std::time::Duration;

use pagestore_platform::Environment;
use pagestore_types::Timestamp;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct Deadline {
    start_time: Instant,
    duration: Duration,
    wall_time: Timestamp,
}

impl Deadline {
    pub fn new(environment: &Environment, duration: Duration) -> Self {
        let wall_time = environment.get_wall_time().saturating_add(duration);
        Self { start_time: Instant::now(), duration, wall_time }
    }

    pub fn has_passed(&self, environment: &Environment) -> bool {
        self.start_time.elapsed() >= self.duration || environment.get_wall_time() >= self.wall_time
    }
}
