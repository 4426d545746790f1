//! Applies the cluster's default limits: those of the heartbeat replies, and until the first one those that a
//! controller has stored.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::Bucket;
use pagestore_node::{DEFAULT_LIMITS_KEY, get_default_limits_key};
use pagestore_storage::StorageEngine;
use pagestore_types::{DatabaseLimits, ServerId};
use parking_lot::Mutex;
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct DefaultLimits {
    engine: Arc<StorageEngine>,
    /// Whether a controller has stated them.
    are_reported: Mutex<bool>,
}

impl DefaultLimits {
    pub fn new(engine: Arc<StorageEngine>) -> Arc<Self> {
        Arc::new(Self { engine, are_reported: Mutex::new(false) })
    }

    /// Applies the limits of a heartbeat reply.
    pub fn set_limits(&self, limits: DatabaseLimits) {
        let mut are_reported = self.are_reported.lock();
        self.engine.set_default_limits(limits);
        *are_reported = true;
    }

    /// Applies the stored limits, unless a controller has answered meanwhile.
    pub async fn load_record(&self, bucket: &Bucket, server_id: &ServerId) {
        // Only the second object exists until the controllers have been upgraded.
        let earlier_key = get_default_limits_key(server_id);
        let record = loop {
            match tokio::try_join!(biased; bucket.get(DEFAULT_LIMITS_KEY), bucket.get(&earlier_key))
            {
                Ok((record, earlier_record)) => break record.or(earlier_record),
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        let limits = record.and_then(|record| serde_json::from_slice(&record.content).ok());
        let are_reported = self.are_reported.lock();
        if !*are_reported {
            self.engine.set_default_limits(limits.unwrap_or_default());
        }
    }
}
