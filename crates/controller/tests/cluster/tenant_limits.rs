//! What one tenant can take of a controller's memory and connections.

use std::time::Duration;

use futures::future::join_all;
use pagestore_client::{Access, PrefixRights};
use pagestore_platform::Environment;
use pagestore_protocol::{Connection, control::ControllerRequest};
use pagestore_types::{ErrorCode, Secret};
use serde_json::Value;
use tokio::time::sleep;

use crate::harness::*;

const TTL: Duration = Duration::from_secs(3600);

async fn issue_prefix_token(cluster: &Cluster, prefix: &str) -> (u64, Secret) {
    let rights = PrefixRights { access: Some(Access::Write), can_create: true, can_issue: false };
    let issued = cluster.client.issue_prefix_token(parse_name(prefix), rights, TTL).await.unwrap();
    (issued.info.id, issued.token)
}

async fn connect_with_token(cluster: &Cluster, token: &Secret) -> Connection {
    let environment = Environment::simulated(&cluster.network, "client");
    Connection::connect(&environment, &format!("{CONTROLLER}:1"), token).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_requests_of_a_token_share_a_budget_across_connections() {
    let cluster = Cluster::start(1).await;
    let (_, token) = issue_prefix_token(&cluster, "a").await;
    let other = create_client(&cluster.network, issue_prefix_token(&cluster, "b").await.1.expose());
    let connections = join_all((0..40).map(|_| connect_with_token(&cluster, &token))).await;
    // The creation does not finish, so every request for its name stays in progress.
    let pause = cluster.pause_at("create.before_manifest", None);
    let request =
        ControllerRequest::CreateDatabase { name: parse_name("a"), options: Default::default() };
    let calls = (connections.iter().cycle().take(20_000))
        .map(|connection| connection.call_controller::<Value>(request.clone(), TTL));
    let use_other_token = async {
        sleep(Duration::from_secs(1)).await;
        other.list_databases(None, None, false).await.unwrap();
        pause.release();
    };
    let codes = Vec::from_iter(
        tokio::join!(join_all(calls), use_other_token).0.into_iter().map(get_error_code),
    );
    let served_count = codes.iter().filter(|code| code.is_none()).count();
    assert!((1000..=2048).contains(&served_count), "{served_count}");
    assert!(codes.iter().flatten().all(|&code| code == ErrorCode::Throttled));
    connections[0].call_controller::<Value>(request, TTL).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_name_locks_of_a_token_are_limited_and_end_with_it() {
    let cluster = Cluster::start(1).await;
    let (id, token) = issue_prefix_token(&cluster, "a").await;
    let other = create_client(&cluster.network, issue_prefix_token(&cluster, "a").await.1.expose());
    let connection = connect_with_token(&cluster, &token).await;
    let lock_name = async |index: usize, duration_ms| {
        let name = parse_name(&format!("a{index}"));
        let request = ControllerRequest::LockName { name, holder_id: 1, duration_ms };
        get_error_code(connection.call_controller::<Value>(request, TTL).await)
    };
    for duration_ms in [30_000, 60_000] {
        sleep(Duration::from_secs(32)).await;
        for index in 0..4096 {
            assert_eq!(lock_name(index + usize::from(duration_ms), duration_ms).await, None);
        }
        assert_eq!(lock_name(0, duration_ms).await, Some(ErrorCode::Throttled));
    }
    assert_eq!(lock_name(60_000, 60_000).await, None);
    assert!(other.lock_name(parse_name("a0"), 2, 1000).await.unwrap().is_granted);
    assert!(!other.lock_name(parse_name("a60000"), 2, 1000).await.unwrap().is_granted);
    cluster.client.revoke_prefix_token(id).await.unwrap();
    assert!(other.lock_name(parse_name("a60000"), 2, 1000).await.unwrap().is_granted);
}
