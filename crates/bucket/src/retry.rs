//! Timeouts and the retry loop.

use std::time::Duration;

use pagestore_types::compute_checksum;
use tokio::time::Instant;

use crate::{BucketError, RequestKind, Result, backend::RequestError};

const INITIAL_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// Bounds the duration of an operation: `retry_period` plus the timeouts of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryPolicy {
    /// The timeout of a request without a body.
    pub request_timeout: Duration,
    /// A body extends the timeout by its transfer time at this rate.
    pub min_bytes_per_second: u64,
    /// No attempt starts later than this after the first.
    pub retry_period: Duration,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(4),
            min_bytes_per_second: 4 << 20,
            retry_period: Duration::from_secs(5),
        }
    }
}

impl RetryPolicy {
    /// Runs one request that transfers `byte_count` bytes under its timeout.
    pub(crate) async fn run_with_timeout<T>(
        &self,
        byte_count: u64,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let transfer_time =
            Duration::from_millis(byte_count.saturating_mul(1000) / self.min_bytes_per_second);
        let timeout = self.request_timeout + transfer_time;
        tokio::time::timeout(timeout, request)
            .await
            .unwrap_or_else(|_| Err(RequestError::Transient(format!("timeout after {timeout:?}"))))
    }

    /// Repeats `attempt` until it succeeds, fails permanently, or `retry_period` ends.
    pub(crate) async fn run_with_retries<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        kind: RequestKind,
        key: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.retry_period;
        let mut backoff = INITIAL_BACKOFF;
        loop {
            let error = match attempt().await {
                Ok(value) => return Ok(value),
                Err(RequestError::Permanent(reason)) => {
                    return Err(BucketError::Rejected { kind, key: key.to_owned(), reason });
                }
                Err(error) => error,
            };
            let retry_time = Instant::now() + apply_jitter(backoff, key);
            if retry_time >= deadline {
                let reason = error.to_string();
                return Err(BucketError::Unavailable { kind, key: key.to_owned(), reason });
            }
            tracing::debug!(%kind, key, %error, "retrying an object storage request");
            tokio::time::sleep_until(retry_time).await;
            backoff = (backoff * 2).min(MAX_BACKOFF);
        }
    }
}

/// Scales `backoff` by a factor between 0.5 and 1 that depends on `key`, which spreads the retries
/// of concurrent operations without a source of randomness.
fn apply_jitter(backoff: Duration, key: &str) -> Duration {
    backoff * (256 + compute_checksum(key.as_bytes()) % 256) / 512
}
