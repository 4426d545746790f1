//! The path of one request: the store's limit, the check of its identity, and the counters.

use std::{pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::Instant;

use crate::{
    Bucket, LOG_PREFIX, LimitStatistics, RequestError, RequestKind, RequestPriority,
    limiter::{Admission, RequestInfo},
    request_context::REQUEST_TARGET,
    routing::Endpoint,
};

/// How long before a request the check may have started. It is shorter than any restart.
const MAX_CHECK_AGE: Duration = Duration::from_millis(100);
/// The same before a response. A request that takes longer may have waited for a restart.
const MAX_AGE_AT_RESPONSE: Duration = Duration::from_secs(1);

impl Bucket {
    /// Returns the state of the limits on all stores, which all pools of a node share.
    pub fn get_limit_statistics(&self) -> LimitStatistics {
        let mut statistics = LimitStatistics::default();
        self.routes.get_backends().iter().for_each(|it| it.limiter.add_statistics(&mut statistics));
        statistics
    }

    /// Returns how long the stores' rate limits take for the waiting log writes of this handle's priority
    /// and `write_count` more. It is zero while no store throttles them.
    pub fn estimate_log_write_time(&self, write_count: usize) -> Duration {
        let endpoints = self.routes.find_backends_for_prefix(LOG_PREFIX);
        let share = write_count as f64 / endpoints.len() as f64;
        let times =
            endpoints.iter().map(|it| it.limiter.estimate_log_write_time(self.priority, share));
        times.max().unwrap_or_default()
    }

    /// Returns how many concurrent reads of databases keep the stores busy, or `None` while those take any
    /// number. Further reads should wait in a queue that is fair among databases.
    pub fn estimate_read_concurrency(&self) -> Option<usize> {
        let endpoints = self.routes.find_backends_for_prefix("databases/");
        let counts = endpoints.iter().filter_map(|it| it.limiter.estimate_read_concurrency());
        counts.min().map(|count| count * endpoints.len())
    }

    /// Runs `request`. Once the cluster is known, it fails if the store is empty, is an older copy, or belongs
    /// to another cluster.
    pub(crate) async fn send_verified<T>(
        &self,
        endpoint: &Endpoint,
        info: RequestInfo<'_>,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let (request, binding) = (pin!(request), self.get_cluster_id().zip(self.verifier.get()));
        let verify = |max_age| async move {
            match binding.filter(|_| endpoint.state.needs_check()) {
                Some((id, verifier)) => {
                    verifier.verify_store(self, endpoint.position, id, max_age).await
                }
                None => Ok(()),
            }
        };
        // After a failure the check comes first, so that nothing is written into a wrong store.
        verify(Duration::MAX).await?;
        let admission = self.admit_request(endpoint, info, self.priority).await?;
        let request = self.send_admitted(endpoint, admission, request);
        let (verification, result) = tokio::join!(biased; verify(MAX_CHECK_AGE), request);
        let value = verification.and(result)?;
        verify(MAX_AGE_AT_RESPONSE).await?;
        Ok(value)
    }

    pub(crate) fn admit_request<'a>(
        &self,
        endpoint: &'a Endpoint,
        info: RequestInfo<'a>,
        priority: RequestPriority,
    ) -> impl Future<Output = Result<Admission<'a>, RequestError>> {
        endpoint.limiter.admit_request(info, priority, self.retry_policy.request_timeout)
    }

    pub(crate) async fn send_admitted<T>(
        &self,
        endpoint: &Endpoint,
        admission: Admission<'_>,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let kind = admission.get_kind();
        let counters = self.counters.get_counters(kind);
        counters.request_count.fetch_add(1, Relaxed);
        let start_time = Instant::now();
        let target = (self.get_cluster_id(), endpoint.state.clone());
        let result = REQUEST_TARGET.scope(target, request).await;
        admission.record_outcome(result.as_ref().err());
        counters.duration_us.fetch_add(start_time.elapsed().as_micros() as u64, Relaxed);
        if let Err(error) = &result
            && !matches!(error, RequestError::PreconditionFailed)
        {
            counters.failure_count.fetch_add(1, Relaxed);
            if kind == RequestKind::List {
                endpoint.state.request_listing_probe();
            }
            let is_expected = kind == RequestKind::Get
                && self.verifier.get().is_some_and(|it| it.fails_only_reads(endpoint.position));
            if !error.is_busy() && !matches!(error, RequestError::Full(_)) && !is_expected {
                endpoint.state.record_failure();
            }
        }
        result
    }
}
