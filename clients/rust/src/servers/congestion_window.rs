//! Bounds the bytes in flight to one server by the queueing delay on the way.
//!
//! A server behind a full link never answers `throttled`, and TCP limits only each connection, so the
//! link's queue would grow until heartbeats and pings time out. The window keeps that queue short, and
//! the excess in the client, where it can be refused for free. See `journal/congestion-window.md`.
//!
//! A response is *prompt* if it arrives within the lowest round trip plus a target delay. A slow one
//! proves nothing, because the server may have waited for its store. So only [pings](super::probes)
//! lower the limit, and any prompt response raises it.
//!
//! Invariants:
//! - There is no limit until a queue has been measured, and a request then takes no lock.
//! - A limit exists only while the probe task runs, which ends it if the server falls silent.
//! - A request is admitted if nothing is in flight, whatever its size.

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::FutureExt;
use pagestore_platform::sync::Mutex;
use pagestore_protocol::{AtomicTime, Connection, Peer};
use pagestore_types::ApiError;
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    time::Instant,
};

use super::{
    probes::run_probes,
    window_queue::{WaiterKey, WindowQueue},
};
use crate::retry::RetryBudget;

/// What the packets of a request cost besides its pages or records.
const REQUEST_OVERHEAD_BYTES: usize = 512;
/// An increase aims at this part of the target. Beyond it the limit grows slowly, which keeps
/// decreases rare. The constant part of that growth makes the windows of all clients converge.
const INCREASE_TARGET_FRACTION: f64 = 0.8;
const INCREMENT_BYTES: usize = 4 << 10;
const INCREMENT_DIVISOR: usize = 32;
/// Two requests of this size may always be in flight, so that the link is not idle between them.
const LARGE_REQUEST_BYTES: usize = 64 << 10;
/// A commit with no more than this before it never waits, because a bulk commit would take long to
/// free its bytes.
const MAX_EXEMPT_COMMIT_BYTES: usize = 32 << 10;
/// Requests are refused only once the limit has kept falling for this long. The backlog of a pause
/// drains sooner.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(300);
/// The limit ends after this long without a decrease or a waiting request.
const LIMIT_DURATION: Duration = Duration::from_secs(1);
/// The time constant of `Limit::recent_bytes`.
const RATE_PERIOD: Duration = Duration::from_millis(500);
const UNKNOWN_DURATION_US: u64 = u64::MAX;

/// What one request needs from a window.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub(super) byte_count: usize,
    /// The bytes of the earlier requests for which its database still waits.
    pub(super) backlog_bytes: usize,
    pub(super) is_refusable: bool,
}

impl Demand {
    #[inline]
    pub fn new(content_bytes: usize, backlog_bytes: usize, is_refusable: bool) -> Self {
        Self { byte_count: content_bytes + REQUEST_OVERHEAD_BYTES, backlog_bytes, is_refusable }
    }
}

struct Limit {
    max_bytes: usize,
    queue: WindowQueue,
    start_time: Instant,
    decrease_time: Instant,
    /// The slow growth takes one step per round trip.
    increment_time: Instant,
    wait_time: Instant,
    /// The completed bytes, each weighted by `exp(-age / RATE_PERIOD)` as of `completion_time`.
    recent_bytes: f64,
    completion_time: Instant,
}

impl Limit {
    fn new(now: Instant) -> Self {
        Self {
            max_bytes: usize::MAX,
            queue: WindowQueue::default(),
            start_time: now,
            decrease_time: now,
            increment_time: now,
            wait_time: now,
            recent_bytes: 0.0,
            completion_time: now,
        }
    }

    fn record_completion(&mut self, byte_count: usize, now: Instant) {
        let age = now - std::mem::replace(&mut self.completion_time, now);
        self.recent_bytes =
            self.recent_bytes * (-age.div_duration_f64(RATE_PERIOD)).exp() + byte_count as f64;
    }

    fn refuse_excess(&mut self, target: Duration) {
        let is_overloaded = self.decrease_time - self.start_time >= MIN_OVERLOAD_DURATION
            && self.decrease_time.elapsed() < LIMIT_DURATION + 16 * target;
        while is_overloaded && let Some(waiter) = self.queue.pop_excess(self.recent_bytes as usize)
        {
            _ = waiter.decision.send(None);
        }
    }
}

pub(crate) struct CongestionWindow {
    pub(super) peer: Arc<Peer>,
    min_target_delay: Duration,
    in_flight_bytes: AtomicUsize,
    min_round_trip_us: AtomicU64,
    /// That of the fastest request since the probe task has started.
    min_latency_us: AtomicU64,
    /// The time of the last prompt response, or of the last request that found the window idle.
    pub(super) prompt_time: AtomicTime,
    response_time: AtomicTime,
    /// Is spent on reads that were also sent to another server although this one was only slow.
    pub hedge_budget: RetryBudget,
    pub(super) is_probing: AtomicBool,
    /// Whether `limit` is set.
    is_limited: AtomicBool,
    limit: Mutex<Option<Box<Limit>>>,
}

/// When a request or a ping was sent, and the bytes that were in flight with it.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub time: Instant,
    pub in_flight_bytes: usize,
}

/// Counts one request in a window, or in its queue, until it is dropped.
pub(crate) struct WindowSlot {
    window: Arc<CongestionWindow>,
    /// 0 after a refusal.
    byte_count: usize,
    transmission: Transmission,
    wait: Option<(WaiterKey, oneshot::Receiver<Option<usize>>)>,
}

/// Returns the bytes in flight that would turn `round_trip` into `expected_round_trip`, but at most twice
/// those of `transmission`. By Little's law they are proportional to the latency, which includes
/// `service_time`. Several reports of one queue give the same result, so they do not compound.
fn scale_bytes(
    transmission: Transmission,
    round_trip: Duration,
    expected_round_trip: Duration,
    service_time: Duration,
) -> usize {
    let factor = (expected_round_trip + service_time).div_duration_f64(round_trip + service_time);
    (transmission.in_flight_bytes as f64 * factor.min(2.0)) as usize
}

impl CongestionWindow {
    pub fn new(peer: Arc<Peer>, min_target_delay: Duration) -> Arc<Self> {
        Arc::new(Self {
            peer,
            min_target_delay,
            in_flight_bytes: 0.into(),
            min_round_trip_us: UNKNOWN_DURATION_US.into(),
            min_latency_us: UNKNOWN_DURATION_US.into(),
            prompt_time: AtomicTime::new(Instant::now()),
            response_time: AtomicTime::new(Instant::now()),
            hedge_budget: RetryBudget::default(),
            is_probing: false.into(),
            is_limited: false.into(),
            limit: Mutex::new(None),
        })
    }

    /// Returns the latency up to which a response is prompt.
    ///
    /// The delay is less than the round trip. A client that has taken a standing queue for its round trip
    /// therefore measures a lower one after each decrease, and such errors do not accumulate.
    #[inline]
    pub(super) fn get_target(&self) -> Duration {
        match self.min_round_trip_us.load(Relaxed) {
            UNKNOWN_DURATION_US => self.min_target_delay,
            round_trip_us => {
                let min_delay_us = self.min_target_delay.as_micros() as u64;
                Duration::from_micros(round_trip_us + min_delay_us.max(round_trip_us / 4 * 3))
            }
        }
    }

    pub(super) fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes.load(Relaxed)
    }

    pub(super) fn is_limited(&self) -> bool {
        self.is_limited.load(Relaxed)
    }

    /// Returns whether a request has succeeded within `duration`.
    pub fn has_recent_response(&self, duration: Duration) -> bool {
        self.min_round_trip_us.load(Relaxed) != UNKNOWN_DURATION_US
            && self.response_time.get_time().elapsed() < duration
    }

    /// Admits or queues a read that will be sent on `connection`.
    #[inline]
    pub fn request_slot(self: Arc<Self>, demand: Demand, connection: &Connection) -> WindowSlot {
        let send_time = Instant::now();
        if self.is_limited() {
            return self.request_limited_slot(demand, send_time);
        }
        self.admit_request(demand, connection, send_time)
    }

    /// Like [`Self::request_slot`], for a commit or a part of one.
    pub fn request_commit_slot(
        self: Arc<Self>,
        demand: Demand,
        connection: &Connection,
    ) -> WindowSlot {
        match demand.byte_count + demand.backlog_bytes <= MAX_EXEMPT_COMMIT_BYTES {
            true => self.admit_request(demand, connection, Instant::now()),
            false => self.request_slot(demand, connection),
        }
    }

    #[inline]
    fn admit_request(
        self: Arc<Self>,
        demand: Demand,
        connection: &Connection,
        send_time: Instant,
    ) -> WindowSlot {
        let earlier_bytes = self.in_flight_bytes.fetch_add(demand.byte_count, Relaxed);
        if !self.is_probing.load(Relaxed) {
            if earlier_bytes == 0 {
                self.prompt_time.advance_to(send_time);
            } else if send_time > self.prompt_time.get_time() + self.get_target()
                && !self.is_probing.swap(true, Relaxed)
            {
                self.min_latency_us.store(UNKNOWN_DURATION_US, Relaxed);
                tokio::spawn(run_probes(self.clone(), connection.clone()));
            }
        }
        let transmission =
            Transmission { time: send_time, in_flight_bytes: earlier_bytes + demand.byte_count };
        WindowSlot { window: self, byte_count: demand.byte_count, transmission, wait: None }
    }

    #[cold]
    fn request_limited_slot(self: Arc<Self>, demand: Demand, now: Instant) -> WindowSlot {
        let wait = match &mut *self.limit.lock() {
            Some(limit) => {
                let (sender, receiver) = oneshot::channel();
                let key = limit.queue.push_waiter(demand, sender);
                self.admit_waiters(limit);
                if !limit.queue.is_empty() {
                    limit.wait_time = now;
                    limit.refuse_excess(self.get_target());
                }
                Some((key, receiver))
            }
            None => {
                self.in_flight_bytes.fetch_add(demand.byte_count, Relaxed);
                None
            }
        };
        let transmission = Transmission { time: now, in_flight_bytes: 0 };
        WindowSlot { window: self, byte_count: demand.byte_count, transmission, wait }
    }

    fn admit_waiters(&self, limit: &mut Limit) {
        let max_bytes = limit.max_bytes;
        let has_capacity = |byte_count| {
            let used_bytes = self.in_flight_bytes.load(SeqCst);
            used_bytes < max_bytes
                || (byte_count >= LARGE_REQUEST_BYTES && used_bytes <= byte_count)
        };
        while let Some(waiter) = limit.queue.pop_first_if(has_capacity) {
            let earlier_bytes = self.in_flight_bytes.fetch_add(waiter.byte_count, Relaxed);
            _ = waiter.decision.send(Some(earlier_bytes + waiter.byte_count));
        }
    }

    #[inline]
    fn release_bytes(&self, byte_count: usize) {
        // Either this sees the limit, or the request that the limit has queued sees the released bytes.
        self.in_flight_bytes.fetch_sub(byte_count, SeqCst);
        if self.is_limited.load(SeqCst)
            && let Some(limit) = &mut *self.limit.lock()
        {
            limit.record_completion(byte_count, Instant::now());
            self.admit_waiters(limit);
        }
    }

    /// Returns 0 if no request has succeeded since the probe task has started.
    pub(super) fn get_min_latency(&self) -> Duration {
        match self.min_latency_us.load(Relaxed) {
            UNKNOWN_DURATION_US => Duration::ZERO,
            latency_us => Duration::from_micros(latency_us),
        }
    }

    #[inline]
    fn record_response(&self, transmission: Transmission) {
        let now = Instant::now();
        let latency = now - transmission.time;
        self.response_time.advance_to(now);
        self.hedge_budget.record_success();
        if self.is_probing.load(Relaxed) {
            self.min_latency_us.fetch_min(latency.as_micros() as u64, Relaxed);
        }
        self.record_round_trip(transmission, now, Duration::ZERO);
    }

    /// Records the response to a request or a ping, and returns whether it is prompt.
    #[inline]
    pub(super) fn record_round_trip(
        &self,
        transmission: Transmission,
        now: Instant,
        service_time: Duration,
    ) -> bool {
        let round_trip = now - transmission.time;
        if (round_trip.as_micros() as u64) < self.min_round_trip_us.load(Relaxed) {
            self.min_round_trip_us.fetch_min(round_trip.as_micros() as u64, Relaxed);
        }
        let is_prompt = round_trip <= self.get_target();
        if is_prompt {
            self.prompt_time.advance_to(now);
            if self.is_limited() {
                let expected_round_trip = self.get_target().mul_f64(INCREASE_TARGET_FRACTION);
                self.increase_limit(
                    transmission,
                    scale_bytes(transmission, round_trip, expected_round_trip, service_time),
                );
            }
        }
        is_prompt
    }

    #[cold]
    fn increase_limit(&self, transmission: Transmission, max_bytes: usize) {
        if let Some(limit) = &mut *self.limit.lock()
            && transmission.time >= limit.decrease_time
            && !limit.queue.is_empty()
        {
            limit.max_bytes = limit.max_bytes.max(max_bytes);
            if transmission.time >= limit.increment_time {
                limit.max_bytes += INCREMENT_BYTES + limit.max_bytes / INCREMENT_DIVISOR;
                limit.increment_time = Instant::now();
            }
            self.admit_waiters(limit);
        }
    }

    /// Sets the limit to what would give half of the target, since `ping` has taken `round_trip` or more.
    pub(super) fn decrease_limit(
        &self,
        ping: Transmission,
        round_trip: Duration,
        service_time: Duration,
    ) {
        let (mut limit, now) = (self.limit.lock(), Instant::now());
        let limit = limit.get_or_insert_with(|| Box::new(Limit::new(now)));
        let max_bytes = scale_bytes(ping, round_trip, self.get_target() / 2, service_time);
        (limit.max_bytes, limit.decrease_time) = (limit.max_bytes.min(max_bytes).max(1), now);
        self.is_limited.store(true, SeqCst);
        limit.refuse_excess(self.get_target());
    }

    /// Takes `round_trip` for that of an empty link, until a response is faster.
    pub(super) fn set_min_round_trip(&self, round_trip: Duration) {
        self.min_round_trip_us.store(round_trip.as_micros() as u64, Relaxed);
    }

    pub(super) fn is_limit_needed(&self) -> bool {
        self.limit.lock().as_ref().is_some_and(|limit| {
            !limit.queue.is_empty()
                || limit.decrease_time.max(limit.wait_time).elapsed() < LIMIT_DURATION
        })
    }

    /// Admits all waiting requests.
    pub(super) fn remove_limit(&self) {
        let mut guard = self.limit.lock();
        if let Some(mut limit) = guard.take() {
            limit.max_bytes = usize::MAX;
            self.admit_waiters(&mut limit);
            self.is_limited.store(false, Relaxed);
        }
    }
}

impl WindowSlot {
    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Ready once the request may be sent, or has been refused.
    pub fn poll_admission(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ApiError>> {
        let Some((_, decision)) = &mut self.wait else { return Poll::Ready(Ok(())) };
        let decision = ready!(decision.poll_unpin(context));
        self.wait = None;
        let Ok(Some(in_flight_bytes)) = decision else {
            self.byte_count = 0;
            return Poll::Ready(Err(ApiError::throttled(format!(
                "the read was not sent, because round trips to its server exceed {:.0?}",
                self.window.get_target()
            ))));
        };
        self.transmission = Transmission { time: Instant::now(), in_flight_bytes };
        Poll::Ready(Ok(()))
    }

    pub async fn wait_for_admission(&mut self, deadline: Instant) -> Result<(), ApiError> {
        let admission = poll_fn(|context| self.poll_admission(context));
        Box::pin(tokio::time::timeout_at(deadline, admission)).await.unwrap_or_else(|_| {
            Err(ApiError::throttled("the request was not sent before its deadline, because the link to its server is congested"))
        })
    }

    /// Ends the request with a successful response.
    #[inline]
    pub fn record_success(self) {
        self.window.record_response(self.transmission);
    }
}

impl Drop for WindowSlot {
    #[inline]
    fn drop(&mut self) {
        if let Some((key, decision)) = &mut self.wait {
            // Decisions are made under the lock. After one, `key` may name a request in a later queue.
            let mut limit = self.window.limit.lock();
            match (decision.try_recv(), &mut *limit) {
                (Ok(Some(_)), _) => {}
                (Err(TryRecvError::Empty), Some(limit)) => {
                    return drop(limit.queue.remove_waiter(*key));
                }
                _ => return,
            }
        }
        if self.byte_count > 0 {
            self.window.release_bytes(self.byte_count);
        }
    }
}
