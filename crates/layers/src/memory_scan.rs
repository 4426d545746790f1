//! Reads all records of frozen memory layers in page order.
//!
//! The records of a page are scattered over the commits, so nearly all their cache lines miss. The scan
//! knows the order in advance, and prefetches each record whole. See `journal/ingest-path.md`.

use std::sync::Arc;

use pagestore_arena::prefetch_value;
use pagestore_types::{Lsn, Operation};

use crate::{
    MemoryContent,
    record_index::{CACHE_LINE_BYTES, RecordReference},
};

/// How many records and how many lists ahead the scan prefetches.
const RECORD_PREFETCH_DISTANCE: usize = 24;
const LIST_PREFETCH_DISTANCE: usize = 8;
/// The CPU itself prefetches the rest of a longer list.
const MAX_PREFETCHED_LIST_LINE_COUNT: usize = 8;

/// The records of one page in one layer.
struct PageRecords<'a> {
    page: u64,
    content: &'a MemoryContent,
    records: &'a [RecordReference],
}

pub struct MemoryScan<'a> {
    lists: Vec<PageRecords<'a>>,
}

impl<'a> MemoryScan<'a> {
    /// `contents` must be in log order.
    pub fn new(contents: &'a [Arc<MemoryContent>]) -> Self {
        let mut lists = Vec::with_capacity(contents.iter().map(|it| it.iter_pages().len()).sum());
        for content in contents {
            let records = content.iter_lists();
            lists.extend(records.map(|(page, records)| PageRecords { page, content, records }));
        }
        lists.sort_unstable_by(|left, right| {
            let get_lsn = |list: &PageRecords<'_>| list.content.get_last_commit().lsn;
            left.page.cmp(&right.page).then_with(|| get_lsn(left).cmp(&get_lsn(right)))
        });
        Self { lists }
    }

    /// Returns the pages that have records, in ascending order.
    pub fn list_pages(&self) -> Vec<u64> {
        self.lists.chunk_by(|left, right| left.page == right.page).map(|it| it[0].page).collect()
    }

    /// Returns the page, LSN and operation of each record. Those of one page are in log order.
    pub fn iter_records(&self) -> impl Iterator<Item = (u64, Lsn, Operation<'a>)> {
        let (mut cursor, mut prefetch_cursor) = (Cursor::default(), Cursor::default());
        (0..RECORD_PREFETCH_DISTANCE).for_each(|_| self.prefetch_next(&mut prefetch_cursor));
        std::iter::from_fn(move || {
            self.prefetch_next(&mut prefetch_cursor);
            let (list, record) = self.advance_cursor(&mut cursor)?;
            Some((list.page, record.lsn, list.content.get_operation(record)))
        })
    }

    #[inline]
    fn prefetch_next(&self, cursor: &mut Cursor) {
        if cursor.record_index == 0
            && let Some(list) = self.lists.get(cursor.list_index + LIST_PREFETCH_DISTANCE)
        {
            let lines = list.records.chunks(CACHE_LINE_BYTES / size_of::<RecordReference>());
            lines.take(MAX_PREFETCHED_LIST_LINE_COUNT).for_each(|line| prefetch_value(line));
        }
        if let Some((list, record)) = self.advance_cursor(cursor) {
            list.content.prefetch_record(record);
        }
    }

    /// No list is empty.
    #[inline]
    fn advance_cursor(
        &self,
        cursor: &mut Cursor,
    ) -> Option<(&PageRecords<'a>, &'a RecordReference)> {
        let list = self.lists.get(cursor.list_index)?;
        let record = &list.records[cursor.record_index];
        cursor.record_index += 1;
        if cursor.record_index == list.records.len() {
            *cursor = Cursor { list_index: cursor.list_index + 1, record_index: 0 };
        }
        Some((list, record))
    }
}

#[derive(Default)]
struct Cursor {
    list_index: usize,
    record_index: usize,
}

#[cfg(test)]
mod tests {
    use pagestore_manifest::LayerId;
    use pagestore_types::{Commit, CommitInfo, LogId, PageSize, RecordBatchBuilder, Timestamp};

    use super::*;
    use crate::MemoryLayer;

    #[test]
    fn scan_of_several_layers_is_sorted_by_page_and_then_in_log_order() {
        let (mut contents, mut expected) = (Vec::new(), Vec::new());
        for (previous_lsn, record_count) in (0..).zip([500, 0, 1, 300]) {
            let (mut builder, lsn) = (RecordBatchBuilder::default(), Lsn(previous_lsn + 1));
            for value in 0..record_count {
                let (page, operation) = (value * value % 97, Operation::Add { offset: 0, value });
                builder.push(page, operation);
                expected.push((page, lsn, operation));
            }
            let (previous_lsn, batches) = (Lsn(previous_lsn), builder.finish());
            let id = LayerId { log_id: LogId(1), sequence: lsn.0 };
            let previous_commit = CommitInfo { lsn: previous_lsn, ..CommitInfo::default() };
            let layer = MemoryLayer::new(
                id,
                PageSize::MIN,
                previous_commit,
                &crate::PageHashState::new([0; 4]),
            );
            let commit = Commit { previous_lsn, lsn, page_count: 97, batches };
            layer.append(&commit, Timestamp(0), Timestamp(0));
            contents.push(layer.get_frozen_content());
        }
        expected.sort_by_key(|&(page, ..)| page);
        let scan = MemoryScan::new(&contents);
        assert_eq!(Vec::from_iter(scan.iter_records()), expected);
        expected.dedup_by_key(|&mut (page, ..)| page);
        assert!(scan.list_pages().into_iter().eq(expected.iter().map(|&(page, ..)| page)));
        assert_eq!(MemoryScan::new(&[]).iter_records().count(), 0);
    }
}
