//! Reads JSON request bodies within limits on size, total memory and time.

use std::{fmt::Display, sync::Arc, time::Duration};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::{FromRef, FromRequest, Request},
};
use futures::StreamExt;
use pagestore_types::ApiError;
use serde::de::DeserializeOwned;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::error::HttpError;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The limit for every body except a commit's.
const MAX_SMALL_BODY_BYTES: usize = 64 * KIB;
/// A larger commit must be streamed.
pub const MAX_COMMIT_BODY_BYTES: usize = 128 * MIB;
/// The limit on the sum of all bodies whose requests are in progress.
const MAX_TOTAL_BODY_BYTES: usize = 384 * MIB;
/// What the parts of one streamed commit occupy while they are encoded and sent.
const STREAM_BUFFER_BYTES: usize = 6 * MIB;
pub(crate) const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER_MS: u32 = 200;

/// Has one permit per byte of request body that may be in memory.
#[derive(Clone)]
pub(crate) struct BodyBudget(Arc<Semaphore>);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_TOTAL_BODY_BYTES)))
    }
}

impl BodyBudget {
    /// A stream can last for long, so it leaves half of the budget to other requests.
    pub(crate) fn reserve_stream_buffer(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        if self.0.available_permits() < MAX_TOTAL_BODY_BYTES / 2 {
            let error = ApiError::throttled("half of the memory for request bodies is in use");
            return Err(error.with_retry_after_ms(RETRY_AFTER_MS));
        }
        self.reserve_bytes(STREAM_BUFFER_BYTES)
    }

    fn reserve_bytes(&self, byte_count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        self.0.clone().try_acquire_many_owned(permit_count).map_err(|_| {
            ApiError::throttled(format!(
                "request bodies in progress exceed the limit of {MAX_TOTAL_BODY_BYTES} bytes"
            ))
            .with_retry_after_ms(RETRY_AFTER_MS)
        })
    }
}

/// A JSON body of at most `MAX_BYTES`, of any content type. An empty or null body counts as `{}`.
pub(crate) struct JsonBody<T, const MAX_BYTES: usize = MAX_SMALL_BODY_BYTES> {
    pub value: T,
    /// The body's share of the [`BodyBudget`].
    _reservation: OwnedSemaphorePermit,
}

impl<S, T, const MAX_BYTES: usize> FromRequest<S> for JsonBody<T, MAX_BYTES>
where
    S: Sync,
    BodyBudget: FromRef<S>,
    T: DeserializeOwned + Send + 'static,
{
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> Result<Self, HttpError> {
        let (content, reservation) =
            receive_body(request.into_body(), MAX_BYTES, &BodyBudget::from_ref(state)).await?;
        let is_large = content.len() > MAX_SMALL_BODY_BYTES;
        let parse =
            move || Ok(Self { value: parse_json(&content, "body")?, _reservation: reservation });
        if !is_large {
            return parse();
        }
        // The runtime also answers heartbeats, which must not wait for a long parse.
        let result = tokio::task::spawn_blocking(parse).await;
        result.map_err(|error| ApiError::unavailable(format!("the parser stopped: {error}")))?
    }
}

async fn receive_body(
    body: Body,
    max_bytes: usize,
    budget: &BodyBudget,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), ApiError> {
    let check_size = |byte_count: u64| {
        if byte_count <= max_bytes as u64 {
            return Ok(());
        }
        let message = format!("body has at least {byte_count} bytes; the limit is {max_bytes}");
        Err(ApiError::too_large(message))
    };
    let declared_bytes = body.size_hint().lower();
    let mut chunks = body.into_data_stream();
    let result = timeout(RECEIVE_TIMEOUT, async {
        check_size(declared_bytes)?;
        let (mut content, mut reservation) = (Vec::new(), budget.reserve_bytes(0)?);
        while let Some(chunk) = chunks.next().await {
            let chunk =
                chunk.map_err(|error| ApiError::invalid_argument(format!("body: {error}")))?;
            check_size((content.len() + chunk.len()) as u64)?;
            reservation.merge(budget.reserve_bytes(chunk.len())?);
            content.extend_from_slice(&chunk);
        }
        Ok((content, reservation))
    });
    let timeout_error =
        |_| ApiError::invalid_argument(format!("body did not arrive within {RECEIVE_TIMEOUT:?}"));
    result.await.map_err(timeout_error)?.inspect_err(|_| discard_body(chunks))
}

/// Many clients read the response only after they have sent the whole body. Closing the connection
/// before that would show them a reset instead of the error.
pub(crate) fn discard_body(mut chunks: BodyDataStream) {
    tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
        while let Some(Ok(_)) = chunks.next().await {}
    }));
}

/// `subject` names the content in errors.
pub(crate) fn parse_json<T: DeserializeOwned>(
    content: &[u8],
    subject: impl Display,
) -> Result<T, ApiError> {
    let content = match content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content).trim_ascii()
    {
        [] | b"null" => b"{}",
        content @ [b'{', ..] => content,
        _ => return Err(ApiError::invalid_argument(format!("{subject} must be a JSON object"))),
    };
    let mut deserializer = serde_json::Deserializer::from_slice(content);
    let format_error =
        |error: String| ApiError::invalid_argument(format!("{subject}: {error:.500}"));
    let value = serde_path_to_error::deserialize(&mut deserializer)
        .map_err(|error| format_error(error.to_string()))?;
    deserializer.end().map_err(|error| format_error(error.to_string()))?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use pagestore_types::ErrorCode;

    use super::*;

    fn create_chunked_body(chunk_count: usize) -> Body {
        let chunks = std::iter::repeat_n(Ok::<_, ApiError>("0123456789"), chunk_count);
        Body::from_stream(futures::stream::iter(chunks))
    }

    #[tokio::test]
    async fn body_without_a_declared_length_is_limited() {
        let budget = BodyBudget::default();
        assert_eq!(receive_body(create_chunked_body(3), 30, &budget).await.unwrap().0.len(), 30);
        let error = receive_body(create_chunked_body(4), 30, &budget).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::TooLarge);
    }

    #[tokio::test]
    async fn budget_throttles_until_earlier_bodies_are_dropped() {
        let budget = BodyBudget(Arc::new(Semaphore::new(30)));
        let first_body = receive_body(create_chunked_body(2), 30, &budget).await.unwrap();
        let error = receive_body(create_chunked_body(2), 30, &budget).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Throttled);
        drop(first_body);
        assert!(receive_body(create_chunked_body(3), 30, &budget).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn silent_sender_times_out() {
        let body = Body::from_stream(futures::stream::pending::<Result<String, ApiError>>());
        let error = receive_body(body, 30, &BodyBudget::default()).await.unwrap_err();
        assert!(error.message.contains("did not arrive"), "{error}");
    }
}
