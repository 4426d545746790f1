//! The client's end of a connection: pipelined, multiplexed and paced by credits.
//!
//! Callers encode requests under a lock, and one task per connection does all I/O, so requests
//! submitted between two runs of that task share one system call. No request has a timer of its
//! own: the task ticks while requests are in flight, expires the overdue ones and pings a silent
//! [`Peer`]. An idle connection has no timer.
//!
//! Invariants:
//! - Once `failure` is set, every request has a result and new ones fail at once.
//! - The task ends when the connection fails, or when the last handle and response are dropped.

mod connect_limiter;
mod peer;
mod request_table;
mod task;

use std::{
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, Waker},
    time::Duration,
};

use pagestore_platform::Environment;
use pagestore_platform::sync::Mutex;
use pagestore_types::{ApiError, DatabaseId, ProcessId, Secret};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

pub use self::{
    peer::{AtomicTime, Peer},
    task::is_silence_error,
};
use self::{request_table::RequestTable, task::ConnectionTask};
use crate::{
    Authenticator, CallHeader, ConnectionLimits, Request, Response,
    control::{ControllerRequest, ServerRequest},
    frame::create_transport_error,
    handshake::{Welcome, exchange_hello},
};

/// Bounds the TCP, TLS and protocol handshakes together. It outlasts one SYN retransmission.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

struct State {
    requests: RequestTable,
    task_waker: Option<Waker>,
}

struct Shared {
    environment: Environment,
    address: String,
    peer: Arc<Peer>,
    token: Secret,
    limits: ConnectionLimits,
    peer_id: Option<ProcessId>,
    store_locations: Vec<u32>,
    failure: OnceLock<ApiError>,
    state: Mutex<State>,
}

impl Shared {
    fn fail_connection(&self, error: ApiError) {
        let mut state = self.state.lock();
        state.requests.fail_requests(self.failure.get_or_init(|| error));
        if let Some(waker) = state.task_waker.take() {
            waker.wake();
        }
    }
}

/// Closes the connection when it is dropped.
struct Handle(Arc<Shared>);

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.fail_connection(create_transport_error("closed by the client"));
    }
}

/// An authenticated connection to one node. Clones share it. It does not reconnect.
#[derive(Clone)]
pub struct Connection(Arc<Handle>);

impl Connection {
    /// Connects to `host:port` and spawns the connection's task on the current runtime.
    pub async fn connect(
        environment: &Environment,
        address: &str,
        token: &Secret,
    ) -> Result<Self, ApiError> {
        Self::connect_with_process_id(environment, address, token, None).await
    }

    /// Connects one node to another. Fails with `permission_denied` if their stores differ.
    pub async fn connect_as_node(
        environment: &Environment,
        address: &str,
        authenticator: &Authenticator,
    ) -> Result<Self, ApiError> {
        let (token, process_id) =
            (&authenticator.get_admin_token().get_secret(), authenticator.get_process_id());
        let connection =
            Self::connect_with_process_id(environment, address, token, process_id).await?;
        let result = authenticator.verify_peer(connection.get_peer_id()).await;
        result.map_err(|error| prefix_address(address, error))?;
        authenticator.store_locations.add_locations(connection.get_store_locations());
        Ok(connection)
    }

    /// Like [`Self::connect`], but fails with `permission_denied` if the store of the node lacks
    /// `process_id`.
    pub async fn connect_with_process_id(
        environment: &Environment,
        address: &str,
        token: &Secret,
        process_id: Option<ProcessId>,
    ) -> Result<Self, ApiError> {
        Self::connect_to_peer(environment, address, token, process_id, Arc::default()).await
    }

    pub(crate) async fn connect_to_peer(
        environment: &Environment,
        address: &str,
        token: &Secret,
        process_id: Option<ProcessId>,
        peer: Arc<Peer>,
    ) -> Result<Self, ApiError> {
        let attempt = peer.connect_limiter.begin_attempt().await?;
        let handshake = async {
            let connect_result = environment.network.connect(address).await;
            let mut stream = connect_result.map_err(create_transport_error)?;
            let welcome = exchange_hello(&mut *stream, token, process_id).await;
            Ok(welcome.map(|welcome| (stream, welcome)))
        };
        let duration = CONNECT_TIMEOUT + 2 * peer.estimate_delay();
        let result = (timeout(duration, handshake).await)
            .unwrap_or_else(|_| {
                Err(create_transport_error(format!("no handshake within {duration:.0?}")))
            })
            .map_err(|error| prefix_address(address, error));
        attempt.finish_attempt(result.as_ref().err());
        let (stream, Welcome { limits, process_id: peer_id, store_locations, .. }) =
            result?.map_err(|error| prefix_address(address, error))?;
        peer.record_received_bytes();
        // Such a node ignores request fields that it does not know, such as `is_dry_run`.
        let store_locations = store_locations.ok_or_else(|| {
            ApiError::invalid_argument(format!(
                "the node at {address} runs a release before 0.3.0, which is not supported; upgrade it"
            ))
        })?;
        let state = Mutex::new(State { requests: RequestTable::new(limits), task_waker: None });
        let shared = Arc::new(Shared {
            environment: environment.clone(),
            address: address.into(),
            peer,
            token: token.clone(),
            limits,
            peer_id,
            store_locations,
            failure: OnceLock::new(),
            state,
        });
        tokio::spawn(ConnectionTask::new(shared.clone(), stream).run());
        Ok(Self(Arc::new(Handle(shared))))
    }

    fn get_shared(&self) -> &Shared {
        &self.0.0
    }

    pub fn get_address(&self) -> &str {
        &self.get_shared().address
    }

    pub(crate) fn get_store_locations(&self) -> &[u32] {
        &self.get_shared().store_locations
    }

    /// Returns the process id of the node, if it has a [`StoreBinding`](crate::StoreBinding).
    pub fn get_peer_id(&self) -> Option<ProcessId> {
        self.get_shared().peer_id
    }

    pub fn get_limits(&self) -> ConnectionLimits {
        self.get_shared().limits
    }

    /// Returns whether the connection was authenticated with `token`.
    pub fn has_token(&self, token: &Secret) -> bool {
        self.get_shared().token == *token
    }

    pub fn is_closed(&self) -> bool {
        self.get_shared().failure.get().is_some()
    }

    /// Returns why the connection has closed, if it has.
    pub fn get_failure(&self) -> Option<&ApiError> {
        self.get_shared().failure.get()
    }

    /// Submits a request. Commits are sent in call order, as credit allows.
    ///
    /// The result is `unavailable` if the connection fails or if `deadline` passes, which is
    /// noticed within 250 ms. The request may have been executed in both cases.
    pub fn send(&self, request: &Request, deadline: Instant) -> PendingResponse {
        let shared = self.get_shared();
        let mut state = shared.state.lock();
        let index = match shared.failure.get() {
            Some(error) => state.requests.insert_failure(error.clone()),
            None => state.requests.insert_request(request, deadline),
        };
        let task_waker = state.task_waker.take();
        drop(state);
        if let Some(waker) = task_waker {
            waker.wake();
        }
        PendingResponse { connection: self.clone(), index: Some(index) }
    }

    /// Returns for how long the node has sent nothing since a ping. It sends that ping unless one is
    /// unanswered, or no request is.
    pub fn probe_silence(&self) -> Duration {
        let mut state = self.get_shared().state.lock();
        if let Some(ping_time) = state.requests.ping_time {
            return ping_time.elapsed();
        }
        if state.requests.has_sent_requests() {
            state.requests.send_liveness_ping();
            state.task_waker.take().into_iter().for_each(Waker::wake);
        }
        Duration::ZERO
    }

    /// Sends a control message to a page server and decodes its result.
    pub async fn call_server<T: DeserializeOwned>(
        &self,
        database_id: DatabaseId,
        request: ServerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        let request = Request::Server { database_id, request: Box::new(request) };
        self.send_call(request, timeout).await?.decode_json()
    }

    /// Sends a control message to the controller and decodes its result.
    pub async fn call_controller<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        let request = Request::Controller(Box::new(request));
        self.send_call(request, timeout).await?.decode_json()
    }

    /// Sends `request`, and again with each fencing number that the node answers with.
    pub async fn send_call(
        &self,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, ApiError> {
        self.send_confirmed_call(request, timeout, || async { Ok(()) }).await
    }

    /// Like [`Self::send_call`], but `confirm_caller` runs before each use of a fencing number. A change
    /// that begins after it has returned therefore has a higher number.
    pub async fn send_confirmed_call<F: Future<Output = Result<(), ApiError>>>(
        &self,
        request: Request,
        timeout: Duration,
        confirm_caller: impl Fn() -> F,
    ) -> Result<Response, ApiError> {
        let mut header = CallHeader::new(&self.get_shared().environment);
        let deadline = Instant::now() + timeout;
        loop {
            let response = self.send(&header.create_attempt(request.clone()), deadline).await?;
            if let Some(response) = header.handle_response(response, deadline)? {
                return Ok(response);
            }
            confirm_caller().await?;
        }
    }
}

fn prefix_address(address: &str, error: ApiError) -> ApiError {
    ApiError { message: format!("{address}: {}", error.message), ..error }
}

/// The future result of a request. Dropping it does not withdraw a request that has been sent.
#[must_use]
pub struct PendingResponse {
    connection: Connection,
    /// `None` once the result has been returned.
    index: Option<usize>,
}

impl PendingResponse {
    /// Polls for the result. Once the request has waited for about 750 ms, the task is woken every
    /// 250 ms and this calls `check_overdue`, whose error ends the wait. A request that waits for
    /// credit is woken only while its queue does not advance.
    #[inline]
    pub fn poll_with_check(
        &mut self,
        context: &mut Context<'_>,
        check_overdue: impl FnOnce(&Connection) -> Result<(), ApiError>,
    ) -> Poll<Result<Response, ApiError>> {
        let index = self.index.expect("a PendingResponse is not polled after completion");
        let mut state = self.connection.get_shared().state.lock();
        let poll = state.requests.poll_result(index, context.waker());
        if poll.is_ready() {
            self.index = None;
        } else if state.requests.is_overdue(index) {
            drop(state);
            check_overdue(&self.connection)?;
        }
        poll
    }
}

impl Future for PendingResponse {
    type Output = Result<Response, ApiError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_with_check(context, |_| Ok(()))
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        if let Some(index) = self.index {
            self.connection.get_shared().state.lock().requests.release_slot(index);
        }
    }
}
