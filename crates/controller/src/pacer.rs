//! Spreads the moves of a drain or a failover over time.
//!
//! A limit on concurrency alone keeps the object store saturated until the last move, and every
//! commit in the cluster then waits in the store's queues. See `journal/fleet-pacing.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub(crate) struct Pacer {
    interval: Duration,
    next_time: Mutex<Instant>,
}

impl Pacer {
    pub fn new(rate_per_s: usize) -> Self {
        let interval = Duration::from_secs(1).div_f64(rate_per_s as f64);
        Self { interval, next_time: Mutex::new(Instant::now()) }
    }

    /// Callers return in the order of their calls, at most `rate_per_s` of them per second.
    pub async fn wait_for_turn(&self) {
        let turn_time = {
            let mut next_time = self.next_time.lock();
            let turn_time = Instant::now().max(*next_time);
            *next_time = turn_time + self.interval;
            turn_time
        };
        sleep_until(turn_time).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn idle_time_does_not_permit_a_burst() {
        let pacer = Pacer::new(10);
        tokio::time::advance(Duration::from_secs(5)).await;
        let start_time = Instant::now();
        let measure_delay = async |_| {
            pacer.wait_for_turn().await;
            start_time.elapsed().as_millis()
        };
        assert_eq!(join_all((0..3).map(measure_delay)).await, [0, 100, 200]);
    }
}
