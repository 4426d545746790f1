//! Compaction and erasure finish although other work, a backlog or an earlier delay is in their way.

use std::time::Duration;

use pagestore_bucket::MemoryFaults;
use pagestore_platform::{FailpointAction, MemoryDisk};
use pagestore_reference::{Commit, Operation, Record};
use pagestore_storage::StorageConfig;
use pagestore_types::{Lsn, VersionQuery, envelope::FormatLevel};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::support::*;

pub const SECRET: &[u8] = b"a deleted row";
const PAGE_COUNT: u64 = 200;

pub async fn write_data(
    database: &mut Database,
    pages: impl IntoIterator<Item = u64>,
    data: &[u8],
) {
    let operation = Operation::Write { offset: 100, data: data.to_vec() };
    let records = pages.into_iter().map(|page| Record { page, operation: operation.clone() });
    let lsn = database.history.get_last_lsn() + 1;
    database.commit(Commit { lsn, page_count: PAGE_COUNT, records: records.collect() }).await;
}

pub fn has_secret(cluster: &Cluster, database: &Database) -> bool {
    let keys = cluster.list_layer_keys(database);
    let mut objects = keys.iter().filter_map(|key| cluster.store.get_object(key));
    objects.any(|content| content.windows(SECRET.len()).any(|window| window == SECRET))
}

/// Returns a configuration with which [`create_partitions`] makes several.
pub fn create_partitioned_config(max_concurrent_compactions: usize) -> StorageConfig {
    let mut config = create_small_config();
    config.compaction.target_layer_bytes = 16 << 10;
    StorageConfig { max_concurrent_compactions, is_compression_enabled: false, ..config }
}

pub async fn create_partitions(database: &mut Database) {
    write_data(database, 0..PAGE_COUNT, &[1; 400]).await;
    database.attachment.maintenance.compact().await.unwrap();
}

/// Makes each step of compaction wait for up to a second, until the result is dropped.
fn delay_compaction_steps(server: &Server, database: &Database) -> JoinSet<()> {
    let (failpoints, id) = (server.environment.failpoints.clone(), database.id);
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        loop {
            let _pause =
                failpoints.arm("compaction.before_manifest", Some(id), FailpointAction::Pause);
            sleep(Duration::from_secs(1)).await;
        }
    });
    tasks
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_inherits_a_backlog_and_a_recent_delta_accepts_commits() {
    let (mut cluster, _a, _, mut parent) = start_cluster(create_partitioned_config(0)).await;
    create_partitions(&mut parent).await;
    for _ in 0..cluster.config.compaction.get_max_read_depth() {
        write_data(&mut parent, [1], b"row").await;
        parent.attachment.flusher.flush().await.unwrap();
    }
    write_data(&mut parent, (1..PAGE_COUNT).step_by(40), b"row").await;
    cluster.config.max_concurrent_compactions = 1;
    let server = cluster.start_server("c", MemoryDisk::new()).await;
    let mut branch = parent.create_branch(parent.history.get_last_lsn(), &server).await.unwrap();
    wait_for_background_work().await;
    expect_prompt(write_data(&mut branch, [2], b"row")).await;
    branch.verify(&[1, 2, 41]).await;
}

#[tokio::test(start_paused = true)]
async fn compacting_a_branch_copies_no_overwritten_data_of_its_parent() {
    for flush_count in [1, 5] {
        let (cluster, a, _, mut parent) = start_cluster(create_partitioned_config(1)).await;
        create_partitions(&mut parent).await;
        write_data(&mut parent, [1], SECRET).await;
        write_data(&mut parent, (1..PAGE_COUNT).step_by(40), &[0; SECRET.len()]).await;
        let mut branch = parent.create_branch(3, &a).await.unwrap();
        for _ in 0..flush_count {
            write_data(&mut branch, [2], b"row").await;
            branch.attachment.flusher.flush().await.unwrap();
        }
        wait_for_background_work().await;
        branch.attachment.maintenance.compact().await.unwrap();
        assert!(!has_secret(&cluster, &branch), "{flush_count} flushes");
        let manifest = cluster.read_manifest(&branch).await;
        assert!(
            manifest.layers.inline.iter().all(|layer| layer.origin.is_none() || layer.is_image())
        );
        branch.verify(&[1, 2, 41]).await;
    }
}

/// Overwrites a secret after a downtime, and then moves the database `move_count` times, about once
/// per retention.
async fn check_erasure_after_downtime(format_level: FormatLevel, move_count: u64) {
    const RETENTION_S: u64 = 600;
    let mut cluster = Cluster::new(StorageConfig::new(1 << 30, 1 << 30));
    cluster.format_level = format_level;
    let a = cluster.start_server("a", MemoryDisk::new()).await;
    let mut database = cluster.create_database(&a).await;
    database.attachment.retention.set_retention(Some(RETENTION_S)).await.unwrap();
    write_data(&mut database, [1], b"row").await;
    let a = cluster.crash_and_restart(&a, false).await;
    sleep(Duration::from_secs(4 * 3600)).await;
    database.attach(&a).await;
    for data in [SECRET, &[0; SECRET.len()], b"row"] {
        write_data(&mut database, [0], data).await;
        database.attachment.flusher.flush().await.unwrap();
    }
    sleep(Duration::from_secs(RETENTION_S - 10)).await;
    database.attachment.versions.find_version(VersionQuery::Lsn(Lsn(0))).await.unwrap();
    let deadline = Instant::now() + Duration::from_secs(120 + RETENTION_S + 3 * RETENTION_S / 2);
    for _ in 0..move_count {
        database.move_between(&a, &a).await;
        sleep(Duration::from_secs(RETENTION_S - 100)).await;
    }
    sleep_until(deadline).await;
    assert!(!has_secret(&cluster, &database), "the erasure has missed its deadline");
    database.verify(&[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn an_earlier_downtime_neither_delays_erasure_nor_shortens_the_retention() {
    for move_count in [1, 3] {
        check_erasure_after_downtime(FormatLevel::LATEST, move_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_downtime_delays_no_erasure_before_the_finalization() {
    for move_count in [0, 1, 3] {
        check_erasure_after_downtime(FormatLevel::MIN_WRITABLE, move_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_continues_while_compaction_has_a_backlog() {
    let (cluster, a, _, mut database) = start_cluster(create_partitioned_config(1)).await;
    create_partitions(&mut database).await;
    write_data(&mut database, [PAGE_COUNT - 1], SECRET).await;
    write_data(&mut database, [PAGE_COUNT - 1], &[0; SECRET.len()]).await;
    database.attachment.flusher.flush().await.unwrap();
    let _slow_steps = delay_compaction_steps(&a, &database);
    let (start_time, mut has_retention) = (Instant::now(), false);
    // The flushes are faster than compaction, which therefore always has another job.
    while start_time.elapsed() < Duration::from_secs(120 + 2 * 30 + 3 * 240) {
        write_data(&mut database, [0], &[2; 300]).await;
        database.attachment.flusher.flush().await.unwrap();
        sleep(Duration::from_millis(200)).await;
        if start_time.elapsed() > Duration::from_secs(30) && !has_retention {
            assert!(has_secret(&cluster, &database));
            database.attachment.retention.set_retention(Some(30)).await.unwrap();
            has_retention = true;
        }
    }
    assert!(!has_secret(&cluster, &database));
}

#[tokio::test(start_paused = true)]
async fn a_requested_compaction_ends_although_streamed_commits_continue() {
    let config = StorageConfig { max_concurrent_compactions: 1, ..create_manual_config() };
    let (cluster, a, _, mut database) = start_cluster(config).await;
    database.create_deltas(2).await;
    // Each step of compaction takes longer than a commit.
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(30)));
    let _slow_steps = delay_compaction_steps(&a, &database);
    let (compaction, start_time) = (database.start_compaction(), Instant::now());
    while !compaction.is_finished() {
        let lsn = database.history.get_last_lsn() + 1;
        database.commit_as_stream(create_additions(lsn, 4, [lsn % 4])).await;
        assert!(start_time.elapsed() < Duration::from_secs(30));
    }
    compaction.await.unwrap().unwrap();
    let layers = database.attachment.describe().layers;
    assert!(layers.iter().any(|layer| layer.kind == "image" && layer.end_lsn >= Lsn(2)));
    database.verify(&[0, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_compaction_slows_a_sender_down_without_stopping_it() {
    assert_commits_continue_during_compaction(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_compaction_that_begins_near_the_read_depth_limit_does_not_stop_a_sender() {
    assert_commits_continue_during_compaction(46).await;
}

async fn assert_commits_continue_during_compaction(initial_read_depth: usize) {
    let (_cluster, a, _, mut database) = start_cluster(StorageConfig::new(256 << 20, 0)).await;
    let _pause = a.pause_at("compaction.before_upload", &database);
    database.create_deltas(initial_read_depth).await;
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_secs(120) {
        let attachment = database.attachment.clone();
        let commit = async {
            attachment.backpressure.wait_for_ingest_rate().await;
            write_data(&mut database, 0..PAGE_COUNT, &[2; 400]).await;
            sleep(Duration::from_millis(10)).await;
        };
        expect_timely(commit).await;
    }
    assert!(database.attachment.describe().read_depth > 32, "the sender has not outrun compaction");
}
