//! Measures the server's access to object storage and its commit log, also while no client uses them, and
//! summarizes it in the [`HealthReport`] of each heartbeat. The controller decides what it means.
//!
//! - The log's ownership is confirmed at an interval, so an idle server learns that it is fenced.
//! - While no controller accepts heartbeats, they are written to the store. The controller can then
//!   tell a partition from a failure. The same write is the probe that a controller can request.

mod latency;
mod load;
mod log_progress;
mod reachability;
mod refusals;

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagestore_bucket::{Bucket, RequestPriority};
use pagestore_commit_log::CommitLog;
use pagestore_node::ProcessMarker;
use pagestore_platform::Environment;
use pagestore_protocol::control::{HealthReport, StoredHeartbeat};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout},
};

pub(crate) use self::load::{LoadReport, LoadSampler};
use self::{
    latency::StoreLatency,
    log_progress::{LogHealth, LogProgress},
    reachability::StoreReachability,
    refusals::WriteRefusals,
};
use super::{OwnershipLease, lease::MAX_CHECK_INTERVAL};

const STORED_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// A slower request is repeated, so that one slow request does not count as a stall.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(750);
/// How many probes of the store are sent at once after a slow one.
const REPEATED_PROBE_COUNT: usize = 4;

pub(super) struct HealthMonitor {
    pub latency: StoreLatency,
    pub reachability: StoreReachability,
    pub refusals: WriteRefusals,
    log: CommitLog,
    bucket: Bucket,
    progress: Mutex<LogProgress>,
    sequence: AtomicU64,
    /// From this time on, heartbeats are written to the store.
    write_start_time: watch::Sender<Instant>,
    /// Starts the write probes once, also before `write_start_time`.
    probe_request: Notify,
}

impl HealthMonitor {
    pub fn new(log: CommitLog, bucket: Bucket, write_start_time: Instant) -> Self {
        let bucket = bucket.with_priority(RequestPriority::Critical);
        let has_several_stores = bucket.split_into_stores().count() > 1;
        Self {
            latency: StoreLatency::new(bucket.clone()),
            reachability: StoreReachability::new(&bucket),
            refusals: WriteRefusals::new(bucket.clone()),
            log,
            bucket,
            progress: Mutex::new(LogProgress::new(has_several_stores)),
            sequence: AtomicU64::new(0),
            write_start_time: watch::Sender::new(write_start_time),
            probe_request: Notify::new(),
        }
    }

    pub fn create_report(&self, environment: &Environment) -> HealthReport {
        let convert_to_ms = |duration: Duration| duration.as_millis() as u64;
        let LogHealth { stall, write_age } = self.measure_log_health();
        let refusals = &self.refusals;
        let stall = stall.max(refusals.measure_layer_stall()).max(refusals.measure_log_stall());
        HealthReport {
            storage_stall_ms: convert_to_ms(stall),
            store_read_stall_ms: convert_to_ms(self.reachability.measure_stall()),
            log_write_age_ms: convert_to_ms(write_age),
            write_sizes: self.refusals.get_write_sizes(),
            stored_heartbeat_sequence: self.sequence.load(Relaxed),
            store_probe_latency_ms: self.latency.get_probe_latency().map(convert_to_ms),
            has_handshake_backlog: environment.network.has_handshake_backlog(),
        }
    }

    /// Sends all requests to object storage. It never returns.
    pub async fn run_probes(
        &self,
        environment: &Environment,
        marker: &ProcessMarker,
        lease: &OwnershipLease,
        reports: watch::Receiver<LoadReport>,
    ) {
        tokio::join!(
            biased;
            self.run_ownership_checks(lease),
            self.latency.run_probes(),
            self.reachability.run_probes(),
            self.store_heartbeats(reports),
            self.probe_all_stores(marker),
            self.refusals.probe_free_space(environment),
            self.refusals.probe_layer_writes(environment),
            // A server that has restarted itself has sent no start-up probe.
            self.bucket.probe_crc_support(environment)
        );
    }

    pub fn set_write_start_time(&self, time: Instant) {
        self.write_start_time.send_replace(time);
    }

    fn measure_log_health(&self) -> LogHealth {
        if self.refusals.is_store_full() {
            return self.measure_health_on_full_store();
        }
        let mut progress = self.progress.lock();
        progress.all_stores_stall_start = None;
        progress.measure_health(self.log.get_statistics())
    }

    /// Only the small write probes count, because the controller compares them with the same probes
    /// of other servers. They fail on one server alone if its own gateway or quota is full.
    fn measure_health_on_full_store(&self) -> LogHealth {
        self.probe_request.notify_waiters();
        let mut progress = self.progress.lock();
        progress.restart_stalls();
        progress.measure_health(self.log.get_statistics())
    }

    /// Confirms the log's owner at an interval, which renews `lease`. It never returns.
    async fn run_ownership_checks(&self, lease: &OwnershipLease) {
        let mut start_time = self.log.get_creation_time();
        loop {
            sleep_until(start_time + lease.get_check_interval()).await;
            start_time = Instant::now();
            self.progress.lock().read_stall_start.get_or_insert(start_time);
            if lease.renew_from_log().await && start_time.elapsed() <= MAX_CHECK_INTERVAL {
                self.progress.lock().read_stall_start = None;
            }
        }
    }

    /// Another server can take over only if it can write to every store, whereas its heartbeats go
    /// to one. The probe stores the process marker again.
    async fn probe_all_stores(&self, marker: &ProcessMarker) {
        while self.progress.lock().all_stores_write_time.is_some() {
            self.wait_for_write_start().await;
            let start_time = Instant::now();
            self.progress.lock().all_stores_stall_start.get_or_insert(start_time);
            if let Ok(Ok(())) = timeout(REQUEST_TIMEOUT, marker.store_marker()).await {
                let mut progress = self.progress.lock();
                progress.all_stores_write_time = Some(Instant::now());
                progress.all_stores_stall_start = None;
            }
            sleep_until(start_time + STORED_HEARTBEAT_INTERVAL).await;
        }
    }

    /// Never returns.
    async fn store_heartbeats(&self, reports: watch::Receiver<LoadReport>) {
        let log_id = self.log.get_id();
        let key = StoredHeartbeat::get_key(log_id);
        loop {
            // A failed write is repeated until one succeeds, which ends the stall.
            if self.progress.lock().probe_stall_start.is_none() {
                self.wait_for_write_start().await;
            }
            let start_time = Instant::now();
            self.progress.lock().probe_stall_start.get_or_insert(start_time);
            let sequence = self.sequence.fetch_add(1, Relaxed) + 1;
            let heartbeat = StoredHeartbeat { log_id, sequence, load: reports.borrow().load };
            let write = self.bucket.put(&key, heartbeat.encode());
            if let Ok(Ok(())) = timeout(REQUEST_TIMEOUT, write).await {
                self.progress.lock().record_write();
            }
            sleep_until(start_time + STORED_HEARTBEAT_INTERVAL).await;
        }
    }

    async fn wait_for_write_start(&self) {
        let mut receiver = self.write_start_time.subscribe();
        let mut probe_request = pin!(self.probe_request.notified());
        loop {
            let start_time = *receiver.borrow_and_update();
            tokio::select! {
                biased;
                _ = receiver.changed() => {}
                () = sleep_until(start_time) => return,
                () = &mut probe_request => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagestore_bucket::{Interception, MemoryFaults, MemoryStore, RequestFilter, RequestKind};
    use pagestore_commit_log::{LogConfig, LogEntry, LogPayload};
    use pagestore_platform::SimulatedNetwork;
    use pagestore_types::{
        ClusterId, DatabaseId, Generation, Lsn, WriterEpoch, WriterEpochStart, WriterToken,
    };

    use super::*;

    async fn create_monitor(
        stores: &[MemoryStore],
        write_start_time: Instant,
    ) -> (HealthMonitor, Arc<ProcessMarker>) {
        let bucket = MemoryStore::connect_to_all(stores);
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server");
        let (id, config) = ("server".parse().unwrap(), LogConfig::default());
        let log = CommitLog::create(bucket.clone(), environment.clone(), id, config).await.unwrap();
        let process_id = log.get_id().into();
        let marker = ProcessMarker::create(bucket.clone(), &environment, ClusterId(1), process_id)
            .await
            .unwrap();
        (HealthMonitor::new(log, bucket, write_start_time), marker)
    }

    #[tokio::test(start_paused = true)]
    async fn full_store_is_a_stall_only_if_the_probes_fail() {
        for (store_count, failing_index) in
            [(1, None), (1, Some(0)), (2, None), (2, Some(0)), (2, Some(1))]
        {
            let stores: Vec<_> = (0..store_count).map(|_| MemoryStore::new()).collect();
            let write_start_time = Instant::now() + Duration::from_secs(3600);
            let (monitor, marker) = create_monitor(&stores, write_start_time).await;
            let filter = RequestFilter::new(RequestKind::Put, "");
            let _failure = failing_index
                .map(|index: usize| stores[index].intercept_requests(filter, Interception::Fail));
            let (_sender, reports) = watch::channel(LoadReport::default());
            let heartbeats = async {
                loop {
                    monitor.measure_health_on_full_store();
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
            };
            let probes = async {
                tokio::join!(
                    monitor.store_heartbeats(reports),
                    monitor.probe_all_stores(&marker),
                    heartbeats
                )
            };
            timeout(Duration::from_secs(10), probes).await.unwrap_err();
            let stall_s = monitor.measure_health_on_full_store().stall.as_secs();
            let expected = if failing_index.is_some() { 9..=10 } else { 0..=0 };
            assert!(expected.contains(&stall_s), "{store_count}, {failing_index:?}: {stall_s} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_copy_is_a_stall_that_later_segments_do_not_end() {
        let latency = Duration::from_secs(2);
        for (is_copy_refused, expected_stall_s) in [(false, 1..=2), (true, 9..=10)] {
            let stores = [MemoryStore::new()];
            let (monitor, _) = create_monitor(&stores, Instant::now()).await;
            stores[0].set_faults(MemoryFaults::with_latency(latency));
            let filter = RequestFilter::new(RequestKind::Put, ".copy");
            let _refusal =
                is_copy_refused.then(|| stores[0].intercept_requests(filter, Interception::Fail));
            let mut max_stall = Duration::ZERO;
            for epoch in (1..=20).map(WriterEpoch) {
                let start = WriterEpochStart { epoch, start_lsn: Lsn(0), token: WriterToken(1) };
                drop(monitor.log.append(LogEntry {
                    database_id: DatabaseId(1),
                    generation: Generation(1),
                    payload: LogPayload::WriterEpoch(start),
                }));
                max_stall = max_stall.max(monitor.measure_log_health().stall);
                tokio::time::sleep(latency / 4).await;
            }
            assert!(expected_stall_s.contains(&max_stall.as_secs()), "max_stall is {max_stall:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn write_age_covers_every_store() {
        for failing_index in [None, Some(0), Some(1)] {
            let stores = [MemoryStore::new(), MemoryStore::new()];
            let (monitor, marker) = create_monitor(&stores, Instant::now()).await;
            let filter = RequestFilter::new(RequestKind::Put, "");
            let _failure = failing_index
                .map(|index: usize| stores[index].intercept_requests(filter, Interception::Fail));
            let (_sender, reports) = watch::channel(LoadReport::default());
            let probes = async {
                tokio::join!(monitor.store_heartbeats(reports), monitor.probe_all_stores(&marker))
            };
            timeout(Duration::from_secs(10), probes).await.unwrap_err();
            let is_recent = monitor.measure_log_health().write_age < Duration::from_secs(1);
            assert_eq!(is_recent, failing_index.is_none(), "{failing_index:?}");
        }
    }
}
