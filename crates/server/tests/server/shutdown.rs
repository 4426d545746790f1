use std::time::Duration;

use futures::future::join_all;
use pagestore_protocol::{
    Request,
    control::{ReservationRequest, ServerRequest},
};
use pagestore_types::{ErrorCode, Lsn, ServerAddress, VersionQuery};
use tokio::time::{Instant, sleep};

use crate::support::*;

#[tokio::test]
async fn client_that_never_reads_does_not_delay_a_move() {
    for has_read_period in [false, true] {
        check_move_with_unread_responses(has_read_period).await;
    }
}

async fn check_move_with_unread_responses(has_read_period: bool) {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(128).await;
    let node = node.restart().await;
    let mut admin = node.connect().await;
    let mut client = node.connect().await;
    let read_ids = client.send_all((0..200).map(|_| create_read(id, 1, 0..128))).await;
    while node.get_metric("connection_buffer_bytes").await == 0 {}

    let successor = ServerAddress { id: "next".parse().unwrap(), address: "next:1".to_owned() };
    let release = ServerRequest::Release { successor: Some(successor.clone()), has_read_period };
    admin.call(create_control(id, release)).await.unwrap();
    assert_eq!(node.get_metric("stuck_shutdowns_total").await, 0);
    assert!(node.get_metric("connection_buffer_bytes").await < 6 << 20);

    for request_id in read_ids {
        match client.receive(request_id).await {
            Err(error) => assert_eq!(error.code, ErrorCode::Unavailable),
            outcome => assert_pages(outcome, 1, 0..128),
        }
    }
    let error = loop {
        match client.call(create_read(id, 1, [0])).await {
            outcome @ Ok(_) if has_read_period => assert_pages(outcome, 1, [0]),
            outcome => break outcome.unwrap_err(),
        }
    };
    assert_eq!(error.owner, Some(Box::new(successor)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_request_during_a_shutdown_succeeds_or_is_retryable() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(4).await;
    let create_requests = move |lsn| {
        let controls = [
            ServerRequest::Attach,
            ServerRequest::PrepareMove,
            ServerRequest::Flush,
            ServerRequest::Compact,
            ServerRequest::Evict,
            ServerRequest::SetRetention { retention_s: None },
            ServerRequest::FindVersion { query: VersionQuery::Lsn(Lsn(1)) },
            ServerRequest::ReadChanges {
                after_lsn: Lsn(0),
                after_epoch: None,
                timeout_ms: 0,
                may_lag: false,
            },
            ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(1), duration_s: 1 },
            ServerRequest::Describe { may_lag: true },
        ];
        let requests = [
            create_pipelined_commit(id, lsn, 4),
            create_open_writer(id),
            create_read(id, 1, 0..4),
            Request::GetStatus { database_id: id },
        ];
        requests.into_iter().chain(controls.map(|control| create_control(id, control)))
    };
    let mut client = node.connect().await;
    let failpoint = node.pause_at("shutdown.before_release", id);
    let mut server = Some(node.server);
    let mut shutdown = None;
    let (mut durable_lsn, mut refused_round_count) = (1, 0);
    for round in 0.. {
        let request_ids = client.send_all(create_requests(durable_lsn + 1)).await;
        if round == 5 {
            shutdown = server.take().map(|server| tokio::spawn(server.shut_down()));
        }
        let mut outcomes = Vec::new();
        for request_id in request_ids {
            outcomes.push(client.receive(request_id).await);
        }
        for error in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
            assert!(error.is_retryable(), "{error}");
        }
        durable_lsn += u64::from(outcomes[0].is_ok());
        refused_round_count += u32::from(outcomes[0].is_err());
        if refused_round_count == 2 {
            break;
        }
    }
    failpoint.release();
    shutdown.unwrap().await.unwrap();

    let next = TestServer::start_in(node.environment, "127.0.0.1:0", node.store, |_| {}).await;
    let outcome = next.connect().await.call(create_read(id, durable_lsn, 0..4)).await;
    assert_pages(outcome, durable_lsn, 0..4);
}

#[tokio::test(start_paused = true)]
async fn shutdown_during_an_outage_meets_its_deadline_and_loses_nothing() {
    let node = TestServer::start_simulated(|settings| {
        settings.controller_addresses = vec!["controller:1".to_owned()];
    })
    .await;
    let ids = join_all((0..3).map(|_| node.create_database(2))).await;
    node.store.set_outage(true);
    let mut client = node.connect().await;
    client.send(create_commit(ids[0], 2, 2)).await;
    assert_pages(client.call(create_read(ids[0], 1, [1])).await, 1, [1]);
    let start_time = Instant::now();
    node.server.shut_down().await;
    assert!(start_time.elapsed() < Duration::from_secs(29));

    node.store.set_outage(false);
    let next = TestServer::start_in(node.environment, "server-0:2", node.store, |_| {}).await;
    let mut client = next.connect().await;
    for id in ids {
        assert_pages(client.call(create_read(id, 1, 0..2)).await, 1, 0..2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_cannot_confirm_its_ownership_reports_no_durable_lsn() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    node.store.set_outage(true);
    for message in [
        r#"{"type": "describe"}"#,
        r#"{"type": "reserve_commit", "holder_id": 1, "previous_lsn": 1, "duration_ms": 100}"#,
    ] {
        let mut client = node.connect().await;
        let call = client.call(create_control(id, serde_json::from_str(message).unwrap()));
        let outcome = tokio::time::timeout(std::time::Duration::from_secs(10), call).await;
        assert!(!matches!(outcome, Ok(Ok(_))), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_waits_for_the_reservation_of_an_evicted_database_until_its_commit() {
    for is_committed in [false, true] {
        let node =
            TestServer::start_simulated(|it| it.storage.max_attachment_bytes = 12 << 10).await;
        let (id, mut client) = (node.create_database(1).await, node.connect().await);
        let (previous_lsn, duration_ms) = (Lsn(1), 60_000);
        let request =
            ReservationRequest { holder_id: 1, previous_lsn, duration_ms, transaction: None };
        client.call(create_control(id, ServerRequest::ReserveCommit(request))).await.unwrap();
        if is_committed {
            assert_eq!(client.call(create_commit(id, 2, 1)).await, create_acknowledgement(2));
        }
        sleep(Duration::from_secs(10)).await;
        assert!(node.server.get_engine().get_attachment(id).is_none());

        let shutdown = tokio::spawn(node.server.shut_down());
        if !is_committed {
            sleep(Duration::from_secs(1)).await;
            assert!(!shutdown.is_finished());
            assert_eq!(client.call(create_commit(id, 2, 1)).await, create_acknowledgement(2));
        }
        sleep(Duration::from_secs(1)).await;
        assert!(shutdown.is_finished());
    }
}
