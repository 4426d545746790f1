//! Reads and commits.

use std::time::Duration;

use axum::{
    Json,
    body::{Body, BodyDataStream},
    http::header,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use pagestore_client::{ReadOptions, WriterCondition};
use pagestore_types::{ApiError, CommitHeader, Lsn, VersionQuery, WriterEpoch, WriterToken};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::databases::open_database;
use crate::{
    body::{BodyReservation, JsonBody, discard_body, discard_stream_body, receive_commit},
    caller::Caller,
    error::{HttpError, HttpResult},
    models::{CommitList, Version, parse_time},
    parameters::{DatabaseParameters, Parameters},
    record_stream::decode_record_stream,
    records::{CommitRequest, JsonRecord},
};

const DEFAULT_READ_TIMEOUT_MS: u64 = 5000;
const MAX_READ_TIMEOUT_MS: u64 = 600_000;

/// Returns a page as of an LSN.
#[utoipa::path(
    get, path = "/v1/databases/{name}/pages/{page}",
    params(
        DatabaseParameters,
        ("page" = u64, Path, description = "Pages count from 0"),
        ("lsn" = Option<u64>, Query, description = "The default is the durable LSN"),
        ("timeout_ms" = Option<u64>, Query, maximum = 600_000,
            description = "How long to wait until `lsn` is durable. The default is 5,000"),
    ),
    responses((
        status = OK, description = "The bytes of the page",
        content_type = "application/octet-stream",
        headers(("Pagestore-Lsn" = u64, description = "The LSN at which the page was read")),
    ))
)]
pub(super) async fn read_page(caller: Caller, mut parameters: Parameters) -> HttpResult<Response> {
    let page = parameters.take_required("page")?;
    let lsn = parameters.take_bounded("lsn", Lsn::MAX.0)?;
    let timeout_ms = parameters.take_bounded("timeout_ms", MAX_READ_TIMEOUT_MS)?;
    let database = open_database(caller, parameters).await?;
    let lsn = match lsn {
        Some(lsn) => Lsn(lsn),
        None => database.get_status().await?.durable_lsn,
    };
    let lsn_timeout = Some(Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_READ_TIMEOUT_MS)));
    let options = ReadOptions { lsn_timeout, ..ReadOptions::default() };
    let pages = database.read_pages_with_options(&[page], lsn, options).await?;
    let content_type = [(header::CONTENT_TYPE, "application/octet-stream")];
    Ok((content_type, [("pagestore-lsn", pages.lsn.0)], pages.content).into_response())
}

/// Returns the last commit at or before an LSN or a time.
#[utoipa::path(
    get, path = "/v1/databases/{name}/version",
    params(
        DatabaseParameters,
        ("lsn" = Option<u64>, Query),
        ("time" = Option<String>, Query, format = DateTime),
    ),
    responses((status = OK, description = "The commit", body = Version))
)]
pub(super) async fn find_version(
    caller: Caller,
    mut parameters: Parameters,
) -> HttpResult<Json<Version>> {
    let query = take_version_query(&mut parameters)?.ok_or_else(create_version_query_error)?;
    Ok(Json(open_database(caller, parameters).await?.find_version(query).await?.into()))
}

/// Lists the commits at or before an LSN or a time, or else the latest ones, newest first.
#[utoipa::path(
    get, path = "/v1/databases/{name}/commits",
    params(
        DatabaseParameters,
        ("lsn" = Option<u64>, Query),
        ("time" = Option<String>, Query),
        ("limit" = Option<usize>, Query),
    ),
    responses((status = OK, description = "The commits", body = CommitList))
)]
pub(super) async fn list_commits(
    caller: Caller,
    mut parameters: Parameters,
) -> HttpResult<Json<CommitList>> {
    let end = take_version_query(&mut parameters)?;
    let limit = parameters.take_optional("limit")?.unwrap_or(20);
    let database = open_database(caller, parameters).await?;
    Ok(Json(CommitList::fetch(&database, end, limit).await?))
}

fn take_version_query(parameters: &mut Parameters) -> Result<Option<VersionQuery>, ApiError> {
    let lsn = parameters.take_bounded("lsn", Lsn::MAX.0)?;
    Ok(match (lsn, parameters.take_optional::<String>("time")?) {
        (lsn, None) => lsn.map(|lsn| VersionQuery::Lsn(Lsn(lsn))),
        // An unescaped `+` in the offset arrives as a space.
        (None, Some(time)) => Some(VersionQuery::Time(
            parse_time(&time)
                .or_else(|error| parse_time(&time.replace(' ', "+")).map_err(|_| error))?,
        )),
        _ => return Err(create_version_query_error()),
    })
}

fn create_version_query_error() -> ApiError {
    ApiError::invalid_argument("exactly one parameter, lsn or time, is required")
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct WriterRequest {
    /// Repeating the call with the same token opens no further epoch.
    #[schema(inline)]
    token: Option<JsonWriterToken>,
    /// Unless this is the current epoch, the call fails with `writer_fenced` and fences nobody.
    expected_epoch: Option<u64>,
    /// Unless the log ends here, the call fails with `lsn_conflict` and fences nobody.
    expected_lsn: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected a string or an unsigned 64-bit integer")]
enum JsonWriterToken {
    Text(String),
    Integer(u64),
}

impl From<JsonWriterToken> for WriterToken {
    fn from(token: JsonWriterToken) -> Self {
        let text = match token {
            JsonWriterToken::Text(text) => text,
            JsonWriterToken::Integer(integer) => integer.to_string(),
        };
        let mut hash = [0; size_of::<u128>()];
        blake3::Hasher::new().update(text.as_bytes()).finalize_xof().fill(&mut hash);
        Self(u128::from_le_bytes(hash))
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct OpenedWriter {
    epoch: u64,
    /// The `previous_lsn` of the writer's first commit.
    durable_lsn: u64,
}

/// Starts a new writer epoch, which fences every earlier writer.
#[utoipa::path(
    post, path = "/v1/databases/{name}/writers", params(DatabaseParameters),
    request_body = Option<WriterRequest>,
    responses((status = OK, description = "The new epoch", body = OpenedWriter))
)]
pub(super) async fn open_writer(
    caller: Caller,
    parameters: Parameters,
    JsonBody { value: request, .. }: JsonBody<WriterRequest>,
) -> HttpResult<Json<OpenedWriter>> {
    let token = request.token.map_or_else(|| WriterToken(rand::random()), Into::into);
    let condition = WriterCondition {
        expected_epoch: request.expected_epoch.map(WriterEpoch),
        expected_lsn: request.expected_lsn.map(Lsn),
    };
    let database = open_database(caller, parameters).await?;
    let writer = if condition == WriterCondition::default() {
        database.open_epoch(token).await?
    } else {
        database.open_epoch_if(token, condition).await?
    };
    Ok(Json(OpenedWriter { epoch: writer.epoch.0, durable_lsn: writer.durable_lsn.0 }))
}

#[derive(Serialize, ToSchema)]
pub(super) struct Acknowledgement {
    durable_lsn: u64,
}

/// Appends an atomic commit. It answers once the commit is durable; a retry applies nothing.
#[utoipa::path(
    post, path = "/v1/databases/{name}/commits", params(DatabaseParameters),
    request_body = CommitRequest,
    responses((status = OK, description = "The commit is durable", body = Acknowledgement))
)]
pub(super) async fn append_commit(
    caller: Caller,
    parameters: Parameters,
    reservation: BodyReservation,
    body: Body,
) -> HttpResult<Json<Acknowledgement>> {
    let opening = async { caller.open_writable_database(parameters.into_database()?).await };
    let database = match opening.await.map_err(HttpError::from) {
        Ok(database) => database,
        Err(error) => {
            discard_commit_body(&caller, body.into_data_stream(), error.is_access_denied());
            return Err(error);
        }
    };
    let ((epoch, commit), _reservation) = receive_commit(body, reservation).await?;
    let durable_lsn = database.commit(epoch, commit).await?;
    Ok(Json(Acknowledgement { durable_lsn: durable_lsn.0 }))
}

/// Appends an atomic commit that need not fit in memory. The body has one record per line, and then
/// the line `{"record_count": N}`. A retry applies nothing.
#[utoipa::path(
    post, path = "/v1/databases/{name}/streamed-commits",
    params(
        DatabaseParameters,
        ("epoch" = u64, Query, description = "The epoch that opening the writer returned"),
        ("previous_lsn" = u64, Query, description = "The end of the log before this commit"),
        ("lsn" = u64, Query, description = "The end of the log after this commit"),
        ("page_count" = u64, Query, description = "The size of the database after this commit"),
    ),
    request_body(content = JsonRecord, content_type = "application/x-ndjson"),
    responses((status = OK, description = "The commit is durable", body = Acknowledgement))
)]
pub(super) async fn stream_commit(
    caller: Caller,
    mut parameters: Parameters,
    mut reservation: BodyReservation,
    body: Body,
) -> HttpResult<Json<Acknowledgement>> {
    let mut body = body.into_data_stream();
    let commit = async {
        let epoch = WriterEpoch(parameters.take_required("epoch")?);
        let header = CommitHeader {
            previous_lsn: Lsn(parameters.take_required("previous_lsn")?),
            lsn: Lsn(parameters.take_required("lsn")?),
            page_count: parameters.take_required("page_count")?,
        };
        let database = caller.open_writable_database(parameters.into_database()?).await?;
        reservation.reserve_stream_buffer()?;
        let mut records = Some(decode_record_stream(&mut body).left_stream());
        let read_records = || {
            records.take().unwrap_or_else(|| {
                let message =
                    "a move or a failure has interrupted the stream; send the commit again";
                stream::iter([Err(ApiError::unavailable(message))]).right_stream()
            })
        };
        let durable_lsn = database.commit_stream(epoch, header, read_records).await?;
        HttpResult::Ok(Json(Acknowledgement { durable_lsn: durable_lsn.0 }))
    };
    let result = commit.await;
    discard_commit_body(&caller, body, result.as_ref().is_err_and(HttpError::is_access_denied));
    result
}

/// A client may read its response only after it has sent the body. Only a writer gets long for that.
fn discard_commit_body(caller: &Caller, body: BodyDataStream, is_denied: bool) {
    if is_denied || caller.check_database_token_can_write().is_err() {
        discard_body(body)
    } else {
        discard_stream_body(body, caller.wait_for_token_end())
    }
}
