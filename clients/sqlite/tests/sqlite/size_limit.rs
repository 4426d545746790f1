//! Deletions that add pages to a database above its size limit.

use std::time::Duration;

use pagestore_client::{Access, LimitsUpdate};
use rusqlite::{Connection, ffi::SQLITE_FULL};

use crate::support::*;

const FTS5_SCHEMA: &str = "CREATE VIRTUAL TABLE messages USING fts5(body)";
const TRIGGER_SCHEMA: &str = "CREATE TABLE messages(body); CREATE TABLE audit(body);
    CREATE TRIGGER copy AFTER DELETE ON messages BEGIN INSERT INTO audit VALUES (old.body); END";
const DELETE: &str = "DELETE FROM messages WHERE rowid % 10 = 0";
const INSERT: &str = "INSERT INTO messages VALUES (hex(randomblob(50000)))";

/// Returns a tenant's connection to a database with 5,000 rows, no free page, and a limit of one page.
fn create_full_database(cluster: &TestCluster, name: &str, schema: &str) -> Connection {
    let rows = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 5000)
        INSERT INTO messages SELECT hex(randomblob(40)) FROM ids; VACUUM";
    cluster.open_connection(name, "").execute_batch(&format!("{schema}; {rows}")).unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(4096)), ..LimitsUpdate::default() };
    cluster.runtime.block_on(cluster.open_database(name).update_limits(update)).unwrap();
    let connection = cluster.open_connection_with_access(name, Access::Write, "");
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    connection
}

fn count_pages(connection: &Connection) -> i64 {
    query_value(connection, "PRAGMA page_count")
}

#[test]
fn a_database_above_its_size_limit_deletes_from_an_fts5_table_and_with_a_trigger() {
    let cluster = TestCluster::start(1);
    let archive_schema = TRIGGER_SCHEMA.replace("TABLE audit", "VIRTUAL TABLE audit USING fts5");
    let templates = ["SQL", "BEGIN; SQL; COMMIT", "BEGIN IMMEDIATE; SAVEPOINT a; SQL; COMMIT"];
    for (kind, schema) in
        [("search", FTS5_SCHEMA), ("audited", TRIGGER_SCHEMA), ("archived", &archive_schema)]
    {
        for (index, template) in templates.iter().enumerate() {
            let connection = create_full_database(&cluster, &format!("{kind}-{index}"), schema);
            let initial_count = count_pages(&connection);
            connection.execute_batch(&template.replace("SQL", DELETE)).expect(template);
            assert!(count_pages(&connection) > initial_count, "{schema}");
            assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM messages"), 4500);
            assert_failure(&connection, &template.replace("SQL", INSERT), SQLITE_FULL);
        }
    }
}

#[test]
fn a_database_above_its_size_limit_frees_the_index_of_deleted_rows() {
    let cluster = TestCluster::start(1);
    let connection = create_full_database(&cluster, "search", FTS5_SCHEMA);
    let initial_count = count_pages(&connection);
    let sql = format!("{DELETE}; INSERT INTO messages(messages) VALUES ('optimize'); VACUUM");
    connection.execute_batch(&sql).unwrap();
    assert!(count_pages(&connection) < initial_count);
    assert_integrity(&connection);
}

#[test]
fn a_transaction_that_also_inserts_does_not_exceed_the_size_limit() {
    let cluster = TestCluster::start(1);
    for (name, schema) in [("search", FTS5_SCHEMA), ("audited", TRIGGER_SCHEMA)] {
        let connection = create_full_database(&cluster, name, schema);
        let delete_first = "DELETE FROM messages WHERE rowid = 1";
        for sql in [format!("{delete_first}; {INSERT}"), format!("{INSERT}; {DELETE}")] {
            assert_failure(&connection, &format!("BEGIN; {sql}; COMMIT"), SQLITE_FULL);
        }
        // After this deletion, the insertion changes only pages that the journal has already.
        connection.execute_batch(&format!("BEGIN; {DELETE}")).unwrap();
        connection.prepare_cached(INSERT).unwrap().execute([]).unwrap();
        assert_failure(&connection, "COMMIT", SQLITE_FULL);
        assert_failure(&connection, &format!("BEGIN; {DELETE}; {INSERT}; END"), SQLITE_FULL);
        connection.execute_batch(DELETE).unwrap();
    }
}

#[test]
fn without_a_journal_file_a_replaced_document_does_not_exceed_the_size_limit() {
    let cluster = TestCluster::start(1);
    let connection = create_full_database(&cluster, "search", FTS5_SCHEMA);
    query_value::<String>(&connection, "PRAGMA journal_mode = MEMORY");
    assert_failure(&connection, &format!("BEGIN; {DELETE}; {INSERT}; COMMIT"), SQLITE_FULL);
    connection.execute_batch(&format!("BEGIN; {DELETE}; COMMIT")).unwrap();
}

#[test]
fn insertions_do_not_fill_the_pages_that_a_deletion_has_added() {
    let cluster = TestCluster::start(1);
    let connection = create_full_database(&cluster, "search", FTS5_SCHEMA);
    let initial_count = count_pages(&connection);
    let sql = format!("{DELETE}; INSERT INTO messages(messages) VALUES ('optimize')");
    connection.execute_batch(&sql).unwrap();
    let insert = "INSERT INTO messages VALUES (printf('%20000s', 'text'))";
    let insertion_count = (0..100).take_while(|_| connection.execute_batch(insert).is_ok()).count();
    assert!(insertion_count > 0);
    assert_failure(&connection, insert, SQLITE_FULL);
    let free_count: i64 = query_value(&connection, "PRAGMA freelist_count");
    assert!(count_pages(&connection) - free_count <= initial_count);
}

#[test]
fn a_contentless_table_above_its_size_limit_deletes_all_rows() {
    let cluster = TestCluster::start(1);
    let words =
        (1..=20).map(|index| format!("printf('%x ', (id + {index}) * (id + 7) * {index} % 4999)"));
    let document = Vec::from_iter(words).join(" || ");
    let select_documents = |first_id, count, prefix| {
        format!(
            "WITH RECURSIVE ids(id) AS (SELECT {first_id} UNION ALL SELECT id + 1 FROM ids LIMIT {count})
             SELECT {prefix} id, {document} FROM ids"
        )
    };
    let connection = cluster.open_connection("search", "");
    let setup = format!(
        "CREATE VIRTUAL TABLE messages USING fts5(body, content = '', columnsize = 0);
         INSERT INTO messages(rowid, body) {};
         INSERT INTO messages(messages) VALUES ('optimize'); VACUUM",
        select_documents(0, 3000, "")
    );
    connection.execute_batch(&setup).unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(4096)), ..LimitsUpdate::default() };
    cluster.runtime.block_on(cluster.open_database("search").update_limits(update)).unwrap();
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    let initial_count = count_pages(&connection);
    for first_id in (0..3000).step_by(100) {
        let rows = select_documents(first_id, 100, "'delete',");
        connection
            .execute_batch(&format!("INSERT INTO messages(messages, rowid, body) {rows}"))
            .unwrap();
    }
    assert!(count_pages(&connection) > 2 * initial_count);
    connection.execute_batch("INSERT INTO messages(messages) VALUES ('optimize'); VACUUM").unwrap();
    assert!(count_pages(&connection) < initial_count);
}

#[test]
fn deletions_at_most_quadruple_a_database_above_its_size_limit() {
    let cluster = TestCluster::start(1);
    let schema = TRIGGER_SCHEMA.replace("old.body", "zeroblob(100000)");
    let connection = create_full_database(&cluster, "audited", &schema);
    let initial_count = count_pages(&connection);
    let delete = "DELETE FROM messages WHERE rowid = (SELECT max(rowid) FROM messages)";
    for _ in 0..3 * initial_count / 25 {
        connection.execute_batch(delete).unwrap();
    }
    assert_failure(&connection, &format!("{delete}; {delete}"), SQLITE_FULL);
    assert_last_error(&connection, "that a deletion may use");
    assert!(count_pages(&connection) <= 4 * initial_count);
    connection.execute_batch("DELETE FROM audit").unwrap();
    connection.execute_batch(delete).unwrap();
}

#[test]
fn a_database_above_its_size_limit_is_restored_from_a_smaller_local_copy() {
    let cluster = TestCluster::start(1);
    let mut connection = cluster.open_connection("search", "");
    let setup = "CREATE VIRTUAL TABLE messages USING fts5(body);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 5000)
        INSERT INTO messages SELECT hex(randomblob(40)) FROM ids; VACUUM";
    connection.execute_batch(setup).unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(4096)), ..LimitsUpdate::default() };
    cluster.runtime.block_on(cluster.open_database("search").update_limits(update)).unwrap();
    let path = cluster.directory.path().join("copy.db");
    connection.execute("VACUUM INTO ?", [path.to_str()]).unwrap();
    let copy = Connection::open(path).unwrap();
    let deletion = "DELETE FROM messages WHERE rowid % 10 = 0;
        INSERT INTO messages(messages) VALUES ('optimize'); VACUUM";
    copy.execute_batch(deletion).unwrap();
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    rusqlite::backup::Backup::new(&copy, &mut connection).unwrap().step(-1).unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM messages"), 4500);
}

fn delete_into_fts5_without_a_journal_file(sql: &str) {
    let cluster = TestCluster::start(1);
    let schema = TRIGGER_SCHEMA.replace("TABLE audit", "VIRTUAL TABLE audit USING fts5");
    let connection = create_full_database(&cluster, "archived", &schema);
    connection.execute_batch(&format!("PRAGMA journal_mode = MEMORY; {sql}")).unwrap();
}

#[test]
fn a_deletion_whose_trigger_inserts_into_fts5_is_accepted_without_a_journal_file() {
    delete_into_fts5_without_a_journal_file(DELETE);
}

/// A known issue: no callback tells the trigger's insertion from a later statement's.
#[test]
#[should_panic(expected = "DiskFull")]
fn a_transaction_whose_trigger_inserts_into_fts5_is_accepted_without_a_journal_file() {
    delete_into_fts5_without_a_journal_file(&format!("BEGIN; {DELETE}; COMMIT"));
}

fn get_thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// It compares two CPU times of one thread, so neither the speed nor the load of the host matters.
#[test]
fn a_size_limit_does_not_multiply_the_length_of_a_deletion_by_its_page_count() {
    let cluster = TestCluster::start(1);
    let setup = "PRAGMA page_size = 512; CREATE TABLE messages(body);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 40000)
        INSERT INTO messages SELECT zeroblob(100) FROM ids";
    let sql = format!("{DELETE} OR rowid % 4 = 0 /* {} */ OR 0", "text ".repeat(2_000_000));
    let measure_deletion = |name, max_size_bytes| {
        let connection = cluster.open_connection(name, "");
        connection.busy_timeout(Duration::from_secs(120)).unwrap();
        connection.execute_batch(setup).unwrap();
        let update = LimitsUpdate { max_size_bytes: Some(max_size_bytes), ..Default::default() };
        cluster.runtime.block_on(cluster.open_database(name).update_limits(update)).unwrap();
        let start_time = get_thread_cpu_time();
        connection.execute_batch(&sql).unwrap();
        get_thread_cpu_time() - start_time
    };
    let unlimited_time = measure_deletion("unlimited", None);
    let limited_time = measure_deletion("limited", Some(1 << 30));
    println!("{limited_time:?} with a limit, {unlimited_time:?} without");
    assert!(limited_time < 30 * unlimited_time);
}
