//! Divides the time of one event loop among consumers, by start-time fair queuing. So the reads of a
//! database do not wait for what its commits have used.
//!
//! Tasks run in short *turns*. While nobody waits in the queue, a task starts its turn as soon as it is
//! woken, and takes no lock. Otherwise the queue is *contended*: each turn advances the virtual finish
//! time of its consumer, and only a consumer that is behind the queue's virtual time may skip the queue.
//!
//! The event loop's own run queue is invisible, so every [`PROBE_INTERVAL`] of work one task is sent
//! through this queue. If others are runnable they line up behind it, and the contention lasts for as long
//! as the event loop has more work than time.
//!
//! Invariants:
//! - `is_contended` is set exactly while `holder` is, and nobody waits without a holder.
//! - A consumer with tickets is either that of the holder, or once in `order`.
//! - Wakers are called outside the lock.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    task::{Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{Consumer, Resource};

/// A probe costs one poll of the sockets, or less than 0.1% of this.
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// A consumer that has used less than its share may use this much at once.
const MAX_CREDIT: Duration = Duration::from_millis(2);
/// Queued turns run for this long between two polls of the sockets, each of which takes 1 to 2 µs.
const EVENT_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MIN_PRUNED_ACCOUNT_COUNT: usize = 1024;

/// Identifies a request for a turn.
type Ticket = u64;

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
    /// A consumer without an account has its full credit.
    accounts: FxHashMap<Consumer, Account>,
    /// The size of `accounts` after it was last pruned.
    pruned_count: usize,
    /// The waiting consumers, by virtual start time and first ticket.
    order: BTreeMap<(Duration, Ticket), Consumer>,
    wakers: FxHashMap<Ticket, Waker>,
    holder: Option<Ticket>,
    next_ticket: Ticket,
    /// The cost of queued turns that may still run before the next poll of the sockets.
    time_until_event_poll: Duration,
}

#[derive(Default)]
struct Account {
    finish_time: Duration,
    /// Oldest first. One that is neither the holder nor in `wakers` has been cancelled.
    tickets: VecDeque<Ticket>,
}

impl State {
    fn get_start_time(&self, consumer: Consumer) -> Duration {
        let finish_time = self.accounts.get(&consumer).map_or(Duration::ZERO, |it| it.finish_time);
        finish_time.max(self.virtual_time.saturating_sub(MAX_CREDIT))
    }

    fn has_credit(&self, consumer: Consumer) -> bool {
        self.get_start_time(consumer) < self.virtual_time
    }

    fn charge_turn(&mut self, consumer: Consumer, cost: Duration) {
        let finish_time = self.get_start_time(consumer) + cost;
        self.accounts.entry(consumer).or_default().finish_time = finish_time;
        if self.accounts.len() > MIN_PRUNED_ACCOUNT_COUNT.max(2 * self.pruned_count) {
            self.accounts.retain(|_, account| {
                !account.tickets.is_empty() || account.finish_time + MAX_CREDIT > self.virtual_time
            });
            self.pruned_count = self.accounts.len();
        }
    }

    fn schedule_first_ticket(&mut self, consumer: Consumer) {
        if let Some(&ticket) = self.accounts[&consumer].tickets.front() {
            self.order.insert((self.get_start_time(consumer), ticket), consumer);
        }
    }

    /// Ends the turn of `consumer`, and returns the waker of the next holder.
    fn pass_turn(&mut self, mut consumer: Consumer) -> Option<Waker> {
        loop {
            self.accounts.get_mut(&consumer)?.tickets.pop_front();
            self.schedule_first_ticket(consumer);
            let ((start_time, ticket), next_consumer) = self.order.pop_first()?;
            if let Some(waker) = self.wakers.remove(&ticket) {
                (self.holder, self.virtual_time) =
                    (Some(ticket), self.virtual_time.max(start_time));
                return Some(waker);
            }
            consumer = next_consumer;
        }
    }
}

impl TurnQueue {
    /// `resource` reports the saturation of the queue and its heaviest databases.
    pub fn new(resource: Resource) -> Self {
        let (is_contended, unprobed_ns, state) = Default::default();
        Self { resource, is_contended, unprobed_ns, state }
    }

    /// Returns whether a woken task of `consumer` may start a turn without waiting for one.
    #[inline]
    pub fn may_skip_queue(&self, consumer: Consumer) -> bool {
        if !self.is_contended.load(Relaxed) {
            return self.unprobed_ns.load(Relaxed) < PROBE_INTERVAL.as_nanos() as u64;
        }
        self.state.lock().has_credit(consumer)
    }

    /// Charges a turn that has skipped the queue as `admitted_consumer`, and has served `consumer`.
    /// If that had no credit, both are charged. Otherwise any number of its tasks could skip the queue.
    #[inline]
    pub fn record_turn(&self, admitted_consumer: Consumer, consumer: Consumer, cost: Duration) {
        if self.is_contended.load(Relaxed) {
            let mut state = self.state.lock();
            if admitted_consumer != consumer && !state.has_credit(consumer) {
                state.charge_turn(admitted_consumer, cost);
            }
            state.charge_turn(consumer, cost);
        } else {
            let unprobed_ns = self.unprobed_ns.load(Relaxed) + cost.as_nanos() as u64;
            self.unprobed_ns.store(unprobed_ns, Relaxed);
        }
    }

    /// Cancel-safe.
    pub async fn wait_for_turn(&self, consumer: Consumer) -> TurnPermit<'_> {
        self.request_turn(consumer).wait_for_grant().await
    }

    fn request_turn(&self, consumer: Consumer) -> TurnPermit<'_> {
        let state = &mut *self.state.lock();
        let ticket = state.next_ticket;
        state.next_ticket += 1;
        let tickets = &mut state.accounts.entry(consumer).or_default().tickets;
        tickets.push_back(ticket);
        if self.is_contended.swap(true, Relaxed) {
            state.wakers.insert(ticket, Waker::noop().clone());
            if tickets.len() == 1 {
                state.schedule_first_ticket(consumer);
            }
        } else {
            state.holder = Some(ticket);
            self.resource.set_private_queue_active(true);
        }
        TurnPermit { queue: self, consumer, ticket }
    }

    fn return_ticket(&self, consumer: Consumer, ticket: Ticket) {
        let mut state = self.state.lock();
        if state.holder != Some(ticket) {
            state.wakers.remove(&ticket);
        } else if let Some(waker) = state.pass_turn(consumer) {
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
    consumer: Consumer,
    ticket: Ticket,
}

impl<'a> TurnPermit<'a> {
    async fn wait_for_grant(self) -> Self {
        poll_fn(|context| match self.queue.state.lock().wakers.get_mut(&self.ticket) {
            Some(waker) => {
                waker.clone_from(context.waker());
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
        .await;
        self
    }

    pub fn count_waiters(&self) -> usize {
        self.queue.state.lock().wakers.len()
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

    pub fn record_turn(&self, cost: Duration) {
        self.queue.resource.record_use(self.consumer.database_id, cost.as_nanos() as u64);
        let mut state = self.queue.state.lock();
        state.charge_turn(self.consumer, cost);
        state.time_until_event_poll = state.time_until_event_poll.saturating_sub(cost);
    }

    /// Waits for another turn without ending the contention, even if nobody else waits.
    pub async fn wait_for_next_turn(self, consumer: Consumer) -> TurnPermit<'a> {
        let next_turn = self.queue.request_turn(consumer);
        drop(self);
        next_turn.wait_for_grant().await
    }
}

impl Drop for TurnPermit<'_> {
    fn drop(&mut self) {
        self.queue.return_ticket(self.consumer, self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::future::join_all;
    use pagestore_types::DatabaseId;

    use super::*;
    use crate::WorkClass;

    const COST: Duration = Duration::from_micros(100);

    #[tokio::test]
    async fn databases_get_equal_time_whatever_their_task_counts_and_turn_costs() {
        let queue = TurnQueue::new(Resource::new("cpus", 1));
        let used_times = RefCell::new([Duration::ZERO; 3]);
        let run_turns = async |(index, cost): (usize, Duration)| {
            let consumer = Consumer::new(WorkClass::Read, DatabaseId(1 + index as u128));
            let mut permit = queue.wait_for_turn(consumer).await;
            while used_times.borrow().iter().sum::<Duration>() < 3000 * COST {
                used_times.borrow_mut()[index] += cost;
                permit.record_turn(cost);
                permit = permit.wait_for_next_turn(consumer).await;
                if permit.claim_event_poll() {
                    tokio::task::yield_now().await;
                }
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
        let [heavy, light] = [1, 2].map(|id| Consumer::new(WorkClass::Read, DatabaseId(id)));
        let count_skips = |consumer| {
            let skips = (0..).take_while(|_| queue.may_skip_queue(consumer));
            skips.inspect(|_| queue.record_turn(consumer, consumer, COST)).count() as u32
        };
        assert_eq!(count_skips(heavy) * COST, PROBE_INTERVAL);
        let mut permit = queue.wait_for_turn(heavy).await;
        for _ in 0..100 {
            permit.record_turn(COST);
            permit = permit.wait_for_next_turn(heavy).await;
        }
        assert_eq!([heavy, light].map(|id| count_skips(id) * COST), [Duration::ZERO, MAX_CREDIT]);
        drop(permit);
        assert!(queue.may_skip_queue(heavy));
    }

    #[tokio::test]
    async fn the_reads_of_a_database_do_not_wait_for_the_cost_of_its_commits() {
        let queue = TurnQueue::new(Resource::new("cpus", 1));
        let [commits, reads] =
            [WorkClass::Commit, WorkClass::Read].map(|it| Consumer::new(it, DatabaseId(1)));
        let other = Consumer::new(WorkClass::Read, DatabaseId(2));
        let mut permit = queue.wait_for_turn(other).await;
        queue.record_turn(commits, commits, 100 * COST);
        permit.record_turn(COST);
        permit = permit.wait_for_next_turn(other).await;
        assert_eq!([commits, reads].map(|it| queue.may_skip_queue(it)), [false, true]);
        drop(permit);
    }
}
