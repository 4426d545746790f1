//! Deletes a database: first the tombstone, then the name. Its objects are purged in the background.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagestore_commit_log::MAX_LEASE_DURATION;
use pagestore_manifest::{
    CasOutcome, FOLLOWER_LEASE_DURATION, Manifest, OwnerEnd, Ownership, RecoverableDeletion,
    read_existing_manifest, read_manifest, replace_manifest, write_tombstone,
};
use pagestore_protocol::control::ServerRequest;
use pagestore_types::{ApiError, LogId, ServerAddress, Timestamp};
use tokio::time::{Instant, sleep, sleep_until};

use super::Attempt;
use crate::{
    catalog::{Change, DeletedRecord, ServerRecord},
    cleanup::SECOND_TRIM_DELAY,
    placement::{Placement, create_no_server_error},
};

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Attempt {
    /// The tombstone replaces only a released manifest, whose layers have every acknowledged commit.
    pub(super) async fn delete_recoverably(&self, grace_period_s: u64) -> Result<(), ApiError> {
        let (term, id) = (&self.term, self.record.id);
        term.reach_failpoint("delete.before_tombstone", id).await?;
        let mut is_verified = false;
        let Manifest { page_size, deletion, owner, .. } = loop {
            let stored = read_existing_manifest(&term.bucket, id).await?;
            match &stored.manifest.owner.ownership {
                Ownership::Deleted => break stored.manifest,
                Ownership::Owned { server, log_id } => {
                    self.release_database(Some((server, *log_id))).await?;
                    is_verified = true;
                }
                // Only an attach notices that the store has gone back to an earlier manifest. Its
                // release also waits for the followers of earlier owners.
                Ownership::Released { .. }
                    if !is_verified || stored.manifest.owner.may_have_followers =>
                {
                    self.release_database(None).await?;
                    is_verified = true;
                }
                Ownership::Released { .. } => {
                    let deletion = Some(self.describe_deletion(grace_period_s));
                    let mut tombstone = Manifest { deletion, ..stored.manifest.clone() };
                    tombstone.owner.ownership = Ownership::Deleted;
                    if let CasOutcome::Written(stored) =
                        replace_manifest(&term.bucket, &stored, tombstone).await?
                    {
                        break stored.manifest;
                    }
                }
            }
        };
        self.end_read_period().await;
        self.end_prefetches().await;
        self.wait_for_former_owners(&owner.former_owners).await;
        term.reach_failpoint("delete.before_catalog", id).await?;
        let change = deletion.map_or(Change::RemoveDatabase(id), |deletion| {
            Change::PutDeletedDatabase(Arc::new(DeletedRecord { id, page_size, deletion }))
        });
        self.transact_if_pending(|transaction| transaction.push(change)).await
    }

    /// Deletions of one name get ascending times, whatever the clock does.
    fn describe_deletion(&self, grace_period_s: u64) -> RecoverableDeletion {
        let (name, state) = (self.record.name.clone(), self.term.catalog.get_state());
        let now = self.term.environment.get_cluster_time();
        let previous = state.deleted.select_record(&name.clone().into());
        let min_time = Timestamp(previous.map_or(0, |record| record.deletion.deletion_time.0 + 1));
        let purge_time = now.latest.saturating_add(Duration::from_secs(grace_period_s));
        RecoverableDeletion { name, deletion_time: now.earliest.max(min_time), purge_time }
    }

    /// Has `owner` flush the database. Without one, or if its process has ended, another server attaches
    /// the database first.
    async fn release_database(
        &self,
        owner: Option<(&ServerAddress, LogId)>,
    ) -> Result<(), ApiError> {
        let (Self { term, fleet, .. }, id) = (self, self.record.id);
        let process = owner.and_then(|(owner, log_id)| {
            term.catalog.get_state().get_live_process(&owner.id, log_id).cloned()
        });
        let server = match process {
            Some(server) => server,
            None => {
                if let Some((_, log_id)) = owner {
                    term.ensure_log_sealed(log_id).await?;
                }
                let server = self.select_replaying_server()?;
                fleet.call_server::<()>(&server, id, ServerRequest::Attach).await?;
                server
            }
        };
        let release = ServerRequest::Release { successor: None, has_read_period: false };
        fleet
            .call_server(&server, id, release)
            .await
            .inspect_err(|_| fleet.record_blocked_request(&server))
    }

    /// Each attempt takes the next server. A drained one will do, because it keeps nothing.
    fn select_replaying_server(&self) -> Result<ServerRecord, ApiError> {
        let (state, view) = (self.term.catalog.get_state(), self.fleet.get_view());
        let mut ids = Placement { state: &state, view: &view }.list_destinations();
        if ids.is_empty() {
            ids.extend(state.servers.keys().filter(|id| state.get_live_server(id).is_some()));
        }
        let index = (self.record.id.0 as usize).wrapping_add(self.failure_count as usize);
        state
            .get_server(ids[index.checked_rem(ids.len()).ok_or_else(create_no_server_error)?])
            .cloned()
    }

    pub(super) async fn delete_database(&self) -> Result<(), ApiError> {
        let Self { term, record, .. } = self;
        term.reach_failpoint("delete.before_tombstone", record.id).await?;
        let is_ready = self.fleet.get_view().get_condition(&record.server).is_ready;
        let server = term.catalog.get_state().get_live_server(&record.server).cloned();
        let former_owners = match server
            .filter(|server| server.is_schedulable() && is_ready && self.failure_count == 0)
        {
            Some(server) => self.delete_on_server(&server).await?,
            None => self.delete_through_store().await?,
        };
        self.end_prefetches().await;
        self.wait_for_former_owners(&former_owners).await;
        term.reach_failpoint("delete.before_catalog", record.id).await?;
        self.transact_if_pending(|transaction| transaction.push(Change::RemoveDatabase(record.id)))
            .await
    }

    /// The server writes the tombstone, or refuses if another one owns the database. Returns the tombstone's
    /// `former_owners`.
    async fn delete_on_server(&self, server: &ServerRecord) -> Result<BTreeSet<LogId>, ApiError> {
        let result = self.fleet.call_server(server, self.record.id, ServerRequest::Delete).await;
        result
            .map(Option::unwrap_or_default)
            .inspect_err(|_| self.fleet.record_blocked_request(server))
    }

    async fn delete_through_store(&self) -> Result<BTreeSet<LogId>, ApiError> {
        let Self { term, record, .. } = self;
        if read_manifest(&term.bucket, record.id).await?.is_none() {
            // The manifest is lost, and only the route tells which server may have it attached.
            let state = term.catalog.get_state();
            let log_id = state.get_server(&record.server)?.log_id;
            // The tombstone will not record this owner, so the wait precedes it.
            if self.stop_owner(state.get_route(record), log_id).await? == OwnerEnd::Sealed {
                self.wait_for_former_owners(&[log_id].into()).await;
            }
        }
        let former_owners = write_tombstone(&term.bucket, record.id, |owner, log_id| {
            self.stop_owner(owner, log_id)
        })
        .await?;
        self.end_read_period().await;
        Ok(former_owners)
    }

    /// Returns once the owners of the sealed logs `log_ids` have no lease, and so serve no read.
    async fn wait_for_former_owners(&self, log_ids: &BTreeSet<LogId>) {
        const _: () = assert!(SECOND_TRIM_DELAY.as_secs() > MAX_LEASE_DURATION.as_secs() + 1);
        let (state, mut log_ids) = (self.term.catalog.get_state(), log_ids.clone());
        // A log counts as trimmed only `SECOND_TRIM_DELAY` after its seal, which an earlier term may have timed.
        log_ids.retain(|log_id| !state.trimmed_logs.contains(log_id));
        drop(state);
        let recovery = &self.term.recovery;
        let Some(deadline) = recovery.find_lease_deadline(log_ids.clone()).await else { return };
        self.awaits_leases.store(true, Relaxed);
        // The restart of a server ends the lease of its earlier process before `deadline`.
        while !log_ids.iter().all(|&log_id| recovery.get_lease_deadlines().has_lease_ended(log_id))
        {
            sleep_until(deadline.min(Instant::now() + LEASE_POLL_INTERVAL)).await;
        }
        self.awaits_leases.store(false, Relaxed);
    }

    /// Returns once `owner` can acknowledge no further commit of the database, and has no follower of it.
    async fn stop_owner(&self, owner: ServerAddress, log_id: LogId) -> Result<OwnerEnd, ApiError> {
        match self.term.catalog.get_state().get_live_process(&owner.id, log_id).cloned() {
            Some(server) => {
                let result = self.delete_on_server(&server).await;
                if result.is_err() {
                    self.fleet.fence_if_exited(&server).await?;
                }
                result.map(|_| OwnerEnd::Confirmed)
            }
            None => {
                self.term.ensure_log_sealed(log_id).await?;
                self.awaits_leases.store(true, Relaxed);
                sleep(FOLLOWER_LEASE_DURATION).await;
                self.awaits_leases.store(false, Relaxed);
                Ok(OwnerEnd::Sealed)
            }
        }
    }
}
