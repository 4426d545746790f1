//! Finds out whether the store refuses large writes of this server alone.
//!
//! While it rejects a log's writes, or refuses them as if it were full, the other servers try writes of that size. So they
//! do while it fails this server's layers in any way, and also its own probes of that size.
//!
//! A store that refuses a fraction of all writes must not look like the fault of one server. So a server
//! counts as refused only while all its probes are, and as accepted only while none has been recently.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_protocol::control::WriteSizes;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use super::REPEATED_PROBE_COUNT;

/// A write that the store refuses for lack of space is sent again within this time.
const FULL_STORE_PERIOD: Duration = Duration::from_secs(5);
const SPACE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const LAYER_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SPACE_PROBE_AGE: Duration = Duration::from_secs(2);
/// Each refused size is first tried up to these, so that an outage or a low limit needs no large probe.
const PROBE_SIZE_STEPS: [u64; 3] = [1, 16 << 20, MAX_SPACE_PROBE_BYTES];
/// Layers are smaller.
const MAX_SPACE_PROBE_BYTES: u64 = 1 << 30;

pub(crate) struct WriteRefusals {
    bucket: Bucket,
    /// From the last reply of a controller.
    cluster_write_sizes: watch::Sender<WriteSizes>,
    /// Until when the last probe of free space counts, and its size, if it has succeeded.
    accepted_probe: Mutex<Option<(Instant, u64)>>,
    /// When the store last refused any probe.
    refusal_time: Mutex<Option<Instant>>,
    /// While the store refuses both layers and probes of their size: since when, when the last
    /// refused probe began, and that size.
    refused_layer_probe: Mutex<Option<(Instant, Instant, u64)>>,
    /// Since when other servers have stored probes as large as the refused writes of this one's log.
    log_refusal_start: Mutex<Option<Instant>>,
}

impl WriteRefusals {
    pub fn new(bucket: Bucket) -> Self {
        let (
            cluster_write_sizes,
            accepted_probe,
            refusal_time,
            refused_layer_probe,
            log_refusal_start,
        ) = Default::default();
        Self {
            bucket,
            cluster_write_sizes,
            accepted_probe,
            refusal_time,
            refused_layer_probe,
            log_refusal_start,
        }
    }

    pub fn set_cluster_write_sizes(&self, sizes: WriteSizes) {
        self.cluster_write_sizes.send_if_modified(|it| std::mem::replace(it, sizes) != sizes);
    }

    pub fn get_write_sizes(&self) -> WriteSizes {
        let probe = self
            .accepted_probe
            .lock()
            .filter(|(time, _)| Instant::now() < *time && !self.has_recent_refusal());
        let layer_bytes = self.refused_layer_probe.lock().map_or(0, |(.., bytes)| bytes);
        let refused_bytes = self.bucket.get_refused_log_write_bytes().max(layer_bytes);
        WriteSizes { refused_bytes, accepted_bytes: probe.map_or(0, |(_, bytes)| bytes) }
    }

    /// Returns for how long another server has stored a probe that this one is refused. The time
    /// since the last refused probe does not count, because the refusal may have ended.
    pub fn measure_layer_stall(&self) -> Duration {
        let accepted_bytes = self.cluster_write_sizes.borrow().accepted_bytes;
        let Some((start_time, probe_time, byte_count)) = &mut *self.refused_layer_probe.lock()
        else {
            return Duration::ZERO;
        };
        if accepted_bytes < *byte_count {
            *start_time = Instant::now();
        }
        probe_time.saturating_duration_since(*start_time)
    }

    /// The same for the large writes of the log, whose stall the success of its small ones would hide.
    pub fn measure_log_stall(&self) -> Duration {
        let start = &mut *self.log_refusal_start.lock();
        *start = self.is_log_refused_alone().then(|| start.unwrap_or_else(Instant::now));
        let Some(start_time) = *start else { return Duration::ZERO };
        let stores = self.bucket.split_into_stores();
        let stalls = stores.map(|(_, it)| it.get_store_state().measure_log_refusals(start_time));
        stalls.max().unwrap_or_default()
    }

    /// Returns whether the store reports a full disk, and other servers do not store what the log is refused.
    pub fn is_store_full(&self) -> bool {
        self.bucket.was_full_within(FULL_STORE_PERIOD) && !self.is_log_refused_alone()
    }

    fn is_log_refused_alone(&self) -> bool {
        let accepted_bytes = self.cluster_write_sizes.borrow().accepted_bytes;
        (1..=accepted_bytes).contains(&self.bucket.get_refused_log_write_bytes())
    }

    fn has_recent_refusal(&self) -> bool {
        self.bucket.was_full_within(FULL_STORE_PERIOD)
            || self.refusal_time.lock().is_some_and(|time| time.elapsed() < FULL_STORE_PERIOD)
    }

    /// Returns whether every store has accepted a write of `byte_count` bytes.
    async fn send_probe(&self, environment: &Environment, byte_count: u64) -> bool {
        let is_accepted = self.bucket.probe_free_space(environment, byte_count as usize).await;
        if !is_accepted {
            *self.refusal_time.lock() = Some(Instant::now());
        }
        is_accepted
    }

    /// Tries writes of the size that another server is refused. A refusal here pauses that, so a
    /// full store gets few of them. It never returns.
    pub async fn probe_free_space(&self, environment: &Environment) {
        let mut receiver = self.cluster_write_sizes.subscribe();
        loop {
            let sizes =
                receiver.wait_for(|it| (1..=MAX_SPACE_PROBE_BYTES).contains(&it.refused_bytes));
            let byte_count = sizes.await.expect("self holds the sender").refused_bytes;
            let start_time = Instant::now();
            let is_accepted =
                !self.has_recent_refusal() && self.send_probe(environment, byte_count).await;
            // It must count until the next one has ended, which takes as long.
            let end_time = Instant::now() + start_time.elapsed() + MAX_SPACE_PROBE_AGE;
            *self.accepted_probe.lock() = is_accepted.then_some((end_time, byte_count));
            sleep_until(Instant::now() + SPACE_PROBE_INTERVAL).await;
        }
    }

    /// Returns the lowest size up to `max_bytes` at which several probes are all refused.
    async fn find_refused_size(&self, environment: &Environment, max_bytes: u64) -> Option<u64> {
        let mut sizes = PROBE_SIZE_STEPS.map(|bytes| bytes.min(max_bytes)).to_vec();
        sizes.dedup();
        for bytes in sizes.into_iter().filter(|&bytes| bytes > 0) {
            // They are concurrent, because each may wait for its timeout.
            let repetitions =
                (1..REPEATED_PROBE_COUNT).map(|_| self.send_probe(environment, bytes));
            if !self.send_probe(environment, bytes).await
                && !join_all(repetitions).await.contains(&true)
            {
                return Some(bytes);
            }
        }
        None
    }

    /// While the store refuses the objects of a database, tests whether it also refuses one that belongs to
    /// none. Otherwise the next owner would be refused too. It never returns.
    pub async fn probe_layer_writes(&self, environment: &Environment) {
        loop {
            sleep_until(Instant::now() + LAYER_PROBE_INTERVAL).await;
            // A refused layer grows with each commit, and a larger probe would restart the stall.
            let max_bytes =
                self.refused_layer_probe.lock().map_or(MAX_SPACE_PROBE_BYTES, |(.., bytes)| bytes);
            let bytes = self.bucket.get_refused_database_write_bytes().min(max_bytes);
            let probe_time = Instant::now();
            let refused_bytes = self.find_refused_size(environment, bytes).await;
            let mut probe = self.refused_layer_probe.lock();
            let start_time = probe.map_or_else(Instant::now, |(time, ..)| time);
            *probe = refused_bytes.map(|bytes| (start_time, probe_time, bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_bucket::{Interception, MemoryStore, RequestFilter, RequestKind};
    use pagestore_platform::SimulatedNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_probe_after_a_refusal_of_all_servers_is_no_stall() {
        let store = MemoryStore::new();
        let monitor = WriteRefusals::new(store.connect());
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server");
        let filter = RequestFilter::new(RequestKind::Put, "/layers/");
        let refusal = store.intercept_requests(filter.clone(), Interception::RefuseAbove(0));
        monitor.bucket.put("databases/1/layers/1.delta", "layer").await.unwrap_err();
        let check_stall = async {
            sleep_until(Instant::now() + LAYER_PROBE_INTERVAL * 3 / 2).await;
            let sizes = monitor.get_write_sizes();
            assert!(sizes.refused_bytes > 0);
            assert_eq!(monitor.measure_layer_stall(), Duration::ZERO);
            drop(refusal);
            let _stall = store.intercept_requests(filter, Interception::Stall);
            monitor.set_cluster_write_sizes(WriteSizes { accepted_bytes: u64::MAX, ..sizes });
            sleep_until(Instant::now() + LAYER_PROBE_INTERVAL * 2).await;
            assert_eq!(monitor.measure_layer_stall(), Duration::ZERO);
        };
        tokio::select! {
            biased;
            () = check_stall => {}
            () = monitor.probe_layer_writes(&environment) => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refused_layer_that_grows_does_not_restart_the_stall() {
        let store = MemoryStore::new();
        let monitor = WriteRefusals::new(store.connect());
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server");
        let filter = RequestFilter::new(RequestKind::Put, "/layers/");
        let _refusal = store.intercept_requests(filter, Interception::RefuseAbove(0));
        let check_stall = async {
            let mut stall = Duration::ZERO;
            for byte_count in 1..=40 {
                let layer = vec![0; byte_count];
                monitor.bucket.put("databases/1/layers/1.delta", layer).await.unwrap_err();
                // Like a heartbeat, after which another server stores a probe of the reported size.
                stall = monitor.measure_layer_stall();
                let sizes = monitor.get_write_sizes();
                let accepted_bytes = sizes.refused_bytes;
                monitor.set_cluster_write_sizes(WriteSizes { accepted_bytes, ..sizes });
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
            assert!(stall >= 2 * LAYER_PROBE_INTERVAL, "stall is {stall:?}");
        };
        tokio::select! {
            biased;
            () = check_stall => {}
            () = monitor.probe_layer_writes(&environment) => {}
        }
    }
}
