//! What one process knows about the history of its stores.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use pagestore_bucket::{Bucket, RequestPriority};
use pagestore_platform::Environment;
use pagestore_protocol::{Authenticator, compute_location_checksum};
use pagestore_types::{ClusterId, Timestamp};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OnceCell, watch},
    time::Instant,
};

use crate::{
    cluster::wait_for_cluster,
    error::Result,
    record::{Lineage, WitnessId},
    sentinel_file::{FileThread, SentinelFiles},
    store_check::CheckedStore,
    verdict::VerdictSummary,
};

/// A node whose disk takes longer for a sentinel file confirms no store.
const MAX_FILE_WRITE_DURATION: Duration = Duration::from_secs(5);

/// The part of a node with a data directory.
pub(crate) struct Witness {
    pub id: WitnessId,
    pub location_checksum: u32,
    pub files: SentinelFiles,
    /// By the index of the store.
    pub writers: Vec<FileWriter>,
}

#[derive(Default)]
pub(crate) struct FileWriter {
    /// The last `write_time` that was used. It is locked during a write.
    pub last_write_time: Arc<tokio::sync::Mutex<u64>>,
    pub thread: FileThread,
    /// The `write_time` of the first write that has failed since the last success.
    pub failure_time: Mutex<Option<Timestamp>>,
    /// The `write_time` on the disk, unless the last write has failed.
    pub stored_time: Mutex<Option<Timestamp>>,
    /// The start and the `write_time` of the write in progress.
    pub pending_write: Mutex<Option<(Instant, Timestamp)>>,
}

impl FileWriter {
    /// Returns the `write_time` from which on the writes fail or are stuck.
    pub fn find_fault_time(&self) -> Option<Timestamp> {
        let pending_write = *self.pending_write.lock();
        let stuck_write = pending_write.filter(|it| it.0.elapsed() > MAX_FILE_WRITE_DURATION);
        self.failure_time.lock().or(stuck_write.map(|(_, write_time)| write_time))
    }
}

/// A node calls [`Self::confirm_store`] before it uses its bucket, and then runs [`Self::monitor_store`].
pub struct StoreIdentity {
    pub(crate) bucket: Bucket,
    pub(crate) environment: Environment,
    pub(crate) stores: Vec<CheckedStore>,
    pub(crate) witness: Option<Witness>,
    pub(crate) is_trusted: bool,
    verified_cluster_id: OnceCell<ClusterId>,
    /// That of the witness record, as last read in a confirmed store.
    pub(crate) lineage: Mutex<Lineage>,
    /// Receives the salts, from the confirmation on.
    pub(crate) authenticator: Mutex<Option<Authenticator>>,
    /// The run that this process tries to start, or has started.
    pub(crate) own_run_id: Mutex<Option<u64>>,
    pub(crate) poll_signal: Notify,
    pub(crate) wait_reason: watch::Sender<Option<String>>,
    pub(crate) verdict_summary: Mutex<VerdictSummary>,
    pub(crate) catalog_version: AtomicU64,
    pub(crate) accepted_heartbeat_count: AtomicU64,
}

impl StoreIdentity {
    /// Creates the identity of a controller. Call it before the first request of `bucket`.
    pub fn new(bucket: &Bucket, environment: &Environment) -> Self {
        Self {
            bucket: bucket.clone().with_priority(RequestPriority::Critical),
            environment: environment.clone(),
            stores: CheckedStore::install_checks(bucket),
            witness: None,
            is_trusted: false,
            verified_cluster_id: OnceCell::new(),
            lineage: Mutex::default(),
            authenticator: Mutex::default(),
            own_run_id: Mutex::default(),
            poll_signal: Notify::new(),
            wait_reason: watch::Sender::default(),
            verdict_summary: Mutex::default(),
            catalog_version: 0.into(),
            accepted_heartbeat_count: 0.into(),
        }
    }

    /// Creates an identity that needs no confirmation, for tests and benchmarks of other parts.
    pub fn create_trusted(bucket: &Bucket, environment: &Environment) -> Arc<Self> {
        Arc::new(Self { is_trusted: true, ..Self::new(bucket, environment) })
    }

    /// Makes this the identity of a page server or log server. `location` is the result of
    /// `BucketConfig::describe_location`.
    #[must_use]
    pub fn with_files(self, id: WitnessId, location: &str, files: SentinelFiles) -> Self {
        let writers = self.stores.iter().map(|_| FileWriter::default()).collect();
        let location_checksum = compute_location_checksum(location);
        Self { witness: Some(Witness { id, location_checksum, files, writers }), ..self }
    }

    /// Calls [`wait_for_cluster`] once.
    pub async fn wait_for_cluster(&self) -> Result<ClusterId> {
        let wait = || wait_for_cluster(&self.bucket, &self.environment);
        self.verified_cluster_id.get_or_try_init(wait).await.copied()
    }

    /// Runs `start`, the first start of a process. It fails if the store keeps failing a request of that
    /// start, and has no outage.
    pub async fn limit_start<T>(&self, start: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = start => Ok(output),
            error = self.bucket.wait_for_persistent_failure(&self.environment) => Err(error.into()),
        }
    }

    /// Follows why the store is unconfirmed, once that has lasted longer than an ordinary start.
    pub fn watch_wait_reason(&self) -> watch::Receiver<Option<String>> {
        self.wait_reason.subscribe()
    }

    pub fn get_verdict_summary(&self) -> VerdictSummary {
        *self.verdict_summary.lock()
    }

    /// Returns the value for [`ListedWitness::file_time`](crate::ListedWitness::file_time).
    pub fn get_file_time(&self) -> Option<Timestamp> {
        let writers = self.witness.as_ref()?.writers.iter();
        self.find_unreached_file_time()
            .or_else(|| writers.map(|it| *it.stored_time.lock()).min()?)
    }

    /// While the writes of a file fail or are stuck, it satisfies copies that lack this node's later
    /// commits. The node is then listed with this time, which that file has not reached.
    pub(crate) fn find_unreached_file_time(&self) -> Option<Timestamp> {
        let writers = self.witness.as_ref()?.writers.iter();
        writers.filter_map(FileWriter::find_fault_time).max().map(|time| Timestamp(time.0 + 1))
    }

    /// Records the reply of the active controller, which watches for vetoes on behalf of this node.
    pub fn record_accepted_heartbeat(&self, catalog_version: u64) {
        self.catalog_version.store(catalog_version, SeqCst);
        self.accepted_heartbeat_count.fetch_add(1, SeqCst);
    }

    /// Returns the write sequence and the sentinel of each store, for the process image that replaces
    /// this one and inherits its confirmation.
    pub fn export_evidence(&self) -> String {
        let numbers = self.stores.iter().flat_map(CheckedStore::export_evidence);
        numbers.map(|number| number.to_string()).collect::<Vec<_>>().join(",")
    }

    /// Continues from a result of [`Self::export_evidence`].
    pub fn import_evidence(&self, cluster_id: ClusterId, evidence: &str) {
        self.bucket.bind_to_cluster(cluster_id);
        let numbers: Vec<u64> = evidence.split(',').map_while(|text| text.parse().ok()).collect();
        for (store, &numbers) in self.stores.iter().zip(numbers.as_chunks().0) {
            store.import_evidence(numbers);
        }
    }

    pub(crate) fn get_witness_id(&self) -> Option<WitnessId> {
        self.witness.as_ref().map(|witness| witness.id.clone())
    }
}
