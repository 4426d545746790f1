//! Request and response bodies, and the idle timer that their progress resets.

use std::{cell::Cell, io, rc::Rc, time::Duration};

use aws_lc_rs::digest;
use bytes::Bytes;
use futures::{
    StreamExt, future,
    stream::{self, LocalBoxStream},
};
use http_body_util::BodyExt;
use hyper::{
    StatusCode,
    body::{Body, Incoming},
    header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderValue},
};
use tokio::time::Instant;

use crate::s3::S3Error;

/// The limit for a body that is not an object. A bulk delete of 1,000 escaped keys fits.
const MAX_DOCUMENT_SIZE: usize = 4 << 20;

pub(crate) type Response = hyper::Response<LocalBoxStream<'static, io::Result<Bytes>>>;

pub(crate) fn create_empty_response(status: StatusCode) -> Response {
    let mut response = Response::new(stream::empty().boxed_local());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_LENGTH, 0.into());
    response
}

pub(crate) fn create_text_response(content_type: &'static str, text: String) -> Response {
    let length = text.len();
    let mut response = Response::new(stream::once(future::ok(text.into())).boxed_local());
    response.headers_mut().insert(CONTENT_LENGTH, length.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// Expires when a connection has completed no request header and no piece of a body for a time.
#[derive(Clone)]
pub(crate) struct IdleTimer {
    timeout: Duration,
    progress_time: Rc<Cell<Instant>>,
}

impl IdleTimer {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, progress_time: Rc::new(Cell::new(Instant::now())) }
    }

    pub fn record_progress(&self) {
        self.progress_time.set(Instant::now());
    }

    pub async fn wait_until_expired(&self) {
        while let Some(remainder) = self.timeout.checked_sub(self.progress_time.get().elapsed()) {
            tokio::time::sleep(remainder).await;
        }
    }
}

/// The body of an authenticated request.
pub(crate) struct RequestBody<'a> {
    incoming: Incoming,
    idle_timer: &'a IdleTimer,
    /// The running and the signed SHA-256, unless the payload is unsigned.
    digests: Option<(digest::Context, [u8; 32])>,
}

impl<'a> RequestBody<'a> {
    pub fn new(incoming: Incoming, digest: Option<[u8; 32]>, idle_timer: &'a IdleTimer) -> Self {
        let digests = digest.map(|expected| (digest::Context::new(&digest::SHA256), expected));
        Self { incoming, idle_timer, digests }
    }

    /// Returns the number of unread bytes, if the request has a `Content-Length`.
    pub fn get_remaining_length(&self) -> Option<u64> {
        self.incoming.size_hint().exact()
    }

    /// Returns `None` only after the whole body has arrived and matched its signed digest.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, S3Error> {
        let Some(frame) = self.incoming.frame().await else {
            let is_mismatch = (self.digests.take())
                .is_some_and(|(actual, expected)| actual.finish().as_ref() != expected);
            return if is_mismatch { Err(S3Error::XAmzContentSHA256Mismatch) } else { Ok(None) };
        };
        let chunk = frame.map_err(|_| S3Error::IncompleteBody)?.into_data().unwrap_or_default();
        self.idle_timer.record_progress();
        if let Some((actual, _)) = &mut self.digests {
            actual.update(&chunk);
        }
        Ok(Some(chunk))
    }

    pub async fn read_document(&mut self) -> Result<Vec<u8>, S3Error> {
        let mut document = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            if document.len() + chunk.len() > MAX_DOCUMENT_SIZE {
                return Err(S3Error::EntityTooLarge(MAX_DOCUMENT_SIZE as u64));
            }
            document.extend_from_slice(&chunk);
        }
        Ok(document)
    }

    /// Reads the rest of the body, so that the client gets the response and not a connection reset.
    pub async fn discard_remainder(&mut self) {
        while let Ok(Some(_)) = self.read_chunk().await {}
    }
}
