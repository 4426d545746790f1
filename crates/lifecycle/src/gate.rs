//! A count of running operations that can be closed to new ones.
//!
//! Invariants:
//! - `enter` checks `is_closed` and registers the holder in one critical section, so no `enter`
//!   succeeds after `close` has returned.
//! - A waiter checks `holders` and registers its waker in one critical section, so the release of
//!   the last guard wakes it.
//! - Every entry of `holders` has a positive count. A closed, empty gate stays empty.

use std::{
    fmt,
    future::poll_fn,
    mem,
    task::{Poll, Waker},
};

use smallvec::SmallVec;

use super::sync::{Arc, Mutex};

/// Counts running operations by name. Clones share one count.
#[derive(Clone, Default)]
pub struct Gate {
    state: Arc<Mutex<GateState>>,
}

#[derive(Default)]
struct GateState {
    is_closed: bool,
    /// Guard counts by holder name. A database has a handful of names, so search is linear. The
    /// first one is inline, which saves a disk read a dependent load.
    holders: SmallVec<[(&'static str, usize); 1]>,
    waiters: Vec<Waker>,
}

/// The refusal of an operation because its database is shutting down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the gate is closed: shutdown has begun")]
pub struct GateClosed;

impl Gate {
    pub fn new() -> Self {
        Self::default()
    }

    /// Registers an operation named `holder` until the returned guard is dropped.
    pub fn enter(&self, holder: &'static str) -> Result<GateGuard, GateClosed> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(GateClosed);
        }
        match state.find_holder(holder) {
            Some(index) => state.holders[index].1 += 1,
            None => state.holders.push((holder, 1)),
        }
        Ok(GateGuard { gate: self.clone(), holder })
    }

    /// Makes every later [`Self::enter`] fail. Existing guards stay valid.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Waits until no guard exists. After [`Self::close`], that condition is permanent.
    pub async fn wait_until_empty(&self) {
        poll_fn(|context| {
            let mut state = self.state.lock();
            if state.holders.is_empty() {
                return Poll::Ready(());
            }
            if !state.waiters.iter().any(|waiter| waiter.will_wake(context.waker())) {
                state.waiters.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await;
    }

    /// Returns the number of live guards for each holder name, sorted by name.
    pub fn list_holders(&self) -> Vec<(&'static str, usize)> {
        let mut holders = self.state.lock().holders.to_vec();
        holders.sort_unstable();
        holders
    }

    fn release_holder(&self, holder: &'static str) {
        let mut state = self.state.lock();
        let index = state.find_holder(holder).expect("a live guard has an entry in holders");
        state.holders[index].1 -= 1;
        if state.holders[index].1 == 0 {
            state.holders.swap_remove(index);
        }
        if state.holders.is_empty() {
            let waiters = mem::take(&mut state.waiters);
            drop(state);
            waiters.into_iter().for_each(Waker::wake);
        }
    }
}

impl GateState {
    fn find_holder(&self, holder: &str) -> Option<usize> {
        self.holders.iter().position(|(name, _)| *name == holder)
    }
}

impl fmt::Debug for Gate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Gate")
            .field("is_closed", &self.is_closed())
            .field("holders", &self.list_holders())
            .finish()
    }
}

/// Keeps [`Gate::wait_until_empty`] pending for as long as it exists.
#[derive(Debug)]
#[must_use = "the operation leaves the gate when the guard is dropped"]
pub struct GateGuard {
    gate: Gate,
    holder: &'static str,
}

impl GateGuard {
    /// Returns whether shutdown has begun, so that the operation must start no further step.
    pub fn is_gate_closed(&self) -> bool {
        self.gate.is_closed()
    }
}

impl Drop for GateGuard {
    fn drop(&mut self) {
        self.gate.release_holder(self.holder);
    }
}
