//! The number of concurrent requests to one store, which follows the latency of small requests.
//!
//! A store that queues requests serves no more of them if it gets more. The limit moves that queue into
//! this process, where priorities apply and a request needs no connection. There is none until the median
//! latency of a *round* exceeds its target. Each round then scales the limit by their ratio, and adds a
//! constant, which makes the limits of all nodes converge.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    RequestPriority,
    queue::{CLASS_COUNT, Limit},
};

/// The target is this multiple of the base latency, plus a margin for a busy CPU and for PUTs, which
/// are slower than GETs.
const TARGET_LATENCY_FACTOR: u32 = 3;
const TARGET_LATENCY_MARGIN: Duration = Duration::from_millis(50);
/// The target exceeds the base latency by at most this, which is far below the timeout of a request.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(500);

/// A round has at least this many samples, and lasts for twice their median.
const MIN_SAMPLE_COUNT: usize = 32;
/// The round that starts the limit needs only this long, because the queue keeps growing.
const MIN_FIRST_ROUND_TIME: Duration = Duration::from_millis(100);
const MAX_DRAIN_TIME: Duration = Duration::from_secs(2);

/// If the first limit leaves the latency above its target and above this part, the load was not its cause.
const UNCHANGED_LATENCY_FACTOR: f64 = 0.7;
/// After this long above the target at the minimum limit, and longer with the square of a higher one, the
/// target becomes the following multiple of the latency. Other nodes may be the cause, and with larger or
/// faster steps they would keep raising each other's latency.
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);
const RAISED_TARGET_FACTOR: f64 = 1.25;

/// A class may hold this many times the connections that it leaves free, so a stalled one blocks no other.
const MAX_USAGE_PER_FREE_SLOT: usize = 4;
/// A class may always have this many requests, even if long transfers exceed a lowered limit.
const MIN_CLASS_COUNT: usize = 2;

enum Phase {
    Unlimited,
    /// The requests from before the limit are ending. Long transfers can last beyond `deadline`.
    Draining {
        limit: usize,
        unlimited_latency: Duration,
        deadline: Instant,
    },
    /// The first round under the limit.
    Testing {
        limit: usize,
        unlimited_latency: Duration,
    },
    Limited {
        limit: usize,
    },
}

struct Round {
    start_time: Instant,
    samples: Vec<Duration>,
    peak_count: usize,
}

pub(super) struct ConcurrencyLimit {
    min_count: usize,
    /// What the file descriptors allow.
    max_count: usize,
    counts: [usize; CLASS_COUNT],
    phase: Phase,
    round: Round,
    /// The median latency of the store while it does not queue this node's requests.
    base_latency: Duration,
    /// Since when every round under a limit has exceeded the target.
    slow_start_time: Option<Instant>,
}

impl ConcurrencyLimit {
    pub fn new(min_count: usize, max_count: usize) -> Self {
        Self {
            min_count,
            max_count,
            counts: Default::default(),
            phase: Phase::Unlimited,
            round: Round { start_time: Instant::now(), samples: Vec::new(), peak_count: 0 },
            base_latency: Duration::from_secs(3600),
            slow_start_time: None,
        }
    }

    pub fn get_limit(&self) -> Option<usize> {
        match self.phase {
            Phase::Unlimited => None,
            Phase::Draining { limit, .. }
            | Phase::Testing { limit, .. }
            | Phase::Limited { limit } => Some(limit),
        }
    }

    pub fn count_requests(&self) -> usize {
        self.counts.iter().sum()
    }

    pub fn record_response(&mut self, start_time: Instant, now: Instant) {
        match self.phase {
            Phase::Draining { limit, unlimited_latency, deadline } => {
                if self.count_limited_requests() <= limit || now >= deadline {
                    self.phase = Phase::Testing { limit, unlimited_latency };
                    self.start_round(now);
                }
                return;
            }
            Phase::Testing { .. } if start_time < self.round.start_time => return,
            _ => {}
        }
        let samples = &mut self.round.samples;
        samples.push(now - start_time);
        // The median is computed each time that the samples have grown by about a half.
        let step = (samples.len().next_power_of_two() / 4).max(1);
        if samples.len() < MIN_SAMPLE_COUNT || !samples.len().is_multiple_of(step) {
            return;
        }
        let (middle_index, duration) = (samples.len() / 2, now - self.round.start_time);
        let latency = *samples.select_nth_unstable(middle_index).1;
        if matches!(self.phase, Phase::Unlimited) && self.has_queue(latency) {
            if duration >= MIN_FIRST_ROUND_TIME {
                self.start_limit(latency, duration, now);
            }
        } else if duration >= 2 * latency {
            self.base_latency = self.base_latency.min(latency);
            self.adapt_limit(latency, now);
            self.start_round(now);
        }
    }

    /// Critical requests are few, since the commit log groups its writes.
    fn count_limited_requests(&self) -> usize {
        self.count_requests() - self.counts[RequestPriority::Critical as usize]
    }

    fn get_target_latency(&self) -> Duration {
        (self.base_latency * TARGET_LATENCY_FACTOR + TARGET_LATENCY_MARGIN)
            .min(self.base_latency + MAX_QUEUEING_DELAY)
    }

    /// The last requests of a burst are its slowest on any store, and are no queue.
    fn has_queue(&self, latency: Duration) -> bool {
        latency > self.get_target_latency()
            && self.count_requests() > self.min_count.max(self.round.peak_count / 2)
    }

    fn start_round(&mut self, now: Instant) {
        self.round.samples.clear();
        (self.round.start_time, self.round.peak_count) = (now, self.count_requests());
    }

    fn start_limit(&mut self, latency: Duration, round_duration: Duration, now: Instant) {
        // By Little's law, this many requests have half of the target latency at the present throughput.
        let throughput = self.round.samples.len() as f64 / round_duration.as_secs_f64();
        let limit = (throughput * self.get_target_latency().as_secs_f64() / 2.0) as usize;
        let (limit, deadline) = (limit.max(self.min_count), now + MAX_DRAIN_TIME);
        self.phase = Phase::Draining { limit, unlimited_latency: latency, deadline };
    }

    fn adapt_limit(&mut self, latency: Duration, now: Instant) {
        let Some(limit) = self.get_limit() else { return };
        let is_slow = latency > self.get_target_latency();
        let max_slow_time = MIN_SLOW_TIME.mul_f64((limit as f64 / self.min_count as f64).powi(2));
        self.slow_start_time = is_slow.then(|| self.slow_start_time.unwrap_or(now));
        let is_unchanged = matches!(self.phase, Phase::Testing { unlimited_latency, .. }
            if is_slow && latency >= unlimited_latency.mul_f64(UNCHANGED_LATENCY_FACTOR));
        if is_unchanged {
            self.base_latency = latency;
        } else if self.slow_start_time.take_if(|it| now - *it >= max_slow_time).is_some() {
            let target = latency.mul_f64(RAISED_TARGET_FACTOR);
            let base = (target - TARGET_LATENCY_MARGIN) / TARGET_LATENCY_FACTOR;
            self.base_latency = base.max(target.saturating_sub(MAX_QUEUEING_DELAY)).min(latency);
        }
        let factor = self.get_target_latency().div_duration_f64(latency).min(3.0);
        let limit = self.min_count.max((limit as f64 * factor) as usize + self.min_count / 2);
        let is_needed = limit <= 4 * self.round.peak_count;
        self.phase = if is_needed { Phase::Limited { limit } } else { Phase::Unlimited };
    }
}

impl Limit for ConcurrencyLimit {
    const WEIGHTS: [f64; CLASS_COUNT] = RequestPriority::WEIGHTS;

    fn try_take_unit(&mut self, class: usize, _now: Instant) -> bool {
        let (total_count, class_count) = (self.count_requests(), self.counts[class]);
        let free_count = self.max_count.saturating_sub(total_count);
        let has_connection = class_count < free_count.saturating_mul(MAX_USAGE_PER_FREE_SLOT);
        let is_exempt =
            class == RequestPriority::Critical as usize || class_count < MIN_CLASS_COUNT;
        // Background transfers are long, so their share of the grants alone would give them most slots.
        let is_background = class == RequestPriority::Background as usize;
        let fits_limit = |limit| {
            self.count_limited_requests() < limit && !(is_background && class_count >= limit / 2)
        };
        let is_granted = has_connection && (is_exempt || self.get_limit().is_none_or(fits_limit));
        if is_granted {
            self.counts[class] += 1;
            self.round.peak_count = self.round.peak_count.max(total_count + 1);
        }
        is_granted
    }

    fn release_unit(&mut self, class: usize) {
        self.counts[class] -= 1;
    }
}
