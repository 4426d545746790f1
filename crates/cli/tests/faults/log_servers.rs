//! The replicated log in real processes. Durations are printed and not asserted, because they
//! depend on the machine.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use pagestore_bucket::{Bucket, BucketConfig};
use pagestore_client::{Database, LogServerState, Lsn, Operation, RecordBatchBuilder, Writer};
use pagestore_fault_runner::{
    kill_simultaneously,
    observation::{connect_to_object_server, list_paths, list_unsealed_headers},
    start_nodes,
};
use pagestore_local_cluster::{ClusterConfig, Node, NodeConfig, Role, Signal};
use tokio::time::{sleep, timeout};

use crate::support::{
    HANG_TIMEOUT, PAGE_SIZE, TestCluster, append_commit, assert_content, read_memory_bytes,
};

async fn wait_until(description: &str, is_satisfied: impl AsyncFn() -> bool) {
    let polling = async {
        while !is_satisfied().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(HANG_TIMEOUT, polling).await.unwrap_or_else(|_| panic!("timeout: {description}"));
}

fn list_log_servers(cluster: &TestCluster) -> Vec<&Node> {
    cluster.processes.list_nodes(Role::LogServer).collect()
}

/// Returns the log servers that the stored headers of unsealed logs name.
async fn read_members(cluster: &TestCluster) -> Vec<&Node> {
    let (processes, secrets) = (&cluster.processes, cluster.processes.get_secrets());
    let url = processes.get_node(Role::ObjectServer, 0).get_url();
    let config = BucketConfig {
        s3_ca_file: processes.get_ca_file().map(Into::into),
        ..BucketConfig::new(url, &secrets.access_key_id, &secrets.secret_access_key)
    };
    let headers = list_unsealed_headers(&Bucket::connect(&config).unwrap()).await.unwrap();
    (headers.into_iter().filter_map(|header| header.ensemble).flat_map(|ensemble| ensemble.members))
        .map(|member| {
            processes.get_nodes().iter().find(|node| node.get_id() == member.id.as_str()).unwrap()
        })
        .collect()
}

async fn wait_until_replicated(cluster: &TestCluster) {
    wait_until("the log has three working copies", async || {
        cluster.client.get_cluster().await.unwrap().replication.replicated_log_count == 1
    })
    .await;
}

async fn start_cluster(
    log_server_count: usize,
    adjust: impl FnOnce(&mut ClusterConfig),
) -> (TestCluster, Database) {
    let cluster = TestCluster::start(|config| {
        config.log_servers = vec![NodeConfig::default(); log_server_count];
        adjust(config);
    })
    .await;
    let database = cluster.create_database("replicated").await;
    wait_until_replicated(&cluster).await;
    (cluster, database)
}

/// Appends commits that only the log servers can have, and then kills every node.
async fn commit_and_crash(cluster: &TestCluster, database: &Database) -> Lsn {
    let mut lsn = append_commit(database).await;
    connect_to_object_server(&cluster.processes).set_outage(true).await.unwrap();
    for _ in 0..10 {
        lsn = append_commit(database).await;
    }
    kill_simultaneously(&Vec::from_iter(cluster.processes.get_nodes())).await.unwrap();
    lsn
}

async fn assert_recovered(database: &Database, lsn: Lsn) {
    assert_eq!(append_commit(database).await, Lsn(lsn.0 + 1));
    assert_content(database, lsn).await;
}

async fn wait_for_explanation(cluster: &TestCluster, expected_text: &str) {
    wait_until(expected_text, async || {
        let mut nodes = cluster.processes.get_nodes().iter();
        nodes.any(|node| fs::read_to_string(node.get_log_path()).unwrap().contains(expected_text))
    })
    .await;
}

async fn assert_not_served(database: &Database) {
    let result = timeout(Duration::from_secs(2), database.get_status()).await;
    assert!(!matches!(result, Ok(Ok(_))), "{result:?}");
}

fn read_files(node: &Node) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = list_paths(node.get_data_directory());
    paths.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn write_files(files: Vec<(PathBuf, Vec<u8>)>, edit: fn(&mut Vec<u8>)) {
    for (path, mut content) in files {
        if path.file_name().unwrap().to_string_lossy().starts_with("journal") {
            edit(&mut content);
        }
        fs::write(path, content).unwrap();
    }
}

#[tokio::test]
async fn spare_replaces_a_killed_or_paused_member_over_tls() {
    let (cluster, database) = start_cluster(5, |config| config.tls = true).await;
    for signal in [Signal::KILL, Signal::STOP] {
        let (failed, start_time) = (read_members(&cluster).await[0], Instant::now());
        failed.send_signal(signal).unwrap();
        wait_until("the member is replaced", async || {
            append_commit(&database).await;
            let members = read_members(&cluster).await;
            members.iter().filter(|member| member.get_id() != failed.get_id()).count() == 3
        })
        .await;
        println!("three copies exist {:?} after {signal:?}", start_time.elapsed());
    }
    let lsn = append_commit(&database).await;
    cluster.get_server().kill().await.unwrap();
    cluster.get_server().start().await.unwrap();
    assert_recovered(&database, lsn).await;
}

#[tokio::test]
async fn commits_use_object_storage_without_a_quorum_and_return_to_log_servers() {
    let (cluster, database) = start_cluster(3, |_| {}).await;
    for (failed_count, signal) in [(2, Signal::KILL), (3, Signal::STOP)] {
        let failed = &list_log_servers(&cluster)[..failed_count];
        let (lsn, start_time) = (append_commit(&database).await, Instant::now());
        failed.iter().for_each(|node| node.send_signal(signal).unwrap());
        assert_recovered(&database, lsn).await;
        println!("commits resume {:?} after {signal:?} to {failed_count}", start_time.elapsed());
        assert!(read_members(&cluster).await.is_empty());
        if signal == Signal::STOP {
            kill_simultaneously(failed).await.unwrap();
        }
        start_nodes(failed).await.unwrap();
        wait_until("the log has an ensemble", async || read_members(&cluster).await.len() == 3)
            .await;
    }
}

#[tokio::test]
async fn small_commits_and_statuses_continue_through_a_store_outage_beside_a_bulk_sender() {
    const BULK_COMMIT_COUNT: u64 = 48;
    let (cluster, database) =
        start_cluster(3, |config| config.servers[0].memory_bytes = Some(256 << 20)).await;
    let bulk_writer = cluster.create_database("bulk").await.open_writer().await.unwrap();
    append_commit(&database).await;
    let log_id = cluster.client.list_servers().await.unwrap()[0].log_id;

    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    for lsn in 1..=BULK_COMMIT_COUNT {
        let mut builder = RecordBatchBuilder::default();
        (0..512).for_each(|page| builder.push(page, Operation::Image { data: &[1; PAGE_SIZE] }));
        drop(bulk_writer.submit(Lsn(lsn), 512, builder.finish()).unwrap());
    }
    // It outlasts the failure timeout and the controller's lease several times.
    let end_time = Instant::now() + Duration::from_secs(8);
    while Instant::now() < end_time {
        let lsn = append_commit(&database).await;
        assert_eq!(database.get_status().await.unwrap().durable_lsn, lsn);
        assert_content(&database, lsn).await;
        sleep(Duration::from_millis(20)).await;
    }
    // Three commits of 2 MiB use the log servers and fill the database's flush budget. The others
    // must not use the memory that is reserved for small commits in an outage.
    assert_eq!(bulk_writer.get_durable_lsn(), Lsn(3));
    list_log_servers(&cluster)[0].kill().await.unwrap();
    let lsn = append_commit(&database).await;

    object_server.set_outage(false).await.unwrap();
    let bulk_commits = bulk_writer.wait_until_durable(Lsn(BULK_COMMIT_COUNT));
    timeout(HANG_TIMEOUT, bulk_commits).await.unwrap().unwrap();
    assert_recovered(&database, lsn).await;
    assert_eq!(cluster.client.list_servers().await.unwrap()[0].log_id, log_id);
}

#[tokio::test]
async fn small_commits_exceed_the_flush_budget_in_an_outage_although_bulk_senders_fill_it() {
    // The server has 27 MiB for unflushed commits, and the small ones below have 36 MiB.
    let (cluster, _) =
        start_cluster(3, |config| config.servers[0].memory_bytes = Some(384 << 20)).await;
    let mut writers = Vec::new();
    for index in 0..40 {
        let database = cluster.create_database(&format!("database-{index}")).await;
        writers.push(database.open_writer().await.unwrap());
    }
    let submit_commit = |writer: &Writer, lsn, byte_count: usize| {
        let mut builder = RecordBatchBuilder::default();
        for page in 0..(byte_count / PAGE_SIZE) as u64 {
            builder.push(page, Operation::Image { data: &[1; PAGE_SIZE] });
        }
        drop(writer.submit(Lsn(lsn), 4096, builder.finish()).unwrap());
    };
    let wait_until_durable = async |writers: &[Writer], lsn| {
        for writer in writers {
            timeout(HANG_TIMEOUT, writer.wait_until_durable(Lsn(lsn))).await.unwrap().unwrap();
        }
    };
    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    let (bulk_writers, small_writers) = writers.split_at(8);
    for lsn in 1..=4 {
        bulk_writers.iter().for_each(|writer| submit_commit(writer, lsn, 1800 << 10));
    }
    for lsn in 1..=144 {
        small_writers.iter().for_each(|writer| submit_commit(writer, lsn, 8 << 10));
        wait_until_durable(small_writers, lsn).await;
    }
    // Bulk commits use the log servers too, but only within the 27 MiB.
    let bulk_count: u64 = bulk_writers.iter().map(|writer| writer.get_durable_lsn().0).sum();
    assert!(bulk_count * (1800 << 10) <= 27 << 20, "{bulk_count} bulk commits are durable");
    object_server.set_outage(false).await.unwrap();
    wait_until_durable(bulk_writers, 4).await;
}

#[tokio::test]
async fn the_smallest_server_stays_within_its_memory_limit_through_an_outage_that_fills_it() {
    const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
    // The commits are twice what such a server keeps in an outage, even without their copy in the log.
    const DATABASE_COUNT: usize = 2000;
    const COMMIT_COUNT: u64 = 12;
    let (cluster, _) =
        start_cluster(3, |config| config.servers[0].memory_bytes = Some(MEMORY_LIMIT_BYTES)).await;
    let commit_image = async |writer: &Writer, lsn| {
        submit_images(writer, lsn, 1);
        writer.wait_until_durable(Lsn(lsn)).await.unwrap();
    };
    let create_writer = async |index| {
        let database = cluster.create_database(&format!("database-{index}")).await;
        let writer = database.open_writer().await.unwrap();
        commit_image(&writer, 1).await;
        writer
    };
    let writers: Vec<_> =
        stream::iter(0..DATABASE_COUNT).map(create_writer).buffered(64).collect().await;

    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    let commits = join_all(writers.iter().map(async |writer| {
        for lsn in 2..=COMMIT_COUNT {
            commit_image(writer, lsn).await;
        }
    }));
    let end_outage = async {
        let refusals = r#"request_errors_total{code="throttled"}"#;
        cluster.wait_for_metric("log_tail_bytes", |byte_count| byte_count > 16 << 20).await;
        let earlier_count = cluster.get_metric(refusals).await;
        cluster.wait_for_metric(refusals, |count| count > earlier_count + 100).await;
        object_server.set_outage(false).await.unwrap();
    };
    timeout(4 * HANG_TIMEOUT, async { tokio::join!(commits, end_outage) }).await.unwrap();
    let peak_bytes = read_memory_bytes(cluster.get_server(), "VmHWM");
    println!("the peak resident size was {} MiB", peak_bytes >> 20);
    assert!(peak_bytes <= MEMORY_LIMIT_BYTES, "the server has used {peak_bytes} bytes");
}

/// Submits a commit that fills `page_count` pages with the low byte of `lsn`.
fn submit_images(writer: &Writer, lsn: u64, page_count: u64) {
    let (mut builder, data) = (RecordBatchBuilder::default(), &[lsn as u8; PAGE_SIZE]);
    (0..page_count).for_each(|page| builder.push(page, Operation::Image { data }));
    drop(writer.submit(Lsn(lsn), page_count, builder.finish()).unwrap());
}

#[tokio::test]
async fn blocked_pack_upload_delays_its_commit_and_the_next_one_but_no_other_database() {
    // It exceeds `max_awaited_bytes`.
    const PAGE_COUNT: u64 = (17 << 20) / PAGE_SIZE as u64;
    let (cluster, database) =
        start_cluster(3, |config| config.servers[0].memory_bytes = Some(2 << 30)).await;
    let bulk_database = cluster.create_database("bulk").await;
    let bulk_writer = bulk_database.open_writer().await.unwrap();
    append_commit(&database).await;
    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    submit_images(&bulk_writer, 1, PAGE_COUNT);
    submit_images(&bulk_writer, 2, 1);
    cluster.wait_for_metric("log_backlog_bytes", |byte_count| byte_count >= 17 << 20).await;
    for _ in 0..100 {
        append_commit(&database).await;
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(bulk_writer.get_durable_lsn(), Lsn(0));
    assert_eq!(bulk_database.get_status().await.unwrap().durable_lsn, Lsn(0));
    object_server.set_outage(false).await.unwrap();
    timeout(HANG_TIMEOUT, bulk_writer.wait_until_durable(Lsn(2))).await.unwrap().unwrap();
    assert!(bulk_database.read_page(PAGE_COUNT - 1, Lsn(1)).await.unwrap() == vec![1; PAGE_SIZE]);
}

#[tokio::test]
async fn ten_waiting_writers_commit_through_a_store_outage_and_a_crash_loses_nothing() {
    const COMMIT_COUNT: u64 = 24;
    let (cluster, small_database) =
        start_cluster(3, |config| config.servers[0].memory_bytes = Some(4 << 30)).await;
    append_commit(&small_database).await;
    let mut senders = Vec::new();
    for index in 0..10 {
        let database = cluster.create_database(&format!("database-{index}")).await;
        senders.push((database.open_writer().await.unwrap(), database));
    }
    connect_to_object_server(&cluster.processes).set_outage(true).await.unwrap();
    let commits = futures::future::join_all(senders.iter().map(async |(writer, _)| {
        let start_time = Instant::now();
        for lsn in 1..=COMMIT_COUNT {
            submit_images(writer, lsn, 64);
            writer.wait_until_durable(Lsn(lsn)).await.unwrap();
        }
        start_time.elapsed()
    }));
    println!("the writers took {:?}", timeout(HANG_TIMEOUT, commits).await.unwrap());
    let small_lsn = append_commit(&small_database).await;

    let nodes = Vec::from_iter(cluster.processes.get_nodes());
    kill_simultaneously(&nodes).await.unwrap();
    start_nodes(&nodes).await.unwrap();
    assert_recovered(&small_database, small_lsn).await;
    for (_, database) in &senders {
        for lsn in 1..=COMMIT_COUNT {
            assert!(database.read_page(63, Lsn(lsn)).await.unwrap() == vec![lsn as u8; PAGE_SIZE]);
        }
    }
}

#[tokio::test]
async fn filling_journal_stops_the_busy_writer_and_not_the_small_commits() {
    const COMMIT_COUNT: u64 = 96;
    let (cluster, small_database) = start_cluster(3, |config| {
        config.servers[0].memory_bytes = Some(4 << 30);
        for log_server in &mut config.log_servers {
            log_server.extra_arguments.push("--disk-limit=64MiB".into());
        }
    })
    .await;
    let writer = cluster.create_database("busy").await.open_writer().await.unwrap();
    append_commit(&small_database).await;
    let object_server = connect_to_object_server(&cluster.processes);
    object_server.set_outage(true).await.unwrap();
    let busy_commits = async {
        for lsn in 1..=COMMIT_COUNT {
            submit_images(&writer, lsn, 256);
            writer.wait_until_durable(Lsn(lsn)).await.unwrap();
        }
    };
    let small_commits = async {
        let mut stalled_lsn = Lsn(0);
        while stalled_lsn == Lsn(0) || stalled_lsn < writer.get_durable_lsn() {
            stalled_lsn = writer.get_durable_lsn();
            for _ in 0..100 {
                append_commit(&small_database).await;
                sleep(Duration::from_millis(20)).await;
            }
        }
        assert!(stalled_lsn < Lsn(64), "{stalled_lsn} commits of 1 MiB exceed disk_limit");
        object_server.set_outage(false).await.unwrap();
    };
    timeout(HANG_TIMEOUT, futures::future::join(busy_commits, small_commits)).await.unwrap();
}

#[tokio::test]
async fn crash_of_all_nodes_with_one_damaged_disk_loses_nothing() {
    for damage in ["empty", "old", "truncated", "corrupt"] {
        let (cluster, database) = start_cluster(3, |_| {}).await;
        let [damaged, lagging, _] = list_log_servers(&cluster)[..] else { unreachable!() };
        let old_files = read_files(damaged);
        // Only one disk then has the commits.
        lagging.send_signal(Signal::STOP).unwrap();
        let lsn = commit_and_crash(&cluster, &database).await;
        match damage {
            "empty" => damaged.erase_disk().unwrap(),
            "old" => write_files(old_files, |_| {}),
            "truncated" => write_files(read_files(damaged), |content| content.truncate(8200)),
            _ => write_files(read_files(damaged), |content| {
                content.iter_mut().skip(40).step_by(8192).for_each(|byte| *byte ^= 1);
            }),
        }
        start_nodes(&Vec::from_iter(cluster.processes.get_nodes())).await.unwrap();
        assert_recovered(&database, lsn).await;
    }
}

#[tokio::test]
async fn restarted_members_cannot_outvote_the_one_that_has_the_commits() {
    let (cluster, database) = start_cluster(3, |_| {}).await;
    let [restored, lagging, intact] = list_log_servers(&cluster)[..] else { unreachable!() };
    let old_files = read_files(restored);
    lagging.send_signal(Signal::STOP).unwrap();
    let lsn = commit_and_crash(&cluster, &database).await;
    write_files(old_files, |_| {});
    let others =
        cluster.processes.get_nodes().iter().filter(|node| node.get_id() != intact.get_id());
    start_nodes(&Vec::from_iter(others)).await.unwrap();
    wait_for_explanation(&cluster, "has not answered").await;
    assert_not_served(&database).await;
    intact.start().await.unwrap();
    assert_recovered(&database, lsn).await;
}

#[tokio::test]
async fn two_lost_disks_are_reported_and_the_return_of_one_ends_the_refusal() {
    let (cluster, database) = start_cluster(3, |_| {}).await;
    let [first, second, lagging] = list_log_servers(&cluster)[..] else { unreachable!() };
    lagging.send_signal(Signal::STOP).unwrap();
    let lsn = commit_and_crash(&cluster, &database).await;
    let files = read_files(first);
    first.erase_disk().and(second.erase_disk()).unwrap();
    start_nodes(&Vec::from_iter(cluster.processes.get_nodes())).await.unwrap();
    wait_for_explanation(&cluster, "log server log-server-1 has lost data").await;
    assert_not_served(&database).await;
    first.kill().await.unwrap();
    write_files(files, |_| {});
    first.start().await.unwrap();
    wait_until("the database is served", async || database.get_status().await.is_ok()).await;
    assert_recovered(&database, lsn).await;
}

#[tokio::test]
async fn sealer_finds_log_servers_that_restart_at_other_addresses() {
    let directory = tempfile::tempdir().unwrap();
    let use_directory =
        |config: &mut ClusterConfig| config.data_directory = directory.path().into();
    let (cluster, database) = start_cluster(3, use_directory).await;
    let lsn = commit_and_crash(&cluster, &database).await;
    drop((database, cluster));
    let (_cluster, database) = start_cluster(3, use_directory).await;
    assert_recovered(&database, lsn).await;
}

#[tokio::test]
async fn drained_log_server_stays_drained_after_a_restart_of_all_nodes() {
    let (cluster, database) = start_cluster(4, |_| {}).await;
    let lsn = append_commit(&database).await;
    let drained = read_members(&cluster).await[0];
    let info = cluster.client.drain_log_server(drained.get_id().parse().unwrap()).await.unwrap();
    assert_eq!((info.log_count, info.load.stored_log_count), (0, 0));
    assert!(read_members(&cluster).await.iter().all(|member| member.get_id() != drained.get_id()));

    cluster.processes.stop().await.unwrap();
    start_nodes(&Vec::from_iter(cluster.processes.get_nodes())).await.unwrap();
    wait_until("the log server is listed as drained", async || {
        let servers = cluster.client.get_cluster().await.unwrap().replication.log_servers;
        servers.iter().any(|server| {
            server.member.id == info.member.id && server.state == LogServerState::Drained
        })
    })
    .await;
    let info = cluster.client.activate_log_server(info.member.id).await.unwrap();
    assert_eq!(info.state, LogServerState::Active);
    assert_recovered(&database, lsn).await;
}

#[tokio::test]
async fn two_copies_from_a_store_outage_are_recognized_through_the_controller() {
    let (cluster, database) = start_cluster(3, |_| {}).await;
    let [first, second, lagging] = list_log_servers(&cluster)[..] else { unreachable!() };
    let object_server = connect_to_object_server(&cluster.processes);
    append_commit(&database).await;
    object_server.set_outage(true).await.unwrap();
    lagging.send_signal(Signal::STOP).unwrap();
    let old_files = [first, second].map(read_files);
    // Several state writes and heartbeats follow the copies.
    for _ in 0..20 {
        append_commit(&database).await;
        sleep(Duration::from_millis(100)).await;
    }
    let failed = [first, second, lagging, cluster.get_server()];
    kill_simultaneously(&failed).await.unwrap();
    old_files.into_iter().for_each(|files| write_files(files, |_| {}));
    object_server.set_outage(false).await.unwrap();
    wait_until("the controller is active", async || cluster.client.get_cluster().await.is_ok())
        .await;
    start_nodes(&failed).await.unwrap();
    wait_for_explanation(&cluster, "log-server-1 has lost data: its disk is an old copy").await;
    assert_not_served(&database).await;
}
