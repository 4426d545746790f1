//! The envelope body of manifests, layer lists and catalog objects from format level 4 on: the level
//! (u32), the uncompressed length (u32), and one LZ4 block of MessagePack with named fields.
//!
//! A reader refuses an object of a level above its own. Otherwise it skips unknown fields, and drops them
//! when it rewrites the object. A field that must not be dropped therefore needs a new level.

use bytes::Bytes;
use rmp_serde::config::BytesMode;
use serde::{Serialize, de::DeserializeOwned};

use super::{FormatError, FormatLevel, append_checksum};

/// No LZ4 block expands by more than this factor.
const MAX_COMPRESSION_RATIO: usize = 255;
/// Bounds the stack that skipping an unknown field uses.
const MAX_NESTING_DEPTH: usize = 32;

/// The positional versions of a tagged format, which levels 1 to 3 have. They are only read.
pub trait LegacyFormat: Sized {
    /// Converts the `body` of a released `version`. Returns `None` if there is no such version.
    fn decode_legacy_version(version: u32, body: &[u8]) -> Option<Result<Self, FormatError>>;
}

/// Implements [`StoredFormat`](super::StoredFormat) for a type with a [`LegacyFormat`]. The field `level`
/// of each value is stored in its envelope.
///
/// Names are stored, so a new field needs `#[serde(default)]`, and a renamed one `#[serde(rename)]`.
#[macro_export]
macro_rules! implement_tagged_format {
    ($type:ty, $magic:literal, version: $version:literal, level: $level:ident) => {
        const _: () = {
            use $crate::envelope::*;

            impl StoredFormat for $type {
                const MAGIC: [u8; 4] = *$magic;
                const FORMAT_VERSION: u32 = $version;

                fn encode(&self) -> bytes::Bytes {
                    encode_tagged_envelope(Self::MAGIC, $version, self.$level, self)
                }

                fn decode_current_version(body: &[u8]) -> Result<Self, FormatError> {
                    decode_tagged_body(body)
                }

                fn decode_earlier_version(
                    version: u32,
                    body: &[u8],
                ) -> Option<Result<Self, FormatError>> {
                    Self::decode_legacy_version(version, body)
                }
            }
        };
    };
}

pub fn encode_tagged_envelope(
    magic: [u8; 4],
    version: u32,
    level: FormatLevel,
    value: &impl Serialize,
) -> Bytes {
    let mut fields = Vec::new();
    // `ForceAll` stores an id as a byte string instead of an array of integers.
    let mut serializer =
        rmp_serde::Serializer::new(&mut fields).with_struct_map().with_bytes(BytesMode::ForceAll);
    value.serialize(&mut serializer).expect("stored types are serializable");
    let header = [magic, version.to_le_bytes(), level.0.to_le_bytes()];
    append_checksum(
        [header.as_flattened(), &lz4_flex::block::compress_prepend_size(&fields)].concat(),
    )
}

/// Decodes the part of an envelope between the version and the checksum.
pub fn decode_tagged_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, FormatError> {
    let (level, rest) = body.split_first_chunk().ok_or(FormatError::Truncated)?;
    let level = FormatLevel(u32::from_le_bytes(*level));
    if level > FormatLevel::LATEST {
        return Err(FormatError::UnsupportedLevel { level });
    }
    let (length, block) = rest.split_first_chunk().ok_or(FormatError::Truncated)?;
    let length = u32::from_le_bytes(*length) as usize;
    if length > block.len() * MAX_COMPRESSION_RATIO {
        return Err(FormatError::Truncated);
    }
    let fields = lz4_flex::block::decompress(block, length)
        .map_err(|error| FormatError::Malformed(error.to_string()))?;
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(&fields);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    T::deserialize(&mut deserializer).map_err(|error| FormatError::Malformed(error.to_string()))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::DatabaseId;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum OlderKind {
        First,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum NewerKind {
        Added,
        First,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        kind: Option<OlderKind>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        #[serde(default)]
        added_ids: Vec<DatabaseId>,
        kind: Option<NewerKind>,
    }

    fn convert_value<T: DeserializeOwned>(
        level: FormatLevel,
        value: impl Serialize,
    ) -> Result<T, FormatError> {
        let encoded = encode_tagged_envelope(*b"TEST", 1, level, &value);
        decode_tagged_body(&encoded[8..encoded.len() - 4])
    }

    #[test]
    fn an_unknown_field_is_skipped_and_an_absent_one_gets_its_default() {
        let older = Older { kind: Some(OlderKind::First) };
        let create_newer = |added_ids| Newer { added_ids, kind: Some(NewerKind::First) };
        assert_eq!(convert_value(FormatLevel::LATEST, &older), Ok(create_newer(Vec::new())));
        assert_eq!(
            convert_value(FormatLevel::LATEST, create_newer(vec![DatabaseId(1)])),
            Ok(older)
        );
    }

    #[test]
    fn an_unknown_variant_is_an_error_and_a_newer_level_is_not_damage() {
        let newer = Newer { added_ids: Vec::new(), kind: Some(NewerKind::Added) };
        let result = convert_value::<Older>(FormatLevel::LATEST, &newer);
        assert!(matches!(result, Err(FormatError::Malformed(_))), "{result:?}");
        let level = FormatLevel(FormatLevel::LATEST.0 + 1);
        assert_eq!(
            convert_value::<Older>(level, &newer),
            Err(FormatError::UnsupportedLevel { level })
        );
    }

    #[test]
    fn an_impossible_length_is_refused_before_its_allocation() {
        let body = [FormatLevel::V4.0, u32::MAX, 0].map(u32::to_le_bytes);
        assert_eq!(decode_tagged_body::<Older>(body.as_flattened()), Err(FormatError::Truncated));
    }
}
