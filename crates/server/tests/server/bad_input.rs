use bytes::Bytes;
use pagestore_protocol::{
    CommitRequest, ReadRequest, Request, RequestId,
    control::{ControllerRequest, ServerRequest},
};
use pagestore_types::{
    Commit, DatabaseId,
    ErrorCode::{DataCorrupt, InvalidArgument, LsnConflict, PageOutOfRange, TooLarge},
    Lsn, Operation, RecordBatch, RecordBatchBuilder,
};
use tokio::io::AsyncReadExt;

use crate::support::*;

const READ_PAGES_KIND: u32 = 3;
const COMMIT_PART_KIND: u32 = 5;
const SERVER_CONTROL_KIND: u32 = 8;

#[tokio::test]
async fn invalid_requests_get_typed_errors_and_change_nothing() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(2).await;
    let create_commit_with_batches = |batches| {
        let request = create_commit_request(id, 2, 2);
        Request::Commit(CommitRequest { commit: Commit { batches, ..request.commit }, ..request })
    };
    let mut outside_page = RecordBatchBuilder::default();
    outside_page.push(0, Operation::Add { offset: 0, value: 1 });
    outside_page.push(0, Operation::Write { offset: 8190, data: b"abc" });
    let truncated = vec![RecordBatch(Bytes::from_static(&[0, 0, 200]))];
    let late_hint =
        ReadRequest { not_modified_since: Some(Lsn(2)), ..create_read_request(id, 1, [0]) };
    let prefetch = ServerRequest::Prefetch { hot_set: 7.into(), timeout_ms: None };
    let cases = [
        (create_commit_with_batches(outside_page.finish()), InvalidArgument, "records[1]"),
        (create_commit_with_batches(truncated), InvalidArgument, "records[0]"),
        (create_commit(id, 3, 1), LsnConflict, "previous_lsn"),
        (create_read(id, 1, [0, 2]), PageOutOfRange, "page 2"),
        (create_read(id, 1, []), InvalidArgument, "at least 1 page"),
        (create_read(id, 1, [0; 129]), TooLarge, "129 pages"),
        (create_read(id, u64::MAX, [0]), InvalidArgument, "limit"),
        (Request::ReadPages(late_hint), InvalidArgument, "not_modified_since 2"),
        (create_read(DatabaseId(1), 0, [0]), DataCorrupt, ""),
        (create_commit(DatabaseId(1), 1, 1), DataCorrupt, ""),
        (create_control(id, prefetch), InvalidArgument, "hot_set"),
        (
            Request::Controller(Box::new(ControllerRequest::ListServers)),
            InvalidArgument,
            "controller",
        ),
    ];
    let mut client = node.connect().await;
    for (request, code, message_part) in cases {
        assert_error(client.call(request).await, code, message_part);
    }
    assert_eq!(client.get_durable_lsn(id).await, 1);
    assert_pages(client.call(create_read(id, 1, 0..2)).await, 1, 0..2);
    assert_eq!(node.get_metric("request_errors_total{code=\"page_out_of_range\"}").await, 1);
}

#[tokio::test]
async fn malformed_frames_leave_the_connection_usable() {
    let node = TestServer::start(|_| {}).await;
    let id = node.create_database(1).await;
    let mut client = node.connect().await;
    let invalid_json = [&id.0.to_le_bytes()[..], b"{\"type\": \"format\"}"].concat();
    let cases: [(u32, &[u8], &str); 3] = [
        (77, b"", "kind 77"),
        (READ_PAGES_KIND, &[0; 20], "field lsn"),
        (SERVER_CONTROL_KIND, &invalid_json, "format"),
    ];
    for (kind, payload, message_part) in cases {
        let request_id = client.send_frame(kind, payload).await;
        assert_error(client.receive(request_id).await, InvalidArgument, message_part);
    }
    assert_pages(client.call(create_read(id, 1, [0])).await, 1, [0]);
}

#[tokio::test]
async fn inconsistent_parts_refuse_the_whole_commit_once() {
    let node = TestServer::start(|_| {}).await;
    let (id, other_id) = (node.create_database(1).await, node.create_database(1).await);
    let mut client = node.connect().await;
    let batch = create_commit_request(id, 2, 1).commit.batches.remove(0);
    for (database_id, message_part) in [(id, "part_count is 0"), (other_id, "differs")] {
        let request_id = client.allocate_request_id();
        let part = Request::CommitPart { database_id, batch: batch.clone() };
        client.send_with_id(request_id, &part).await;
        client.send_with_id(request_id, &create_commit(id, 2, 1)).await;
        assert_error(client.receive(request_id).await, InvalidArgument, message_part);
    }
    let request_id = client.send_frame(COMMIT_PART_KIND, &[0; 3]).await;
    client.send_with_id(request_id, &create_commit(id, 2, 200)).await;
    assert_error(client.receive(request_id).await, InvalidArgument, "field database_id");
    assert_eq!(client.get_durable_lsn(id).await, 1);
    assert!(!client.has_received(request_id));
}

#[tokio::test]
async fn oversized_frame_ends_only_its_connection() {
    let node = TestServer::start(|_| {}).await;
    let mut client = node.connect().await;
    let header = encode_header(u32::MAX, READ_PAGES_KIND, RequestId(1));
    client.send_bytes(&[header, vec![0; 100_000]].concat()).await;
    assert_error(client.receive(RequestId::CONNECTION).await, TooLarge, "4294967295");
    assert_eq!(client.into_stream().read(&mut [0]).await.unwrap(), 0);
    node.connect().await.call(Request::Ping).await.unwrap();
}
