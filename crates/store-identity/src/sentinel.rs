//! The objects by which a node recognizes the history of a third-party store that it has used.
//!
//! A sentinel has a key that only one process writes, in a single request. It therefore exists in one
//! store, and in copies that were made later. An empty store, another cluster's store and an older
//! copy lack it, whatever other nodes write there.
//!
//! Invariants:
//! - A sentinel becomes current only if one store has it together with its predecessor. The predecessor
//!   of the first is the cluster marker.
//! - A process deletes only its sentinels below the current one.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use pagestore_bucket::{ListedObject, RequestError, RequestKind, Result};
use pagestore_types::ClusterId;
use tokio::time::{sleep, timeout};

use crate::{
    identity::{CheckedStore, StoreHistory, StoreIdentity},
    sentinel_file::{SentinelFileWriter, SentinelRecord, read_host_name},
    store_check::READ_HEDGE_DELAY,
};

pub(crate) const SENTINEL_PREFIX: &str = "sentinels/";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The sentinel of another process is deleted once it has outlived this many renewals, which take
/// at least a week. No clock is compared, and the time of an outage does not count.
const RENEWALS_PER_SWEEP: u64 = 7 * 24 * 60 * 60;
/// Separates the numbers of an imported sentinel's successors from those that are still being written.
const IMPORT_NUMBER_GAP: u64 = 1 << 16;

pub(crate) fn format_process_prefix(process_id: u64) -> String {
    format!("{SENTINEL_PREFIX}{process_id:016x}/")
}

/// A tombstone shows a node that has been stopped for weeks that the store had its sentinel.
pub(crate) fn format_tombstone_key(sentinel_key: &str) -> String {
    format!("swept-{sentinel_key}")
}

/// The sentinels of this process in one store. They are numbered from 1.
pub(crate) struct Sentinels {
    process_id: AtomicU64,
    /// 0 until the first one has become current.
    current_number: AtomicU64,
    last_written_number: AtomicU64,
    /// The next process image continues from the current sentinel, so none is deleted any more.
    is_exported: AtomicBool,
    /// The last check has had its result from a listing instead of a GET.
    pub prefers_listing: AtomicBool,
    /// The last GET of a sentinel has failed.
    pub has_read_failed: AtomicBool,
    /// Unset in a process without a data directory.
    pub file_path: OnceLock<PathBuf>,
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
            file_path: OnceLock::new(),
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

    /// Returns the host name, the operating system's process id and the sentinel file, in printable ASCII.
    pub fn describe_node(&self) -> String {
        let mut text =
            format!("process {} on host {}", std::process::id(), read_host_name().trim());
        if let Some(path) = self.file_path.get().and_then(|path| std::path::absolute(path).ok()) {
            text += &format!(" with the file {}", path.display());
        }
        text.escape_default().to_string()
    }

    /// The order of the keys is that of the numbers.
    fn format_key(&self, number: u64) -> String {
        format!("{}{number:016x}", self.get_prefix())
    }
}

impl StoreHistory {
    /// No renewal may be in progress, because the record would count it as failed.
    fn create_record(&self, cluster_id: ClusterId) -> Option<SentinelRecord> {
        let record = SentinelRecord {
            cluster_id,
            process_id: self.sentinels.process_id.load(SeqCst),
            current_number: self.sentinels.current_number.load(SeqCst),
            last_written_number: self.sentinels.last_written_number.load(SeqCst),
            write_sequence: self.state.get_write_sequence(),
            directory_location: self.state.directory_location.load(SeqCst),
        };
        (record.current_number > 0 || record.write_sequence > 0).then_some(record)
    }
}

impl StoreIdentity {
    /// Returns the write sequence and the sentinel of each store, for the process image that replaces
    /// this one. A restart that no operator has asked for must not accept an older copy.
    pub fn export_store_evidence(&self) -> String {
        let numbers = self.stores.iter().flat_map(|CheckedStore { history, .. }| {
            let sentinels = &history.sentinels;
            sentinels.is_exported.store(true, SeqCst);
            [
                history.state.get_write_sequence(),
                sentinels.process_id.load(SeqCst),
                sentinels.current_number.load(SeqCst),
                sentinels.last_written_number.load(SeqCst),
            ]
        });
        numbers.map(|number| number.to_string()).collect::<Vec<_>>().join(",")
    }

    /// Continues from a result of [`Self::export_store_evidence`]. Call it before the first request.
    pub fn import_store_evidence(&self, evidence: &str) {
        let numbers: Vec<u64> = evidence.split(',').map_while(|text| text.parse().ok()).collect();
        let stores = self.stores.iter().zip(numbers.as_chunks().0);
        for (CheckedStore { history, .. }, &[write_sequence, process_id, current, last]) in stores {
            history.state.raise_write_sequence(write_sequence);
            history.sentinels.process_id.store(process_id, SeqCst);
            history.sentinels.current_number.store(current, SeqCst);
            history.sentinels.last_written_number.store(last + IMPORT_NUMBER_GAP, SeqCst);
            history.confirmation.lock().ignores_first_refusal = true;
        }
    }

    /// Gives this process a sentinel in each third-party store in which it has none. Fails if a
    /// running node refuses such a store, or if any store is older than this node's sentinel file.
    pub(crate) async fn create_sentinels(
        &self,
        cluster_id: ClusterId,
        is_new_cluster: bool,
    ) -> Result<()> {
        let creations = self.stores.iter().map(|store| async move {
            let history = &store.history;
            if !history.state.needs_check() {
                return store.check_recorded_sequence(cluster_id).await;
            }
            if history.sentinels.get_current_key().is_some() {
                return Ok(());
            }
            if !is_new_cluster {
                store.check_sentinel_file(cluster_id).await?;
                store.wait_for_running_nodes().await?;
                // The store may have been exchanged during the wait.
                store.check_sentinel_file(cluster_id).await?;
            }
            let attempt = || store.advance_sentinel(cluster_id);
            let prefix = history.sentinels.get_prefix();
            store
                .bucket
                .retry_policy
                .run_with_retries(RequestKind::Put, &prefix, attempt)
                .await
                .map(drop)
        });
        try_join_all(creations).await.map(drop)
    }

    /// Replaces this process's sentinel in each third-party store once a second, so that a copy of
    /// the store which is older than that is refused. It never returns.
    pub async fn maintain_sentinels(self) {
        join_all(self.stores.iter().map(|store| store.run_renewals(RENEWALS_PER_SWEEP))).await;
    }
}

impl CheckedStore {
    async fn run_renewals(&self, renewals_per_sweep: u64) {
        let (mut renewal_count, mut swept_objects) = (0, BTreeSet::new());
        let (sentinels, mut file_writer) = (&self.history.sentinels, SentinelFileWriter::default());
        loop {
            if let Some(path) = sentinels.file_path.get()
                && let Some(record) =
                    self.bucket.get_cluster_id().and_then(|id| self.history.create_record(id))
            {
                file_writer.start_write(path.clone(), record);
            }
            sleep(RENEWAL_INTERVAL).await;
            let cluster_id =
                self.bucket.get_cluster_id().filter(|_| self.history.state.needs_check());
            let Some(cluster_id) = cluster_id else { continue };
            if self.renew_sentinel(cluster_id).await.is_ok() {
                if renewal_count % renewals_per_sweep == 0 {
                    let sweep = self.sweep_sentinels(&swept_objects);
                    swept_objects = sweep.await.unwrap_or_default();
                }
                renewal_count += 1;
            } else {
                self.refuse_older_copy(cluster_id).await;
            }
            self.retry_sentinel_read().await;
        }
    }

    async fn renew_sentinel(&self, cluster_id: ClusterId) -> Result<(), RequestError> {
        let obsolete_keys = self.advance_sentinel(cluster_id).await?;
        if !obsolete_keys.is_empty() && !self.history.sentinels.is_exported.load(SeqCst) {
            let keys: Vec<_> = obsolete_keys.iter().map(String::as_str).collect();
            // After a failure, the next renewal lists these keys again.
            _ = self.bucket.delete_unverified(&keys).await;
        }
        Ok(())
    }

    /// Stores a new sentinel and makes it current. Returns the keys of earlier ones.
    async fn advance_sentinel(&self, cluster_id: ClusterId) -> Result<Vec<String>, RequestError> {
        let sentinels = &self.history.sentinels;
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
        let first_kept_key =
            previous_key.filter(|_| sentinels.file_path.get().is_some()).unwrap_or(key);
        keys.retain(|listed_key| *listed_key < first_kept_key);
        Ok(keys)
    }

    /// Returns the checks to GETs once those work again, because a listing costs more.
    async fn retry_sentinel_read(&self) {
        let sentinels = &self.history.sentinels;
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
        let own_prefix = &self.history.sentinels.get_prefix();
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
    use std::path::Path;

    use pagestore_bucket::{Bucket, Interception, MemoryStore, RequestFilter, RetryPolicy};
    use pagestore_types::envelope::StoredFormat;
    use tokio::time::Instant;

    use super::*;

    const CLUSTER_ID: ClusterId = ClusterId(1);

    fn get_store(bucket: &Bucket) -> CheckedStore {
        StoreIdentity::from_bucket(bucket).stores.remove(0)
    }

    async fn connect_node(store: &MemoryStore) -> Bucket {
        let bucket = MemoryStore::connect_to_all(std::slice::from_ref(store));
        bucket.put(crate::CLUSTER_KEY, "damaged").await.unwrap();
        get_store(&bucket).history.state.set_needs_check(true);
        StoreIdentity::from_bucket(&bucket).create_sentinels(CLUSTER_ID, true).await.unwrap();
        bucket.bind_to_cluster(CLUSTER_ID);
        bucket
    }

    /// Returns a starting node whose file in `directory` has the current sentinel of `predecessor`.
    fn connect_successor(store: &MemoryStore, predecessor: &Bucket, directory: &Path) -> Bucket {
        let record = get_store(predecessor).history.create_record(CLUSTER_ID);
        std::fs::write(directory.join("store-sentinel-0"), record.unwrap().encode()).unwrap();
        let bucket = MemoryStore::connect_to_all(std::slice::from_ref(store));
        StoreIdentity::from_bucket(&bucket).set_data_directory(directory);
        bucket
    }

    fn get_current_key(bucket: &Bucket) -> String {
        get_store(bucket).history.sentinels.get_current_key().unwrap()
    }

    async fn run_nodes(buckets: &[&Bucket], duration_s: f64) {
        let renewals = buckets.iter().map(async |bucket| get_store(bucket).run_renewals(10).await);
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
        let mut expected = [&first, &second].map(get_current_key);
        expected.sort();
        assert_eq!(store.list_keys(SENTINEL_PREFIX), expected);
    }

    #[tokio::test(start_paused = true)]
    async fn outdated_sentinel_file_accepts_the_original_store_also_after_a_sweep() {
        let (store, directory) = (MemoryStore::new(), tempfile::tempdir().unwrap());
        let (ended, running) = (connect_node(&store).await, connect_node(&store).await);
        let successor = connect_successor(&store, &ended, directory.path());
        run_nodes(&[&ended], 3.5).await;
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap();
        run_nodes(&[&running], 11.5).await;
        assert!(store.get_object(&get_current_key(&ended)).is_none());
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn failed_renewal_in_an_older_copy_does_not_satisfy_the_sentinel_file() {
        let (store, directory) = (MemoryStore::new(), tempfile::tempdir().unwrap());
        let ended = connect_node(&store).await;
        store.remove_object(&get_current_key(&ended));
        run_nodes(&[&ended], 1.5).await;
        let successor = connect_successor(&store, &ended, directory.path());
        let failed_key = get_store(&ended).history.sentinels.format_key(2);
        successor.put(&failed_key, "content").await.unwrap();
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap_err();

        get_store(&successor).check_sentinel_file(ClusterId(2)).await.unwrap();
        std::fs::write(directory.path().join("store-sentinel-0"), "damaged").unwrap();
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn interrupted_renewal_satisfies_the_sentinel_file_only_in_the_original_store() {
        let (store, directory) = (MemoryStore::new(), tempfile::tempdir().unwrap());
        let ended = connect_node(&store).await;
        StoreIdentity::from_bucket(&ended).set_data_directory(directory.path());
        let successor = connect_successor(&store, &ended, directory.path());
        let recorded_key = get_current_key(&ended);
        get_store(&ended).renew_sentinel(CLUSTER_ID).await.unwrap();
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap();
        // An older copy has received only the upload of that renewal.
        store.remove_object(&recorded_key);
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap_err();
        get_store(&ended).renew_sentinel(CLUSTER_ID).await.unwrap();
        get_store(&successor).check_sentinel_file(CLUSTER_ID).await.unwrap();
    }

    /// Returns how many of 200 writes succeed in 20 s of refusals, which begin 2 s earlier.
    async fn count_writes_during_refusals(node: &Bucket) -> usize {
        let policy = RetryPolicy { retry_period: Duration::ZERO, ..RetryPolicy::default() };
        let (node, mut write_count) = (node.clone().with_retry_policy(policy), 0);
        for index in 0..220 {
            if index % 10 == 0 {
                get_store(&node).store_refusal(CLUSTER_ID, "key").await;
            }
            sleep(Duration::from_millis(100)).await;
            match node.put("key", "content").await {
                Ok(()) => write_count += usize::from(index >= 20),
                Err(error) => assert!(error.to_string().contains(" on host "), "{error}"),
            }
        }
        sleep(Duration::from_millis(6500)).await;
        node.put("key", "content").await.unwrap();
        write_count
    }

    fn spawn_monitor(node: &Bucket, confirmation_period: Option<Duration>) {
        let node = StoreIdentity::from_bucket(node);
        tokio::spawn(async move {
            tokio::join!(
                node.clone().maintain_sentinels(),
                node.monitor_refusals(confirmation_period)
            )
        });
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_stops_a_node_without_a_file_until_the_store_is_confirmed() {
        let node = connect_node(&MemoryStore::new()).await;
        spawn_monitor(&node, None);
        sleep(Duration::from_secs(1000)).await;
        assert_eq!(count_writes_during_refusals(&node).await, 0);
        StoreIdentity::from_bucket(&node).confirm_stores();
        assert_eq!(count_writes_during_refusals(&node).await, 200);
    }

    #[tokio::test(start_paused = true)]
    async fn confirmation_period_counts_only_time_without_refusals() {
        let node = connect_node(&MemoryStore::new()).await;
        spawn_monitor(&node, Some(Duration::from_secs(10)));
        assert_eq!(count_writes_during_refusals(&node).await, 0);
        assert!(StoreIdentity::from_bucket(&node).has_unconfirmed_store());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(count_writes_during_refusals(&node).await, 200);
    }

    #[tokio::test(start_paused = true)]
    async fn expired_refusal_does_not_stop_a_replaced_process_image() {
        let node = connect_node(&MemoryStore::new()).await;
        get_store(&node).store_refusal(CLUSTER_ID, "key").await;
        StoreIdentity::from_bucket(&node)
            .import_store_evidence(&StoreIdentity::from_bucket(&node).export_store_evidence());
        spawn_monitor(&node, None);
        sleep(Duration::from_millis(2500)).await;
        get_store(&node).check_store(CLUSTER_ID).await.unwrap();
        assert_eq!(count_writes_during_refusals(&node).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn failing_reads_delay_no_write() {
        let store = MemoryStore::new();
        let bucket = connect_node(&store).await;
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
                let bucket = connect_node(&store).await;
                let first_key = get_current_key(&bucket);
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
                tokio::join!(async { run_nodes(&[&bucket], 7.0).await }, requests);
                assert_eq!(get_current_key(&bucket) == first_key, kind == RequestKind::Put);

                drop(failure);
                run_nodes(&[&bucket], 1.5).await;
                assert_eq!(store.list_keys(SENTINEL_PREFIX), [get_current_key(&bucket)]);
            }
        }
    }
}
