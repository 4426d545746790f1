//! A repeated call is answered only from the record of that call.

use std::time::Duration;

use pagestore_client::{Access, DatabaseSelector, DeletionMode, PrefixRights};
use pagestore_protocol::{
    CallHeader, Request, Response,
    control::{ControllerRequest, PrefixTokenRequest, ServerState},
};
use pagestore_types::{ApiError, ErrorCode, Timestamp, VersionQuery};
use tokio::time::{Instant, sleep};

use crate::{delayed_requests::send_keyed_call, harness::*};

const TTL: Duration = Duration::from_secs(3600);
const READ_RIGHTS: PrefixRights =
    PrefixRights { access: Some(Access::Read), can_create: false, can_issue: false };

/// Sends `request` as a client sends one attempt of the call `call_id`, with its fencing number.
async fn send_attempt(
    cluster: &Cluster,
    call_id: u64,
    request: &ControllerRequest,
) -> Result<Response, ApiError> {
    let mut header = CallHeader { call_id, fencing_number: None, is_idempotency_key: false };
    let (connection, deadline) = (cluster.connect(CONTROLLER).await?, Instant::now() + TTL);
    loop {
        let attempt = header.create_attempt(Request::Controller(request.clone().into()));
        let response = connection.send(&attempt, deadline).await?;
        if let Some(response) = header.handle_response(response, deadline)? {
            return Ok(response);
        }
    }
}

async fn restart_controller(cluster: &mut Cluster) {
    cluster.restart_controller().await;
    cluster.wait_until_settled().await;
}

#[tokio::test(start_paused = true)]
async fn a_retried_purge_of_an_id_that_it_has_not_purged_fails() {
    let cluster = Cluster::start(1).await;
    let former_id = cluster.create_counter("orders", 0).await.id;
    cluster.client.delete_database(former_id).await.unwrap();
    cluster.client.undelete_database(parse_name("orders"), None, None).await.unwrap();
    let other_id = cluster.create_counter("other", 0).await.id;
    cluster.client.purge_database(other_id).await.unwrap();
    for id in [former_id, other_id] {
        cluster.network.partition_hosts("client", CONTROLLER);
        let end_partition = async {
            sleep(Duration::from_secs(5)).await;
            cluster.network.heal_all();
        };
        let selector = DatabaseSelector { name: Some(parse_name("orders")), id: Some(id) };
        let result = tokio::join!(cluster.client.purge_database(selector), end_partition).0;
        assert_eq!(get_error_code(result), Some(ErrorCode::DatabaseNotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_answers_only_the_call_that_has_made_a_removal() {
    let mut cluster = Cluster::start(2).await;
    let id = cluster.create_counter("orders", 0).await.id;
    cluster.terminate_server(1).await;
    cluster.wait_for_state(1, ServerState::Down).await;
    for (request, expected_code) in [
        (ControllerRequest::RemoveServer { server: get_server_id(1) }, ErrorCode::InvalidArgument),
        (
            ControllerRequest::create_deletion(id, Some(DeletionMode::Purge)),
            ErrorCode::DatabaseNotFound,
        ),
    ] {
        let expected = send_attempt(&cluster, 1, &request).await.unwrap();
        restart_controller(&mut cluster).await;
        assert_eq!(send_attempt(&cluster, 1, &request).await, Ok(expected));
        assert_eq!(get_error_code(send_attempt(&cluster, 2, &request).await), Some(expected_code));
    }
}

#[tokio::test(start_paused = true)]
async fn a_retried_deletion_is_permanent_after_a_purge_but_not_after_an_undelete() {
    for (is_undeleted, is_purged) in [(true, false), (true, true), (false, true)] {
        let mut cluster = Cluster::start(1).await;
        let mut id = cluster.create_counter("orders", 0).await.id;
        let request = ControllerRequest::create_deletion(id, Some(DeletionMode::Recoverable));
        send_attempt(&cluster, 1, &request).await.unwrap();
        if is_undeleted {
            let undelete = cluster.client.undelete_database(parse_name("orders"), None, None);
            id = undelete.await.unwrap().id;
        }
        if is_purged {
            cluster.client.purge_database(id).await.unwrap();
        }
        restart_controller(&mut cluster).await;
        let code = get_error_code(send_attempt(&cluster, 1, &request).await);
        assert_eq!(code, (!is_purged).then_some(ErrorCode::DatabaseNotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_creation_of_a_deleted_database_has_a_result() {
    let cluster = Cluster::start(1).await;
    let call = ("PUT", "/v1/databases/orders", "");
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok");
    cluster.client.delete_database(parse_name("orders")).await.unwrap();
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "database_not_found");
}

#[tokio::test(start_paused = true)]
async fn a_refused_branch_stays_refused_if_its_relative_time_has_advanced() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let other_id = cluster.create_counter("copy", 0).await.id;
    let create_branch = async || {
        let Timestamp(now_us) = cluster.get_controller_environment().get_wall_time();
        let version = Some(VersionQuery::Time(Timestamp(now_us)));
        get_error_code(
            cluster.client.create_branch_once(id, parse_name("copy"), version, Some(7)).await,
        )
    };
    assert_eq!(create_branch().await, Some(ErrorCode::AlreadyExists));
    cluster.client.delete_database(other_id).await.unwrap();
    assert_eq!(create_branch().await, Some(ErrorCode::AlreadyExists));
}

async fn is_new_token_valid_after(cluster: &Cluster, action: impl Future<Output = ()>) -> bool {
    let issued = cluster.client.issue_token(parse_name("orders"), Access::Read, TTL).await.unwrap();
    action.await;
    let client = create_client(&cluster.network, issued.token.expose());
    async { client.open_database(issued.grant.database_id).await?.get_status().await }.await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_repeated_revocation_keeps_later_tokens() {
    for is_prefix_token in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        let issued = cluster.client.issue_prefix_token(parse_name("o"), READ_RIGHTS, TTL).await;
        let uri = match is_prefix_token {
            true => format!("/v1/tokens/{}", issued.unwrap().info.id),
            false => format!("/v1/databases/orders/tokens?id={id}"),
        };
        for attempt_index in 0..3 {
            if attempt_index == 2 {
                restart_controller(&mut cluster).await;
            }
            let revoke = async {
                assert_eq!(send_keyed_call(&cluster, "key", ("DELETE", &uri, "")).await, "ok");
            };
            assert_eq!(
                is_new_token_valid_after(&cluster, revoke).await,
                attempt_index > 0,
                "{uri}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_revocation_completes_an_attempt_that_has_not_reached_the_owner() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let issued = cluster.client.issue_token(id, Access::Read, TTL).await.unwrap();
    let client = create_client(&cluster.network, issued.token.expose());
    let database = client.open_database(id).await.unwrap();
    let call = ("DELETE", "/v1/databases/orders/tokens", "");
    cluster.network.partition_hosts("client", "server-0");
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "unavailable");
    cluster.network.heal_all();
    assert_eq!(send_keyed_call(&cluster, "key", call).await, "ok");
    assert_eq!(get_error_code(database.get_status().await), Some(ErrorCode::Unauthenticated));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_issuance_creates_no_second_prefix_token() {
    let mut cluster = Cluster::start(1).await;
    let issue_token = async |cluster: &Cluster| {
        let client = cluster.client.with_call_id(7);
        client.issue_prefix_token(parse_name("o"), READ_RIGHTS, TTL).await
    };
    let issued = issue_token(&cluster).await.unwrap();
    restart_controller(&mut cluster).await;
    assert_eq!(issue_token(&cluster).await.as_ref(), Ok(&issued));
    cluster.client.revoke_prefix_token(issued.info.id).await.unwrap();
    assert_eq!(get_error_code(issue_token(&cluster).await), Some(ErrorCode::InvalidArgument));
    assert_eq!(cluster.client.list_prefix_tokens().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_does_not_issue_a_revoked_prefix_token_again() {
    let cluster = Cluster::start(1).await;
    let (prefix, rights) = (parse_name("o"), READ_RIGHTS);
    let request = PrefixTokenRequest::Issue { id: 1, prefix, rights, ttl_s: 60 };
    let request = ControllerRequest::PrefixToken(request);
    send_attempt(&cluster, 1, &request).await.unwrap();
    cluster.client.revoke_prefix_token(1).await.unwrap();
    send_attempt(&cluster, 1, &request).await.unwrap();
    assert_eq!(cluster.client.list_prefix_tokens().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn the_refusal_of_a_prefix_token_is_not_recorded() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let issued = cluster.client.issue_prefix_token(parse_name("o"), READ_RIGHTS, TTL).await;
    let tenant = create_client(&cluster.network, issued.unwrap().token.expose());
    let create_branch = async |client: &pagestore_client::Client| {
        get_error_code(client.create_branch_once(id, parse_name("other"), None, Some(1)).await)
    };
    assert_eq!(create_branch(&tenant).await, Some(ErrorCode::PermissionDenied));
    // The audit log and the metrics have the same source.
    assert!(!cluster.get_controller(CONTROLLER).encode_metrics().contains("create_branch"));
    assert_eq!(create_branch(&cluster.client).await, None);
}
