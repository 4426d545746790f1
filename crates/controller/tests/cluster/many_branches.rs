//! The cost of a branch does not grow with the number of its siblings.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_manifest::{MAX_BRANCH_COUNT, Manifest, get_layer_prefix, get_manifest_key};
use pagestore_types::{DatabaseId, ErrorCode, Lsn, envelope::StoredFormat};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    branches::{create_branch, list_layer_keys},
    harness::*,
};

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

/// Returns the number of requests for manifests since the previous call.
pub fn count_manifest_requests(cluster: &Cluster) -> usize {
    cluster.store.take_requests().iter().filter(|it| it.key.ends_with("/manifest")).count()
}

#[tokio::test(start_paused = true)]
async fn the_purge_of_a_branch_seldom_reads_its_siblings_and_the_last_one_frees_the_template() {
    const BRANCH_COUNT: usize = 200;
    let cluster = Cluster::start(1).await;
    let parent = cluster.create_counter("template", 0).await;
    let ids = create_branches(&cluster, parent.id, BRANCH_COUNT).await;
    cluster.client.purge_database(parent.id).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    count_manifest_requests(&cluster);
    let mut request_count = 0;
    for id in ids {
        assert!(list_layer_keys(&cluster).iter().any(|key| key.ends_with(".delta")));
        cluster.client.purge_database(id).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        request_count += count_manifest_requests(&cluster);
    }
    println!("{request_count} requests for {BRANCH_COUNT} purges");
    assert!(request_count < 25 * BRANCH_COUNT, "{request_count}");
    wait_until(async || list_layer_keys(&cluster).is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_replacements_by_a_branch_cause_linear_reads_and_do_not_slow_the_purge_of_the_root()
 {
    const CYCLE_COUNT: usize = 200;
    let cluster = Cluster::start(1).await;
    let root = cluster.create_counter("root", 0).await;
    let mut database = create_branch(&cluster, root.id, "cycle-0", None).await;
    count_manifest_requests(&cluster);
    let mut request_count = 0;
    for cycle in 1..=CYCLE_COUNT {
        let id = database.get_id();
        database = create_branch(&cluster, id, &format!("cycle-{cycle}"), None).await;
        cluster.client.purge_database(id).await.unwrap();
        request_count += count_manifest_requests(&cluster);
    }
    sleep(Duration::from_secs(60)).await;
    request_count += count_manifest_requests(&cluster);
    let start_time = Instant::now();
    cluster.client.purge_database(root.id).await.unwrap();
    let round_trip_count = start_time.elapsed().div_duration_f64(STORE_LATENCY);
    println!("{request_count} requests, {round_trip_count} round trips");
    assert!(
        request_count < 30 * CYCLE_COUNT,
        "{request_count} manifest requests exceed 30 per cycle"
    );
    assert!(round_trip_count < 40.0, "{round_trip_count} round trips");

    sleep(Duration::from_secs(120)).await;
    database.evict().await.unwrap();
    assert_eq!(database.read_page(0, Lsn(1)).await.unwrap()[0], 1);
    cluster.client.purge_database(database.get_id()).await.unwrap();
    wait_until(async || list_layer_keys(&cluster).is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_waits_for_a_manifest_delays_no_other_purge() {
    let cluster = Cluster::start(1).await;
    let slow = cluster.create_counter("slow", 0).await;
    let branch_id = create_branches(&cluster, slow.id, 1).await[0];
    let other = cluster.create_counter("other", 0).await;
    other.database.flush().await.unwrap();
    let filter = RequestFilter::new(RequestKind::Get, get_manifest_key(branch_id));
    let _stall = cluster.store.intercept_requests(filter, Interception::Stall);
    _ = timeout(Duration::from_secs(2), cluster.client.purge_database(slow.id)).await;
    cluster.client.purge_database(other.id).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.store.list_keys(&get_layer_prefix(other.id)), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_compaction_of_a_branch_reads_each_purged_ancestor_once() {
    const ANCESTOR_COUNT: usize = 50;
    let cluster = Cluster::start(1).await;
    let mut database = cluster.create_counter("root", 0).await.database;
    for cycle in 0..ANCESTOR_COUNT {
        let id = database.get_id();
        database = create_branch(&cluster, id, &format!("cycle-{cycle}"), None).await;
        cluster.client.purge_database(id).await.unwrap();
    }
    sleep(Duration::from_secs(120)).await;
    count_manifest_requests(&cluster);
    database.compact().await.unwrap();
    let request_count = count_manifest_requests(&cluster);
    assert!(request_count < 2 * ANCESTOR_COUNT, "{request_count}");
    let own_prefix = get_layer_prefix(database.get_id());
    assert!(list_layer_keys(&cluster).iter().all(|key| key.starts_with(&own_prefix)));
}

#[tokio::test(start_paused = true)]
async fn an_idle_parent_that_has_dropped_a_shared_layer_sends_no_request() {
    let cluster = Cluster::start(1).await;
    let mut parent = cluster.create_counter("orders", 0).await;
    create_branches(&cluster, parent.id, 1).await;
    parent.verify().await;
    parent.database.compact().await.unwrap();
    sleep(Duration::from_secs(3600)).await;
    count_manifest_requests(&cluster);
    sleep(Duration::from_secs(120)).await;
    assert_eq!(count_manifest_requests(&cluster), 0, "an idle parent polls its branch");
}

/// How the last descendant stops listing a shared layer.
#[derive(Clone, Copy, Debug)]
enum Release {
    Compaction,
    Purge,
    CompactionWithoutController,
    CompactionBeforeCrash,
    CompactionBeforeControllerRestart,
    CompactionAmongManyPurges,
}

#[tokio::test(start_paused = true)]
async fn an_idle_parent_deletes_a_shared_layer_within_30_s_of_its_last_use() {
    use Release::*;
    for release in [
        Compaction,
        Purge,
        CompactionWithoutController,
        CompactionBeforeCrash,
        CompactionBeforeControllerRestart,
        CompactionAmongManyPurges,
    ] {
        let mut cluster = Cluster::start(2).await;
        let mut parent = cluster.create_counter("orders", 0).await;
        let child = create_branch(&cluster, parent.id, "child", None).await;
        let other_id = cluster.create_counter("other", 0).await.id;
        let other_ids = create_branches(&cluster, other_id, 70).await;
        let shared_keys = cluster.store.list_keys(&get_layer_prefix(parent.id));
        let shared_key = shared_keys.iter().find(|key| key.ends_with(".delta")).unwrap();
        parent.verify().await;
        parent.database.expire_versions(Lsn(2)).await.unwrap();
        parent.database.compact().await.unwrap();
        // The holder changes while the parent is idle.
        sleep(Duration::from_secs(300)).await;
        let branch = create_branch(&cluster, child.get_id(), "grandchild", None).await;
        cluster.client.move_database(branch.get_id(), get_server_id(1)).await.unwrap();
        cluster.client.purge_database(child.get_id()).await.unwrap();
        sleep(Duration::from_secs(1000)).await;
        branch.evict().await.unwrap();
        assert_eq!(branch.read_page(0, Lsn(1)).await.unwrap()[0], 1);
        assert!(cluster.store.get_object(shared_key).is_some());

        match release {
            CompactionWithoutController | CompactionBeforeCrash => {
                cluster.network.partition_hosts(get_server_id(1).as_str(), CONTROLLER)
            }
            CompactionBeforeControllerRestart => cluster.crash_controller(CONTROLLER),
            CompactionAmongManyPurges => {
                join_all(other_ids.iter().map(|&id| cluster.client.purge_database(id))).await;
                sleep(Duration::from_secs(3)).await;
            }
            Compaction | Purge => {}
        }
        match release {
            Purge => _ = cluster.client.purge_database(branch.get_id()).await.unwrap(),
            _ => branch.compact().await.unwrap(),
        }
        let deadline = Instant::now() + Duration::from_secs(30);
        match release {
            CompactionBeforeCrash => cluster.kill_server(1).await,
            CompactionBeforeControllerRestart => {
                cluster.kill_server(1).await;
                cluster.start_controller(CONTROLLER).await;
            }
            _ => {}
        }
        sleep_until(deadline).await;
        assert_eq!(cluster.store.get_object(shared_key), None, "{release:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_branches_above_the_limit_is_refused_in_time() {
    let cluster = Cluster::start(1).await;
    let parent = cluster.create_counter("template", 0).await;
    let branch_id = create_branches(&cluster, parent.id, 1).await[0];
    parent.database.detach().await.unwrap();
    let (mut manifest, branch) =
        (cluster.get_manifest(parent.id).await, cluster.get_manifest(branch_id).await);
    for database_id in (1..MAX_BRANCH_COUNT as u128).map(DatabaseId) {
        let content = Manifest { database_id, ..branch.clone() }.encode();
        cluster.store.set_object(&get_manifest_key(database_id), content);
        manifest.branch_ids.insert(database_id);
    }
    cluster.store.set_object(&get_manifest_key(parent.id), manifest.encode());
    let create_excess_branch = async |index| {
        let name = parse_name(&format!("excess-{index}"));
        get_error_code(cluster.client.create_branch(parent.id, name, None).await)
    };
    assert_eq!(join_all((0..12).map(create_excess_branch)).await, [Some(ErrorCode::TooLarge); 12]);
}
