//! Evidence that a store holds the bytes that were sent.

use base64::{Engine, engine::general_purpose::STANDARD};
use futures::TryStreamExt;
use http::HeaderValue;
use md5::{Digest, Md5};
use pagestore_platform::yield_after_time_slice;

use crate::{
    ObjectVersion, Payload,
    backend::{Download, RequestError},
};

/// Checksumming this much takes about 20 µs.
const CRC_STEP_BYTES: usize = 128 << 10;

/// Returns the CRC-64 of `content` as S3 expects it. Unlike the library, it yields.
pub(super) async fn compute_crc_header(content: &Payload) -> HeaderValue {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    for chunk in content.get_chunks() {
        for step in chunk.chunks(CRC_STEP_BYTES) {
            digest.update(step);
            yield_after_time_slice().await;
        }
    }
    STANDARD.encode(digest.finalize().to_be_bytes()).try_into().expect("Base64 is ASCII")
}

/// The MD5 of an object. As a request extension, it is sent as `Content-MD5`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ContentDigest([u8; 16]);

impl ContentDigest {
    pub fn from_payload(content: &Payload) -> Self {
        Self(content.get_chunks().iter().fold(Md5::new(), Md5::chain_update).finalize().into())
    }

    pub async fn from_download(mut download: Download) -> Result<Self, RequestError> {
        let mut hasher = Md5::new();
        while let Some(chunk) = download.body.try_next().await? {
            hasher.update(&chunk);
        }
        Ok(Self(hasher.finalize().into()))
    }

    pub fn format_header(self) -> HeaderValue {
        STANDARD.encode(self.0).try_into().expect("Base64 is ASCII")
    }

    /// Most stores derive the ETag from the MD5 of what they have received. Another ETag proves
    /// nothing.
    pub fn matches_version(self, ObjectVersion(etag): &ObjectVersion) -> bool {
        etag.trim_matches('"').eq_ignore_ascii_case(&hex::encode(self.0))
    }
}
