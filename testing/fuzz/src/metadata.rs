//! The small objects that are decoded on their own.

use bytes::Bytes;
use pagestore_bucket::MemoryStore;
use pagestore_log_protocol::LogServerRecord;
use pagestore_manifest::{
    LogStream, Manifest, ManifestCopy, RateDebt, ReservationToken, StoredRateDebts, StoredRefusal,
    StoredReservation,
};
use pagestore_store_identity::{ClusterMarker, WitnessRecord};
use pagestore_types::{
    ClusterId, DiskId, Generation, Incarnation, LogId, LogMember, Lsn, Timestamp,
    envelope::{FormatLevel, StoredFormat},
};

use crate::checksums::repair_envelope;

const MANIFEST: &[u8] = include_bytes!("../../../crates/manifest/fixtures/manifest-v6");

/// Returns the objects of which no fixture has the current form, by their name in the corpus.
pub(crate) fn encode_objects() -> [(&'static str, Bytes); 4] {
    let mut manifest = Manifest::decode(MANIFEST).expect("the fixture is valid");
    let (time, debt) = (Timestamp(1), Some(RateDebt { limit: 2, cost: 3 }));
    let token = ReservationToken { generation: 4, expiration_time: time, signing_key_id: Some(5) };
    manifest.handover.rate_debts =
        Some(Box::new(StoredRateDebts { time, reads: debt, ingest: debt }));
    let stream = LogStream { generation: Generation(1), log_id: LogId(2) };
    manifest.handover.refusal = Some(Box::new(StoredRefusal { stream, lsn: Lsn(3) }));
    manifest.handover.reservation = Some(Box::new(StoredReservation {
        holder_id: 6,
        previous_lsn: Lsn(7),
        duration_ms: 8,
        expiration_time: time,
        token: Some(token),
        admin_key_id: Some(9),
    }));
    let member = LogMember {
        id: "log-0".parse().expect("the id is valid"),
        address: "log-0:6430".into(),
        disk_id: DiskId(1),
        incarnation: Incarnation(2),
    };
    let marker = ClusterMarker {
        cluster_id: ClusterId(1),
        position: MemoryStore::new()
            .connect()
            .split_into_stores()
            .next()
            .expect("it has a store")
            .0,
        is_complete: true,
        nonce: 2,
        required_level: FormatLevel::LATEST,
        format_level: FormatLevel::LATEST,
        has_ended_tokens: true,
    };
    [
        ("metadata/cluster", marker.encode()),
        ("metadata/log-server", LogServerRecord { member, state_version: 3 }.encode()),
        ("metadata/manifest", manifest.encode()),
        ("metadata/manifest-copy", ManifestCopy::encode_manifest(&manifest)),
    ]
}

/// Returns whether `content` is valid as the object `key` of the corpus.
pub(crate) fn decode_object(key: &str, content: &[u8]) -> bool {
    let content = &repair_envelope(content);
    match key {
        "metadata/cluster" => ClusterMarker::decode(content).is_ok(),
        "metadata/log-server" => LogServerRecord::decode(content).is_ok(),
        "metadata/manifest" => Manifest::decode(content).is_ok(),
        "metadata/manifest-copy" => ManifestCopy::decode(content).is_ok(),
        _ => WitnessRecord::decode(content).is_ok(),
    }
}
