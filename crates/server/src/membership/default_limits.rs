//! Keeps the cluster's default limits in object storage, for a restart while no controller answers.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::{Bucket, StoredObject, WriteOutcome};
use pagestore_node::get_default_limits_key;
use pagestore_platform::Environment;
use pagestore_storage::StorageEngine;
use pagestore_types::{DatabaseLimits, ServerId};
use serde::Serialize;
use tokio::{sync::watch, time::sleep};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct DefaultLimits {
    engine: Arc<StorageEngine>,
    bucket: Bucket,
    key: String,
    /// `None` until a controller has stated them.
    reported: watch::Sender<Option<DatabaseLimits>>,
}

#[derive(Serialize)]
struct LimitsRecord {
    #[serde(flatten)]
    limits: DatabaseLimits,
    /// Makes the bytes of each write distinct, because an ETag can be a hash of the content.
    nonce: u64,
}

fn decode_limits(record: &Option<StoredObject>) -> DatabaseLimits {
    let limits = record.as_ref().map(|record| serde_json::from_slice(&record.content));
    limits.and_then(Result::ok).unwrap_or_default()
}

impl DefaultLimits {
    pub fn new(engine: Arc<StorageEngine>, bucket: Bucket, server_id: &ServerId) -> Arc<Self> {
        let (key, reported) = (get_default_limits_key(server_id), watch::Sender::new(None));
        Arc::new(Self { engine, bucket, key, reported })
    }

    /// Applies the limits of a heartbeat reply.
    pub fn set_limits(&self, limits: DatabaseLimits) {
        self.reported.send_if_modified(|reported| {
            self.engine.set_default_limits(limits);
            reported.replace(limits) != Some(limits)
        });
    }

    /// Applies the stored limits, unless a controller has answered meanwhile.
    pub async fn load_record(&self) -> Option<StoredObject> {
        let record = loop {
            match self.bucket.get(&self.key).await {
                Ok(record) => break record,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        // The borrow keeps `set_limits` out.
        let reported = self.reported.borrow();
        if reported.is_none() {
            self.engine.set_default_limits(decode_limits(&record));
        }
        record
    }

    /// Replaces `record` whenever a controller states other limits. It never returns.
    ///
    /// A write with an unknown outcome, also one of an earlier process, can land until another has
    /// succeeded. So only the limits of this process's last successful write need no further one.
    pub async fn update_record(&self, mut record: Option<StoredObject>, environment: &Environment) {
        let (mut receiver, Self { bucket, key, .. }) = (self.reported.subscribe(), self);
        let mut written_limits = None;
        loop {
            let change = receiver.wait_for(|limits| limits.is_some() && *limits != written_limits);
            let limits = change.await.expect("self holds the sender").expect("they are reported");
            let next = LimitsRecord { limits, nonce: environment.generate_u64() };
            let content = bytes::Bytes::from(serde_json::to_vec(&next).expect("limits are JSON"));
            // The condition keeps a delayed write from replacing later limits.
            let outcome = match &record {
                Some(record) => bucket.replace(key, &record.version, content.clone()).await,
                None => bucket.create(key, content.clone()).await,
            };
            written_limits = matches!(outcome, Ok(WriteOutcome::Written(_))).then_some(limits);
            match outcome {
                Ok(WriteOutcome::Written(version)) => {
                    record = Some(StoredObject { content, version })
                }
                Ok(WriteOutcome::Conflict(current)) => record = current,
                Err(error) => tracing::warn!(%error, "cannot record the default limits"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
