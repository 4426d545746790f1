use std::time::Duration;

use pagestore_platform::FailpointAction;
use pagestore_protocol::{
    Access, DatabaseGrant, Request,
    control::{FailpointCommand, FailpointRequest, ReservationRequest, ServerRequest},
};
use pagestore_types::{
    ChangeSet, DatabaseId, DatabaseStatus, ErrorCode, Lsn, Timestamp, VersionQuery,
};

use crate::support::*;

async fn connect_with_grant(
    node: &TestServer,
    database_id: DatabaseId,
    access: Access,
) -> TestClient {
    let expires_at = Timestamp(node.environment.get_wall_time().0 + 60_000_000);
    let token =
        create_authenticator().issue_token(DatabaseGrant::new(database_id, access, expires_at));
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
        ServerRequest::VerifyObjects { layer_key: None },
        ServerRequest::SetRetention { retention_s: Some(0) },
        ServerRequest::RevokeTokens { token_generation: 1, defers_wait: false },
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

#[tokio::test(start_paused = true)]
async fn refused_database_tokens_do_not_keep_the_connections_of_operators() {
    let node = TestServer::start_simulated(|settings| settings.max_connections = 32).await;
    let mut clients = Vec::new();
    for _ in 0..40 {
        clients.push(connect_with_grant(&node, DatabaseId(1), Access::Read).await);
    }
    node.connect().await.call(Request::Ping).await.unwrap();
    clients[0].call(Request::Ping).await.unwrap();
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

pub async fn connect_with_claims(
    node: &TestServer,
    database_id: DatabaseId,
    token_generation: u64,
    oldest_lsn: Lsn,
) -> TestClient {
    let expires_at = node.environment.get_wall_time().saturating_add(Duration::from_secs(3600));
    let grant = DatabaseGrant::new(database_id, Access::Write, expires_at);
    let token =
        create_authenticator().issue_token(DatabaseGrant { token_generation, oldest_lsn, ..grant });
    node.connect_with_token(token.expose()).await.unwrap()
}

fn create_change_query(id: DatabaseId, after_lsn: Lsn) -> Request {
    let (after_epoch, timeout_ms) = (None, 60_000);
    create_control(
        id,
        ServerRequest::ReadChanges { after_lsn, after_epoch, timeout_ms, may_lag: true },
    )
}

#[tokio::test(start_paused = true)]
async fn revocation_ends_waits_and_outlasts_the_attachment() {
    let node = TestServer::start_simulated(|_| {}).await;
    let (id, other_id) = (node.create_database(1).await, node.create_database(1).await);
    let create_revocation = |token_generation| {
        create_control(id, ServerRequest::RevokeTokens { token_generation, defers_wait: false })
    };
    let mut administrator = node.connect().await;

    let mut client = connect_with_claims(&node, id, 1, Lsn::ZERO).await;
    let mut other_client = connect_with_claims(&node, other_id, 0, Lsn::ZERO).await;
    assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
    let waiting_ids =
        client.send_all([create_read(id, 2, [0]), create_change_query(id, Lsn(1))]).await;
    let other_waiting_id = other_client.send(create_read(other_id, 2, [0])).await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    let start_time = tokio::time::Instant::now();
    administrator.call(create_revocation(2)).await.unwrap();
    for request_id in waiting_ids {
        assert_error(client.receive(request_id).await, ErrorCode::Unauthenticated, "revoked");
    }
    assert!(start_time.elapsed() < Duration::from_secs(1));
    administrator.call(create_commit(other_id, 2, 1)).await.unwrap();
    assert_pages(other_client.receive(other_waiting_id).await, 2, [0]);

    // A delayed request of an earlier revocation must not undo this one.
    administrator.call(create_revocation(1)).await.unwrap();
    let successor = Some(node.server.get_address().clone());
    let release = create_control(id, ServerRequest::Release { successor, has_read_period: false });
    for (request, _) in list_requests(id).into_iter().filter(|(_, access)| access.is_some()) {
        assert_error(client.call(request.clone()).await, ErrorCode::Unauthenticated, "revoked");
        administrator.call(release.clone()).await.unwrap();
        assert_error(client.call(request).await, ErrorCode::Unauthenticated, "revoked");
    }
    let mut later_client = connect_with_claims(&node, id, 2, Lsn::ZERO).await;
    assert_eq!(later_client.get_durable_lsn(id).await, 1);
}

#[tokio::test(start_paused = true)]
async fn token_without_history_reveals_nothing_below_its_oldest_lsn() {
    let node = TestServer::start_simulated(|_| {}).await;
    let id = node.create_database(1).await;
    let first_commit_time = node.environment.get_wall_time();
    tokio::time::sleep(Duration::from_secs(1)).await;
    node.connect().await.call(create_commit(id, 2, 1)).await.unwrap();

    let mut client = connect_with_claims(&node, id, 0, Lsn(2)).await;
    assert_pages(client.call(create_read(id, 2, [0])).await, 2, [0]);
    let queries = [
        ServerRequest::FindVersion { query: VersionQuery::Lsn(Lsn(1)) },
        ServerRequest::FindVersion { query: VersionQuery::Time(first_commit_time) },
        ServerRequest::HoldVersion { hold_id: 1, lsn: Lsn(1), duration_s: 1 },
        ServerRequest::ListWrittenPages { first_page: 0, lsn: Lsn(1) },
    ];
    let requests = queries.map(|query| create_control(id, query));
    for request in requests.into_iter().chain([create_read(id, 1, [0])]) {
        assert_error(client.call(request).await, ErrorCode::PermissionDenied, "before lsn 2");
    }
    let status = client.call(Request::GetStatus { database_id: id }).await.unwrap();
    assert_eq!(status.decode_json::<DatabaseStatus>().unwrap().oldest_lsn, Lsn(2));
    let changes = client.call(create_change_query(id, Lsn(1))).await.unwrap();
    let ChangeSet { pages, records, .. } = changes.decode_json().unwrap();
    assert_eq!((pages, records), (None, None));
}

#[tokio::test(start_paused = true)]
async fn a_full_server_gives_another_tenant_its_share_of_the_connections() {
    let node = TestServer::start_simulated(|settings| settings.max_connections = 32).await;
    let connect = async |index| {
        let expires_at = node.environment.get_wall_time().saturating_add(Duration::from_secs(60));
        let grant = DatabaseGrant::new(DatabaseId(index), Access::Read, expires_at);
        let token = create_authenticator().issue_token(grant);
        let mut client = node.connect_with_token(token.expose()).await.ok()?;
        let refusal = client.receive(pagestore_protocol::RequestId::CONNECTION);
        tokio::time::timeout(Duration::from_millis(10), refusal).await.err().map(|_| client)
    };
    let mut clients = Vec::new();
    // 28 connections are not reserved. Without a larger share to reduce, only an expiry frees one.
    for (indexes, delay_s, expected_count) in [
        (vec![1; 40], 0, 28),
        (vec![2; 40], 0, 14),
        ((3..43).collect(), 0, 26),
        (vec![1; 40], 61, 28),
    ] {
        tokio::time::sleep(Duration::from_secs(delay_s)).await;
        let previous_count = clients.len();
        for index in indexes {
            clients.extend(connect(index).await);
        }
        assert_eq!(clients.len() - previous_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_has_one_spelling() {
    let node = TestServer::start_simulated(|_| {}).await;
    let grant = DatabaseGrant::new(DatabaseId(1), Access::Read, Timestamp(u64::MAX));
    let token = create_authenticator().issue_token(grant);
    let (claims, signature) = token.expose().rsplit_once('.').unwrap();
    let other_spelling = format!("{claims}.{}", signature.to_uppercase());
    assert!(node.connect_with_token(&other_spelling).await.is_err());
}
