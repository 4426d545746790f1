//! A whole layer file in memory, as a list of pieces.
//!
//! A heap that is nearly full has no contiguous room for a file of many megabytes, whereas pieces of
//! one size reuse each other's memory. No block spans two pieces.

use std::sync::Arc;

use bytes::Bytes;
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

#[cfg(test)]
mod tests {
    use super::*;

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
