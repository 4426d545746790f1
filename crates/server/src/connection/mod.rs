//! Serves one authenticated connection in one task.
//!
//! The task runs in *turns*. A turn reads a batch of requests, answers those that need no waiting,
//! polls the futures of the others, and sends all responses in one vectored write. A cached read
//! therefore costs one read and one write system call, and no timer, spawn or lock.
//!
//! Invariants:
//! - A turn does about one quantum of work. The task then yields until the reactor has polled
//!   its sockets and served the other connections.
//! - Every turn polls `pending`, even if the client does not read. Storage operations thus finish
//!   and release their gate guards, and only plain bytes wait for the socket.
//! - While a quantum of output is unsent, no request is read and no fetch starts.
//! - Otherwise input stops only briefly, for a large frame while the server has no buffer memory.
//!   A paused database thus delays no ping and no other database.
//! - Requests in flight and their record bytes stay within [`ConnectionLimits`].
//!
//! [`ConnectionLimits`]: pagestore_protocol::ConnectionLimits

mod attachment_cache;
mod commit_assembly;
mod large_frames;
mod long_reads;
mod metered_stream;
mod poll_quota;
mod reads;
mod timeouts;
mod writes;

use std::{
    future::poll_fn,
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
    task::{Context, Poll, ready},
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagestore_node::{AuthenticatedConnection, close_with_error};
use pagestore_protocol::{
    Frame, FrameReader, FrameWriter, MAX_REQUEST_FRAME_BYTES, Principal, Request, RequestId,
    Response,
};
use pagestore_types::{ApiError, DatabaseId};
use tokio::{task::yield_now, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use self::{
    attachment_cache::AttachmentCache,
    commit_assembly::CommitAssembler,
    long_reads::LongReads,
    metered_stream::MeteredStream,
    reads::{ReadEvent, ReadState},
    timeouts::ActivityMonitor,
    writes::{WriteEvent, WriteState},
};
use crate::{
    balancer::ConnectionLoad,
    buffer_budget::BufferAccount,
    control::start_control_request,
    metrics::ReactorMetrics,
    state::{ATTACH_TIMEOUT, ServerState},
    token_lifetime::run_while_token_is_valid,
};

/// The work of a turn after the connection has waited, in bytes of requests and pages. A burst of
/// 32 pages of 8 KiB fits. `journal/network-runtime.md` has the measurements for both quanta.
const BURST_QUANTUM_BYTES: usize = 320 << 10;
/// The work of a turn that continues an unfinished one: one byte per nanosecond that the connection
/// waited for it, within this range. On a quiet reactor, a connection that floods, scans or
/// bulk-loads delays the others by one short turn. On a busy one it keeps its share of the time.
const BACKLOG_QUANTUM_BYTES: RangeInclusive<usize> = 64 << 10..=512 << 10;
/// A larger frame needs buffer memory beyond the free allowance of its connection.
const MAX_READ_BYTES: usize = 64 << 10;
/// The fixed cost of a request, in the unit of a quantum.
const REQUEST_COST_BYTES: usize = 1024;
/// The cost of advancing the fetch of one page: starting its I/O, or decoding what has arrived.
const PAGE_POLL_COST_BYTES: usize = 8 << 10;

/// The result of a future in [`Connection::pending`].
enum Event {
    Read(ReadEvent),
    Write(WriteEvent),
    Response(RequestId, Result<Response, ApiError>),
}

/// Why a turn does not simply wait for the next event.
enum TurnOutcome {
    Backlog,
    /// The connection must move to the reactor with this index.
    Migration(usize),
    Closed,
}

struct Connection {
    server: Arc<ServerState>,
    metrics: Arc<ReactorMetrics>,
    reactor_index: usize,
    load: ConnectionLoad,
    principal: Principal,
    stream: MeteredStream,
    input: FrameReader,
    /// Since when no large frame could be admitted.
    input_pause_start: Option<Instant>,
    output: FrameWriter,
    /// The requests that are waiting for storage, an attach, an LSN or another runtime.
    pending: FuturesUnordered<BoxFuture<'static, Event>>,
    attachments: AttachmentCache,
    reads: ReadState,
    long_reads: LongReads,
    writes: WriteState,
    assembler: CommitAssembler,
    activity: ActivityMonitor,
    buffer_account: BufferAccount,
    turn_start: Instant,
    turn_cost_bytes: usize,
    quantum_bytes: usize,
    /// When the previous turn ended, if it left work unfinished.
    backlog_time: Option<Instant>,
}

/// Serves `connection` until the client closes it, it fails or it times out.
pub(crate) async fn serve_connection(
    server: Arc<ServerState>,
    connection: AuthenticatedConnection,
) {
    let metrics = server.request_metrics.get_reactor(connection.runtime_index);
    let _open_connection = metrics.count_connection();
    let mut migration = Box::new(Connection::new(server, connection)).serve_on_reactor().await;
    // This task stays behind, so that aborting it still ends the connection.
    while let Some(connection) = migration {
        let runtime = connection.server.reactors[connection.reactor_index].runtime.clone();
        let task = AbortOnDropHandle::new(runtime.spawn(connection.serve_on_reactor()));
        migration = task.await.ok().flatten();
    }
}

impl Connection {
    fn new(server: Arc<ServerState>, connection: AuthenticatedConnection) -> Self {
        let reactor_index = connection.runtime_index;
        Self {
            metrics: server.request_metrics.get_reactor(reactor_index),
            reactor_index,
            load: ConnectionLoad::new(server.reactors[reactor_index].load.clone(), false),
            principal: connection.principal,
            stream: MeteredStream::new(connection.stream),
            input: FrameReader::new(MAX_REQUEST_FRAME_BYTES).with_max_read_bytes(MAX_READ_BYTES),
            input_pause_start: None,
            output: FrameWriter::new(),
            pending: FuturesUnordered::new(),
            attachments: AttachmentCache::default(),
            reads: ReadState::default(),
            long_reads: LongReads::default(),
            writes: WriteState::default(),
            assembler: CommitAssembler::default(),
            activity: ActivityMonitor::new(server.settings.idle_timeout),
            buffer_account: BufferAccount::new(server.buffer_budget.clone()),
            turn_start: Instant::now(),
            turn_cost_bytes: 0,
            quantum_bytes: BURST_QUANTUM_BYTES,
            backlog_time: None,
            server,
        }
    }

    /// Runs turns until the connection ends, or returns it if it must move to another reactor.
    async fn serve_on_reactor(mut self: Box<Self>) -> Option<Box<Self>> {
        self.activity.restart_timer();
        loop {
            match poll_fn(|context| self.poll_turn(context)).await {
                Ok(TurnOutcome::Backlog) => {
                    // If `pending` has woken this task, one yield returns before any socket is polled.
                    if !self.pending.is_empty() {
                        yield_now().await;
                    }
                    yield_now().await;
                }
                Ok(TurnOutcome::Migration(reactor_index)) => {
                    self.assign_reactor(reactor_index);
                    return Some(self);
                }
                Ok(TurnOutcome::Closed) => return None,
                Err(error) => {
                    tracing::debug!(%error, principal = %self.principal, "closing a connection");
                    Box::pin(self.close(error)).await;
                    return None;
                }
            }
        }
    }

    /// The socket registers itself with the new reactor in the next turn. The timers and disk reads
    /// of pending requests stay on the old one, and wake the new task from there.
    fn assign_reactor(&mut self, reactor_index: usize) {
        self.metrics.count_migration();
        self.reactor_index = reactor_index;
        self.metrics = self.server.request_metrics.get_reactor(reactor_index);
        self.load = ConnectionLoad::new(self.server.reactors[reactor_index].load.clone(), true);
    }

    /// Abandons the requests in flight at once, and returns the future that reports `error`.
    fn close(self, error: ApiError) -> impl Future<Output = ()> {
        let Self { stream, output, .. } = self;
        async move { close_with_error(stream.into_inner(), output, &error).await }
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<Result<TurnOutcome, ApiError>> {
        self.turn_start = Instant::now();
        self.turn_cost_bytes = 0;
        self.quantum_bytes = self.backlog_time.map_or(BURST_QUANTUM_BYTES, |backlog_time| {
            let wait_ns = (self.turn_start - backlog_time).as_nanos() as usize;
            wait_ns.clamp(*BACKLOG_QUANTUM_BYTES.start(), *BACKLOG_QUANTUM_BYTES.end())
        });
        self.stream.reset_quota(self.quantum_bytes);
        self.reads.poll_quota.reset(self.quantum_bytes / PAGE_POLL_COST_BYTES);
        // Earlier requests go first, so that a stream of new ones cannot starve them.
        self.start_fetches();
        self.continue_long_reads();
        let input_state = self.poll_input(context)?;
        self.poll_pending(context);
        let output_state = self.poll_output(context)?;
        let turn_end = Instant::now();
        self.record_cached_reads(turn_end);
        if let Some(activity) = &self.server.reactors[self.reactor_index].activity {
            activity.notify_one();
        }
        self.buffer_account.set_usage(self.get_retained_bytes());
        self.poll_timeouts(context)?;
        let has_backlog = match input_state {
            Poll::Ready(ControlFlow::Break(())) if output_state.is_ready() => {
                return Poll::Ready(Ok(TurnOutcome::Closed));
            }
            _ if self.stream.has_deferred_io() || self.reads.poll_quota.has_deferred_poll() => true,
            _ => {
                output_state.is_ready()
                    && (input_state.is_ready()
                        || self.can_start_fetch()
                        || !self.long_reads.queue.is_empty())
            }
        };
        // A full socket does not end a backlog.
        self.backlog_time = (has_backlog || output_state.is_pending()).then_some(turn_end);
        match self.load.record_turn(self.turn_start, turn_end) {
            Some(reactor_index) => Poll::Ready(Ok(TurnOutcome::Migration(reactor_index))),
            None if has_backlog => Poll::Ready(Ok(TurnOutcome::Backlog)),
            None => Poll::Pending,
        }
    }

    fn has_quantum_left(&self) -> bool {
        self.turn_cost_bytes < self.quantum_bytes
            && self.output.get_queued_bytes() < self.quantum_bytes
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<ControlFlow<()>, ApiError>> {
        while self.has_quantum_left() {
            if let Some(frame) = self.input.take_buffered_frame()? {
                self.turn_cost_bytes += REQUEST_COST_BYTES + frame.payload.len();
                self.activity.record_progress(self.turn_start);
                self.handle_frame(&frame);
                continue;
            }
            ready!(self.poll_frame_admission());
            if !ready!(self.input.poll_receive(context, &mut self.stream))? {
                return Poll::Ready(Ok(ControlFlow::Break(())));
            }
        }
        Poll::Ready(Ok(ControlFlow::Continue(())))
    }

    fn poll_pending(&mut self, context: &mut Context<'_>) {
        while !self.pending.is_empty()
            && let Poll::Ready(Some(event)) = self.pending.poll_next_unpin(context)
        {
            self.activity.record_progress(self.turn_start);
            match event {
                Event::Read(event) => self.handle_read_event(event),
                Event::Write(event) => self.handle_write_event(event),
                Event::Response(request_id, result) => self.send_result(request_id, &result),
            }
        }
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ApiError>> {
        let queued_bytes = self.output.get_queued_bytes();
        let state = self.output.poll_flush(context, &mut self.stream);
        if self.output.get_queued_bytes() < queued_bytes {
            self.activity.record_progress(self.turn_start);
        }
        state
    }

    fn handle_frame(&mut self, frame: &Frame) {
        let result = Request::decode(frame).and_then(|request| {
            self.principal
                .authorize(request.get_required_permission(), &self.server.environment)?;
            self.dispatch_request(frame.request_id, request)
        });
        if let Err(error) = result {
            self.refuse_frame(frame, error);
        }
    }

    fn refuse_frame(&mut self, frame: &Frame, error: ApiError) {
        if frame.is_commit_part() {
            self.assembler.refuse(frame.request_id, error);
        } else {
            self.assembler.discard(frame.request_id);
            self.send_error(frame.request_id, &error);
        }
    }

    fn dispatch_request(
        &mut self,
        request_id: RequestId,
        request: Request,
    ) -> Result<(), ApiError> {
        if !matches!(request, Request::Ping) {
            self.check_request_count()?;
        }
        match request {
            Request::Ping => self.output.push_response(request_id, &Response::Pong),
            Request::ReadPages(read) => self.start_read(request_id, read)?,
            Request::CommitPart { database_id, batch } => {
                self.assembler.add_part(&self.server, request_id, database_id, batch)?;
            }
            Request::Commit(commit) => self.start_commit(request_id, commit)?,
            Request::OpenWriter { database_id, token } => {
                self.start_open_writer(request_id, database_id, token);
            }
            Request::GetStatus { database_id } => {
                self.respond_later(request_id, get_status(self.server.clone(), database_id));
            }
            Request::Server { database_id, request } => {
                let response =
                    start_control_request(&self.server, self.principal, database_id, *request)?;
                self.respond_later(request_id, response);
            }
            Request::Controller(_) => {
                return Err(ApiError::invalid_argument(format!(
                    "the request is for a controller, but this is page server {}",
                    self.server.settings.id
                )));
            }
        }
        Ok(())
    }

    fn count_requests_in_flight(&self) -> usize {
        self.pending.len()
            + self.reads.count_queued_reads()
            + self.long_reads.queue.len()
            + self.writes.count_queued_writes()
    }

    fn check_request_count(&self) -> Result<(), ApiError> {
        let limit = self.server.limits.max_requests_in_flight;
        if self.count_requests_in_flight() < limit {
            return Ok(());
        }
        Err(ApiError::throttled(format!(
            "the connection has reached max_requests_in_flight {limit}"
        )))
    }

    /// Returns the memory that only this connection accounts for.
    fn get_retained_bytes(&self) -> usize {
        self.input.get_allocated_bytes()
            + self.output.get_queued_bytes()
            + self.reads.get_fetch_bytes()
            + self.long_reads.get_retained_bytes()
            + self.writes.get_unadmitted_bytes()
    }

    fn respond_later(
        &mut self,
        request_id: RequestId,
        response: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
    ) {
        let (server, principal) = (self.server.clone(), self.principal);
        self.pending.push(Box::pin(async move {
            let result = run_while_token_is_valid(principal, &server.environment, response).await;
            Event::Response(request_id, result)
        }));
    }

    fn send_result(&mut self, request_id: RequestId, result: &Result<Response, ApiError>) {
        match result {
            Ok(response) => self.output.push_response(request_id, response),
            Err(error) => self.send_error(request_id, error),
        }
    }

    fn send_error(&mut self, request_id: RequestId, error: &ApiError) {
        self.metrics.count_error(error.code);
        self.output.push_error(request_id, error);
    }
}

async fn get_status(
    server: Arc<ServerState>,
    database_id: DatabaseId,
) -> Result<Response, ApiError> {
    let attachment = server.wait_for_attachment(database_id, ATTACH_TIMEOUT).await?;
    Ok(Response::encode_json(&attachment.get_status().await?))
}

fn create_buffer_memory_error() -> ApiError {
    ApiError::throttled("the server's memory for connection buffers is exhausted")
}
