//! Checks a rate limit of a database.

use std::time::Duration;

use pagestore_scheduler::TokenBucket;
use pagestore_types::ApiError;

/// A database that was idle may use this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A client that is told to wait no longer than this notices a raised limit soon.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A rate limit that has been used up.
pub(crate) struct RateExcess {
    limit_name: &'static str,
    limit: u64,
    pub delay: Duration,
}

impl From<RateExcess> for ApiError {
    fn from(RateExcess { limit_name, limit, delay }: RateExcess) -> Self {
        Self::throttled(format!("the database has reached its limit {limit_name} {limit}"))
            .with_retry_after_ms(delay.min(MAX_RETRY_DELAY).as_millis() as u32 + 1)
    }
}

pub(crate) fn check_rate(
    bucket: &mut TokenBucket,
    limit_name: &'static str,
    limit: Option<u64>,
) -> Result<(), RateExcess> {
    let Some(limit) = limit else { return Ok(()) };
    let delay = bucket.compute_delay(limit as f64, BURST_DURATION);
    delay.map_or(Ok(()), |delay| Err(RateExcess { limit_name, limit, delay }))
}
