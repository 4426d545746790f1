//! A stopped cluster that has every kind of stored object, and the answers that a copy of it gives.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use pagestore_bucket::MemoryStore;
use pagestore_client::Database;
use pagestore_legacy_objects::downgrade_databases;
use pagestore_platform::{Environment, MemoryDisk, SimulatedNetwork};
use pagestore_protocol::control::{CreateOptions, ServerRequest};
use pagestore_recovery::{ClusterRecovery, Finding, RecoveryError};
use pagestore_store_identity::create_cluster_at_level;
use pagestore_types::{
    ApiError, ClusterId, Commit, DatabaseId, Lsn, Operation, PageSize, RecordBatchBuilder,
    WriterToken, envelope::FormatLevel,
};
use tokio::time::sleep;

use super::mixed_cluster::read_version;
use crate::harness::*;

/// Server 0 has the first two and crashes. Server 1 has the others and shuts down.
pub const DATABASE_NAMES: [&str; 4] = ["crashed-a", "crashed-b", "released-a", "released-b"];
pub const FLUSHED_LSN: u64 = 5;
pub const LAST_LSN: u64 = 9;

pub type Objects = BTreeMap<String, Bytes>;

/// The durable LSN of each database whose pages are right at every LSN, or the error.
pub type Answers = Vec<Result<u64, ApiError>>;

#[derive(Clone, Default)]
pub struct Snapshot {
    pub objects: Objects,
    pub disks: [MemoryDisk; 2],
    /// Seeds the next start, so that no process repeats the random ids of an earlier one.
    pub start_count: u64,
}

pub fn copy_objects(store: &MemoryStore) -> Objects {
    let get_entry = |key: String| (key.clone(), store.get_object(&key).unwrap());
    store.list_keys("").into_iter().map(get_entry).collect()
}

/// Each database adds its own value, so that no two have equal pages.
async fn append_commit(database: &Database, index: usize, lsn: u64) -> Result<(), ApiError> {
    let epoch = database.open_epoch(WriterToken(1)).await?.epoch;
    let mut records = RecordBatchBuilder::default();
    records.push(0, Operation::Add { offset: 0, value: (index + 1).try_into().unwrap() });
    let (previous_lsn, lsn) = (Lsn(lsn - 1), Lsn(lsn));
    let commit = Commit { previous_lsn, lsn, page_count: 1, batches: records.finish() };
    database.commit(epoch, commit).await.map(drop)
}

async fn read_history(cluster: &Cluster, index: usize) -> Result<u64, ApiError> {
    let name = DATABASE_NAMES[index];
    let database = cluster.client.open_database(parse_name(name)).await?;
    let durable_lsn = database.get_status().await?.durable_lsn.0;
    for lsn in 1..=durable_lsn {
        let page = database.read_page(0, Lsn(lsn)).await?;
        assert_eq!(page[..8], (lsn * (index as u64 + 1)).to_le_bytes(), "{name} at LSN {lsn}");
    }
    Ok(durable_lsn)
}

/// Connects to the store under the name `recovery`.
pub fn create_recovery(cluster: &Cluster, is_dry_run: bool) -> ClusterRecovery {
    let environment = Environment::simulated(&cluster.network, "recovery");
    let bucket = cluster.store.connect_as("recovery");
    ClusterRecovery::new(bucket, environment, ADMIN_TOKEN.into(), is_dry_run)
}

/// Runs the steps of `pagestore cluster recover`.
pub async fn recover_cluster(
    cluster: &Cluster,
    is_dry_run: bool,
    cluster_id: Option<ClusterId>,
) -> Result<Vec<Finding>, RecoveryError> {
    let recovery = create_recovery(cluster, is_dry_run);
    let findings = recovery.recover_cluster(cluster_id).await?;
    recovery.remove_stored_findings().await.map(|()| findings)
}

impl Snapshot {
    /// Also returns the objects as they were at several earlier times.
    pub async fn create(level: FormatLevel) -> (Self, Vec<Objects>) {
        let mut snapshot = Self::default();
        let mut cluster = snapshot.create_cluster();
        let environment = Environment::simulated(&cluster.network, "creator");
        create_cluster_at_level(
            &cluster.bucket,
            &environment,
            level.max(FormatLevel::MIN_WRITABLE),
        )
        .await
        .unwrap();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        let mut history = vec![copy_objects(&cluster.store)];
        let mut databases = Vec::new();
        for (index, name) in DATABASE_NAMES.into_iter().enumerate() {
            let options = CreateOptions {
                page_size: Some(PageSize::MIN),
                server: Some(get_server_id(index / 2)),
                ..CreateOptions::default()
            };
            let id = cluster.client.create_database(parse_name(name), options).await.unwrap().id;
            databases.push((id, cluster.client.open_database(id).await.unwrap()));
            // The first two databases are each in a chunk, and the others are in the head.
            while index < 2 && cluster.store.list_keys("catalog/chunks/").len() <= index {
                join_all((0..100).map(|_| cluster.client.set_rebalance_paused(true))).await;
            }
        }
        for lsn in 1..=LAST_LSN {
            history.push(copy_objects(&cluster.store));
            for (index, (id, database)) in databases.iter().enumerate() {
                append_commit(database, index, lsn).await.unwrap();
                let request = if lsn == 2 { ServerRequest::Compact } else { ServerRequest::Flush };
                if lsn <= FLUSHED_LSN {
                    cluster.call_server(index / 2, *id, request).await.unwrap();
                }
            }
            // Checkpoints move the earlier commits into packs. The last two stay in segments.
            if lsn <= LAST_LSN - 2 {
                sleep(Duration::from_secs(11)).await;
            }
        }
        cluster.crash_controller(CONTROLLER);
        cluster.kill_server(0).await;
        cluster.terminate_server(1).await;
        snapshot.capture_state(&cluster);
        for objects in history.iter_mut().chain([&mut snapshot.objects]) {
            downgrade_databases(objects, level);
        }
        (snapshot, history)
    }

    /// Returns a crashed cluster with one database, whose only flush has `page_count` pages of
    /// incompressible data. About ten pages fill a file.
    pub async fn create_with_one_flush(level: FormatLevel, page_count: u64) -> Self {
        let mut snapshot = Self::default();
        let mut cluster = snapshot.create_cluster();
        let environment = Environment::simulated(&cluster.network, "creator");
        create_cluster_at_level(
            &cluster.bucket,
            &environment,
            level.max(FormatLevel::MIN_WRITABLE),
        )
        .await
        .unwrap();
        cluster.start_controller(CONTROLLER).await;
        cluster.start_server_with(0, |options| {
            options.settings.storage.compaction.target_layer_bytes = 4096;
        });
        sleep(Duration::from_secs(5)).await;
        let options = CreateOptions { page_size: Some(PageSize::MIN), ..CreateOptions::default() };
        let id = cluster.client.create_database(parse_name("orders"), options).await.unwrap().id;
        let database = cluster.client.open_database(id).await.unwrap();
        let epoch = database.open_epoch(WriterToken(1)).await.unwrap().epoch;
        let mut records = RecordBatchBuilder::default();
        for page in 0..page_count {
            let data = [(); 512].map(|()| environment.generate_u64() as u8);
            records.push(page, Operation::Image { data: &data });
        }
        let commit =
            Commit { previous_lsn: Lsn::ZERO, lsn: Lsn(1), page_count, batches: records.finish() };
        database.commit(epoch, commit).await.unwrap();
        cluster.call_server(0, id, ServerRequest::Flush).await.unwrap();
        snapshot.capture_state(&cluster);
        downgrade_databases(&mut snapshot.objects, level);
        snapshot
    }

    pub async fn run_cluster(&mut self) -> Result<Answers, String> {
        self.run_cluster_for(Duration::ZERO).await
    }

    /// Starts the cluster, reads every database, and crashes it after `idle_duration`. The error is
    /// that of a controller which refuses to start.
    pub async fn run_cluster_for(&mut self, idle_duration: Duration) -> Result<Answers, String> {
        let mut cluster = self.create_cluster();
        let answers = async {
            self.start_nodes(&mut cluster).await?;
            let reads = (0..DATABASE_NAMES.len()).map(|index| read_history(&cluster, index));
            let answers = join_all(reads).await;
            sleep(idle_duration).await;
            Ok(answers)
        };
        let answers = answers.await;
        self.capture_state(&cluster);
        answers
    }

    pub async fn run_recovery(&mut self, is_dry_run: bool) -> Result<Vec<Finding>, RecoveryError> {
        let cluster = self.create_cluster();
        let findings = recover_cluster(&cluster, is_dry_run, None).await;
        self.capture_state(&cluster);
        findings
    }

    /// Like `pagestore cluster recover --accept-store`.
    pub async fn accept_and_recover(&mut self, is_dry_run: bool) -> Vec<Finding> {
        let cluster = self.create_cluster();
        let recovery = create_recovery(&cluster, is_dry_run).with_store_acceptance(true);
        let findings = recovery.recover_cluster(None).await.unwrap();
        recovery.remove_stored_findings().await.unwrap();
        self.capture_state(&cluster);
        findings
    }

    /// Removes the objects `lost_keys` from a copy of `cluster`, recovers that copy and starts it.
    pub async fn recover_from_loss(&mut self, cluster: &Cluster, lost_keys: &[String]) -> Cluster {
        self.capture_state(cluster);
        self.objects.retain(|key, _| !lost_keys.contains(key));
        self.run_recovery(false).await.unwrap();
        let mut cluster = self.create_cluster();
        self.start_nodes(&mut cluster).await.unwrap();
        cluster
    }

    /// Starts a copy of the cluster, and returns the result of `read_version`.
    pub async fn read_version(&self, id: DatabaseId) -> Result<u64, ApiError> {
        let mut snapshot = self.clone();
        let mut cluster = snapshot.create_cluster();
        snapshot.start_nodes(&mut cluster).await.unwrap();
        read_version(&cluster, id).await
    }

    pub fn create_cluster(&mut self) -> Cluster {
        self.start_count += 1;
        self.copy_disks();
        let store = MemoryStore::new();
        self.objects.iter().for_each(|(key, content)| store.set_object(key, content.clone()));
        Cluster::with_parts(SimulatedNetwork::new(self.start_count), store)
    }

    pub fn capture_state(&mut self, cluster: &Cluster) {
        self.objects = copy_objects(&cluster.store);
        self.copy_disks();
    }

    /// Ends the sharing of the disks with clones and with servers.
    pub fn copy_disks(&mut self) {
        self.disks = self.disks.each_ref().map(MemoryDisk::create_snapshot);
    }

    pub async fn start_nodes(&self, cluster: &mut Cluster) -> Result<(), String> {
        cluster.try_start_controller(CONTROLLER).await.map_err(|error| error.to_string())?;
        sleep(Duration::from_millis(500)).await;
        if !cluster.get_controller(CONTROLLER).is_active() {
            return Err(cluster.wait_for_controller_failure(CONTROLLER).await.to_string());
        }
        for (index, disk) in self.disks.iter().enumerate() {
            cluster.start_server_with(index, |options| {
                options.disk = Some(disk.clone());
                options.settings.storage.layer_list_length = 2;
            });
        }
        sleep(Duration::from_secs(5)).await;
        Ok(())
    }
}
