//! Recoverable deletions: their grace period, their reversal and their purge.

use std::time::Duration;

use pagestore_client::Database;
use pagestore_platform::{ClockReading, ClockSource};
use pagestore_protocol::{
    Access,
    control::{ControllerRequest, ServerRequest},
};
use pagestore_types::{ApiError, DatabaseId, ErrorCode};
use tokio::time::{Instant, sleep};

use crate::{
    branches::{list_layer_keys, read_value},
    harness::*,
};

async fn undelete_orders(
    cluster: &Cluster,
    id: Option<DatabaseId>,
    new_name: &str,
) -> Result<Database, ApiError> {
    let undelete =
        cluster.client.undelete_database(parse_name("orders"), id, Some(parse_name(new_name)));
    Ok(cluster.client.open_database_from_info(undelete.await?))
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_database_has_every_commit_even_if_its_owner_had_crashed() {
    for kills_owner in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        counter.verify().await;
        let token = cluster
            .client
            .issue_token(counter.id, Access::Read, Duration::from_secs(3600))
            .await
            .unwrap();
        // A deletion without a mode is recoverable.
        let request = ControllerRequest::create_deletion(counter.id, None);
        let pause = cluster.pause_at("delete.before_tombstone", None);
        cluster.run_until_failpoint(request.clone(), &pause).await;
        counter.verify().await;
        if kills_owner {
            cluster.kill_server(0).await;
        }
        drop(pause);
        cluster.call_controller::<()>(CONTROLLER, request).await.unwrap();

        let not_found = Some(ErrorCode::DatabaseNotFound);
        assert_eq!(
            get_error_code(cluster.call_server(1, counter.id, ServerRequest::Attach).await),
            not_found
        );
        cluster.restart_controller().await;
        sleep(Duration::from_secs(120)).await;
        let database = undelete_orders(&cluster, None, "orders").await.unwrap();
        cluster.wait_until_settled().await;
        assert_eq!([read_value(&database, 1).await, read_value(&database, 3).await], [1, 3]);
        assert_eq!(get_error_code(counter.increment().await), not_found);
        let former_client = create_client(&cluster.network, token.token.expose());
        let result = former_client.open_database(parse_name("orders")).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::PermissionDenied));
        assert_eq!(cluster.client.list_all_deleted_databases().await.unwrap(), []);

        cluster.client.purge_database(database.get_id()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(list_layer_keys(&cluster), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_selects_its_most_recently_deleted_database() {
    let cluster = Cluster::start(1).await;
    let mut ids = Vec::new();
    for commit_count in 1..=4 {
        let mut counter = cluster.create_counter("orders", 0).await;
        for _ in 1..commit_count {
            counter.verify().await;
        }
        assert!(
            cluster
                .client
                .delete_database(parse_name("orders"))
                .await
                .unwrap()
                .purge_time
                .is_some()
        );
        ids.push(counter.id);
    }
    cluster.client.purge_database(ids[3]).await.unwrap();
    for (id, new_name, expected) in [
        (Some(ids[3]), "orders", Err(ErrorCode::DatabaseNotFound)),
        (None, "orders", Ok(3)),
        (None, "orders", Err(ErrorCode::AlreadyExists)),
        (Some(ids[0]), "first", Ok(1)),
    ] {
        let status = async { undelete_orders(&cluster, id, new_name).await?.get_status().await };
        assert_eq!(
            status.await.map(|status| status.durable_lsn.0).map_err(|error| error.code),
            expected
        );
    }
    let deleted = cluster.client.list_all_deleted_databases().await.unwrap();
    assert_eq!(Vec::from_iter(deleted.iter().map(|database| database.id)), [ids[1]]);
    cluster.wait_until_settled().await;
    cluster.assert_deleted(ids[3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_overrides_a_recoverable_deletion_at_each_step() {
    for failpoint in ["delete.before_tombstone", "delete.before_catalog"] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let pause = cluster.pause_at(failpoint, None);
        let request = ControllerRequest::create_deletion(id, None);
        cluster.run_until_failpoint(request, &pause).await;
        let resume = async {
            sleep(Duration::from_secs(1)).await;
            drop(pause);
        };
        assert_eq!(
            tokio::join!(cluster.client.purge_database(id), resume).0.unwrap().purge_time,
            None
        );
        cluster.wait_until_settled().await;
        cluster.assert_deleted(id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_purge_keeps_an_earlier_deleted_database_of_the_name() {
    let cluster = Cluster::start(1).await;
    let earlier_id = cluster.create_counter("orders", 0).await.id;
    cluster.client.delete_database(earlier_id).await.unwrap();
    cluster.create_counter("orders", 0).await;
    cluster.client.purge_database(parse_name("orders")).await.unwrap();
    let error = cluster.client.purge_database(parse_name("orders")).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DatabaseNotFound);
    assert!(error.message.contains(&earlier_id.to_string()), "{error}");
    let database = undelete_orders(&cluster, Some(earlier_id), "orders").await.unwrap();
    assert_eq!(read_value(&database, 1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_undelete_keeps_the_history_although_the_clock_of_the_store_is_behind() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.increment().await.unwrap();
    let set_retention = ServerRequest::SetRetention { retention_s: Some(30) };
    cluster.call_server(0, counter.id, set_retention).await.unwrap();
    cluster.client.delete_database(counter.id).await.unwrap();
    sleep(Duration::from_secs(100)).await;
    let environment = cluster.get_controller_environment();
    let time = environment.get_wall_time().saturating_sub(Duration::from_secs(600));
    let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty: Duration::ZERO };
    environment.record_clock_reading(ClockSource::ObjectStore, reading);
    let database = undelete_orders(&cluster, None, "orders").await.unwrap();
    assert_eq!(database.get_status().await.unwrap().oldest_lsn.0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_ahead_does_not_extend_the_hold_of_an_undelete() {
    let cluster = Cluster::start(1).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    counter.database.set_retention(Some(1)).await.unwrap();
    counter.increment().await.unwrap();
    cluster.client.delete_database(counter.id).await.unwrap();
    let environment = cluster.get_controller_environment();
    let time = environment.get_wall_time().saturating_add(Duration::from_secs(600));
    let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty: Duration::ZERO };
    environment.record_clock_reading(ClockSource::ObjectStore, reading);
    let database = undelete_orders(&cluster, None, "orders").await.unwrap();
    let mut has_history = Vec::new();
    for delay_s in [0, 55, 10] {
        sleep(Duration::from_secs(delay_s)).await;
        database.compact().await.unwrap();
        let status = database.get_status().await.unwrap();
        has_history.push(status.oldest_lsn < status.durable_lsn);
    }
    assert_eq!(has_history, [true, true, false]);
}
