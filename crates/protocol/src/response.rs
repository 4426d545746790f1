//! Responses and their encoding.

use std::slice;

use bytes::Bytes;
use pagestore_types::{ApiError, Lsn, PageSize, Receipt, WriterEpoch};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    FrameWriter,
    frame::{
        FieldReader, Frame, FrameHeader, HEADER_BYTES, RequestId, decode_json, encode_json, kind,
    },
};

/// The successful result of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Pong,
    Pages(Pages),
    WriterOpened(WriterState),
    Committed {
        durable_lsn: Lsn,
    },
    /// Like `Committed`, with a proof for followers.
    Receipt(Receipt),
    /// The result of `GetStatus` or of a control message.
    Json(Bytes),
}

/// The pages of one read, in request order.
///
/// `content` can be a slice of a receive buffer of up to 256 KiB. Copy pages that enter a cache.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pages {
    /// The LSN at which the server read. It is below the requested one only with a hint.
    pub lsn: Lsn,
    pub page_size: PageSize,
    /// The concatenated pages.
    pub content: Bytes,
}

impl Pages {
    /// The bytes of a `Pages` frame that precede its first page.
    pub const PREFIX_BYTES: usize = HEADER_BYTES + 16;

    /// Returns the start of a frame that `page_count` pages must follow.
    #[inline]
    pub fn encode_prefix(
        request_id: RequestId,
        lsn: Lsn,
        page_size: PageSize,
        page_count: usize,
    ) -> [u8; Self::PREFIX_BYTES] {
        let page_bytes = page_size.as_usize();
        let payload_bytes = Self::PREFIX_BYTES - HEADER_BYTES + page_count * page_bytes;
        let header = FrameHeader { payload_bytes, kind: kind::PAGES, request_id };
        let fields = u128::from(lsn.0) | (page_bytes as u128) << 64 | (page_count as u128) << 96;
        let mut prefix = [0; Self::PREFIX_BYTES];
        prefix.copy_from_slice([header.encode(), fields.to_le_bytes()].as_flattened());
        prefix
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.content.chunks_exact(self.page_size.as_usize())
    }
}

/// The result of opening a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterState {
    pub epoch: WriterEpoch,
    pub durable_lsn: Lsn,
}

impl Response {
    pub fn encode_json(value: &impl Serialize) -> Self {
        Self::Json(encode_json(value))
    }

    pub fn encode_error(error: &ApiError) -> Bytes {
        encode_json(error)
    }

    pub fn decode_json<T: DeserializeOwned>(self) -> Result<T, ApiError> {
        match self {
            Self::Json(json) => decode_json(&json),
            _ => Err(Self::create_kind_error("Json")),
        }
    }

    /// Reports a response of another kind than the request calls for.
    pub fn create_kind_error(expected_kind: &str) -> ApiError {
        ApiError::unavailable(format!("the response is not of kind {expected_kind}"))
    }

    /// Decodes a frame. The outer error is a malformed frame; the inner one is a refusal.
    #[inline]
    pub fn decode(frame: Frame) -> Result<Result<Self, ApiError>, ApiError> {
        let mut fields = FieldReader(&frame.payload);
        let result = match frame.kind {
            kind::ERROR => Err(fields.read_json()?),
            kind::PONG => Ok(Self::Pong),
            kind::PAGES => return Ok(Ok(Self::Pages(decode_pages(frame.payload)?))),
            kind::WRITER_OPENED => Ok(Self::WriterOpened(WriterState {
                epoch: WriterEpoch(fields.read_u64("epoch")?),
                durable_lsn: Lsn(fields.read_u64("durable_lsn")?),
            })),
            kind::COMMITTED => {
                Ok(Self::Committed { durable_lsn: Lsn(fields.read_u64("durable_lsn")?) })
            }
            kind::RECEIPT => Ok(Self::Receipt(Receipt {
                lsn: Lsn(fields.read_u64("durable_lsn")?),
                tag: fields.read_u64("tag")?,
            })),
            kind::JSON => Ok(Self::Json(fields.read_remainder(&frame.payload))),
            kind => {
                return Err(ApiError::invalid_argument(format!(
                    "frame kind {kind} is not a response"
                )));
            }
        };
        fields.check_end()?;
        Ok(result)
    }
}

#[inline]
fn decode_pages(mut payload: Bytes) -> Result<Pages, ApiError> {
    let mut fields = FieldReader(&payload);
    let lsn = Lsn(fields.read_u64("lsn")?);
    let page_size = PageSize::try_from(u64::from(fields.read_u32("page_size")?))?;
    let page_count = fields.read_u32("page_count")? as usize;
    let content_bytes = fields.0.len();
    if content_bytes != page_count * page_size.as_usize() {
        return Err(ApiError::invalid_argument(format!(
            "{content_bytes} bytes are not {page_count} pages of page_size {page_size}"
        )));
    }
    let field_bytes = payload.len() - content_bytes;
    bytes::Buf::advance(&mut payload, field_bytes);
    Ok(Pages { lsn, page_size, content: payload })
}

impl FrameWriter {
    pub fn push_result(&mut self, request_id: RequestId, result: &Result<Response, ApiError>) {
        match result {
            Ok(response) => self.push_response(request_id, response),
            Err(error) => self.push_error(request_id, error),
        }
    }

    pub fn push_response(&mut self, request_id: RequestId, response: &Response) {
        match response {
            Response::Pong => self.push_frame(kind::PONG, request_id, &[], &[]),
            Response::Pages(Pages { lsn, page_size, content }) => {
                self.push_pages(request_id, *lsn, *page_size, slice::from_ref(content));
            }
            Response::WriterOpened(WriterState { epoch, durable_lsn }) => {
                let fields: &[&[u8]] = &[&epoch.0.to_le_bytes(), &durable_lsn.0.to_le_bytes()];
                self.push_frame(kind::WRITER_OPENED, request_id, fields, &[]);
            }
            Response::Committed { durable_lsn } => {
                self.push_frame(kind::COMMITTED, request_id, &[&durable_lsn.0.to_le_bytes()], &[]);
            }
            Response::Receipt(Receipt { lsn, tag }) => {
                let fields: &[&[u8]] = &[&lsn.0.to_le_bytes(), &tag.to_le_bytes()];
                self.push_frame(kind::RECEIPT, request_id, fields, &[]);
            }
            Response::Json(json) => {
                self.push_frame(kind::JSON, request_id, &[], slice::from_ref(json));
            }
        }
    }

    /// Queues a `Pages` response without concatenating or copying `pages`.
    #[inline]
    pub fn push_pages(
        &mut self,
        request_id: RequestId,
        lsn: Lsn,
        page_size: PageSize,
        pages: &[Bytes],
    ) {
        let page_count = pages.iter().map(Bytes::len).sum::<usize>() / page_size.as_usize();
        self.push_inline(&Pages::encode_prefix(request_id, lsn, page_size, page_count));
        pages.iter().for_each(|page| self.push_encoded_bytes(page));
    }

    /// Queues a refusal. With [`RequestId::CONNECTION`], it explains a close that follows.
    pub fn push_error(&mut self, request_id: RequestId, error: &ApiError) {
        self.push_encoded_error(request_id, &Response::encode_error(error));
    }

    /// Queues the result of [`Response::encode_error`], for a refusal that is sent many times.
    pub fn push_encoded_error(&mut self, request_id: RequestId, error: &Bytes) {
        self.push_frame(kind::ERROR, request_id, &[], slice::from_ref(error));
    }
}
