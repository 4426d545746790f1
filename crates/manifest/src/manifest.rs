//! The content of a manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagestore_types::{
    BranchPoint, CommitDigest, CommitInfo, DatabaseId, DatabaseLimits, DatabaseName,
    DatabaseSettings, Generation, LogId, Lsn, PageSize, ServerAddress, Timestamp, UsageCounters,
    WriterEpoch, WriterEpochStart, envelope::FormatLevel,
};
use serde::{Deserialize, Serialize};

use crate::{LayerDescriptor, ObjectName, RESTORED_GENERATION};

/// Keeps the id of the hold of an undelete apart from a `hold_id` that a client derives from the database id.
const UNDELETE_HOLD_MASK: u64 = 0x9e37_79b9_7f4a_7c15;

/// The id of the hold that [`Manifest::suspend_expiry`] stores.
pub const SUSPENSION_HOLD_ID: u64 = 0xc3a5_71e9_04db_6f28;
/// Clients repeat a failed request for a hold within this time.
pub const HOLD_RESEND_PERIOD: Duration = Duration::from_secs(10);

/// Who may append to a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ownership {
    /// Commits above the flushed LSN may exist in this log, and in the inherited ones.
    Owned { server: ServerAddress, log_id: LogId },
    /// Everything is flushed. `successor` attaches on its first request, without the controller.
    Released { successor: Option<ServerAddress> },
    /// A tombstone. No server attaches the database again.
    Deleted,
}

impl Ownership {
    /// Returns the server that serves the database, or will on its next request.
    pub fn get_server(&self) -> Option<&ServerAddress> {
        match self {
            Self::Owned { server, .. } => Some(server),
            Self::Released { successor } => successor.as_ref(),
            Self::Deleted => None,
        }
    }
}

/// The entries of one generation of a database, and the log that has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStream {
    pub generation: Generation,
    pub log_id: LogId,
}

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

/// How far the erasure of expired history had come at a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureProgress {
    /// That of the released attachment. In any other generation, the record is void.
    pub generation: Generation,
    /// The last erasure period whose erasure has ended.
    pub period_index: u64,
    /// No layer has data that was overwritten at or below this LSN.
    pub erased_lsn: Lsn,
    /// The next expiry of a file or erasure. `None` if there is none without a further request.
    pub due_time: Option<Timestamp>,
}

/// The holder of the advisory lock on the next commit, from a release to the next attach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredReservation {
    pub holder_id: u64,
    pub previous_lsn: Lsn,
    /// It ends this long after the attach, or at `expiration_time` if that is earlier.
    pub duration_ms: u32,
    pub expiration_time: Timestamp,
    pub token: Option<ReservationToken>,
    /// Without `token`, it ends with the removal of this admin token.
    #[serde(default)]
    pub admin_key_id: Option<u32>,
}

/// A release has refused the commits above `lsn`, which `stream` may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRefusal {
    pub stream: LogStream,
    pub lsn: Lsn,
}

/// The work that a rate limit has admitted, and has not paid for yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateDebt {
    /// The limit per second.
    pub limit: u64,
    /// In the unit of the limit.
    pub cost: u64,
}

/// The debts of `max_reads_per_s` and `max_ingest_bytes_per_s`, which the next attach continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRateDebts {
    pub time: Timestamp,
    pub reads: Option<RateDebt>,
    pub ingest: Option<RateDebt>,
}

/// Lets one commit grow a database beyond `max_size_bytes`, and bounds all later such commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrowthAllowance {
    pub previous_lsn: Lsn,
    pub page_count: u64,
    /// It never rises while the limit is `max_size_bytes`.
    pub max_page_count: u64,
    pub max_size_bytes: u64,
}

/// The database token with which a reservation ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationToken {
    pub generation: u64,
    pub expiration_time: Timestamp,
    pub signing_key_id: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Selects the encoder. No write lowers it, so it fences every release that lacks this level.
    pub format_level: FormatLevel,
    pub database_id: DatabaseId,
    /// Increases with every write, so that no two versions have the same ETag.
    pub version: u64,
    pub generation: Generation,
    pub ownership: Ownership,
    /// The earlier generations whose entries may not be flushed, in ascending order. Anyone may seal their
    /// logs, except the owner's own. It is empty unless the database is owned, and below format level 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited_logs: Vec<LogStream>,
    pub page_size: PageSize,
    pub retention_s: Option<u64>,
    /// The last commit that the layers hold.
    pub flushed: CommitInfo,
    pub oldest_lsn: Lsn,
    /// The most recent writer epochs, in ascending order.
    pub writer_epochs: Vec<WriterEpochStart>,
    pub version_holds: Vec<VersionHold>,
    /// Whether an earlier generation may have left objects that no manifest lists.
    pub may_have_orphans: bool,
    /// Whether a follower of an ended attachment may have had a lease when the ownership last changed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_followers: bool,
    /// Immutable objects that list the older layers.
    pub layer_lists: Vec<ObjectName>,
    /// The layers that no object of `layer_lists` lists.
    pub layers: Vec<Arc<LayerDescriptor>>,
    /// Present in a branch.
    pub branch_point: Option<BranchPoint>,
    /// The databases that were made from this one, by a branch or an undelete. An id is stored here
    /// before its manifest exists.
    pub branch_ids: BTreeSet<DatabaseId>,
    /// The database that has this one in its `branch_ids`.
    pub origin_id: Option<DatabaseId>,
    /// Present in a *recoverable* tombstone, which keeps every other field.
    pub deletion: Option<RecoverableDeletion>,
    /// Rises before each rename, so that the owner can tell a client that a cached name is outdated.
    pub name_version: u64,
    pub settings: DatabaseSettings,
    pub usage: UsageCounters,
    /// The last flushed commits of the current epoch, in ascending order.
    pub commit_digests: Vec<CommitDigest>,
    /// The token generation of each hold that a database token has taken, by the hold's id.
    pub hold_token_generations: BTreeMap<u64, u64>,
    /// In ascending order.
    pub durability_marks: Vec<DurabilityMark>,
    /// The former ids of an undeleted database. An undelete by 0.4.0 keeps only those of a branch with layers
    /// that end at or below its branch point, unless `origin_id` identifies those.
    pub earlier_ids: BTreeSet<DatabaseId>,
    /// Rises with every call that sets `retention_s`.
    pub retention_version: u64,
    /// The id of the key that has signed the token of each hold in `hold_token_generations`. For any other
    /// hold it identifies the admin token.
    pub hold_signing_key_ids: BTreeMap<u64, u32>,
    /// This empty import has started with the settings of its backup, so the restore takes every
    /// difference for the result of a call.
    pub has_restored_settings: bool,
    /// No rewind has a higher LSN. It is stored before the rewind begins. Zero means unknown, so read it
    /// through [`Self::get_max_rewind_lsn`].
    #[serde(default)]
    pub max_rewind_lsn: Lsn,
    /// Read it through [`Self::get_erasure_progress`]. It is not stored below format level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erasure_progress: Option<ErasureProgress>,
    /// An attach removes it. It is not stored below format level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reservation: Option<Box<StoredReservation>>,
    /// It is not stored below format level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_debts: Option<Box<StoredRateDebts>>,
    /// It is not stored below format level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub growth_allowance: Option<Box<GrowthAllowance>>,
    /// From a release to another server until the next attach: the time after which the source has
    /// stored no further hold. It is not stored below format level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover_time: Option<Timestamp>,
    /// An attach records it in that log, and removes it. It is not stored below format level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<Box<StoredRefusal>>,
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
            generation: Generation::ZERO,
            ownership: Ownership::Released { successor },
            inherited_logs: Vec::new(),
            page_size,
            retention_s,
            flushed: CommitInfo::default(),
            oldest_lsn: Lsn::ZERO,
            writer_epochs: Vec::new(),
            version_holds: Vec::new(),
            may_have_orphans: false,
            may_have_followers: false,
            layer_lists: Vec::new(),
            layers: Vec::new(),
            branch_point: None,
            branch_ids: BTreeSet::new(),
            origin_id: None,
            deletion: None,
            name_version: 0,
            settings: DatabaseSettings::default(),
            usage: UsageCounters::default(),
            commit_digests: Vec::new(),
            hold_token_generations: BTreeMap::new(),
            durability_marks: Vec::new(),
            earlier_ids: BTreeSet::new(),
            retention_version: 0,
            hold_signing_key_ids: BTreeMap::new(),
            has_restored_settings: false,
            max_rewind_lsn: Lsn::ZERO,
            erasure_progress: None,
            reservation: None,
            rate_debts: None,
            growth_allowance: None,
            handover_time: None,
            refusal: None,
        }
    }

    /// `self` must be the first manifest of an empty database.
    pub fn set_restored_settings(&mut self, retention_s: Option<u64>, limits: DatabaseLimits) {
        (self.retention_s, self.settings.limits) = (retention_s, limits);
        self.has_restored_settings = true;
    }

    /// Precedes every write. From level 4 on, it makes `max_rewind_lsn` known.
    pub fn raise_format_level(&mut self, level: FormatLevel) {
        if self.format_level.max(level) >= FormatLevel::V4 {
            self.max_rewind_lsn = self.get_max_rewind_lsn();
        }
        self.format_level = self.format_level.max(level);
    }

    /// Returns a nonzero LSN above which there is no rewind. A rewind is a streamed commit, and therefore
    /// flushed, so the flushed LSN stands in for a value that no earlier version has stored.
    pub fn get_max_rewind_lsn(&self) -> Lsn {
        match self.format_level >= FormatLevel::V4 && self.max_rewind_lsn > Lsn::ZERO {
            true => self.max_rewind_lsn,
            false => self.max_rewind_lsn.max(self.flushed.lsn).max(Lsn(1)),
        }
    }

    pub fn get_writer_epoch(&self) -> WriterEpoch {
        self.writer_epochs.last().map_or(WriterEpoch::ZERO, |start| start.epoch)
    }

    /// Returns whether the attachment of `generation` still owns the database.
    pub fn is_owned_in(&self, generation: Generation) -> bool {
        self.generation == generation && matches!(self.ownership, Ownership::Owned { .. })
    }

    /// Returns the streams that continue the layers: the inherited ones, and then that of the owner.
    pub fn list_log_streams(&self) -> Vec<LogStream> {
        let Ownership::Owned { log_id, .. } = self.ownership else { return Vec::new() };
        [&self.inherited_logs[..], &[LogStream { generation: self.generation, log_id }]].concat()
    }

    /// Returns the record of the last release, unless the database has been attached since.
    pub fn get_erasure_progress(&self) -> Option<ErasureProgress> {
        self.erasure_progress.filter(|progress| progress.generation == self.generation)
    }

    /// Returns when an attachment could first remove objects without any further request, if ever.
    pub fn get_maintenance_time(&self) -> Option<Timestamp> {
        let may_expire = self.retention_s.is_some() && self.flushed.lsn > Lsn::ZERO;
        // A new branch has an `oldest_lsn`, but no garbage.
        let may_have_garbage = self.oldest_lsn > Lsn::ZERO && self.generation > Generation::ZERO;
        match self.get_erasure_progress() {
            _ if self.may_have_orphans => Some(Timestamp(0)),
            Some(progress) => progress.due_time,
            None => (may_expire || may_have_garbage).then_some(Timestamp(0)),
        }
    }

    /// Returns whether this is a tombstone that cannot be recovered.
    pub fn is_purged(&self) -> bool {
        self.ownership == Ownership::Deleted && self.deletion.is_none()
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
            _ if self.retention_s.is_none() || self.flushed.lsn == Lsn::ZERO => {}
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
            generation: self.generation,
            ownership: Ownership::Deleted,
            branch_ids: std::mem::take(&mut self.branch_ids),
            origin_id: self.origin_id,
            branch_point: self.branch_point,
            ..Self::new(self.database_id, self.page_size, None, None)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ownership_requires_an_owner_and_the_same_generation() {
        let mut manifest = Manifest::new(DatabaseId(1), PageSize::DEFAULT, None, None);
        let generation = manifest.generation;
        assert!(!manifest.is_owned_in(generation));
        let server = ServerAddress { id: "server".parse().unwrap(), address: "host:1".into() };
        manifest.ownership = Ownership::Owned { server, log_id: LogId(1) };
        assert!(manifest.is_owned_in(generation));
        manifest.generation = generation.next();
        assert!(!manifest.is_owned_in(generation));
    }
}
