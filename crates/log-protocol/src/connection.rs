//! The client's end of a connection to a log server.

use std::{
    future::poll_fn,
    task::{Context, Poll, ready},
    time::Duration,
};

use pagestore_platform::{Environment, Stream};
use pagestore_protocol::{FrameReader, FrameWriter, MAX_RESPONSE_FRAME_BYTES, initiate_handshake};
use pagestore_types::{ApiError, Secret};
use tokio::time::timeout;

use crate::{MemberError, MemberRequest, MemberResult, messages::decode_member_result};

/// Bounds the TCP, TLS and protocol handshakes together. It outlasts one SYN retransmission.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// An authenticated connection. It has no task and no timer: the caller polls it, so a response
/// costs one wake-up. The caller also applies timeouts and bounds [`Self::get_queued_bytes`].
pub struct MemberConnection {
    stream: Box<dyn Stream>,
    input: FrameReader,
    output: FrameWriter,
}

impl MemberConnection {
    /// Connects to `host:port`. `token` must be the admin token.
    pub async fn connect(
        environment: &Environment,
        address: &str,
        token: &Secret,
    ) -> Result<Self, MemberError> {
        let create_error = |cause: &dyn std::fmt::Display| {
            ApiError::unavailable(format!("cannot connect to log server {address}: {cause}"))
        };
        let handshake = async {
            let connect_result = environment.network.connect(address).await;
            let mut stream = connect_result.map_err(|error| create_error(&error))?;
            initiate_handshake(&mut *stream, token).await?;
            Ok::<_, ApiError>(stream)
        };
        let stream = timeout(CONNECT_TIMEOUT, handshake)
            .await
            .map_err(|_| create_error(&format!("no handshake within {CONNECT_TIMEOUT:?}")))??;
        let input = FrameReader::new(MAX_RESPONSE_FRAME_BYTES);
        Ok(Self { stream, input, output: FrameWriter::new() })
    }

    /// Queues a request. The next [`Self::poll_response`] sends it.
    pub fn push_request(&mut self, request: &MemberRequest) {
        request.push_to(&mut self.output);
    }

    /// Returns the size of the requests that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.output.get_queued_bytes()
    }

    /// Sends the queued requests as far as the socket accepts them, and polls for the next response.
    pub fn poll_response(&mut self, context: &mut Context<'_>) -> Poll<MemberResult> {
        // A refusal that has arrived says more than the write error that follows the peer's close.
        let flush_result = self.output.poll_flush(context, &mut self.stream);
        loop {
            if let Some(frame) = self.input.take_buffered_frame()? {
                return Poll::Ready(decode_member_result(&frame));
            }
            let receive_result = self.input.poll_receive(context, &mut self.stream);
            if let (Poll::Pending, Poll::Ready(Err(error))) = (&receive_result, &flush_result) {
                return Poll::Ready(Err(error.clone().into()));
            }
            if !ready!(receive_result)? {
                let error = ApiError::unavailable("the log server closed the connection");
                return Poll::Ready(Err(error.into()));
            }
        }
    }

    /// Sends the queued requests and waits for the next response. Cancel-safe.
    pub async fn receive_response(&mut self) -> MemberResult {
        poll_fn(|context| self.poll_response(context)).await
    }

    /// Sends `request` and returns the next response. No earlier response may be outstanding.
    pub async fn call(&mut self, request: &MemberRequest) -> MemberResult {
        self.push_request(request);
        self.receive_response().await
    }
}
