//! Two servers and two controllers that share one model of one database.

use std::{
    collections::{BTreeMap, VecDeque},
    future::{pending, ready},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use pagestore_client::*;
use pagestore_platform::{AcceptedConnection, Environment, SimulatedNetwork};
use pagestore_protocol::{
    Authenticator, CommitRequest, ConnectionLimits, DetectedProtocol, Principal, ReadRequest,
    Request, Response, accept_handshake,
    control::{ControllerRequest, ServerRequest},
    detect_protocol, serve_requests,
};
use pagestore_types::{Generation, ServerAddress, StreamState};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until};

pub const ADMIN_TOKEN: &str = "admin-token-for-tests";
pub const DATABASE_ID: DatabaseId = DatabaseId(7);
/// Every other prefix token can write.
pub const READ_PREFIX_TOKEN_ID: u64 = 0;

/// What happens to the next commit or deletion instead of the normal handling.
pub enum Fault {
    Refuse(ApiError),
    /// Executes the request, then answers `unavailable`.
    LoseResponse,
}

#[derive(Default)]
pub struct Model {
    pub owner: &'static str,
    /// The owner that the controller reports.
    pub catalog_owner: &'static str,
    pub active_controller: &'static str,
    /// A host that answers pings and nothing else.
    pub stalled_host: Option<&'static str>,
    pub sends_hints: bool,
    /// While set, new connections are closed before their handshake.
    pub refuses_connections: bool,
    /// While set, each server names the other one as the owner.
    pub is_moving: bool,
    pub is_deleted: bool,
    pub deletion_call_id: Option<u64>,
    pub faults: VecDeque<Fault>,
    pub commits: Vec<(WriterEpoch, Commit)>,
    /// The token and the start LSN of each epoch.
    pub epochs: Vec<(WriterToken, Lsn)>,
    pub request_counts: BTreeMap<&'static str, usize>,
    pub connection_counts: BTreeMap<&'static str, usize>,
    pub open_connection_counts: BTreeMap<&'static str, usize>,
    pub received_commit_count: usize,
    /// Commits are stored one at a time, and each takes this long.
    pub commit_service_time: Duration,
    pub last_commit_end: Option<Instant>,
    /// The further delay of each acknowledgement.
    pub commit_latency: Duration,
    /// Reads are served one at a time, and each takes this long.
    pub read_service_time: Duration,
    pub last_read_end: Option<Instant>,
    /// The further delay of each read, as of one that waits for the store.
    pub read_latency: Duration,
    /// Handshakes are served one at a time, even if their clients have left, and each takes this long.
    pub handshake_service_time: Duration,
    pub last_handshake_end: Option<Instant>,
    pub credit_request_count: usize,
    /// How many of the next reads get `throttled`.
    pub throttled_read_count: usize,
    /// If it is set, only this many further reads are served, and the others get `throttled`.
    pub read_quota: Option<usize>,
    /// The fraction of reads that get `throttled`, whatever their order of arrival.
    pub read_refusal_fraction: f64,
    /// How many of the next requests the active controller leaves unfinished after 60 s.
    pub unfinished_operation_count: usize,
    /// The answers to the next requests that begin or finish a stream. Later ones get `Open`.
    pub stream_answers: VecDeque<Result<StreamState, ApiError>>,
    /// While it is set, those answers are `Open` instead, and have this `merge_queue_progress`.
    pub merge_queue_progress: Option<u64>,
    /// When each hold was stored, and when its token expires.
    pub holds: Vec<(Instant, Option<Timestamp>)>,
}

impl Model {
    pub fn get_durable_lsn(&self) -> Lsn {
        self.commits.last().map_or(Lsn::ZERO, |(_, commit)| commit.lsn)
    }

    pub fn list_lsns(&self) -> Vec<u64> {
        self.commits.iter().map(|(_, commit)| commit.lsn.0).collect()
    }

    pub fn get_request_count(&self, host: &str) -> usize {
        self.request_counts.get(host).copied().unwrap_or(0)
    }

    pub fn start_epoch(&mut self, token: WriterToken) {
        if self.epochs.last().is_none_or(|(last_token, _)| *last_token != token) {
            self.epochs.push((token, self.get_durable_lsn()));
        }
    }

    fn get_epoch(&self) -> WriterEpoch {
        WriterEpoch(self.epochs.len() as u64)
    }

    fn handle_request(
        &mut self,
        host: &'static str,
        call_id: Option<u64>,
        request: Request,
    ) -> Result<Response, ApiError> {
        if let Request::Controller(request) = request {
            return self.handle_controller_request(host, call_id, *request);
        }
        if self.is_moving || self.is_deleted || host != self.owner {
            let other_server = if host == "server-a" { "server-b" } else { "server-a" };
            let hint = self.sends_hints.then(|| get_server_address(other_server));
            return Err(ApiError::unavailable("not the owner").with_owner(hint));
        }
        match request {
            Request::ReadPages(read) => self.read_pages(&read),
            Request::OpenWriter { token, .. } => {
                self.start_epoch(token);
                let (epoch, durable_lsn) = (self.get_epoch(), self.get_durable_lsn());
                Ok(Response::WriterOpened(WriterState { epoch, durable_lsn }))
            }
            Request::Commit(request) => {
                self.received_commit_count += 1;
                let is_pipelined = request.is_pipelined;
                self.apply_fault(|model| model.store_commit(request))
                    .map_err(|error| CommitRequest::convert_refusal(is_pipelined, error))
            }
            Request::StreamPart { .. } => Ok(Response::encode_json(&StreamState::Open)),
            Request::Server { request, .. }
                if matches!(
                    *request,
                    ServerRequest::BeginStream { .. } | ServerRequest::FinishStream { .. }
                ) =>
            {
                let merge_queue_progress = self.merge_queue_progress;
                let answer = self.stream_answers.pop_front_if(|_| merge_queue_progress.is_none());
                let state = answer.unwrap_or(Ok(StreamState::Open))?;
                let progress =
                    pagestore_protocol::control::StreamProgress { state, merge_queue_progress };
                Ok(Response::encode_json(&progress))
            }
            Request::GetStatus { .. } => Ok(Response::encode_json(&DatabaseStatus {
                branch_point: None,
                former_ids: Vec::new(),
                name_version: 0,
                id: DATABASE_ID,
                generation: Generation(1),
                page_size: PageSize::MIN,
                page_count: 0,
                durable_lsn: self.get_durable_lsn(),
                oldest_lsn: Lsn::ZERO,
                retention_s: None,
                retention_version: 0,
                limits: Default::default(),
                writer_epoch: self.get_epoch(),
            })),
            Request::Server { request, .. }
                if matches!(request.get_name(), "list_followers" | "hold_version") =>
            {
                Ok(Response::encode_json(&()))
            }
            // This is the answer of a server that does not know the request.
            Request::Server { request, .. } if request.get_name() == "request_credit" => {
                self.credit_request_count += 1;
                Err(ApiError::invalid_argument("unknown variant `request_credit`"))
            }
            request => panic!("unexpected request {request:?}"),
        }
    }

    fn apply_fault(
        &mut self,
        execute: impl FnOnce(&mut Self) -> Result<Response, ApiError>,
    ) -> Result<Response, ApiError> {
        match self.faults.pop_front() {
            None => execute(self),
            Some(Fault::Refuse(error)) => Err(error),
            Some(Fault::LoseResponse) => execute(self).and(Err(ApiError::unavailable("lost"))),
        }
    }

    fn read_pages(&mut self, read: &ReadRequest) -> Result<Response, ApiError> {
        if self.throttled_read_count > 0 {
            self.throttled_read_count -= 1;
            return Err(ApiError::throttled("overloaded"));
        }
        let random_value = BuildHasherDefault::<DefaultHasher>::default()
            .hash_one(self.get_request_count(self.owner));
        if (random_value as f64) < self.read_refusal_fraction * u64::MAX as f64 {
            return Err(ApiError::throttled("overloaded").with_retry_after_ms(25));
        }
        if let Some(quota) = &mut self.read_quota {
            let refusal = ApiError::throttled("overloaded").with_retry_after_ms(25);
            *quota = quota.checked_sub(1).ok_or(refusal)?;
        }
        if read.lsn > self.get_durable_lsn() {
            return Err(ApiError::lsn_not_durable(format!("timeout_ms {}", read.timeout_ms)));
        }
        let content = read.pages.iter().flat_map(|&page| create_page(page)).collect();
        Ok(Response::Pages(Pages { lsn: read.lsn, page_size: PageSize::MIN, content }))
    }

    fn store_commit(&mut self, request: CommitRequest) -> Result<Response, ApiError> {
        let CommitRequest { epoch, commit, .. } = request;
        if let Some(&(_, final_lsn)) = self.epochs.get(epoch.0 as usize) {
            return Err(ApiError {
                final_lsn: Some(final_lsn),
                ..ApiError::writer_fenced("fenced")
            });
        }
        if commit.previous_lsn == self.get_durable_lsn() {
            self.commits.push((epoch, commit));
        } else if !self.commits.contains(&(epoch, commit)) {
            return Err(ApiError::lsn_conflict("previous_lsn is not the end of the log"));
        }
        Ok(Response::Committed { durable_lsn: self.get_durable_lsn() })
    }

    fn handle_controller_request(
        &mut self,
        host: &str,
        call_id: Option<u64>,
        request: ControllerRequest,
    ) -> Result<Response, ApiError> {
        if host != self.active_controller {
            return Err(ApiError::unavailable("standby"));
        }
        match request {
            ControllerRequest::DeleteDatabase { .. }
                if self.is_deleted && call_id == self.deletion_call_id =>
            {
                Ok(Response::encode_json(&DeletionResult::default()))
            }
            _ if self.is_deleted => Err(ApiError::database_not_found("deleted")),
            ControllerRequest::GetDatabase { .. } | ControllerRequest::MoveDatabase { .. } => {
                Ok(Response::encode_json(&DatabaseInfo {
                    name_version: 0,
                    id: DATABASE_ID,
                    name: "orders".parse()?,
                    state: DatabaseState::Active,
                    server: get_server_address(self.catalog_owner),
                    page_size: PageSize::MIN,
                    is_protected: false,
                    is_pinned: false,
                    token_generation: 0,
                }))
            }
            ControllerRequest::DeleteDatabase { database, .. } => self.apply_fault(|model| {
                assert_eq!(database.id, Some(DATABASE_ID));
                (model.is_deleted, model.deletion_call_id) = (true, call_id);
                Ok(Response::encode_json(&DeletionResult::default()))
            }),
            request => panic!("unexpected request {request:?}"),
        }
    }
}

pub fn create_page(page: u64) -> Vec<u8> {
    page.to_le_bytes().repeat(PageSize::MIN.as_usize() / 8)
}

fn get_server_address(host: &str) -> ServerAddress {
    ServerAddress { id: host.parse().unwrap(), address: format!("{host}:1") }
}

#[derive(Clone)]
pub struct MockCluster {
    pub network: SimulatedNetwork,
    pub authenticator: Authenticator,
    model: Arc<Mutex<Model>>,
}

impl MockCluster {
    pub async fn start(seed: u64) -> Self {
        let model = Model {
            owner: "server-a",
            catalog_owner: "server-a",
            active_controller: "controller-a",
            sends_hints: true,
            ..Model::default()
        };
        let cluster = Self {
            network: SimulatedNetwork::new(seed),
            authenticator: Authenticator::parse(ADMIN_TOKEN).unwrap(),
            model: Arc::new(Mutex::new(model)),
        };
        cluster.network.set_latency_ms(1..=1);
        for host in ["server-a", "server-b", "controller-a", "controller-b"] {
            cluster.start_node(host).await;
        }
        cluster
    }

    pub fn lock_model(&self) -> MutexGuard<'_, Model> {
        self.model.lock()
    }

    pub fn fail_over_to(&self, host: &'static str) {
        let mut model = self.lock_model();
        (model.owner, model.catalog_owner) = (host, host);
    }

    pub fn create_config(&self) -> ClientConfig {
        ClientConfig {
            environment: Environment::simulated(&self.network, "client"),
            request_timeout: Duration::from_secs(10),
            ..ClientConfig::new("http://controller-a:1/, controller-b:1", ADMIN_TOKEN)
        }
    }

    pub async fn open_database(&self) -> Database {
        self.open_database_with_config(self.create_config()).await
    }

    pub async fn open_database_with_config(&self, config: ClientConfig) -> Database {
        let database = Client::new(config).unwrap().open_database(DATABASE_ID).await.unwrap();
        database.connect().await.unwrap();
        database
    }

    pub async fn start_node(&self, host: &'static str) {
        let environment = Environment::simulated(&self.network, host);
        let mut listener = environment.network.listen(&format!("{host}:1")).await.unwrap();
        let cluster = self.clone();
        tokio::spawn(async move {
            while let Ok(connection) = listener.accept().await {
                *cluster.lock_model().connection_counts.entry(host).or_default() += 1;
                *cluster.lock_model().open_connection_counts.entry(host).or_default() += 1;
                let (cluster, environment) = (cluster.clone(), environment.clone());
                tokio::spawn(async move {
                    let _ = cluster.clone().serve_connection(host, environment, connection).await;
                    *cluster.lock_model().open_connection_counts.entry(host).or_default() -= 1;
                });
            }
        });
    }

    async fn serve_connection(
        self,
        host: &'static str,
        environment: Environment,
        connection: Box<dyn AcceptedConnection>,
    ) -> Result<(), ApiError> {
        if self.lock_model().refuses_connections {
            return Ok(());
        }
        let handshake_end = {
            let mut model = self.lock_model();
            let start =
                model.last_handshake_end.map_or(Instant::now(), |end| end.max(Instant::now()));
            let end = start + model.handshake_service_time;
            *model.last_handshake_end.insert(end)
        };
        if handshake_end > Instant::now() {
            sleep_until(handshake_end).await;
        }
        let stream = connection.into_stream().await.unwrap();
        let DetectedProtocol::Binary(mut stream) = detect_protocol(stream).await? else {
            panic!("the client sent no magic bytes");
        };
        let limits =
            ConnectionLimits { max_requests_in_flight: 256, ..ConnectionLimits::default() };
        let authenticator = match host.starts_with("controller") {
            true => self.authenticator.clone().with_prefix_tokens(),
            false => self.authenticator.clone(),
        };
        let principal =
            accept_handshake(&mut *stream, &authenticator, &environment, limits).await?.principal;
        let mut parts = Vec::new();
        serve_requests(stream, principal, &environment, limits, None, |request| {
            let mut model = self.lock_model();
            *model.request_counts.entry(host).or_default() += 1;
            let (call_id, mut request) = match request {
                Request::Call { header, request } => (Some(header.call_id), *request),
                request => (None, request),
            };
            if let Request::Commit(request) = &mut request {
                request.commit.batches.splice(..0, parts.drain(..));
            }
            match request {
                Request::CommitPart { batch, .. } => {
                    parts.push(batch);
                    pending().boxed()
                }
                _ if model.stalled_host == Some(host) => pending().boxed(),
                _ if host == model.active_controller && model.unfinished_operation_count > 0 => {
                    model.unfinished_operation_count -= 1;
                    let answer = |()| Err(ApiError::unavailable("not finished within 60s"));
                    sleep(Duration::from_secs(60)).map(answer).boxed()
                }
                Request::Commit(_)
                    if !(model.commit_service_time + model.commit_latency).is_zero() =>
                {
                    let start =
                        model.last_commit_end.map_or(Instant::now(), |end| end.max(Instant::now()));
                    let end = start + model.commit_service_time;
                    model.last_commit_end = Some(end);
                    let result = model.handle_request(host, call_id, request);
                    sleep_until(end + model.commit_latency).map(|()| result).boxed()
                }
                Request::ReadPages(read) => self.serve_read(host, read).boxed(),
                Request::Controller(request)
                    if matches!(*request, ControllerRequest::ExchangeToken { .. })
                        && host == model.active_controller =>
                {
                    ready(Ok(self.exchange_token(principal))).boxed()
                }
                request => {
                    let is_hold = matches!(&request, Request::Server { request, .. }
                        if request.get_name() == "hold_version");
                    let result = model.handle_request(host, call_id, request);
                    if is_hold && result.is_ok() {
                        let expiration_time = principal.get_grant().map(|it| it.expires_at);
                        model.holds.push((Instant::now(), expiration_time));
                    }
                    ready(result).boxed()
                }
            }
        })
        .await
    }

    fn exchange_token(&self, principal: Principal) -> Response {
        let Principal::Prefix { id, expires_at } = principal else { panic!("{principal:?}") };
        let access = if id == READ_PREFIX_TOKEN_ID { Access::Read } else { Access::Write };
        let grant = DatabaseGrant::new(DATABASE_ID, access, expires_at);
        Response::encode_json(&IssuedToken { token: self.authenticator.issue_token(grant), grant })
    }

    async fn serve_read(
        &self,
        host: &'static str,
        read: ReadRequest,
    ) -> Result<Response, ApiError> {
        let wait_end = Instant::now() + Duration::from_millis(read.timeout_ms.into());
        while Instant::now() < wait_end && self.lock_model().get_durable_lsn() < read.lsn {
            sleep(Duration::from_millis(1)).await;
        }
        let service_end = {
            let mut model = self.lock_model();
            let start = model.last_read_end.map_or(Instant::now(), |end| end.max(Instant::now()));
            let end = start + model.read_service_time;
            *model.last_read_end.insert(end) + model.read_latency
        };
        if service_end > Instant::now() {
            sleep_until(service_end).await;
        }
        self.lock_model().handle_request(host, None, Request::ReadPages(read))
    }
}
