//! Divides the time of one event loop among databases, by start-time fair queuing.
//!
//! Tasks run in short *turns*. While nobody waits in the queue, a task starts its turn as soon as it is
//! woken, and takes no lock. Otherwise the queue is *contended*: each turn advances the virtual finish
//! time of its database, and only a database that is behind the queue's virtual time may skip the queue.
//!
//! The event loop's own run queue is invisible, so every [`PROBE_INTERVAL`] of work one task is sent
//! through this queue. If others are runnable they line up behind it, and the contention lasts for as long
//! as the event loop has more work than time.
//!
//! Invariants:
//! - `is_contended` is set exactly while `holder` is, and `waiters` is empty without a holder.
//! - Wakers are called outside the lock.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    task::{Poll, Waker},
    time::Duration,
};

use pagestore_types::DatabaseId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Resource;

/// A probe costs one poll of the sockets, or less than 0.1% of this.
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// A database that has used less than its share may use this much at once.
const MAX_CREDIT: Duration = Duration::from_millis(2);
/// Queued turns run for this long between two polls of the sockets, each of which takes 1 to 2 µs.
const EVENT_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MIN_PRUNED_ACCOUNT_COUNT: usize = 1024;

/// The virtual start time of a turn, and a sequence number.
type Position = (Duration, u64);

/// Only the thread of its event loop uses it, so its lock is uncontended.
#[repr(align(128))]
pub struct TurnQueue {
    resource: Resource,
    is_contended: AtomicBool,
    /// The cost of the turns since the last contention.
    unprobed_ns: AtomicU64,
    state: Mutex<State>,
}

/// The state of one period of contention.
#[derive(Default)]
struct State {
    /// The start time of the latest turn that left the queue.
    virtual_time: Duration,
    /// A database without an entry has its full credit.
    finish_times: FxHashMap<DatabaseId, Duration>,
    /// The size of `finish_times` after it was last pruned.
    pruned_count: usize,
    holder: Option<Position>,
    waiters: BTreeMap<Position, Waker>,
    next_sequence: u64,
    /// The cost of queued turns that may still run before the next poll of the sockets.
    time_until_event_poll: Duration,
}

impl State {
    fn get_start_time(&self, database_id: DatabaseId) -> Duration {
        let finish_time = self.finish_times.get(&database_id).copied().unwrap_or_default();
        finish_time.max(self.virtual_time.saturating_sub(MAX_CREDIT))
    }

    fn set_finish_time(&mut self, database_id: DatabaseId, finish_time: Duration) {
        self.finish_times.insert(database_id, finish_time);
        if self.finish_times.len() > MIN_PRUNED_ACCOUNT_COUNT.max(2 * self.pruned_count) {
            self.finish_times.retain(|_, time| *time + MAX_CREDIT > self.virtual_time);
            self.pruned_count = self.finish_times.len();
        }
    }
}

impl TurnQueue {
    /// `resource` reports the saturation of the queue and its heaviest databases.
    pub fn new(resource: Resource) -> Self {
        let (is_contended, unprobed_ns, state) = Default::default();
        Self { resource, is_contended, unprobed_ns, state }
    }

    /// Returns whether a woken task of `database_id` may start a turn without waiting for one.
    #[inline]
    pub fn may_skip_queue(&self, database_id: DatabaseId) -> bool {
        if !self.is_contended.load(Relaxed) {
            return self.unprobed_ns.load(Relaxed) < PROBE_INTERVAL.as_nanos() as u64;
        }
        let state = self.state.lock();
        state.get_start_time(database_id) < state.virtual_time
    }

    /// Charges a turn that has skipped the queue.
    #[inline]
    pub fn record_turn(&self, database_id: DatabaseId, cost: Duration) {
        if self.is_contended.load(Relaxed) {
            self.charge_turn(database_id, cost, Duration::ZERO);
        } else {
            let unprobed_ns = self.unprobed_ns.load(Relaxed) + cost.as_nanos() as u64;
            self.unprobed_ns.store(unprobed_ns, Relaxed);
        }
    }

    fn charge_turn(&self, database_id: DatabaseId, cost: Duration, prepaid_cost: Duration) {
        let mut state = self.state.lock();
        let finish_time = (state.get_start_time(database_id) + cost).saturating_sub(prepaid_cost);
        state.set_finish_time(database_id, finish_time);
    }

    /// Waits for a turn. `estimated_cost` is charged at once, which spaces out the turns of a database
    /// that has many tasks. Cancel-safe.
    pub async fn wait_for_turn(
        &self,
        database_id: DatabaseId,
        estimated_cost: Duration,
    ) -> TurnPermit<'_> {
        let position = {
            let mut state = self.state.lock();
            let position = (state.get_start_time(database_id), state.next_sequence);
            state.next_sequence += 1;
            state.set_finish_time(database_id, position.0 + estimated_cost);
            if self.is_contended.swap(true, Relaxed) {
                state.waiters.insert(position, Waker::noop().clone());
            } else {
                state.holder = Some(position);
                self.resource.set_private_queue_active(true);
            }
            position
        };
        let permit = TurnPermit { queue: self, database_id, estimated_cost, position };
        poll_fn(|context| match self.state.lock().waiters.get_mut(&position) {
            Some(waker) => {
                waker.clone_from(context.waker());
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
        .await;
        permit
    }

    fn remove_position(&self, position: Position) {
        let mut state = self.state.lock();
        if state.holder != Some(position) {
            state.waiters.remove(&position);
        } else if let Some((next_position, waker)) = state.waiters.pop_first() {
            state.holder = Some(next_position);
            state.virtual_time = state.virtual_time.max(next_position.0);
            drop(state);
            waker.wake();
        } else {
            *state = State::default();
            self.is_contended.store(false, Relaxed);
            self.unprobed_ns.store(0, Relaxed);
            self.resource.set_private_queue_active(false);
        }
    }
}

/// The right to run the next turn from the queue. Dropping it passes that right on.
pub struct TurnPermit<'a> {
    queue: &'a TurnQueue,
    database_id: DatabaseId,
    estimated_cost: Duration,
    position: Position,
}

impl<'a> TurnPermit<'a> {
    pub fn count_waiters(&self) -> usize {
        self.queue.state.lock().waiters.len()
    }

    /// Returns whether the holder must let the event loop poll its sockets before the turn.
    pub fn claim_event_poll(&self) -> bool {
        let mut state = self.queue.state.lock();
        let is_due = state.time_until_event_poll.is_zero();
        if is_due {
            state.time_until_event_poll = EVENT_POLL_INTERVAL;
        }
        is_due
    }

    /// Replaces the estimated cost of the turn by its actual `cost`. Call it once.
    pub fn record_turn(&self, cost: Duration) {
        self.queue.charge_turn(self.database_id, cost, self.estimated_cost);
        self.queue.resource.record_use(self.database_id, cost.as_nanos() as u64);
        let remaining_time = &mut self.queue.state.lock().time_until_event_poll;
        *remaining_time = remaining_time.saturating_sub(cost);
    }

    /// Waits for another turn without ending the contention, even if nobody else waits.
    pub async fn wait_for_next_turn(
        self,
        database_id: DatabaseId,
        estimated_cost: Duration,
    ) -> TurnPermit<'a> {
        let mut next_turn = std::pin::pin!(self.queue.wait_for_turn(database_id, estimated_cost));
        let mut current_turn = Some(self);
        poll_fn(|context| {
            let poll = next_turn.as_mut().poll(context);
            current_turn.take();
            poll
        })
        .await
    }
}

impl Drop for TurnPermit<'_> {
    fn drop(&mut self) {
        self.queue.remove_position(self.position);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::future::join_all;

    use super::*;

    const COST: Duration = Duration::from_micros(100);

    #[tokio::test]
    async fn databases_get_equal_time_whatever_their_task_counts_and_turn_costs() {
        let queue = TurnQueue::new(Resource::new("cpus", 1));
        let used_times = RefCell::new([Duration::ZERO; 3]);
        let run_turns = async |(index, cost): (usize, Duration)| {
            let database_id = DatabaseId(1 + index as u128);
            let mut permit = queue.wait_for_turn(database_id, cost).await;
            while used_times.borrow().iter().sum::<Duration>() < 3000 * COST {
                used_times.borrow_mut()[index] += cost;
                permit.record_turn(cost);
                permit = permit.wait_for_next_turn(database_id, cost).await;
            }
        };
        let tasks = [(0, COST), (1, 5 * COST)].into_iter().chain([(2, COST); 20]);
        join_all(tasks.map(run_turns)).await;
        for used_time in used_times.into_inner() {
            assert!(used_time.abs_diff(1000 * COST) <= 10 * COST, "{used_time:?}");
        }
        assert_eq!(queue.resource.create_report().heaviest_databases.len(), 3);
    }

    #[tokio::test]
    async fn only_a_database_within_its_share_skips_a_contended_queue() {
        let queue = TurnQueue::new(Resource::new("cpus", 1));
        let [heavy_id, light_id] = [1, 2].map(DatabaseId);
        let count_skips = |database_id| {
            let skips = (0..).take_while(|_| queue.may_skip_queue(database_id));
            skips.inspect(|_| queue.record_turn(database_id, COST)).count() as u32
        };
        assert_eq!(count_skips(heavy_id) * COST, PROBE_INTERVAL);
        let mut permit = queue.wait_for_turn(heavy_id, COST).await;
        for _ in 0..100 {
            permit.record_turn(COST);
            permit = permit.wait_for_next_turn(heavy_id, COST).await;
        }
        assert_eq!(
            [heavy_id, light_id].map(|id| count_skips(id) * COST),
            [Duration::ZERO, MAX_CREDIT]
        );
        drop(permit);
        assert!(queue.may_skip_queue(heavy_id));
    }
}
