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
    assert_eq!(client.delete_database(name.clone()).await, Ok(Default::default()));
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
        let grant = DatabaseGrant::new(DATABASE_ID, Access::Write, expires_at);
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

    // A token that is replaced only after its expiry resumes the writer, with its queued commit.
    let error = writer.submit(Lsn(2), 1, vec![]).unwrap().await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
    assert_eq!(writer.submit(Lsn(3), 1, vec![]).unwrap_err(), error);
    assert_eq!(writer.wait_until_durable(Lsn(2)).await, Err(error));
    client.set_token("wrong".into());
    let error = writer.wait_until_durable(Lsn(2)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
    client.set_token(issue_token(180));
    assert_eq!(writer.submit(Lsn(3), 1, vec![]).unwrap().await, Ok(Lsn(3)));

    // A dropped writer does not resume.
    sleep(Duration::from_secs(60)).await;
    writer.submit(Lsn(4), 1, vec![]).unwrap().await.unwrap_err();
    drop(writer);
    client.set_token(issue_token(240));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.lock_model().list_lsns(), [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn consecutive_calls_share_a_controller_connection_that_closes_after_them() {
    let cluster = MockCluster::start(1).await;
    let client = Client::connect(cluster.create_config()).await.unwrap();
    let _writer = client.open_database(DATABASE_ID).await.unwrap().open_writer().await.unwrap();
    sleep(Duration::from_millis(200)).await;
    assert_eq!(cluster.lock_model().connection_counts["controller-a"], 1);
    assert_eq!(cluster.lock_model().open_connection_counts["controller-a"], 0);
    client.get_database(DATABASE_ID).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn known_database_opens_without_a_controller_unless_it_was_deleted() {
    let cluster = MockCluster::start(1).await;
    let client = Client::new(cluster.create_config()).unwrap();
    let name: DatabaseName = "orders".parse().unwrap();
    cluster.lock_model().owner = "server-b";
    client.open_database(name.clone()).await.unwrap().get_status().await.unwrap();
    cluster.network.crash_host("server-a");
    cluster.network.isolate_host("controller-a");
    cluster.network.crash_host("controller-b");

    let start_time = Instant::now();
    assert_eq!(client.open_database(name.clone()).await.unwrap().get_id(), DATABASE_ID);
    assert!(start_time.elapsed() < Duration::from_millis(50));

    cluster.lock_model().is_deleted = true;
    let error = client.open_database(name).await.unwrap_err();
    assert!(
        error.message.contains("controller-a") && error.message.contains("controller-b"),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn operation_continues_while_the_controller_works_on_it() {
    let cluster = MockCluster::start(1).await;
    let client = Client::connect(cluster.create_config()).await.unwrap();
    cluster.lock_model().unfinished_operation_count = 5;
    client.move_database(DATABASE_ID, "server-a".parse().unwrap()).await.unwrap();
}
