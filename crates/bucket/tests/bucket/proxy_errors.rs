//! Error responses that come from a proxy in front of the store.

use std::time::Duration;

use pagestore_bucket::{Bucket, BucketConfig, BucketError, RetryPolicy};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

/// Connects to a server that answers one request per element of `bodies`, with `status`.
pub async fn connect_to_mock(status: &'static str, bodies: &'static [&'static str]) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        for body in bodies {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let headers = format!("Content-Length: {}\r\nConnection: close", body.len());
            let response = format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}");
            lines.get_mut().write_all(response.as_bytes()).await.unwrap();
        }
    });
    Bucket::connect(&BucketConfig::new(url, "key", "secret")).unwrap()
}

#[tokio::test]
async fn a_404_without_no_such_key_is_not_an_absent_key() {
    let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
    let bucket = connect_to_mock("404 Not Found", &["404 page not found", ""])
        .await
        .with_retry_policy(policy);
    assert!(matches!(bucket.get("key").await, Err(BucketError::Unavailable { .. })));
    assert!(matches!(bucket.get_range("key", 0..1).await, Err(BucketError::Unavailable { .. })));
}

#[tokio::test]
async fn a_404_without_no_such_key_is_retried() {
    let bucket = connect_to_mock("404 Not Found", &["404 page not found", NO_SUCH_KEY]).await;
    assert!(bucket.get("key").await.unwrap().is_none());
    assert_eq!(bucket.get_statistics().get.request_count, 2);
}
