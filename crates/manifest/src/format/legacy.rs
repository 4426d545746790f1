//! The positional versions of manifests and layer lists: a decoder for each.
//!
//! Postcard concatenates fields without names, so a manifest of version `n` is the first `n` of the structs
//! below. Before a type that they share with [`Manifest`] gains a field, give it a definition here, like
//! [`SettingsV2`]. The fixtures detect an omission.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagestore_types::{
    BranchPoint, CommitDigest, CommitInfo, DatabaseId, DatabaseLimits, DatabaseSettings,
    Generation, Lsn, PageSize, RetentionCondition, Timestamp, UsageCounters, WriterEpoch,
    WriterEpochStart, WriterToken,
    envelope::{FormatError, FormatLevel, LegacyFormat, decode_body},
};
use serde::Deserialize;

use crate::{
    CommitRange, DurabilityMark, Extent, LayerDescriptor, LayerKind, LayerList, LayerSet, Manifest,
    ManifestSettings, ObjectName, OwnerState, Ownership, RESTORED_GENERATION, RecoverableDeletion,
    VersionHold,
};

/// Versions 1 and 2 store a durability mark as a hold with this `expiration_time`.
const MARK_EXPIRATION_TIME: Timestamp = Timestamp(0);

type Layers = Vec<Arc<LayerDescriptor>>;

/// The layers follow these fields.
#[derive(Deserialize)]
struct FieldsV1 {
    database_id: DatabaseId,
    version: u64,
    generation: Generation,
    ownership: Ownership,
    page_size: PageSize,
    retention_s: Option<u64>,
    flushed: CommitInfo,
    oldest_lsn: Lsn,
    writer_epochs: Vec<WriterEpochStart>,
    version_holds: Vec<VersionHold>,
    may_have_orphans: bool,
    layer_lists: Vec<ObjectName>,
}

#[derive(Default, Deserialize)]
struct FieldsV2 {
    branch_point: Option<BranchPoint>,
    branch_ids: BTreeSet<DatabaseId>,
    origin_id: Option<DatabaseId>,
    deletion: Option<RecoverableDeletion>,
    name_version: u64,
    #[serde(with = "SettingsV2")]
    settings: DatabaseSettings,
    usage: UsageCounters,
}

#[derive(Deserialize)]
#[serde(remote = "DatabaseSettings")]
struct SettingsV2 {
    token_generation: u64,
    #[serde(with = "pagestore_types::LegacyLimits")]
    limits: DatabaseLimits,
}

#[derive(Default, Deserialize)]
struct FieldsV3 {
    commit_digests: Vec<CommitDigest>,
    /// An entry without a hold was stored only to select this version.
    hold_token_generations: BTreeMap<u64, u64>,
    durability_marks: Vec<DurabilityMark>,
    /// For release 0.3.0, no rewind above it has replaced a SQLite schema. Zero means that no attach at
    /// level 3 has stored the retention version.
    schema_rewind_lsn: Lsn,
}

#[derive(Default, Deserialize)]
struct FieldsV4 {
    earlier_ids: BTreeSet<DatabaseId>,
}

#[derive(Default, Deserialize)]
struct FieldsV5 {
    retention_version: u64,
    hold_signing_key_ids: BTreeMap<u64, u32>,
}

/// Returns the first epoch of an empty database with [`Manifest::has_restored_settings`].
fn create_restore_marker(database_id: DatabaseId) -> WriterEpochStart {
    let token = WriterToken(database_id.0);
    WriterEpochStart { epoch: WriterEpoch(1), start_lsn: Lsn::ZERO, token }
}

impl LegacyFormat for Manifest {
    fn decode_legacy_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>> {
        let (v2, v3, v4, v5) = Default::default();
        let fields = match version {
            1 => decode_body(body).map(|(v1, layers)| (v1, convert_layers(layers), v2, v3, v4, v5)),
            2 => decode_body(body).map(|(v1, layers, v2)| (v1, layers, v2, v3, v4, v5)),
            3 => decode_body(body).map(|(v1, layers, v2, v3)| (v1, layers, v2, v3, v4, v5)),
            4 => decode_body(body).map(|(v1, layers, v2, v3, v4)| (v1, layers, v2, v3, v4, v5)),
            5 => decode_body(body),
            _ => return None,
        };
        Some(fields.map(convert_manifest))
    }
}

fn convert_manifest(
    fields: (FieldsV1, Layers, FieldsV2, FieldsV3, FieldsV4, FieldsV5),
) -> Manifest {
    let (mut v1, layers, v2, mut v3, v4, mut v5) = fields;
    let marks =
        v1.version_holds.extract_if(.., |hold| hold.expiration_time == MARK_EXPIRATION_TIME);
    v3.durability_marks
        .extend(marks.map(|hold| DurabilityMark { lsn: hold.lsn, time: Timestamp(hold.id) }));
    v3.hold_token_generations.retain(|&id, _| v1.version_holds.iter().any(|hold| hold.id == id));
    let has_restored_settings = v1.flushed.lsn == Lsn::ZERO
        && v1.writer_epochs.first() == Some(&create_restore_marker(v1.database_id));
    if has_restored_settings {
        v1.writer_epochs.remove(0);
    }
    // Below level 3, each attachment counted its retention versions in memory.
    if v3.schema_rewind_lsn == Lsn::ZERO && v1.generation != RESTORED_GENERATION {
        let min_version = RetentionCondition::compute_version_after(v1.generation.0);
        v5.retention_version = v5.retention_version.max(min_version);
    }
    Manifest {
        format_level: FormatLevel::V3,
        version: v1.version,
        owner: OwnerState::new(v1.generation, v1.ownership),
        layers: LayerSet {
            lists: v1.layer_lists,
            inline: layers,
            may_have_orphans: v1.may_have_orphans,
            ..LayerSet::default()
        },
        settings: ManifestSettings {
            retention_s: v1.retention_s,
            retention_version: v5.retention_version,
            name_version: v2.name_version,
            token_generation: v2.settings.token_generation,
            limits: v2.settings.limits,
            growth_allowance: None,
            is_restored: has_restored_settings,
        },
        flushed: v1.flushed,
        oldest_lsn: v1.oldest_lsn,
        writer_epochs: v1.writer_epochs,
        version_holds: v1.version_holds,
        branch_point: v2.branch_point,
        branch_ids: v2.branch_ids,
        origin_id: v2.origin_id,
        deletion: v2.deletion,
        usage: v2.usage,
        commit_digests: v3.commit_digests,
        hold_token_generations: v3.hold_token_generations,
        durability_marks: v3.durability_marks,
        earlier_ids: v4.earlier_ids,
        hold_signing_key_ids: v5.hold_signing_key_ids,
        ..Manifest::new(v1.database_id, v1.page_size, None, None)
    }
}

impl LegacyFormat for LayerList {
    fn decode_legacy_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>> {
        let fields = match version {
            1 => decode_body(body).map(|(name, layers)| (name, convert_layers(layers))),
            2 => decode_body(body),
            _ => return None,
        };
        Some(fields.map(|(name, layers)| Self { format_level: FormatLevel::V3, name, layers }))
    }
}

#[derive(Deserialize)]
#[serde(remote = "LayerDescriptor")]
struct DescriptorV1 {
    name: ObjectName,
    kind: LayerKind,
    first_page: u64,
    last_page: u64,
    last_stored_page: u64,
    stored_page_count: u64,
    start_lsn: Lsn,
    end_lsn: Lsn,
    byte_count: u64,
    summary: Extent,
    commits: Option<CommitRange>,
    #[serde(skip)]
    origin: Option<crate::LayerOrigin>,
}

#[derive(Deserialize)]
struct LayerV1(#[serde(with = "DescriptorV1")] LayerDescriptor);

fn convert_layers(layers: Vec<LayerV1>) -> Layers {
    layers.into_iter().map(|LayerV1(descriptor)| Arc::new(descriptor)).collect()
}
