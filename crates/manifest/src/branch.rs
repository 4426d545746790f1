//! The first manifest of a database that is made from another one.

use std::{sync::Arc, time::Duration};

use pagestore_types::{
    BranchPoint, CommitInfo, DatabaseId, Generation, Lsn, ServerAddress, Timestamp, WriterEpoch,
    WriterEpochStart, WriterToken,
};

use crate::{LayerDescriptor, LayerOrigin, LayerSet, Manifest, ManifestSettings, VersionHold};

/// Each one adds 16 bytes to every write of the parent's manifest.
pub const MAX_BRANCH_COUNT: usize = 10_000;
/// With the time limited to this, 2^27 attachments keep the epochs below 2^53.
const MAX_EPOCH_TIME: Timestamp = Timestamp(1 << 52);
const MAX_EPOCH_GAP: u64 = 1 << 26;
/// However short the retention is, the operator has this long to raise it after an undelete.
pub const MIN_UNDELETE_HOLD_S: u64 = 60;

/// Returns the first epoch of an attachment or a branch. The time and a random gap keep it distinct
/// from the epochs of another database that had the same name, and from those that a restore has discarded.
pub fn generate_first_epoch(last_epoch: WriterEpoch, now: Timestamp, random: u64) -> WriterEpoch {
    WriterEpoch(last_epoch.0.max(now.min(MAX_EPOCH_TIME).0) + 1 + random % MAX_EPOCH_GAP)
}

/// Returns an upper bound of the epochs that a database's own attachments before `generation` have opened.
pub fn compute_epoch_bound(generation: Generation, now: Timestamp) -> WriterEpoch {
    WriterEpoch(now.min(MAX_EPOCH_TIME).0 + generation.0.saturating_sub(1) * MAX_EPOCH_GAP)
}

/// Returns an upper bound of the epochs that one attachment can have opened after `last_epoch`.
pub fn skip_attachment_epochs(last_epoch: WriterEpoch, now: Timestamp) -> WriterEpoch {
    WriterEpoch(last_epoch.0.max(now.min(MAX_EPOCH_TIME).0) + 2 * MAX_EPOCH_GAP)
}

/// Returns whether no writer has opened an epoch or committed in the database `id`, which has `epochs`
/// and ends at `lsn`. A branch starts with an epoch that belongs to no writer.
pub fn has_had_no_writer(id: DatabaseId, epochs: &[WriterEpochStart], lsn: Lsn) -> bool {
    epochs.last().is_none_or(|start| (start.token, start.start_lsn) == (WriterToken(id.0), lsn))
}

/// What distinguishes a new database from the one that it is made from.
pub struct NewDatabase {
    pub id: DatabaseId,
    pub server: ServerAddress,
    /// With the LSN, it identifies the first version to readers that cache pages.
    pub epoch: WriterEpoch,
}

impl Manifest {
    /// Returns a database whose only version is `commit` of this one. That version needs `layers`.
    #[must_use]
    pub fn create_branch<'a>(
        &self,
        branch: NewDatabase,
        commit: CommitInfo,
        layers: impl Iterator<Item = &'a LayerDescriptor>,
    ) -> Self {
        let CommitInfo { lsn, time, .. } = commit;
        let token = WriterToken(branch.id.0);
        let ManifestSettings { retention_s, limits, .. } = self.settings;
        Self {
            format_level: self.format_level,
            flushed: commit,
            oldest_lsn: lsn,
            writer_epochs: vec![WriterEpochStart { epoch: branch.epoch, start_lsn: lsn, token }],
            // The first owner moves them into lists, so that a branch is created by one write.
            layers: LayerSet::from_inline(
                layers.map(|layer| Arc::new(self.inherit_layer(layer, commit))).collect(),
            ),
            branch_point: Some(BranchPoint { parent_id: self.database_id, lsn, time }),
            origin_id: Some(self.database_id),
            settings: ManifestSettings { retention_s, limits, ..ManifestSettings::default() },
            ..Self::new(branch.id, self.page_size, None, Some(branch.server))
        }
    }

    /// Returns a database with every version of this recoverable tombstone, which lists `layers`.
    ///
    /// The retention has not run while the database was deleted, so a hold starts it again at `now`.
    #[must_use]
    pub fn create_undeleted<'a>(
        &self,
        database: NewDatabase,
        now: Timestamp,
        layers: impl Iterator<Item = &'a LayerDescriptor>,
    ) -> Self {
        let layers = Vec::from_iter(layers);
        let &Self { oldest_lsn, branch_point, usage, .. } = self;
        let mut manifest = Self {
            oldest_lsn,
            branch_point,
            usage,
            version_holds: self.version_holds.clone(),
            hold_signing_key_ids: self.hold_signing_key_ids.clone(),
            ..self.create_branch(database, self.flushed, layers.iter().copied())
        };
        manifest.settings.retention_version = self.settings.retention_version;
        if let Some(point) = branch_point {
            manifest.earlier_ids = (layers.iter())
                .filter(|layer| layer.end_lsn <= point.lsn && self.is_own_layer(layer))
                .map(|layer| layer.get_database_id(self.database_id))
                .collect();
        }
        manifest.earlier_ids.extend(self.earlier_ids.iter().chain([&self.database_id]));
        // A database token is invalid for the new id, so its holds end.
        manifest.retain_holds(|hold| {
            hold.id != self.get_undelete_hold_id()
                && !self.hold_token_generations.contains_key(&hold.id)
        });
        let (id, expiration_time) =
            (manifest.get_undelete_hold_id(), self.add_undelete_hold_duration(now));
        manifest.version_holds.push(VersionHold { id, lsn: oldest_lsn, expiration_time });
        manifest.writer_epochs[0].token = self.select_first_token(manifest.database_id);
        manifest
    }

    /// Lets the hold of an undelete start no later than `now`, the time of the first attach. The controller
    /// knows only two clocks, and has used the later one.
    pub fn limit_undelete_hold(&mut self, now: Timestamp) {
        let (id, max_time) = (self.get_undelete_hold_id(), self.add_undelete_hold_duration(now));
        if let Some(hold) = self.version_holds.iter_mut().find(|hold| hold.id == id) {
            hold.expiration_time = hold.expiration_time.min(max_time);
        }
    }

    /// Without a retention, the hold matters once one is set.
    fn add_undelete_hold_duration(&self, start_time: Timestamp) -> Timestamp {
        let duration_s = self.settings.retention_s.unwrap_or(0).max(MIN_UNDELETE_HOLD_S);
        start_time.saturating_add(Duration::from_secs(duration_s))
    }

    /// Returns the token of the first epoch of `new_id`, under which an undelete or a restore continues
    /// this database. It preserves the result of [`has_had_no_writer`].
    pub fn select_first_token(&self, new_id: DatabaseId) -> WriterToken {
        let is_new = has_had_no_writer(self.database_id, &self.writer_epochs, self.flushed.lsn);
        WriterToken(if is_new { new_id.0 } else { self.database_id.0 })
    }

    fn inherit_layer(&self, layer: &LayerDescriptor, last_commit: CommitInfo) -> LayerDescriptor {
        let mut inherited = layer.clone();
        inherited.origin = Some(LayerOrigin {
            database_id: layer.get_database_id(self.database_id),
            is_truncated: layer.is_truncated() || layer.end_lsn > last_commit.lsn,
        });
        inherited.end_lsn = layer.end_lsn.min(last_commit.lsn);
        if let Some(commits) = &mut inherited.commits {
            commits.end_time = commits.end_time.min(last_commit.time);
        }
        inherited
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::{LogId, PageSize};

    use super::*;
    use crate::{Extent, LayerId, LayerKind, ObjectName, RESTORED_GENERATION};

    #[test]
    fn a_restored_branch_owns_the_same_layers_after_undeletes() {
        let create_image = |sequence, origin| LayerDescriptor {
            name: ObjectName {
                generation: RESTORED_GENERATION,
                id: LayerId { log_id: LogId(1), sequence },
            },
            kind: LayerKind::Image,
            first_page: sequence,
            last_page: sequence,
            last_stored_page: sequence,
            stored_page_count: 1,
            start_lsn: Lsn::ZERO,
            end_lsn: Lsn::ZERO,
            byte_count: 1,
            summary: Extent { offset: 0, length: 1, checksum: 0 },
            commits: None,
            origin,
        };
        let (origin_id, time) = (DatabaseId(1), Timestamp(0));
        let origin = LayerOrigin { database_id: origin_id, is_truncated: false };
        let mut manifest = Manifest {
            layers: LayerSet::from_inline(
                [create_image(0, None), create_image(1, Some(origin))].map(Arc::new).into(),
            ),
            branch_point: Some(BranchPoint { parent_id: DatabaseId(2), lsn: Lsn::ZERO, time }),
            origin_id: Some(origin_id),
            ..Manifest::new(DatabaseId(3), PageSize::DEFAULT, None, None)
        };
        for id in (4..8).map(DatabaseId) {
            let owned =
                Vec::from_iter(manifest.layers.inline.iter().map(|it| manifest.is_own_layer(it)));
            assert_eq!(owned, [true, false], "before the undelete as {id}");
            let server = ServerAddress { id: "server".parse().unwrap(), address: "host:1".into() };
            let database = NewDatabase { id, server, epoch: WriterEpoch(1) };
            let layers = manifest.layers.inline.iter().map(AsRef::as_ref);
            manifest = manifest.create_undeleted(database, time, layers);
        }
    }
}
