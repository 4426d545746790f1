//! The frame header, frame kinds and the decoding of payload fields.

use std::fmt;

use bytes::Bytes;
use pagestore_types::ApiError;
use serde::{Serialize, de::DeserializeOwned};

/// The largest payload that a node accepts. A larger commit travels in parts.
pub const MAX_REQUEST_FRAME_BYTES: usize = 4 << 20;
/// The largest payload that a node sends.
pub const MAX_RESPONSE_FRAME_BYTES: usize = 32 << 20;

pub(crate) const HEADER_BYTES: usize = 16;

/// Frame kinds. A client sends those below 128, and a node the others.
pub(crate) mod kind {
    pub const HELLO: u32 = 1;
    pub const PING: u32 = 2;
    pub const READ_PAGES: u32 = 3;
    pub const OPEN_WRITER: u32 = 4;
    pub const COMMIT_PART: u32 = 5;
    pub const COMMIT: u32 = 6;
    pub const GET_STATUS: u32 = 7;
    pub const SERVER_CONTROL: u32 = 8;
    pub const CONTROLLER_CONTROL: u32 = 9;
    pub const STREAM_PART: u32 = 10;
    pub const READ_REPLICA_PAGES: u32 = 11;

    pub const ERROR: u32 = 128;
    pub const WELCOME: u32 = 129;
    pub const PONG: u32 = 130;
    pub const PAGES: u32 = 131;
    pub const WRITER_OPENED: u32 = 132;
    pub const COMMITTED: u32 = 133;
    pub const JSON: u32 = 134;
    pub const RECEIPT: u32 = 135;
}

/// Matches a response to its request. The client chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

impl RequestId {
    /// Addresses the connection itself: the handshake, and an error that precedes a close.
    pub const CONNECTION: Self = Self(0);
}

/// One message whose payload has not been decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub kind: u32,
    pub request_id: RequestId,
    pub payload: Bytes,
}

impl Frame {
    /// Returns whether this is a `CommitPart`, the one request that gets no response of its own.
    pub fn is_commit_part(&self) -> bool {
        self.kind == kind::COMMIT_PART
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FrameHeader {
    pub payload_bytes: usize,
    pub kind: u32,
    pub request_id: RequestId,
}

impl FrameHeader {
    #[inline]
    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let payload_bytes = u32::try_from(self.payload_bytes).unwrap_or(u32::MAX);
        let bits = u128::from(payload_bytes)
            | u128::from(self.kind) << 32
            | u128::from(self.request_id.0) << 64;
        bits.to_le_bytes()
    }

    #[inline]
    pub fn decode(bytes: [u8; HEADER_BYTES], max_payload_bytes: usize) -> Result<Self, ApiError> {
        let bits = u128::from_le_bytes(bytes);
        let payload_bytes = bits as u32 as usize;
        check_payload_size(payload_bytes, max_payload_bytes)?;
        let request_id = RequestId((bits >> 64) as u64);
        Ok(Self { payload_bytes, kind: (bits >> 32) as u32, request_id })
    }
}

#[inline]
fn check_payload_size(byte_count: usize, limit: usize) -> Result<(), ApiError> {
    if byte_count <= limit {
        return Ok(());
    }
    Err(ApiError::too_large(format!("frame payload has {byte_count} bytes; the limit is {limit}")))
}

/// Reads little-endian fields from the front of a payload.
pub(crate) struct FieldReader<'a>(pub &'a [u8]);

impl FieldReader<'_> {
    #[inline]
    fn read_array<const N: usize>(&mut self, field: &str) -> Result<[u8; N], ApiError> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or_else(|| {
            ApiError::invalid_argument(format!("frame payload ends before field {field}"))
        })?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline]
    pub fn read_u32(&mut self, field: &str) -> Result<u32, ApiError> {
        self.read_array(field).map(u32::from_le_bytes)
    }

    #[inline]
    pub fn read_u64(&mut self, field: &str) -> Result<u64, ApiError> {
        self.read_array(field).map(u64::from_le_bytes)
    }

    #[inline]
    pub fn read_u128(&mut self, field: &str) -> Result<u128, ApiError> {
        self.read_array(field).map(u128::from_le_bytes)
    }

    /// Takes all remaining bytes without copying them. `payload` is the buffer being read.
    #[inline]
    pub fn read_remainder(&mut self, payload: &Bytes) -> Bytes {
        payload.slice_ref(std::mem::take(&mut self.0))
    }

    pub fn read_json<T: DeserializeOwned>(&mut self) -> Result<T, ApiError> {
        decode_json(std::mem::take(&mut self.0))
    }

    #[inline]
    pub fn check_end(self) -> Result<(), ApiError> {
        match self.0.len() {
            0 => Ok(()),
            byte_count => Err(ApiError::invalid_argument(format!(
                "frame payload has {byte_count} bytes after its last field"
            ))),
        }
    }
}

pub(crate) fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("protocol types have only string keys").into()
}

pub(crate) fn decode_json<T: DeserializeOwned>(json: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(json).map_err(|error| {
        ApiError::invalid_argument(format!("JSON payload is invalid: {:.300}", error.to_string()))
    })
}

pub(crate) fn create_transport_error(cause: impl fmt::Display) -> ApiError {
    ApiError::unavailable(format!("connection failed: {cause}"))
}
