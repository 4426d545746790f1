//! Backups, their deletion and their restore, beside other operations and faults.

mod creation;
mod deletion;
mod exchanged_stores;
mod restore;
mod resumption;

use pagestore_backup::{BackupReport, BackupStore, Job};
use pagestore_bucket::{Interception, InterceptionHandle, MemoryStore, RequestFilter, RequestKind};
use pagestore_platform::{Environment, SimulatedNetwork};
use pagestore_types::ApiError;

use crate::harness::*;

/// The store client of the command that a test delays.
const SLOW_COMMAND: &str = "slow-command";

struct Backups {
    objects: MemoryStore,
    store: BackupStore,
}

impl Backups {
    fn new() -> Self {
        let objects = MemoryStore::new();
        let environment = Environment::simulated(&SimulatedNetwork::new(7), "backup");
        Self { store: BackupStore::with_environment(objects.connect(), environment), objects }
    }

    async fn try_create(&self, cluster: &Cluster) -> Result<BackupReport, ApiError> {
        self.store.create_backup(&connect_as(cluster, SLOW_COMMAND), true, &Job::default()).await
    }

    /// Creates a full backup, which must be complete.
    async fn create_backup(&self, cluster: &Cluster) -> BackupReport {
        let report = self.try_create(cluster).await.unwrap();
        assert_eq!(report.failures, []);
        report
    }
}

fn connect_as(cluster: &Cluster, client_name: &str) -> pagestore_backup::Cluster {
    let bucket = cluster.store.connect_as(client_name);
    pagestore_backup::Cluster { client: cluster.client.clone(), bucket }
}

fn stall_slow_command(cluster: &Cluster, kind: RequestKind, key: &str) -> InterceptionHandle {
    let filter = RequestFilter::new(kind, key).with_client(SLOW_COMMAND);
    cluster.store.intercept_requests(filter, Interception::Stall)
}

/// Runs `action` while `operation` waits at `stall`, and returns the result of `operation`.
async fn run_during_stall<T>(
    stall: InterceptionHandle,
    operation: impl Future<Output = T>,
    action: impl Future<Output = ()>,
) -> T {
    let run_action = async move {
        stall.wait_until_reached().await;
        action.await;
    };
    futures::join!(operation, run_action).0
}

async fn interrupt_at_stall(stall: InterceptionHandle, operation: impl Future) {
    tokio::select! {
        biased;
        () = stall.wait_until_reached() => {}
        _ = operation => panic!("the operation has ended before the stall"),
    }
}

/// Starts a cluster with its own network and location, on `store`.
async fn start_other_cluster(store: MemoryStore) -> Cluster {
    let mut cluster = Cluster::with_parts(SimulatedNetwork::new(2), store);
    cluster.store_location = "other store";
    cluster.start_nodes(2).await
}

fn list_names(report: &BackupReport) -> Vec<&str> {
    report.databases.iter().map(|database| database.name.as_str()).collect()
}
