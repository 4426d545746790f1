//! Attaches the databases that may have history to expire, because only an attachment expires any.
//!
//! A database with history is left unattached by the restart of its server, and by its creation as a
//! branch, an undelete or a restore. The manifest of each database on a server is therefore read once
//! per server process and term.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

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
/// How often a server's databases are searched for new ones.
const RESCAN_INTERVAL: Duration = Duration::from_secs(60);
const SCAN_CONCURRENCY: usize = 64;

pub(crate) struct RetentionScanner {
    term: Term,
    routes: Arc<Routes>,
    budget: Arc<StoreBudget>,
    visit_permits: Semaphore,
}

#[derive(Clone, Copy)]
struct Visit {
    id: DatabaseId,
    /// The database has come to the server during this process and term.
    is_new: bool,
}

fn may_expire(manifest: &Manifest) -> bool {
    manifest.retention_s.is_some() && manifest.flushed.lsn > Lsn::ZERO
}

/// Returns whether an attachment could remove objects of the database without any further commit.
fn may_have_garbage(manifest: &Manifest) -> bool {
    may_expire(manifest) || manifest.oldest_lsn > Lsn::ZERO || manifest.may_have_orphans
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
        let mut known = list_databases();
        let mut visits = Vec::from_iter(known.iter().map(|&(id, _)| Visit { id, is_new: false }));
        loop {
            sleep(if visits.is_empty() { RESCAN_INTERVAL } else { SCAN_INTERVAL }).await;
            let previous = std::mem::replace(&mut known, list_databases());
            visits.extend(known.difference(&previous).map(|&(id, _)| Visit { id, is_new: true }));
            let results = stream::iter(visits).map(|visit| self.visit_database(visit));
            visits = results.buffer_unordered(SCAN_CONCURRENCY).filter_map(ready).collect().await;
        }
    }

    /// Returns `visit` if it must be repeated.
    async fn visit_database(&self, visit @ Visit { id, is_new }: Visit) -> Option<Visit> {
        let _permit = self.visit_permits.acquire().await;
        self.budget.acquire_permits(WorkKind::Cleanup, 1).await;
        // A new branch has an `oldest_lsn`, but no garbage.
        let needs_attach = if is_new { may_expire } else { may_have_garbage };
        let error = self.routes.check_database(id, needs_attach).await.err()?;
        if !error.is_retryable() {
            tracing::warn!(%id, %error, "cannot apply the retention of a database");
        }
        error.is_retryable().then_some(visit)
    }
}
