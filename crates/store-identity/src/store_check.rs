//! The evidence that a third-party store has the data of the cluster: the current sentinel of this
//! process. A command that stores no sentinel has only the cluster marker.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use pagestore_bucket::{
    Bucket, ListedObject, RequestError, RequestPriority, StorePosition, StoreVerifier,
};
use pagestore_types::{ClusterId, envelope::StoredFormat};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{
    evidence::Evidence,
    keys::{CLUSTER_KEY, SENTINEL_PREFIX},
    marker::ClusterMarker,
};

/// The end of each error of a running node about an older store.
pub const RESTORE_ADVICE: &str = "after restoring a backup or losing a bucket, restart all nodes, \
    including the log servers, and run `pagestore cluster accept-store`";
/// A GET of the sentinel that has not ended by then is joined by a listing, and vice versa.
pub(crate) const READ_HEDGE_DELAY: Duration = Duration::from_millis(200);

pub(crate) fn format_process_prefix(process_id: u64) -> String {
    format!("{SENTINEL_PREFIX}{process_id:016x}/")
}

/// The part of a sentinel file that names a sentinel. It has a fixed size.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SentinelPosition {
    #[serde(with = "postcard::fixint::le")]
    pub process_id: u64,
    /// 0 if the process had no sentinel, as with the object server.
    #[serde(with = "postcard::fixint::le")]
    pub current_number: u64,
    /// The renewals after `current_number` up to this one have failed, and may be in another store.
    /// So may the next one, if the process has ended during it.
    #[serde(with = "postcard::fixint::le")]
    pub last_written_number: u64,
}

/// The sentinels of this process in one store. They are numbered from 1.
pub(crate) struct Sentinels {
    pub process_id: AtomicU64,
    /// 0 until the first one has become current.
    pub current_number: AtomicU64,
    pub last_written_number: AtomicU64,
    /// The next process image continues from the current sentinel, so none is deleted any more.
    pub is_exported: AtomicBool,
    /// The last check has had its result from a listing instead of a GET.
    pub prefers_listing: AtomicBool,
    /// The last GET of a sentinel has failed.
    pub has_read_failed: AtomicBool,
    /// The numbers after the last renewal. Those during one would count it as failed.
    pub settled_position: Mutex<SentinelPosition>,
    pub renewal_lock: tokio::sync::Mutex<()>,
    evidence: Evidence,
}

impl Default for Sentinels {
    fn default() -> Self {
        Self {
            process_id: rand::random::<u64>().into(),
            current_number: 0.into(),
            last_written_number: 0.into(),
            is_exported: false.into(),
            prefers_listing: false.into(),
            has_read_failed: false.into(),
            settled_position: Mutex::default(),
            renewal_lock: tokio::sync::Mutex::default(),
            evidence: Evidence::default(),
        }
    }
}

impl Sentinels {
    pub fn get_prefix(&self) -> String {
        format_process_prefix(self.process_id.load(SeqCst))
    }

    pub fn get_current_key(&self) -> Option<String> {
        let number = self.current_number.load(SeqCst);
        (number > 0).then(|| self.format_key(number))
    }

    /// Returns whether the store answers listings but fails GETs. Another failed GET is then no sign
    /// of a restart.
    pub fn fails_only_reads(&self) -> bool {
        self.prefers_listing.load(SeqCst) && self.has_read_failed.load(SeqCst)
    }

    /// The order of the keys is that of the numbers.
    pub fn format_key(&self, number: u64) -> String {
        format!("{}{number:016x}", self.get_prefix())
    }
}

/// Makes all later requests of `bucket` and its clones fail on a store without the marker of `cluster_id`.
/// It is for commands, which store no sentinel.
pub fn bind_to_cluster(bucket: &Bucket, cluster_id: ClusterId) {
    CheckedStore::install_checks(bucket);
    bucket.bind_to_cluster(cluster_id);
}

/// By the index of the store.
struct Verifier(Vec<Arc<Sentinels>>);

#[async_trait]
impl StoreVerifier for Verifier {
    async fn verify_store(
        &self,
        bucket: &Bucket,
        position: StorePosition,
        cluster_id: ClusterId,
        max_age: Duration,
    ) -> Result<(), RequestError> {
        let (_, bucket) = bucket
            .split_into_stores()
            .find(|store| store.0 == position)
            .expect("the handle has that store");
        let (now, failure_time) = (Instant::now(), bucket.get_store_state().get_failure_time());
        let (min_start_time, timeout) =
            (now - max_age.min(now - failure_time), bucket.retry_policy.request_timeout);
        let store = CheckedStore { bucket, sentinels: self.0[position.index].clone() };
        store
            .sentinels
            .evidence
            .wait_for_check(min_start_time, timeout, || store.check_store(cluster_id))
            .await
    }

    fn fails_only_reads(&self, position: StorePosition) -> bool {
        self.0[position.index].fails_only_reads()
    }
}

/// A handle of a single store, with this process's sentinels in it.
pub(crate) struct CheckedStore {
    pub bucket: Bucket,
    pub sentinels: Arc<Sentinels>,
}

impl CheckedStore {
    /// Makes `bucket` check the sentinels of the returned stores, once it is bound to a cluster.
    pub fn install_checks(bucket: &Bucket) -> Vec<Self> {
        let stores: Vec<_> = bucket
            .split_into_stores()
            .map(|(_, bucket)| Self {
                bucket: bucket.with_priority(RequestPriority::Critical),
                sentinels: Arc::default(),
            })
            .collect();
        bucket.set_verifier(Arc::new(Verifier(
            stores.iter().map(|it| it.sentinels.clone()).collect(),
        )));
        stores
    }

    pub(crate) fn create_missing_data_error(
        &self,
        cluster_id: ClusterId,
        key: &str,
    ) -> RequestError {
        self.bucket.get_store_state().record_failure();
        RequestError::Transient(format!(
            "the store lacks the data of cluster {cluster_id}: it does not have that cluster's object \
         {key:?}; start the store on the right disk or, {RESTORE_ADVICE}"
        ))
    }

    pub(crate) async fn check_store(&self, cluster_id: ClusterId) -> Result<(), RequestError> {
        let sentinels = &self.sentinels;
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
        let prefers_listing = &self.sentinels.prefers_listing;
        let find = async |uses_listing| {
            let exists = match uses_listing {
                true => self.find_listed_sentinel(key).await?,
                false => self.read_sentinel(key).await?,
            };
            prefers_listing.store(uses_listing, SeqCst);
            Ok::<_, RequestError>(exists)
        };
        let uses_listing = prefers_listing.load(SeqCst);
        // The listing can also win against a GET that is only slow.
        self.sentinels.has_read_failed.fetch_and(uses_listing, SeqCst);
        let (mut first, mut second) = (pin!(find(uses_listing)), pin!(find(!uses_listing)));
        let (result, other_request) = match timeout(READ_HEDGE_DELAY, &mut first).await {
            Ok(result) => (result, second),
            Err(_) => tokio::select! {
                biased;
                result = &mut first => (result, second),
                result = &mut second => (result, first),
            },
        };
        let result = match result {
            Ok(exists) => Ok(exists),
            // The store is running, so requests wait for the next check and keep their responses.
            Err(error) if error.is_busy() => other_request.await.or(Err(error)),
            Err(_) => other_request.await,
        };
        // A GET that has failed in an outage says nothing about the store afterwards.
        result.inspect_err(|_| prefers_listing.store(false, SeqCst))
    }

    pub(crate) async fn read_sentinel(&self, key: &str) -> Result<bool, RequestError> {
        let result = self.bucket.get_unverified(key).await;
        self.sentinels.has_read_failed.store(result.is_err(), SeqCst);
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
        self.bucket.list_unverified(&self.sentinels.get_prefix()).await
    }
}
