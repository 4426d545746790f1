//! Attaches the databases that may have history to expire, because only an attachment expires any.
//!
//! A move attaches a database, so only the restart of its server leaves one with history unattached.
//! The manifests of a server's databases are therefore read once per server process and term.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream};
use pagestore_manifest::Manifest;
use pagestore_types::{DatabaseId, LogId, Lsn, ServerId};
use tokio::{sync::Semaphore, time::sleep};

use crate::{
    budget::{StoreBudget, WorkKind},
    fleet::list_live_processes,
    routes::Routes,
    term::Term,
};

/// The first seconds after a restart are left to the databases that have clients.
const SCAN_INTERVAL: Duration = Duration::from_secs(5);
const SCAN_CONCURRENCY: usize = 64;

pub(crate) struct RetentionScanner {
    term: Term,
    routes: Arc<Routes>,
    budget: Arc<StoreBudget>,
    visit_permits: Semaphore,
}

/// Returns whether an attachment could remove objects of the database without any further commit.
fn may_have_garbage(manifest: &Manifest) -> bool {
    let may_expire = manifest.retention_s.is_some() && manifest.flushed.lsn > Lsn::ZERO;
    may_expire || manifest.oldest_lsn > Lsn::ZERO || manifest.may_have_orphans
}

impl RetentionScanner {
    pub fn new(term: Term, routes: Arc<Routes>, budget: Arc<StoreBudget>) -> Arc<Self> {
        Arc::new(Self { term, routes, budget, visit_permits: Semaphore::new(SCAN_CONCURRENCY) })
    }

    pub async fn supervise_scans(self: Arc<Self>) {
        self.term.supervise_tasks(&self, list_live_processes, Self::scan_server).await;
    }

    async fn scan_server(self: Arc<Self>, (server, _): (ServerId, LogId)) {
        let state = self.term.catalog.get_state();
        let mut ids = [state.hosted.list(&server), state.incoming.list(&server)].concat();
        drop(state);
        while !ids.is_empty() {
            sleep(SCAN_INTERVAL).await;
            let visits = stream::iter(ids).map(|id| self.visit_database(id));
            ids = visits.buffer_unordered(SCAN_CONCURRENCY).filter_map(ready).collect().await;
        }
    }

    /// Returns `id` if the visit must be repeated.
    async fn visit_database(&self, id: DatabaseId) -> Option<DatabaseId> {
        let _permit = self.visit_permits.acquire().await;
        self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
        let error = self.routes.check_database(id, may_have_garbage).await.err()?;
        if !error.is_retryable() {
            tracing::warn!(%id, %error, "cannot apply the retention of a database");
        }
        error.is_retryable().then_some(id)
    }
}
