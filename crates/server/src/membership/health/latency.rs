//! Measures a read that all servers make, so that the controller can compare their latencies, and the
//! transfers that can explain a slow one.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use pagestore_bucket::Bucket;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::{REPEATED_PROBE_COUNT, REQUEST_TIMEOUT};

const LATENCY_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// No object has this key. It is the same on all servers, so a slow endpoint affects them equally.
const LATENCY_PROBE_KEY: &str = "logs/heartbeats/probe";
/// The controller takes no lower latency for slowness.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(100);
const TRANSFER_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct StoreLatency {
    bucket: Bucket,
    probe_latency: Mutex<Option<Duration>>,
    /// A time, the transferred bytes until then, and the rate in the interval before.
    transfer_sample: Mutex<(Instant, u64, u64)>,
}

impl StoreLatency {
    pub fn new(bucket: Bucket) -> Self {
        let transfer_sample = Mutex::new((Instant::now(), bucket.count_transferred_bytes(), 0));
        Self { bucket, probe_latency: Mutex::default(), transfer_sample }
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

    /// A latency counts from the probe's due time, so it includes any wait for a CPU. After a slow probe
    /// the fastest of several counts, so that requests which the store delays at random make no series.
    pub async fn run_probes(&self) {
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
}
