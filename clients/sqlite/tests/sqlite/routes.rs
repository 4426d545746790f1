//! Opens while no controller answers.

use std::{net::TcpListener, sync::mpsc, thread};

use pagestore_client::Access;
use pagestore_local_cluster::Role;
use rusqlite::Connection;

use crate::support::*;

#[test]
fn a_database_opens_without_a_controller_after_many_others_unless_it_has_been_renamed() {
    // It evicts the databases of the whole process.
    if run_in_child_process(&[]) {
        return;
    }
    let cluster = TestCluster::start(1);
    for name in ["items", "orders"] {
        cluster.open_connection(name, "").execute_batch("CREATE TABLE items(value)").unwrap();
    }
    let token = cluster.issue_token("items", Access::Write, 3600);
    (0..300).for_each(|_| drop(cluster.open_isolated_connection("orders", "")));
    let id = cluster.open_database("orders").get_id();
    cluster.runtime.block_on(cluster.client.rename_database(id, "sales".parse().unwrap())).unwrap();
    cluster.runtime.block_on(cluster.processes.get_node(Role::Controller, 0).kill()).unwrap();

    let connection = Connection::open(cluster.create_uri_with_token("items", &token, "")).unwrap();
    connection.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    Connection::open(cluster.create_uri("orders", "")).unwrap_err();
}

#[test]
fn a_failed_open_is_attempted_once() {
    // This loads the extension.
    let _cluster = TestCluster::start(1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let uri = format!("file:items?vfs=pagestore&token=any&url={}", listener.local_addr().unwrap());
    let (sender, attempts) = mpsc::channel();
    thread::spawn(move || listener.incoming().try_for_each(|_socket| sender.send(())));
    Connection::open(uri).unwrap_err();
    assert_eq!(attempts.try_iter().count(), 1);
}
