//! Followers: their placement, reads during a failure, and the calls that must end them.

use std::time::Duration;

use axum::{body::Body, http::Request as HttpRequest};
use pagestore_bucket::{Interception, MemoryFaults, RequestFilter, RequestKind};
use pagestore_client::{Access, Database, FollowerState, LimitsUpdate};
use pagestore_commit_log::MAX_LEASE_DURATION;
use pagestore_manifest::FOLLOWER_LEASE_DURATION;
use pagestore_platform::{DiskOperationKind, Environment, MemoryDisk};
use pagestore_protocol::{
    Connection, ReadRequest, Request, Response,
    control::{DatabaseState, ServerState},
};
use pagestore_transfer::{HeldVersion, verify_stored_pages};
use pagestore_types::{
    ErrorCode, Lsn, Operation, ReadTarget, Receipt, RecordBatchBuilder, VersionQuery,
};
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

use crate::harness::*;

/// The longest read while the owner fails, in simulated time.
const MAX_HEDGED_LATENCY: Duration = Duration::from_millis(100);
const ONE_TENTH_SECOND: Duration = Duration::from_millis(100);

async fn list_ready_followers(counter: &Counter) -> Vec<usize> {
    let followers = counter.database.describe().await.unwrap().followers.into_iter();
    let ready = followers.filter(|follower| follower.state == FollowerState::Ready);
    ready.map(|follower| parse_server_index(&follower.server.id)).collect()
}

/// Uses the database until it has `count` followers, and its client knows them.
async fn wait_for_followers(counter: &mut Counter, count: usize) -> Vec<usize> {
    wait_until(async || {
        counter.verify().await;
        list_ready_followers(counter).await.len() == count
    })
    .await;
    measure_pause(std::slice::from_mut(counter), sleep(Duration::from_secs(6))).await;
    list_ready_followers(counter).await
}

async fn start_followed_counter(server_count: usize) -> (Cluster, Counter, usize) {
    let cluster = Cluster::start(server_count).await;
    let mut counter = cluster.create_counter("followed", 0).await;
    let follower_index = wait_for_followers(&mut counter, 1).await[0];
    (cluster, counter, follower_index)
}

async fn read_replica(
    connection: &Connection,
    counter: &Counter,
    lsn: Lsn,
) -> Result<u64, ErrorCode> {
    read_replica_page(connection, counter, 0, lsn).await
}

async fn read_replica_page(
    connection: &Connection,
    counter: &Counter,
    page: u64,
    lsn: Lsn,
) -> Result<u64, ErrorCode> {
    let request = Request::ReadPages(ReadRequest {
        database_id: counter.id,
        lsn,
        not_modified_since: None,
        timeout_ms: 20,
        pages: [page].into_iter().collect(),
        deadline_ms: None,
        target: ReadTarget::AnyReplica(Receipt { lsn, tag: 0 }),
    });
    match connection.send(&request, Instant::now() + Duration::from_secs(5)).await {
        Ok(Response::Pages(pages)) => Ok(u64::from_le_bytes(*pages.content.first_chunk().unwrap())),
        result => Err(result.unwrap_err().code),
    }
}

/// Reads for `duration`, and returns the longest latency.
async fn measure_read_pause(counter: &Counter, duration: Duration) -> Duration {
    let (deadline, mut max_latency) = (Instant::now() + duration, Duration::ZERO);
    while Instant::now() < deadline {
        let start_time = Instant::now();
        counter.check_value().await.unwrap();
        max_latency = max_latency.max(start_time.elapsed());
        sleep(Duration::from_millis(5)).await;
    }
    max_latency
}

#[tokio::test(start_paused = true)]
async fn reads_of_the_last_commit_continue_while_the_follower_replaces_a_lost_owner() {
    for is_silent in [false, true] {
        let (mut cluster, mut counter, follower_index) = start_followed_counter(4).await;
        // The owner has no time to send the notice of this commit.
        counter.increment().await.unwrap();
        if is_silent {
            cluster.network.isolate_host("server-0");
            cluster.set_store_disconnected(0, true);
        } else {
            cluster.kill_server(0).await;
        }
        let pause = measure_read_pause(&counter, Duration::from_secs(6)).await;
        assert!(pause <= MAX_HEDGED_LATENCY, "is_silent {is_silent}: {pause:?}");
        cluster.assert_served_by(&counter, follower_index).await;
        let replacement_index = wait_for_followers(&mut counter, 1).await[0];
        assert!(![0, follower_index].contains(&replacement_index));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "reads pause for")]
async fn reads_continue_through_a_failover_that_outlasts_the_lease_of_the_follower() {
    let (mut cluster, counter, _) = start_followed_counter(4).await;
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(700)));
    cluster.kill_server(0).await;
    let pause = measure_read_pause(&counter, Duration::from_secs(15)).await;
    assert!(pause <= MAX_HEDGED_LATENCY, "reads pause for {pause:?}");
}

#[tokio::test(start_paused = true)]
async fn the_reads_of_a_follower_count_for_its_server_and_for_the_database() {
    let (cluster, counter, follower_index) = start_followed_counter(2).await;
    let (follower, lsn) =
        (cluster.connect("server-1").await.unwrap(), counter.database.get_known_durable_lsn());
    let mut interval = tokio::time::interval(Duration::from_millis(10));
    for _ in 0..500 {
        interval.tick().await;
        read_replica(&follower, &counter, lsn).await.unwrap();
    }
    let info = cluster.client.get_cluster().await.unwrap();
    let rates = Vec::from_iter(info.servers.iter().map(|server| server.load.total.reads_per_s));
    assert!(rates[0] == 0 && (90..=110).contains(&rates[follower_index]), "{rates:?}");
    let [database] = &info.busiest_databases[..] else { panic!("{:?}", info.busiest_databases) };
    assert!((50..=150).contains(&database.load.reads_per_s), "{database:?}");
    assert_eq!(database.id, Some(counter.id));
}

#[tokio::test(start_paused = true)]
async fn a_follower_does_not_serve_a_commit_that_is_not_durable() {
    let (cluster, mut counter, _) = start_followed_counter(2).await;
    let (follower, lsn) =
        (cluster.connect("server-1").await.unwrap(), counter.database.get_known_durable_lsn());
    cluster.set_store_disconnected(0, true);
    assert!(tokio::time::timeout(ONE_TENTH_SECOND, counter.increment()).await.is_err());
    assert_eq!(read_replica(&follower, &counter, lsn.next()).await, Err(ErrorCode::LsnNotDurable));
    assert_eq!(read_replica(&follower, &counter, lsn).await, Ok(lsn.0));
}

#[tokio::test(start_paused = true)]
async fn a_follower_serves_every_version_across_flushes_and_compactions() {
    let (cluster, mut counter, _) = start_followed_counter(2).await;
    let (follower, database) =
        (cluster.connect("server-1").await.unwrap(), counter.database.clone());
    for round in 0..12 {
        // These commits follow the freeze, so the flush ends within a memory layer of the follower.
        let commit_and_read = async {
            for _ in 0..4 {
                counter.increment().await.unwrap();
                let lsn = database.get_known_durable_lsn();
                assert_eq!(read_replica(&follower, &counter, lsn).await, Ok(lsn.0));
            }
        };
        tokio::join!(database.flush(), commit_and_read).0.unwrap();
        if round % 4 == 3 {
            database.compact().await.unwrap();
        }
    }
    for lsn in 1..=database.get_known_durable_lsn().0 {
        assert_eq!(read_replica(&follower, &counter, Lsn(lsn)).await, Ok(lsn));
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Situation {
    Healthy,
    FollowerIsCutOff,
    OwnerHasCrashed,
    DatabaseHasMoved,
    DatabaseIsDetached,
}

#[tokio::test(start_paused = true)]
async fn no_follower_serves_after_a_deletion_a_purge_or_a_revocation_has_returned() {
    use Situation::*;
    for situation in
        [Healthy, FollowerIsCutOff, OwnerHasCrashed, DatabaseHasMoved, DatabaseIsDetached]
    {
        for call in ["delete", "purge", "revoke"] {
            let (mut cluster, counter, follower_index) = start_followed_counter(3).await;
            let (client, id) = (cluster.client.clone(), counter.id);
            let (host, other_host) =
                (get_server_id(follower_index), get_server_id(3 - follower_index));
            let issued =
                client.issue_token(id, Access::Read, Duration::from_secs(3600)).await.unwrap();
            let environment = Environment::simulated(&cluster.network, "client");
            let follower = Connection::connect(&environment, &format!("{host}:1"), &issued.token)
                .await
                .unwrap();
            if situation != Healthy {
                cluster.network.partition_hosts(host.as_str(), "server-0");
                cluster.network.partition_hosts(host.as_str(), other_host.as_str());
            }
            match situation {
                OwnerHasCrashed => cluster.kill_server(0).await,
                DatabaseHasMoved => drop(client.move_database(id, other_host).await.unwrap()),
                DatabaseIsDetached => counter.database.detach().await.unwrap(),
                Healthy | FollowerIsCutOff => {}
            }
            assert_eq!(read_replica(&follower, &counter, Lsn(1)).await, Ok(1), "{situation:?}");
            let start_time = Instant::now();
            match call {
                "delete" => client.delete_database(id).await.map(drop),
                "purge" => client.purge_database(id).await.map(drop),
                _ => client.revoke_tokens(id).await,
            }
            .unwrap();
            assert!(situation != Healthy || start_time.elapsed() < 5 * ONE_TENTH_SECOND, "{call}");
            let result = read_replica(&follower, &counter, Lsn(1)).await;
            assert_eq!(result, Err(ErrorCode::Unavailable), "{call}, {situation:?}");
            cluster.network.heal_all();
            sleep(ONE_TENTH_SECOND).await;
            assert!(
                read_replica(&follower, &counter, Lsn(1)).await.is_err(),
                "{call}, {situation:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_partitioned_or_dead_follower_delays_no_commit_and_is_replaced() {
    let (mut cluster, counter, follower_index) = start_followed_counter(3).await;
    let mut counters = [counter];
    let usual_latency = measure_pause(&mut counters, sleep(Duration::from_secs(5))).await;
    let faults = async {
        cluster.network.partition_hosts("server-0", get_server_id(follower_index).as_str());
        sleep(Duration::from_secs(10)).await;
        cluster.kill_server(follower_index).await;
        sleep(Duration::from_secs(10)).await;
    };
    assert!(measure_pause(&mut counters, faults).await <= usual_latency + STORE_LATENCY);
    assert_eq!(list_ready_followers(&counters[0]).await, [3 - follower_index]);
}

#[tokio::test(start_paused = true)]
async fn follower_count_applies_while_the_database_has_traffic() {
    let (_cluster, mut counter, _) = start_followed_counter(4).await;
    let create_update = |count| LimitsUpdate { follower_count: Some(count), ..Default::default() };
    for (setting, expected_count) in [(Some(4), 3), (Some(0), 0), (None, 1)] {
        counter.database.update_limits(create_update(setting)).await.unwrap();
        assert_eq!(wait_for_followers(&mut counter, expected_count).await.len(), expected_count);
    }
    let refusal = counter.database.update_limits(create_update(Some(5))).await.unwrap_err();
    assert_eq!(refusal.message, "follower_count 5 must be from 0 to 4");
    sleep(Duration::from_secs(300)).await;
    assert_eq!(counter.database.describe().await.unwrap().followers, []);
}

#[tokio::test(start_paused = true)]
async fn a_move_starts_a_follower_on_its_destination() {
    let (cluster, mut counter, follower_index) = start_followed_counter(3).await;
    let (id, lsn) = (counter.id, counter.database.get_known_durable_lsn());
    let destination_id = get_server_id(3 - follower_index);
    let destination = cluster.connect(destination_id.as_str()).await.unwrap();
    assert_eq!(read_replica(&destination, &counter, lsn).await, Err(ErrorCode::Unavailable));
    let pause = cluster.pause_at("move.before_release", Some(id));
    let read_destination = async {
        wait_until(async || read_replica(&destination, &counter, lsn).await == Ok(lsn.0)).await;
        drop(pause);
    };
    tokio::join!(cluster.client.move_database(id, destination_id), read_destination).0.unwrap();
    counter.verify().await;
    cluster.assert_served_by(&counter, 3 - follower_index).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_owner_that_answers_pings_keeps_its_reads() {
    let (cluster, mut counter, _) = start_followed_counter(2).await;
    counter.database.flush().await.unwrap();
    wait_for_followers(&mut counter, 1).await;
    counter.database.evict().await.unwrap();
    cluster.store.set_faults(MemoryFaults::with_latency(2 * ONE_TENTH_SECOND));
    let (follower, start_time) = (cluster.connect("server-1").await.unwrap(), Instant::now());
    assert_eq!(read_replica(&follower, &counter, Lsn(1)).await, Ok(1));
    assert!(start_time.elapsed() < ONE_TENTH_SECOND, "the follower has not cached the layer");
    counter.database.read_page(0, Lsn(1)).await.unwrap();
    assert!(start_time.elapsed() >= 2 * ONE_TENTH_SECOND, "the read was hedged");
}

#[tokio::test(start_paused = true)]
async fn the_reads_of_a_hot_database_are_divided_among_its_replicas() {
    let (cluster, mut counter, _) = start_followed_counter(3).await;
    let update = LimitsUpdate { follower_count: Some(Some(2)), ..Default::default() };
    counter.database.update_limits(update).await.unwrap();
    wait_for_followers(&mut counter, 2).await;
    for _ in 0..100 {
        futures::future::try_join_all((0..200).map(|_| counter.check_value())).await.unwrap();
        sleep(ONE_TENTH_SECOND).await;
    }
    let (owner_delay, mut owner_read_count) = (Duration::from_millis(10), 0);
    cluster.network.set_response_delay("server-0", owner_delay);
    for _ in 0..30 {
        let start_time = Instant::now();
        counter.check_value().await.unwrap();
        owner_read_count += u32::from(start_time.elapsed() >= owner_delay);
    }
    assert_eq!(owner_read_count, 10);
}

#[tokio::test(start_paused = true)]
async fn a_move_back_starts_no_follower_on_its_source_if_follower_count_is_0() {
    let (cluster, mut counter, _) = start_followed_counter(2).await;
    let update = LimitsUpdate { follower_count: Some(Some(0)), ..Default::default() };
    counter.database.update_limits(update).await.unwrap();
    wait_for_followers(&mut counter, 0).await;
    for server_index in [1, 0, 1, 0] {
        cluster.client.move_database(counter.id, get_server_id(server_index)).await.unwrap();
    }
    for _ in 0..30 {
        assert_eq!(counter.database.describe().await.unwrap().followers, []);
        sleep(ONE_TENTH_SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_http_read_of_a_token_is_hedged_if_another_token_has_been_reading() {
    let (cluster, counter, _) = start_followed_counter(2).await;
    let issued = cluster.client.issue_token(counter.id, Access::Read, Duration::from_secs(3600));
    let read_token = issued.await.unwrap().token;
    let read_page = async |token: &str| {
        let request = HttpRequest::get("/v1/databases/followed/pages/0?lsn=1")
            .header("Authorization", format!("Bearer {token}"));
        let response = cluster.get_router(CONTROLLER).oneshot(request.body(Body::empty()).unwrap());
        assert!(response.await.unwrap().status().is_success());
    };
    for _ in 0..30 {
        read_page(ADMIN_TOKEN).await;
        sleep(ONE_TENTH_SECOND).await;
    }
    cluster.network.isolate_host("server-0");
    cluster.set_store_disconnected(0, true);
    let start_time = Instant::now();
    read_page(read_token.expose()).await;
    assert!(start_time.elapsed() <= MAX_HEDGED_LATENCY, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_for_the_leases_of_all_inherited_logs_at_once() {
    let mut cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("inherited", 0).await;
    for _ in 0..2 {
        let owner = cluster.client.get_database(counter.id).await.unwrap().server.id;
        cluster.kill_server(parse_server_index(&owner)).await;
        counter.verify().await;
        wait_until(async || {
            cluster.client.get_database(counter.id).await.unwrap().state == DatabaseState::Active
        })
        .await;
    }
    let manifest = cluster.get_manifest(counter.id).await;
    assert_eq!(manifest.owner.inherited_logs.len(), 2);
    cluster
        .kill_server(parse_server_index(&manifest.owner.ownership.get_server().unwrap().id))
        .await;
    let start_time = Instant::now();
    let tombstone = async {
        wait_until(async || cluster.get_manifest(counter.id).await.is_purged()).await;
        start_time.elapsed()
    };
    let (purge, tombstone_delay) =
        tokio::join!(cluster.client.purge_database(counter.id), tombstone);
    purge.unwrap();
    // The controller fences the last server only after 5 s. The tombstone follows the leases of the followers,
    // and the return those of the former owners.
    let max_delay = Duration::from_secs(5) + 2 * FOLLOWER_LEASE_DURATION;
    assert!(tombstone_delay < max_delay, "{tombstone_delay:?}");
    assert!(
        start_time.elapsed() < tombstone_delay + MAX_LEASE_DURATION,
        "{:?}",
        start_time.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn claims_with_a_waiting_commit_precede_those_of_databases_that_are_only_read() {
    let mut cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(600, 0).await;
    for _ in 0..8 {
        verify_all(&mut counters).await;
        sleep(Duration::from_secs(1)).await;
    }
    counters.sort_by_key(|counter| counter.id);
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(30)));
    cluster.kill_server(0).await;
    let (writer, readers) = counters.split_last_mut().unwrap();
    let reads = futures::future::try_join_all(readers.iter().map(Counter::check_value));
    tokio::try_join!(reads, writer.increment()).unwrap();
    let is_unclaimed = async |counter: &Counter| {
        cluster.get_manifest(counter.id).await.owner.ownership.get_server().unwrap().id
            == get_server_id(0)
    };
    let results = futures::future::join_all(readers.iter().map(is_unclaimed)).await;
    assert!(results.contains(&true), "the commit has waited for all other claims");
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn earlier_answers_for_other_databases_delay_no_hedged_read() {
    let cluster = Cluster::start(2).await;
    let mut counters = cluster.create_counters(8, 0).await;
    measure_pause(&mut counters, sleep(Duration::from_secs(12))).await;
    let reads = counters.iter().map(|it| measure_read_pause(it, Duration::from_secs(4)));
    let isolate_owner = async {
        sleep(ONE_TENTH_SECOND).await;
        cluster.network.isolate_host("server-0");
        cluster.set_store_disconnected(0, true);
    };
    let (pauses, ()) = tokio::join!(futures::future::join_all(reads), isolate_owner);
    assert!(pauses.iter().all(|&pause| pause <= MAX_HEDGED_LATENCY), "{pauses:?}");
}

/// Commits the next LSN of `database`. `record` is a page, and the value of its bytes.
async fn commit_page(database: &Database, page_count: u64, record: Option<(u64, u8)>) -> Lsn {
    let mut records = RecordBatchBuilder::default();
    if let Some((page, byte)) = record {
        records.push(
            page,
            Operation::Image { data: &vec![byte; database.get_page_size().as_usize()] },
        );
    }
    let writer = database.open_writer().await.unwrap();
    let lsn = writer.get_submitted_lsn().next();
    writer.submit(lsn, page_count, records.finish()).unwrap().await.unwrap()
}

/// Flips a bit of the first record in the only delta file, which no cache of the owner has afterwards.
async fn damage_only_delta(cluster: &Cluster, database: &Database) -> String {
    let mut keys = cluster.store.list_keys(&format!("databases/{}/layers/", database.get_id()));
    keys.retain(|key| key.ends_with(".delta"));
    let [key] = <[String; 1]>::try_from(keys).unwrap();
    cluster.store.corrupt_object(&key, 0);
    database.evict().await.unwrap();
    key
}

async fn wait_for_ready_follower(counter: &Counter) {
    wait_until(async || {
        counter.database.get_status().await.unwrap();
        list_ready_followers(counter).await == [1]
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_missed_a_shrink_does_not_return_the_dropped_page() {
    const PAGE: u64 = 5;
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("shrunk", 0).await;
    let (database, follower) = (&counter.database, cluster.connect("server-1").await.unwrap());
    // The damage keeps the erasure from covering the page with an image.
    database.flush().await.unwrap();
    damage_only_delta(&cluster, database).await;
    let lsn = commit_page(database, PAGE + 1, Some((PAGE, 1))).await;
    database.flush().await.unwrap();
    wait_for_ready_follower(&counter).await;
    for _ in 0..20 {
        let value = read_replica_page(&follower, &counter, PAGE, lsn).await;
        assert_eq!(value, Ok(0x0101_0101_0101_0101));
    }

    cluster.network.partition_hosts("server-0", "server-1");
    cluster.network.reset_connections("server-1");
    wait_until(async || list_ready_followers(&counter).await.is_empty()).await;
    commit_page(database, 2, None).await;
    let lsn = commit_page(database, PAGE + 1, None).await;
    database.expire_versions(lsn).await.unwrap();
    assert_eq!(get_error_code(database.compact().await), Some(ErrorCode::DataCorrupt));
    cluster.network.heal_all();
    wait_for_ready_follower(&counter).await;
    let follower = cluster.connect("server-1").await.unwrap();
    assert_eq!(read_replica_page(&follower, &counter, PAGE, lsn).await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn a_cold_verification_takes_no_page_from_the_cache_of_a_follower() {
    for is_moved in [false, true] {
        let cluster = Cluster::start(2).await;
        let counter = cluster.create_counter("damaged", 0).await;
        let database = &counter.database;
        database.flush().await.unwrap();
        measure_read_pause(&counter, Duration::from_secs(20)).await;
        assert_eq!(list_ready_followers(&counter).await, [1]);
        let version = HeldVersion::acquire(database, None).await.unwrap();
        let key = damage_only_delta(&cluster, database).await;

        // The first read of the verification waits in the owner.
        let filter = RequestFilter::new(RequestKind::Get, &key);
        let pause = cluster.store.intercept_requests(filter, Interception::Stall);
        let fault = async {
            pause.wait_until_reached().await;
            if is_moved {
                cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
            } else {
                cluster.network.partition_hosts("client", "server-0");
                sleep(Duration::from_secs(1)).await;
                cluster.network.heal_all();
            }
            pause.release();
        };
        let (result, ()) = tokio::join!(verify_stored_pages(&version, None, true, &|_| {}), fault);
        let error = result.expect_err("the object is corrupt").to_string();
        assert!(error.contains(&key), "is_moved {is_moved}: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_partitioned_follower_touches_no_file_or_object_after_a_deletion_has_returned() {
    // The follower's download then continues with a local file, or with another request.
    for interception in [Interception::Stall, Interception::Fail] {
        let (mut cluster, disk) = (Cluster::start(1).await, MemoryDisk::new());
        cluster.start_server_with(1, |options| options.disk = Some(disk.clone()));
        let mut counter = cluster.create_counter("followed", 0).await;
        wait_for_followers(&mut counter, 1).await;
        let (store_client, id) = (cluster.get_store_client(1), counter.id.to_string());
        let filter = RequestFilter::new(RequestKind::Get, &id).with_client(&store_client);
        let download = cluster.store.intercept_requests(filter, interception);
        for _ in 0..3 {
            counter.verify().await;
            counter.database.flush().await.unwrap();
        }
        download.wait_until_reached().await;
        cluster.network.partition_hosts("server-0", "server-1");
        cluster.client.delete_database(counter.id).await.unwrap();

        cluster.store.take_requests();
        disk.start_operation_log();
        download.release();
        sleep(Duration::from_secs(60)).await;
        let mut requests = cluster.store.take_requests();
        requests.retain(|it| *it.client_name == store_client && it.key.contains(&id));
        let mut operations = disk.take_operations();
        operations.retain(|it| it.kind != DiskOperationKind::RemoveDirectory);
        assert_eq!((requests, operations), (vec![], vec![]), "{interception:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_continues_its_downloads_once_it_has_a_lease_again() {
    let (mut cluster, disk) = (Cluster::start(1).await, MemoryDisk::new());
    cluster.start_server_with(1, |options| options.disk = Some(disk.clone()));
    let mut counter = cluster.create_counter("followed", 0).await;
    wait_for_followers(&mut counter, 1).await;
    let filter = RequestFilter::new(RequestKind::Get, counter.id.to_string());
    let filter = filter.with_client(cluster.get_store_client(1));
    let download = cluster.store.intercept_requests(filter, Interception::Stall);
    counter.database.flush().await.unwrap();
    download.wait_until_reached().await;
    cluster.network.partition_hosts("server-0", "server-1");
    sleep(FOLLOWER_LEASE_DURATION).await;
    download.release();
    sleep(Duration::from_secs(1)).await;
    disk.start_operation_log();
    cluster.network.heal_all();
    sleep(Duration::from_secs(2)).await;
    assert!(disk.take_operations().iter().any(|it| it.kind == DiskOperationKind::WriteFile));
}

#[tokio::test(start_paused = true)]
async fn a_database_has_one_pending_start_of_followers_while_its_manifest_cannot_be_written() {
    // Its follower keeps the link open.
    let (cluster, followed, _) = start_followed_counter(2).await;
    let counter = cluster.create_counter("blocked", 0).await;
    let filter = RequestFilter::new(RequestKind::Put, format!("{}/manifest", counter.id));
    let outage = cluster.store.intercept_requests(filter, Interception::Fail);
    assert!(tokio::time::timeout(ONE_TENTH_SECOND, counter.database.flush()).await.is_err());
    let duration = Duration::from_secs(20);
    tokio::join!(measure_read_pause(&counter, duration), measure_read_pause(&followed, duration));
    let holders = counter.database.describe().await.unwrap().gate_holders;
    assert!(holders.contains(&("follower start".to_owned(), 1)), "{holders:?}");
    outage.release();
    wait_for_ready_follower(&counter).await;
}

#[tokio::test(start_paused = true)]
async fn a_revocation_ends_a_read_that_waits_on_a_follower() {
    let (cluster, counter, follower_index) = start_followed_counter(2).await;
    let issue = cluster.client.issue_token(counter.id, Access::Read, Duration::from_secs(600));
    let (token, address) = (issue.await.unwrap().token, format!("server-{follower_index}:1"));
    let environment = Environment::simulated(&cluster.network, "client");
    let connection = Connection::connect(&environment, &address, &token).await.unwrap();
    let request = Request::ReadPages(ReadRequest {
        database_id: counter.id,
        lsn: Lsn(1 << 40),
        not_modified_since: None,
        timeout_ms: 15_000,
        pages: [0].into_iter().collect(),
        deadline_ms: None,
        target: ReadTarget::AnyReplica(Receipt::default()),
    });
    let read = connection.send(&request, Instant::now() + Duration::from_secs(60));
    sleep(Duration::from_secs(1)).await;
    cluster.client.revoke_tokens(counter.id).await.unwrap();
    let result = tokio::time::timeout(ONE_TENTH_SECOND, read).await.expect("the read still waits");
    assert_eq!(get_error_code(result), Some(ErrorCode::Unauthenticated));
}

async fn set_read_limit(counter: &Counter, limit: Option<u64>) {
    let update = LimitsUpdate { max_reads_per_s: Some(limit), ..Default::default() };
    counter.database.update_limits(update).await.unwrap();
}

/// Reads from all `connections` as fast as they allow, and returns the number of answers.
async fn count_served_reads(connections: &[Connection], counter: &Counter, duration_s: u64) -> u64 {
    let (deadline, mut read_count) = (Instant::now() + Duration::from_secs(duration_s), 0);
    while Instant::now() < deadline {
        for connection in connections {
            read_count += u64::from(read_replica(connection, counter, Lsn(1)).await.is_ok());
        }
        sleep(Duration::from_millis(2)).await;
    }
    read_count
}

#[tokio::test(start_paused = true)]
async fn the_owner_and_its_followers_share_the_read_limit() {
    let (cluster, mut counter, _) = start_followed_counter(3).await;
    let update = LimitsUpdate { follower_count: Some(Some(2)), ..Default::default() };
    counter.database.update_limits(update).await.unwrap();
    wait_for_followers(&mut counter, 2).await;
    set_read_limit(&counter, Some(20)).await;
    let mut connections = Vec::new();
    for index in 0..3 {
        connections.push(cluster.connect(get_server_id(index).as_str()).await.unwrap());
    }
    for range in [0..3, 1..3, 2..3, 0..1] {
        let read_count = count_served_reads(&connections[range.clone()], &counter, 30).await;
        assert!((580..=650).contains(&read_count), "servers {range:?}: {read_count} reads");
        sleep(Duration::from_secs(3)).await;
    }
    // This read uses up the limit for 5 s.
    counter.database.read_pages(&[0; 120], Lsn(1)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_served_reads(&connections, &counter, 3).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_follower_has_the_read_limit_when_the_update_returns() {
    for is_cut_off in [false, true] {
        let (cluster, counter, _) = start_followed_counter(2).await;
        let follower = cluster.connect("server-1").await.unwrap();
        if is_cut_off {
            cluster.network.partition_hosts("server-0", "server-1");
        }
        let start_time = Instant::now();
        set_read_limit(&counter, Some(1)).await;
        assert!(is_cut_off || start_time.elapsed() < ONE_TENTH_SECOND);
        let read_count = count_served_reads(&[follower], &counter, 1).await;
        assert!(read_count <= 3, "is_cut_off {is_cut_off}: {read_count} reads");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_read_limit_is_not_charged_for_the_earlier_reads_of_a_follower() {
    let (cluster, counter, _) = start_followed_counter(2).await;
    let follower = [cluster.connect("server-1").await.unwrap()];
    for earlier_limit in [None, Some(1000)] {
        set_read_limit(&counter, earlier_limit).await;
        for _ in 0..100 {
            read_replica(&follower[0], &counter, Lsn(1)).await.unwrap();
        }
        set_read_limit(&counter, Some(1)).await;
        sleep(Duration::from_secs(1)).await;
        assert!(count_served_reads(&follower, &counter, 1).await > 0, "{earlier_limit:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_follower_serves_a_version_that_its_owner_has_expired() {
    for (is_partitioned, has_retention) in [(false, false), (true, false), (true, true)] {
        let (cluster, mut counter, _) = start_followed_counter(2).await;
        let (follower, lsn) = (cluster.connect("server-1").await.unwrap(), Lsn(1));
        counter.verify().await;
        let database = &counter.database;
        database.flush().await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(read_replica(&follower, &counter, lsn).await, Ok(1));
        if is_partitioned {
            cluster.network.partition_hosts("server-0", "server-1");
        }
        match has_retention {
            true => database.set_retention(Some(1)).await.unwrap(),
            false => database.expire_versions(lsn.next()).await.unwrap(),
        }
        wait_until(async || database.get_status().await.unwrap().oldest_lsn > lsn).await;
        let result = read_replica(&follower, &counter, lsn).await;
        assert!(result.is_err(), "is_partitioned {is_partitioned}, has_retention {has_retention}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_keeps_serving_a_held_version_after_a_refused_expiry() {
    let (cluster, counter, _) = start_followed_counter(2).await;
    let follower = cluster.connect("server-1").await.unwrap();
    let _version =
        HeldVersion::acquire(&counter.database, Some(VersionQuery::Lsn(Lsn(1)))).await.unwrap();
    let result = counter.database.expire_versions(Lsn(2)).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::InvalidArgument));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(read_replica(&follower, &counter, Lsn(1)).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_not_ready_while_its_layers_wait_for_the_download_budget() {
    const LAYER_COUNT: usize = 100;
    let (mut cluster, disk) = (Cluster::start(0).await, MemoryDisk::new());
    cluster.start_server_with(0, |options| {
        options.settings.storage.max_concurrent_compactions = 0;
        options.settings.storage.is_compression_enabled = false;
    });
    cluster.start_server_with(1, |options| {
        // Only the first layers fit in its block cache.
        options.settings.storage.shared_memory_bytes = 1 << 20;
        options.disk = Some(disk.clone());
    });
    wait_until(async || cluster.list_processes().await.len() == 2).await;
    cluster.wait_for_state(0, ServerState::Active).await;
    let mut counter = cluster.create_counter("followed", 0).await;
    wait_for_followers(&mut counter, 1).await;
    let (writer, data) = (
        counter.database.open_writer().await.unwrap(),
        &vec![1; counter.database.get_page_size().as_usize()],
    );
    for _ in 0..LAYER_COUNT {
        let mut records = RecordBatchBuilder::default();
        let page_count = (64 << 10) / data.len() as u64;
        (1..=page_count).for_each(|page| records.push(page, Operation::Image { data }));
        let lsn = writer.get_submitted_lsn().next();
        writer.submit(lsn, page_count + 1, records.finish()).unwrap().await.unwrap();
        counter.database.flush().await.unwrap();
    }
    sleep(Duration::from_millis(500)).await;
    assert!(disk.list_files().len() < LAYER_COUNT);
    assert_eq!(list_ready_followers(&counter).await, [0; 0], "{} files", disk.list_files().len());
    wait_for_ready_follower(&counter).await;
    assert!(disk.list_files().len() >= LAYER_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_does_not_wait_for_the_follower_that_delays_an_expiry() {
    let (cluster, mut counter, _) = start_followed_counter(2).await;
    counter.database.flush().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    counter.database.set_retention(Some(1)).await.unwrap();
    cluster.network.partition_hosts("server-0", "server-1");
    let start_time = Instant::now();
    cluster.store.take_requests();
    let mut upload_count = 0;
    for _ in 0..12 {
        counter.increment().await.unwrap();
        counter.database.flush().await.unwrap();
        sleep(Duration::from_millis(50)).await;
        let requests = cluster.store.take_requests().into_iter();
        let is_layer = |key: &str| key.ends_with(".delta") || key.ends_with(".image");
        upload_count +=
            requests.filter(|it| it.kind == RequestKind::Put && is_layer(&it.key)).count();
    }
    assert!(start_time.elapsed() < FOLLOWER_LEASE_DURATION / 2);
    assert!(upload_count > 12, "nothing has been compacted");
    wait_until(async || counter.database.get_status().await.unwrap().oldest_lsn > Lsn(1)).await;
}
