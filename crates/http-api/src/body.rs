//! Reads JSON request bodies within limits on size, total memory and time.

use std::{
    fmt::Display,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    pin::pin,
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::{FromRef, FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use futures::{StreamExt, future::select};
use pagestore_protocol::Principal;
use pagestore_scheduler::{Consumer, Permit, Resource, WorkClass};
use pagestore_types::{ApiError, Commit, DatabaseId, WriterEpoch};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{error::HttpError, records::CommitRequest};

type FixedHasher = BuildHasherDefault<DefaultHasher>;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The limit for every body except a commit's.
const MAX_SMALL_BODY_BYTES: usize = 64 * KIB;
/// A larger commit must be streamed.
pub const MAX_COMMIT_BODY_BYTES: usize = 128 * MIB;
/// The limit on the sum of all bodies whose requests are in progress.
const MAX_TOTAL_BODY_BYTES: usize = 384 * MIB;
const ADMIN_RESERVE_BYTES: usize = 16 * MIB;
/// What the parts of one streamed commit occupy while they are encoded and sent.
const STREAM_BUFFER_BYTES: usize = 6 * MIB;
pub(crate) const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
const STREAM_DISCARD_TIMEOUT: Duration = Duration::from_secs(3600);
const RETRY_AFTER_MS: u32 = 200;

/// The memory for request bodies, in bytes. No database can take all of it.
#[derive(Clone)]
pub(crate) struct BodyBudget {
    shared: Resource,
    /// For the admin token's calls other than commits.
    admin_reserve: Resource,
}

impl Default for BodyBudget {
    fn default() -> Self {
        let shared_bytes = (MAX_TOTAL_BODY_BYTES - ADMIN_RESERVE_BYTES) as u64;
        Self {
            shared: Resource::new("request_body_bytes", shared_bytes),
            admin_reserve: Resource::new("admin_request_body_bytes", ADMIN_RESERVE_BYTES as u64),
        }
    }
}

/// The part of the [`BodyBudget`] that one request holds.
pub(crate) struct BodyReservation {
    resource: Resource,
    permit: Permit,
}

impl BodyReservation {
    fn new(resource: &Resource, consumer: Consumer) -> Self {
        Self { resource: resource.clone(), permit: resource.force_acquire(consumer, 0) }
    }

    /// Charges the database of the token, or for the admin token the path, which names the database.
    /// The extractor of the caller must have run.
    fn for_request(parts: &Parts, budget: &BodyBudget, is_commit: bool) -> Self {
        let (resource, database_id) = match parts.extensions.get() {
            Some(Principal::Database(grant)) => (&budget.shared, grant.database_id),
            Some(&Principal::Prefix { id, .. }) => (&budget.shared, DatabaseId(id.into())),
            _ => (
                if is_commit { &budget.shared } else { &budget.admin_reserve },
                DatabaseId(FixedHasher::default().hash_one(parts.uri.path()).into()),
            ),
        };
        Self::new(resource, Consumer::new(WorkClass::Commit, database_id))
    }

    pub(crate) fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let permit = self.resource.try_acquire(self.permit.get_consumer(), byte_count as u64);
        self.permit.merge(permit.ok_or_else(|| {
            ApiError::throttled(format!(
                "request bodies in progress exceed the database's share of {MAX_TOTAL_BODY_BYTES} bytes"
            ))
            .with_retry_after_ms(RETRY_AFTER_MS)
        })?);
        Ok(())
    }

    /// A stream can last for long, so streams leave half of the budget to other requests, and those of
    /// one database leave most of the rest to other streams.
    pub(crate) fn reserve_stream_buffer(&mut self) -> Result<(), ApiError> {
        let (resource, consumer) = (&self.resource, self.permit.get_consumer());
        let held_bytes = resource.get_consumer_usage(consumer);
        if resource.get_usage() + held_bytes > resource.get_capacity() / 2 {
            let error =
                ApiError::throttled("the memory for the bodies of streamed commits is in use");
            return Err(error.with_retry_after_ms(RETRY_AFTER_MS));
        }
        self.reserve_bytes(STREAM_BUFFER_BYTES)
    }
}

/// Extracts the empty reservation of a commit.
impl<S: Sync> FromRequestParts<S> for BodyReservation
where
    BodyBudget: FromRef<S>,
{
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        Ok(Self::for_request(parts, &BodyBudget::from_ref(state), true))
    }
}

/// A JSON body other than a commit's, of any content type. An empty or null body counts as `{}`.
pub(crate) struct JsonBody<T> {
    pub value: T,
    _reservation: BodyReservation,
}

impl<S, T> FromRequest<S> for JsonBody<T>
where
    S: Sync,
    BodyBudget: FromRef<S>,
    T: DeserializeOwned + Send + 'static,
{
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> Result<Self, HttpError> {
        let (parts, body) = request.into_parts();
        let mut reservation =
            BodyReservation::for_request(&parts, &BodyBudget::from_ref(state), false);
        let content = receive_body(body, MAX_SMALL_BODY_BYTES, &mut reservation).await?;
        Ok(Self { value: parse_json(&content, "body")?, _reservation: reservation })
    }
}

/// Returns the commit in `body`, and the reservation for it. Its discarded ranges are charged before
/// they become one record per page.
pub(crate) async fn receive_commit(
    body: Body,
    mut reservation: BodyReservation,
) -> Result<((WriterEpoch, Commit), BodyReservation), ApiError> {
    let content = receive_body(body, MAX_COMMIT_BODY_BYTES, &mut reservation).await?;
    let (request, mut reservation) = run_parser(content.len(), move || {
        Ok((parse_json::<CommitRequest>(&content, "body")?, reservation))
    })
    .await?;
    let discard_bytes = request.get_discard_bytes();
    if discard_bytes == 0 {
        return Ok((request.into_commit()?, reservation));
    }
    reservation.reserve_bytes(discard_bytes)?;
    let byte_count = reservation.permit.get_cost() as usize;
    run_parser(byte_count, move || Ok((request.into_commit()?, reservation))).await
}

/// The runtime also answers heartbeats, which must not wait for a step that processes many bytes.
async fn run_parser<T: Send + 'static>(
    byte_count: usize,
    step: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    if byte_count <= MAX_SMALL_BODY_BYTES {
        return step();
    }
    // Tokio's blocking pool would panic if no thread can be created.
    let (sender, receiver) = tokio::sync::oneshot::channel();
    (std::thread::Builder::new().name("parser".into()).spawn(move || _ = sender.send(step())))
        .map_err(|error| ApiError::unavailable(format!("cannot start the parser: {error}")))?;
    receiver.await.map_err(|_| ApiError::unavailable("the parser has stopped"))?
}

async fn receive_body(
    body: Body,
    max_bytes: usize,
    reservation: &mut BodyReservation,
) -> Result<Vec<u8>, ApiError> {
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
        let mut content = Vec::new();
        while let Some(chunk) = chunks.next().await {
            let chunk =
                chunk.map_err(|error| ApiError::invalid_argument(format!("body: {error}")))?;
            check_size((content.len() + chunk.len()) as u64)?;
            reservation.reserve_bytes(chunk.len())?;
            content.extend_from_slice(&chunk);
        }
        Ok(content)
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

/// Like [`discard_body`], but for a long upload: it continues while the body makes progress, until
/// `token_end` completes or [`STREAM_DISCARD_TIMEOUT`] has passed.
pub(crate) fn discard_stream_body(
    mut chunks: BodyDataStream,
    token_end: impl Future<Output = ()> + Send + 'static,
) {
    tokio::spawn(timeout(STREAM_DISCARD_TIMEOUT, async move {
        let discard =
            async { while let Ok(Some(Ok(_))) = timeout(DISCARD_TIMEOUT, chunks.next()).await {} };
        select(pin!(discard), pin!(token_end)).await;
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

    fn create_reservation(resource: &Resource) -> BodyReservation {
        BodyReservation::new(resource, Consumer::for_server(WorkClass::Commit))
    }

    #[tokio::test]
    async fn body_without_a_declared_length_is_limited() {
        let reservation = &mut create_reservation(&BodyBudget::default().shared);
        assert_eq!(receive_body(create_chunked_body(3), 30, reservation).await.unwrap().len(), 30);
        let error = receive_body(create_chunked_body(4), 30, reservation).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::TooLarge);
    }

    #[tokio::test]
    async fn budget_throttles_until_earlier_bodies_are_dropped() {
        let resource = Resource::new("bodies", 38);
        let receive = async |chunk_count| {
            let mut reservation = create_reservation(&resource);
            let result = receive_body(create_chunked_body(chunk_count), 30, &mut reservation).await;
            result.map(|_| reservation).map_err(|error| error.code)
        };
        let first_body = receive(2).await.unwrap();
        assert_eq!(receive(2).await.err(), Some(ErrorCode::Throttled));
        drop(first_body);
        assert!(receive(3).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn refused_stream_is_read_until_its_sender_is_silent() {
        let (sender, receiver) = futures::channel::mpsc::unbounded::<Result<&str, ApiError>>();
        discard_stream_body(Body::from_stream(receiver).into_data_stream(), std::future::pending());
        for _ in 0..100 {
            tokio::time::sleep(DISCARD_TIMEOUT / 2).await;
            sender.unbounded_send(Ok("0123456789")).unwrap();
        }
        tokio::time::sleep(DISCARD_TIMEOUT * 2).await;
        assert!(sender.is_closed());
    }

    #[tokio::test(start_paused = true)]
    async fn endless_refused_stream_times_out() {
        let (sender, receiver) = futures::channel::mpsc::unbounded::<Result<&str, ApiError>>();
        discard_stream_body(Body::from_stream(receiver).into_data_stream(), std::future::pending());
        let start_time = tokio::time::Instant::now();
        while sender.unbounded_send(Ok("0123456789")).is_ok() {
            assert!(start_time.elapsed() <= STREAM_DISCARD_TIMEOUT);
            tokio::time::sleep(DISCARD_TIMEOUT / 2).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_sender_times_out() {
        let body = Body::from_stream(futures::stream::pending::<Result<String, ApiError>>());
        let reservation = &mut create_reservation(&BodyBudget::default().shared);
        let error = receive_body(body, 30, reservation).await.unwrap_err();
        assert!(error.message.contains("did not arrive"), "{error}");
    }

    #[tokio::test]
    async fn discarded_ranges_are_charged_and_keep_their_order() {
        let body = r#"{"epoch": 1, "previous_lsn": 0, "lsn": 1, "page_count": 20000, "records": [
            {"op": "discard", "page": 10, "end_page": 20000}, {"op": "discard", "page": 9},
            {"op": "add", "page": 5, "offset": 0, "value": 1}, {"op": "discard", "page": 7, "end_page": 7},
            {"op": "discard", "page": 0, "end_page": 3}, {"op": "discard", "page": 3, "end_page": 6}]}"#;
        let resource = Resource::new("bodies", 10_000);
        let outcome = receive_commit(body.into(), create_reservation(&resource)).await;
        assert_eq!(outcome.err().unwrap().code, ErrorCode::Throttled);

        resource.set_capacity(1 << 20);
        let ((_, commit), _reservation) =
            receive_commit(body.into(), create_reservation(&resource)).await.unwrap();
        assert!(resource.get_usage() >= commit.get_byte_count() as u64);
        let records = commit.batches.iter().flat_map(|batch| batch.iter());
        assert!(records.map(|it| it.unwrap().page).eq((10..20_000).chain([9, 5]).chain(0..6)));
    }
}
