//! One database has a stuck task while all databases of a server shut down.

use std::{
    cell::RefCell,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use pagestore_client::{ApiError, Database, Lsn, Secret, ServerId};
use pagestore_local_cluster::Role;
use pagestore_platform::{Environment, FailpointAction};
use pagestore_protocol::{
    Connection, FrameWriter, PROTOCOL_VERSION, ReadRequest, Request, RequestId,
    control::{FailpointCommand, FailpointRequest, ServerRequest},
};
use serde_json::{Value, json};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};

use crate::{
    observer::Observer,
    support::{
        HANG_TIMEOUT, PAGE_SIZE, SHUTDOWN_LIMIT, TestCluster, append_commit, assert_content,
        specify_commit,
    },
};

const INGEST: &str = "ingest.before_apply";
const FLUSH: &str = "flush.before_upload";
const COMPACTION: &str = "compaction.before_upload";
const EVICTION: &str = "eviction.after_selection";
const DOWNLOAD: &str = "download.before_request";
const FAILPOINTS: [&str; 5] = [INGEST, FLUSH, COMPACTION, EVICTION, DOWNLOAD];
const ACTIONS: [FailpointAction; 3] =
    [FailpointAction::Pause, FailpointAction::Spin, FailpointAction::Block];
const SMALL_DATABASE_COUNT: usize = 20;
const SETUP_CONCURRENCY: usize = 128;
/// How long the released task is observed. It resumes within microseconds.
const OBSERVATION_DURATION: Duration = Duration::from_millis(500);

/// Calls the server directly, because the client library would attach a released database again.
/// The controller would do so too after a slow request, so it is stopped once all databases exist.
struct Scenario {
    cluster: TestCluster,
    connection: Connection,
    request_log_path: PathBuf,
    other_databases: Vec<Database>,
    /// One for each remaining shutdown. None has been attached yet.
    unused_databases: RefCell<Vec<Database>>,
    /// Whether databases are released as in a move, after which the source still serves reads.
    has_read_period: bool,
}

impl Scenario {
    async fn start(database_count: usize, shutdown_count: usize) -> Self {
        let scenario = Self::start_with_controller(1, database_count, shutdown_count).await;
        scenario.cluster.processes.get_node(Role::Controller, 0).kill().await.unwrap();
        scenario
    }

    async fn start_with_controller(
        server_count: usize,
        database_count: usize,
        shutdown_count: usize,
    ) -> Self {
        let mut request_log_path = PathBuf::new();
        let cluster = TestCluster::start(|config| {
            config.servers.resize(server_count, config.servers[0].clone());
            request_log_path = config.data_directory.join("requests.jsonl");
            let argument = format!("--request-log={}", request_log_path.display());
            config.object_servers[0].extra_arguments.push(argument);
            config.servers[0].extra_arguments.push("--enable-failpoints".to_owned());
        })
        .await;
        // Every database starts on the first server, and stays there.
        for index in 1..server_count {
            let id = cluster.processes.get_server(index).get_id().parse().unwrap();
            cluster.client.drain_server(id).await.unwrap();
        }
        let (address, token) =
            (cluster.get_server().get_address(), cluster.processes.get_admin_token());
        let connection = Connection::connect(&Environment::system(), &address, &Secret::new(token))
            .await
            .unwrap();
        let mut other_databases: Vec<_> = stream::iter(1..database_count + shutdown_count)
            .map(async |index| cluster.create_database(&format!("database-{index}")).await)
            .buffered(SETUP_CONCURRENCY)
            .collect()
            .await;
        let unused_databases = RefCell::new(other_databases.split_off(database_count - 1));
        Self {
            cluster,
            connection,
            request_log_path,
            other_databases,
            unused_databases,
            has_read_period: false,
        }
    }

    fn take_unused_database(&self) -> Database {
        self.unused_databases.borrow_mut().pop().expect("shutdown_count is too low")
    }

    async fn call_server(
        &self,
        database: &Database,
        request: ServerRequest,
    ) -> Result<Value, ApiError> {
        self.connection.call_server(database.get_id(), request, HANG_TIMEOUT).await
    }

    /// Returns how often the failpoint has been reached.
    async fn control_failpoint(
        &self,
        database: &Database,
        name: &str,
        command: FailpointCommand,
    ) -> u64 {
        let request = ServerRequest::Failpoint(FailpointRequest { name: name.to_owned(), command });
        self.call_server(database, request).await.unwrap().as_u64().unwrap()
    }

    /// Attaches the other databases and gives each an unflushed commit.
    async fn write_other_databases(&self) {
        let write_database = async |database| {
            self.call_server(database, ServerRequest::Attach).await.unwrap();
            append_commit(database).await;
        };
        stream::iter(&self.other_databases)
            .for_each_concurrent(SETUP_CONCURRENCY, write_database)
            .await;
    }

    /// Releases `database` and all others at once, and prints how long they took.
    async fn shut_down_databases(&self, description: &str, database: &Database) {
        let shutdown_count = self.cluster.get_metric("shutdowns_total").await;
        let start_time = Instant::now();
        let release_database = async |database: &Database| {
            let has_read_period = self.has_read_period;
            let successor = has_read_period.then(|| database.get_server());
            self.call_server(database, ServerRequest::Release { successor, has_read_period })
                .await
                .unwrap();
            start_time.elapsed()
        };
        let databases = [database].into_iter().chain(&self.other_databases);
        let durations = join_all(databases.map(release_database)).await;
        let (duration, other_duration) = (durations[0], *durations[1..].iter().max().unwrap());
        println!(
            "{description}: {duration:.2?}; {} others: {other_duration:.2?}",
            durations.len() - 1
        );
        assert!(duration.max(other_duration) < SHUTDOWN_LIMIT);
        self.cluster.wait_for_metric("attachment_count", |count| count == 0).await;
        // Such a release is answered before its shutdown has ended.
        if self.has_read_period {
            let expected = shutdown_count + durations.len() as u64;
            self.cluster.wait_for_metric("shutdowns_total", |count| count == expected).await;
            assert!(start_time.elapsed() < SHUTDOWN_LIMIT);
        }
    }

    /// Returns the server's log lines that report stuck tasks of `database`.
    fn list_reports(&self, database: &Database) -> Vec<String> {
        let log = fs::read_to_string(self.cluster.get_server().get_log_path()).unwrap();
        let is_report = |line: &&str| {
            line.contains("stuck_tasks") && line.contains(&database.get_id().to_string())
        };
        log.lines().filter(is_report).map(str::to_owned).collect()
    }

    /// Returns a database with two layers and an unflushed commit, and a request that makes it
    /// reach `failpoint`.
    async fn prepare_database(&self, failpoint: &str) -> (Database, Request) {
        let database = self.take_unused_database();
        let database_id = database.get_id();
        // A final flush leaves its layer in no cache, so a read at LSN 1 needs a download.
        append_commit(&database).await;
        self.call_server(
            &database,
            ServerRequest::Release { successor: None, has_read_period: false },
        )
        .await
        .unwrap();
        self.call_server(&database, ServerRequest::Attach).await.unwrap();
        append_commit(&database).await;
        database.flush().await.unwrap();
        let lsn = append_commit(&database).await;
        let create_control = |request| Request::Server { database_id, request: Box::new(request) };
        let request = match failpoint {
            INGEST => Request::Commit(pagestore_protocol::CommitRequest {
                database_id,
                epoch: database.get_status().await.unwrap().writer_epoch,
                is_pipelined: false,
                part_count: 0,
                commit: specify_commit(lsn.0 + 1).to_commit(PAGE_SIZE),
                accepts_receipt: false,
            }),
            FLUSH => create_control(ServerRequest::Flush),
            COMPACTION => create_control(ServerRequest::Compact),
            EVICTION => create_control(ServerRequest::Evict),
            _ => create_read(&database, Lsn(1), 1),
        };
        (database, request)
    }

    async fn check_stuck_task(&self, failpoint: &str, action: FailpointAction) {
        self.write_other_databases().await;
        let name = format!("{}-{action:?}", failpoint.split('.').next().unwrap()).to_lowercase();
        let (database, request) = self.prepare_database(failpoint).await;
        let stuck_count = self.cluster.get_metric("stuck_shutdowns_total").await;
        self.control_failpoint(&database, failpoint, FailpointCommand::Arm { action }).await;
        let response = self.connection.send(&request, (Instant::now() + HANG_TIMEOUT).into());
        let wait = FailpointCommand::Wait { timeout_ms: HANG_TIMEOUT.as_millis() as u32 };
        assert!(self.control_failpoint(&database, failpoint, wait).await > 0, "{name}");

        let mut observer =
            Observer::start(self.cluster.get_server(), &self.request_log_path, database.get_id());
        self.shut_down_databases(&name, &database).await;
        assert!(response.await.unwrap_err().is_retryable(), "{name}");
        // An await is cancelled. Only an occupied thread outlasts the shutdown.
        let expected_count = usize::from(action != FailpointAction::Pause);
        let reports = self.list_reports(&database);
        reports.iter().for_each(|report| println!("  {report}"));
        assert_eq!(reports.len(), expected_count, "{name}");
        let added_count = self.cluster.get_metric("stuck_shutdowns_total").await - stuck_count;
        assert_eq!(added_count, expected_count as u64, "{name}");
        // The shutdown's own operations show that the observer works.
        assert!(!observer.take_object_requests().is_empty(), "{name}");
        assert!(!observer.take_file_events().is_empty(), "{name}");

        self.control_failpoint(&database, failpoint, FailpointCommand::Release).await;
        sleep(OBSERVATION_DURATION).await;
        assert_eq!(observer.take_file_events(), [""; 0], "{name}");
        assert_eq!(observer.take_object_requests(), [""; 0], "{name}");

        self.call_server(&database, ServerRequest::Attach).await.unwrap();
        assert_content(&database, database.get_status().await.unwrap().durable_lsn).await;
        self.call_server(
            &database,
            ServerRequest::Release { successor: None, has_read_period: false },
        )
        .await
        .unwrap();
    }

    async fn check_client_that_never_reads(&self) {
        self.write_other_databases().await;
        let database = self.take_unused_database();
        let lsn = append_commit(&database).await;
        let hello =
            json!({"version": PROTOCOL_VERSION, "token": self.cluster.processes.get_admin_token()})
                .to_string();
        let length = (hello.len() as u32).to_le_bytes();
        let handshake = [b"\x89PGS", &length[..], &1_u32.to_le_bytes(), &[0; 8], hello.as_bytes()];
        let mut stream = TcpStream::connect(self.cluster.get_server().get_address()).await.unwrap();
        stream.write_all(&handshake.concat()).await.unwrap();
        // The responses have 25 MiB, which is more than the socket buffers hold.
        let mut writer = FrameWriter::new();
        (1..=50)
            .for_each(|id| writer.push_request(RequestId(id), &create_read(&database, lsn, 128)));
        writer.flush(&mut stream).await.unwrap();
        self.cluster.wait_for_metric("connection_buffer_bytes", |byte_count| byte_count > 0).await;

        self.shut_down_databases("client that never reads", &database).await;
        assert_eq!(self.list_reports(&database), [""; 0]);
    }
}

fn create_read(database: &Database, lsn: Lsn, page_count: usize) -> Request {
    Request::ReadPages(ReadRequest {
        database_id: database.get_id(),
        lsn,
        not_modified_since: None,
        timeout_ms: HANG_TIMEOUT.as_millis() as u32,
        deadline_ms: None,
        pages: vec![0; page_count].into(),
        target: pagestore_types::ReadTarget::Owner,
    })
}

async fn check_failpoint(failpoint: &str) {
    let scenario = Scenario::start(SMALL_DATABASE_COUNT, ACTIONS.len()).await;
    for action in ACTIONS {
        scenario.check_stuck_task(failpoint, action).await;
    }
}

#[tokio::test]
async fn stuck_tasks_delay_no_drain_of_a_running_controller() {
    let stuck_count = FAILPOINTS.len() * ACTIONS.len();
    let scenario = Scenario::start_with_controller(2, SMALL_DATABASE_COUNT, stuck_count).await;
    let (client, processes) = (&scenario.cluster.client, &scenario.cluster.processes);
    let [source, destination] =
        [0, 1].map(|index| processes.get_server(index).get_id().parse::<ServerId>().unwrap());
    scenario.write_other_databases().await;
    let mut stuck_tasks = Vec::new();
    for failpoint in FAILPOINTS {
        for action in ACTIONS {
            stuck_tasks.push((failpoint, action, scenario.prepare_database(failpoint).await));
        }
    }
    let mut responses = Vec::new();
    for &(failpoint, action, (ref database, ref request)) in &stuck_tasks {
        scenario.control_failpoint(database, failpoint, FailpointCommand::Arm { action }).await;
        responses.push(scenario.connection.send(request, (Instant::now() + HANG_TIMEOUT).into()));
        let wait = FailpointCommand::Wait { timeout_ms: HANG_TIMEOUT.as_millis() as u32 };
        assert!(scenario.control_failpoint(database, failpoint, wait).await > 0, "{failpoint}");
    }

    let server = scenario.cluster.get_server();
    let mut observers: Vec<_> = (stuck_tasks.iter())
        .map(|(_, _, (it, _))| Observer::start(server, &scenario.request_log_path, it.get_id()))
        .collect();
    let shutdown_count = scenario.cluster.get_metric("shutdowns_total").await;

    client.activate_server(destination).await.unwrap();
    let start_time = Instant::now();
    client.drain_server(source).await.unwrap();
    assert!(start_time.elapsed() < SHUTDOWN_LIMIT, "{:?}", start_time.elapsed());
    // A failover of the source would have ended this process, and its count.
    let expected_count = shutdown_count + (stuck_count + scenario.other_databases.len()) as u64;
    scenario.cluster.wait_for_metric("shutdowns_total", |count| count >= expected_count).await;
    for ((failpoint, _, (database, _)), observer) in stuck_tasks.iter().zip(&mut observers) {
        assert!(!observer.take_file_events().is_empty(), "{failpoint}");
        scenario.control_failpoint(database, failpoint, FailpointCommand::Release).await;
    }
    sleep(OBSERVATION_DURATION).await;
    for observer in &mut observers {
        assert_eq!(observer.take_file_events(), [""; 0]);
    }
    let stuck_databases = stuck_tasks.iter().map(|(_, _, (database, _))| database);
    for database in stuck_databases.chain(&scenario.other_databases) {
        assert_content(database, database.get_status().await.unwrap().durable_lsn).await;
    }
}

#[tokio::test]
async fn stuck_ingest_delays_no_shutdown_and_starts_nothing_later() {
    check_failpoint(INGEST).await;
}

#[tokio::test]
async fn stuck_flush_delays_no_shutdown_and_starts_nothing_later() {
    check_failpoint(FLUSH).await;
}

#[tokio::test]
async fn stuck_compaction_delays_no_shutdown_and_starts_nothing_later() {
    check_failpoint(COMPACTION).await;
}

#[tokio::test]
async fn stuck_eviction_delays_no_shutdown_and_starts_nothing_later() {
    check_failpoint(EVICTION).await;
}

#[tokio::test]
async fn stuck_download_delays_no_shutdown_and_starts_nothing_later() {
    check_failpoint(DOWNLOAD).await;
}

#[tokio::test]
async fn stuck_task_starts_nothing_after_a_read_period() {
    let check_stuck_task = async |failpoint| {
        let scenario = Scenario { has_read_period: true, ..Scenario::start(2, 1).await };
        scenario.check_stuck_task(failpoint, FailpointAction::Block).await;
        // Dropping a cluster blocks this thread until its processes have exited, so all end together.
        scenario
    };
    join_all(FAILPOINTS.map(check_stuck_task)).await;
}

#[tokio::test]
async fn stuck_client_delays_no_shutdown() {
    Scenario::start(SMALL_DATABASE_COUNT, 1).await.check_client_that_never_reads().await;
}

#[tokio::test]
#[ignore = "takes minutes; its output compares the durations with those without a stuck task"]
async fn every_stuck_task_among_2000_databases() {
    let scenario = Scenario::start(2000, FAILPOINTS.len() * (1 + ACTIONS.len()) + 1).await;
    for failpoint in FAILPOINTS {
        scenario.write_other_databases().await;
        let (database, _) = scenario.prepare_database(failpoint).await;
        scenario.shut_down_databases("no stuck task", &database).await;
        for action in ACTIONS {
            scenario.check_stuck_task(failpoint, action).await;
        }
    }
    scenario.check_client_that_never_reads().await;
}
