//! Predicts the table rows that an index scan looks up.
//!
//! An index entry ends with the id of its row. If consecutive table leaves hold the rows of nearby
//! entries of one index leaf, SQLite is scanning that leaf, and the rows of its next entries follow.
//! So this needs neither the query nor the SQL of the schema, and a covering index predicts nothing.

use std::{collections::VecDeque, ops::RangeInclusive};

use pagestore_session::Page;

use crate::btree::{TreePage, find_root_page, iter_integer_columns};

/// A join reads several indexes at once.
const MAX_LEAF_COUNT: usize = 8;
/// A scan may pass this many entries whose rows are cached or filtered out.
const MAX_GAP_ENTRIES: usize = 32;
const MIN_RUN_LENGTH: usize = 2;
/// The window is this many times the length of the run.
const WINDOW_FACTOR: usize = 8;
/// SQLite's own limit. It ends the descent in a malformed tree.
const MAX_TREE_DEPTH: usize = 20;
const MAX_SCHEMA_PAGE_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub struct Table {
    pub root_page: u64,
    pub interior_level_count: usize,
}

struct IndexLeaf {
    page: u64,
    content: Page,
    /// Decoded on first use, because a query whose pages are cached needs none.
    row_ids: Option<Vec<i64>>,
    scan: Option<Scan>,
}

#[derive(Clone, Copy, Default)]
struct Scan {
    /// The entry whose row was read last.
    index: usize,
    is_reverse: bool,
    /// How many table leaves have been read in a row.
    run_length: usize,
    /// How many entries have been predicted, in scan order from the start of the leaf.
    predicted_count: usize,
    table: Option<Table>,
}

#[derive(Default)]
pub struct RowPredictor {
    /// The most recently used one is first.
    leaves: VecDeque<IndexLeaf>,
    /// The length of a run that has been predicted to the end of its index leaf.
    finished_run_length: usize,
}

impl RowPredictor {
    pub fn record_index_leaf(&mut self, page: u64, content: &Page) {
        self.leaves.retain(|leaf| leaf.page != page);
        self.leaves.truncate(MAX_LEAF_COUNT - 1);
        let content = content.clone();
        self.leaves.push_front(IndexLeaf { page, content, row_ids: None, scan: None });
    }

    /// Keeps the index leaves, because SQLite does not read them again while it caches them.
    pub fn end_scans(&mut self) {
        self.leaves.iter_mut().for_each(|leaf| leaf.scan = None);
        self.finished_run_length = 0;
    }

    /// Records a read of the table leaf `page`, and returns the rows that are expected to follow.
    pub fn predict_rows(
        &mut self,
        page: u64,
        table_leaf: TreePage<'_>,
        get_cached_page: impl Fn(u64) -> Option<Page>,
    ) -> Option<(Table, Vec<i64>)> {
        let row_id = table_leaf.get_cell(0)?.row_id;
        let row_range = row_id..=table_leaf.get_cell(table_leaf.cell_count.checked_sub(1)?)?.row_id;
        let check_root = |root_page| find_path(root_page, row_id, page, &get_cached_page);
        let (leaf_index, (index, match_count)) =
            self.leaves.iter_mut().enumerate().find_map(|(leaf_index, leaf)| {
                let entries = leaf.find_entries(&row_range)?;
                let table = leaf.scan.and_then(|scan| scan.table);
                let is_same_table = table.is_none_or(|it| check_root(it.root_page).is_some());
                is_same_table.then_some((leaf_index, entries))
            })?;
        let leaf = self.leaves.remove(leaf_index)?;
        self.leaves.push_front(leaf);
        let IndexLeaf { row_ids: Some(row_ids), scan, .. } = &mut self.leaves[0] else {
            return None;
        };
        let scan = scan.insert(match *scan {
            Some(scan) => scan.advance_to(index, row_ids.len(), MAX_GAP_ENTRIES + 2 * match_count),
            None => {
                let reverse_index = row_ids.len() - 1 - index;
                let is_continued = index.min(reverse_index) <= MAX_GAP_ENTRIES;
                let previous_length = std::mem::take(&mut self.finished_run_length);
                let run_length = 1 + if is_continued { previous_length } else { 0 };
                Scan { index, is_reverse: reverse_index < index, run_length, ..Scan::default() }
            }
        });

        let next_position = scan.get_position(row_ids.len()) + 1;
        let window = scan.run_length * match_count * WINDOW_FACTOR;
        let (start, end) = (scan.predicted_count.max(next_position), next_position + window);
        // The window advances in large steps, so that each request has many pages.
        if scan.run_length < MIN_RUN_LENGTH || end < start + window / 2 {
            return None;
        }
        scan.predicted_count = end;
        if end >= row_ids.len() {
            self.finished_run_length = scan.run_length;
        }
        let get_row_id = |position| match scan.is_reverse {
            true => row_ids[row_ids.len() - 1 - position],
            false => row_ids[position],
        };
        let predicted_ids = Vec::from_iter((start..end.min(row_ids.len())).map(get_row_id));
        let find_table = || list_root_pages(&get_cached_page).into_iter().find_map(check_root);
        scan.table = scan.table.or_else(find_table);
        Some((scan.table?, predicted_ids))
    }
}

impl IndexLeaf {
    /// Returns the entry nearest to the scan whose row is in `row_range`, and the number of such entries.
    fn find_entries(&mut self, row_range: &RangeInclusive<i64>) -> Option<(usize, usize)> {
        let row_ids = self.row_ids.get_or_insert_with(|| {
            let page = TreePage::parse(self.page, &self.content, 0);
            let cells = page.into_iter().flat_map(TreePage::iter_cells);
            cells.filter_map(|cell| iter_integer_columns(cell.local_payload).last()?).collect()
        });
        let indexes = (0..row_ids.len()).filter(|&index| row_range.contains(&row_ids[index]));
        let last_index = self.scan.map_or(0, |scan| scan.index);
        Some((indexes.clone().min_by_key(|index| index.abs_diff(last_index))?, indexes.count()))
    }
}

impl Scan {
    fn get_position(self, entry_count: usize) -> usize {
        if self.is_reverse { entry_count - 1 - self.index } else { self.index }
    }

    fn advance_to(self, index: usize, entry_count: usize, max_gap: usize) -> Self {
        let is_reverse = index < self.index;
        let next = Self { index, is_reverse, run_length: self.run_length + 1, ..self };
        let is_near = index.abs_diff(self.index) <= max_gap
            || next.get_position(entry_count) < self.predicted_count;
        match is_near && (self.run_length == 1 || is_reverse == self.is_reverse) {
            true => next,
            false => Self { run_length: 1, predicted_count: 0, ..next },
        }
    }
}

/// Returns the table at `root_page` if its cached pages lead to `leaf_page` for `row_id`.
fn find_path(
    root_page: u64,
    row_id: i64,
    leaf_page: u64,
    get_cached_page: impl Fn(u64) -> Option<Page>,
) -> Option<Table> {
    let mut page = root_page;
    for interior_level_count in 1..MAX_TREE_DEPTH {
        page = TreePage::parse(page, &get_cached_page(page)?, 0)?.find_child(row_id)?;
        if page == leaf_page {
            return Some(Table { root_page, interior_level_count });
        }
    }
    None
}

/// Returns the root pages that the cached pages of the schema table list.
fn list_root_pages(get_cached_page: impl Fn(u64) -> Option<Page>) -> Vec<u64> {
    let (mut root_pages, mut pending) = (Vec::new(), vec![0]);
    for _ in 0..MAX_SCHEMA_PAGE_COUNT {
        let Some(page) = pending.pop() else { break };
        let content = get_cached_page(page);
        if let Some(page) = content.as_ref().and_then(|it| TreePage::parse(page, it, 0)) {
            pending.extend(page.iter_children());
            root_pages.extend(page.iter_cells().filter_map(|it| find_root_page(it.local_payload)));
        }
    }
    root_pages
}
