//! A deletion and a revocation wait for the lease of a former owner that is cut off, and for nothing else.

use std::time::Duration;

use futures::future::join_all;
use pagestore_client::Access;
use pagestore_commit_log::{LogRecovery, MAX_LEASE_DURATION, MIN_LEASE_DURATION};
use pagestore_log_server::LogServer;
use pagestore_platform::Environment;
use pagestore_protocol::{
    Connection, ReadRequest, Request,
    control::{PrefixRights, ServerState},
};
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::{ApiError, DatabaseId, Lsn, ReadTarget, envelope::FormatLevel};
use tokio::time::{Instant, sleep};

use crate::{drain::start_log_server, harness::*};

const LOG_SERVERS: [&str; 3] = ["log-server-0", "log-server-1", "log-server-2"];
const TOKEN_TTL: Duration = Duration::from_secs(3600);
const MAX_HEALTHY_DURATION: Duration = Duration::from_millis(250);
/// The detection of a failure, the seal, and the wait for followers.
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Delete,
    Purge,
    Revoke,
}

/// What happens between the partition and the call.
#[derive(Clone, Copy, Debug, PartialEq)]
enum History {
    Nothing,
    Failover,
    Move,
    Release,
    SecondFailover,
    ControllerRestart,
}

/// Reads from `server-0` with a database token, whatever the controller says about the route.
struct DirectReader {
    connection: Connection,
    database_id: DatabaseId,
}

impl DirectReader {
    async fn connect(cluster: &Cluster, database_id: DatabaseId) -> Self {
        let issued =
            cluster.client.issue_token(database_id, Access::Read, TOKEN_TTL).await.unwrap();
        let environment = Environment::simulated(&cluster.network, "client");
        let connection =
            Connection::connect(&environment, "server-0:1", &issued.token).await.unwrap();
        Self { connection, database_id }
    }

    async fn read_page(&self) -> Result<(), ApiError> {
        let request = Request::ReadPages(ReadRequest {
            database_id: self.database_id,
            lsn: Lsn(1),
            not_modified_since: None,
            timeout_ms: 0,
            deadline_ms: None,
            pages: [0].into_iter().collect(),
            target: ReadTarget::Owner,
        });
        self.connection.send(&request, Instant::now() + Duration::from_secs(1)).await.map(drop)
    }

    async fn assert_lease_ended(&self, context: &str) {
        let error = self.read_page().await.expect_err(context);
        assert!(error.message.contains("has confirmed this server"), "{context}: {error}");
    }
}

async fn start_cluster(has_log_servers: bool) -> (Cluster, Vec<LogServer>) {
    let cluster = Cluster::start(3).await;
    let hosts = LOG_SERVERS.into_iter().filter(|_| has_log_servers);
    let log_servers = join_all(hosts.map(|host| start_log_server(&cluster, host))).await;
    sleep(Duration::from_secs(30)).await;
    (cluster, log_servers)
}

/// Leaves `server-0` only its clients.
fn cut_off_owner(cluster: &Cluster) {
    for peer in [CONTROLLER, "server-1", "server-2"].into_iter().chain(LOG_SERVERS) {
        cluster.network.partition_hosts("server-0", peer);
    }
    cluster.set_store_disconnected(0, true);
}

/// Returns the duration of the call.
async fn run_call(cluster: &Cluster, call: Call, id: DatabaseId) -> Duration {
    let start_time = Instant::now();
    match call {
        Call::Delete => cluster.client.delete_database(id).await.map(drop),
        Call::Purge => cluster.client.purge_database(id).await.map(drop),
        Call::Revoke => cluster.client.revoke_tokens(id).await,
    }
    .unwrap();
    start_time.elapsed()
}

async fn run_history(cluster: &mut Cluster, history: History, id: DatabaseId) {
    if history == History::Nothing {
        return;
    }
    cluster.wait_for_state(0, ServerState::Down).await;
    let database = cluster.client.open_database(id).await.unwrap();
    database.get_status().await.unwrap();
    let owner_index = parse_server_index(&database.get_server().id);
    match history {
        History::Move => {
            drop(cluster.client.move_database(id, get_server_id(3 - owner_index)).await.unwrap())
        }
        History::Release => database.detach().await.unwrap(),
        History::SecondFailover => cluster.kill_server(owner_index).await,
        History::ControllerRestart => cluster.restart_controller().await,
        History::Nothing | History::Failover => {}
    }
}

async fn check_call_after_partition(call: Call) {
    use History::*;
    for has_log_servers in [false, true] {
        for history in [Nothing, Failover, Move, Release, SecondFailover, ControllerRestart] {
            let context = format!("{call:?} after {history:?}, has_log_servers {has_log_servers}");
            let (mut cluster, _log_servers) = start_cluster(has_log_servers).await;
            let id = cluster.create_counter("orders", 0).await.id;
            let reader = DirectReader::connect(&cluster, id).await;
            cut_off_owner(&cluster);
            run_history(&mut cluster, history, id).await;
            reader.read_page().await.expect(&context);
            let duration = run_call(&cluster, call, id).await;
            reader.assert_lease_ended(&context).await;
            println!("{context}: {duration:?}");
            let lease = if has_log_servers { MIN_LEASE_DURATION } else { MAX_LEASE_DURATION };
            assert!(duration < lease + MAX_FAILOVER_DURATION, "{context}: {duration:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_waits_for_the_lease_of_a_former_owner() {
    check_call_after_partition(Call::Delete).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_for_the_lease_of_a_former_owner() {
    check_call_after_partition(Call::Purge).await;
}

#[tokio::test(start_paused = true)]
async fn a_revocation_waits_for_the_lease_of_a_former_owner() {
    check_call_after_partition(Call::Revoke).await;
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_resumes_a_deletion_waits_for_the_former_owner_in_the_tombstone() {
    for call in [Call::Delete, Call::Purge] {
        let (mut cluster, _) = start_cluster(false).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let (reader, client) = (DirectReader::connect(&cluster, id).await, cluster.client.clone());
        cut_off_owner(&cluster);
        let deletion = async {
            match call {
                Call::Delete => client.delete_database(id).await,
                _ => client.purge_database(id).await,
            }
        };
        let restart = async {
            wait_until(async || {
                cluster.get_manifest(id).await.owner.ownership
                    == pagestore_manifest::Ownership::Deleted
            })
            .await;
            cluster.restart_controller().await;
            reader.read_page().await.unwrap();
        };
        futures::join!(deletion, restart).0.unwrap();
        reader.assert_lease_ended(&format!("{call:?}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_revocation_of_a_prefix_token_waits_for_a_deletion_in_progress() {
    let (cluster, _) = start_cluster(false).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let rights = PrefixRights { access: Some(Access::Read), ..PrefixRights::default() };
    let prefix_token =
        cluster.client.issue_prefix_token(parse_name("ord"), rights, TOKEN_TTL).await.unwrap();
    let reader = DirectReader::connect(&cluster, id).await;
    cut_off_owner(&cluster);
    let revocation = async {
        wait_until(async || cluster.get_manifest(id).await.is_purged()).await;
        reader.read_page().await.unwrap();
        cluster.client.revoke_prefix_token(prefix_token.info.id).await.unwrap();
        reader.assert_lease_ended("after the revocation").await;
    };
    futures::join!(run_call(&cluster, Call::Purge, id), revocation);
}

#[tokio::test(start_paused = true)]
async fn the_revocation_of_a_prefix_token_outlasts_the_deletion_of_a_database_whose_owner_is_unreachable()
 {
    let (cluster, _) = start_cluster(false).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let rights = PrefixRights { access: Some(Access::Read), ..PrefixRights::default() };
    let issued =
        cluster.client.issue_prefix_token(parse_name("ord"), rights, TOKEN_TTL).await.unwrap();
    cluster.network.isolate_host("server-0");
    cluster.set_store_disconnected(0, true);
    let revocation = async {
        sleep(Duration::from_millis(100)).await;
        cluster.client.revoke_prefix_token(issued.info.id).await.unwrap();
        assert!(cluster.client.list_all_databases(true).await.unwrap().is_empty());
    };
    futures::join!(run_call(&cluster, Call::Purge, id), revocation);
}

#[tokio::test(start_paused = true)]
async fn no_call_waits_for_the_lease_of_another_database_or_for_one_that_has_ended() {
    let (mut cluster, _) = start_cluster(false).await;
    let calls = [Call::Revoke, Call::Delete, Call::Purge];
    let (failed_over, healthy) =
        (cluster.create_counters(4, 0).await, cluster.create_counters(3, 1).await);
    sleep(Duration::from_secs(5)).await;
    cut_off_owner(&cluster);
    cluster.wait_for_state(0, ServerState::Down).await;
    for (call, counter) in calls.into_iter().zip(&healthy) {
        let duration = run_call(&cluster, call, counter.id).await;
        assert!(duration < MAX_HEALTHY_DURATION, "{call:?} of a healthy database: {duration:?}");
    }
    sleep(Duration::from_secs(90)).await;
    // A new controller has seen no seal, and the manifests still record the former owner.
    cluster.restart_controller().await;
    sleep(Duration::from_secs(5)).await;
    for (call, counter) in calls.into_iter().zip(&failed_over) {
        let duration = run_call(&cluster, call, counter.id).await;
        assert!(duration < MAX_HEALTHY_DURATION, "{call:?} after the lease: {duration:?}");
    }
    let counter = &failed_over[3];
    cluster.client.open_database(counter.id).await.unwrap().detach().await.unwrap();
    assert_eq!(cluster.get_manifest(counter.id).await.owner.former_owners, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_deletion_stops_waiting_once_a_restarted_server_confirms_the_exit() {
    for (call, is_confirmed) in [(Call::Delete, true), (Call::Purge, true), (Call::Purge, false)] {
        let (mut cluster, _) = start_cluster(false).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let (log_id, client) = (cluster.get_server(0).await.log_id, cluster.client.clone());
        cluster.kill_server(0).await;
        let start_time = Instant::now();
        let deletion = async {
            match call {
                Call::Delete => client.delete_database(id).await,
                _ => client.purge_database(id).await,
            }
        };
        let restart = async {
            sleep(Duration::from_secs(10)).await;
            cluster.start_server_with(0, |it| {
                it.settings.exited_log_id = is_confirmed.then_some(log_id)
            });
        };
        futures::join!(deletion, restart).0.unwrap();
        let expected_s = if is_confirmed { 10..12 } else { 32..35 };
        assert!(
            expected_s.contains(&start_time.elapsed().as_secs()),
            "{call:?}: {:?}",
            start_time.elapsed()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_controller_renews_the_lease_of_a_sealed_log_that_its_catalog_lists_as_live() {
    for restarts_controller in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let reader = DirectReader::connect(&cluster, id).await;
        let log_id = cluster.get_server(0).await.log_id;
        cluster.set_store_disconnected(0, true);
        // A later process of the server does this before it registers.
        let environment = Environment::simulated(&cluster.network, "successor");
        LogRecovery::new(cluster.bucket.clone(), environment).seal(log_id).await.unwrap();
        let deadline = Instant::now() + MAX_LEASE_DURATION;
        if restarts_controller {
            cluster.restart_controller().await;
        }
        reader.read_page().await.unwrap();
        tokio::time::sleep_until(deadline).await;
        reader.assert_lease_ended(&format!("restarts_controller {restarts_controller}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_records_its_former_owner_only_from_format_level_5_on() {
    for (level, expected_count) in [(FormatLevel::V4, 0), (FormatLevel::V5, 1)] {
        let cluster = Cluster::new();
        let environment = Environment::simulated(&cluster.network, "installer");
        create_cluster_at_level(&cluster.bucket, &environment, level).await.unwrap();
        let mut cluster = cluster.start_nodes(3).await;
        let id = cluster.create_counter("orders", 0).await.id;
        cut_off_owner(&cluster);
        run_history(&mut cluster, History::Failover, id).await;
        assert_eq!(cluster.get_manifest(id).await.owner.former_owners.len(), expected_count);
    }
}
