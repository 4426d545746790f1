//! The reads of one ring that wait for disk time, and the rule that refuses their excess.

use std::time::{Duration, Instant};

use pagestore_scheduler::{Consumer, READ_QUEUE_TIMEOUT, WorkQueue};

/// Each read is stored with its arrival time.
pub(super) struct RingQueue<Read>(WorkQueue<(Read, Instant)>);

impl<Read> RingQueue<Read> {
    pub fn new() -> Self {
        Self(WorkQueue::new(0))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn get_oldest_arrival_time(&self, consumer: Consumer) -> Option<Instant> {
        self.0.get_oldest_item(consumer).map(|((_, arrival_time), _)| *arrival_time)
    }

    /// Returns `read` if an earlier one of `consumer` has waited for half of the timeout.
    pub fn push_read(&mut self, consumer: Consumer, read: Read, now: Instant) -> Result<(), Read> {
        let age = self.get_oldest_arrival_time(consumer).map_or(Duration::ZERO, |time| now - time);
        if age >= READ_QUEUE_TIMEOUT / 2 {
            return Err(read);
        }
        self.0.push_item(consumer, (read, now));
        Ok(())
    }

    pub fn peek_read(&mut self) -> Option<&Read> {
        self.0.peek_item().map(|(_, (read, _))| read)
    }

    /// Returns the next read and charges it `cost_ns`, or returns it as an error if it has timed out.
    pub fn pop_read(&mut self, cost_ns: u64, now: Instant) -> Option<Result<Read, Read>> {
        let (consumer, (read, arrival_time)) = self.0.pop_item()?;
        let has_timed_out = now - arrival_time >= READ_QUEUE_TIMEOUT;
        if self.0.is_empty() {
            self.0.clear_accounts();
        } else if !has_timed_out {
            self.0.charge_cost(consumer, cost_ns);
        }
        Some(if has_timed_out { Err(read) } else { Ok(read) })
    }
}

#[cfg(test)]
mod tests {
    use pagestore_scheduler::WorkClass;
    use pagestore_types::DatabaseId;

    use super::*;

    #[test]
    fn a_light_database_overtakes_a_heavy_one_whose_excess_is_refused() {
        let [heavy, light] = [1, 2].map(|id| Consumer::new(WorkClass::Read, DatabaseId(id)));
        let (mut queue, start_time) = (RingQueue::new(), Instant::now());
        (0..3).for_each(|read| queue.push_read(heavy, read, start_time).unwrap());
        let now = start_time + READ_QUEUE_TIMEOUT / 2;
        assert_eq!(
            [queue.push_read(heavy, 3, now), queue.push_read(light, 4, now)],
            [Err(3), Ok(())]
        );
        assert_eq!([(); 3].map(|()| queue.pop_read(1, now).unwrap()), [Ok(0), Ok(4), Ok(1)]);
        assert_eq!(queue.pop_read(1, start_time + READ_QUEUE_TIMEOUT), Some(Err(2)));
        assert!(queue.is_empty());
    }
}
