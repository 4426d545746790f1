//! Servers on one in-memory object store, and a database that is compared with a reference replay.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pagestore_bucket::{
    Bucket, Interception, InterceptionHandle, MemoryFaults, MemoryStore, RequestFilter, RequestKind,
};
use pagestore_commit_log::{CommitLog, LogConfig, LogRecovery};
use pagestore_layers::CompactionPolicy;
use pagestore_manifest::{Manifest, create_manifest, read_manifest};
use pagestore_platform::{
    Environment, FailpointAction, FailpointHandle, MemoryDisk, SimulatedNetwork,
};
use pagestore_reference as reference;
use pagestore_storage::{
    AttachMode, Attachment, CommitTicket, StorageConfig, StorageEngine, StorageServices,
};
use pagestore_types::{
    ApiError, Commit, CommitHeader, DatabaseId, ErrorCode, Lsn, PageSize, RecordBatch,
    RecordBatchBuilder, ServerAddress, StreamId, StreamState, VersionQuery, WriterEpoch,
    WriterToken, envelope::FormatLevel,
};
use tokio::{
    runtime::Handle,
    task::JoinHandle,
    time::{Instant, sleep},
};

pub const PAGE_SIZE: PageSize = PageSize::MIN;
pub const PAGE_BYTES: usize = PAGE_SIZE.as_usize();

/// Returns a configuration in which a few kilobytes make many layers and partitions.
pub fn create_small_config() -> StorageConfig {
    let compaction =
        CompactionPolicy { target_layer_bytes: 4096, merge_run_count: 3, image_run_count: 3 };
    StorageConfig {
        compaction,
        layer_list_length: 4,
        // Some tests keep 2,000 databases attached.
        max_attachment_bytes: 64 << 20,
        account_bytes: 128 << 20,
        ..StorageConfig::new(16 << 20, 64 << 20)
    }
}

/// Returns a configuration that flushes and compacts only on request, and caches nothing.
pub fn create_manual_config() -> StorageConfig {
    let mut config = create_small_config();
    config.compaction.target_layer_bytes = 1 << 20;
    config.max_unflushed_age = Duration::from_secs(1 << 20);
    StorageConfig { max_concurrent_compactions: 0, shared_memory_bytes: 0, ..config }
}

/// Starts servers `a` and `b`, and creates a database on `a`.
pub async fn start_cluster(config: StorageConfig) -> (Cluster, Server, Server, Database) {
    let mut cluster = Cluster::new(config);
    let a = cluster.start_server("a", MemoryDisk::new()).await;
    let b = cluster.start_server("b", MemoryDisk::new()).await;
    let database = cluster.create_database(&a).await;
    (cluster, a, b, database)
}

/// Fails unless `operation` ends within the 30 s that a shutdown may take. Time is simulated.
pub async fn expect_timely<T>(operation: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), operation).await.expect("it ends within 30 s")
}

/// Fails unless `operation` ends without waiting for any timeout. Time is simulated.
pub async fn expect_prompt<T>(operation: impl Future<Output = T>) -> T {
    let start_time = Instant::now();
    let output = expect_timely(operation).await;
    assert!(start_time.elapsed() < Duration::from_millis(500), "took {:?}", start_time.elapsed());
    output
}

/// Lets background work and its retries run to their end.
pub async fn wait_for_background_work() {
    sleep(Duration::from_secs(60)).await;
}

#[track_caller]
pub fn assert_retryable<T>(outcome: Result<T, ApiError>) {
    assert!(outcome.err().expect("the request is refused").is_retryable());
}

impl Server {
    pub fn arm(&self, name: &str, database: &Database, action: FailpointAction) -> FailpointHandle {
        self.environment.failpoints.arm(name, Some(database.id), action)
    }

    pub fn pause_at(&self, name: &str, database: &Database) -> FailpointHandle {
        self.arm(name, database, FailpointAction::Pause)
    }

    pub fn start_release(
        &self,
        database: &Database,
        successor: &Server,
    ) -> JoinHandle<Result<(), ApiError>> {
        let (engine, id, successor) = (self.engine.clone(), database.id, successor.address.clone());
        tokio::spawn(async move { engine.release(id, Some(successor)).await })
    }
}

pub struct Cluster {
    pub store: MemoryStore,
    pub config: StorageConfig,
    pub format_level: FormatLevel,
    /// The port in the address of the next server.
    pub port: u16,
    /// The signing key that the servers no longer accept.
    pub removed_key_id: Arc<std::sync::OnceLock<u32>>,
    /// Gives the next servers a background connection to the store with this extra latency.
    pub background_latency: Option<Duration>,
    network: SimulatedNetwork,
    process_count: usize,
}

pub struct Server {
    pub engine: Arc<StorageEngine>,
    pub address: ServerAddress,
    pub environment: Environment,
    pub disk: MemoryDisk,
    pub log: CommitLog,
    pub bucket: Bucket,
    /// The name of this process's object store client.
    pub client_name: String,
}

impl Cluster {
    /// Attaches `database` again, with the objects that format `level` would have left.
    pub async fn downgrade_database(
        &self,
        server: &Server,
        database: &mut Database,
        level: FormatLevel,
    ) {
        server.start_release(database, server).await.unwrap().unwrap();
        let read_object = |key: String| (key.clone(), self.store.get_object(&key).unwrap());
        let keys = self.store.list_keys(&format!("databases/{}/", database.id));
        let mut objects = keys.into_iter().map(read_object).collect();
        pagestore_legacy_objects::downgrade_databases(&mut objects, level);
        objects.into_iter().for_each(|(key, content)| self.store.set_object(&key, content));
        database.attach(server).await;
    }

    pub fn new(config: StorageConfig) -> Self {
        let store = MemoryStore::new();
        store.set_faults(MemoryFaults::with_latency(Duration::from_millis(1)));
        Self {
            store,
            config,
            format_level: FormatLevel::LATEST,
            port: 1,
            removed_key_id: Arc::default(),
            background_latency: None,
            network: SimulatedNetwork::new(0),
            process_count: 0,
        }
    }

    pub async fn start_server(&mut self, name: &str, disk: MemoryDisk) -> Server {
        self.process_count += 1;
        let client_name = format!("{name}-process-{}", self.process_count);
        let bucket = self.store.connect_as(&client_name);
        bucket.raise_format_level(self.format_level);
        let background_bucket = self.background_latency.map_or(bucket.clone(), |latency| {
            let client_name = format!("background-{client_name}");
            self.store.set_extra_latency(&client_name, latency);
            self.store.connect_as(&client_name)
        });
        background_bucket.raise_format_level(self.format_level);
        let environment = Environment::simulated(&self.network, name);
        let address =
            ServerAddress { id: name.parse().unwrap(), address: format!("{name}:{}", self.port) };
        let log = CommitLog::create(
            bucket.clone(),
            environment.clone(),
            address.id.clone(),
            LogConfig::default(),
        );
        let log = log.await.unwrap();
        let services = StorageServices {
            environment: environment.clone(),
            server: address.clone(),
            log: log.clone(),
            recovery: LogRecovery::new(bucket.clone(), environment.clone()),
            background_bucket,
            bucket: bucket.clone(),
            disk: Arc::new(disk.clone()),
            foreground: Handle::current().into(),
            background: Handle::current().into(),
            is_signing_key_accepted: {
                let removed_key_id = self.removed_key_id.clone();
                Arc::new(move |key_id, _| removed_key_id.get() != Some(&key_id))
            },
        };
        let engine = StorageEngine::start(self.config.clone(), services).await.unwrap();
        Server { engine, address, environment, disk, log, bucket, client_name }
    }

    /// Cuts `server` off for good, and starts its next process with a copy of its disk or none.
    pub async fn crash_and_restart(&mut self, server: &Server, keeps_disk: bool) -> Server {
        self.store.set_disconnected(&server.client_name, true);
        let disk = if keeps_disk { server.disk.create_snapshot() } else { MemoryDisk::new() };
        self.start_server(server.address.id.as_str(), disk).await
    }

    /// Intercepts the requests of one process whose key contains `key`.
    pub fn intercept(
        &self,
        server: &Server,
        kind: RequestKind,
        key: &str,
        interception: Interception,
    ) -> InterceptionHandle {
        let filter = RequestFilter::new(kind, key).with_client(&server.client_name);
        self.store.intercept_requests(filter, interception)
    }

    /// Does what the controller does when it suspects `failed`.
    pub async fn fail_over(&self, database: &mut Database, failed: &Server, survivor: &Server) {
        self.seal_log(failed).await;
        database.attachment =
            survivor.engine.attach(database.id, AttachMode::Ordered).await.unwrap();
    }

    pub async fn seal_log(&self, server: &Server) {
        let recovery = LogRecovery::new(self.store.connect(), server.environment.clone());
        recovery.seal(server.log.get_id()).await.unwrap();
    }

    pub async fn read_manifest(&self, database: &Database) -> Manifest {
        read_manifest(&self.store.connect(), database.id).await.unwrap().unwrap().manifest
    }

    pub fn list_layer_keys(&self, database: &Database) -> Vec<String> {
        let mut keys = self.store.list_keys(&format!("databases/{}/layers/", database.id));
        keys.retain(|key| !key.ends_with(".list") && !key.ends_with(".manifest"));
        keys
    }

    /// Checks `database` on a new process of its owner that has an empty disk.
    pub async fn verify_after_crash(&mut self, owner: &Server, database: &mut Database) -> Server {
        let server = self.crash_and_restart(owner, false).await;
        database.attach(&server).await;
        database.verify(&[0, 1, 2, 3]).await;
        server
    }

    /// Fails if `server` starts an operation on the files or objects of `database` from `resume` on.
    pub async fn expect_no_operations(
        &self,
        server: &Server,
        database: &Database,
        resume: impl FnOnce(),
    ) {
        self.store.take_requests();
        server.disk.start_operation_log();
        resume();
        wait_for_background_work().await;
        let id = database.id.to_string();
        let mut requests = self.store.take_requests();
        requests.retain(|request| {
            *request.client_name == server.client_name && request.key.contains(&id)
        });
        assert_eq!((requests, server.disk.take_operations()), (vec![], vec![]));
    }

    /// Creates a database on `server` and opens its writer.
    pub async fn create_database(&self, server: &Server) -> Database {
        self.create_database_with_page_size(server, PAGE_SIZE).await
    }

    pub async fn create_database_with_page_size(
        &self,
        server: &Server,
        page_size: PageSize,
    ) -> Database {
        let id = DatabaseId(server.environment.generate_u128());
        let manifest = Manifest::new(id, page_size, None, Some(server.address.clone()));
        create_manifest(&self.store.connect(), manifest).await.unwrap();
        let attachment = server.engine.attach(id, AttachMode::OnDemand).await.unwrap();
        let (epoch, _) = attachment.writer.open_writer(WriterToken(1)).await.unwrap();
        Database { id, attachment, epoch, history: reference::History::new(page_size.as_usize()) }
    }
}

pub struct Database {
    pub id: DatabaseId,
    pub attachment: Arc<Attachment>,
    pub epoch: WriterEpoch,
    pub history: reference::History,
}

pub fn encode_commit(previous_lsn: u64, commit: &reference::Commit) -> Commit {
    let (previous_lsn, lsn) = (Lsn(previous_lsn), Lsn(commit.lsn));
    let batches = reference::encode_records(&commit.records);
    Commit { previous_lsn, lsn, page_count: commit.page_count, batches }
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

    /// Creates a branch at `lsn` on `server`, and opens its writer.
    pub async fn create_branch(&self, lsn: u64, server: &Server) -> Result<Database, ApiError> {
        let (id, query) =
            (DatabaseId(server.environment.generate_u128()), VersionQuery::Lsn(Lsn(lsn)));
        if let Err(error) =
            self.attachment.branches.create_branch(id, Some(query), server.address.clone()).await
        {
            // The controller ends an abandoned creation with a tombstone.
            server.engine.delete(id).await.unwrap();
            return Err(error);
        }
        Ok(self.open_branch(id, lsn, server).await)
    }

    pub async fn open_branch(&self, id: DatabaseId, lsn: u64, server: &Server) -> Database {
        let attachment = server.engine.attach(id, AttachMode::OnDemand).await.unwrap();
        let (epoch, _) = attachment.writer.open_writer(WriterToken(1)).await.unwrap();
        let mut history = reference::History::new(self.history.get_page_size());
        for commit in self.history.get_commits().iter().filter(|commit| commit.lsn <= lsn) {
            history.append_commit(commit.clone());
        }
        Database { id, attachment, epoch, history }
    }

    pub async fn move_between(&mut self, source: &Server, destination: &Server) {
        source.engine.release(self.id, Some(destination.address.clone())).await.unwrap();
        self.attach(destination).await;
    }

    pub async fn commit(&mut self, commit: reference::Commit) {
        let encoded = encode_commit(self.history.get_last_lsn(), &commit);
        self.attachment
            .backpressure
            .wait_for_ingest_capacity(encoded.get_byte_count() as u64)
            .await;
        let ticket = self.attachment.writer.submit_commit(self.epoch, encoded).unwrap();
        assert_eq!(ticket.await, Ok(Lsn(commit.lsn)));
        self.history.append_commit(commit);
    }

    /// Sends `commit` as a stream with two records per part. Returns its id and its part count.
    pub async fn send_stream(&self, commit: &reference::Commit) -> (StreamId, u64) {
        let (previous_lsn, lsn) = (Lsn(self.history.get_last_lsn()), Lsn(commit.lsn));
        let header = CommitHeader { previous_lsn, lsn, page_count: commit.page_count };
        let (id, mut part_count) = (StreamId(rand::random()), 0);
        assert_eq!(
            self.attachment.streams.begin_stream(id, self.epoch, header).await,
            Ok(StreamState::Open)
        );
        for batch in commit.records.chunks(2).flat_map(reference::encode_records) {
            let state = self.attachment.streams.add_stream_part(id, part_count, batch).await;
            assert_eq!(state, Ok(StreamState::Open));
            part_count += 1;
        }
        (id, part_count)
    }

    pub fn start_stream_commit(
        &self,
        (id, part_count): (StreamId, u64),
    ) -> JoinHandle<Result<StreamState, ApiError>> {
        let attachment = self.attachment.clone();
        tokio::spawn(async move {
            loop {
                match attachment.streams.finish_stream(id, part_count).await {
                    Ok(StreamState::Open) => {}
                    outcome => return outcome,
                }
            }
        })
    }

    /// Sends `commit`, which may be stored already, as a stream with one record per part.
    pub async fn resend_as_stream(&self, commit: &Commit) -> Result<Lsn, ApiError> {
        let &Commit { previous_lsn, lsn, page_count, .. } = commit;
        let (id, header) = (StreamId(1), CommitHeader { previous_lsn, lsn, page_count });
        let (mut state, mut part_count) =
            (self.attachment.streams.begin_stream(id, self.epoch, header).await?, 0);
        for record in commit.batches.iter().flat_map(RecordBatch::iter).flatten() {
            let mut builder = RecordBatchBuilder::default();
            builder.push(record.page, record.operation);
            if state == StreamState::Open {
                let batch = builder.finish().remove(0);
                state = self.attachment.streams.add_stream_part(id, part_count, batch).await?;
                part_count += 1;
            }
        }
        if state == StreamState::Open {
            state = self.start_stream_commit((id, part_count)).await.unwrap()?;
        }
        let StreamState::Committed { durable_lsn } = state else { panic!("{state:?}") };
        Ok(durable_lsn)
    }

    pub async fn commit_as_stream(&mut self, commit: reference::Commit) {
        let outcome = self.start_stream_commit(self.send_stream(&commit).await).await.unwrap();
        assert_eq!(outcome, Ok(StreamState::Committed { durable_lsn: Lsn(commit.lsn) }));
        self.history.append_commit(commit);
    }

    /// Commits an addition to each of the first `page_count` pages.
    pub async fn commit_additions(&mut self, page_count: u64) {
        let lsn = self.history.get_last_lsn() + 1;
        self.commit(create_additions(lsn, page_count, 0..page_count)).await;
    }

    /// Makes `count` delta files, each with an addition to pages 0 to 3.
    pub async fn create_deltas(&mut self, count: usize) {
        for _ in 0..count {
            self.commit_additions(4).await;
            self.attachment.flusher.flush().await.unwrap();
        }
    }

    /// Submits the next commit without recording it in the history.
    pub fn submit_next(&self) -> (reference::Commit, Result<CommitTicket, ApiError>) {
        let last_lsn = self.history.get_last_lsn();
        let commit = create_additions(last_lsn + 1, 4, 0..4);
        let ticket =
            self.attachment.writer.submit_commit(self.epoch, encode_commit(last_lsn, &commit));
        (commit, ticket)
    }

    pub fn start_read(&self, page: u64, lsn: u64) -> JoinHandle<Result<Bytes, ApiError>> {
        let attachment = self.attachment.clone();
        tokio::spawn(async move { attachment.view.read_page(page, Lsn(lsn)).await })
    }

    pub fn start_flush(&self) -> JoinHandle<Result<(), ApiError>> {
        let attachment = self.attachment.clone();
        tokio::spawn(async move { attachment.flusher.flush().await })
    }

    pub fn start_compaction(&self) -> JoinHandle<Result<(), ApiError>> {
        let attachment = self.attachment.clone();
        tokio::spawn(async move { attachment.maintenance.compact().await })
    }

    /// Compares the outcome of a read with the reference. An expired LSN must be reported as such.
    pub fn check_read(&self, page: u64, lsn: u64, outcome: Result<Bytes, ApiError>) {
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
        let status = self.attachment.versions.get_status().await.unwrap();
        assert_eq!(
            (status.durable_lsn.0, status.writer_epoch),
            (self.history.get_last_lsn(), self.epoch)
        );
        for lsn in status.oldest_lsn.0.saturating_sub(1)..=status.durable_lsn.0 {
            for &page in pages {
                self.check_read(page, lsn, self.attachment.view.read_page(page, Lsn(lsn)).await);
            }
            match self.attachment.versions.find_version(VersionQuery::Lsn(Lsn(lsn))).await {
                Ok(version) => {
                    let commit =
                        self.history.get_commits().iter().rfind(|commit| commit.lsn <= lsn);
                    assert_eq!(version.lsn.0, commit.map_or(0, |commit| commit.lsn));
                    assert_eq!(version.page_count, self.history.get_page_count(lsn));
                    let by_time =
                        self.attachment.versions.find_version(VersionQuery::Time(version.time));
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
