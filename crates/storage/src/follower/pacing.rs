//! Paces the layer files that the followers of one server write in advance.
//!
//! No read waits for those files, and unpaced writes took the disk from the reads that do wait. See
//! `journal/cost-of-followers.md`.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use pagestore_scheduler::TokenBucket;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

/// The followers of one owner are spread over many servers, each of which writes at this rate.
const BYTES_PER_S: f64 = (32 << 20) as f64;
const BURST_DURATION: Duration = Duration::from_millis(500);
/// A smaller layer is charged this much, which bounds the rate of requests to object storage.
const MIN_CHARGED_BYTES: u64 = 1 << 20;

pub(super) fn compute_charged_bytes(layer_bytes: u64) -> u64 {
    layer_bytes.max(MIN_CHARGED_BYTES)
}

/// The priority of a waiter, and its sequence number.
type WaiterKey = (Reverse<u64>, u64);

#[derive(Default)]
struct State {
    bucket: TokenBucket,
    waiters: BTreeMap<WaiterKey, Arc<Notify>>,
    waiter_number: u64,
}

impl State {
    /// Returns the remaining delay if the budget is used up.
    fn charge_layer(&mut self, layer_bytes: u64) -> Result<(), Duration> {
        self.bucket.compute_delay(BYTES_PER_S, BURST_DURATION).map_or(Ok(()), Err)?;
        self.bucket.charge_cost(compute_charged_bytes(layer_bytes));
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct WritePacer(Mutex<State>);

/// Leaves the queue and wakes the next waiter when it is dropped.
struct Waiter<'a>(&'a WritePacer, WaiterKey);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let waiters = &mut self.0.0.lock().waiters;
        waiters.remove(&self.1);
        waiters.first_key_value().inspect(|(_, signal)| signal.notify_one());
    }
}

impl WritePacer {
    /// Returns whether a layer of `layer_bytes` may be written now. It overtakes no waiter.
    pub fn try_acquire_budget(&self, layer_bytes: u64) -> bool {
        let mut state = self.0.lock();
        state.waiters.is_empty() && state.charge_layer(layer_bytes).is_ok()
    }

    /// Waits until a layer of `layer_bytes` may be written. The highest `priority` goes first.
    pub async fn acquire_budget(&self, layer_bytes: u64, priority: u64) {
        let signal = Arc::new(Notify::new());
        let waiter = {
            let mut state = self.0.lock();
            state.waiter_number += 1;
            let key = (Reverse(priority), state.waiter_number);
            state.waiters.insert(key, signal.clone());
            Waiter(self, key)
        };
        loop {
            let result = {
                let mut state = self.0.lock();
                let is_first = state.waiters.keys().next() == Some(&waiter.1);
                is_first.then(|| state.charge_layer(layer_bytes))
            };
            match result {
                Some(Ok(())) => return,
                Some(Err(delay)) => sleep(delay + Duration::from_millis(1)).await,
                None => signal.notified().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, timeout};

    use super::*;

    const ONE_SECOND_BYTES: u64 = BYTES_PER_S as u64;

    #[tokio::test(start_paused = true)]
    async fn waiters_are_served_at_the_rate_by_priority_and_a_cancelled_one_blocks_none() {
        let (pacer, start_time) = (&WritePacer::default(), Instant::now());
        assert!(pacer.try_acquire_budget(ONE_SECOND_BYTES));
        assert!(!pacer.try_acquire_budget(1));
        let cancelled = timeout(BURST_DURATION / 2, pacer.acquire_budget(ONE_SECOND_BYTES, 9));
        let waiters = join_all([1, 3, 2].map(|priority| async move {
            pacer.acquire_budget(ONE_SECOND_BYTES, priority).await;
            start_time.elapsed().as_millis() / 100
        }));
        let (cancelled, elapsed_deciseconds) = tokio::join!(cancelled, waiters);
        assert!(cancelled.is_err());
        assert_eq!(elapsed_deciseconds, [25, 5, 15]);
    }

    #[tokio::test(start_paused = true)]
    async fn small_layers_are_limited_by_their_number() {
        let pacer = WritePacer::default();
        assert_eq!((0..100).filter(|_| pacer.try_acquire_budget(1)).count(), 16);
    }
}
