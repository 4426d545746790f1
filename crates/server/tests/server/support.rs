//! A server on an in-memory object store, and a client that sends frames without any retry.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagestore_bucket::MemoryStore;
use pagestore_manifest::{Manifest, create_manifest};
use pagestore_platform::{
    Environment, FailpointAction, FailpointHandle, MemoryDisk, SimulatedNetwork, Stream,
};
use pagestore_protocol::{
    Authenticator, CommitRequest, FrameReader, FrameWriter, MAX_RESPONSE_FRAME_BYTES, ReadRequest,
    Request, RequestId, Response, control::ServerRequest,
};
use pagestore_server::{Server, ServerSettings};
pub use pagestore_simulated_node::ADMIN_TOKEN;
use pagestore_simulated_node::SimulatedNode;
use pagestore_store_identity::create_cluster;
use pagestore_types::{
    ApiError, Commit, DatabaseId, ErrorCode, Lsn, Operation, PageSize, RecordBatchBuilder,
    WriterEpoch, WriterEpochStart, WriterToken,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub const PAGE_BYTES: usize = PageSize::DEFAULT.as_usize();
pub const EPOCH: WriterEpoch = WriterEpoch(1);

pub type Outcome = Result<Response, ApiError>;

pub fn create_authenticator() -> Authenticator {
    Authenticator::parse(ADMIN_TOKEN).unwrap()
}

pub struct TestServer {
    pub server: Server,
    pub environment: Environment,
    pub store: MemoryStore,
    pub disk: MemoryDisk,
}

impl TestServer {
    pub async fn start(configure: impl FnOnce(&mut ServerSettings)) -> Self {
        Self::start_on_loopback(MemoryStore::new(), configure).await
    }

    /// The clock is real here, so a busy machine must not look like an overload.
    async fn start_on_loopback(
        store: MemoryStore,
        configure: impl FnOnce(&mut ServerSettings),
    ) -> Self {
        let configure = |settings: &mut ServerSettings| {
            settings.read_queue_timeout = std::time::Duration::MAX;
            configure(settings);
        };
        Self::start_in(Environment::system(), "127.0.0.1:0", store, configure).await
    }

    pub async fn start_simulated(configure: impl FnOnce(&mut ServerSettings)) -> Self {
        let environment = Environment::simulated(&SimulatedNetwork::new(0), "server-0");
        Self::start_in(environment, "server-0:1", MemoryStore::new(), configure).await
    }

    /// Starts a server whose id is the host of `address`.
    pub async fn start_in(
        environment: Environment,
        address: &str,
        store: MemoryStore,
        configure: impl FnOnce(&mut ServerSettings),
    ) -> Self {
        let id = address.split_once(':').unwrap().0.parse().unwrap();
        let mut settings = ServerSettings::new(id, 1 << 30, 1 << 30);
        configure(&mut settings);
        create_cluster(&store.connect(), &environment).await.unwrap();
        let mut node = SimulatedNode::new(environment.clone(), &store, settings.id.as_str());
        (node.reactor_count, node.has_separate_connections) = (2, true);
        let disk = MemoryDisk::new();
        let server = node.start_server(settings, address, disk.clone()).await.unwrap();
        Self { server, environment, store, disk }
    }

    /// Shuts a server of [`Self::start`] down, and starts one with empty caches in its place.
    pub async fn restart(self) -> Self {
        self.server.shut_down().await;
        Self::start_on_loopback(self.store, |_| {}).await
    }

    pub async fn open_stream(&self) -> Box<dyn Stream> {
        self.environment.network.connect(&self.server.get_address().address).await.unwrap()
    }

    pub async fn connect(&self) -> TestClient {
        self.connect_with_token(ADMIN_TOKEN).await.unwrap()
    }

    pub async fn connect_with_token(&self, token: &str) -> Result<TestClient, ApiError> {
        TestClient::connect(self.open_stream().await, token).await
    }

    /// Creates a database that this server attaches on first use, with [`EPOCH`] open.
    pub async fn create_manifest(&self) -> DatabaseId {
        let id = DatabaseId(self.environment.generate_u128());
        let owner = Some(self.server.get_address().clone());
        let mut manifest = Manifest::new(id, PageSize::DEFAULT, None, owner);
        manifest.writer_epochs.push(WriterEpochStart {
            epoch: EPOCH,
            start_lsn: Lsn::ZERO,
            token: WriterToken(1),
        });
        create_manifest(&self.store.connect(), manifest).await.unwrap();
        id
    }

    /// Creates a database with [`EPOCH`] open and `create_commit(id, 1, page_count)` durable.
    pub async fn create_database(&self, page_count: u64) -> DatabaseId {
        let id = self.create_manifest().await;
        let mut client = self.connect().await;
        client.call(create_open_writer(id)).await.unwrap();
        assert_eq!(client.call(create_commit(id, 1, page_count)).await, create_acknowledgement(1));
        id
    }

    pub fn pause_at(&self, failpoint: &str, database_id: DatabaseId) -> FailpointHandle {
        self.environment.failpoints.arm(failpoint, Some(database_id), FailpointAction::Pause)
    }

    /// Returns the whole HTTP response.
    pub async fn get_http(&self, path: &str) -> String {
        let mut stream = self.open_stream().await;
        let request = format!("GET {path} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }

    pub async fn get_metric(&self, series: &str) -> u64 {
        let metrics = self.get_http("/metrics").await;
        let prefix = format!("pagestore_server_{series} ");
        let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
        value.unwrap_or_else(|| panic!("no {series} in {metrics}")).parse().unwrap()
    }
}

pub struct TestClient {
    stream: Box<dyn Stream>,
    input: FrameReader,
    next_request_id: u64,
    unclaimed_outcomes: BTreeMap<RequestId, Outcome>,
}

impl TestClient {
    pub async fn connect(stream: Box<dyn Stream>, token: &str) -> Result<Self, ApiError> {
        const HELLO_KIND: u32 = 1;
        const WELCOME_KIND: u32 = 129;
        let input = FrameReader::new(MAX_RESPONSE_FRAME_BYTES);
        let mut client =
            Self { stream, input, next_request_id: 0, unclaimed_outcomes: BTreeMap::new() };
        client.send_bytes(b"\x89PGS").await;
        let hello = format!(r#"{{"version": 1, "token": "{token}"}}"#);
        client.send_frame(HELLO_KIND, hello.as_bytes()).await;
        let frame = client.input.read_frame(&mut client.stream).await?.unwrap();
        match frame.kind {
            WELCOME_KIND => Ok(client),
            _ => Err(Response::decode(frame).unwrap().unwrap_err()),
        }
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        self.stream
    }

    pub fn allocate_request_id(&mut self) -> RequestId {
        self.next_request_id += 1;
        RequestId(self.next_request_id - 1)
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub async fn send_frame(&mut self, kind: u32, payload: &[u8]) -> RequestId {
        let request_id = self.allocate_request_id();
        let header = encode_header(payload.len() as u32, kind, request_id);
        self.send_bytes(&[&header, payload].concat()).await;
        request_id
    }

    pub async fn send_with_id(&mut self, request_id: RequestId, request: &Request) {
        let mut output = FrameWriter::new();
        output.push_request(request_id, request);
        output.flush(&mut self.stream).await.unwrap();
    }

    pub async fn send(&mut self, request: Request) -> RequestId {
        let request_id = self.allocate_request_id();
        self.send_with_id(request_id, &request).await;
        request_id
    }

    pub async fn send_all(
        &mut self,
        requests: impl IntoIterator<Item = Request>,
    ) -> Vec<RequestId> {
        let mut request_ids = Vec::new();
        for request in requests {
            request_ids.push(self.send(request).await);
        }
        request_ids
    }

    /// Sends all `requests` in one write.
    pub async fn send_batch(
        &mut self,
        requests: impl IntoIterator<Item = Request>,
    ) -> Vec<RequestId> {
        let (mut output, mut request_ids) = (FrameWriter::new(), Vec::new());
        for request in requests {
            let request_id = self.allocate_request_id();
            output.push_request(request_id, &request);
            request_ids.push(request_id);
        }
        output.flush(&mut self.stream).await.unwrap();
        request_ids
    }

    pub async fn receive(&mut self, request_id: RequestId) -> Outcome {
        while !self.has_received(request_id) {
            let frame = self.input.read_frame(&mut self.stream).await.unwrap();
            let frame = frame.expect("the connection is open");
            let (id, outcome) = (frame.request_id, Response::decode(frame).unwrap());
            assert!(self.unclaimed_outcomes.insert(id, outcome).is_none(), "{id:?} answered twice");
        }
        self.unclaimed_outcomes.remove(&request_id).unwrap()
    }

    /// Receives responses until `deadline`, and keeps them for [`Self::receive`].
    pub async fn receive_until(&mut self, deadline: tokio::time::Instant) {
        tokio::time::timeout_at(deadline, self.receive(RequestId(u64::MAX))).await.unwrap_err();
    }

    /// Returns whether the response arrived while the client waited for another one.
    pub fn has_received(&self, request_id: RequestId) -> bool {
        self.unclaimed_outcomes.contains_key(&request_id)
    }

    pub async fn call(&mut self, request: Request) -> Outcome {
        let request_id = self.send(request).await;
        self.receive(request_id).await
    }

    pub async fn get_durable_lsn(&mut self, database_id: DatabaseId) -> u64 {
        let response = self.call(Request::GetStatus { database_id }).await.unwrap();
        response.decode_json::<pagestore_types::DatabaseStatus>().unwrap().durable_lsn.0
    }
}

pub fn encode_header(payload_bytes: u32, kind: u32, request_id: RequestId) -> Vec<u8> {
    [&payload_bytes.to_le_bytes()[..], &kind.to_le_bytes(), &request_id.0.to_le_bytes()].concat()
}

pub fn create_open_writer(database_id: DatabaseId) -> Request {
    Request::OpenWriter { database_id, token: WriterToken(1) }
}

fn create_page(page: u64, lsn: u64) -> Vec<u8> {
    (page << 32 | lsn).to_le_bytes().repeat(PAGE_BYTES / 8)
}

/// Returns the commit after `lsn - 1` that replaces pages `0..page_count`.
pub fn create_commit_request(database_id: DatabaseId, lsn: u64, page_count: u64) -> CommitRequest {
    let mut builder = RecordBatchBuilder::default();
    for page in 0..page_count {
        builder.push(page, Operation::Image { data: &create_page(page, lsn) });
    }
    let batches = builder.finish();
    let commit = Commit { previous_lsn: Lsn(lsn - 1), lsn: Lsn(lsn), page_count, batches };
    CommitRequest {
        database_id,
        epoch: EPOCH,
        is_pipelined: false,
        part_count: 0,
        commit,
        accepts_receipt: false,
    }
}

pub fn create_commit(database_id: DatabaseId, lsn: u64, page_count: u64) -> Request {
    Request::Commit(create_commit_request(database_id, lsn, page_count))
}

pub fn create_pipelined_commit(database_id: DatabaseId, lsn: u64, page_count: u64) -> Request {
    let request = create_commit_request(database_id, lsn, page_count);
    Request::Commit(CommitRequest { is_pipelined: true, ..request })
}

pub fn create_acknowledgement(lsn: u64) -> Outcome {
    Ok(Response::Committed { durable_lsn: Lsn(lsn) })
}

pub fn create_read_request(
    database_id: DatabaseId,
    lsn: u64,
    pages: impl IntoIterator<Item = u64>,
) -> ReadRequest {
    let pages = pages.into_iter().collect();
    ReadRequest {
        database_id,
        lsn: Lsn(lsn),
        not_modified_since: None,
        timeout_ms: 60_000,
        deadline_ms: None,
        pages,
        target: pagestore_types::ReadTarget::Owner,
    }
}

pub fn create_read(id: DatabaseId, lsn: u64, pages: impl IntoIterator<Item = u64>) -> Request {
    Request::ReadPages(create_read_request(id, lsn, pages))
}

pub fn create_control(database_id: DatabaseId, request: ServerRequest) -> Request {
    Request::Server { database_id, request: Box::new(request) }
}

/// Asserts that `outcome` has `pages` as [`create_commit`] wrote them at `lsn`.
#[track_caller]
pub fn assert_pages(outcome: Outcome, lsn: u64, pages: impl IntoIterator<Item = u64>) {
    let Response::Pages(actual) = outcome.unwrap() else { panic!("expected Pages") };
    let expected: Bytes = pages.into_iter().flat_map(|page| create_page(page, lsn)).collect();
    assert_eq!(actual.lsn, Lsn(lsn));
    assert!(actual.content == expected, "the pages at lsn {lsn} differ");
}

#[track_caller]
pub fn assert_error(outcome: Outcome, code: ErrorCode, message_part: &str) {
    let Err(error) = outcome else { panic!("expected {code}, but the request succeeded") };
    assert!(error.code == code && error.message.contains(message_part), "{error}");
}
