//! Builds the replacement of a tombstone that is lost, damaged or outdated.

use pagestore_manifest::{Manifest, Ownership, get_copy_key};
use pagestore_types::{Lsn, PageSize};

use super::{DatabaseRecovery, Failure, find_copy_version};
use crate::RecoveryError;

/// Has an object for each database that a rebuilt catalog lacks because its manifest was unusable. A
/// later recovery needs it, because it finds that catalog intact.
const UNLISTED_PREFIX: &str = "catalog-damage/";

impl DatabaseRecovery<'_> {
    /// Returns whether the database, whose manifest is readable, provably has not been purged. A purge
    /// removes every object but the tombstone and the layers that branches list.
    pub async fn is_provably_unpurged(&self) -> Result<bool, RecoveryError> {
        let objects = self.list_objects().await?;
        Ok(find_copy_version(&objects).is_some()
            || !objects.is_empty() && self.branches.list_branch_ids(self.id).is_empty()
            // At this level, a controller does not start beside a live manifest that it does not list.
            || self.catalog.is_at_level_1()
            || self.was_unlisted().await?)
    }

    /// Records an unusable database of which an incomplete catalog has no record.
    pub(super) async fn record_unlisted_database(&self) -> Result<(), RecoveryError> {
        if self.catalog.get_database_name(self.id).is_none()
            && !self.catalog.excludes_database(self.id)
        {
            self.cluster.bucket.put(&self.get_unlisted_key(), "unlisted").await?;
        }
        Ok(())
    }

    async fn was_unlisted(&self) -> Result<bool, RecoveryError> {
        Ok(self.cluster.bucket.get(&self.get_unlisted_key()).await?.is_some())
    }

    fn get_unlisted_key(&self) -> String {
        format!("{UNLISTED_PREFIX}{}", self.id)
    }

    /// Returns whether log entries are all that is left of a database of which the catalog has no record.
    /// Without a tombstone, they would keep their logs from being trimmed.
    pub(super) async fn is_only_in_logs(&self) -> Result<bool, RecoveryError> {
        Ok(!self.catalog.is_purge_pending(self.id)
            && !self.logs.list_streams(self.id).is_empty()
            && self.list_objects().await?.is_empty())
    }

    /// Returns the tombstone of a purged database. Without it, neither its own layers nor any of its
    /// ancestors' could ever be deleted. Fails if the catalog lacks the database, but that proves no purge.
    pub(super) async fn rebuild_purged_tombstone(
        &self,
        current: Option<&Manifest>,
    ) -> Result<Option<Manifest>, Failure> {
        let (id, branches) = (self.id, self.branches);
        let origin_id = branches.get_origin_id(id);
        if !self.catalog.is_purge_pending(id) {
            if !self.catalog.excludes_database(id) {
                return Ok(None);
            }
            if let Some(manifest) = current.filter(|it| it.owner.ownership != Ownership::Deleted) {
                return Err(Failure::Damage(format!(
                    "either the database is purged or the catalog is outdated; remove the object if \
                     it is purged, or else copy it to {}, and run the recovery again",
                    get_copy_key(id, manifest.version)
                )));
            }
            if origin_id.is_none()
                && branches.list_branch_ids(id).is_empty()
                && !self.is_only_in_logs().await?
                || find_copy_version(&self.list_objects().await?).is_some()
                || self.was_unlisted().await?
            {
                let message = "the catalog does not list the database, so it may be deleted";
                return Err(Failure::Damage(message.into()));
            }
        }
        let mut tombstone = Manifest {
            version: current.map_or(0, |manifest| manifest.version + 1),
            origin_id,
            branch_ids: self.list_possible_branch_ids(),
            ..Manifest::new(id, PageSize::DEFAULT, None, None)
        };
        tombstone.mark_deleted();
        Ok(Some(tombstone))
    }

    /// Keeps a database that is in its grace period deleted after its manifest has been rebuilt.
    pub(super) fn restore_deletion(
        &self,
        (mut manifest, last_lsn): (Manifest, Lsn),
    ) -> Result<(Manifest, Lsn), Failure> {
        if let Some(deletion) = self.catalog.get_deletion(self.id) {
            if last_lsn > manifest.flushed.lsn {
                let message = format!(
                    "no layer of the deleted database has its last commit, at LSN {last_lsn}"
                );
                return Err(Failure::Damage(message));
            }
            (manifest.owner.ownership, manifest.deletion) = (Ownership::Deleted, Some(deletion));
        }
        Ok((manifest, last_lsn))
    }
}
