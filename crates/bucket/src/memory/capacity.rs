//! The finite capacity of a [`MemoryStore`](super::MemoryStore).

use std::time::Duration;

use tokio::time::Instant;

use crate::RequestKind;

/// A limit on the requests of all clients. As on Amazon S3, each key of a DELETE counts.
#[derive(Clone, Debug)]
pub struct MemoryCapacity {
    pub requests_per_s: f64,
    /// The limit applies only to keys with this prefix, and to these kinds of requests.
    pub key_prefix: &'static str,
    pub kinds: &'static [RequestKind],
    /// The store allows a burst of the requests of this time, and refuses more with an answer like
    /// `SlowDown`. With `None`, it queues them instead.
    pub burst_time: Option<Duration>,
}

pub(super) struct CapacityModel {
    capacity: MemoryCapacity,
    /// When the capacity will have covered all accepted requests.
    backlog_end_time: Instant,
}

impl CapacityModel {
    pub fn new(capacity: MemoryCapacity) -> Self {
        Self { capacity, backlog_end_time: Instant::now() }
    }

    /// Returns the queueing delay of a request, or `None` if it is refused.
    pub fn charge_request(&mut self, kind: RequestKind, keys: &[&str]) -> Option<Duration> {
        let MemoryCapacity { requests_per_s, key_prefix, kinds, burst_time } = self.capacity;
        if !kinds.contains(&kind) || !keys[0].starts_with(key_prefix) {
            return Some(Duration::ZERO);
        }
        let now = Instant::now();
        let backlog = self.backlog_end_time.saturating_duration_since(now);
        if burst_time.is_some_and(|burst_time| backlog > burst_time) {
            return None;
        }
        let service_time = Duration::from_secs_f64(keys.len() as f64 / requests_per_s);
        self.backlog_end_time = now + backlog + service_time;
        Some(if burst_time.is_some() { Duration::ZERO } else { backlog })
    }
}
