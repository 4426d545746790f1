//! Checks the isolation of databases against generated inputs, on a real server process.
//!
//! A seed selects an [`Input`]: commits of an extreme shape, and then a flood of one kind of request on
//! the database that they have built. A client sends it with a token for that database, while an
//! observer reads from and commits to another one. A [`ManyDatabasesInput`] sends it to many databases.

mod commits;
mod flood;
mod many_databases;
mod observer;

use std::{fmt, path::Path, time::Duration};

use anyhow::{Context, Result};
use pagestore_client::{Access, Client, ClientConfig, CreateOptions, Lsn, PageSize};
use pagestore_local_cluster::{ClusterConfig, LocalCluster, Node};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{sleep, timeout};

pub use crate::many_databases::{
    ManyDatabasesInput, ManyDatabasesReport, ServerLimits, StoreFault, run_many_databases,
};
use crate::{
    commits::CommitShape,
    flood::{Flood, RequestKind, ResponseHandling},
    observer::{Delays, Observer},
};

const MEMORY_LIMIT_BYTES: u64 = 512 << 20;
const FIRST_COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct Input {
    page_size: PageSize,
    shape: CommitShape,
    commit_bytes: usize,
    flood: Flood,
}

fn choose_one<T: Copy>(random: &mut StdRng, options: &[T]) -> T {
    *options.choose(random).expect("there is an option")
}

impl Input {
    /// Consecutive seeds cover every pair of a commit shape and a request kind, because the two counts
    /// have no common divisor.
    pub fn generate(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        Self {
            page_size: choose_one(random, &[PageSize::MIN, PageSize::DEFAULT, PageSize::MAX]),
            shape: CommitShape::ALL[seed as usize % CommitShape::ALL.len()],
            commit_bytes: choose_one(random, &[1, 60_000, 250_000, 1 << 20, 8 << 20, 100 << 20]),
            flood: Flood {
                kind: RequestKind::ALL[seed as usize % RequestKind::ALL.len()],
                connection_count: choose_one(random, &[1, 16, 400]),
                responses: choose_one(random, &ResponseHandling::OPTIONS),
            },
        }
    }
}

pub struct Report {
    delays_during_commits: Delays,
    delays_during_flood: Delays,
    commit_count: u64,
    peak_resident_bytes: u64,
}

impl Report {
    pub fn is_within_memory_limit(&self) -> bool {
        self.peak_resident_bytes <= MEMORY_LIMIT_BYTES
    }

    pub fn get_max_delay(&self) -> Duration {
        self.delays_during_commits.get_max_delay().max(self.delays_during_flood.get_max_delay())
    }

    /// Returns the delay of a read in the reactor's CPU time, as the higher of the phases' medians.
    /// Unlike [`Self::get_max_delay`], it needs no quiet machine.
    pub fn get_median_cpu_delay(&self) -> Duration {
        self.delays_during_commits.median_reactor.max(self.delays_during_flood.median_reactor)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} of {} MiB; during {} commits: {}; during the flood: {}",
            self.peak_resident_bytes >> 20,
            MEMORY_LIMIT_BYTES >> 20,
            self.commit_count,
            self.delays_during_commits,
            self.delays_during_flood
        )
    }
}

/// Sends `input` to a new cluster. Fails if the server ends, or refuses or misanswers the observer.
pub async fn run_input(
    executable: &Path,
    store_parent: &Path,
    input: &Input,
    phase_duration: Duration,
) -> Result<Report> {
    // Otherwise the flood's sockets grow the descriptor table, which blocks the observer's `open` calls.
    pagestore_platform::raise_descriptor_limit()?;
    let directory = tempfile::tempdir()?;
    let mut config = ClusterConfig::new(executable, directory.path(), 1);
    // A real object store shares no disk with the server.
    let store_directory = tempfile::tempdir_in(store_parent)?;
    config.object_store_directory = Some(store_directory.path().to_owned());
    config.servers[0].memory_bytes = Some(MEMORY_LIMIT_BYTES);
    // With one reactor, the two databases cannot avoid each other.
    config.servers[0].extra_arguments = vec!["--reactor-count=1".into()];
    let cluster = LocalCluster::start(config).await?;
    let result = measure_input(&cluster, input, phase_duration).await;
    let result = result.with_context(|| cluster.get_server(0).read_log_tail());
    for node in cluster.get_nodes().iter().filter(|node| node.is_running()) {
        node.kill().await?;
    }
    result
}

async fn measure_input(
    cluster: &LocalCluster,
    input: &Input,
    phase_duration: Duration,
) -> Result<Report> {
    let config = ClientConfig::new(&cluster.get_controller_url(), cluster.get_admin_token());
    let client = Client::connect(config.clone()).await?;
    let options = CreateOptions { page_size: Some(input.page_size), ..CreateOptions::default() };
    let id = client.create_database("extreme".parse()?, options).await?.id;
    let token = client.issue_token(id, Access::Write, Duration::from_secs(3600)).await?.token;
    let tenant = Client::connect(ClientConfig { token: token.clone(), ..config.clone() }).await?;
    let database = tenant.open_database(id).await?;
    let observer =
        Observer::create(config, cluster.get_server(0).get_pid().context("the server has ended")?)
            .await?;

    let commits = async {
        let wait_for_end = async {
            sleep(phase_duration).await;
            database.read_changes(Lsn::ZERO, FIRST_COMMIT_TIMEOUT).await
        };
        tokio::select! {
            result = input.shape.send_commits(&database, input.commit_bytes) => result,
            result = wait_for_end => Ok(result.map(drop)?),
        }
    };
    let delays_during_commits = observer.measure_delays(commits).await?;
    // The fence ends the commits that are still queued.
    drop(client.open_database(id).await?.open_writer().await?);
    let status = database.get_status().await?;
    let address = cluster.get_server(0).get_address();
    let flood = input.flood.send_requests(&address, &token, &status);
    Ok(Report {
        delays_during_commits,
        delays_during_flood: observer
            .measure_delays(async { timeout(phase_duration, flood).await.unwrap_or(Ok(())) })
            .await?,
        commit_count: status.durable_lsn.0,
        peak_resident_bytes: read_peak_resident_bytes(cluster.get_server(0))?,
    })
}

fn read_peak_resident_bytes(server: &Node) -> Result<u64> {
    let pid = server.get_pid().context("the server has ended")?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(value.context("the process status has no VmHWM")?.trim().parse::<u64>()? << 10)
}
