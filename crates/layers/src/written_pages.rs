//! Finds the pages that may have content, so that a scan of a sparse database can skip the others.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use pagestore_types::{Lsn, WrittenPages};

use crate::{BlockSource, LayerHandle, LayerMap};

/// These bound the work and the result of one search.
const MAX_PARTITION_COUNT: usize = 256;
const MAX_FILE_COUNT: usize = 64;
const MAX_INDEX_BLOCKS_PER_FILE: usize = 16;
const MAX_RANGE_COUNT: usize = 8192;

impl<L: LayerHandle> LayerMap<L> {
    /// Returns the next pages from `first_page` on that may have content at `lsn`, or `None` if
    /// `source` lacks a block. `lsn` must be between `oldest_lsn` and the durable LSN.
    pub fn find_written_pages(
        &self,
        source: &mut impl BlockSource<L>,
        first_page: u64,
        lsn: Lsn,
    ) -> Option<WrittenPages> {
        let (mut files, mut end_page) = (BTreeMap::new(), first_page);
        for (pages, _) in self.iter_partitions(first_page..=u64::MAX).take(MAX_PARTITION_COUNT) {
            let layers = self.list_visible_files(&pages, lsn).into_iter();
            files.extend(layers.map(|layer| (layer.get_descriptor().name.id, layer)));
            end_page = pages.end().saturating_add(1);
            if files.len() >= MAX_FILE_COUNT {
                break;
            }
        }
        let results: Vec<_> =
            files.values().map(|layer| search_file(layer, source, first_page, lsn)).collect();
        let mut ranges = Vec::new();
        for result in results {
            let result = result?;
            ranges.extend(result.ranges);
            end_page = end_page.min(result.end_page);
        }
        for layer in self.memory_layers.iter().filter(|layer| layer.start_lsn < lsn) {
            let mut pages = Vec::from_iter(layer.lock_content().iter_pages());
            pages.retain(|page| (first_page..end_page).contains(page));
            pages.sort_unstable();
            let mut runs = (pages.chunk_by(|page, next| *next == page + 1))
                .map(|run| run[0]..run[run.len() - 1].saturating_add(1));
            ranges.extend(runs.by_ref().take(MAX_RANGE_COUNT));
            end_page = runs.next().map_or(end_page, |run| run.start);
        }

        ranges.retain_mut(|range| {
            *range = range.start.max(first_page)..range.end.min(end_page);
            range.start < range.end
        });
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, range| {
            let is_adjacent = next.start <= range.end;
            if is_adjacent {
                range.end = range.end.max(next.end);
            }
            is_adjacent
        });
        let end_page = ranges.get(MAX_RANGE_COUNT).map_or(end_page, |range| range.start);
        ranges.truncate(MAX_RANGE_COUNT);
        Some(WrittenPages { ranges, end_page })
    }
}

fn get_page_range(page: u64) -> Range<u64> {
    page..page.saturating_add(1)
}

/// The ranges of the result may overlap, and lie outside its bounds.
fn search_file<L: LayerHandle>(
    layer: &Arc<L>,
    source: &mut impl BlockSource<L>,
    first_page: u64,
    lsn: Lsn,
) -> Option<WrittenPages> {
    let descriptor = layer.get_descriptor();
    let pages = descriptor.first_page..descriptor.last_stored_page.saturating_add(1);
    // The descriptor of a truncated file also counts the pages that only its origin has written.
    let is_dense = !descriptor.is_truncated()
        && descriptor.stored_page_count >= pages.end.saturating_sub(pages.start).div_ceil(2);
    if is_dense || descriptor.stored_page_count == 0 || pages.end <= first_page {
        let ranges = Vec::from_iter(is_dense.then_some(pages));
        return Some(WrittenPages { ranges, end_page: u64::MAX });
    }
    let summary = source.get_summary(layer)?;
    let blocks = &summary.index_blocks;
    // The oldest entry of a page decides, and it can precede the blocks that start with that page.
    let start = blocks.partition_point(|block| block.first_page < first_page).saturating_sub(1);
    let end = start + MAX_INDEX_BLOCKS_PER_FILE;
    let mut entries = source.read_index_blocks(layer, start..end)?;
    entries.retain(|entry| entry.get_first_lsn() <= lsn.min(descriptor.end_lsn));
    Some(WrittenPages {
        ranges: entries.iter().map(|entry| get_page_range(entry.get_page())).collect(),
        end_page: blocks.get(end).map_or(u64::MAX, |block| block.first_page.max(first_page + 1)),
    })
}
