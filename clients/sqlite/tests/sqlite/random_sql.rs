//! Runs the same random statements on the VFS and on a local file, for every page size.

use std::{env, thread};

use pagestore_client::{CreateOptions, PageSize};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::{Connection, types::Value};

use crate::support::*;

const PAGE_SIZES: [u64; 8] = [512, 1024, 2048, 4096, 8192, 16_384, 32_768, 65_536];
const CONTENT_QUERY: &str = "SELECT * FROM items ORDER BY id";

/// Returns the rows, or the error message.
fn execute_statement(connection: &Connection, sql: &str) -> Result<Vec<Vec<Value>>, String> {
    let query_rows = || -> rusqlite::Result<_> {
        let mut statement = connection.prepare(sql)?;
        let column_count = statement.column_count();
        statement
            .query_map([], |row| (0..column_count).map(|index| row.get(index)).collect())?
            .collect()
    };
    query_rows().map_err(|error| error.to_string())
}

fn generate_statement(random: &mut StdRng, may_change_page_size: bool) -> String {
    let (id, count) = (random.random_range(0..2000), random.random_range(1..150));
    let (length, factor) = (1 << random.random_range(0..13), random.random_range(1..1000));
    let range = format!("id BETWEEN {id} AND {id} + {count}");
    let text = format!("printf('%.*c', id * {factor} % {length} + 1, char(65 + {factor} % 26))");
    let (choice, savepoint) = (random.random_range(0..100), random.random_range(0..2));
    let mut choose = |options: &[&str]| options.choose(random).unwrap().to_string();
    match choice {
        0..25 => format!(
            "WITH RECURSIVE ids(id) AS (SELECT {id} UNION ALL SELECT id + 1 FROM ids LIMIT {count})
             INSERT OR {} INTO items SELECT id, id * {factor} % 997, {text} FROM ids",
            choose(&["REPLACE", "REPLACE", "IGNORE", "ABORT", "FAIL", "ROLLBACK"])
        ),
        25..37 => format!("UPDATE items SET rank = rank + 1, body = {text} WHERE {range}"),
        37..40 => format!("UPDATE items SET id = id + {count} WHERE id % 7 = {factor} % 7"),
        40..48 => format!("DELETE FROM items WHERE {range} OR id % {count} = 1"),
        48..56 => format!("SELECT * FROM items WHERE rank < {count} ORDER BY rank DESC, id"),
        56..63 => choose(&["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"]),
        63..74 => choose(&["COMMIT", "COMMIT", "ROLLBACK"]),
        74..84 => format!("{} point_{savepoint}", choose(&["SAVEPOINT", "RELEASE", "ROLLBACK TO"])),
        84..88 => choose(&[
            "CREATE INDEX by_rank ON items(rank)",
            "DROP INDEX by_rank",
            "CREATE TABLE copy AS SELECT * FROM items ORDER BY body",
            "DROP TABLE copy",
            "CREATE TEMP TABLE scratch AS SELECT * FROM items",
            "DROP TABLE scratch",
        ]),
        88..92 => choose(&["VACUUM", "PRAGMA incremental_vacuum"]),
        92..94 if may_change_page_size => {
            format!("PRAGMA page_size = {}", PAGE_SIZES[factor % PAGE_SIZES.len()])
        }
        92..96 => {
            let mode = choose(&["DELETE", "TRUNCATE", "PERSIST", "MEMORY"]);
            format!("PRAGMA journal_mode = {mode}")
        }
        96..98 => format!("PRAGMA synchronous = {}", choose(&["OFF", "NORMAL"])),
        _ => format!("PRAGMA cache_size = {}", choose(&["1", "10", "1000"])),
    }
}

/// With `stored_page_size`, the database is created beforehand, and `VACUUM` changes SQLite's.
fn compare_with_local_file(
    cluster: &TestCluster,
    seed: u64,
    page_size: u64,
    stored_page_size: Option<PageSize>,
) {
    let name = format!("random-{seed}");
    if stored_page_size.is_some() {
        let options = CreateOptions { page_size: stored_page_size, ..CreateOptions::default() };
        let creation = cluster.client.create_database(name.parse().unwrap(), options);
        cluster.runtime.block_on(creation).unwrap();
    }
    let path = cluster.directory.path().join(&name);
    let (local, remote) = (Connection::open(&path).unwrap(), cluster.open_connection(&name, ""));
    let replica = cluster.open_isolated_connection(&name, "");
    let compare_statement = |sql: &str| {
        let expected = execute_statement(&local, sql);
        let actual = execute_statement(&remote, sql);
        assert!(actual == expected, "{name}: {sql}: {:?}, not {:?}", actual.err(), expected.err());
    };
    compare_statement(&format!("PRAGMA page_size = {page_size}"));
    compare_statement(&format!("PRAGMA auto_vacuum = {}", seed % 3));
    compare_statement("PRAGMA cache_size = 5");
    compare_statement("CREATE TABLE items(id INTEGER PRIMARY KEY, rank, body)");

    let mut random = StdRng::seed_from_u64(seed);
    let mut committed_rows = Ok(Vec::new());
    let statement_count = env::var("STATEMENT_COUNT").map_or(250, |count| count.parse().unwrap());
    for _ in 0..statement_count {
        compare_statement(&generate_statement(&mut random, stored_page_size.is_some()));
        if local.is_autocommit() {
            committed_rows = execute_statement(&local, CONTENT_QUERY);
        }
        if random.random_bool(0.2) {
            assert!(execute_statement(&replica, CONTENT_QUERY) == committed_rows, "{name}");
            compare_statement("PRAGMA page_count");
        }
    }
    ["COMMIT", CONTENT_QUERY].into_iter().for_each(compare_statement);
    assert_integrity(&cluster.open_isolated_connection(&name, ""));

    // Free pages can differ after a rollback, and `VACUUM` removes them.
    compare_statement("VACUUM");
    let database = cluster.open_database(&name);
    let stored_content = cluster.runtime.block_on(async {
        let status = database.get_status().await.unwrap();
        let pages: Vec<u64> = (0..status.page_count).collect();
        database.read_pages(&pages, status.durable_lsn).await.unwrap().content
    });
    let stored_page_size = stored_page_size.map_or(page_size as usize, PageSize::as_usize);
    let mut expected_content = std::fs::read(&path).unwrap();
    expected_content.resize(expected_content.len().next_multiple_of(stored_page_size), 0);
    assert_eq!(database.get_page_size().as_usize(), stored_page_size);
    assert!(stored_content == expected_content, "{name}: the stored pages differ from the file");
}

#[test]
fn every_page_size_gives_the_results_and_bytes_of_a_local_file() {
    let cluster = &TestCluster::start(1);
    thread::scope(|scope| {
        for (seed, page_size) in (0..).zip(PAGE_SIZES) {
            scope.spawn(move || compare_with_local_file(cluster, seed, page_size, None));
        }
    });
}

#[test]
fn the_stored_page_size_can_differ_from_that_of_sqlite() {
    let cluster = &TestCluster::start(1);
    let sizes = [(512, PageSize::MAX), (4096, PageSize::DEFAULT), (65_536, PageSize::MIN)];
    thread::scope(|scope| {
        for (seed, (page_size, stored_size)) in (100..).zip(sizes) {
            scope.spawn(move || {
                compare_with_local_file(cluster, seed, page_size, Some(stored_size));
            });
        }
    });
}
