//! What the HTTP API refuses before it acts.

use std::{sync::mpsc, time::Duration};

use axum::{
    body::Body,
    http::{Request, StatusCode, header},
};
use pagestore_client::{ClientConfig, DatabaseSelector};
use pagestore_platform::Environment;
use pagestore_protocol::{Access, Authenticator};
use tower::ServiceExt;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn every_call_refuses_an_unknown_query_parameter_or_field() {
    let cluster = Cluster::start(1).await;
    cluster.create_counter("orders", 0).await;
    let document = cluster.call_http_api(CONTROLLER, "GET", "/openapi.json", "").await;
    // This cluster has no backup service.
    let paths = document["paths"].as_object().unwrap().iter();
    let mut accepted_calls = Vec::new();
    for (path, operations) in paths.filter(|(path, _)| !path.starts_with("/v1/backups")) {
        let path = path.replace("{name}", "orders").replace("{id}", "server-0");
        let path = path.replace("{token_id}", "7").replace("{page}", "0");
        for method in operations.as_object().unwrap().keys().map(|key| key.to_uppercase()) {
            let body = match (method.as_str(), path.as_str()) {
                ("PATCH", "/v1/cluster") => r#"{"is_rebalance_paused": true}"#,
                ("POST", "/v1/databases/orders/rewind") => r#"{"lsn": 1}"#,
                _ => "",
            };
            let query = if path.ends_with("/version") { "unknown=1&lsn=1" } else { "unknown=1" };
            let mut inputs = vec![(format!("{path}?{query}"), body)];
            inputs.extend((method != "GET").then(|| (path.clone(), r#"{"unknown": 1}"#)));
            for (uri, body) in inputs {
                let reply = cluster.call_http_api(CONTROLLER, &method, &uri, body).await;
                let message = reply["error"]["message"].as_str().unwrap_or_default();
                if !message.contains("unknown") && !message.contains("missing") {
                    accepted_calls.push(format!("{method} {uri} {body}: {reply}"));
                }
            }
        }
    }
    assert_eq!(accepted_calls, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_database_token_causes_no_local_lookup_of_another_database() {
    let cluster = Cluster::start(1).await;
    let own_id = cluster.create_counter("own", 0).await.id;
    let other_id = cluster.create_counter("other", 0).await.id;
    let issuance = cluster.client.issue_token(own_id, Access::Read, Duration::from_secs(60));
    let authorization = format!("Bearer {}", issuance.await.unwrap().token.expose());
    let config = ClientConfig {
        environment: Environment::simulated(&cluster.network, "client"),
        ..ClientConfig::new(&format!("{CONTROLLER}:1"), "")
    };
    let (sender, selected_ids) = mpsc::channel();
    let lookup = move |selector: &DatabaseSelector| {
        sender.send(selector.id).unwrap();
        None
    };
    let authenticator = Authenticator::parse(ADMIN_TOKEN).unwrap();
    let router = pagestore_http_api::create_router(config, authenticator, None, lookup);
    for (path, expected_status) in [
        ("own".into(), StatusCode::OK),
        ("other".into(), StatusCode::FORBIDDEN),
        ("unused".into(), StatusCode::FORBIDDEN),
        (format!("other?id={other_id}"), StatusCode::FORBIDDEN),
    ] {
        let request = Request::get(format!("/v1/databases/{path}"))
            .header(header::AUTHORIZATION, &authorization)
            .body(Body::empty());
        let response = router.clone().oneshot(request.unwrap()).await.unwrap();
        assert_eq!(response.status(), expected_status, "{path}");
    }
    assert_eq!(Vec::from_iter(selected_ids.try_iter()), [Some(own_id); 3]);
}
