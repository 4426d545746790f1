//! A fleet behind links of finite bandwidth with deep queues, under an open-loop load.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_bucket::{MemoryFaults, MemoryStore};
use pagestore_client::{Client, ClientConfig, Database, Writer};
use pagestore_log_server::LogServer;
use pagestore_platform::{Environment, LinkCapacity, SimulatedNetwork};
use pagestore_protocol::control::CreateOptions;
use pagestore_types::{ApiError, ErrorCode, Lsn, Operation, RecordBatch, RecordBatchBuilder};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::simulation::{get_database_name, read_setting, start_server};
use crate::harness::*;

pub const PAGE_BYTES: usize = 8192;
const PACKET_OVERHEAD_BYTES: usize = 512;
/// What a read of one page costs a link: the page, and two packets with their frames.
pub const READ_COST_BYTES: usize = PAGE_BYTES + 2 * PACKET_OVERHEAD_BYTES + 100;
const CLIENT_HOST: &str = "generator";
const METRICS_LEAD_TIME: Duration = Duration::from_millis(500);
const STORE_DELAY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct CongestedFleetConfig {
    pub server_count: usize,
    pub log_server_count: usize,
    pub client_count: usize,
    pub database_count: usize,
    /// The databases are on this many of the servers.
    pub owner_count: usize,
    pub link_bytes_per_s: u64,
    pub max_writer_buffer_bytes: usize,
}

#[derive(Clone, Copy)]
pub enum Load {
    Reads,
    Commits { page_count: u64 },
}

/// What has happened between the start and the end of one step of the load.
#[derive(Debug, Default)]
pub struct StepReport {
    pub duration: Duration,
    pub arrival_count: usize,
    pub refusal_count: usize,
    /// Of the operations that have succeeded in this step.
    pub latencies: Vec<Duration>,
    pub lookup_count: u64,
    pub connect_count: u64,
    pub follower_read_count: u64,
    pub failover_count: u64,
    pub client_sent_bytes: u64,
    pub max_queueing_delay: Duration,
}

impl StepReport {
    pub fn compute_goodput_per_s(&self, deadline: Duration) -> f64 {
        let count = self.latencies.iter().filter(|&&latency| latency <= deadline).count();
        count as f64 / self.duration.as_secs_f64()
    }

    pub fn compute_p99(&self) -> Duration {
        self.latencies.get(self.latencies.len() * 99 / 100).copied().unwrap_or(Duration::MAX)
    }
}

pub struct CongestedFleet {
    pub cluster: Cluster,
    config: CongestedFleetConfig,
    databases: Vec<(Database, Writer)>,
    environment: Environment,
    report: Arc<Mutex<StepReport>>,
    /// The latest value of each server's counter, which restarts with its process.
    follower_read_counts: Arc<Mutex<Vec<u64>>>,
    _log_servers: Vec<LogServer>,
    tasks: JoinSet<()>,
}

fn create_records(page_count: u64, content: &[u8]) -> Vec<RecordBatch> {
    let mut records = RecordBatchBuilder::default();
    (0..page_count)
        .for_each(|page| records.push(page, Operation::Write { offset: 0, data: content }));
    records.finish()
}

fn sum_metric(metrics: &str, prefix: &str) -> u64 {
    let lines =
        metrics.lines().filter(|line| line.starts_with("pagestore_") && line.contains(prefix));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
}

async fn fetch_metrics(environment: &Environment, host: &str) -> std::io::Result<String> {
    let (mut stream, mut response) =
        (environment.network.connect(&format!("{host}:1")).await?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    stream.read_to_string(&mut response).await?;
    Ok(response)
}

/// The simulated store is not on the network, so this makes its requests wait for a server's link.
async fn delay_store_requests(
    (network, store): (SimulatedNetwork, MemoryStore),
    server_count: usize,
    report: Arc<Mutex<StepReport>>,
) {
    loop {
        for host in (0..server_count).map(get_server_id) {
            let delay = network.measure_queueing_delay(host.as_str());
            store.set_extra_latency(&format!("{host}/"), 2 * delay);
            let max_delay = &mut report.lock().max_queueing_delay;
            *max_delay = delay.max(*max_delay);
        }
        sleep(STORE_DELAY_INTERVAL).await;
    }
}

impl CongestedFleet {
    /// Returns once every database has a page and, on more than one server, a follower.
    pub async fn start(config: CongestedFleetConfig) -> Self {
        let seed = read_setting("SEED", 0) as u64;
        let mut cluster =
            Cluster::with_parts(SimulatedNetwork::new(seed), MemoryStore::with_seed(seed));
        let latency = Duration::from_millis(25)..=Duration::from_millis(35);
        cluster.store.set_faults(MemoryFaults { latency, ..MemoryFaults::default() });
        cluster.start_controller(CONTROLLER).await;
        let mut log_servers = Vec::new();
        for index in 0..config.log_server_count {
            log_servers
                .push(cluster.start_log_server(&format!("log-{index}"), Arc::default()).await);
        }
        (0..config.server_count).for_each(|index| start_server(&mut cluster, index));
        sleep(Duration::from_secs(5)).await;

        let mut fleet = Self {
            databases: create_databases(&cluster, config).await,
            environment: Environment::simulated(&cluster.network, "observer"),
            cluster,
            config,
            report: Arc::default(),
            follower_read_counts: Arc::new(Mutex::new(vec![0; config.server_count])),
            _log_servers: log_servers,
            tasks: JoinSet::new(),
        };
        fleet.run_step(Load::Reads, config.database_count as f64, 10).await;
        let capacity = LinkCapacity {
            bytes_per_s: config.link_bytes_per_s,
            packet_overhead_bytes: PACKET_OVERHEAD_BYTES,
        };
        let (network, store) = (fleet.cluster.network.clone(), fleet.cluster.store.clone());
        for index in 0..config.server_count {
            network.set_link_capacity(get_server_id(index).as_str(), Some(capacity));
        }
        let report = fleet.report.clone();
        fleet.tasks.spawn(delay_store_requests((network, store), config.server_count, report));
        fleet
    }

    /// Starts operations on random databases at random times, without waiting for earlier ones.
    pub async fn run_step(&mut self, load: Load, rate_per_s: f64, duration_s: u64) -> StepReport {
        let (start_time, initial_counts) = (Instant::now(), self.read_counters());
        let duration = Duration::from_secs(duration_s);
        let content =
            Vec::from_iter((0..PAGE_BYTES).map(|_| self.environment.generate_u64() as u8));
        self.tasks.spawn(self.count_follower_reads(start_time + duration - METRICS_LEAD_TIME));
        let mut arrival_time = start_time;
        loop {
            let fraction = (self.environment.generate_u64() as f64 + 1.0) / u64::MAX as f64;
            arrival_time += Duration::from_secs_f64(-fraction.min(1.0).ln() / rate_per_s);
            if arrival_time >= start_time + duration {
                break;
            }
            if arrival_time > Instant::now() {
                sleep_until(arrival_time).await;
            }
            self.start_operation(load, &content);
            while let Some(result) = self.tasks.try_join_next() {
                result.unwrap();
            }
        }
        sleep_until(start_time + duration).await;
        let counts = self.read_counters();
        let [lookup_count, failover_count, connect_count, client_sent_bytes] =
            std::array::from_fn(|index| counts[index] - initial_counts[index]);
        let mut report = StepReport {
            duration: start_time.elapsed(),
            lookup_count,
            failover_count,
            connect_count,
            client_sent_bytes,
            ..std::mem::take(&mut self.report.lock())
        };
        report.latencies.sort();
        print_report(&report, rate_per_s);
        report
    }

    fn start_operation(&mut self, load: Load, content: &[u8]) {
        let index = self.environment.generate_u64() as usize % self.databases.len();
        let ((database, writer), report) = (&self.databases[index], self.report.clone());
        let start_time = Instant::now();
        report.lock().arrival_count += 1;
        let record_result = move |result: Result<(), ApiError>| match result {
            Ok(()) => report.lock().latencies.push(start_time.elapsed()),
            Err(error) if error.code == ErrorCode::Throttled => report.lock().refusal_count += 1,
            Err(error) => assert!(error.is_retryable(), "{error}"),
        };
        match load {
            Load::Reads => {
                let database = database.clone();
                self.tasks.spawn(async move {
                    let result = database.read_page(0, Lsn(1)).await;
                    record_result(result.map(|page| assert_eq!(page[..8], index.to_le_bytes())));
                });
            }
            Load::Commits { page_count } => {
                let lsn = writer.get_submitted_lsn().next();
                let submission =
                    writer.submit(lsn, page_count, create_records(page_count, content));
                self.tasks.spawn(async move {
                    record_result(async { submission?.await.map(drop) }.await)
                });
            }
        }
    }

    fn read_counters(&self) -> [u64; 4] {
        let (metrics, network) =
            (self.cluster.get_controller(CONTROLLER).encode_metrics(), &self.cluster.network);
        [
            sum_metric(&metrics, r#"requests_total{kind="get_database""#),
            sum_metric(&metrics, "failovers_total "),
            network.count_opened_connections(),
            network.count_sent_bytes(CLIENT_HOST),
        ]
    }

    /// Adds to the report of the step in which each server answers.
    fn count_follower_reads(&self, time: Instant) -> impl Future<Output = ()> + use<> {
        let (environment, counts, report) =
            (self.environment.clone(), self.follower_read_counts.clone(), self.report.clone());
        let server_count = self.config.server_count;
        async move {
            sleep_until(time).await;
            let (environment, counts, report) = (&environment, &counts, &report);
            let count_reads = |index: usize| async move {
                let metrics = fetch_metrics(environment, get_server_id(index).as_str()).await;
                let count = sum_metric(&metrics.unwrap_or_default(), "follower_page_reads_total ");
                let previous_count = std::mem::replace(&mut counts.lock()[index], count);
                report.lock().follower_read_count +=
                    count.checked_sub(previous_count).unwrap_or(count);
            };
            join_all((0..server_count).map(count_reads)).await;
        }
    }

    /// Adds a transfer that ignores congestion, and keeps one stream buffer in the server's queue.
    pub async fn start_bulk_transfer(&mut self, server_index: usize) {
        let receiver =
            Environment::simulated(&self.cluster.network, get_server_id(server_index).as_str());
        let (mut listener, environment) =
            (receiver.network.listen(":0").await.unwrap(), self.environment.clone());
        self.tasks.spawn(async move {
            let mut output =
                environment.network.connect(&listener.get_local_address()).await.unwrap();
            let mut input = listener.accept().await.unwrap().into_stream().await.unwrap();
            let (mut source, mut sink) = (tokio::io::repeat(0), tokio::io::sink());
            _ = tokio::join!(
                tokio::io::copy(&mut source, &mut output),
                tokio::io::copy(&mut input, &mut sink)
            );
        });
    }
}

fn print_report(report: &StepReport, rate_per_s: f64) {
    let compute_rate = |count: u64| count as f64 / report.duration.as_secs_f64();
    println!(
        "offered {rate_per_s:.0}/s, completed {:.1}/s, within 1 s {:.0}/s, p99 {:.0?}, refused {}, \
         lookups {:.0}/s, connects {:.0}/s, follower reads {:.0}/s, failovers {}, client {:.1} MB/s, \
         queue {:.0?}",
        compute_rate(report.latencies.len() as u64),
        report.compute_goodput_per_s(Duration::from_secs(1)),
        report.compute_p99(),
        report.refusal_count,
        compute_rate(report.lookup_count),
        compute_rate(report.connect_count),
        compute_rate(report.follower_read_count),
        report.failover_count,
        compute_rate(report.client_sent_bytes) / 1e6,
        report.max_queueing_delay,
    );
}

/// The first page of each database starts with its index.
async fn create_databases(
    cluster: &Cluster,
    config: CongestedFleetConfig,
) -> Vec<(Database, Writer)> {
    let create_client = |_| {
        let client_config = ClientConfig {
            environment: Environment::simulated(&cluster.network, CLIENT_HOST),
            databases_per_connection: 1,
            max_writer_buffer_bytes: config.max_writer_buffer_bytes,
            ..ClientConfig::new(&format!("{CONTROLLER}:1"), ADMIN_TOKEN)
        };
        Client::new(client_config).unwrap()
    };
    let clients = Vec::from_iter((0..config.client_count).map(create_client));
    let create_database = async |index: usize| {
        let client = &clients[index / config.owner_count % config.client_count];
        let server = Some(get_server_id(index % config.owner_count));
        let options = CreateOptions { server, ..CreateOptions::default() };
        let info = client.create_database(get_database_name(index), options).await.unwrap();
        let database = client.open_database_from_info(info);
        let writer = database.open_writer().await.unwrap();
        writer.submit(Lsn(1), 1, create_records(1, &index.to_le_bytes())).unwrap().await.unwrap();
        (database, writer)
    };
    join_all((0..config.database_count).map(create_database)).await
}
