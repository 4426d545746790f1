//! The stored versions of manifests and layer lists.
//!
//! A value is stored in the earliest version that loses nothing. So an earlier release can read every
//! object until a feature is used that needs a finalized cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use pagestore_types::{
    BranchPoint, CommitDigest, CommitInfo, DatabaseId, DatabaseSettings, Generation, Lsn, PageSize,
    Timestamp, UsageCounters, WriterEpochStart,
    envelope::{FormatError, StoredFormat, decode_body, encode_envelope},
};
use serde::{Deserialize, Serialize};

use crate::{
    CommitRange, DurabilityMark, Extent, LayerDescriptor, LayerKind, LayerList, Manifest,
    ObjectName, Ownership, RecoverableDeletion, VersionHold,
};

/// Converts between a field of an earlier version and its current type.
trait Convert<T> {
    fn convert(&self) -> T;
}

impl<T: Clone> Convert<T> for T {
    fn convert(&self) -> T {
        self.clone()
    }
}

impl Convert<Vec<LayerDescriptorV1>> for Vec<Arc<LayerDescriptor>> {
    fn convert(&self) -> Vec<LayerDescriptorV1> {
        self.iter().map(|layer| LayerDescriptorV1::from(&**layer)).collect()
    }
}

impl Convert<Vec<Arc<LayerDescriptor>>> for Vec<LayerDescriptorV1> {
    fn convert(&self) -> Vec<Arc<LayerDescriptor>> {
        self.iter().map(|layer| Arc::new(layer.into())).collect()
    }
}

/// Identifies the holds in which versions 1 and 2 store the durability marks. Releases 0.1.0 and 0.2.0
/// ignore an expired hold. No client can forge a mark, since a hold of any release ends no earlier
/// than about the time of its request.
const MARK_EXPIRATION_TIME: Timestamp = Timestamp(0);

fn convert_marks_to_holds(mut manifest: Manifest) -> Manifest {
    let convert_mark = |DurabilityMark { lsn, time }| VersionHold {
        id: time.0,
        lsn,
        expiration_time: MARK_EXPIRATION_TIME,
    };
    manifest.version_holds.extend(manifest.durability_marks.drain(..).map(convert_mark));
    manifest
}

fn convert_holds_to_marks(mut manifest: Manifest) -> Manifest {
    manifest.durability_marks = (manifest.version_holds)
        .extract_if(.., |hold| hold.expiration_time == MARK_EXPIRATION_TIME)
        .map(|hold| DurabilityMark { lsn: hold.lsn, time: Timestamp(hold.id) })
        .collect();
    manifest
}

/// Defines the struct of an earlier version. The fields that the current one `adds` get their default values.
/// The functions after `via` are applied before encoding and after decoding.
macro_rules! define_earlier_version {
    ($earlier:ident for $current:ident { $($field:ident: $type:ty,)* } adds { $($added:ident),* } $(via $encode:ident, $decode:ident)?) => {
        #[derive(Serialize, Deserialize)]
        struct $earlier {
            $($field: $type,)*
        }

        impl From<&$current> for $earlier {
            fn from(value: &$current) -> Self {
                $(let value = $encode(value.clone());)?
                Self { $($field: value.$field.convert(),)* }
            }
        }

        impl From<&$earlier> for $current {
            fn from(value: &$earlier) -> Self {
                let value = Self { $($field: value.$field.convert(),)* $($added: Default::default(),)* };
                $(let value = $decode(value);)?
                value
            }
        }
    };
}

define_earlier_version! {
    LayerDescriptorV1 for LayerDescriptor {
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
    } adds { origin }
}

define_earlier_version! {
    LayerListV1 for LayerList {
        name: ObjectName,
        layers: Vec<LayerDescriptorV1>,
    } adds {}
}

define_earlier_version! {
    ManifestV1 for Manifest {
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
        layers: Vec<LayerDescriptorV1>,
    } adds { branch_point, branch_ids, origin_id, deletion, name_version, settings, usage, commit_digests, hold_token_generations, durability_marks, schema_rewind_lsn, earlier_ids, retention_version, hold_signing_key_ids }
    via convert_marks_to_holds, convert_holds_to_marks
}

define_earlier_version! {
    ManifestV2 for Manifest {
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
        layers: Vec<Arc<LayerDescriptor>>,
        branch_point: Option<BranchPoint>,
        branch_ids: BTreeSet<DatabaseId>,
        origin_id: Option<DatabaseId>,
        deletion: Option<RecoverableDeletion>,
        name_version: u64,
        settings: DatabaseSettings,
        usage: UsageCounters,
    } adds { commit_digests, hold_token_generations, durability_marks, schema_rewind_lsn, earlier_ids, retention_version, hold_signing_key_ids }
    via convert_marks_to_holds, convert_holds_to_marks
}

define_earlier_version! {
    ManifestV3 for Manifest {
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
        schema_rewind_lsn: Lsn,
    } adds { earlier_ids, retention_version, hold_signing_key_ids }
}

define_earlier_version! {
    ManifestV4 for Manifest {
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
        schema_rewind_lsn: Lsn,
        earlier_ids: BTreeSet<DatabaseId>,
    } adds { retention_version, hold_signing_key_ids }
}

macro_rules! implement_stored_format {
    ($current:ident, $magic:literal, $version:literal, $($earlier_version:literal: $earlier:ident),*) => {
        impl StoredFormat for $current {
            const MAGIC: [u8; 4] = *$magic;
            const FORMAT_VERSION: u32 = $version;

            fn encode(&self) -> Bytes {
                $(
                    let earlier = $earlier::from(self);
                    if Self::from(&earlier) == *self {
                        return encode_envelope(Self::MAGIC, $earlier_version, &earlier);
                    }
                )*
                encode_envelope(Self::MAGIC, Self::FORMAT_VERSION, self)
            }

            fn decode_earlier_version(
                version: u32,
                body: &[u8],
            ) -> Option<Result<Self, FormatError>> {
                match version {
                    $($earlier_version => Some(decode_body(body).map(|it: $earlier| Self::from(&it))),)*
                    _ => None,
                }
            }
        }
    };
}

implement_stored_format!(Manifest, b"PSMF", 5, 1: ManifestV1, 2: ManifestV2, 3: ManifestV3, 4: ManifestV4);
implement_stored_format!(LayerList, b"PSLL", 2, 1: LayerListV1);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_version_is_written_only_if_one_of_its_fields_is_set() {
        let plain = Manifest::new(DatabaseId(1), PageSize::DEFAULT, Some(5), None);
        let branched = Manifest { branch_ids: [DatabaseId(2)].into(), ..plain.clone() };
        let commit_digests = vec![CommitDigest { lsn: Lsn(1), hash: 2 }];
        let committed = Manifest { commit_digests, ..plain.clone() };
        let undeleted = Manifest { earlier_ids: [DatabaseId(3)].into(), ..plain.clone() };
        let configured = Manifest { retention_version: 1, ..plain.clone() };
        for (manifest, expected_version) in
            [(plain, 1), (branched, 2), (committed, 3), (undeleted, 4), (configured, 5)]
        {
            let encoded = manifest.encode();
            assert_eq!(encoded[4], expected_version);
            assert_eq!(Manifest::decode(&encoded), Ok(manifest));
        }
    }

    #[test]
    fn earlier_releases_read_a_durability_mark_as_an_expired_hold() {
        let hold = VersionHold { id: 7, lsn: Lsn(2), expiration_time: Timestamp(1) };
        for (name_version, expected_version) in [(0, 1), (1, 2)] {
            let manifest = Manifest {
                name_version,
                version_holds: vec![hold],
                durability_marks: vec![DurabilityMark { lsn: Lsn(3), time: Timestamp(7) }],
                ..Manifest::new(DatabaseId(1), PageSize::DEFAULT, Some(5), None)
            };
            let expired_hold = VersionHold { id: 7, lsn: Lsn(3), expiration_time: Timestamp(0) };
            assert_eq!(ManifestV1::from(&manifest).version_holds, [hold, expired_hold]);
            assert_eq!(ManifestV2::from(&manifest).version_holds, [hold, expired_hold]);
            let encoded = manifest.encode();
            assert_eq!(encoded[4], expected_version);
            assert_eq!(Manifest::decode(&encoded), Ok(manifest));
        }
    }
}
