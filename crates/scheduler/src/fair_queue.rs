//! The accounting and the order of service of one resource. It has no lock and never waits.
//!
//! Invariants:
//! - `usage` is the sum of `held` over all accounts.
//! - An account exists exactly while it holds or waits for something.
//! - An account is in the `order` of its class exactly while it has waiters, under its current
//!   [`Account::get_rank`]. Every change to an account goes through [`FairQueue::update_account`].
//! - The waiters of an account are sorted by ticket, and are granted in that order.

use std::{
    collections::{BTreeSet, VecDeque},
    task::Waker,
};

use pagestore_types::DatabaseId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{Consumer, WorkClass, memory_accounts::AccountShare};

/// A consumer may add to what it holds only while that is at most this many times what stays free.
/// One consumer thus gets 80% of the capacity, and `n` greedy ones leave `1 / (4n + 1)` of it. This
/// is the dynamic threshold of shared-memory packet switches.
const MAX_HELD_TO_FREE_RATIO: u64 = 4;
/// Keeps the precision of a cost of 1 that is divided by a share.
const VIRTUAL_TIME_SCALE: u128 = 1 << 20;

/// Identifies a waiter. Later waiters have higher tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ticket(u64);

pub(crate) struct Waiter {
    pub ticket: Ticket,
    pub cost: u64,
    /// The cost that decides the order of service.
    rank_cost: u64,
    arrival_time: Instant,
    pub waker: Waker,
}

/// The position of an account in its class. The lowest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    held: u64,
    /// Among accounts that hold equal amounts, usually nothing, this equalizes the granted cost.
    virtual_finish_time: u128,
    ticket: Ticket,
    database_id: DatabaseId,
}

#[derive(Default)]
struct Account {
    held: u64,
    requested: u64,
    /// The `database_virtual_time` of the class when the first waiter became the first.
    virtual_start_time: u128,
    waiters: VecDeque<Waiter>,
}

impl Account {
    fn get_rank(&self, database_id: DatabaseId) -> Option<Rank> {
        let first = self.waiters.front()?;
        let virtual_finish_time = self.virtual_start_time + u128::from(first.rank_cost);
        Some(Rank { held: self.held, virtual_finish_time, ticket: first.ticket, database_id })
    }

    fn find_waiter(&self, ticket: Ticket) -> Option<usize> {
        self.waiters.binary_search_by_key(&ticket, |waiter| waiter.ticket).ok()
    }

    fn remove_waiter(&mut self, index: usize) -> Option<Waiter> {
        self.waiters.remove(index).inspect(|waiter| self.requested -= waiter.cost)
    }
}

#[derive(Default)]
struct ClassQueue {
    share: u64,
    usage: u64,
    /// The cost that was granted to waiters, divided by `share`. The lowest class is served first.
    virtual_time: u128,
    /// The highest `virtual_finish_time` that was granted.
    database_virtual_time: u128,
    order: BTreeSet<Rank>,
}

pub(crate) struct FairQueue {
    pub capacity: u64,
    /// Makes accounts of one class that hold equal amounts be served in order of arrival, whatever their costs.
    pub is_fifo: bool,
    /// Present if the resource is memory. It covers `usage`.
    pub memory: Option<AccountShare>,
    usage: u64,
    accounts: FxHashMap<Consumer, Account>,
    classes: [ClassQueue; WorkClass::ALL.len()],
    /// That of the class that was served last. A class that was idle resumes from here.
    virtual_time: u128,
    waiter_count: usize,
    next_ticket: Ticket,
}

impl FairQueue {
    pub fn new(capacity: u64) -> Self {
        let create_class =
            |class: WorkClass| ClassQueue { share: class.compute_share(0.0), ..Default::default() };
        Self {
            capacity,
            is_fifo: false,
            memory: None,
            usage: 0,
            accounts: FxHashMap::default(),
            classes: WorkClass::ALL.map(create_class),
            virtual_time: 0,
            waiter_count: 0,
            next_ticket: Ticket(0),
        }
    }

    pub fn get_share(&self, class: WorkClass) -> u64 {
        self.classes[class as usize].share
    }

    pub fn set_share(&mut self, class: WorkClass, share: u64) {
        self.classes[class as usize].share = share;
    }

    pub fn get_usage(&self) -> u64 {
        self.usage
    }

    pub fn get_class_usage(&self, class: WorkClass) -> u64 {
        self.classes[class as usize].usage
    }

    pub fn get_consumer_usage(&self, consumer: Consumer) -> u64 {
        self.accounts.get(&consumer).map_or(0, |account| account.held)
    }

    pub fn count_consumers(&self) -> usize {
        self.accounts.len()
    }

    pub fn get_waiter_count(&self) -> usize {
        self.waiter_count
    }

    /// Returns what each consumer holds plus what it waits for, in no particular order.
    pub fn list_demands(&self) -> Vec<(DatabaseId, u64)> {
        let accounts = self.accounts.iter();
        accounts.map(|(consumer, it)| (consumer.database_id, it.held + it.requested)).collect()
    }

    pub fn sum_requested_costs(&self) -> u64 {
        self.accounts.values().map(|account| account.requested).sum()
    }

    pub fn get_oldest_arrival_time(&self, consumer: Consumer) -> Option<Instant> {
        Some(self.accounts.get(&consumer)?.waiters.front()?.arrival_time)
    }

    /// Charges `cost` if nobody waits and it fits. This is the uncontended path.
    pub fn try_charge(&mut self, consumer: Consumer, cost: u64) -> bool {
        let is_granted = self.waiter_count == 0
            && self.has_room(self.get_consumer_usage(consumer), cost)
            && self.try_borrow_memory(cost);
        if is_granted {
            self.charge(consumer, cost);
        }
        is_granted
    }

    pub fn charge(&mut self, consumer: Consumer, cost: u64) {
        self.update_account(consumer, |account| account.held += cost);
    }

    pub fn release(&mut self, consumer: Consumer, cost: u64) {
        self.update_account(consumer, |account| account.held -= cost);
    }

    pub fn add_waiter(&mut self, consumer: Consumer, cost: u64) -> Ticket {
        let ticket = self.next_ticket;
        self.next_ticket.0 += 1;
        let virtual_time = self.classes[consumer.class as usize].database_virtual_time;
        let rank_cost = if self.is_fifo { 0 } else { cost };
        let (arrival_time, waker) = (Instant::now(), Waker::noop().clone());
        self.update_account(consumer, |account| {
            if account.waiters.is_empty() {
                account.virtual_start_time = virtual_time;
            }
            account.requested += cost;
            account.waiters.push_back(Waiter { ticket, cost, rank_cost, arrival_time, waker });
        });
        ticket
    }

    /// Returns `None` if `ticket` has been granted.
    pub fn get_waker(&mut self, consumer: Consumer, ticket: Ticket) -> Option<&mut Waker> {
        let account = self.accounts.get_mut(&consumer)?;
        account.find_waiter(ticket).map(|index| &mut account.waiters[index].waker)
    }

    /// Returns `false` if `ticket` has been granted.
    pub fn cancel_waiter(&mut self, consumer: Consumer, ticket: Ticket) -> bool {
        self.update_account(consumer, |account| {
            account.find_waiter(ticket).and_then(|index| account.remove_waiter(index)).is_some()
        })
    }

    /// Removes the first waiter of `consumer`.
    pub fn take_waiter(&mut self, consumer: Consumer) -> Option<Waiter> {
        self.update_account(consumer, |account| account.remove_waiter(0))
    }

    /// Charges the cost of the next waiter if it fits, and returns it.
    pub fn grant_next_waiter(&mut self) -> Option<(Consumer, Waiter)> {
        let (consumer, rank) = loop {
            let (consumer, rank) = self.select_next_account()?;
            if self.try_borrow_memory(self.accounts[&consumer].waiters[0].cost) {
                break (consumer, rank);
            }
        };
        let class = &mut self.classes[consumer.class as usize];
        class.database_virtual_time = class.database_virtual_time.max(rank.virtual_finish_time);
        let virtual_start_time = class.database_virtual_time;
        let waiter = self.update_account(consumer, |account| {
            account.virtual_start_time = virtual_start_time;
            account.remove_waiter(0).inspect(|waiter| account.held += waiter.cost)
        })?;
        let class = &mut self.classes[consumer.class as usize];
        self.virtual_time = self.virtual_time.max(class.virtual_time);
        let virtual_cost = u128::from(waiter.cost) * VIRTUAL_TIME_SCALE / u128::from(class.share);
        class.virtual_time = self.virtual_time + virtual_cost;
        Some((consumer, waiter))
    }

    /// A class is skipped if its first account holds too much to get more. An account that holds
    /// nothing is never skipped, so small requests cannot starve a large one.
    fn select_next_account(&self) -> Option<(Consumer, Rank)> {
        if self.waiter_count == 0 {
            return None;
        }
        let candidates =
            WorkClass::ALL.into_iter().zip(&self.classes).filter_map(|(class, queue)| {
                let rank = *queue.order.first()?;
                let consumer = Consumer::new(class, rank.database_id);
                let has_room = self.has_room(rank.held, self.accounts[&consumer].waiters[0].cost);
                (has_room || rank.held == 0).then_some((
                    queue.virtual_time,
                    has_room,
                    consumer,
                    rank,
                ))
            });
        let (_, has_room, consumer, rank) = candidates.min_by_key(|candidate| candidate.0)?;
        has_room.then_some((consumer, rank))
    }

    pub fn compute_share_fraction(&self, held: u64) -> f64 {
        let free = self.get_available_capacity().saturating_sub(self.usage).max(1);
        held as f64 / (free as f64 * MAX_HELD_TO_FREE_RATIO as f64)
    }

    pub fn get_available_capacity(&self) -> u64 {
        self.memory.as_ref().map_or(self.capacity, |it| it.get_max_usage().min(self.capacity))
    }

    /// Fails if another resource has taken the memory since [`Self::has_room`].
    fn try_borrow_memory(&mut self, cost: u64) -> bool {
        let usage = self.usage;
        usage == 0 || self.memory.as_mut().is_none_or(|it| it.try_cover_usage(usage + cost))
    }

    /// A cost above the capacity fits while nothing else is held.
    fn has_room(&self, held: u64, cost: u64) -> bool {
        match self.get_available_capacity().checked_sub(self.usage.saturating_add(cost)) {
            Some(free) => held <= free.saturating_mul(MAX_HELD_TO_FREE_RATIO),
            None => self.usage == 0,
        }
    }

    fn update_account<T>(
        &mut self,
        consumer: Consumer,
        update: impl FnOnce(&mut Account) -> T,
    ) -> T {
        let class = &mut self.classes[consumer.class as usize];
        let account = self.accounts.entry(consumer).or_default();
        let old_rank = account.get_rank(consumer.database_id);
        let (old_held, old_waiter_count) = (account.held, account.waiters.len());
        let result = update(account);
        self.usage = self.usage - old_held + account.held;
        class.usage = class.usage - old_held + account.held;
        self.waiter_count = self.waiter_count - old_waiter_count + account.waiters.len();
        if let Some(memory) = &mut self.memory {
            memory.set_usage(self.usage);
            memory.set_has_waiters(self.waiter_count > 0);
        }
        let rank = account.get_rank(consumer.database_id);
        if rank != old_rank {
            if let Some(old_rank) = old_rank {
                class.order.remove(&old_rank);
            }
            class.order.extend(rank);
        }
        if account.held == 0 && rank.is_none() {
            self.accounts.remove(&consumer);
        }
        result
    }
}
