//! The HTTP transport under the S3 library. It sees what the library hides: redirects, cached
//! responses, the progress of an upload, and whether a listing is complete.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::StreamExt;
use http::{
    HeaderMap, HeaderValue, Method, StatusCode,
    header::{AGE, CACHE_CONTROL, DATE, LOCATION, RANGE},
};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use httpdate::HttpDate;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};
use url::Url;

use super::{
    credentials::RenewableCredentials,
    inspection::{get_header, is_loopback},
    integrity::ContentDigest,
    list_response::{EMPTY_LISTING, ListResponse},
    range::normalize_range_response,
    resolver::ShufflingResolver,
};
use crate::{
    request_context::{CLUSTER_ID_HEADER, REQUEST_TARGET, WRITE_SEQUENCE_HEADER},
    upload_timeout::UploadProgress,
};

/// Below the idle timeouts of S3 (about 20 s) and of the object server, so that a request is rarely
/// sent on a connection that the store is closing.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// The addresses of a name share this time, so one that drops packets does not use up a request's timeout.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A connection yields after sending this much. A fast peer would otherwise take a whole layer in one poll.
const UPLOAD_SLICE_BYTES: usize = 512 << 10;
pub(super) const CHECKSUM_HEADER: &str = "x-amz-checksum-crc64nvme";
const CONTENT_MD5_HEADER: &str = "content-md5";
const DELETE_MARKER_HEADER: &str = "x-amz-delete-marker";
const VERSION_ID_HEADER: &str = "x-amz-version-id";

/// A response extension: the store has computed the same CRC-64 as the client.
#[derive(Clone, Copy)]
pub(super) struct ChecksumConfirmed;

/// A request extension: these bytes are sent in place of the body, which has the same length.
#[derive(Clone, Copy)]
pub(super) struct AlteredBody(pub &'static str);

/// A request extension that asks for the response extension [`ListResponse`].
#[derive(Clone, Copy)]
pub(super) struct ListingRequest;

/// A response that shows a wrong endpoint. A retry would get the same one.
#[derive(Debug, thiserror::Error)]
pub(super) enum EndpointError {
    #[error(
        "the store redirects the request (status {status}, region {region}, location {location}); \
         set s3-region and s3-endpoints to those of the bucket"
    )]
    Redirect { status: u16, region: String, location: String },
    #[error(
        "the response comes from a cache (it has the header Age: {0}); turn off caching in the \
         gateway, or connect to the store directly"
    )]
    CachedResponse(String),
    #[error("the response is not an S3 listing: {0}")]
    InvalidListing(quick_xml::DeError),
}

#[derive(Debug, thiserror::Error)]
#[error("the store has received content with another CRC-64 than the content that was sent")]
pub(super) struct ChecksumMismatch;

/// Gives the same connection pool to every S3 client of one store.
#[derive(Clone, Debug)]
pub(super) struct SharedTransport(HttpClient);

impl SharedTransport {
    /// `authorities_pem` replaces the certificate authorities of the system.
    pub fn new(
        endpoint: &Url,
        authorities_pem: Option<&[u8]>,
        credentials: Arc<RenewableCredentials>,
        max_idle_count: usize,
    ) -> reqwest::Result<Self> {
        let is_plaintext = endpoint.scheme() == "http";
        let mut builder = reqwest::Client::builder()
            .user_agent(concat!("pagestore/", env!("CARGO_PKG_VERSION")))
            .redirect(reqwest::redirect::Policy::none())
            .dns_resolver(ShufflingResolver::default())
            .http1_only()
            .https_only(!is_plaintext)
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .pool_max_idle_per_host(max_idle_count);
        if is_plaintext || authorities_pem.is_some() {
            let pem = authorities_pem.unwrap_or_default();
            builder = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?);
        }
        if is_loopback(endpoint) {
            builder = builder.no_proxy();
        }
        Ok(Self(HttpClient::new(Transport { client: builder.build()?, credentials })))
    }
}

impl HttpConnector for SharedTransport {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    credentials: Arc<RenewableCredentials>,
}

impl Transport {
    async fn send_request(&self, mut request: HttpRequest) -> reqwest::Result<reqwest::Response> {
        let (cluster_id, state) = REQUEST_TARGET.try_with(Clone::clone).unwrap_or_default();
        if request.method() == Method::GET {
            request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        }
        if let Some(cluster_id) = cluster_id {
            let cluster_id = cluster_id.to_string().try_into().expect("an id is hexadecimal");
            let headers = request.headers_mut();
            headers.insert(CLUSTER_ID_HEADER, cluster_id);
            let write_sequence = state.get_write_sequence();
            headers.insert(WRITE_SEQUENCE_HEADER, write_sequence.into());
        }
        if let Some(digest) = request.extensions().get::<ContentDigest>().copied() {
            request.headers_mut().insert(CONTENT_MD5_HEADER, digest.format_header());
        }
        if let Some(AlteredBody(body)) = request.extensions().get().copied() {
            *request.body_mut() = body.to_owned().into();
        }
        let progress = UploadProgress::get_current();
        let request = request.map(|body| {
            if let Some(document) = body.as_bytes() {
                return document.clone().into();
            }
            let mut slice_bytes = 0;
            reqwest::Body::wrap(StreamBody::new(BodyStream::new(body).then(move |frame| {
                let chunk = frame.as_ref().ok().and_then(|frame| frame.data_ref());
                let byte_count = chunk.map_or(0, |chunk| chunk.len());
                progress.iter().for_each(|progress| progress.record_bytes(byte_count as u64));
                let must_yield = slice_bytes >= UPLOAD_SLICE_BYTES;
                slice_bytes = if must_yield { byte_count } else { slice_bytes + byte_count };
                async move {
                    if must_yield {
                        tokio::task::yield_now().await;
                    }
                    frame
                }
            })))
        });
        let response = self.client.execute(request.try_into()?).await?;
        // Stores report expired credentials with any of these, and with several error codes.
        if matches!(
            response.status(),
            StatusCode::BAD_REQUEST | StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN
        ) {
            self.credentials.discard_cache();
        }
        if matches!(response.status().as_u16(), 200..300 | 404 | 412) {
            let write_sequence = get_header(response.headers(), WRITE_SEQUENCE_HEADER);
            state.set_needs_check(write_sequence.is_none());
            if let Some(text) = write_sequence.filter(|_| cluster_id.is_some()) {
                state.raise_write_sequence(text.parse().unwrap_or(0));
            }
        }
        Ok(response)
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (cluster_id, state) = REQUEST_TARGET.try_with(Clone::clone).unwrap_or_default();
        let is_listing = request.extensions().get::<ListingRequest>().is_some();
        let sent_checksum = request.headers().get(CHECKSUM_HEADER).cloned();
        let (method, range) = (request.method().clone(), request.headers().get(RANGE).cloned());
        let response = self.send_request(request).await.map_err(wrap_transport_error)?;
        let (mut head, body) = http::Response::from(response).into_parts();
        check_response_source(head.status, &head.headers).map_err(wrap_error)?;
        if let Some(range) = range {
            normalize_range_response(&range, &mut head).map_err(wrap_error)?;
        }
        match sent_checksum.zip(head.headers.get(CHECKSUM_HEADER)) {
            Some((sent, stored)) if sent != stored => return Err(wrap_error(ChecksumMismatch)),
            Some(_) if state.is_crc_trusted() => _ = head.extensions.insert(ChecksumConfirmed),
            _ => {}
        }
        if let Some(Ok(date)) = get_header(&head.headers, DATE.as_str()).map(str::parse::<HttpDate>)
        {
            head.extensions.insert(date);
        }
        let body = body.map_frame(|frame| {
            UploadProgress::record_activity();
            frame
        });
        let mut body = HttpResponseBody::new(body.map_err(wrap_transport_error));
        if is_listing && head.status.is_success() {
            let document = body.bytes().await?;
            let listing: ListResponse = quick_xml::de::from_reader(document.as_ref())
                .map_err(|error| wrap_error(EndpointError::InvalidListing(error)))?;
            head.extensions.insert(listing);
            body = EMPTY_LISTING.to_owned().into();
        }
        let mut shows_versioning = get_header(&head.headers, DELETE_MARKER_HEADER) == Some("true")
            || (method == Method::PUT && head.headers.contains_key(VERSION_ID_HEADER));
        // While versioning is suspended, a PUT may get no version id. A POST is a bulk delete.
        if method == Method::POST && head.status.is_success() {
            let document = body.bytes().await?;
            shows_versioning |= String::from_utf8_lossy(&document).contains("<DeleteMarker>true<");
            body = document.into();
        }
        // A backup bucket has no cluster id, and may have versioning.
        if shows_versioning && state.record_versioning() && cluster_id.is_some() {
            tracing::error!(
                "the bucket now has versioning; purges fail, and no node can start on it"
            );
        }
        Ok(HttpResponse::from_parts(head, body))
    }
}

/// Fails unless the store of the bucket has itself answered the request.
fn check_response_source(status: StatusCode, headers: &HeaderMap) -> Result<(), EndpointError> {
    // Some stores answer a failed `If-None-Match` with status 304.
    if status.is_redirection() && status != StatusCode::NOT_MODIFIED {
        let [region, location] = ["x-amz-bucket-region", LOCATION.as_str()]
            .map(|name| get_header(headers, name).unwrap_or("unknown").to_owned());
        return Err(EndpointError::Redirect { status: status.as_u16(), region, location });
    }
    // Some proxies add `Age: 0` to responses that they only forward.
    match get_header(headers, AGE.as_str()) {
        None | Some("0") => Ok(()),
        Some(age) => Err(EndpointError::CachedResponse(age.to_owned())),
    }
}

fn wrap_transport_error(error: reqwest::Error) -> HttpError {
    wrap_error(error.without_url())
}

/// The library uses the kind of an error only for its own retries, which are off.
fn wrap_error(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
}
