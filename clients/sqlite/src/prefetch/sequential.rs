//! Predicts reads from runs of ascending or descending page numbers.

/// A join reads several tables at once, and interior pages interrupt a run of leaves.
const MAX_RUN_COUNT: usize = 8;
/// A run tolerates this many pages of other tables between two of its own.
const MAX_GAP_PAGES: u64 = 8;
/// The same within an overflow chain. SQLite extends a chain with the nearest page on the first trunk
/// of the freelist, so a chain in reused pages is a run with larger gaps.
const MAX_CHAIN_GAP_PAGES: u64 = 48;
const MIN_RUN_LENGTH: u64 = 3;
/// The window is this many times the length of the run.
const WINDOW_FACTOR: u64 = 4;

#[derive(Default)]
struct Run {
    first_page: u64,
    last_page: u64,
    length: u64,
    /// The distance from `first_page` up to which pages have been predicted.
    predicted_distance: u64,
}

#[derive(Default)]
pub struct SequentialPredictor {
    /// The most recently extended run is first.
    runs: Vec<Run>,
}

impl SequentialPredictor {
    /// Records a read of `page`, and returns the pages that are newly expected to follow, in order.
    /// `is_chained` means that the previous page that was read points to `page`.
    pub fn predict_pages(&mut self, page: u64, is_chained: bool, max_window: u64) -> Vec<u64> {
        let max_step = 1 + if is_chained { MAX_CHAIN_GAP_PAGES } else { MAX_GAP_PAGES };
        let is_continued = |run: &Run| {
            (1..=max_step).contains(&page.abs_diff(run.last_page))
                && (run.length == 1 || (page < run.last_page) == (run.last_page < run.first_page))
        };
        let Some(index) = self.runs.iter().position(is_continued) else {
            self.runs.truncate(MAX_RUN_COUNT - 1);
            let run = Run { first_page: page, last_page: page, length: 1, ..Run::default() };
            self.runs.insert(0, run);
            return Vec::new();
        };
        self.runs[..=index].rotate_right(1);
        let run = &mut self.runs[0];
        run.last_page = page;
        run.length += 1;
        let window = (run.length * WINDOW_FACTOR).min(max_window);
        let distance = page.abs_diff(run.first_page);
        let (start, end) = (run.predicted_distance.max(distance), distance + window);
        // The window advances in large steps, so that each request has many pages.
        if run.length < MIN_RUN_LENGTH || end < start + window / 3 {
            return Vec::new();
        }
        run.predicted_distance = end;
        let get_page = |distance| match page < run.first_page {
            true => run.first_page.checked_sub(distance),
            false => run.first_page.checked_add(distance),
        };
        (start + 1..=end).map_while(get_page).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn interleaved_scans_are_predicted_and_point_reads_are_not() {
        let (mut predictor, mut predicted) = (SequentialPredictor::default(), BTreeSet::new());
        for index in 0..1000 {
            for page in [index, 50_000 + 3 * index, 40_000 - index] {
                assert!(index < MIN_RUN_LENGTH || predicted.contains(&page), "page {page}");
                predicted.extend(predictor.predict_pages(page, false, 64));
            }
            assert!(predictor.predict_pages(100_000 + 7919 * index, false, 64).is_empty());
        }
        assert!(predicted.last() <= Some(&(53_000 + 64)));
    }
}
