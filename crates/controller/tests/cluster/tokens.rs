//! The token generations of the catalog.

use std::time::Duration;

use axum::{
    body::Body,
    http::{Request, StatusCode, header},
};
use futures::future::join_all;
use pagestore_bucket::MemoryFaults;
use pagestore_client::{Access, CreateOptions, ErrorCode, IssuedPrefixToken, PrefixRights};
use pagestore_platform::{ClockReading, ClockSource};
use pagestore_protocol::control::ControllerRequest;
use pagestore_types::{CommitInfo, Lsn};
use tokio::time::{Instant, sleep, timeout};
use tower::ServiceExt;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn revocation_works_after_any_accepted_token_generation() {
    let cluster = Cluster::start(1).await;
    let database_id = cluster.create_counter("a", 0).await.id;
    let refusal = Some(ErrorCode::InvalidArgument);
    for (token_generation, expected) in
        [(u64::MAX, refusal), (i64::MAX as u64, refusal), ((1 << 62) - 1, None)]
    {
        let request = ControllerRequest::RevokeTokens { database_id, token_generation };
        let result = cluster.call_controller::<()>(CONTROLLER, request).await;
        assert_eq!(get_error_code(result), expected, "{token_generation}");
        let issue = cluster.client.issue_token(database_id, Access::Read, Duration::from_secs(600));
        let client = create_client(&cluster.network, issue.await.unwrap().token.expose());
        let database = client.open_database(database_id).await.unwrap();
        database.get_status().await.unwrap();
        cluster.client.revoke_tokens(database_id).await.unwrap();
        assert_eq!(get_error_code(database.get_status().await), Some(ErrorCode::Unauthenticated));
    }
}

pub async fn issue_prefix_token(cluster: &Cluster, ttl_s: u64) -> IssuedPrefixToken {
    let rights = PrefixRights { access: Some(Access::Write), ..Default::default() };
    let (prefix, ttl) = (parse_name("o"), Duration::from_secs(ttl_s));
    cluster.client.issue_prefix_token(prefix, rights, ttl).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_revocation_of_a_prefix_token_reaches_an_unfinished_import() {
    let cluster = Cluster::start(1).await;
    let token_id = issue_prefix_token(&cluster, 600).await.info.id;
    let options = CreateOptions { import_key: Some("file".into()), ..Default::default() };
    let id = cluster.client.create_database(parse_name("orders"), options).await.unwrap().id;
    cluster.client.revoke_prefix_token(token_id).await.unwrap();
    assert!(cluster.get_manifest(id).await.settings.token_generation > 0);
}

#[tokio::test(start_paused = true)]
async fn the_revocation_of_a_prefix_token_waits_once_for_all_idle_databases() {
    let cluster = Cluster::start(1).await;
    let token_id = issue_prefix_token(&cluster, 600).await.info.id;
    let create_idle_database = async |index| {
        let counter = cluster.create_counter(&format!("orders-{index}"), 0).await;
        counter.database.detach().await.unwrap();
    };
    join_all((0..300).map(create_idle_database)).await;
    sleep(Duration::from_secs(10)).await;
    let start_time = Instant::now();
    cluster.client.revoke_prefix_token(token_id).await.unwrap();
    assert!((3..6).contains(&start_time.elapsed().as_secs()), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_controller_whose_clock_is_ahead_keeps_a_prefix_token() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let issued = issue_prefix_token(&cluster, 600).await;
    // The store in memory sends no `Date`.
    let environment = cluster.get_controller_environment();
    let (time, uncertainty) = (environment.get_wall_time(), Duration::from_secs(2));
    let reading = ClockReading { time, arrival_time: Instant::now(), uncertainty };
    environment.record_clock_reading(ClockSource::ObjectStore, reading);
    cluster.network.shift_wall_clock(CONTROLLER, 720_000);
    cluster.client.list_prefix_tokens().await.unwrap();
    let rename = cluster.client.rename_database(id, parse_name("archive")).await;
    assert_eq!(get_error_code(rename), Some(ErrorCode::PermissionDenied));
    cluster.network.shift_wall_clock(CONTROLLER, -720_000);
    assert_eq!(
        cluster.client.list_prefix_tokens().await.unwrap(),
        std::slice::from_ref(&issued.info)
    );
    create_client(&cluster.network, issued.token.expose()).get_database(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_database_token_gets_no_page_counts_however_many_commits_it_lists() {
    let cluster = Cluster::start(1).await;
    let id = cluster.create_counter("orders", 0).await.id;
    let issued = cluster.client.issue_token(id, Access::Read, Duration::from_secs(600)).await;
    let client = create_client(&cluster.network, issued.unwrap().token.expose());
    let commits = vec![CommitInfo { lsn: Lsn(1 << 40), ..Default::default() }; 2000];
    let database = client.open_database(id).await.unwrap();
    assert_eq!(database.count_changed_pages(&commits).await, Ok(vec![None; 2000]));
}

/// Each closed connection keeps an ephemeral port of the controller for a minute.
#[tokio::test(start_paused = true)]
async fn http_calls_with_a_prefix_token_on_many_databases_reuse_their_connections() {
    const DATABASE_COUNT: u64 = 300;
    let cluster = Cluster::start(1).await;
    let names = Vec::from_iter((0..DATABASE_COUNT).map(|index| format!("orders-{index}")));
    join_all(names.iter().map(|name| cluster.create_counter(name, 0))).await;
    let issued = issue_prefix_token(&cluster, 600).await;
    let read_pages = async |expected_status| {
        let initial_count = cluster.network.count_opened_connections();
        for name in &names {
            let request = Request::get(format!("/v1/databases/{name}/pages/0?lsn=1"))
                .header(header::AUTHORIZATION, format!("Bearer {}", issued.token.expose()));
            let request = request.body(Body::empty()).unwrap();
            let response = cluster.get_router(CONTROLLER).oneshot(request).await.unwrap();
            assert_eq!(response.status(), expected_status);
        }
        cluster.network.count_opened_connections() - initial_count
    };
    assert!(read_pages(StatusCode::OK).await >= DATABASE_COUNT);
    let opened_count = read_pages(StatusCode::OK).await;
    assert!(opened_count < 10, "{opened_count} connections for {DATABASE_COUNT} calls");
    cluster.client.revoke_prefix_token(issued.info.id).await.unwrap();
    read_pages(StatusCode::UNAUTHORIZED).await;
}

#[tokio::test(start_paused = true)]
async fn a_valid_prefix_token_is_not_refused_during_a_purge() {
    let cluster = Cluster::start(1).await;
    let client =
        create_client(&cluster.network, issue_prefix_token(&cluster, 3600).await.token.expose());
    cluster.store.set_faults(MemoryFaults::with_latency(Duration::from_millis(5)));
    cluster.network.set_latency_ms(3..=3);
    for delay_ms in 0..100 {
        let id = cluster.create_counter(&format!("orders-{delay_ms}"), 0).await.id;
        let database = client.open_database(id).await.unwrap();
        database.get_status().await.unwrap();
        // This ends the database token for which the client has exchanged its own.
        cluster.client.revoke_tokens(id).await.unwrap();
        let get_status = async {
            sleep(Duration::from_millis(delay_ms)).await;
            get_error_code(database.get_status().await)
        };
        let (purge, code) = tokio::join!(cluster.client.purge_database(id), get_status);
        purge.unwrap();
        assert_ne!(code, Some(ErrorCode::Unauthenticated), "the prefix token is refused");
    }
}

/// The owner is down, so it is the controller that refuses the exchanged token.
#[tokio::test(start_paused = true)]
async fn a_valid_prefix_token_is_not_refused_by_a_lookup_during_a_purge() {
    for delay_ms in (0..60).step_by(3) {
        let mut cluster = Cluster::start(1).await;
        let token = issue_prefix_token(&cluster, 3600).await.token;
        let client = create_client(&cluster.network, token.expose());
        let id = cluster.create_counter("orders", 0).await.id;
        let database = client.open_database(id).await.unwrap();
        database.get_status().await.unwrap();
        cluster.client.revoke_tokens(id).await.unwrap();
        let failpoint = cluster.pause_at("delete.before_catalog", Some(id));
        _ = timeout(Duration::from_secs(1), cluster.client.purge_database(id)).await;
        cluster.kill_server(0).await;
        cluster.network.set_latency_ms(3..=3);
        let finish_purge = async {
            sleep(Duration::from_millis(delay_ms)).await;
            drop(failpoint);
        };
        let code = get_error_code(tokio::join!(finish_purge, database.get_status()).1);
        assert_eq!(code, Some(ErrorCode::DatabaseNotFound), "delay_ms {delay_ms}");
    }
}
