//! The checksums with which one block of a layer file refers to another.
//!
//! Any bytes that end with their own CRC-32C have the same CRC-32C. That holds for every summary,
//! and for the pages of some database engines, so since version 2 those blocks use XXH3.

use pagestore_manifest::LayerDescriptor;
use pagestore_types::compute_checksum;

/// The CRC-32C of all bytes that end with the CRC-32C of the bytes before it.
pub(crate) const CRC_RESIDUE: u32 = 0x4867_4bc7;

/// One file of version 2 in 2^32 passes too.
pub(crate) fn is_version_1(layer: &LayerDescriptor) -> bool {
    layer.summary.checksum == CRC_RESIDUE
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChecksumKind {
    Crc32c,
    /// The low half of XXH3-64.
    Xxh3,
}

impl ChecksumKind {
    #[inline]
    pub fn compute_checksum(self, data: &[u8]) -> u32 {
        match self {
            Self::Crc32c => compute_checksum(data),
            Self::Xxh3 => xxhash_rust::xxh3::xxh3_64(data) as u32,
        }
    }
}
