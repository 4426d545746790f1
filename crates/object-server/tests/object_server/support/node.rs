//! The part of a running node that checks its stores.

use std::{future::ready, ops::Deref, sync::Arc};

use pagestore_bucket::Bucket;
use pagestore_platform::Environment;
use pagestore_protocol::Authenticator;
use pagestore_store_identity::{StoreIdentity, create_cluster};

pub struct TestNode {
    pub bucket: Bucket,
    pub identity: Arc<StoreIdentity>,
}

impl TestNode {
    /// Creates the cluster if necessary, and takes its store for the current one.
    pub async fn start(bucket: Bucket) -> Self {
        create_cluster(&bucket, &Environment::system()).await.unwrap();
        let identity = StoreIdentity::create_trusted(&bucket, &Environment::system());
        confirm_store(&identity).await;
        Self { bucket, identity }
    }
}

impl Deref for TestNode {
    type Target = Bucket;

    fn deref(&self) -> &Bucket {
        &self.bucket
    }
}

pub async fn confirm_store(identity: &StoreIdentity) {
    let cluster_id = identity.wait_for_cluster().await.unwrap();
    let authenticator = Authenticator::parse("admin-token-for-tests").unwrap();
    identity.confirm_store(cluster_id, &authenticator, ready(Vec::new())).await.unwrap();
}
