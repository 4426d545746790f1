//! The evidence that a third-party store has the data of the cluster: the current sentinel of this
//! process. A command that stores no sentinel has only the cluster marker.

use std::{pin::pin, sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::join_all;
use pagestore_bucket::{ListedObject, RequestError};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use tokio::time::{sleep, timeout};

use crate::{
    identity::{CheckedStore, StoreIdentity},
    keys::CLUSTER_KEY,
    marker::ClusterMarker,
    sentinel_file::RESTORE_ADVICE,
};

/// A GET of the sentinel that has not ended by then is joined by a listing, and vice versa.
pub(crate) const READ_HEDGE_DELAY: Duration = Duration::from_millis(200);

/// No object has this key.
const PROBE_KEY: &str = "write-sequence-probe";
/// Half of the period in which a started object server waits for the proof of missing writes.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

impl StoreIdentity {
    /// Runs [`Self::maintain_sentinels`], and keeps the write sequence of each object server current
    /// in this process. It never returns. With a single store, the caller's own probes must do that.
    pub async fn maintain_write_sequences(self) {
        let stores = &self.stores;
        let probes = stores.iter().filter(|_| stores.len() > 1).map(CheckedStore::run_probes);
        tokio::join!(biased; join_all(probes), self.clone().maintain_sentinels());
    }
}

impl CheckedStore {
    pub(crate) fn create_missing_data_error(
        &self,
        cluster_id: ClusterId,
        key: &str,
    ) -> RequestError {
        self.history.state.record_failure();
        RequestError::Transient(format!(
            "the store lacks the data of cluster {cluster_id}: it does not have that cluster's object \
         {key:?}; start the store on the right disk or, {RESTORE_ADVICE}"
        ))
    }

    async fn run_probes(&self) {
        loop {
            tokio::join!(biased; sleep(PROBE_INTERVAL), async {
                if !self.history.state.needs_check() {
                    _ = timeout(PROBE_INTERVAL, self.bucket.get(PROBE_KEY)).await;
                }
            });
        }
    }

    pub(crate) async fn check_store(&self, cluster_id: ClusterId) -> Result<(), RequestError> {
        let sentinels = &self.history.sentinels;
        if !self.history.state.is_confirmed.load(SeqCst) {
            self.history.confirmation.lock().check_refusal()?;
        }
        loop {
            let Some(key) = sentinels.get_current_key() else {
                return self.check_marker(cluster_id).await;
            };
            if self.find_sentinel(&key).await? {
                return Ok(());
            }
            // Otherwise a renewal has deleted it meanwhile.
            if sentinels.get_current_key().as_ref() == Some(&key) {
                return Err(self.create_missing_data_error(cluster_id, &key));
            }
        }
    }

    /// A damaged marker is accepted, because it shows no loss of other objects.
    pub(crate) async fn check_marker(&self, cluster_id: ClusterId) -> Result<(), RequestError> {
        let object = self.bucket.get_unverified(CLUSTER_KEY).await?;
        let is_wrong = object.is_none_or(|object| {
            ClusterMarker::decode(&object.content).is_ok_and(|it| it.cluster_id != cluster_id)
        });
        if is_wrong {
            return Err(self.create_missing_data_error(cluster_id, CLUSTER_KEY));
        }
        Ok(())
    }

    /// Returns whether the sentinel `key` exists. A GET and a listing prove that equally, so a store
    /// that fails or stalls only one of them stops no other request.
    pub(crate) async fn find_sentinel(&self, key: &str) -> Result<bool, RequestError> {
        let prefers_listing = &self.history.sentinels.prefers_listing;
        let find = async |uses_listing| {
            let exists = match uses_listing {
                true => self.find_listed_sentinel(key).await?,
                false => self.read_sentinel(key).await?,
            };
            prefers_listing.store(uses_listing, SeqCst);
            Ok(exists)
        };
        let uses_listing = prefers_listing.load(SeqCst);
        let (mut first, mut second) = (pin!(find(uses_listing)), pin!(find(!uses_listing)));
        let (result, other_request) = match timeout(READ_HEDGE_DELAY, &mut first).await {
            Ok(result) => (result, second),
            Err(_) => tokio::select! {
                biased;
                result = &mut first => (result, second),
                result = &mut second => (result, first),
            },
        };
        match result {
            Ok(exists) => Ok(exists),
            // The store is running, so requests wait for the next check and keep their responses.
            Err(error @ RequestError::Busy(_)) => other_request.await.or(Err(error)),
            Err(_) => other_request.await,
        }
    }

    pub(crate) async fn read_sentinel(&self, key: &str) -> Result<bool, RequestError> {
        let result = self.bucket.get_unverified(key).await;
        self.history.sentinels.has_read_failed.store(result.is_err(), SeqCst);
        Ok(result?.is_some())
    }

    async fn find_listed_sentinel(&self, key: &str) -> Result<bool, RequestError> {
        let (objects, is_truncated) = self.list_sentinels().await?;
        let exists = objects.iter().any(|object| object.key == key);
        if !exists && is_truncated {
            return Err(RequestError::Busy(format!("the listing is truncated before {key:?}")));
        }
        Ok(exists)
    }

    /// Returns the first page of this process's sentinels, and whether it is truncated.
    pub(crate) async fn list_sentinels(&self) -> Result<(Vec<ListedObject>, bool), RequestError> {
        self.bucket.list_unverified(&self.history.sentinels.get_prefix()).await
    }
}
