//! The framing of stored metadata: magic (4 bytes), format version (u32), body, and a CRC-32C (u32) of
//! everything before it. Integers are little-endian. The body is postcard, unless the format is tagged.

mod tagged;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use tagged::{LegacyFormat, decode_tagged_body, encode_tagged_envelope};

use crate::compute_checksum;

/// The set of stored formats that every node of a cluster can read, and so may be written.
/// `pagestore cluster finalize` raises it, and nothing lowers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatLevel(pub u32);

impl FormatLevel {
    /// The formats of release 0.1.0.
    pub const V1: Self = Self(1);
    /// The formats of release 0.2.0.
    pub const V2: Self = Self(2);
    /// The formats of release 0.3.0.
    pub const V3: Self = Self(3);
    /// The formats of releases 0.4.0 and 0.5.0. Manifests and the catalog have tagged fields.
    pub const V4: Self = Self(4);
    /// The formats of release 0.6.0. `docs/internals/format-versions.md` lists them, and says how to add one.
    pub const V5: Self = Self(5);
    /// The lowest level that this build writes. A cluster below it is migrated when it starts.
    pub const MIN_WRITABLE: Self = Self::V4;
    /// The highest level that this build reads and writes.
    pub const LATEST: Self = Self::V5;
}

impl Default for FormatLevel {
    /// Release 0.1.0 states no level.
    fn default() -> Self {
        Self::V1
    }
}

/// A value that is stored in an envelope.
pub trait StoredFormat: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];
    /// Must increase with any change to the fields of a postcard body, which has no field names.
    const FORMAT_VERSION: u32;

    fn encode(&self) -> Bytes {
        encode_envelope(Self::MAGIC, Self::FORMAT_VERSION, self)
    }

    fn decode(encoded: &[u8]) -> Result<Self, FormatError> {
        let (content, checksum) = encoded.split_last_chunk().ok_or(FormatError::Truncated)?;
        let (magic, rest) = content.split_first_chunk().ok_or(FormatError::Truncated)?;
        let (version, body) = rest.split_first_chunk().ok_or(FormatError::Truncated)?;
        if *magic != Self::MAGIC {
            return Err(FormatError::WrongMagic { expected: Self::MAGIC, actual: *magic });
        }
        if compute_checksum(content) != u32::from_le_bytes(*checksum) {
            return Err(FormatError::ChecksumMismatch);
        }
        let version = u32::from_le_bytes(*version);
        if version == Self::FORMAT_VERSION {
            return Self::decode_current_version(body);
        }
        Self::decode_earlier_version(version, body).unwrap_or_else(|| {
            Err(FormatError::UnsupportedVersion { version, supported: Self::FORMAT_VERSION })
        })
    }

    fn decode_current_version(body: &[u8]) -> Result<Self, FormatError> {
        decode_body(body)
    }

    /// Converts the `body` of a released `version`. Returns `None` if there is no such version.
    fn decode_earlier_version(_version: u32, _body: &[u8]) -> Option<Result<Self, FormatError>> {
        None
    }
}

pub fn encode_envelope(magic: [u8; 4], version: u32, body: &impl Serialize) -> Bytes {
    let header = [magic, version.to_le_bytes()].concat();
    append_checksum(postcard::to_extend(body, header).expect("stored types are serializable"))
}

fn append_checksum(mut encoded: Vec<u8>) -> Bytes {
    encoded.extend_from_slice(&compute_checksum(&encoded).to_le_bytes());
    encoded.into()
}

/// Decodes the part of an envelope between the version and the checksum.
pub fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, FormatError> {
    postcard::from_bytes(body).map_err(|error| FormatError::Malformed(error.to_string()))
}

/// Why stored bytes cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the data is truncated")]
    Truncated,
    #[error("expected magic \"{}\", found \"{}\"", expected.escape_ascii(), actual.escape_ascii())]
    WrongMagic { expected: [u8; 4], actual: [u8; 4] },
    #[error("checksum mismatch")]
    ChecksumMismatch,
    #[error("format version {version} is not supported; this release reads version {supported}")]
    UnsupportedVersion { version: u32, supported: u32 },
    #[error("format level {} is not supported; this release reads level {}", level.0, FormatLevel::LATEST.0)]
    UnsupportedLevel { level: FormatLevel },
    #[error("malformed content: {0}")]
    Malformed(String),
}

impl FormatError {
    /// Returns whether the bytes are intact, but need a newer release.
    pub fn is_unsupported(&self) -> bool {
        matches!(self, Self::UnsupportedVersion { .. } | Self::UnsupportedLevel { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Example<const VERSION: u32>(u64);

    impl<const VERSION: u32> StoredFormat for Example<VERSION> {
        const MAGIC: [u8; 4] = *b"TEST";
        const FORMAT_VERSION: u32 = VERSION;
    }

    #[test]
    fn detects_every_flipped_bit() {
        let encoded = Example::<1>(300).encode();
        assert_eq!(Example::<1>::decode(&encoded), Ok(Example(300)));
        for bit in 0..encoded.len() * 8 {
            let mut corrupt = encoded.to_vec();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert!(Example::<1>::decode(&corrupt).is_err());
        }
    }

    #[test]
    fn refuses_a_newer_version() {
        let error = Example::<1>::decode(&Example::<2>(0).encode()).unwrap_err();
        assert_eq!(error, FormatError::UnsupportedVersion { version: 2, supported: 1 });
    }
}
