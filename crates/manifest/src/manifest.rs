//! The content of a manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pagestore_types::{
    BranchPoint, CommitDigest, CommitInfo, DatabaseId, DatabaseLimits, DatabaseName, Generation,
    Lsn, PageSize, ServerAddress, Timestamp, UsageCounters, WriterEpoch, WriterEpochStart,
    envelope::FormatLevel,
};
use serde::{Deserialize, Serialize};

use crate::{
    ErasureProgress, HandoverState, LayerDescriptor, LayerSet, ManifestSettings, OwnerState,
    Ownership, RESTORED_GENERATION, format::StoredFields,
};

/// Keeps the id of the hold of an undelete apart from a `hold_id` that a client derives from the database id.
const UNDELETE_HOLD_MASK: u64 = 0x9e37_79b9_7f4a_7c15;

/// The id of the hold that [`Manifest::suspend_expiry`] stores.
pub const SUSPENSION_HOLD_ID: u64 = 0xc3a5_71e9_04db_6f28;
/// Clients repeat a failed request for a hold within this time.
pub const HOLD_RESEND_PERIOD: Duration = Duration::from_secs(10);

/// Keeps `oldest_lsn` at or below `lsn` until `expiration_time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionHold {
    pub id: u64,
    pub lsn: Lsn,
    pub expiration_time: Timestamp,
}

/// States that the commit at `lsn` was durable by `time`, where its file states a much later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurabilityMark {
    pub lsn: Lsn,
    pub time: Timestamp,
}

/// The stored form has no nested parts, and defines the stored names. See `format/stored_fields.rs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredFields", into = "StoredFields")]
pub struct Manifest {
    /// No write lowers it, so it fences every release that lacks this level.
    pub format_level: FormatLevel,
    pub database_id: DatabaseId,
    /// Increases with every write, so that no two versions have the same ETag.
    pub version: u64,
    pub page_size: PageSize,
    pub owner: OwnerState,
    pub layers: LayerSet,
    pub settings: ManifestSettings,
    pub handover: HandoverState,
    pub usage: UsageCounters,

    /// The last commit that the layers hold.
    pub flushed: CommitInfo,
    pub oldest_lsn: Lsn,
    /// The most recent writer epochs, in ascending order.
    pub writer_epochs: Vec<WriterEpochStart>,
    /// The last flushed commits of the current epoch, in ascending order.
    pub commit_digests: Vec<CommitDigest>,
    /// In ascending order.
    pub durability_marks: Vec<DurabilityMark>,
    /// No rewind has a higher LSN. It is stored before the rewind begins. Zero means unknown, so read it
    /// through [`Self::get_max_rewind_lsn`].
    pub max_rewind_lsn: Lsn,

    pub version_holds: Vec<VersionHold>,
    /// The token generation of each hold that a database token has taken, by the hold's id.
    pub hold_token_generations: BTreeMap<u64, u64>,
    /// The id of the key that has signed the token of each hold in `hold_token_generations`. For any other
    /// hold it identifies the admin token.
    pub hold_signing_key_ids: BTreeMap<u64, u32>,

    /// Present in a branch.
    pub branch_point: Option<BranchPoint>,
    /// The databases that were made from this one, by a branch or an undelete. An id is stored here
    /// before its manifest exists.
    pub branch_ids: BTreeSet<DatabaseId>,
    /// The database that has this one in its `branch_ids`.
    pub origin_id: Option<DatabaseId>,
    /// The former ids of an undeleted database. An undelete by 0.4.0 keeps only those of a branch with layers
    /// that end at or below its branch point, unless `origin_id` identifies those.
    pub earlier_ids: BTreeSet<DatabaseId>,
    /// Present in a *recoverable* tombstone, which keeps every other field.
    pub deletion: Option<RecoverableDeletion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoverableDeletion {
    pub name: DatabaseName,
    pub deletion_time: Timestamp,
    /// The end of the grace period.
    pub purge_time: Timestamp,
}

impl Manifest {
    /// Returns the manifest of an empty database that `successor` attaches on first use.
    pub fn new(
        database_id: DatabaseId,
        page_size: PageSize,
        retention_s: Option<u64>,
        successor: Option<ServerAddress>,
    ) -> Self {
        Self {
            format_level: FormatLevel::MIN_WRITABLE,
            database_id,
            version: 0,
            page_size,
            owner: OwnerState::new(Generation::ZERO, Ownership::Released { successor }),
            layers: LayerSet::default(),
            settings: ManifestSettings { retention_s, ..ManifestSettings::default() },
            handover: HandoverState::default(),
            usage: UsageCounters::default(),
            flushed: CommitInfo::default(),
            oldest_lsn: Lsn::ZERO,
            writer_epochs: Vec::new(),
            commit_digests: Vec::new(),
            durability_marks: Vec::new(),
            max_rewind_lsn: Lsn::ZERO,
            version_holds: Vec::new(),
            hold_token_generations: BTreeMap::new(),
            hold_signing_key_ids: BTreeMap::new(),
            branch_point: None,
            branch_ids: BTreeSet::new(),
            origin_id: None,
            earlier_ids: BTreeSet::new(),
            deletion: None,
        }
    }

    /// `self` must be the first manifest of an empty database.
    pub fn set_restored_settings(&mut self, retention_s: Option<u64>, limits: DatabaseLimits) {
        (self.settings.retention_s, self.settings.limits) = (retention_s, limits);
        self.settings.is_restored = true;
    }

    /// Precedes every write. It also makes `max_rewind_lsn` known.
    pub fn raise_format_level(&mut self, level: FormatLevel) {
        self.max_rewind_lsn = self.get_max_rewind_lsn();
        self.format_level = self.format_level.max(level);
    }

    /// Returns a nonzero LSN above which there is no rewind. A rewind is a streamed commit, and therefore
    /// flushed, so the flushed LSN stands in for a value that no earlier version has stored.
    pub fn get_max_rewind_lsn(&self) -> Lsn {
        match self.max_rewind_lsn {
            Lsn::ZERO => self.flushed.lsn.max(Lsn(1)),
            lsn => lsn,
        }
    }

    pub fn get_writer_epoch(&self) -> WriterEpoch {
        self.writer_epochs.last().map_or(WriterEpoch::ZERO, |start| start.epoch)
    }

    /// Returns the record of the last release, unless the database has been attached since.
    pub fn get_erasure_progress(&self) -> Option<ErasureProgress> {
        self.handover
            .erasure_progress
            .filter(|progress| progress.generation == self.owner.generation)
    }

    /// Returns when an attachment could first remove objects without any further request, if ever.
    pub fn get_maintenance_time(&self) -> Option<Timestamp> {
        let may_expire = self.settings.retention_s.is_some() && self.flushed.lsn > Lsn::ZERO;
        // A new branch has an `oldest_lsn`, but no garbage.
        let may_have_garbage =
            self.oldest_lsn > Lsn::ZERO && self.owner.generation > Generation::ZERO;
        match self.get_erasure_progress() {
            _ if self.layers.may_have_orphans => Some(Timestamp(0)),
            _ if !self.layers.dropped_inherited_ids.is_empty() => Some(Timestamp(0)),
            Some(progress) => progress.due_time,
            None => (may_expire || may_have_garbage).then_some(Timestamp(0)),
        }
    }

    /// Returns whether this is a tombstone that cannot be recovered.
    pub fn is_purged(&self) -> bool {
        self.owner.ownership == Ownership::Deleted && self.deletion.is_none()
    }

    /// If an undelete has created the database, returns the id that it had before.
    pub fn get_former_id(&self) -> Option<DatabaseId> {
        self.origin_id.filter(|&id| self.branch_point.is_none_or(|point| point.parent_id != id))
    }

    /// Returns whether this database has written `layer`, under its present id or a former one.
    pub fn is_own_layer(&self, layer: &LayerDescriptor) -> bool {
        let Some(origin) = layer.origin else { return true };
        self.branch_point.is_none_or(|point| layer.end_lsn > point.lsn)
            || self.earlier_ids.contains(&origin.database_id)
            // The origin of a restored branch is no former id, but holds the layers of its family.
            || (self.get_former_id() == Some(origin.database_id)
                && layer.name.generation != RESTORED_GENERATION)
    }

    /// Returns the id of the hold that keeps the history for one retention after an undelete.
    pub fn get_undelete_hold_id(&self) -> u64 {
        self.database_id.0 as u64 ^ UNDELETE_HOLD_MASK
    }

    /// Returns whether the hold `id` stands for the retention, and belongs to no client.
    pub fn is_reserved_hold(&self, id: u64) -> bool {
        id == SUSPENSION_HOLD_ID || id == self.get_undelete_hold_id()
    }

    /// Keeps the retention from expiring anything before `expiration_time`.
    pub fn suspend_expiry(&mut self, expiration_time: Timestamp) {
        let (id, lsn) = (SUSPENSION_HOLD_ID, self.oldest_lsn);
        match self.version_holds.iter_mut().find(|hold| hold.id == id) {
            _ if self.settings.retention_s.is_none() || self.flushed.lsn == Lsn::ZERO => {}
            Some(hold) => {
                (hold.lsn, hold.expiration_time) = (lsn, hold.expiration_time.max(expiration_time))
            }
            None => self.version_holds.push(VersionHold { id, lsn, expiration_time }),
        }
    }

    /// Ends a suspension of the expiry by `max_time`. A wrong clock can have stored a later end.
    pub fn limit_suspension(&mut self, max_time: Timestamp) {
        if let Some(hold) = self.version_holds.iter_mut().find(|it| it.id == SUSPENSION_HOLD_ID) {
            hold.expiration_time = hold.expiration_time.min(max_time);
        }
    }

    /// Removes the holds that `is_kept` rejects, and the token fields of all holds that do not exist.
    pub fn retain_holds(&mut self, is_kept: impl FnMut(&VersionHold) -> bool) {
        self.version_holds.retain(is_kept);
        let has_hold = |id: &u64| self.version_holds.iter().any(|hold| hold.id == *id);
        self.hold_token_generations.retain(|id, _| has_hold(id));
        self.hold_signing_key_ids.retain(|id, _| has_hold(id));
    }

    /// Turns this manifest into a tombstone that cannot be recovered.
    pub fn mark_deleted(&mut self) {
        *self = Self {
            format_level: self.format_level,
            version: self.version,
            owner: OwnerState {
                former_owners: std::mem::take(&mut self.owner.former_owners),
                ..OwnerState::new(self.owner.generation, Ownership::Deleted)
            },
            branch_ids: std::mem::take(&mut self.branch_ids),
            origin_id: self.origin_id,
            branch_point: self.branch_point,
            ..Self::new(self.database_id, self.page_size, None, None)
        };
    }
}
