//! The reads that wait for the disk on one reactor. Their databases are served round robin.
//!
//! One queue for all reactors would cost each read a dozen acquisitions of one lock and a wake-up
//! of another thread, and its permits would pile up at the busiest reactor while the disk idles.
//! See `journal/disk-overload.md`.

use std::{collections::VecDeque, time::Instant};

use pagestore_scheduler::{Consumer, READ_QUEUE_TIMEOUT};
use rustc_hash::FxHashMap;

/// Invariant: `order` lists each key of `queues` once, and none of `queues` is empty.
pub(super) struct ReadQueue<T> {
    queues: FxHashMap<Consumer, VecDeque<(T, Instant)>>,
    order: VecDeque<Consumer>,
}

impl<T> ReadQueue<T> {
    pub fn new() -> Self {
        Self { queues: FxHashMap::default(), order: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Returns `read` if an earlier one of `consumer` has waited for half of the timeout.
    pub fn push_read(&mut self, consumer: Consumer, read: T, now: Instant) -> Result<(), T> {
        let queue = self.queues.entry(consumer).or_default();
        match queue.front() {
            Some(&(_, arrival_time)) if now - arrival_time >= READ_QUEUE_TIMEOUT / 2 => {
                return Err(read);
            }
            Some(_) => {}
            None => self.order.push_back(consumer),
        }
        queue.push_back((read, now));
        Ok(())
    }

    pub fn get_oldest_arrival_time(&self, consumer: Consumer) -> Option<Instant> {
        Some(self.queues.get(&consumer)?.front()?.1)
    }

    pub fn peek_read(&self) -> Option<&T> {
        Some(&self.queues.get(self.order.front()?)?.front()?.0)
    }

    /// Returns the next read, as an error if it has timed out. Its database then keeps its turn.
    pub fn pop_read(&mut self, now: Instant) -> Option<Result<T, T>> {
        let consumer = *self.order.front()?;
        let queue = self.queues.get_mut(&consumer)?;
        let (read, arrival_time) = queue.pop_front()?;
        let has_timed_out = now - arrival_time >= READ_QUEUE_TIMEOUT;
        if queue.is_empty() {
            self.queues.remove(&consumer);
            self.order.pop_front();
        } else if !has_timed_out {
            self.order.rotate_left(1);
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
        let (mut queue, start_time) = (ReadQueue::new(), Instant::now());
        (0..3).for_each(|read| queue.push_read(heavy, read, start_time).unwrap());
        let now = start_time + READ_QUEUE_TIMEOUT / 2;
        assert_eq!(
            [queue.push_read(heavy, 3, now), queue.push_read(light, 4, now)],
            [Err(3), Ok(())]
        );
        assert_eq!([(); 3].map(|()| queue.pop_read(now).unwrap()), [Ok(0), Ok(4), Ok(1)]);
        assert_eq!(queue.pop_read(start_time + READ_QUEUE_TIMEOUT), Some(Err(2)));
        assert!(queue.is_empty());
    }
}
