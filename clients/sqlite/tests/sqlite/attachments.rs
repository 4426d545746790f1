//! Connections with several databases, and names that could mean a local file.

use std::{thread, time::Duration};

use pagestore_client::Access;
use pagestore_local_cluster::Signal;
use rusqlite::{Connection, ffi::*};

use crate::{commit_outcomes::set_pragma_denial, support::*};

/// Opens `main_uri` with `attached_uri` as `other`. Each has an empty table `items`.
fn open_pair(main_uri: &str, attached_uri: &str) -> Connection {
    let connection = Connection::open(main_uri).unwrap();
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    let sql = format!(
        "ATTACH '{attached_uri}' AS other;
         CREATE TABLE IF NOT EXISTS main.items(value); DELETE FROM main.items;
         CREATE TABLE IF NOT EXISTS other.items(value); DELETE FROM other.items"
    );
    connection.execute_batch(&sql).unwrap();
    connection
}

fn count_rows(connection: &Connection) -> [i64; 2] {
    ["main", "other"]
        .map(|schema| query_value(connection, &format!("SELECT count(*) FROM {schema}.items")))
}

/// Runs `test` with a pagestore database before and after each kind of durable database.
fn test_database_pairs(test: impl Fn(&TestCluster, &Connection)) {
    let cluster = TestCluster::start(1);
    let [first_uri, second_uri] = ["first", "second"].map(|name| cluster.create_uri(name, ""));
    for mode in ["DELETE", "WAL", "PERSIST", "MEMORY", "OFF"] {
        let local_uri = format!("file:{}/{mode}.db?vfs=unix", cluster.directory.path().display());
        for (main_uri, attached_uri, schema) in [
            (&local_uri, &first_uri, "main."),
            (&local_uri, &first_uri, ""),
            (&first_uri, &local_uri, "other."),
            (&first_uri, &local_uri, ""),
            (&first_uri, &second_uri, ""),
        ] {
            println!("{main_uri:.30} with {attached_uri:.30}, {schema}journal_mode = {mode}");
            let connection = open_pair(main_uri, attached_uri);
            let sql = format!("PRAGMA {schema}journal_mode = {mode}");
            query_value::<String>(&connection, &sql);
            test(&cluster, &connection);
            assert_integrity(&connection);
        }
    }
}

#[test]
fn a_transaction_that_changes_two_databases_changes_neither() {
    test_database_pairs(|cluster, connection| {
        for (begin, is_fenced) in [("BEGIN", true), ("BEGIN", false), ("BEGIN EXCLUSIVE", true)] {
            let sql = "INSERT INTO main.items VALUES (1); INSERT INTO other.items VALUES (1)";
            connection.execute_batch(&format!("{begin}; {sql}")).unwrap();
            if is_fenced {
                cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
            }
            let result = connection.execute_batch("COMMIT");
            assert!(connection.is_autocommit());
            assert_eq!(count_rows(connection), [0, 0], "{begin}: {result:?}");
            assert_last_error(connection, "several attached databases");
        }
    });
}

#[test]
fn a_transaction_that_locks_a_pagestore_database_can_change_no_other() {
    test_database_pairs(|_, connection| {
        // Without a journal, SQLite gives no sign of which database has changed.
        let has_journals = ["main", "other"].iter().all(|schema| {
            query_value::<String>(connection, &format!("PRAGMA {schema}.journal_mode")) != "off"
        });
        let mut expected_counts = [0, 0];
        for (index, schema, locked_schema) in [(0, "main", "other"), (1, "other", "main")] {
            let sql = format!(
                "SELECT file LIKE '/%' FROM pragma_database_list WHERE name = '{locked_schema}'"
            );
            let is_lock_local: bool = query_value(connection, &sql);
            let lock_by_statement =
                format!("BEGIN; DELETE FROM {locked_schema}.items WHERE value = 2");
            for begin in ["BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", &lock_by_statement, "BEGIN"] {
                let sql = format!("{begin}; INSERT INTO {schema}.items VALUES (1); COMMIT");
                if begin == "BEGIN" || (is_lock_local && has_journals) {
                    connection.execute_batch(&sql).unwrap();
                    expected_counts[index] += 1;
                } else if !is_lock_local {
                    assert_failure(connection, &sql, SQLITE_IOERR_COMMIT_ATOMIC);
                }
                assert_eq!(count_rows(connection), expected_counts, "{sql}");
            }
        }
    });
}

#[test]
fn begin_immediate_commits_beside_a_read_only_database() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("second", "").execute_batch("CREATE TABLE items AS SELECT 1").unwrap();
    let connection = cluster.open_connection("first", "");
    let sql = "ATTACH 'file:second?vfs=pagestore&mode=ro' AS other;
               BEGIN IMMEDIATE; CREATE TABLE main.items AS SELECT * FROM other.items; COMMIT";
    connection.execute_batch(sql).unwrap();
    assert_eq!(count_rows(&connection), [1, 1]);
}

#[test]
fn a_failed_commit_also_rolls_back_a_database_in_memory() {
    let cluster = TestCluster::start(1);
    let connection = open_pair(MEMORY_URI, &cluster.create_uri("first", ""));
    let sql = "BEGIN; INSERT INTO main.items VALUES (1); INSERT INTO other.items VALUES (1)";
    connection.execute_batch(sql).unwrap();
    cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_BUSY);
    connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!(count_rows(&connection), [0, 0]);
}

#[test]
fn a_statement_that_only_reads_a_database_does_not_wait_for_its_write_lock() {
    let cluster = TestCluster::start(1);
    let connection = open_pair(&cluster.create_uri("first", ""), ":memory:");
    let [writer, reader] = [(); 2].map(|()| cluster.open_isolated_connection("first", ""));
    reader.execute_batch("BEGIN; CREATE TABLE IF NOT EXISTS items(value)").unwrap();
    connection.execute_batch("BEGIN; INSERT INTO other.items SELECT * FROM main.items").unwrap();
    writer.execute_batch("INSERT INTO items VALUES (1)").unwrap();
}

#[test]
fn an_attached_database_has_the_credentials_of_its_connection() {
    let cluster = TestCluster::start(1);
    let admin = cluster.open_connection("tenant-a", "");
    admin
        .execute_batch(
            "CREATE TABLE items(value); ATTACH 'file:tenant-b?vfs=pagestore' AS other;
             CREATE TABLE other.items AS SELECT 1 AS value",
        )
        .unwrap();
    let tenant = cluster.open_connection_with_access("tenant-a", Access::Read, "");
    for name in ["tenant-b", "file:tenant-b?vfs=pagestore", "file:tenant-b?cache=shared"] {
        assert_failure(&tenant, &format!("ATTACH '{name}' AS other"), SQLITE_CANTOPEN);
        assert_last_error(&tenant, "permission_denied");
    }
    let token = cluster.issue_token("tenant-b", Access::Read, 3600);
    tenant.execute_batch(&format!("ATTACH 'file:tenant-b?token={token}' AS other")).unwrap();
    assert_failure(&tenant, "DELETE FROM other.items", SQLITE_READONLY);
    assert_eq!(count_rows(&tenant), [0, 1]);
}

#[test]
fn exclusive_locking_never_gives_an_attached_database_stale_rows() {
    let cluster = TestCluster::start(1);
    let uri = cluster.create_uri("first", "");
    let path = cluster.directory.path().join("local.db");
    for main_uri in [path.to_str().unwrap(), MEMORY_URI] {
        let connection = open_pair(main_uri, &uri);
        query_value::<String>(&connection, "PRAGMA main.locking_mode = EXCLUSIVE");
        assert_eq!(count_rows(&connection), [0, 0]);
        query_value::<String>(&connection, "PRAGMA locking_mode = EXCLUSIVE");
        assert_failure(&connection, "SELECT * FROM other.items", SQLITE_IOERR_READ);
        assert_last_error(&connection, "locking_mode EXCLUSIVE");
        assert_failure(&connection, &format!("ATTACH '{uri}' AS third"), SQLITE_IOERR_READ);
        query_value::<String>(&connection, "PRAGMA locking_mode = NORMAL");
        cluster.open_connection("first", "").execute_batch("INSERT INTO items VALUES (1)").unwrap();
        assert_eq!(count_rows(&connection), [0, 1]);
    }
    let connection = open_pair(path.to_str().unwrap(), &uri);
    connection.execute_batch("BEGIN; SELECT * FROM other.items").unwrap();
    assert_failure(&connection, "PRAGMA locking_mode = EXCLUSIVE", SQLITE_ERROR);
}

#[test]
fn exclusive_locking_is_refused_in_a_transaction_with_a_main_database_in_memory() {
    let cluster = TestCluster::start(1);
    for main_uri in [MEMORY_URI, "file:/main?vfs=memdb"] {
        let connection = open_pair(main_uri, &cluster.create_uri("first", ""));
        connection.execute_batch("BEGIN; SELECT * FROM other.items").unwrap();
        // SAFETY: the connection is open, and a null callback removes any authorizer.
        unsafe { sqlite3_set_authorizer(connection.handle(), None, std::ptr::null_mut()) };
        assert_failure(&connection, "PRAGMA Locking_Mode = EXCLUSIVE", SQLITE_ERROR);
        connection.execute_batch("COMMIT").unwrap();
        cluster.open_connection("first", "").execute_batch("INSERT INTO items VALUES (1)").unwrap();
        assert_eq!(count_rows(&connection), [0, 1], "{main_uri}");
    }
}

#[test]
fn exclusive_locking_is_noticed_after_a_refused_write_and_under_an_authorizer() {
    let cluster = TestCluster::start(1);
    for (denies_pragmas, mode) in
        [(false, "locking_mode"), (true, "locking_mode"), (false, "main.locking_mode")]
    {
        let main_path = cluster.directory.path().join("main.db");
        let connection = open_pair(main_path.to_str().unwrap(), &cluster.create_uri("first", ""));
        let (writer, insert) =
            (cluster.open_connection("first", ""), "INSERT INTO other.items VALUES (1)");
        connection.busy_timeout(Duration::ZERO).unwrap();
        if !denies_pragmas {
            writer.execute_batch("BEGIN IMMEDIATE").unwrap();
            assert_failure(&connection, insert, SQLITE_BUSY);
            writer.execute_batch("ROLLBACK").unwrap();
        }
        connection.execute_batch(&format!("PRAGMA {mode} = EXCLUSIVE")).unwrap();
        if denies_pragmas {
            set_pragma_denial(&connection);
        }
        if mode == "locking_mode" {
            assert_failure(&connection, insert, SQLITE_IOERR_READ);
            assert_last_error(&connection, "EXCLUSIVE");
        } else {
            connection.execute_batch(insert).unwrap();
            set_pragma_denial(&connection);
            writer.execute_batch("INSERT INTO items VALUES (2)").unwrap();
            assert_eq!(count_rows(&connection), [0, 2]);
        }
    }
}

#[test]
fn only_a_uri_that_names_the_vfs_creates_another_database() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("first", "");
    connection.execute_batch("CREATE TABLE items AS SELECT randomblob(5000000) AS value").unwrap();
    assert_failure(&connection, "ATTACH 'archive.db' AS other", SQLITE_CANTOPEN);
    assert_last_error(&connection, "'file:archive.db?vfs=unix' for a local file");

    let path = cluster.directory.path().join("backup.db");
    let sql = format!("VACUUM INTO '{}'", path.display());
    connection.execute_batch(&format!("{sql}; VACUUM INTO 'file:copy?vfs=pagestore'")).unwrap();
    assert_failure(&connection, &sql, SQLITE_CANTOPEN);
    assert_last_error(&connection, "already exists");
    for copy in [Connection::open(path).unwrap(), cluster.open_isolated_connection("copy", "")] {
        assert_eq!(query_value::<i64>(&copy, "SELECT length(value) FROM items"), 5_000_000);
        assert_integrity(&copy);
    }
    assert_eq!(cluster.runtime.block_on(cluster.client.list_all_databases(true)).unwrap().len(), 2);
}

#[test]
fn vacuum_into_fills_an_empty_file_that_the_application_has_open() {
    let cluster = TestCluster::start(1);
    let output = tempfile::NamedTempFile::new_in(cluster.directory.path()).unwrap();
    let sql = format!("CREATE TABLE items(value); VACUUM INTO '{}'", output.path().display());
    cluster.open_connection("first", "").execute_batch(&sql).unwrap();
    assert_eq!(output.as_file().metadata().unwrap().len(), 8192);
    assert_integrity(&Connection::open(output.path()).unwrap());
}

#[test]
fn vacuum_into_is_refused_beside_the_log_of_an_earlier_file() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("first", "");
    connection.execute_batch("CREATE TABLE items(value)").unwrap();
    for (suffix, has_empty_file) in [("-wal", false), ("-journal", false), ("-wal", true)] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup.db");
        let log_path = directory.path().join(format!("backup.db{suffix}"));
        std::fs::write(&log_path, "log").unwrap();
        if has_empty_file {
            std::fs::write(&path, "").unwrap();
        }
        let sql = format!("VACUUM INTO '{}'", path.display());
        assert_failure(&connection, &sql, SQLITE_CANTOPEN);
        assert_last_error(&connection, log_path.to_str().unwrap());
        std::fs::remove_file(log_path).unwrap();
        connection.execute_batch(&sql).unwrap();
    }
}

#[test]
fn a_second_copy_of_the_extension_leaves_the_first_in_use() {
    if run_in_child_process(&[]) {
        return;
    }
    let cluster = TestCluster::start(1);
    let path = cluster.directory.path().join("libpagestore_sqlite.so");
    std::fs::copy(get_library_path(), &path).unwrap();
    let loader = Connection::open_in_memory().unwrap();
    // SAFETY: the library is a copy of the one under test, and this connection runs no SQL.
    unsafe {
        loader.load_extension_enable().unwrap();
        loader.load_extension(path, None::<&str>).unwrap();
    }
    assert_eq!(count_rows(&open_pair(MEMORY_URI, &cluster.create_uri("first", ""))), [0, 0]);
    let connection = cluster.open_connection("first", "");
    connection.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    let lsn: i64 = query_value(&connection, "SELECT pagestore_lsn()");
    assert_eq!(lsn as u64, get_lsn(&connection));
}

#[test]
fn a_main_database_without_a_file_attaches_only_a_fixed_version() {
    let cluster = TestCluster::start(1);
    for (name, main_uri) in [("first", ":memory:"), ("second", "")] {
        let (connection, uri) = (Connection::open(main_uri).unwrap(), cluster.create_uri(name, ""));
        connection
            .execute_batch(&format!("CREATE TABLE items AS SELECT 1; VACUUM INTO '{uri}'"))
            .unwrap();
        assert_failure(&connection, &format!("ATTACH '{uri}' AS other"), SQLITE_IOERR_READ);
        assert_last_error(&connection, MEMORY_URI);
        connection.execute_batch(&format!("ATTACH '{uri}&immutable=1' AS other")).unwrap();
        assert_eq!(count_rows(&connection), [1, 1]);
    }
}

/// Opens a database in memory with `other`, a temporary table, and a later local database in `journal_mode`.
fn open_with_later_database(cluster: &TestCluster, journal_mode: &str, store: &str) -> Connection {
    let connection = open_pair(MEMORY_URI, &cluster.create_uri("first", ""));
    let sql = format!(
        "PRAGMA temp_store = {store}; CREATE TEMP TABLE staging AS SELECT zeroblob(5000000) AS value;
         ATTACH 'file:{}/{journal_mode}-{store}.db?vfs=unix' AS local; PRAGMA local.journal_mode = {journal_mode};
         CREATE TABLE local.notes(text)",
        cluster.directory.path().display()
    );
    connection.execute_batch(&sql).unwrap();
    connection
}

#[test]
fn a_failed_commit_keeps_no_temporary_change_beside_a_later_database_without_a_journal() {
    let cluster = TestCluster::start(1);
    for (journal_mode, store) in [("WAL", "FILE"), ("WAL", "MEMORY"), ("OFF", "FILE")] {
        let connection = open_with_later_database(&cluster, journal_mode, store);
        for change in ["INSERT INTO main.items VALUES (1)", "DELETE FROM staging"] {
            let sql = format!("BEGIN IMMEDIATE; {change}; INSERT INTO other.items VALUES (1)");
            connection.execute_batch(&sql).unwrap();
            cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
            connection.execute_batch("COMMIT").unwrap_err();
            assert_eq!(count_rows(&connection), [0, 0], "{change} with {journal_mode}");
            assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM staging"), 1);
        }
    }
}

#[test]
fn a_later_database_without_a_journal_gets_a_commit_refused_only_if_it_is_locked_beside_temporary_changes()
 {
    let cluster = TestCluster::start(1);
    for (journal_mode, store) in [("WAL", "FILE"), ("WAL", "MEMORY"), ("OFF", "FILE")] {
        let connection = open_with_later_database(&cluster, journal_mode, store);
        let insert = "INSERT INTO other.items VALUES (1)";
        let changes = format!("INSERT INTO main.items VALUES (1); DELETE FROM staging; {insert}");
        connection.execute_batch(&format!("BEGIN IMMEDIATE; {changes}")).unwrap();
        assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
        assert_last_error(&connection, "use a plain BEGIN");
        let sql = format!("BEGIN; {changes}; COMMIT; BEGIN IMMEDIATE; {insert}; COMMIT");
        connection.execute_batch(&sql).unwrap();
        assert_eq!(count_rows(&connection), [1, 2]);
    }
}

/// Opens `main_uri` without tables, with `other` and a later local database in WAL mode.
fn open_with_empty_main_database(cluster: &TestCluster, main_uri: &str) -> Connection {
    let connection = Connection::open(main_uri).unwrap();
    let sql = format!(
        "ATTACH '{}' AS other; CREATE TABLE IF NOT EXISTS other.items(value); SELECT * FROM temp.sqlite_schema;
         ATTACH 'file:{}/local.db?vfs=unix' AS local; PRAGMA local.journal_mode = WAL; CREATE TABLE IF NOT EXISTS local.notes(text)",
        cluster.create_uri("first", ""),
        cluster.directory.path().display()
    );
    connection.execute_batch(&sql).unwrap();
    connection
}

#[test]
fn an_empty_temporary_database_gets_no_commit_refused() {
    let cluster = TestCluster::start(1);
    for main_uri in [MEMORY_URI, "file:/empty-main?vfs=memdb"] {
        let connection = open_with_empty_main_database(&cluster, main_uri);
        connection
            .execute_batch("BEGIN IMMEDIATE; INSERT INTO other.items VALUES (1); COMMIT")
            .unwrap();
    }
}

#[test]
fn a_failed_commit_keeps_no_first_table_of_a_temporary_database() {
    let cluster = TestCluster::start(1);
    for (main_uri, schema, page_size) in
        [(MEMORY_URI, "main", 4096), (MEMORY_URI, "main", 1024), (MEMORY_URI, "temp", 4096)]
    {
        let connection = open_with_empty_main_database(&cluster, main_uri);
        connection.execute_batch(&format!("PRAGMA main.page_size = {page_size}")).unwrap();
        let sql = format!(
            "BEGIN IMMEDIATE; CREATE TABLE {schema}.staging AS SELECT zeroblob(5000000);
             PRAGMA {schema}.user_version = 1; INSERT INTO other.items VALUES (1)"
        );
        connection.execute_batch(&sql).unwrap();
        cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
        assert_failure(&connection, "COMMIT", SQLITE_IOERR_LOCK);
        let table_count: i64 =
            query_value(&connection, &format!("SELECT count(*) FROM {schema}.sqlite_schema"));
        assert_eq!(table_count, 0, "the new table has committed");
        assert_eq!(query_value::<i64>(&connection, &format!("PRAGMA {schema}.user_version")), 0);
        assert_integrity(&connection);
        connection.busy_timeout(Duration::from_secs(120)).unwrap();
        connection.execute_batch(&format!("{}; COMMIT", sql.replace(" IMMEDIATE", ""))).unwrap();
    }
}

#[test]
fn a_failed_commit_keeps_what_another_connection_has_written_to_a_shared_database_in_memory() {
    let cluster = TestCluster::start(1);
    let main_uri = "file:/shared-main?vfs=memdb";
    let connection = open_with_empty_main_database(&cluster, main_uri);
    connection.execute_batch("BEGIN IMMEDIATE; INSERT INTO other.items VALUES (1)").unwrap();
    cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
    cluster.processes.get_server(0).send_signal(Signal::STOP).unwrap();
    let other = Connection::open(main_uri).unwrap();
    let commit = thread::spawn(move || connection.execute_batch("COMMIT"));
    wait_until("the main database is unlocked", || {
        other.execute_batch("CREATE TABLE notes(text)").is_ok()
    });
    cluster.processes.get_server(0).send_signal(Signal::CONT).unwrap();
    commit.join().unwrap().unwrap_err();
    assert_eq!(query_value::<i64>(&other, "SELECT count(*) FROM sqlite_schema"), 1);
}

#[test]
fn a_failed_commit_keeps_no_first_table_of_a_temporary_database_beside_an_unfinished_query() {
    for schema in ["main", "temp"] {
        for table in ["other.items", "staging", "local.sqlite_schema"] {
            let cluster = TestCluster::start(1);
            let connection = open_with_empty_main_database(&cluster, MEMORY_URI);
            let sql = format!(
                "BEGIN IMMEDIATE; CREATE TABLE {schema}.staging AS SELECT 1;
                 PRAGMA {schema}.user_version = 1; INSERT INTO items VALUES (1)"
            );
            connection.execute_batch(&sql).unwrap();
            let mut query = connection.prepare(&format!("SELECT * FROM {table}")).unwrap();
            let mut rows = query.query([]).unwrap();
            rows.next().unwrap().unwrap();
            cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
            connection.execute_batch("COMMIT").unwrap_err();
            let read_value = |sql: &str| connection.query_row(sql, [], |row| row.get::<_, i64>(0));
            let context = format!("schema {schema}, query of {table}");
            assert!(read_value("SELECT * FROM staging").is_err(), "{context}");
            assert_ne!(read_value(&format!("PRAGMA {schema}.user_version")), Ok(1), "{context}");
            drop(rows);
            let table_count = read_value(&format!("SELECT count(*) FROM {schema}.sqlite_schema"));
            assert_eq!(table_count, Ok(0), "{context}");
            connection.busy_timeout(Duration::from_secs(120)).unwrap();
            connection
                .execute_batch(&format!("{}; COMMIT", sql.replace(" IMMEDIATE", "")))
                .unwrap();
            assert_integrity(&connection);
        }
    }
}

#[test]
fn a_prepared_pragma_reads_no_header_of_a_failed_commit_beside_an_unfinished_query() {
    let cluster = TestCluster::start(1);
    let main_path = format!("{}/main.db", cluster.directory.path().display());
    Connection::open(&main_path).unwrap().execute_batch("PRAGMA journal_mode = WAL").unwrap();
    for (main_uri, schema) in [(MEMORY_URI, "main"), (MEMORY_URI, "temp"), (&main_path, "temp")] {
        let connection = open_with_empty_main_database(&cluster, main_uri);
        let pragma = format!("PRAGMA {schema}.application_id");
        let sql = format!("BEGIN IMMEDIATE; {pragma} = 1; INSERT INTO other.items VALUES (1)");
        connection.execute_batch(&sql).unwrap();
        assert_eq!(query_value::<i64>(&connection, &pragma), 1);
        let mut query = connection.prepare("SELECT * FROM other.items").unwrap();
        let mut rows = query.query([]).unwrap();
        rows.next().unwrap().unwrap();
        cluster.runtime.block_on(cluster.open_database("first").open_writer()).unwrap();
        assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
        let value = (connection.prepare_cached(&pragma))
            .and_then(|mut statement| statement.query_row([], |row| row.get::<_, i64>(0)));
        assert!(!matches!(value, Ok(1)), "application_id has committed with {main_uri:?}");
        drop(rows);
        assert_eq!(query_value::<i64>(&connection, &pragma), 0);
        connection.execute_batch(&format!("{}; COMMIT", sql.replace(" IMMEDIATE", ""))).unwrap();
    }
}

/// A known issue: the journal mode of the local database is unknown, so it counts as `OFF`.
#[test]
#[should_panic(expected = "the commit is refused")]
fn a_changed_database_in_memory_gets_no_commit_refused_if_the_authorizer_denies_pragmas() {
    let cluster = TestCluster::start(1);
    let connection = open_pair(MEMORY_URI, &cluster.create_uri("first", ""));
    let path = cluster.directory.path().join("local.db");
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE notes(text)").unwrap();
    connection
        .execute_batch(&format!("ATTACH 'file:{}?vfs=unix' AS local", path.display()))
        .unwrap();
    set_pragma_denial(&connection);
    let sql =
        "BEGIN IMMEDIATE; INSERT INTO main.items VALUES (1); INSERT INTO other.items VALUES (1)";
    connection.execute_batch(sql).unwrap();
    connection.execute_batch("COMMIT").expect("the commit is refused");
}
