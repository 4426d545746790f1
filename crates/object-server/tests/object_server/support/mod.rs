//! An object server on a temporary directory.

pub mod gateway;
pub mod node;

use std::time::Duration;

use bytes::Bytes;
use pagestore_bucket::{
    Bucket, BucketConfig, BucketError, ObjectVersion, RetryPolicy, WriteOutcome,
};
use pagestore_object_server::{AdminClient, ObjectServer, ObjectServerConfig};
use pagestore_platform::Environment;
use tempfile::TempDir;

/// Only ends a test that would hang. No assertion depends on it.
const HANG_TIMEOUT: Duration = Duration::from_secs(120);
pub const ACCESS_KEY_ID: &str = "test-key";
pub const SECRET_ACCESS_KEY: &str = "test-secret";

pub struct TestServer {
    pub server: ObjectServer,
    pub config: ObjectServerConfig,
    pub directory: TempDir,
}

impl TestServer {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut ObjectServerConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut config = ObjectServerConfig::new(
            directory.path().join("data"),
            ACCESS_KEY_ID,
            SECRET_ACCESS_KEY,
        );
        configure(&mut config);
        let server = ObjectServer::start(config.clone(), &Environment::system()).await.unwrap();
        Self { server, config, directory }
    }

    pub async fn restart(self) -> Self {
        self.server.shut_down().await;
        let server =
            ObjectServer::start(self.config.clone(), &Environment::system()).await.unwrap();
        Self { server, ..self }
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.server.get_address())
    }

    pub fn get_bucket_config(&self) -> BucketConfig {
        BucketConfig::new(self.get_url(), ACCESS_KEY_ID, SECRET_ACCESS_KEY)
    }

    pub fn connect(&self) -> Bucket {
        connect_bucket(&self.get_bucket_config())
    }

    pub fn create_admin_client(&self) -> AdminClient {
        let address = self.server.get_address();
        AdminClient::new(&Environment::system(), address, ACCESS_KEY_ID, SECRET_ACCESS_KEY)
    }
}

/// Returns a client whose requests do not time out on a slow machine.
pub fn connect_bucket(config: &BucketConfig) -> Bucket {
    let policy = RetryPolicy { request_timeout: HANG_TIMEOUT, ..RetryPolicy::default() };
    Bucket::connect(config).unwrap().with_retry_policy(policy)
}

pub fn generate_content(size: usize) -> Bytes {
    let mut content = vec![0; size];
    rand::fill(&mut content[..]);
    content.into()
}

#[track_caller]
pub fn expect_written(result: Result<WriteOutcome, BucketError>) -> ObjectVersion {
    match result {
        Ok(WriteOutcome::Written(version)) => version,
        other => panic!("expected a successful write, got {other:?}"),
    }
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(HANG_TIMEOUT, polling).await.expect("the condition stays false");
}
