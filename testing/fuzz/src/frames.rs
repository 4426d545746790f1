//! Decodes a byte stream as requests and as responses.

use bytes::Bytes;
use futures::executor::block_on;
use pagestore_log_protocol::MemberRequest;
use pagestore_protocol::{
    CommitRequest, FrameReader, FrameWriter, MAX_REQUEST_FRAME_BYTES, PageNumbers, Pages,
    ReadRequest, Request, RequestId, Response, control::ServerRequest,
};
use pagestore_types::{
    ApiError, Commit, DatabaseId, Incarnation, LogId, Lsn, Operation, PageSize, ReadTarget,
    Receipt, RecordBatch, RecordBatchBuilder, VersionQuery, WriterEpoch, WriterToken,
};

const PAGE_SIZE: PageSize = PageSize::MIN;
const RECEIPT: Receipt = Receipt { lsn: Lsn(2), tag: 9 };

/// Returns whether every frame is a valid request or response.
pub(crate) fn decode_frames(mut stream: &[u8]) -> bool {
    let mut reader = FrameReader::new(MAX_REQUEST_FRAME_BYTES);
    loop {
        let frame = match block_on(reader.read_frame(&mut stream)) {
            Ok(Some(frame)) => frame,
            result => return result.is_ok(),
        };
        if MemberRequest::decode(&frame).is_ok() {
            continue;
        }
        match (Request::decode(&frame), Response::decode(frame)) {
            (Ok(Request::Commit(request)), _) => apply_commit(&request.commit),
            (_, Ok(Ok(Response::Pages(pages)))) => pages.iter().for_each(drop),
            (Err(_), Err(_)) => return false,
            _ => {}
        }
    }
}

/// A commit that passes validation must replay.
fn apply_commit(commit: &Commit) {
    if commit.validate(PAGE_SIZE).is_ok() {
        let mut page = [0; PAGE_SIZE.as_usize()];
        for record in commit.batches.iter().flat_map(RecordBatch::iter) {
            record.expect("the commit is valid").operation.apply(&mut page);
        }
    }
}

pub(crate) fn encode_requests() -> Bytes {
    let (database_id, lsn) = (DatabaseId(1), Lsn(2));
    let mut records = RecordBatchBuilder::default();
    records.push(0, Operation::Write { offset: 500, data: b"data" });
    records.push(1, Operation::Copy { source: 0, destination: 256, length: 200 });
    records.push(2, Operation::Add { offset: 504, value: 1 });
    let commit = Commit { previous_lsn: Lsn(1), lsn, page_count: 3, batches: records.finish() };
    let (epoch, pages) = (WriterEpoch(1), PageNumbers::from_slice(&[0, 2]));
    let query = VersionQuery::Lsn(lsn);
    let mut writer = FrameWriter::new();
    for request in [
        Request::OpenWriter { database_id, token: WriterToken(3) },
        Request::Commit(CommitRequest {
            database_id,
            epoch,
            is_pipelined: true,
            part_count: 0,
            commit,
            accepts_receipt: false,
        }),
        Request::ReadPages(ReadRequest {
            database_id,
            lsn,
            not_modified_since: None,
            timeout_ms: 5,
            deadline_ms: None,
            pages,
            target: ReadTarget::Owner,
        }),
        Request::ReadPages(ReadRequest {
            database_id,
            lsn,
            not_modified_since: Some(Lsn(1)),
            timeout_ms: 5,
            deadline_ms: Some(7),
            pages: PageNumbers::from_slice(&[1]),
            target: ReadTarget::AnyReplica(RECEIPT),
        }),
        Request::GetStatus { database_id },
        Request::Server { database_id, request: Box::new(ServerRequest::FindVersion { query }) },
    ] {
        writer.push_request(RequestId(1), &request);
    }
    take_output(writer)
}

pub(crate) fn encode_responses() -> Bytes {
    let content = Bytes::from_static(&[0; PAGE_SIZE.as_usize()]);
    let mut writer = FrameWriter::new();
    for result in [
        Ok(Response::Committed { durable_lsn: Lsn(2) }),
        Ok(Response::Receipt(RECEIPT)),
        Err(ApiError::throttled("message").with_retry_after_ms(1)),
        Ok(Response::Pages(Pages { lsn: Lsn(2), page_size: PAGE_SIZE, content })),
    ] {
        writer.push_result(RequestId(1), &result);
    }
    take_output(writer)
}

pub(crate) fn encode_member_requests() -> Bytes {
    let (log_id, incarnation, mut writer) = (LogId(1), Incarnation(2), FrameWriter::new());
    for request in [
        MemberRequest::Open { log_id, incarnation, first_position: 3 },
        MemberRequest::Append { position: 3, content: Bytes::from_static(b"segment") },
        MemberRequest::Confirm { log_id, incarnation },
        MemberRequest::Read { log_id, position: 3 },
    ] {
        request.push_to(&mut writer);
    }
    take_output(writer)
}

fn take_output(mut writer: FrameWriter) -> Bytes {
    let mut output = Vec::new();
    block_on(writer.flush(&mut output)).expect("writing to a vector cannot fail");
    output.into()
}
