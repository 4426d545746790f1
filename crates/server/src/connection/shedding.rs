//! Decides when the queued reads of a connection are refused.
//!
//! A connection is *overloaded* once some database has had a deep, standing queue on it for
//! [`BURST_DURATION`], and until no read has waited long for [`RECOVERY_DURATION`]. Only then do its
//! queues have a timeout. Time in which the client did not read its responses does not count.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::reads::DurableRead;

/// A client with no more reads of a database in flight limits its own rate, as a scan does.
const MAX_SHALLOW_READ_COUNT: usize = 32;
/// The backlog after a pause of the server, its host or the client drains sooner than this.
const BURST_DURATION: Duration = Duration::from_millis(500);
const RECOVERY_DURATION: Duration = Duration::from_millis(200);

pub(super) struct LoadShedder {
    queue_timeout: Duration,
    /// The total time for which the socket has accepted no output.
    pub blocked_time: Duration,
    /// The first and the latest observation of the current standing queue, by the queue clock.
    standing_period: Option<(Instant, Instant)>,
}

impl LoadShedder {
    pub fn new(queue_timeout: Duration) -> Self {
        Self { queue_timeout, blocked_time: Duration::ZERO, standing_period: None }
    }

    /// Converts `now` to the *queue clock*, which stops while the socket accepts no output.
    #[inline]
    pub fn get_queue_time(&self, now: Instant) -> Instant {
        now - self.blocked_time
    }

    /// Returns whether a new read of the database with `queue` is refused.
    pub fn refuses_new_read(
        &mut self,
        queue: Option<&VecDeque<DurableRead>>,
        now: Instant,
    ) -> bool {
        queue.is_some_and(|queue| self.check_queue_age(queue, now, self.queue_timeout / 2))
    }

    /// Returns whether the first read of `queue` is refused.
    pub fn refuses_oldest_read(&mut self, queue: &VecDeque<DurableRead>, now: Instant) -> bool {
        self.check_queue_age(queue, now, self.queue_timeout)
    }

    fn check_queue_age(
        &mut self,
        queue: &VecDeque<DurableRead>,
        now: Instant,
        max_age: Duration,
    ) -> bool {
        let now = self.get_queue_time(now);
        if now - queue[0].queue_entry_time < max_age {
            return false;
        }
        let period = self.standing_period.filter(|&(_, latest)| now - latest < RECOVERY_DURATION);
        let start_time = period.map_or(now, |(start_time, _)| start_time);
        let is_overloaded = now - start_time >= BURST_DURATION;
        if is_overloaded || queue.len() > MAX_SHALLOW_READ_COUNT {
            self.standing_period = Some((start_time, now));
        }
        is_overloaded
    }
}
