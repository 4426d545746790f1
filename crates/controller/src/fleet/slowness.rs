//! Tells whether a server is much slower than its peers.
//!
//! It compares probes that are the same on every server, and never the latency of clients' requests,
//! which depends on what they ask for. Every time is a reading of the failure detector's clock.

use std::{array, time::Duration};

use pagestore_protocol::control::{Heartbeat, LoadRates};

/// A probe is slow if it exceeds the median of all servers by both this factor and this margin.
const MIN_LATENCY_RATIO: u32 = 4;
const MIN_LATENCY_MARGIN: Duration = Duration::from_millis(100);
/// A load explains slowness if it exceeds a load that was served fast by this factor and a margin.
const MAX_LOAD_RATIO: u64 = 2;
/// It is half of the 1,000 reads/s that must count, because a sample of bursts can show half their rate.
const READ_RATE_MARGIN_PER_S: u64 = 500;
const INGEST_MARGIN_BYTES_PER_S: u64 = 1 << 20;
/// The probes show the effect of a load within this time.
const LOAD_CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// Transfers to and from the store explain slowness for this long, because queues drain slowly.
const TRANSFER_EFFECT_PERIOD: Duration = Duration::from_secs(3);

/// The latency of a ping, and that of the server's read of object storage.
pub(super) type ProbeLatencies = [Option<Duration>; 2];

#[derive(Default)]
pub(super) struct Slowness {
    pub ping_latency: Option<Duration>,
    heartbeat_round_trip: Option<Duration>,
    store_latency: Option<Duration>,
    /// The start of the current series of slow probes.
    start_time: Option<Duration>,
    /// The latest load after which the probes stayed fast for `LOAD_CONFIRMATION_DELAY`.
    pub fast_load: LoadRates,
    /// The next candidate for `fast_load`, and its time.
    recent_load: (LoadRates, Duration),
    /// The highest rates during the series. An overload can lower the rates that it has caused.
    pub peak_load: LoadRates,
    store_bytes_per_s: u64,
    /// The values of `store_bytes_per_s` that belong to `fast_load` and `recent_load`.
    fast_store_bytes_per_s: u64,
    recent_store_bytes_per_s: u64,
    /// When the server last had slow probes and far more transfers than `fast_store_bytes_per_s`.
    saturation_time: Option<Duration>,
}

impl Slowness {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        self.heartbeat_round_trip = heartbeat.round_trip_ms.map(Duration::from_millis);
        self.store_latency = heartbeat.health.store_probe_latency_ms.map(Duration::from_millis);
        self.store_bytes_per_s = heartbeat.load.store_bytes_per_s;
    }

    /// The part of a ping that a heartbeat shares may be the controller's own link, which no client uses.
    pub fn get_latencies(&self) -> ProbeLatencies {
        let round_trips = self.ping_latency.zip(self.heartbeat_round_trip);
        [round_trips.map(|(ping, heartbeat)| ping.saturating_sub(heartbeat)), self.store_latency]
    }

    pub fn compare_latencies(&mut self, medians: ProbeLatencies, load: LoadRates, now: Duration) {
        let is_slow = self.get_latencies().into_iter().zip(medians).any(|(latency, median)| {
            latency.zip(median).is_some_and(|(latency, median)| {
                latency >= (median * MIN_LATENCY_RATIO).max(median + MIN_LATENCY_MARGIN)
            })
        });
        self.start_time = is_slow.then(|| self.start_time.unwrap_or(now));
        let peak_load = if is_slow { self.peak_load } else { load };
        self.peak_load = LoadRates {
            reads_per_s: load.reads_per_s.max(peak_load.reads_per_s),
            ingested_bytes_per_s: load.ingested_bytes_per_s.max(peak_load.ingested_bytes_per_s),
            ..load
        };
        if is_slow {
            self.recent_load = (self.fast_load, now);
            self.recent_store_bytes_per_s = self.fast_store_bytes_per_s;
            let max_bytes_per_s = self.fast_store_bytes_per_s.saturating_mul(MAX_LOAD_RATIO);
            if self.store_bytes_per_s > max_bytes_per_s.saturating_add(INGEST_MARGIN_BYTES_PER_S) {
                self.saturation_time = Some(now);
            }
        } else if now - self.recent_load.1 >= LOAD_CONFIRMATION_DELAY {
            self.fast_load = std::mem::replace(&mut self.recent_load, (load, now)).0;
            self.fast_store_bytes_per_s =
                std::mem::replace(&mut self.recent_store_bytes_per_s, self.store_bytes_per_s);
        }
    }

    /// Returns whether the server's own transfers, such as those of a streamed commit, a move or a
    /// compaction, may have filled its link.
    pub fn is_saturated_by_transfers(&self, now: Duration) -> bool {
        self.saturation_time.is_some_and(|time| now - time < TRANSFER_EFFECT_PERIOD)
    }

    /// Returns for how long every comparison has found a slow probe.
    pub fn measure_duration(&self, now: Duration) -> Duration {
        self.start_time.map_or(Duration::ZERO, |start_time| now - start_time)
    }
}

/// Returns the highest value that at least half of `values` reach, or the default if there is none.
pub(super) fn compute_upper_median<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}

/// Of two middle values it returns the lower, so that one of two servers can be slow.
pub(super) fn compute_medians(servers: &[ProbeLatencies]) -> ProbeLatencies {
    array::from_fn(|index| {
        let mut latencies: Vec<_> = servers.iter().filter_map(|server| server[index]).collect();
        let median_index = latencies.len().checked_sub(1)? / 2;
        Some(*latencies.select_nth_unstable(median_index).1)
    })
}

/// Returns whether a server that is fast under `fast_load` should be fast under `load` too.
pub(super) fn is_comparable_load(load: LoadRates, fast_load: LoadRates) -> bool {
    load.reads_per_s <= fast_load.reads_per_s * MAX_LOAD_RATIO + READ_RATE_MARGIN_PER_S
        && load.ingested_bytes_per_s
            <= fast_load.ingested_bytes_per_s * MAX_LOAD_RATIO + INGEST_MARGIN_BYTES_PER_S
}
