//! What the connections of one client to one node have in common.
//!
//! A connection whose responses wait in a queue is as silent as one to a failed node. The other
//! connections, and the recent round trips, tell the two apart.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use tokio::time::Instant;

use super::connect_limiter::ConnectLimiter;

const DELAY_HALF_LIFE: Duration = Duration::from_secs(2);
/// It bounds the time for which congestion postpones the detection of a failure.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// One late ping raises the estimate to at most twice its value plus this.
const MAX_DELAY_INCREMENT: Duration = Duration::from_millis(10);

/// A time that many threads update without a lock. It never decreases.
pub struct AtomicTime {
    origin: Instant,
    offset_ms: AtomicU64,
}

impl AtomicTime {
    pub fn new(origin: Instant) -> Self {
        Self { origin, offset_ms: 0.into() }
    }

    #[inline]
    pub fn get_time(&self) -> Instant {
        self.origin + Duration::from_millis(self.offset_ms.load(Relaxed))
    }

    /// The value has a resolution of 1 ms, so that its cache line is rarely written.
    #[inline]
    pub fn advance_to(&self, time: Instant) {
        let offset_ms = (time - self.origin).as_millis() as u64;
        if offset_ms > self.offset_ms.load(Relaxed) {
            self.offset_ms.fetch_max(offset_ms, Relaxed);
        }
    }
}

/// The highest recent round trip, as of `time`.
struct DelayEstimate {
    delay: Duration,
    time: Instant,
}

impl DelayEstimate {
    fn get_decayed_delay(&self) -> Duration {
        self.delay.mul_f64((-self.time.elapsed().div_duration_f64(DELAY_HALF_LIFE)).exp2())
    }

    fn raise_delay(&mut self, delay: Duration) {
        if delay > self.get_decayed_delay() {
            *self = Self { delay: delay.min(MAX_DELAY), time: Instant::now() };
        }
    }
}

pub struct Peer {
    receive_time: AtomicTime,
    estimate: Mutex<DelayEstimate>,
    pub(super) connect_limiter: ConnectLimiter,
}

impl Default for Peer {
    fn default() -> Self {
        let time = Instant::now();
        Self {
            receive_time: AtomicTime::new(time),
            estimate: Mutex::new(DelayEstimate { delay: Duration::ZERO, time }),
            connect_limiter: ConnectLimiter::default(),
        }
    }
}

impl Peer {
    #[inline]
    pub(super) fn record_received_bytes(&self) {
        self.receive_time.advance_to(Instant::now());
    }

    /// Returns the time since any connection has last received a byte.
    pub fn measure_silence(&self) -> Duration {
        self.receive_time.get_time().elapsed()
    }

    /// Returns the highest recent round trip, for which a working node may seem silent.
    pub fn estimate_delay(&self) -> Duration {
        self.estimate.lock().get_decayed_delay()
    }

    /// Records a round trip during which the node kept sending, and so had not paused.
    pub fn record_queueing_delay(&self, delay: Duration) {
        self.estimate.lock().raise_delay(delay);
    }

    /// One pause of the node delays the pings of all connections, and says little about the next. So it
    /// counts once, and only doubles the estimate.
    pub(super) fn record_answered_ping(&self, send_time: Instant) {
        let mut estimate = self.estimate.lock();
        if send_time >= estimate.time {
            let max_delay = 2 * estimate.get_decayed_delay() + MAX_DELAY_INCREMENT;
            estimate.raise_delay(send_time.elapsed().min(max_delay));
        }
    }
}
