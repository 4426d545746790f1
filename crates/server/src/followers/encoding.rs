//! The frames of a link. Commits and notices have fixed layouts, and all other messages are MessagePack.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use pagestore_protocol::{Frame, FrameWriter, RequestId};
use pagestore_storage::{FeedMessage, FollowerReport};
use pagestore_types::{ApiError, Commit, DatabaseId, Lsn, RecordBatch, Timestamp};
use serde::Serialize;
use smallvec::SmallVec;

const COMMIT: u32 = 1;
const DURABLE: u32 = 2;
const CONTROL: u32 = 3;
const REPORT: u32 = 4;

type DecodingError = Box<dyn std::error::Error>;

fn push_named_fields(output: &mut FrameWriter, kind: u32, value: &impl Serialize) {
    let content = rmp_serde::to_vec_named(value).expect("messages are serializable");
    output.push_frame(kind, RequestId::CONNECTION, &[], &[content.into()]);
}

pub(super) fn push_message(output: &mut FrameWriter, message: &FeedMessage) {
    match message {
        FeedMessage::Commit { database_id, commit, time } => {
            let Commit { previous_lsn, lsn, page_count, batches } = &**commit;
            let header = [previous_lsn.0, lsn.0, *page_count, time.0, batches.len() as u64];
            let lengths = batches.iter().map(|batch| batch.0.len() as u64);
            let numbers: SmallVec<[_; 8]> =
                header.into_iter().chain(lengths).map(u64::to_le_bytes).collect();
            let bodies: SmallVec<[_; 1]> = batches.iter().map(|batch| batch.0.clone()).collect();
            let fields = [&database_id.0.to_le_bytes(), numbers.as_flattened()];
            output.push_frame(COMMIT, RequestId::CONNECTION, &fields, &bodies);
        }
        FeedMessage::Durable(notices) => {
            let mut fields = Vec::with_capacity(size_of_val(&notices[..]));
            for (database_id, lsn) in notices {
                fields.put_u128_le(database_id.0);
                fields.put_u64_le(lsn.0);
            }
            output.push_frame(DURABLE, RequestId::CONNECTION, &[&fields], &[]);
        }
        FeedMessage::Control(control) => push_named_fields(output, CONTROL, control),
    }
}

pub(super) fn push_report(output: &mut FrameWriter, report: &FollowerReport) {
    push_named_fields(output, REPORT, report);
}

fn decode_commit(mut input: &[u8]) -> Result<FeedMessage, DecodingError> {
    let database_id = DatabaseId(input.try_get_u128_le()?);
    let mut read_number = || input.try_get_u64_le();
    let (previous_lsn, lsn) = (Lsn(read_number()?), Lsn(read_number()?));
    let (page_count, time, batch_count) =
        (read_number()?, Timestamp(read_number()?), read_number()?);
    let lengths: SmallVec<[u64; 1]> =
        (0..batch_count).map(|_| read_number()).collect::<Result<_, _>>()?;
    // A copy does not keep the receive buffer allocated until the commit's flush.
    let copy_batch =
        |length| Some(RecordBatch(Bytes::copy_from_slice(input.split_off(..length as usize)?)));
    let batches = lengths.into_iter().map(copy_batch).collect::<Option<_>>();
    let batches =
        batches.filter(|_| input.is_empty()).ok_or("the lengths of its batches are wrong")?;
    let commit = Commit { previous_lsn, lsn, page_count, batches };
    commit.validate_lsns()?;
    Ok(FeedMessage::Commit { database_id, commit: Arc::new(commit), time })
}

fn decode_notices(mut input: &[u8]) -> Result<FeedMessage, DecodingError> {
    let mut notices = Vec::new();
    while !input.is_empty() {
        notices.push((DatabaseId(input.try_get_u128_le()?), Lsn(input.try_get_u64_le()?)));
    }
    Ok(FeedMessage::Durable(notices))
}

fn create_frame_error(frame: &Frame, cause: &DecodingError) -> ApiError {
    ApiError::invalid_argument(format!(
        "the link's frame of kind {} is invalid: {cause}",
        frame.kind
    ))
}

pub(super) fn decode_message(frame: &Frame) -> Result<FeedMessage, ApiError> {
    let result = match frame.kind {
        COMMIT => decode_commit(&frame.payload),
        DURABLE => decode_notices(&frame.payload),
        CONTROL => {
            rmp_serde::from_slice(&frame.payload).map(FeedMessage::Control).map_err(Into::into)
        }
        _ => Err("it is not a message of an owner".into()),
    };
    result.map_err(|cause| create_frame_error(frame, &cause))
}

pub(super) fn decode_report(frame: &Frame) -> Result<FollowerReport, ApiError> {
    let result = match frame.kind {
        REPORT => rmp_serde::from_slice(&frame.payload).map_err(Into::into),
        _ => Err("it is not a report".into()),
    };
    result.map_err(|cause| create_frame_error(frame, &cause))
}

#[cfg(test)]
mod tests {
    use pagestore_protocol::FrameReader;
    use pagestore_storage::FeedControl;

    use super::*;

    #[tokio::test]
    async fn messages_are_decoded_exactly_and_a_truncated_one_is_an_error() {
        let batches = [vec![1; 3], vec![2; 2000]].map(|records| RecordBatch(records.into())).into();
        let commit = Arc::new(Commit { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 3, batches });
        for message in [
            FeedMessage::Commit { database_id: DatabaseId(4), commit, time: Timestamp(5) },
            FeedMessage::Durable(vec![(DatabaseId(6), Lsn(7))]),
            FeedMessage::Control(Box::new(FeedControl::Barrier(8))),
        ] {
            let (mut output, mut content) = (FrameWriter::new(), Vec::new());
            push_message(&mut output, &message);
            output.flush(&mut content).await.unwrap();
            let frame = FrameReader::new(1 << 20).read_frame(&mut &content[..]).await;
            let frame = frame.unwrap().unwrap();
            assert_eq!(decode_message(&frame), Ok(message));
            for length in 1..frame.payload.len() {
                let truncated = Frame { payload: frame.payload.slice(..length), ..frame };
                assert!(decode_message(&truncated).is_err(), "{length} bytes");
            }
            for offset in 0..frame.payload.len() {
                for value in [0, 1, 0x7f, 0xdd, 0xff] {
                    let mut payload = frame.payload.to_vec();
                    payload[offset] = value;
                    let is_changed = payload != frame.payload;
                    let result = decode_message(&Frame { payload: payload.into(), ..frame });
                    assert_eq!(result != decode_message(&frame), is_changed, "offset {offset}");
                }
            }
        }
    }
}
