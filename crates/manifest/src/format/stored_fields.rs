//! The stored fields of a manifest from format level 4 on. Their names are stored, and never change.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagestore_types::{
    BranchPoint, CommitDigest, CommitInfo, DatabaseId, DatabaseSettings, Generation, LogId, Lsn,
    PageSize, Timestamp, UsageCounters, WriterEpochStart, envelope::FormatLevel,
};
use serde::{Deserialize, Serialize};

use crate::{
    DurabilityMark, ErasureProgress, GrowthAllowance, HandoverState, LayerDescriptor, LayerId,
    LayerSet, LogStream, Manifest, ManifestSettings, ObjectName, OwnerState, Ownership,
    RecoverableDeletion, StoredRateDebts, StoredRefusal, StoredReservation, VersionHold,
};

/// [`Manifest`] documents each field. Both conversions name every field of their result, so a field that
/// only one of the two types has does not compile.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredFields {
    format_level: FormatLevel,
    database_id: DatabaseId,
    version: u64,
    generation: Generation,
    ownership: Ownership,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    inherited_logs: Vec<LogStream>,
    page_size: PageSize,
    retention_s: Option<u64>,
    flushed: CommitInfo,
    oldest_lsn: Lsn,
    writer_epochs: Vec<WriterEpochStart>,
    version_holds: Vec<VersionHold>,
    may_have_orphans: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_have_followers: bool,
    layer_lists: Vec<ObjectName>,
    layers: Vec<Arc<LayerDescriptor>>,
    branch_point: Option<BranchPoint>,
    branch_ids: BTreeSet<DatabaseId>,
    origin_id: Option<DatabaseId>,
    deletion: Option<RecoverableDeletion>,
    name_version: u64,
    settings: DatabaseSettings,
    usage: UsageCounters,
    commit_digests: Vec<CommitDigest>,
    hold_token_generations: BTreeMap<u64, u64>,
    durability_marks: Vec<DurabilityMark>,
    earlier_ids: BTreeSet<DatabaseId>,
    retention_version: u64,
    hold_signing_key_ids: BTreeMap<u64, u32>,
    has_restored_settings: bool,
    #[serde(default)]
    max_rewind_lsn: Lsn,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    erasure_progress: Option<ErasureProgress>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reservation: Option<Box<StoredReservation>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rate_debts: Option<Box<StoredRateDebts>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    growth_allowance: Option<Box<GrowthAllowance>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    handover_time: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    refusal: Option<Box<StoredRefusal>>,
    // Level 5 adds:
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    dropped_inherited_layers: BTreeMap<DatabaseId, BTreeSet<LayerId>>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    former_owners: BTreeSet<LogId>,
}

impl From<Manifest> for StoredFields {
    fn from(manifest: Manifest) -> Self {
        Self {
            settings: manifest.settings.get_enforced(),
            format_level: manifest.format_level,
            database_id: manifest.database_id,
            version: manifest.version,
            generation: manifest.owner.generation,
            ownership: manifest.owner.ownership,
            inherited_logs: manifest.owner.inherited_logs,
            page_size: manifest.page_size,
            retention_s: manifest.settings.retention_s,
            flushed: manifest.flushed,
            oldest_lsn: manifest.oldest_lsn,
            writer_epochs: manifest.writer_epochs,
            version_holds: manifest.version_holds,
            may_have_orphans: manifest.layers.may_have_orphans,
            may_have_followers: manifest.owner.may_have_followers,
            layer_lists: manifest.layers.lists,
            layers: manifest.layers.inline,
            dropped_inherited_layers: manifest.layers.dropped_inherited_ids,
            branch_point: manifest.branch_point,
            branch_ids: manifest.branch_ids,
            origin_id: manifest.origin_id,
            deletion: manifest.deletion,
            name_version: manifest.settings.name_version,
            usage: manifest.usage,
            commit_digests: manifest.commit_digests,
            hold_token_generations: manifest.hold_token_generations,
            durability_marks: manifest.durability_marks,
            earlier_ids: manifest.earlier_ids,
            retention_version: manifest.settings.retention_version,
            hold_signing_key_ids: manifest.hold_signing_key_ids,
            has_restored_settings: manifest.settings.is_restored,
            max_rewind_lsn: manifest.max_rewind_lsn,
            erasure_progress: manifest.handover.erasure_progress,
            reservation: manifest.handover.reservation,
            rate_debts: manifest.handover.rate_debts,
            growth_allowance: manifest.settings.growth_allowance,
            handover_time: manifest.handover.time,
            refusal: manifest.handover.refusal,
            former_owners: manifest.owner.former_owners,
        }
    }
}

impl From<StoredFields> for Manifest {
    fn from(fields: StoredFields) -> Self {
        Self {
            format_level: fields.format_level,
            database_id: fields.database_id,
            version: fields.version,
            page_size: fields.page_size,
            flushed: fields.flushed,
            oldest_lsn: fields.oldest_lsn,
            writer_epochs: fields.writer_epochs,
            version_holds: fields.version_holds,
            branch_point: fields.branch_point,
            branch_ids: fields.branch_ids,
            origin_id: fields.origin_id,
            deletion: fields.deletion,
            usage: fields.usage,
            commit_digests: fields.commit_digests,
            hold_token_generations: fields.hold_token_generations,
            durability_marks: fields.durability_marks,
            earlier_ids: fields.earlier_ids,
            hold_signing_key_ids: fields.hold_signing_key_ids,
            max_rewind_lsn: fields.max_rewind_lsn,
            owner: OwnerState {
                generation: fields.generation,
                ownership: fields.ownership,
                inherited_logs: fields.inherited_logs,
                may_have_followers: fields.may_have_followers,
                former_owners: fields.former_owners,
            },
            layers: LayerSet {
                may_have_orphans: fields.may_have_orphans,
                lists: fields.layer_lists,
                inline: fields.layers,
                dropped_inherited_ids: fields.dropped_inherited_layers,
            },
            settings: ManifestSettings {
                retention_s: fields.retention_s,
                name_version: fields.name_version,
                retention_version: fields.retention_version,
                is_restored: fields.has_restored_settings,
                growth_allowance: fields.growth_allowance,
                token_generation: fields.settings.token_generation,
                limits: fields.settings.limits,
            },
            handover: HandoverState {
                erasure_progress: fields.erasure_progress,
                reservation: fields.reservation,
                rate_debts: fields.rate_debts,
                time: fields.handover_time,
                refusal: fields.refusal,
            },
        }
    }
}
