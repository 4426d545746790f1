//! Predicts reads from the child pointers of B-tree interior pages.

use std::sync::Arc;

use pagestore_session::Page;

use crate::btree::TreePage;

/// Enough for the paths to the leaves of a few trees.
const MAX_PARENT_COUNT: usize = 12;
/// A scan is fetched ahead through this many siblings of the current parent.
const MAX_NEXT_PARENT_COUNT: usize = 6;
const MIN_RUN_LENGTH: usize = 3;
/// The window is this many times the length of the run.
const WINDOW_FACTOR: usize = 4;

struct Parent {
    page: u64,
    content: Page,
    /// Decoded on first use, because a query whose pages are cached needs none.
    children: Option<Vec<u64>>,
    last_index: Option<usize>,
    /// How many pages have been predicted, in scan order from the first child.
    predicted_count: usize,
    /// The sibling whose children are needed next, and that had not arrived at the last prediction.
    awaited_sibling: Option<u64>,
    /// How many adjacent children have been read in a row.
    run_length: usize,
}

#[derive(Default)]
pub struct TreePredictor {
    /// The most recently used one is first.
    parents: Vec<Parent>,
    /// The length of a run that has reached the last child of its parent.
    finished_run_length: usize,
}

impl TreePredictor {
    pub fn record_parent(&mut self, page: u64, content: &Page) {
        if self.parents.first().is_some_and(|parent| Arc::ptr_eq(&parent.content, content)) {
            return;
        }
        self.parents.retain(|parent| parent.page != page);
        self.parents.truncate(MAX_PARENT_COUNT - 1);
        let content = content.clone();
        let parent = Parent {
            page,
            content,
            children: None,
            last_index: None,
            predicted_count: 0,
            awaited_sibling: None,
            run_length: 0,
        };
        self.parents.insert(0, parent);
    }

    /// Returns the index in `parents` of the parent of `page`, and the index of `page` in it.
    fn find_parent(&mut self, page: u64) -> Option<(usize, usize)> {
        self.parents.iter_mut().enumerate().find_map(|(parent_index, parent)| {
            let children = parent.children.get_or_insert_with(|| list_children(&parent.content));
            let next_index = parent.last_index.map(|index| index + 1);
            let index = next_index.filter(|&index| children.get(index) == Some(&page));
            Some((parent_index, index.or_else(|| children.iter().position(|it| *it == page))?))
        })
    }

    /// Records a read of `page`, and returns the pages that are expected to follow.
    pub fn predict_pages(
        &mut self,
        page: u64,
        max_window: usize,
        mut get_cached_page: impl FnMut(u64) -> Option<Page>,
    ) -> Vec<u64> {
        let Some((parent_index, index)) = self.find_parent(page) else {
            return Vec::new();
        };
        self.parents[..=parent_index].rotate_right(1);
        let parent = &mut self.parents[0];
        let children = parent.children.as_deref().unwrap_or_default();
        let last_index = parent.last_index.replace(index);
        let is_reverse = last_index.map_or(index > 0, |last_index| index < last_index);
        let position = if is_reverse { children.len() - 1 - index } else { index };
        match last_index {
            // The gap is a child that was cached.
            Some(last_index) if index.abs_diff(last_index) <= 2 => parent.run_length += 1,
            None if position == 0 => parent.run_length = self.finished_run_length + 1,
            _ => (parent.run_length, parent.predicted_count, parent.awaited_sibling) = (1, 0, None),
        }
        if position + 1 == children.len() {
            self.finished_run_length = parent.run_length;
        } else if last_index.is_none() && position > 0 {
            self.finished_run_length = 0;
        }

        let window = (parent.run_length * WINDOW_FACTOR).min(max_window);
        let (start, end) = (parent.predicted_count.max(position + 1), position + 1 + window);
        if parent.run_length < MIN_RUN_LENGTH
            || end < start + window / 4
            || parent.awaited_sibling.is_some_and(|sibling| get_cached_page(sibling).is_none())
        {
            return Vec::new();
        }
        parent.predicted_count = end;
        let (parent_page, mut sequence) = (parent.page, order_pages(children, is_reverse));
        let mut missing_parents = Vec::new();
        if sequence.len() < end {
            for next_parent in self.list_next_siblings(parent_page, is_reverse) {
                match get_cached_page(next_parent) {
                    None => missing_parents.push(next_parent),
                    Some(content) if missing_parents.is_empty() && sequence.len() < end => {
                        sequence.extend(order_pages(&list_children(&content), is_reverse));
                    }
                    Some(_) => {}
                }
            }
        }
        // What lies beyond a missing parent is predicted once that parent has arrived.
        self.parents[0].awaited_sibling =
            missing_parents.first().copied().filter(|_| sequence.len() < end);
        if !missing_parents.is_empty() {
            self.parents[0].predicted_count = end.min(sequence.len());
        }
        missing_parents.into_iter().chain(sequence.into_iter().take(end).skip(start)).collect()
    }

    fn list_next_siblings(&mut self, page: u64, is_reverse: bool) -> Vec<u64> {
        let Some((parent_index, _)) = self.find_parent(page) else {
            return Vec::new();
        };
        let siblings = self.parents[parent_index].children.as_deref().unwrap_or_default();
        let siblings = order_pages(siblings, is_reverse).into_iter();
        siblings
            .skip_while(|sibling| *sibling != page)
            .skip(1)
            .take(MAX_NEXT_PARENT_COUNT)
            .collect()
    }
}

fn order_pages(pages: &[u64], is_reverse: bool) -> Vec<u64> {
    if is_reverse { pages.iter().rev().copied().collect() } else { pages.to_vec() }
}

/// Returns the children of any page but the first, in key order.
fn list_children(content: &[u8]) -> Vec<u64> {
    TreePage::parse(1, content, 0).into_iter().flat_map(TreePage::iter_children).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_interior_page(children: &[u64]) -> Page {
        let mut content = vec![0; 4096];
        let (last_child, cell_children) = children.split_last().unwrap();
        content[0] = crate::btree::TABLE_INTERIOR_TYPE;
        content[3..5].copy_from_slice(&(cell_children.len() as u16).to_be_bytes());
        content[8..12].copy_from_slice(&(*last_child as u32 + 1).to_be_bytes());
        for (index, child) in cell_children.iter().enumerate() {
            let offset = 4090 - 6 * index;
            content[12 + 2 * index..][..2].copy_from_slice(&(offset as u16).to_be_bytes());
            content[offset..][..4].copy_from_slice(&(*child as u32 + 1).to_be_bytes());
        }
        content.into()
    }

    #[test]
    fn scattered_children_are_predicted_once_in_either_direction() {
        let children: Vec<u64> = (1..200).map(|index| index * 7919 % 10_007).collect();
        for scan in [children.clone(), children.iter().rev().copied().collect()] {
            let (mut predictor, mut predicted) = (TreePredictor::default(), Vec::new());
            predictor.record_parent(1, &create_interior_page(&children));
            for (index, page) in scan.iter().enumerate() {
                assert!(index < MIN_RUN_LENGTH || predicted.contains(page), "index {index}");
                predicted.extend(predictor.predict_pages(*page, 64, |_| None));
            }
            assert_eq!(predicted, scan[MIN_RUN_LENGTH..]);
        }
    }

    #[test]
    fn a_scan_is_predicted_across_parents() {
        let list_leaves = |parent: u64| (0..50).map(|i| parent * 1000 + i * 7).collect::<Vec<_>>();
        let parents: Vec<u64> = (2..20).collect();
        let (mut predictor, mut predicted) = (TreePredictor::default(), Vec::new());
        predictor.record_parent(1, &create_interior_page(&parents));
        let mut unpredicted_count = 0;
        for parent in parents {
            for page in [parent].into_iter().chain(list_leaves(parent)) {
                unpredicted_count += usize::from(!predicted.contains(&page));
                let get_cached_page = |page| {
                    predicted.contains(&page).then(|| create_interior_page(&list_leaves(page)))
                };
                let pages = predictor.predict_pages(page, 100, get_cached_page);
                predicted.extend(pages);
                if page == parent {
                    predictor.record_parent(page, &create_interior_page(&list_leaves(page)));
                }
            }
        }
        assert_eq!(unpredicted_count, 1 + MIN_RUN_LENGTH);
    }
}
