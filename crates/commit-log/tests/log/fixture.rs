//! A store with one open log, and functions that build entries.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use futures::TryStreamExt;
use pagestore_bucket::{
    Bucket, Interception, InterceptionHandle, MemoryFaults, MemoryStore, RequestFilter, RequestKind,
};
use pagestore_commit_log::{
    CommitLog, Coverage, DurabilityTicket, EntryReader, LogConfig, LogEntry, LogError, LogPayload,
    LogRecovery, RecoveredEntry,
};
use pagestore_manifest::{Manifest, Ownership, get_manifest_key};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_store_identity::create_cluster;
use pagestore_types::{
    Commit, DatabaseId, Generation, LogId, Lsn, PageSize, RecordBatch, ServerAddress, Timestamp,
    WriterEpoch, WriterEpochStart, WriterToken,
    envelope::{FormatLevel, StoredFormat},
};
use tokio::time::sleep;

pub const GENERATION: Generation = Generation(1);
pub const FIRST: DatabaseId = DatabaseId(1);
pub const SECOND: DatabaseId = DatabaseId(2);
pub const LATENCY: Duration = Duration::from_millis(5);

/// With the default configuration, a commit of this size goes into a pack.
pub const BULK_BYTES: usize = 600 << 10;

/// Returns the commit from `lsn - 1` to `lsn`, with batches of the given sizes.
pub fn create_commit(lsn: u64, batch_sizes: &[usize]) -> LogPayload {
    let batches = (batch_sizes.iter().enumerate())
        .map(|(index, &size)| RecordBatch(vec![(lsn as usize * 31 + index) as u8; size].into()))
        .collect();
    let commit = Commit { previous_lsn: Lsn(lsn - 1), lsn: Lsn(lsn), page_count: lsn, batches };
    LogPayload::Commit { commit: Arc::new(commit), time: Timestamp(lsn) }
}

pub fn create_small_commit(lsn: u64) -> LogPayload {
    create_commit(lsn, &[100])
}

pub fn create_small_commits(lsns: RangeInclusive<u64>) -> Vec<LogPayload> {
    lsns.map(create_small_commit).collect()
}

pub fn create_epoch_start(epoch: u64) -> WriterEpochStart {
    WriterEpochStart { epoch: WriterEpoch(epoch), start_lsn: Lsn::ZERO, token: WriterToken(7) }
}

/// Lets all checkpoints, merges and retries finish.
pub async fn advance_until_idle() {
    sleep(Duration::from_secs(60)).await;
}

/// Appends `next` to `previous` if the log has split them from one batch of [`create_commit`].
fn join_split_batch(next: &mut RecordBatch, previous: &mut RecordBatch) -> bool {
    let is_split = !next.0.is_empty() && next.0.first() == previous.0.first();
    if is_split {
        previous.0 = [&previous.0[..], &next.0].concat().into();
    }
    is_split
}

/// Reads a stream in four batches, and joins the parts of its commits.
pub async fn read_payloads(reader: EntryReader) -> Result<Vec<LogPayload>, LogError> {
    let (batch_bytes, mut batches) = (reader.get_byte_count() / 4, Vec::new());
    let join_part = |entry| match entry {
        RecoveredEntry::WriterEpoch(start) => Some(LogPayload::WriterEpoch(start)),
        RecoveredEntry::CommitPart(mut part) => {
            batches.append(&mut part.commit.batches);
            batches.dedup_by(join_split_batch);
            part.is_last.then(|| {
                part.commit.batches = std::mem::take(&mut batches);
                LogPayload::Commit { commit: Arc::new(part.commit), time: part.time }
            })
        }
    };
    let entries = reader.read_parts(batch_bytes).try_concat().await?;
    let payloads = entries.into_iter().filter_map(join_part).collect();
    assert!(batches.is_empty(), "the stream ended inside a commit");
    Ok(payloads)
}

pub async fn read_entries(
    recovery: &LogRecovery,
    log_id: LogId,
    database_id: DatabaseId,
    generation: Generation,
    above_lsn: Lsn,
) -> Result<Vec<LogPayload>, LogError> {
    read_payloads(recovery.find_entries(log_id, database_id, generation, above_lsn).await?).await
}

pub struct Fixture {
    pub store: MemoryStore,
    pub network: SimulatedNetwork,
    pub environment: Environment,
    pub log: CommitLog,
    pub owner_bucket: Bucket,
}

impl Fixture {
    pub async fn new() -> Self {
        Self::with_config(LogConfig::default(), 0).await
    }

    /// Gives the log the form of format level 3, whose segments below `position` have a watermark and no copies.
    pub fn replace_copies_by_watermark(&self, position: u64) {
        self.list_keys(".copy").iter().for_each(|key| self.store.remove_object(key));
        let key = self.get_segment_key(position).replace(".segment", ".watermark");
        self.store.set_object(
            &key,
            pagestore_types::envelope::encode_envelope(*b"PSLW", 1, &(self.log.get_id(), position)),
        );
    }

    pub async fn with_config(config: LogConfig, seed: u64) -> Self {
        let store = MemoryStore::with_seed(seed);
        store.set_faults(MemoryFaults::with_latency(LATENCY));
        let network = SimulatedNetwork::new(seed);
        let environment = Environment::simulated(&network, "owner");
        create_cluster(&store.connect(), &environment).await.unwrap();
        let server_id = "server".parse().unwrap();
        let bucket = store.connect_as("owner");
        bucket.raise_format_level(FormatLevel::LATEST);
        let log = CommitLog::create(bucket.clone(), environment.clone(), server_id, config)
            .await
            .unwrap();
        Self { store, network, environment, log, owner_bucket: bucket }
    }

    pub fn append(&self, database_id: DatabaseId, payload: LogPayload) -> DurabilityTicket {
        self.log.append(LogEntry { database_id, generation: GENERATION, payload })
    }

    /// Writes one segment per commit.
    pub async fn write_commits(&self, database_id: DatabaseId, lsns: RangeInclusive<u64>) {
        for payload in create_small_commits(lsns) {
            self.append(database_id, payload).await.unwrap();
        }
    }

    pub fn mark_flushed(&self, database_id: DatabaseId, lsn: u64, epoch: u64) {
        let coverage =
            Coverage::Through { flushed_lsn: Lsn(lsn), writer_epoch: WriterEpoch(epoch) };
        self.log.mark_covered(database_id, GENERATION, coverage);
    }

    /// Stores a manifest that this log owns in [`GENERATION`], changed by `edit`.
    pub fn store_manifest(&self, database_id: DatabaseId, edit: impl FnOnce(&mut Manifest)) {
        let mut manifest = Manifest::new(database_id, PageSize::DEFAULT, None, None);
        let server = ServerAddress { id: "server".parse().unwrap(), address: "host:1".into() };
        manifest.owner.generation = GENERATION;
        manifest.owner.ownership = Ownership::Owned { server, log_id: self.log.get_id() };
        edit(&mut manifest);
        self.store.set_object(&get_manifest_key(database_id), manifest.encode());
    }

    /// Returns the recovery of another process, which has nothing cached.
    pub fn create_recovery(&self) -> LogRecovery {
        LogRecovery::new(self.store.connect_as("recovery"), self.environment.clone())
    }

    /// Seals the log and reads one database.
    pub async fn recover(
        &self,
        database_id: DatabaseId,
        above_lsn: u64,
    ) -> Result<Vec<LogPayload>, LogError> {
        let (recovery, log_id) = (self.create_recovery(), self.log.get_id());
        recovery.seal(log_id).await?;
        read_entries(&recovery, log_id, database_id, GENERATION, Lsn(above_lsn)).await
    }

    pub async fn read_own_entries(
        &self,
        database_id: DatabaseId,
        above_lsn: u64,
    ) -> Result<Vec<LogPayload>, LogError> {
        read_payloads(self.log.find_own_entries(database_id, GENERATION, Lsn(above_lsn)).await?)
            .await
    }

    pub fn intercept_owner_puts(&self, key: &str, action: Interception) -> InterceptionHandle {
        let filter = RequestFilter::new(RequestKind::Put, key).with_client("owner");
        self.store.intercept_requests(filter, action)
    }

    pub fn get_segment_key(&self, position: u64) -> String {
        format!("logs/{}/{position:012}.segment", self.log.get_id())
    }

    pub fn get_copy_key(&self, position: u64) -> String {
        format!("logs/{}/{position:012}.copy", self.log.get_id())
    }

    pub fn remove_segment_and_copy(&self, position: u64) {
        self.store.remove_object(&self.get_segment_key(position));
        self.store.remove_object(&self.get_copy_key(position));
    }

    pub fn list_keys(&self, extension: &str) -> Vec<String> {
        self.store.list_keys("logs/").into_iter().filter(|key| key.ends_with(extension)).collect()
    }

    pub async fn assert_only_fences_remain(&self) {
        let header = self.create_recovery().get_header(self.log.get_id()).await.unwrap();
        assert!(header.is_fully_trimmed(), "{header:?}");
        let header_key = format!("logs/{}/header", self.log.get_id());
        assert_eq!(self.list_keys(""), [self.get_segment_key(header.trim_position), header_key]);
    }
}
