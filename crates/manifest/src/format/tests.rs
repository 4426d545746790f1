//! Each file in `fixtures` is the output of a release's encoder, and is never edited.

use std::sync::Arc;

use pagestore_bucket::MemoryStore;
use pagestore_types::{
    envelope::{FormatLevel, StoredFormat},
    *,
};

use crate::*;

fn read_fixture(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/fixtures/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn create_layer(
    sequence: u64,
    kind: LayerKind,
    origin: Option<LayerOrigin>,
) -> Arc<LayerDescriptor> {
    let commits = CommitRange {
        start_time: Timestamp(21),
        end_time: Timestamp(22),
        max_durability_delay_us: 23,
        min_page_count: 24,
        min_shrunk_page_count: Some(25),
    };
    Arc::new(LayerDescriptor {
        name: create_name(sequence),
        kind,
        first_page: 11,
        last_page: 14,
        last_stored_page: 13,
        stored_page_count: 2,
        start_lsn: Lsn(15),
        end_lsn: Lsn(16),
        byte_count: 17,
        summary: Extent { offset: 18, length: 19, checksum: 20 },
        commits: Some(commits).filter(|_| kind != LayerKind::Image),
        origin,
    })
}

fn create_name(sequence: u64) -> ObjectName {
    ObjectName { generation: Generation(2), id: LayerId { log_id: LogId(u64::MAX - 1), sequence } }
}

fn create_layer_list(has_origin: bool) -> LayerList {
    let origin =
        has_origin.then_some(LayerOrigin { database_id: DatabaseId(26), is_truncated: true });
    let layers = vec![
        create_layer(1, LayerKind::UnpartitionedDelta, None),
        create_layer(2, LayerKind::Delta { partition_start: 10 }, origin),
        create_layer(3, LayerKind::Image, None),
    ];
    LayerList { format_level: FormatLevel::V3, name: create_name(4), layers }
}

/// Returns a manifest that sets every field of `format_version`.
fn create_manifest(format_version: u32) -> Manifest {
    let server = ServerAddress { id: "server".parse().unwrap(), address: "host:1".into() };
    let mut manifest = Manifest {
        format_level: FormatLevel::V3,
        version: 30,
        owner: OwnerState::new(Generation(3), Ownership::Owned { server, log_id: LogId(31) }),
        flushed: CommitInfo { lsn: Lsn(32), time: Timestamp(33), page_count: 34 },
        oldest_lsn: Lsn(5),
        writer_epochs: vec![WriterEpochStart {
            epoch: WriterEpoch(35),
            start_lsn: Lsn(6),
            token: WriterToken(36),
        }],
        version_holds: vec![VersionHold { id: 37, lsn: Lsn(7), expiration_time: Timestamp(38) }],
        durability_marks: vec![DurabilityMark { lsn: Lsn(8), time: Timestamp(39) }],
        layers: LayerSet {
            lists: vec![create_name(4)],
            inline: create_layer_list(format_version >= 2).layers,
            may_have_orphans: true,
            ..LayerSet::default()
        },
        ..Manifest::new(DatabaseId(u128::MAX - 1), PageSize::MIN, Some(40), None)
    };
    if format_version >= 2 {
        let (name, deletion_time, purge_time) =
            ("orders".parse().unwrap(), Timestamp(45), Timestamp(46));
        manifest.branch_point =
            Some(BranchPoint { parent_id: DatabaseId(41), lsn: Lsn(4), time: Timestamp(42) });
        manifest.branch_ids = [DatabaseId(43)].into();
        manifest.origin_id = Some(DatabaseId(44));
        manifest.deletion = Some(RecoverableDeletion { name, deletion_time, purge_time });
        manifest.settings.name_version = 47;
        (manifest.settings.token_generation, manifest.settings.limits) = (48, LIMITS);
        manifest.usage = UsageCounters { read_count: 52, ingested_bytes: 53 };
    }
    if format_version >= 3 {
        manifest.commit_digests = vec![CommitDigest { lsn: Lsn(32), hash: 54 }];
        manifest.hold_token_generations = [(37, 48)].into();
    }
    if format_version >= 4 {
        manifest.earlier_ids = [DatabaseId(55)].into();
    }
    if format_version >= 5 {
        manifest.settings.retention_version = 56;
        manifest.hold_signing_key_ids = [(37, 57)].into();
    }
    manifest
}

const LIMITS: DatabaseLimits = DatabaseLimits {
    max_size_bytes: Some(49),
    max_reads_per_s: Some(50),
    max_ingest_bytes_per_s: Some(51),
    follower_count: None,
};

fn create_empty_manifest() -> Manifest {
    let successor = ServerAddress { id: "successor".parse().unwrap(), address: "host:2".into() };
    let manifest = Manifest::new(DatabaseId(1), PageSize::DEFAULT, None, Some(successor));
    Manifest { format_level: FormatLevel::V3, ..manifest }
}

fn create_import_manifest() -> Manifest {
    let mut manifest = create_empty_manifest();
    manifest.set_restored_settings(Some(60), LIMITS);
    manifest
}

#[test]
fn every_field_of_every_version_is_decoded() {
    for version in 1..=5 {
        let mut expected = create_manifest(version);
        // No attach at level 3 has written these fixtures, so the three attachments have counted in memory.
        if version <= 3 {
            expected.settings.retention_version = 3 << 20;
        }
        assert_eq!(Manifest::decode(&read_fixture(&format!("manifest-v{version}"))), Ok(expected));
    }
    assert_eq!(Manifest::decode(&read_fixture("unknown-rewind-v5")), Ok(create_manifest(5)));
    assert_eq!(LayerList::decode(&read_fixture("list-v1")), Ok(create_layer_list(false)));
    assert_eq!(LayerList::decode(&read_fixture("list-v2")), Ok(create_layer_list(true)));
}

#[test]
fn the_markers_of_a_restore_and_of_a_fence_are_no_epoch_and_no_token_generation() {
    for name in ["import-v2", "import-v5"] {
        assert_eq!(Manifest::decode(&read_fixture(name)), Ok(create_import_manifest()));
    }
    assert_eq!(Manifest::decode(&read_fixture("fenced-v3")), Ok(create_empty_manifest()));
}

#[test]
fn level_4_keeps_every_field_under_its_stored_name() {
    let format_level = FormatLevel::V4;
    let mut manifest = Manifest { format_level, ..create_manifest(5) };
    manifest.settings.is_restored = true;
    for content in [read_fixture("manifest-v6"), manifest.encode().into()] {
        assert_eq!((content[4], Manifest::decode(&content)), (6, Ok(manifest.clone())));
    }
    let list = LayerList { format_level, ..create_layer_list(true) };
    for content in [read_fixture("list-v3"), list.encode().into()] {
        assert_eq!((content[4], LayerList::decode(&content)), (3, Ok(list.clone())));
    }
}

/// Returns a manifest that sets every field of release 0.5.0.
fn create_level_4_manifest() -> Manifest {
    let mut manifest =
        Manifest { format_level: FormatLevel::V4, max_rewind_lsn: Lsn(61), ..create_manifest(5) };
    let stream = LogStream { generation: Generation(1), log_id: LogId(62) };
    manifest.owner.inherited_logs = vec![stream];
    manifest.owner.may_have_followers = true;
    manifest.settings.is_restored = true;
    manifest.settings.limits.follower_count = Some(2);
    manifest.settings.growth_allowance = Some(Box::new(GrowthAllowance {
        previous_lsn: Lsn(63),
        page_count: 64,
        max_page_count: 65,
        max_size_bytes: 66,
    }));
    let token = ReservationToken {
        generation: 67,
        expiration_time: Timestamp(68),
        signing_key_id: Some(69),
    };
    let (reads, ingest) =
        (Some(RateDebt { limit: 70, cost: 71 }), Some(RateDebt { limit: 72, cost: 73 }));
    manifest.handover = HandoverState {
        erasure_progress: Some(ErasureProgress {
            generation: Generation(3),
            period_index: 74,
            erased_lsn: Lsn(75),
            due_time: Some(Timestamp(76)),
        }),
        reservation: Some(Box::new(StoredReservation {
            holder_id: 77,
            previous_lsn: Lsn(78),
            duration_ms: 79,
            expiration_time: Timestamp(80),
            token: Some(token),
            admin_key_id: Some(81),
        })),
        rate_debts: Some(Box::new(StoredRateDebts { time: Timestamp(82), reads, ingest })),
        time: Some(Timestamp(83)),
        refusal: Some(Box::new(StoredRefusal { stream, lsn: Lsn(84) })),
    };
    manifest
}

#[test]
fn level_4_has_the_bytes_of_release_0_5_0() {
    let (content, manifest) = (read_fixture("all-fields-v6"), create_level_4_manifest());
    assert_eq!(manifest.encode(), content);
    assert_eq!(Manifest::decode(&content), Ok(manifest));
}

/// A backup and a manifest copy encode a manifest that no write has converted.
#[test]
fn a_manifest_of_an_earlier_version_keeps_every_field_in_the_current_version() {
    for version in 1..=5 {
        let manifest = Manifest::decode(&read_fixture(&format!("manifest-v{version}"))).unwrap();
        let content = manifest.encode();
        assert_eq!((content[4], Manifest::decode(&content)), (6, Ok(manifest)));
    }
}

#[tokio::test]
async fn a_writer_that_has_not_learned_of_the_finalization_keeps_the_level_of_a_manifest() {
    let (store, manifest) = (MemoryStore::new(), create_empty_manifest());
    let (finalized_bucket, bucket, id) = (store.connect(), store.connect(), manifest.database_id);
    finalized_bucket.raise_format_level(FormatLevel::V5);
    crate::create_manifest(&finalized_bucket, manifest.clone()).await.unwrap();
    let current = read_existing_manifest(&bucket, id).await.unwrap();
    replace_manifest(&bucket, &current, manifest).await.unwrap();
    let stored = read_existing_manifest(&bucket, id).await.unwrap().manifest;
    assert_eq!((stored.version, stored.format_level), (1, FormatLevel::V5));
}

#[tokio::test]
async fn a_write_that_is_repeated_after_the_finalization_does_not_conflict_with_itself() {
    let (bucket, manifest) = (MemoryStore::new().connect(), create_empty_manifest());
    crate::create_manifest(&bucket, manifest.clone()).await.unwrap();
    let current = read_existing_manifest(&bucket, manifest.database_id).await.unwrap();
    for level in [FormatLevel::V4, FormatLevel::V5] {
        bucket.raise_format_level(level);
        let outcome = replace_manifest(&bucket, &current, manifest.clone()).await.unwrap();
        assert!(matches!(outcome, CasOutcome::Written(_)), "{outcome:?}");
    }
}
