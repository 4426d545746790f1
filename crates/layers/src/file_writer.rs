//! Builds a delta or image file in memory.

use std::ops::Range;

use bytes::Bytes;
use pagestore_arena::Arena;
use pagestore_manifest::{CommitRange, Extent, LayerDescriptor, LayerKind, ObjectName};
use pagestore_types::{
    CommitInfo, DatabaseId, Lsn, Operation, PageSize, envelope::StoredFormat, varint::write_varint,
};
use zerocopy::IntoBytes;

use crate::{
    ChecksumKind, Chunk, FileContent, IndexEntry, PageReplay, RunPosition, Shrink, Summary,
    block::{
        CommitBlockReference, CommitEntry, IndexBlockReference, MAX_CHUNK_BYTES, compress_chunk,
    },
    file_content::PieceWriter,
    page_filter::PageFilter,
    page_replay::ZEROS,
};

/// Ends every layer file, after the summary and its length.
pub(crate) const TRAILER_MAGIC: [u8; 4] = *b"PSLF";
/// The most entries in an index block or a commit block.
pub const MAX_BLOCK_LENGTH: usize = 128;
/// A smaller file is built in `content`, so that it takes no whole slab from the cache.
const MIN_PIECE_BYTES: usize = 64 << 10;
const MIN_COMPRESSED_CHUNK_BYTES: usize = 512;
/// A page is sparse if its nonzero words take at most this part of it as records.
const SPARSE_PAGE_DIVISOR: usize = 8;
const WRITE_HEADER_BYTES: usize = 8;

/// Returns the ranges of `page` outside which it is zeros, if it is sparse.
fn find_nonzero_ranges(page: &[u8]) -> Option<Vec<Range<usize>>> {
    const GROUP_BYTES: usize = 512;
    const WORD_BYTES: usize = 8;
    let (mut ranges, mut remaining_bytes) =
        (Vec::<Range<usize>>::new(), page.len() / SPARSE_PAGE_DIVISOR);
    let groups = page.chunks(GROUP_BYTES).enumerate();
    for (group_index, group) in groups.filter(|(_, group)| **group != ZEROS[..group.len()]) {
        let words = group.as_chunks::<WORD_BYTES>().0.iter().enumerate();
        for (word_index, _) in words.filter(|(_, word)| **word != [0; WORD_BYTES]) {
            let start = group_index * GROUP_BYTES + word_index * WORD_BYTES;
            remaining_bytes = remaining_bytes.checked_sub(WORD_BYTES)?;
            match ranges.last_mut().filter(|range| range.end == start) {
                Some(range) => range.end += WORD_BYTES,
                None => {
                    remaining_bytes = remaining_bytes.checked_sub(WRITE_HEADER_BYTES)?;
                    ranges.push(start..start + WORD_BYTES);
                }
            }
        }
    }
    Some(ranges)
}

/// The commits of one LSN range, preceded by the commit at which the range starts.
#[derive(Clone, Debug, Default)]
pub struct CommitTable {
    pub commits: Vec<CommitInfo>,
    pub max_durability_delay_us: u64,
}

impl CommitTable {
    /// Appends a table that starts where this one ends.
    pub fn extend(&mut self, commits: &[CommitInfo], max_durability_delay_us: u64) {
        if let Some(last_commit) = self.commits.pop() {
            assert_eq!(Some(&last_commit), commits.first(), "commit tables must be adjacent");
        }
        self.commits.extend_from_slice(commits);
        self.max_durability_delay_us = self.max_durability_delay_us.max(max_durability_delay_us);
    }

    fn list_shrinks(&self) -> Vec<Shrink> {
        let shrinks = self.commits.array_windows().filter(|[a, b]| b.page_count < a.page_count);
        shrinks.map(|[_, b]| Shrink { lsn: b.lsn, page_count: b.page_count }).collect()
    }

    pub(crate) fn summarize(&self, shrinks: &[Shrink]) -> Option<CommitRange> {
        Some(CommitRange {
            start_time: self.commits.first()?.time,
            end_time: self.commits.last()?.time,
            max_durability_delay_us: self.max_durability_delay_us,
            min_page_count: self.commits.iter().map(|commit| commit.page_count).min()?,
            min_shrunk_page_count: shrinks.iter().map(|shrink| shrink.page_count).min(),
        })
    }
}

struct OpenChunk {
    page: u64,
    first_lsn: Lsn,
    last_lsn: Lsn,
    offset: usize,
    image_length: usize,
    /// The previous chunk was full, and has records of this page at `first_lsn` too.
    continues_commit: bool,
}

/// Accepts operations sorted by page, and in log order within a page.
pub struct LayerFileWriter {
    page_size: PageSize,
    /// `None` disables compression.
    compression_buffer: Option<Vec<u8>>,
    /// Without it the whole file stays in `content`.
    pieces: Option<PieceWriter>,
    /// The file offset of `content`.
    content_offset: usize,
    /// The blocks that are not in `pieces`. Usually that is only the open one, which stays in the CPU cache.
    content: Vec<u8>,
    index: Vec<IndexEntry>,
    open_chunk: Option<OpenChunk>,
    run_position: RunPosition,
    block_length: usize,
}

impl LayerFileWriter {
    pub fn new(page_size: PageSize, is_compressed: bool) -> Self {
        Self {
            page_size,
            compression_buffer: is_compressed.then(Vec::new),
            pieces: None,
            content_offset: 0,
            content: Vec::new(),
            index: Vec::new(),
            open_chunk: None,
            run_position: RunPosition::Last,
            block_length: MAX_BLOCK_LENGTH,
        }
    }

    pub fn with_arena(self, arena: Arena) -> Self {
        Self { pieces: Some(PieceWriter::new(arena)), ..self }
    }

    /// Sets the number of entries in a full index block or commit block.
    pub fn with_block_length(self, block_length: usize) -> Self {
        Self { block_length: block_length.clamp(1, MAX_BLOCK_LENGTH), ..self }
    }

    /// Sets [`Summary::run_position`], which is [`RunPosition::Last`] by default.
    pub fn set_run_position(&mut self, run_position: RunPosition) {
        self.run_position = run_position;
    }

    pub fn get_byte_count(&self) -> usize {
        self.content_offset + self.content.len() + size_of_val(&*self.index)
    }

    #[inline]
    pub fn push(&mut self, page: u64, lsn: Lsn, operation: Operation<'_>) {
        let image = operation.as_image(self.page_size);
        let continues_chunk = image.is_none()
            && self.open_chunk.as_ref().is_some_and(|chunk| {
                let is_full = if lsn == chunk.last_lsn {
                    self.content.len() - chunk.offset >= MAX_CHUNK_BYTES / 2
                } else {
                    self.is_long(chunk)
                };
                chunk.page == page && !is_full
            });
        let mut continues_commit = false;
        if !continues_chunk {
            continues_commit = image.is_none()
                && self.open_chunk.as_ref().is_some_and(|it| (it.page, it.last_lsn) == (page, lsn));
            self.end_chunk(Some(page));
        }
        let chunk = self.open_chunk.get_or_insert(OpenChunk {
            page,
            first_lsn: lsn,
            last_lsn: lsn,
            offset: self.content.len(),
            image_length: image.map_or(0, <[u8]>::len),
            continues_commit,
        });
        if let Some(image) = image {
            self.content.extend_from_slice(image);
        } else {
            write_varint(&mut self.content, lsn.0 - chunk.last_lsn.0);
            operation.encode(&mut self.content);
            chunk.last_lsn = lsn;
        }
    }

    /// Adds a page to an image file, and returns its size before compression. A sparse page is
    /// stored as writes to a page of zeros, so that an image costs what its pages contain.
    pub fn push_page(&mut self, page: u64, lsn: Lsn, data: &[u8]) -> usize {
        match find_nonzero_ranges(data) {
            Some(ranges) if ranges.is_empty() => 0,
            Some(ranges) => {
                let mut byte_count = size_of::<IndexEntry>();
                for range in ranges {
                    byte_count += WRITE_HEADER_BYTES + range.len();
                    self.push(
                        page,
                        lsn,
                        Operation::Write { offset: range.start as u32, data: &data[range] },
                    );
                }
                byte_count
            }
            None => {
                self.push(page, lsn, Operation::Image { data });
                data.len()
            }
        }
    }

    /// An image after every two pages' worth of records bounds replay, and adds at most half to
    /// the size of the log.
    #[inline]
    fn is_long(&self, chunk: &OpenChunk) -> bool {
        let record_bytes = self.content.len() - chunk.offset - chunk.image_length;
        chunk.continues_commit || record_bytes >= (2 * self.page_size.as_usize()).max(8192)
    }

    /// Returns the page and the last LSN of the open chunk if it has so many records that the
    /// caller should push an image of the page at that LSN, once the commit has no more of them.
    #[inline]
    pub fn get_long_chunk(&self) -> Option<(u64, Lsn)> {
        let chunk = self.open_chunk.as_ref().filter(|chunk| self.is_long(chunk))?;
        Some((chunk.page, chunk.last_lsn))
    }

    /// Returns whether the last commit has filled more than one chunk with records of one page.
    pub fn has_split_commit(&self) -> bool {
        self.open_chunk.as_ref().is_some_and(|chunk| chunk.continues_commit)
    }

    /// If the open chunk starts with an image, returns its LSN and the replay of the
    /// chunk's records on it. The result is the page unless a shrink has dropped it in between.
    pub fn replay_open_chunk(&self) -> Option<(Lsn, PageReplay)> {
        let open_chunk = self.open_chunk.as_ref().filter(|chunk| chunk.image_length > 0)?;
        let content = &self.content[open_chunk.offset..];
        let chunk = Chunk::decode(content, open_chunk.image_length, self.page_size).ok()?;
        Some((open_chunk.first_lsn, PageReplay::new(Bytes::new(), chunk)))
    }

    fn end_chunk(&mut self, next_page: Option<u64>) {
        let Some(OpenChunk { page, first_lsn, offset, image_length, .. }) = self.open_chunk.take()
        else {
            return;
        };
        let is_final_image = self.content.len() - offset == image_length && next_page != Some(page);
        let is_compressed = self.compress_from(offset);
        let extent = self.get_extent_from(offset, ChecksumKind::Xxh3);
        let mut entry = IndexEntry::new(page, first_lsn, extent, image_length > 0, is_compressed);
        if is_final_image {
            entry.mark_as_final_image();
        }
        self.index.push(entry);
        self.move_blocks_to_pieces();
    }

    /// Must be called between blocks.
    fn move_blocks_to_pieces(&mut self) {
        let end_offset = self.content_offset + self.content.len();
        if let Some(pieces) = self.pieces.as_mut().filter(|_| end_offset >= MIN_PIECE_BYTES) {
            pieces.append_blocks(&self.content);
            self.content.clear();
            self.content_offset = end_offset;
        }
    }

    /// Compresses the content after `offset` in place if that saves an eighth of it.
    fn compress_from(&mut self, offset: usize) -> bool {
        let content = &self.content[offset..];
        let buffer = self.compression_buffer.as_mut();
        let Some(stored) = buffer
            .filter(|_| content.len() >= MIN_COMPRESSED_CHUNK_BYTES)
            .and_then(|buffer| compress_chunk(content, buffer))
        else {
            return false;
        };
        self.content.truncate(offset);
        self.content.extend_from_slice(stored);
        true
    }

    fn get_extent_from(&self, offset: usize, checksum_kind: ChecksumKind) -> Extent {
        let block = &self.content[offset..];
        let length = block.len().try_into().expect("a block is smaller than 4 GiB");
        Extent {
            offset: (self.content_offset + offset) as u64,
            length,
            checksum: checksum_kind.compute_checksum(block),
        }
    }

    fn append_block(&mut self, block: &[u8], checksum_kind: ChecksumKind) -> Extent {
        let offset = self.content.len();
        self.content.extend_from_slice(block);
        let extent = self.get_extent_from(offset, checksum_kind);
        self.move_blocks_to_pieces();
        extent
    }

    /// Completes the file. The descriptor has the tight page range of a delta; the caller widens
    /// that of an image. A file with a commit table always covers page 0.
    pub fn finish(
        mut self,
        database_id: DatabaseId,
        name: ObjectName,
        kind: LayerKind,
        (start_lsn, end_lsn): (Lsn, Lsn),
        commit_table: &CommitTable,
    ) -> (LayerDescriptor, FileContent) {
        self.end_chunk(None);
        let index = std::mem::take(&mut self.index);
        let index_blocks = index
            .chunks(self.block_length)
            .map(|entries| IndexBlockReference {
                first_page: entries[0].get_page(),
                first_lsn: entries[0].get_first_lsn(),
                extent: self.append_block(entries.as_bytes(), ChecksumKind::Crc32c),
            })
            .collect();
        let commit_blocks = commit_table
            .commits
            .chunks(self.block_length)
            .map(|commits| {
                let entries: Vec<_> = commits.iter().copied().map(CommitEntry::from).collect();
                let extent = self.append_block(entries.as_bytes(), ChecksumKind::Crc32c);
                CommitBlockReference {
                    first_lsn: commits[0].lsn,
                    first_time: commits[0].time,
                    extent,
                }
            })
            .collect();
        let shrinks = commit_table.list_shrinks();
        let commits = commit_table.summarize(&shrinks);
        let mut pages: Vec<_> = index.iter().map(IndexEntry::get_page).collect();
        pages.dedup();
        let (page_size, page_filter) = (self.page_size, PageFilter::new(&pages));
        let summary = Summary {
            database_id,
            name,
            page_size,
            page_filter,
            index_blocks,
            commit_blocks,
            shrinks: shrinks.into(),
            run_position: Some(self.run_position.clone()),
        };
        let summary = self.append_block(&summary.encode(), ChecksumKind::Xxh3);
        self.content.extend_from_slice(&summary.length.to_le_bytes());
        self.content.extend_from_slice(&TRAILER_MAGIC);

        let last_page = index.last().map_or(0, IndexEntry::get_page);
        let descriptor = LayerDescriptor {
            name,
            kind,
            first_page: index.first().filter(|_| commits.is_none()).map_or(0, IndexEntry::get_page),
            last_page,
            last_stored_page: last_page,
            stored_page_count: pages.len() as u64,
            start_lsn,
            end_lsn,
            byte_count: (self.content_offset + self.content.len()) as u64,
            summary,
            commits,
            origin: None,
        };
        let content = match self.pieces {
            Some(pieces) => pieces.finish(&self.content),
            None => Bytes::from(self.content).into(),
        };
        (descriptor, content)
    }
}
