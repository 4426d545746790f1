//! Statements that commit in `sqlite3_reset`, whose result many drivers ignore.

use rusqlite::{Connection, backup::Backup, ffi::*};

use crate::support::*;

const UPDATE: &str = "UPDATE items SET value = value + 1 RETURNING value";
const SUM: &str = "SELECT sum(value) FROM items";

/// Runs `UPDATE` to its first row, and then resets it or runs it to its end.
fn run_update(cluster: &TestCluster, connection: &Connection, is_fenced: bool, is_reset: bool) {
    let mut statement = connection.prepare(UPDATE).unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap();
    if is_fenced {
        cluster.runtime.block_on(cluster.open_database("items").open_writer()).unwrap();
    }
    if !is_reset {
        assert_eq!(rows.next().is_err(), is_fenced);
    }
}

fn open_items(cluster: &TestCluster) -> Connection {
    let connection = cluster.open_connection("items", "");
    connection.busy_timeout(std::time::Duration::from_secs(120)).unwrap();
    connection.execute_batch("CREATE TABLE items AS SELECT 0 AS value").unwrap();
    connection
}

#[test]
fn a_commit_that_fails_in_a_reset_fails_the_next_transaction() {
    let cluster = TestCluster::start(1);
    let connection = open_items(&cluster);
    for next_sql in [SUM, "DELETE FROM items"] {
        run_update(&cluster, &connection, true, true);
        assert_failure(&connection, next_sql, SQLITE_IOERR_READ);
        assert_last_error(&connection, "another writer has taken over");
        assert_eq!(query_value::<i64>(&connection, SUM), 0);
    }
}

#[test]
fn a_pragma_reports_a_commit_that_has_failed_in_a_reset_once() {
    let cluster = TestCluster::start(1);
    let connection = open_items(&cluster);
    run_update(&cluster, &connection, true, true);
    assert_failure(&connection, "PRAGMA pagestore_check_commit", SQLITE_BUSY);
    assert_eq!(query_value::<String>(&connection, "PRAGMA pagestore_check_commit"), "ok");
    assert_eq!(query_value::<i64>(&connection, SUM), 0);
}

#[test]
fn a_pragma_that_was_prepared_earlier_has_the_current_result() {
    let cluster = TestCluster::start(1);
    let connection = open_items(&cluster);
    let mut check = connection.prepare("PRAGMA pagestore_check_commit").unwrap();
    run_update(&cluster, &connection, true, true);
    check.query_row([], |_| Ok(())).unwrap_err();
    for (sql, expected) in [("BEGIN IMMEDIATE", "1"), ("ROLLBACK", "0")] {
        let mut is_writing = connection.prepare("PRAGMA pagestore_is_writing").unwrap();
        connection.execute_batch(sql).unwrap();
        assert_eq!(is_writing.query_row([], |row| row.get::<_, String>(0)).unwrap(), expected);
    }
}

#[test]
fn a_stored_commit_and_a_failure_in_a_step_do_not_fail_the_next_transaction() {
    let cluster = TestCluster::start(1);
    let connection = open_items(&cluster);
    for (is_fenced, is_reset, expected_sum) in
        [(false, true, 1), (true, false, 1), (false, false, 2)]
    {
        run_update(&cluster, &connection, is_fenced, is_reset);
        assert_eq!(query_value::<i64>(&connection, SUM), expected_sum);
    }
}

#[test]
fn a_statement_that_fails_to_compile_leaves_the_failure_to_the_next_transaction() {
    let cluster = TestCluster::start(1);
    let connection = open_items(&cluster);
    run_update(&cluster, &connection, true, true);
    for _ in 0..3 {
        assert_failure(&connection, "SELECT * FROM missing", SQLITE_ERROR);
    }
    assert_failure(&connection, SUM, SQLITE_IOERR_READ);
    assert_eq!(query_value::<i64>(&connection, SUM), 0);
}

#[test]
fn a_commit_that_fails_in_a_reset_on_a_page_read_is_reported() {
    let cluster = TestCluster::start(1);
    let fts5_schema = "CREATE TABLE items(value); CREATE VIRTUAL TABLE search USING fts5(value);
        CREATE TRIGGER index_item AFTER INSERT ON items BEGIN INSERT INTO search VALUES (new.value); END";
    let vacuum_schema = "PRAGMA auto_vacuum = FULL; CREATE TABLE items(value)";
    for (name, schema, sql) in [
        ("fts5", fts5_schema, "INSERT INTO items VALUES ('a'), ('b') RETURNING rowid"),
        ("vacuum", vacuum_schema, "DELETE FROM items WHERE rowid <= 20 RETURNING rowid"),
    ] {
        let fill = "WITH numbers(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM numbers LIMIT 5000)
            INSERT INTO items SELECT hex(randomblob(500)) FROM numbers";
        let writer = cluster.open_isolated_connection(name, "");
        writer.execute_batch(&format!("{schema}; {fill}")).unwrap();
        let connection = cluster.open_isolated_connection(name, "");
        connection.busy_timeout(std::time::Duration::from_secs(120)).unwrap();
        let mut statement = connection.prepare(sql).unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap();
        let database_id = cluster.open_database(name).get_id();
        cluster.runtime.block_on(cluster.client.delete_database(database_id)).unwrap();
        drop(rows);
        let error = connection.execute_batch("PRAGMA pagestore_check_commit").expect_err(name);
        assert!(error.to_string().contains("a statement that was reset"), "{name}: {error}");
    }
}

#[test]
fn a_backup_reports_a_commit_that_has_failed_in_a_reset() {
    let cluster = TestCluster::start(1);
    let (connection, mut copy) = (open_items(&cluster), Connection::open_in_memory().unwrap());
    run_update(&cluster, &connection, true, true);
    Backup::new(&connection, &mut copy).unwrap().step(-1).unwrap_err();
    assert_last_error(&connection, "another writer has taken over");
    Backup::new(&connection, &mut copy).unwrap().step(-1).unwrap();
    assert_eq!(query_value::<i64>(&copy, SUM), 0);
}
