//! The path of `Commit` and `OpenWriter` requests.
//!
//! Invariants:
//! - The writes of one database reach the engine in the order of their arrival.
//! - A database has an entry in `queues` exactly while `pending` holds the admission of one of its
//!   writes. The entry holds the writes behind that one. Nothing else waits for it.
//! - The `lsn_conflict` of a pipelined commit becomes retryable, because its predecessor may have
//!   been refused with a retryable error.

use std::{collections::VecDeque, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use pagestore_lifecycle::Spawner;
use pagestore_platform::move_to_service_worker;
use pagestore_protocol::{
    CommitRequest, Principal, RequestId, Response, WriterState, release_receive_buffer,
};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_storage::{Attachment, CommitTicket, MemoryReservation, TokenPermit};
use pagestore_types::{ApiError, Commit, DatabaseId, Lsn, WriterEpoch, WriterToken};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};

use super::{
    Connection, Event, INPUT_QUANTUM_BYTES, MAX_READ_BYTES, OTHER_REQUEST_COST_BYTES,
    RECORD_COST_FACTOR,
};
use crate::{
    state::{ATTACH_TIMEOUT, ServerState},
    token_lifetime::acquire_token_permit,
};

/// A larger commit is validated on the foreground runtime, so that it does not stall a reactor.
const MAX_INLINE_COMMIT_BYTES: usize = 256 << 10;
/// A commit in a queue that advances waits for up to this many backpressure timeouts. A refusal would
/// make its sender resend all that follow it.
const MAX_BACKPRESSURE_TIMEOUT_COUNT: u32 = 5;
/// The future in which the first write of a queue waits for its admission, and the padding of its records.
const BYTES_PER_QUEUE: usize = 4 << 10;

#[derive(Default)]
pub(super) struct WriteState {
    queues: FxHashMap<DatabaseId, VecDeque<Write>>,
    queued_write_count: usize,
    /// The record bytes of the commits without a response.
    record_bytes: usize,
    /// The part of `record_bytes` that the engine does not account for yet.
    unadmitted_bytes: usize,
}

impl WriteState {
    pub fn count_queued_writes(&self) -> usize {
        self.queued_write_count
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.unadmitted_bytes
            + self.queued_write_count * size_of::<Write>()
            + self.queues.len() * BYTES_PER_QUEUE
    }
}

struct Write {
    header: WriteHeader,
    operation: WriteOperation,
}

/// What the response to a write needs after its operation has been consumed.
#[derive(Clone, Copy)]
pub(super) struct WriteHeader {
    request_id: RequestId,
    database_id: DatabaseId,
    arrival_time: Instant,
    is_pipelined: bool,
    accepts_receipt: bool,
    record_bytes: usize,
    /// The part of `record_bytes` that no memory reservation covers.
    unreserved_bytes: usize,
}

enum WriteOperation {
    Commit { epoch: WriterEpoch, commit: Commit, reservations: Vec<MemoryReservation> },
    OpenWriter(WriterToken),
}

impl WriteOperation {
    /// The engine copies a commit that is admitted at once. Any other must not keep the receive buffer.
    fn into_waiting(mut self) -> Self {
        if let Self::Commit { commit, .. } = &mut self {
            commit.batches.last_mut().into_iter().for_each(release_receive_buffer);
        }
        self
    }
}

/// How an admission that had to wait has ended.
pub(super) enum Admission {
    Submitted(Result<(CommitTicket, Option<TokenPermit>), ApiError>),
    WriterOpened(Result<WriterState, ApiError>),
    /// The writes in the queue get the same error, rather than each attempting an attach.
    AttachFailed(ApiError),
}

pub(super) enum WriteEvent {
    Admitted(WriteHeader, Admission),
    Durable(WriteHeader, Result<Lsn, ApiError>),
}

impl Connection {
    pub(super) fn start_commit(
        &mut self,
        request_id: RequestId,
        mut request: CommitRequest,
    ) -> Result<(), ApiError> {
        self.principal.authorize_commit_lsn(request.commit.previous_lsn, request.commit.lsn)?;
        let unreserved_bytes = request.commit.get_byte_count();
        let reservations =
            self.assembler.complete_commit(&self.server, request_id, &mut request)?;
        let CommitRequest { database_id, epoch, is_pipelined, accepts_receipt, commit, .. } =
            request;
        let record_bytes = commit.get_byte_count();
        self.check_credit(record_bytes)?;
        if self.writes.queues.contains_key(&database_id)
            && !self.reserve_queued_commit(unreserved_bytes)
        {
            return Err(self.buffer_account.record_refusal().into());
        }
        let header = WriteHeader {
            is_pipelined,
            accepts_receipt,
            record_bytes,
            unreserved_bytes,
            ..self.create_write_header(request_id, database_id)
        };
        self.start_write(header, WriteOperation::Commit { epoch, commit, reservations });
        Ok(())
    }

    fn reserve_queued_commit(&mut self, frame_bytes: usize) -> bool {
        let total_bytes = self.writes.get_retained_bytes() + frame_bytes;
        // A large frame was granted its memory before it was received.
        match frame_bytes > MAX_READ_BYTES {
            true => self.buffer_account.try_reserve(total_bytes),
            false => self.buffer_account.try_reserve_for_queue(total_bytes),
        }
    }

    pub(super) fn start_open_writer(
        &mut self,
        request_id: RequestId,
        database_id: DatabaseId,
        token: WriterToken,
    ) -> Result<(), ApiError> {
        self.reserve_queue_entry(self.writes.queued_write_count * size_of::<Write>())?;
        let header = self.create_write_header(request_id, database_id);
        self.start_write(header, WriteOperation::OpenWriter(token));
        Ok(())
    }

    fn create_write_header(&self, request_id: RequestId, database_id: DatabaseId) -> WriteHeader {
        WriteHeader {
            request_id,
            database_id,
            arrival_time: self.slice.start_time,
            is_pipelined: false,
            accepts_receipt: false,
            record_bytes: 0,
            unreserved_bytes: 0,
        }
    }

    fn check_credit(&self, record_bytes: usize) -> Result<(), ApiError> {
        let (used_bytes, limit) =
            (self.writes.record_bytes, self.server.limits.max_bytes_in_flight);
        if used_bytes == 0 || used_bytes + record_bytes <= limit {
            return Ok(());
        }
        Err(ApiError::throttled(format!(
            "{used_bytes} record bytes in flight plus {record_bytes} exceed max_bytes_in_flight \
             {limit}"
        )))
    }

    fn start_write(&mut self, header: WriteHeader, operation: WriteOperation) {
        self.writes.record_bytes += header.record_bytes;
        self.writes.unadmitted_bytes += header.unreserved_bytes;
        if let Some(queue) = self.writes.queues.get_mut(&header.database_id) {
            queue.push_back(Write { header, operation: operation.into_waiting() });
            self.writes.queued_write_count += 1;
        } else if let Some(admission) = self.admit_write(Write { header, operation }) {
            self.pending.push(admission);
            self.writes.queues.insert(header.database_id, VecDeque::new());
        }
    }

    /// Submits `write` to the engine, or returns the future that does so after waiting.
    fn admit_write(&mut self, write: Write) -> Option<BoxFuture<'static, Event>> {
        let Write { header, operation } = write;
        let attachment = self.attachments.get_readable(&self.server.engine, header.database_id);
        match (attachment.filter(|it| it.is_active()), operation) {
            (Some(attachment), WriteOperation::Commit { epoch, commit, .. })
                if header.record_bytes <= MAX_INLINE_COMMIT_BYTES
                    && self.principal.authorize_lsn(commit.previous_lsn).is_ok()
                    && attachment.backpressure.compute_ingest_delay().is_none()
                    && attachment
                        .backpressure
                        .has_ingest_capacity(commit.get_byte_count() as u64) =>
            {
                let permit =
                    acquire_token_permit(&self.principal, &self.server.environment, attachment);
                let result = permit.and_then(|permit| {
                    Ok((attachment.writer.submit_commit(epoch, commit)?, permit))
                });
                self.finish_admission(header, Admission::Submitted(result));
                None
            }
            (attachment, operation) => {
                let needs_attach = attachment.is_none();
                let admission = wait_for_admission(
                    self.server.clone(),
                    self.principal,
                    attachment.cloned(),
                    header,
                    operation.into_waiting(),
                );
                // The attachments bound the number of the other waits of a connection.
                let consumer = Consumer::new(WorkClass::Commit, header.database_id);
                let permit =
                    needs_attach.then(|| self.reserve_wait(consumer, size_of_val(&admission)));
                let permit = match permit.transpose() {
                    Ok(permit) => permit,
                    Err(refusal) => {
                        self.server.engine.queue_attach(header.database_id);
                        self.finish_admission(header, Admission::AttachFailed(refusal));
                        return None;
                    }
                };
                let event = admission.map(move |admission| {
                    drop(permit);
                    Event::Write(WriteEvent::Admitted(header, admission))
                });
                Some(event.boxed())
            }
        }
    }

    pub(super) fn handle_write_event(&mut self, event: WriteEvent) {
        match event {
            WriteEvent::Admitted(header, admission) => self.resume_writes(header, admission),
            WriteEvent::Durable(header, Ok(durable_lsn)) => {
                self.metrics.commit_latency.record(header.arrival_time.elapsed(), 1);
                if let Some(attachment) =
                    self.attachments.get_readable(&self.server.engine, header.database_id)
                {
                    attachment.view.commit_latency.record_request(header.arrival_time, 1);
                }
                let response = self.create_acknowledgement(&header, durable_lsn);
                self.finish_write(header, Ok(response));
            }
            WriteEvent::Durable(header, Err(error)) => self.finish_write(header, Err(error)),
        }
    }

    fn create_acknowledgement(&mut self, header: &WriteHeader, durable_lsn: Lsn) -> Response {
        if header.accepts_receipt
            && let Some(attachment) =
                self.attachments.get_readable(&self.server.engine, header.database_id)
            && let Some(receipt) = attachment.feed.create_receipt(durable_lsn)
        {
            return Response::Receipt(receipt);
        }
        Response::Committed { durable_lsn }
    }

    /// Finishes the admission that paused a database, and admits the writes behind it.
    fn resume_writes(&mut self, header: WriteHeader, admission: Admission) {
        let mut queue = self.writes.queues.remove(&header.database_id).unwrap_or_default();
        let attach_error = match &admission {
            Admission::AttachFailed(error) => Some(error.clone()),
            _ => None,
        };
        self.finish_admission(header, admission);
        while let Some(write) = queue.pop_front() {
            self.writes.queued_write_count -= 1;
            if let Some(error) = &attach_error {
                self.finish_admission(write.header, Admission::AttachFailed(error.clone()));
            } else if let Some(admission) = self.admit_queued_write(write) {
                self.pending.push(admission);
                self.writes.queues.insert(header.database_id, queue);
                return;
            }
        }
    }

    /// Like [`Self::admit_write`], but leaves the rest of a long queue to later slices.
    fn admit_queued_write(&mut self, write: Write) -> Option<BoxFuture<'static, Event>> {
        self.slice.input_cost_bytes += OTHER_REQUEST_COST_BYTES
            + RECORD_COST_FACTOR * write.header.record_bytes.min(MAX_INLINE_COMMIT_BYTES);
        if self.slice.input_cost_bytes < INPUT_QUANTUM_BYTES {
            return self.admit_write(write);
        }
        let (server, principal) = (self.server.clone(), self.principal);
        let Write { header, operation } = write;
        Some(Box::pin(async move {
            tokio::task::yield_now().await;
            let admission = wait_for_admission(server, principal, None, header, operation).await;
            Event::Write(WriteEvent::Admitted(header, admission))
        }))
    }

    fn finish_admission(&mut self, header: WriteHeader, admission: Admission) {
        self.writes.unadmitted_bytes -= header.unreserved_bytes;
        match admission {
            Admission::Submitted(Ok((ticket, permit))) => {
                let event = ticket.map(move |result| {
                    drop(permit);
                    WriteEvent::Durable(header, result)
                });
                self.pending.push(event.map(Event::Write).boxed());
            }
            Admission::Submitted(Err(error)) | Admission::AttachFailed(error) => {
                self.finish_write(header, Err(error));
            }
            Admission::WriterOpened(result) => {
                self.finish_write(header, result.map(Response::WriterOpened));
            }
        }
    }

    fn finish_write(&mut self, header: WriteHeader, result: Result<Response, ApiError>) {
        self.writes.record_bytes -= header.record_bytes;
        let result =
            result.map_err(|error| CommitRequest::convert_refusal(header.is_pipelined, error));
        self.send_result(header.request_id, &result);
    }
}

async fn wait_for_admission(
    server: Arc<ServerState>,
    principal: Principal,
    attachment: Option<Arc<Attachment>>,
    header: WriteHeader,
    operation: WriteOperation,
) -> Admission {
    let attachment = match attachment {
        Some(attachment) => attachment,
        None => {
            match server.wait_for_attachment(principal, header.database_id, ATTACH_TIMEOUT).await {
                Ok(attachment) => attachment,
                Err(error) => return Admission::AttachFailed(error),
            }
        }
    };
    let acquire_permit = || acquire_token_permit(&principal, &server.environment, &attachment);
    match operation {
        WriteOperation::OpenWriter(token) => {
            let _permit = match acquire_permit() {
                Ok(permit) => permit,
                Err(error) => return Admission::AttachFailed(error),
            };
            let result = attachment.writer.open_writer(token).await;
            Admission::WriterOpened(
                result.map(|(epoch, durable_lsn)| WriterState { epoch, durable_lsn }),
            )
        }
        WriteOperation::Commit { epoch, commit, reservations } => {
            if let Err(denial) = principal.authorize_lsn(commit.previous_lsn) {
                let refusal = async {
                    let _permit = acquire_permit()?;
                    Err(attachment.versions.refuse_hidden_commit(epoch, commit.lsn, denial).await)
                };
                return Admission::Submitted(Box::pin(refusal).await);
            }
            // Any other commit is a resend or a conflict, which adds nothing to the log.
            if commit.previous_lsn == attachment.writer.get_admitted_lsn() {
                let timeout = server.settings.backpressure_timeout;
                let deadline = (Instant::now() + timeout)
                    .min(header.arrival_time + MAX_BACKPRESSURE_TIMEOUT_COUNT * timeout);
                // After the deadline the engine refuses the commit and gives the reason.
                let _ = timeout_at(deadline, async {
                    attachment.backpressure.wait_for_ingest_rate().await;
                    attachment
                        .backpressure
                        .wait_for_ingest_capacity(commit.get_byte_count() as u64)
                        .await;
                })
                .await;
            }
            let permit = match acquire_permit() {
                Ok(permit) => permit,
                Err(error) => return Admission::AttachFailed(error),
            };
            let submit = move || {
                // The engine charges the commit from here on.
                drop(reservations);
                attachment.writer.submit_commit(epoch, commit).map(|ticket| (ticket, permit))
            };
            if header.record_bytes <= MAX_INLINE_COMMIT_BYTES {
                return Admission::Submitted(submit());
            }
            let consumer = Consumer::new(WorkClass::Commit, header.database_id);
            let task = server.foreground.create_spawner(consumer).spawn_task(async move {
                move_to_service_worker().await;
                submit()
            });
            Admission::Submitted(task.await.unwrap_or_else(|error| {
                Err(ApiError::unavailable(format!("the admission of the commit failed: {error}")))
            }))
        }
    }
}
