//! Finds the pages that changed in a range of LSNs, for readers that keep a page cache.

use std::sync::Arc;

use pagestore_types::{ChangeSet, CommitInfo, Lsn, RecordBatch, WriterEpoch};

use crate::{BlockSource, LayerHandle, LayerMap, commit_search::get_commit_range};

/// The search stops after examining this many times more records than it may return pages.
const MAX_WORK_FACTOR: usize = 4;

impl<L: LayerHandle> LayerMap<L> {
    /// Like [`Self::find_changes`], and with the records. Returns `None` unless the memory layers
    /// have the whole range, with at most `max_record_bytes` and no shrink.
    pub fn find_recent_changes(
        &self,
        start_lsn: Lsn,
        (CommitInfo { lsn, page_count, .. }, writer_epoch): (CommitInfo, WriterEpoch),
        max_record_bytes: usize,
    ) -> Option<ChangeSet> {
        if start_lsn < self.flushed.lsn.max(self.oldest_lsn) {
            return None;
        }
        let (mut records, mut remaining_bytes) = (Vec::new(), max_record_bytes);
        for layer in &self.memory_layers {
            let content = layer.lock_content();
            if content.shrinks.last().is_some_and(|shrink| shrink.lsn > start_lsn) {
                return None;
            }
            let batches = content.list_batches_after(start_lsn).iter();
            for (_, batch) in batches.take_while(|(batch_lsn, _)| *batch_lsn <= lsn) {
                // An empty batch is work too.
                remaining_bytes = remaining_bytes.checked_sub(batch.len().max(1))?;
                records.extend_from_slice(batch);
            }
        }
        let records = RecordBatch(records.into());
        let mut pages = Vec::from_iter(records.iter().flatten().map(|record| record.page));
        pages.sort_unstable();
        pages.dedup();
        Some(ChangeSet {
            lsn,
            page_count,
            min_page_count: page_count,
            records: (!pages.is_empty()).then_some(records),
            pages: Some(pages),
            is_diverged: false,
            is_start_unknown: false,
            max_rewind_lsn: Lsn::ZERO,
            writer_epoch,
        })
    }

    /// Returns what changed above `start_lsn` through `end`, or `None` if `source` lacks a block.
    ///
    /// The result has every page of a file, so it has no page list if one starts below `hidden_lsn`.
    pub fn find_changes(
        &self,
        source: &mut impl BlockSource<L>,
        (hidden_lsn, start_lsn): (Lsn, Lsn),
        (end, writer_epoch): (CommitInfo, WriterEpoch),
        max_page_count: usize,
    ) -> Option<ChangeSet> {
        let CommitInfo { lsn, page_count, .. } = end;
        let unknown = ChangeSet {
            lsn,
            page_count,
            min_page_count: 0,
            pages: None,
            records: None,
            is_diverged: false,
            is_start_unknown: false,
            max_rewind_lsn: Lsn::ZERO,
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
        let has_hidden_commit = |layer: &&Arc<L>| layer.get_descriptor().start_lsn < hidden_lsn;
        if work >= max_work || files.iter().any(has_hidden_commit) {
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
            records: None,
            is_diverged: false,
            is_start_unknown: false,
            max_rewind_lsn: Lsn::ZERO,
            writer_epoch,
        })
    }
}
