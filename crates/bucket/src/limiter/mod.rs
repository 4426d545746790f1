//! The adaptive limit on a node's requests to one store. All its connection pools share it.
//!
//! A request waits for the [rate limit](rate_limit) of its partition, and then for the store's
//! [concurrency limit](concurrency_limit). A retry first waits for its partition's
//! [retry budget](retry_budget). A healthy store makes no request wait.

mod concurrency_limit;
mod queue;
mod rate_limit;
mod retry_budget;
#[cfg(test)]
mod tests;

use std::{array, ops::Range, time::Duration};

use pagestore_types::compute_checksum;
use tokio::time::Instant;

use self::{
    concurrency_limit::ConcurrencyLimit,
    queue::{CLASS_COUNT, Ticket, WeightedQueue},
    rate_limit::RateLimit,
    retry_budget::RetryBudget,
};
use crate::{LOG_PREFIX, RequestError, RequestKind};

/// The concurrency limits of all stores together stay above this, and that of each above the second.
const MIN_NODE_CONCURRENCY: usize = 16;
const MIN_STORE_CONCURRENCY: usize = 8;
/// The latency of a request with more bytes than this depends on the bandwidth.
const MAX_SAMPLED_BYTES: u64 = 256 << 10;
/// A retry starts after this long even without a budget, because its object may be available again while
/// the other retries keep failing.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Under a rate limit, readers may queue the requests of this time.
const READ_QUEUE_TIME: Duration = Duration::from_millis(100);

/// The order of requests while a store is short of capacity. Each priority keeps a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestPriority {
    /// Log segments, ownership checks, health probes and the catalog.
    Critical,
    /// The deletion of a log's trimmed objects.
    LogTrim,
    /// Takeovers, handovers, and the packs and checkpoints of a log.
    Urgent,
    /// Reads, flushes, and anything else that a client waits for.
    Foreground,
    /// Warm-ups, compaction and cleanup.
    Background,
}

impl RequestPriority {
    /// Each segment is also deleted. With a lower share than the segments, their garbage would grow without
    /// bound, so the trim has a higher one.
    const WEIGHTS: [f64; CLASS_COUNT] = [64.0, 96.0, 32.0, 8.0, 2.0];
}

/// What the limit knows about a request.
#[derive(Clone, Copy)]
pub(crate) struct RequestInfo<'a> {
    pub kind: RequestKind,
    pub key: &'a str,
    /// The start of the range of a GET.
    pub offset: u64,
    /// The number of keys.
    pub cost: u64,
    /// The bytes of an upload or of a range.
    pub byte_count: u64,
}

impl<'a> RequestInfo<'a> {
    pub fn new(kind: RequestKind, key: &'a str) -> Self {
        Self { kind, key, offset: 0, cost: 1, byte_count: 0 }
    }

    pub fn for_get(key: &'a str, range: Option<&Range<u64>>) -> Self {
        let Range { start, end } = range.cloned().unwrap_or_default();
        Self { offset: start, byte_count: end - start, ..Self::new(RequestKind::Get, key) }
    }

    pub fn for_put(key: &'a str, byte_count: u64) -> Self {
        Self { byte_count, ..Self::new(RequestKind::Put, key) }
    }

    /// `keys` must not be empty.
    pub fn for_delete(keys: &[&'a str]) -> Self {
        Self { cost: keys.len() as u64, ..Self::new(RequestKind::Delete, keys[0]) }
    }
}

/// The limits on one store, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LimitStatistics {
    /// The requests and retries that are waiting.
    pub waiting_request_count: u64,
    /// The partitions with a rate limit.
    pub rate_limit_count: u64,
    /// The stores with a concurrency limit.
    pub concurrency_limit_count: u64,
}

/// Amazon S3 limits the reads and the writes of each prefix separately.
struct Partition {
    rate: WeightedQueue<RateLimit>,
    retries: WeightedQueue<RetryBudget>,
}

pub(crate) struct RequestLimiter {
    /// The reads and the writes of other keys, and then those of commit logs.
    partitions: [Partition; 4],
    concurrency: WeightedQueue<ConcurrencyLimit>,
}

impl RequestLimiter {
    /// The node has `store_count` stores, and may send `max_request_count` concurrent requests to this one.
    pub fn new(store_count: usize, max_request_count: usize) -> Self {
        let min_count = MIN_STORE_CONCURRENCY.max(MIN_NODE_CONCURRENCY / store_count);
        Self {
            partitions: array::from_fn(|_| Partition {
                rate: WeightedQueue::new(RateLimit::new()),
                retries: WeightedQueue::new(RetryBudget::new()),
            }),
            concurrency: WeightedQueue::new(ConcurrencyLimit::new(min_count, max_request_count)),
        }
    }

    /// Waits until `request` may be sent. It fails after `timeout` in which no request of its priority succeeds.
    pub async fn admit_request<'a>(
        &'a self,
        request: RequestInfo<'a>,
        priority: RequestPriority,
        timeout: Duration,
    ) -> Result<Admission<'a>, RequestError> {
        let create_error = |cause| {
            RequestError::Busy(format!("the request has waited for {timeout:?}, because {cause}"))
        };
        let (rate, class) =
            (&self.get_partition(request.kind, request.key).rate, priority as usize);
        if rate.acquire_ticket(class, request.cost, timeout).await.is_none() {
            return Err(create_error("the store throttles requests"));
        }
        let slot = self.concurrency.acquire_ticket(class, 1, timeout).await;
        let _slot = slot.ok_or_else(|| create_error("all connections to the store are busy"))?;
        Ok(Admission { limiter: self, request, class, start_time: Instant::now(), _slot })
    }

    /// Waits until an operation with `retry_count` earlier retries may send another, but at most `max_wait`.
    /// Returns whether it may.
    pub async fn wait_for_retry(
        &self,
        kind: RequestKind,
        key: &str,
        retry_count: usize,
        max_wait: Duration,
    ) -> bool {
        let (retries, class) =
            (&self.get_partition(kind, key).retries, retry_count.min(CLASS_COUNT - 1));
        let ticket = retries.acquire_ticket(class, 1, max_wait.min(MAX_RETRY_DELAY)).await;
        ticket.is_some() || max_wait > MAX_RETRY_DELAY
    }

    pub fn record_successful_retry(&self, kind: RequestKind, key: &str) {
        let retries = &self.get_partition(kind, key).retries;
        let waiter_count = retries.count_waiters().iter().sum();
        retries.update_limit(None, |budget| budget.record_success(waiter_count));
    }

    pub fn get_max_deletion_key_count(&self, key: &str) -> usize {
        let rate = &self.get_partition(RequestKind::Delete, key).rate;
        rate.read_limit(|limit| limit.get_max_deletion_key_count(Instant::now()))
    }

    /// Returns how long the rate limit takes for the waiting log writes of `priority` and `write_count` more.
    pub fn estimate_log_write_time(&self, priority: RequestPriority, write_count: f64) -> Duration {
        let (queue, own_class) =
            (&self.get_partition(RequestKind::Put, LOG_PREFIX).rate, priority as usize);
        let Some(rate) = queue.read_limit(|limit| limit.get_rate(Instant::now())) else {
            return Duration::ZERO;
        };
        let (waiter_counts, weights) = (queue.count_waiters(), RequestPriority::WEIGHTS);
        let classes =
            (0..CLASS_COUNT).filter(|&class| class == own_class || waiter_counts[class] > 0);
        let share = weights[own_class] / classes.map(|class| weights[class]).sum::<f64>();
        Duration::from_secs_f64((waiter_counts[own_class] as f64 + write_count) / (rate * share))
    }

    /// Returns how many concurrent reads of databases keep the store busy, or `None` without a limit.
    pub fn estimate_read_concurrency(&self) -> Option<usize> {
        let queue = &self.get_partition(RequestKind::Get, "").rate;
        let rate = queue.read_limit(|limit| limit.get_rate(Instant::now()));
        self.concurrency.read_limit(|limit| {
            let queued_count = rate.map(|rate| (rate * READ_QUEUE_TIME.as_secs_f64()) as usize);
            let count =
                queued_count.map(|it| limit.count_requests() + it.max(MIN_STORE_CONCURRENCY));
            count.into_iter().chain(limit.get_limit().map(|limit| limit + limit / 4)).min()
        })
    }

    pub fn add_statistics(&self, statistics: &mut LimitStatistics) {
        let mut waiter_counts = vec![self.concurrency.count_waiters()];
        for Partition { rate, retries } in &self.partitions {
            waiter_counts.extend([rate.count_waiters(), retries.count_waiters()]);
            let limit = rate.read_limit(|limit| limit.get_rate(Instant::now()));
            statistics.rate_limit_count += u64::from(limit.is_some());
        }
        statistics.waiting_request_count += waiter_counts.iter().flatten().sum::<usize>() as u64;
        let limit = self.concurrency.read_limit(ConcurrencyLimit::get_limit);
        statistics.concurrency_limit_count += u64::from(limit.is_some());
    }

    fn get_partition(&self, kind: RequestKind, key: &str) -> &Partition {
        let is_write = matches!(kind, RequestKind::Put | RequestKind::Delete);
        &self.partitions[2 * usize::from(key.starts_with(LOG_PREFIX)) + usize::from(is_write)]
    }
}

/// A request in flight. Dropping it frees its slot.
pub(crate) struct Admission<'a> {
    limiter: &'a RequestLimiter,
    request: RequestInfo<'a>,
    class: usize,
    start_time: Instant,
    _slot: Ticket<'a, ConcurrencyLimit>,
}

impl Admission<'_> {
    pub fn get_kind(&self) -> RequestKind {
        self.request.kind
    }

    /// Other errors than throttling say nothing about the capacity of the store.
    pub fn record_outcome(self, error: Option<&RequestError>) {
        let (limiter, class) = (self.limiter, Some(self.class));
        let RequestInfo { kind, key, offset, cost, byte_count } = self.request;
        let rate = &limiter.get_partition(kind, key).rate;
        match error {
            None | Some(RequestError::PreconditionFailed) => {
                rate.update_limit(class, |limit| limit.record_acceptance(cost, Instant::now()));
                let is_sample = matches!(kind, RequestKind::Get | RequestKind::Put)
                    && byte_count <= MAX_SAMPLED_BYTES;
                limiter.concurrency.update_limit(class, |limit| {
                    if is_sample {
                        limit.record_response(self.start_time, Instant::now());
                    }
                });
            }
            Some(RequestError::Throttled(_)) => {
                let target = (u64::from(compute_checksum(key.as_bytes())) << 32) ^ offset;
                rate.update_limit(None, |it| {
                    it.record_refusal(target, self.start_time, Instant::now())
                });
            }
            Some(_) => {}
        }
    }
}
