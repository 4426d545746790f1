//! A former owner that cannot learn of a deletion or a revocation.

use pagestore_client::{Access, Client, ClientConfig};
use pagestore_local_cluster::{NodeConfig, Signal};
use pagestore_manifest::read_existing_manifest;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request};
use pagestore_types::ReadTarget;
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::{
    outage::connect_to_bucket,
    support::{HANG_TIMEOUT, TestCluster, append_commit},
};

/// A resumed server with a lease answers after 3 s without a confirmation.
const READ_TIMEOUT: Duration = Duration::from_secs(8);

/// The owner is suspended during both calls, and all other nodes after them, so it never reaches one of them.
async fn check_calls_wait_for_the_lease(log_server_count: usize) {
    let cluster = TestCluster::start(|config| {
        config.servers.push(config.servers[0].clone());
        config.log_servers = vec![NodeConfig::default(); log_server_count];
    })
    .await;
    let (processes, owner) = (&cluster.processes, cluster.get_server());
    let count_replicated_logs =
        async || cluster.client.get_cluster().await.unwrap().replication.replicated_log_count;
    let replication = async {
        while log_server_count > 0 && count_replicated_logs().await < 2 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(HANG_TIMEOUT, replication).await.unwrap();
    let mut readers = Vec::new();
    for name in ["purged", "revoked"] {
        let database = cluster.create_database(name).await;
        let database_id = database.get_id();
        cluster.client.move_database(database_id, owner.get_id().parse().unwrap()).await.unwrap();
        let request = Request::ReadPages(ReadRequest {
            database_id,
            lsn: append_commit(&database).await,
            not_modified_since: None,
            timeout_ms: 0,
            deadline_ms: None,
            pages: [0].into_iter().collect(),
            target: ReadTarget::Owner,
        });
        let issued =
            cluster.client.issue_token(database_id, Access::Read, 10 * HANG_TIMEOUT).await.unwrap();
        let connection =
            Connection::connect(&Environment::system(), &owner.get_address(), &issued.token)
                .await
                .unwrap();
        connection.send(&request, Instant::now() + HANG_TIMEOUT).await.unwrap();
        readers.push((database_id, connection, request));
    }

    // Without log servers, the calls outlast the default `request_timeout`.
    let config = ClientConfig::new(&processes.get_controller_url(), processes.get_admin_token());
    let client =
        Client::new(config.with_optional_ca_file(processes.get_ca_file()).unwrap()).unwrap();
    owner.send_signal(Signal::STOP).unwrap();
    tokio::try_join!(client.purge_database(readers[0].0), client.revoke_tokens(readers[1].0))
        .unwrap();
    let other_nodes =
        Vec::from_iter(processes.get_nodes().iter().filter(|node| node.get_id() != owner.get_id()));
    other_nodes.iter().for_each(|node| node.send_signal(Signal::STOP).unwrap());
    owner.send_signal(Signal::CONT).unwrap();
    let deadline = Instant::now() + READ_TIMEOUT;
    let reads = readers.iter().map(|(_, connection, request)| connection.send(request, deadline));
    let results = futures::future::join_all(reads).await;
    other_nodes.iter().for_each(|node| node.send_signal(Signal::CONT).unwrap());
    assert_eq!(
        Vec::from_iter(results.iter().map(Result::is_ok)),
        [false; 2],
        "pages of the purged and the revoked database"
    );
}

#[tokio::test]
async fn a_former_owner_that_is_cut_off_serves_no_purged_data_and_no_revoked_token() {
    tokio::join!(check_calls_wait_for_the_lease(0), check_calls_wait_for_the_lease(3));
}

#[tokio::test]
async fn a_restart_on_the_same_data_directory_ends_the_lease_of_a_crashed_server() {
    let cluster = TestCluster::start(|_| {}).await;
    let database = cluster.create_database("orders").await;
    append_commit(&database).await;
    cluster.get_server().kill().await.unwrap();
    cluster.get_server().start().await.unwrap();
    append_commit(&database).await;
    database.detach().await.unwrap();
    let stored =
        read_existing_manifest(&connect_to_bucket(&cluster), database.get_id()).await.unwrap();
    assert_eq!(stored.manifest.owner.former_owners, [].into());
}
