//! What the VFS refuses, and that nothing is stored when it does.

use std::time::Duration;

use pagestore_client::{Access, LimitsUpdate};
use rusqlite::{Connection, ErrorCode, ffi::*};

use crate::support::*;

#[test]
fn a_failed_open_names_its_cause() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("present", "");
    connection.execute_batch("CREATE TABLE items(value)").unwrap();
    let url = cluster.processes.get_controller_url();
    for (uri, expected_text) in [
        (cluster.create_uri("absent", "&mode=rw"), "database_not_found"),
        (cluster.create_uri("absent", "&lsn=1"), "database_not_found"),
        (cluster.create_uri("a/b", ""), "only ASCII letters"),
        (cluster.create_uri("present", "&lsm=1"), "unknown URI parameter \"lsm\""),
        (cluster.create_uri("present", "&token=other"), "\"token\" is repeated"),
        (cluster.create_uri("present", "&mode=memory"), "requires a database name"),
        (cluster.create_uri("", ""), "requires a database name"),
        (cluster.create_uri("present", "&time=2020-01-01T00:00:00Z"), "before the earliest"),
        (cluster.create_uri("present", "&lsn=-1"), "lsn is \"-1\""),
        (cluster.create_uri("present", "&lsn=9"), "lsn 9 is above durable_lsn 1"),
        (cluster.create_uri("present", "&time=yesterday"), "RFC 3339"),
        (cluster.create_uri("present", "&lsn=1&time=2020-01-01T00:00:00Z"), "at most one"),
        (cluster.create_uri_with_token("present", "wrong", ""), "unauthenticated"),
        (format!("file:present?vfs=pagestore&url={url}"), "url requires token"),
    ] {
        let error = Connection::open(&uri).expect_err(expected_text);
        assert_eq!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen));
        assert_last_error(&connection, expected_text);
    }
}

#[test]
fn a_database_token_allows_only_its_access() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("shared", "").execute_batch("CREATE TABLE items(value)").unwrap();
    let id = cluster.open_database("shared").get_id();
    let [writer, reader] = [Access::Write, Access::Read].map(|access| {
        let issue = cluster.client.issue_token(id, access, Duration::from_secs(3600));
        let token = cluster.runtime.block_on(issue).unwrap().token;
        Connection::open(cluster.create_uri_with_token("shared", token.expose(), "")).unwrap()
    });
    writer.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    assert_failure(&reader, "DELETE FROM items", SQLITE_READONLY);
    assert_eq!(query_value::<i64>(&reader, "SELECT count(*) FROM items"), 1);
}

#[test]
fn a_revoked_token_sees_no_later_commit_of_its_process() {
    let cluster = TestCluster::start(1);
    let writer = cluster.open_connection("shared", "");
    writer.execute_batch("CREATE TABLE items(value)").unwrap();
    let reader = cluster.open_connection_with_access("shared", Access::Read, "&max_lag_ms=3600000");
    assert_eq!(query_value::<i64>(&reader, "SELECT count(*) FROM items"), 0);
    let id = cluster.open_database("shared").get_id();
    cluster.runtime.block_on(cluster.client.revoke_tokens(id)).unwrap();
    writer.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    assert_failure(&reader, "SELECT * FROM items", SQLITE_PERM);
}

#[test]
fn a_statement_that_a_revoked_token_fails_can_be_repeated_with_a_new_token() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("shared", "").execute_batch("CREATE TABLE items(value)").unwrap();
    let connection = cluster.open_connection_with_access("shared", Access::Write, "");
    let (id, insert) = (cluster.open_database("shared").get_id(), "INSERT INTO items VALUES (1)");
    for (start, end) in [("", ""), ("BEGIN; SELECT count(*) FROM items", "COMMIT")] {
        connection.execute_batch(start).unwrap();
        cluster.runtime.block_on(cluster.client.revoke_tokens(id)).unwrap();
        assert_failure(&connection, insert, SQLITE_PERM);
        let message: String = query_value(&connection, "PRAGMA pagestore_last_error");
        assert!(message.contains("revoked"), "{message}");
        let token = cluster.issue_token("shared", Access::Write, 3600);
        connection.pragma_update_and_check(None, "pagestore_token", token, |_| Ok(())).unwrap();
        connection.execute_batch(&format!("{insert}; {end}")).unwrap();
    }
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM items"), 2);
}

#[test]
fn wal_and_exclusive_locking_are_declined() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("modes", "");
    assert_eq!(query_value::<String>(&connection, "PRAGMA journal_mode = WAL"), "delete");
    let error = connection.execute_batch("PRAGMA Locking_Mode = Exclusive").unwrap_err();
    assert!(error.to_string().contains("locking_mode EXCLUSIVE is not supported"), "{error}");
}

#[test]
fn a_transaction_that_writes_several_databases_is_refused() {
    let cluster = TestCluster::start(1);
    let local_uri = format!("file:{}/local.db?vfs=unix", cluster.directory.path().display());
    let [first_uri, second_uri] = ["first", "second"].map(|name| cluster.create_uri(name, ""));
    for (main_uri, attached_uri) in
        [(&first_uri, &second_uri), (&first_uri, &local_uri), (&local_uri, &first_uri)]
    {
        let connection = Connection::open(main_uri).unwrap();
        connection
            .execute_batch(&format!(
                "ATTACH '{attached_uri}' AS other;
                 CREATE TABLE IF NOT EXISTS main.items(value);
                 CREATE TABLE IF NOT EXISTS other.items(value);
                 BEGIN; INSERT INTO main.items VALUES (1); INSERT INTO other.items VALUES (1)"
            ))
            .unwrap();
        assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
        let sql = "SELECT count(*) FROM (SELECT * FROM main.items UNION SELECT * FROM other.items)";
        assert_eq!(query_value::<i64>(&connection, sql), 0);
    }
}

#[test]
fn several_databases_are_refused_without_a_super_journal_too() {
    let cluster = TestCluster::start(1);
    let connection = Connection::open(MEMORY_URI).unwrap();
    for name in ["first", "second"] {
        let uri = cluster.create_uri(name, "");
        let sql = format!("ATTACH '{uri}' AS {name}; CREATE TABLE {name}.items(value)");
        connection.execute_batch(&sql).unwrap();
    }
    let sql = "BEGIN; INSERT INTO first.items VALUES (1); INSERT INTO second.items VALUES (2); END";
    assert_failure(&connection, sql, SQLITE_IOERR_COMMIT_ATOMIC);
    connection.execute_batch("BEGIN; INSERT INTO second.items VALUES (4); END").unwrap();
    let sql = "SELECT sum(value) FROM (SELECT * FROM first.items UNION SELECT * FROM second.items)";
    assert_eq!(query_value::<i64>(&connection, sql), 4);
}

#[test]
fn a_transaction_above_the_commit_limit_is_rolled_back() {
    let cluster = TestCluster::start_with(1, |config| {
        config.servers[0].extra_arguments.push("--max-commit-size=16MiB".to_owned());
    });
    let connection = cluster.open_connection("large", "");
    connection.execute_batch("CREATE TABLE items AS SELECT randomblob(12000000) AS value").unwrap();
    assert_failure(&connection, "INSERT INTO items VALUES (randomblob(20000000))", SQLITE_FULL);
    assert_last_error(&connection, "max_commit_bytes 16777216");
    let reader = cluster.open_isolated_connection("large", "");
    let sql = "SELECT value FROM items";
    assert!(query_value::<Vec<u8>>(&reader, sql) == query_value::<Vec<u8>>(&connection, sql));
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM items"), 1);
    assert_integrity(&connection);
}

#[test]
fn a_connection_does_not_reach_a_recreated_database() {
    let cluster = TestCluster::start(1);
    let old_connection = cluster.open_connection("reused", "");
    old_connection.execute_batch("CREATE TABLE items AS SELECT 'old' AS value").unwrap();
    let id = cluster.open_database("reused").get_id();
    cluster.runtime.block_on(cluster.client.delete_database(id)).unwrap();
    let connection = cluster.open_connection("reused", "");
    connection.execute_batch("CREATE TABLE items AS SELECT 'new' AS value").unwrap();
    assert_failure(&old_connection, "DELETE FROM items", SQLITE_IOERR_READ);
    assert_last_error(&connection, "database_not_found");
    assert_eq!(query_value::<String>(&connection, "SELECT value FROM items"), "new");
}

#[test]
fn a_recreated_database_has_its_own_page_size() {
    let cluster = TestCluster::start(1);
    let create_database = |page_size: u32| {
        let connection = cluster.open_connection("reused", "");
        let sql = format!("PRAGMA page_size = {page_size}; CREATE TABLE items(value)");
        connection.execute_batch(&sql).unwrap();
        let actual_page_size: u32 = query_value(&connection, "PRAGMA page_size");
        let id = cluster.open_database("reused").get_id();
        cluster.runtime.block_on(cluster.client.delete_database(id)).unwrap();
        actual_page_size
    };
    // An open waits only briefly for a slow server.
    assert!((0..20).any(|_| [8192, 16384].map(create_database) == [8192, 16384]));
}

#[test]
fn a_database_at_its_size_limit_is_full_and_can_be_shrunk() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("limited", "");
    let insert = "INSERT INTO items VALUES (randomblob(300000))";
    connection.execute_batch(&format!("CREATE TABLE items(value); {insert}")).unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(500_000)), ..Default::default() };
    cluster.runtime.block_on(cluster.open_database("limited").update_limits(update)).unwrap();
    assert_failure(&connection, insert, SQLITE_FULL);
    assert_last_error(&connection, "max_size_bytes 500000");
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM items"), 1);
    connection.execute_batch(&format!("DELETE FROM items; VACUUM; {insert}")).unwrap();
    assert_integrity(&connection);
}
