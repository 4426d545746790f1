//! Failed writes to virtual tables, whose blob handles must not keep the read transaction open.

use std::{ffi::c_void, ptr, time::Duration};

use rusqlite::{
    Connection, MAIN_DB,
    backup::Backup,
    hooks::{AuthAction, AuthContext, Authorization},
};

use crate::support::*;

const SCHEMA: &str = "CREATE VIRTUAL TABLE areas USING rtree(id, min_x, max_x);
    CREATE VIRTUAL TABLE texts USING fts5(body);
    CREATE TABLE counter AS SELECT 0 AS value, x'00' AS content;
    INSERT INTO areas VALUES (1, 1, 2); INSERT INTO texts VALUES ('first')";
const DUPLICATE_INSERT: &str = "INSERT INTO areas VALUES (2, 1, 2), (1, 1, 2)";
const FAILING_SCRIPTS: [&str; 4] = [
    DUPLICATE_INSERT,
    "UPDATE areas SET min_x = 5 WHERE id = 1",
    "BEGIN; INSERT INTO areas VALUES (2, 1, 2); INSERT OR ROLLBACK INTO areas VALUES (1, 1, 2)",
    "BEGIN; CREATE TABLE other(id); INSERT OR ROLLBACK INTO areas VALUES (2, 1, 2), (1, 1, 2)",
];
const SELECT: &str = "SELECT value FROM counter";

fn open_connections(cluster: &TestCluster) -> [Connection; 2] {
    let connections = [(); 2].map(|()| cluster.open_connection("map", ""));
    connections[0].execute_batch(SCHEMA).unwrap();
    connections.iter().for_each(|it| it.busy_timeout(Duration::from_secs(120)).unwrap());
    connections
}

fn store_value(connection: &Connection, value: u8) {
    let sql = format!(
        "UPDATE counter SET value = {value}, content = x'{value:02x}';
         PRAGMA user_version = {value}; CREATE TABLE table_{value} AS SELECT {value}"
    );
    connection.execute_batch(&sql).unwrap();
}

fn read_blob(connection: &Connection) -> u8 {
    let mut content = [0];
    let blob = connection.blob_open(MAIN_DB, "counter", "content", 1, true).unwrap();
    blob.read_at_exact(&mut content, 0).unwrap();
    content[0]
}

fn read_backup(connection: &Connection) -> rusqlite::Result<u8> {
    let mut copy = Connection::open_in_memory()?;
    Backup::new(connection, &mut copy)?.step(-1)?;
    Ok(query_value(&copy, SELECT))
}

#[test]
fn the_transaction_after_a_violated_constraint_of_an_rtree_reads_the_latest_version() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    let read_in_transaction = |begin| {
        connection.prepare_cached(begin).unwrap().execute([]).unwrap();
        let value = query_value(&connection, SELECT);
        connection.execute_batch("COMMIT").unwrap();
        value
    };
    let readers: [&dyn Fn(u8) -> u8; 6] = [
        &|_| query_value(&connection, SELECT),
        &|_| query_value(&connection, "PRAGMA user_version"),
        &|value| query_value(&connection, &format!("SELECT * FROM table_{value}")),
        &|_| read_in_transaction("BEGIN"),
        &|_| read_in_transaction("BEGIN IMMEDIATE"),
        &|_| read_blob(&connection),
    ];
    let mut value = 0;
    for (script, has_paused_query) in FAILING_SCRIPTS.map(|it| [(it, false), (it, true)]).concat() {
        for (index, read_value) in readers.iter().enumerate() {
            // The reader's statements are prepared, and its pages are cached.
            store_value(&writer, value + 1);
            assert_eq!(read_value(value + 1), value + 1);
            value += 2;
            let mut statement = connection.prepare("VALUES (1), (2)").unwrap();
            let mut rows = statement.query([]).unwrap();
            if has_paused_query {
                rows.next().unwrap();
            }
            connection.execute_batch(script).unwrap_err();
            drop(rows);
            store_value(&writer, value);
            assert_eq!(read_value(value), value, "reader {index} after {script}");
        }
    }
}

#[test]
fn a_blob_reads_the_latest_version_after_a_violated_constraint_of_an_attached_rtree() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    cluster.open_connection("other", "").execute_batch(SCHEMA).unwrap();
    connection.execute_batch("ATTACH 'other' AS other").unwrap();
    assert_eq!(read_blob(&connection), 0);
    let sql = "INSERT INTO other.areas SELECT 2, 0, 1 FROM main.counter UNION ALL SELECT 1, 0, 1";
    let error = connection.execute_batch(sql).unwrap_err();
    assert!(error.to_string().contains("constraint failed"), "{error}");
    store_value(&writer, 1);
    assert_eq!(read_blob(&connection), 1);
}

#[test]
fn a_violated_constraint_beside_a_query_without_a_table_releases_the_snapshot() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    let queries = [
        "WITH numbers(id) AS (SELECT 1 UNION ALL SELECT id FROM numbers) SELECT * FROM numbers",
        "SELECT column1 IN (1, 2) FROM (VALUES (1), (2))",
        "PRAGMA compile_options",
        "SELECT pagestore_last_error() IN (1, 2) FROM (VALUES (1), (2))",
    ];
    for (value, sql) in (1..).zip(queries) {
        assert_eq!(query_value::<u8>(&connection, SELECT), value - 1);
        let mut statement = connection.prepare(sql).unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
        rows.next().unwrap().unwrap();
        drop(rows);
        store_value(&writer, value);
        assert_eq!(query_value::<u8>(&connection, SELECT), value, "beside {sql}");
    }
}

#[test]
fn a_violated_constraint_beside_a_query_of_a_view_without_a_table_releases_the_snapshot() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    connection.execute_batch("CREATE VIEW numbers AS SELECT * FROM (VALUES (1), (2))").unwrap();
    let fail_insert = |_: &rusqlite::Row<'_>| Ok(connection.execute_batch(DUPLICATE_INSERT));
    connection.query_row("SELECT * FROM numbers", [], fail_insert).unwrap().unwrap_err();
    store_value(&writer, 1);
    assert_eq!(query_value::<u8>(&connection, SELECT), 1, "the query has the old version");
}

#[test]
fn a_violated_constraint_aborts_no_query_that_has_yet_to_open_a_table() {
    let cluster = TestCluster::start(1);
    let [connection, _] = open_connections(&cluster);
    for table in ["counter", "sqlite_schema"] {
        let sql = format!("SELECT 1 UNION ALL SELECT 1 FROM {table}");
        let mut statement = connection.prepare(&sql).unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
        rows.next().unwrap().unwrap();
    }
}

#[test]
fn no_statement_reads_an_old_version_after_an_interrupted_commit_of_two_virtual_tables() {
    let cluster = TestCluster::start(1);
    let [mut connection, writer] = open_connections(&cluster);
    let other_writer = cluster.open_connection("other", "");
    other_writer.execute_batch(SCHEMA).unwrap();
    connection.execute_batch("ATTACH 'other' AS other").unwrap();
    let queries = [
        "PRAGMA user_version",
        "PRAGMA other.user_version",
        "SELECT * FROM pragma_user_version",
        SELECT,
        "SELECT value FROM other.counter",
    ];
    for (value, sql) in (1..).zip(queries) {
        assert_eq!(query_value::<u8>(&connection, sql), value - 1);
        let changes = "BEGIN; SELECT * FROM other.counter;
            INSERT INTO texts VALUES ('second'); INSERT INTO areas VALUES (2, 1, 2)";
        connection.execute_batch(changes).unwrap();
        // FTS5 writes its index during the commit.
        let handle = connection.get_interrupt_handle();
        connection.update_hook(Some(move |_, _: &str, _: &str, _| handle.interrupt())).unwrap();
        connection.execute_batch("COMMIT").unwrap_err();
        [&writer, &other_writer].iter().for_each(|it| store_value(it, value));
        let result = connection.prepare_cached(sql).unwrap().query_row([], |row| row.get(0));
        assert_eq!(result, Ok(value), "{sql}");
        connection.update_hook(None::<fn(_, &str, &str, _)>).unwrap();
    }
}

/// Returns what `connection` reads after a violated constraint of a temporary R-tree and a commit of 1.
fn read_after_failure_of_temporary_rtree([connection, writer]: [Connection; 2]) -> u8 {
    connection.execute_batch("CREATE VIRTUAL TABLE temp.copy USING rtree(id, a, b)").unwrap();
    let sql = "INSERT INTO copy SELECT * FROM areas UNION ALL SELECT * FROM areas";
    connection.execute_batch(sql).unwrap_err();
    store_value(&writer, 1);
    query_value(&connection, SELECT)
}

#[test]
fn a_violated_constraint_of_a_temporary_rtree_releases_the_snapshot() {
    let cluster = TestCluster::start(1);
    let value = read_after_failure_of_temporary_rtree(open_connections(&cluster));
    assert_eq!(value, 1, "the query has the old version");
}

#[test]
fn a_failed_write_to_an_rtree_of_another_database_releases_the_snapshot() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("local.db");
    let attach = format!("ATTACH 'file:{}?vfs=unix' AS local", path.display());
    connection.execute_batch(&format!("{attach}; ATTACH ':memory:' AS memory")).unwrap();
    let duplicates = "SELECT * FROM areas UNION ALL SELECT * FROM areas";
    let readers: [&dyn Fn(u8) -> u8; 4] = [
        &|_| query_value(&connection, SELECT),
        &|_| query_value(&connection, "PRAGMA user_version"),
        &|value| query_value(&connection, &format!("SELECT * FROM table_{value}")),
        &|_| read_blob(&connection),
    ];
    let mut value = 0;
    for schema in ["temp", "local", "memory"] {
        let format_creation =
            |name| format!("CREATE VIRTUAL TABLE {schema}.{name} USING rtree(id, a, b)");
        connection.execute_batch(&format_creation("copy")).unwrap();
        let creation = format_creation("new");
        let scripts = [
            format!("INSERT INTO {schema}.copy {duplicates}"),
            format!("BEGIN; {SELECT}; INSERT OR ROLLBACK INTO {schema}.copy {duplicates}"),
            format!("BEGIN; {creation}; INSERT OR ROLLBACK INTO {schema}.new {duplicates}"),
        ];
        for script in &scripts {
            for (index, read_value) in readers.iter().enumerate() {
                // The reader's statements are prepared, and its pages are cached.
                store_value(&writer, value + 1);
                assert_eq!(read_value(value + 1), value + 1);
                value += 2;
                let error = connection.execute_batch(script).unwrap_err();
                assert!(error.to_string().contains("constraint failed"), "{error}");
                store_value(&writer, value);
                assert_eq!(read_value(value), value, "reader {index} after {script}");
            }
        }
    }
}

#[test]
fn the_application_keeps_its_rollback_hook_and_the_argument_of_that() {
    unsafe extern "C" fn count_rollback(argument: *mut c_void) {
        // SAFETY: the argument is the counter below, which outlives the hook.
        unsafe { *argument.cast::<u32>() += 1 };
    }
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    let mut rollback_count = 0_u32;
    let argument = (&raw mut rollback_count).cast();
    let set_hook = |hook, argument| {
        // SAFETY: the connection is open.
        unsafe { rusqlite::ffi::sqlite3_rollback_hook(connection.handle(), hook, argument) }
    };
    connection.execute_batch("CREATE VIRTUAL TABLE temp.copy USING rtree(id, a, b)").unwrap();
    connection.execute_batch(&format!("BEGIN; {SELECT}")).unwrap();
    assert_eq!(set_hook(Some(count_rollback), argument), ptr::null_mut());
    connection.execute_batch("ROLLBACK").unwrap();

    let sql = "INSERT INTO copy SELECT * FROM areas UNION ALL SELECT * FROM areas";
    connection.execute_batch(sql).unwrap_err();
    store_value(&writer, 1);
    assert_eq!(query_value::<u8>(&connection, SELECT), 1);

    connection.execute_batch(&format!("BEGIN; {SELECT}; ROLLBACK; BEGIN; {SELECT}")).unwrap();
    assert_eq!(set_hook(None, ptr::null_mut()), argument);
    connection.execute_batch(&format!("ROLLBACK; BEGIN; {SELECT}; ROLLBACK")).unwrap();
    assert_eq!(rollback_count, 3);
}

#[test]
fn a_transaction_that_has_set_a_rollback_hook_releases_the_snapshot() {
    let cluster = TestCluster::start(1);
    let [mut connection, writer] = open_connections(&cluster);
    connection.execute_batch("CREATE VIRTUAL TABLE temp.copy USING rtree(id, a, b)").unwrap();
    connection.execute_batch(&format!("BEGIN; {SELECT}")).unwrap();
    connection.rollback_hook(Some(|| {})).unwrap();
    let sql = "INSERT OR ROLLBACK INTO copy SELECT * FROM areas UNION ALL SELECT * FROM areas";
    connection.execute_batch(sql).unwrap_err();
    store_value(&writer, 1);
    assert_eq!(query_value::<u8>(&connection, SELECT), 1, "the query has the old version");
}

#[test]
fn a_backup_after_a_violated_constraint_of_an_rtree_copies_no_old_version() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
    assert_eq!(read_backup(&connection).unwrap(), 0);

    connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
    store_value(&writer, 1);
    assert_eq!(read_backup(&connection).unwrap(), 1);
}

#[test]
fn a_blob_and_a_query_keep_their_snapshot_beside_a_violated_constraint() {
    let cluster = TestCluster::start(1);
    let [connection, writer] = open_connections(&cluster);
    let blob = connection.blob_open(MAIN_DB, "counter", "content", 1, true).unwrap();
    connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
    store_value(&writer, 1);
    let mut content = [9];
    blob.read_at_exact(&mut content, 0).unwrap();
    assert_eq!([content[0], read_blob(&connection), query_value(&connection, SELECT)], [0; 3]);
    drop(blob);

    let sql = format!("{SELECT} UNION ALL SELECT id FROM areas UNION ALL {SELECT}");
    let mut statement = connection.prepare(&sql).unwrap();
    let mut values = statement.query_map([], |row| row.get::<_, u8>(0)).unwrap();
    assert_eq!(values.next().unwrap().unwrap(), 1);
    connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
    store_value(&writer, 2);
    assert_eq!(Vec::from_iter(values.map(Result::unwrap)), [1, 1]);
    assert_eq!(query_value::<u8>(&connection, SELECT), 2);
}

#[test]
fn a_query_after_a_violated_constraint_reads_no_old_version_if_the_authorizer_denies_pragmas() {
    let cluster = TestCluster::start(1);
    let [mut connection, writer] = open_connections(&cluster);
    for (value, denies_transactions) in [(1, false), (2, true)] {
        let authorize = move |context: AuthContext<'_>| match context.action {
            AuthAction::Pragma { .. } => Authorization::Deny,
            AuthAction::Transaction { .. } if denies_transactions => Authorization::Deny,
            _ => Authorization::Allow,
        };
        connection.authorizer(Some(authorize)).unwrap();
        let mut statement = connection.prepare(SELECT).unwrap();
        connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
        store_value(&writer, value);
        assert_eq!(statement.query_row([], |row| row.get(0)), Ok(value));
    }
}

#[test]
fn a_connection_closes_after_a_violated_constraint_without_a_statement() {
    let cluster = TestCluster::start(1);
    let [mut connection, _] = open_connections(&cluster);
    let (sender, actions) = std::sync::mpsc::channel();
    let authorize = move |context: AuthContext<'_>| {
        let _ = sender.send(format!("{:?}", context.action));
        Authorization::Allow
    };
    connection.authorizer(Some(authorize)).unwrap();
    connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
    actions.try_iter().for_each(drop);
    // A driver may have freed its callbacks by then.
    // SAFETY: the handle is closed once, since its owner is forgotten.
    assert_eq!(unsafe { rusqlite::ffi::sqlite3_close(connection.handle()) }, 0);
    std::mem::forget(connection);
    assert_eq!(Vec::from_iter(actions.try_iter()), [""; 0]);
}

/// Returns the result of `PRAGMA integrity_check` for each of its reads that can fail.
#[cfg(debug_assertions)]
fn list_results_of_failing_checks(cluster: &TestCluster, sql: &str) -> Vec<String> {
    let mut results = Vec::new();
    for count in 1.. {
        let connection = cluster.open_connection("map", "");
        connection.busy_timeout(Duration::from_secs(120)).unwrap();
        connection.execute_batch(sql).unwrap();
        let mut statement = connection.prepare("VALUES (1), (2)").unwrap();
        let mut rows = statement.query([]).unwrap();
        if sql == "BEGIN" {
            rows.next().unwrap();
        }
        let mut check = connection.prepare("PRAGMA integrity_check").unwrap();
        connection.pragma_update(None, "pagestore_failpoint", count).unwrap();
        let result = check.query_row([], |row| row.get::<_, String>(0));
        drop(rows);
        // An interrupt that a blob handle prolongs would fail this statement.
        if query_value::<String>(&connection, "PRAGMA pagestore_failpoint = 0") != "0" {
            break;
        }
        results.push(result.unwrap_or_else(|error| format!("error: {error}")));
    }
    results
}

#[test]
#[cfg(debug_assertions)]
fn an_integrity_check_beside_another_statement_reports_no_damage_after_a_failed_read() {
    let cluster = TestCluster::start(1);
    let [connection, _] = open_connections(&cluster);
    connection.execute_batch("UPDATE counter SET content = zeroblob(10000)").unwrap();
    for sql in ["BEGIN", "BEGIN; INSERT INTO areas VALUES (2, 1, 2)"] {
        let results = list_results_of_failing_checks(&cluster, sql);
        assert!(results.len() > 3, "{results:?}");
        assert!(results.iter().all(|it| it.starts_with("error")), "{results:?} after {sql}");
        assert!(!results.iter().any(|it| it.contains("out of memory")), "{results:?} after {sql}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn an_integrity_check_that_fails_beside_a_query_and_an_rtree_corrupts_no_memory() {
    let cluster = TestCluster::start(1);
    let [connection, _] = open_connections(&cluster);
    for sql in [SELECT, "SELECT * FROM (VALUES (1), (2))"] {
        connection.execute_batch("BEGIN; INSERT INTO areas VALUES (2, 1, 2)").unwrap();
        let run_check = |_: &rusqlite::Row<'_>| {
            let mut check = connection.prepare("PRAGMA integrity_check")?;
            connection.release_memory()?;
            connection.pragma_update(None, "pagestore_failpoint", 1)?;
            Ok(check.query_row([], |row| row.get::<_, String>(0)))
        };
        let error = connection.query_row(sql, [], run_check).unwrap().unwrap_err();
        assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::OutOfMemory));
        connection.execute_batch("PRAGMA pagestore_check_commit").unwrap_err();
        assert_eq!(query_value::<u8>(&connection, "SELECT count(*) FROM areas"), 1);
    }
}

#[test]
fn a_blob_is_never_stale_after_a_violated_constraint_beside_an_unfinished_pragma() {
    let cluster = TestCluster::start(1);
    let [connection, other] = open_connections(&cluster);
    let read_after_failure = |_: &rusqlite::Row<'_>| {
        connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
        store_value(&other, 1);
        let mut content = [0];
        let blob = connection.blob_open(MAIN_DB, "counter", "content", 1, true)?;
        blob.read_at_exact(&mut content, 0).map(|()| content[0])
    };
    assert_eq!(connection.query_row("PRAGMA compile_options", [], read_after_failure), Ok(1));
}

fn open_blob_after_violated_constraint(unfinished_query: &str) {
    let cluster = TestCluster::start(1);
    let [connection, _] = open_connections(&cluster);
    let read_after_failure = |_: &rusqlite::Row<'_>| {
        connection.execute_batch(DUPLICATE_INSERT).unwrap_err();
        Ok(read_blob(&connection))
    };
    assert_eq!(connection.query_row(unfinished_query, [], read_after_failure), Ok(0));
}

#[test]
fn a_blob_opens_after_a_violated_constraint_beside_an_unfinished_pragma() {
    open_blob_after_violated_constraint("PRAGMA table_info(counter)");
}

#[test]
fn a_blob_opens_after_a_violated_constraint_beside_a_query_that_reads_no_database() {
    open_blob_after_violated_constraint("PRAGMA compile_options");
}

#[test]
fn a_new_table_exists_after_an_interrupted_commit_of_two_virtual_tables() {
    let cluster = TestCluster::start(1);
    let [mut connection, writer] = open_connections(&cluster);
    let changes = "BEGIN; INSERT INTO texts VALUES ('second'); INSERT INTO areas VALUES (2, 1, 2)";
    connection.execute_batch(changes).unwrap();
    // FTS5 writes its index during the commit.
    let handle = connection.get_interrupt_handle();
    connection.update_hook(Some(move |_, _: &str, _: &str, _| handle.interrupt())).unwrap();
    connection.execute_batch("COMMIT").unwrap_err();
    store_value(&writer, 1);
    connection.execute_batch("SELECT * FROM table_1").unwrap();
}
