//! The S3 backend, on the `object_store` crate.

use std::{error::Error as _, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use object_store::{
    Certificate, ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig, RetryError,
    UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};

use crate::{
    Bucket, BucketConfig, ConfigError, ListedObject, ObjectVersion, Payload,
    backend::{Backend, Download, ListPage, ListRequest, Precondition, RequestError},
    routing::Routes,
};

/// Below the idle timeouts of S3 (about 20 s) and of the object server, so that a request is rarely
/// sent on a connection that the store is closing.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_IDLE_CONNECTIONS: usize = 256;

impl Bucket {
    /// Creates an independent connection pool, without sending a request.
    ///
    /// A connection is driven by the runtime that opened it, so runtimes with different priorities
    /// should not share a pool.
    pub fn connect(config: &BucketConfig) -> Result<Self, ConfigError> {
        if config.s3_endpoints.is_empty() {
            return Err(ConfigError::NoEndpoints);
        }
        let create_backends = |endpoints: &[String], bucket_name: &str| {
            (endpoints.iter())
                .map(|endpoint| create_backend(config, endpoint, bucket_name))
                .collect::<Result<Vec<_>, _>>()
        };
        let log_backends = match (&config.s3_log_bucket, config.s3_log_endpoints.as_slice()) {
            (None, _) => Vec::new(),
            (Some(bucket_name), []) => create_backends(&config.s3_endpoints, bucket_name)?,
            (Some(bucket_name), endpoints) => create_backends(endpoints, bucket_name)?,
        };
        let main_backends = create_backends(&config.s3_endpoints, &config.s3_bucket)?;
        Ok(Self::new(Routes::new(main_backends, log_backends)))
    }
}

fn create_backend(
    config: &BucketConfig,
    endpoint: &str,
    bucket_name: &str,
) -> Result<Arc<dyn Backend>, ConfigError> {
    let url = (url::Url::parse(endpoint).ok())
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| ConfigError::InvalidEndpoint(endpoint.to_owned()))?;
    // `object_store` panics if it cannot put these values into a header.
    let header_values = config.s3_access_key_id.iter().chain([&config.s3_region]);
    if !header_values.flat_map(|value| value.bytes()).all(|byte| byte.is_ascii_graphic()) {
        return Err(ConfigError::InvalidCharacter);
    }
    // The endpoint of a directory bucket contains the bucket name.
    let is_directory_bucket = bucket_name.ends_with("--x-s3");
    let builder = AmazonS3Builder::new()
        .with_endpoint(url.as_str().trim_end_matches('/'))
        .with_bucket_name(bucket_name)
        .with_region(&config.s3_region)
        .with_s3_express(is_directory_bucket)
        .with_virtual_hosted_style_request(is_directory_bucket)
        // Signing would run SHA-256 over every payload. Stored data has its own checksums.
        .with_unsigned_payload(true)
        // A hidden retry makes a successful conditional write look like a lost race.
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_client_options(create_client_options(config, &url)?);
    // Without static credentials the builder selects the instance metadata service.
    let builder = match (&config.s3_access_key_id, &config.s3_secret_access_key) {
        (Some(access_key_id), Some(secret)) if !config.s3_instance_credentials => {
            builder.with_access_key_id(access_key_id).with_secret_access_key(secret.expose())
        }
        (None, None) if config.s3_instance_credentials => builder,
        _ => return Err(ConfigError::InvalidCredentials),
    };
    Ok(Arc::new(S3Backend(builder.build()?)))
}

fn create_client_options(
    config: &BucketConfig,
    url: &url::Url,
) -> Result<ClientOptions, ConfigError> {
    let is_plaintext = url.scheme() == "http";
    let mut options = ClientOptions::new()
        .with_allow_http(is_plaintext)
        .with_no_system_certificates(is_plaintext || config.s3_ca_file.is_some())
        .with_timeout_disabled()
        .with_pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .with_pool_max_idle_per_host(MAX_IDLE_CONNECTIONS);
    let is_loopback = match url.host() {
        Some(url::Host::Ipv4(address)) => address.is_loopback(),
        Some(url::Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(url::Host::Domain("localhost")),
    };
    if is_loopback {
        // `HTTP_PROXY` applies to loopback too, and only an explicit proxy turns it off.
        let excluded_hosts = "localhost,127.0.0.0/8,::1";
        options = options.with_proxy_url(url.as_str()).with_proxy_excludes(excluded_hosts);
    }
    let Some(path) = &config.s3_ca_file else { return Ok(options) };
    let pem =
        std::fs::read(path).map_err(|source| ConfigError::CaFile { path: path.clone(), source })?;
    let certificates = Certificate::from_pem_bundle(&pem)?;
    Ok(certificates.into_iter().fold(options, ClientOptions::with_root_certificate))
}

struct S3Backend(AmazonS3);

#[async_trait]
impl Backend for S3Backend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Download>, RequestError> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let error = match self.0.get_opts(&parse_key(key)?, options).await {
            Ok(mut response) => {
                return Ok(Some(Download {
                    version: parse_version(response.meta.e_tag.take())?,
                    byte_count: response.range.end - response.range.start,
                    body: response.bytes().map_err(classify_error).boxed(),
                }));
            }
            Err(error) => error,
        };
        match find_error_response(&error) {
            Some((404, body)) if body.contains("<Code>NoSuchKey</Code>") => Ok(None),
            // The range starts at or after the end. Ranged reads do not use the version.
            Some((416, _)) => Ok(Some(Download {
                version: ObjectVersion(Arc::default()),
                byte_count: 0,
                body: future::ok(Bytes::new()).boxed(),
            })),
            _ => Err(classify_error(error)),
        }
    }

    async fn put(
        &self,
        key: &str,
        content: &Payload,
        precondition: &Precondition,
    ) -> Result<ObjectVersion, RequestError> {
        let mode = match precondition {
            Precondition::None => PutMode::Overwrite,
            Precondition::Absent => PutMode::Create,
            Precondition::Version(ObjectVersion(etag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(etag.to_string()), version: None })
            }
        };
        let payload = content.get_chunks().iter().cloned().collect();
        let response = self.0.put_opts(&parse_key(key)?, payload, mode.into()).await;
        parse_version(response.map_err(classify_error)?.e_tag)
    }

    async fn delete(&self, keys: &[&str]) -> Result<(), RequestError> {
        let paths = keys.iter().map(|key| parse_key(key)).collect::<Result<Vec<_>, _>>()?;
        let results = self.0.delete_stream(stream::iter(paths).map(Ok).boxed());
        results.try_for_each(|_| future::ok(())).await.map_err(classify_error)
    }

    async fn list(&self, request: ListRequest<'_>) -> Result<ListPage, RequestError> {
        let options = PaginatedListOptions {
            delimiter: request.is_delimited.then_some("/".into()),
            page_token: request.page_token.map(str::to_owned),
            ..PaginatedListOptions::default()
        };
        let prefix = Some(request.prefix).filter(|prefix| !prefix.is_empty());
        let page = self.0.list_paginated(prefix, options).await.map_err(classify_error)?;
        Ok(ListPage {
            objects: (page.result.objects.into_iter())
                .map(|object| ListedObject { key: object.location.into(), byte_count: object.size })
                .collect(),
            directories: page.result.common_prefixes.into_iter().map(String::from).collect(),
            next_page_token: page.page_token,
        })
    }
}

fn parse_key(key: &str) -> Result<Path, RequestError> {
    Path::parse(key).map_err(|error| RequestError::Permanent(error.to_string()))
}

fn parse_version(etag: Option<String>) -> Result<ObjectVersion, RequestError> {
    etag.map(|etag| ObjectVersion(etag.into()))
        .ok_or_else(|| RequestError::Permanent("the response has no ETag header".to_owned()))
}

/// Returns the status and body of the response that caused `error`, if there was one.
fn find_error_response(error: &object_store::Error) -> Option<(u16, &str)> {
    let cause = std::iter::successors(error.source(), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<RetryError>())?;
    Some((cause.status()?.as_u16(), cause.body().unwrap_or_default()))
}

fn classify_error(error: object_store::Error) -> RequestError {
    use object_store::Error::{AlreadyExists, Precondition};

    if matches!(error, AlreadyExists { .. } | Precondition { .. }) {
        return RequestError::PreconditionFailed;
    }
    let is_permanent = match find_error_response(&error) {
        // S3 reports an interrupted upload and expired temporary credentials with status 400.
        Some((400, body)) => !["RequestTimeout", "IncompleteBody", "ExpiredToken"]
            .iter()
            .any(|code| body.contains(code)),
        // A 404 without an S3 error code comes from a proxy that has no route to the store.
        Some((404, body)) => body.contains("<Code>NoSuchBucket</Code>"),
        Some((408 | 429, _)) | None => false,
        Some((status, _)) => status < 500 || status == 501,
    };
    // The message of a transport error omits its root cause, such as "connection refused".
    let root_cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
    let mut reason = error.to_string();
    if let Some(cause) =
        root_cause.map(|cause| cause.to_string()).filter(|cause| !reason.contains(cause))
    {
        reason = format!("{reason}: {cause}");
    }
    if is_permanent { RequestError::Permanent(reason) } else { RequestError::Transient(reason) }
}
