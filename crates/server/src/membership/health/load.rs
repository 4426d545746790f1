//! Turns the load counters of the attachments into the rates that heartbeats carry.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use pagestore_protocol::control::{Heartbeat, LoadRates, ServerLoad};
use pagestore_scheduler::ResourceReport;
use pagestore_storage::{DatabaseLoads, StorageConfig, StorageEngine};
use pagestore_types::{DatabaseId, DatabaseLoad, ResourceShortage};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::metrics::{LatencySnapshot, RequestMetrics};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LoadReport {
    pub load: ServerLoad,
    pub shortages: Vec<ResourceShortage>,
    pub active_database_count: usize,
    pub busiest_databases: Vec<(DatabaseId, LoadRates)>,
}

/// The counters at one instant.
struct LoadSample {
    time: Instant,
    loads: DatabaseLoads,
    resources: Vec<ResourceReport>,
    read_latency: LatencySnapshot,
    commit_latency: LatencySnapshot,
}

pub(crate) struct LoadSampler {
    pub engine: Arc<StorageEngine>,
    pub request_metrics: RequestMetrics,
    pub config: StorageConfig,
}

impl LoadSampler {
    /// Publishes a report at once and then every [`SAMPLE_INTERVAL`]. It never returns.
    pub async fn publish_reports(self, reports: watch::Sender<LoadReport>) {
        let mut previous = self.take_sample().await;
        loop {
            let current = self.take_sample().await;
            reports.send_replace(self.create_report(&previous, &current));
            previous = current;
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn take_sample(&self) -> LoadSample {
        let loads = self.engine.sample_loads(Heartbeat::MAX_DATABASE_COUNT).await;
        let metrics = &self.request_metrics;
        let read_latencies = [
            metrics.sum_latencies(|reactor| &reactor.cached_read_latency),
            metrics.sum_latencies(|reactor| &reactor.uncached_read_latency),
        ];
        LoadSample {
            time: Instant::now(),
            loads,
            resources: self.engine.get_scheduler().list_reports(),
            read_latency: read_latencies.into_iter().sum(),
            commit_latency: metrics.sum_latencies(|reactor| &reactor.commit_latency),
        }
    }

    fn create_report(&self, previous: &LoadSample, current: &LoadSample) -> LoadReport {
        let elapsed = current.time - previous.time;
        let loads = current.loads.databases.iter();
        let rates = Vec::from_iter(loads.map(|&(id, load)| (id, compute_rates(load, elapsed))));
        let sum_rates =
            |select: fn(&LoadRates) -> u64| rates.iter().map(|(_, it)| select(it)).sum::<u64>();
        let follower_read_count =
            current.loads.follower_read_count - previous.loads.follower_read_count;
        let follower_reads_per_s = compute_rate(follower_read_count, elapsed);
        let statistics = self.engine.get_statistics();
        let read_latency = current.read_latency.subtract_snapshot(&previous.read_latency);
        let commit_latency = current.commit_latency.subtract_snapshot(&previous.commit_latency);
        let load = ServerLoad {
            total: LoadRates {
                reads_per_s: sum_rates(|rates| rates.reads_per_s - rates.follower_reads_per_s)
                    + follower_reads_per_s,
                follower_reads_per_s,
                ingested_bytes_per_s: sum_rates(|rates| rates.ingested_bytes_per_s),
                stored_bytes: current.loads.stored_bytes,
            },
            attached_database_count: statistics.attachment_count as usize,
            followed_database_count: statistics.follower_count as usize,
            memory_bytes: statistics.unflushed_bytes + statistics.cache_bytes,
            memory_limit_bytes: self.config.shared_memory_bytes,
            local_disk_bytes: statistics.local_disk_bytes,
            local_disk_limit_bytes: self.config.local_disk_bytes,
            read_p99_us: read_latency.estimate_p99_us(),
            commit_p99_us: commit_latency.estimate_p99_us(),
            // The heartbeat adds it.
            store_bytes_per_s: 0,
        };
        let shortages = (current.resources.iter().zip(&previous.resources))
            .filter_map(|(report, earlier)| {
                report.find_shortage(earlier, elapsed.max(SAMPLE_INTERVAL))
            })
            .collect();
        LoadReport {
            load,
            shortages,
            active_database_count: rates.iter().filter(|(_, rates)| rates.has_traffic()).count(),
            busiest_databases: select_busiest(rates, Heartbeat::MAX_DATABASE_COUNT),
        }
    }
}

/// Rates are rounded up, so that a single request counts as traffic.
fn compute_rate(count: u64, elapsed: Duration) -> u64 {
    (count as f64 / elapsed.max(SAMPLE_INTERVAL).as_secs_f64()).ceil() as u64
}

fn compute_rates(load: DatabaseLoad, elapsed: Duration) -> LoadRates {
    let follower_reads_per_s = compute_rate(load.follower_read_count, elapsed);
    LoadRates {
        reads_per_s: compute_rate(load.read_count, elapsed) + follower_reads_per_s,
        follower_reads_per_s,
        ingested_bytes_per_s: compute_rate(load.ingested_bytes, elapsed),
        stored_bytes: load.stored_bytes,
    }
}

/// Selects a third of `max_count` databases by each of reads, ingest and stored bytes.
fn select_busiest(
    mut rates: Vec<(DatabaseId, LoadRates)>,
    max_count: usize,
) -> Vec<(DatabaseId, LoadRates)> {
    let criteria: [fn(&LoadRates) -> u64; 3] =
        [|rates| rates.reads_per_s, |rates| rates.ingested_bytes_per_s, |rates| rates.stored_bytes];
    let count_per_criterion = max_count / criteria.len();
    if rates.len() > max_count {
        for (index, select) in criteria.into_iter().enumerate() {
            let candidates = &mut rates[index * count_per_criterion..];
            candidates
                .select_nth_unstable_by_key(count_per_criterion, |(_, it)| Reverse(select(it)));
        }
        rates.truncate(count_per_criterion * criteria.len());
    }
    rates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_leader_of_each_criterion_once() {
        let rates = [(1, 1, 1), (9, 9, 0), (2, 2, 2), (0, 8, 0), (0, 0, 7)]
            .into_iter()
            .zip(0..)
            .map(|((reads_per_s, ingested_bytes_per_s, stored_bytes), id)| {
                (
                    DatabaseId(id),
                    LoadRates {
                        reads_per_s,
                        follower_reads_per_s: 0,
                        ingested_bytes_per_s,
                        stored_bytes,
                    },
                )
            });
        let selected = select_busiest(rates.collect(), 3);
        assert_eq!(selected.iter().map(|(id, _)| id.0).collect::<Vec<_>>(), [1, 3, 4]);
    }
}
