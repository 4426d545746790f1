//! The first commit creates a database.

use std::{sync::Barrier, thread, time::Duration};

use pagestore_client::Access;
use rusqlite::ffi::*;

use crate::support::*;

const COUNT_TABLES: &str = "SELECT count(*) FROM sqlite_schema";

#[test]
fn a_transaction_that_stores_nothing_creates_no_database() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("absent", "");
    let large_write =
        "PRAGMA cache_size = 2; BEGIN; CREATE TABLE items AS SELECT zeroblob(9000000)";
    for sql in [
        "BEGIN IMMEDIATE; ROLLBACK",
        "BEGIN IMMEDIATE; COMMIT",
        "BEGIN EXCLUSIVE; SAVEPOINT a; CREATE TABLE items(value); ROLLBACK TO a; COMMIT",
        &format!("{large_write}; ROLLBACK"),
    ] {
        connection.execute_batch(sql).unwrap();
        assert_failure(&connection, "CREATE TABLE items AS SELECT json('{')", SQLITE_ERROR);
        assert_eq!(query_value::<i64>(&connection, COUNT_TABLES), 0);
        let databases = cluster.runtime.block_on(cluster.client.list_all_databases(true)).unwrap();
        assert!(databases.is_empty(), "{sql}");
    }
    connection.execute_batch(&format!("{large_write}; COMMIT")).unwrap();
    let reader = cluster.open_isolated_connection("absent", "&mode=ro");
    assert_eq!((query_value::<i64>(&reader, COUNT_TABLES), get_lsn(&reader)), (1, 1));
    assert_integrity(&reader);
}

#[test]
fn a_first_transaction_excludes_other_writers_but_not_a_creation() {
    if run_with_own_event_loop() {
        return;
    }
    let cluster = TestCluster::start(1);
    let [first, second] = [(); 2].map(|()| cluster.open_isolated_connection("items", ""));
    first.execute_batch("BEGIN IMMEDIATE; CREATE TABLE drafts(value)").unwrap();
    assert_failure(&second, "BEGIN IMMEDIATE", SQLITE_BUSY);
    let creation = cluster.client.create_database("items".parse().unwrap(), Default::default());
    cluster.runtime.block_on(creation).unwrap();
    assert_failure(&second, "BEGIN IMMEDIATE", SQLITE_BUSY);

    // A database token does not lock the name.
    let tenant = cluster.open_connection_with_access("items", Access::Write, "");
    tenant.execute_batch("CREATE TABLE items(value)").unwrap();
    assert_failure(&first, "COMMIT", SQLITE_BUSY);
    assert_failure(&first, "COMMIT", SQLITE_IOERR_LOCK);
    first.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    assert_eq!(query_value::<i64>(&second, COUNT_TABLES), 1);
}

#[test]
fn concurrent_first_statements_all_succeed() {
    if run_with_own_event_loop() {
        return;
    }
    let (cluster, barrier) = (TestCluster::start(1), Barrier::new(4));
    for name in ["a", "b", "c"] {
        thread::scope(|scope| {
            for _ in 0..4 {
                let (connection, barrier) = (cluster.open_isolated_connection(name, ""), &barrier);
                connection.busy_timeout(Duration::from_secs(120)).unwrap();
                scope.spawn(move || {
                    barrier.wait();
                    let sql =
                        "CREATE TABLE IF NOT EXISTS items(value); INSERT INTO items VALUES (1)";
                    connection.execute_batch(sql).unwrap();
                });
            }
        });
        let reader = cluster.open_connection(name, "");
        assert_eq!(query_value::<i64>(&reader, "SELECT count(*) FROM items"), 4);
    }
}
