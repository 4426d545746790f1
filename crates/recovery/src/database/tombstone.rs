//! Builds the replacement of a tombstone that is lost, damaged or outdated.

use pagestore_manifest::{Manifest, Ownership};
use pagestore_types::{Lsn, PageSize};

use super::{DatabaseRecovery, Failure};
use crate::RecoveryError;

impl DatabaseRecovery<'_> {
    /// Returns the tombstone of a purged database that has an origin or a branch. Without it, neither its
    /// own layers nor any of its ancestors' could ever be deleted.
    pub(super) async fn rebuild_purged_tombstone(
        &self,
        current: Option<&Manifest>,
    ) -> Result<Option<Manifest>, RecoveryError> {
        if !self.is_excluded {
            return Ok(None);
        }
        let branches = self.cluster.load_branch_index().await?;
        let mut tombstone = Manifest {
            version: current.map_or(0, |manifest| manifest.version + 1),
            origin_id: branches.get_origin_id(self.id),
            branch_ids: branches.list_branch_ids(self.id),
            ..Manifest::new(self.id, PageSize::DEFAULT, None, None)
        };
        tombstone.mark_deleted();
        Ok(Some(tombstone).filter(|it| it.origin_id.is_some() || !it.branch_ids.is_empty()))
    }

    /// Keeps a database that is in its grace period deleted after its manifest has been rebuilt.
    pub(super) fn restore_deletion(
        &self,
        (mut manifest, last_lsn): (Manifest, Lsn),
    ) -> Result<(Manifest, Lsn), Failure> {
        if self.deletion.is_some() {
            if last_lsn > manifest.flushed.lsn {
                let message = format!(
                    "no layer of the deleted database has its last commit, at LSN {last_lsn}"
                );
                return Err(Failure::Damage(message));
            }
            (manifest.ownership, manifest.deletion) = (Ownership::Deleted, self.deletion.clone());
        }
        Ok((manifest, last_lsn))
    }
}
