//! The reads that wait for an LSN. A commit wakes only those that it satisfies.
//!
//! Invariant: a waiter is registered before it compares its LSN with the durable one, and the durable
//! LSN is published before [`LsnWaiters::wake_through`], so no wake-up is lost.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    task::{Poll, Waker},
};

use pagestore_types::Lsn;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct LsnWaiters(Mutex<State>);

#[derive(Default)]
struct State {
    wakers: BTreeMap<(Lsn, u64), Waker>,
    last_id: u64,
}

struct Registration<'a>(&'a LsnWaiters, (Lsn, u64));

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().wakers.remove(&self.1);
    }
}

impl LsnWaiters {
    pub async fn wait_for_lsn(&self, lsn: Lsn, get_durable_lsn: impl Fn() -> Lsn) {
        let registration = {
            let mut state = self.0.lock();
            state.last_id += 1;
            Registration(self, (lsn, state.last_id))
        };
        poll_fn(|context| {
            self.0.lock().wakers.insert(registration.1, context.waker().clone());
            if get_durable_lsn() >= lsn { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().wakers.is_empty()
    }

    pub fn wake_through(&self, lsn: Lsn) {
        let wakers: Vec<_> =
            self.0.lock().wakers.extract_if(..=(lsn, u64::MAX), |_, _| true).collect();
        wakers.into_iter().for_each(|(_, waker)| waker.wake());
    }
}
