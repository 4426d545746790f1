//! A follower with real threads and sockets, which must answer reads itself.

use pagestore_client::{Database, Lsn, Secret};
use pagestore_local_cluster::Role;
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, ReadRequest, Request, Response};
use pagestore_reference::History;
use pagestore_types::{ApiError, ReadTarget, Receipt};
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::support::{
    HANG_TIMEOUT, PAGE_SIZE, TestCluster, append_commit, assert_content, specify_commit,
};

async fn read_replica(
    connection: &Connection,
    database: &Database,
    lsn: Lsn,
) -> Result<Vec<u8>, ApiError> {
    let request = Request::ReadPages(ReadRequest {
        database_id: database.get_id(),
        lsn,
        not_modified_since: None,
        timeout_ms: 20,
        deadline_ms: None,
        pages: [0].into_iter().collect(),
        target: ReadTarget::AnyReplica(Receipt { lsn, tag: 0 }),
    });
    match connection.send(&request, Instant::now() + HANG_TIMEOUT).await? {
        Response::Pages(pages) => Ok(pages.content.to_vec()),
        response => panic!("a read is answered with {response:?}"),
    }
}

#[tokio::test]
async fn a_follower_answers_exactly_through_flushes_compactions_and_moves_until_a_deletion() {
    let cluster = TestCluster::start(|config| {
        config.servers.push(config.servers[0].clone());
        // A failover on a busy machine would make the follower the owner.
        config.controllers[0].extra_arguments.push("--failure-timeout=10m".into());
    })
    .await;
    let (database, mut history) =
        (cluster.create_database("orders").await, History::new(PAGE_SIZE));
    let token = Secret::new(cluster.processes.get_admin_token());
    for is_moved in [true, false] {
        let owner_id = cluster.client.get_database(database.get_id()).await.unwrap().server.id;
        let mut servers = cluster.processes.list_nodes(Role::Server);
        let follower = servers.find(|node| node.get_id() != owner_id.as_str()).unwrap();
        let (environment, address) = (Environment::system(), follower.get_address());
        let connection = Connection::connect(&environment, &address, &token).await.unwrap();
        let mut last_lsn = Lsn::ZERO;
        for round in 0..6 {
            last_lsn = append_commit(&database).await;
            history.append_commit(specify_commit(last_lsn.0).to_reference(PAGE_SIZE));
            let read_all_versions = async {
                for lsn in 1..=last_lsn.0 {
                    let page = loop {
                        // Only a database with traffic has a follower.
                        assert_content(&database, last_lsn).await;
                        match read_replica(&connection, &database, Lsn(lsn)).await {
                            Ok(page) => break page,
                            Err(error) => assert!(error.is_retryable(), "{error}"),
                        }
                        sleep(Duration::from_millis(10)).await;
                    };
                    assert!(page == history.read_page(0, lsn).unwrap(), "LSN {lsn} is wrong");
                }
            };
            let maintain_layers = async {
                if round % 3 == 2 { database.compact().await } else { database.flush().await }
            };
            let (reads, maintenance) =
                tokio::join!(timeout(HANG_TIMEOUT, read_all_versions), maintain_layers);
            reads.expect("the follower answers no read");
            maintenance.unwrap();
        }
        if is_moved {
            let destination = follower.get_id().parse().unwrap();
            cluster.client.move_database(database.get_id(), destination).await.unwrap();
        } else {
            cluster.client.delete_database(database.get_id()).await.unwrap();
            assert!(read_replica(&connection, &database, last_lsn).await.is_err());
        }
    }
}
