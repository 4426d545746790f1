//! The number of tasks does not grow with the number of requests, layers or failures.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestKind};
use pagestore_storage::StorageConfig;
use pagestore_types::Lsn;
use tokio::{runtime::Handle, time::sleep};

use crate::support::*;

fn count_tasks() -> usize {
    Handle::current().metrics().num_alive_tasks()
}

#[tokio::test(start_paused = true)]
async fn repeated_failures_of_a_release_leave_one_recovery() {
    let (mut cluster, a, b, mut database) = start_cluster(create_manual_config()).await;
    database.commit_additions(4).await;
    let failure = cluster.intercept(&a, RequestKind::Put, ".delta", Interception::Reject);
    let mut task_counts = Vec::new();
    for _ in 0..40 {
        a.start_release(&database, &b).await.unwrap().unwrap_err();
        task_counts.push(count_tasks());
    }
    assert!(task_counts[39] <= task_counts[1] + 2, "{task_counts:?}");
    drop(failure);
    wait_for_background_work().await;
    assert!(a.engine.get_attachment(database.id).is_some_and(|it| it.is_active()));
    cluster.verify_after_crash(&a, &mut database).await;
}

#[tokio::test(start_paused = true)]
async fn reads_of_many_cold_layers_start_a_bounded_number_of_loads() {
    let (mut cluster, a, ..) = start_cluster(create_manual_config()).await;
    let mut databases = Vec::new();
    for _ in 0..40 {
        let mut database = cluster.create_database(&a).await;
        database.create_deltas(20).await;
        databases.push(database);
    }
    // This allows 256 loads.
    cluster.config = StorageConfig { shared_memory_bytes: 64 << 20, ..create_manual_config() };
    let server = cluster.crash_and_restart(&a, false).await;
    for database in &mut databases {
        database.attach(&server).await;
    }
    let stall = cluster.intercept(&server, RequestKind::Get, "/layers/", Interception::Stall);
    let reads = Vec::from_iter(databases.iter().map(|database| database.start_read(0, 20)));
    sleep(Duration::from_millis(10)).await;
    let holders = databases.iter().flat_map(|it| it.attachment.describe().gate_holders);
    let load_count: u64 = holders.filter(|it| it.0 == "download").map(|it| it.1 as u64).sum();
    assert!((1..=256).contains(&load_count), "{load_count} loads");
    drop(stall);
    for (database, read) in databases.iter().zip(reads) {
        database.check_read(0, 20, read.await.unwrap());
        database.check_read(3, 20, database.attachment.view.read_page(3, Lsn(20)).await);
    }
}
