//! A general request loop, for nodes whose requests are not latency-critical.

use std::{future::poll_fn, sync::Arc, task::Poll, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagestore_platform::{Environment, Stream};
use pagestore_types::ApiError;
use tokio::time::{Instant, sleep};

use crate::{
    ConnectionLimits, FrameReader, FrameWriter, MAX_REQUEST_FRAME_BYTES, Principal, Request,
    RequestId, Response, TenantBudget,
    control::ControllerRequest,
    frame::HEADER_BYTES,
    request::{MAX_TENANT_MESSAGE_BYTES, create_size_error},
};

/// The loop stops reading while this much output is waiting for the client.
const MAX_QUEUED_OUTPUT_BYTES: usize = 1 << 20;
/// The same for a tenant, whose refusals are not charged to its budget.
const MAX_TENANT_OUTPUT_BYTES: usize = 2 << 10;
/// The charge for a request's handler and its response.
const REQUEST_BYTES: usize = 16 << 10;
/// The same for a listing of up to 1,000 databases.
const LISTING_BYTES: usize = 1 << 20;
/// A connection is closed after this long without a request or a running handler.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

fn estimate_request_bytes(request: &Request) -> usize {
    match request {
        Request::Controller(it) if matches!(**it, ControllerRequest::ListDatabases { .. }) => {
            LISTING_BYTES
        }
        _ => REQUEST_BYTES,
    }
}

/// Serves an authenticated connection until it ends.
///
/// It answers pings, refuses malformed, unauthorized and excess requests, and calls
/// `handle_request` for the rest in arrival order. The returned futures run concurrently in this
/// task and are dropped with the connection, so a handler spawns work that must finish.
///
/// A tenant's request is charged to `memory_budget` until its response has been sent.
pub async fn serve_requests<F: Future<Output = Result<Response, ApiError>>>(
    mut stream: Box<dyn Stream>,
    principal: Principal,
    environment: &Environment,
    limits: ConnectionLimits,
    memory_budget: Option<&Arc<TenantBudget>>,
    mut handle_request: impl FnMut(Request) -> F,
) -> Result<(), ApiError> {
    let mut input = FrameReader::new(MAX_REQUEST_FRAME_BYTES);
    let mut output = FrameWriter::new();
    let account = memory_budget.zip(principal.get_tenant());
    let max_output_bytes = account.map_or(MAX_QUEUED_OUTPUT_BYTES, |_| MAX_TENANT_OUTPUT_BYTES);
    if account.is_some() {
        input.set_max_read_bytes(HEADER_BYTES + MAX_TENANT_MESSAGE_BYTES);
    }
    let mut output_permits = Vec::new();
    let mut handlers = FuturesUnordered::new();
    let mut idle_timer = std::pin::pin!(sleep(IDLE_TIMEOUT));
    let mut last_activity = Instant::now();

    let result = poll_fn(|context| {
        loop {
            while let Poll::Ready(Some((request_id, result, permit))) =
                handlers.poll_next_unpin(context)
            {
                output.push_result(request_id, &result);
                output_permits.extend(permit);
                last_activity = Instant::now();
            }
            let _ = output.poll_flush(context, &mut stream)?;
            if output.get_queued_bytes() == 0 {
                output_permits = Vec::new();
            }
            if idle_timer.poll_unpin(context).is_ready() {
                let idle_start = if handlers.is_empty() { last_activity } else { Instant::now() };
                if idle_start.elapsed() >= IDLE_TIMEOUT {
                    let message = format!("the connection was idle for {IDLE_TIMEOUT:?}");
                    return Poll::Ready(Err(ApiError::unavailable(message)));
                }
                idle_timer.as_mut().reset(idle_start + IDLE_TIMEOUT);
                continue;
            }
            if output.get_queued_bytes() >= max_output_bytes {
                return Poll::Pending;
            }
            let Some(frame) = input.take_buffered_frame()? else {
                if let Some(byte_count) = account.and(input.peek_large_frame())
                    && let Some(frame) = input.skip_frame()
                {
                    output.push_error(frame.request_id, &create_size_error(byte_count));
                } else if !std::task::ready!(input.poll_receive(context, &mut stream))? {
                    return Poll::Ready(Ok(()));
                }
                continue;
            };
            last_activity = Instant::now();
            let request_id = frame.request_id;
            let request = Request::decode_from(principal, &frame).and_then(|request| {
                let permission = match principal {
                    // The controller's handler has the catalog, and decides.
                    Principal::Prefix { .. } => crate::Permission::Authenticated,
                    _ => request.get_required_permission(),
                };
                principal.authorize(permission, environment)?;
                Ok(request)
            });
            match request {
                Ok(Request::Ping) => output.push_response(request_id, &Response::Pong),
                Ok(_) if handlers.len() >= limits.max_requests_in_flight => {
                    let message =
                        format!("max_requests_in_flight is {}", limits.max_requests_in_flight);
                    output.push_error(request_id, &ApiError::throttled(message));
                }
                Ok(request) => {
                    let byte_count = estimate_request_bytes(&request);
                    match account.map(|(it, tenant)| it.try_acquire(tenant, byte_count)).transpose()
                    {
                        Ok(permit) => handlers.push(
                            handle_request(request).map(move |result| (request_id, result, permit)),
                        ),
                        Err(error) => output.push_error(request_id, &error),
                    }
                }
                Err(error) => output.push_error(request_id, &error),
            }
        }
    })
    .await;

    if let Err(error) = &result {
        output.push_error(RequestId::CONNECTION, error);
        // The error frame is best effort: a client that does not read cannot delay the close.
        let _ = output.flush(&mut stream).now_or_never();
    }
    result
}
