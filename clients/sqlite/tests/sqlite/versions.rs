//! Past versions, and databases that were not created by the VFS.

use std::time::{Duration, SystemTime};

use chrono::{DateTime, SecondsFormat, Utc};
use pagestore_client::{CreateOptions, Lsn, Operation, PageSize, RecordBatchBuilder, VersionQuery};
use pagestore_manifest::read_existing_manifest;
use rusqlite::{Connection, backup::Backup, ffi::*};

use crate::support::*;

#[test]
fn an_lsn_or_a_time_opens_a_read_only_version() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("history", "");
    connection.execute_batch("CREATE TABLE items(value)").unwrap();
    let mut versions = Vec::new();
    for row_count in 1..=3 {
        connection.execute_batch("INSERT INTO items VALUES (1)").unwrap();
        let time = DateTime::<Utc>::from(SystemTime::now());
        let time = time.to_rfc3339_opts(SecondsFormat::Micros, true);
        versions.push((row_count, get_lsn(&connection), time));
    }
    connection.execute_batch("DROP TABLE items; VACUUM").unwrap();
    for (row_count, lsn, time) in versions {
        for parameter in [format!("&lsn={lsn}"), format!("&time={time}")] {
            let version = cluster.open_connection("history", &parameter);
            assert_eq!(query_value::<i64>(&version, "SELECT count(*) FROM items"), row_count);
            assert_eq!(get_lsn(&version), lsn);
            assert_failure(&version, "DELETE FROM items", SQLITE_READONLY);
        }
    }
}

#[test]
fn a_wal_database_can_be_stored_as_pages_or_restored_with_the_backup_interface() {
    let cluster = TestCluster::start(1);
    let path = cluster.directory.path().join("local.db");
    let sql = "PRAGMA journal_mode = WAL; CREATE TABLE items AS SELECT 7 AS value";
    Connection::open(&path).unwrap().execute_batch(sql).unwrap();

    let content = std::fs::read(&path).unwrap();
    cluster.runtime.block_on(async {
        let options = CreateOptions { page_size: Some(PageSize::MIN), ..CreateOptions::default() };
        let info = cluster.client.create_database("stored".parse().unwrap(), options).await;
        let writer = cluster.client.open_database_from_info(info.unwrap()).open_writer().await;
        let mut records = RecordBatchBuilder::default();
        for (page, data) in (0..).zip(content.chunks(512)) {
            records.push(page, Operation::Image { data });
        }
        let page_count = content.len() as u64 / 512;
        writer.unwrap().submit(Lsn(1), page_count, records.finish()).unwrap().await.unwrap();
    });
    let mut restored = cluster.open_connection("restored", "");
    Backup::new(&Connection::open(&path).unwrap(), &mut restored).unwrap().step(-1).unwrap();

    for connection in [cluster.open_connection("stored", ""), restored] {
        connection.execute_batch("INSERT INTO items VALUES (1)").unwrap();
        assert_eq!(query_value::<i64>(&connection, "SELECT sum(value) FROM items"), 8);
        assert_integrity(&connection);
    }
}

#[test]
fn a_commit_that_keeps_the_change_counter_is_seen() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("patched", "");
    connection.execute_batch("CREATE TABLE items AS SELECT 'old' AS value").unwrap();
    assert_eq!(query_value::<String>(&connection, "SELECT value FROM items"), "old");
    let database = cluster.open_database("patched");
    cluster.runtime.block_on(async {
        let mut records = RecordBatchBuilder::default();
        records.push(1, Operation::Write { offset: 4096 - 3, data: b"new" });
        let writer = database.open_writer().await.unwrap();
        writer.submit(Lsn(2), 2, records.finish()).unwrap().await.unwrap();
    });
    assert_eq!(query_value::<String>(&connection, "SELECT value FROM items"), "new");
}

#[test]
fn a_read_transaction_keeps_its_snapshot_past_the_retention() {
    let cluster = TestCluster::start(1);
    let [writer, reader] = [(); 2].map(|()| cluster.open_isolated_connection("items", ""));
    writer.execute_batch("CREATE TABLE items(value); INSERT INTO items VALUES (1)").unwrap();
    let database = cluster.open_database("items");
    cluster.runtime.block_on(database.set_retention(Some(2))).unwrap();
    reader.execute_batch("BEGIN; SELECT * FROM sqlite_schema WHERE name = ''").unwrap();
    // The latest version does not expire. A unit test checks on a paused clock when the hold is due.
    let bucket = cluster.connect_bucket();
    wait_until("the reader holds its snapshot", || {
        let stored = cluster.runtime.block_on(read_existing_manifest(&bucket, database.get_id()));
        stored.is_ok_and(|stored| !stored.manifest.version_holds.is_empty())
    });
    let collect_garbage = || {
        writer.execute_batch("UPDATE items SET value = value + 1").unwrap();
        cluster.runtime.block_on(async {
            database.flush().await.unwrap();
            database.compact().await.unwrap();
            database.get_status().await.unwrap().oldest_lsn
        })
    };
    collect_garbage();
    std::thread::sleep(Duration::from_secs(4));
    wait_until("earlier versions expire", || collect_garbage() >= Lsn(2));
    assert_eq!(query_value::<i64>(&reader, "SELECT value FROM items"), 1);
    reader.execute_batch("COMMIT").unwrap();
    wait_until("the snapshot expires", || collect_garbage() > Lsn(2));
}

#[test]
fn an_open_connection_sees_a_rewind() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("live", "");
    connection
        .execute_batch("CREATE TABLE items AS SELECT 1 AS value; DROP TABLE items; VACUUM")
        .unwrap();
    rewind_to_lsn(&cluster, "live", 1);
    connection.execute_batch("INSERT INTO items VALUES (10)").unwrap();
    assert_eq!(query_value::<i64>(&connection, "SELECT sum(value) FROM items"), 11);
    assert_integrity(&connection);
}

#[test]
fn an_idle_connection_sees_another_schema_with_the_same_cookie_after_a_rewind() {
    let cluster = TestCluster::start(1);
    // The two schemas differ only in a leaf page, or only in the last of several overflow pages.
    for (name, comment_length) in [("leaf", 0), ("overflow", 20_000)] {
        let [idle, other] = [(); 2].map(|()| cluster.open_isolated_connection(name, ""));
        let padding = "x".repeat(200);
        let tables: Vec<_> =
            (0..60).map(|index| format!("CREATE TABLE t{index}({padding});")).collect();
        idle.execute_batch(&format!("BEGIN; {} COMMIT", tables.concat())).unwrap();
        let version = VersionQuery::Lsn(pagestore_client::Lsn(get_lsn(&idle)));
        let create_migration = |columns: &str| {
            let comment = "x".repeat(comment_length);
            format!(
                "CREATE TABLE items(/* {comment} */ {columns}); INSERT INTO items(a, b) VALUES (1, 2)"
            )
        };
        idle.execute_batch(&create_migration("a, b")).unwrap();
        cluster.runtime.block_on(cluster.open_database(name).rewind_to_version(version)).unwrap();
        other.execute_batch(&create_migration("b, a")).unwrap();
        assert_eq!(query_value::<i64>(&idle, "SELECT a FROM items"), 1, "{name}");
    }
}

fn rewind_to_lsn(cluster: &TestCluster, name: &str, lsn: u64) {
    let version = VersionQuery::Lsn(Lsn(lsn));
    cluster.runtime.block_on(cluster.open_database(name).rewind_to_version(version)).unwrap();
}

#[test]
fn a_connection_reloads_its_schema_after_a_rewind_to_an_empty_database_is_undone() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("items", "");
    connection.execute_batch("CREATE TABLE items AS SELECT 1 AS a, 2 AS b").unwrap();
    rewind_to_lsn(&cluster, "items", 0);
    connection.execute_batch("CREATE TABLE items(b, a)").unwrap();
    rewind_to_lsn(&cluster, "items", 1);
    assert_eq!(query_value::<i64>(&connection, "SELECT a FROM items"), 1);
}

#[test]
fn a_connection_reloads_its_schema_after_it_has_written_to_a_database_that_was_rewound_to_empty() {
    let cluster = TestCluster::start(1);
    for (name, sql) in [("lock", "BEGIN IMMEDIATE; COMMIT"), ("pragma", "PRAGMA user_version = 1")]
    {
        let [idle, other] = [(); 2].map(|()| cluster.open_connection(name, ""));
        create_named_tables(&idle, ["orders", "sessions"]);
        rewind_to_lsn(&cluster, name, 0);
        idle.execute_batch(sql).unwrap();
        create_named_tables(&other, ["sessions", "orders"]);
        assert_eq!(query_value::<String>(&idle, "SELECT value FROM sessions"), "sessions", "{sql}");
    }
}

fn create_named_tables(connection: &Connection, names: [&str; 2]) {
    for name in names {
        let sql = format!("CREATE TABLE {name} AS SELECT '{name}' AS value");
        connection.execute_batch(&sql).unwrap();
    }
}

#[test]
fn an_idle_connection_sees_a_schema_that_was_created_with_another_cookie_offset() {
    let cluster = TestCluster::start(1);
    let writer = cluster.open_connection("shop", "");
    let recreate_tables = |names| {
        let lsn = get_lsn(&writer);
        writer.execute_batch("CREATE TABLE migration(value)").unwrap();
        rewind_to_lsn(&cluster, "shop", lsn);
        assert_integrity(&writer);
        rewind_to_lsn(&cluster, "shop", 0);
        create_named_tables(&writer, names);
    };
    create_named_tables(&writer, ["orders", "sessions"]);
    recreate_tables(["orders", "sessions"]);
    let (idle, sql) = (cluster.open_connection("shop", ""), "SELECT value FROM sessions");
    assert_eq!(query_value::<String>(&idle, sql), "sessions");
    recreate_tables(["sessions", "orders"]);
    assert_eq!(query_value::<String>(&idle, sql), "sessions");
}

#[test]
fn an_idle_connection_sees_a_schema_with_any_assigned_cookie() {
    let cluster = TestCluster::start(1);
    for (index, difference) in [0, -1, 1 << 24, -(1 << 24), -(2 << 24)].into_iter().enumerate() {
        let name = &format!("shop{index}");
        let [writer, idle] = [(); 2].map(|()| cluster.open_connection(name, ""));
        let sql = "SELECT value FROM sessions";
        create_named_tables(&writer, ["orders", "sessions"]);
        writer.pragma_update(None, "schema_version", 1 << 30).unwrap();
        assert_eq!(query_value::<String>(&idle, sql), "sessions");
        writer.execute_batch("DROP TABLE orders; DROP TABLE sessions; VACUUM").unwrap();
        create_named_tables(&writer, ["sessions", "orders"]);
        writer.pragma_update(None, "schema_version", (1 << 30) + difference).unwrap();
        assert_eq!(query_value::<String>(&idle, sql), "sessions", "{difference}");
    }
}

#[test]
fn a_connection_that_has_read_an_empty_database_sees_a_schema_with_cookie_zero() {
    let cluster = TestCluster::start(1);
    let creation = cluster.client.create_database("empty".parse().unwrap(), Default::default());
    cluster.runtime.block_on(creation).unwrap();
    for name in ["empty", "absent"] {
        let [writer, idle] = [(); 2].map(|()| cluster.open_connection(name, ""));
        assert_eq!(query_value::<i64>(&idle, "SELECT count(*) FROM sqlite_schema"), 0);
        writer.execute_batch("CREATE TABLE items(value); PRAGMA schema_version = 0").unwrap();
        idle.execute_batch("CREATE TABLE IF NOT EXISTS items(value)").unwrap();
        let reader = cluster.open_connection(name, "");
        assert_eq!(query_value::<i64>(&reader, "SELECT count(*) FROM sqlite_schema"), 1);
        assert_eq!(query_value::<i64>(&reader, "PRAGMA schema_version"), 0);
    }
}

#[test]
fn a_first_commit_without_a_table_keeps_cookie_zero_visible() {
    let cluster = TestCluster::start(1);
    let [writer, idle] = [(); 2].map(|()| cluster.open_connection("items", ""));
    assert_eq!(query_value::<i64>(&idle, "SELECT count(*) FROM sqlite_schema"), 0);
    writer.execute_batch("PRAGMA user_version = 1").unwrap();
    assert_eq!(query_value::<i64>(&idle, "PRAGMA schema_version"), 0);
}

#[test]
fn an_idle_connection_sees_each_schema_while_its_visible_cookie_wraps_around() {
    let cluster = TestCluster::start(1);
    for start_cookie in [i32::MAX, -1] {
        let name = &format!("shop{start_cookie}");
        let [writer, idle] = [(); 2].map(|()| cluster.open_connection(name, ""));
        for value in 0..4 {
            // The second schema has the same cookie, so the visible one passes `start_cookie`.
            let sql = format!(
                "DROP VIEW IF EXISTS items; CREATE VIEW items AS SELECT {value};
                 PRAGMA schema_version = {}",
                start_cookie.wrapping_add(value / 2)
            );
            writer.execute_batch(&sql).unwrap();
            assert_eq!(query_value::<i32>(&idle, "SELECT * FROM items"), value);
        }
        idle.execute_batch("DROP VIEW items; CREATE VIEW items AS SELECT 4").unwrap();
        assert_eq!(query_value::<i32>(&writer, "SELECT * FROM items"), 4);
    }
}

#[test]
fn a_connection_drops_its_own_schema_edit_that_a_rewind_has_undone() {
    let cluster = TestCluster::start(1);
    // The edit changes only the first page, another leaf page, or an overflow page.
    for (name, table_count, comment_length) in
        [("first", 0, 0), ("leaf", 60, 0), ("overflow", 0, 20_000)]
    {
        let connection = cluster.open_connection(name, "");
        let (padding, comment) = ("x".repeat(200), "x".repeat(comment_length));
        let tables: Vec<_> =
            (0..table_count).map(|index| format!("CREATE TABLE t{index}({padding});")).collect();
        let sql = format!(
            "BEGIN; {} CREATE TABLE items(/* {comment} */ price DEFAULT 10); COMMIT",
            tables.concat()
        );
        connection.execute_batch(&sql).unwrap();
        let lsn = get_lsn(&connection);
        let sql = "PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(sql, '10', '99') WHERE name = 'items';
             PRAGMA writable_schema = RESET";
        connection.execute_batch(sql).unwrap();
        let insert_default = || {
            connection.execute_batch("INSERT INTO items DEFAULT VALUES").unwrap();
            query_value::<i64>(&connection, "SELECT price FROM items")
        };
        assert_eq!(insert_default(), 99, "{name}");
        rewind_to_lsn(&cluster, name, lsn);
        assert_eq!(insert_default(), 10, "{name}");
    }
}

#[test]
fn commits_without_a_rewind_keep_the_stored_schema_cookie_visible() {
    let cluster = TestCluster::start(1);
    let connections = [(); 2].map(|()| cluster.open_isolated_connection("items", ""));
    for (index, connection) in (0..4).zip(connections.iter().cycle()) {
        let sql = format!("CREATE TABLE t{index}(value); INSERT INTO t0 VALUES (1)");
        connection.execute_batch(&sql).unwrap();
        for connection in &connections {
            connection.execute_batch("INSERT INTO t0 VALUES (1)").unwrap();
            assert_eq!(query_value::<i64>(connection, "PRAGMA schema_version"), index + 1);
        }
    }
}

#[test]
fn a_connection_drops_fts5_settings_that_a_rewind_has_undone() {
    let cluster = TestCluster::start(1);
    // The two settings differ only in their B-tree page, or only in an overflow page.
    for (name, space_count, encoding, table) in [
        ("leaf", 0, "UTF-8", "texts"),
        ("overflow", 6000, "UTF-8", "texts"),
        ("little-endian", 0, "UTF-16le", "texts"),
        ("big-endian", 0, "UTF-16be", "texts"),
        ("long-schema-row", 0, "UTF-8", &"texts".repeat(700)),
    ] {
        let query = &format!("SELECT rowid FROM {table}('term') ORDER BY rank LIMIT 1");
        let [idle, other] = [(); 2].map(|()| cluster.open_isolated_connection(name, ""));
        idle.pragma_update(None, "encoding", encoding).unwrap();
        let sql = format!(
            "CREATE VIRTUAL TABLE {table} USING fts5(title, body);
             INSERT INTO {table} VALUES ('term', 'other'), ('other', 'term')"
        );
        idle.execute_batch(&sql).unwrap();
        let lsn = get_lsn(&idle);
        let set_rank = |connection: &Connection, weights: &str| {
            let rank = format!("bm25({}{weights})", " ".repeat(space_count));
            connection
                .execute(&format!("INSERT INTO {table}({table}, rank) VALUES ('rank', ?)"), [rank])
                .unwrap();
        };
        set_rank(&idle, "9.0, 1.0");
        assert_eq!(query_value::<i64>(&idle, query), 1);
        rewind_to_lsn(&cluster, name, lsn);
        set_rank(&other, "1.0, 9.0");
        assert_eq!(query_value::<i64>(&idle, query), 2, "{name}");
    }
}

#[test]
fn a_connection_that_is_opened_before_a_rename_keeps_its_database() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("orders", "").execute_batch("CREATE TABLE items(value)").unwrap();
    // The process knows the database of the first, and looks that of the second up.
    let known = cluster.open_connection("orders", "");
    // An open waits only briefly for a slow server, whose answers keep their order.
    get_lsn(&cluster.open_connection("orders", ""));
    let connections = [known, cluster.open_isolated_connection("orders", "")];
    let id = cluster.open_database("orders").get_id();
    cluster.runtime.block_on(cluster.client.rename_database(id, "sales".parse().unwrap())).unwrap();
    for connection in connections {
        connection.execute_batch("INSERT INTO items VALUES (1)").unwrap();
    }
    let sql = "SELECT count(*) FROM items";
    assert_eq!(query_value::<i64>(&cluster.open_connection("sales", ""), sql), 2);
    let sql = "SELECT count(*) FROM sqlite_schema";
    assert_eq!(query_value::<i64>(&cluster.open_connection("orders", ""), sql), 0);
}

#[test]
fn a_connection_that_may_lag_does_not_open_a_database_by_its_former_name() {
    let cluster = TestCluster::start(1);
    let open_replica = || cluster.open_connection("orders", "&max_lag_ms=3600000");
    let (replica, sql) = (open_replica(), "SELECT count(*) FROM sqlite_schema");
    replica.execute_batch("CREATE TABLE items(value)").unwrap();
    assert_eq!(query_value::<i64>(&replica, sql), 1);
    let id = cluster.open_database("orders").get_id();
    cluster.runtime.block_on(cluster.client.rename_database(id, "sales".parse().unwrap())).unwrap();
    assert_eq!(query_value::<i64>(&open_replica(), sql), 0);
}

#[test]
fn an_immutable_connection_opens_an_empty_database() {
    let cluster = TestCluster::start(1);
    let creation = cluster.client.create_database("empty".parse().unwrap(), Default::default());
    cluster.runtime.block_on(creation).unwrap();
    let connection = cluster.open_connection("empty", "&immutable=1");
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM sqlite_schema"), 0);
    assert_integrity(&connection);
}
