//! A server that is suspended while its database fails over and is deleted.

use pagestore_client::Secret;
use pagestore_local_cluster::Signal;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request};
use tokio::time::{Duration, Instant, sleep};

use crate::support::{HANG_TIMEOUT, TestCluster, append_commit, assert_content};

#[tokio::test]
async fn resumed_former_owner_serves_no_read_of_a_deleted_database() {
    let cluster = TestCluster::start(|config| config.servers.push(config.servers[0].clone())).await;
    let database = cluster.create_database("orders").await;
    let lsn = append_commit(&database).await;
    assert_content(&database, lsn).await;
    let owner_id = database.get_server().id;
    let mut nodes = cluster.processes.get_nodes().iter();
    let owner = nodes.find(|node| node.get_id() == owner_id.as_str()).unwrap();
    let (address, token) = (owner.get_address(), Secret::new(cluster.processes.get_admin_token()));
    let connection = Connection::connect(&Environment::system(), &address, &token).await.unwrap();
    let request = Request::ReadPages(ReadRequest {
        database_id: database.get_id(),
        lsn,
        not_modified_since: None,
        timeout_ms: 60_000,
        deadline_ms: None,
        pages: [0].into_iter().collect(),
    });
    let read_page = || connection.send(&request, Instant::now() + HANG_TIMEOUT);
    read_page().await.unwrap();

    owner.send_signal(Signal::STOP).unwrap();
    cluster.client.delete_database(database.get_id()).await.unwrap();
    let resume_owner = async {
        sleep(Duration::from_millis(100)).await;
        owner.send_signal(Signal::CONT).unwrap();
    };
    let (result, ()) = tokio::join!(read_page(), resume_owner);
    assert!(result.is_err(), "the former owner has returned a page");
}
