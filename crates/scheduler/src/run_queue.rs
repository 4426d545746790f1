//! The fair queue as the run queue of an executor.

use rustc_hash::FxHashMap;

use crate::{Consumer, Resource, fair_queue::Ticket};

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

    pub fn push_item(&mut self, consumer: Consumer, cost: u64, item: T) {
        let ticket = self.resource.update_without_grants(|queue| queue.add_waiter(consumer, cost));
        self.items.insert(ticket, item);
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
