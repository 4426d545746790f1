//! Deletes a database: first the tombstone, then the name. Its objects are purged in the background.

use pagestore_manifest::{read_manifest, write_tombstone};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, LogId, ServerAddress};

use super::Attempt;
use crate::catalog::{Change, ServerRecord};

impl Attempt {
    pub(super) async fn delete_database(&self) -> Result<(), ApiError> {
        let Self { term, record, .. } = self;
        term.reach_failpoint("delete.before_tombstone", record.id).await?;
        let is_ready = self.fleet.get_view().get_condition(&record.server).is_ready;
        let server = term.catalog.get_state().get_live_server(&record.server).cloned();
        match server.filter(|server| server.is_schedulable() && is_ready && self.failure_count == 0)
        {
            Some(server) => self.delete_on_server(&server).await?,
            None => self.delete_through_store().await?,
        }
        term.reach_failpoint("delete.before_catalog", record.id).await?;
        self.transact_if_pending(|transaction| transaction.push(Change::RemoveDatabase(record.id)))
            .await
    }

    /// The server writes the tombstone, or refuses if another one owns the database.
    async fn delete_on_server(&self, server: &ServerRecord) -> Result<(), ApiError> {
        let result = self.fleet.call_server(server, self.record.id, ServerRequest::Delete).await;
        result.inspect_err(|_| self.fleet.record_blocked_request(server))
    }

    async fn delete_through_store(&self) -> Result<(), ApiError> {
        let Self { term, record, .. } = self;
        if read_manifest(&term.bucket, record.id).await?.is_none() {
            // The manifest is lost, and only the route tells which server may have it attached.
            let state = term.catalog.get_state();
            self.stop_owner(state.get_route(record), state.get_server(&record.server)?.log_id)
                .await?;
        }
        write_tombstone(&term.bucket, record.id, |owner, log_id| self.stop_owner(owner, log_id))
            .await?;
        self.end_read_period().await;
        Ok(())
    }

    /// Returns once `owner` can acknowledge no further commit of the database.
    async fn stop_owner(&self, owner: ServerAddress, log_id: LogId) -> Result<(), ApiError> {
        match self.term.catalog.get_state().get_live_process(&owner.id, log_id).cloned() {
            Some(server) => self.delete_on_server(&server).await,
            None => self.term.ensure_log_sealed(log_id).await,
        }
    }
}
