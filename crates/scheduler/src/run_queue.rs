//! The fair queue as the run queue of an executor.

use rustc_hash::FxHashMap;

use crate::{Consumer, Resource, fair_queue::Ticket};

/// The server's own tasks work for all databases, so they get the share of one database for each so many
/// queued items. With a single share, housekeeping would stall in the overloads that it must end.
const ITEMS_PER_SERVER_SHARE: u64 = 4;

/// Orders items by the shares of their classes and the cost that their databases have been served.
/// Threads take items when they are free, so there are no permits.
pub struct RunQueue<T> {
    resource: Resource,
    items: FxHashMap<Ticket, T>,
}

impl<T> RunQueue<T> {
    pub fn new(name: &'static str, thread_count: usize) -> Self {
        Self { resource: Resource::new(name, thread_count as u64), items: FxHashMap::default() }
    }

    /// Lets `scheduler` report this queue and set its shares.
    pub fn register_with(&self, scheduler: &crate::Scheduler) {
        scheduler.register_resource(self.resource.clone());
    }

    pub fn push_item(&mut self, consumer: Consumer, mut cost: u64, item: T) {
        if consumer.database_id == Consumer::SERVER_ID {
            cost = cost.div_ceil((self.items.len() as u64 / ITEMS_PER_SERVER_SHARE).max(1));
        }
        let ticket = self.resource.update_without_grants(|queue| queue.add_waiter(consumer, cost));
        self.items.insert(ticket, item);
    }

    /// Queues the items of `source` behind those of `destination`, which must be another consumer.
    pub fn move_items(&mut self, source: Consumer, destination: Consumer) {
        while let Some(waiter) = self.resource.update_without_grants(|it| it.take_waiter(source)) {
            let item = self.items.remove(&waiter.ticket).expect("each waiter has an item");
            self.push_item(destination, waiter.cost, item);
        }
    }

    pub fn count_items(&self) -> usize {
        self.items.len()
    }

    pub fn pop_item(&mut self) -> Option<T> {
        let ticket = self.resource.update_without_grants(|queue| {
            let (consumer, waiter) = queue.grant_next_waiter()?;
            queue.release(consumer, waiter.cost);
            Some(waiter.ticket)
        })?;
        self.items.remove(&ticket)
    }
}
