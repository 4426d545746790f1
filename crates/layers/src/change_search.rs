//! Finds the pages that changed in a range of LSNs, for readers that keep a page cache.

use pagestore_types::{ChangeSet, CommitInfo, Lsn, WriterEpoch};

use crate::{BlockSource, LayerHandle, LayerMap, commit_search::get_commit_range};

/// The search stops after examining this many times more records than it may return pages.
const MAX_WORK_FACTOR: usize = 4;

impl<L: LayerHandle> LayerMap<L> {
    /// Returns what changed above `start_lsn` through `end`, or `None` if `source` lacks a block.
    pub fn find_changes(
        &self,
        source: &mut impl BlockSource<L>,
        start_lsn: Lsn,
        (end, writer_epoch): (CommitInfo, WriterEpoch),
        max_page_count: usize,
    ) -> Option<ChangeSet> {
        let CommitInfo { lsn, page_count, .. } = end;
        let unknown = ChangeSet {
            lsn,
            page_count,
            min_page_count: 0,
            pages: None,
            is_diverged: false,
            is_start_unknown: false,
            writer_epoch,
        };
        if start_lsn < self.oldest_lsn {
            return Some(unknown);
        }
        let max_work = max_page_count.saturating_mul(MAX_WORK_FACTOR);
        let (mut pages, mut min_page_count) = (Vec::new(), page_count);
        for layer in &self.memory_layers {
            let content = layer.lock_content();
            let remaining_work = max_work.saturating_sub(pages.len());
            pages.extend(content.iter_pages_changed_after(start_lsn).take(remaining_work));
            let shrinks = content.shrinks.iter().rev().take_while(|shrink| shrink.lsn > start_lsn);
            min_page_count = shrinks.map(|shrink| shrink.page_count).fold(min_page_count, u64::min);
        }

        let mut files = Vec::new();
        let mut work = pages.len();
        if start_lsn < self.flushed.lsn {
            let stacks = self.partitions.values().flat_map(|p| p.iter_deltas(start_lsn, lsn));
            for layer in stacks.chain(&self.recent_deltas) {
                let descriptor = layer.get_descriptor();
                if descriptor.end_lsn > start_lsn {
                    work += descriptor.stored_page_count as usize + 1;
                    files.push(layer);
                }
                if work >= max_work {
                    break;
                }
            }
        }
        if work >= max_work {
            return Some(unknown);
        }
        let indexes: Vec<_> = files.iter().map(|layer| source.list_index_entries(layer)).collect();
        for (layer, index) in files.into_iter().zip(indexes) {
            pages.extend(index?.iter().map(|entry| entry.get_page()));
            if layer.get_descriptor().commits.is_some() {
                let shrunk_page_count = get_commit_range(layer).min_shrunk_page_count;
                min_page_count = min_page_count.min(shrunk_page_count.unwrap_or(u64::MAX));
            }
        }
        pages.sort_unstable();
        pages.dedup();
        let pages = (pages.len() <= max_page_count).then_some(pages);
        Some(ChangeSet {
            lsn,
            page_count,
            min_page_count,
            pages,
            is_diverged: false,
            is_start_unknown: false,
            writer_epoch,
        })
    }
}
