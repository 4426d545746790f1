//! What the status page reads: the load in the cluster's status, and the name of an id.

use pagestore_protocol::control::{ServerLoad, ServerState};
use serde_json::json;

use crate::harness::*;

/// Returns the index of the server in each entry of `busiest_databases`.
async fn list_busy_servers(cluster: &Cluster) -> Vec<usize> {
    let info = cluster.client.get_cluster().await.unwrap();
    info.busiest_databases.iter().map(|database| parse_server_index(&database.server)).collect()
}

async fn create_busy_database(cluster: &Cluster) -> Counter {
    let mut counter = cluster.create_counter("orders", 0).await;
    wait_until(async || {
        counter.increment().await.unwrap();
        list_busy_servers(cluster).await == [0]
    })
    .await;
    counter
}

#[tokio::test(start_paused = true)]
async fn a_dead_server_has_no_busy_database() {
    for server_count in [1, 2] {
        let mut cluster = Cluster::start(server_count).await;
        create_busy_database(&cluster).await;
        cluster.kill_server(0).await;
        wait_until(async || cluster.get_server(0).await.state != ServerState::Active).await;
        assert_eq!(list_busy_servers(&cluster).await, [0; 0]);
        assert_eq!(cluster.get_server(0).await.load, ServerLoad::default());
    }
}

#[tokio::test(start_paused = true)]
async fn a_moved_database_is_not_busy_on_its_source() {
    let cluster = Cluster::start(2).await;
    create_busy_database(&cluster).await;
    cluster.client.move_database(parse_name("orders"), get_server_id(1)).await.unwrap();
    assert!(!list_busy_servers(&cluster).await.contains(&0));
}

#[tokio::test(start_paused = true)]
async fn a_listing_by_id_has_the_current_name_until_the_deletion() {
    let cluster = Cluster::start(1).await;
    let call =
        async |method, uri: &str, body| cluster.call_http_api(CONTROLLER, method, uri, body).await;
    let id = call("PUT", "/v1/databases/orders", "").await["id"].take();
    let uri = format!("/v1/databases?id={}", id.as_str().unwrap());
    call("PATCH", "/v1/databases/orders", r#"{"name": "archive"}"#).await;
    call("PUT", "/v1/databases/orders", "").await;
    assert_eq!(call("GET", &uri, "").await["databases"][0]["name"], "archive");
    let refusal = call("GET", &format!("{uri}&contains=a"), "").await;
    assert_eq!(refusal["error"]["code"], "invalid_argument");
    call("DELETE", "/v1/databases/archive", "").await;
    assert_eq!(call("GET", &uri, "").await["databases"], json!([]));
}
