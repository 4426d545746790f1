//! The number of read requests that queries need when the process has cached nothing.

use std::sync::atomic::Ordering::SeqCst;

use rusqlite::{Connection, backup::Backup};

use crate::{requests::Proxy, support::*};

/// The ids 1 to `count`, each with a pseudorandom `hash`.
fn create_series(count: u32) -> String {
    format!(
        "WITH RECURSIVE series(id, hash) AS
         (SELECT 1, 48271 UNION ALL SELECT id + 1, hash * 48271 % 2147483647 FROM series LIMIT {count})"
    )
}

/// Asserts that each query has the result of a local file, within its limit of read requests.
fn assert_request_counts(setup: &str, queries: &[(&str, usize)]) {
    let (cluster, proxy) = Proxy::start_cluster();
    let local = Connection::open_in_memory().unwrap();
    local.execute_batch(setup).unwrap();
    Backup::new(&local, &mut cluster.open_connection("large", "")).unwrap().step(-1).unwrap();
    proxy.observes_admin.store(true, SeqCst);
    let exceeds_limit = |&&(sql, max_request_count): &&(&str, usize)| {
        let connection = cluster.open_isolated_connection("large", "");
        proxy.take_requests();
        assert_eq!(query_value::<i64>(&connection, sql), query_value::<i64>(&local, sql), "{sql}");
        let request_count = proxy.take_read_count();
        println!("{request_count} requests: {sql}");
        request_count > max_request_count
    };
    assert_eq!(Vec::from_iter(queries.iter().filter(exceeds_limit)), [&("", 0); 0]);
}

#[test]
fn index_scans_fetch_their_rows_in_batches() {
    // Other tests would evict pages from the cache of the process.
    if run_in_child_process(&[]) {
        return;
    }
    let setup = format!(
        "CREATE TABLE other(value);
         CREATE TABLE items(id INTEGER PRIMARY KEY, owner, amount, body);
         CREATE INDEX by_owner ON items(owner);
         {} INSERT INTO items SELECT id - 1000, hash % 300, hash, zeroblob(600) FROM series",
        create_series(100_000)
    );
    let queries = [
        ("SELECT sum(amount) FROM items WHERE owner = 7", 35),
        ("SELECT sum(amount) FROM items WHERE owner BETWEEN 20 AND 29", 120),
        ("SELECT sum(amount) FROM (SELECT amount FROM items ORDER BY owner DESC LIMIT 340)", 35),
        ("SELECT sum(amount) FROM (SELECT amount FROM items ORDER BY id DESC LIMIT 6000)", 70),
        ("SELECT sum(id) FROM items WHERE owner = 7", 5),
        ("SELECT amount FROM items WHERE owner = 7 LIMIT 1", 6),
    ];
    assert_request_counts(&setup, &queries);
}

#[test]
fn overflow_chains_are_fetched_in_batches() {
    if run_in_child_process(&[]) {
        return;
    }
    let setup = format!(
        "CREATE TABLE sessions(key PRIMARY KEY, state) WITHOUT ROWID;
         CREATE TABLE files(id INTEGER PRIMARY KEY, content, checksum);
         CREATE TABLE notes(id INTEGER PRIMARY KEY, owner, body, checksum);
         CREATE INDEX by_owner ON notes(owner);
         {} INSERT INTO notes SELECT id, hash % 25, zeroblob(5000), hash FROM series;
         {} INSERT INTO sessions SELECT hash, zeroblob(300) FROM series;
         DELETE FROM sessions;
         {} INSERT INTO files SELECT id, zeroblob(2 << 20), hash FROM series",
        create_series(8000),
        create_series(60_000),
        create_series(8),
    );
    let queries = [
        ("SELECT checksum FROM files WHERE id = 3", 100),
        ("SELECT checksum FROM files WHERE id = 4", 100),
        ("SELECT sum(checksum) FROM notes WHERE owner = 3", 80),
    ];
    assert_request_counts(&setup, &queries);
}

#[test]
fn an_older_snapshot_fetches_each_changed_page_once() {
    if run_in_child_process(&[]) {
        return;
    }
    let (cluster, proxy) = Proxy::start_cluster();
    proxy.observes_admin.store(true, SeqCst);
    let [writer, reader] = [(); 2].map(|()| cluster.open_connection("bank", ""));
    let series = create_series(3000);
    let setup = format!(
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance, profile);
         {series} INSERT INTO accounts SELECT id, 10, zeroblob(380) FROM series"
    );
    writer.execute_batch(&setup).unwrap();
    reader.execute_batch("PRAGMA cache_size = 10; BEGIN").unwrap();
    let join = format!(
        "{series} SELECT sum(balance) FROM series CROSS JOIN accounts ON accounts.id = hash % 3000 + 1"
    );
    assert_eq!(query_value::<i64>(&reader, &join), 30_000);
    writer.execute_batch("UPDATE accounts SET balance = 11").unwrap();
    proxy.take_requests();
    assert_eq!(query_value::<i64>(&reader, &join), 30_000);
    assert!(proxy.take_read_count() as i64 <= query_value(&reader, "PRAGMA page_count"));
    assert_eq!(query_value::<i64>(&writer, &join), 33_000);
}

#[test]
fn an_empty_database_adopts_the_stored_page_size() {
    let cluster = TestCluster::start(1);
    for (name, pragma, expected_size) in [("a", "", 8192), ("b", "PRAGMA page_size = 1024;", 1024)]
    {
        let creation = cluster.client.create_database(name.parse().unwrap(), Default::default());
        cluster.runtime.block_on(creation).unwrap();
        let connection = cluster.open_connection(name, "&_txlock=immediate&_pragma=a&_pragma=b");
        connection.execute_batch(&format!("{pragma} CREATE TABLE items(value)")).unwrap();
        assert_eq!(query_value::<i64>(&connection, "PRAGMA page_size"), expected_size);
    }
}
