//! An open log, five log servers, and an ensemble source that a test controls.

use std::{ops::Deref, sync::Arc, time::Duration};

use async_trait::async_trait;
use pagestore_bucket::MemoryFaults;
use pagestore_commit_log::{
    LogConfig, LogError, LogHeader, LogPayload, LogRecovery, ReplicationServices,
};
use pagestore_log_protocol::{EnsembleRequest, EnsembleSource};
use pagestore_log_server::{LogServer, SimulatedJournalDisk};
use pagestore_platform::Environment;
use pagestore_simulated_node::{ADMIN_TOKEN, SimulatedNode, create_log_server_settings};
use pagestore_types::{
    ApiError, DatabaseId, EnsembleMembers, Incarnation, Lsn, envelope::StoredFormat,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

pub const SERVER_COUNT: usize = 5;
pub const STORE_LATENCY: Duration = Duration::from_millis(30);
/// An upper bound for an operation that does not wait for the store.
pub const REPLICATED_LATENCY: Duration = Duration::from_millis(8);

/// The advice, and the suspected members of the last request.
struct FixedEnsemble(Mutex<Result<Option<EnsembleMembers>, ApiError>>, Mutex<Vec<Incarnation>>);

#[async_trait]
impl EnsembleSource for FixedEnsemble {
    async fn place_ensemble(
        &self,
        request: EnsembleRequest,
    ) -> Result<Option<EnsembleMembers>, ApiError> {
        *self.1.lock() = request.suspected;
        self.0.lock().clone()
    }
}

pub struct Cluster {
    fixture: Fixture,
    pub disks: Vec<Arc<SimulatedJournalDisk>>,
    servers: Vec<LogServer>,
    advice: Arc<FixedEnsemble>,
    /// The port of the log servers that start from now on.
    pub port: u16,
    /// Their `disk_limit_bytes`, unless it is the default.
    pub disk_limit_bytes: Option<u64>,
}

impl Deref for Cluster {
    type Target = Fixture;

    fn deref(&self) -> &Fixture {
        &self.fixture
    }
}

pub fn get_host(index: usize) -> String {
    format!("log-{index}")
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with_config(LogConfig::default(), 0).await
    }

    /// Returns once log servers 0, 1 and 2 are the ensemble.
    pub async fn start_with_config(config: LogConfig, seed: u64) -> Self {
        let cluster = Self::start_without_ensemble(config, seed).await;
        cluster.advise_ensemble(Some([0, 1, 2]));
        cluster.wait_for_ensemble(Some([0, 1, 2])).await;
        cluster
    }

    pub async fn start_without_ensemble(config: LogConfig, seed: u64) -> Self {
        let fixture = Fixture::with_config(config, seed).await;
        fixture.store.set_faults(MemoryFaults::with_latency(STORE_LATENCY));
        fixture.network.set_latency_ms(1..=1);
        let advice = Arc::new(FixedEnsemble(Mutex::new(Ok(None)), Mutex::default()));
        let mut cluster = Self {
            fixture,
            disks: Vec::new(),
            servers: Vec::new(),
            advice,
            port: 1,
            disk_limit_bytes: None,
        };
        for index in 0..SERVER_COUNT {
            cluster.disks.push(Arc::default());
            cluster.servers.push(cluster.start_server(index).await);
        }
        let (ensembles, token) = (cluster.advice.clone(), ADMIN_TOKEN.into());
        cluster.log.start_replication(ReplicationServices { ensembles, token });
        cluster
    }

    async fn start_server(&self, index: usize) -> LogServer {
        let host = get_host(index);
        self.disks[index].set_sync_latency(Duration::from_millis(1));
        let node = SimulatedNode::with_host(&self.network, &self.store, &host);
        let mut settings = create_log_server_settings(&host, self.port);
        settings.disk_limit_bytes = self.disk_limit_bytes.unwrap_or(settings.disk_limit_bytes);
        node.start_log_server(settings, self.disks[index].clone()).await.unwrap()
    }

    /// Cuts the power of a log server, and starts a new process on `disk`.
    pub async fn restart_on_disk(&mut self, index: usize, disk: SimulatedJournalDisk) {
        self.network.crash_host(&get_host(index));
        self.disks[index] = Arc::new(disk);
        self.servers[index] = self.start_server(index).await;
    }

    pub async fn restart_server(&mut self, index: usize) {
        self.restart_on_disk(index, self.disks[index].create_snapshot()).await;
    }

    fn get_members(&self, indexes: Option<[usize; 3]>) -> Option<EnsembleMembers> {
        indexes.map(|indexes| indexes.map(|index| self.servers[index].get_member().clone()))
    }

    pub fn advise_ensemble(&self, indexes: Option<[usize; 3]>) {
        *self.advice.0.lock() = Ok(self.get_members(indexes));
    }

    /// Returns the indexes of the log servers that the owner reports to the controller.
    pub fn list_suspected_servers(&self) -> Vec<usize> {
        let suspects = self.advice.1.lock();
        let is_suspected =
            |index: &usize| suspects.contains(&self.servers[*index].get_member().incarnation);
        (0..SERVER_COUNT).filter(is_suspected).collect()
    }

    pub fn stop_advice(&self) {
        *self.advice.0.lock() = Err(ApiError::unavailable("no controller is active"));
    }

    pub fn get_stored_header(&self) -> LogHeader {
        LogHeader::decode(&self.store.get_object(&self.list_keys("header")[0]).unwrap()).unwrap()
    }

    /// Waits until the header names the current processes of `indexes`, and the owner knows it.
    pub async fn wait_for_ensemble(&self, indexes: Option<[usize; 3]>) {
        let (expected, start_time) = (self.get_members(indexes), Instant::now());
        while self.get_stored_header().ensemble.map(|ensemble| ensemble.members) != expected {
            assert!(start_time.elapsed().as_secs() < 30, "the ensemble did not become {indexes:?}");
            sleep(Duration::from_millis(10)).await;
        }
        sleep(STORE_LATENCY * 2).await;
    }

    /// Commits `lsns` to [`FIRST`], one every 50 ms, and returns the highest latency.
    pub async fn measure_commits(&self, lsns: impl IntoIterator<Item = u64>) -> Duration {
        let mut max_latency = Duration::ZERO;
        for lsn in lsns {
            let start_time = Instant::now();
            let commit = timeout(Duration::from_secs(60), self.write_commits(FIRST, lsn..=lsn));
            commit.await.expect("the commit must become durable");
            max_latency = max_latency.max(start_time.elapsed());
            sleep(Duration::from_millis(50)).await;
        }
        max_latency
    }

    /// Returns the recovery of another process on the host `sealer`.
    pub fn create_sealer(&self) -> LogRecovery {
        let environment = Environment::simulated(&self.network, "sealer");
        LogRecovery::new(self.store.connect_as("sealer"), environment)
            .with_token(ADMIN_TOKEN.into())
    }

    pub fn isolate_owner(&self) {
        self.network.isolate_host("owner");
        self.store.set_disconnected("owner", true);
    }

    /// Seals the log and reads one database.
    pub async fn seal_and_read(
        &self,
        database_id: DatabaseId,
    ) -> Result<Vec<LogPayload>, LogError> {
        let (sealer, log_id) = (self.create_sealer(), self.log.get_id());
        sealer.seal(log_id).await?;
        read_entries(&sealer, log_id, database_id, GENERATION, Lsn::ZERO).await
    }
}
