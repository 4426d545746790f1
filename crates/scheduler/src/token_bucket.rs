//! Limits the rate of work.

use std::time::Duration;

use tokio::time::Instant;

/// A token bucket that may go into debt, so that one cost can exceed the burst size. The rate is a
/// parameter of each query, so a new rate applies to the existing debt at once.
#[derive(Default)]
pub struct TokenBucket {
    /// The charged cost that the rate has not paid for yet.
    debt: f64,
    update_time: Option<Instant>,
}

impl TokenBucket {
    /// Returns how long the next work must wait, or `None` if the debt is less than `rate_per_s`
    /// pays for in `burst_duration`. `rate_per_s` must be positive.
    pub fn compute_delay(&mut self, rate_per_s: f64, burst_duration: Duration) -> Option<Duration> {
        self.pay_debt(rate_per_s);
        Duration::from_secs_f64(self.debt / rate_per_s).checked_sub(burst_duration)
    }

    /// Keeps a lower rate from lengthening the delay that earlier work has caused.
    pub fn change_rate(&mut self, old_rate_per_s: f64, new_rate_per_s: f64) {
        self.pay_debt(old_rate_per_s);
        self.debt *= (new_rate_per_s / old_rate_per_s).min(1.0);
    }

    fn pay_debt(&mut self, rate_per_s: f64) {
        let now = Instant::now();
        let elapsed = now - self.update_time.replace(now).unwrap_or(now);
        self.debt = (self.debt - rate_per_s * elapsed.as_secs_f64()).max(0.0);
    }

    pub fn charge_cost(&mut self, cost: u64) {
        self.debt += cost as f64;
    }

    /// Returns the cost that `rate_per_s` has not paid for yet, rounded down.
    pub fn compute_debt(&mut self, rate_per_s: f64) -> u64 {
        self.pay_debt(rate_per_s);
        self.debt as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn debt_beyond_the_burst_is_paid_at_the_current_rate() {
        let (mut bucket, second) = (TokenBucket::default(), Duration::from_secs(1));
        assert_eq!(bucket.compute_delay(10.0, second), None);
        bucket.charge_cost(50);
        assert_eq!(bucket.compute_delay(10.0, second), Some(4 * second));
        tokio::time::advance(second).await;
        assert_eq!(bucket.compute_delay(10.0, second), Some(3 * second));
        assert_eq!(bucket.compute_delay(20.0, second), Some(second));
        // Idle time earns no more than one burst.
        tokio::time::advance(100 * second).await;
        assert_eq!(bucket.compute_delay(10.0, second), None);
        bucket.charge_cost(20);
        assert_eq!(bucket.compute_delay(10.0, second), Some(second));
    }
}
