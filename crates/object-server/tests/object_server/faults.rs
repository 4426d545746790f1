//! Fault injection, and how the S3 backend of `Bucket` handles each fault.

use std::time::Duration;

use crate::support::{TestServer, expect_written, generate_content, wait_until};
use pagestore_bucket::{BucketError, RetryPolicy};
use pagestore_object_server::{
    AdminError, FaultAction, FaultRule, Faults, OperationKind, RequestLogEntry,
};

fn create_faults(action: FaultAction, probability: f64) -> Faults {
    Faults { rules: vec![FaultRule::new(action, probability)], stall_ms: 20, ..Faults::default() }
}

#[tokio::test]
async fn operations_succeed_despite_each_fault() {
    use FaultAction::{Conflict, InternalError, LostResponse, SlowDown, Stall, TruncatedBody};

    let server = TestServer::start().await;
    let policy = RetryPolicy { retry_period: Duration::from_secs(60), ..RetryPolicy::default() };
    let (bucket, admin) =
        (server.connect().with_retry_policy(policy), server.create_admin_client());
    for action in [Conflict, InternalError, LostResponse, SlowDown, Stall, TruncatedBody] {
        admin.set_faults(&create_faults(action, 0.3)).await.unwrap();
        let final_count = admin.get_statistics().await.unwrap().injected_fault_count + 15;
        while admin.get_statistics().await.unwrap().injected_fault_count < final_count {
            let content = generate_content(100_000);
            let version = expect_written(bucket.create("key", "first").await);
            expect_written(bucket.replace("key", &version, content.clone()).await);
            assert!(bucket.get("key").await.unwrap().unwrap().content == content, "{action:?}");
            assert_eq!(bucket.list("").await.unwrap().len(), 1, "{action:?}");
            bucket.delete(&["key".to_owned()]).await.unwrap();
        }
    }
}

#[tokio::test]
async fn only_some_failed_requests_take_effect() {
    use FaultAction::{Conflict, InternalError, LostResponse, SlowDown};

    let server = TestServer::start().await;
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let (bucket, admin) =
        (server.connect().with_retry_policy(policy), server.create_admin_client());
    for action in [Conflict, InternalError, SlowDown, LostResponse] {
        let rule = FaultRule {
            operation: Some(OperationKind::Put),
            key_substring: "faulty".to_owned(),
            ..FaultRule::new(action, 1.0)
        };
        admin.set_faults(&Faults { rules: vec![rule], ..Faults::default() }).await.unwrap();
        let result = bucket.create("faulty", "content").await;
        assert!(matches!(result, Err(BucketError::Unavailable { .. })), "{action:?}: {result:?}");
        assert_eq!(bucket.get("faulty").await.unwrap().is_some(), action == LostResponse);
        bucket.put("other", "content").await.unwrap();
    }
}

#[tokio::test]
async fn outage_holds_requests_and_applies_them_after_the_client_has_left() {
    let server = TestServer::start().await;
    let (bucket, admin) = (server.connect(), server.create_admin_client());
    admin.set_outage(true).await.unwrap();
    tokio::select! {
        result = bucket.put("key", "content") => panic!("answered during the outage: {result:?}"),
        () = wait_until(async || admin.get_statistics().await.unwrap().request_count == 1) => {}
    }
    assert_eq!(admin.get_statistics().await.unwrap().object_count, 0);
    admin.set_outage(false).await.unwrap();
    wait_until(async || bucket.get("key").await.unwrap().is_some()).await;
}

#[tokio::test]
async fn invalid_faults_change_nothing() {
    let server = TestServer::start_with(|config| config.latency_ms = 0.5).await;
    let admin = server.create_admin_client();
    let negative_latency = Faults { latency_ms: -1.0, ..Faults::default() };
    for faults in [create_faults(FaultAction::Stall, 1.5), negative_latency] {
        let result = admin.set_faults(&faults).await;
        assert!(matches!(result, Err(AdminError::Rejected { status: 400, .. })), "{result:?}");
    }
    assert_eq!(admin.get_faults().await.unwrap(), Faults { latency_ms: 0.5, ..Faults::default() });
}

#[tokio::test]
async fn records_requests_in_the_log_and_the_statistics() {
    let server = TestServer::start_with(|it| it.request_log = Some(it.data_dir.join("log"))).await;
    let bucket = server.connect();
    bucket.put("a", "12345").await.unwrap();
    bucket.put("b", "123").await.unwrap();
    bucket.delete(&["b".to_owned(), "c".to_owned()]).await.unwrap();

    let statistics = server.create_admin_client().get_statistics().await.unwrap();
    assert_eq!(
        (statistics.object_count, statistics.stored_bytes, statistics.request_count),
        (1, 5, 3)
    );
    let text = std::fs::read_to_string(server.config.request_log.unwrap()).unwrap();
    let entries: Vec<_> = (text.lines().map(|line| serde_json::from_str(line).unwrap()))
        .map(|entry: RequestLogEntry| format!("{:?} {}", entry.operation, entry.keys.join(" ")))
        .collect();
    assert_eq!(entries, ["Put pagestore/a", "Put pagestore/b", "Delete pagestore/b pagestore/c"]);
}
