//! Reading one's own writes on a connection with `max_lag_ms`.

use std::sync::atomic::Ordering::SeqCst;

use pagestore_client::{Access, Lsn, VersionQuery};
use rusqlite::Connection;

use crate::{requests::Proxy, support::*};

const SELECT: &str = "SELECT value FROM items";

#[test]
fn min_lsn_makes_a_lagging_replica_see_a_commit() {
    let (cluster, proxy) = Proxy::start_cluster();
    proxy.drops_feed_requests.store(true, SeqCst);
    let token = cluster.issue_token("items", Access::Read, 3600);
    let uri = cluster.create_uri_with_token("items", &token, "&max_lag_ms=3600000");
    let updates =
        "UPDATE items SET value = 1; UPDATE items SET value = 2; UPDATE items SET value = 0";
    cluster.open_isolated_connection("items", "").execute_batch(updates).unwrap();
    let (database, replica) = (cluster.open_database("items"), Connection::open(&uri).unwrap());
    // A replica always sees the commits of its own process's extension, but not those of a client.
    let commit_value = |value: u64| {
        let rewind = database.rewind_to_version_if(VersionQuery::Lsn(Lsn(1 + value)), None);
        cluster.runtime.block_on(rewind).unwrap().0 as i64
    };
    assert_eq!(query_value::<i64>(&replica, SELECT), 0);
    let lsn = commit_value(1);
    assert_eq!(query_value::<i64>(&replica, SELECT), 0);
    replica.pragma_update(None, "min_lsn", lsn).unwrap();
    assert_eq!(query_value::<i64>(&replica, SELECT), 1);

    // An LSN that the process knows costs no request.
    let next_lsn = commit_value(2);
    replica.pragma_update(None, "min_lsn", lsn).unwrap();
    assert_eq!(query_value::<i64>(&replica, SELECT), 1);
    let reopened = Connection::open(format!("{uri}&min_lsn={next_lsn}")).unwrap();
    assert_eq!(query_value::<i64>(&reopened, SELECT), 2);

    for (value, expected_text) in [("1000", "is above the database's LSN"), ("x", "invalid digit")]
    {
        let pragma_error = replica.pragma_update(None, "min_lsn", value).unwrap_err();
        let open_error = Connection::open(format!("{uri}&min_lsn={value}")).unwrap_err();
        for error in [pragma_error, open_error] {
            assert!(error.to_string().contains(expected_text), "{error}");
        }
    }
    assert_eq!(query_value::<i64>(&replica, SELECT), 2);
}

#[test]
fn the_commit_lsn_changes_only_with_a_commit_of_the_connection() {
    let cluster = TestCluster::start(1);
    let [first, second] = [(); 2].map(|()| cluster.open_connection("items", ""));
    let get_commit_lsn = |it| query_value::<String>(it, "PRAGMA pagestore_commit_lsn");
    assert_eq!(get_commit_lsn(&first), "0");
    first.execute_batch("CREATE TABLE items(value)").unwrap();
    second.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    first.execute_batch("BEGIN; DELETE FROM items; ROLLBACK").unwrap();
    assert_eq!([get_commit_lsn(&first), get_commit_lsn(&second)], ["1", "2"]);
    assert_eq!(get_lsn(&first), 2);
}

#[test]
fn a_query_raises_the_commit_lsn_only_to_a_new_schema_of_a_writable_connection() {
    let cluster = TestCluster::start(1);
    let writer = cluster.open_connection("items", "");
    writer.execute_batch("CREATE TABLE items AS SELECT 0 AS value").unwrap();
    let readers = ["", "&mode=ro"].map(|parameters| cluster.open_connection("items", parameters));
    let get_commit_lsn = |reader| {
        query_value::<i64>(reader, SELECT);
        query_value::<i64>(reader, "SELECT pagestore_commit_lsn()")
    };
    for (sql, expected_lsn) in
        [("", 1), ("UPDATE items SET value = 1", 1), ("CREATE TABLE b(a)", 3)]
    {
        writer.execute_batch(sql).unwrap();
        assert_eq!(readers.each_ref().map(get_commit_lsn), [expected_lsn, 0], "after {sql:?}");
    }
}

#[test]
fn the_commit_lsn_covers_a_write_that_changes_no_page() {
    let cluster = TestCluster::start(1);
    let [first, second] = [(); 2].map(|()| cluster.open_connection("items", ""));
    first.execute_batch("CREATE TABLE items AS SELECT 0 AS value").unwrap();
    for (expected_lsn, template) in (2..).zip(["SQL", "BEGIN; SQL; COMMIT"]) {
        let sql = template.replace("SQL", &format!("UPDATE items SET value = {expected_lsn}"));
        first.execute_batch(&sql).unwrap();
        second.execute_batch(&sql).unwrap();
        assert_eq!(query_value::<i64>(&second, "SELECT pagestore_commit_lsn()"), expected_lsn);
    }
}

/// Returns the commit LSN after `script` has run beside a query of the version at LSN 1.
fn get_commit_lsn_after_script(script: &str) -> i64 {
    let cluster = TestCluster::start(1);
    let [first, second] = [(); 2].map(|()| cluster.open_connection("items", ""));
    first.execute_batch("CREATE TABLE items AS SELECT 0 AS value").unwrap();
    second.query_row(SELECT, [], |_| second.execute_batch(script)).unwrap();
    query_value(&second, "SELECT pagestore_commit_lsn()")
}

#[test]
fn a_pragma_makes_the_commit_lsn_cover_a_script_beside_a_query() {
    let script = "CREATE TABLE IF NOT EXISTS items(value); PRAGMA pagestore_commit_lsn = schema";
    assert_eq!(get_commit_lsn_after_script(script), 1);
}

#[test]
fn the_commit_lsn_covers_a_script_beside_a_query() {
    let lsn = get_commit_lsn_after_script("CREATE TABLE IF NOT EXISTS items(value)");
    assert_eq!(lsn, 1, "the commit LSN lacks the table");
}

#[test]
fn the_commit_lsn_covers_a_schema_statement_that_has_nothing_to_do() {
    let cluster = TestCluster::start(1);
    let [first, second] = [(); 2].map(|()| cluster.open_connection("items", ""));
    first.execute_batch("CREATE TABLE items AS SELECT 0 AS value").unwrap();
    let get_commit_lsn = || query_value::<i64>(&second, "SELECT pagestore_commit_lsn()") as u64;
    assert_eq!((query_value::<i64>(&second, SELECT), get_commit_lsn()), (0, 1));
    let statements = [
        "CREATE TABLE IF NOT EXISTS notes(text)",
        "CREATE TRIGGER IF NOT EXISTS audit AFTER DELETE ON notes BEGIN SELECT 1; END",
        "DROP TRIGGER IF EXISTS audit",
        "DROP TABLE IF EXISTS notes",
    ];
    for sql in statements {
        first.execute_batch(sql).unwrap();
        query_value::<i64>(&second, SELECT);
        second.execute_batch(sql).unwrap();
        assert_eq!(get_commit_lsn(), get_lsn(&first), "{sql}");
    }
    for sql in statements {
        first.execute_batch(sql).unwrap();
        second.execute_batch(&format!("BEGIN; SELECT count(*) FROM items; {sql}; END")).unwrap();
        assert_eq!(get_commit_lsn(), get_lsn(&first), "{sql} in a transaction");
    }
    for sql in statements {
        first.execute_batch(sql).unwrap();
        let execute = |_: &rusqlite::Row<'_>| second.prepare_cached(sql)?.execute([]);
        second.query_row(SELECT, [], execute).unwrap();
        assert_eq!(get_commit_lsn(), get_lsn(&first), "{sql} beside a query");
    }
}
