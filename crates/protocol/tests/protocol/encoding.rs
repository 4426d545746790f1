//! Frames survive any fragmentation, and no input makes a decoder panic.

use bytes::Bytes;
use futures::{executor::block_on, join};
use pagestore_protocol::{control::*, *};
use pagestore_types::*;
use proptest::{collection::vec, option, prelude::*};
use tokio::io::duplex;

fn generate_batch() -> impl Strategy<Value = RecordBatch> {
    (prop_oneof![1..40_usize, 1000..9000_usize], any::<u8>()).prop_map(|(length, seed)| {
        RecordBatch((0..length).map(|index| (index % 251) as u8 ^ seed).collect())
    })
}

fn generate_request() -> impl Strategy<Value = Request> {
    let id = || any::<u128>().prop_map(DatabaseId);
    let lsn = || (0..=Lsn::MAX.0).prop_map(Lsn);
    let pages = vec(any::<u64>(), 1..=MAX_PAGES_PER_READ);
    let commit = (lsn(), lsn(), any::<u64>(), vec(generate_batch(), 0..4)).prop_map(
        |(previous_lsn, lsn, page_count, batches)| Commit {
            previous_lsn,
            lsn,
            page_count,
            batches,
        },
    );
    prop_oneof![
        Just(Request::Ping),
        id().prop_map(|database_id| Request::GetStatus { database_id }),
        (id(), any::<u128>().prop_map(WriterToken))
            .prop_map(|(database_id, token)| Request::OpenWriter { database_id, token }),
        (id(), lsn(), option::of(lsn()), any::<u32>(), pages).prop_map(
            |(database_id, lsn, not_modified_since, timeout_ms, pages)| {
                let pages = pages.into();
                Request::ReadPages(ReadRequest {
                    database_id,
                    lsn,
                    not_modified_since,
                    timeout_ms,
                    deadline_ms: None,
                    pages,
                    target: pagestore_types::ReadTarget::Owner,
                })
            }
        ),
        (id(), any::<u64>().prop_map(WriterEpoch), any::<bool>(), commit).prop_map(
            |(database_id, epoch, is_pipelined, commit)| {
                let part_count = commit.batches.len().saturating_sub(1) as u32;
                Request::Commit(CommitRequest {
                    database_id,
                    epoch,
                    is_pipelined,
                    part_count,
                    commit,
                    accepts_receipt: false,
                })
            }
        ),
        (id(), any::<Option<u64>>()).prop_map(|(database_id, retention_s)| {
            Request::Server {
                database_id,
                request: ServerRequest::SetRetention { retention_s }.into(),
            }
        }),
        id().prop_map(|id| { Request::Controller(ControllerRequest::create_lookup(id).into()) }),
    ]
}

fn generate_result() -> impl Strategy<Value = Result<Response, ApiError>> {
    let lsn = || any::<u64>().prop_map(Lsn);
    prop_oneof![
        Just(Ok(Response::Pong)),
        lsn().prop_map(|durable_lsn| Ok(Response::Committed { durable_lsn })),
        (any::<u64>().prop_map(WriterEpoch), lsn()).prop_map(|(epoch, durable_lsn)| Ok(
            Response::WriterOpened(WriterState { epoch, durable_lsn })
        )),
        (lsn(), 1..20_usize).prop_map(|(lsn, page_count)| {
            let content = (0..page_count * 512).map(|index| (index % 251) as u8).collect();
            Ok(Response::Pages(Pages { lsn, page_size: PageSize::MIN, content }))
        }),
        any::<String>().prop_map(|text| Ok(Response::encode_json(&text))),
        (any::<String>(), option::of(lsn())).prop_map(|(message, final_lsn)| Err(ApiError {
            final_lsn,
            ..ApiError::writer_fenced(message)
        })),
    ]
}

/// Sends the queued frames through a pipe that holds `pipe_bytes`.
fn transfer_frames(mut output: FrameWriter, pipe_bytes: usize) -> Vec<Frame> {
    let (mut sender, mut receiver) = duplex(pipe_bytes);
    let send = async move { output.flush(&mut sender).await.unwrap() };
    let receive = async {
        let (mut input, mut frames) = (FrameReader::new(MAX_REQUEST_FRAME_BYTES), Vec::new());
        while let Some(frame) = input.read_frame(&mut receiver).await.unwrap() {
            frames.push(frame);
        }
        frames
    };
    block_on(async { join!(send, receive).1 })
}

fn decode_bytes(mut bytes: &[u8]) -> Result<(), ApiError> {
    let mut input = FrameReader::new(MAX_REQUEST_FRAME_BYTES);
    while let Some(frame) = block_on(input.read_frame(&mut bytes))? {
        let _ = Response::decode(frame.clone());
        Request::decode(&frame)?;
    }
    Ok(())
}

fn encode_request(request: &Request) -> Vec<u8> {
    let (mut output, mut bytes) = (FrameWriter::new(), Vec::new());
    output.push_request(RequestId(1), request);
    block_on(output.flush(&mut bytes)).unwrap();
    bytes
}

fn generate_pipe_size() -> impl Strategy<Value = usize> {
    prop_oneof![1..40_usize, 40..100_000_usize]
}

proptest! {
    #[test]
    fn requests_round_trip(requests in vec(generate_request(), 0..20), pipe_bytes in generate_pipe_size()) {
        let mut output = FrameWriter::new();
        for (id, request) in (1..).zip(&requests) {
            output.push_request(RequestId(id), request);
        }
        let (mut decoded_requests, mut parts) = (Vec::new(), Vec::new());
        for frame in transfer_frames(output, pipe_bytes) {
            prop_assert_eq!(frame.request_id.0, decoded_requests.len() as u64 + 1);
            match Request::decode(&frame).unwrap() {
                Request::CommitPart { batch, .. } => parts.push(batch),
                Request::Commit(mut request) => {
                    request.commit.batches.splice(..0, parts.drain(..));
                    decoded_requests.push(Request::Commit(request));
                }
                request => decoded_requests.push(request),
            }
        }
        prop_assert_eq!(decoded_requests, requests);
    }

    #[test]
    fn responses_round_trip(results in vec(generate_result(), 0..200), pipe_bytes in generate_pipe_size()) {
        let mut output = FrameWriter::new();
        for result in &results {
            output.push_result(RequestId(1), result);
        }
        let frames = transfer_frames(output, pipe_bytes).into_iter();
        prop_assert_eq!(Vec::from_iter(frames.map(|frame| Response::decode(frame).unwrap())), results);
    }

    #[test]
    fn random_payload_is_decoded_or_refused(
        kind in prop_oneof![0..12_u32, 126..137_u32],
        payload in vec(prop_oneof![Just(0), Just(1), Just(2), any::<u8>()], 0..80),
    ) {
        let frame = Frame { kind, request_id: RequestId(1), payload: payload.into() };
        for error in [Request::decode(&frame).err(), Response::decode(frame).err()].into_iter().flatten() {
            prop_assert!(matches!(error.code, ErrorCode::InvalidArgument | ErrorCode::TooLarge));
        }
    }

    #[test]
    fn corrupted_request_is_decoded_or_refused(
        request in generate_request(),
        changes in vec((0..100_usize, any::<u8>()), 1..4),
    ) {
        let mut bytes = encode_request(&request);
        for (index, value) in changes {
            let index = index % bytes.len();
            bytes[index] = value;
        }
        if let Err(error) = decode_bytes(&bytes) {
            use ErrorCode::*;
            prop_assert!(matches!(error.code, InvalidArgument | TooLarge | Unavailable));
        }
    }
}

#[test]
fn oversized_frame_is_refused_before_its_payload_arrives() {
    let header = u128::from(MAX_REQUEST_FRAME_BYTES as u32 + 1).to_le_bytes();
    assert_eq!(decode_bytes(&header).unwrap_err().code, ErrorCode::TooLarge);
}

#[test]
fn truncated_frame_is_an_error() {
    let bytes = encode_request(&Request::GetStatus { database_id: DatabaseId(1) });
    assert!((1..bytes.len()).all(|length| decode_bytes(&bytes[..length]).is_err()));
}

/// The example in `docs/reference/protocol.md`.
#[test]
fn read_has_the_documented_bytes() {
    let request = Request::ReadPages(ReadRequest {
        database_id: "000102030405060708090a0b0c0d0e0f".parse().unwrap(),
        lsn: Lsn(42),
        not_modified_since: None,
        timeout_ms: 1000,
        deadline_ms: None,
        pages: vec![7].into(),
        target: pagestore_types::ReadTarget::Owner,
    });
    let hexadecimal: String =
        encode_request(&request).iter().map(|byte| format!("{byte:02x}")).collect();
    let expected = "30000000 03000000 0100000000000000 0f0e0d0c0b0a09080706050403020100 \
                    2a00000000000000 ffffffffffffffff e8030000 01000000 0700000000000000";
    assert_eq!(hexadecimal, expected.replace(' ', ""));
}

#[test]
fn deeply_nested_json_is_refused() {
    let json = format!(r#"{{"type":"get_cluster","extra":{}"#, "[".repeat(100_000));
    let frame = Frame { kind: 9, request_id: RequestId(1), payload: Bytes::from(json) };
    assert!(Request::decode(&frame).unwrap_err().message.contains("recursion limit"));
}
