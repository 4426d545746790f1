//! Error responses.

use axum::{
    Json,
    http::{HeaderValue, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use pagestore_types::ApiError;
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) type HttpResult<T> = Result<T, HttpError>;

/// The body of every failed call.
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = ErrorResponse)]
pub struct HttpError {
    #[serde(skip)]
    status: StatusCode,
    error: Box<ErrorDetails>,
}

impl HttpError {
    pub(crate) fn is_access_denied(&self) -> bool {
        matches!(self.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
    }
}

#[derive(Debug, Default, Serialize, ToSchema)]
struct ErrorDetails {
    #[schema(example = "database_not_found")]
    code: &'static str,
    message: String,
    /// Whether the same request can succeed later.
    retryable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u32>,
    /// With `unavailable`: the id of the server that owns the database.
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<String>,
    /// With `writer_fenced`: the last LSN of the refused epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    final_lsn: Option<u64>,
}

impl HttpError {
    /// Builds an error with a code that the binary protocol does not need.
    fn new(status: StatusCode, code: &'static str, message: String) -> Self {
        Self { status, error: Box::new(ErrorDetails { code, message, ..ErrorDetails::default() }) }
    }
}

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        let status = StatusCode::from_u16(error.code.get_http_status());
        let details = ErrorDetails {
            code: error.code.as_str(),
            retryable: error.is_retryable(),
            message: error.message,
            retry_after_ms: error.retry_after_ms,
            owner: error.owner.map(|owner| owner.id.to_string()),
            final_lsn: error.final_lsn.map(|lsn| lsn.0),
        };
        Self { status: status.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), error: details.into() }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        let headers = response.headers_mut();
        if self.status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Some(retry_after_ms) = self.error.retry_after_ms {
            headers.insert(header::RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
        }
        response
    }
}

pub(crate) async fn refuse_unknown_route(uri: Uri) -> HttpError {
    let message = format!("path {:.200} is not part of the API; see /openapi.json", uri.path());
    HttpError::new(StatusCode::NOT_FOUND, "route_not_found", message)
}

pub(crate) async fn refuse_unknown_method(method: Method, uri: Uri) -> HttpError {
    let message = format!("path {:.200} does not accept the method {method}", uri.path());
    HttpError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
}
