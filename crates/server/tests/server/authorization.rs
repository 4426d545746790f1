use std::time::Duration;

use pagestore_platform::FailpointAction;
use pagestore_protocol::{
    Access, DatabaseGrant, Request,
    control::{FailpointCommand, FailpointRequest, ReservationRequest, ServerRequest},
};
use pagestore_types::{DatabaseId, ErrorCode, Lsn, Timestamp, VersionQuery};

use crate::support::*;

async fn connect_with_grant(
    node: &TestServer,
    database_id: DatabaseId,
    access: Access,
) -> TestClient {
    let expires_at = Timestamp(node.environment.get_wall_time().0 + 60_000_000);
    let token =
        create_authenticator().issue_token(DatabaseGrant { database_id, access, expires_at });
    node.connect_with_token(token.expose()).await.unwrap()
}

fn create_failpoint_request(command: FailpointCommand) -> ServerRequest {
    ServerRequest::Failpoint(FailpointRequest { name: "flush.before_upload".to_owned(), command })
}

/// Returns every kind of request, each with the access that it needs. `None` is the admin token.
fn list_requests(id: DatabaseId) -> Vec<(Request, Option<Access>)> {
    let queries = [
        ServerRequest::FindVersion { query: VersionQuery::Lsn(Lsn(1)) },
        ServerRequest::ReadChanges {
            after_lsn: Lsn(0),
            after_epoch: None,
            timeout_ms: 0,
            may_lag: false,
        },
        ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(1), duration_s: 1 },
    ];
    let operations = [
        ServerRequest::Attach,
        ServerRequest::Prefetch { hot_set: ().into(), timeout_ms: None },
        ServerRequest::PrepareMove,
        ServerRequest::Purge,
        ServerRequest::Release { successor: None, has_read_period: false },
        ServerRequest::Delete,
        ServerRequest::Flush,
        ServerRequest::Compact,
        ServerRequest::Evict,
        ServerRequest::SetRetention { retention_s: Some(0) },
        ServerRequest::Describe { may_lag: true },
        create_failpoint_request(FailpointCommand::Release),
    ];
    let mut requests = vec![
        (create_read(id, 1, [0]), Some(Access::Read)),
        (Request::GetStatus { database_id: id }, Some(Access::Read)),
        (create_open_writer(id), Some(Access::Write)),
        (create_commit(id, 2, 1), Some(Access::Write)),
        (create_commit(id, 3, 100), Some(Access::Write)),
    ];
    requests.extend(queries.map(|query| (create_control(id, query), Some(Access::Read))));
    requests.extend(operations.map(|operation| (create_control(id, operation), None)));
    requests
}

#[tokio::test]
async fn every_request_needs_its_access_to_its_database() {
    let node = TestServer::start(|settings| settings.enable_failpoints = true).await;
    let id = node.create_database(1).await;
    let grants = [(DatabaseId(1), Access::Write), (id, Access::Read), (id, Access::Write)];
    for (granted_id, access) in grants {
        let mut client = connect_with_grant(&node, granted_id, access).await;
        assert_eq!(node.connect().await.get_durable_lsn(id).await, 1);
        for (request, required_access) in list_requests(id) {
            let outcome = client.call(request).await;
            if granted_id == id && required_access.is_some_and(|required| required <= access) {
                outcome.unwrap();
            } else {
                assert_error(outcome, ErrorCode::PermissionDenied, "the token grants");
            }
        }
    }
}

#[tokio::test]
async fn database_tokens_cannot_use_up_the_connections_of_operators() {
    let node = TestServer::start(|settings| settings.max_connections = 32).await;
    let mut clients = Vec::new();
    for _ in 0..28 {
        let mut client = connect_with_grant(&node, DatabaseId(1), Access::Read).await;
        client.call(Request::Ping).await.unwrap();
        clients.push(client);
    }
    let mut excess_client = connect_with_grant(&node, DatabaseId(1), Access::Read).await;
    let outcome = excess_client.receive(pagestore_protocol::RequestId::CONNECTION).await;
    assert_error(outcome, ErrorCode::Throttled, "max_connections 32");
    node.connect().await.call(Request::Ping).await.unwrap();
    assert!(node.get_http("/health").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn handshake_needs_a_valid_token() {
    let node = TestServer::start(|_| {}).await;
    for token in ["", "another-token-for-tests"] {
        let error = node.connect_with_token(token).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::Unauthenticated);
    }
}

#[tokio::test(start_paused = true)]
async fn token_expires_on_an_open_connection() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = connect_with_grant(&node, id, Access::Write).await;
    assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
    tokio::time::sleep(Duration::from_secs(61)).await;
    for (request, _) in list_requests(id) {
        assert_error(client.call(request).await, ErrorCode::Unauthenticated, "expired");
    }
}

#[tokio::test(start_paused = true)]
async fn waits_holds_and_reservations_end_with_their_token() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = connect_with_grant(&node, id, Access::Write).await;
    tokio::time::sleep(Duration::from_secs(59)).await;
    let hold = ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(1), duration_s: 86_400 };
    client.call(create_control(id, hold)).await.unwrap();
    let create_reservation = |holder_id| {
        let (previous_lsn, duration_ms) = (Lsn(1), 5000);
        let request =
            ReservationRequest { holder_id, previous_lsn, duration_ms, transaction: None };
        create_control(id, ServerRequest::ReserveCommit(request))
    };
    let granted_reservation = client.call(create_reservation(1)).await.unwrap();
    let changes = ServerRequest::ReadChanges {
        after_lsn: Lsn(1),
        after_epoch: None,
        timeout_ms: 60_000,
        may_lag: true,
    };
    let waiting_ids = client.send_all([create_read(id, 2, [0]), create_control(id, changes)]).await;
    tokio::time::sleep(Duration::from_millis(1100)).await;

    let mut administrator = node.connect().await;
    let later_reservation = administrator.call(create_reservation(2)).await.unwrap();
    administrator.call(create_commit(id, 2, 1)).await.unwrap();
    for request_id in waiting_ids {
        assert_error(client.receive(request_id).await, ErrorCode::Unauthenticated, "expired");
    }
    assert_eq!(later_reservation, granted_reservation);
    let expiry = ServerRequest::ExpireVersions { lsn: Lsn(2) };
    administrator.call(create_control(id, expiry)).await.unwrap();
    assert_error(administrator.call(create_read(id, 1, [0])).await, ErrorCode::LsnExpired, "");
}

#[tokio::test]
async fn failpoints_work_only_if_enabled() {
    let arm = FailpointCommand::Arm { action: FailpointAction::Pause };
    let create_request = |id, command| create_control(id, create_failpoint_request(command));
    let node = TestServer::start(|_| {}).await;
    let outcome =
        node.connect().await.call(create_request(FailpointRequest::ANY_DATABASE, arm)).await;
    assert_error(outcome, ErrorCode::PermissionDenied, "enable_failpoints");

    let node = TestServer::start(|settings| settings.enable_failpoints = true).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    client.call(create_request(id, arm)).await.unwrap();
    let flush_id = client.send(create_control(id, ServerRequest::Flush)).await;
    let wait = create_request(id, FailpointCommand::Wait { timeout_ms: 60_000 });
    assert_eq!(client.call(wait).await.unwrap().decode_json(), Ok(1));
    assert!(!client.has_received(flush_id));
    client.call(create_request(id, FailpointCommand::Release)).await.unwrap();
    client.receive(flush_id).await.unwrap();
}
