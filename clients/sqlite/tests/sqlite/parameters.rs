//! SQLite's own URI parameters, and the pragmas and functions of the VFS.

use std::{thread, time::Duration};

use pagestore_client::Access;
use rusqlite::{Connection, ErrorCode, ffi::*};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE items AS SELECT 1 AS value";
const INSERT: &str = "INSERT INTO items VALUES (1)";

fn count_rows(connection: &Connection) -> i64 {
    query_value(connection, "SELECT count(*) FROM items")
}

#[test]
fn a_shared_cache_does_not_override_other_parameters() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start(1));
    let connection = cluster.open_connection("items", "&cache=shared");
    connection.execute_batch(&format!("{SCHEMA}; {INSERT}")).unwrap();
    let version = cluster.open_connection("items", "&cache=shared&lsn=1");
    assert_eq!(count_rows(&version), 1);
    let reader = cluster.open_connection_with_access("items", Access::Read, "&cache=shared");
    for connection in [version, reader] {
        assert_failure(&connection, "DELETE FROM items", SQLITE_READONLY);
    }
    other_cluster.open_connection("items", "&cache=shared").execute_batch(SCHEMA).unwrap();
    assert_eq!(count_rows(&connection), 2);
}

#[test]
fn immutable_reads_one_version_and_nolock_still_locks() {
    let cluster = TestCluster::start(1);
    for page_size in [512, 4096] {
        let name = format!("items-{page_size}");
        let writer = cluster.open_isolated_connection(&name, "");
        writer.execute_batch(&format!("PRAGMA page_size = {page_size}; {SCHEMA}")).unwrap();
        let unlocked = cluster.open_connection(&name, "&nolock=true&psow=0");
        assert_eq!(count_rows(&unlocked), 1);
        writer.execute_batch(INSERT).unwrap();
        let immutable = cluster.open_connection(&name, "&immutable=1");
        unlocked.execute_batch(&format!("BEGIN; {INSERT}")).unwrap();
        assert_failure(&writer, INSERT, SQLITE_BUSY);
        unlocked.execute_batch("COMMIT").unwrap();
        assert_eq!([&writer, &unlocked, &immutable].map(count_rows), [3, 3, 2]);
        assert_failure(&immutable, INSERT, SQLITE_READONLY);
        assert_eq!(query_value::<i64>(&immutable, "PRAGMA page_count"), 2);
        assert_integrity(&immutable);
    }
}

#[test]
fn a_uri_that_a_driver_has_not_parsed_creates_no_local_file() {
    let cluster = TestCluster::start(1);
    for name in ["file:items?vfs=pagestore", "items?vfs=pagestore", "file:items"] {
        let path = cluster.directory.path().join(name);
        let error = Connection::open(&path).expect_err(name);
        assert_eq!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen));
        assert!(!path.exists());
    }
}

#[test]
fn a_prepared_statement_returns_the_lsn_at_its_execution() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("items", "");
    connection.execute_batch(SCHEMA).unwrap();
    let mut pragma = connection.prepare("PRAGMA pagestore_lsn").unwrap();
    for expected_lsn in ["3", "5"] {
        connection.execute_batch(&format!("{INSERT}; {INSERT}")).unwrap();
        assert_eq!(pragma.query_row([], |row| row.get::<_, String>(0)).unwrap(), expected_lsn);
    }
    let mut function = connection.prepare("SELECT pagestore_lsn()").unwrap();
    connection.execute_batch(INSERT).unwrap();
    assert_eq!(function.query_row([], |row| row.get("pagestore_lsn()")), Ok(6));
    connection.execute_batch("ATTACH 'file:items?lsn=2' AS past").unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT pagestore_lsn('past')"), 2);
    assert_failure(&connection, "SELECT pagestore_lsn('temp')", SQLITE_ERROR);
    assert_failure(&connection, "PRAGMA pagestore_tokn = 'x'", SQLITE_ERROR);
}

#[test]
fn a_new_connection_reports_the_current_header_and_lsn() {
    let cluster = TestCluster::start(1);
    let sql = format!("PRAGMA page_size = 1024; {SCHEMA}");
    cluster.open_connection("items", "").execute_batch(&sql).unwrap();
    cluster.open_isolated_connection("items", "").execute_batch(INSERT).unwrap();
    let connection = cluster.open_connection("items", "");
    assert_eq!(query_value::<i64>(&connection, "PRAGMA page_size"), 1024);
    assert_eq!(get_lsn(&connection), 2);
    let versions = [(); 3].map(|()| query_value::<i64>(&connection, "PRAGMA data_version"));
    assert_eq!(versions, [versions[0]; 3]);
}

#[test]
fn a_token_is_replaced_in_an_open_connection_and_its_attachments() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("items", "").execute_batch(SCHEMA).unwrap();
    let connection = (2..)
        .find_map(|ttl_s| {
            let token = cluster.issue_token("items", Access::Write, ttl_s);
            let connection = Connection::open(cluster.create_uri_with_token("items", &token, ""));
            let sql = format!("ATTACH 'items' AS other; BEGIN; {INSERT}");
            connection.ok().filter(|connection| connection.execute_batch(&sql).is_ok())
        })
        .unwrap();
    // A failed read would roll the transaction back, so a later token shows the expiry.
    let probe = "ATTACH 'items' AS probe";
    let expiring = cluster.issue_token("items", Access::Write, 3);
    let uri = cluster.create_uri_with_token("items", &expiring, "");
    while Connection::open(&uri).is_ok_and(|other| other.execute_batch(probe).is_ok()) {
        thread::sleep(Duration::from_millis(100));
    }
    for token in ["wrong", &expiring] {
        assert_failure(&connection, &format!("PRAGMA pagestore_token = '{token}'"), SQLITE_ERROR);
    }
    let token = cluster.issue_token("items", Access::Write, 3600);
    connection.execute_batch(&format!("PRAGMA pagestore_token = '{token}'; COMMIT")).unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM other.items"), 2);
    let token = cluster.issue_token("items", Access::Read, 3600);
    connection.execute_batch(&format!("PRAGMA pagestore_token = '{token}'")).unwrap();
    assert_failure(&connection, "DELETE FROM other.items", SQLITE_READONLY);
}
