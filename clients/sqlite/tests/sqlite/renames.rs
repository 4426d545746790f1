//! Open connections whose database loses its name.

use pagestore_client::Access;
use pagestore_local_cluster::Role;
use rusqlite::{Connection, ffi::*};

use crate::support::*;

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT_ITEMS: &str = "SELECT count(*) FROM items";

/// Starts a cluster with the database `live` and its branch `restored`.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(1);
    cluster.open_connection("live", "").execute_batch("CREATE TABLE items(value)").unwrap();
    let id = cluster.open_database("live").get_id();
    let branch = cluster.client.create_branch(id, "restored".parse().unwrap(), None);
    cluster.runtime.block_on(branch).unwrap();
    cluster
}

fn rename_database(cluster: &TestCluster, name: &str, new_name: &str) {
    let id = cluster.open_database(name).get_id();
    cluster
        .runtime
        .block_on(cluster.client.rename_database(id, new_name.parse().unwrap()))
        .unwrap();
}

fn count_items(connection: &Connection) -> i64 {
    query_value(connection, COUNT_ITEMS)
}

#[test]
fn a_connection_fails_once_another_database_has_its_name() {
    let cluster = start_cluster();
    let attaching = cluster.open_connection("other", "");
    attaching.execute_batch("ATTACH 'live' AS live").unwrap();
    let connections = [
        cluster.open_connection("live", ""),
        cluster.open_isolated_connection("live", ""),
        cluster.open_connection_with_access("live", Access::Write, ""),
        attaching,
    ];
    let replica = cluster.open_isolated_connection("live", "&max_lag_ms=3600000");
    let (reader, past) =
        (cluster.open_isolated_connection("live", ""), cluster.open_connection("live", "&lsn=1"));
    assert!(connections.iter().chain([&replica]).all(|it| count_items(it) == 0));

    rename_database(&cluster, "live", "damaged");
    connections[0].execute_batch(INSERT).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    assert_eq!(count_items(&reader), 1);
    rename_database(&cluster, "restored", "live");
    for connection in &connections {
        for sql in [INSERT, COUNT_ITEMS, "BEGIN IMMEDIATE"] {
            assert_failure(connection, sql, SQLITE_IOERR_READ);
            assert_last_error(&past, "opened as live has been renamed");
        }
    }
    assert_failure(&reader, INSERT, SQLITE_IOERR_LOCK);
    replica.execute_batch(INSERT).unwrap_err();
    assert_failure(&replica, COUNT_ITEMS, SQLITE_IOERR_READ);
    assert_eq!(count_items(&past), 0);
    assert_eq!(count_items(&cluster.open_connection("live", "")), 0);
    assert_eq!(count_items(&cluster.open_connection("damaged", "")), 1);
}

#[test]
fn without_a_controller_a_connection_fails_after_a_swap() {
    let cluster = start_cluster();
    let connection = cluster.open_connection("live", "&timeout_ms=10000");
    assert_eq!(count_items(&connection), 0);
    rename_database(&cluster, "live", "damaged");
    rename_database(&cluster, "restored", "live");
    cluster.runtime.block_on(cluster.processes.get_node(Role::Controller, 0).kill()).unwrap();
    assert_failure(&connection, INSERT, SQLITE_IOERR_READ);
}

#[test]
fn a_connection_needs_no_controller_once_its_database_has_the_name_again() {
    let cluster = start_cluster();
    let connection = cluster.open_connection_with_access("live", Access::Write, "");
    assert_eq!(count_items(&connection), 0);
    rename_database(&cluster, "live", "damaged");
    assert_failure(&connection, INSERT, SQLITE_IOERR_READ);
    rename_database(&cluster, "damaged", "live");
    connection.execute_batch(INSERT).unwrap();
    cluster.runtime.block_on(cluster.processes.get_node(Role::Controller, 0).kill()).unwrap();
    connection.execute_batch(INSERT).unwrap();
    assert_eq!(count_items(&connection), 2);
}

#[test]
#[should_panic(expected = "the insert is refused")]
fn a_connection_with_a_database_token_continues_while_its_former_name_is_free() {
    let cluster = start_cluster();
    let connection = cluster.open_connection_with_access("live", Access::Write, "");
    assert_eq!(count_items(&connection), 0);
    rename_database(&cluster, "live", "renamed");
    connection.execute_batch(INSERT).expect("the insert is refused");
}

#[test]
#[should_panic(expected = "the insert is refused")]
fn a_connection_needs_no_controller_while_its_former_name_is_free() {
    let cluster = start_cluster();
    let connection = cluster.open_connection("live", "&timeout_ms=10000");
    assert_eq!(count_items(&connection), 0);
    rename_database(&cluster, "live", "renamed");
    cluster.runtime.block_on(cluster.processes.get_node(Role::Controller, 0).kill()).unwrap();
    connection.execute_batch(INSERT).expect("the insert is refused");
}
