//! Requests to the server that owns one database.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagestore_platform::sync::Mutex;
use pagestore_protocol::{
    CallHeader, ClusterIdentity, CommitRequest, Request, RequestClass, Response, WriterState,
    control::{ReservationReply, ReservationRequest, ServerRequest, WithNameVersion},
};
use pagestore_types::{
    ApiError, ChangeSet, Commit, CommitInfo, DatabaseDiagnostics, DatabaseId, DatabaseStatus,
    ErrorCode, Lsn, PageSize, ReservationOutcome, RetentionCondition, ServerAddress, VersionQuery,
    WriterEpoch, WriterToken, WrittenPages,
};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{
    ClientConfig, Writer,
    commit_queue::{MAX_BATCH_BYTES, decode_acknowledgement, prepare_commit},
    config::MAX_TIMEOUT,
    followers::directory::FollowerDirectory,
    read::MAX_SERVER_WAIT_COUNT,
    retry::Retry,
    route::Route,
    servers::congestion_window::Demand,
};

/// A cancelled query keeps its credit until the server answers, so a longer wait takes several requests.
const MAX_CHANGE_WAIT: Duration = Duration::from_secs(10);

/// The parameters of [`Database::query_changes`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeQuery {
    pub after_lsn: Lsn,
    /// The `writer_epoch` that was reported with `after_lsn`. A cache needs it to notice that a
    /// restore of the bucket has reused that LSN.
    pub after_epoch: Option<WriterEpoch>,
    /// How long to wait for a later commit, or for another epoch than `after_epoch`.
    pub timeout: Duration,
    /// See [`Database::read_lagging_changes`].
    pub may_lag: bool,
}

/// The state in which a new writer may fence the current one. `None` accepts any value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriterCondition {
    pub expected_epoch: Option<WriterEpoch>,
    pub expected_lsn: Option<Lsn>,
}

/// What [`Client::open_saved_route`](crate::Client::open_saved_route) needs to reach a database without
/// a lookup. It has no token, and keeps no connection open.
#[derive(Clone, Debug)]
pub struct SavedRoute {
    pub(crate) database_id: DatabaseId,
    pub(crate) page_size: PageSize,
    pub(crate) name_version: u64,
    pub(crate) server: ServerAddress,
    /// Is shared with the database's handles, so it follows their redirects.
    pub(crate) latest_server: Arc<Mutex<Option<ServerAddress>>>,
    pub(crate) followers: Arc<FollowerDirectory>,
    pub(crate) cluster_identity: ClusterIdentity,
}

struct Shared {
    page_size: PageSize,
    /// The `name_version` of the lookup that opened the database.
    name_version: u64,
    is_renamed: AtomicBool,
    route: Arc<Route>,
    config: Arc<ClientConfig>,
    /// The highest LSN that a server has reported as durable through this handle.
    durable_lsn: AtomicU64,
    /// The version at which the last result of [`Database::read_changes`] ended.
    feed_version: Mutex<Option<(Lsn, WriterEpoch)>>,
    /// One permit for each read that may wait in the server.
    wait_permits: Semaphore,
}

/// An open database. It is bound to an id, so it never reaches a later database of the same name.
/// Clones are cheap and share the route and the connection.
#[derive(Clone)]
pub struct Database {
    shared: Arc<Shared>,
    pub(crate) uses_retry_budget: bool,
    pub(crate) uses_followers: bool,
}

impl Database {
    pub(crate) fn new(
        page_size: PageSize,
        name_version: u64,
        route: Route,
        config: Arc<ClientConfig>,
    ) -> Self {
        let (route, wait_permits) = (Arc::new(route), Semaphore::new(MAX_SERVER_WAIT_COUNT));
        let shared = Shared {
            page_size,
            name_version,
            is_renamed: false.into(),
            route,
            config,
            durable_lsn: 0.into(),
            feed_version: Mutex::default(),
            wait_permits,
        };
        Self { shared: Arc::new(shared), uses_retry_budget: true, uses_followers: true }
    }

    /// Returns a clone whose reads do or do not use the database's retry budget.
    ///
    /// With it, which is the default, a read ends with `throttled` at once while more than about a
    /// tenth of the reads are refused. Without it, a read is retried until its timeout, which suits
    /// a scan that limits its own concurrency.
    #[must_use]
    pub fn with_retry_budget(&self, uses_retry_budget: bool) -> Self {
        Self { uses_retry_budget, ..self.clone() }
    }

    /// Returns a handle that sends its reads to the owner alone, even while that does not respond.
    #[must_use]
    pub fn without_follower_reads(&self) -> Self {
        Self { uses_followers: false, ..self.clone() }
    }

    /// Returns a handle with another connection, so that its large commits delay no request of this one.
    #[must_use]
    pub fn with_bulk_connection(&self) -> Self {
        let Shared { page_size, name_version, route, config, .. } = &*self.shared;
        Self::new(*page_size, *name_version, route.create_bulk_route(), config.clone())
    }

    pub fn get_id(&self) -> DatabaseId {
        self.shared.route.database_id
    }

    pub fn get_page_size(&self) -> PageSize {
        self.shared.page_size
    }

    /// Returns the server to which the next request will go.
    pub fn get_server(&self) -> ServerAddress {
        self.shared.route.get_server()
    }

    /// Returns a number that rises whenever requests start to use another network connection, other than
    /// a second one to the same process.
    pub fn get_connection_count(&self) -> u64 {
        self.shared.route.get_connection_count()
    }

    /// Returns the highest LSN that this handle has seen reported as durable. It never decreases.
    pub fn get_known_durable_lsn(&self) -> Lsn {
        Lsn(self.shared.durable_lsn.load(Relaxed))
    }

    /// Returns whether a status or a change set has shown that the database may no longer have the
    /// name by which it was opened. The handle works regardless.
    pub fn is_renamed(&self) -> bool {
        self.shared.is_renamed.load(Relaxed)
    }

    pub fn save_route(&self) -> SavedRoute {
        let Shared { page_size, name_version, route, .. } = &*self.shared;
        SavedRoute {
            database_id: route.database_id,
            page_size: *page_size,
            name_version: *name_version,
            server: route.get_server(),
            latest_server: route.latest_server.clone(),
            followers: route.followers.clone(),
            cluster_identity: route.get_controller().get_cluster_identity(),
        }
    }

    fn decode_with_name_version<T: DeserializeOwned>(
        &self,
        response: Response,
    ) -> Result<T, ApiError> {
        let WithNameVersion { result, name_version } = response.decode_json()?;
        self.record_name_version(name_version);
        Ok(result)
    }

    fn record_name_version(&self, name_version: u64) {
        if name_version != self.shared.name_version {
            self.shared.is_renamed.store(true, Relaxed);
        }
    }

    pub(crate) fn record_durable_lsn(&self, lsn: Lsn) {
        self.shared.durable_lsn.fetch_max(lsn.0, Relaxed);
    }

    pub(crate) fn get_route(&self) -> &Arc<Route> {
        &self.shared.route
    }

    pub(crate) fn get_wait_permits(&self) -> &Semaphore {
        &self.shared.wait_permits
    }

    pub(crate) fn get_config(&self) -> &ClientConfig {
        &self.shared.config
    }

    /// Connects to the owner now, so that the first request does not include a handshake.
    pub async fn connect(&self) -> Result<(), ApiError> {
        self.send_request(&Request::Ping).await.map(drop)
    }

    /// Returns the current state. Its `durable_lsn` is at least every LSN that was acknowledged
    /// before the call.
    pub async fn get_status(&self) -> Result<DatabaseStatus, ApiError> {
        let known_lsn = self.get_known_durable_lsn();
        let request = Request::GetStatus { database_id: self.get_id() };
        let status: DatabaseStatus = self.send_request(&request).await?.decode_json()?;
        if status.durable_lsn < known_lsn {
            return Err(ApiError::new(
                ErrorCode::DataCorrupt,
                format!(
                    "server {} reports durable_lsn {}, below {known_lsn}, which was reported earlier",
                    self.get_server().id,
                    status.durable_lsn
                ),
            ));
        }
        self.record_durable_lsn(status.durable_lsn);
        self.record_name_version(status.name_version);
        Ok(status)
    }

    /// Returns the last commit at or before an LSN or a time.
    pub async fn find_version(&self, query: VersionQuery) -> Result<CommitInfo, ApiError> {
        self.call_server(ServerRequest::FindVersion { query }, self.shared.config.request_timeout)
            .await
    }

    /// Returns the next pages from `first_page` on that may have content at the durable `lsn`.
    pub async fn list_written_pages(
        &self,
        first_page: u64,
        lsn: Lsn,
    ) -> Result<WrittenPages, ApiError> {
        let request = ServerRequest::ListWrittenPages { first_page, lsn };
        self.call_server(request, self.shared.config.request_timeout).await
    }

    /// Returns what changed after `after_lsn`, including every commit that was acknowledged before
    /// the call. It waits up to `timeout` for a later commit.
    ///
    /// If `after_lsn` is the `lsn` of this handle's last result, and a restore of the bucket has
    /// discarded that version, `pages` is `None`.
    pub async fn read_changes(
        &self,
        after_lsn: Lsn,
        timeout: Duration,
    ) -> Result<ChangeSet, ApiError> {
        self.continue_feed(after_lsn, timeout, false).await
    }

    /// Like [`Self::read_changes`], but it costs the server no object store request. A former
    /// owner that has not noticed its fence may omit recent commits.
    pub async fn read_lagging_changes(
        &self,
        after_lsn: Lsn,
        timeout: Duration,
    ) -> Result<ChangeSet, ApiError> {
        self.continue_feed(after_lsn, timeout, true).await
    }

    async fn continue_feed(
        &self,
        after_lsn: Lsn,
        timeout: Duration,
        may_lag: bool,
    ) -> Result<ChangeSet, ApiError> {
        let start_time = Instant::now();
        let mut version = self.shared.feed_version.lock().filter(|(lsn, _)| *lsn == after_lsn);
        loop {
            let after_epoch = version.map(|(_, epoch)| epoch).filter(|epoch| epoch.0 > 0);
            let timeout = timeout.saturating_sub(start_time.elapsed());
            let query = ChangeQuery { after_lsn, after_epoch, timeout, may_lag };
            let changes = self.query_changes(query).await?;
            version = Some((changes.lsn, changes.writer_epoch));
            // A new epoch ends the server's wait, but not that of the caller.
            let has_only_new_epoch = changes.lsn == after_lsn
                && !changes.is_start_unknown
                && after_epoch.is_some_and(|epoch| epoch != changes.writer_epoch);
            if !has_only_new_epoch || timeout.is_zero() {
                *self.shared.feed_version.lock() = version;
                return Ok(changes);
            }
        }
    }

    /// The general form of [`Self::read_changes`].
    pub async fn query_changes(&self, query: ChangeQuery) -> Result<ChangeSet, ApiError> {
        let ChangeQuery { after_lsn, after_epoch, timeout, may_lag } = query;
        let timeout = timeout.min(MAX_TIMEOUT);
        let request_timeout = self.shared.config.request_timeout;
        let mut retry = Retry::new(timeout.saturating_add(request_timeout), request_timeout);
        loop {
            let server_wait = timeout.min(retry.start_time.elapsed() + MAX_CHANGE_WAIT);
            let create_request = |retry: &Retry| {
                self.create_server_request(ServerRequest::ReadChanges {
                    after_epoch: Some(after_epoch),
                    after_lsn,
                    timeout_ms: retry.get_remaining_ms(server_wait),
                    may_lag,
                })
            };
            let response = match self.shared.route.call(&mut retry, timeout, create_request).await {
                Err(error)
                    if error.code == ErrorCode::LsnNotDurable
                        && (server_wait..timeout).contains(&retry.start_time.elapsed()) =>
                {
                    retry.record_recovery();
                    continue;
                }
                result => result?,
            };
            let changes: ChangeSet = self.decode_with_name_version(response)?;
            let has_changes = changes.lsn != after_lsn
                || changes.is_start_unknown
                || after_epoch.is_some_and(|epoch| epoch != changes.writer_epoch);
            if has_changes || server_wait == timeout {
                return Ok(changes);
            }
            retry.record_recovery();
        }
    }

    /// Makes every version before the last commit at or before `lsn` unreadable, whatever the
    /// retention. It is refused while one of them is held.
    pub async fn expire_versions(&self, lsn: Lsn) -> Result<(), ApiError> {
        // A delayed attempt with a higher LSN would expire the commits that follow this call.
        let lsn = lsn.min(self.get_status().await?.durable_lsn);
        let request = ServerRequest::ExpireVersions { lsn };
        self.call_server(request, self.shared.config.operation_timeout).await
    }

    /// Takes or renews an advisory lock on the commit after `previous_lsn`, so that writers can
    /// take turns instead of fencing each other. The lock ends with that commit or after
    /// `duration`, so a zero `duration` releases it. A move keeps it, and a failover drops it.
    pub async fn reserve_commit(
        &self,
        holder_id: u64,
        previous_lsn: Lsn,
        duration: Duration,
    ) -> Result<ReservationOutcome, ApiError> {
        let duration_ms = u32::try_from(duration.as_millis()).unwrap_or(u32::MAX);
        let request =
            ReservationRequest { holder_id, previous_lsn, duration_ms, transaction: None };
        Ok(self.request_reservation(request).await?.outcome)
    }

    /// The general form of [`Self::reserve_commit`], which can also wait in the server's queue,
    /// report changes and open an epoch.
    pub async fn request_reservation(
        &self,
        request: ReservationRequest,
    ) -> Result<ReservationReply, ApiError> {
        let wait_ms = request.transaction.map_or(0, |transaction| transaction.wait_ms);
        let (max_wait, timeout) =
            (Duration::from_millis(wait_ms.into()), self.shared.config.request_timeout);
        let create_request = |retry: &Retry| {
            let mut request = request;
            if let Some(transaction) = &mut request.transaction {
                transaction.wait_ms = retry.get_remaining_ms(max_wait);
            }
            self.create_server_request(ServerRequest::ReserveCommit(request))
        };
        let mut retry = Retry::new(max_wait.saturating_add(timeout), timeout);
        let response = self.shared.route.call(&mut retry, Duration::ZERO, create_request).await?;
        self.decode_with_name_version(response)
    }

    /// Lets the commit after the durable LSN `previous_lsn` have `page_count` pages although they exceed
    /// `max_size_bytes`. It is for a deletion that first adds pages, and is bounded at four times the size.
    pub async fn allow_growth(&self, previous_lsn: Lsn, page_count: u64) -> Result<(), ApiError> {
        let request = ServerRequest::AllowGrowth { previous_lsn, page_count };
        self.call_server(request, self.shared.config.request_timeout).await
    }

    /// Starts a new writer epoch, which fences every earlier writer.
    pub async fn open_writer(&self) -> Result<Writer, ApiError> {
        let token = WriterToken(self.shared.config.environment.generate_u128());
        Ok(Writer::start(self.clone(), self.open_epoch(token).await?))
    }

    /// Like [`Self::open_writer`], but it fences nobody unless `condition` holds.
    pub async fn open_writer_if(&self, condition: WriterCondition) -> Result<Writer, ApiError> {
        let token = WriterToken(self.get_config().environment.generate_u128());
        Ok(Writer::start(self.clone(), self.open_epoch_if(token, condition).await?))
    }

    /// Starts a new writer epoch for [`Self::commit`]. A repeated `token` starts no further one.
    pub async fn open_epoch(&self, token: WriterToken) -> Result<WriterState, ApiError> {
        match self.send_request(&Request::OpenWriter { database_id: self.get_id(), token }).await? {
            Response::WriterOpened(state) => {
                self.record_durable_lsn(state.durable_lsn);
                Ok(state)
            }
            _ => Err(Response::create_kind_error("WriterOpened")),
        }
    }

    /// Like [`Self::open_epoch`], but it fences nobody unless `condition` holds. Another epoch gives
    /// `writer_fenced`, and another LSN `lsn_conflict`.
    pub async fn open_epoch_if(
        &self,
        token: WriterToken,
        condition: WriterCondition,
    ) -> Result<WriterState, ApiError> {
        let WriterCondition { expected_epoch, expected_lsn } = condition;
        let request = ServerRequest::OpenWriter { token, expected_epoch, expected_lsn };
        let state: WriterState =
            self.call_server(request, self.shared.config.request_timeout).await?;
        self.record_durable_lsn(state.durable_lsn);
        Ok(state)
    }

    /// Sends one commit without a [`Writer`], and returns the durable LSN once it is durable.
    ///
    /// After `writer_fenced`, an earlier attempt became durable if and only if the commit's LSN is
    /// at most the error's `final_lsn` and the caller was the only writer of `epoch`.
    pub async fn commit(&self, epoch: WriterEpoch, commit: Commit) -> Result<Lsn, ApiError> {
        let commit = prepare_commit(commit, self.get_page_size(), MAX_BATCH_BYTES)?;
        let request = Request::Commit(CommitRequest {
            database_id: self.get_id(),
            epoch,
            is_pipelined: false,
            part_count: 0,
            commit,
            accepts_receipt: self.shared.route.followers.has_followers(),
        });
        let result = self.send_request(&request).await;
        let Request::Commit(CommitRequest { commit, .. }) = request else { unreachable!() };
        let response = match result {
            Err(refusal) if refusal.code == ErrorCode::TooLarge => {
                return Box::pin(self.settle_refused_commit(epoch, commit, refusal)).await;
            }
            result => result?,
        };
        let durable_lsn =
            decode_acknowledgement(response, commit.lsn, &self.shared.route.followers)?;
        self.record_durable_lsn(durable_lsn);
        Ok(durable_lsn)
    }

    /// A server checks the size of a commit before it recognizes a resend, and one with a higher limit
    /// may have stored an earlier attempt. A stream that does not continue the log is only compared.
    async fn settle_refused_commit(
        &self,
        epoch: WriterEpoch,
        commit: Commit,
        refusal: ApiError,
    ) -> Result<Lsn, ApiError> {
        let header = commit.get_header();
        if header.lsn <= header.previous_lsn || self.get_status().await?.durable_lsn < header.lsn {
            return Err(refusal);
        }
        let read_records = || futures::stream::iter([Ok(commit.batches.clone())]);
        self.commit_stream(epoch, header, read_records).await
    }

    /// Writes all durable commits to layers in object storage.
    pub async fn flush(&self) -> Result<(), ApiError> {
        self.call_server(ServerRequest::Flush, self.shared.config.operation_timeout).await
    }

    /// Compacts the layers and collects garbage.
    pub async fn compact(&self) -> Result<(), ApiError> {
        self.call_server(ServerRequest::Compact, self.shared.config.operation_timeout).await
    }

    /// Drops the server's local copies of the layers.
    pub async fn evict(&self) -> Result<(), ApiError> {
        self.call_server(ServerRequest::Evict, self.shared.config.operation_timeout).await
    }

    /// Fails with `data_corrupt` if the owner's store has lost or corrupted the manifest or a layer list, or
    /// lacks the listed layer `layer_key`.
    pub async fn verify_objects(&self, layer_key: Option<String>) -> Result<(), ApiError> {
        let request = ServerRequest::VerifyObjects { layer_key };
        self.call_server(request, self.shared.config.request_timeout).await
    }

    /// Makes the owner flush and release the database. It attaches it again for the next request.
    pub async fn detach(&self) -> Result<(), ApiError> {
        let create_request = || ServerRequest::Release {
            successor: Some(self.get_server()),
            has_read_period: false,
        };
        self.call_server_with(create_request, self.shared.config.request_timeout).await
    }

    /// Sets how long history stays readable. `None` keeps all of it.
    pub async fn set_retention(&self, retention_s: Option<u64>) -> Result<(), ApiError> {
        self.set_retention_if(retention_s, None).await
    }

    /// Like [`Self::set_retention`], for a call that is made on behalf of a request that may be delayed.
    pub async fn set_retention_if(
        &self,
        retention_s: Option<u64>,
        condition: Option<RetentionCondition>,
    ) -> Result<(), ApiError> {
        let request = ServerRequest::create_retention_change(retention_s, condition);
        self.call_server(request, self.shared.config.request_timeout).await
    }

    /// Returns the owner's diagnostics and layer map.
    pub async fn describe(&self) -> Result<DatabaseDiagnostics, ApiError> {
        self.call_server(
            ServerRequest::Describe { may_lag: false },
            self.shared.config.request_timeout,
        )
        .await
    }

    /// Like [`Self::describe`], but it also works during an object store outage or a shutdown. A
    /// former owner may report old LSNs.
    pub async fn describe_unconfirmed(&self) -> Result<DatabaseDiagnostics, ApiError> {
        self.call_server(
            ServerRequest::Describe { may_lag: true },
            self.shared.config.request_timeout,
        )
        .await
    }

    pub(crate) async fn send_request(&self, request: &Request) -> Result<Response, ApiError> {
        let timeout = self.shared.config.request_timeout;
        let mut retry = Retry::new(timeout, timeout);
        if request.get_class() == RequestClass::Commit {
            retry.demand = Some(Demand::new(request.get_record_bytes(), 0, false));
        }
        self.shared.route.call(&mut retry, Duration::ZERO, |_| request.clone()).await
    }

    pub(crate) async fn call_server<T: DeserializeOwned>(
        &self,
        request: ServerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        self.call_server_with(|| request.clone(), timeout).await
    }

    /// `create_request` is called for each attempt.
    async fn call_server_with<T: DeserializeOwned>(
        &self,
        create_request: impl Fn() -> ServerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        let mut header = CallHeader::new(&self.shared.config.environment);
        let mut retry = Retry::new(timeout, self.shared.config.request_timeout);
        loop {
            let create_attempt =
                |_: &Retry| header.create_attempt(self.create_server_request(create_request()));
            let response =
                self.shared.route.call(&mut retry, Duration::ZERO, create_attempt).await?;
            if let Some(response) = header.handle_response(response, retry.deadline)? {
                return response.decode_json();
            }
        }
    }

    fn create_server_request(&self, request: ServerRequest) -> Request {
        Request::Server { database_id: self.get_id(), request: Box::new(request) }
    }
}

impl fmt::Debug for Database {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Database").field(&self.get_id()).finish()
    }
}
