//! Servers on one in-memory object store, and a database that is compared with a reference replay.

use std::{sync::Arc, time::Duration};

use pagestore_bucket::{MemoryFaults, MemoryStore};
use pagestore_commit_log::{CommitLog, LogConfig, LogRecovery};
use pagestore_layers::CompactionPolicy;
use pagestore_manifest::{Manifest, create_manifest};
use pagestore_platform::{Environment, MemoryDisk, SimulatedNetwork};
use pagestore_reference as reference;
use pagestore_storage::{AttachMode, Attachment, StorageConfig, StorageEngine, StorageServices};
use pagestore_types::{
    ApiError, Commit, DatabaseId, ErrorCode, Lsn, Operation, PageSize, RecordBatchBuilder,
    ServerAddress, VersionQuery, WriterEpoch, WriterToken,
};
use tokio::runtime::Handle;

pub const PAGE_SIZE: PageSize = PageSize::MIN;
pub const PAGE_BYTES: usize = PAGE_SIZE.as_usize();

/// Returns a configuration in which a few kilobytes make many layers and partitions.
pub fn create_small_config() -> StorageConfig {
    let compaction =
        CompactionPolicy { target_layer_bytes: 4096, merge_run_count: 3, image_run_count: 3 };
    StorageConfig { compaction, layer_list_length: 4, ..StorageConfig::new(16 << 20, 64 << 20) }
}

pub struct Cluster {
    pub store: MemoryStore,
    pub config: StorageConfig,
    network: SimulatedNetwork,
    process_count: usize,
}

pub struct Server {
    pub engine: Arc<StorageEngine>,
    pub address: ServerAddress,
    pub environment: Environment,
    pub disk: MemoryDisk,
    /// The name of this process's object store client.
    pub client_name: String,
}

impl Cluster {
    pub fn new(config: StorageConfig) -> Self {
        let store = MemoryStore::new();
        store.set_faults(MemoryFaults::with_latency(Duration::from_millis(1)));
        Self { store, config, network: SimulatedNetwork::new(0), process_count: 0 }
    }

    pub async fn start_server(&mut self, name: &str, disk: MemoryDisk) -> Server {
        self.process_count += 1;
        let client_name = format!("{name}-process-{}", self.process_count);
        let bucket = self.store.connect_as(&client_name);
        let environment = Environment::simulated(&self.network, name);
        let address = ServerAddress { id: name.parse().unwrap(), address: format!("{name}:1") };
        let log = CommitLog::create(
            bucket.clone(),
            environment.clone(),
            address.id.clone(),
            LogConfig::default(),
        );
        let services = StorageServices {
            environment: environment.clone(),
            server: address.clone(),
            log: log.await.unwrap(),
            recovery: LogRecovery::new(bucket.clone(), environment.clone()),
            background_bucket: bucket.clone(),
            bucket,
            disk: Arc::new(disk.clone()),
            foreground: Handle::current(),
            background: Handle::current(),
        };
        let engine = StorageEngine::start(self.config.clone(), services).await.unwrap();
        Server { engine, address, environment, disk, client_name }
    }

    /// Cuts `server` off for good, and starts its next process with a copy of its disk or none.
    pub async fn crash_and_restart(&mut self, server: &Server, keeps_disk: bool) -> Server {
        self.store.set_disconnected(&server.client_name, true);
        let disk = if keeps_disk { server.disk.create_snapshot() } else { MemoryDisk::new() };
        self.start_server(server.address.id.as_str(), disk).await
    }

    /// Creates a database on `server` and opens its writer.
    pub async fn create_database(&self, server: &Server) -> Database {
        let id = DatabaseId(server.environment.generate_u128());
        let manifest = Manifest::new(id, PAGE_SIZE, None, Some(server.address.clone()));
        create_manifest(&self.store.connect(), manifest).await.unwrap();
        let attachment = server.engine.attach(id, AttachMode::OnDemand).await.unwrap();
        let (epoch, _) = attachment.open_writer(WriterToken(1)).await.unwrap();
        Database { id, attachment, epoch, history: reference::History::new(PAGE_BYTES) }
    }
}

pub struct Database {
    pub id: DatabaseId,
    pub attachment: Arc<Attachment>,
    pub epoch: WriterEpoch,
    pub history: reference::History,
}

pub fn encode_commit(previous_lsn: u64, commit: &reference::Commit) -> Commit {
    let mut builder = RecordBatchBuilder::default();
    for record in &commit.records {
        let operation = match record.operation {
            reference::Operation::Image { ref data } => Operation::Image { data },
            reference::Operation::Write { offset, ref data } => {
                Operation::Write { offset: offset as u32, data }
            }
            reference::Operation::Copy { source, destination, length } => Operation::Copy {
                source: source as u32,
                destination: destination as u32,
                length: length as u32,
            },
            reference::Operation::Add { offset, value } => {
                Operation::Add { offset: offset as u32, value }
            }
        };
        builder.push(record.page, operation);
    }
    let (previous_lsn, lsn) = (Lsn(previous_lsn), Lsn(commit.lsn));
    Commit { previous_lsn, lsn, page_count: commit.page_count, batches: builder.finish() }
}

/// Returns a commit that adds its LSN to each of `pages`, so a doubled or missing one shows.
pub fn create_additions(
    lsn: u64,
    page_count: u64,
    pages: impl IntoIterator<Item = u64>,
) -> reference::Commit {
    let operation = reference::Operation::Add { offset: 8, value: lsn };
    let records =
        pages.into_iter().map(|page| reference::Record { page, operation: operation.clone() });
    reference::Commit { lsn, page_count, records: records.collect() }
}

impl Database {
    pub async fn attach(&mut self, server: &Server) {
        self.attachment = server.engine.attach(self.id, AttachMode::OnDemand).await.unwrap();
    }

    pub async fn move_between(&mut self, source: &Server, destination: &Server) {
        source.engine.release(self.id, Some(destination.address.clone())).await.unwrap();
        self.attach(destination).await;
    }

    pub async fn commit(&mut self, commit: reference::Commit) {
        self.attachment.wait_for_ingest_capacity().await;
        let encoded = encode_commit(self.history.get_last_lsn(), &commit);
        let ticket = self.attachment.submit_commit(self.epoch, encoded).unwrap();
        assert_eq!(ticket.await, Ok(Lsn(commit.lsn)));
        self.history.append_commit(commit);
    }

    /// Commits an addition to each of the first `page_count` pages.
    pub async fn commit_additions(&mut self, page_count: u64) {
        let lsn = self.history.get_last_lsn() + 1;
        self.commit(create_additions(lsn, page_count, 0..page_count)).await;
    }

    /// Compares the outcome of a read with the reference. An expired LSN must be reported as such.
    pub fn check_read(&self, page: u64, lsn: u64, outcome: Result<bytes::Bytes, ApiError>) {
        let outcome = outcome.map(|content| content.to_vec()).map_err(|error| error.code);
        if outcome == Err(ErrorCode::LsnExpired) {
            assert!(Lsn(lsn) < self.attachment.describe().status.oldest_lsn);
        } else {
            let expected = self.history.read_page(page, lsn).ok_or(ErrorCode::PageOutOfRange);
            assert!(
                outcome == expected,
                "page {page} at lsn {lsn}: {outcome:?}, expected {expected:?}"
            );
        }
    }

    /// Checks the status, and `pages` and the version at every LSN.
    pub async fn verify(&self, pages: &[u64]) {
        let status = self.attachment.get_status().await.unwrap();
        assert_eq!(
            (status.durable_lsn.0, status.writer_epoch),
            (self.history.get_last_lsn(), self.epoch)
        );
        for lsn in status.oldest_lsn.0.saturating_sub(1)..=status.durable_lsn.0 {
            for &page in pages {
                self.check_read(page, lsn, self.attachment.read_page(page, Lsn(lsn)).await);
            }
            match self.attachment.find_version(VersionQuery::Lsn(Lsn(lsn))).await {
                Ok(version) => {
                    let commit =
                        self.history.get_commits().iter().rfind(|commit| commit.lsn <= lsn);
                    assert_eq!(version.lsn.0, commit.map_or(0, |commit| commit.lsn));
                    assert_eq!(version.page_count, self.history.get_page_count(lsn));
                    let by_time = self.attachment.find_version(VersionQuery::Time(version.time));
                    match by_time.await {
                        Ok(commit) => assert_eq!(commit.time, version.time),
                        Err(error) => self.check_read(0, version.lsn.0, Err(error)),
                    }
                }
                Err(error) => self.check_read(0, lsn, Err(error)),
            }
        }
    }
}
