use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use pagestore_bucket::MemoryStore;
use pagestore_commit_log::{CommitLog, LogConfig, LogHeader, LogRecovery, LogState};
use pagestore_log_protocol::{
    MemberConnection, MemberError, MemberRequest, MemberResponse, MemberResult, ReplicaSummary,
};
use pagestore_log_server::{LogServer, LogServerError, LogServerSettings, SimulatedJournalDisk};
use pagestore_platform::{Environment, SimulatedNetwork};
pub use pagestore_simulated_node::ADMIN_TOKEN;
use pagestore_simulated_node::{SimulatedNode, create_log_server_settings};
use pagestore_store_identity::create_cluster;
use pagestore_types::{LogId, LogMember, envelope::StoredFormat};
use tokio::time::sleep;

pub const SYNC_LATENCY: Duration = Duration::from_millis(20);
const HOST: &str = "log-server";

pub struct Fixture {
    pub store: MemoryStore,
    pub disk: Arc<SimulatedJournalDisk>,
    pub settings: LogServerSettings,
    pub client: Environment,
    pub log_id: LogId,
    /// The member that the log's ensemble names. A restart does not change it.
    pub member: LogMember,
    pub server: Option<LogServer>,
    network: SimulatedNetwork,
}

pub fn create_segment(position: u64, byte_count: usize) -> Bytes {
    position.to_le_bytes().repeat(byte_count / 8).into()
}

pub fn get_error_text<T>(result: Result<T, MemberError>) -> String {
    result.err().expect("the request must be refused").to_string()
}

/// Appends `positions` and waits until they are acknowledged.
pub async fn append_segments(
    connection: &mut MemberConnection,
    positions: Range<u64>,
    byte_count: usize,
) -> Result<(), MemberError> {
    for position in positions.clone() {
        let content = create_segment(position, byte_count);
        connection.push_request(&MemberRequest::Append { position, content });
    }
    while connection.receive_response().await? != (MemberResponse::Synced { end: positions.end }) {}
    Ok(())
}

async fn start_server(
    settings: &LogServerSettings,
    network: &SimulatedNetwork,
    store: &MemoryStore,
    disk: &Arc<SimulatedJournalDisk>,
) -> Result<LogServer, LogServerError> {
    let node = SimulatedNode::with_host(network, store, HOST);
    create_cluster(&store.connect(), &node.environment).await?;
    node.start_log_server(settings.clone(), disk.clone()).await
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut LogServerSettings)) -> Self {
        let (network, store) = (SimulatedNetwork::new(1), MemoryStore::new());
        let disk = Arc::new(SimulatedJournalDisk::default());
        disk.set_sync_latency(SYNC_LATENCY);
        let mut settings = create_log_server_settings(HOST, 1);
        configure(&mut settings);
        let server = start_server(&settings, &network, &store, &disk).await.unwrap();
        let (client, member) =
            (Environment::simulated(&network, "owner"), server.get_member().clone());
        let (log_id, server) = (LogId(0), Some(server));
        let mut fixture = Self { store, disk, settings, client, log_id, member, server, network };
        fixture.switch_to_new_log().await;
        fixture
    }

    pub async fn switch_to_new_log(&mut self) {
        let (bucket, id) = (self.store.connect(), "owner".parse().unwrap());
        let log = CommitLog::create(bucket, self.client.clone(), id, LogConfig::default());
        self.log_id = log.await.unwrap().get_id();
    }

    /// Cuts the power, and starts a new process on `disk`.
    pub async fn restart_on(&mut self, disk: SimulatedJournalDisk) -> Result<(), LogServerError> {
        self.server = None;
        self.network.crash_host(HOST);
        self.disk = Arc::new(disk);
        let server = start_server(&self.settings, &self.network, &self.store, &self.disk).await?;
        self.server = Some(server);
        Ok(())
    }

    pub async fn restart_server(&mut self) {
        self.restart_on(self.disk.create_snapshot()).await.unwrap();
    }

    /// Makes the running incarnation the log's member.
    pub fn adopt_incarnation(&mut self) {
        self.member = self.server.as_ref().unwrap().get_member().clone();
    }

    pub fn get_metric(&self, name: &str) -> usize {
        let text = self.server.as_ref().unwrap().encode_metrics();
        let prefix = format!("pagestore_log_server_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    fn create_recovery(&self) -> LogRecovery {
        LogRecovery::new(self.store.connect(), self.client.clone())
    }

    pub async fn edit_header(&self, edit: impl FnOnce(&mut LogHeader)) {
        let mut header = self.create_recovery().get_header(self.log_id).await.unwrap();
        edit(&mut header);
        self.store.set_object(&format!("logs/{}/header", self.log_id), header.encode());
    }

    /// Stores `trim_position`, and waits until the log server has read it.
    pub async fn trim_log(&self, trim_position: u64) {
        self.edit_header(|header| header.trim_position = trim_position).await;
        sleep(Duration::from_secs(2)).await;
    }

    /// Stores a sealed header, and waits until the log server has read it.
    pub async fn seal_log(&self) {
        self.create_recovery().seal(self.log_id).await.unwrap();
        sleep(Duration::from_secs(2)).await;
    }

    pub async fn open_connection(&self) -> MemberConnection {
        let token = ADMIN_TOKEN.into();
        MemberConnection::connect(&self.client, &self.member.address, &token).await.unwrap()
    }

    pub async fn send_request(&self, request: MemberRequest) -> MemberResult {
        self.open_connection().await.call(&request).await
    }

    /// Returns a connection for appends, and the next position.
    pub async fn open_log(
        &self,
        first_position: u64,
    ) -> Result<(MemberConnection, u64), MemberError> {
        let (log_id, incarnation) = (self.log_id, self.member.incarnation);
        let mut connection = self.open_connection().await;
        match connection.call(&MemberRequest::Open { log_id, incarnation, first_position }).await? {
            MemberResponse::Opened { next_position } => Ok((connection, next_position)),
            response => panic!("unexpected response {response:?}"),
        }
    }

    /// Appends each position in a batch of its own, which takes one block.
    pub async fn append_batches(&self, positions: Range<u64>) -> MemberConnection {
        let (mut connection, _) = self.open_log(0).await.unwrap();
        for position in positions {
            append_segments(&mut connection, position..position + 1, 1000).await.unwrap();
        }
        connection
    }

    pub async fn confirm_log(&self) -> MemberResult {
        let (log_id, incarnation) = (self.log_id, self.member.incarnation);
        self.send_request(MemberRequest::Confirm { log_id, incarnation }).await
    }

    pub async fn send_fence(&self) -> MemberResult {
        let (log_id, member) = (self.log_id, self.member.clone());
        self.send_request(MemberRequest::Fence { log_id, member }).await
    }

    pub async fn fence_log(&self) -> ReplicaSummary {
        self.edit_header(|header| header.state = LogState::Sealing).await;
        match self.send_fence().await {
            Ok(MemberResponse::Fenced(summary)) => summary,
            result => panic!("unexpected result {result:?}"),
        }
    }

    /// Reads `positions` and checks their content.
    pub async fn verify_segments(&self, positions: Range<u64>) -> Result<(), MemberError> {
        let mut position = positions.start;
        while position < positions.end {
            let request = MemberRequest::Read { log_id: self.log_id, position };
            let MemberResponse::Segments(segments) = self.send_request(request).await? else {
                panic!("unexpected response to Read");
            };
            for segment in segments {
                assert!(!segment.is_empty() && segment == create_segment(position, segment.len()));
                position += 1;
            }
        }
        Ok(())
    }
}
