//! Branches, rewinds and renames.

use std::time::Duration;

use futures::future::join_all;
use pagestore_bucket::MemoryFaults;
use pagestore_client::{Database, DatabaseInfo, Operation, RecordBatchBuilder};
use pagestore_manifest::get_layer_prefix;
use pagestore_protocol::{Access, control::ControllerRequest};
use pagestore_types::{DatabaseId, ErrorCode, Lsn, Timestamp, VersionQuery};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Returns the integer in page 0 at `lsn`, from object storage unless it is unflushed.
pub async fn read_value(database: &Database, lsn: u64) -> u64 {
    database.evict().await.unwrap();
    u64::from_le_bytes(*database.read_page(0, Lsn(lsn)).await.unwrap().first_chunk().unwrap())
}

/// Commits an addition to each of `pages` at the next LSN.
pub async fn add_value(
    database: &Database,
    pages: impl IntoIterator<Item = u64>,
    value: u64,
    page_count: u64,
) {
    let writer = database.open_writer().await.unwrap();
    let mut records = RecordBatchBuilder::default();
    pages.into_iter().for_each(|page| records.push(page, Operation::Add { offset: 0, value }));
    writer
        .submit(writer.get_durable_lsn().next(), page_count, records.finish())
        .unwrap()
        .await
        .unwrap();
}

pub async fn create_branch(
    cluster: &Cluster,
    parent_id: DatabaseId,
    name: &str,
    lsn: Option<u64>,
) -> Database {
    let version = lsn.map(Lsn).map(VersionQuery::Lsn);
    let info = cluster.client.create_branch(parent_id, parse_name(name), version).await.unwrap();
    cluster.client.open_database_from_info(info)
}

pub fn list_layer_keys(cluster: &Cluster) -> Vec<String> {
    let mut keys = cluster.store.list_keys("databases/");
    keys.retain(|key| key.contains("/layers/"));
    keys
}

#[tokio::test(start_paused = true)]
async fn a_branch_reads_neither_earlier_nor_later_commits_of_its_parent() {
    let cluster = Cluster::start(2).await;
    let mut parent = cluster.create_counter("orders", 0).await;
    for _ in 0..4 {
        parent.verify().await;
    }
    let branch = create_branch(&cluster, parent.id, "test", Some(3)).await;
    assert_eq!(get_error_code(branch.read_page(0, Lsn(2)).await), Some(ErrorCode::LsnExpired));
    add_value(&branch, [0], 100, 1).await;
    cluster.client.move_database(branch.get_id(), get_server_id(1)).await.unwrap();
    assert_eq!([read_value(&branch, 3).await, read_value(&branch, 4).await], [3, 103]);
    parent.verify().await;

    for (name, version, expected_code) in [
        ("test", None, ErrorCode::AlreadyExists),
        ("other", Some(VersionQuery::Lsn(Lsn(99))), ErrorCode::LsnNotDurable),
        ("other", Some(VersionQuery::Time(Timestamp(1))), ErrorCode::LsnExpired),
    ] {
        let result = cluster.client.create_branch(parent.id, parse_name(name), version).await;
        assert_eq!(get_error_code(result), Some(expected_code));
    }
    assert_eq!(cluster.client.get_cluster().await.unwrap().database_count, 2);
}

#[tokio::test(start_paused = true)]
async fn a_branch_with_a_flush_and_its_first_status_take_under_ten_round_trips() {
    check_branch_round_trips(Duration::from_millis(90), 7, 10).await;
}

/// A known issue: the creation waits for a lease renewal in flight, and the status for an ownership check.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the branch has exceeded its round trips")]
async fn a_branch_takes_under_ten_round_trips_at_every_phase() {
    for phase_ms in (0..500).step_by(10) {
        check_branch_round_trips(Duration::from_millis(phase_ms), 7, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_renewal_and_an_ownership_check_each_delay_a_branch_by_at_most_one_round_trip() {
    for phase_ms in (0..500).step_by(10) {
        check_branch_round_trips(Duration::from_millis(phase_ms), 8, 12).await;
    }
}

/// Starts each creation `phase` after the start of a lease renewal, whose interval is 500 ms.
/// `creation_limit` and `total_limit` are exclusive, in store round trips.
async fn check_branch_round_trips(phase: Duration, creation_limit: u32, total_limit: u32) {
    let cluster = Cluster::start(1).await;
    let mut parent = cluster.create_counter("orders", 0).await;
    let latency = Duration::from_millis(30);
    cluster.store.set_faults(MemoryFaults::with_latency(latency));
    for index in 0..20 {
        parent.verify().await;
        sleep(Duration::from_millis(137 * index)).await;
        cluster.store.take_requests();
        while !cluster.store.take_requests().iter().any(|request| request.key == "catalog/head") {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(phase).await;
        let start_time = Instant::now();
        let branch = create_branch(&cluster, parent.id, &format!("branch-{index}"), None).await;
        let creation_time = start_time.elapsed();
        branch.get_status().await.unwrap();
        println!("created after {creation_time:?}; served after {:?}", start_time.elapsed());
        assert!(
            creation_time < creation_limit * latency
                && start_time.elapsed() < total_limit * latency,
            "the branch has exceeded its round trips at phase {phase:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn shared_layers_are_removed_with_their_last_reference() {
    let mut cluster = Cluster::start(2).await;
    let mut chain = vec![cluster.create_counter("root", 0).await.database];
    for depth in 1..=100 {
        let branch =
            create_branch(&cluster, chain[depth - 1].get_id(), &format!("depth-{depth}"), None)
                .await;
        // The owner notices meanwhile if the inherited depth calls for throttling.
        sleep(Duration::from_millis(1100)).await;
        add_value(&branch, [0], 1, 1).await;
        chain.push(branch);
    }
    let leaf = chain.pop().unwrap();
    join_all(
        chain[1..].iter().map(async |it| cluster.client.purge_database(it.get_id()).await.unwrap()),
    )
    .await;
    let result = cluster.client.purge_database(chain[0].get_id()).await.unwrap();
    assert_eq!(result.remaining_branches, [parse_name("depth-100")]);
    cluster.wait_until_settled().await;
    cluster.restart_controller().await;
    sleep(Duration::from_secs(120)).await;
    assert_eq!(read_value(&leaf, 101).await, 101);

    leaf.compact().await.unwrap();
    let own_prefix = get_layer_prefix(leaf.get_id());
    wait_until(async || list_layer_keys(&cluster).iter().all(|key| key.starts_with(&own_prefix)))
        .await;
    assert_eq!(read_value(&leaf, 100).await, 100);
}

#[tokio::test(start_paused = true)]
async fn a_creation_is_resumed_by_the_next_controller_or_abandoned_without_its_parent() {
    for (failpoint, expected_count) in [("create.before_manifest", 0), ("create.before_catalog", 1)]
    {
        let mut cluster = Cluster::start(1).await;
        let parent = cluster.create_counter("orders", 0).await;
        let request = ControllerRequest::CreateBranch {
            parent: parent.id.into(),
            name: parse_name("test"),
            version: None,
            request_id: 1,
        };
        let pause = cluster.pause_at(failpoint, None);
        cluster.run_until_failpoint(request.clone(), &pause).await;
        cluster.client.purge_database(parent.id).await.unwrap();
        cluster.restart_controller().await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.client.get_cluster().await.unwrap().database_count, expected_count);
        match cluster.call_controller::<DatabaseInfo>(CONTROLLER, request).await {
            Ok(info) => {
                assert_eq!(read_value(&cluster.client.open_database_from_info(info), 1).await, 1)
            }
            Err(error) => {
                assert_eq!((error.code, expected_count), (ErrorCode::DatabaseNotFound, 0))
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rewind_restores_every_page_and_can_be_undone() {
    // The larger count exceeds what a change set lists.
    for page_count in [10, 20_000] {
        let cluster = Cluster::start(1).await;
        let database = cluster.create_counter("orders", 0).await.database;
        let pages = [0, 1, 7, page_count - 1, 1 << 40];
        add_value(&database, [1, 1 << 40], 10, 1 << 41).await;
        add_value(&database, 0..page_count, 100, page_count).await;
        let former_writer = database.open_writer().await.unwrap();
        for (target_lsn, expected_lsn, pages) in [(2, 4, &pages[..]), (3, 5, &pages[..4])] {
            let lsn = database.rewind_to_version(VersionQuery::Lsn(Lsn(target_lsn))).await.unwrap();
            let read_version = async |lsn| {
                let commit = database.find_version(VersionQuery::Lsn(lsn)).await.unwrap();
                (commit.page_count, database.read_pages(pages, lsn).await.unwrap().content)
            };
            assert_eq!(
                (lsn.0, read_version(lsn).await),
                (expected_lsn, read_version(Lsn(target_lsn)).await)
            );
        }
        let commit = former_writer.submit(Lsn(9), 1, Vec::new()).unwrap();
        assert_eq!(get_error_code(commit.await), Some(ErrorCode::WriterFenced));
        assert_eq!(cluster.get_manifest(database.get_id()).await.version_holds, []);
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_controller_a_cached_name_opens_its_database_only_until_a_rename() {
    let mut cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let token = cluster
        .client
        .issue_token(counter.id, Access::Read, Duration::from_secs(3600))
        .await
        .unwrap();
    let [stale_client, current_client] =
        [(); 2].map(|()| create_client(&cluster.network, token.token.expose()));
    stale_client.open_database(parse_name("orders")).await.unwrap();

    cluster.client.rename_database(parse_name("orders"), parse_name("archive")).await.unwrap();
    cluster.create_counter("orders", 0).await;
    let result = cluster.client.rename_database(counter.id, parse_name("orders")).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::AlreadyExists));
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    cluster.restart_controller().await;
    current_client.open_database(parse_name("archive")).await.unwrap();

    cluster.crash_controller(CONTROLLER);
    let result = stale_client.open_database(parse_name("orders")).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    assert_eq!(
        current_client.open_database(parse_name("archive")).await.unwrap().get_id(),
        counter.id
    );
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_refused_rename_leaves_the_cached_name_usable() {
    let mut cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let pause = cluster.pause_at("rename.before_catalog", None);
    let take_name = async {
        pause.wait_until_reached().await;
        cluster.create_counter("archive", 0).await;
        pause.release();
    };
    let result =
        tokio::join!(cluster.client.rename_database(id, parse_name("archive")), take_name).0;
    assert_eq!(get_error_code(result), Some(ErrorCode::AlreadyExists));
    cluster.client.open_database(parse_name("orders")).await.unwrap();
    cluster.crash_controller(CONTROLLER);
    assert_eq!(cluster.client.open_database(parse_name("orders")).await.unwrap().get_id(), id);
}
