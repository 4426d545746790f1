//! A cluster with one server, and databases whose content is known.

use std::time::Duration;

use pagestore_client::{Client, ClientConfig, CreateOptions, Database, Lsn, PageSize};
use pagestore_fault_runner::{CommitSpecification, observation::fetch_metric};
use pagestore_local_cluster::{ClusterConfig, Node, TemporaryCluster};
use pagestore_reference::History;
use tokio::time::{sleep, timeout};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagestore");
pub const PAGE_SIZE: usize = 4096;
/// Only ends a test that would hang.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(120);
/// The limit of P4.
pub const SHUTDOWN_LIMIT: Duration = Duration::from_secs(30);

/// Returns the words of `$SERVER_ARGUMENTS`, such as `--pin-threads`.
pub fn get_server_arguments() -> Vec<String> {
    let arguments = std::env::var("SERVER_ARGUMENTS").unwrap_or_default();
    arguments.split_whitespace().map(String::from).collect()
}

/// Returns a `field` of the process status, such as `VmHWM`.
pub fn read_memory_bytes(node: &Node, field: &str) -> u64 {
    let path = format!("/proc/{}/status", node.get_pid().unwrap());
    let status = std::fs::read_to_string(path).unwrap();
    let value =
        status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':')).unwrap();
    value.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

pub struct TestCluster {
    pub processes: TemporaryCluster,
    pub client: Client,
}

impl TestCluster {
    pub async fn start(adjust: impl FnOnce(&mut ClusterConfig)) -> Self {
        let adjust = |config: &mut ClusterConfig| {
            config.servers[0].extra_arguments.extend(get_server_arguments());
            adjust(config);
        };
        let processes = TemporaryCluster::start(EXECUTABLE, 1, adjust).await;
        let config = ClientConfig {
            request_timeout: HANG_TIMEOUT,
            ..ClientConfig::new(&processes.get_controller_url(), processes.get_admin_token())
        };
        let config = config.with_optional_ca_file(processes.get_ca_file()).unwrap();
        Self { processes, client: Client::new(config).unwrap() }
    }

    pub fn get_server(&self) -> &Node {
        self.processes.get_server(0)
    }

    pub async fn get_metric(&self, name: &str) -> u64 {
        fetch_metric(self.get_server(), &format!("pagestore_server_{name}")).await.unwrap()
    }

    pub async fn wait_for_metric(&self, name: &str, condition: impl Fn(u64) -> bool) {
        let polling = async {
            while !condition(self.get_metric(name).await) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(HANG_TIMEOUT, polling).await.unwrap_or_else(|_| panic!("{name} did not change"));
    }

    pub async fn create_database(&self, name: &str) -> Database {
        let page_size = PageSize::try_from(PAGE_SIZE as u64).ok();
        let options = CreateOptions { page_size, ..CreateOptions::default() };
        let info = self.client.create_database(name.parse().unwrap(), options).await.unwrap();
        self.client.open_database_from_info(info)
    }
}

/// Returns the commit that every test database has at `lsn`.
pub fn specify_commit(lsn: u64) -> CommitSpecification {
    CommitSpecification { previous_lsn: lsn - 1, lsn, page_count: 1, record_count: 4, seed: lsn }
}

/// Appends one commit in a new epoch, and returns its LSN.
pub async fn append_commit(database: &Database) -> Lsn {
    let writer = database.open_writer().await.unwrap();
    let commit = specify_commit(writer.get_durable_lsn().0 + 1).to_commit(PAGE_SIZE);
    writer.submit_commit(commit).unwrap().await.unwrap()
}

pub async fn assert_content(database: &Database, lsn: Lsn) {
    let mut history = History::new(PAGE_SIZE);
    (1..=lsn.0).for_each(|lsn| history.append_commit(specify_commit(lsn).to_reference(PAGE_SIZE)));
    let page = database.read_page(0, lsn).await.unwrap();
    assert!(page == history.read_page(0, lsn.0).unwrap(), "{database:?} is wrong at LSN {lsn}");
}
