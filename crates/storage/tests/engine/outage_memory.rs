//! In a store outage, the work that waits takes a bounded number of tasks and requests, and little memory
//! for each database.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use pagestore_bucket::{Interception, RequestKind};
use pagestore_storage::{AttachMode, StorageConfig};
use pagestore_types::{DatabaseId, ErrorCode, Lsn};
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};

use crate::{memory::measure_peak_bytes, support::*};

const DATABASE_COUNT: usize = 1000;
/// Shorter than the timeout of a request, so that none is repeated.
const STALL_DURATION: Duration = Duration::from_secs(3);

fn count_tasks() -> usize {
    Handle::current().metrics().num_alive_tasks()
}

async fn start_databases() -> (Cluster, Server, Vec<Database>) {
    let (cluster, server, ..) = start_cluster(StorageConfig::new(256 << 20, 0)).await;
    let create_database = async |_| {
        let mut database = cluster.create_database(&server).await;
        database.commit_additions(1).await;
        database
    };
    let databases = join_all((0..DATABASE_COUNT).map(create_database)).await;
    (cluster, server, databases)
}

#[tokio::test(start_paused = true)]
async fn abandoned_attaches_are_bounded_and_the_excess_is_refused_at_once() {
    const REQUEST_COUNT: u128 = 30_000;
    let (cluster, server, _, mut database) = start_cluster(StorageConfig::new(256 << 20, 0)).await;
    server.start_release(&database, &server).await.unwrap().unwrap();
    let outage = cluster.intercept(&server, RequestKind::Get, "databases/", Interception::Stall);
    let mut refusal_count = 0;
    let peak_bytes = measure_peak_bytes(async {
        for id in 1..=REQUEST_COUNT {
            let attach = server.engine.attach(DatabaseId(id), AttachMode::ForRead);
            if let Some(result) = attach.now_or_never() {
                assert_eq!(result.err().unwrap().code, ErrorCode::Throttled);
                refusal_count += 1;
            }
            tokio::task::yield_now().await;
        }
    })
    .await;
    assert!(count_tasks() < 5000, "{} tasks", count_tasks());
    assert!(peak_bytes < 20 << 20 && refusal_count > 0, "{peak_bytes} bytes");

    // The controller's attach is not refused, and the queue drains.
    let attach = timeout(STALL_DURATION, server.engine.attach(database.id, AttachMode::Ordered));
    assert!(attach.await.is_err());
    outage.release();
    sleep(Duration::from_secs(10)).await;
    assert!(count_tasks() < 100, "{} tasks", count_tasks());
    expect_prompt(database.attach(&server)).await;
}

#[tokio::test(start_paused = true)]
async fn only_some_of_many_flushes_are_in_progress_at_a_time() {
    for key in [".delta", "/manifest"] {
        let (cluster, server, databases) = start_databases().await;
        let outage = cluster.intercept(&server, RequestKind::Put, key, Interception::Stall);
        let flushes = Vec::from_iter(databases.iter().map(Database::start_flush));
        sleep(STALL_DURATION).await;
        let request_count = outage.get_match_count();
        assert!((1..=DATABASE_COUNT / 4).contains(&request_count), "{key}: {request_count}");
        outage.release();
        for result in expect_timely(join_all(flushes)).await {
            result.unwrap().unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn databases_whose_manifests_cannot_be_written_do_not_stop_the_flush_of_another() {
    let (cluster, server, mut databases) = start_databases().await;
    let healthy = databases.pop().unwrap();
    let reject_manifest = |database: &Database| {
        let key = format!("{}/manifest", database.id);
        let rejection = cluster.intercept(&server, RequestKind::Put, &key, Interception::Reject);
        (rejection, database.start_flush())
    };
    let _failures = Vec::from_iter(databases[..300].iter().map(reject_manifest));
    sleep(STALL_DURATION).await;
    expect_prompt(healthy.attachment.flusher.flush()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_some_of_many_cleanups_are_in_progress_at_a_time() {
    let (cluster, server, databases) = start_databases().await;
    let outage = cluster.intercept(&server, RequestKind::List, "/layers/", Interception::Stall);
    let compactions = Vec::from_iter(databases.iter().map(Database::start_compaction));
    sleep(STALL_DURATION).await;
    let request_count = outage.get_match_count();
    assert!((1..=DATABASE_COUNT / 4).contains(&request_count), "{request_count}");
    outage.release();
    for result in expect_timely(join_all(compactions)).await {
        result.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_outage_adds_no_task_to_a_database_that_is_being_read() {
    let (cluster, server, _, mut database) = start_cluster(create_manual_config()).await;
    database.create_deltas(1).await;
    let _outage = cluster.intercept(&server, RequestKind::Put, "/manifest", Interception::Fail);
    let mut task_counts = Vec::new();
    for _ in 0..2 {
        for _ in 0..1800 {
            database.attachment.view.read_page(0, Lsn(1)).await.unwrap();
            database.attachment.view.count_served_pages(1000);
            sleep(Duration::from_secs(1)).await;
        }
        task_counts.push(database.attachment.describe().gate_holders.iter().map(|it| it.1).sum());
    }
    assert!(task_counts.iter().all(|count: &usize| *count <= 2), "{task_counts:?}");
}
