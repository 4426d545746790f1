//! The interface through which layer code obtains file content.

use std::{borrow::Cow, ops::Range, sync::Arc};

use bytes::Bytes;
use pagestore_manifest::LayerId;
use pagestore_types::{CommitInfo, Lsn};

use crate::{
    Block, BlockAddress, BlockKind, Chunk, EntryArray, IndexEntry, LayerHandle, PageReplay,
    Summary, block::CommitEntry,
};

/// Identifies the state of a page at one position in one layer. Since layers only grow, that
/// state never changes, and a cached copy needs no invalidation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BaseKey {
    pub layer_id: LayerId,
    pub page: u64,
    /// In a memory layer: the count of the page's records that are applied. In a truncated
    /// file: its `end_lsn`.
    pub position: u64,
}

impl BaseKey {
    /// The `page` of a key that names a block. No page has this number, since it is below a count.
    pub const BLOCK_MARKER: u64 = u64::MAX;

    /// Identifies a page after its last change in a file. A chunk with a `final_page` is that
    /// state, so a cache should keep it under this key.
    #[inline]
    pub fn for_file(layer_id: LayerId, page: u64) -> Self {
        Self { layer_id, page, position: u64::MAX }
    }

    #[inline]
    pub fn for_block(layer_id: LayerId, address: BlockAddress) -> Self {
        match address.kind {
            BlockKind::Chunk { final_page: Some(page), .. } => Self::for_file(layer_id, page),
            _ => Self { layer_id, page: Self::BLOCK_MARKER, position: address.get_cache_key() },
        }
    }
}

/// Provides the blocks that are available without waiting.
///
/// Returning `None` from [`Self::get_block`] obliges the source to remember the request, so that
/// its owner can fetch the block before the next attempt.
pub trait BlockSource<L: LayerHandle> {
    fn get_block(&mut self, layer: &Arc<L>, address: BlockAddress) -> Option<Block>;

    /// Returns a page that an earlier read passed to [`Self::put_base`], if it was kept. `file` is
    /// the layer of `key`, unless that is in memory.
    fn get_base(&mut self, file: Option<&L>, key: BaseKey) -> Option<Bytes>;

    /// Offers a reconstructed page that would save later reads `work`, where that of applying one
    /// record is 1.
    fn put_base(&mut self, key: BaseKey, page: &[u8], work: usize);

    /// Returns an index for the chunk of `entry` if a search must not hold it. The replay then goes to
    /// [`Self::get_replay_result`], and asks for that index when it reaches the chunk.
    #[inline]
    fn defer_chunk(&mut self, _layer: &Arc<L>, _entry: &IndexEntry) -> Option<u32> {
        None
    }

    /// Returns the result of the long `replay`, which is `page` as of `lsn`. Returning
    /// `None` obliges the source to run it before the next attempt.
    fn get_replay_result(
        &mut self,
        _page: u64,
        _lsn: Lsn,
        mut replay: PageReplay,
    ) -> Option<Bytes> {
        std::iter::repeat_with(|| replay.run_slice()).flatten().next()
    }

    #[inline]
    fn get_summary<'a>(&mut self, layer: &'a Arc<L>) -> Option<Cow<'a, Arc<Summary>>> {
        if let Some(summary) = layer.get_pinned_summary() {
            return Some(Cow::Borrowed(summary));
        }
        match self.get_block(layer, BlockAddress::for_summary(layer.get_descriptor()))? {
            Block::Summary(summary) => Some(Cow::Owned(summary)),
            _ => unreachable!("a summary address yields a summary"),
        }
    }

    fn get_index(
        &mut self,
        layer: &Arc<L>,
        address: BlockAddress,
    ) -> Option<EntryArray<IndexEntry>> {
        match self.get_block(layer, address)? {
            Block::Index(entries) => Some(entries),
            _ => unreachable!("an index address yields an index block"),
        }
    }

    fn get_commits(
        &mut self,
        layer: &Arc<L>,
        address: BlockAddress,
    ) -> Option<EntryArray<CommitEntry>> {
        match self.get_block(layer, address)? {
            Block::Commits(entries) => Some(entries),
            _ => unreachable!("a commit block address yields a commit block"),
        }
    }

    fn get_chunk(&mut self, layer: &Arc<L>, entry: &IndexEntry) -> Option<Chunk> {
        match self.get_block(layer, entry.get_address())? {
            Block::Chunk(chunk) => Some(chunk),
            _ => unreachable!("a chunk address yields a chunk"),
        }
    }

    /// Returns the whole index of `layer`.
    fn list_index_entries(&mut self, layer: &Arc<L>) -> Option<Vec<IndexEntry>> {
        self.read_index_blocks(layer, 0..usize::MAX)
    }

    /// Returns the entries of those index blocks of `layer` that are in `block_indexes`.
    fn read_index_blocks(
        &mut self,
        layer: &Arc<L>,
        block_indexes: Range<usize>,
    ) -> Option<Vec<IndexEntry>> {
        let summary = self.get_summary(layer)?;
        let blocks = summary.index_blocks.iter().take(block_indexes.end).skip(block_indexes.start);
        let blocks: Vec<_> =
            blocks.map(|block| self.get_index(layer, block.get_address())).collect();
        let blocks = blocks.iter().map(Option::as_deref);
        Some(blocks.collect::<Option<Vec<_>>>()?.concat())
    }

    /// Returns the whole commit table of `layer`.
    fn list_commits(&mut self, layer: &Arc<L>) -> Option<Vec<CommitInfo>> {
        let summary = self.get_summary(layer)?;
        let blocks = summary.commit_blocks.iter();
        let blocks: Vec<_> =
            blocks.map(|block| self.get_commits(layer, block.get_address())).collect();
        let entries = blocks.iter().map(Option::as_deref).collect::<Option<Vec<_>>>()?.concat();
        let commits = entries.into_iter().map(CommitInfo::from);
        Some(commits.take_while(|commit| commit.lsn <= layer.get_descriptor().end_lsn).collect())
    }

    /// Passes the chunks of `page` that start at or before `lsn` to `visit`, newest first, until
    /// it returns `false`.
    fn visit_chunks(
        &mut self,
        layer: &Arc<L>,
        summary: &Summary,
        page: u64,
        lsn: Lsn,
        mut visit: impl FnMut(&mut Self, &IndexEntry) -> bool,
    ) -> Option<()> {
        let blocks = &summary.index_blocks;
        let block_count =
            blocks.partition_point(|block| (block.first_page, block.first_lsn) <= (page, lsn));
        for block in blocks[..block_count].iter().rev() {
            let entries = self.get_index(layer, block.get_address())?;
            let entry_count = count_entries_through(&entries, block.first_page, page, lsn);
            for entry in entries[..entry_count].iter().rev() {
                if entry.get_page() != page || !visit(self, entry) {
                    return Some(());
                }
            }
        }
        Some(())
    }
}

/// Returns the number of `entries` that sort at or before `page` and `lsn`.
#[inline]
fn count_entries_through(entries: &[IndexEntry], first_page: u64, page: u64, lsn: Lsn) -> usize {
    let is_at_or_before =
        |entry: &IndexEntry| (entry.get_page(), entry.get_first_lsn()) <= (page, lsn);
    // Images and bulk loads have one chunk for each consecutive page. Guessing so touches one
    // cache line where a binary search touches six.
    let guess = page.wrapping_sub(first_page) as usize;
    match entries.get(guess..) {
        Some([entry, rest @ ..])
            if is_at_or_before(entry) && !rest.first().is_some_and(is_at_or_before) =>
        {
            guess + 1
        }
        _ => entries.partition_point(is_at_or_before),
    }
}
