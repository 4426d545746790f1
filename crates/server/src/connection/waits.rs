//! The requests that wait for an LSN, an attach or another runtime. Each is charged for its memory,
//! and normally ends when its token expires or is revoked.

use futures::TryFutureExt;
use pagestore_protocol::{Principal, RequestId, Response};
use pagestore_scheduler::{Consumer, Permit, WorkClass};
use pagestore_types::{ApiError, DatabaseId};

use super::{Connection, Event};

/// What a wait occupies besides its future: its entry in `pending`, and its timer and wakers.
const WAIT_OVERHEAD_BYTES: usize = 512;
/// Refusing a smaller response would save little.
const MAX_UNRESERVED_RESPONSE_BYTES: usize = 1024;

impl Connection {
    /// Charges a wait whose future and its allocations have `byte_count` bytes.
    pub(super) fn reserve_wait(
        &self,
        consumer: Consumer,
        byte_count: usize,
    ) -> Result<Permit, ApiError> {
        let resource = &self.server.resources.wait_memory;
        let permit = resource.try_acquire(consumer, (byte_count + WAIT_OVERHEAD_BYTES) as u64);
        Ok(permit.ok_or_else(|| resource.record_refusal())?)
    }

    /// Handles the event or the error of a read's `operation` later. `heap_bytes` is the memory that it
    /// retains outside its future.
    pub(super) fn start_read_wait_future(
        &mut self,
        request_id: RequestId,
        database_id: DatabaseId,
        heap_bytes: usize,
        operation: impl Future<Output = Result<Event, ApiError>> + Send + 'static,
    ) -> Result<(), ApiError> {
        let consumer = Consumer::new(WorkClass::Read, database_id);
        self.start_wait((self.principal, consumer), request_id, heap_bytes, operation)
    }

    /// The wait is charged to `consumer`, and ends with the token of `principal`.
    fn start_wait(
        &mut self,
        (principal, consumer): (Principal, Consumer),
        request_id: RequestId,
        heap_bytes: usize,
        operation: impl Future<Output = Result<Event, ApiError>> + Send + 'static,
    ) -> Result<(), ApiError> {
        let permit = self.reserve_wait(consumer, size_of_val(&operation) + heap_bytes)?;
        // Without the box, each enclosing future would have room for another copy.
        let operation = Box::pin(operation);
        let server = self.server.clone();
        self.pending.push(Box::pin(async move {
            let result = server.run_while_token_is_valid(principal, operation).await;
            drop(permit);
            result.unwrap_or_else(|error| Event::Response(request_id, Err(error)))
        }));
        Ok(())
    }

    /// Sends the result of `response` later. `heap_bytes` is the memory that it retains outside its future.
    pub(super) fn respond_later(
        &mut self,
        request_id: RequestId,
        heap_bytes: usize,
        response: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
    ) -> Result<(), ApiError> {
        self.respond_later_as(self.principal, request_id, heap_bytes, response)
    }

    /// Like [`Self::respond_later`], but the wait ends with the token of `principal`.
    pub(super) fn respond_later_as(
        &mut self,
        principal: Principal,
        request_id: RequestId,
        heap_bytes: usize,
        response: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
    ) -> Result<(), ApiError> {
        let event = response.map_ok(move |response| Event::QueryResult(request_id, response));
        self.start_wait((principal, self.consumer), request_id, heap_bytes, event)
    }

    /// Like [`Self::respond_later`], for an operation that acquires a token permit before its effect.
    /// Its result is sent even if the token ends afterwards, so `unauthenticated` means no effect.
    pub(super) fn respond_after_completion(
        &mut self,
        request_id: RequestId,
        heap_bytes: usize,
        response: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
    ) -> Result<(), ApiError> {
        let event = response.map_ok(move |response| Event::Response(request_id, Ok(response)));
        self.start_wait((Principal::NODE, self.consumer), request_id, heap_bytes, event)
    }

    /// Every query can be repeated, so a large `response` is refused if there is no memory for it.
    pub(super) fn send_query_result(&mut self, request_id: RequestId, response: Response) {
        let is_refused = matches!(&response, Response::Json(content)
            if content.len() > MAX_UNRESERVED_RESPONSE_BYTES
                && !self.buffer_account.try_reserve(self.get_retained_bytes() + content.len()));
        let result = if is_refused {
            Err(self.buffer_account.record_refusal().into())
        } else {
            Ok(response)
        };
        self.send_result(request_id, &result);
    }
}
