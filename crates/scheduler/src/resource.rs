//! A resource and its permits.
//!
//! Invariants:
//! - Every charged amount is owned by one [`Permit`], or by one granted [`QueuedRequest`] that has
//!   not been polled since. Dropping either returns it.
//! - Whenever the lock is released, no waiter that could be granted remains, except in a run queue.
//! - Wakers are called outside the lock.

use std::{
    fmt,
    future::poll_fn,
    pin::pin,
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use pagestore_types::{ApiError, DatabaseId, sync::Mutex};
use smallvec::SmallVec;
use tokio::time::{Instant, timeout};

use crate::{
    Consumer, READ_QUEUE_TIMEOUT, ResourceReport, WorkClass,
    fair_queue::{FairQueue, Ticket},
    memory_accounts::AccountShare,
    report::RecentUse,
    request_admission::{admit_request, is_request_admitted},
};

/// A queue is a burst, and not an overload, within these limits.
const MAX_BURST_WAITER_COUNT: usize = 1024;
const MAX_BURST_DURATION: Duration = Duration::from_secs(1);
/// The longest wait of an admitted request for one permit.
const MAX_ADMITTED_WAIT: Duration = Duration::from_secs(3);
/// An overload lasts until this long after its latest refusal.
const OVERLOAD_DURATION: Duration = Duration::from_millis(250);

/// The refusal of work because a resource is short. It converts to a `throttled` [`ApiError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server is overloaded: the request exceeds its database's share of {resource_name}")]
pub struct Overloaded {
    pub resource_name: &'static str,
}

impl From<Overloaded> for ApiError {
    fn from(error: Overloaded) -> Self {
        // A standing queue takes this long to drain, so an earlier retry would be refused again.
        let retry_after_ms = (READ_QUEUE_TIMEOUT / 2).as_millis() as u32;
        Self::throttled(error.to_string()).with_retry_after_ms(retry_after_ms)
    }
}

/// A capacity that consumers share by the rules in the [crate documentation](crate). Clones refer
/// to the same resource.
///
/// A request that waits for room delays the requests behind it, so one cost should stay below about
/// a third of the capacity. A cost above the capacity is granted when nothing else is held.
#[derive(Clone)]
pub struct Resource {
    name: &'static str,
    state: Arc<Mutex<State>>,
}

/// Refers to a resource without keeping it alive.
pub(crate) struct WeakResource(&'static str, Weak<Mutex<State>>);

impl WeakResource {
    pub fn upgrade(&self) -> Option<Resource> {
        Some(Resource { name: self.0, state: self.1.upgrade()? })
    }
}

struct State {
    queue: FairQueue,
    refusal_count: u64,
    last_refusal_time: Option<Instant>,
    /// See [`Resource::set_private_queue_active`].
    private_queue_count: isize,
    /// Since when there have been waiters.
    saturation_start: Option<Instant>,
    /// The length of the earlier periods with waiters.
    saturated_time: Duration,
    recent_use: RecentUse,
}

impl Resource {
    /// Creates a resource that no [`Scheduler`](crate::Scheduler) lists.
    pub fn new(name: &'static str, capacity: u64) -> Self {
        let state = State {
            queue: FairQueue::new(capacity),
            refusal_count: 0,
            last_refusal_time: None,
            private_queue_count: 0,
            saturation_start: None,
            saturated_time: Duration::ZERO,
            recent_use: RecentUse::default(),
        };
        Self { name, state: Arc::new(Mutex::new(state)) }
    }

    /// Lets no smaller request overtake a larger one of the same class, if their consumers hold nothing.
    #[must_use]
    pub fn with_fifo_order(self) -> Self {
        self.state.lock().queue.is_fifo = true;
        self
    }

    pub(crate) fn with_account_share(self, share: AccountShare) -> Self {
        self.state.lock().queue.memory = Some(share);
        self
    }

    pub(crate) fn downgrade(&self) -> WeakResource {
        WeakResource(self.name, Arc::downgrade(&self.state))
    }

    /// Returns a permit if [`Self::acquire`] would not wait.
    pub fn try_acquire(&self, consumer: Consumer, cost: u64) -> Option<Permit> {
        self.submit_request(consumer, cost).map_or_else(QueuedRequest::withdraw, Some)
    }

    /// Waits for a permit, for work that cannot be refused. Cancel-safe.
    ///
    /// A task that waits here while it holds a permit of the same resource can wait forever.
    pub async fn acquire(&self, consumer: Consumer, cost: u64) -> Permit {
        match self.submit_request(consumer, cost) {
            Ok(permit) => permit,
            Err(request) => request.wait_for_grant().await,
        }
    }

    /// Waits at most `queue_timeout` for a permit. Fails at once if an earlier request of `consumer`
    /// has already waited for half of that time. Cancel-safe.
    pub async fn acquire_within(
        &self,
        consumer: Consumer,
        cost: u64,
        queue_timeout: Duration,
    ) -> Result<Permit, Overloaded> {
        let request = match self.submit_request(consumer, cost) {
            Ok(permit) => return Ok(permit),
            Err(request) => request,
        };
        let permit = match self.get_queue_age(consumer) {
            // The box keeps the timer out of the future of an uncontended request.
            Some(age) if age < queue_timeout / 2 => {
                Box::pin(timeout(queue_timeout, request.wait_for_grant())).await.ok()
            }
            _ => request.withdraw(),
        };
        permit.ok_or_else(|| self.record_refusal())
    }

    /// Like [`Self::acquire_within`] with [`READ_QUEUE_TIMEOUT`] during an overload, but otherwise
    /// lets a burst wait. It is for permits that are held about as long as that timeout, such as
    /// requests to object storage, where one large read on an idle server would exceed it.
    pub async fn acquire_unless_overloaded(
        &self,
        consumer: Consumer,
        cost: u64,
    ) -> Result<Permit, Overloaded> {
        self.acquire_until(consumer, cost, Self::ends_burst).await
    }

    /// Like [`Self::acquire_unless_overloaded`], and [admits](crate::RequestAdmission) the caller's request.
    /// Once it is admitted, it waits longer, and in an overload too, unless the queue is too long.
    pub async fn acquire_for_request(
        &self,
        consumer: Consumer,
        cost: u64,
    ) -> Result<Permit, Overloaded> {
        // Another fetch of the request can admit it during this wait.
        let must_refuse = |resource: &Self, duration| match is_request_admitted() {
            true => resource.has_long_queue() || duration >= MAX_ADMITTED_WAIT,
            false => resource.ends_burst(duration),
        };
        self.acquire_until(consumer, cost, must_refuse).await.inspect(|_| admit_request())
    }

    /// `must_refuse` gets the duration of the wait.
    async fn acquire_until(
        &self,
        consumer: Consumer,
        cost: u64,
        must_refuse: impl Fn(&Self, Duration) -> bool,
    ) -> Result<Permit, Overloaded> {
        if must_refuse(self, Duration::ZERO) {
            return self.acquire_within(consumer, cost, READ_QUEUE_TIMEOUT).await;
        }
        let (mut request, start_time) = (pin!(self.acquire(consumer, cost)), Instant::now());
        loop {
            if let Ok(permit) = timeout(READ_QUEUE_TIMEOUT, &mut request).await {
                return Ok(permit);
            }
            if must_refuse(self, start_time.elapsed()) {
                return Err(self.record_refusal());
            }
        }
    }

    fn ends_burst(&self, wait_duration: Duration) -> bool {
        self.is_overloaded() || wait_duration >= MAX_BURST_DURATION
    }

    fn has_long_queue(&self) -> bool {
        self.state.lock().queue.get_waiter_count() > MAX_BURST_WAITER_COUNT
    }

    /// Returns whether [`Self::acquire_unless_overloaded`] lets no burst of new requests wait.
    pub fn is_overloaded(&self) -> bool {
        let state = self.state.lock();
        state.queue.get_waiter_count() > MAX_BURST_WAITER_COUNT
            || state.last_refusal_time.is_some_and(|time| time.elapsed() < OVERLOAD_DURATION)
    }

    /// Charges `cost` even beyond the capacity, for what is in use already or must not wait.
    pub fn force_acquire(&self, consumer: Consumer, cost: u64) -> Permit {
        let mut permit = self.create_permit(consumer, 0);
        permit.set_cost(cost);
        permit
    }

    /// Counts a request that the caller refuses because [`Self::try_acquire`] failed.
    pub fn record_refusal(&self) -> Overloaded {
        self.record_refusals(1);
        Overloaded { resource_name: self.name }
    }

    pub fn record_refusals(&self, refusal_count: u64) {
        let mut state = self.state.lock();
        state.refusal_count += refusal_count;
        state.last_refusal_time = Some(Instant::now());
    }

    /// Counts work without a permit towards the heaviest databases of the next reports.
    pub fn record_uses(&self, uses: impl IntoIterator<Item = (DatabaseId, u64)>) {
        let recent_use = &mut self.state.lock().recent_use;
        uses.into_iter().for_each(|(database_id, cost)| recent_use.add_cost(database_id, cost));
    }

    /// Reports that work has started or stopped to wait in a queue of the caller, which counts as
    /// saturation. The calls for one queue must alternate, starting with `true`.
    pub fn set_private_queue_active(&self, is_active: bool) {
        self.state.lock().private_queue_count += if is_active { 1 } else { -1 };
        self.update_without_grants(|_| ());
    }

    pub fn get_name(&self) -> &'static str {
        self.name
    }

    pub fn get_capacity(&self) -> u64 {
        self.state.lock().queue.capacity
    }

    /// Returns the capacity, or less if the resource is memory that other resources have borrowed.
    pub fn get_available_capacity(&self) -> u64 {
        self.state.lock().queue.get_available_capacity()
    }

    /// Existing permits stay valid, also above a lower `capacity`.
    pub fn set_capacity(&self, capacity: u64) {
        self.update_queue(|queue| queue.capacity = capacity);
    }

    /// Returns the sum of the costs of all permits.
    pub fn get_usage(&self) -> u64 {
        self.state.lock().queue.get_usage()
    }

    pub fn get_consumer_usage(&self, consumer: Consumer) -> u64 {
        self.state.lock().queue.get_consumer_usage(consumer)
    }

    /// Returns how many consumers hold or wait for something.
    pub fn count_consumers(&self) -> usize {
        self.state.lock().queue.count_consumers()
    }

    /// Returns for how long the oldest request of `consumer` has waited, if any waits.
    pub fn get_queue_age(&self, consumer: Consumer) -> Option<Duration> {
        self.state.lock().queue.get_oldest_arrival_time(consumer).map(|time| time.elapsed())
    }

    /// Returns the sum of the costs that are waited for. It visits every consumer.
    pub fn sum_requested_costs(&self) -> u64 {
        self.state.lock().queue.sum_requested_costs()
    }

    /// Returns what the consumers hold and wait for, without those above `max_cost`. It visits every consumer.
    pub fn sum_demands_up_to(&self, max_cost: u64) -> u64 {
        let demands = self.state.lock().queue.list_demands();
        demands.into_iter().map(|(_, cost)| cost).filter(|&cost| cost <= max_cost).sum()
    }

    pub fn has_waiters(&self) -> bool {
        self.state.lock().queue.get_waiter_count() > 0
    }

    pub fn create_report(&self) -> ResourceReport {
        let mut state = self.state.lock();
        let current_period = state.saturation_start.map_or(Duration::ZERO, |time| time.elapsed());
        let mut report = ResourceReport {
            name: self.name,
            capacity: state.queue.capacity,
            usage_by_class: WorkClass::ALL.map(|class| (class, state.queue.get_class_usage(class))),
            waiter_count: state.queue.get_waiter_count(),
            refusal_count: state.refusal_count,
            saturated_time: state.saturated_time + current_period,
            heaviest_databases: Vec::new(),
        };
        let mut demands = state.queue.list_demands();
        demands.extend(state.recent_use.list_costs());
        drop(state);
        report.add_demands(demands);
        report
    }

    /// Returns the current weight of `class`, which has a meaning only relative to another.
    pub fn get_share(&self, class: WorkClass) -> u64 {
        self.state.lock().queue.get_share(class)
    }

    pub(crate) fn set_share(&self, class: WorkClass, share: u64) {
        self.state.lock().queue.set_share(class, share);
    }

    fn submit_request(&self, consumer: Consumer, cost: u64) -> Result<Permit, QueuedRequest<'_>> {
        let ticket = self.update_queue(|queue| {
            (!queue.try_charge(consumer, cost)).then(|| queue.add_waiter(consumer, cost))
        });
        match ticket {
            None => Ok(self.create_permit(consumer, cost)),
            Some(ticket) => Err(QueuedRequest { resource: self, consumer, cost, ticket }),
        }
    }

    fn create_permit(&self, consumer: Consumer, cost: u64) -> Permit {
        Permit { resource: self.clone(), consumer, cost }
    }

    /// Applies `update`, and then grants every waiter that fits.
    fn update_queue<T>(&self, update: impl FnOnce(&mut FairQueue) -> T) -> T {
        let mut wakers = SmallVec::<[_; 4]>::new();
        let (result, repaid_accounts) = self.update_without_grants(|queue| {
            let result = update(queue);
            wakers.extend(std::iter::from_fn(|| Some(queue.grant_next_waiter()?.1.waker)));
            (result, queue.memory.as_mut().and_then(AccountShare::take_repayment))
        });
        wakers.into_iter().for_each(|waker| waker.wake());
        repaid_accounts.inspect(|accounts| accounts.grant_waiters());
        result
    }

    pub(crate) fn grant_waiters(&self) {
        self.update_queue(|_| ());
    }

    pub(crate) fn update_without_grants<T>(&self, update: impl FnOnce(&mut FairQueue) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state.queue);
        if state.queue.get_waiter_count() > 0 || state.private_queue_count > 0 {
            state.saturation_start.get_or_insert_with(Instant::now);
        } else if let Some(start_time) = state.saturation_start.take() {
            state.saturated_time += start_time.elapsed();
        }
        result
    }
}

impl fmt::Debug for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Resource").field(&self.name).finish()
    }
}

/// A request that has entered the queue, and may have been granted since.
struct QueuedRequest<'a> {
    resource: &'a Resource,
    consumer: Consumer,
    cost: u64,
    ticket: Ticket,
}

impl QueuedRequest<'_> {
    async fn wait_for_grant(self) -> Permit {
        poll_fn(|context| {
            let mut state = self.resource.state.lock();
            let Some(waker) = state.queue.get_waker(self.consumer, self.ticket) else {
                return Poll::Ready(());
            };
            waker.clone_from(context.waker());
            Poll::Pending
        })
        .await;
        self.into_permit()
    }

    /// Leaves the queue. Returns the permit if the request has been granted.
    fn withdraw(self) -> Option<Permit> {
        let is_granted =
            self.resource.state.lock().queue.get_waker(self.consumer, self.ticket).is_none();
        is_granted.then(|| self.into_permit())
    }

    fn into_permit(self) -> Permit {
        let request = std::mem::ManuallyDrop::new(self);
        request.resource.create_permit(request.consumer, request.cost)
    }
}

impl Drop for QueuedRequest<'_> {
    fn drop(&mut self) {
        self.resource.update_queue(|queue| {
            if !queue.cancel_waiter(self.consumer, self.ticket) {
                queue.release(self.consumer, self.cost);
            }
        });
    }
}

/// An amount of a resource, which is charged to a consumer until the permit is dropped.
#[derive(Debug)]
#[must_use = "the amount is returned when the permit is dropped"]
pub struct Permit {
    resource: Resource,
    consumer: Consumer,
    cost: u64,
}

impl Permit {
    pub fn get_cost(&self) -> u64 {
        self.cost
    }

    pub fn get_consumer(&self) -> Consumer {
        self.consumer
    }

    /// Returns the cost as a fraction of the most that one consumer may hold at present.
    pub fn compute_share_fraction(&self) -> f64 {
        self.resource.state.lock().queue.compute_share_fraction(self.cost)
    }

    /// Charges the cost to `consumer` from now on.
    #[inline]
    pub fn set_consumer(&mut self, consumer: Consumer) {
        if self.cost > 0 {
            *self = self.resource.force_acquire(consumer, self.cost);
        }
        self.consumer = consumer;
    }

    /// Corrects the cost. An increase is charged at once, even beyond the capacity.
    #[inline]
    pub fn set_cost(&mut self, cost: u64) {
        let (consumer, old_cost) = (self.consumer, std::mem::replace(&mut self.cost, cost));
        if cost > old_cost {
            self.resource.update_queue(|queue| queue.charge(consumer, cost - old_cost));
        } else if cost < old_cost {
            self.resource.update_queue(|queue| queue.release(consumer, old_cost - cost));
        }
    }

    /// Adds the cost of `other` to this permit.
    ///
    /// # Panics
    ///
    /// If `other` has another resource or consumer.
    pub fn merge(&mut self, mut other: Self) {
        assert!(
            Arc::ptr_eq(&self.resource.state, &other.resource.state)
                && self.consumer == other.consumer,
            "cannot merge {other:?} into {self:?}"
        );
        self.cost += std::mem::take(&mut other.cost);
    }

    /// Moves up to `cost` into a new permit.
    pub fn split_off(&mut self, cost: u64) -> Self {
        let cost = cost.min(self.cost);
        self.cost -= cost;
        self.resource.create_permit(self.consumer, cost)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.set_cost(0);
    }
}
