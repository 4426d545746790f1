//! A whole layer file in memory, as a list of pieces.
//!
//! A heap that is nearly full has no contiguous room for a file of many megabytes, whereas pieces of
//! one size reuse each other's memory. No block spans two pieces.

use std::sync::Arc;

use bytes::Bytes;
use pagestore_arena::{Arena, ArenaBuffer, MAX_EXTENT_BYTES};
use pagestore_manifest::Extent;
use pagestore_types::envelope::FormatError;

/// Clones share the content.
#[derive(Clone, Debug)]
pub struct FileContent {
    /// The offset at which each piece ends.
    end_offsets: Arc<[u64]>,
    pieces: Arc<[Bytes]>,
}

impl FileContent {
    pub fn new(pieces: Vec<Bytes>) -> Self {
        let end_offsets = pieces.iter().scan(0, |offset, piece| {
            *offset += piece.len() as u64;
            Some(*offset)
        });
        Self { end_offsets: end_offsets.collect(), pieces: pieces.into() }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.end_offsets.last().copied().unwrap_or(0)
    }

    pub fn list_pieces(&self) -> Vec<Bytes> {
        self.pieces.to_vec()
    }

    /// Returns the stored bytes of one block.
    #[inline]
    pub fn get_block(&self, extent: Extent) -> Result<&[u8], FormatError> {
        let index = self.end_offsets.partition_point(|&end_offset| end_offset <= extent.offset);
        let piece = self.pieces.get(index).ok_or(FormatError::Truncated)?;
        let start = piece.len() - (self.end_offsets[index] - extent.offset) as usize;
        piece[start..].get(..extent.length as usize).ok_or(FormatError::Truncated)
    }
}

impl From<Bytes> for FileContent {
    fn from(content: Bytes) -> Self {
        Self::new(vec![content])
    }
}

/// Collects the blocks of a file in extents of the arena.
pub(crate) struct PieceWriter {
    arena: Arena,
    pieces: Vec<Bytes>,
    /// With the number of bytes that have been written to it.
    open_piece: Option<(ArenaBuffer, usize)>,
}

impl PieceWriter {
    pub fn new(arena: Arena) -> Self {
        Self { arena, pieces: Vec::new(), open_piece: None }
    }

    /// Appends whole `blocks` to one piece.
    pub fn append_blocks(&mut self, blocks: &[u8]) {
        self.append_with_capacity(blocks, MAX_EXTENT_BYTES.max(blocks.len()));
    }

    fn append_with_capacity(&mut self, blocks: &[u8], new_piece_bytes: usize) {
        if self.open_piece.as_ref().is_some_and(|(it, length)| length + blocks.len() > it.len()) {
            self.end_piece();
        }
        let (buffer, length) =
            self.open_piece.get_or_insert_with(|| (self.arena.allocate_buffer(new_piece_bytes), 0));
        buffer[*length..][..blocks.len()].copy_from_slice(blocks);
        *length += blocks.len();
    }

    fn end_piece(&mut self) {
        let Some((mut buffer, length)) = self.open_piece.take() else { return };
        let is_mostly_empty = 2 * length < buffer.len();
        buffer.truncate(length);
        self.pieces.push(if is_mostly_empty {
            self.arena.copy_to_buffer(&buffer)
        } else {
            buffer.freeze()
        });
    }

    pub fn finish(mut self, last_blocks: &[u8]) -> FileContent {
        self.append_with_capacity(last_blocks, last_blocks.len());
        self.end_piece();
        FileContent::new(self.pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_contain_exactly_the_blocks_and_split_none() {
        let lengths = [100_000, 100_000, 62_144, 1, 300_000, 5, 262_144, 200_000, 70_000];
        let blocks = Vec::from_iter((1..).zip(lengths).map(|(byte, length)| vec![byte; length]));
        let mut writer = PieceWriter::new(Arena::new(16 << 20));
        let (last_block, other_blocks) = blocks.split_last().unwrap();
        other_blocks.iter().for_each(|block| writer.append_blocks(block));
        let (content, mut offset) = (writer.finish(last_block), 0);
        assert!(content.list_pieces().concat() == blocks.concat());
        for block in blocks {
            let extent = Extent { offset, length: block.len() as u32, checksum: 0 };
            assert!(content.get_block(extent).unwrap() == block);
            offset += block.len() as u64;
        }
    }

    #[test]
    fn finds_blocks_within_a_piece_and_refuses_all_others() {
        let content = FileContent::new(["abc", "", "de"].map(Bytes::from).into());
        let get_block =
            |offset, length| content.get_block(Extent { offset, length, checksum: 0 }).ok();
        assert_eq!(content.get_byte_count(), 5);
        assert_eq!(get_block(1, 2), Some(&b"bc"[..]));
        assert_eq!(get_block(3, 2), Some(&b"de"[..]));
        assert_eq!([get_block(2, 2), get_block(4, 2), get_block(u64::MAX, 1)], [None; 3]);
    }
}
