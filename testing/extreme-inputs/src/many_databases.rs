//! Sends an [`Input`] to many databases at once, on a cold cache and during a fault of the store.
//!
//! The limits of one database do not bound such a load, so it tests those of the server.

use std::{
    fmt,
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagestore_client::{
    Access, ApiError, Client, ClientConfig, CreateOptions, Database, DatabaseStatus, ErrorCode,
    Lsn, Operation, RecordBatchBuilder, Secret,
};
use pagestore_local_cluster::{ClusterConfig, LocalCluster, NodeConfig, PreExecHook, Role, Signal};
use pagestore_platform::Environment;
use pagestore_protocol::Connection;
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep, timeout};

use crate::{Input, choose_one, flood::create_read, read_peak_resident_bytes};

/// Only ends a run that would hang.
const HANG_TIMEOUT: Duration = Duration::from_secs(300);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A client of the run may have opened a further connection, so the wait for those of the flood is limited.
const MAX_CLOSE_DURATION: Duration = Duration::from_secs(20);
const CONNECTION_METRIC: &str = "connections";
const REFUSAL_METRICS: [&str; 2] =
    [r#"request_errors_total{code="throttled"}"#, r#"request_errors_total{code="unavailable"}"#];
const SETUP_CONCURRENCY: usize = 16;
/// These bound the memory and the sockets of this process.
const MAX_TOTAL_COMMIT_BYTES: usize = 512 << 20;
const MAX_TOTAL_CONNECTION_COUNT: usize = 2048;
const LOG_SERVER_DISK_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    None,
    /// Every request takes this long, throughout the run.
    Latency(Duration),
    /// The object server is paused during the flood, and log servers keep the commits durable.
    Outage,
}

#[derive(Debug)]
pub struct ManyDatabasesInput {
    /// What each database gets.
    pub input: Input,
    pub database_count: usize,
    pub store_fault: StoreFault,
}

impl ManyDatabasesInput {
    pub fn generate(seed: u64) -> Self {
        let (mut input, random) = (Input::generate(seed), &mut StdRng::seed_from_u64(!seed));
        let database_count = choose_one(random, &[32, 128, 512]);
        input.commit_bytes = input.commit_bytes.min(MAX_TOTAL_COMMIT_BYTES / 4 / database_count);
        input.flood.connection_count =
            input.flood.connection_count.min(MAX_TOTAL_CONNECTION_COUNT / database_count);
        let latency = StoreFault::Latency(Duration::from_millis(100));
        let store_fault = choose_one(random, &[StoreFault::None, latency, StoreFault::Outage]);
        Self { input, database_count, store_fault }
    }
}

pub struct ServerLimits {
    pub memory_bytes: u64,
    /// An existing cgroup that the page server joins before it starts.
    pub cgroup_directory: Option<PathBuf>,
}

pub struct ManyDatabasesReport {
    pub peak_resident_bytes: u64,
    /// The longest time until a read during the flood was answered or refused.
    pub max_response_time: Duration,
    /// The reads and commits that were refused after the flood, when they were sent one at a time.
    pub healthy_refusal_count: usize,
    probe_count: usize,
    refused_probe_count: usize,
}

impl fmt::Display for ManyDatabasesReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} MiB; {} of {} reads refused in the flood, longest response {} ms; {} refusals afterwards",
            self.peak_resident_bytes >> 20,
            self.refused_probe_count,
            self.probe_count,
            self.max_response_time.as_millis(),
            self.healthy_refusal_count
        )
    }
}

/// Sends `input` to a new cluster. Fails if the server ends, answers wrongly, or refuses a request with an
/// error that is not retryable.
pub async fn run_many_databases(
    executable: &Path,
    store_parent: &Path,
    input: &ManyDatabasesInput,
    limits: &ServerLimits,
    phase_duration: Duration,
) -> Result<ManyDatabasesReport> {
    pagestore_platform::raise_descriptor_limit()?;
    let (directory, store_directory) = (tempfile::tempdir()?, tempfile::tempdir_in(store_parent)?);
    let mut config = ClusterConfig::new(executable, directory.path(), 1);
    config.object_store_directory = Some(store_directory.path().to_owned());
    config.servers[0].memory_bytes = Some(limits.memory_bytes);
    config.servers[0].extra_arguments =
        vec!["--reactor-count=2".into(), "--pin-threads=false".into()];
    if let Some(directory) = &limits.cgroup_directory {
        let path = directory.join("cgroup.procs");
        let file = File::options().write(true).open(&path).with_context(|| format!("{path:?}"))?;
        // SAFETY: the hook makes one `write` call, which is async-signal-safe, and does not allocate.
        let hook = unsafe { PreExecHook::new(move || (&file).write_all(b"0")) };
        config.servers[0].pre_exec_hook = Some(hook);
    }
    match input.store_fault {
        StoreFault::None => {}
        StoreFault::Latency(latency) => config.object_store_latency = latency,
        StoreFault::Outage => {
            let local_disk_bytes = Some(LOG_SERVER_DISK_BYTES);
            config.log_servers = vec![NodeConfig { local_disk_bytes, ..NodeConfig::default() }; 3];
        }
    }
    let cluster = LocalCluster::start(config).await?;
    let result = measure_input(&cluster, input, phase_duration).await;
    let result = result.with_context(|| cluster.get_server(0).read_log_tail());
    for node in cluster.get_nodes().iter().filter(|node| node.is_running()) {
        node.kill().await?;
    }
    result
}

/// One database, with its own token and client.
struct Tenant {
    token: Secret,
    database: Database,
    admin_database: Database,
}

async fn measure_input(
    cluster: &LocalCluster,
    ManyDatabasesInput { input, database_count, store_fault }: &ManyDatabasesInput,
    phase_duration: Duration,
) -> Result<ManyDatabasesReport> {
    let config = ClientConfig {
        request_timeout: HANG_TIMEOUT,
        max_writer_buffer_bytes: MAX_TOTAL_COMMIT_BYTES / database_count,
        ..ClientConfig::new(&cluster.get_controller_url(), cluster.get_admin_token())
    };
    let client = Client::connect(config.clone()).await?;
    let create_tenant = async |index| {
        let options =
            CreateOptions { page_size: Some(input.page_size), ..CreateOptions::default() };
        let id = client.create_database(format!("extreme-{index}").parse()?, options).await?.id;
        let token = client.issue_token(id, Access::Write, Duration::from_secs(3600)).await?.token;
        let tenant =
            Client::connect(ClientConfig { token: token.clone(), ..config.clone() }).await?;
        let (database, admin_database) =
            (tenant.open_database(id).await?, client.open_database(id).await?);
        anyhow::Ok(Tenant { token, database, admin_database })
    };
    let tenants = stream::iter(0..*database_count).map(create_tenant);
    let tenants: Vec<_> = tenants.buffered(SETUP_CONCURRENCY).try_collect().await?;

    let send_commits = async |tenant: &Tenant| {
        let result = input.shape.send_commits(&tenant.database, input.commit_bytes).await;
        // A flood of new writers fences this one.
        let is_expected =
            |error: &ApiError| error.is_retryable() || error.code == ErrorCode::WriterFenced;
        result.or_else(|error| match error.downcast_ref().is_some_and(is_expected) {
            true => Ok(()),
            false => Err(error),
        })
    };
    run_for(phase_duration, try_join_all(tenants.iter().map(send_commits))).await?;
    let statuses = stream::iter(&tenants).map(empty_caches).buffered(SETUP_CONCURRENCY);
    let statuses: Vec<_> = statuses.try_collect().await?;

    let (address, store) =
        (cluster.get_server(0).get_address(), cluster.get_node(Role::ObjectServer, 0));
    let connection = Connection::connect(&Environment::system(), &address, &config.token).await?;
    let connection_count = sum_metrics(cluster, &[CONNECTION_METRIC]).await?;
    let floods = (tenants.iter().zip(&statuses))
        .map(|(tenant, status)| input.flood.send_requests(&address, &tenant.token, status));
    let load = async {
        let commits = tenants.iter().step_by(2).map(send_commits);
        tokio::try_join!(try_join_all(floods), try_join_all(commits))
    };
    if *store_fault == StoreFault::Outage {
        store.send_signal(Signal::STOP)?;
    }
    let load = async {
        let result = run_for(phase_duration, load).await;
        store.send_signal(Signal::CONT)?;
        result
    };
    let end_time = Instant::now() + phase_duration;
    let ((), probes) = tokio::try_join!(load, send_probes(&connection, &statuses, end_time))?;
    // A closed connection gets another turn, whose requests would fence a writer or count as refusals.
    let deadline = Instant::now() + MAX_CLOSE_DURATION;
    while sum_metrics(cluster, &[CONNECTION_METRIC]).await? > connection_count
        && Instant::now() < deadline
    {
        sleep(PROBE_INTERVAL).await;
    }

    stream::iter(&tenants)
        .map(empty_caches)
        .buffered(SETUP_CONCURRENCY)
        .try_collect::<Vec<_>>()
        .await?;
    let refusal_count = sum_metrics(cluster, &REFUSAL_METRICS).await?;
    for tenant in &tenants[..SETUP_CONCURRENCY] {
        check_commit_and_read(&tenant.database).await?;
    }
    Ok(ManyDatabasesReport {
        peak_resident_bytes: read_peak_resident_bytes(cluster.get_server(0))?,
        max_response_time: probes.iter().map(|probe| probe.0).max().unwrap_or_default(),
        healthy_refusal_count: sum_metrics(cluster, &REFUSAL_METRICS).await? - refusal_count,
        probe_count: probes.len(),
        refused_probe_count: probes.iter().filter(|probe| probe.1).count(),
    })
}

/// Cancels `load` after `duration`.
async fn run_for<T>(duration: Duration, load: impl Future<Output = Result<T>>) -> Result<()> {
    timeout(duration, load).await.map_or(Ok(()), |result| result.map(drop))
}

/// Ends the queued commits of the database, and drops its cached layers. Returns its status.
async fn empty_caches(Tenant { admin_database, .. }: &Tenant) -> Result<DatabaseStatus> {
    drop(admin_database.open_writer().await?);
    admin_database.flush().await?;
    admin_database.evict().await?;
    Ok(admin_database.get_status().await?)
}

/// Sends single attempts to read from the databases in turn. Returns the response time of each, and
/// whether it was refused.
async fn send_probes(
    connection: &Connection,
    statuses: &[DatabaseStatus],
    end_time: Instant,
) -> Result<Vec<(Duration, bool)>> {
    let mut probes = Vec::new();
    for status in statuses.iter().filter(|status| status.page_count > 0).cycle() {
        let (start_time, request) = (Instant::now(), create_read(status, status.durable_lsn, 1));
        let response = connection.send(&request, start_time + HANG_TIMEOUT);
        probes.push(tokio::spawn(async move {
            let error = response.await.err();
            ensure!(start_time.elapsed() < HANG_TIMEOUT, "a read got no response");
            ensure!(error.as_ref().is_none_or(ApiError::is_retryable), "a read got {error:?}");
            Ok((start_time.elapsed(), error.is_some()))
        }));
        if start_time >= end_time {
            break;
        }
        sleep(PROBE_INTERVAL).await;
    }
    try_join_all(probes).await?.into_iter().collect()
}

/// Adds to a counter in page 0, whose earlier content is in no cache.
async fn check_commit_and_read(database: &Database) -> Result<()> {
    let (writer, status) = (database.open_writer().await?, database.get_status().await?);
    let read_counter = async |lsn: Lsn| {
        anyhow::Ok(u64::from_le_bytes(database.read_page(0, lsn).await?[..8].try_into()?))
    };
    let counter = if status.page_count > 0 { read_counter(status.durable_lsn).await? } else { 0 };
    let (lsn, mut records) = (status.durable_lsn.next(), RecordBatchBuilder::default());
    records.push(0, Operation::Add { offset: 0, value: 1 });
    writer.submit(lsn, status.page_count.max(1), records.finish())?.await?;
    ensure!(read_counter(lsn).await? == counter.wrapping_add(1), "page 0 is wrong at lsn {lsn}");
    Ok(())
}

/// Returns the sum of the page server's metrics with these `names`.
async fn sum_metrics(cluster: &LocalCluster, names: &[&str]) -> Result<usize> {
    let url = format!("{}/metrics", cluster.get_server(0).get_url());
    let request = pagestore_local_cluster::create_http_client(None)?.get(url).timeout(HANG_TIMEOUT);
    let metrics = request.send().await?.error_for_status()?.text().await?;
    let parse_count = |name| {
        let prefix = format!("pagestore_server_{name} ");
        let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
        anyhow::Ok(value.with_context(|| format!("no metric {prefix}"))?.parse::<usize>()?)
    };
    names.iter().map(parse_count).sum()
}
