//! Limits the commits of a writer that submits faster than its server accepts.
//!
//! Invariants:
//! - The limit is above what the writer has in flight, so it never lowers the rate that the server accepts.
//! - There is no limit until commits have had to wait in the client at every response of two intervals,
//!   and the backlog has grown in both. A burst, a slow store and the backlog of an outage set none.

use std::time::Duration;

use tokio::time::Instant;

const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// The state of a writer at an acknowledgement or a `throttled`.
pub(crate) struct BacklogSample {
    pub acknowledged_bytes: usize,
    /// The unacknowledged commits that the server has not refused.
    pub sent_bytes: usize,
    pub buffered_bytes: usize,
}

struct Interval {
    start_time: Instant,
    initial_bytes: usize,
    acknowledged_bytes: usize,
}

#[derive(Default)]
pub(crate) struct BacklogLimit {
    interval: Option<Interval>,
    /// The bytes per second of the previous interval, if the backlog has grown in it.
    previous_rate: Option<f64>,
    /// Whether a submission has been refused during the interval, which hides the growth.
    pub has_refusal: bool,
    pub max_bytes: Option<usize>,
}

impl BacklogLimit {
    /// `max_delay` is how long a commit may wait before it is sent.
    pub fn record_response(&mut self, sample: BacklogSample, max_delay: Duration) {
        let BacklogSample { acknowledged_bytes, sent_bytes, buffered_bytes } = sample;
        if sent_bytes >= buffered_bytes {
            return *self = Self::default();
        }
        if let Some(interval) = &mut self.interval {
            interval.acknowledged_bytes += acknowledged_bytes;
            let duration = interval.start_time.elapsed();
            if duration < MIN_INTERVAL {
                return;
            }
            let has_grown = self.has_refusal
                || self.max_bytes.is_some()
                || buffered_bytes > interval.initial_bytes;
            let rate = interval.acknowledged_bytes as f64 / duration.as_secs_f64();
            let previous_rate =
                std::mem::replace(&mut self.previous_rate, has_grown.then_some(rate));
            // One of the two may include a stall.
            self.max_bytes = previous_rate.zip(self.previous_rate).map(|(first, second)| {
                sent_bytes.saturating_add((first.max(second) * max_delay.as_secs_f64()) as usize)
            });
        }
        let (start_time, initial_bytes) = (Instant::now(), buffered_bytes);
        self.interval = Some(Interval { start_time, initial_bytes, acknowledged_bytes: 0 });
        self.has_refusal = false;
    }
}
