//! Delays between retries.

use std::time::Duration;

use crate::Environment;

/// Exponential backoff. Each delay is between half and all of a limit that doubles per attempt.
#[derive(Clone, Debug)]
pub struct Backoff {
    environment: Environment,
    initial_limit: Duration,
    max_limit: Duration,
    limit: Duration,
}

impl Backoff {
    pub fn new(environment: &Environment, initial_limit: Duration, max_limit: Duration) -> Self {
        let initial_limit = initial_limit.min(max_limit);
        Self { environment: environment.clone(), initial_limit, max_limit, limit: initial_limit }
    }

    /// Returns the next delay and doubles the limit.
    pub fn generate_delay(&mut self) -> Duration {
        let delay = self.environment.apply_jitter(self.limit);
        self.limit = self.limit.saturating_mul(2).min(self.max_limit);
        delay
    }

    /// Sleeps for the next delay.
    pub async fn sleep(&mut self) {
        tokio::time::sleep(self.generate_delay()).await;
    }

    /// Restores the initial limit.
    pub fn reset(&mut self) {
        self.limit = self.initial_limit;
    }
}
