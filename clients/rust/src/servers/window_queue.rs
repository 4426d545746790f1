//! The requests that wait for a congestion window, in an order that is fair to their databases.
//!
//! This is self-clocked fair queueing: a request's tag is that of the last admitted request, plus the
//! bytes that its database waits for. An excess is refused from the highest tag down, so it costs the
//! databases that cause it.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

use super::congestion_window::Demand;

/// A caller with a fixed concurrency up to this is not an excess, unless the link is very slow.
const MIN_REFUSABLE_COUNT: usize = 32;
/// Beyond that count, the queue holds this fraction of what the server completes in half a second.
const RECENT_BYTES_DIVISOR: usize = 10;
/// Up to that count, the queue holds what the server completes in half a second. A larger request
/// counts as this much, because a scan waits for its own reads.
const MAX_COUNTED_BYTES: usize = 8 << 10;

/// The tag and the arrival number of a request.
pub(super) type WaiterKey = (u64, u64);

pub(super) struct Waiter {
    pub byte_count: usize,
    /// Gets the bytes in flight at the admission, or `None` at a refusal.
    pub decision: oneshot::Sender<Option<usize>>,
}

#[derive(Default)]
pub(super) struct WindowQueue {
    refusable: BTreeMap<WaiterKey, Waiter>,
    refusable_bytes: usize,
    others: BTreeMap<WaiterKey, Waiter>,
    admitted_tag: u64,
    arrival_count: u64,
}

impl WindowQueue {
    pub fn push_waiter(
        &mut self,
        demand: Demand,
        decision: oneshot::Sender<Option<usize>>,
    ) -> WaiterKey {
        let Demand { byte_count, backlog_bytes, is_refusable } = demand;
        self.arrival_count += 1;
        let key = (self.admitted_tag + (backlog_bytes + byte_count) as u64, self.arrival_count);
        self.refusable_bytes += if is_refusable { byte_count } else { 0 };
        let waiters = if is_refusable { &mut self.refusable } else { &mut self.others };
        waiters.insert(key, Waiter { byte_count, decision });
        key
    }

    pub fn is_empty(&self) -> bool {
        self.refusable.is_empty() && self.others.is_empty()
    }

    pub fn remove_waiter(&mut self, key: WaiterKey) -> Option<Waiter> {
        let waiter = self.refusable.remove(&key);
        waiter
            .inspect(|it| self.refusable_bytes -= it.byte_count)
            .or_else(|| self.others.remove(&key))
    }

    /// Removes the first request if `has_capacity` accepts its size.
    pub fn pop_first_if(&mut self, has_capacity: impl FnOnce(usize) -> bool) -> Option<Waiter> {
        let candidates =
            self.refusable.first_key_value().into_iter().chain(self.others.first_key_value());
        let (&key, _) = candidates
            .min_by_key(|(key, _)| **key)
            .filter(|(_, it)| has_capacity(it.byte_count))?;
        self.admitted_tag = self.admitted_tag.max(key.0);
        self.remove_waiter(key)
    }

    /// Removes the last refusable request if the queue is too long for a server that completes
    /// `recent_bytes` in half a second.
    pub fn pop_excess(&mut self, recent_bytes: usize) -> Option<Waiter> {
        let (count, byte_count) = (self.refusable.len(), self.refusable_bytes);
        let is_too_long = (count > MIN_REFUSABLE_COUNT
            && byte_count > recent_bytes / RECENT_BYTES_DIVISOR)
            || (count > 1 && byte_count.min(count * MAX_COUNTED_BYTES) > recent_bytes);
        let (&key, _) = self.refusable.last_key_value().filter(|_| is_too_long)?;
        self.remove_waiter(key)
    }
}
