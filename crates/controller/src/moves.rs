//! Moves a database to another server. Drain, failover, refill and rebalancing are all moves.

use std::sync::Arc;

use pagestore_manifest::{Ownership, read_manifest};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, DatabaseId, ServerAddress, ServerId};

use crate::{
    catalog::{CatalogState, DatabaseRecord, MoveReason, Operation, ServerRecord, Transaction},
    leader::Leader,
    operations::find_pending,
};

impl Leader {
    /// Waits until the database is idle, moves it to the server that `plan` returns, if any, and
    /// waits until it is idle again. It may then be elsewhere, if that server failed, or deleted.
    pub async fn run_move(
        &self,
        id: DatabaseId,
        reason: MoveReason,
        plan: impl Fn(&CatalogState, &DatabaseRecord) -> Result<Option<ServerId>, ApiError>,
    ) -> Result<Arc<CatalogState>, ApiError> {
        loop {
            let is_planned = self.catalog.transact(|transaction| {
                let record = transaction.select_database(&id.into())?;
                if record.operation.is_some() {
                    return Ok(false);
                }
                if let Some(destination) = plan(transaction, record)? {
                    begin_move(transaction, id, destination, reason);
                }
                Ok(true)
            });
            let is_planned = is_planned.await?;
            let state = self.wait_until_idle(id).await;
            if is_planned {
                return Ok(state);
            }
        }
    }

    /// Takes the database from whatever state its manifest is in to being served by `destination`.
    pub async fn attempt_move(
        &self,
        record: &DatabaseRecord,
        destination: &ServerId,
        reason: MoveReason,
        is_retry: bool,
    ) -> Result<(), ApiError> {
        let id = record.id;
        let operation = Operation::Move { destination: destination.clone(), reason };
        self.wait_for_failover_turn(record).await;
        let state = self.catalog.get_state();
        let ownership = match state.get_server(&record.server)? {
            // This saves a failover one request per database. If it is wrong, the attach fails.
            server if server.is_down() && !is_retry => {
                Ownership::Owned { server: state.get_route(record), log_id: server.log_id }
            }
            _ => self.read_ownership(id).await?,
        };
        if ownership == Ownership::Deleted {
            return self.begin_delete_of_tombstone(id).await;
        }
        let state = self.catalog.get_state();
        let preferred_servers = [destination, &record.server];
        if self.choose_server(&state, &preferred_servers)? != *destination {
            let redirect = self.catalog.transact(|transaction| {
                if find_pending(transaction, id, &operation).is_some() {
                    let server = self.choose_server(transaction, &preferred_servers)?;
                    begin_move(transaction, id, server, MoveReason::Recovery);
                }
                Ok(())
            });
            return redirect.await;
        }

        let destination = state.get_server(destination)?.clone();
        if let Ownership::Owned { server, log_id } = ownership {
            match state.get_live_process(&server.id, log_id) {
                Some(source) if source.id == destination.id => {}
                Some(source) => self.hand_over(id, source, &destination, reason).await?,
                None => self.ensure_log_sealed(log_id).await?,
            }
        }
        self.record_release(id);
        self.reach_failpoint("move.before_attach", id).await?;
        self.call_server::<()>(&destination, id, ServerRequest::Attach).await?;
        self.reach_failpoint("move.before_catalog", id).await?;
        self.finish_operation(id, &operation, |record| {
            record.home_server.take_if(|home_server| *home_server == destination.id);
            record.server = destination.id;
        })
        .await
    }

    pub async fn read_ownership(&self, id: DatabaseId) -> Result<Ownership, ApiError> {
        let stored = read_manifest(&self.bucket, id).await?;
        stored.map(|stored| stored.manifest.ownership).ok_or_else(|| {
            ApiError::data_corrupt(format!("the manifest of database {id} does not exist"))
        })
    }

    /// Warms up the destination while the source still serves, and then releases the database.
    async fn hand_over(
        &self,
        id: DatabaseId,
        source: &ServerRecord,
        destination: &ServerRecord,
        reason: MoveReason,
    ) -> Result<(), ApiError> {
        self.reach_failpoint("move.before_prefetch", id).await?;
        self.warm_up_destination(id, source, destination, reason).await;
        self.reach_failpoint("move.before_release", id).await?;
        let state = self.catalog.get_state();
        if state.get_live_process(&destination.id, destination.log_id).is_none() {
            return Err(ApiError::unavailable(format!("server {} has failed", destination.id)));
        }
        let successor =
            ServerAddress { id: destination.id.clone(), address: destination.address.clone() };
        self.call_server(source, id, ServerRequest::Release { successor: Some(successor) }).await
    }
}

fn begin_move(
    transaction: &mut Transaction,
    id: DatabaseId,
    destination: ServerId,
    reason: MoveReason,
) {
    let is_displaced = !transaction.is_schedulable(&transaction.databases[&id].server);
    transaction.edit_database(id, |record| {
        if matches!(reason, MoveReason::Request | MoveReason::Rebalance) {
            record.home_server = None;
        } else if is_displaced {
            record.home_server.get_or_insert_with(|| record.server.clone());
        }
        record.operation = Some(Operation::Move { destination, reason });
    });
}
