//! Sends one kind of request as fast as the sockets allow, whatever the responses and the credit.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use pagestore_client::{DatabaseStatus, Lsn, RecordBatch, Secret, VersionQuery, WriterToken};
use pagestore_protocol::{
    FrameWriter, MAX_PAGES_PER_READ, MAX_REQUEST_FRAME_BYTES, ReadRequest, Request, RequestId,
    control::ServerRequest,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::sleep,
};

/// These are in `docs/reference/protocol.md`.
const PROTOCOL_MAGIC: &[u8] = b"\x89PGS";
const HELLO_KIND: u32 = 1;
const SERVER_CONTROL_KIND: u32 = 8;

/// Each connection repeats a sequence of this many different requests.
const REQUEST_COUNT: u64 = 4096;
const PADDED_MESSAGE_COUNT: u64 = 12;

#[derive(Clone, Copy, Debug)]
pub(crate) enum RequestKind {
    LargestReads,
    PastReads,
    LargestPastReads,
    WaitingReads,
    Pings,
    Changes,
    Versions,
    WrittenPages,
    NewWriters,
    Statuses,
    EmptyCommitParts,
    /// Control messages that an unknown field pads to the largest frame, half of that, and so on.
    LargestMessages,
}

/// Returns a read of the first `page_count` pages, which wrap around at the end of the database.
pub(crate) fn create_read(status: &DatabaseStatus, lsn: Lsn, page_count: usize) -> Request {
    Request::ReadPages(ReadRequest {
        database_id: status.id,
        lsn,
        not_modified_since: None,
        timeout_ms: u32::MAX,
        pages: (0..page_count as u64).map(|page| page % status.page_count.max(1)).collect(),
        deadline_ms: None,
        target: Default::default(),
    })
}

impl RequestKind {
    pub const ALL: [Self; 12] = [
        Self::LargestReads,
        Self::PastReads,
        Self::LargestPastReads,
        Self::WaitingReads,
        Self::Pings,
        Self::Changes,
        Self::Versions,
        Self::WrittenPages,
        Self::NewWriters,
        Self::Statuses,
        Self::EmptyCommitParts,
        Self::LargestMessages,
    ];

    fn encode_requests(self, status: &DatabaseStatus) -> FrameWriter {
        let (database_id, random) = (status.id, &mut StdRng::seed_from_u64(0));
        let create_control = |request| Request::Server { database_id, request: Box::new(request) };
        let create_read = |lsn, page_count| create_read(status, lsn, page_count);
        let mut output = FrameWriter::new();
        for index in 1..=REQUEST_COUNT {
            let lsn = Lsn(random.random_range(0..=status.durable_lsn.0));
            let request = match self {
                Self::LargestReads => create_read(status.durable_lsn, MAX_PAGES_PER_READ),
                Self::PastReads => create_read(lsn, 1),
                Self::LargestPastReads => create_read(lsn, MAX_PAGES_PER_READ),
                Self::WaitingReads => create_read(Lsn::MAX, MAX_PAGES_PER_READ),
                Self::Pings => Request::Ping,
                Self::Changes => create_control(ServerRequest::ReadChanges {
                    after_lsn: lsn,
                    after_epoch: None,
                    timeout_ms: 0,
                    may_lag: true,
                }),
                Self::Versions => {
                    create_control(ServerRequest::FindVersion { query: VersionQuery::Lsn(lsn) })
                }
                Self::WrittenPages => {
                    create_control(ServerRequest::ListWrittenPages { first_page: 0, lsn })
                }
                Self::NewWriters => {
                    Request::OpenWriter { database_id, token: WriterToken(index.into()) }
                }
                Self::Statuses => Request::GetStatus { database_id },
                Self::EmptyCommitParts => {
                    let part = Request::CommitPart { database_id, batch: RecordBatch::default() };
                    output.push_request(RequestId(1), &part);
                    continue;
                }
                Self::LargestMessages => {
                    let padding = "0,".repeat((MAX_REQUEST_FRAME_BYTES >> index) - 100);
                    let message = format!(
                        r#"{{"type":"find_version","query":{{"lsn":0}},"padding":[{padding}0]}}"#
                    );
                    let fields: &[&[u8]] = &[&database_id.0.to_le_bytes()];
                    output.push_frame(
                        SERVER_CONTROL_KIND,
                        RequestId(index),
                        fields,
                        &[message.into()],
                    );
                    if index == PADDED_MESSAGE_COUNT {
                        break;
                    }
                    continue;
                }
            };
            output.push_request(RequestId(index), &request);
        }
        output
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ResponseHandling {
    ReadAtOnce,
    ReadSlowly,
    NeverRead,
}

impl ResponseHandling {
    pub const OPTIONS: [Self; 5] =
        [Self::ReadAtOnce, Self::ReadAtOnce, Self::ReadAtOnce, Self::ReadSlowly, Self::NeverRead];
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Flood {
    pub kind: RequestKind,
    pub connection_count: usize,
    pub responses: ResponseHandling,
}

async fn collect_bytes(prefix: &[u8], mut frames: FrameWriter) -> Result<Bytes> {
    let mut bytes = prefix.to_vec();
    frames.flush(&mut bytes).await?;
    Ok(bytes.into())
}

impl Flood {
    /// Runs until the future is dropped, or the server has closed every connection.
    pub async fn send_requests(
        self,
        address: &str,
        token: &Secret,
        status: &DatabaseStatus,
    ) -> Result<()> {
        let (mut hello, mut connections) = (FrameWriter::new(), JoinSet::new());
        let message = json!({"version": 1, "token": token.expose()}).to_string();
        hello.push_frame(HELLO_KIND, RequestId::CONNECTION, &[], &[message.into()]);
        let hello = collect_bytes(PROTOCOL_MAGIC, hello).await?;
        let requests = collect_bytes(&[], self.kind.encode_requests(status)).await?;
        for _ in 0..self.connection_count {
            let mut stream = TcpStream::connect(address).await?;
            stream.write_all(&hello).await?;
            connections.spawn(self.run_connection(stream, requests.clone()));
        }
        connections.join_all().await;
        Ok(())
    }

    async fn run_connection(self, mut stream: TcpStream, requests: Bytes) {
        let ((mut input, mut output), mut buffer) = (stream.split(), vec![0; 64 << 10]);
        let read_responses = async {
            while input.read_exact(&mut buffer).await.is_ok() {
                match self.responses {
                    ResponseHandling::ReadAtOnce => {}
                    ResponseHandling::ReadSlowly => sleep(Duration::from_millis(100)).await,
                    ResponseHandling::NeverRead => std::future::pending().await,
                }
            }
        };
        tokio::select! {
            () = read_responses => {}
            () = async { while output.write_all(&requests).await.is_ok() {} } => {}
        }
    }
}
