//! HTTP/1.1 on an accepted stream, and the endpoints that every node serves.

use std::time::Duration;

use axum::{
    Json, Router,
    extract::Request,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use hyper::{server::conn::http1, service::Service};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use pagestore_platform::Stream;
use pagestore_types::ApiError;
use serde_json::json;

/// Limits both the arrival of a request's headers and the idle time before it.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BUFFER_BYTES: usize = 128 << 10;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn serve_http(stream: Box<dyn Stream>, router: Router) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "HTTP connection failed");
    }
}

/// Returns a router with `/health` and `/metrics`. They need no token, so neither callback may
/// reveal anything about an individual database.
pub fn create_monitoring_router(
    check_health: impl Fn() -> Result<(), ApiError> + Clone + Send + Sync + 'static,
    encode_metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Router {
    let get_health = async move || match check_health() {
        Ok(()) => Json(json!({ "status": "ok" })).into_response(),
        Err(error) => create_error_response(&error),
    };
    let get_metrics =
        async move || ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], encode_metrics());
    Router::new().route("/health", get(get_health)).route("/metrics", get(get_metrics))
}

/// Returns a router that passes monitoring requests and those with the admin token to `router`,
/// answers all others with `refusal`, and closes the connection after one response.
pub(crate) fn restrict_router(
    router: Router,
    is_admin_token: impl Fn(&str) -> bool + Clone + Send + Sync + 'static,
    refusal: ApiError,
) -> Router {
    Router::new().fallback(async move |request: Request| {
        let authorization = request.headers().get(header::AUTHORIZATION);
        let token = authorization.and_then(|value| Some(value.to_str().ok()?.split_once(' ')?.1));
        let is_allowed = ["/health", "/metrics"].contains(&request.uri().path())
            || token.is_some_and(is_admin_token);
        let response = match is_allowed {
            true => TowerToHyperService::new(router).call(request).await.into_response(),
            false => create_error_response(&refusal),
        };
        ([(header::CONNECTION, "close")], response)
    })
}

fn create_error_response(error: &ApiError) -> Response {
    let status = StatusCode::from_u16(error.code.get_http_status()).expect("the status is valid");
    let mut body = json!({ "error": error });
    body["error"]["retryable"] = error.is_retryable().into();
    (status, Json(body)).into_response()
}
