//! An application that has a token for a name prefix.

use std::time::Duration;

use pagestore_client::{
    Access, ApiError, Client, ClientConfig, DatabaseName, ErrorCode, PrefixRights,
};
use pagestore_local_cluster::Role;
use rusqlite::{Connection, ffi::*};

use crate::support::*;

const TTL: Duration = Duration::from_secs(3600);
const ALL_RIGHTS: PrefixRights =
    PrefixRights { access: Some(Access::Write), can_create: true, can_issue: true };
const SCHEMA: &str = "CREATE TABLE items AS SELECT 1 AS value";
const UPDATE: &str = "UPDATE items SET value = value + 1";

fn parse_name(name: &str) -> DatabaseName {
    name.parse().unwrap()
}

fn issue_token(cluster: &TestCluster, rights: PrefixRights) -> (u64, String, Client) {
    let issuance = cluster.client.issue_prefix_token(parse_name("app-"), rights, TTL);
    let issued = cluster.runtime.block_on(issuance).unwrap();
    let client = Client::new(ClientConfig::new(&cluster.url, issued.token.clone())).unwrap();
    (issued.info.id, issued.token.expose().to_owned(), client)
}

fn open_connection(cluster: &TestCluster, name: &str, token: &str) -> rusqlite::Result<Connection> {
    Connection::open(cluster.create_uri_with_token(name, token, ""))
}

#[track_caller]
fn assert_denied<T>(result: Result<T, ApiError>) {
    assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::PermissionDenied));
}

#[test]
fn a_prefix_token_has_only_its_names_and_rights() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("billing", "").execute_batch(SCHEMA).unwrap();
    let (_, token, client) = issue_token(&cluster, ALL_RIGHTS);
    let read_rights = PrefixRights { access: Some(Access::Read), ..Default::default() };
    let (_, read_token, read_client) = issue_token(&cluster, read_rights);
    let (_, _, issuer) = issue_token(&cluster, PrefixRights { can_issue: true, ..read_rights });
    for name in ["app-1", "app-2"] {
        open_connection(&cluster, name, &token).unwrap().execute_batch(SCHEMA).unwrap();
        let reader = open_connection(&cluster, name, &read_token).unwrap();
        assert_eq!(query_value::<i64>(&reader, "SELECT value FROM items"), 1);
        assert_failure(&reader, UPDATE, SQLITE_READONLY);
    }
    assert!(open_connection(&cluster, "billing", &token).is_err());
    let (billing, name) = (cluster.open_database("billing"), parse_name("app-1"));
    cluster.runtime.block_on(async {
        assert_eq!(client.list_all_databases(true).await.unwrap().len(), 2);
        assert_denied(client.reopen_database(&billing).get_status().await);
        assert_denied(client.get_database(parse_name("absent")).await);
        assert_denied(client.create_database(parse_name("other"), Default::default()).await);
        assert_denied(client.issue_token(billing.get_id(), Access::Read, TTL).await);
        assert_denied(client.issue_prefix_token(parse_name("app-"), ALL_RIGHTS, TTL).await);
        assert_denied(client.rename_database(name.clone(), parse_name("app-3")).await);
        assert_denied(client.list_servers().await);
        assert_denied(client.initialize_cluster().await);
        assert_denied(client.describe_store().await);
        assert_denied(read_client.create_database(parse_name("app-3"), Default::default()).await);
        assert_denied(read_client.issue_token(name.clone(), Access::Read, TTL).await);
        assert_denied(issuer.issue_token(name.clone(), Access::Write, TTL).await);
        let issued = issuer.issue_token(name.clone(), Access::Read, 9 * TTL).await.unwrap();
        let tokens = cluster.client.list_prefix_tokens().await.unwrap();
        assert!(tokens.iter().any(|token| token.expires_at == issued.grant.expires_at));

        assert_denied(cluster.client.rename_database(billing.get_id(), parse_name("app-3")).await);
        assert_denied(cluster.client.rename_database(name.clone(), parse_name("other")).await);
        cluster.client.rename_database(name, parse_name("app-3")).await.unwrap();
    });
}

#[test]
fn a_revocation_ends_open_connections_and_issued_tokens_but_spares_other_prefix_tokens() {
    let cluster = TestCluster::start(1);
    let [(id, token, client), (_, other_token, _)] =
        [(); 2].map(|()| issue_token(&cluster, ALL_RIGHTS));
    let revoked = open_connection(&cluster, "app-1", &token).unwrap();
    revoked.execute_batch(SCHEMA).unwrap();
    let issuance = client.issue_token(parse_name("app-1"), Access::Write, TTL);
    let issued_token = cluster.runtime.block_on(issuance).unwrap().token;
    let [issued, other] = [issued_token.expose(), &other_token]
        .map(|token| open_connection(&cluster, "app-1", token).unwrap());
    issued.execute_batch(UPDATE).unwrap();
    other.execute_batch(UPDATE).unwrap();
    cluster.runtime.block_on(async {
        cluster.client.revoke_prefix_token(id).await.unwrap();
        let controller = cluster.processes.get_node(Role::Controller, 0);
        controller.stop().await.unwrap();
        controller.start().await.unwrap();
        assert_eq!(cluster.client.list_prefix_tokens().await.unwrap().len(), 1);
    });
    for connection in [revoked, issued] {
        assert_failure(&connection, UPDATE, SQLITE_PERM);
        assert_last_error(&connection, "revoked");
    }
    assert!(open_connection(&cluster, "app-2", &token).is_err());
    other.execute_batch(UPDATE).unwrap();
    assert_eq!(query_value::<i64>(&other, "SELECT value FROM items"), 4);
}
