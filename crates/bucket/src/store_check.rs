//! The evidence that a third-party store has the data of the cluster: the current sentinel of this
//! process. A command that stores no sentinel has only the cluster marker.

use std::{pin::pin, sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::join_all;
use pagestore_types::{ClusterId, envelope::StoredFormat};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Bucket, CLUSTER_KEY, ClusterMarker, RequestKind,
    backend::{ListCursor, ListPage, ListRequest, MAX_KEYS_PER_REQUEST, RequestError},
    routing::Endpoint,
    sentinel_file::RESTORE_ADVICE,
};

/// How long before a request the check may have started. It is shorter than any restart.
const MAX_CHECK_AGE: Duration = Duration::from_millis(100);
/// The same before a response. A request that takes longer may have waited for a restart.
const MAX_AGE_AT_RESPONSE: Duration = Duration::from_secs(1);
/// A GET of the sentinel that has not ended by then is joined by a listing, and vice versa.
pub(crate) const READ_HEDGE_DELAY: Duration = Duration::from_millis(200);

/// No object has this key.
const PROBE_KEY: &str = "write-sequence-probe";
/// Half of the period in which a started object server waits for the proof of missing writes.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn create_missing_data_error(
    endpoint: &Endpoint,
    cluster_id: ClusterId,
    key: &str,
) -> RequestError {
    endpoint.identity.record_failure();
    RequestError::Transient(format!(
        "the store lacks the data of cluster {cluster_id}: it does not have that cluster's object \
         {key:?}; start the store on the right disk or, {RESTORE_ADVICE}"
    ))
}

impl Bucket {
    /// Runs [`Self::maintain_sentinels`], and keeps the write sequence of each object server current
    /// in this process. It never returns. With a single store, the caller's own probes must do that.
    pub async fn maintain_write_sequences(&self) {
        let stores: Vec<_> = self.split_into_stores().map(|(_, store)| store).collect();
        let probes = stores.iter().filter(|_| stores.len() > 1).map(Self::run_probes);
        tokio::join!(biased; join_all(probes), self.maintain_sentinels());
    }

    async fn run_probes(&self) {
        loop {
            tokio::join!(biased; sleep(PROBE_INTERVAL), async {
                if !self.routes.get_backends()[0].identity.needs_check() {
                    _ = timeout(PROBE_INTERVAL, self.get(PROBE_KEY)).await;
                }
            });
        }
    }

    /// Runs `request`, and fails if the store is empty, is an older copy, or belongs to another
    /// cluster than `cluster_id`.
    pub(crate) async fn run_verified<T>(
        &self,
        endpoint: &Endpoint,
        cluster_id: ClusterId,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let (request, identity) = (pin!(request), &endpoint.identity);
        let verify = |max_age| Box::pin(self.verify_store(endpoint, cluster_id, max_age));
        let value = if identity.needs_check() {
            // After a failure the check comes first, so that nothing is written into a wrong store.
            verify(Duration::MAX).await?;
            let (verification, result) = tokio::join!(biased; verify(MAX_CHECK_AGE), request);
            verification.and(result)?
        } else {
            request.await?
        };
        if identity.needs_check() {
            verify(MAX_AGE_AT_RESPONSE).await?;
        }
        Ok(value)
    }

    /// Waits for a check that started after the last failure, and at most `max_age` ago.
    async fn verify_store(
        &self,
        endpoint: &Endpoint,
        cluster_id: ClusterId,
        max_age: Duration,
    ) -> Result<(), RequestError> {
        let (identity, timeout) = (&endpoint.identity, self.retry_policy.request_timeout);
        let (now, failure_time) = (Instant::now(), identity.get_failure_time());
        let min_start_time = now - max_age.min(now - failure_time);
        let check = || self.check_store(endpoint, cluster_id);
        identity.evidence.wait_for_check(min_start_time, timeout, check).await
    }

    pub(crate) async fn check_store(
        &self,
        endpoint: &Endpoint,
        cluster_id: ClusterId,
    ) -> Result<(), RequestError> {
        let sentinels = &endpoint.identity.sentinels;
        endpoint.identity.confirmation.lock().check_refusal()?;
        loop {
            let Some(key) = sentinels.get_current_key() else {
                return self.check_marker(endpoint, cluster_id).await;
            };
            if self.find_sentinel(endpoint, &key).await? {
                return Ok(());
            }
            // Otherwise a renewal has deleted it meanwhile.
            if sentinels.get_current_key().as_ref() == Some(&key) {
                return Err(create_missing_data_error(endpoint, cluster_id, &key));
            }
        }
    }

    /// A damaged marker is accepted, because it shows no loss of other objects.
    pub(crate) async fn check_marker(
        &self,
        endpoint: &Endpoint,
        cluster_id: ClusterId,
    ) -> Result<(), RequestError> {
        let download = self.download_object(endpoint, CLUSTER_KEY, None);
        let object = self.count_request(endpoint, RequestKind::Get, download).await?;
        let is_wrong = object.is_none_or(|object| {
            ClusterMarker::decode(&object.content).is_ok_and(|it| it.cluster_id != cluster_id)
        });
        if is_wrong {
            return Err(create_missing_data_error(endpoint, cluster_id, CLUSTER_KEY));
        }
        Ok(())
    }

    /// Returns whether the sentinel `key` exists. A GET and a listing prove that equally, so a store
    /// that fails or stalls only one of them stops no other request.
    pub(crate) async fn find_sentinel(
        &self,
        endpoint: &Endpoint,
        key: &str,
    ) -> Result<bool, RequestError> {
        let prefers_listing = &endpoint.identity.sentinels.prefers_listing;
        let find = async |uses_listing| {
            let exists = match uses_listing {
                true => self.find_listed_sentinel(endpoint, key).await?,
                false => self.read_sentinel(endpoint, key).await?,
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

    pub(crate) async fn read_sentinel(
        &self,
        endpoint: &Endpoint,
        key: &str,
    ) -> Result<bool, RequestError> {
        let download = self.download_object(endpoint, key, None);
        let result = self.count_request(endpoint, RequestKind::Get, download).await;
        endpoint.identity.sentinels.has_read_failed.store(result.is_err(), SeqCst);
        Ok(result?.is_some())
    }

    async fn find_listed_sentinel(
        &self,
        endpoint: &Endpoint,
        key: &str,
    ) -> Result<bool, RequestError> {
        let page = self.list_sentinels(endpoint).await?;
        let exists = page.objects.iter().any(|object| object.key == key);
        if !exists && page.next_cursor.is_some() {
            return Err(RequestError::Busy(format!("the listing is truncated before {key:?}")));
        }
        Ok(exists)
    }

    /// Returns the first page of this process's sentinels.
    pub(crate) async fn list_sentinels(
        &self,
        endpoint: &Endpoint,
    ) -> Result<ListPage, RequestError> {
        let (prefix, page_size) = (&endpoint.identity.sentinels.get_prefix(), MAX_KEYS_PER_REQUEST);
        // Directory buckets have neither versioning nor `start-after`.
        let start_key = endpoint.identity.sentinels.last_deleted_key.lock().clone();
        let cursor =
            start_key.filter(|_| endpoint.backend.has_versioning()).map(ListCursor::AfterKey);
        let request =
            ListRequest { prefix, is_delimited: false, page_size, cursor: cursor.as_ref() };
        let listing = self.retry_policy.run_with_timeout(endpoint.backend.list(request));
        self.count_request(endpoint, RequestKind::List, listing).await
    }
}
