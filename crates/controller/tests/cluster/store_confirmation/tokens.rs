//! The tokens from before the acceptance of a store.

use pagestore_client::Access;
use pagestore_protocol::{Authenticator, Connection};
use pagestore_store_identity::restore_markers;
use pagestore_types::{ClusterId, ErrorCode, Secret, envelope::FormatLevel};

use super::*;
use crate::tokens::issue_prefix_token;

/// Returns a database token and a prefix token.
async fn issue_tokens(cluster: &Cluster, counter: &Counter) -> [Secret; 2] {
    let issue = cluster.client.issue_token(counter.id, Access::Read, Duration::from_secs(3600));
    [issue.await.unwrap().token, issue_prefix_token(cluster, 3600).await.token]
}

async fn check_tokens(cluster: &Cluster, counter: &Counter, tokens: &[Secret], is_valid: bool) {
    let info = cluster.client.get_database(counter.id).await.unwrap();
    for token in tokens {
        let client = create_client(&cluster.network, token.expose());
        let result = client.open_database_from_info(info.clone()).get_status().await;
        assert_eq!(get_error_code(result), (!is_valid).then_some(ErrorCode::Unauthenticated));
    }
}

#[tokio::test(start_paused = true)]
async fn a_veto_after_the_acceptance_ends_only_the_tokens_from_before_it() {
    // Server 1 has lost its disk. If it runs, it has the database when server 0 starts.
    for (is_older_copy, has_running_server) in [(true, false), (true, true), (false, true)] {
        let (mut deployment, mut counter) = Deployment::start(1, 0).await;
        let earlier_tokens = issue_tokens(&deployment.cluster, &counter).await;
        let copy = deployment.copy_and_commit(&mut counter).await;
        deployment.kill_all_nodes().await;
        if is_older_copy {
            deployment.restore_objects(&copy, "");
        }
        deployment.start_nodes(has_running_server.then_some(1)).await;
        deployment.accept_store().await;
        sleep(3 * SETTLING_TIME).await;
        let later_tokens = issue_tokens(&deployment.cluster, &counter).await;
        deployment.start_servers([0]).await;
        if has_running_server {
            sleep(Duration::from_secs(60)).await;
        }
        for _ in 0..2 {
            let cluster = &deployment.cluster;
            check_tokens(cluster, &counter, &earlier_tokens, !is_older_copy).await;
            check_tokens(cluster, &counter, &later_tokens, true).await;
            let listing = cluster.client.list_prefix_tokens().await.unwrap();
            assert_eq!(
                listing.iter().filter(|it| it.is_revoking).count(),
                usize::from(is_older_copy)
            );
            let indexes = deployment.running_servers.clone();
            deployment.kill_all_nodes().await;
            deployment.start_nodes(indexes).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_just_before_a_revocation_and_a_shutdown_is_vetoed() {
    for delay_ms in [0, 250, 500, 750] {
        let (mut deployment, counter) = Deployment::start(1, 0).await;
        sleep(SETTLING_TIME + Duration::from_millis(delay_ms)).await;
        let copy = copy_store(&deployment.cluster.store);
        deployment.cluster.client.revoke_tokens(counter.id).await.unwrap();
        deployment.cluster.terminate_controller(CONTROLLER).await;
        deployment.cluster.terminate_server(deployment.running_servers.remove(0)).await;
        deployment.restore_objects(&copy, "");
        deployment.start_nodes([0]).await;
        let description = deployment.cluster.client.describe_store().await.unwrap();
        assert!(description.has_veto, "delay_ms {delay_ms}: {description:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_node_refuses_a_valid_token_only_retryably() {
    let (mut deployment, mut counter) = Deployment::start(2, 0).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([0, 1]).await;
    deployment.accept_store().await;
    sleep(SETTLING_TIME).await;
    let tokens = issue_tokens(&deployment.cluster, &counter).await;
    deployment.kill_all_nodes().await;
    deployment.start_nodes([0]).await;
    let environment = Environment::simulated(&deployment.cluster.network, "client");
    for (host, token) in
        [("server-0", &tokens[0]), (CONTROLLER, &tokens[0]), (CONTROLLER, &tokens[1])]
    {
        let result = Connection::connect(&environment, &format!("{host}:1"), token).await;
        let error = result.map(drop).unwrap_err();
        assert!(error.is_retryable() && error.message.contains("has not started"), "{error}");
    }
    deployment.start_servers([1]).await;
    check_tokens(&deployment.cluster, &counter, &tokens, true).await;
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_keeps_the_holds_of_the_admin_token() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    counter.database.hold_version(1, Lsn(1), Duration::from_secs(3600)).await.unwrap();
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([0]).await;
    deployment.accept_store().await;
    counter.database.compact().await.unwrap();
    sleep(6 * SETTLING_TIME).await;
    let holds = deployment.cluster.get_manifest(counter.id).await.version_holds;
    assert!(holds.iter().any(|hold| hold.id == 1), "{holds:?}");
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_reports_a_veto_that_arrives_during_it() {
    let (mut deployment, mut counter) = Deployment::start(1, 0).await;
    let tokens = issue_tokens(&deployment.cluster, &counter).await;
    let copy = deployment.copy_and_commit(&mut counter).await;
    deployment.kill_all_nodes().await;
    deployment.restore_objects(&copy, "");
    deployment.start_nodes([]).await;
    let client = create_client(&deployment.cluster.network, ADMIN_TOKEN);
    let description = client.describe_store().await.unwrap();
    assert!(!description.has_veto);
    let filter = RequestFilter::new(RequestKind::Put, "token-salt/");
    let stall = deployment.cluster.store.intercept_requests(filter, Interception::Stall);
    // The node that vetoes never returns, so only the acceptance can end the tokens.
    let veto_store = async {
        stall.wait_until_reached().await;
        let files = deployment.files["server-0"].clone();
        deployment.cluster.start_server_with(0, |it| it.sentinel_files = Some(files));
        sleep(Duration::from_secs(1)).await;
        deployment.cluster.kill_server(0).await;
        stall.release();
    };
    assert!(futures::join!(client.accept_store(&description), veto_store).0.unwrap().has_veto);
    deployment.start_servers([1]).await;
    check_tokens(&deployment.cluster, &counter, &tokens, false).await;
}

#[tokio::test(start_paused = true)]
async fn only_an_acceptance_that_ends_tokens_makes_earlier_releases_refuse_the_store() {
    for (is_older_copy, is_veto_late) in [(false, true), (true, false), (true, true)] {
        let (mut deployment, mut counter) = Deployment::start(1, 0).await;
        let copy = deployment.copy_and_commit(&mut counter).await;
        deployment.kill_all_nodes().await;
        if is_older_copy {
            deployment.restore_objects(&copy, "");
        }
        deployment.start_nodes((!is_veto_late).then_some(0)).await;
        deployment.accept_store().await;
        deployment.start_servers(is_veto_late.then_some(0)).await;
        let marker = deployment.cluster.store.get_object("cluster").unwrap();
        let expected_version: u32 = if is_older_copy { 3 } else { 2 };
        assert_eq!(marker[4..8], expected_version.to_le_bytes());
        let store = copy_store(&deployment.cluster.store);
        store.remove_object("cluster");
        let environment = Environment::simulated(&deployment.cluster.network, "operator");
        let fallback = Some((ClusterId(1), FormatLevel::LATEST));
        restore_markers(&store.connect(), &environment, fallback).await.unwrap();
        assert_eq!(store.get_object("cluster").unwrap()[4..8], expected_version.to_le_bytes());
        // A standby of any release compares this id before it takes over.
        let connection = deployment.cluster.connect("server-0").await.unwrap();
        let key_id =
            connection.call_server(counter.id, ServerRequest::GetSigningKeyId, SETTLING_TIME);
        assert_eq!(
            key_id.await,
            Ok(Authenticator::parse(ADMIN_TOKEN).unwrap().get_signing_key_id())
        );
    }
}
