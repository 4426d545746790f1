//! Decodes and authorizes a frame, and starts its request.

use std::sync::Arc;

use futures::FutureExt;
use pagestore_protocol::{
    Access, CallHeader, CallKey, Frame, Permission, Principal, ReadRequest, Request, RequestId,
    Response, control::ServerRequest,
};
use pagestore_scheduler::{Consumer, WorkClass};
use pagestore_types::{ApiError, DatabaseId};

use super::{
    Connection, Event, OTHER_REQUEST_COST_BYTES, READ_REQUEST_COST_BYTES, RECORD_COST_FACTOR,
    SharedIo,
};
use crate::{
    control::{create_query, start_administrative_operation},
    state::{ATTACH_TIMEOUT, ServerState},
};

/// A control message starts a task on another thread.
const CONTROL_REQUEST_COST_BYTES: usize = 8 << 10;
/// Decoding a byte of JSON takes up to this many times as long as sending one of a page.
const JSON_COST_FACTOR: usize = 32;

impl Connection {
    #[inline]
    pub(super) fn handle_read(&mut self, io: &mut SharedIo, id: RequestId, read: ReadRequest) {
        self.slice.input_cost_bytes += READ_REQUEST_COST_BYTES;
        let permission = Permission::Database(read.database_id, Access::Read);
        let result = (self.principal.authorize(permission, &self.server.environment))
            .and_then(|()| self.server.lease.check_lease(self.slice.start_time))
            .and_then(|()| self.admit_request(Consumer::new(WorkClass::Read, read.database_id)));
        match result {
            Ok(()) => self.accept_read(io, id, read),
            Err(error) => self.send_error(id, &error),
        }
    }

    pub(super) fn handle_frame(&mut self, io: &mut SharedIo, frame: &Frame) {
        let request = match Request::decode_from(self.principal, frame) {
            Ok(Request::ReadPages(read)) => return self.handle_read(io, frame.request_id, read),
            request => request,
        };
        self.slice.input_cost_bytes += match request {
            Ok(Request::Server { .. } | Request::Call { .. }) => {
                CONTROL_REQUEST_COST_BYTES + JSON_COST_FACTOR * frame.payload.len()
            }
            _ => OTHER_REQUEST_COST_BYTES + RECORD_COST_FACTOR * frame.payload.len(),
        };
        let result = request.and_then(|request| {
            let permission = request.get_required_permission();
            self.principal.authorize(permission, &self.server.environment)?;
            if matches!(permission, Permission::Database(_, Access::Read)) && !is_hold(&request) {
                self.server.lease.check_lease(self.slice.start_time)?;
            }
            self.dispatch_request(io, frame.request_id, request)
        });
        if let Err(error) = result {
            self.refuse_frame(frame, error);
        }
    }

    pub(super) fn refuse_frame(&mut self, frame: &Frame, error: ApiError) {
        if frame.is_commit_part() {
            self.assembler.refuse(frame.request_id, error);
        } else {
            self.assembler.discard(frame.request_id);
            self.send_error(frame.request_id, &error);
        }
    }

    fn dispatch_request(
        &mut self,
        io: &mut SharedIo,
        request_id: RequestId,
        request: Request,
    ) -> Result<(), ApiError> {
        if let Some(consumer) = get_consumer(&request) {
            self.admit_request(consumer)?;
        }
        match request {
            Request::Ping => self.output.writer.push_response(request_id, &Response::Pong),
            Request::ReadPages(read) => self.accept_read(io, request_id, read),
            Request::CommitPart { database_id, batch } => {
                self.assembler.add_part(
                    &self.server,
                    self.principal,
                    request_id,
                    database_id,
                    batch,
                )?;
            }
            Request::Commit(commit) => self.start_commit(request_id, commit)?,
            Request::StreamPart { database_id, stream_id, part_index, batch } => {
                let (server, principal) = (self.server.clone(), self.principal);
                self.respond_later(request_id, batch.0.len(), async move {
                    let attachment =
                        server.wait_for_attachment(principal, database_id, ATTACH_TIMEOUT).await?;
                    let state =
                        attachment.streams.add_stream_part(stream_id, part_index, batch).await?;
                    Ok(Response::encode_json(&state))
                })?;
            }
            Request::OpenWriter { database_id, token } => {
                self.start_open_writer(request_id, database_id, token)?;
            }
            Request::GetStatus { database_id } => {
                let response = get_status(self.server.clone(), self.principal, database_id);
                self.respond_later(request_id, 0, response)
                    .inspect_err(|_| self.server.engine.queue_attach(database_id))?;
            }
            Request::Server { database_id, request } => {
                self.start_control_request(request_id, database_id, *request, None)?;
            }
            Request::Call { header, request } => match *request {
                Request::Server { database_id, request } => {
                    self.start_control_request(request_id, database_id, *request, Some(header))?;
                }
                request => return self.dispatch_request(io, request_id, request),
            },
            Request::Controller(_) => {
                return Err(ApiError::invalid_argument(format!(
                    "the request is for a controller, but this is page server {}",
                    self.server.settings.id
                )));
            }
        }
        Ok(())
    }

    fn start_control_request(
        &mut self,
        request_id: RequestId,
        database_id: DatabaseId,
        request: ServerRequest,
        header: Option<CallHeader>,
    ) -> Result<(), ApiError> {
        if request.get_required_permission(database_id) != Permission::Admin {
            let runs_to_completion = matches!(
                request,
                ServerRequest::OpenWriter { .. } | ServerRequest::FinishStream { .. }
            );
            // A reservation ends its own wait with the token, because it may have fenced a writer.
            let waiting_principal = match request {
                ServerRequest::ReserveCommit(_) => Principal::NODE,
                _ => self.principal,
            };
            let needs_attachment = !matches!(request, ServerRequest::ListFollowers);
            let (response, heap_bytes) =
                create_query(&self.server, self.principal, database_id, request, header);
            let result = match runs_to_completion {
                true => self.respond_after_completion(request_id, heap_bytes, response),
                false => self.respond_later_as(waiting_principal, request_id, heap_bytes, response),
            };
            if result.is_err() && needs_attachment {
                self.server.engine.queue_attach(database_id);
            }
            return result;
        }
        let server = self.server.clone();
        let key = header.map(|header| CallKey::new(header.call_id, &(database_id, &request)));
        if let Some(response) = key.and_then(|key| server.completed_calls.find_response(key)) {
            self.output.writer.push_response(request_id, &response);
            return Ok(());
        }
        let response = start_administrative_operation(
            &server,
            database_id,
            request,
            header,
            self.has_process_id,
        )?;
        let event = response.map(move |result| {
            key.inspect(|&key| server.completed_calls.record_result(key, &result));
            Event::Response(request_id, result)
        });
        self.pending.push(event.boxed());
        Ok(())
    }

    /// Charges the connection to `consumer` from now on, unless it has too many requests in flight.
    #[inline]
    fn admit_request(&mut self, consumer: Consumer) -> Result<(), ApiError> {
        let limit = self.server.limits.max_requests_in_flight;
        if self.count_requests_in_flight() < limit {
            self.consumer = consumer;
            self.buffer_account.set_consumer(consumer);
            return Ok(());
        }
        Err(ApiError::throttled(format!(
            "the connection has reached max_requests_in_flight {limit}"
        )))
    }
}

async fn get_status(
    server: Arc<ServerState>,
    principal: Principal,
    database_id: DatabaseId,
) -> Result<Response, ApiError> {
    let attachment = server.wait_for_attachment(principal, database_id, ATTACH_TIMEOUT).await?;
    let mut status = attachment.versions.get_status().await?;
    status.oldest_lsn = status.oldest_lsn.max(principal.get_oldest_lsn());
    Ok(Response::encode_json(&status))
}

/// A hold needs no lease, because the log confirms its answer. Even if it fails, it must become pending.
#[inline]
fn is_hold(request: &Request) -> bool {
    match request {
        Request::Call { request, .. } => is_hold(request),
        Request::Server { request, .. } => matches!(**request, ServerRequest::HoldVersion { .. }),
        _ => false,
    }
}

/// Returns to whom `request` is charged, or `None` if it concerns no database.
#[inline]
fn get_consumer(request: &Request) -> Option<Consumer> {
    let (class, database_id) = match request {
        Request::Ping | Request::Controller(_) => return None,
        Request::Call { request, .. } => return get_consumer(request),
        Request::ReadPages(read) => (WorkClass::Read, read.database_id),
        Request::GetStatus { database_id } | Request::Server { database_id, .. } => {
            (WorkClass::Read, *database_id)
        }
        Request::Commit(commit) => (WorkClass::Commit, commit.database_id),
        Request::OpenWriter { database_id, .. }
        | Request::CommitPart { database_id, .. }
        | Request::StreamPart { database_id, .. } => (WorkClass::Commit, *database_id),
    };
    Some(Consumer::new(class, database_id))
}
