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
            Self::Xxh3 => twox_hash::XxHash3_64::oneshot(data) as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestore_types::{Commit, Lsn, RecordBatch};
    use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

    use super::*;

    #[test]
    fn stored_hashes_equal_those_of_an_independent_implementation() {
        let content = Vec::from_iter((0..70_000_u64).map(|index| (index * index % 251) as u8));
        for length in (0..2200).chain([8192, 65_536, 70_000]) {
            let data = &content[..length];
            assert_eq!(ChecksumKind::Xxh3.compute_checksum(data), xxh3_64(data) as u32);
            assert_eq!(
                twox_hash::XxHash3_64::oneshot_with_seed(7, data),
                xxh3_64_with_seed(data, 7)
            );
            let header = [1, 2, 3].map(u64::to_le_bytes);
            let expected_hash = xxh3_64(&[header.as_flattened(), data].concat());
            for batch_bytes in [7, 256, 1000, usize::MAX] {
                let batches =
                    data.chunks(batch_bytes).map(|it| RecordBatch(it.to_vec().into())).collect();
                let commit = Commit { previous_lsn: Lsn(1), lsn: Lsn(2), page_count: 3, batches };
                assert_eq!(commit.compute_digest().hash, expected_hash, "length {length}");
            }
        }
    }
}
