//! What a token has begun ends with the token.

use std::time::Duration;

use pagestore_protocol::{
    CommitRequest, Request, WriterState,
    control::{ReservationReply, ServerRequest},
};
use pagestore_types::{
    Commit, DatabaseId, ErrorCode, Lsn, ReservationOutcome, StreamId, StreamState, WriterToken,
};
use serde_json::{Value, from_value, json};
use tokio::time::{sleep, timeout};

use crate::{authorization::connect_with_claims, support::*};

/// That of the tokens of [`connect_with_claims`].
const TOKEN_LIFETIME: Duration = Duration::from_secs(3600);
const SECOND: Duration = Duration::from_secs(1);

fn create_message(id: DatabaseId, message: Value) -> Request {
    create_control(id, from_value(message).unwrap())
}

fn create_revocation(id: DatabaseId, token_generation: u64) -> Request {
    create_message(id, json!({"type": "revoke_tokens", "token_generation": token_generation}))
}

async fn start_server() -> (TestServer, DatabaseId) {
    let node = TestServer::start_simulated(|it| it.idle_timeout = 2 * TOKEN_LIFETIME).await;
    let id = node.create_database(1).await;
    (node, id)
}

/// Revokes generation 0, or waits for the expiry of a token that has 2 s left.
async fn end_token(node: &TestServer, id: DatabaseId, is_revoked: bool) {
    match is_revoked {
        true => drop(node.connect().await.call(create_revocation(id, 1)).await.unwrap()),
        false => sleep(2 * SECOND).await,
    }
}

fn create_stream_start(id: DatabaseId, lsn: u64) -> Request {
    let message = json!({
        "type": "begin_stream", "stream_id": StreamId(1), "epoch": EPOCH,
        "previous_lsn": 1, "lsn": lsn, "page_count": 1,
    });
    create_message(id, message)
}

fn create_stream_finish(id: DatabaseId) -> Request {
    create_message(id, json!({"type": "finish_stream", "stream_id": StreamId(1), "part_count": 0}))
}

#[tokio::test(start_paused = true)]
async fn revocation_ends_a_finished_stream_only_if_it_revokes_its_token() {
    for (token_generation, expected_lsn) in [(Some(0), 1), (Some(1), 2), (None, 2)] {
        let (node, id) = start_server().await;
        let mut client = match token_generation {
            Some(generation) => connect_with_claims(&node, id, generation, Lsn::ZERO).await,
            None => node.connect().await,
        };
        let failpoint = node.pause_at("stream.before_manifest", id);
        client.call(create_stream_start(id, 2)).await.unwrap();
        let state = client.call(create_stream_finish(id)).await.unwrap().decode_json();
        assert_eq!(state, Ok(StreamState::Open));

        let mut administrator = node.connect().await;
        administrator.call(create_revocation(id, 1)).await.unwrap();
        drop(failpoint);
        sleep(10 * SECOND).await;
        assert_eq!(administrator.get_durable_lsn(id).await, expected_lsn, "{token_generation:?}");
        let lsn = expected_lsn + 1;
        assert_eq!(
            administrator.call(create_commit(id, lsn, 1)).await,
            create_acknowledgement(lsn)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn revocation_returns_after_the_admitted_commits_are_durable() {
    for is_connection_closed in [false, true] {
        let (node, id) = start_server().await;
        let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
        let failpoint = node.pause_at("ingest.before_apply", id);
        client.send(create_commit(id, 2, 1)).await;
        sleep(SECOND).await;
        let _client = (!is_connection_closed).then_some(client);

        let mut administrator = node.connect().await;
        let request_id = administrator.send(create_revocation(id, 1)).await;
        assert!(timeout(5 * SECOND, administrator.receive(request_id)).await.is_err());
        drop(failpoint);
        administrator.receive(request_id).await.unwrap();
        assert_eq!(administrator.get_durable_lsn(id).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn an_admitted_conditional_writer_gets_its_epoch_although_its_token_has_ended() {
    for is_revoked in [true, false] {
        let (node, id) = start_server().await;
        let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
        let create_request = |token, epoch| {
            let token = WriterToken(token);
            create_message(
                id,
                json!({"type": "open_writer", "token": token, "expected_epoch": epoch}),
            )
        };
        sleep(TOKEN_LIFETIME - 2 * SECOND).await;
        let failpoint = node.pause_at("ingest.before_apply", id);
        let request_id = client.send(create_request(7, EPOCH)).await;
        sleep(SECOND).await;
        tokio::join!(end_token(&node, id, is_revoked), async {
            sleep(2 * SECOND).await;
            drop(failpoint);
        });
        let state: WriterState = client.receive(request_id).await.unwrap().decode_json().unwrap();
        assert!(state.epoch > EPOCH);

        // The refused request starts no epoch, so the administrator's condition holds.
        let outcome = client.call(create_request(8, state.epoch)).await;
        assert_error(outcome, ErrorCode::Unauthenticated, "the token");
        node.connect().await.call(create_request(9, state.epoch)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_admitted_finish_stream_reports_its_commit_although_its_token_has_ended() {
    for is_revoked in [true, false] {
        let (node, id) = start_server().await;
        let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
        // After this flush, the next manifest update is that of the stream.
        node.connect().await.call(create_control(id, ServerRequest::Flush)).await.unwrap();
        sleep(TOKEN_LIFETIME - if is_revoked { 60 * SECOND } else { SECOND }).await;
        client.call(create_stream_start(id, 2)).await.unwrap();
        let failpoint = node.pause_at("manifest.after_publish", id);
        let request_id = client.send(create_stream_finish(id)).await;
        sleep(SECOND / 2).await;
        tokio::join!(end_token(&node, id, is_revoked), async {
            sleep(SECOND).await;
            drop(failpoint);
        });
        assert_eq!(node.connect().await.get_durable_lsn(id).await, 2);
        let state = client.receive(request_id).await.and_then(|response| response.decode_json());
        let expected_state = StreamState::Committed { durable_lsn: Lsn(2) };
        assert_eq!(state, Ok(expected_state), "is_revoked is {is_revoked}");
        let outcome = client.call(create_stream_finish(id)).await;
        assert_error(outcome, ErrorCode::Unauthenticated, "the token");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_finish_stream_commits_nothing_after_the_revocation() {
    let (node, id) = start_server().await;
    let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
    let failpoint = node.pause_at("stream.before_manifest", id);
    client.call(create_stream_start(id, 2)).await.unwrap();
    client.send(create_stream_finish(id)).await;
    sleep(SECOND / 2).await;
    timeout(2 * SECOND, end_token(&node, id, true)).await.unwrap();
    drop(failpoint);
    sleep(10 * SECOND).await;
    assert_eq!(node.connect().await.get_durable_lsn(id).await, 1);
}

#[tokio::test(start_paused = true)]
async fn queued_reads_end_with_their_token() {
    for is_revoked in [true, false] {
        let (node, id) = start_server().await;
        let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
        sleep(TOKEN_LIFETIME - 2 * SECOND).await;
        let request_ids = client.send_batch((0..20).map(|_| create_read(id, 1, [0; 128]))).await;
        sleep(SECOND).await;
        end_token(&node, id, is_revoked).await;
        let mut served_count = 0;
        for request_id in request_ids {
            match client.receive(request_id).await {
                Ok(_) => served_count += 1,
                outcome => assert_error(outcome, ErrorCode::Unauthenticated, "the token"),
            }
        }
        assert!(served_count <= 2, "{served_count} reads were served");
    }
}

/// Sends the first `part_count` parts of a commit, and nothing more of it.
async fn send_commit_parts(client: &mut TestClient, id: DatabaseId, part_count: usize) {
    let batch = create_commit_request(id, 2, 64).commit.batches.remove(0);
    let (request_id, part) =
        (client.allocate_request_id(), Request::CommitPart { database_id: id, batch });
    for _ in 0..part_count {
        client.send_with_id(request_id, &part).await;
    }
    sleep(SECOND).await;
}

async fn get_commit_memory(node: &TestServer) -> u64 {
    node.get_metric(r#"resource_usage{resource="large_commit_bytes",class="commit"}"#).await
}

#[tokio::test(start_paused = true)]
async fn commit_parts_hold_memory_only_for_a_valid_token_on_the_owner() {
    for is_revoked in [true, false] {
        let (node, id) = start_server().await;
        let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
        sleep(TOKEN_LIFETIME - 2 * SECOND).await;
        let initial_bytes = get_commit_memory(&node).await;
        send_commit_parts(&mut client, id, 4).await;
        assert!(get_commit_memory(&node).await > initial_bytes);
        end_token(&node, id, is_revoked).await;
        sleep(SECOND).await;
        assert_eq!(get_commit_memory(&node).await, initial_bytes);
        send_commit_parts(&mut client, id, 4).await;
        assert_eq!(get_commit_memory(&node).await, initial_bytes);

        // A server that does not own the database cannot know whether the token is revoked.
        let mut client = connect_with_claims(&node, DatabaseId(1), 0, Lsn::ZERO).await;
        send_commit_parts(&mut client, DatabaseId(1), 4).await;
        assert_eq!(get_commit_memory(&node).await, initial_bytes);

        let unattached_id = node.create_manifest().await;
        let mut client = connect_with_claims(&node, unattached_id, 0, Lsn::ZERO).await;
        let outcome = client.call(create_commit(unattached_id, 1, 1000)).await;
        assert_eq!(outcome, create_acknowledgement(1));
    }
}

#[tokio::test(start_paused = true)]
async fn revocation_ends_only_the_holds_of_revoked_tokens() {
    let (node, id) = start_server().await;
    let mut administrator = node.connect().await;
    for lsn in 2..=4 {
        administrator.call(create_commit(id, lsn, 1)).await.unwrap();
    }
    let create_hold = |hold_id: u64, lsn: u64, duration_s: u64| {
        let message = json!({"type": "hold_version", "hold_id": hold_id, "lsn": lsn, "duration_s": duration_s});
        create_message(id, message)
    };
    let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
    let mut later_client = connect_with_claims(&node, id, 1, Lsn::ZERO).await;
    for hold_id in 1..=64 {
        if hold_id == 64 {
            later_client.call(create_hold(hold_id, 2, 3000)).await.unwrap();
        } else {
            client.call(create_hold(hold_id, 1, 3000)).await.unwrap();
        }
    }
    // The hold belongs to whoever has renewed it last.
    administrator.call(create_hold(1, 3, 3000)).await.unwrap();
    let successor = node.server.get_address();
    let release = create_message(id, json!({"type": "release", "successor": successor}));
    administrator.call(release).await.unwrap();
    administrator.call(create_revocation(id, 1)).await.unwrap();

    later_client.call(create_hold(65, 4, 3000)).await.unwrap();
    let create_expiry =
        |lsn: u64| create_message(id, json!({"type": "expire_versions", "lsn": lsn}));
    administrator.call(create_expiry(2)).await.unwrap();
    let outcome = administrator.call(create_expiry(3)).await;
    assert_error(outcome, ErrorCode::InvalidArgument, "held LSN 2");
    later_client.call(create_hold(64, 2, 0)).await.unwrap();
    let outcome = administrator.call(create_expiry(4)).await;
    assert_error(outcome, ErrorCode::InvalidArgument, "held LSN 3");
}

/// Waits up to `wait_ms` for the write lock, and returns whether it was granted.
async fn reserve_commit(
    client: &mut TestClient,
    id: DatabaseId,
    (holder_id, duration_ms, wait_ms): (u64, u32, u32),
) -> bool {
    let transaction = json!({
        "accepts_later_lsn": true, "wait_ms": wait_ms, "owned_epoch": EPOCH,
        "writer_token": holder_id.to_string().repeat(32),
    });
    let message = json!({
        "type": "reserve_commit", "holder_id": holder_id, "previous_lsn": 1,
        "duration_ms": duration_ms, "transaction": transaction,
    });
    let response = client.call(create_message(id, message)).await.unwrap();
    response.decode_json::<ReservationOutcome>().unwrap().is_granted
}

#[tokio::test(start_paused = true)]
async fn reserve_commit_is_refused_at_the_end_of_its_token_only_if_it_has_fenced_nobody() {
    // `holder_duration_ms` is that of an earlier holder. Its commit starts the waiter's epoch.
    let cases =
        [(0, false, true), (500, false, true), (60_000, true, true), (60_000, false, false)];
    for (holder_duration_ms, has_holder_commit, expects_fence) in cases {
        for is_revoked in [false, true] {
            let (node, id) = start_server().await;
            let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
            sleep(TOKEN_LIFETIME - SECOND).await;
            let (mut holder, mut administrator) = (node.connect().await, node.connect().await);
            reserve_commit(&mut holder, id, (2, holder_duration_ms, 0)).await;
            let transaction = json!({"accepts_later_lsn": true, "wait_ms": 60_000, "writer_token": WriterToken(7)});
            let message = json!({
                "type": "reserve_commit", "holder_id": 1, "previous_lsn": 1,
                "duration_ms": 60_000, "transaction": transaction,
            });
            let failpoint = node.pause_at("ingest.before_apply", id);
            let request_id = client.send(create_message(id, message)).await;
            sleep(SECOND / 4).await;
            if has_holder_commit {
                holder.send(create_commit(id, 2, 1)).await;
            }
            sleep(SECOND / 2).await;
            let revocation_id = match is_revoked {
                true => Some(administrator.send(create_revocation(id, 1)).await),
                false => None,
            };
            sleep(if is_revoked { SECOND / 10 } else { SECOND }).await;
            drop(failpoint);
            let result = timeout(SECOND, client.receive(request_id)).await.unwrap();
            if let Some(revocation_id) = revocation_id {
                administrator.receive(revocation_id).await.unwrap();
            }
            let lsn = 2 + u64::from(has_holder_commit);
            if !expects_fence {
                assert_error(result, ErrorCode::Unauthenticated, "token");
                administrator.call(create_commit(id, lsn, 1)).await.unwrap();
                administrator.call(create_commit(id, lsn + 1, 1)).await.unwrap();
                continue;
            }
            let reply: ReservationReply = result.unwrap().decode_json().unwrap();
            assert_eq!(reply.opened_epoch, Some(reply.outcome.writer_epoch));
            let changes = reply.changes.unwrap();
            assert_eq!(
                (reply.outcome.is_granted, changes.pages, changes.records),
                (false, None, None)
            );
            let commit = administrator.call(create_commit(id, lsn, 1)).await;
            assert_eq!(commit.unwrap_err().code, ErrorCode::WriterFenced);
            assert!(reserve_commit(&mut administrator, id, (3, 1000, 0)).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_lock_ends_with_its_token_also_after_a_wait_and_a_move() {
    for (is_revoked, is_moved) in [(true, false), (true, true), (false, false), (false, true)] {
        let (node, id) = start_server().await;
        let mut client = connect_with_claims(&node, id, 0, Lsn::ZERO).await;
        let mut administrator = node.connect().await;
        sleep(TOKEN_LIFETIME - 30 * SECOND).await;
        assert!(reserve_commit(&mut administrator, id, (1, 28_000, 0)).await);
        assert!(reserve_commit(&mut client, id, (2, 60_000, 60_000)).await);
        let (environment, store) = (node.environment.clone(), node.store.clone());
        let destination = TestServer::start_in(environment, "server-0:2", store, |settings| {
            settings.id = "server-1".parse().unwrap();
        })
        .await;
        let owner = if is_moved { &destination } else { &node };
        if is_moved {
            let release = json!({"type": "release", "successor": owner.server.get_address()});
            administrator.call(create_message(id, release)).await.unwrap();
        }
        let mut administrator = owner.connect().await;
        assert!(!reserve_commit(&mut administrator, id, (3, 1000, 0)).await);
        end_token(owner, id, is_revoked).await;
        assert!(reserve_commit(&mut administrator, id, (3, 1000, 100)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn revocation_outlasts_the_read_period_of_a_move_and_otherwise_does_not_wait() {
    let (source, id) = start_server().await;
    timeout(SECOND / 2, source.connect().await.call(create_revocation(id, 1)))
        .await
        .unwrap()
        .unwrap();
    let (environment, store) = (source.environment.clone(), source.store.clone());
    let destination = TestServer::start_in(environment, "server-0:2", store, |settings| {
        settings.id = "server-1".parse().unwrap();
    })
    .await;
    let mut client = connect_with_claims(&source, id, 1, Lsn::ZERO).await;
    let successor = destination.server.get_address();
    let release = json!({"type": "release", "successor": successor, "has_read_period": true});
    source.connect().await.call(create_message(id, release)).await.unwrap();
    client.call(create_read(id, 1, [0])).await.unwrap();

    let mut administrator = destination.connect().await;
    administrator.call(create_revocation(id, 2)).await.unwrap();
    assert!(client.call(create_read(id, 1, [0])).await.is_err(), "the source serves the token");
    timeout(SECOND / 2, administrator.call(create_revocation(id, 3))).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn revocation_keeps_the_write_lock_of_a_later_token() {
    let (node, id) = start_server().await;
    let mut client = connect_with_claims(&node, id, 1, Lsn::ZERO).await;
    assert!(reserve_commit(&mut client, id, (1, 60_000, 0)).await);
    end_token(&node, id, true).await;
    assert!(!reserve_commit(&mut node.connect().await, id, (2, 1000, 100)).await);
}

#[tokio::test(start_paused = true)]
async fn token_generation_without_a_successor_is_refused() {
    let (node, id) = start_server().await;
    let outcome = node.connect().await.call(create_revocation(id, u64::MAX)).await;
    assert_error(outcome, ErrorCode::InvalidArgument, "token_generation");
}

#[tokio::test(start_paused = true)]
async fn write_token_leaves_lsns_for_a_rewind() {
    let (node, id) = start_server().await;
    let create_jump = |previous_lsn, lsn| {
        let request = create_commit_request(id, 2, 1);
        let commit = Commit { previous_lsn: Lsn(previous_lsn), lsn: Lsn(lsn), ..request.commit };
        Request::Commit(CommitRequest { commit, ..request })
    };
    let (mut client, limit) =
        (connect_with_claims(&node, id, 0, Lsn::ZERO).await, (1 << 63) - (1 << 48));
    for lsn in [limit + 1, Lsn::MAX.0] {
        for request in [create_jump(1, lsn), create_stream_start(id, lsn)] {
            assert_error(
                client.call(request).await,
                ErrorCode::InvalidArgument,
                "previous_lsn + 1",
            );
        }
    }
    assert_eq!(client.call(create_jump(1, limit)).await, create_acknowledgement(limit));
    assert_eq!(client.call(create_jump(limit, limit + 1)).await, create_acknowledgement(limit + 1));
    let outcome = node.connect().await.call(create_jump(limit + 1, Lsn::MAX.0)).await;
    assert_eq!(outcome, create_acknowledgement(Lsn::MAX.0));
}
