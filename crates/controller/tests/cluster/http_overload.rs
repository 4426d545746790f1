//! Stalled, large and cancelled calls of one database do not block those of others.

use std::{convert::Infallible, time::Duration};

use axum::{
    Router,
    body::{Body, Bytes},
    http::{Request, StatusCode, header},
};
use futures::{StreamExt, future::join_all, stream};
use pagestore_client::{ClientConfig, PrefixRights, ReadOptions};
use pagestore_controller::{ControllerConfig, RouterContext};
use pagestore_platform::Environment;
use pagestore_protocol::{Access, Authenticator};
use pagestore_types::{ErrorCode, Lsn};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::JoinSet,
    time::{sleep, timeout},
};
use tower::ServiceExt;

use crate::harness::*;

fn create_router(cluster: &Cluster) -> Router {
    let config = ClientConfig {
        environment: Environment::simulated(&cluster.network, "client"),
        ..ClientConfig::new(&format!("{CONTROLLER}:1"), "")
    };
    let authenticator = Authenticator::parse(ADMIN_TOKEN).unwrap().with_prefix_tokens();
    pagestore_http_api::create_router(config, authenticator, None, |_| None)
}

fn send_post(
    router: &Router,
    token: &str,
    path: &str,
    body: Body,
) -> impl Future<Output = StatusCode> + use<> {
    let request = Request::post(format!("/v1/databases/{path}"))
        .header(header::AUTHORIZATION, format!("Bearer {token}"));
    let response = router.clone().oneshot(request.body(body).unwrap());
    async { response.await.unwrap().status() }
}

fn create_stalled_body(mebibyte_count: usize) -> Body {
    let chunks = std::iter::repeat_n(Bytes::from(vec![b' '; 1 << 20]), mebibyte_count);
    Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>).chain(stream::pending()))
}

#[tokio::test(start_paused = true)]
async fn stalled_bodies_of_one_database_block_no_other_call() {
    let cluster = Cluster::start(1).await;
    let router = create_router(&cluster);
    let mut tokens = Vec::new();
    for (name, access) in [("heavy", Access::Write), ("light", Access::Read)] {
        let id = cluster.create_counter(name, 0).await.id;
        let issuance = cluster.client.issue_token(id, access, Duration::from_secs(600));
        tokens.push(issuance.await.unwrap().token.expose().to_owned());
    }
    let mut uploads = JoinSet::new();
    for _ in 0..3 {
        uploads.spawn(send_post(&router, &tokens[0], "heavy/commits", create_stalled_body(128)));
    }
    sleep(Duration::from_secs(1)).await;
    let flush = send_post(&router, ADMIN_TOKEN, "heavy/flush", "{}".into());
    assert!(flush.await.is_success());
    // The body is read, and its epoch is found to be invalid.
    let commit = r#"{"epoch": 0, "previous_lsn": 1, "lsn": 2, "page_count": 1, "records": []}"#;
    let status = send_post(&router, ADMIN_TOKEN, "light/commits", commit.into()).await;
    assert_eq!(status, StatusCode::BAD_REQUEST);
    let status = send_post(&router, &tokens[1], "light/commits", create_stalled_body(1)).await;
    assert_eq!(status, StatusCode::FORBIDDEN);
}

#[tokio::test(start_paused = true)]
async fn a_prefix_token_that_cannot_commit_is_refused_before_its_body_arrives() {
    let cluster = Cluster::start(1).await;
    let router = create_router(&cluster);
    cluster.create_counter("app-1", 0).await;
    for (prefix, access) in [("app-", Access::Read), ("other-", Access::Write)] {
        let rights = PrefixRights { access: Some(access), ..PrefixRights::default() };
        let ttl = Duration::from_secs(600);
        let issuance = cluster.client.issue_prefix_token(prefix.parse().unwrap(), rights, ttl);
        let token = issuance.await.unwrap().token;
        for path in ["commits", "streamed-commits?epoch=1&previous_lsn=1&lsn=2&page_count=1"] {
            let path = format!("app-1/{path}");
            let status = send_post(&router, token.expose(), &path, create_stalled_body(1));
            assert_eq!(timeout(Duration::from_secs(1), status).await, Ok(StatusCode::FORBIDDEN));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_waits_soon_return_the_credit_of_their_connection() {
    let cluster = Cluster::start(1).await;
    let idle_database = cluster.create_counter("idle", 0).await.database;
    let mut counter = cluster.create_counter("orders", 0).await;
    let (database, long_timeout) = (counter.database.clone(), Duration::from_secs(300));
    let options = ReadOptions { lsn_timeout: Some(long_timeout), ..ReadOptions::default() };
    for (lsn, max_delay_s) in [(2, 3), (3, 11)] {
        let wait = async || match lsn {
            2 => drop(idle_database.read_pages_with_options(&[0], Lsn(9), options).await),
            _ => drop(idle_database.read_changes(Lsn(1), long_timeout).await),
        };
        for _ in 0..150 {
            _ = timeout(Duration::from_millis(10), join_all((0..8).map(|_| wait()))).await;
        }
        let changes = database.read_changes(Lsn(lsn - 1), long_timeout);
        let (changes, ()) =
            tokio::join!(timeout(Duration::from_secs(max_delay_s), changes), async {
                sleep(Duration::from_millis(300)).await;
                counter.increment().await.unwrap();
            });
        assert_eq!(changes.unwrap().unwrap().lsn, Lsn(lsn));
    }

    // A wait still lasts for its whole timeout.
    let (pages, changes, ()) = tokio::join!(
        database.read_pages_with_options(&[0], Lsn(4), options),
        database.read_changes(Lsn(3), long_timeout),
        async {
            sleep(Duration::from_secs(100)).await;
            counter.increment().await.unwrap();
        }
    );
    assert_eq!((pages.unwrap().lsn, changes.unwrap().lsn), (Lsn(4), Lsn(4)));
}

#[tokio::test(start_paused = true)]
async fn an_admin_call_can_connect_to_its_own_controller_beyond_max_connections() {
    let cluster = Cluster::new();
    let node = cluster.create_node(CONTROLLER);
    let environment = node.environment.clone();
    let address = format!("{CONTROLLER}:1");
    let config = ControllerConfig { max_connections: 2, ..ControllerConfig::new(address.clone()) };
    crate::harness::initialize_empty_store(&cluster.store, &environment).await;
    let router = |_: RouterContext| create_router(&cluster);
    let controller = node.start_controller(config, router).await.unwrap();
    controller.wait_until_active().await;
    let _connections =
        [cluster.connect(CONTROLLER).await.unwrap(), cluster.connect(CONTROLLER).await.unwrap()];
    assert_eq!(get_error_code(cluster.connect(CONTROLLER).await), Some(ErrorCode::Throttled));

    let mut stream = environment.network.connect(&address).await.unwrap();
    let request =
        format!("GET /v1/servers HTTP/1.1\r\nauthorization: Bearer {ADMIN_TOKEN}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response:?}");
}

#[tokio::test(start_paused = true)]
async fn only_long_or_old_incomplete_headers_are_evicted() {
    for (padding_bytes, delay_ms, expected_count) in
        [(1, 50, 1000), (5000, 50, 256), (1, 6000, 256)]
    {
        let cluster = Cluster::start(1).await;
        let network = Environment::simulated(&cluster.network, "burst").network;
        let first_piece = format!("GET /health HTTP/1.1\r\npadding: {}", "a".repeat(padding_bytes));
        let last_piece =
            format!("\r\nauthorization: Bearer {ADMIN_TOKEN}\r\nconnection: close\r\n\r\n");
        let send_request = async || {
            let mut stream = network.connect(&format!("{CONTROLLER}:1")).await?;
            stream.write_all(first_piece.as_bytes()).await?;
            sleep(Duration::from_millis(delay_ms)).await;
            stream.write_all(last_piece.as_bytes()).await?;
            let mut response = String::new();
            stream.read_to_string(&mut response).await.map(|_| response)
        };
        let responses = join_all((0..1000).map(|_| send_request())).await;
        let success_count =
            responses.iter().flatten().filter(|it| it.starts_with("HTTP/1.1 200")).count();
        assert_eq!(success_count, expected_count, "{padding_bytes} bytes, {delay_ms} ms");
    }
}
