//! Decides whether a server may serve before any controller has accepted it.
//!
//! Only a controller can tell the cluster's store from a copy. So a server that one has accepted
//! records in the store which endpoints and buckets it was configured with. In a copy, that record
//! names the original. A restart with an unchanged configuration thus needs no controller, even with
//! an empty disk, and any other start does.

use std::time::Duration;

use pagestore_bucket::{Bucket, WriteOutcome};
use pagestore_node::SERVER_LOCATION_PREFIX;
use pagestore_types::ApiError;
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::ServerSettings;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct LocationCheck {
    bucket: Bucket,
    key: String,
    location: Option<String>,
    accepted: CancellationToken,
    /// `None` until the record has been read or a controller has accepted the server.
    outcome: watch::Sender<Option<Result<(), ApiError>>>,
}

impl LocationCheck {
    pub fn new(settings: &ServerSettings, bucket: Bucket) -> Self {
        let location =
            settings.store_location.clone().filter(|_| !settings.controller_addresses.is_empty());
        Self {
            bucket,
            key: format!("{SERVER_LOCATION_PREFIX}{}", settings.id),
            outcome: watch::Sender::new(location.is_none().then_some(Ok(()))),
            location,
            accepted: CancellationToken::new(),
        }
    }

    pub fn record_acceptance(&self) {
        self.outcome.send_replace(Some(Ok(())));
        self.accepted.cancel();
    }

    pub async fn admit_connection(&self) -> Result<(), ApiError> {
        let mut receiver = self.outcome.subscribe();
        let outcome = receiver.wait_for(Option::is_some).await;
        outcome.expect("self holds the sender").clone().expect("the outcome is known")
    }

    /// Compares the record with the configuration, and updates it once a controller has accepted that.
    pub async fn update_record(&self) {
        let Self { bucket, key, location: Some(location), .. } = self else { return };
        let mut record = loop {
            match bucket.get(key).await {
                Ok(object) => break object,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        if record.as_ref().is_some_and(|record| record.content == *location) {
            self.outcome.send_replace(Some(Ok(())));
            return;
        }
        if let Some(record) = &record {
            let previous = String::from_utf8_lossy(&record.content);
            tracing::warn!(%previous, location, "the store's location has changed, so serving waits for a controller");
        }
        let refusal = ApiError::unavailable(
            "no controller has accepted this server with its s3_endpoints and s3_bucket, which may be a copy of \
             the cluster's store",
        );
        self.outcome.send_modify(|outcome| _ = outcome.get_or_insert(Err(refusal)));
        self.accepted.cancelled().await;
        loop {
            // The condition keeps a delayed write from replacing the record of a later process.
            let content = location.clone().into_bytes();
            let outcome = match &record {
                Some(record) => bucket.replace(key, &record.version, content).await,
                None => bucket.create(key, content).await,
            };
            match outcome {
                Ok(WriteOutcome::Written(_)) => return,
                Ok(WriteOutcome::Conflict(current)) => record = current,
                Err(error) => {
                    tracing::warn!(%error, "cannot record the location of the store");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_bucket::{Interception, MemoryStore, RequestFilter, RequestKind};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delayed_write_does_not_replace_the_record_of_a_later_process() {
        let store = MemoryStore::new();
        let filter = RequestFilter::new(RequestKind::Put, "key").with_max_match_count(1);
        let stall = store.intercept_requests(filter, Interception::StallThenApply);
        for location in ["former", "current"] {
            let check = LocationCheck {
                bucket: store.connect(),
                key: "key".into(),
                location: Some(location.into()),
                accepted: CancellationToken::new(),
                outcome: watch::Sender::new(None),
            };
            check.record_acceptance();
            _ = timeout(RETRY_INTERVAL, check.update_record()).await;
        }
        drop(stall);
        sleep(RETRY_INTERVAL).await;
        assert_eq!(store.get_object("key").unwrap(), "current");
    }
}
