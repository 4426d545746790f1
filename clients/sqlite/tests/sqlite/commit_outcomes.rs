//! A transaction is stored whole or not at all, and its result code says which.

use std::{
    ffi::{c_char, c_int, c_void},
    fs, ptr,
    sync::atomic::{AtomicI32, Ordering::Relaxed},
    thread,
    time::Duration,
};

use pagestore_client::{CreateOptions, LimitsUpdate, Lsn, Operation, RecordBatchBuilder};
use pagestore_local_cluster::Signal;
use rusqlite::{Connection, backup::Backup, ffi::*};

use crate::support::*;

const COUNT_ITEMS: &str = "SELECT count(*) FROM items";

fn create_rows(row_count: u32, columns: &str) -> String {
    format!(
        "WITH RECURSIVE numbers(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM numbers WHERE id < {row_count})
         SELECT {columns} FROM numbers"
    )
}

#[test]
fn an_interrupted_rollback_leaves_nothing_for_the_next_commit() {
    if run_in_child_process(&[("PAGESTORE_SQLITE_CACHE_SIZE", "64KiB")]) {
        return;
    }
    let cluster = TestCluster::start(1);
    for (name, interrupted_sql) in [
        ("statement", "UPDATE items SET value = 0 WHERE rowid > 1900"),
        ("savepoint", "ROLLBACK TO a"),
    ] {
        // Each stored page has two of SQLite's, so a write of one first reads it.
        let creation =
            cluster.client.create_database(name.parse().unwrap(), CreateOptions::default());
        cluster.runtime.block_on(creation).unwrap();
        let rows = create_rows(2000, "0 AS value, zeroblob(3000)");
        let setup = format!(
            "PRAGMA page_size = 4096; CREATE TABLE events(value); CREATE TABLE items AS {rows}"
        );
        cluster.open_isolated_connection(name, "").execute_batch(&setup).unwrap();
        let connection = cluster.open_isolated_connection(name, "");
        connection.busy_timeout(Duration::from_secs(120)).unwrap();
        connection.execute_batch("PRAGMA cache_size = 100; BEGIN; SAVEPOINT a").unwrap();
        // No scan prefetches the pages that the rollback needs.
        for index in 0..150 {
            let sql = "UPDATE items SET value = 1 WHERE rowid = ?";
            connection.execute(sql, [1 + index * 677 % 1800]).unwrap();
        }

        cluster.processes.get_server(0).send_signal(Signal::STOP).unwrap();
        let interrupt_handle = connection.get_interrupt_handle();
        let statement = thread::spawn(move || {
            connection.execute_batch(interrupted_sql).expect_err(name);
            connection
        });
        wait_until("the statement ends", || {
            thread::sleep(Duration::from_millis(100));
            interrupt_handle.interrupt();
            statement.is_finished()
        });
        cluster.processes.get_server(0).send_signal(Signal::CONT).unwrap();
        let connection = statement.join().unwrap();
        // An interrupt that comes before `ROLLBACK TO` has begun leaves the transaction whole.
        if !connection.is_autocommit() {
            assert_eq!(query_value::<i64>(&connection, "SELECT sum(value) FROM items"), 150);
            connection.execute_batch("ROLLBACK").unwrap();
        }
        connection.execute_batch("INSERT INTO events VALUES (1)").unwrap();
        for reader in [connection, cluster.open_isolated_connection(name, "")] {
            assert_eq!(query_value::<i64>(&reader, "SELECT sum(value) FROM items"), 0, "{name}");
        }
    }
}

#[test]
fn a_commit_succeeds_in_a_file_that_is_longer_than_its_header_says() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("padded", "");
    connection.execute_batch("CREATE TABLE items AS SELECT 1 AS value").unwrap();
    let database = cluster.open_database("padded");
    cluster.runtime.block_on(async {
        let mut records = RecordBatchBuilder::default();
        records.push(255, Operation::Add { offset: 0, value: 0 });
        let writer = database.open_writer().await.unwrap();
        writer.submit(Lsn(2), 256, records.finish()).unwrap().await.unwrap();
    });
    // This keeps the `SHARED` lock, and with it SQLite's page count, between the transactions.
    let mut statement = connection.prepare("SELECT * FROM items").unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap();
    let sql = "BEGIN; INSERT INTO items VALUES (2);
               SAVEPOINT a; INSERT INTO items VALUES (zeroblob(5000000)); ROLLBACK TO a; COMMIT;
               PRAGMA secure_delete = OFF;
               BEGIN; INSERT INTO items VALUES (zeroblob(50000)); DELETE FROM items WHERE rowid > 2; COMMIT";
    connection.execute_batch(sql).unwrap();
    let reader = cluster.open_isolated_connection("padded", "");
    assert_eq!(query_value::<i64>(&reader, COUNT_ITEMS), 2);
    assert_integrity(&reader);
}

#[test]
fn an_empty_database_with_larger_pages_can_be_restored() {
    let cluster = TestCluster::start(1);
    let mut connection = cluster.open_connection("items", "");
    connection.execute_batch("CREATE TABLE items AS SELECT zeroblob(60000)").unwrap();
    let source = Connection::open_in_memory().unwrap();
    source.execute_batch("PRAGMA page_size = 8192").unwrap();
    Backup::new(&source, &mut connection).unwrap().step(-1).unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM sqlite_schema"), 0);
}

/// Opens `items`, with `archive` attached read-only.
fn open_with_unchanged_attachment(cluster: &TestCluster) -> Connection {
    let connection = cluster.open_connection("items", "");
    let sql = "CREATE TABLE items(value); ATTACH 'file:archive?vfs=pagestore' AS archive;
               CREATE TABLE archive.old_items(value); DETACH archive;
               ATTACH 'file:archive?vfs=pagestore&mode=ro' AS archive";
    connection.execute_batch(sql).unwrap();
    connection
}

#[test]
fn a_temporary_file_that_fails_after_the_commit_does_not_deny_it() {
    extern "C" fn refuse_write(
        _: *mut sqlite3_file,
        _: *const std::ffi::c_void,
        _: i32,
        _: i64,
    ) -> i32 {
        SQLITE_FULL
    }
    let cluster = TestCluster::start(1);
    let connection = open_with_unchanged_attachment(&cluster);
    let sql = format!(
        "ATTACH 'file:{}/local.db?vfs=unix' AS local; CREATE TABLE local.outbox(value);
         PRAGMA temp_store = FILE; CREATE TEMP TABLE staging(value); BEGIN IMMEDIATE;
         INSERT INTO items VALUES (1); INSERT INTO staging VALUES (zeroblob(3000000))",
        cluster.directory.path().display()
    );
    connection.execute_batch(&sql).unwrap();
    // SAFETY: the temporary database has spilled to a file, whose new method table is never freed.
    unsafe {
        let mut file: *mut sqlite3_file = std::ptr::null_mut();
        let (handle, output) = (connection.handle(), (&raw mut file).cast());
        sqlite3_file_control(handle, c"temp".as_ptr(), SQLITE_FCNTL_FILE_POINTER, output);
        let methods = sqlite3_io_methods { xWrite: Some(refuse_write), ..*(*file).pMethods };
        (*file).pMethods = Box::leak(Box::new(methods));
    }
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_FSYNC);
    for reader in [connection, cluster.open_isolated_connection("items", "")] {
        assert_eq!(query_value::<i64>(&reader, COUNT_ITEMS), 1);
    }
}

#[test]
fn a_refused_commit_of_an_attached_database_rolls_back_a_temporary_table() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("items", "").execute_batch("CREATE TABLE items(value)").unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(100_000)), ..Default::default() };
    cluster.runtime.block_on(cluster.open_database("items").update_limits(update)).unwrap();
    let connection = Connection::open(MEMORY_URI).unwrap();
    let sql = format!(
        "PRAGMA temp_store = FILE; ATTACH '{}' AS other; CREATE TEMP TABLE staging AS {};
         BEGIN; INSERT INTO items SELECT * FROM staging; DELETE FROM staging",
        cluster.create_uri("items", ""),
        create_rows(1500, "zeroblob(3000)")
    );
    connection.execute_batch(&sql).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_FULL);
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM staging"), 1500);
}

#[test]
fn a_local_database_whose_mode_was_set_unobserved_does_not_commit_with_another() {
    let cluster = TestCluster::start(1);
    drop(open_with_unchanged_attachment(&cluster));
    let path = cluster.directory.path().join("local.db");
    let (uri, local_uri) =
        (cluster.create_uri("items", ""), format!("file:{}?vfs=unix", path.display()));
    let wal = format!("PRAGMA main.journal_mode = WAL; ATTACH '{uri}' AS other; BEGIN");
    let later_wal = format!("ATTACH '{uri}' AS other; PRAGMA main.journal_mode = WAL; BEGIN");
    let no_journal = format!(
        "ATTACH 'file:archive?mode=ro' AS archive; ATTACH '{local_uri}' AS local;
         PRAGMA local.journal_mode = OFF; BEGIN IMMEDIATE"
    );
    for (main_uri, setup) in [(&local_uri, wal), (&local_uri, later_wal), (&uri, no_journal)] {
        // The larger transaction has its `EXCLUSIVE` lock before the local database is written.
        for byte_count in [1, 5_000_000] {
            Connection::open(&path).unwrap().execute_batch("CREATE TABLE outbox(value)").unwrap();
            let connection = Connection::open(main_uri).unwrap();
            let sql = format!(
                "{setup}; INSERT INTO items VALUES (zeroblob({byte_count})); INSERT INTO outbox VALUES (1)"
            );
            connection.execute_batch(&sql).unwrap();
            assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
            for table in ["items", "outbox"] {
                let sql = format!("SELECT count(*) FROM {table}");
                assert_eq!(query_value::<i64>(&connection, &sql), 0, "{table} after {setup}");
            }
            drop(connection);
            fs::remove_file(&path).unwrap();
        }
    }
}

pub fn set_pragma_denial(connection: &Connection) {
    extern "C" fn deny_pragmas(
        _: *mut c_void,
        action: c_int,
        _: *const c_char,
        _: *const c_char,
        _: *const c_char,
        _: *const c_char,
    ) -> c_int {
        if action == SQLITE_PRAGMA { SQLITE_DENY } else { SQLITE_OK }
    }
    // SAFETY: the connection is open, and the callback uses no argument.
    unsafe { sqlite3_set_authorizer(connection.handle(), Some(deny_pragmas), ptr::null_mut()) };
}

/// Attaches the local databases `first` and `second`, and denies pragmas before the VFS has seen them.
fn open_with_unknown_journal_modes(cluster: &TestCluster, journal_mode: &str) -> Connection {
    let connection = open_with_unchanged_attachment(cluster);
    for name in ["first", "second"] {
        let path = cluster.directory.path().join(name);
        Connection::open(&path).unwrap().execute_batch("CREATE TABLE outbox(value)").unwrap();
        let sql = format!("ATTACH 'file:{}?vfs=unix' AS {name}", path.display());
        connection.execute_batch(&sql).unwrap();
    }
    connection.execute_batch(&format!("PRAGMA second.journal_mode = {journal_mode}")).unwrap();
    set_pragma_denial(&connection);
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    connection
}

#[test]
fn unchanged_local_databases_do_not_get_a_commit_refused_if_the_authorizer_denies_pragmas() {
    let cluster = TestCluster::start(1);
    let connection = open_with_unknown_journal_modes(&cluster, "DELETE");
    let insert = "BEGIN IMMEDIATE; INSERT INTO items VALUES (zeroblob(5000000))";
    connection.execute_batch(insert).unwrap();
    connection.execute_batch("COMMIT").expect("the commit is refused");
    connection.execute_batch(insert).unwrap();
    cluster.runtime.block_on(cluster.open_database("items").open_writer()).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_LOCK);
    assert_eq!(query_value::<i64>(&connection, COUNT_ITEMS), 1);
    connection.execute_batch(&format!("{insert}; COMMIT")).unwrap();
    let reader = cluster.open_isolated_connection("items", "");
    assert_eq!(query_value::<i64>(&reader, COUNT_ITEMS), 2);
    assert_integrity(&reader);
}

#[test]
fn a_local_database_without_a_journal_does_not_commit_with_another_if_the_authorizer_denies_pragmas()
 {
    let cluster = TestCluster::start(1);
    let connection = open_with_unknown_journal_modes(&cluster, "OFF");
    let sql = "BEGIN IMMEDIATE; INSERT INTO items VALUES (1); INSERT INTO second.outbox VALUES (1)";
    connection.execute_batch(sql).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
    for table in ["items", "second.outbox"] {
        assert_eq!(query_value::<i64>(&connection, &format!("SELECT count(*) FROM {table}")), 0);
    }
}

/// Opens `main_uri` with the pagestore database `other`, the local files `later` and `last`, and a
/// temporary table that exceeds the cache. It denies pragmas before the VFS has seen the local files.
fn open_with_later_files(cluster: &TestCluster, main_uri: &str, journal_mode: &str) -> Connection {
    drop(open_with_unchanged_attachment(cluster));
    let connection = Connection::open(main_uri).unwrap();
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    let mut sql = format!(
        "CREATE TABLE notes(text); PRAGMA temp_store = FILE;
         CREATE TEMP TABLE staging AS SELECT zeroblob(5000000); ATTACH '{}' AS other;",
        cluster.create_uri("items", "")
    );
    for name in ["later", "last"] {
        let path = cluster.directory.path().join(name);
        Connection::open(&path).unwrap().execute_batch("CREATE TABLE outbox(value)").unwrap();
        sql += &format!("ATTACH 'file:{}?vfs=unix' AS {name};", path.display());
    }
    connection.execute_batch(&format!("{sql} PRAGMA last.journal_mode = {journal_mode}")).unwrap();
    set_pragma_denial(&connection);
    connection
}

fn create_main_uri(cluster: &TestCluster) -> String {
    format!("file:{}/main", cluster.directory.path().display())
}

const INSERT_WITH_STAGING: &str =
    "BEGIN IMMEDIATE; INSERT INTO items VALUES (1); INSERT INTO staging VALUES (zeroblob(5000000))";

#[track_caller]
fn assert_commit_count(cluster: &TestCluster, connection: &Connection, expected_count: i64) {
    assert_eq!(query_value::<i64>(connection, "SELECT count(*) - 1 FROM staging"), expected_count);
    for connection in [connection, &cluster.open_isolated_connection("items", "")] {
        assert_eq!(query_value::<i64>(connection, COUNT_ITEMS), expected_count);
    }
}

#[test]
fn an_unchanged_local_main_database_gets_no_commit_refused_if_the_authorizer_denies_pragmas() {
    check_commits_beside_later_files("");
}

#[test]
fn a_main_database_of_another_vfs_gets_no_commit_refused_if_the_authorizer_denies_pragmas() {
    check_commits_beside_later_files("?vfs=unix");
    check_commits_beside_later_files("?vfs=unix-excl");
}

fn check_commits_beside_later_files(main_parameters: &str) {
    let cluster = TestCluster::start(1);
    let main_uri = create_main_uri(&cluster) + main_parameters;
    let connection = open_with_later_files(&cluster, &main_uri, "DELETE");
    connection.execute_batch(INSERT_WITH_STAGING).unwrap();
    connection.execute_batch("COMMIT").expect("the commit is refused");
    connection.execute_batch(INSERT_WITH_STAGING).unwrap();
    cluster.runtime.block_on(cluster.open_database("items").open_writer()).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_LOCK);
    assert_commit_count(&cluster, &connection, 1);
    connection.execute_batch(&format!("{INSERT_WITH_STAGING}; COMMIT")).unwrap();
    assert_commit_count(&cluster, &connection, 2);
    for entry in fs::read_dir(cluster.directory.path()).unwrap() {
        let name = entry.unwrap().file_name();
        assert!(!name.to_str().unwrap().contains("-mj"), "the super-journal {name:?} remains");
    }
}

#[test]
fn the_rollback_of_a_temporary_table_does_not_send_a_refused_commit() {
    let cluster = TestCluster::start(1);
    let connection = open_with_later_files(&cluster, &create_main_uri(&cluster), "OFF");
    let sql = format!("{INSERT_WITH_STAGING}; INSERT INTO last.outbox VALUES (1)");
    connection.execute_batch(&sql).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
    assert_commit_count(&cluster, &connection, 0);
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM last.outbox"), 0);
}

#[test]
fn a_local_wal_database_does_not_commit_with_another_if_the_authorizer_denies_pragmas() {
    let cluster = TestCluster::start(1);
    drop(open_with_unchanged_attachment(&cluster));
    let connection = Connection::open(cluster.directory.path().join("local.db")).unwrap();
    let uri = cluster.create_uri("items", "");
    let setup = format!(
        "CREATE TABLE outbox(value); ATTACH '{uri}' AS other; PRAGMA main.journal_mode = WAL"
    );
    connection.execute_batch(&setup).unwrap();
    set_pragma_denial(&connection);
    let insert = "BEGIN; INSERT INTO items VALUES (zeroblob(5000000))";
    connection.execute_batch(&format!("{insert}; INSERT INTO outbox VALUES (1)")).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_COMMIT_ATOMIC);
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM outbox"), 0);
    connection.execute_batch(&format!("{insert}; COMMIT")).unwrap();
    assert_eq!(query_value::<i64>(&connection, COUNT_ITEMS), 1);
}

#[test]
fn unchanged_local_databases_do_not_get_a_commit_refused() {
    let cluster = TestCluster::start(1);
    let connection = open_with_unchanged_attachment(&cluster);
    let path = cluster.directory.path().join("local.db");
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE outbox(value)").unwrap();
    let insert = "BEGIN IMMEDIATE; INSERT INTO items VALUES (1); COMMIT";
    // In exclusive mode, the journal stays open after a transaction.
    let sql = format!(
        "ATTACH 'file:{}?vfs=unix' AS local; {insert};
         PRAGMA local.locking_mode = EXCLUSIVE; INSERT INTO outbox VALUES (1); {insert}",
        path.display()
    );
    connection.execute_batch(&sql).unwrap();
    assert_eq!(query_value::<i64>(&connection, COUNT_ITEMS), 2);
}

#[test]
fn a_commit_of_many_small_changes_is_not_refused_as_too_large() {
    let cluster = TestCluster::start_with(1, |config| {
        config.servers[0].memory_bytes = Some(256 << 20);
    });
    let connection = cluster.open_connection("items", "");
    let rows = create_rows(500_000, "2 AS value, zeroblob(36)");
    let sql = format!("CREATE TABLE items AS {rows}; INSERT INTO items SELECT * FROM items");
    connection.execute_batch(&sql).unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT sum(value) FROM items"), 2_000_000);
    connection.execute_batch("UPDATE items SET value = 3").unwrap();
    let reader = cluster.open_isolated_connection("items", "");
    assert_eq!(query_value::<i64>(&reader, "SELECT sum(value) FROM items"), 3_000_000);
}

#[test]
fn the_lsn_of_a_commit_outlasts_the_schema_load_after_it() {
    let cluster = TestCluster::start(1);
    let [connection, other] = [(); 2].map(|()| cluster.open_connection("items", ""));
    connection.execute_batch("CREATE TABLE items(value); VACUUM").unwrap();
    other.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    connection.prepare(COUNT_ITEMS).unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT pagestore_lsn()"), 2);
    assert_eq!(query_value::<i64>(&connection, COUNT_ITEMS), 1);
    assert_eq!(get_lsn(&connection), 3);
}

#[test]
fn a_writer_that_was_waiting_settles_a_commit_with_an_unknown_outcome() {
    static BUSY_COUNT: AtomicI32 = AtomicI32::new(0);
    fn count_busy_call(count: i32) -> bool {
        BUSY_COUNT.store(count, Relaxed);
        thread::sleep(Duration::from_millis(20));
        true
    }
    let cluster = TestCluster::start(1);
    let other = cluster.open_isolated_connection("items", "");
    other.execute_batch("CREATE TABLE items(value)").unwrap();
    // After one large commit, the server refuses the next ones until their timeout.
    let database = cluster.open_database("items");
    let update = LimitsUpdate { max_ingest_bytes_per_s: Some(Some(100)), ..Default::default() };
    cluster.runtime.block_on(database.update_limits(update)).unwrap();
    other.execute_batch("INSERT INTO items VALUES (randomblob(100000))").unwrap();
    let [first, mut second] =
        [(); 2].map(|()| cluster.open_connection("items", "&timeout_ms=5000"));
    first.execute_batch("BEGIN; INSERT INTO items VALUES (1)").unwrap();
    let get_epoch = || cluster.runtime.block_on(database.get_status()).unwrap().writer_epoch;
    let commit_epoch = get_epoch();
    second.busy_handler(Some(count_busy_call)).unwrap();
    let waiter = thread::spawn(move || second.execute_batch("BEGIN IMMEDIATE").map(|()| second));
    wait_until("the second writer is in the queue", || BUSY_COUNT.load(Relaxed) >= 5);
    assert_failure(&first, "COMMIT", SQLITE_IOERR_FSYNC);
    let _second = waiter.join().unwrap().unwrap();
    assert!(get_epoch() > commit_epoch, "the commit could still be stored");
}

#[test]
fn a_backup_that_has_lost_the_write_lock_fails_instead_of_asking_for_another_step() {
    let cluster = TestCluster::start(1);
    let mut destination = cluster.open_connection("items", "");
    destination.execute_batch("CREATE TABLE items(value)").unwrap();
    let source = Connection::open_in_memory().unwrap();
    source.execute_batch("CREATE TABLE copied(value)").unwrap();
    let backup = Backup::new(&source, &mut destination).unwrap();
    backup.step(1).unwrap();
    cluster.runtime.block_on(cluster.open_database("items").open_writer()).unwrap();
    let error = backup.step(-1).unwrap_err();
    assert_eq!(error.sqlite_error().unwrap().extended_code.get(), SQLITE_IOERR_LOCK);
}

#[test]
fn the_commit_lsn_covers_a_commit_with_an_unknown_outcome_once_that_is_stored() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("items", "&timeout_ms=5000");
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    let insert = "INSERT INTO items VALUES (1)";
    connection
        .execute_batch(&format!("CREATE TABLE items(value UNIQUE); BEGIN; {insert}"))
        .unwrap();
    let server = cluster.processes.get_server(0);
    server.send_signal(Signal::STOP).unwrap();
    let result = connection.execute_batch("COMMIT");
    server.send_signal(Signal::CONT).unwrap();
    // The retry fails by the unique key if the first attempt is stored.
    if result.is_err() {
        let is_stored = |error: rusqlite::Error| error.to_string().contains("UNIQUE");
        wait_until("the row is stored", || {
            connection.execute_batch(insert).map_or_else(is_stored, |()| true)
        });
    }
    assert_eq!(query_value::<i64>(&connection, "SELECT pagestore_commit_lsn()"), 2);
}
