//! A weighted fair queue in front of a limit.
//!
//! No task is spawned: whoever changes the limit, or wakes up in the queue, grants what has become
//! possible. A waiter that is not being polled therefore delays the others by at most [`POLL_INTERVAL`].

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

pub(super) const CLASS_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) trait Limit {
    /// While several classes wait, each is granted units in proportion to its weight.
    const WEIGHTS: [f64; CLASS_COUNT];

    /// Takes one unit for `class`, if that is possible now.
    fn try_take_unit(&mut self, class: usize, now: Instant) -> bool;

    /// Returns when the passing of time alone makes another unit available.
    fn get_next_unit_time(&self) -> Option<Instant> {
        None
    }

    /// Called when a granted [`Ticket`] is dropped.
    fn release_unit(&mut self, _class: usize) {}
}

struct Waiter {
    /// A large cost is granted one unit at a time, so that it delays no other class.
    remaining_cost: u64,
    wakeup: Arc<Notify>,
}

#[derive(Default)]
struct Class {
    /// By order of arrival.
    waiters: BTreeMap<u64, Waiter>,
    /// The virtual time at which the next unit of this class is due.
    due_time: f64,
    progress_time: Option<Instant>,
}

struct State<L> {
    limit: L,
    classes: [Class; CLASS_COUNT],
    /// The `due_time` of the last granted unit.
    virtual_time: f64,
    last_number: u64,
}

impl<L: Limit> State<L> {
    fn has_waiters(&self) -> bool {
        self.classes.iter().any(|class| !class.waiters.is_empty())
    }

    fn add_waiter(&mut self, index: usize, waiter: Waiter) -> u64 {
        let class = &mut self.classes[index];
        if class.waiters.is_empty() {
            class.due_time = self.virtual_time + 1.0 / L::WEIGHTS[index];
        }
        self.last_number += 1;
        class.waiters.insert(self.last_number, waiter);
        self.last_number
    }

    /// Wakes the next waiter of the class too, because the first one has the exact timer.
    fn remove_waiter(&mut self, index: usize, number: u64) -> Option<Waiter> {
        let waiters = &mut self.classes[index].waiters;
        let waiter = waiters.remove(&number)?;
        if let Some((_, next)) = waiters.first_key_value().filter(|(first, _)| **first > number) {
            next.wakeup.notify_one();
        }
        Some(waiter)
    }

    fn grant_units(&mut self) {
        while self.has_waiters() {
            let (mut order, now) =
                (std::array::from_fn::<_, CLASS_COUNT, _>(|it| it), Instant::now());
            order.sort_by(|&a, &b| self.classes[a].due_time.total_cmp(&self.classes[b].due_time));
            let Some(index) = order.into_iter().find(|&index| {
                !self.classes[index].waiters.is_empty() && self.limit.try_take_unit(index, now)
            }) else {
                return;
            };
            let class = &mut self.classes[index];
            // A class that the limit has held back earns no credit for that time.
            self.virtual_time = self.virtual_time.max(class.due_time);
            class.due_time = self.virtual_time + 1.0 / L::WEIGHTS[index];
            let mut first = class.waiters.first_entry().expect("the class has a waiter");
            first.get_mut().remaining_cost -= 1;
            if first.get().remaining_cost == 0 {
                let number = *first.key();
                self.remove_waiter(index, number).inspect(|waiter| waiter.wakeup.notify_one());
            }
        }
    }
}

pub(super) struct WeightedQueue<L>(Mutex<State<L>>);

impl<L: Limit> WeightedQueue<L> {
    pub fn new(limit: L) -> Self {
        let classes = Default::default();
        Self(Mutex::new(State { limit, classes, virtual_time: 0.0, last_number: 0 }))
    }

    /// Waits for `cost` units, which is at least 1. Returns `None` after `timeout` without progress of
    /// `class`. Cancel-safe.
    pub async fn acquire_ticket(
        &self,
        class: usize,
        cost: u64,
        timeout: Duration,
    ) -> Option<Ticket<'_, L>> {
        let (ticket, wakeup) = {
            let state = &mut *self.0.lock();
            if cost == 1 && !state.has_waiters() && state.limit.try_take_unit(class, Instant::now())
            {
                return Some(Ticket { queue: self, class, number: 0 });
            }
            let wakeup = Arc::new(Notify::new());
            let waiter = Waiter { remaining_cost: cost, wakeup: wakeup.clone() };
            (Ticket { queue: self, class, number: state.add_waiter(class, waiter) }, wakeup)
        };
        // The box keeps the timer out of the future of every request.
        Box::pin(ticket.wait_for_grant(&wakeup, timeout)).await.then_some(ticket)
    }

    /// Applies `update`, and extends the timeouts of the waiters of `progressing_class`.
    pub fn update_limit(&self, progressing_class: Option<usize>, update: impl FnOnce(&mut L)) {
        let state = &mut *self.0.lock();
        update(&mut state.limit);
        if let Some(class) = progressing_class.filter(|_| state.has_waiters()) {
            state.classes[class].progress_time = Some(Instant::now());
        }
        state.grant_units();
    }

    pub fn read_limit<T>(&self, read: impl FnOnce(&L) -> T) -> T {
        read(&self.0.lock().limit)
    }

    pub fn count_waiters(&self) -> [usize; CLASS_COUNT] {
        self.0.lock().classes.each_ref().map(|class| class.waiters.len())
    }
}

/// A position in the queue, and then the granted units.
pub(super) struct Ticket<'a, L: Limit> {
    queue: &'a WeightedQueue<L>,
    class: usize,
    /// 0 if it has never been queued.
    number: u64,
}

impl<L: Limit> Ticket<'_, L> {
    async fn wait_for_grant(&self, wakeup: &Notify, timeout: Duration) -> bool {
        let start_time = Instant::now();
        loop {
            let wake_time = {
                let (state, now) = (&mut *self.queue.0.lock(), Instant::now());
                state.grant_units();
                let Class { waiters, progress_time, .. } = &state.classes[self.class];
                if !waiters.contains_key(&self.number) {
                    return true;
                }
                let deadline = progress_time.map_or(start_time, |it| it.max(start_time)) + timeout;
                if now >= deadline {
                    return false;
                }
                let is_first = waiters.keys().next() == Some(&self.number);
                let unit_time = state.limit.get_next_unit_time().filter(|_| is_first);
                unit_time.unwrap_or(deadline).min(deadline).min(now + POLL_INTERVAL)
            };
            _ = timeout_at(wake_time, wakeup.notified()).await;
        }
    }
}

impl<L: Limit> Drop for Ticket<'_, L> {
    fn drop(&mut self) {
        let state = &mut *self.queue.0.lock();
        if state.remove_waiter(self.class, self.number).is_none() {
            state.limit.release_unit(self.class);
            state.grant_units();
        }
    }
}
