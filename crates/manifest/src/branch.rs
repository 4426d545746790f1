//! The first manifest of a database that is made from another one.

use std::sync::Arc;

use pagestore_types::{
    BranchPoint, CommitInfo, DatabaseId, DatabaseSettings, ServerAddress, Timestamp, WriterEpoch,
    WriterEpochStart, WriterToken,
};

use crate::{LayerDescriptor, LayerOrigin, Manifest};

/// Each one adds 16 bytes to every write of the parent's manifest.
pub const MAX_BRANCH_COUNT: usize = 10_000;
/// With the time limited to this, 2^27 attachments keep the epochs below 2^53.
const MAX_EPOCH_TIME: Timestamp = Timestamp(1 << 52);
const MAX_EPOCH_GAP: u64 = 1 << 26;

/// Returns the first epoch of an attachment or a branch. The time and a random gap keep it distinct
/// from the epochs of another database that had the same name, and from those that a restore has discarded.
pub fn generate_first_epoch(last_epoch: WriterEpoch, now: Timestamp, random: u64) -> WriterEpoch {
    WriterEpoch(last_epoch.0.max(now.min(MAX_EPOCH_TIME).0) + 1 + random % MAX_EPOCH_GAP)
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
        Self {
            flushed: commit,
            oldest_lsn: lsn,
            writer_epochs: vec![WriterEpochStart { epoch: branch.epoch, start_lsn: lsn, token }],
            // The first owner moves them into lists, so that a branch is created by one write.
            layers: layers.map(|layer| Arc::new(self.inherit_layer(layer, commit))).collect(),
            branch_point: Some(BranchPoint { parent_id: self.database_id, lsn, time }),
            origin_id: Some(self.database_id),
            settings: DatabaseSettings { token_generation: 0, ..self.settings },
            ..Self::new(branch.id, self.page_size, self.retention_s, Some(branch.server))
        }
    }

    /// Returns a database with every version of this recoverable tombstone, which lists `layers`.
    #[must_use]
    pub fn create_undeleted<'a>(
        &self,
        database: NewDatabase,
        layers: impl Iterator<Item = &'a LayerDescriptor>,
    ) -> Self {
        let &Self { oldest_lsn, branch_point, usage, .. } = self;
        Self {
            oldest_lsn,
            branch_point,
            usage,
            ..self.create_branch(database, self.flushed, layers)
        }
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
