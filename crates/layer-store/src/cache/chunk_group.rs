//! The small chunks of one range of a layer file, as one cache entry.
//!
//! A delta has thousands of chunks of a few hundred bytes. Each costs a read as much disk time as a
//! page does, but as an entry of its own it would need more bookkeeping than content.

use pagestore_layers::{BlockAddress, BlockKind};

/// A group has chunks that start within one aligned range of this size, so it is about as large as
/// the pages whose memory it reuses.
const RANGE_BYTES: u64 = 16 << 10;
/// A larger chunk is worth little more per byte than a page.
const MAX_MEMBER_BYTES: u32 = 4 << 10;

/// Returns the index of the group that may have the block at `address`.
#[inline]
pub(super) fn get_group_index(address: BlockAddress) -> Option<u64> {
    let is_member = matches!(address.kind, BlockKind::Chunk { has_image: false, .. })
        && address.extent.length <= MAX_MEMBER_BYTES;
    is_member.then_some(address.extent.offset / RANGE_BYTES)
}

fn get_range_offset(address: BlockAddress) -> u16 {
    (address.extent.offset % RANGE_BYTES) as u16
}

/// The member count; for each member, its offset in the range and in the content; and the content,
/// which is the members as they are stored. The numbers have two bytes each.
pub(super) struct ChunkGroup<T>(pub T);

impl ChunkGroup<Vec<u8>> {
    /// `members` must have one group index and ascending offsets.
    pub fn new(members: &[(BlockAddress, &[u8])]) -> Self {
        let byte_count = 2 + members.iter().map(|(_, stored)| 4 + stored.len()).sum::<usize>();
        let mut encoded = Vec::with_capacity(byte_count);
        encoded.extend((members.len() as u16).to_le_bytes());
        let mut content_offset = 0;
        for (address, stored) in members {
            encoded.extend(get_range_offset(*address).to_le_bytes());
            encoded.extend((content_offset as u16).to_le_bytes());
            content_offset += stored.len();
        }
        members.iter().for_each(|(_, stored)| encoded.extend_from_slice(stored));
        Self(encoded)
    }
}

impl<T: std::ops::Deref<Target = [u8]>> ChunkGroup<T> {
    /// Returns the stored bytes of a member, which have not been verified.
    #[inline]
    pub fn find_member(&self, address: BlockAddress) -> Option<&[u8]> {
        let (count, rest) = self.0.split_first_chunk()?;
        let (table, content) =
            rest.split_at_checked(4 * usize::from(u16::from_le_bytes(*count)))?;
        let rows = table.as_chunks::<2>().0.as_chunks::<2>().0;
        let index =
            rows.binary_search_by_key(&get_range_offset(address), |row| u16::from_le_bytes(row[0]));
        let start = usize::from(u16::from_le_bytes(rows[index.ok()?][1]));
        content.get(start..start + address.extent.length as usize)
    }
}

#[cfg(test)]
mod tests {
    use pagestore_layers::ChecksumKind;
    use pagestore_manifest::Extent;

    use super::*;

    fn create_address(offset: u64, length: u32) -> BlockAddress {
        let kind = BlockKind::Chunk {
            has_image: false,
            is_compressed: false,
            checksum_kind: ChecksumKind::Xxh3,
            final_page: None,
        };
        BlockAddress { kind, extent: Extent { offset, length, checksum: 0 } }
    }

    #[test]
    fn finds_its_members_and_no_chunk_between_them() {
        let members = [
            (create_address(RANGE_BYTES, 3), &b"abc"[..]),
            (create_address(2 * RANGE_BYTES - 1, 2), b"de"),
        ];
        let group = ChunkGroup::new(&members);
        for (address, stored) in members {
            assert_eq!(
                (get_group_index(address), group.find_member(address)),
                (Some(1), Some(stored))
            );
        }
        assert_eq!(group.find_member(create_address(RANGE_BYTES + 3, 2)), None);
        assert_eq!(get_group_index(create_address(0, MAX_MEMBER_BYTES + 1)), None);
    }
}
