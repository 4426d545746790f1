//! A crashed cluster with a database in every state, and the checks of a recovery of it.

use std::collections::BTreeMap;

use pagestore_backup::{BackupStore, Job, RestoreOptions};
use pagestore_bucket::MemoryStore;
use pagestore_client::Database;
use pagestore_platform::Environment;
use pagestore_protocol::control::CreateOptions;
use pagestore_recovery::{Finding, Outcome};
use pagestore_types::{ApiError, DatabaseId, PageSize};
use tokio::time::{Duration, sleep};

use super::{Objects, Snapshot};
use crate::{
    branches::{add_value, create_branch},
    harness::*,
};

/// Each commit adds 1 to page 0, so its value is the LSN.
#[derive(Clone)]
pub struct MixedCluster {
    pub snapshot: Snapshot,
    /// The objects before the last flush of each live database, and before `deleted` was deleted.
    pub older_objects: Objects,
    /// The id and the durable LSN of each database. `deleted` is in its grace period.
    pub databases: BTreeMap<&'static str, (DatabaseId, u64)>,
}

pub type Versions = BTreeMap<&'static str, Result<u64, ApiError>>;

pub async fn add_flushed_commit(database: &Database) {
    add_value(database, [0], 1, 1).await;
    database.flush().await.unwrap();
}

pub async fn create_import(cluster: &Cluster, name: &str) -> Database {
    let options = CreateOptions {
        page_size: Some(PageSize::MIN),
        import_key: Some(name.to_owned()),
        ..CreateOptions::default()
    };
    let info = cluster.client.create_database(parse_name(name), options).await.unwrap();
    cluster.client.open_database_from_info(info)
}

/// Makes a backup of `cluster`. The result restores its database `name` as `restored`.
pub async fn prepare_restore(cluster: &Cluster, name: &str) -> impl Future<Output = ()> + use<> {
    let environment = Environment::simulated(&cluster.network, "backup");
    let store = BackupStore::with_environment(MemoryStore::new().connect(), environment);
    let (client, bucket) = (cluster.client.clone(), cluster.store.connect_as("backup"));
    let target = pagestore_backup::Cluster { client, bucket };
    let id = store.create_backup(&target, false, &Job::default()).await.unwrap().backup.id;
    let (database, new_name) = (Some(parse_name(name)), Some(parse_name("restored")));
    let options = RestoreOptions { database, new_name, ..RestoreOptions::default() };
    async move {
        let report = store.restore_backup(&id, &target, &options, &Job::default()).await.unwrap();
        assert!(report.failures.is_empty(), "{report:?}");
    }
}

impl MixedCluster {
    pub async fn create() -> Self {
        let mut snapshot = Snapshot::default();
        let mut cluster = snapshot.create_cluster();
        cluster.start_controller(CONTROLLER).await;
        // Without compaction, every database keeps the layers that it has inherited.
        cluster.start_server_with(0, |options| {
            options.settings.storage.max_concurrent_compactions = 0;
        });
        sleep(Duration::from_secs(5)).await;
        let (client, parent) =
            (&cluster.client, cluster.create_counter("parent", 0).await.database);
        add_flushed_commit(&parent).await;
        add_flushed_commit(&parent).await;
        prepare_restore(&cluster, "parent").await.await;
        let restored = client.open_database(parse_name("restored")).await.unwrap();
        let branch = create_branch(&cluster, parent.get_id(), "branch", Some(2)).await;
        let mut undeleted = cluster.create_counter("undeleted", 0).await.database;
        for _ in 0..3 {
            add_value(&undeleted, [0], 1, 1).await;
            client.delete_database(undeleted.get_id()).await.unwrap();
            let info = client.undelete_database(parse_name("undeleted"), None, None).await;
            undeleted = client.open_database_from_info(info.unwrap());
        }
        let deleted = cluster.create_counter("deleted", 0).await;
        let importing = create_import(&cluster, "importing").await;
        snapshot.capture_state(&cluster);
        let older_objects = snapshot.objects.clone();
        client.delete_database(deleted.id).await.unwrap();
        cluster.wait_until_settled().await;

        let mut databases = BTreeMap::from([("deleted", (deleted.id, 1))]);
        let names = ["parent", "branch", "undeleted", "importing", "restored"];
        let live = [parent, branch, undeleted, importing, restored];
        for database in &live {
            add_flushed_commit(database).await;
        }
        for _ in 0..2 {
            for (name, database) in names.into_iter().zip(&live) {
                add_value(database, [0], 1, 1).await;
                let lsn = database.get_status().await.unwrap().durable_lsn.0;
                databases.insert(name, (database.get_id(), lsn));
            }
        }
        snapshot.capture_state(&cluster);
        snapshot.disks = Default::default();
        Self { snapshot, older_objects, databases }
    }

    /// Starts the cluster, reads every database, and crashes it after `idle_duration`. Panics on a wrong page.
    pub async fn read_versions(&mut self, idle_duration: Duration) -> Versions {
        let mut cluster = self.snapshot.create_cluster();
        self.snapshot.start_nodes(&mut cluster).await.unwrap();
        let mut versions = Versions::new();
        for (&name, &(id, _)) in self.databases.iter().filter(|(name, _)| **name != "deleted") {
            versions.insert(name, read_version(&cluster, id).await);
        }
        sleep(idle_duration).await;
        self.snapshot.capture_state(&cluster);
        self.snapshot.disks = Default::default();
        // The undelete is not part of the captured state. Without a catalog, its tombstone may be live again.
        let id = self.databases["deleted"].0;
        let undelete = cluster.client.undelete_database(parse_name("deleted"), Some(id), None);
        let id = undelete.await.map_or(id, |info| info.id);
        versions.insert("deleted", read_version(&cluster, id).await);
        versions
    }

    /// Fails unless each database has its last LSN, or what `findings` report instead.
    pub fn check_versions(&self, versions: &Versions, findings: &[Finding]) -> Result<(), String> {
        let may_fail = findings.iter().any(|finding| finding.outcome == Outcome::NotRecovered);
        let is_log_damaged = findings.iter().any(|finding| finding.key.starts_with("logs/"));
        for (name, &(id, last_lsn)) in &self.databases {
            let mut reported_lsns = (findings.iter())
                .filter(|finding| finding.database_id == Some(id) && is_log_damaged)
                .filter_map(|finding| finding.recovered_lsn);
            let is_expected = match versions[name] {
                Ok(lsn) => lsn == last_lsn || reported_lsns.any(|reported| reported.0 == lsn),
                Err(_) => may_fail,
            };
            if !is_expected {
                return Err(format!("{name} has {:?}; {findings:#?}", versions[name]));
            }
        }
        Ok(())
    }
}

pub async fn read_version(cluster: &Cluster, id: DatabaseId) -> Result<u64, ApiError> {
    let database = cluster.client.open_database(id).await?;
    let lsn = database.get_status().await?.durable_lsn;
    assert_eq!(database.read_page(0, lsn).await?[..8], lsn.0.to_le_bytes(), "database id {id}");
    Ok(lsn.0)
}
