//! Watches whether the server can read from every endpoint of every bucket.
//!
//! The commit log can work without some of them, or on log servers, while no database can be read,
//! flushed or attached.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use pagestore_bucket::Bucket;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::REPEATED_PROBE_COUNT;

/// No object has this key.
const PROBE_KEY: &str = "probes/reachability";
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Probes overlap, so a slow one does not delay the next, and its late response counts as a success.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// While a stall is this long, the controller is about to act on it. Each round then has several probes,
/// so that requests which the store delays at random do not suffice.
const DECISIVE_STALLS: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(4);

pub(super) struct StoreReachability {
    /// Each store, with the start of its first probe since the last successful one.
    stores: Vec<(Bucket, Mutex<Option<Instant>>)>,
}

impl StoreReachability {
    pub fn new(bucket: &Bucket) -> Self {
        let stores = bucket.split_into_stores().map(|(_, store)| (store, Mutex::default()));
        Self { stores: stores.collect() }
    }

    /// Returns the longest time for which the probes of one store have had no success.
    pub fn measure_stall(&self) -> Duration {
        let start_times = self.stores.iter().filter_map(|(_, start_time)| *start_time.lock());
        start_times.min().map_or(Duration::ZERO, |start_time| start_time.elapsed())
    }

    /// Never returns.
    pub async fn run_probes(&self) {
        let probes = self.stores.iter().map(|(store, stall_start)| probe_store(store, stall_start));
        join_all(probes).await;
    }
}

/// Never returns.
async fn probe_store(store: &Bucket, stall_start: &Mutex<Option<Instant>>) {
    let mut probes = FuturesUnordered::new();
    let mut next_start_time = Instant::now();
    loop {
        tokio::select! {
            biased;
            Some(result) = probes.next() => {
                if let Ok(Ok(_)) = result {
                    *stall_start.lock() = None;
                }
            }
            () = sleep_until(next_start_time) => {
                let start_time = Instant::now();
                next_start_time = start_time + PROBE_INTERVAL;
                let stall = start_time - *stall_start.lock().get_or_insert(start_time);
                let count = if DECISIVE_STALLS.contains(&stall) { REPEATED_PROBE_COUNT } else { 1 };
                probes.extend((0..count).map(|_| timeout(PROBE_TIMEOUT, store.get(PROBE_KEY))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_bucket::MemoryStore;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_responses_end_a_stall_but_an_outage_does_not() {
        let (store, latency) = (MemoryStore::new(), Duration::from_millis(1200));
        store.set_extra_latency("server", latency);
        let reachability = StoreReachability::new(&store.connect_as("server"));
        let check_stalls = async {
            for _ in 0..300 {
                sleep(Duration::from_millis(70)).await;
                let stall = reachability.measure_stall();
                assert!(stall <= latency, "stall {stall:?} exceeds latency {latency:?}");
            }
            store.set_outage(true);
            sleep(Duration::from_secs(10)).await;
            assert!(reachability.measure_stall() >= Duration::from_secs(8));
        };
        tokio::select! {
            () = reachability.run_probes() => unreachable!(),
            () = check_stalls => {}
        }
    }
}
