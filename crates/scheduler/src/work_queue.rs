//! Orders the work that waits on one thread, by start-time fair queuing. It has no lock and no clock.
//!
//! Each consumer has a FIFO of items and a *virtual time*, which is the cost that it has been charged. The
//! consumer with the lowest one is served next. The owner charges an item after it has run, so the cost
//! need not be known in advance. A consumer that was idle resumes `max_credit` behind the queue's virtual
//! time, and so overtakes all that have a backlog.
//!
//! Invariants:
//! - `order` has one entry for each account that has items, and no other.
//! - The time of an entry is at most that of its account. It is lower only after a charge.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque, binary_heap::PeekMut},
};

use pagestore_types::DatabaseId;
use rustc_hash::FxHashMap;

use crate::{Consumer, WorkClass};

const MIN_PRUNED_ACCOUNT_COUNT: usize = 256;
/// An account without items keeps the memory for this many.
const MAX_IDLE_ITEM_CAPACITY: usize = 4;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct OrderEntry {
    virtual_time: u64,
    /// Makes consumers with equal times alternate.
    sequence_number: u64,
    consumer: (WorkClass, DatabaseId),
}

struct Account<T> {
    virtual_time: u64,
    items: VecDeque<T>,
}

pub struct WorkQueue<T> {
    max_credit: u64,
    /// The highest virtual time at which an item has left the queue. It is at least `max_credit`.
    virtual_time: u64,
    /// A consumer without an account has its full credit.
    accounts: FxHashMap<Consumer, Account<T>>,
    /// The size of `accounts` after it was last pruned.
    pruned_count: usize,
    order: BinaryHeap<Reverse<OrderEntry>>,
    next_sequence_number: u64,
    item_count: usize,
}

impl<T> WorkQueue<T> {
    /// A consumer that has used less than its share may use `max_credit` at once.
    pub fn new(max_credit: u64) -> Self {
        Self {
            max_credit,
            virtual_time: max_credit,
            accounts: FxHashMap::default(),
            pruned_count: 0,
            order: BinaryHeap::new(),
            next_sequence_number: 0,
            item_count: 0,
        }
    }

    #[inline]
    pub fn count_items(&self) -> usize {
        self.item_count
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Returns the oldest item of `consumer`, and the number of its items.
    #[inline]
    pub fn get_oldest_item(&self, consumer: Consumer) -> Option<(&T, usize)> {
        let items = &self.accounts.get(&consumer)?.items;
        Some((items.front()?, items.len()))
    }

    /// Returns whether `consumer` has used less than its share.
    pub fn has_credit(&self, consumer: Consumer) -> bool {
        self.accounts.get(&consumer).is_none_or(|it| it.virtual_time < self.virtual_time)
    }

    pub fn push_item(&mut self, consumer: Consumer, item: T) {
        let account = self.open_account(consumer);
        account.items.push_back(item);
        if account.items.len() == 1 {
            let virtual_time = account.virtual_time;
            self.push_order_entry(consumer, virtual_time);
        }
        self.item_count += 1;
    }

    /// Returns the item that [`Self::pop_item`] returns next.
    pub fn peek_item(&mut self) -> Option<(Consumer, &T)> {
        let consumer = self.select_consumer()?;
        Some((consumer, self.get_oldest_item(consumer)?.0))
    }

    pub fn pop_item(&mut self) -> Option<(Consumer, T)> {
        let consumer = self.select_consumer()?;
        self.order.pop();
        let account = self.accounts.get_mut(&consumer).expect("an entry of order has an account");
        let item = account.items.pop_front().expect("an account in order has an item");
        let virtual_time = account.virtual_time;
        if account.items.is_empty() {
            account.items.shrink_to(MAX_IDLE_ITEM_CAPACITY);
        } else {
            self.push_order_entry(consumer, virtual_time);
        }
        self.virtual_time = self.virtual_time.max(virtual_time);
        self.item_count -= 1;
        Some((consumer, item))
    }

    pub fn charge_cost(&mut self, consumer: Consumer, cost: u64) {
        self.open_account(consumer).virtual_time += cost;
    }

    /// Forgets all charges, which ends a period of contention.
    ///
    /// # Panics
    ///
    /// If the queue has items.
    pub fn clear_accounts(&mut self) {
        assert_eq!(self.item_count, 0, "the accounts of queued items cannot be cleared");
        self.accounts.clear();
        self.accounts.shrink_to(MIN_PRUNED_ACCOUNT_COUNT);
        (self.virtual_time, self.pruned_count) = (self.max_credit, 0);
    }

    /// Returns the account of `consumer`, with no more than the maximum credit.
    fn open_account(&mut self, consumer: Consumer) -> &mut Account<T> {
        let min_time = self.virtual_time - self.max_credit;
        if self.accounts.len() > MIN_PRUNED_ACCOUNT_COUNT.max(2 * self.pruned_count) {
            self.accounts.retain(|_, it| !it.items.is_empty() || it.virtual_time > min_time);
            self.pruned_count = self.accounts.len();
        }
        let create_account = || Account { virtual_time: min_time, items: VecDeque::new() };
        let account = self.accounts.entry(consumer).or_insert_with(create_account);
        account.virtual_time = account.virtual_time.max(min_time);
        account
    }

    fn push_order_entry(&mut self, Consumer { class, database_id }: Consumer, virtual_time: u64) {
        let (sequence_number, consumer) = (self.next_sequence_number, (class, database_id));
        self.next_sequence_number += 1;
        self.order.push(Reverse(OrderEntry { virtual_time, sequence_number, consumer }));
    }

    /// Applies charges to the first entries of `order` until the first one is current.
    fn select_consumer(&mut self) -> Option<Consumer> {
        loop {
            let mut entry: PeekMut<'_, _> = self.order.peek_mut()?;
            let consumer = Consumer::new(entry.0.consumer.0, entry.0.consumer.1);
            let virtual_time = self.accounts[&consumer].virtual_time;
            if entry.0.virtual_time == virtual_time {
                return Some(consumer);
            }
            entry.0.virtual_time = virtual_time;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, proptest};

    use super::*;

    fn create_consumer(index: usize) -> Consumer {
        Consumer::new(WorkClass::Read, DatabaseId(1 + index as u128))
    }

    #[test]
    fn databases_get_equal_time_whatever_their_item_counts_and_costs() {
        let (mut queue, mut used_costs) = (WorkQueue::new(2000), [0u64; 3]);
        for (index, cost) in [(0, 100), (1, 500)].into_iter().chain([(2, 100); 20]) {
            queue.push_item(create_consumer(index), (index, cost));
        }
        while used_costs.iter().sum::<u64>() < 300_000 {
            let (consumer, (index, cost)) = queue.pop_item().unwrap();
            used_costs[index] += cost;
            queue.charge_cost(consumer, cost);
            queue.push_item(consumer, (index, cost));
        }
        assert!(used_costs.iter().all(|cost| cost.abs_diff(100_000) <= 500), "{used_costs:?}");
    }

    #[test]
    fn an_idle_consumer_overtakes_all_backlogs_until_its_credit_is_used() {
        let mut queue = WorkQueue::new(1000);
        (0..40 * 30).for_each(|index| queue.push_item(create_consumer(index % 40), ()));
        for _ in 0..40 * 20 + 1 {
            let (consumer, ()) = queue.pop_item().unwrap();
            queue.charge_cost(consumer, 100);
        }
        // The commits of a database are another consumer than its reads.
        let light = Consumer { class: WorkClass::Commit, ..create_consumer(0) };
        for expected in [[true; 10].as_slice(), &[false]].concat() {
            assert_eq!(queue.has_credit(light), expected);
            queue.push_item(light, ());
            assert_eq!(queue.pop_item().unwrap().0 == light, expected);
            queue.charge_cost(light, 100);
        }
    }

    proptest! {
        /// The model searches all consumers for the lowest virtual time, and never prunes.
        #[test]
        fn the_next_item_is_the_oldest_of_a_consumer_with_the_lowest_time(
            steps in vec((0..3u8, 0..600usize, 0..400u64), 0..3000),
        ) {
            const MAX_CREDIT: u64 = 100;
            let (mut queue, mut virtual_time) = (WorkQueue::new(MAX_CREDIT), MAX_CREDIT);
            let mut model = vec![(0, VecDeque::new()); 600];
            for (item, (operation, index, cost)) in steps.into_iter().enumerate() {
                if operation > 0 {
                    let (time, items) = &mut model[index];
                    *time = (*time).max(virtual_time - MAX_CREDIT);
                    items.push_back(item);
                    queue.push_item(create_consumer(index), item);
                } else if let Some((consumer, item)) = queue.pop_item() {
                    let min_time = model.iter().filter(|it| !it.1.is_empty()).map(|it| it.0).min();
                    let (time, items) = &mut model[consumer.database_id.0 as usize - 1];
                    assert_eq!((Some(*time), items.pop_front()), (min_time, Some(item)));
                    virtual_time = virtual_time.max(*time);
                    *time += cost;
                    queue.charge_cost(consumer, cost);
                }
                assert_eq!(queue.count_items(), model.iter().map(|it| it.1.len()).sum::<usize>());
            }
        }
    }
}
