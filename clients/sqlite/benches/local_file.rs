//! Times SQLite on the VFS beside SQLite on a local file, on a loopback cluster.
//!
//! ```sh
//! cargo build --release && cargo bench -p pagestore-sqlite --bench local_file [-- queries|commits|scans]
//! ```
//!
//! The variants of a measurement alternate, and every query result is checked.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/sqlite/support.rs"]
mod support;

use std::{
    env,
    time::{Duration, Instant},
};

use rand::Rng;
use rusqlite::{Connection, backup::Backup};
use support::{TestCluster, query_value};

const ROUND_COUNT: usize = 5;
/// With its index entry, a row takes about 220 bytes.
const DATABASES: [(&str, i64); 2] = [("small", 20_000), ("large", 1_000_000)];

type Variant<'a> = (&'a str, &'a mut dyn FnMut() -> f64);

/// Prints the median and range of each variant, and its ratio to the first one.
fn compare_variants(title: &str, unit: &str, variants: &mut [Variant<'_>]) {
    let mut results = vec![Vec::new(); variants.len()];
    for _ in 0..ROUND_COUNT {
        for ((_, measure), values) in variants.iter_mut().zip(&mut results) {
            values.push(measure());
        }
    }
    results.iter_mut().for_each(|values| values.sort_by(f64::total_cmp));
    println!("{title}");
    for ((name, _), values) in variants.iter().zip(&results) {
        let (median, min, max) = (values[ROUND_COUNT / 2], values[0], values[ROUND_COUNT - 1]);
        let ratio = median / results[0][ROUND_COUNT / 2];
        println!("  {name:<34}{median:>9.1} {unit:<5}({min:.1} to {max:.1})  {ratio:.2}x");
    }
}

fn measure_duration(operation: impl FnOnce()) -> Duration {
    let start_time = Instant::now();
    operation();
    start_time.elapsed()
}

/// Returns the median of `count` samples in microseconds.
fn measure_median(count: usize, mut take_sample: impl FnMut() -> Duration) -> f64 {
    let mut samples: Vec<Duration> = (0..count).map(|_| take_sample()).collect();
    samples.sort();
    samples[count / 2].as_secs_f64() * 1e6
}

/// Returns a row id. The lowest 1% of the ids get 10% of the traffic.
fn choose_id(row_count: i64) -> i64 {
    1 + (rand::rng().random::<f64>().powi(2) * row_count as f64) as i64
}

/// Creates a local database and its copy in the cluster. The index is filled in random order, so
/// its pages are scattered between those of the table.
fn create_databases(cluster: &TestCluster, name: &str, row_count: i64) -> Connection {
    let local = Connection::open(cluster.directory.path().join(name)).unwrap();
    let sql = format!(
        "PRAGMA cache_size = -200000;
         CREATE TABLE items(id INTEGER PRIMARY KEY, value, key, body);
         CREATE INDEX by_key ON items(key);
         WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {row_count})
         INSERT INTO items SELECT id, 3 * id, randomblob(16), randomblob(160) FROM ids;
         PRAGMA cache_size = -2000"
    );
    local.execute_batch(&sql).unwrap();
    Backup::new(&local, &mut cluster.open_connection(name, "")).unwrap().step(-1).unwrap();
    local
}

fn measure_queries(cluster: &TestCluster, name: &str, row_count: i64, local: &Connection) {
    let measure = |connection: &Connection, query_count: usize, is_in_transaction: bool| {
        let _transaction = is_in_transaction.then(|| connection.unchecked_transaction().unwrap());
        let mut statement = connection.prepare("SELECT value FROM items WHERE id = ?").unwrap();
        let mut run_query = |id| {
            assert_eq!(statement.query_row([id], |row| row.get(0)), Ok(3 * id));
        };
        measure_median(21, || {
            measure_duration(|| (0..query_count).for_each(|_| run_query(choose_id(row_count))))
        }) / query_count as f64
    };
    let remote = cluster.open_connection(name, "");
    let replica = cluster.open_connection(name, "&max_lag_ms=1000");
    let _: i64 = query_value(&remote, "SELECT sum(value) FROM items");
    compare_variants(
        &format!("{name}: cached point query inside a transaction"),
        "us",
        &mut [
            ("local file", &mut || measure(local, 1000, true)),
            ("VFS", &mut || measure(&remote, 1000, true)),
        ],
    );
    compare_variants(
        &format!("{name}: cached point query as its own transaction"),
        "us",
        &mut [
            ("local file", &mut || measure(local, 1000, false)),
            ("VFS, max_lag_ms=1000", &mut || measure(&replica, 1000, false)),
            ("VFS", &mut || measure(&remote, 10, false)),
        ],
    );
}

fn measure_commits(cluster: &TestCluster, name: &str, row_count: i64, local: &Connection) {
    let bucket = cluster.connect_bucket();
    let write_object = || {
        let key = format!("benchmark/{}", rand::random::<u64>());
        let write = bucket.create(&key, bytes::Bytes::from(vec![1; 512]));
        measure_duration(|| drop(cluster.runtime.block_on(write).unwrap()))
    };
    let update_row = |connection: &Connection| {
        let sql = "UPDATE items SET body = randomblob(160) WHERE id = ?";
        assert_eq!(connection.prepare_cached(sql).unwrap().execute([choose_id(row_count)]), Ok(1));
    };
    let measure_commit = |connection: &Connection| {
        measure_median(101, || {
            let transaction = connection.unchecked_transaction().unwrap();
            update_row(connection);
            measure_duration(|| transaction.commit().unwrap())
        })
    };
    let measure_update = |connection: &Connection| {
        measure_median(101, || measure_duration(|| update_row(connection)))
    };
    let remote = cluster.open_connection(name, "");
    compare_variants(
        &format!("{name}: one updated row"),
        "us",
        &mut [
            ("one object store write", &mut || measure_median(101, write_object)),
            ("COMMIT, VFS", &mut || measure_commit(&remote)),
            ("COMMIT, local file", &mut || measure_commit(local)),
            ("whole UPDATE, VFS", &mut || measure_update(&remote)),
            ("whole UPDATE, VFS, max_lag_ms=1000", &mut || {
                measure_update(&cluster.open_connection(name, "&max_lag_ms=1000"))
            }),
        ],
    );
}

fn restart_empty_server(cluster: &TestCluster) {
    let server = cluster.processes.get_server(0);
    cluster.runtime.block_on(async {
        server.stop().await.unwrap();
        server.erase_disk().unwrap();
        server.start().await.unwrap();
        cluster.processes.wait_until_registered(server).await.unwrap();
    });
}

fn measure_scans(cluster: &TestCluster, name: &str, row_count: i64, local: &Connection) {
    for (title, tree, sql) in [
        ("table scan", "items", "SELECT count(value) FROM items"),
        ("scattered index scan", "by_key", "SELECT count(*) FROM items WHERE key >= x''"),
    ] {
        let size_query = format!("SELECT sum(pgsize) FROM dbstat WHERE name = '{tree}'");
        let megabytes = query_value::<i64>(local, &size_query) as f64 / 1e6;
        let measure = |connection: &Connection| {
            let scan = || assert_eq!(query_value::<i64>(connection, sql), row_count);
            megabytes / measure_duration(scan).as_secs_f64()
        };
        compare_variants(
            &format!("{name}: {title} of {megabytes:.1} MB by a new connection"),
            "MB/s",
            &mut [
                ("local file, in the kernel's cache", &mut || {
                    measure(&Connection::open(local.path().unwrap()).unwrap())
                }),
                ("VFS, from the object store", &mut || {
                    restart_empty_server(cluster);
                    measure(&cluster.open_isolated_connection(name, ""))
                }),
                ("VFS, cached by the server", &mut || {
                    measure(&cluster.open_isolated_connection(name, ""))
                }),
            ],
        );
    }
}

fn main() {
    let selection = env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |group| selection.as_deref().is_none_or(|selection| selection == group);
    let cluster = TestCluster::start_with(1, |config| config.servers[0].extra_arguments.clear());
    for (name, row_count) in DATABASES {
        let local = create_databases(&cluster, name, row_count);
        if is_selected("queries") {
            measure_queries(&cluster, name, row_count, &local);
        }
        if is_selected("commits") {
            measure_commits(&cluster, name, row_count, &local);
        }
        if is_selected("scans") {
            measure_scans(&cluster, name, row_count, &local);
        }
    }
}
