//! Controller calls, configuration and tokens.

use std::time::Duration;

use pagestore_client::*;
use pagestore_types::Timestamp;
use tokio::time::{Instant, sleep};

use crate::mock_cluster::{DATABASE_ID, Fault, MockCluster};

#[tokio::test(start_paused = true)]
async fn standby_is_skipped_and_found_again_after_a_takeover() {
    let cluster = MockCluster::start(1).await;
    cluster.lock_model().active_controller = "controller-b";
    let client = Client::connect(cluster.create_config()).await.unwrap();
    client.get_database(DATABASE_ID).await.unwrap();
    client.get_database(DATABASE_ID).await.unwrap();
    assert_eq!(cluster.lock_model().get_request_count("controller-a"), 1);

    cluster.network.set_paused("controller-b", true);
    cluster.lock_model().active_controller = "controller-a";
    let start_time = Instant::now();
    client.get_database(DATABASE_ID).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn deletion_succeeds_when_its_response_is_lost() {
    let cluster = MockCluster::start(1).await;
    let client = Client::new(cluster.create_config()).unwrap();
    let name: DatabaseName = "orders".parse().unwrap();
    cluster.lock_model().faults.push_back(Fault::LoseResponse);
    assert_eq!(client.delete_database(name.clone()).await, Ok(()));
    assert_eq!(client.delete_database(name).await.unwrap_err().code, ErrorCode::DatabaseNotFound);
}

#[tokio::test(start_paused = true)]
async fn wrong_token_and_wrong_address_fail_without_retries() {
    let cluster = MockCluster::start(1).await;
    let start_time = Instant::now();
    let config = ClientConfig { token: "wrong".into(), ..cluster.create_config() };
    assert_eq!(Client::connect(config).await.unwrap_err().code, ErrorCode::Unauthenticated);

    let config =
        ClientConfig { controller_urls: vec!["controller-a:2".into()], ..cluster.create_config() };
    assert!(Client::connect(config).await.unwrap_err().message.starts_with("controller-a:2: "));
    assert!(start_time.elapsed() < Duration::from_millis(50));
}

#[test]
fn malformed_url_and_https_without_tls_are_refused() {
    for url in
        ["", "host", "http://host:70000", "ftp://host:1", "http://host:1/v1", "https://host:1"]
    {
        let error = Client::new(ClientConfig::new(url, "token")).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument, "{url}");
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_token_keeps_a_writer_working_after_the_first_expires() {
    let cluster = MockCluster::start(1).await;
    let config = cluster.create_config();
    let now = config.environment.get_wall_time();
    let issue_token = |ttl_s: u64| {
        let expires_at = Timestamp(now.0 + ttl_s * 1_000_000);
        let grant = DatabaseGrant { database_id: DATABASE_ID, access: Access::Write, expires_at };
        cluster.authenticator.issue_token(grant)
    };
    let client = Client::new(ClientConfig { token: issue_token(60), ..config }).unwrap();
    let database = client.open_database(DATABASE_ID).await.unwrap();
    let writer = database.open_writer().await.unwrap();

    client.set_token(issue_token(120));
    sleep(Duration::from_secs(61)).await;
    assert_eq!(writer.submit(Lsn(1), 1, vec![]).unwrap().await, Ok(Lsn(1)));
    sleep(Duration::from_secs(60)).await;
    assert_eq!(database.read_page(0, Lsn(1)).await.unwrap_err().code, ErrorCode::Unauthenticated);
}
