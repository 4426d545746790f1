//! Idle databases stay available in a store outage by default. With `database_idle_timeout`, they are
//! released, move without an attach and still expire their history.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_bucket::MemoryFaults;
use pagestore_manifest::{Manifest, Ownership, get_manifest_key};
use pagestore_platform::{ClockReading, ClockSource};
use pagestore_protocol::{Request, control::ServerRequest};
use pagestore_types::{ErrorCode, Lsn, Timestamp, envelope::StoredFormat};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    delayed_requests::{create_attempts, deliver_attempts},
    harness::*,
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const RETENTION_S: u64 = 400;

fn start_server(cluster: &mut Cluster, index: usize) {
    cluster.start_server_with(index, |it| {
        it.settings.storage.database_idle_timeout = Some(IDLE_TIMEOUT)
    });
}

async fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(0).await;
    (0..2).for_each(|index| start_server(&mut cluster, index));
    sleep(Duration::from_secs(5)).await;
    cluster
}

async fn wait_for_release(cluster: &Cluster, counter: &Counter) -> Manifest {
    wait_until(async || {
        matches!(cluster.get_manifest(counter.id).await.owner.ownership, Ownership::Released { .. })
    })
    .await;
    cluster.get_manifest(counter.id).await
}

/// Returns a released database whose version 1 has just been replaced.
async fn create_released_history(cluster: &Cluster) -> Counter {
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.set_retention(Some(RETENTION_S)).await.unwrap();
    counter.increment().await.unwrap();
    wait_for_release(cluster, &counter).await;
    counter
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_has_waited_for_an_attach_can_be_resent_after_a_restart_or_a_failover() {
    for is_restart in [false, true] {
        let mut cluster = start_cluster().await;
        if is_restart {
            cluster.terminate_server(1).await;
        }
        let database = create_released_history(&cluster).await.database;
        let hold_version = || database.hold_version(1, Lsn(1), Duration::from_secs(600));
        sleep(Duration::from_secs(RETENTION_S) - 2 * IDLE_TIMEOUT).await;
        cluster.store.set_outage(true);
        timeout(Duration::from_secs(2), hold_version()).await.unwrap_err();
        sleep(3 * IDLE_TIMEOUT).await;
        cluster.kill_server(0).await;
        cluster.store.set_outage(false);
        if is_restart {
            start_server(&mut cluster, 0);
        }
        database.get_status().await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(hold_version().await, Ok(()), "is_restart: {is_restart}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_restores_no_ended_hold_of_a_released_database() {
    let cluster = start_cluster().await;
    let counter = create_released_history(&cluster).await;
    let hold = ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(1), duration_s: 6000 };
    let request = Request::Server { database_id: counter.id, request: hold.into() };
    let attempts = create_attempts(&cluster, "server-0", request).await;
    deliver_attempts(&cluster, "server-0", &attempts).await;
    counter.database.hold_version(1, Lsn(1), Duration::ZERO).await.unwrap();
    sleep(2 * IDLE_TIMEOUT).await;
    wait_for_release(&cluster, &counter).await;

    deliver_attempts(&cluster, "server-0", &attempts).await;
    counter.database.set_retention(Some(1)).await.unwrap();
    counter.database.compact().await.unwrap();
    let read = counter.database.read_page(0, Lsn(1)).await;
    assert_eq!(get_error_code(read), Some(ErrorCode::LsnExpired));
}

#[tokio::test(start_paused = true)]
async fn a_hold_that_has_attached_its_database_delays_no_erasure_after_its_end() {
    let cluster = start_cluster().await;
    let database = create_released_history(&cluster).await.database;
    for duration_s in [600, 0] {
        database.hold_version(1, Lsn(2), Duration::from_secs(duration_s)).await.unwrap();
    }
    database.set_retention(Some(1)).await.unwrap();
    timeout(Duration::from_secs(2), database.compact()).await.unwrap().unwrap();
    assert_eq!(database.get_status().await.unwrap().oldest_lsn, Lsn(2));
}

#[tokio::test(start_paused = true)]
async fn a_move_by_a_controller_whose_clock_is_ahead_delays_no_erasure() {
    let cluster = start_cluster().await;
    let counter = create_released_history(&cluster).await;
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    // The store in memory sends no `Date`, so a shifted controller would also shift the servers' time.
    let mut manifest = cluster.get_manifest(counter.id).await;
    assert_eq!(manifest.version_holds.len(), 1);
    let time = manifest.version_holds[0].expiration_time;
    manifest.suspend_expiry(time.saturating_add(Duration::from_secs(600)));
    cluster.store.set_object(&get_manifest_key(counter.id), manifest.encode());

    counter.database.set_retention(Some(1)).await.unwrap();
    let start_time = Instant::now();
    counter.database.compact().await.unwrap();
    assert!((9..15).contains(&start_time.elapsed().as_secs()), "{:?}", start_time.elapsed());
    assert_eq!(counter.database.get_status().await.unwrap().oldest_lsn, Lsn(2));
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_does_not_shift_the_expiry_of_a_released_database() {
    for shift_clock in [Timestamp::saturating_sub, Timestamp::saturating_add] {
        let cluster = start_cluster().await;
        let id = create_released_history(&cluster).await.id;
        let environment = cluster.get_controller_environment();
        let time = shift_clock(environment.get_wall_time(), Duration::from_secs(870));
        let reading =
            ClockReading { time, arrival_time: Instant::now(), uncertainty: Duration::ZERO };
        environment.record_clock_reading(ClockSource::ObjectStore, reading);
        // The destination does not attach it, so only the controller knows when it is due.
        cluster.client.drain_server(get_server_id(0)).await.unwrap();
        sleep(Duration::from_secs(RETENTION_S / 2)).await;
        assert_eq!(cluster.get_manifest(id).await.oldest_lsn, Lsn(0));
        sleep(Duration::from_secs(3 * RETENTION_S / 2)).await;
        assert_eq!(cluster.get_manifest(id).await.oldest_lsn, Lsn(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_revives_no_reservation_that_has_ended_on_another_server() {
    let mut cluster = start_cluster().await;
    let counter = cluster.create_counter("orders", 0).await;
    let reserve_commit = async |holder_id, duration_s| {
        let duration = Duration::from_secs(duration_s);
        counter.database.reserve_commit(holder_id, Lsn(1), duration).await.unwrap().is_granted
    };
    assert!(reserve_commit(1, 60).await);
    wait_for_release(&cluster, &counter).await;
    cluster.client.drain_server(get_server_id(0)).await.unwrap();
    cluster.wait_until_settled().await;
    reserve_commit(1, 0).await;
    cluster.client.activate_server(get_server_id(0)).await.unwrap();
    cluster.kill_server(1).await;
    assert!(reserve_commit(2, 60).await);
}

#[tokio::test(start_paused = true)]
async fn by_default_an_idle_database_serves_reads_and_commits_in_a_store_outage() {
    let cluster = Cluster::start(1).await;
    let hosts = ["log-server-0", "log-server-1", "log-server-2"];
    let _log_servers =
        join_all(hosts.map(|host| cluster.start_log_server(host, Arc::default()))).await;
    sleep(Duration::from_secs(30)).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    sleep(Duration::from_secs(3600)).await;
    cluster.store.set_outage(true);
    sleep(Duration::from_secs(60)).await;
    counter.check_value().await.unwrap();
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn only_an_idle_database_is_released_and_its_first_read_takes_at_most_four_round_trips() {
    let cluster = start_cluster().await;
    let (idle, busy) =
        (cluster.create_counter("idle", 0).await, cluster.create_counter("busy", 0).await);
    let generation = cluster.get_manifest(busy.id).await.owner.generation;
    for _ in 0..8 {
        busy.check_value().await.unwrap();
        sleep(IDLE_TIMEOUT / 2).await;
    }
    assert!(cluster.get_manifest(busy.id).await.owner.is_owned_in(generation));
    assert!(matches!(
        cluster.get_manifest(idle.id).await.owner.ownership,
        Ownership::Released { .. }
    ));
    let latency = Duration::from_millis(50);
    cluster.store.set_faults(MemoryFaults::with_latency(latency));
    let start_time = Instant::now();
    idle.check_value().await.unwrap();
    assert!(start_time.elapsed() <= 4 * latency, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn released_databases_fail_over_return_and_drain_without_an_attach() {
    let mut cluster = start_cluster().await;
    let mut counters = cluster.create_counters(50, 0).await;
    let mut generations = Vec::new();
    for counter in &counters {
        generations.push(wait_for_release(&cluster, counter).await.owner.generation);
    }
    sleep(IDLE_TIMEOUT).await;
    cluster.kill_server(0).await;
    wait_until(async || cluster.list_database_counts().await == [0, 50]).await;
    start_server(&mut cluster, 0);
    wait_until(async || cluster.list_database_counts().await == [50, 0]).await;
    cluster.terminate_server(0).await;
    wait_until(async || cluster.list_database_counts().await == [0, 50]).await;
    sleep(Duration::from_secs(70)).await;
    for (counter, generation) in counters.iter().zip(generations) {
        assert_eq!(cluster.get_manifest(counter.id).await.owner.generation, generation);
        cluster.assert_served_by(counter, 1).await;
    }
    verify_all(&mut counters).await;
}

#[tokio::test(start_paused = true)]
async fn a_released_database_serves_within_two_seconds_of_a_crash() {
    let mut cluster = start_cluster().await;
    let mut counter = cluster.create_counter("orders", 0).await;
    wait_for_release(&cluster, &counter).await;
    cluster.kill_server(0).await;
    let start_time = Instant::now();
    counter.verify().await;
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_move_of_a_released_database_does_not_hide_an_outdated_manifest() {
    let mut cluster = start_cluster().await;
    let mut counter = cluster.create_counter("orders", 0).await;
    wait_for_release(&cluster, &counter).await;
    let key = get_manifest_key(counter.id);
    let outdated = cluster.bucket.get(&key).await.unwrap().unwrap().content;
    counter.verify().await;
    sleep(IDLE_TIMEOUT / 2).await;
    cluster.kill_server(0).await;
    cluster.bucket.put(&key, outdated.clone()).await.unwrap();
    wait_until(async || cluster.list_database_counts().await == [0, 1]).await;
    assert_eq!(cluster.bucket.get(&key).await.unwrap().unwrap().content, outdated);
    assert_eq!(get_error_code(counter.check_value().await), Some(ErrorCode::DataCorrupt));
}

#[tokio::test(start_paused = true)]
async fn a_released_database_expires_its_history_after_a_failover_and_then_stays_released() {
    let mut cluster = start_cluster().await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.set_retention(Some(RETENTION_S)).await.unwrap();
    counter.verify().await;
    assert!(wait_for_release(&cluster, &counter).await.get_maintenance_time().is_some());
    sleep(IDLE_TIMEOUT).await;
    cluster.kill_server(0).await;
    wait_until(async || cluster.list_database_counts().await == [0, 1]).await;
    cluster.restart_controller().await;
    sleep(Duration::from_secs(2 * RETENTION_S)).await;
    let manifest = wait_for_release(&cluster, &counter).await;
    assert_eq!((manifest.oldest_lsn, manifest.get_maintenance_time()), (Lsn(2), None));
    assert!(manifest.layers.inline.iter().all(|layer| layer.is_image()));

    counter.check_value().await.unwrap();
    let manifest = wait_for_release(&cluster, &counter).await;
    cluster.restart_controller().await;
    sleep(Duration::from_secs(RETENTION_S)).await;
    assert_eq!(cluster.get_manifest(counter.id).await, manifest);
}
