//! Operations that overlap with each other, with failures, and with late requests.

use std::time::Duration;

use futures::{future::join_all, join};
use pagestore_client::{DeletionMode, DeletionResult};
use pagestore_protocol::control::{ControllerRequest, DatabaseInfo, ServerRequest, ServerState};
use pagestore_types::{ErrorCode, ServerAddress};
use tokio::time::{sleep, timeout};

use crate::{
    branches::read_value,
    databases::{MOVE_FAILPOINTS, request_move},
    harness::*,
};

#[tokio::test(start_paused = true)]
async fn a_delete_cancels_a_move_at_every_step() {
    for step in MOVE_FAILPOINTS {
        let cluster = Cluster::start(2).await;
        let counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        let delete = async {
            failpoint.wait_until_reached().await;
            cluster.client.purge_database(counter.id).await.unwrap();
        };
        let (result, ()) =
            join!(cluster.client.move_database(counter.id, get_server_id(1)), delete);
        assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound), "{step}");
        cluster.wait_until_settled().await;
        cluster.assert_deleted(counter.id).await;
    }
}

/// F27.
#[tokio::test(start_paused = true)]
async fn a_move_and_a_second_delete_end_in_not_found_during_a_delete() {
    let cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let failpoint = cluster.pause_at("delete.before_tombstone", None);
    let delete = ControllerRequest::create_deletion(id, Some(DeletionMode::Purge));
    cluster.run_until_failpoint(delete.clone(), &failpoint).await;
    let release = async {
        tokio::time::sleep(20 * STORE_LATENCY).await;
        failpoint.release();
    };
    let (moved, deleted, ()) = join!(
        cluster.client.move_database(id, get_server_id(1)),
        cluster.call_controller::<DeletionResult>(CONTROLLER, delete.clone()),
        release
    );
    assert_eq!(get_error_code(moved), Some(ErrorCode::DatabaseNotFound));
    assert_eq!(deleted, Ok(DeletionResult::default()));
    let repeated = cluster.call_controller::<DeletionResult>(CONTROLLER, delete).await;
    assert_eq!(get_error_code(repeated), Some(ErrorCode::DatabaseNotFound));
    cluster.wait_until_settled().await;
    cluster.assert_deleted(id).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_moves_run_one_after_another() {
    let cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    let move_to =
        |index| cluster.call_controller::<DatabaseInfo>(CONTROLLER, request_move(&counter, index));
    let (first, second) = join!(move_to(1), move_to(2));
    assert_eq!(first.unwrap().server.id, get_server_id(1));
    assert_eq!(second.unwrap().server.id, get_server_id(2));
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_move_survives_the_death_of_either_server_at_every_step() {
    for (step, dead_index) in MOVE_FAILPOINTS.into_iter().flat_map(|step| [(step, 0), (step, 1)]) {
        let mut cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        counter.verify().await;
        cluster.kill_server(dead_index).await;
        failpoint.release();
        counter.verify().await;
        cluster.wait_for_state(dead_index, ServerState::Down).await;
        cluster.wait_until_settled().await;
        cluster.assert_served_by(&counter, 1 - dead_index).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_of_the_destination_takes_the_database_off_it() {
    for step in MOVE_FAILPOINTS {
        let cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        let release = async {
            cluster.wait_for_state(1, ServerState::Draining).await;
            failpoint.release();
        };
        let (drained, ()) = join!(cluster.client.drain_server(get_server_id(1)), release);
        assert_eq!(drained.unwrap().state, ServerState::Drained);
        cluster.assert_served_by(&counter, 0).await;
        counter.verify().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_seals_the_log_of_an_unreachable_owner() {
    let cluster = Cluster::start(2).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    cluster.network.partition_hosts("server-0", CONTROLLER);
    cluster.client.purge_database(counter.id).await.unwrap();
    // The client can still reach the former owner.
    assert_eq!(get_error_code(counter.increment().await), Some(ErrorCode::DatabaseNotFound));
    cluster.wait_until_settled().await;
    cluster.assert_deleted(counter.id).await;
}

/// F30.
#[tokio::test(start_paused = true)]
async fn a_late_attach_does_not_take_the_database_from_its_owner() {
    let cluster = Cluster::start(3).await;
    let mut counter = cluster.create_counter("orders", 0).await;
    for index in [1, 2] {
        cluster.client.move_database(counter.id, get_server_id(index)).await.unwrap();
        counter.verify().await;
    }
    let generation = cluster.get_manifest(counter.id).await.owner.generation;
    let result = cluster.call_server(0, counter.id, ServerRequest::Attach).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    assert_eq!(cluster.get_manifest(counter.id).await.owner.generation, generation);
    counter.verify().await;
}

#[tokio::test(start_paused = true)]
async fn a_route_is_repaired_after_a_late_release() {
    let absent_server = ServerAddress { id: get_server_id(9), address: "server-9:1".into() };
    for successor in [None, Some(absent_server)] {
        let cluster = Cluster::start(2).await;
        let mut counter = cluster.create_counter("orders", 0).await;
        cluster
            .call_server(
                0,
                counter.id,
                ServerRequest::Release { successor, has_read_period: false },
            )
            .await
            .unwrap();
        counter.verify().await;
        cluster.wait_until_settled().await;
        cluster.assert_served_by(&counter, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_stuck_moves_is_bounded_delays_nothing_and_is_dropped_when_obsolete() {
    let mut cluster = Cluster::start(2).await;
    let counters = cluster.create_counters(1000, 0).await;
    let _failpoint = cluster.pause_at("move.before_prefetch", None);
    let moves = counters.iter().map(|it| cluster.client.move_database(it.id, get_server_id(1)));
    timeout(Duration::from_secs(1), join_all(moves)).await.unwrap_err();

    cluster.restart_controller().await;
    let failpoint = cluster.pause_at("move.before_prefetch", None);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(failpoint.get_hit_count(), 256);
    let create_and_delete =
        async { cluster.client.purge_database(cluster.create_counter("orders", 0).await.id).await };
    timeout(Duration::from_millis(500), create_and_delete).await.unwrap().unwrap();

    let generation = cluster.get_manifest(counters[999].id).await.owner.generation;
    cluster.kill_server(1).await;
    failpoint.release();
    cluster.wait_until_settled().await;
    for counter in &counters {
        assert_eq!(cluster.get_manifest(counter.id).await.owner.generation, generation);
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_returns_after_a_late_attach_has_taken_it_elsewhere() {
    let cluster = Cluster::start(2).await;
    let info =
        cluster.client.create_database(parse_name("orders"), Default::default()).await.unwrap();
    cluster.call_server(1, info.id, ServerRequest::Attach).await.unwrap();
    cluster.client.get_database(info.id).await.unwrap();
    wait_until(async || {
        cluster.get_manifest(info.id).await.owner.ownership.get_server() == Some(&info.server)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_route_check_does_not_replace_a_running_move() {
    for step in MOVE_FAILPOINTS {
        let cluster = Cluster::start(2).await;
        let counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        cluster.run_until_failpoint(request_move(&counter, 1), &failpoint).await;
        let get_operation = async || {
            let operation = cluster.client.get_cluster().await.unwrap().operations.remove(0);
            (operation.kind, operation.destination)
        };
        let expected = get_operation().await;
        // A lookup by id queues a route check.
        cluster.client.get_database(counter.id).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        assert_eq!(get_operation().await, expected, "{step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_retried_delete_goes_to_the_owner_that_the_manifest_names() {
    let cluster = Cluster::start(2).await;
    let info =
        cluster.client.create_database(parse_name("orders"), Default::default()).await.unwrap();
    cluster.call_server(1, info.id, ServerRequest::Attach).await.unwrap();
    let failpoint = cluster.panic_at("delete.before_tombstone");
    let request = ControllerRequest::create_deletion(info.id, Some(DeletionMode::Purge));
    cluster.run_until_failpoint(request, &failpoint).await;
    failpoint.release();
    sleep(Duration::from_secs(5)).await;
    cluster.assert_deleted(info.id).await;
}

/// Checks that `counter` is deleted, and that an undelete restores each of its `commit_count` commits.
async fn assert_recoverable(cluster: &Cluster, mut counter: Counter, commit_count: u64) {
    assert_eq!(get_error_code(counter.increment().await), Some(ErrorCode::DatabaseNotFound));
    cluster.wait_until_settled().await;
    let info = cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    let database = cluster.client.open_database_from_info(info);
    assert_eq!(database.get_status().await.unwrap().durable_lsn.0, commit_count);
    assert_eq!(read_value(&database, commit_count).await, commit_count);
}

#[tokio::test(start_paused = true)]
async fn a_recoverable_delete_cancels_a_move_at_every_step() {
    for step in MOVE_FAILPOINTS {
        let cluster = Cluster::start(2).await;
        let counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        let delete = async {
            failpoint.wait_until_reached().await;
            cluster.client.delete_database(counter.id).await.unwrap();
        };
        let (result, ()) =
            join!(cluster.client.move_database(counter.id, get_server_id(1)), delete);
        assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound), "{step}");
        assert_recoverable(&cluster, counter, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recoverable_delete_resumes_after_a_crash_at_every_step() {
    for step in ["delete.before_tombstone", "delete.before_catalog"] {
        let mut cluster = Cluster::start(2).await;
        let counter = cluster.create_counter("orders", 0).await;
        let failpoint = cluster.pause_at(step, None);
        let request = ControllerRequest::create_deletion(counter.id, None);
        cluster.run_until_failpoint(request, &failpoint).await;
        cluster.restart_controller().await;
        cluster.wait_until_settled().await;
        assert_recoverable(&cluster, counter, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreachable_owner_with_traffic_blocks_no_recoverable_delete_branch_or_rename() {
    let mut error_codes = Vec::new();
    for operation in ["delete", "branch", "rename"] {
        let cluster = Cluster::start(2).await;
        let counter = cluster.create_counter("orders", 0).await;
        let mut busy_counter = cluster.create_counter("busy", 0).await;
        let send_commits = async {
            loop {
                busy_counter.verify().await;
                sleep(Duration::from_millis(20)).await;
            }
        };
        let run_operation = async {
            sleep(Duration::from_secs(3)).await;
            cluster.network.partition_hosts("server-0", CONTROLLER);
            sleep(Duration::from_secs(10)).await;
            cluster.assert_served_by(&counter, 0).await;
            let (client, name) = (&cluster.client, parse_name("other"));
            match operation {
                "delete" => client.delete_database(counter.id).await.map(drop),
                "branch" => client.create_branch(counter.id, name, None).await.map(drop),
                _ => client.rename_database(counter.id, name).await.map(drop),
            }
        };
        let result = tokio::select! {
            result = run_operation => result,
            result = send_commits => result,
        };
        if operation == "delete" && result.is_ok() {
            assert_recoverable(&cluster, counter, 1).await;
        }
        error_codes.push(get_error_code(result));
    }
    assert_eq!(error_codes, [None; 3]);
}
