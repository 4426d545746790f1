//! Each file in `fixtures` is the output of a release's encoder, and is never edited.

use pagestore_manifest::RecoverableDeletion;
use pagestore_types::{
    ClusterId, DatabaseDefaults, DatabaseLimits, Lsn, ServerId, Timestamp, VersionQuery,
};

use super::{
    format::{
        ChunkChecksum, ChunkIdentity, ChunkName, ChunkReference, DatabaseCounters, LeaderIdentity,
    },
    *,
};

fn read_fixture(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/fixtures/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// Returns one change of every kind that format level 2 has added, with every operation.
fn list_level_2_changes() -> Vec<Change> {
    let (id, server) = (DatabaseId(5), "a".parse::<ServerId>().unwrap());
    let reasons = [
        MoveReason::Request,
        MoveReason::Drain,
        MoveReason::Shutdown,
        MoveReason::Recovery,
        MoveReason::Refill,
    ];
    let operations = [
        Operation::RecoverableDelete { grace_period_s: 6 },
        Operation::Branch { parent_id: id, version: Some(VersionQuery::Lsn(Lsn(7))) },
        Operation::Branch { parent_id: id, version: Some(VersionQuery::Time(Timestamp(8))) },
        Operation::Undelete { deleted_id: id },
    ];
    let moves = reasons.map(|reason| Operation::Move { destination: server.clone(), reason });
    let databases = operations.into_iter().chain(moves).map(|operation| {
        let counters = DatabaseCounters { name_version: 9, token_generation: 10 };
        Change::PutDatabase(Arc::new(DatabaseRecord {
            operation: Some(operation),
            counters,
            ..create_record(2)
        }))
    });
    let deletion = RecoverableDeletion {
        name: "deleted".parse().unwrap(),
        deletion_time: Timestamp(11),
        purge_time: Timestamp(12),
    };
    let limits = DatabaseLimits {
        max_size_bytes: Some(13),
        max_reads_per_s: Some(14),
        max_ingest_bytes_per_s: Some(15),
        follower_count: None,
    };
    Vec::from_iter(databases.chain([
        Change::RequireFormatLevel(FormatLevel::V2),
        Change::SetServerFilling(server, true),
        Change::PutDeletedDatabase(Arc::new(DeletedRecord {
            id,
            page_size: PageSize::MIN,
            deletion,
        })),
        Change::AbandonCreation(id, ErrorCode::LsnExpired, "expired".into()),
        Change::SetDefaults(DatabaseDefaults { retention_s: Some(16), limits }),
        Change::SetReservedName(id, Some("reserved".parse().unwrap())),
        Change::SetReservedName(id, None),
    ]))
}

/// Returns one change of every kind that format level 3 has.
fn list_level_3_changes() -> Vec<Change> {
    let id = DatabaseId(u128::MAX - 1);
    let added = vec![
        Change::PutNamingRequest(
            NamingRequest { request_id: 17, name: "named".parse().unwrap() },
            id,
        ),
        Change::PutUndeletedId(DatabaseId(18), id),
        Change::SetServerZone("a".parse().unwrap(), Some("zone".parse().unwrap())),
        Change::SetRebalanceTime(id, Some(Timestamp(19))),
        Change::SetDefaultRetentionVersion(20),
        Change::PutCompletedCall(u128::MAX - 21, Some(id)),
        Change::PutRefusedCall(u128::MAX - 22, ErrorCode::AlreadyExists, "exists".into()),
    ];
    [list_example_changes(), list_level_2_changes(), added].concat()
}

const CHUNK_NAME: ChunkName = ChunkName { term: 1, sequence: 4 };

fn create_head(required_level: FormatLevel, tail: Vec<Change>) -> Head {
    Head {
        cluster_id: Some(ClusterId(3)),
        version: 9,
        term: 2,
        leader: Some(LeaderIdentity { address: "controller:6400".into(), process_id: 7 }),
        chunks: vec![ChunkReference {
            name: CHUNK_NAME,
            checksum: Some(ChunkChecksum::extract(&[1, 2, 3, 254])),
        }],
        tail,
        required_level,
    }
}

fn create_chunk(format_level: FormatLevel, changes: Vec<Change>) -> Chunk {
    Chunk {
        format_level,
        identity: Some(ChunkIdentity { cluster_id: ClusterId(3), name: CHUNK_NAME }),
        changes,
    }
}

#[test]
fn levels_1_and_2_are_decoded() {
    let head = Head {
        cluster_id: None,
        chunks: vec![ChunkReference { name: CHUNK_NAME, checksum: None }],
        ..create_head(FormatLevel::V1, vec![put_database(1)])
    };
    assert_eq!(Head::decode(&read_fixture("head-v1")), Ok(head));
    let chunk = Chunk { identity: None, ..create_chunk(FormatLevel::V3, list_example_changes()) };
    assert_eq!(Chunk::decode(&read_fixture("chunk-v1")), Ok(chunk));
    let head = create_head(FormatLevel::V2, list_level_2_changes());
    assert_eq!(Head::decode(&read_fixture("head-v2")), Ok(head));
}

#[test]
fn level_3_is_decoded() {
    let head = create_head(FormatLevel::V3, list_level_3_changes());
    assert_eq!(Head::decode(&read_fixture("head-v3")), Ok(head));
    let chunk = create_chunk(FormatLevel::V3, list_level_3_changes());
    assert_eq!(Chunk::decode(&read_fixture("chunk-v2")), Ok(chunk));
}

#[test]
fn level_4_keeps_every_field_under_its_stored_name() {
    let head = create_head(FormatLevel::V4, list_level_3_changes());
    for content in [read_fixture("head-v4"), head.encode().into()] {
        assert_eq!((content[4], Head::decode(&content)), (4, Ok(head.clone())));
    }
    let chunk = create_chunk(FormatLevel::V4, list_level_3_changes());
    for content in [read_fixture("chunk-v3"), chunk.encode().into()] {
        assert_eq!((content[4], Chunk::decode(&content)), (3, Ok(chunk.clone())));
    }
}

#[test]
fn only_a_catalog_object_is_described() {
    for name in ["chunk-v1", "chunk-v2", "chunk-v3"] {
        let description = describe_catalog_object(&read_fixture(name)).unwrap().unwrap();
        assert_eq!(description["changes"][0]["PutDatabase"]["name"], "database-1000000");
    }
    assert_eq!(describe_catalog_object(b"another format"), None);
}
