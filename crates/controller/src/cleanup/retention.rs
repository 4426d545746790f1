//! Attaches the databases that may have history to expire, because only an attachment expires any.
//!
//! A database with history is left unattached by the restart of its server, and by its creation as a
//! branch, an undelete or a restore. The manifest of each database on a server is therefore read once
//! per server process and term. If it states a later time, the database is visited again then.
//! The later of the controller's clocks decides that, because an early attach expires nothing early.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream};
use pagestore_manifest::Manifest;
use pagestore_types::{DatabaseId, LogId, ServerId};
use tokio::{sync::Semaphore, time::sleep};

use crate::{
    budget::{StoreBudget, WorkKind},
    fleet::list_live_processes,
    routes::Routes,
    term::Term,
};

/// The first seconds after a restart are left to the databases that have clients.
const SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// How often a server's databases are searched for new ones.
const RESCAN_INTERVAL: Duration = Duration::from_secs(60);
const SCAN_CONCURRENCY: usize = 64;

pub(crate) struct RetentionScanner {
    term: Term,
    routes: Arc<Routes>,
    budget: Arc<StoreBudget>,
    visit_permits: Semaphore,
}

impl RetentionScanner {
    pub fn new(term: Term, routes: Arc<Routes>, budget: Arc<StoreBudget>) -> Arc<Self> {
        Arc::new(Self { term, routes, budget, visit_permits: Semaphore::new(SCAN_CONCURRENCY) })
    }

    pub async fn supervise_scans(self: Arc<Self>) {
        self.term.supervise_tasks(&self, list_live_processes, Self::scan_server).await;
    }

    async fn scan_server(self: Arc<Self>, (server, _): (ServerId, LogId)) {
        // A restore is visited again when it is published.
        let list_databases = || {
            let state = self.term.catalog.get_state();
            let ids = [state.hosted.list(&server), state.incoming.list(&server)].concat();
            let get_key = |id| Some((id, state.databases.get(&id)?.is_importing));
            ids.into_iter().filter_map(get_key).collect::<BTreeSet<_>>()
        };
        sleep(SCAN_INTERVAL).await;
        let mut known = list_databases();
        let mut ids = Vec::from_iter(known.iter().map(|&(id, _)| id));
        loop {
            ids = self.visit_databases(ids).await;
            sleep(if ids.is_empty() { RESCAN_INTERVAL } else { SCAN_INTERVAL }).await;
            let previous = std::mem::replace(&mut known, list_databases());
            ids.extend(known.difference(&previous).map(|&(id, _)| id));
        }
    }

    pub async fn run_due_visits(self: Arc<Self>) {
        let mut ids = Vec::new();
        loop {
            sleep(SCAN_INTERVAL).await;
            let now = self.term.environment.get_cluster_time().latest;
            ids.extend(self.term.maintenance.lock().take_due_ids(now));
            ids = self.visit_databases(ids).await;
        }
    }

    /// Returns the databases whose visit must be repeated.
    async fn visit_databases(&self, ids: Vec<DatabaseId>) -> Vec<DatabaseId> {
        let results = stream::iter(ids).map(|id| self.visit_database(id));
        results.buffer_unordered(SCAN_CONCURRENCY).filter_map(ready).collect().await
    }

    async fn visit_database(&self, id: DatabaseId) -> Option<DatabaseId> {
        let _permit = self.visit_permits.acquire().await;
        self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
        let needs_attach = |manifest: &Manifest| match manifest.get_maintenance_time() {
            Some(time) if time > self.term.environment.get_cluster_time().latest => {
                self.term.maintenance.lock().schedule_database(id, time);
                false
            }
            time => time.is_some(),
        };
        let error = self.routes.check_database(id, needs_attach).await.err()?;
        if !error.is_retryable() {
            tracing::warn!(%id, %error, "cannot apply the retention of a database");
        }
        error.is_retryable().then_some(id)
    }
}
