//! The requests that connections send, as a proxy in front of the server sees them.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use pagestore_client::{Access, Lsn};
use pagestore_local_cluster::{ClusterConfig, ProxyStream, Role, Signal, TcpProxy};
use parking_lot::Mutex;
use rusqlite::{Connection, backup::Backup, ffi::*};
use tokio::io::AsyncReadExt;

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE items AS SELECT 0 AS value";
const UPDATE: &str = "UPDATE items SET value = value + 1";

/// Observes only the connections of database tokens.
#[derive(Default)]
pub struct Proxy {
    requests: Mutex<Vec<&'static str>>,
    /// The payloads of the requests that take or release a version hold.
    hold_requests: Mutex<Vec<String>>,
    /// Makes the next commit lose its response, and sets `is_partitioned`.
    loses_commit_response: AtomicBool,
    is_partitioned: AtomicBool,
    /// Makes the next request close its connection.
    closes_next_connection: AtomicBool,
    drops_status_requests: AtomicBool,
    drops_lock_requests: AtomicBool,
    drops_wait_requests: AtomicBool,
    pub drops_feed_requests: AtomicBool,
    /// Holds back a large frame, and with it the rest of its connection.
    delays_large_frames: AtomicBool,
    /// The client's port for each large frame.
    pub large_frame_ports: Mutex<Vec<u16>>,
    renewal_count: AtomicUsize,
    /// Makes it observe the new connections of the admin token too.
    pub observes_admin: AtomicBool,
    /// The first half of the writer token of each request for the write lock.
    writer_ids: Mutex<Vec<String>>,
}

impl Proxy {
    pub fn start_cluster() -> (TestCluster, Arc<Self>) {
        Self::start_cluster_with(1, |_| {})
    }

    fn start_cluster_with(
        server_count: usize,
        adjust: impl Fn(&mut ClusterConfig),
    ) -> (TestCluster, Arc<Self>) {
        let proxy = Arc::new(Self::default());
        let listeners = Arc::new(Mutex::new(Vec::new()));
        let mut cluster = TestCluster::start_with(server_count, |config| {
            adjust(config);
            let (proxy, listeners) = (proxy.clone(), listeners.clone());
            config.link_hook = Some(Arc::new(move |link| {
                if link.target_role != Role::Server {
                    return Ok(link.target_address);
                }
                let proxy = proxy.clone();
                let listener =
                    TcpProxy::start_with_forwarder(link.target_address, move |stream| {
                        Box::pin(proxy.clone().forward_requests(stream))
                    })?;
                let address = listener.address.clone();
                listeners.lock().push(listener);
                Ok(address)
            }));
        });
        cluster.proxies.append(&mut listeners.lock());
        cluster.open_isolated_connection("items", "").execute_batch(SCHEMA).unwrap();
        (cluster, proxy)
    }

    async fn forward_requests(self: Arc<Self>, mut stream: ProxyStream<'_>) -> io::Result<()> {
        if !stream.carries_requests {
            return stream.forward_bytes().await;
        }
        let mut preamble = [0; 4];
        stream.reader.read_exact(&mut preamble).await?;
        stream.write_bytes(&preamble).await?;
        let close_connection = || Err(io::ErrorKind::ConnectionAborted.into());
        let mut is_observed = false;
        loop {
            let mut frame = vec![0; 16];
            stream.reader.read_exact(&mut frame).await?;
            let length = u32::from_le_bytes(frame[..4].try_into().unwrap());
            (&mut stream.reader).take(length.into()).read_to_end(&mut frame).await?;
            let payload = String::from_utf8_lossy(&frame[16..]);
            is_observed |=
                frame[4] == 1 && (payload.contains("psdb") || self.observes_admin.load(SeqCst));
            if is_observed && length > 100_000 {
                self.large_frame_ports.lock().push(stream.reader.peer_addr()?.port());
            }
            if is_observed && let Some((_, token)) = payload.split_once(r#""writer_token":""#) {
                self.writer_ids.lock().push(token[..16].to_owned());
            }
            while is_observed && length > 100_000 && self.delays_large_frames.load(SeqCst) {
                self.requests.lock().push("delayed");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            self.renewal_count
                .fetch_add((is_observed && payload.contains("reserve_commit")).into(), SeqCst);
            let name = match frame[4] {
                _ if !is_observed => None,
                _ if self.is_partitioned.load(SeqCst) => return close_connection(),
                1 | 2 => None,
                _ if self.closes_next_connection.swap(false, SeqCst) => return close_connection(),
                3 => Some("pages"),
                6 => Some("commit"),
                8 if payload.contains("read_changes") => Some("changes"),
                8 if payload.contains(r#""wait_ms":0"#) => Some("lock"),
                8 if payload.contains("wait_ms") => Some("wait"),
                8 if payload.contains(r#""duration_ms":0"#) => Some("unlock"),
                // A slow transaction sends renewals and checks the retention, in the background.
                8 if payload.contains("reserve_commit") => None,
                7 => None,
                // After a second of reads, the client asks for this in the background too.
                8 if payload.contains("list_followers") => None,
                _ => Some("other"),
            };
            self.requests.lock().extend(name);
            if name.is_some() && payload.contains("hold_version") {
                self.hold_requests.lock().push(payload.to_string());
            }
            if name == Some("commit") && self.loses_commit_response.swap(false, SeqCst) {
                self.is_partitioned.store(true, SeqCst);
                stream.close_responses()?;
            }
            if payload.contains(r#""may_lag":true"#) && self.drops_feed_requests.load(SeqCst) {
                continue;
            }
            if name == Some("wait") && self.drops_wait_requests.load(SeqCst) {
                continue;
            }
            if name == Some("lock") && self.drops_lock_requests.load(SeqCst) {
                continue;
            }
            if !(is_observed && frame[4] == 7 && self.drops_status_requests.load(SeqCst)) {
                stream.write_bytes(&frame).await?;
            }
        }
    }

    pub fn take_read_count(&self) -> usize {
        self.take_requests().into_iter().filter(|name| *name == "pages").count()
    }

    pub fn take_requests(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.requests.lock())
    }
}

#[test]
fn a_read_takes_one_round_trip_a_write_two_and_a_new_connection_one() {
    // Other tests would evict pages from the cache of the process.
    if run_in_child_process(&[]) {
        return;
    }
    let (cluster, proxy) = Proxy::start_cluster();
    let [uri, other_uri] = [3600, 3601].map(|ttl_s| {
        cluster.create_uri_with_token(
            "items",
            &cluster.issue_token("items", Access::Write, ttl_s),
            "",
        )
    });
    let other_process = cluster.open_isolated_connection("items", "");
    let database = cluster.open_database("items");
    Connection::open(&uri).unwrap().execute_batch(UPDATE).unwrap();
    cluster.runtime.block_on(cluster.processes.get_node(Role::Controller, 0).kill()).unwrap();
    proxy.take_requests();

    let connection = Connection::open(&uri).unwrap();
    let assert_requests = |sql: &str, expected_requests: &[&str]| {
        connection.execute_batch(sql).unwrap();
        assert_eq!(proxy.take_requests(), expected_requests, "{sql}");
    };
    let select = "SELECT * FROM items WHERE value < 0";
    wait_until("the open confirms the name", || !proxy.requests.lock().is_empty());
    assert_eq!(proxy.take_requests(), ["changes"]);
    assert_requests("PRAGMA foreign_keys = ON", &[]);
    // SQLite reads the schema in a transaction of its own.
    assert_requests(select, &["changes", "changes"]);
    assert_requests(select, &["changes"]);
    assert_requests(&format!("BEGIN; {select}; {select}; COMMIT"), &["changes"]);
    assert_requests(UPDATE, &["lock", "commit"]);
    assert_requests(&format!("BEGIN; {UPDATE}; {select}; {UPDATE}; COMMIT"), &["lock", "commit"]);
    assert_requests(&format!("BEGIN IMMEDIATE; {select}; {UPDATE}; COMMIT"), &["lock", "commit"]);
    assert_requests(&format!("BEGIN; {UPDATE}; ROLLBACK"), &["lock", "unlock"]);
    assert_requests(&format!("BEGIN; {select}; {UPDATE}; COMMIT"), &["changes", "lock", "commit"]);
    // The changes and the epoch come with the lock.
    other_process.execute_batch(UPDATE).unwrap();
    assert_requests(UPDATE, &["lock", "commit"]);
    other_process.execute_batch(UPDATE).unwrap();
    assert_requests(select, &["changes"]);
    // The pages of a flushed commit come in one further request.
    other_process.execute_batch(UPDATE).unwrap();
    cluster.runtime.block_on(database.flush()).unwrap();
    assert_requests(UPDATE, &["lock", "pages", "commit"]);

    let with_other_token = Connection::open(other_uri).unwrap();
    assert_eq!(query_value::<i64>(&with_other_token, "SELECT value FROM items"), 11);
    assert!(!proxy.take_requests().contains(&"pages"));
}

#[test]
fn writers_get_the_lock_in_their_order_of_arrival() {
    if run_with_own_event_loop() {
        return;
    }
    let (cluster, proxy) = Proxy::start_cluster();
    let holder = cluster.open_isolated_connection("items", "");
    holder.execute_batch("BEGIN; DELETE FROM items").unwrap();
    let short_waiter = cluster.open_isolated_connection("items", "");
    short_waiter.busy_timeout(Duration::from_millis(20)).unwrap();
    thread::scope(|scope| {
        for index in 0..6 {
            let writer = cluster.open_connection_with_access("items", Access::Write, "");
            writer.busy_timeout(Duration::from_secs(120)).unwrap();
            scope.spawn(move || writer.execute("INSERT INTO items VALUES (?)", [index]).unwrap());
            wait_until("the writer waits", || proxy.take_requests().contains(&"wait"));
            // This request follows the writer's, and must leave the queue again.
            assert_failure(&short_waiter, UPDATE, SQLITE_BUSY);
        }
        holder.busy_timeout(Duration::from_secs(120)).unwrap();
        holder.execute_batch("COMMIT; INSERT INTO items VALUES (6)").unwrap();
    });
    short_waiter.execute_batch(UPDATE).unwrap();
    let values: String = query_value(&holder, "SELECT group_concat(value) FROM items");
    assert_eq!(values, "1,2,3,4,5,6,7");
}

#[test]
fn a_lock_request_that_is_repeated_after_a_history_change_keeps_its_grant() {
    let (cluster, proxy) = Proxy::start_cluster();
    let token = cluster.issue_token("items", Access::Write, 3600);
    let uri = cluster.create_uri_with_token("items", &token, "&timeout_ms=600000");
    let [writer, reader] = [(); 2].map(|()| Connection::open(&uri).unwrap());
    let database = cluster.open_database("items");
    let reserve_commit =
        |duration| cluster.runtime.block_on(database.reserve_commit(1, Lsn(1), duration)).unwrap();
    assert!(reserve_commit(Duration::from_secs(60)).is_granted);
    writer.busy_timeout(Duration::from_secs(3600)).unwrap();
    // A request that reached the server could time out there, and its reply would update the epoch.
    proxy.drops_wait_requests.store(true, SeqCst);
    let transaction = thread::spawn(move || writer.execute_batch("BEGIN IMMEDIATE; ROLLBACK"));
    wait_until("the writer waits", || proxy.take_requests().contains(&"wait"));
    // If the following takes longer than a request may wait, its resend has no `wait_ms`.
    proxy.drops_lock_requests.store(true, SeqCst);
    // After a reconnection, the cache discards its history if the server no longer knows its epoch.
    for _ in 0..16 {
        let tasks = [(); 100].map(|()| {
            let database = database.clone();
            cluster.runtime.spawn(async move { drop(database.open_writer().await.unwrap()) })
        });
        tasks.into_iter().for_each(|task| cluster.runtime.block_on(task).unwrap());
        assert!(reserve_commit(Duration::from_secs(60)).is_granted);
    }
    let reconnect = || {
        proxy.take_requests();
        proxy.closes_next_connection.store(true, SeqCst);
        assert_eq!(query_value::<i64>(&reader, "SELECT value FROM items"), 0);
    };
    // A slow transaction also takes a hold, in the background.
    let take_lock_requests = || {
        let names = proxy.take_requests().into_iter().filter_map(|name| match name {
            "lock" | "wait" => Some("lock"),
            _ => (name == "unlock").then_some(name),
        });
        Vec::from_iter(names)
    };
    reconnect();
    wait_until("the request is resent", || take_lock_requests().contains(&"lock"));
    reserve_commit(Duration::ZERO);
    proxy.drops_wait_requests.store(false, SeqCst);
    proxy.drops_lock_requests.store(false, SeqCst);
    reconnect();
    transaction.join().unwrap().unwrap();
    // The resend with the former history, the repeated request, and the release by `ROLLBACK`.
    assert_eq!(take_lock_requests(), ["lock", "lock", "unlock"]);
}

#[test]
fn a_lock_request_that_times_out_releases_a_possible_grant() {
    if run_with_own_event_loop() {
        return;
    }
    let (cluster, proxy) = Proxy::start_cluster();
    let token = cluster.issue_token("items", Access::Write, 3600);
    let uri = cluster.create_uri_with_token("items", &token, "&timeout_ms=1000");
    proxy.drops_lock_requests.store(true, SeqCst);
    // On a loaded machine, an earlier request or the release can time out too.
    let is_released = (0..20).any(|_| {
        Connection::open(&uri).and_then(|connection| connection.execute_batch(UPDATE)).unwrap_err();
        proxy.take_requests().contains(&"unlock")
    });
    assert!(is_released, "no release follows a lock request that has timed out");
}

#[test]
fn a_commit_whose_response_was_lost_finds_its_outcome_after_many_other_writers() {
    let (cluster, proxy) = Proxy::start_cluster();
    let connection =
        cluster.open_connection_with_access("items", Access::Write, "&timeout_ms=120000");
    let others = [(); 2].map(|()| cluster.open_isolated_connection("items", ""));
    let get_value = || query_value::<i64>(&others[0], "SELECT value FROM items");
    proxy.loses_commit_response.store(true, SeqCst);
    let commit = thread::spawn(move || connection.execute_batch(UPDATE));
    wait_until("the commit is stored", || get_value() == 1);
    others.iter().cycle().take(80).for_each(|other| other.execute_batch(UPDATE).unwrap());
    assert!(!commit.is_finished());
    proxy.is_partitioned.store(false, SeqCst);
    commit.join().unwrap().unwrap();
    assert_eq!(get_value(), 81);
}

#[test]
fn a_transaction_cannot_commit_after_its_process_has_given_its_lock_to_another() {
    let (cluster, proxy) = Proxy::start_cluster();
    let former_holder = cluster.open_connection_with_access("items", Access::Write, "");
    former_holder.execute_batch(&format!("BEGIN IMMEDIATE; {UPDATE}")).unwrap();
    proxy.is_partitioned.store(true, SeqCst);
    let holder = cluster.open_connection("items", "");
    holder.busy_timeout(Duration::from_secs(120)).unwrap();
    holder.execute_batch("BEGIN IMMEDIATE").unwrap();
    proxy.is_partitioned.store(false, SeqCst);
    assert_failure(&former_holder, "COMMIT", SQLITE_BUSY);
    holder.execute_batch(&format!("{UPDATE}; COMMIT")).unwrap();
}

#[test]
fn a_snapshot_is_held_beside_an_expired_one_and_through_a_change_of_the_token() {
    let (cluster, proxy) = Proxy::start_cluster();
    let [token, new_token] =
        [3600, 3601].map(|ttl_s| cluster.issue_token("items", Access::Read, ttl_s));
    let open_version = |lsn: u64| {
        let parameters = format!("&lsn={lsn}&immutable=1");
        Connection::open(cluster.create_uri_with_token("items", &token, &parameters)).unwrap()
    };
    // Without a retention, it takes no hold.
    let _expired_reader = open_version(1);
    cluster.open_isolated_connection("items", "").execute_batch(UPDATE).unwrap();
    let database = cluster.open_database("items");
    cluster.runtime.block_on(database.expire_versions(Lsn(2))).unwrap();
    cluster.runtime.block_on(database.set_retention(Some(3600))).unwrap();

    let reader = open_version(2);
    let count_requests =
        |text: &str| proxy.hold_requests.lock().iter().filter(|it| it.contains(text)).count();
    wait_until("LSN 2 is held", || count_requests(r#""lsn":2"#) >= 1);
    reader.execute_batch(&format!("PRAGMA pagestore_token = '{new_token}'")).unwrap();
    wait_until("the new token holds LSN 2", || count_requests(r#""lsn":2"#) >= 2);
    assert_eq!(count_requests(r#""duration_s":0"#), 0);
}

#[test]
fn a_snapshot_is_held_although_no_status_arrives() {
    let (cluster, proxy) = Proxy::start_cluster();
    let database = cluster.open_database("items");
    cluster.runtime.block_on(database.set_retention(Some(4))).unwrap();
    let reader = cluster.open_connection_with_access("items", Access::Read, "");
    proxy.drops_status_requests.store(true, SeqCst);
    reader.execute_batch("BEGIN").unwrap();
    query_value::<i64>(&reader, "SELECT value FROM items");
    wait_until("the snapshot is held", || !proxy.hold_requests.lock().is_empty());
}

#[test]
fn a_first_snapshot_is_held_within_a_short_retention_although_no_status_arrives() {
    let (cluster, proxy) = Proxy::start_cluster();
    cluster.runtime.block_on(cluster.open_database("items").set_retention(Some(2))).unwrap();
    // This shows that the open passes the retention on. A unit test of `SnapshotHolds` checks the exact
    // time. A busy machine can delay any one attempt. Each token has its own first snapshot.
    let mut readers = Vec::new();
    let is_held_in_time = (3600..3620).any(|ttl_s| {
        let token = cluster.issue_token("items", Access::Read, ttl_s);
        proxy.drops_status_requests.store(false, SeqCst);
        let reader = Connection::open(cluster.create_uri_with_token("items", &token, "")).unwrap();
        proxy.drops_status_requests.store(true, SeqCst);
        let start_time = std::time::Instant::now();
        reader.execute_batch("BEGIN; SELECT * FROM items").unwrap();
        readers.push(reader);
        wait_until("the snapshot is held", || {
            BTreeSet::from_iter(proxy.hold_requests.lock().iter().map(|request| {
                request.split_once(r#""hold_id":"#).unwrap().1.split([',', '}']).next()
            }))
            .len()
                == readers.len()
        });
        start_time.elapsed() < Duration::from_secs(2)
    });
    assert!(is_held_in_time, "the hold is later than the retention");
}

#[test]
fn a_snapshot_is_held_although_the_status_fails_at_a_short_timeout() {
    let (cluster, proxy) = Proxy::start_cluster();
    cluster.runtime.block_on(cluster.open_database("items").set_retention(Some(3600))).unwrap();
    let token = cluster.issue_token("items", Access::Read, 3600);
    let uri = cluster.create_uri_with_token("items", &token, "&timeout_ms=1500");
    // On a busy machine, each step can exceed that timeout.
    let mut reader = None;
    wait_until("the connection is open", || {
        reader = Connection::open(&uri).ok();
        reader.is_some()
    });
    let reader = reader.unwrap();
    proxy.drops_status_requests.store(true, SeqCst);
    reader.execute_batch("BEGIN").unwrap();
    wait_until("the transaction has read", || reader.execute_batch("SELECT * FROM items").is_ok());
    wait_until("the snapshot is held", || !proxy.hold_requests.lock().is_empty());
}

#[test]
fn a_stored_commit_is_not_denied_by_the_size_limit_of_the_next_server() {
    let (cluster, proxy) = Proxy::start_cluster_with(2, |config| {
        config.servers[1].extra_arguments.push("--max-commit-size=64KiB".to_owned());
    });
    let database = cluster.open_database("items");
    let move_database = |index| {
        let server = cluster.processes.get_server(index).get_id().parse().unwrap();
        cluster.runtime.block_on(cluster.client.move_database(database.get_id(), server)).unwrap();
    };
    move_database(0);
    let connection =
        cluster.open_connection_with_access("items", Access::Write, "&timeout_ms=120000");
    proxy.loses_commit_response.store(true, SeqCst);
    let commit = thread::spawn(move || {
        connection.execute_batch("UPDATE items SET value = randomblob(200000)")
    });
    let get_durable_lsn = || cluster.runtime.block_on(database.get_status()).unwrap().durable_lsn;
    wait_until("the commit is stored", || get_durable_lsn() == Lsn(2));
    move_database(1);
    proxy.is_partitioned.store(false, SeqCst);
    commit.join().unwrap().unwrap();
}

#[test]
fn the_write_lock_is_renewed_while_a_large_commit_is_being_sent() {
    let (cluster, proxy) = Proxy::start_cluster();
    let connection =
        cluster.open_connection_with_access("items", Access::Write, "&timeout_ms=120000");
    proxy.delays_large_frames.store(true, SeqCst);
    let commit = thread::spawn(move || {
        connection.execute_batch("UPDATE items SET value = randomblob(2000000)")
    });
    wait_until("the commit is delayed", || proxy.take_requests().contains(&"delayed"));
    let renewal_count = proxy.renewal_count.load(SeqCst);
    wait_until("the lock is renewed", || proxy.renewal_count.load(SeqCst) >= renewal_count + 3);
    proxy.delays_large_frames.store(false, SeqCst);
    commit.join().unwrap().unwrap();
}

#[test]
fn commits_that_together_would_delay_the_renewals_use_both_connections() {
    let (cluster, proxy) = Proxy::start_cluster();
    proxy.observes_admin.store(true, SeqCst);
    let commits = ["first", "second"].map(|name| {
        let connection = cluster.open_connection(name, "&timeout_ms=120000");
        connection.execute_batch(SCHEMA).unwrap();
        connection.execute_batch("BEGIN; UPDATE items SET value = randomblob(200000)").unwrap();
        connection
    });
    let object_server = cluster.processes.get_node(Role::ObjectServer, 0);
    object_server.send_signal(Signal::STOP).unwrap();
    let commits =
        commits.map(|connection| thread::spawn(move || connection.execute_batch("COMMIT")));
    wait_until("both commits are sent", || proxy.large_frame_ports.lock().len() >= 2);
    object_server.send_signal(Signal::CONT).unwrap();
    let ports = proxy.large_frame_ports.lock().clone();
    assert_ne!(ports[0], ports[1]);
    commits.into_iter().for_each(|commit| commit.join().unwrap().unwrap());
}

#[test]
fn all_connections_of_a_process_request_the_write_lock_as_one_writer() {
    let (cluster, proxy) = Proxy::start_cluster();
    for parameters in ["&timeout_ms=120000", "&timeout_ms=120001"] {
        let connection = cluster.open_connection_with_access("items", Access::Write, parameters);
        connection.execute_batch(UPDATE).unwrap();
    }
    let writer_ids = proxy.writer_ids.lock();
    assert!(writer_ids.len() >= 2 && writer_ids.iter().all(|id| *id == writer_ids[0]));
}

#[test]
fn a_restore_through_the_backup_interface_waits_in_the_queue() {
    let (cluster, proxy) = Proxy::start_cluster();
    let holder = cluster.open_isolated_connection("items", "");
    holder.execute_batch("BEGIN IMMEDIATE").unwrap();
    let mut destination = cluster.open_connection_with_access("items", Access::Write, "");
    destination.busy_timeout(Duration::from_secs(120)).unwrap();
    let restore = thread::spawn(move || {
        let source = Connection::open_in_memory().unwrap();
        Backup::new(&source, &mut destination).unwrap().step(-1).unwrap();
    });
    wait_until("the restore waits", || proxy.take_requests().contains(&"wait"));
    holder.execute_batch("COMMIT").unwrap();
    restore.join().unwrap();
    assert_eq!(query_value::<i64>(&holder, "SELECT count(*) FROM sqlite_schema"), 0);
}

#[test]
fn an_idle_replica_of_a_deleted_database_sends_no_request() {
    let (cluster, proxy) = Proxy::start_cluster();
    let replica = cluster.open_connection_with_access("items", Access::Read, "&max_lag_ms=100");
    assert_eq!(query_value::<i64>(&replica, "SELECT value FROM items"), 0);
    let id = cluster.open_database("items").get_id();
    cluster.runtime.block_on(cluster.client.purge_database(id)).unwrap();
    // The period exceeds the retry delay of the change feed.
    let is_silent = |_| {
        proxy.requests.lock().clear();
        thread::sleep(Duration::from_secs(3));
        proxy.requests.lock().is_empty()
    };
    assert!((0..20).any(is_silent), "the replica keeps polling");
    assert!(replica.query_row("SELECT value FROM items", [], |row| row.get::<_, i64>(0)).is_err());
}
