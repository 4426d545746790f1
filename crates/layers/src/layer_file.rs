//! Operations on a whole layer file that is in memory.

use std::collections::BTreeSet;

use bytes::Bytes;
use pagestore_manifest::{Extent, LayerDescriptor, LayerKind, ObjectName};
use pagestore_types::{
    CommitInfo, DatabaseId, Lsn, PageSize,
    envelope::{FormatError, StoredFormat},
};
use serde::Serialize;

use crate::{
    Block, BlockAddress, BlockKind, ChecksumKind, CommitTable, FileContent, IndexEntry,
    LayerIdentity, RunPosition, Shrink, Summary, block::SummaryV1, file_writer::TRAILER_MAGIC,
};

/// Decodes the summary, every index and commit block, and the chunks that `is_chunk_selected`
/// accepts, and passes each to `visit`.
pub fn visit_blocks(
    content: &FileContent,
    summary_address: BlockAddress,
    layer: &LayerIdentity,
    mut is_chunk_selected: impl FnMut(BlockAddress) -> bool,
    mut visit: impl FnMut(BlockAddress, Block),
) -> Result<(), FormatError> {
    let mut pending = vec![summary_address];
    while let Some(address) = pending.pop() {
        let block = Block::decode(address, content.get_block(address.extent)?, layer)?;
        match &block {
            Block::Summary(summary) => {
                pending.extend(summary.index_blocks.iter().map(|block| block.get_address()));
                pending.extend(summary.commit_blocks.iter().map(|block| block.get_address()));
            }
            Block::Index(entries) => {
                let addresses = entries.iter().map(|entry| entry.get_address());
                pending.extend(addresses.filter(|&address| is_chunk_selected(address)));
            }
            Block::Commits(_) | Block::Chunk(_) => {}
        }
        visit(address, block);
    }
    Ok(())
}

/// What an offline inspection finds in a layer file.
#[derive(Debug, Serialize)]
pub struct LayerFileDescription {
    pub database_id: DatabaseId,
    pub name: ObjectName,
    pub page_size: PageSize,
    pub first_page: Option<u64>,
    pub last_page: Option<u64>,
    pub stored_page_count: u64,
    /// The lowest LSN of any image or record.
    pub first_lsn: Option<Lsn>,
    pub summary: Extent,
    pub chunk_count: usize,
    pub image_count: usize,
    pub record_count: usize,
    pub shrinks: Vec<Shrink>,
    pub commits: Vec<CommitInfo>,
    pub run_position: Option<RunPosition>,
}

/// Verifies every block of a layer file without its manifest, and describes the file. Trailing
/// zeros, with which a local copy may be padded, are ignored.
pub fn describe_layer_file(content: &[u8]) -> Result<LayerFileDescription, FormatError> {
    let content = &content[..content.iter().rposition(|&byte| byte != 0).map_or(0, |end| end + 1)];
    let (rest, magic) = content.split_last_chunk().ok_or(FormatError::Truncated)?;
    if *magic != TRAILER_MAGIC {
        return Err(FormatError::WrongMagic { expected: TRAILER_MAGIC, actual: *magic });
    }
    let (rest, length) = rest.split_last_chunk().ok_or(FormatError::Truncated)?;
    let length = u32::from_le_bytes(*length);
    let offset = rest.len().checked_sub(length as usize).ok_or(FormatError::Truncated)?;
    let Summary { database_id, name, page_size, shrinks, run_position, .. } =
        Summary::decode(&rest[offset..])?;
    let checksum_kind =
        match rest[offset + 4..].starts_with(&SummaryV1::FORMAT_VERSION.to_le_bytes()) {
            true => ChecksumKind::Crc32c,
            false => ChecksumKind::Xxh3,
        };
    let checksum = checksum_kind.compute_checksum(&rest[offset..]);
    let extent = Extent { offset: offset as u64, length, checksum };

    let (mut index, mut commits) = (Vec::new(), Vec::<CommitInfo>::new());
    let (mut image_count, mut record_count) = (0, 0);
    let count_block = |_, block| match block {
        Block::Summary(_) => {}
        Block::Index(entries) => index.extend_from_slice(&entries),
        Block::Commits(entries) => commits.extend(entries.iter().copied().map(CommitInfo::from)),
        Block::Chunk(chunk) => {
            image_count += usize::from(chunk.get_image().is_some());
            record_count += chunk.iter_records(Default::default()).count();
        }
    };
    let address = BlockAddress { kind: BlockKind::Summary { needs_commit_table: false }, extent };
    visit_blocks(
        &Bytes::copy_from_slice(content).into(),
        address,
        &LayerIdentity { database_id, name, page_size },
        |_| true,
        count_block,
    )?;
    commits.sort_by_key(|commit| commit.lsn);
    let pages: BTreeSet<_> = index.iter().map(IndexEntry::get_page).collect();
    Ok(LayerFileDescription {
        database_id,
        name,
        page_size,
        first_page: pages.first().copied(),
        last_page: pages.last().copied(),
        stored_page_count: pages.len() as u64,
        first_lsn: index.iter().map(IndexEntry::get_first_lsn).min(),
        summary: extent,
        chunk_count: index.len(),
        image_count,
        record_count,
        shrinks: shrinks.into(),
        commits,
        run_position,
    })
}

/// Verifies a layer object whose manifest is lost, and returns what the object shows of its
/// descriptor. It does not show the LSN range of a delta without a commit table, the LSN of an
/// empty image, or how far the page range of an image exceeds its stored pages.
pub fn rebuild_descriptor(
    content: &[u8],
    kind: LayerKind,
) -> Result<(LayerDescriptor, LayerFileDescription), FormatError> {
    let file = describe_layer_file(content)?;
    let table = CommitTable { commits: file.commits.clone(), max_durability_delay_us: 0 };
    let get_lsn = |commit: Option<&CommitInfo>| {
        commit.map(|commit| commit.lsn).or(file.first_lsn).unwrap_or_default()
    };
    let descriptor = LayerDescriptor {
        name: file.name,
        kind,
        first_page: file.first_page.filter(|_| file.commits.is_empty()).unwrap_or(0),
        last_page: file.last_page.unwrap_or(0),
        last_stored_page: file.last_page.unwrap_or(0),
        stored_page_count: file.stored_page_count,
        start_lsn: get_lsn(file.commits.first()),
        end_lsn: get_lsn(file.commits.last()),
        byte_count: content.len() as u64,
        summary: file.summary,
        commits: table.summarize(&file.shrinks),
        origin: None,
    };
    Ok((descriptor, file))
}

/// Returns the LSN of the last commit in a file of `byte_count` bytes that ends with `tail`. Returns
/// `None` unless `tail` has the intact summary of the layer `identity` and, for a delta, the end of
/// its commit table.
pub fn find_last_commit_lsn(
    tail: &[u8],
    byte_count: u64,
    identity: &LayerIdentity,
    is_image: bool,
) -> Option<Lsn> {
    let (content, length) = tail.strip_suffix(&TRAILER_MAGIC)?.split_last_chunk()?;
    let summary_start = content.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
    let summary = Summary::decode(&content[summary_start..]).ok();
    let summary = summary.filter(|summary| summary.get_identity() == *identity)?;
    if is_image {
        return Some(summary.index_blocks.first()?.first_lsn);
    }
    let address = summary.commit_blocks.last()?.get_address();
    let start = address.extent.offset.checked_sub(byte_count.checked_sub(tail.len() as u64)?)?;
    let stored = tail.get(start as usize..)?.get(..address.extent.length as usize)?;
    match Block::decode(address, stored, identity).ok()? {
        Block::Commits(entries) => Some(CommitInfo::from(*entries.last()?).lsn),
        _ => None,
    }
}
