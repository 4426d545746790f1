//! Authenticates and routes a request, and applies the injected faults to it.

use std::{io, time::SystemTime};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use http_body_util::StreamBody;
use hyper::{
    Method, Request, StatusCode,
    body::{Frame, Incoming},
    header::{CONNECTION, HeaderValue},
    http::request::Parts,
};
use serde::Serialize;

use crate::{
    FaultAction, Faults, ObjectServerConfig, StartError,
    body::{IdleTimer, RequestBody, Response, create_empty_response, create_text_response},
    continuity::ContinuityCheck,
    faults::FaultInjector,
    metrics::Metrics,
    request_log::RequestLog,
    s3::{Credentials, Executor, Operation, S3Error},
    store::Store,
};

// A bucket name cannot start with an underscore.
pub(crate) const FAULTS_PATH: &str = "/_faults";
pub(crate) const STATISTICS_PATH: &str = "/_statistics";

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) struct Service {
    credentials: Credentials,
    bucket_names: Vec<String>,
    executor: Executor,
    faults: FaultInjector,
    request_log: Option<RequestLog>,
    pub metrics: Metrics,
}

impl Service {
    pub fn open(config: &ObjectServerConfig) -> Result<Self, StartError> {
        if config.access_key_id.is_empty() || config.secret_access_key.expose().is_empty() {
            let message = "access-key-id and secret-access-key must not be empty";
            return Err(StartError::InvalidConfig(message.to_owned()));
        }
        if let Some(name) = config.buckets.iter().find(|name| !is_valid_bucket_name(name)) {
            return Err(StartError::InvalidConfig(format!(
                "bucket name {name:?} must have 3 to 63 lowercase letters, digits, hyphens or \
                 periods, and must not be \"health\" or \"metrics\""
            )));
        }
        let faults = FaultInjector::default();
        let (latency_ms, rules) = (config.latency_ms, config.faults.clone());
        (faults.set_faults(Faults {
            latency_ms,
            latency_p99_ms: config.latency_p99_ms,
            rules,
            ..Faults::default()
        }))
        .map_err(StartError::InvalidConfig)?;
        let wrap_error = |source| StartError::Open { path: config.data_dir.clone(), source };
        let store =
            Store::open(&config.data_dir, config.bulk_io_depth.into()).map_err(wrap_error)?;
        let request_log = config.request_log.as_ref().map(|path| {
            RequestLog::open(path).map_err(|source| StartError::Open { path: path.clone(), source })
        });
        Ok(Self {
            credentials: Credentials {
                access_key_id: config.access_key_id.clone(),
                secret_access_key: config.secret_access_key.clone(),
            },
            bucket_names: config.buckets.clone(),
            executor: Executor {
                continuity: ContinuityCheck::new(&store),
                store,
                max_object_size: config.max_object_size.as_u64(),
            },
            faults,
            request_log: request_log.transpose()?,
            metrics: Metrics::new(),
        })
    }

    /// An error closes the connection without a response.
    pub async fn handle_request(
        &self,
        request: Request<Incoming>,
        idle_timer: &IdleTimer,
    ) -> io::Result<hyper::Response<StreamBody<impl Stream<Item = io::Result<Frame<Bytes>>> + use<>>>>
    {
        idle_timer.record_progress();
        let response = self.route_request(request, idle_timer).await?;
        idle_timer.record_progress();
        let idle_timer = idle_timer.clone();
        Ok(response.map(|body| {
            StreamBody::new(body.inspect(move |_| idle_timer.record_progress()).map_ok(Frame::data))
        }))
    }

    async fn route_request(
        &self,
        request: Request<Incoming>,
        idle_timer: &IdleTimer,
    ) -> io::Result<Response> {
        let (request, incoming) = request.into_parts();
        let store = &self.executor.store;
        match (&request.method, request.uri.path()) {
            (&Method::GET, "/health") => {
                return Ok(match store.check_health() {
                    Ok(()) => create_empty_response(StatusCode::OK),
                    Err(error) => S3Error::from(error).into_response(),
                });
            }
            (&Method::GET, "/metrics") => {
                let text = self.metrics.encode_text(store.get_usage());
                return Ok(create_text_response(METRICS_CONTENT_TYPE, text));
            }
            _ => {}
        }
        let mut body = match self.credentials.verify_request(&request, SystemTime::now()) {
            Ok(payload_digest) => RequestBody::new(incoming, payload_digest, idle_timer),
            Err(error) => {
                self.metrics.authentication_failures.inc();
                let mut response = error.into_response();
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                return Ok(response);
            }
        };
        let result = match (&request.method, request.uri.path()) {
            (&Method::GET, STATISTICS_PATH) => {
                Ok(create_json_response(&self.metrics.get_statistics(store.get_usage())))
            }
            (&Method::GET, FAULTS_PATH) => Ok(create_json_response(&self.faults.get_faults())),
            (&Method::PUT, FAULTS_PATH) => self.replace_faults(&mut body).await,
            _ => return self.serve_s3_request(&request, &mut body).await,
        };
        Ok(result.unwrap_or_else(S3Error::into_response))
    }

    async fn replace_faults(&self, body: &mut RequestBody<'_>) -> Result<Response, S3Error> {
        let faults: Faults = serde_json::from_slice(&body.read_document().await?)
            .map_err(|error| S3Error::InvalidArgument(error.to_string()))?;
        self.faults.set_faults(faults.clone()).map_err(S3Error::InvalidArgument)?;
        tracing::info!(?faults, "replaced the injected faults");
        Ok(create_json_response(&faults))
    }

    async fn serve_s3_request(
        &self,
        request: &Parts,
        body: &mut RequestBody<'_>,
    ) -> io::Result<Response> {
        let operation = match Operation::parse(request, body, &self.bucket_names).await {
            Ok(operation) => operation,
            Err(error) => return Ok(self.reject_request(error, body).await),
        };
        self.metrics.count_request(operation.get_kind());
        if let Some(request_log) = &self.request_log {
            request_log.append_operation(&operation);
        }

        self.faults.wait_until_available().await;
        let plan = self.faults.plan_request(&operation);
        if plan.action.is_some() {
            self.metrics.injected_faults.inc();
        }
        if plan.action == Some(FaultAction::Stall) {
            tokio::time::sleep(plan.stall).await;
        }
        let result = match plan.action {
            Some(FaultAction::AccessDenied) => Err(S3Error::AccessDenied("injected fault")),
            Some(FaultAction::Conflict) => Err(S3Error::ConditionalRequestConflict),
            Some(FaultAction::InternalError) => Err(io::Error::other("injected fault").into()),
            Some(FaultAction::SlowDown) => Err(S3Error::SlowDown),
            _ => (self.executor.execute_operation(operation, &request.headers, body).await)
                .inspect_err(|error| self.report_error(error, request.uri.path())),
        };
        let response = match result {
            Ok(response) => response,
            Err(error) => self.reject_request(error, body).await,
        };
        plan.apply_latency();
        match plan.action {
            Some(FaultAction::LostResponse) => Err(io::Error::other("injected lost response")),
            Some(FaultAction::TruncatedBody) => Ok(truncate_body(response)),
            _ => Ok(response),
        }
    }

    fn report_error(&self, error: &S3Error, path: &str) {
        match error {
            S3Error::InternalError(error) => {
                self.metrics.storage_errors.inc();
                tracing::error!(%error, path, "a disk operation failed");
            }
            S3Error::ClusterDataMissing(_) => {
                let request_count = self.metrics.missing_data_refusals.inc() + 1;
                if request_count.is_power_of_two() {
                    tracing::error!(%error, request_count, "refusing the requests of a cluster");
                }
            }
            // Each starting node sends one on purpose.
            S3Error::BadDigest | S3Error::XAmzContentSHA256Mismatch
                if !path.contains("/probes/") =>
            {
                tracing::warn!(%error, path, "refused an upload that was altered in transit");
            }
            _ => {}
        }
    }

    async fn reject_request(&self, error: S3Error, body: &mut RequestBody<'_>) -> Response {
        if body.get_remaining_length().is_some_and(|it| it <= self.executor.max_object_size) {
            body.discard_remainder().await;
        }
        error.into_response()
    }
}

fn is_valid_bucket_name(name: &str) -> bool {
    (3..=63).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'.'))
        && !matches!(name, "health" | "metrics")
}

fn create_json_response(value: &impl Serialize) -> Response {
    let text = serde_json::to_string(value).expect("the value has only string keys");
    create_text_response("application/json", text)
}

/// Sends half of the first piece of the body, then closes the connection.
fn truncate_body(response: Response) -> Response {
    response.map(|body| {
        let first_half = body.take(1).map_ok(|piece| piece.slice(..piece.len() / 2));
        // The yield lets hyper flush the first half before it sees the error.
        let failure = stream::once(tokio::task::yield_now())
            .then(|()| future::err(io::Error::other("injected truncated body")));
        first_half.chain(failure).boxed_local()
    })
}
