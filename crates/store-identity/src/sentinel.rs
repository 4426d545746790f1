//! The objects by which a node recognizes the history of a third-party store that it has used.
//!
//! A sentinel has a key that only one process writes, in a single request. It therefore exists in one
//! store, and in copies that were made later. An empty store, another cluster's store and an older
//! copy lack it, whatever other nodes write there.
//!
//! Invariants:
//! - A sentinel becomes current only if one store has it together with its predecessor. The predecessor
//!   of the first is the cluster marker.
//! - A process deletes a sentinel only after two later ones have become current, and a sweep leaves a
//!   tombstone. The original store therefore satisfies every sentinel file.

use std::{collections::BTreeSet, sync::atomic::Ordering::SeqCst};

use pagestore_bucket::{Bucket, ListedObject, RequestError, RequestKind, Result};
use pagestore_types::ClusterId;
use tokio::time::timeout;

use crate::{
    keys::SENTINEL_PREFIX,
    store_check::{CheckedStore, READ_HEDGE_DELAY, SentinelPosition, format_process_prefix},
};

/// The sentinel of another process is deleted once it has outlived this many renewals, which take
/// at least a week. No clock is compared, and the time of an outage does not count.
const RENEWALS_PER_SWEEP: u64 = 7 * 24 * 60 * 60;
/// Separates the numbers of an imported sentinel's successors from those that are still being written.
const IMPORT_NUMBER_GAP: u64 = 1 << 16;

/// A tombstone shows a node that has been stopped for weeks that the store had its sentinel.
fn format_tombstone_key(sentinel_key: &str) -> String {
    format!("swept-{sentinel_key}")
}

/// Returns whether `store` has the sentinel at `position`, or a successor that cannot be in a copy alone.
pub(crate) async fn has_sentinel(store: &Bucket, position: SentinelPosition) -> Result<bool> {
    let is_proof = |object: &ListedObject| {
        let number = object.key.rsplit('/').next().and_then(|it| u64::from_str_radix(it, 16).ok());
        number.is_some_and(|it| {
            it == position.current_number || it > position.last_written_number + 1
        })
    };
    let prefix = format_process_prefix(position.process_id);
    // A sweep stores the tombstone first, so this order finds one of the two.
    Ok(store.list(&prefix).await?.iter().any(is_proof)
        || store.list(&format_tombstone_key(&prefix)).await?.iter().any(is_proof))
}

pub(crate) struct SentinelSweeper {
    renewals_per_sweep: u64,
    renewal_count: u64,
    /// The sentinels of other processes at the last sweep.
    swept_objects: BTreeSet<ListedObject>,
}

impl Default for SentinelSweeper {
    fn default() -> Self {
        Self {
            renewals_per_sweep: RENEWALS_PER_SWEEP,
            renewal_count: 0,
            swept_objects: BTreeSet::new(),
        }
    }
}

impl SentinelSweeper {
    pub async fn count_renewal(&mut self, store: &CheckedStore) {
        if self.renewal_count.is_multiple_of(self.renewals_per_sweep) {
            self.swept_objects =
                store.sweep_sentinels(&self.swept_objects).await.unwrap_or_default();
        }
        self.renewal_count += 1;
    }
}

impl CheckedStore {
    /// The layout never changes, since an upgrade can replace the executable of a process.
    pub fn export_evidence(&self) -> [u64; 4] {
        let sentinels = &self.sentinels;
        sentinels.is_exported.store(true, SeqCst);
        [
            self.bucket.get_store_state().get_write_sequence(),
            sentinels.process_id.load(SeqCst),
            sentinels.current_number.load(SeqCst),
            sentinels.last_written_number.load(SeqCst),
        ]
    }

    pub fn import_evidence(
        &self,
        [write_sequence, process_id, current_number, last_written_number]: [u64; 4],
    ) {
        self.bucket.get_store_state().raise_write_sequence(write_sequence);
        self.sentinels.process_id.store(process_id, SeqCst);
        self.sentinels.current_number.store(current_number, SeqCst);
        self.sentinels.last_written_number.store(last_written_number + IMPORT_NUMBER_GAP, SeqCst);
        self.settle_position();
    }

    /// Lets an unconfirmed process accept any store of its cluster again.
    pub fn forget_history(&self) {
        self.bucket.get_store_state().reset_write_sequence();
        self.sentinels.process_id.store(rand::random(), SeqCst);
        self.sentinels.current_number.store(0, SeqCst);
        self.settle_position();
    }

    /// Gives this process a sentinel, if it has none and this is a third-party store.
    pub async fn create_sentinel(&self, cluster_id: ClusterId) -> Result<()> {
        if self.bucket.get_store_state().needs_check() && self.sentinels.get_current_key().is_none()
        {
            let (prefix, attempt) =
                (self.sentinels.get_prefix(), || self.renew_sentinel(cluster_id));
            self.bucket.run_with_retries(RequestKind::Put, &prefix, attempt).await?;
        }
        Ok(())
    }

    /// Returns the key of the current sentinel if the store lacks it, but has the marker of `cluster_id`.
    pub async fn find_missing_sentinel(&self, cluster_id: ClusterId) -> Option<String> {
        let key = self.sentinels.get_current_key()?;
        let is_missing = matches!(self.find_sentinel(&key).await, Ok(false));
        (is_missing && self.check_marker(cluster_id).await.is_ok()).then_some(key)
    }

    fn settle_position(&self) {
        let sentinels = &self.sentinels;
        *sentinels.settled_position.lock() = SentinelPosition {
            process_id: sentinels.process_id.load(SeqCst),
            current_number: sentinels.current_number.load(SeqCst),
            last_written_number: sentinels.last_written_number.load(SeqCst),
        };
    }

    pub async fn renew_sentinel(&self, cluster_id: ClusterId) -> Result<(), RequestError> {
        let _renewal = self.sentinels.renewal_lock.lock().await;
        let result = self.advance_sentinel(cluster_id).await;
        self.settle_position();
        let obsolete_keys = result?;
        if !obsolete_keys.is_empty() && !self.sentinels.is_exported.load(SeqCst) {
            let keys: Vec<_> = obsolete_keys.iter().map(String::as_str).collect();
            // After a failure, the next renewal lists these keys again.
            _ = self.bucket.delete_unverified(&keys).await;
        }
        Ok(())
    }

    /// Stores a new sentinel and makes it current. Returns the keys of earlier ones.
    async fn advance_sentinel(&self, cluster_id: ClusterId) -> Result<Vec<String>, RequestError> {
        let sentinels = &self.sentinels;
        let previous_key = sentinels.get_current_key();
        let number = sentinels.last_written_number.fetch_add(1, SeqCst) + 1;
        let (key, content) = (sentinels.format_key(number), cluster_id.to_string().into_bytes());
        // This is a single attempt, because a retry could store the key in a second store.
        self.bucket.put_once(&key, content.into()).await?;
        let mut keys = Vec::new();
        if previous_key.is_some()
            && let Ok((objects, _)) = self.list_sentinels().await
        {
            keys.extend(objects.into_iter().map(|object| object.key));
        }
        if !(keys.contains(&key) && previous_key.as_ref().is_some_and(|it| keys.contains(it))) {
            // In this order, a key in a wrong store passes only if the store is exchanged twice.
            self.check_store(cluster_id).await?;
            if !self.read_sentinel(&key).await? {
                return Err(self.create_missing_data_error(cluster_id, &key));
            }
            keys.extend(previous_key.clone().filter(|_| keys.is_empty()));
        }
        sentinels.current_number.fetch_max(number, SeqCst);
        // A sentinel file that records `previous_key` does not accept `key` as a proof.
        let first_kept_key = previous_key.unwrap_or(key);
        keys.retain(|listed_key| *listed_key < first_kept_key);
        Ok(keys)
    }

    /// Returns the checks to GETs once those work again, because a listing costs more.
    pub async fn retry_sentinel_read(&self) {
        let sentinels = &self.sentinels;
        if sentinels.prefers_listing.load(SeqCst)
            && let Some(key) = sentinels.get_current_key()
            && let Ok(Ok(_)) = timeout(READ_HEDGE_DELAY, self.read_sentinel(&key)).await
        {
            sentinels.prefers_listing.store(false, SeqCst);
        }
    }

    /// Deletes the sentinels of other processes that are in `swept_objects`, the previous result.
    async fn sweep_sentinels(
        &self,
        swept_objects: &BTreeSet<ListedObject>,
    ) -> Result<BTreeSet<ListedObject>> {
        let own_prefix = &self.sentinels.get_prefix();
        let mut objects = BTreeSet::from_iter(self.bucket.list(SENTINEL_PREFIX).await?);
        objects.retain(|object| !object.key.starts_with(own_prefix));
        let keys: Vec<_> = objects.intersection(swept_objects).map(|it| it.key.clone()).collect();
        for key in &keys {
            self.bucket.put(&format_tombstone_key(key), "swept").await?;
        }
        self.bucket.delete(&keys).await?;
        Ok(objects)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use pagestore_bucket::{Interception, MemoryStore, RequestFilter, RetryPolicy};
    use tokio::time::{Instant, sleep};

    use super::*;

    const CLUSTER_ID: ClusterId = ClusterId(1);

    async fn connect_node(store: &MemoryStore) -> CheckedStore {
        let node = CheckedStore::install_checks(&store.connect()).remove(0);
        node.bucket.put(crate::CLUSTER_KEY, "damaged").await.unwrap();
        node.bucket.get_store_state().set_needs_check(true);
        node.create_sentinel(CLUSTER_ID).await.unwrap();
        node.bucket.bind_to_cluster(CLUSTER_ID);
        node
    }

    fn get_current_key(node: &CheckedStore) -> String {
        node.sentinels.get_current_key().unwrap()
    }

    fn get_position(node: &CheckedStore) -> SentinelPosition {
        *node.sentinels.settled_position.lock()
    }

    async fn run_nodes(nodes: &[&CheckedStore], duration_s: f64) {
        let renewals = nodes.iter().map(async |node| {
            let mut sweeper = SentinelSweeper { renewals_per_sweep: 10, ..Default::default() };
            loop {
                sleep(Duration::from_secs(1)).await;
                if node.renew_sentinel(CLUSTER_ID).await.is_ok() {
                    sweeper.count_renewal(node).await;
                }
                node.retry_sentinel_read().await;
            }
        });
        timeout(Duration::from_secs_f64(duration_s), join_all(renewals)).await.unwrap_err();
    }

    #[tokio::test(start_paused = true)]
    async fn sweep_deletes_only_sentinels_that_are_not_renewed() {
        let store = MemoryStore::new();
        let ended = connect_node(&store).await;
        let (first, second) = (connect_node(&store).await, connect_node(&store).await);
        run_nodes(&[&first, &second], 9.5).await;
        assert!(store.get_object(&get_current_key(&ended)).is_some());
        run_nodes(&[&first, &second], 11.5).await;
        let count_sentinels =
            |node: CheckedStore| store.list_keys(&node.sentinels.get_prefix()).len();
        assert_eq!([ended, first, second].map(count_sentinels), [0, 2, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn outdated_sentinel_file_accepts_the_original_store_also_after_a_sweep() {
        let store = MemoryStore::new();
        let (ended, running) = (connect_node(&store).await, connect_node(&store).await);
        let position = get_position(&ended);
        run_nodes(&[&ended], 3.5).await;
        assert_eq!(has_sentinel(&store.connect(), position).await, Ok(true));
        run_nodes(&[&running], 11.5).await;
        assert!(store.get_object(&get_current_key(&ended)).is_none());
        assert_eq!(has_sentinel(&store.connect(), position).await, Ok(true));
    }

    #[tokio::test(start_paused = true)]
    async fn failed_renewal_in_an_older_copy_does_not_satisfy_the_sentinel_file() {
        let store = MemoryStore::new();
        let ended = connect_node(&store).await;
        store.remove_object(&get_current_key(&ended));
        run_nodes(&[&ended], 1.5).await;
        store.set_object(&ended.sentinels.format_key(2), "content");
        assert_eq!(has_sentinel(&store.connect(), get_position(&ended)).await, Ok(false));
    }

    #[tokio::test(start_paused = true)]
    async fn interrupted_renewal_satisfies_the_sentinel_file_only_in_the_original_store() {
        let store = MemoryStore::new();
        let ended = connect_node(&store).await;
        let (position, recorded_key) = (get_position(&ended), get_current_key(&ended));
        ended.renew_sentinel(CLUSTER_ID).await.unwrap();
        assert_eq!(has_sentinel(&store.connect(), position).await, Ok(true));
        // An older copy has received only the upload of that renewal.
        store.remove_object(&recorded_key);
        assert_eq!(has_sentinel(&store.connect(), position).await, Ok(false));
        ended.renew_sentinel(CLUSTER_ID).await.unwrap();
        assert_eq!(has_sentinel(&store.connect(), position).await, Ok(true));
    }

    #[tokio::test(start_paused = true)]
    async fn failing_reads_delay_no_write() {
        let store = MemoryStore::new();
        let bucket = connect_node(&store).await.bucket;
        let filter = RequestFilter::new(RequestKind::Get, "");
        let _failure = store.intercept_requests(filter, Interception::Fail);
        let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
        let bucket = bucket.with_retry_policy(policy);
        for index in 0..100 {
            bucket.get("key").await.unwrap_err();
            let start_time = Instant::now();
            bucket.put("key", "content").await.unwrap();
            assert!(index == 0 || start_time.elapsed().is_zero(), "write {index} has waited");
            sleep(Duration::from_millis(3)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_one_kind_of_request_stops_no_other_kind() {
        for kind in RequestKind::ALL {
            for interception in [Interception::Fail, Interception::Stall] {
                let store = MemoryStore::new();
                let node = connect_node(&store).await;
                let bucket = &node.bucket;
                let first_key = get_current_key(&node);
                let failure = store.intercept_requests(RequestFilter::new(kind, ""), interception);
                let requests = async {
                    for _ in 0..200 {
                        let request = async {
                            match kind {
                                RequestKind::Put => bucket.get("key").await.map(drop),
                                _ => bucket.put("key", "content").await,
                            }
                        };
                        timeout(2 * READ_HEDGE_DELAY, request).await.unwrap().unwrap();
                        sleep(Duration::from_millis(30)).await;
                    }
                };
                tokio::join!(async { run_nodes(&[&node], 7.0).await }, requests);
                assert_eq!(get_current_key(&node) == first_key, kind == RequestKind::Put);

                drop(failure);
                run_nodes(&[&node], 1.5).await;
                assert_eq!(store.list_keys(SENTINEL_PREFIX)[1..], [get_current_key(&node)]);
            }
        }
    }
}
