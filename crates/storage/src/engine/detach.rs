//! The operations that end an attachment: release, deletion and the shutdown of the server. A
//! database whose attachment ends without a handover is attached here again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use pagestore_commit_log::Coverage;
use pagestore_layer_store::Priority;
use pagestore_manifest::{
    CasOutcome, FOLLOWER_LEASE_DURATION, OwnerEnd, Ownership, TombstoneCache,
    purge_unreferenced_objects, read_manifest, replace_manifest, write_tombstone,
};
use pagestore_platform::Backoff;
use pagestore_types::{ApiError, DatabaseId, Generation, LogId, ServerAddress};
use tokio::time::{sleep, timeout};

use super::{AttachMode, StorageEngine, takeover::create_not_owner_error};
use crate::{Attachment, Result, attachment::ShutdownMode};

const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a server that exits still serves the reads of databases that are moving away.
const FINAL_READ_PERIOD: Duration = Duration::from_millis(500);

impl StorageEngine {
    /// Flushes a database and releases its manifest, so that `successor` can attach it. It succeeds at once
    /// if `successor` has the database already, and fails with the owner if a third server has.
    pub async fn release(
        self: &Arc<Self>,
        database_id: DatabaseId,
        successor: Option<ServerAddress>,
    ) -> Result<()> {
        self.run_release(database_id, successor, false).await
    }

    pub(super) async fn run_release(
        self: &Arc<Self>,
        database_id: DatabaseId,
        successor: Option<ServerAddress>,
        has_read_period: bool,
    ) -> Result<()> {
        self.run_operation(database_id, "release", |engine, slot| async move {
            let _operation = slot.operation_lock.lock().await;
            let attachment = match slot.get_settled_attachment().await {
                Some(attachment) => attachment,
                None if engine.release_unattached(database_id, &successor).await? => return Ok(()),
                None => {
                    engine.attach_locked(database_id, &slot, AttachMode::OnDemand, None).await?
                }
            };
            let keeps_local_files = engine.restart_warm_up_deadline.get().is_some();
            let destination = successor.clone().filter(|_| has_read_period);
            let mode = ShutdownMode::Release { successor, keeps_local_files, has_read_period };
            if let Some(destination) = destination
                && *attachment.start_shutdown(mode.clone()) == mode
                && attachment.wait_for_release().await.is_ok()
            {
                engine.redirects.add_redirect(database_id, destination);
                return Ok(());
            }
            engine.shut_down_attachment(&attachment, mode).await
        })
        .await
    }

    /// Releases a database without attaching it. Returns `false` if it has to be attached first,
    /// because a log of this server may have commits of it.
    async fn release_unattached(
        &self,
        database_id: DatabaseId,
        successor: &Option<ServerAddress>,
    ) -> Result<bool> {
        loop {
            let stored =
                self.takeover.read_live_manifest(database_id, Priority::Foreground).await?;
            let ownership = &stored.manifest.owner.ownership;
            let named_id = ownership.get_server().map(|server| &server.id);
            let is_owned = matches!(ownership, Ownership::Owned { .. });
            let is_named =
                ownership.get_server().map(|server| self.takeover.is_this_server(server));
            if is_owned && is_named == Some(true) {
                return Ok(false);
            }
            if named_id == successor.as_ref().map(|server| &server.id) {
                return Ok(true);
            }
            if is_named == Some(false) {
                return Err(create_not_owner_error(database_id, ownership.get_server().cloned()));
            }
            let mut manifest = stored.manifest.clone();
            manifest.owner.ownership = Ownership::Released { successor: successor.clone() };
            let bucket = self.files.get_bucket(Priority::Foreground);
            if let CasOutcome::Written(_) = replace_manifest(bucket, &stored, manifest).await? {
                return Ok(true);
            }
        }
    }

    /// Deletes a database. It fails with the owner if that is another server with an open log.
    /// Returns the sealed logs of the former owners that may still serve reads of it.
    pub async fn delete(self: &Arc<Self>, database_id: DatabaseId) -> Result<BTreeSet<LogId>> {
        self.run_operation(database_id, "delete", |engine, slot| async move {
            let _operation = slot.operation_lock.lock().await;
            match slot.get_settled_attachment().await {
                Some(attachment) => {
                    engine.shut_down_attachment(&attachment, ShutdownMode::Delete).await?;
                    Ok(attachment.list_former_owners_of_tombstone())
                }
                None => engine.delete_unattached(database_id).await,
            }
        })
        .await
    }

    async fn delete_unattached(&self, database_id: DatabaseId) -> Result<BTreeSet<LogId>> {
        let takeover = &self.takeover;
        let ensure_owner_stopped = |owner, log_id| async move {
            takeover.ensure_owner_stopped(database_id, owner, log_id).await?;
            sleep(FOLLOWER_LEASE_DURATION).await;
            Result::<_>::Ok(if log_id == self.get_log_id() {
                OwnerEnd::Confirmed
            } else {
                OwnerEnd::Sealed
            })
        };
        let bucket = self.files.get_bucket(Priority::Foreground);
        let former_owners = write_tombstone(bucket, database_id, ensure_owner_stopped).await?;
        self.attachments.log.mark_covered(database_id, Generation(u64::MAX), Coverage::All);
        self.files.remove_spare_directory(database_id).await;
        Ok(former_owners)
    }

    pub fn get_log_id(&self) -> LogId {
        self.attachments.log.get_id()
    }

    /// Returns once this server's log has no entry of a database that it has released.
    pub async fn erase_log_entries(&self, database_id: DatabaseId) -> Result<()> {
        let log = self.attachments.log.clone();
        if !log.may_have_entries(database_id) {
            return Ok(());
        }
        let bucket = self.files.get_bucket(Priority::Compaction).clone();
        let erasure = async move {
            // The release may have landed without a response.
            if let Some(stored) = read_manifest(&bucket, database_id).await? {
                log.mark_covered_by(&stored.manifest);
            }
            Ok(log.erase_covered_entries(database_id).await?)
        };
        self.run_task(Priority::Compaction, database_id, "log erasure", erasure).await
    }

    /// Removes the objects of a purged database without branches, except its tombstone.
    pub async fn purge(&self, database_id: DatabaseId) -> Result<()> {
        let bucket = self.files.get_bucket(Priority::Compaction).clone();
        let purge = async move {
            let stored = read_manifest(&bucket, database_id).await?;
            let manifest = stored.map(|stored| stored.manifest);
            let Some(tombstone) = manifest.filter(|it| it.is_purged() && it.branch_ids.is_empty())
            else {
                let message = format!("database {database_id} is not purged, or has branches");
                return Err(ApiError::invalid_argument(message));
            };
            purge_unreferenced_objects(&bucket, &TombstoneCache::default(), &tombstone).await?;
            Ok(())
        };
        self.run_task(Priority::Compaction, database_id, "purge", purge).await
    }

    async fn shut_down_attachment(
        self: &Arc<Self>,
        attachment: &Arc<Attachment>,
        mode: ShutdownMode,
    ) -> Result<()> {
        let is_own_shutdown = *attachment.start_shutdown(mode.clone()) == mode;
        let outcome = attachment.wait_for_shutdown().await;
        if outcome.is_err() {
            self.start_recovery(attachment.get_id());
        }
        outcome?;
        if is_own_shutdown {
            Ok(())
        } else {
            Err(create_not_owner_error(attachment.get_id(), None))
        }
    }

    /// Starts to attach the databases again that were abandoned after a panic.
    pub(crate) fn recover_failed_databases(self: &Arc<Self>) {
        let database_ids = std::mem::take(&mut *self.attachments.failures.database_ids.lock());
        database_ids.into_iter().for_each(|database_id| self.start_recovery(database_id));
    }

    /// A database has one such task. If it exists, it makes at least one more attempt.
    pub(super) fn start_recovery(self: &Arc<Self>, database_id: DatabaseId) {
        if self.pending_recoveries.lock().insert(database_id, true).is_some() {
            return;
        }
        let spawner = self.files.process.create_spawner(Priority::Foreground, database_id);
        let _ = self.scope.spawn(spawner, "recovery", self.clone().recover_database(database_id));
    }

    /// Attaches a database again after a shutdown without a handover. Until this succeeds, or finds
    /// that a handover took effect after all, the database's commits pin the commit log.
    async fn recover_database(self: Arc<Self>, database_id: DatabaseId) {
        let environment = &self.files.process.environment;
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(200), Duration::from_secs(10));
        loop {
            backoff.sleep().await;
            self.pending_recoveries.lock().insert(database_id, false);
            match self.attach(database_id, AttachMode::OnDemand).await {
                Err(error) if error.is_retryable() && !self.is_handed_over(database_id).await => {
                    continue;
                }
                _ => {}
            }
            let mut recoveries = self.pending_recoveries.lock();
            if !recoveries[&database_id] {
                recoveries.remove(&database_id);
                return;
            }
        }
    }

    async fn is_handed_over(&self, database_id: DatabaseId) -> bool {
        let own_log_id = self.attachments.log.get_id();
        self.takeover.read_live_manifest(database_id, Priority::Foreground).await.is_ok_and(|stored| {
            !matches!(stored.manifest.owner.ownership, Ownership::Owned { log_id, .. } if log_id == own_log_id)
        })
    }

    /// Releases every database concurrently, to this server's next process, within 20 s.
    pub async fn shut_down(&self) {
        self.scope.cancel();
        let attachments: Vec<_> =
            self.slots.read().values().filter_map(|slot| slot.attachment.load_full()).collect();
        let successor = Some(self.takeover.server.clone());
        for attachment in &attachments {
            let successor = successor.clone();
            attachment.start_shutdown(ShutdownMode::Release {
                successor,
                keeps_local_files: true,
                has_read_period: false,
            });
        }
        let releases = join_all(attachments.iter().map(|attachment| async move {
            _ = timeout(FINAL_READ_PERIOD, attachment.wait_for_shutdown()).await;
            attachment.end_read_period();
            attachment.wait_for_shutdown().await
        }));
        // An attach or a prefetch stops its own operations when its task is dropped.
        let gate = self.scope.get_gate();
        gate.close();
        let _ = tokio::join!(
            biased;
            releases,
            timeout(CANCELLATION_TIMEOUT, gate.wait_until_empty()),
            self.attachments.followers.shut_down(),
        );
    }
}
