//! Which server owns a database, and how its requests find the next owner.
//!
//! Invariants:
//! - A request on a healthy route takes one uncontended lock, and starts no task or timer.
//! - Failed requests retry in rounds. The first one that fails in a round follows the `owner`
//!   hint or waits out the delay; the others wait for it, so the delay is per database.
//! - A route is only a cache. Servers decide ownership, so a stale route costs only time.

mod lookups;

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use pagestore_platform::sync::Mutex;
use pagestore_protocol::{
    Connection, ControllerLink, Endpoint, Request, Response, is_silence_error,
};
use pagestore_types::{ApiError, DatabaseId, ErrorCode, ProcessId, Secret, ServerAddress};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout_at},
};

pub(crate) use self::lookups::LookupCause;
use self::lookups::MAX_LOOKUP_INTERVAL;
use crate::{
    commit_credit::wait_for_commit_credit,
    endpoint_pool::EndpointPool,
    followers::{directory::FollowerDirectory, replicas::Replicas},
    known_databases::KnownDatabases,
    overflow::{OverflowLink, ReadBacklog},
    read_pacer::{LOCAL_REFUSAL_DELAY, ReadPacer},
    retry::{Retry, RetryBudget, generate_retry_delay},
    servers::{ServerState, congestion_window::WindowSlot},
    tokens::DatabaseLink,
};

/// Later hints are followed after a delay, because two servers name each other during a move.
const MAX_IMMEDIATE_REDIRECTS: u32 = 2;
/// Hints are trusted for this long before the controller is asked as well.
const HINT_TIMEOUT: Duration = Duration::from_millis(250);
/// How often a connection attempt that hangs is checked against the controller.
const CONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// For this long after a failure, `throttled` is taken to result from the backlog of the failure and
/// from cold caches. Both pass, so the retry budget does not apply. A saturated server can be silent too,
/// and its overload lasts. So silence is no such failure if the same server then accepts a connection at once.
const CATCH_UP_PERIOD: Duration = Duration::from_secs(10);

/// A resend that fails after this long, on a new connection, has been waiting at a working server.
const MIN_SERVER_WAIT: Duration = Duration::from_secs(1);
/// The refusals of a backlog end sooner. A read that is still refused this long after its first
/// `throttled` is part of an excess, so the retry budget applies even in the `CATCH_UP_PERIOD`.
const MAX_THROTTLING_DURATION: Duration = Duration::from_millis(500);

/// Counts retry rounds and changes of the server.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Round(u64);

struct State {
    server: ServerAddress,
    server_state: Arc<ServerState>,
    endpoint: Arc<Endpoint>,
    /// Stays connected, because a request can be sent back during a move.
    previous_endpoint: Option<Arc<Endpoint>>,
    connection: Option<Connection>,
    overflow: Option<Box<OverflowLink>>,
    /// How often `connection`, or that of `overflow`, has been replaced.
    connection_count: u64,
    /// The process of the last `connection`. Its followers have the same history.
    history_source: Option<ProcessId>,
    round: Round,
    /// Valid while `Route::is_failing` is set.
    failure_start: Instant,
    /// The start of the latest `CATCH_UP_PERIOD`.
    last_failure_time: Option<Instant>,
    is_lookup_running: bool,
    /// Whether the lookup budget of `server_state` lists this route.
    is_lookup_deferred: bool,
    last_lookup_start: Option<Instant>,
    /// Lower than `MAX_LOOKUP_INTERVAL` if the last refusal said when to ask again.
    max_lookup_interval: Duration,
    /// Set when the controller answers `database_not_found`. It ends all retries.
    lookup_refusal: Option<ApiError>,
    /// The token of the last lookup, if the controller has refused it.
    token_refusal: Option<Box<(Secret, ApiError)>>,
}

pub(crate) struct Route {
    pub database_id: DatabaseId,
    link: Arc<DatabaseLink>,
    pub followers: Arc<FollowerDirectory>,
    pub replicas: Replicas,
    pub pool: Arc<EndpointPool>,
    _pool_membership: Arc<()>,
    pub read_backlog: ReadBacklog,
    known_databases: Arc<Mutex<KnownDatabases>>,
    /// The server to which this route, or another of the same open database, has changed last.
    pub latest_server: Arc<Mutex<Option<ServerAddress>>>,
    state: Mutex<State>,
    /// Whether a request has failed since the last success.
    is_failing: AtomicBool,
    retry_budget: RetryBudget,
    pub read_pacer: ReadPacer,
    round_leader: tokio::sync::Mutex<()>,
    /// Signals a new server or a `lookup_refusal`.
    change_signal: Notify,
}

impl Route {
    pub fn new(
        database_id: DatabaseId,
        server: ServerAddress,
        link: Arc<DatabaseLink>,
        pool: Arc<EndpointPool>,
        known_databases: Arc<Mutex<KnownDatabases>>,
    ) -> Self {
        let servers = known_databases.lock().servers.clone();
        let server_state = servers.get_state(&server.address);
        let state = State {
            endpoint: pool.get_endpoint(&server_state),
            server,
            server_state,
            previous_endpoint: None,
            connection: None,
            overflow: None,
            connection_count: 0,
            history_source: None,
            round: Round(0),
            failure_start: Instant::now(),
            last_failure_time: None,
            is_lookup_running: false,
            is_lookup_deferred: false,
            last_lookup_start: None,
            max_lookup_interval: MAX_LOOKUP_INTERVAL,
            lookup_refusal: None,
            token_refusal: None,
        };
        let followers = known_databases.lock().get_followers(database_id);
        Self {
            database_id,
            followers,
            replicas: Replicas::new(servers),
            link,
            _pool_membership: pool.membership.clone(),
            pool,
            read_backlog: ReadBacklog::default(),
            known_databases,
            latest_server: Arc::default(),
            state: Mutex::new(state),
            is_failing: AtomicBool::new(false),
            retry_budget: RetryBudget::default(),
            read_pacer: ReadPacer::new(),
            round_leader: tokio::sync::Mutex::new(()),
            change_signal: Notify::new(),
        }
    }

    /// Returns a route to the same database whose requests have other connections.
    pub fn create_bulk_route(&self) -> Self {
        let (link, pool) = (self.link.clone(), self.pool.get_bulk_pool());
        let known_databases = self.known_databases.clone();
        let route = Self::new(self.database_id, self.get_server(), link, pool, known_databases);
        Self {
            latest_server: self.latest_server.clone(),
            followers: self.followers.clone(),
            ..route
        }
    }

    pub fn get_controller(&self) -> &ControllerLink {
        self.link.get_current()
    }

    pub fn get_connection_count(&self) -> u64 {
        self.state.lock().connection_count
    }

    /// Records that a follower of the process `owner_id` has answered a read.
    pub fn record_history_source(&self, owner_id: Option<ProcessId>) {
        let mut state = self.state.lock();
        state.connection_count += u64::from(state.history_source != owner_id);
    }

    /// Returns the connection to the owner, unless it is closed or the last request has failed.
    pub fn get_working_connection(&self) -> Option<Connection> {
        let is_working = |it: &&Connection| !it.is_closed() && !self.is_failing.load(Relaxed);
        self.state.lock().connection.as_ref().filter(is_working).cloned()
    }

    pub fn get_server(&self) -> ServerAddress {
        self.state.lock().server.clone()
    }

    #[inline]
    pub fn get_server_state(&self) -> Arc<ServerState> {
        self.state.lock().server_state.clone()
    }

    /// Returns the call's slot in a congestion window of the owner, if it needs one.
    #[inline]
    fn request_slot(&self, retry: &Retry, connection: &Connection) -> Option<WindowSlot> {
        let demand = retry.demand?;
        if !retry.is_read {
            return Some(
                self.get_server_state()
                    .commit_window
                    .clone()
                    .request_commit_slot(demand, connection),
            );
        }
        let window = self.state.lock().server_state.read_window.clone();
        Some(window.request_slot(demand, connection))
    }

    /// Sends a request to the owner until it succeeds, fails permanently or times out.
    ///
    /// `create_request` is called for each attempt. Until `expected_wait` has passed, a slow
    /// response is no reason to ask the controller.
    #[inline]
    pub async fn call(
        self: &Arc<Self>,
        retry: &mut Retry,
        expected_wait: Duration,
        mut create_request: impl FnMut(&Retry) -> Request,
    ) -> Result<Response, ApiError> {
        loop {
            let (round, mut connection) = self.get_connection(retry).await;
            if retry.is_overflow && connection.is_ok() && self.pool.has_several_routes() {
                let overflow = Box::pin(self.get_overflow_connection(round, retry.deadline)).await;
                connection = overflow.map_or(connection, Ok);
            }
            let result = match connection {
                Ok(connection) => {
                    if retry.demand.is_some() && !retry.is_read && retry.was_throttled() {
                        Box::pin(wait_for_commit_credit(
                            self,
                            &connection,
                            create_request(retry),
                            retry.deadline,
                        ))
                        .await;
                    }
                    let mut slot = self.request_slot(retry, &connection);
                    if let Some(slot) = slot.as_mut().filter(|slot| slot.is_waiting())
                        && let Err(refusal) = slot.wait_for_admission(retry.deadline).await
                    {
                        Box::pin(sleep(LOCAL_REFUSAL_DELAY)).await;
                        return Err(refusal);
                    }
                    let mut response = connection.send(&create_request(retry), retry.deadline);
                    let check_overdue = |connection: &Connection| {
                        self.check_overdue_request(connection, retry.start_time + expected_wait)
                    };
                    retry.resend_time = (retry.failure_count > 0).then(Instant::now);
                    let result =
                        poll_fn(|context| response.poll_with_check(context, check_overdue)).await;
                    result.inspect(|_| slot.into_iter().for_each(WindowSlot::record_success))
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(response) => {
                    self.record_success();
                    self.retry_budget.record_success();
                    self.read_pacer.record_success(retry);
                    return Ok(response);
                }
                Err(error) => Box::pin(self.prepare_retry(round, error, retry)).await?,
            }
        }
    }

    #[inline]
    pub fn record_success(&self) {
        if self.is_failing.load(Relaxed) {
            self.is_failing.store(false, Relaxed);
            self.state.lock().lookup_refusal = None;
        }
    }

    /// Returns a connection to the presumed owner, and the round that a failed attempt ends.
    #[inline]
    pub async fn get_connection(
        self: &Arc<Self>,
        retry: &Retry,
    ) -> (Round, Result<Connection, ApiError>) {
        {
            let state = self.state.lock();
            if let Some(connection) = &state.connection
                && !connection.is_closed()
            {
                return (state.round, Ok(connection.clone()));
            }
        }
        Box::pin(self.connect(retry)).await
    }

    async fn connect(self: &Arc<Self>, retry: &Retry) -> (Round, Result<Connection, ApiError>) {
        loop {
            let change = self.change_signal.notified();
            let (round, endpoint) = {
                let state = self.state.lock();
                (state.round, state.endpoint.clone())
            };
            let check_periodically = async {
                while Instant::now() < retry.deadline {
                    sleep(CONNECT_CHECK_INTERVAL).await;
                    self.start_lookup(retry.start_time, LookupCause::Failure);
                }
                ApiError::unavailable(format!("{} did not accept a connection", endpoint.address))
            };
            let start_time = Instant::now();
            let result = tokio::select! {
                biased;
                result = self.get_controller().connect_to_server(&endpoint) => result,
                error = check_periodically => Err(error),
                () = change => match self.state.lock().lookup_refusal.clone() {
                    Some(refusal) => Err(refusal),
                    None => continue,
                },
            };
            let mut state = self.state.lock();
            if Arc::ptr_eq(&state.endpoint, &endpoint) {
                let failure = state.connection.as_ref().and_then(Connection::get_failure);
                let is_slow = start_time.elapsed() >= MIN_SERVER_WAIT;
                if failure.is_some_and(|error| is_slow || !is_silence_error(error)) {
                    state.last_failure_time = Some(Instant::now());
                }
                state.connection = result.as_ref().ok().cloned();
                if let Ok(connection) = &result {
                    state.connection_count += 1;
                    state.history_source = connection.get_peer_id();
                }
                return (round, result);
            }
        }
    }

    /// Returns `None` if the server of `round` accepts no such connection, or `round` has ended.
    async fn get_overflow_connection(&self, round: Round, deadline: Instant) -> Option<Connection> {
        let change = self.change_signal.notified();
        let endpoint = {
            let mut state = self.state.lock();
            let State { server_state, overflow, round: current_round, .. } = &mut *state;
            let link = overflow.get_or_insert_with(|| {
                let endpoint = self.pool.get_overflow_pool().get_endpoint(server_state);
                Box::new(OverflowLink::new(endpoint))
            });
            if *current_round != round || link.has_recent_failure() {
                return None;
            }
            if let Some(connection) = link.connection.as_ref().filter(|it| !it.is_closed()) {
                return Some(connection.clone());
            }
            link.endpoint.clone()
        };
        let connection = tokio::select! {
            biased;
            result = self.get_controller().connect_to_server(&endpoint) => result.ok(),
            () = sleep_until(deadline) => return None,
            () = change => return None,
        };
        let mut state = self.state.lock();
        let link = state.overflow.as_mut().filter(|it| Arc::ptr_eq(&it.endpoint, &endpoint))?;
        link.failure_time = connection.is_none().then(Instant::now);
        link.connection.clone_from(&connection);
        // The process of the first connection has the same history.
        let peer_id = state.connection.as_ref().and_then(Connection::get_peer_id);
        let is_other_peer = |it: &Connection| peer_id.is_none() || it.get_peer_id() != peer_id;
        state.connection_count += u64::from(connection.as_ref().is_some_and(is_other_peer));
        connection
    }

    /// Waits until the next attempt is due, or returns the call's final error.
    pub async fn prepare_retry(
        self: &Arc<Self>,
        round: Round,
        mut error: ApiError,
        retry: &mut Retry,
    ) -> Result<(), ApiError> {
        // That is final only if the application's own token is refused.
        if error.code == ErrorCode::Unauthenticated {
            match self.get_controller().renew_token().await {
                Ok(true) if !self.discard_stale_connection(round) => {
                    let message = format!("an exchanged token is refused: {}", error.message);
                    error = ApiError::unavailable(message);
                }
                Err(cause) => error = cause,
                Ok(_) => {}
            }
        }
        let throttling_deadline = (error.code == ErrorCode::Throttled && retry.uses_budget)
            .then(|| retry.record_throttling() + MAX_THROTTLING_DURATION);
        let is_budget_exhausted = throttling_deadline.is_some_and(|deadline| {
            let is_exempt = Instant::now() < deadline && self.is_catching_up();
            !is_exempt && !self.retry_budget.try_spend()
        });
        if is_budget_exhausted {
            self.read_pacer.record_final_refusal(&error);
        }
        if is_budget_exhausted || error.code == ErrorCode::LsnNotDurable {
            return Err(error);
        }
        let has_waited = retry.resend_time.take().is_some_and(|it| it.elapsed() >= MIN_SERVER_WAIT);
        if error.code == ErrorCode::Unavailable {
            // In a store outage, the same server refuses each attempt after a wait.
            let connection_count = self.get_connection_count();
            if has_waited && retry.failed_connection_count != Some(connection_count) {
                retry.record_recovery();
            }
            retry.failed_connection_count.get_or_insert(connection_count);
        }
        let mut failure_start = retry.record_failure();
        if error.code == ErrorCode::Throttled {
            failure_start = retry.record_throttling() + retry.pacing_duration.unwrap_or_default();
        }
        let mut pacing_start = None;
        let may_redirect_at_once = retry.failure_count <= MAX_IMMEDIATE_REDIRECTS;
        let step = async {
            match error.code {
                ErrorCode::Unavailable => {
                    self.finish_round(round, &error, failure_start, may_redirect_at_once).await
                }
                ErrorCode::Throttled => {
                    self.read_pacer.record_refusal();
                    sleep(self.generate_delay(failure_start, &error)).await;
                    if !retry.is_read {
                        return Ok(());
                    }
                    pacing_start = Some(Instant::now());
                    let wait = self.read_pacer.wait_for_token(&error, retry);
                    match throttling_deadline {
                        Some(deadline) => {
                            timeout_at(deadline, wait).await.map_err(|_| error.clone())
                        }
                        None => wait.map(Ok).await,
                    }
                }
                ErrorCode::Unauthenticated | ErrorCode::PermissionDenied
                    if self.discard_stale_connection(round) =>
                {
                    Ok(())
                }
                _ => Err(error.clone()),
            }
        };
        if error.is_retryable() { retry.run_step(step, &error).await } else { step.await }?;
        if let Some(start_time) = pacing_start {
            *retry.pacing_duration.get_or_insert_default() += start_time.elapsed();
        }
        Ok(())
    }

    fn is_catching_up(&self) -> bool {
        self.state.lock().last_failure_time.is_some_and(|time| time.elapsed() < CATCH_UP_PERIOD)
    }

    /// Returns whether the connection to the owner has a token that has been replaced.
    pub fn has_stale_connection(&self) -> bool {
        let token = self.get_controller().connector.get_token();
        self.state.lock().connection.as_ref().is_some_and(|it| !it.has_token(&token))
    }

    /// Moves later requests to a connection with the current token. After a failure, they keep the former.
    pub async fn replace_stale_connection(&self) -> Result<(), ApiError> {
        if self.has_stale_connection() {
            let (round, endpoint) = {
                let state = self.state.lock();
                (state.round, state.endpoint.clone())
            };
            self.get_controller().connect_to_server(&endpoint).await?;
            self.discard_stale_connection(round);
        }
        Ok(())
    }

    /// Returns whether a new attempt would use another connection, with a newer token.
    fn discard_stale_connection(&self, round: Round) -> bool {
        let token = self.get_controller().connector.get_token();
        let mut state = self.state.lock();
        let discard = |slot: &mut Option<Connection>| slot.take_if(|it| !it.has_token(&token));
        let overflow = state.overflow.as_mut().and_then(|link| discard(&mut link.connection));
        if discard(&mut state.connection).or(overflow).is_some() {
            state.round.0 += 1;
        }
        state.round != round
    }

    async fn finish_round(
        self: &Arc<Self>,
        round: Round,
        error: &ApiError,
        request_failure_start: Instant,
        may_redirect_at_once: bool,
    ) -> Result<(), ApiError> {
        let _leader = self.round_leader.lock().await;
        let change = self.change_signal.notified();
        let (failure_start, redirect) = {
            let mut state = self.state.lock();
            if let Some(refusal) = &state.lookup_refusal {
                return Err(refusal.clone());
            }
            if !is_silence_error(error) {
                state.last_failure_time = Some(Instant::now());
            }
            if state.round != round {
                return Ok(());
            }
            if !self.is_failing.swap(true, Relaxed) {
                state.failure_start = Instant::now();
            }
            let hint =
                error.owner.as_deref().cloned().or_else(|| self.latest_server.lock().clone());
            let redirect = hint.filter(|owner| *owner != state.server);
            (state.failure_start.min(request_failure_start), redirect)
        };
        let are_hints_trusted = failure_start.elapsed() < HINT_TIMEOUT;
        if error.owner.is_none() || !are_hints_trusted {
            self.start_lookup(failure_start, LookupCause::Failure);
            if let Some((token, refusal)) = self.state.lock().token_refusal.as_deref()
                && *token == self.get_controller().connector.get_token()
            {
                return Err(refusal.clone());
            }
        }
        if redirect.is_none() || !may_redirect_at_once {
            tokio::select! {
                biased;
                () = change => {}
                () = sleep(self.generate_delay(failure_start, error)) => {}
            }
        }
        let mut state = self.state.lock();
        if let Some(owner) = redirect.filter(|_| state.round == round) {
            self.set_server(&mut state, owner);
        }
        state.round.0 += 1;
        Ok(())
    }

    fn generate_delay(&self, failure_start: Instant, error: &ApiError) -> Duration {
        generate_retry_delay(&self.get_controller().connector.environment, failure_start, error)
    }

    fn set_server(&self, state: &mut State, server: ServerAddress) {
        if server.address != state.server.address {
            state.server_state = self.known_databases.lock().servers.get_state(&server.address);
            let endpoint = self.pool.get_endpoint(&state.server_state);
            let previous_endpoint = std::mem::replace(&mut state.endpoint, endpoint);
            if let Some(unused_endpoint) = state.previous_endpoint.replace(previous_endpoint) {
                self.pool.release_endpoint(unused_endpoint);
            }
            if let Some(link) = state.overflow.take() {
                self.pool.get_overflow_pool().release_endpoint(link.endpoint);
            }
            (state.connection, state.is_lookup_deferred) = (None, false);
            state.last_failure_time = Some(Instant::now());
            state.round.0 += 1;
            self.change_signal.notify_waiters();
        }
        self.known_databases.lock().set_server(self.database_id, &server);
        if server != state.server {
            *self.latest_server.lock() = Some(server.clone());
        }
        state.server = server;
    }
}
