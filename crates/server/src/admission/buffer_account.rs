//! Charges the memory that one connection retains to the database that it serves.
//!
//! A connection reserves memory before it takes on a large request, and reports what it really
//! retains after each slice. Within its *allowance* it never touches the shared resource. That is
//! [`FREE_BYTES`], unless all connections together retain too much within theirs.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use pagestore_scheduler::{Consumer, Overloaded, Permit, Resource};

use super::resources::{AllowancePool, FrontEndResources};

/// What each connection may retain without being charged. One page of any size fits.
const FREE_BYTES: usize = 65 << 10;
/// The allowance while the pool is exhausted, and the unit in which its use is counted.
const MIN_FREE_BYTES: usize = 4 << 10;
/// Charges are multiples of this, so that most slices do not change them.
const CHARGE_STEP_BYTES: usize = 32 << 10;

pub(crate) struct BufferAccount {
    resource: Resource,
    permit: Permit,
    pool: Arc<AllowancePool>,
    free_bytes: usize,
    /// The part of `free_bytes` that is in use, and counted in `pool`.
    pooled_bytes: usize,
    /// [`Self::set_usage`] has raised the charge, possibly above the consumer's share.
    has_forced_charge: bool,
    /// The reservation of [`Self::poll_reserve`] that waits in the resource's queue.
    request: Option<BoxFuture<'static, Result<Permit, Overloaded>>>,
}

impl BufferAccount {
    pub fn new(resources: &FrontEndResources, consumer: Consumer) -> Self {
        let resource = resources.buffer_memory.clone();
        Self {
            pool: resources.allowances.clone(),
            free_bytes: FREE_BYTES,
            pooled_bytes: 0,
            permit: resource.force_acquire(consumer, 0),
            resource,
            has_forced_charge: false,
            request: None,
        }
    }

    /// Charges later usage to `consumer`, unless earlier usage is still charged to another.
    #[inline]
    pub fn set_consumer(&mut self, consumer: Consumer) {
        if self.permit.get_cost() == 0 && self.request.is_none() {
            self.permit.set_consumer(consumer);
        }
    }

    /// Returns the allowance for the next slice. A connection keeps what it already uses.
    #[inline]
    pub fn update_allowance(&mut self) -> usize {
        let is_exhausted = self.pool.used_bytes.load(Relaxed) >= self.pool.capacity_bytes;
        self.free_bytes = match is_exhausted {
            true => (self.pooled_bytes + MIN_FREE_BYTES).min(self.free_bytes),
            false => FREE_BYTES,
        };
        self.free_bytes
    }

    #[inline]
    fn set_pooled_bytes(&mut self, byte_count: usize) {
        let previous_bytes = std::mem::replace(&mut self.pooled_bytes, byte_count);
        if byte_count != previous_bytes {
            self.pool.used_bytes.fetch_add(byte_count.wrapping_sub(previous_bytes), Relaxed);
        }
    }

    #[inline]
    fn compute_charge(&self, byte_count: usize) -> u64 {
        // Forced charges can exceed a database's share, so their rounding must not use up the rest.
        let step_bytes = if self.is_memory_short() { MIN_FREE_BYTES } else { CHARGE_STEP_BYTES };
        byte_count.saturating_sub(self.free_bytes).next_multiple_of(step_bytes) as u64
    }

    /// Replaces all reservations by the `byte_count` bytes that the connection retains.
    #[inline]
    pub fn set_usage(&mut self, byte_count: usize) {
        let allowed_bytes = byte_count.min(self.free_bytes).saturating_sub(1);
        self.set_pooled_bytes(allowed_bytes - allowed_bytes % MIN_FREE_BYTES);
        let charge = self.compute_charge(byte_count);
        let previous_charge = self.permit.get_cost();
        self.has_forced_charge |= charge > previous_charge;
        self.permit.set_cost(charge);
        if charge > previous_charge || (charge < previous_charge && self.is_memory_short()) {
            self.update_shortage();
        }
    }

    fn update_shortage(&self) {
        let is_short = self.resource.get_usage() > self.resource.get_capacity() / 2;
        if is_short != self.is_memory_short() {
            self.pool.is_buffer_memory_short.store(is_short, Relaxed);
        }
    }

    /// Returns whether a connection must keep what it has not reserved within its allowance.
    #[inline]
    pub fn is_memory_short(&self) -> bool {
        self.pool.is_buffer_memory_short.load(Relaxed)
    }

    /// Reserves a total of `byte_count` bytes, if that is within the consumer's share.
    #[inline]
    pub fn try_reserve(&mut self, byte_count: usize) -> bool {
        let increase = self.compute_charge(byte_count).saturating_sub(self.permit.get_cost());
        if increase == 0 {
            return true;
        }
        // Requiring twice the amount keeps large reservations from using up the room for small ones.
        let permit = self.resource.try_acquire(self.permit.get_consumer(), 2 * increase);
        permit.map(|mut permit| self.permit.merge(permit.split_off(increase))).is_some()
    }

    /// Like [`Self::try_reserve`], but a forced charge covers `byte_count` only if the consumer is within
    /// its share. Otherwise a queue could grow into the charge for the other buffers in every slice.
    #[inline]
    pub fn try_reserve_for_queue(&mut self, byte_count: usize) -> bool {
        if self.has_forced_charge && byte_count > self.free_bytes {
            if self.resource.try_acquire(self.permit.get_consumer(), 1).is_none() {
                return false;
            }
            self.has_forced_charge = false;
        }
        if self.compute_charge(byte_count) > self.permit.get_cost() {
            self.update_shortage();
        }
        self.try_reserve(byte_count)
    }

    /// Like [`Self::try_reserve`], but waits for up to `queue_timeout`. After `Pending`, it must be
    /// polled until it is ready, or cancelled.
    pub fn poll_reserve(
        &mut self,
        context: &mut Context<'_>,
        byte_count: usize,
        queue_timeout: Duration,
    ) -> Poll<Result<(), Overloaded>> {
        if self.request.is_none() && self.try_reserve(byte_count) {
            return Poll::Ready(Ok(()));
        }
        let charge = self.compute_charge(byte_count);
        let request = self.request.get_or_insert_with(|| {
            let (resource, consumer) = (self.resource.clone(), self.permit.get_consumer());
            let increase = charge.saturating_sub(self.permit.get_cost());
            async move { resource.acquire_within(consumer, increase, queue_timeout).await }.boxed()
        });
        let result = ready!(request.poll_unpin(context));
        self.request = None;
        Poll::Ready(result.map(|permit| self.permit.merge(permit)))
    }

    /// Ends the wait of [`Self::poll_reserve`].
    #[inline]
    pub fn cancel_request(&mut self) {
        self.request = None;
    }

    /// Counts a request that is refused because [`Self::try_reserve`] failed.
    pub fn record_refusal(&self) -> Overloaded {
        self.resource.record_refusal()
    }

    /// Returns whether the connection is charged for memory and could not get more.
    pub fn is_at_fair_share(&self) -> bool {
        let consumer = self.permit.get_consumer();
        self.permit.get_cost() > 0
            && self.resource.try_acquire(consumer, self.permit.get_cost()).is_none()
    }
}

impl Drop for BufferAccount {
    fn drop(&mut self) {
        self.set_usage(0);
    }
}
