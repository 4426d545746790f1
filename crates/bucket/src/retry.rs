//! Timeouts and the retry loop.

use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use tokio::time::Instant;

use crate::{
    BucketError, RequestKind, Result,
    backend::RequestError,
    limiter::RequestLimiter,
    routing::Endpoint,
    upload_timeout::{MIN_ASSUMED_RATE, compute_transfer_time},
};

/// Bounds the duration of an operation: `retry_period` plus the timeouts of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryPolicy {
    /// How long a request may make no progress, or wait for the store's limit while no other makes any.
    pub request_timeout: Duration,
    /// No attempt starts later than this after the first.
    pub retry_period: Duration,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self { request_timeout: Duration::from_secs(4), retry_period: Duration::from_secs(5) }
    }
}

impl RetryPolicy {
    pub(crate) async fn run_with_timeout<T>(
        &self,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        apply_timeout(self.request_timeout, request).await
    }

    /// Receives a response body of `byte_count` bytes, for as long as it makes progress.
    pub(crate) async fn receive_body(
        &self,
        byte_count: u64,
        mut body: BoxStream<'_, Result<Bytes, RequestError>>,
    ) -> Result<Bytes, RequestError> {
        let timeout = self.request_timeout + compute_transfer_time(byte_count, MIN_ASSUMED_RATE);
        apply_timeout(timeout, async {
            let first_chunk = self.run_with_timeout(body.try_next()).await?.unwrap_or_default();
            let mut content = Vec::new();
            while let Some(chunk) = self.run_with_timeout(body.try_next()).await? {
                if content.is_empty() {
                    content.reserve_exact(byte_count as usize);
                    content.extend_from_slice(&first_chunk);
                }
                content.extend_from_slice(&chunk);
            }
            // A chunk keeps the connection's whole receive buffer allocated, however short it is.
            let content =
                Bytes::from(if content.is_empty() { first_chunk.to_vec() } else { content });
            if content.len() as u64 != byte_count {
                let reason = format!("received {} bytes instead of {byte_count}", content.len());
                return Err(RequestError::Transient(reason));
            }
            Ok(content)
        })
        .await
    }

    /// Repeats `attempt` until it succeeds, fails permanently, or `retry_period` ends.
    pub(crate) async fn run_with_retries<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        mut retries: RetrySeries<'_>,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let (deadline, kind, key) = (Instant::now() + self.retry_period, retries.kind, retries.key);
        loop {
            let error = match attempt().await {
                Ok(value) => {
                    retries.record_success();
                    return Ok(value);
                }
                Err(RequestError::Permanent(reason)) => {
                    return Err(BucketError::Rejected { kind, key: key.to_owned(), reason });
                }
                Err(error) => error,
            };
            let max_wait = deadline.saturating_duration_since(Instant::now());
            if max_wait.is_zero() || !retries.wait_at_most(max_wait).await {
                let reason = error.to_string();
                return Err(BucketError::Unavailable { kind, key: key.to_owned(), reason });
            }
            tracing::debug!(%kind, key, %error, "retrying an object storage request");
        }
    }
}

/// The retries of one operation, which draw on the budget of its store.
pub struct RetrySeries<'a> {
    limiter: &'a RequestLimiter,
    kind: RequestKind,
    key: &'a str,
    retry_count: usize,
}

impl<'a> RetrySeries<'a> {
    pub(crate) fn new(endpoint: &'a Endpoint, kind: RequestKind, key: &'a str) -> Self {
        Self { limiter: &endpoint.limiter, kind, key, retry_count: 0 }
    }

    /// Waits until the next attempt may start, which takes at most 1 s.
    pub async fn wait_for_retry(&mut self) {
        self.wait_at_most(Duration::MAX).await;
    }

    /// Lets the retries of other operations start, if this one has had any.
    pub fn record_success(&self) {
        if self.retry_count > 0 {
            self.limiter.record_successful_retry(self.kind, self.key);
        }
    }

    async fn wait_at_most(&mut self, max_wait: Duration) -> bool {
        self.retry_count += 1;
        self.limiter.wait_for_retry(self.kind, self.key, self.retry_count - 1, max_wait).await
    }
}

pub(crate) async fn apply_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, RequestError>>,
) -> Result<T, RequestError> {
    tokio::time::timeout(timeout, request)
        .await
        .unwrap_or_else(|_| Err(RequestError::Transient(format!("timeout after {timeout:?}"))))
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    #[tokio::test]
    async fn a_short_body_does_not_retain_the_receive_buffer() {
        let buffer = Bytes::from(vec![7; 400 << 10]);
        let body = stream::iter([Ok(buffer.slice(..3))]).boxed();
        let content = RetryPolicy::default().receive_body(3, body).await.unwrap();
        assert!(buffer.is_unique());
        assert_eq!(content[..], [7; 3]);
    }
}
