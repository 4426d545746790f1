//! The active controller during one term.
//!
//! Invariants:
//! - Requests only record intent in the catalog and wait. Tasks derived from the committed catalog
//!   do the work, so resuming after a crash is the same code path as starting.
//! - A task may be dropped at any await, and a request that it sent may arrive arbitrarily late.
//!   Every step therefore starts from the manifest, and only CAS and seals provide safety.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use pagestore_bucket::Bucket;
use pagestore_commit_log::LogRecovery;
use pagestore_platform::{Backoff, Environment};
use pagestore_types::{ApiError, DatabaseId};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    catalog::{Catalog, CatalogError, CatalogState, CatalogStore},
    failover::FailoverPlans,
    health::HealthMonitor,
    links::ServerLinks,
    log_servers::LogServers,
    metrics::Metrics,
    node::Node,
    operations::OperationProgress,
    routes::RouteCheckQueue,
};

const LEASE_TIMEOUT: Duration = Duration::from_millis(250);
const TASK_RESTART_DELAY: Duration = Duration::from_secs(1);
/// Each needs a connection, and a slow store must not get one for every pending create.
const MAX_CONCURRENT_CREATES: usize = 256;

pub(crate) struct Leader {
    pub environment: Environment,
    pub bucket: Bucket,
    pub recovery: LogRecovery,
    pub metrics: Arc<Metrics>,
    pub is_rebalance_enabled: bool,
    pub catalog: Catalog,
    pub links: ServerLinks,
    pub log_servers: LogServers,
    pub health: Mutex<HealthMonitor>,
    pub failover_plans: FailoverPlans,
    pub progress: Mutex<BTreeMap<DatabaseId, OperationProgress>>,
    pub create_permits: Semaphore,
    pub route_checks: RouteCheckQueue,
    pub term_ended: CancellationToken,
}

impl Leader {
    pub fn new(node: &Node, catalog: Catalog) -> Arc<Self> {
        Arc::new(Self {
            environment: node.environment.clone(),
            bucket: node.bucket.clone(),
            recovery: LogRecovery::new(node.bucket.clone(), node.environment.clone()),
            metrics: node.metrics.clone(),
            is_rebalance_enabled: node.config.rebalance,
            catalog,
            links: ServerLinks::new(
                node.environment.clone(),
                node.authenticator.get_admin_token().clone(),
            ),
            log_servers: LogServers::default(),
            health: Mutex::new(HealthMonitor::new(node.config.failure_timeout)),
            failover_plans: FailoverPlans::default(),
            progress: Mutex::default(),
            create_permits: Semaphore::new(MAX_CONCURRENT_CREATES),
            route_checks: RouteCheckQueue::default(),
            term_ended: CancellationToken::new(),
        })
    }

    /// Runs the term until another controller takes over or `stop` is cancelled.
    pub async fn run_term(
        self: &Arc<Self>,
        store: CatalogStore,
        stop: &CancellationToken,
    ) -> Result<(), CatalogError> {
        let _end_term = self.term_ended.drop_guard_ref();
        let _tasks = [
            self.spawn_task(Self::supervise_operations),
            self.spawn_task(Self::supervise_migrations),
            self.spawn_task(Self::supervise_retired_logs),
            self.spawn_task(Self::run_failure_detector),
            self.spawn_task(Self::run_orphan_log_scans),
            self.spawn_task(Self::run_log_sweeps),
            self.spawn_task(Self::run_route_checks),
            self.spawn_task(Self::run_purges),
            self.spawn_task(Self::run_rebalancer),
        ];
        self.catalog.run_commits(store, stop).await
    }

    /// Runs the task that `create_task` returns, and starts it again after a panic.
    fn spawn_task<F: Future<Output = ()> + Send>(
        self: &Arc<Self>,
        create_task: impl Fn(Arc<Self>) -> F + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        let leader = self.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            while AssertUnwindSafe(create_task(leader.clone())).catch_unwind().await.is_err() {
                tracing::error!("starting a task again after a panic");
                sleep(TASK_RESTART_DELAY).await;
            }
        }))
    }

    /// Keeps one task running for each key that `list_keys` derives from the committed catalog.
    /// The task is aborted when its key disappears.
    pub async fn supervise_tasks<K: Ord + Clone + Send + 'static, F: Future<Output = ()> + Send>(
        self: Arc<Self>,
        list_keys: impl Fn(&CatalogState) -> Vec<K>,
        run_task: impl Fn(Arc<Self>, K) -> F + Copy + Send + 'static,
    ) {
        let mut receiver = self.catalog.subscribe();
        let mut tasks = BTreeMap::new();
        loop {
            let state = receiver.borrow_and_update().clone();
            let mut previous_tasks = std::mem::take(&mut tasks);
            for key in list_keys(&state) {
                let task = previous_tasks.remove(&key).unwrap_or_else(|| {
                    let key = key.clone();
                    self.spawn_task(move |leader| run_task(leader, key.clone()))
                });
                tasks.insert(key, task);
            }
            drop((previous_tasks, state));
            receiver.changed().await.expect("self holds the sender");
        }
    }

    /// Fails unless the lease is valid or is renewed shortly, as it is after a pause.
    pub async fn check_lease(&self) -> Result<(), ApiError> {
        timeout(LEASE_TIMEOUT, self.catalog.wait_for_lease()).await.map_err(|_| {
            ApiError::unavailable("the controller cannot write its catalog to object storage")
        })
    }

    pub fn create_backoff(&self) -> Backoff {
        Backoff::new(&self.environment, Duration::from_millis(10), Duration::from_secs(1))
    }

    pub async fn reach_failpoint(
        &self,
        name: &'static str,
        id: DatabaseId,
    ) -> Result<(), ApiError> {
        let result = self.environment.failpoints.reach(name, Some(id)).await;
        result.map_err(|error| ApiError::unavailable(error.to_string()))
    }
}
