//! The cost of a branch does not grow with the number of its siblings.

use std::time::Duration;

use futures::{StreamExt, stream};
use pagestore_bucket::MemoryFaults;
use pagestore_types::DatabaseId;
use tokio::time::{Instant, sleep};

use crate::{branches::create_branch, harness::*};

async fn create_branches(
    cluster: &Cluster,
    parent_id: DatabaseId,
    count: usize,
) -> Vec<DatabaseId> {
    let create = async |index| {
        create_branch(cluster, parent_id, &format!("tenant-{index}"), None).await.get_id()
    };
    stream::iter(0..count).map(create).buffered(300).collect().await
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_branches_shares_manifest_writes_and_spreads_over_the_servers() {
    let cluster = Cluster::start(3).await;
    let mut parent = cluster.create_counter("template", 0).await;
    let latency = Duration::from_millis(30);
    cluster.store.set_faults(MemoryFaults::with_latency(latency));
    let (version, start_time) = (cluster.get_manifest(parent.id).await.version, Instant::now());
    let ids = create_branches(&cluster, parent.id, 300).await;
    let (duration, manifest) = (start_time.elapsed(), cluster.get_manifest(parent.id).await);
    assert_eq!(manifest.branch_ids, ids.into_iter().collect());
    assert!(manifest.version - version <= 20, "{} writes", manifest.version - version);
    assert!(duration < 50 * latency, "{duration:?}");
    let counts = cluster.list_database_counts().await;
    assert!(counts.iter().all(|count| (80..130).contains(count)), "{counts:?}");
    sleep(latency).await;
    parent.verify().await;
}
