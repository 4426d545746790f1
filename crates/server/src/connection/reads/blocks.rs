//! The disk reads of a loop's active reads. Blocks of one read that are adjacent in their file share a
//! transfer, so a scan costs the device and the kernel about one per sixteen pages.

use std::{io::ErrorKind, ops::Range};

use bytes::Bytes;
use pagestore_platform::{DiskRead, DiskReader};
use smallvec::{SmallVec, smallvec};

/// Identifies a block among those that a loop reads.
#[derive(Clone, Copy)]
pub(super) struct BlockKey {
    pub page_key: usize,
    /// In the plan of the page.
    pub block_index: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockError {
    /// The disk is overloaded, and has counted the refusal.
    Refused,
    Failed,
}

/// The result of the disk read of a block.
pub(crate) struct Block {
    pub(super) key: BlockKey,
    pub(super) content: Result<Bytes, BlockError>,
}

/// The blocks of one transfer, each with its range in that.
pub(in crate::connection) struct TransferTag(SmallVec<[(BlockKey, Range<usize>); 1]>);

#[derive(Default)]
pub(in crate::connection) struct BlockReader {
    pub disk: DiskReader<TransferTag>,
    /// The next block may still join it.
    open_transfer: Option<(DiskRead, TransferTag)>,
}

impl BlockReader {
    /// [`Self::end_transfer`] must follow before a block of another read is added. The blocks of one read
    /// in one file have equal guards.
    #[inline]
    pub(super) fn add_block(&mut self, read: DiskRead, key: BlockKey) {
        if let Some((transfer, tag)) = &mut self.open_transfer
            && let Some(range) = transfer.try_merge(&read)
        {
            return tag.0.push((key, range));
        }
        self.end_transfer();
        let tag = TransferTag(smallvec![(key, 0..read.length)]);
        self.open_transfer = Some((read, tag));
    }

    #[inline]
    pub(super) fn end_transfer(&mut self) {
        if let Some((read, tag)) = self.open_transfer.take() {
            self.disk.start_read(read, tag);
        }
    }

    #[inline]
    pub(super) fn take_blocks(&mut self, mut accept_block: impl FnMut(Block)) {
        for (TransferTag(blocks), result) in self.disk.take_results() {
            let content = result.map_err(|error| match error.kind() {
                ErrorKind::ResourceBusy => BlockError::Refused,
                _ => BlockError::Failed,
            });
            if let [(key, _)] = blocks[..] {
                accept_block(Block { key, content });
                continue;
            }
            for (key, range) in blocks {
                accept_block(Block { key, content: content.clone().map(|it| it.slice(range)) });
            }
        }
    }
}
