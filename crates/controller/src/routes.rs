//! Answers route lookups, and repairs routes that the manifest contradicts.
//!
//! A late request from an aborted task or a former leader can change a manifest behind the
//! catalog. A client that cannot reach a database looks it up by id, which queues a check.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pagestore_manifest::Ownership;
use pagestore_protocol::control::{DatabaseInfo, DatabaseSelector};
use pagestore_types::{ApiError, DatabaseId, ServerId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{catalog::MoveReason, databases::describe_database, leader::Leader};

const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const ROUTE_CHECK_CONCURRENCY: usize = 32;
const MAX_QUEUED_ROUTE_CHECK_COUNT: usize = 1024;
/// How long a caller waits for one recovery. The recovery itself continues.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);

/// A check that does not fit is dropped: its client asks again.
#[derive(Default)]
pub(crate) struct RouteCheckQueue(Mutex<BTreeSet<DatabaseId>>);

impl RouteCheckQueue {
    fn push(&self, id: DatabaseId) {
        let mut ids = self.0.lock();
        if ids.len() < MAX_QUEUED_ROUTE_CHECK_COUNT {
            ids.insert(id);
        }
    }
}

impl Leader {
    /// If the database's server is down, recovers the database ahead of those without a client.
    pub async fn get_database(
        &self,
        selector: &DatabaseSelector,
    ) -> Result<DatabaseInfo, ApiError> {
        if self.catalog.get_state().select_database(selector).is_err() {
            // `database_not_found` is final, so only a confirmed leader may answer it.
            self.resolve_database(selector).await?;
        }
        let mut state = self.catalog.get_state();
        let record = state.select_database(selector)?;
        let (id, server) = (record.id, record.server.clone());
        if state.get_live_server(&server).is_none() {
            self.repair_route(id, None).await?;
            state = self.catalog.get_state();
        } else if selector.name.is_none() && !self.health.lock().is_suspect(&server) {
            self.route_checks.push(id);
        }
        Ok(describe_database(&state, state.select_database(selector)?))
    }

    /// Adds the last known route to the refusal of a lookup, so that clients reach a database
    /// during an object store outage. Servers verify routes, so an outdated one is safe.
    ///
    /// A name alone gets none, because it may have been reused. Nor does any lookup once all servers
    /// have left this controller, because another one then leads.
    pub fn add_route_hint(&self, refusal: ApiError, selector: &DatabaseSelector) -> ApiError {
        if selector.id.is_none() || !self.health.lock().is_any_server_in_contact() {
            return refusal;
        }
        let state = self.catalog.get_state();
        let Ok(record) = state.select_database(selector) else { return refusal };
        let info = describe_database(&state, record);
        ApiError { page_size: Some(info.page_size), ..refusal.with_owner(Some(info.server)) }
    }

    pub async fn run_route_checks(self: Arc<Self>) {
        loop {
            sleep(ROUTE_CHECK_INTERVAL).await;
            let ids = std::mem::take(&mut *self.route_checks.0.lock());
            self.repair_routes(ids, None, ROUTE_CHECK_CONCURRENCY).await;
        }
    }

    pub async fn repair_routes(
        &self,
        ids: impl IntoIterator<Item = DatabaseId>,
        expected_server: Option<&ServerId>,
        concurrency: usize,
    ) {
        let repair = |id| async move {
            if let Err(error) = self.repair_route(id, expected_server).await {
                tracing::debug!(%id, %error, "cannot repair a route");
            }
        };
        stream::iter(ids).for_each_concurrent(concurrency, repair).await;
    }

    /// Attaches the database somewhere unless its route and its manifest name the same live server.
    /// With `expected_server`, a database that is routed elsewhere is skipped without a request.
    async fn repair_route(
        &self,
        id: DatabaseId,
        expected_server: Option<&ServerId>,
    ) -> Result<(), ApiError> {
        let repair = async {
            let state = self.wait_until_idle(id).await;
            let Some(record) = state.databases.get(&id).cloned() else { return Ok(()) };
            if expected_server.is_some_and(|server| *server != record.server) {
                return Ok(());
            }
            let mut owner = None;
            // If the server is down, the move is needed whatever the manifest says.
            if state.get_live_server(&record.server).is_some() {
                let ownership = self.read_ownership(id).await?;
                let has_ended_log = match ownership {
                    Ownership::Deleted => return self.begin_delete_of_tombstone(id).await,
                    Ownership::Owned { log_id, .. } => state.has_log_ended(log_id),
                    Ownership::Released { .. } => false,
                };
                owner = ownership.get_server().map(|server| server.id.clone());
                if !has_ended_log && owner.as_ref() == Some(&record.server) {
                    return Ok(());
                }
            }
            let owner = owner.or_else(|| self.find_failover_destination(&state, &record));
            let preferred: Vec<_> = owner.iter().chain([&record.server]).collect();
            let recovery = self.run_move(id, MoveReason::Recovery, |state, current| {
                // Another move has run since `record` was read.
                let is_outdated = current.server != record.server;
                if is_outdated { Ok(None) } else { self.choose_server(state, &preferred).map(Some) }
            });
            recovery.await.map(drop)
        };
        timeout(RECOVERY_TIMEOUT, repair).await.unwrap_or_else(|_| {
            Err(ApiError::unavailable(format!("database id {id} is being recovered")))
        })
    }
}
