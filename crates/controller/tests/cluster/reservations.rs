//! A commit reservation moves with its database, whatever happens to the move.

use std::time::Duration;

use pagestore_bucket::{Interception, RequestFilter, RequestKind};
use pagestore_client::Database;
use pagestore_manifest::{Ownership, get_manifest_key};
use pagestore_types::Lsn;
use tokio::time::sleep;

use crate::harness::*;

const DURATION: Duration = Duration::from_secs(60);

async fn reserve_commit(database: &Database, holder_id: u64, duration: Duration) -> bool {
    database.reserve_commit(holder_id, Lsn(1), duration).await.unwrap().is_granted
}

#[tokio::test(start_paused = true)]
async fn a_reservation_outlasts_the_move_of_a_released_database_but_not_its_duration() {
    let mut cluster = Cluster::start(0).await;
    for index in 0..2 {
        cluster.start_server_with(index, |it| {
            it.settings.storage.database_idle_timeout = Some(Duration::from_secs(5));
        });
    }
    sleep(Duration::from_secs(5)).await;
    let counter = cluster.create_counter("orders", 0).await;
    assert!(reserve_commit(&counter.database, 1, DURATION).await);
    sleep(DURATION / 2).await;
    assert!(matches!(
        cluster.get_manifest(counter.id).await.owner.ownership,
        Ownership::Released { .. }
    ));
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    assert!(!reserve_commit(&counter.database, 2, DURATION).await);
    sleep(DURATION / 2 + Duration::from_secs(3)).await;
    assert!(reserve_commit(&counter.database, 2, DURATION).await);
}

#[tokio::test(start_paused = true)]
async fn a_reservation_outlasts_a_move_between_partitioned_servers() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    assert!(reserve_commit(&counter.database, 1, DURATION).await);
    cluster.network.partition_hosts("server-0", "server-1");
    cluster.client.move_database(counter.id, get_server_id(1)).await.unwrap();
    assert!(!reserve_commit(&counter.database, 2, DURATION).await);
    assert!(reserve_commit(&counter.database, 1, DURATION).await);
}

#[tokio::test(start_paused = true)]
async fn a_reservation_outlasts_an_attach_that_fails_after_its_manifest_write() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    assert!(reserve_commit(&counter.database, 1, DURATION).await);
    let filter = RequestFilter::new(RequestKind::Put, get_manifest_key(counter.id));
    let filter = filter.with_client(cluster.get_store_client(1));
    let failure = cluster.store.intercept_requests(filter, Interception::LoseResponse);
    let end_failure = async {
        failure.wait_until_reached().await;
        let filter = RequestFilter::for_keys(counter.id.to_string());
        let _outage = cluster.store.intercept_requests(filter, Interception::Fail);
        sleep(Duration::from_secs(20)).await;
        failure.release();
    };
    _ = tokio::join!(cluster.client.move_database(counter.id, get_server_id(1)), end_failure);
    cluster.wait_until_settled().await;
    assert!(!reserve_commit(&counter.database, 2, DURATION).await);
}

#[tokio::test(start_paused = true)]
async fn a_failed_attempt_of_a_move_does_not_revive_a_reservation() {
    let cluster = Cluster::start(2).await;
    let counter = cluster.create_counter("orders", 0).await;
    assert!(reserve_commit(&counter.database, 1, DURATION).await);
    let filter = RequestFilter::new(RequestKind::Put, get_manifest_key(counter.id));
    let filter = filter.with_client(cluster.get_store_client(0));
    let failure = cluster.store.intercept_requests(filter, Interception::Fail);
    let end_reservation = async {
        failure.wait_until_reached().await;
        let pause = cluster.pause_at("move.before_release", Some(counter.id));
        sleep(Duration::from_secs(7)).await;
        failure.release();
        reserve_commit(&counter.database, 1, Duration::ZERO).await;
        drop(pause);
    };
    let movement = cluster.client.move_database(counter.id, get_server_id(1));
    tokio::join!(movement, end_reservation).0.unwrap();
    assert!(reserve_commit(&counter.database, 2, DURATION).await);
}
