//! Watches whether the server can read from every endpoint of every bucket.
//!
//! The commit log can work without some of them, or on log servers, while no database can be read,
//! flushed or attached.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::Bucket;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// No object has this key.
const PROBE_KEY: &str = "probes/reachability";
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A slower request is repeated, so that one slow request does not count as a fault.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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
        let probes = self.stores.iter().map(|(store, stall_start)| async move {
            loop {
                let start_time = Instant::now();
                stall_start.lock().get_or_insert(start_time);
                if let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, store.get(PROBE_KEY)).await {
                    *stall_start.lock() = None;
                }
                sleep_until(start_time + PROBE_INTERVAL).await;
            }
        });
        join_all(probes).await;
    }
}
