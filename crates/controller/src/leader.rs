//! The active controller during one term: it creates the parts and runs their tasks.
//!
//! Invariants:
//! - Requests only record intent in the catalog and wait. Tasks derived from the committed catalog
//!   do the work, so resuming after a crash is the same code path as starting.
//! - A task may be dropped at any await, and a request that it sent may arrive arbitrarily late.
//!   Every step therefore starts from the manifest, and only CAS and seals provide safety.

use std::sync::Arc;

use pagestore_bucket::Bucket;
use pagestore_bucket::RequestPriority;
use pagestore_node::ProcessMarker;
use pagestore_platform::Environment;
use pagestore_protocol::{Authenticator, ChangeSequencer, compute_location_checksum};
use pagestore_store_identity::WitnessRegistry;
use pagestore_types::DatabaseName;
use tokio_util::sync::CancellationToken;

use crate::{
    ControllerConfig,
    advisory_locks::AdvisoryLocks,
    budget::StoreBudget,
    catalog::{Catalog, CatalogError, CatalogStore},
    cleanup::{
        FormerLogEraser, ImportCleaner, LogCleaner, OrphanScanner, Purger, RetentionScanner,
    },
    default_limits::DefaultLimitsWriter,
    fleet::Fleet,
    keyed_locks::KeyedLocks,
    listing::ListingSnapshots,
    log_servers::LogServers,
    rebalance::Rebalancer,
    reconciler::Reconciler,
    routes::Routes,
    servers::ServerAdministration,
    term::{Term, spawn_task},
    usage::UnfinishedListings,
};

pub(crate) struct Leader {
    pub environment: Environment,
    pub bucket: Bucket,
    pub catalog: Arc<Catalog>,
    pub term: Term,
    pub fleet: Arc<Fleet>,
    pub log_servers: Arc<LogServers>,
    pub witnesses: WitnessRegistry,
    pub former_log_eraser: FormerLogEraser,
    pub reconciler: Arc<Reconciler>,
    pub routes: Arc<Routes>,
    pub servers: ServerAdministration,
    pub listing_snapshots: ListingSnapshots,
    pub usage_listings: UnfinishedListings,
    pub change_sequencer: Arc<ChangeSequencer>,
    pub name_locks: KeyedLocks<DatabaseName>,
    /// By the digest of the call.
    pub call_locks: KeyedLocks<u128>,
    pub advisory_locks: AdvisoryLocks,
    pub term_ended: CancellationToken,
    pub deletion_grace_period: std::time::Duration,
    budget: Arc<StoreBudget>,
    rebalancer: Option<Arc<Rebalancer>>,
}

impl Leader {
    pub fn new(term: Term, config: &ControllerConfig, authenticator: Authenticator) -> Arc<Self> {
        let process_id = authenticator.get_process_id();
        let fleet = Fleet::new(
            term.with_priority(RequestPriority::Critical),
            authenticator,
            config.failure_timeout,
        );
        let budget = StoreBudget::new(term.clone(), fleet.clone());
        let reconciler = Reconciler::new(term.clone(), fleet.clone(), budget.clone());
        let routes = Routes::new(term.clone(), fleet.clone(), reconciler.clone());
        let log_servers = Arc::<LogServers>::default();
        Arc::new(Self {
            environment: term.environment.clone(),
            bucket: term.bucket.clone(),
            catalog: term.catalog.clone(),
            servers: ServerAdministration {
                term: term.clone(),
                fleet: fleet.clone(),
                reconciler: reconciler.clone(),
                routes: routes.clone(),
                log_servers: log_servers.clone(),
                default_limits: DefaultLimitsWriter::new(term.clone()),
                is_rebalance_enabled: config.rebalance,
                process_id,
                location_checksum: config.store_location.as_deref().map(compute_location_checksum),
            },
            rebalancer: config
                .rebalance
                .then(|| Rebalancer::new(term.clone(), fleet.clone(), reconciler.clone())),
            witnesses: WitnessRegistry::default(),
            former_log_eraser: FormerLogEraser::default(),
            listing_snapshots: ListingSnapshots::default(),
            usage_listings: UnfinishedListings::default(),
            change_sequencer: ChangeSequencer::new(term.environment.generate_u64()),
            name_locks: KeyedLocks::default(),
            call_locks: KeyedLocks::default(),
            advisory_locks: AdvisoryLocks::default(),
            term_ended: CancellationToken::new(),
            deletion_grace_period: config.deletion_grace_period,
            term,
            fleet,
            log_servers,
            budget,
            reconciler,
            routes,
        })
    }

    /// Runs the term until another controller takes over or `stop` is cancelled.
    pub async fn run_term(
        self: &Arc<Self>,
        store: CatalogStore,
        marker: Arc<ProcessMarker>,
        stop: &CancellationToken,
    ) -> Result<(), CatalogError> {
        let _end_term = self.term_ended.drop_guard_ref();
        let Self { term, fleet, routes, budget, .. } = &**self;
        let logs = LogCleaner::new(term.clone(), routes.clone(), budget.clone());
        let cleanup = term.with_priority(RequestPriority::Background);
        let orphans = OrphanScanner::new(cleanup.clone(), fleet.clone(), marker);
        let purger = Purger::new(cleanup.clone(), fleet.clone(), budget.clone());
        let retention = RetentionScanner::new(cleanup, routes.clone(), budget.clone());
        let recovery = term.recovery.clone();
        let _tasks = [
            spawn_task(fleet, Fleet::run_failure_detector),
            spawn_task(fleet, Fleet::supervise_link_probes),
            spawn_task(fleet, Fleet::run_store_checks),
            spawn_task(budget, StoreBudget::run_latency_probes),
            spawn_task(&self.reconciler, Reconciler::run_loop),
            spawn_task(routes, Routes::run_route_checks),
            spawn_task(routes, Routes::run_reservation_expirations),
            spawn_task(routes, Routes::run_name_version_repairs),
            spawn_task(&self.servers.default_limits, DefaultLimitsWriter::run_checks),
            spawn_task(&logs, LogCleaner::supervise_retired_logs),
            spawn_task(&logs, LogCleaner::run_log_sweeps),
            spawn_task(&self.log_servers, move |it| it.run_header_reads(recovery.clone())),
            spawn_task(&ImportCleaner::new(term.clone(), fleet.clone()), ImportCleaner::run_scans),
            spawn_task(&orphans, OrphanScanner::run_scans),
            spawn_task(&purger, Purger::run_purges),
            spawn_task(&purger, Purger::run_audits),
            spawn_task(&purger, Purger::run_expirations),
            spawn_task(&purger, Purger::run_reference_searches),
            spawn_task(&retention, RetentionScanner::supervise_scans),
            spawn_task(&retention, RetentionScanner::run_due_visits),
        ];
        let _rebalancer = self
            .rebalancer
            .as_ref()
            .map(|rebalancer| spawn_task(rebalancer, Rebalancer::run_rounds));
        self.catalog.run_commits(store, stop).await
    }
}
