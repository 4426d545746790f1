//! Round trips, fixed byte layouts, and decoders on arbitrary input.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_types::{
    Commit, DatabaseId, Generation, LogId, Lsn, RecordBatch, Timestamp, WriterEpoch,
    WriterEpochStart, WriterToken, compute_checksum,
    envelope::{FormatError, StoredFormat},
};
use proptest::{collection::vec, prelude::*, sample::Index};

use super::*;
use crate::{LogPayload, RecoveredEntry};

const LOG_ID: LogId = LogId(1);
const STREAM: StreamId = StreamId { database_id: DatabaseId(2), generation: Generation(3) };
const SEGMENT: ContainerKind = ContainerKind::Segment { position: 5, durable_position: 4 };

fn create_commit(lsn: u64, page_count: u64, batches: Vec<Vec<u8>>) -> LogPayload {
    let batches = batches.into_iter().map(|batch| RecordBatch(batch.into())).collect();
    let commit =
        Arc::new(Commit { previous_lsn: Lsn(lsn - 1), lsn: Lsn(lsn), page_count, batches });
    LogPayload::Commit { commit, time: Timestamp(page_count) }
}

fn generate_payloads() -> impl Strategy<Value = Vec<LogPayload>> {
    let entry = (any::<bool>(), any::<u64>(), vec(vec(any::<u8>(), 0..40), 0..4));
    vec(entry, 1..6).prop_map(|entries| {
        let create_payload = |((is_epoch, value, batches), lsn)| match is_epoch {
            true => LogPayload::WriterEpoch(WriterEpochStart {
                epoch: WriterEpoch(value),
                start_lsn: Lsn(lsn),
                token: WriterToken(u128::MAX),
            }),
            false => create_commit(lsn, value, batches),
        };
        entries.into_iter().zip(Lsn::MAX.0 - 10..).map(create_payload).collect()
    })
}

fn encode_container(kind: ContainerKind, payloads: &[LogPayload]) -> (Bytes, Vec<Run>) {
    let mut builder = ContainerBuilder::new(LOG_ID, kind, 0);
    for fragment in payloads.iter().flat_map(split_payload) {
        builder.add_fragment(STREAM, &fragment);
    }
    let encoded = builder.finish();
    (encoded.chunks.concat().into(), encoded.runs)
}

fn get_run_content(object: &Bytes, run: &Run) -> Bytes {
    object.slice(run.range.offset as usize..run.range.get_end() as usize)
}

fn decode_payloads(runs: impl IntoIterator<Item = Bytes>) -> Result<Vec<LogPayload>, FormatError> {
    let convert_entry = |entry| match entry {
        RecoveredEntry::WriterEpoch(start) => LogPayload::WriterEpoch(start),
        RecoveredEntry::CommitPart(part) => {
            LogPayload::Commit { commit: Arc::new(part.commit), time: part.time }
        }
    };
    Ok(EntryDecoder::new(Lsn::ZERO).decode_runs(runs)?.into_iter().map(convert_entry).collect())
}

fn encode_fragments<'a>(fragments: impl IntoIterator<Item = &'a Fragment>) -> Vec<Bytes> {
    let mut builder = ContainerBuilder::new(LOG_ID, SEGMENT, 0);
    fragments.into_iter().for_each(|fragment| builder.add_fragment(STREAM, fragment));
    builder.finish().runs.into_iter().filter_map(|run| run.content).collect()
}

/// Recomputes the checksum of an envelope, so that a mutation reaches the decoder behind it.
fn repair_checksum(envelope: &mut [u8]) {
    let (content, checksum) = envelope.split_last_chunk_mut().unwrap();
    *checksum = compute_checksum(content).to_le_bytes();
}

fn format_as_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn create_header() -> LogHeader {
    LogHeader {
        log_id: LOG_ID,
        version: 9,
        server_id: "s".parse().unwrap(),
        state: LogState::Sealed { end: 8 },
        trim_position: 7,
        checkpoint: Some(6),
        ensemble: None,
    }
}

#[test]
fn version_1_layouts_are_stable() {
    let encoded_header =
        b"PSLH\x01\0\0\0\x01\0\0\0\0\0\0\0\x09\x01s\x02\x08\x07\x01\x06\x0a\x5b\x7c\x37";
    assert_eq!(LogHeader::decode(encoded_header), Ok(create_header()));
    let (segment, _) = encode_container(SEGMENT, &[create_commit(7, 9, vec![vec![0xaa, 0xbb]])]);
    assert_eq!(
        format_as_hex(&segment),
        concat!(
            "50534c433200000050534c4901000000010000000000000000050401020000000000000000000000",
            "00000000030700de82e5890e000aa06cd07b0006070909010002aabb"
        )
    );
}

#[test]
fn largest_fragment_header_fits() {
    let payloads = [create_commit(u64::MAX, u64::MAX, vec![vec![1; 20_000]; 130])];
    let (object, runs) = encode_container(SEGMENT, &payloads);
    let content = get_run_content(&object, &runs[0]);
    assert_eq!(decode_payloads([content]).unwrap(), payloads);
}

#[test]
fn attempts_with_equal_headers_are_not_mixed() {
    let [first, second] = [1, 2].map(|byte| create_commit(7, 9, vec![vec![byte]; 3]));
    let fragments: Vec<_> = split_payload(&first).take(2).chain(split_payload(&second)).collect();
    let error = decode_payloads(encode_fragments(&fragments)).unwrap_err();
    assert!(error.to_string().contains("lsn 7 lacks batch_index 2"), "{error}");
}

proptest! {
    #[test]
    fn containers_round_trip(payloads in generate_payloads(), is_pack: bool) {
        let kind = if is_pack { ContainerKind::Pack { sequence: 5 } } else { SEGMENT };
        let (object, runs) = encode_container(kind, &payloads);
        prop_assert_eq!(&Container::decode(LOG_ID, kind.get_name(), &object).unwrap().runs, &runs);
        let content = get_run_content(&object, &runs[0]);
        prop_assert_eq!(compute_checksum(&content), runs[0].checksum);
        prop_assert_eq!(decode_payloads([content]).unwrap(), payloads);
        prop_assert!(Container::decode(LogId(2), kind.get_name(), &object).is_err());
    }

    #[test]
    fn commit_with_a_missing_fragment_is_never_returned(mut payloads in generate_payloads(), gap: Index) {
        let mut fragments: Vec<_> = (payloads.iter().enumerate())
            .flat_map(|(index, payload)| split_payload(payload).map(move |next| (index, next)))
            .collect();
        let gap_index = gap.index(fragments.len());
        let payload = payloads.remove(fragments.remove(gap_index).0);
        let result = decode_payloads(encode_fragments(fragments.iter().map(|(_, next)| next)));
        if gap_index == fragments.len() || split_payload(&payload).len() == 1 {
            prop_assert_eq!(result, Ok(payloads));
        } else {
            prop_assert!(result.is_err());
        }
    }

    #[test]
    fn arbitrary_bytes_are_not_an_object(magic in "PSL[CH]|", bytes in vec(any::<u8>(), 0..200)) {
        let object = Bytes::from([magic.as_bytes(), &bytes].concat());
        prop_assert!(describe_object(&object).is_err());
        prop_assert!(Container::decode(LOG_ID, SEGMENT.get_name(), &object).is_err());
    }

    #[test]
    fn mutated_containers_decode_to_no_more_than_their_size(
        payloads in generate_payloads(),
        mutations in vec((any::<Index>(), prop_oneof![Just(0xff), 0..4_u8, any::<u8>()]), 1..12),
    ) {
        let mut object = encode_container(SEGMENT, &payloads).0.to_vec();
        let index_end = 8 + u32::from_le_bytes(object[4..8].try_into().unwrap()) as usize;
        for (position, value) in mutations {
            let offset = 16 + position.index(object.len() - 16);
            object[offset] = value;
        }
        repair_checksum(&mut object[8..index_end]);
        let object = Bytes::from(object);
        let container = Container::decode(LOG_ID, SEGMENT.get_name(), &object);
        let description = describe_object(&object);
        for run in container.map_or(Vec::new(), |container| container.runs) {
            let Some(content) = run.content else { continue };
            prop_assert!(description.is_err() || compute_checksum(&content) == run.checksum);
            let decoded = decode_payloads([content]).unwrap_or_default();
            let fragments = decoded.iter().flat_map(split_payload);
            prop_assert!(fragments.map(|next| 1 + next.data.len()).sum::<usize>() <= object.len());
        }
    }

    #[test]
    fn mutated_headers_are_refused_or_valid(mutations in vec((any::<Index>(), any::<u8>()), 1..6)) {
        let mut object = create_header().encode().to_vec();
        for (position, value) in mutations {
            *position.get_mut(&mut object) = value;
        }
        repair_checksum(&mut object);
        if let Ok(header) = LogHeader::decode(&object) {
            prop_assert_eq!(LogHeader::decode(&header.encode()), Ok(header));
        }
    }
}

/// The bucket relies on this to tell either from an altered upload of the other.
#[test]
fn segment_is_longer_than_the_seal_of_its_position() {
    for position in [0, 127, 128, u64::MAX] {
        let kinds = [
            ContainerKind::Segment { position, durable_position: 0 },
            ContainerKind::Seal { position },
        ];
        let [segment_bytes, seal_bytes] =
            kinds.map(|kind| ContainerBuilder::new(LogId(1), kind, 0).finish().get_byte_count());
        assert!(segment_bytes > seal_bytes);
    }
}
