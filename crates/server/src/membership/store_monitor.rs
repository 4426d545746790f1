//! Watches the server's access to its commit log, also while no client uses it.
//!
//! - The log's ownership is confirmed at an interval, so an idle server learns that it is fenced.
//! - While no controller accepts heartbeats, they are written to the store. The controller can then
//!   tell a partition from a failure. The same write is the probe that a controller can request.
//! - All servers read the same key at an interval, so the controller can compare their latencies.
//! - While the store refuses a log's writes as if it were full, the other servers try writes of that size.
//!   So they do while it refuses this server's layers, and also its own probe of that size.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use pagestore_bucket::Bucket;
use pagestore_commit_log::{CommitLog, LogStatistics};
use pagestore_node::ProcessMarker;
use pagestore_platform::Environment;
use pagestore_protocol::control::{StoredHeartbeat, WriteSizes};
use pagestore_store_identity::StoreIdentity;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout},
};

use super::{LoadReport, REPEATED_PROBE_COUNT};

const OWNERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const STORED_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
const LATENCY_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// No object has this key. It is the same on all servers, so a slow endpoint affects them equally.
const LATENCY_PROBE_KEY: &str = "logs/heartbeats/probe";
/// The controller takes no lower latency for slowness.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(100);
/// A slower request is repeated, so that one slow request does not count as a stall.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(750);
/// No small commit waits for a checkpoint, whose objects are large. Its writes count as stalled only
/// after this time.
const WRITE_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// A write that the store refuses for lack of space is sent again within this time.
const FULL_STORE_PERIOD: Duration = Duration::from_secs(5);
const SPACE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const LAYER_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SPACE_PROBE_AGE: Duration = Duration::from_secs(2);
/// Segments and packs are smaller.
const MAX_SPACE_PROBE_BYTES: u64 = 16 << 20;
const TRANSFER_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct StoreMonitor {
    log: CommitLog,
    bucket: Bucket,
    progress: Mutex<LogProgress>,
    sequence: AtomicU64,
    probe_latency: Mutex<Option<Duration>>,
    /// A time, the transferred bytes until then, and the rate in the interval before.
    transfer_sample: Mutex<(Instant, u64, u64)>,
    /// From this time on, heartbeats are written to the store.
    write_start_time: watch::Sender<Instant>,
    /// Starts the write probes once, also before `write_start_time`.
    probe_request: Notify,
    /// From the last reply of a controller.
    cluster_write_sizes: watch::Sender<WriteSizes>,
    /// The end and the size of the last probe of free space, if that has succeeded.
    accepted_probe: Mutex<Option<(Instant, u64)>>,
    /// While the store refuses both layers and probes of their size: since when, when the last
    /// refused probe began, and that size.
    refused_layer_probe: Mutex<Option<(Instant, Instant, u64)>>,
}

/// The values that a heartbeat reports about the commit log.
#[derive(Debug, PartialEq)]
pub(super) struct LogHealth {
    pub stall: Duration,
    pub write_age: Duration,
}

impl StoreMonitor {
    pub fn new(log: CommitLog, bucket: Bucket, write_start_time: Instant) -> Self {
        let has_several_stores = bucket.split_into_stores().count() > 1;
        let all_stores_write_time = has_several_stores.then(Instant::now);
        let progress = Mutex::new(LogProgress { all_stores_write_time, ..LogProgress::new() });
        let write_start_time = watch::Sender::new(write_start_time);
        let (sequence, probe_latency, probe_request) = Default::default();
        let transfer_sample = Mutex::new((Instant::now(), bucket.count_transferred_bytes(), 0));
        Self {
            log,
            bucket,
            progress,
            sequence,
            probe_latency,
            transfer_sample,
            write_start_time,
            probe_request,
            cluster_write_sizes: watch::Sender::default(),
            accepted_probe: Mutex::default(),
            refused_layer_probe: Mutex::default(),
        }
    }

    /// Returns the sequence of the latest stored heartbeat whose write has begun.
    pub fn get_sequence(&self) -> u64 {
        self.sequence.load(Relaxed)
    }

    pub fn set_write_start_time(&self, time: Instant) {
        self.write_start_time.send_replace(time);
    }

    pub fn set_cluster_write_sizes(&self, sizes: WriteSizes) {
        self.cluster_write_sizes.send_if_modified(|it| std::mem::replace(it, sizes) != sizes);
    }

    pub fn get_write_sizes(&self) -> WriteSizes {
        let probe = self.accepted_probe.lock().filter(|(time, _)| {
            time.elapsed() < MAX_SPACE_PROBE_AGE && !self.bucket.was_full_within(FULL_STORE_PERIOD)
        });
        let layer_bytes = self.refused_layer_probe.lock().map_or(0, |(.., bytes)| bytes);
        let refused_bytes = self.bucket.get_refused_log_write_bytes().max(layer_bytes);
        WriteSizes { refused_bytes, accepted_bytes: probe.map_or(0, |(_, bytes)| bytes) }
    }

    pub fn measure_health(&self) -> LogHealth {
        let health = self.measure_log_health();
        LogHealth { stall: health.stall.max(self.measure_layer_stall()), ..health }
    }

    /// Returns for how long another server has stored a probe that this one is refused. The time
    /// since the last refused probe does not count, because the refusal may have ended.
    fn measure_layer_stall(&self) -> Duration {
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

    fn measure_log_health(&self) -> LogHealth {
        // The stall counts for as long as another server can store what this one cannot.
        let accepted_bytes = self.cluster_write_sizes.borrow().accepted_bytes;
        let is_refused_alone =
            (1..=accepted_bytes).contains(&self.bucket.get_refused_log_write_bytes());
        if self.bucket.was_full_within(FULL_STORE_PERIOD) && !is_refused_alone {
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

    /// Returns the bytes per second to and from the store, over the last complete interval.
    pub fn measure_transfer_rate(&self) -> u64 {
        let (sample_time, sample_bytes, bytes_per_s) = &mut *self.transfer_sample.lock();
        if sample_time.elapsed() >= TRANSFER_SAMPLE_INTERVAL {
            let byte_count = self.bucket.count_transferred_bytes();
            *bytes_per_s =
                ((byte_count - *sample_bytes) as f64 / sample_time.elapsed().as_secs_f64()) as u64;
            (*sample_time, *sample_bytes) = (Instant::now(), byte_count);
        }
        *bytes_per_s
    }

    pub fn get_probe_latency(&self) -> Option<Duration> {
        *self.probe_latency.lock()
    }

    /// Never returns.
    pub async fn run_latency_probes(&self) {
        tokio::join!(biased; self.measure_latencies(), StoreIdentity::from_bucket(&self.bucket).maintain_write_sequences());
    }

    /// A latency counts from the probe's due time, so it includes any wait for a CPU. After a slow probe
    /// the fastest of several counts, so that requests which the store delays at random make no series.
    async fn measure_latencies(&self) {
        let mut due_time = Instant::now();
        loop {
            let was_slow = self.get_probe_latency() >= Some(MIN_SLOW_LATENCY);
            let mut probes: FuturesUnordered<_> =
                (0..if was_slow { REPEATED_PROBE_COUNT } else { 1 })
                    .map(|_| timeout(REQUEST_TIMEOUT, self.bucket.get(LATENCY_PROBE_KEY)))
                    .collect();
            probes.next().await;
            *self.probe_latency.lock() = Some(due_time.elapsed());
            // A cancelled request would close its connection.
            probes.count().await;
            due_time = Instant::now().max(due_time + LATENCY_PROBE_INTERVAL);
            sleep_until(due_time).await;
        }
    }

    /// Never returns. A confirmation that finds a seal fences the log.
    pub async fn run_ownership_checks(&self) {
        let mut start_time = Instant::now();
        loop {
            sleep_until(start_time + OWNERSHIP_CHECK_INTERVAL).await;
            start_time = Instant::now();
            self.progress.lock().read_stall_start.get_or_insert(start_time);
            if let Ok(Ok(())) =
                timeout(OWNERSHIP_CHECK_INTERVAL, self.log.confirm_ownership()).await
            {
                self.progress.lock().read_stall_start = None;
            }
        }
    }

    /// Another server can take over only if it can write to every store, whereas its heartbeats go
    /// to one. The probe stores the process marker again.
    pub async fn probe_all_stores(&self, marker: &ProcessMarker) {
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

    /// Tries writes of the size that another server is refused. A refusal here pauses that, so a
    /// full store gets few of them. It never returns.
    pub async fn probe_free_space(&self, environment: &Environment) {
        let mut receiver = self.cluster_write_sizes.subscribe();
        loop {
            let sizes =
                receiver.wait_for(|it| (1..=MAX_SPACE_PROBE_BYTES).contains(&it.refused_bytes));
            let byte_count = sizes.await.expect("self holds the sender").refused_bytes;
            let is_accepted = !self.bucket.was_full_within(FULL_STORE_PERIOD)
                && self.bucket.probe_free_space(environment, byte_count as usize).await;
            *self.accepted_probe.lock() = is_accepted.then(|| (Instant::now(), byte_count));
            sleep_until(Instant::now() + SPACE_PROBE_INTERVAL).await;
        }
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
            let is_refused =
                bytes > 0 && !self.bucket.probe_free_space(environment, bytes as usize).await;
            let mut probe = self.refused_layer_probe.lock();
            let start_time = probe.map_or_else(Instant::now, |(time, ..)| time);
            *probe = is_refused.then_some((start_time, probe_time, bytes));
        }
    }

    /// Never returns.
    pub async fn store_heartbeats(&self, reports: watch::Receiver<LoadReport>) {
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

/// Measures how long requests to the commit log's storage have been pending without a success.
struct LogProgress {
    /// Segments, waits for watermarks, and bulk packs. The segments may be on log servers.
    batch_count: u64,
    stored_object_count: u64,
    write_stall_start: Option<Instant>,
    last_write_time: Instant,
    /// When a probe last wrote to every store. `None` if there is only one.
    all_stores_write_time: Option<Instant>,
    /// Since when that probe has failed. It counts only while a store reports a full disk.
    all_stores_stall_start: Option<Instant>,
    backlog_stall_start: Option<Instant>,
    probe_stall_start: Option<Instant>,
    read_stall_start: Option<Instant>,
}

impl LogProgress {
    fn new() -> Self {
        Self {
            batch_count: 0,
            stored_object_count: 0,
            write_stall_start: None,
            last_write_time: Instant::now(),
            all_stores_write_time: None,
            all_stores_stall_start: None,
            backlog_stall_start: None,
            probe_stall_start: None,
            read_stall_start: None,
        }
    }

    /// A full store refuses the same writes from every server, although small probes may succeed.
    fn restart_stalls(&mut self) {
        (self.backlog_stall_start, self.write_stall_start) = (None, None);
        self.read_stall_start = self.read_stall_start.map(|_| Instant::now());
    }

    fn record_write(&mut self) {
        self.last_write_time = Instant::now();
        (self.probe_stall_start, self.read_stall_start) = (None, None);
    }

    fn measure_health(&mut self, statistics: LogStatistics) -> LogHealth {
        // A segment and its watermark count separately, so a stall is the duration of one request.
        let batch_count =
            statistics.segment_count + statistics.bulk_pack_count + statistics.watermark_wait_count;
        if std::mem::replace(&mut self.batch_count, batch_count) != batch_count {
            self.backlog_stall_start = None;
        }
        if self.stored_object_count != statistics.stored_object_count {
            (self.stored_object_count, self.write_stall_start) =
                (statistics.stored_object_count, None);
            self.record_write();
        }
        self.write_stall_start = (statistics.pending_write_count > 0)
            .then(|| self.write_stall_start.unwrap_or(Instant::now() + WRITE_GRACE_PERIOD));
        self.backlog_stall_start = (statistics.backlog_bytes > 0)
            .then(|| self.backlog_stall_start.unwrap_or_else(Instant::now));
        let start_times = [
            self.backlog_stall_start,
            self.write_stall_start,
            self.probe_stall_start,
            self.all_stores_stall_start,
            self.read_stall_start,
        ];
        let stall = start_times.into_iter().flatten().map(|time| time.elapsed()).max();
        let write_time =
            self.last_write_time.min(self.all_stores_write_time.unwrap_or(self.last_write_time));
        LogHealth { stall: stall.unwrap_or_default(), write_age: write_time.elapsed() }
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
    ) -> (StoreMonitor, Arc<ProcessMarker>) {
        let bucket = MemoryStore::connect_to_all(stores);
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server");
        let (id, config) = ("server".parse().unwrap(), LogConfig::default());
        let log = CommitLog::create(bucket.clone(), environment.clone(), id, config).await.unwrap();
        let process_id = log.get_id().into();
        let marker =
            ProcessMarker::create(bucket.clone(), &environment, ClusterId(1), process_id).await;
        (StoreMonitor::new(log, bucket, write_start_time), marker)
    }

    #[tokio::test(start_paused = true)]
    async fn slow_probe_after_a_refusal_of_all_servers_is_no_stall() {
        let stores = [MemoryStore::new()];
        let (monitor, _) = create_monitor(&stores, Instant::now()).await;
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server");
        let filter = RequestFilter::new(RequestKind::Put, "/layers/");
        let refusal = stores[0].intercept_requests(filter.clone(), Interception::RefuseAbove(0));
        monitor.bucket.put("databases/1/layers/1.delta", "layer").await.unwrap_err();
        let check_stall = async {
            sleep_until(Instant::now() + LAYER_PROBE_INTERVAL * 3 / 2).await;
            let sizes = monitor.get_write_sizes();
            assert!(sizes.refused_bytes > 0);
            assert_eq!(monitor.measure_layer_stall(), Duration::ZERO);
            drop(refusal);
            let _stall = stores[0].intercept_requests(filter, Interception::Stall);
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
        let stores = [MemoryStore::new()];
        let (monitor, _) = create_monitor(&stores, Instant::now()).await;
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server");
        let filter = RequestFilter::new(RequestKind::Put, "/layers/");
        let _refusal = stores[0].intercept_requests(filter, Interception::RefuseAbove(0));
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
    async fn segment_and_watermark_have_separate_stalls_that_later_segments_do_not_end() {
        let latency = Duration::from_secs(2);
        for (is_watermark_refused, expected_stall_s) in [(false, 1..=2), (true, 7..=8)] {
            let stores = [MemoryStore::new()];
            let (monitor, _) = create_monitor(&stores, Instant::now()).await;
            stores[0].set_faults(MemoryFaults::with_latency(latency));
            let filter = RequestFilter::new(RequestKind::Put, ".watermark");
            let _refusal = is_watermark_refused
                .then(|| stores[0].intercept_requests(filter, Interception::Fail));
            let mut max_stall = Duration::ZERO;
            for epoch in (1..=20).map(WriterEpoch) {
                let start = WriterEpochStart { epoch, start_lsn: Lsn(0), token: WriterToken(1) };
                drop(monitor.log.append(LogEntry {
                    database_id: DatabaseId(1),
                    generation: Generation(1),
                    payload: LogPayload::WriterEpoch(start),
                }));
                max_stall = max_stall.max(monitor.measure_health().stall);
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
            let is_recent = monitor.measure_health().write_age < Duration::from_secs(1);
            assert_eq!(is_recent, failing_index.is_none(), "{failing_index:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stall_counts_from_the_last_refusal_of_a_full_store() {
        let mut progress = LogProgress::new();
        let statistics =
            LogStatistics { backlog_bytes: 9, pending_write_count: 1, ..Default::default() };
        progress.measure_health(statistics);
        tokio::time::advance(Duration::from_secs(60)).await;
        progress.restart_stalls();
        assert_eq!(progress.measure_health(statistics).stall, Duration::ZERO);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(progress.measure_health(statistics).stall, Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn stall_lasts_while_a_backlog_makes_no_progress() {
        let mut progress = LogProgress::new();
        let mut stall_seconds = Vec::new();
        for (backlog_bytes, segment_count) in [(0, 0), (9, 0), (9, 0), (9, 0), (9, 1), (0, 1)] {
            let statistics = LogStatistics { backlog_bytes, segment_count, ..Default::default() };
            stall_seconds.push(progress.measure_health(statistics).stall.as_secs());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(stall_seconds, [0, 0, 1, 2, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn replicated_segments_do_not_hide_a_stall_of_the_store() {
        let mut progress = LogProgress::new();
        let mut statistics = LogStatistics { pending_write_count: 1, ..Default::default() };
        progress.measure_health(statistics);
        tokio::time::advance(WRITE_GRACE_PERIOD + Duration::from_secs(2)).await;
        statistics.segment_count += 1;
        assert_eq!(progress.measure_health(statistics).stall, Duration::from_secs(2));
        statistics.stored_object_count += 1;
        assert_eq!(progress.measure_health(statistics).stall, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_successful_probe_does_not_end_the_stall_of_a_backlog() {
        let mut progress = LogProgress::new();
        let statistics = LogStatistics { backlog_bytes: 9, ..Default::default() };
        progress.measure_health(statistics);
        tokio::time::advance(Duration::from_secs(1)).await;
        progress.record_write();
        let expected = LogHealth { stall: Duration::from_secs(1), write_age: Duration::ZERO };
        assert_eq!(progress.measure_health(statistics), expected);
    }
}
