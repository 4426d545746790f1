//! How long the HTTP API reads the body of a streamed commit that it has refused.

use std::{convert::Infallible, time::Duration};

use axum::{body::Body, http::Request};
use pagestore_protocol::Access;
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

use crate::harness::*;

/// Streams a commit with a wrong epoch to the database `name`. Returns for how many seconds its body is read.
async fn measure_read_time_s(cluster: &Cluster, name: &str, token: &str) -> u64 {
    let (sender, receiver) = futures::channel::mpsc::unbounded::<Result<&str, Infallible>>();
    let query = "epoch=99&previous_lsn=1&lsn=2&page_count=1";
    let request = Request::post(format!("/v1/databases/{name}/streamed-commits?{query}"))
        .header("Authorization", format!("Bearer {token}"))
        .body(Body::from_stream(receiver));
    let response = cluster.get_router(CONTROLLER).oneshot(request.unwrap()).await.unwrap();
    assert!(response.status().is_client_error(), "{response:?}");
    let start_time = Instant::now();
    while sender.unbounded_send(Ok("\n")).is_ok() && start_time.elapsed().as_secs() < 200 {
        sleep(Duration::from_secs(1)).await;
    }
    start_time.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn a_refused_stream_is_read_only_while_its_token_may_write_the_database() {
    for (case, expected_s) in [
        ("valid", 200..=200),
        ("admin", 200..=200),
        ("revoked", 30..=37),
        ("expired", 29..=37),
        ("other database", 5..=6),
        ("read access", 5..=6),
    ] {
        let cluster = Cluster::start(1).await;
        let id = cluster.create_counter("orders", 0).await.id;
        cluster.create_counter("other", 0).await;
        let access = if case == "read access" { Access::Read } else { Access::Write };
        let ttl = Duration::from_secs(if case == "expired" { 30 } else { 3600 });
        let token = cluster.client.issue_token(id, access, ttl).await.unwrap().token;
        let token = if case == "admin" { ADMIN_TOKEN } else { token.expose() };
        let name = if case == "other database" { "other" } else { "orders" };
        let revoke = async {
            sleep(Duration::from_secs(30)).await;
            if case == "revoked" {
                cluster.client.revoke_tokens(id).await.unwrap();
            }
        };
        let (read_time_s, ()) = tokio::join!(measure_read_time_s(&cluster, name, token), revoke);
        assert!(expected_s.contains(&read_time_s), "{case}: the body was read for {read_time_s} s");
    }
}
