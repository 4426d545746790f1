//! HTTP/1.1 on an accepted stream, and the endpoints that every node serves.

use std::{convert::Infallible, time::Duration};

use axum::{
    Json, Router,
    extract::Request,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use futures::FutureExt;
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use pagestore_platform::Stream;
use pagestore_types::ApiError;
use serde::Serialize;
use serde_json::json;

/// Limits both the arrival of a request's headers and the idle time before it.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BUFFER_BYTES: usize = 128 << 10;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn serve_http<F: Future<Output = Response>>(
    stream: Box<dyn Stream>,
    handle_request: impl Fn(Request<Incoming>) -> F,
) {
    let service = service_fn(|request| handle_request(request).map(Ok::<_, Infallible>));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.await {
        tracing::debug!(%error, "HTTP connection failed");
    }
}

/// The body of a successful `/health`.
#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Health {
    Ok,
    /// A controller waits for `pagestore cluster init`, which a load balancer must let through.
    Uninitialized {
        reason: String,
    },
    /// A controller waits for witnesses, or for `pagestore cluster accept-store`.
    Unconfirmed {
        reason: String,
        /// The page servers and log servers that have checked the store, and wait too.
        waiting_node_count: usize,
        /// A node vetoes the store, or the sentinel file of a witness is missing, outdated or from another store.
        has_objection: bool,
    },
}

impl From<()> for Health {
    fn from((): ()) -> Self {
        Self::Ok
    }
}

/// Returns a router with `/health` and `/metrics`. They need no token, so neither callback may
/// reveal anything about an individual database.
pub fn create_monitoring_router<H: Into<Health>>(
    check_health: impl Fn() -> Result<H, ApiError> + Clone + Send + Sync + 'static,
    encode_metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Router {
    let get_health = async move || match check_health() {
        Ok(health) => Json(health.into()).into_response(),
        Err(error) => create_error_response(&error),
    };
    let get_metrics =
        async move || ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], encode_metrics());
    Router::new().route("/health", get(get_health)).route("/metrics", get(get_metrics))
}

pub(crate) fn get_token(request: &Request<Incoming>) -> Option<&str> {
    let authorization = request.headers().get(header::AUTHORIZATION)?;
    Some(authorization.to_str().ok()?.split_once(' ')?.1.trim())
}

pub(crate) async fn route_request(router: &Router, request: Request<Incoming>) -> Response {
    TowerToHyperService::new(router.clone()).call(request).await.into_response()
}

/// Answers a request on a connection that may not stay open. It gets `refusal`, unless it is for
/// monitoring or `has_admin_token`.
pub(crate) async fn route_last_request(
    router: &Router,
    request: Request<Incoming>,
    has_admin_token: bool,
    refusal: ApiError,
) -> Response {
    let response = match has_admin_token || ["/health", "/metrics"].contains(&request.uri().path())
    {
        true => route_request(router, request).await,
        false => create_error_response(&refusal),
    };
    ([(header::CONNECTION, "close")], response).into_response()
}

fn create_error_response(error: &ApiError) -> Response {
    let status = StatusCode::from_u16(error.code.get_http_status()).expect("the status is valid");
    let mut body = json!({ "error": error });
    body["error"]["retryable"] = error.is_retryable().into();
    (status, Json(body)).into_response()
}
