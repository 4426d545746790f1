//! The client's end of a connection: pipelined, multiplexed and paced by credits.
//!
//! Callers encode requests under a lock, and one task per connection does all I/O, so requests
//! submitted between two runs of that task share one system call. No request has a timer of its
//! own: the task ticks while requests are in flight, expires the overdue ones and pings a silent
//! peer. An idle connection has no timer.
//!
//! Invariants:
//! - Once `failure` is set, every request has a result and new ones fail at once.
//! - The task ends when the connection fails, or when the last handle and response are dropped.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, Waker},
    time::Duration,
};

use pagestore_platform::{Environment, Stream};
use pagestore_types::{ApiError, DatabaseId, ErrorCode};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::{
    ConnectionLimits, FrameReader, FrameWriter, MAX_RESPONSE_FRAME_BYTES, Request, RequestId,
    Response, Secret,
    control::{ControllerRequest, ServerRequest},
    frame::create_transport_error,
    handshake::initiate_handshake,
    request_table::{PING_REQUEST_ID, RequestTable},
};

/// Bounds the TCP, TLS and protocol handshakes together. It outlasts one SYN retransmission.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The resolution of request deadlines, and the silence after which the peer is pinged.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Silence is counted in ticks, so that a suspended client does not blame its peer.
const MAX_SILENT_TICKS: u32 = 6;

struct State {
    requests: RequestTable,
    task_waker: Option<Waker>,
}

struct Shared {
    address: String,
    token: Secret,
    limits: ConnectionLimits,
    failure: OnceLock<ApiError>,
    state: Mutex<State>,
}

impl Shared {
    fn fail(&self, error: ApiError) {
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
        self.0.fail(create_transport_error("closed by the client"));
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
        let handshake = async {
            let connect_result = environment.network.connect(address).await;
            let mut stream = connect_result.map_err(create_transport_error)?;
            let limits = initiate_handshake(&mut *stream, token).await?;
            Ok((stream, limits))
        };
        let (stream, limits) = timeout(CONNECT_TIMEOUT, handshake)
            .await
            .unwrap_or_else(|_| {
                Err(create_transport_error(format!("no handshake within {CONNECT_TIMEOUT:?}")))
            })
            .map_err(|error| prefix_address(address, error))?;
        let state = Mutex::new(State { requests: RequestTable::new(limits), task_waker: None });
        let shared = Arc::new(Shared {
            address: address.into(),
            token: token.clone(),
            limits,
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

    /// Sends a control message to a page server and decodes its result.
    pub async fn call_server<T: DeserializeOwned>(
        &self,
        database_id: DatabaseId,
        request: ServerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        let request = Request::Server { database_id, request: Box::new(request) };
        self.send(&request, Instant::now() + timeout).await?.decode_json()
    }

    /// Sends a control message to the controller and decodes its result.
    pub async fn call_controller<T: DeserializeOwned>(
        &self,
        request: ControllerRequest,
        timeout: Duration,
    ) -> Result<T, ApiError> {
        let request = Request::Controller(Box::new(request));
        self.send(&request, Instant::now() + timeout).await?.decode_json()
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
    /// 250 ms and this calls `check_overdue`, whose error ends the wait.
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

struct ConnectionTask {
    shared: Arc<Shared>,
    stream: Box<dyn Stream>,
    input: FrameReader,
    output: FrameWriter,
    is_output_blocked: bool,
    tick_timer: Pin<Box<Sleep>>,
    is_ticking: bool,
    received_bytes_at_last_tick: u64,
    /// Whether the peer has drained a full socket since the last tick. It shows liveness while a
    /// ping waits behind a large commit. Other writes show nothing: the kernel accepts them.
    has_drained_socket: bool,
    silent_tick_count: u32,
}

impl ConnectionTask {
    fn new(shared: Arc<Shared>, stream: Box<dyn Stream>) -> Self {
        Self {
            shared,
            stream,
            input: FrameReader::new(MAX_RESPONSE_FRAME_BYTES),
            output: FrameWriter::new(),
            is_output_blocked: false,
            tick_timer: Box::pin(sleep(TICK_INTERVAL)),
            is_ticking: false,
            received_bytes_at_last_tick: 0,
            has_drained_socket: false,
            silent_tick_count: 0,
        }
    }

    async fn run(mut self) {
        let error = poll_fn(|context| match self.make_progress(context) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        })
        .await;
        self.shared.fail(prefix_address(&self.shared.address, error));
    }

    /// Does all work that is possible now, and registers for a wake-up when there is more.
    fn make_progress(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        self.read_responses(context)?;
        while self.is_ticking && self.tick_timer.as_mut().poll(context).is_ready() {
            self.handle_tick()?;
        }
        self.write_requests(context)
    }

    fn read_responses(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        while let Poll::Ready(frame) = self.input.poll_frame(context, &mut self.stream) {
            let frame = frame
                .map_err(|error| ApiError { code: ErrorCode::Unavailable, ..error })?
                .ok_or_else(|| create_transport_error("closed by the peer"))?;
            let request_id = frame.request_id;
            let result = Response::decode(frame).map_err(create_transport_error)?;
            match (request_id, result) {
                (PING_REQUEST_ID, _) => {}
                // The error concerns one frame at most, so the other requests remain retryable.
                (RequestId::CONNECTION, Err(error)) => return Err(create_transport_error(error)),
                (_, result) => {
                    self.shared.state.lock().requests.complete_request(request_id, result)?;
                }
            }
        }
        Ok(())
    }

    fn write_requests(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        loop {
            let mut state = self.shared.state.lock();
            if let Some(error) = self.shared.failure.get() {
                return Err(error.clone());
            }
            if self.output.is_empty() {
                std::mem::swap(&mut self.output, &mut state.requests.output);
            }
            state.task_waker.get_or_insert_with(|| context.waker().clone());
            let has_sent_requests = state.requests.has_sent_requests();
            drop(state);

            if has_sent_requests && !self.is_ticking {
                self.is_ticking = true;
                self.tick_timer.as_mut().reset(Instant::now() + TICK_INTERVAL);
                if self.tick_timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            let queued_bytes = self.output.get_queued_bytes();
            let was_blocked = self.is_output_blocked;
            self.is_output_blocked =
                self.output.poll_flush(context, &mut self.stream)?.is_pending();
            self.has_drained_socket |= was_blocked && self.output.get_queued_bytes() < queued_bytes;
            // Only a blocked write can have left earlier requests in the table.
            if self.is_output_blocked || !was_blocked {
                return Ok(());
            }
        }
    }

    fn handle_tick(&mut self) -> Result<(), ApiError> {
        let received_bytes = self.input.get_received_bytes();
        let is_peer_alive = std::mem::take(&mut self.has_drained_socket)
            || received_bytes != self.received_bytes_at_last_tick;
        self.received_bytes_at_last_tick = received_bytes;

        let now = Instant::now();
        let requests = &mut self.shared.state.lock().requests;
        requests.handle_tick(now, &self.shared.address);
        self.is_ticking = requests.has_sent_requests();
        let is_silent = self.is_ticking && !is_peer_alive;
        self.silent_tick_count = if is_silent { self.silent_tick_count + 1 } else { 0 };
        match self.silent_tick_count {
            1 => requests.output.push_request(PING_REQUEST_ID, &Request::Ping),
            MAX_SILENT_TICKS => {
                let silence = TICK_INTERVAL * MAX_SILENT_TICKS;
                return Err(create_transport_error(format!("no response for {silence:?}")));
            }
            _ => {}
        }
        if self.is_ticking {
            self.tick_timer.as_mut().reset(now + TICK_INTERVAL);
        }
        Ok(())
    }
}

impl Drop for ConnectionTask {
    fn drop(&mut self) {
        self.shared.fail(create_transport_error("the runtime of the connection has stopped"));
    }
}
