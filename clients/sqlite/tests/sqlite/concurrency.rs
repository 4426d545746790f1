//! Several connections and processes on one database, and failures during a transaction.

use std::{
    sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use pagestore_client::{Access, Operation, RecordBatchBuilder};
use pagestore_local_cluster::{Role, Signal};
use rusqlite::{Connection, ffi::*};

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)";
const INCREMENT: &str = "UPDATE counter SET value = value + 1";

fn get_counter(connection: &Connection) -> i64 {
    query_value(connection, "SELECT value FROM counter")
}

/// Runs `test` with two connections of one process, and then as if in two processes.
fn test_connection_pairs(test: impl Fn(&Connection, &Connection)) {
    let cluster = TestCluster::start(1);
    for (name, open_connection) in [
        ("shared", ClusterAccess::open_connection as fn(&_, &_, &_) -> _),
        ("isolated", ClusterAccess::open_isolated_connection),
    ] {
        let [first, second] = [(); 2].map(|()| open_connection(&cluster, name, ""));
        first.execute_batch(SCHEMA).unwrap();
        test(&first, &second);
    }
}

#[test]
fn a_transaction_keeps_its_snapshot_and_a_stale_upgrade_is_busy() {
    test_connection_pairs(|writer, reader| {
        reader.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema").unwrap();
        writer.execute_batch(INCREMENT).unwrap();
        assert_eq!(get_counter(reader), 0);
        assert_failure(reader, INCREMENT, SQLITE_BUSY_SNAPSHOT);
        reader.execute_batch("ROLLBACK").unwrap();
        assert_eq!(get_counter(reader), 1);
        reader.execute_batch(INCREMENT).unwrap();
        assert_eq!((get_counter(writer), get_lsn(writer)), (2, 4));
    });
}

#[test]
fn the_write_lock_excludes_writers_and_not_readers() {
    if run_with_own_event_loop() {
        return;
    }
    test_connection_pairs(|first, second| {
        for (end, expected_value) in [("ROLLBACK", 1), ("COMMIT", 3)] {
            let initial_value = get_counter(first);
            first.execute_batch(&format!("BEGIN EXCLUSIVE; {INCREMENT}")).unwrap();
            first.cache_flush().unwrap();
            assert_failure(second, "BEGIN IMMEDIATE", SQLITE_BUSY);
            assert_eq!(get_counter(second), initial_value);
            first.execute_batch(end).unwrap();
            second.execute_batch(INCREMENT).unwrap();
            assert_eq!(get_counter(first), expected_value);
        }
    });
}

#[test]
fn concurrent_writers_with_a_busy_timeout_all_succeed() {
    if run_with_own_event_loop() {
        return;
    }
    let cluster = TestCluster::start(1);
    thread::scope(|scope| {
        for index in 0..6 {
            let connection = match index % 3 {
                0 => cluster.open_connection("counter", ""),
                1 => cluster.open_isolated_connection("counter", ""),
                _ => cluster.open_isolated_connection("counter", "&max_lag_ms=600000"),
            };
            scope.spawn(move || {
                connection.busy_timeout(Duration::from_secs(120)).unwrap();
                let creation = "CREATE TABLE IF NOT EXISTS counter AS SELECT 0 AS value";
                connection.execute_batch(&format!("BEGIN IMMEDIATE; {creation}; COMMIT")).unwrap();
                (0..20).for_each(|_| connection.execute_batch(INCREMENT).unwrap());
            });
        }
    });
    assert_eq!(get_counter(&cluster.open_connection("counter", "")), 120);
}

#[test]
fn a_fenced_commit_fails_and_cannot_be_repeated() {
    let cluster = TestCluster::start(1);
    let connection = cluster.open_connection("counter", "");
    connection.execute_batch(&format!("{SCHEMA}; BEGIN; {INCREMENT}")).unwrap();
    cluster.runtime.block_on(cluster.open_database("counter").open_writer()).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_BUSY);
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_LOCK);
    assert_last_error(&connection, "the transaction is not stored");
    assert!(connection.is_autocommit());
    assert_eq!(get_counter(&connection), 0);
    connection.execute_batch(INCREMENT).unwrap();
    assert_eq!(get_counter(&cluster.open_isolated_connection("counter", "")), 1);
}

#[test]
fn a_writer_that_lost_its_reservation_does_not_overwrite_a_commit() {
    let cluster = TestCluster::start(1);
    cluster.open_isolated_connection("counter", "").execute_batch(SCHEMA).unwrap();
    let connection = cluster.open_connection("counter", "");
    connection.execute_batch(&format!("BEGIN; {INCREMENT}")).unwrap();
    let database = cluster.open_database("counter");
    cluster.runtime.block_on(async {
        let page_count = database.get_status().await.unwrap().page_count;
        let writer = database.open_writer().await.unwrap();
        let lsn = writer.get_durable_lsn().next();
        writer.submit(lsn, page_count, Vec::new()).unwrap().await.unwrap();
    });
    assert_failure(&connection, "COMMIT", SQLITE_BUSY);
    connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!((get_counter(&connection), get_lsn(&connection)), (0, 3));
}

/// Returns `None` if `call` fails after waiting for much of a timeout of 2 s. It must not fail earlier.
#[track_caller]
fn ignore_timeout<T>(call: impl FnOnce() -> rusqlite::Result<T>) -> Option<T> {
    let start_time = std::time::Instant::now();
    match call() {
        Err(_) if start_time.elapsed() >= Duration::from_secs(1) => None,
        result => Some(result.unwrap()),
    }
}

#[test]
fn a_commit_that_timed_out_is_not_confused_with_the_next_one() {
    let cluster = TestCluster::start(1);
    // The short timeout can also end the setup, which then starts again with another database.
    let set_up = |name: String| {
        let connection =
            ignore_timeout(|| Connection::open(cluster.create_uri(&name, "&timeout_ms=2000")))?;
        connection.busy_timeout(Duration::from_secs(120)).unwrap();
        ignore_timeout(|| connection.execute_batch(&format!("{SCHEMA}; BEGIN; {INCREMENT}")))?;
        Some((name, connection))
    };
    let (name, connection) =
        (0..60).find_map(|index| set_up(format!("counter-{index}"))).expect("no setup succeeded");
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    object_server.send_signal(Signal::STOP).unwrap();
    assert_failure(&connection, "COMMIT", SQLITE_IOERR_FSYNC);
    assert_last_error(&connection, "may or may not be stored as LSN 3");
    object_server.send_signal(Signal::CONT).unwrap();

    // The first commit can become durable during an attempt, which is then fenced.
    let try_update = || match connection.execute_batch("UPDATE counter SET value = value + 100") {
        Err(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseBusy) => {
            Ok(false)
        }
        result => result.map(|()| true),
    };
    (0..60).find(|_| ignore_timeout(try_update) == Some(true)).expect("no attempt succeeded");
    let value = get_counter(&cluster.open_isolated_connection(&name, ""));
    assert!(value >= 100, "value is {value}");
    let read_counter = |_| {
        ignore_timeout(|| connection.query_row("SELECT value FROM counter", [], |row| row.get(0)))
    };
    assert_eq!((0..60).find_map(read_counter), Some(value));
}

#[test]
fn a_transaction_continues_through_a_move_and_a_server_kill() {
    let cluster = TestCluster::start(2);
    let connection = cluster.open_connection("counter", "");
    connection.execute_batch(&format!("{SCHEMA}; BEGIN; {INCREMENT}")).unwrap();
    let database = cluster.open_database("counter");
    let index = usize::from(database.get_server().id.as_str() == "server-0");
    let server = cluster.processes.get_server(index);
    let movement =
        cluster.client.move_database(database.get_id(), server.get_id().parse().unwrap());
    cluster.runtime.block_on(movement).unwrap();
    connection.execute_batch(&format!("COMMIT; BEGIN; {INCREMENT}")).unwrap();
    cluster.runtime.block_on(server.kill()).unwrap();
    connection.execute_batch("COMMIT").unwrap();
    assert_eq!(get_counter(&cluster.open_isolated_connection("counter", "")), 2);
}

#[test]
fn a_lagging_replica_follows_the_feed_and_reads_without_the_cluster() {
    let cluster = TestCluster::start(1);
    let writer = cluster.open_connection("counter", "");
    writer.execute_batch("CREATE TABLE counter AS SELECT 100 AS value").unwrap();
    let database = cluster.open_database("counter");
    let replica = cluster.open_isolated_connection("counter", "&mode=ro&max_lag_ms=3600000");
    for expected_value in 1..=5 {
        // A commit through the VFS would be one of this process, which needs no feed.
        cluster.runtime.block_on(async {
            let mut records = RecordBatchBuilder::default();
            records.push(1, Operation::Write { offset: 4095, data: &[expected_value as u8] });
            let writer = database.open_writer().await.unwrap();
            let lsn = writer.get_durable_lsn().next();
            writer.submit(lsn, 2, records.finish()).unwrap().await.unwrap();
        });
        let is_current = |_: &u32| {
            thread::sleep(Duration::from_millis(5));
            get_counter(&replica) == expected_value
        };
        (0..20_000).find(is_current).expect("the replica did not receive the commit");
    }
    cluster.runtime.block_on(cluster.processes.get_server(0).kill()).unwrap();
    assert_eq!(get_counter(&replica), 5);
}

#[test]
fn a_lagging_reader_sees_each_commit_of_its_process() {
    let cluster = TestCluster::start(1);
    let writer = cluster.open_connection("counter", "");
    writer.execute_batch(SCHEMA).unwrap();
    let readers = [
        cluster.open_connection_with_access("counter", Access::Read, "&max_lag_ms=3600000"),
        cluster.open_isolated_connection("counter", "&max_lag_ms=3600000"),
    ];
    for (expected_value, reader) in (1..=200).zip(readers.iter().cycle()) {
        writer.execute_batch(INCREMENT).unwrap();
        assert_eq!(get_counter(reader), expected_value);
    }
}

fn move_counter(cluster: &TestCluster) {
    let name = "counter".parse::<pagestore_client::DatabaseName>().unwrap();
    cluster.runtime.block_on(async {
        let info = cluster.client.get_database(name).await.unwrap();
        let server =
            cluster.processes.get_server(usize::from(info.server.id.as_str() == "server-0"));
        cluster.client.move_database(info.id, server.get_id().parse().unwrap()).await.unwrap();
    });
}

#[test]
fn a_move_keeps_the_write_lock() {
    if run_with_own_event_loop() {
        return;
    }
    let cluster = TestCluster::start(2);
    let [holder, other] = [(); 2].map(|()| cluster.open_isolated_connection("counter", ""));
    holder.execute_batch(SCHEMA).unwrap();
    for end in ["COMMIT", "ROLLBACK", "COMMIT"] {
        holder.execute_batch(&format!("BEGIN; {INCREMENT}")).unwrap();
        move_counter(&cluster);
        assert_failure(&other, INCREMENT, SQLITE_BUSY);
        holder.execute_batch(end).unwrap();
        other.execute_batch(INCREMENT).unwrap();
    }
    assert_eq!(get_counter(&holder), 5);
}

#[test]
fn moves_and_a_rolling_restart_fail_no_transaction() {
    static IS_STOPPING: AtomicBool = AtomicBool::new(false);
    static COMMIT_COUNT: AtomicI64 = AtomicI64::new(0);
    if run_with_own_event_loop() {
        return;
    }
    let cluster = TestCluster::start(2);
    cluster.open_connection("counter", "").execute_batch(SCHEMA).unwrap();
    let writers = [(); 3].map(|()| {
        let connection = cluster.open_isolated_connection("counter", "");
        connection.busy_timeout(Duration::from_secs(120)).unwrap();
        thread::spawn(move || {
            while !IS_STOPPING.load(Relaxed) {
                connection.execute_batch(&format!("BEGIN; {INCREMENT}")).unwrap();
                thread::sleep(Duration::from_millis(COMMIT_COUNT.load(Relaxed) as u64 % 4 * 5));
                connection.execute_batch("COMMIT").unwrap();
                COMMIT_COUNT.fetch_add(1, Relaxed);
            }
        })
    });
    let wait_for_commits = || {
        let target_count = COMMIT_COUNT.load(Relaxed) + 5;
        wait_until("the writers commit", || {
            assert!(!writers.iter().any(thread::JoinHandle::is_finished), "a writer has failed");
            COMMIT_COUNT.load(Relaxed) >= target_count
        });
    };
    for _ in 0..20 {
        move_counter(&cluster);
        wait_for_commits();
    }
    for server in cluster.processes.list_nodes(Role::Server) {
        cluster.runtime.block_on(async {
            server.stop().await.unwrap();
            server.start().await.unwrap();
            cluster.processes.wait_until_registered(server).await.unwrap();
        });
        wait_for_commits();
    }
    IS_STOPPING.store(true, Relaxed);
    writers.into_iter().for_each(|writer| writer.join().unwrap());
    assert_eq!(get_counter(&cluster.open_connection("counter", "")), COMMIT_COUNT.load(Relaxed));
}

#[test]
fn an_interrupt_ends_a_blocked_read_and_a_wait_for_the_lock() {
    let cluster = TestCluster::start(1);
    let [holder, connection] = [(); 2].map(|()| cluster.open_isolated_connection("counter", ""));
    holder.execute_batch(&format!("{SCHEMA}; BEGIN; {INCREMENT}")).unwrap();
    connection.busy_timeout(Duration::from_secs(120)).unwrap();
    let assert_interruptible = |sql: &str| {
        let (handle, (sender, receiver)) =
            (connection.get_interrupt_handle(), std::sync::mpsc::channel::<()>());
        let interrupter = thread::spawn(move || {
            let timeout = Err(std::sync::mpsc::RecvTimeoutError::Timeout);
            while receiver.recv_timeout(Duration::from_millis(200)) == timeout {
                handle.interrupt();
            }
        });
        assert_failure(&connection, sql, SQLITE_INTERRUPT);
        drop(sender);
        interrupter.join().unwrap();
    };
    assert_interruptible(INCREMENT);
    holder.execute_batch("COMMIT").unwrap();
    let server = cluster.processes.get_server(0);
    for preparation in ["BEGIN; SELECT * FROM sqlite_schema WHERE name = ''", ""] {
        connection.execute_batch(preparation).unwrap();
        server.send_signal(Signal::STOP).unwrap();
        assert_interruptible("SELECT value FROM counter");
        server.send_signal(Signal::CONT).unwrap();
        connection.execute_batch(if connection.is_autocommit() { "" } else { "END" }).unwrap();
    }
    connection.execute_batch(INCREMENT).unwrap();
    assert_eq!(get_counter(&connection), 2);
}

#[test]
fn a_token_opens_a_recreated_database_although_the_server_of_the_former_one_is_stopped() {
    let cluster = TestCluster::start(2);
    cluster.open_isolated_connection("counter", "").execute_batch(SCHEMA).unwrap();
    let open_with_token = || {
        let token = cluster.issue_token("counter", Access::Read, 3600);
        Connection::open(cluster.create_uri_with_token("counter", &token, "&timeout_ms=5000"))
    };
    wait_until("the first open succeeds", || open_with_token().is_ok());
    let database = cluster.open_database("counter");
    let index = usize::from(database.get_server().id.as_str() == "server-1");
    cluster.runtime.block_on(cluster.client.delete_database(database.get_id())).unwrap();
    cluster.runtime.block_on(cluster.processes.get_server(index).stop()).unwrap();
    cluster.open_isolated_connection("counter", "").execute_batch(SCHEMA).unwrap();
    open_with_token().expect("the recreated database does not open");
}
