//! The draws of one stream on one database: which pages, and at which LSN.

use rand::Rng;
use rand_distr::Zipf;

use crate::{
    plan::Plan,
    random::{Generator, Purpose, Seed},
    sender_log::{SenderLog, Version},
    workload::{LsnMode, PagePattern, Stream},
};

/// Consecutive pages at one LSN.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadSelection {
    pub version: Version,
    first_page: u32,
    pub page_count: u32,
    /// The page after which the read wraps to page 0, plus one.
    end_page: u32,
    pub is_verified: bool,
}

impl ReadSelection {
    pub fn list_pages(self) -> impl Iterator<Item = u32> {
        (0..self.page_count).map(move |offset| (self.first_page + offset) % self.end_page)
    }
}

pub(crate) struct Selector {
    generator: Generator,
    initial_page_count: u32,
    active_page_count: u32,
    /// `None` for uniform ranks.
    rank_distribution: Option<Zipf<f64>>,
    /// Shared by the streams of this database that have the same `permutation_id`.
    permutation_seed: Seed,
    cursor: u32,
    snapshot: Option<Version>,
}

impl Selector {
    /// `database_key` differs for each database that a slot holds over time.
    pub fn new(plan: &Plan, stream_index: usize, slot_index: usize, database_key: u64) -> Self {
        let stream = &plan.workload.streams[stream_index];
        let initial_page_count = plan.slots[slot_index].initial_page_count;
        let active_page_count =
            initial_page_count.min(stream.active_page_count.unwrap_or(u32::MAX));
        let create_seed = |purpose| plan.create_seed(purpose).derive(database_key);
        Self {
            generator: create_seed(Purpose::Operations)
                .derive(stream_index as u64)
                .create_generator(),
            initial_page_count,
            active_page_count,
            rank_distribution: (stream.page_zipf > 0.0).then(|| {
                Zipf::new(active_page_count.into(), stream.page_zipf).expect("page_zipf is valid")
            }),
            permutation_seed: create_seed(Purpose::PageRanks).derive(stream.permutation_id as u64),
            cursor: 0,
            snapshot: None,
        }
    }

    /// Replaces the content of `pages` with the page of each record of the next commit.
    pub fn select_commit(
        &mut self,
        stream: &Stream,
        log: &SenderLog,
        time_s: f64,
        pages: &mut Vec<u32>,
    ) {
        let indexes = 0..self.draw_batch_size(stream);
        pages.clear();
        match stream.page_pattern {
            PagePattern::Zipf => {
                let permutation = self.permutation_seed.derive(stream.get_shift_count(time_s));
                pages.extend(indexes.map(|_| self.draw_ranked_page(permutation)));
            }
            PagePattern::Sequential => pages.extend(indexes.map(|_| self.advance_cursor(1))),
            PagePattern::Append => {
                let page_count = log.get_last_version().page_count;
                pages.extend(indexes.map(|index| page_count + index));
            }
            PagePattern::Recent => unreachable!("validation allows \"recent\" only for reads"),
        }
    }

    /// `time_s` is the intended send time, and `now_s` the actual one.
    pub fn select_read(
        &mut self,
        stream: &Stream,
        log: &SenderLog,
        (time_s, now_s): (f64, f64),
        verify_fraction: f64,
    ) -> ReadSelection {
        let version = self.select_version(stream, log, now_s);
        let page_count = self.draw_batch_size(stream);
        let (first_page, end_page) = match stream.page_pattern {
            PagePattern::Zipf => {
                let permutation = self.permutation_seed.derive(stream.get_shift_count(time_s));
                (self.draw_ranked_page(permutation), version.page_count)
            }
            PagePattern::Sequential => (self.advance_cursor(page_count), self.initial_page_count),
            PagePattern::Recent => {
                let pages = log.list_changed_pages(version);
                (pages[self.generator.random_range(0..pages.len())], version.page_count)
            }
            PagePattern::Append => unreachable!("validation allows \"append\" only for commits"),
        };
        let is_verified = self.generator.random_bool(verify_fraction);
        ReadSelection { version, first_page, page_count, end_page, is_verified }
    }

    fn select_version(&mut self, stream: &Stream, log: &SenderLog, now_s: f64) -> Version {
        let mut draw_age =
            || stream.lsn_age_s.map_or(0.0, |[min, max]| self.generator.random_range(min..=max));
        match stream.lsn_mode.unwrap_or_default() {
            LsnMode::Durable => log.find_durable_version(now_s - draw_age()),
            LsnMode::Snapshot => *(self.snapshot)
                .get_or_insert_with(|| log.find_durable_version(stream.start_s - draw_age())),
            LsnMode::Sent => log.get_last_version(),
        }
    }

    fn draw_batch_size(&mut self, stream: &Stream) -> u32 {
        let [min, max] = stream.batch_size;
        self.generator.random_range(min..=max)
    }

    #[inline]
    fn draw_ranked_page(&mut self, permutation: Seed) -> u32 {
        let rank_index = match &self.rank_distribution {
            Some(zipf) => (self.generator.sample(zipf) as u32).min(self.active_page_count) - 1,
            None => self.generator.random_range(0..self.active_page_count),
        };
        permutation.permute(rank_index, self.initial_page_count)
    }

    fn advance_cursor(&mut self, page_count: u32) -> u32 {
        let next_cursor = (self.cursor + page_count) % self.initial_page_count;
        std::mem::replace(&mut self.cursor, next_cursor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{sender_log::create_test_log, workload::parse_test_workload};

    /// Returns 200 reads at `time_s` by a stream with these keys. The log has 16 initial pages, a
    /// commit to page 3 that was durable at 1 s, one that added page 16 and was durable at 2 s,
    /// and one to page 5 that is not durable.
    fn select_reads(keys: &str, time_s: f64) -> Vec<ReadSelection> {
        let stream = "[[stream]]\nname = 's'\ngroup = 'main'\noperation = 'read'\nrate_per_s = 1";
        let plan = Plan::new(parse_test_workload(&format!("{stream}\n{keys}")).unwrap());
        let (mut log, _) = create_test_log();
        for (page, durable_time_s) in [(3, 1.0), (16, 2.0)] {
            let lsn = log.append_commit(Some(0), &[page]).lsn;
            log.mark_durable(lsn, durable_time_s);
        }
        log.append_commit(Some(0), &[5]);
        let mut selector = Selector::new(&plan, 0, 0, 0);
        let stream = &plan.workload.streams[0];
        (0..200).map(|_| selector.select_read(stream, &log, (time_s, time_s), 1.0)).collect()
    }

    fn collect_pages(keys: &str, time_s: f64) -> BTreeSet<u32> {
        select_reads(keys, time_s).into_iter().flat_map(ReadSelection::list_pages).collect()
    }

    #[test]
    fn recent_reads_follow_the_lsn_mode() {
        for (keys, expected_page) in [
            ("", 16),
            ("lsn_mode = 'sent'", 5),
            ("lsn_age_s = [3.1, 3.9]", 3),
            ("lsn_mode = 'snapshot'\nstart_s = 3\nlsn_age_s = [1.1, 1.9]", 3),
        ] {
            let pages = collect_pages(&format!("page_pattern = 'recent'\n{keys}"), 5.0);
            assert_eq!(pages, [expected_page].into(), "{keys}");
        }
    }

    #[test]
    fn a_sequential_cursor_wraps_after_the_initial_pages() {
        let reads = select_reads("page_pattern = 'sequential'\nbatch_size = [5, 5]", 5.0);
        assert!(
            reads.into_iter().flat_map(ReadSelection::list_pages).eq((0..16).cycle().take(1000))
        );
    }

    #[test]
    fn the_active_pages_depend_on_the_permutation_id_and_the_shift_count() {
        let keys = "active_page_count = 4\nshift_interval_s = 2";
        let pages = collect_pages(keys, 0.5);
        assert_eq!(pages.len(), 4);
        assert_eq!(pages, collect_pages(&format!("{keys}\npage_zipf = 0.5"), 1.5));
        assert_ne!(pages, collect_pages(keys, 2.5));
        assert_ne!(pages, collect_pages(&format!("{keys}\npermutation_id = 1"), 0.5));
    }
}
