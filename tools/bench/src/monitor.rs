//! Samples the cluster and the generator once per second, and prints the progress of a run.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use pagestore_local_cluster::{Node, Role};
use serde::{Deserialize, Serialize};

use crate::{
    cluster::{
        Cluster,
        usage::{ProcessUsage, measure_directory, read_process_usage},
    },
    context::{RunContext, ViolationKind},
    generator::{GeneratorPool, LiveStatistics, get_quantile_ms},
    host_noise::{BareExchange, read_steal_time},
    measurements::{ClusterSample, ServerSample, convert_to_mib},
    report::statistics::compute_statistic,
    workload::Statistic,
};

/// A suspended node does not answer, and must not delay the next sample.
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(500);
const STORED_BYTES_METRIC: &str = "pagestore_object_server_stored_bytes";
const REQUEST_COUNT_METRIC: &str = "pagestore_object_server_requests_total";
const PUT_COUNT_SERIES: &str = "pagestore_object_server_requests_total{operation=\"put\"}";
const UNCACHED_PAGES_COUNTER: &str = "pagestore_server_uncached_page_reads_total";

/// The value of each series of a `/metrics` page, by name and labels.
type MetricValues = BTreeMap<String, f64>;

/// What one server used between the end of the initial load and the last sample.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerUsage {
    pub id: String,
    pub cpu_s: f64,
    pub disk_read_mib: f64,
    pub disk_written_mib: f64,
    pub peak_resident_mib: f64,
    /// The peak of the server's cgroup, page cache and initial load included.
    pub peak_memory_mib: Option<f64>,
    pub peak_local_disk_mib: f64,
    pub final_descriptor_count: usize,
    /// The time from SIGTERM to exit after the run.
    pub shutdown_ms: Option<f64>,
    /// The increase of each counter on `/metrics`.
    pub counters: MetricValues,
    /// The last value of each gauge on `/metrics`.
    pub gauges: MetricValues,
}

impl ServerUsage {
    fn get_counter(&self, series: &str) -> f64 {
        self.counters.get(series).copied().unwrap_or(0.0)
    }
}

/// The last readings of one server, from which the next sample takes differences.
#[derive(Clone, Default)]
struct ServerReadings {
    pid: Option<u32>,
    process: ProcessUsage,
    metrics: MetricValues,
}

pub(crate) struct Monitor<'a> {
    context: &'a RunContext,
    cluster: &'a Cluster,
    server_readings: Vec<ServerReadings>,
    /// The time and the pages of the last reading of the object servers' metrics.
    object_reading: (f64, Vec<MetricValues>),
    pub bare_exchanges_ms: Vec<f32>,
    pub server_usage: Vec<ServerUsage>,
    pub samples: Vec<ClusterSample>,
    pub totals: LiveStatistics,
}

impl<'a> Monitor<'a> {
    pub fn new(context: &'a RunContext, cluster: &'a Cluster) -> Self {
        Self {
            context,
            cluster,
            server_readings: vec![ServerReadings::default(); cluster.servers.len()],
            object_reading: Default::default(),
            bare_exchanges_ms: Vec::new(),
            server_usage: vec![ServerUsage::default(); cluster.servers.len()],
            samples: Vec::new(),
            totals: LiveStatistics::default(),
        }
    }

    /// Takes the readings from which the run's usage is counted.
    pub async fn take_baseline(&mut self) {
        self.sample_cluster(0.0, 1.0).await;
        for (usage, (id, _)) in self.server_usage.iter_mut().zip(&self.cluster.servers) {
            *usage = ServerUsage { id: id.to_string(), ..ServerUsage::default() };
        }
    }

    /// Samples at the end of each second through `duration_s`.
    pub async fn observe_run(&mut self, generator: &GeneratorPool, exchange: BareExchange) {
        let mut steal_reading = read_steal_time();
        let duration_s = self.context.plan.workload.duration_s;
        for second in 1..=duration_s.ceil() as u64 {
            let time_s = (second as f64).min(duration_s);
            self.context.clock.sleep_until(time_s).await;
            let statistics = generator.take_statistics();
            let elapsed_s = time_s - (second - 1) as f64;
            let mut sample = self.sample_cluster(time_s, elapsed_s).await;
            sample.send_lag_p99_ms = get_quantile_ms(&statistics.send_lag, 0.99);
            sample.send_lag_max_ms = get_quantile_ms(&statistics.send_lag, 1.0);
            let previous_reading = std::mem::replace(&mut steal_reading, read_steal_time());
            sample.steal_time_s = steal_reading.zip(previous_reading).map(|(new, old)| new - old);
            let mut latencies = exchange.take_latencies();
            sample.bare_exchange_p99_ms = compute_statistic(&mut latencies, Statistic::P99);
            self.bare_exchanges_ms.extend(latencies);
            self.totals.add(&statistics);
            print_progress(&statistics, &sample, elapsed_s);
            self.samples.push(sample);
        }
    }

    /// Checks the local disks once per second, forever. It covers the initial load.
    pub async fn watch_local_disks(&self) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            join_all(self.list_server_nodes().map(|node| self.check_local_disk(node))).await;
        }
    }

    /// Reads the peak memory that the servers' cgroups recorded over the whole run.
    pub fn read_peak_memory(&mut self) {
        let Some(Ok(cgroups)) = self.cluster.launched.as_ref().map(|cluster| &cluster.cgroups)
        else {
            return;
        };
        for (index, usage) in self.server_usage.iter_mut().enumerate() {
            usage.peak_memory_mib = cgroups.read_peak_bytes(index).map(convert_to_mib);
        }
    }

    async fn sample_cluster(&mut self, time_s: f64, elapsed_s: f64) -> ClusterSample {
        let mut sample = ClusterSample { time_s, ..ClusterSample::default() };
        for (index, node) in self.list_server_nodes().enumerate() {
            sample.servers.push(self.sample_process(index, node.get_pid(), elapsed_s));
        }
        let (object_pages, server_pages, disk_sizes) = tokio::join!(
            join_all(self.cluster.object_server_urls.iter().map(|url| self.scrape_metrics(url))),
            join_all(self.cluster.servers.iter().map(|(_, url)| self.scrape_metrics(url))),
            join_all(self.list_server_nodes().map(|node| self.check_local_disk(node))),
        );
        for (index, local_disk_mib) in disk_sizes.into_iter().enumerate() {
            sample.servers[index].local_disk_mib = local_disk_mib;
            let peak = &mut self.server_usage[index].peak_local_disk_mib;
            *peak = peak.max(local_disk_mib);
        }
        for (index, page) in server_pages.into_iter().enumerate() {
            let Some(values) = page else { continue };
            let previous_values = &mut self.server_readings[index].metrics;
            let usage = &mut self.server_usage[index];
            let previous_count = usage.get_counter(UNCACHED_PAGES_COUNTER);
            accumulate_metrics(usage, previous_values, values);
            if let Some(server) = sample.servers.get_mut(index) {
                server.uncached_page_count =
                    usage.get_counter(UNCACHED_PAGES_COUNTER) - previous_count;
            }
        }
        if let Some(pages) = object_pages.into_iter().collect::<Option<Vec<_>>>() {
            let stored_bytes = sum_metric(&pages, STORED_BYTES_METRIC);
            sample.object_store_mib = stored_bytes.map(|bytes| convert_to_mib(bytes as u64));
            let (previous_time_s, previous_pages) = &self.object_reading;
            let compute_rate = |name| {
                let increase = sum_metric(&pages, name)? - sum_metric(previous_pages, name)?;
                Some(increase / (time_s - previous_time_s))
            };
            sample.object_store_requests_per_s = compute_rate(REQUEST_COUNT_METRIC);
            sample.object_store_puts_per_s = compute_rate(PUT_COUNT_SERIES);
            self.object_reading = (time_s, pages);
        }
        sample
    }

    fn sample_process(&mut self, index: usize, pid: Option<u32>, elapsed_s: f64) -> ServerSample {
        let Some(process) = pid.and_then(read_process_usage) else {
            return ServerSample::default();
        };
        let readings = &mut self.server_readings[index];
        if readings.pid != pid {
            *readings = ServerReadings { pid, ..ServerReadings::default() };
        }
        let previous = std::mem::replace(&mut readings.process, process);
        let get_increase_mib = |new: u64, old| convert_to_mib(new.saturating_sub(old));
        let cpu_s = process.cpu_s - previous.cpu_s;
        let resident_mib = convert_to_mib(process.resident_bytes);
        let usage = &mut self.server_usage[index];
        usage.cpu_s += cpu_s;
        usage.disk_read_mib += get_increase_mib(process.disk_read_bytes, previous.disk_read_bytes);
        usage.disk_written_mib +=
            get_increase_mib(process.disk_written_bytes, previous.disk_written_bytes);
        usage.peak_resident_mib = usage.peak_resident_mib.max(resident_mib);
        usage.final_descriptor_count = process.descriptor_count;
        ServerSample { cpu_cores: cpu_s / elapsed_s, resident_mib, ..ServerSample::default() }
    }

    /// Returns the MiB that a server's directory occupies, and records an excess as a violation.
    async fn check_local_disk(&self, node: &Node) -> f64 {
        let directory = node.get_data_directory().to_owned();
        let byte_count = tokio::task::spawn_blocking(move || measure_directory(&directory)).await;
        let used_mib = convert_to_mib(byte_count.expect("measure_directory does not panic"));
        let limit_mib = self.context.plan.workload.cluster.local_disk_mib;
        if used_mib > limit_mib as f64 {
            self.context.violations.record(ViolationKind::LimitExceeded, || {
                format!("{} uses {used_mib:.0} MiB; local_disk_mib is {limit_mib}", node.get_id())
            });
        }
        used_mib
    }

    async fn scrape_metrics(&self, url: &str) -> Option<MetricValues> {
        if !self.context.plan.shard.is_first() {
            return None;
        }
        let request = self.cluster.http_client.get(format!("{url}/metrics"));
        let response = request.timeout(SCRAPE_TIMEOUT).send().await.ok()?;
        Some(parse_metrics(&response.error_for_status().ok()?.text().await.ok()?))
    }

    fn list_server_nodes(&self) -> impl Iterator<Item = &'a Node> + use<'a> {
        let cluster = self.cluster;
        cluster.launched.iter().flat_map(|launched| launched.nodes.list_nodes(Role::Server))
    }
}

fn print_progress(statistics: &LiveStatistics, sample: &ClusterSample, elapsed_s: f64) {
    let LiveStatistics { reads, commits, send_lag } = statistics;
    let cpu_cores: f64 = sample.servers.iter().map(|server| server.cpu_cores).sum();
    let cpu_text = format!("  server cores {cpu_cores:4.1}");
    eprintln!(
        "{:4.0} s  reads {:7.0}/s p99 {:7.2} ms  commits {:6.0}/s p99 {:7.2} ms  send lag p99 {:5.2} ms{}",
        sample.time_s,
        reads.len() as f64 / elapsed_s,
        get_quantile_ms(reads, 0.99),
        commits.len() as f64 / elapsed_s,
        get_quantile_ms(commits, 0.99),
        get_quantile_ms(send_lag, 0.99),
        if sample.servers.is_empty() { "" } else { &cpu_text },
    );
}

/// Parses the Prometheus text format, without histogram buckets.
fn parse_metrics(text: &str) -> MetricValues {
    (text.lines().filter(|line| !line.starts_with('#')))
        .filter_map(|line| line.rsplit_once(' '))
        .filter(|(series, _)| !get_metric_name(series).ends_with("_bucket"))
        .filter_map(|(series, value)| Some((series.to_owned(), value.parse().ok()?)))
        .collect()
}

fn get_metric_name(series: &str) -> &str {
    series.split_once('{').map_or(series, |(name, _)| name)
}

/// `name` is that of a metric, or of one of its series.
fn sum_metric(pages: &[MetricValues], name: &str) -> Option<f64> {
    let matches = pages
        .iter()
        .flatten()
        .filter(|(series, _)| *series == name || get_metric_name(series) == name);
    matches.map(|(_, value)| *value).reduce(|sum, value| sum + value)
}

fn accumulate_metrics(usage: &mut ServerUsage, previous: &mut MetricValues, values: MetricValues) {
    for (series, &value) in &values {
        let name = get_metric_name(series);
        // A histogram has a `_sum` series beside its `_count`; a gauge named `_count` has none.
        let is_histogram_count = name.strip_suffix("_count").is_some_and(|stem| {
            values.contains_key(&format!("{stem}_sum{}", &series[name.len()..]))
        });
        if name.ends_with("_total") || name.ends_with("_sum") || is_histogram_count {
            // A counter that has decreased belongs to a restarted server.
            let base = previous.get(series).copied().filter(|&base| base <= value);
            *usage.counters.entry(series.clone()).or_default() += value - base.unwrap_or(0.0);
        } else {
            usage.gauges.insert(series.clone(), value);
        }
    }
    *previous = values;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_across_a_restart_and_gauges_keep_their_last_value() {
        let create_page = |value: u32| {
            parse_metrics(&format!(
                "# TYPE a counter\na_total{{kind=\"x y\"}} {value}\nfile_count {value}\n\
                 b_bucket{{le=\"1\"}} 1\nb_sum {value}\nb_count {value}\n# EOF\n"
            ))
        };
        let (mut usage, mut previous) = (ServerUsage::default(), create_page(100));
        for value in [110, 5, 7] {
            accumulate_metrics(&mut usage, &mut previous, create_page(value));
        }
        let counter_names = ["a_total{kind=\"x y\"}", "b_count", "b_sum"];
        assert_eq!(usage.counters, counter_names.map(|name| (name.to_owned(), 17.0)).into());
        assert_eq!(usage.gauges, [("file_count".to_owned(), 7.0)].into());
        assert_eq!(sum_metric(&[create_page(1), create_page(2)], "a_total"), Some(3.0));
    }
}
