//! Connections that stay open while the bucket is restored from a copy, which reuses LSNs.

use std::process::Command;

use pagestore_client::WriterToken;
use pagestore_local_cluster::Role;
use rusqlite::ffi::*;

use crate::support::*;

/// Stops all nodes, runs `script` with the object server's directory as `$0`, and starts them.
fn run_offline(cluster: &TestCluster, script: &str) {
    let nodes = [Role::Server, Role::Controller, Role::ObjectServer]
        .map(|role| cluster.processes.get_node(role, 0));
    cluster.runtime.block_on(async {
        for node in nodes {
            node.stop().await.unwrap();
        }
        let status =
            Command::new("sh").args(["-ec", script]).arg(nodes[2].get_data_directory()).status();
        assert!(status.unwrap().success());
        cluster.processes.start_stopped_nodes(true).await.unwrap();
    });
}

#[test]
fn open_connections_never_mix_the_discarded_history_with_the_new_one() {
    let cluster = TestCluster::start(1);
    let [idle, ahead, reading, writing] =
        [(); 4].map(|()| cluster.open_isolated_connection("items", ""));
    idle.execute_batch("CREATE TABLE items(value)").unwrap();
    run_offline(&cluster, r#"cp -a "$0" "$0.copy""#);
    let create_sql = |first_table: &str, second_table: &str, value: &str| {
        format!(
            "CREATE TABLE {first_table} AS SELECT '{first_table}' AS value;
             CREATE TABLE {second_table} AS SELECT '{second_table}' AS value;
             INSERT INTO items VALUES ('{value}')"
        )
    };
    idle.execute_batch(&create_sql("first", "second", "discarded")).unwrap();
    assert_eq!(query_value::<String>(&ahead, "SELECT value FROM items"), "discarded");
    reading.execute_batch("BEGIN; SELECT * FROM first WHERE value = ''").unwrap();
    writing.execute_batch("BEGIN; UPDATE items SET value = value || '!'").unwrap();
    run_offline(&cluster, r#"rm -r "$0"; mv "$0.copy" "$0""#);

    assert_eq!(query_value::<i64>(&ahead, "SELECT count(*) FROM items"), 0);
    ahead.execute_batch(&create_sql("second", "first", "current")).unwrap();
    assert_eq!(get_lsn(&ahead), get_lsn(&idle));
    assert_failure(&reading, "SELECT * FROM items", SQLITE_IOERR_READ);
    assert_last_error(&reading, "discarded by a restore");
    writing.execute_batch("COMMIT").unwrap_err();
    drop(writing);
    assert_eq!(query_value::<String>(&idle, "SELECT value FROM first"), "first");
    idle.busy_timeout(std::time::Duration::from_secs(120)).unwrap();
    idle.execute_batch("INSERT INTO items VALUES ('new'); CREATE TABLE third(value)").unwrap();
    let verifier = cluster.open_isolated_connection("items", "");
    assert_eq!(query_value::<i64>(&verifier, "PRAGMA schema_version"), 4);
    for connection in [idle, ahead, verifier] {
        let values: String = query_value(&connection, "SELECT group_concat(value) FROM items");
        assert_eq!(values, "current,new");
        assert_integrity(&connection);
    }
}

#[test]
fn a_restore_is_detected_after_the_server_has_forgotten_the_epoch() {
    let cluster = TestCluster::start(1);
    let [writer, reader] = [(); 2].map(|()| cluster.open_isolated_connection("items", ""));
    let sql = "CREATE TABLE first AS SELECT 0 AS value; CREATE TABLE second AS SELECT 0 AS value";
    writer.execute_batch(sql).unwrap();
    let update_tables = |value: u32| {
        let sql = format!(
            "BEGIN; UPDATE first SET value = {value}; UPDATE second SET value = {value}; COMMIT"
        );
        writer.execute_batch(&sql).unwrap();
    };
    run_offline(&cluster, r#"cp -a "$0" "$0.copy""#);
    update_tables(1);
    reader.execute_batch("BEGIN").unwrap();
    assert_eq!(query_value::<i64>(&reader, "SELECT value FROM first"), 1);
    let database = cluster.open_database("items");
    let get_epoch = || cluster.runtime.block_on(database.get_status()).unwrap().writer_epoch;
    let discarded_epoch = get_epoch();
    run_offline(&cluster, r#"rm -r "$0"; mv "$0.copy" "$0""#);
    update_tables(2);
    // Each attachment starts its epochs after a random gap.
    while get_epoch() < discarded_epoch {
        run_offline(&cluster, "true");
        update_tables(3);
        update_tables(2);
    }
    cluster.runtime.block_on(async {
        let mut requests = tokio::task::JoinSet::new();
        for token in 1..=1500 {
            let database = database.clone();
            requests.spawn(async move { database.open_epoch(WriterToken::new(token, 0)).await });
            if requests.len() >= 32 {
                requests.join_next().await;
            }
        }
        requests.join_all().await;
    });
    assert_failure(&reader, "SELECT * FROM second WHERE value = 1", SQLITE_IOERR_READ);
    assert_last_error(&reader, "discarded by a restore");
}
