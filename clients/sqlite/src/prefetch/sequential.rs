//! Predicts reads from runs of ascending page numbers.

use std::ops::Range;

/// A join reads several tables at once, and interior pages interrupt a run of leaves.
const MAX_RUN_COUNT: usize = 8;
/// A run tolerates this many pages of other tables between two of its own.
const MAX_GAP_PAGES: u64 = 8;
const MIN_RUN_LENGTH: u64 = 3;
/// The window is this many times the length of the run.
const WINDOW_FACTOR: u64 = 4;

struct Run {
    last_page: u64,
    length: u64,
    /// The end of the pages that have been predicted.
    predicted_end: u64,
}

#[derive(Default)]
pub struct SequentialPredictor {
    /// The most recently extended run is first.
    runs: Vec<Run>,
}

impl SequentialPredictor {
    /// Records a read of `page`, and returns the pages that are newly expected to follow.
    pub fn predict_pages(&mut self, page: u64, max_window: u64) -> Range<u64> {
        let is_continued =
            |run: &Run| (run.last_page + 1..=run.last_page + 1 + MAX_GAP_PAGES).contains(&page);
        let Some(index) = self.runs.iter().position(is_continued) else {
            self.runs.truncate(MAX_RUN_COUNT - 1);
            self.runs.insert(0, Run { last_page: page, length: 1, predicted_end: 0 });
            return 0..0;
        };
        self.runs[..=index].rotate_right(1);
        let run = &mut self.runs[0];
        run.last_page = page;
        run.length += 1;
        let window = (run.length * WINDOW_FACTOR).min(max_window);
        let range = run.predicted_end.max(page + 1)..page + 1 + window;
        // The window advances in large steps, so that each request has many pages.
        if run.length < MIN_RUN_LENGTH || range.end - range.start < window / 4 {
            return 0..0;
        }
        run.predicted_end = range.end;
        range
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
            for page in [index, 50_000 + 3 * index] {
                assert!(index < MIN_RUN_LENGTH || predicted.contains(&page), "page {page}");
                predicted.extend(predictor.predict_pages(page, 64));
            }
            assert!(predictor.predict_pages(100_000 + 7919 * index, 64).is_empty());
        }
        assert!(predicted.last() <= Some(&(53_000 + 64)));
    }
}
