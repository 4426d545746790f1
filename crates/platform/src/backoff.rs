//! Delays between retries.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::Environment;

/// Exponential backoff. Each delay is between half and all of a limit that doubles per attempt.
#[derive(Clone, Debug)]
pub struct Backoff {
    random: SmallRng,
    initial_limit: Duration,
    max_limit: Duration,
    limit: Duration,
}

impl Backoff {
    pub fn new(environment: &Environment, initial_limit: Duration, max_limit: Duration) -> Self {
        Self::with_seed(environment.generate_u64(), initial_limit, max_limit)
    }

    /// For a caller without an [`Environment`]. Equal seeds give equal delays.
    pub fn with_seed(seed: u64, initial_limit: Duration, max_limit: Duration) -> Self {
        let initial_limit = initial_limit.min(max_limit);
        Self {
            random: SmallRng::seed_from_u64(seed),
            initial_limit,
            max_limit,
            limit: initial_limit,
        }
    }

    /// Returns the next delay and doubles the limit.
    pub fn generate_delay(&mut self) -> Duration {
        let delay = self.random.random_range(self.limit / 2..=self.limit);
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
