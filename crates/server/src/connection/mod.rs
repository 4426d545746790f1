//! Serves one authenticated connection in one task.
//!
//! The task runs in *turns*. A turn reads a batch of requests, answers those that need no waiting,
//! polls the futures of the others, and sends all responses in one vectored write. A cached read
//! therefore costs one read and one write system call, and no timer, spawn or lock.
//!
//! Invariants:
//! - A turn does about one quantum of work. A connection with more has a *backlog*. It waits in
//!   its reactor's fair queue, and so does any whose database has exceeded its share of a busy reactor.
//!   The reactor polls its sockets between the turns from that queue, so a database within its share
//!   waits for about one of them, however many there are.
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
mod dispatch;
mod large_frames;
mod metered_stream;
mod reads;
mod timeouts;
mod waits;
mod writes;

use std::{
    future::poll_fn,
    ops::ControlFlow,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagestore_node::{AuthenticatedConnection, close_with_error};
use pagestore_platform::{PrefetchList, prefetch_value};
use pagestore_protocol::{
    FrameReader, FrameWriter, MAX_REQUEST_FRAME_BYTES, Principal, RequestId, Response,
};
use pagestore_scheduler::{Consumer, TurnPermit, WorkClass};
use pagestore_types::ApiError;
use tokio::{task::yield_now, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use self::{
    attachment_cache::AttachmentCache,
    commit_assembly::CommitAssembler,
    large_frames::InputPauses,
    metered_stream::MeteredStream,
    reads::{ReadEvent, ReadState},
    timeouts::ActivityMonitor,
    writes::{WriteEvent, WriteState},
};
use crate::{
    admission::{BufferAccount, INPUT_QUANTUM_BYTES, MAX_FIRST_TURN_DURATION, MIN_TURN_COST, Turn},
    membership::OutputGate,
    metrics::ReactorMetrics,
    reactor::{ConnectionLoad, wait_until_woken},
    state::ServerState,
};

/// A larger frame needs buffer memory beyond the free allowance of its connection.
const MAX_READ_BYTES: usize = 64 << 10;
/// A queue of requests may grow to this size even if its database has no buffer memory left.
const FREE_QUEUE_BYTES: usize = 8 << 10;
/// The cost of queuing or refusing a read, and of starting any other request, in the unit of a quantum.
const READ_REQUEST_COST_BYTES: usize = 512;
const OTHER_REQUEST_COST_BYTES: usize = 1024;
/// Receiving and validating a byte of records takes this many times as long as sending one of a page.
const RECORD_COST_FACTOR: usize = 4;

/// The result of a future in [`Connection::pending`].
enum Event {
    Read(ReadEvent),
    Write(WriteEvent),
    Response(RequestId, Result<Response, ApiError>),
    QueryResult(RequestId, Response),
}

enum TurnOutcome {
    /// The task is woken when there is more to do.
    Idle,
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
    has_process_id: bool,
    /// That of the latest request. It is charged for what the connection uses as a whole.
    consumer: Consumer,
    stream: MeteredStream,
    input: FrameReader,
    pauses: InputPauses,
    output: FrameWriter,
    output_gate: OutputGate,
    /// The requests that are waiting for storage, an attach, an LSN or another runtime.
    pending: FuturesUnordered<BoxFuture<'static, Event>>,
    attachments: AttachmentCache,
    reads: ReadState,
    writes: WriteState,
    assembler: CommitAssembler,
    activity: ActivityMonitor,
    buffer_account: BufferAccount,
    turn: Turn,
    /// What the latest complete turn has cost the reactor.
    turn_cost: Duration,
    turn_duration: Duration,
    /// When the previous turn ended, if the socket did not accept all its output.
    output_block_time: Option<Instant>,
    /// What the next read will touch outside this struct.
    prefetch_list: PrefetchList,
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
        let consumer = match connection.principal {
            Principal::Admin { .. } | Principal::Prefix { .. } => {
                Consumer::for_server(WorkClass::Commit)
            }
            Principal::Database(grant) => Consumer::new(WorkClass::Commit, grant.database_id),
        };
        Self {
            metrics: server.request_metrics.get_reactor(reactor_index),
            reactor_index,
            load: ConnectionLoad::new(server.reactors[reactor_index].load.clone(), false),
            principal: connection.principal,
            has_process_id: connection.has_process_id,
            consumer,
            stream: MeteredStream::new(connection.stream),
            input: FrameReader::new(MAX_REQUEST_FRAME_BYTES).with_shared_buffers(),
            pauses: InputPauses::default(),
            output: FrameWriter::new(),
            output_gate: OutputGate::default(),
            pending: FuturesUnordered::new(),
            attachments: AttachmentCache::new(connection.principal),
            reads: ReadState::new(server.settings.read_queue_timeout),
            writes: WriteState::default(),
            assembler: CommitAssembler::default(),
            activity: ActivityMonitor::new(server.settings.idle_timeout),
            buffer_account: BufferAccount::new(&server.resources, consumer),
            turn: Turn::start(None),
            turn_cost: MIN_TURN_COST,
            turn_duration: MAX_FIRST_TURN_DURATION,
            output_block_time: None,
            prefetch_list: PrefetchList::default(),
            server,
        }
    }

    /// Runs turns until the connection ends, or returns it if it must move to another reactor.
    async fn serve_on_reactor(mut self: Box<Self>) -> Option<Box<Self>> {
        self.activity.restart_timer();
        let server = self.server.clone();
        let turns = &server.reactors[self.reactor_index].turns;
        let (mut permit, mut has_backlog) = (None::<TurnPermit>, false);
        loop {
            let consumer = self.consumer;
            if has_backlog || !turns.may_skip_queue(consumer) {
                let next_permit = match permit.take() {
                    Some(permit) => permit.wait_for_next_turn(consumer).await,
                    None => turns.wait_for_turn(consumer).await,
                };
                if permit.insert(next_permit).claim_event_poll() || has_backlog {
                    // If `pending` has woken this task, one yield returns before any socket is polled.
                    if !self.pending.is_empty() {
                        yield_now().await;
                    }
                    yield_now().await;
                }
            }
            // A full socket does not end a backlog, and earns no larger quantum.
            let waiter_count = (has_backlog || self.output_block_time.is_some())
                .then(|| permit.as_ref().map_or(0, TurnPermit::count_waiters));
            let outcome =
                poll_fn(|context| Poll::Ready(self.run_turn(context, waiter_count))).await;
            match &permit {
                Some(permit) => permit.record_turn(self.turn_cost),
                None => turns.record_turn(consumer, self.consumer, self.turn_cost),
            }
            has_backlog = matches!(outcome, Ok(TurnOutcome::Backlog));
            match outcome {
                Ok(TurnOutcome::Idle) => {
                    permit = None;
                    self.update_prefetch_list();
                    wait_until_woken().await;
                    prefetch_value(&*self);
                    self.prefetch_list.prefetch_lines();
                }
                Ok(TurnOutcome::Backlog) => {}
                Ok(TurnOutcome::Migration(reactor_index)) => {
                    self.assign_reactor(reactor_index);
                    return Some(self);
                }
                Ok(TurnOutcome::Closed) => return None,
                Err(error) => {
                    drop(permit);
                    tracing::debug!(%error, principal = %self.principal, "closing a connection");
                    Box::pin(self.close(error)).await;
                    return None;
                }
            }
        }
    }

    /// Most connections are idle for so long that their memory leaves the CPU's caches. It is loaded
    /// again during the system call that receives the next request.
    fn update_prefetch_list(&mut self) {
        let list = &mut self.prefetch_list;
        list.clear();
        list.add_line(self.stream.get_inner());
        self.input.list_next_lines(list);
        self.output.list_next_lines(list);
        if let Some((_, replica)) = self.attachments.get_latest_replica() {
            replica.list_read_lines(list);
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

    /// `waiter_count` is the length of the reactor's queue, if the turn continues a backlog.
    fn run_turn(
        &mut self,
        context: &mut Context<'_>,
        waiter_count: Option<usize>,
    ) -> Result<TurnOutcome, ApiError> {
        self.turn = Turn::start(waiter_count);
        let blocked_time = self.output_block_time.map(|time| self.turn.start_time - time);
        self.reads.start_turn(&self.turn, blocked_time.unwrap_or_default());
        let free_bytes = self.buffer_account.update_allowance();
        self.input.set_max_read_bytes(free_bytes.min(MAX_READ_BYTES));
        // The responses of a whole quantum, and the refusals beside them, fit in one write.
        self.stream.reset_quota(self.turn.quantum_bytes + INPUT_QUANTUM_BYTES / 2);
        let accepts_input = self.output.get_queued_bytes() < self.turn.quantum_bytes;
        // Earlier requests go first, so that a stream of new ones cannot starve them.
        self.start_queued_fetches();
        self.continue_lookups();
        let input_state = match accepts_input {
            true => self.poll_input(context)?,
            false => Poll::Ready(ControlFlow::Continue(())),
        };
        self.continue_lookups();
        self.poll_requests(context);
        self.assembler.poll_token(context);
        let output_state = self.poll_output(context)?;
        let turn_end = Instant::now();
        // A preemption rarely lengthens two turns in a row.
        let duration = turn_end - self.turn.start_time;
        let previous_duration = std::mem::replace(&mut self.turn_duration, duration);
        self.turn_cost = self.turn.compute_cost(duration.min(previous_duration));
        self.record_cached_reads(turn_end);
        self.record_refusals();
        if let Some(activity) = &self.server.reactors[self.reactor_index].activity {
            activity.notify_one();
        }
        self.buffer_account.set_usage(self.get_retained_bytes());
        self.poll_timeouts(context)?;
        let is_input_closed = input_state == Poll::Ready(ControlFlow::Break(()));
        if is_input_closed && output_state.is_ready() && self.reads.count_lookups() == 0 {
            return Ok(TurnOutcome::Closed);
        }
        let has_queued_work = input_state.is_ready() || self.reads.has_runnable_read();
        let has_backlog = self.stream.has_deferred_io()
            || self.reads.has_deferred_fetch()
            || (output_state.is_ready() && has_queued_work);
        self.output_block_time = (output_state.is_pending() && !has_backlog).then_some(turn_end);
        Ok(match self.load.record_turn(self.turn.start_time, turn_end) {
            Some(reactor_index) => TurnOutcome::Migration(reactor_index),
            None if has_backlog => TurnOutcome::Backlog,
            None => TurnOutcome::Idle,
        })
    }

    fn has_quantum_left(&self) -> bool {
        self.turn.response_cost_bytes.max(self.output.get_queued_bytes()) < self.turn.quantum_bytes
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<ControlFlow<()>, ApiError>> {
        while self.turn.input_cost_bytes < INPUT_QUANTUM_BYTES {
            if let Some(frame) = self.input.take_buffered_frame()? {
                self.activity.record_progress(self.turn.start_time);
                self.handle_frame(&frame);
                continue;
            }
            ready!(self.poll_frame_admission(context));
            if !ready!(self.input.poll_receive(context, &mut self.stream))? {
                return Poll::Ready(Ok(ControlFlow::Break(())));
            }
        }
        Poll::Ready(Ok(ControlFlow::Continue(())))
    }

    /// The result of a disk read can start a future, and the reverse. Neither may be left unpolled.
    fn poll_requests(&mut self, context: &mut Context<'_>) {
        loop {
            self.poll_pending(context);
            let future_count = self.pending.len();
            self.poll_disk_reads(context);
            if self.pending.len() == future_count || self.reads.has_deferred_fetch() {
                return;
            }
        }
    }

    fn poll_pending(&mut self, context: &mut Context<'_>) {
        while !self.pending.is_empty()
            && let Poll::Ready(Some(event)) = self.pending.poll_next_unpin(context)
        {
            self.activity.record_progress(self.turn.start_time);
            match event {
                Event::Read(event) => self.handle_read_event(event),
                Event::Write(event) => self.handle_write_event(event),
                Event::Response(request_id, result) => self.send_result(request_id, &result),
                Event::QueryResult(request_id, response) => {
                    self.send_query_result(request_id, response)
                }
            }
        }
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ApiError>> {
        let queued_bytes = self.output.get_queued_bytes();
        if queued_bytes > 0 {
            ready!(self.output_gate.poll_open(&self.server.lease, context));
        }
        let state = self.output.poll_flush(context, &mut self.stream);
        if self.output.get_queued_bytes() < queued_bytes {
            self.pauses.record_output();
            self.activity.record_progress(self.turn.start_time);
        }
        state
    }

    fn count_requests_in_flight(&self) -> usize {
        self.pending.len() + self.reads.count_reads() + self.writes.count_queued_writes()
    }

    /// Returns the memory that only this connection accounts for.
    fn get_retained_bytes(&self) -> usize {
        self.input.get_allocated_bytes()
            + self.output.get_queued_bytes()
            + self.reads.get_retained_bytes()
            + self.writes.get_retained_bytes()
    }

    /// Reserves memory for one more request in a queue that occupies `queue_bytes`.
    fn reserve_queue_entry(&mut self, queue_bytes: usize) -> Result<(), ApiError> {
        // The output is usually sent within this turn.
        let total_bytes = self.get_retained_bytes() - self.output.get_queued_bytes();
        if queue_bytes < FREE_QUEUE_BYTES || self.buffer_account.try_reserve_for_queue(total_bytes)
        {
            return Ok(());
        }
        Err(self.buffer_account.record_refusal().into())
    }

    fn send_result(&mut self, request_id: RequestId, result: &Result<Response, ApiError>) {
        match result {
            Ok(response) => self.output.push_response(request_id, response),
            Err(error) => self.send_error(request_id, error),
        }
    }

    fn send_error(&mut self, request_id: RequestId, error: &ApiError) {
        self.metrics.count_errors(error.code, 1);
        self.output.push_error(request_id, error);
    }
}
