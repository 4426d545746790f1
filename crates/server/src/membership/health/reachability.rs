//! Watches whether the server can read from every endpoint of every bucket.
//!
//! The commit log can work without some of them, or on log servers, while no database can be read,
//! flushed or attached. An attach also needs a listing. That costs as much as a write, so it is probed
//! only after one has failed, and while another server has a stall to compare with.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use pagestore_bucket::Bucket;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::REPEATED_PROBE_COUNT;

/// No object has this key or prefix. A gateway's rule for the keys of databases applies to it.
const PROBE_KEY: &str = "databases/probes/reachability";
/// The probes also show a restarted object server the latest write sequence, for which it waits twice this long.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Probes overlap, so a slow one does not delay the next, and its late response counts as a success.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// While a stall is this long, the controller is about to act on it. Each round then has several probes,
/// so that requests which the store delays at random do not suffice.
const DECISIVE_STALLS: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(4);

/// The start of the first probe since the last successful one.
type StallStart = Mutex<Option<Instant>>;

pub(crate) struct StoreReachability {
    /// Each store, with the stalls of its GETs and of its listings.
    stores: Vec<(Bucket, [StallStart; 2])>,
}

impl StoreReachability {
    pub fn new(bucket: &Bucket) -> Self {
        let stores = bucket.split_into_stores().map(|(_, store)| (store, Default::default()));
        Self { stores: stores.collect() }
    }

    /// Returns the longest time for which one kind of probes of one store has had no success.
    pub fn measure_stall(&self) -> Duration {
        let start_times = self.stores.iter().flat_map(|(_, start_times)| start_times);
        let start_time = start_times.filter_map(|start_time| *start_time.lock()).min();
        start_time.map_or(Duration::ZERO, |start_time| start_time.elapsed())
    }

    pub fn request_listing_probes(&self) {
        self.stores.iter().for_each(|(store, _)| store.get_store_state().request_listing_probe());
    }

    /// Never returns.
    pub async fn run_probes(&self) {
        let probes = self.stores.iter().map(|(store, [get_stall, listing_stall])| async move {
            let needs_listing = || store.get_store_state().take_listing_probe_request();
            tokio::join!(
                biased;
                probe_store(get_stall, || true, || store.get(PROBE_KEY)),
                probe_store(listing_stall, needs_listing, || store.list(PROBE_KEY)),
            )
        });
        join_all(probes).await;
    }
}

/// Sends probes while they are stalled or `is_requested`. It never returns.
async fn probe_store<T, E, F: Future<Output = Result<T, E>>>(
    stall_start: &StallStart,
    is_requested: impl Fn() -> bool,
    send_probe: impl Fn() -> F,
) {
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
                if !is_requested() && stall_start.lock().is_none() {
                    continue;
                }
                let stall = start_time - *stall_start.lock().get_or_insert(start_time);
                let count = if DECISIVE_STALLS.contains(&stall) { REPEATED_PROBE_COUNT } else { 1 };
                probes.extend((0..count).map(|_| timeout(PROBE_TIMEOUT, send_probe())));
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
