//! No holder of tokens keeps another tenant from connecting to a full server.

use std::time::Duration;

use pagestore_protocol::{Access, DatabaseGrant, RequestId};
use pagestore_types::{DatabaseId, Timestamp};
use tokio::time::{sleep, timeout};

use crate::support::*;

const MAX_CONNECTIONS: usize = 32;
const UNRESERVED_COUNT: usize = 28;

async fn start_server() -> TestServer {
    TestServer::start_simulated(|settings| settings.max_connections = MAX_CONNECTIONS).await
}

async fn connect_tenant(node: &TestServer, id: DatabaseId) -> Option<TestClient> {
    let grant = DatabaseGrant::new(id, Access::Read, Timestamp(u64::MAX));
    let token = create_authenticator().issue_token(grant);
    let mut client = node.connect_with_token(token.expose()).await.ok()?;
    let refusal = client.receive(RequestId::CONNECTION);
    timeout(Duration::from_millis(10), refusal).await.err().map(|_| client)
}

async fn connect_new_tenants(node: &TestServer) -> (Vec<DatabaseId>, Vec<TestClient>) {
    let (mut ids, mut clients) = (Vec::new(), Vec::new());
    for _ in 0..UNRESERVED_COUNT {
        ids.push(node.create_database(1).await);
    }
    for &id in &ids {
        clients.push(connect_tenant(node, id).await.unwrap());
    }
    (ids, clients)
}

#[tokio::test(start_paused = true)]
async fn revoked_tokens_of_many_databases_displace_no_other_tenant() {
    let node = start_server().await;
    let other_id = node.create_database(1).await;
    let (ids, mut clients) = connect_new_tenants(&node).await;
    for &id in &ids {
        let engine = node.server.get_engine();
        engine.get_attachment(id).unwrap().revocations.raise_token_generation(1).await.unwrap();
    }
    let mut other_clients = Vec::new();
    for _ in 0..3 {
        other_clients.push(connect_tenant(&node, other_id).await.expect("the tenant is refused"));
    }
    for &id in ids.iter().cycle().take(1000) {
        clients.extend(connect_tenant(&node, id).await);
    }
    for client in &mut other_clients {
        assert_eq!(client.get_durable_lsn(other_id).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn valid_tokens_of_many_databases_keep_no_other_tenant_out_for_long() {
    let node = start_server().await;
    let other_id = node.create_database(1).await;
    let _tenants = connect_new_tenants(&node).await;
    sleep(Duration::from_secs(5)).await;
    let mut client = connect_tenant(&node, other_id).await.expect("the tenant is refused");
    assert_eq!(client.get_durable_lsn(other_id).await, 1);
    // A tenant that has a connection displaces no equal one.
    assert!(connect_tenant(&node, other_id).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_tenant_gets_its_share_although_the_admin_token_has_filled_the_reserve() {
    let node = start_server().await;
    let (other_id, mut clients) = (node.create_database(1).await, Vec::new());
    let id = node.create_database(1).await;
    for _ in 0..8 {
        clients.push(node.connect().await);
    }
    for _ in 0..MAX_CONNECTIONS {
        clients.extend(connect_tenant(&node, id).await);
    }
    assert_eq!(clients.len(), MAX_CONNECTIONS);
    let mut other_clients = Vec::new();
    for _ in 0..MAX_CONNECTIONS {
        other_clients.extend(connect_tenant(&node, other_id).await);
    }
    assert_eq!(other_clients.len(), (MAX_CONNECTIONS - 8) / 2);
    sleep(Duration::from_secs(5)).await;
    for client in &mut other_clients {
        assert_eq!(client.get_durable_lsn(other_id).await, 1);
    }
    assert!(node.connect_with_token(ADMIN_TOKEN).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_connection_to_an_unattached_database_outlasts_the_attempts_of_other_tenants() {
    let node = start_server().await;
    let (large_id, other_id) = (node.create_database(1).await, node.create_manifest().await);
    let mut clients = Vec::new();
    for _ in 0..UNRESERVED_COUNT {
        clients.push(connect_tenant(&node, large_id).await.unwrap());
    }
    let mut client = connect_tenant(&node, other_id).await.expect("the tenant is refused");
    // The second tenant has no attached database either.
    for id in [large_id, DatabaseId(1), large_id] {
        clients.extend(connect_tenant(&node, id).await);
    }
    assert_eq!(client.get_durable_lsn(other_id).await, 0);
}
