//! Compares sampled replies with the reference replay, after the timed part of a run.
//!
//! A reply is kept as a 128-bit hash of all its bytes, because the pages themselves would take
//! gigabytes. Each page's records are regenerated and replayed once, whatever its sample count.

use pagestore_reference as reference;
use pagestore_types::Lsn;
use xxhash_rust::xxh3::xxh3_128;

use crate::sender_log::SenderLog;

/// What a server returned for one page at one LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageSample {
    pub page: u32,
    pub lsn: Lsn,
    content_hash: u128,
}

impl PageSample {
    pub fn new(page: u32, lsn: Lsn, content: &[u8]) -> Self {
        Self { page, lsn, content_hash: xxh3_128(content) }
    }
}

/// Returns the samples that differ from the replay of `log` through their LSN.
pub(crate) fn find_mismatches(log: &SenderLog, mut samples: Vec<PageSample>) -> Vec<PageSample> {
    samples.sort_unstable();
    let mut records: Vec<(u32, usize)> = log.get_record_pages().iter().copied().zip(0..).collect();
    records.sort_unstable();

    let mut mismatches = Vec::new();
    let mut buffer = log.create_zero_page();
    for page_samples in samples.chunk_by(|a, b| a.page == b.page) {
        let page = page_samples[0].page;
        let page_records = records[records.partition_point(|record| record.0 < page)..].iter();
        let mut operations = page_records
            .take_while(|record| record.0 == page)
            .map(|&(_, record_index)| {
                let (lsn, operation) = log.regenerate_record(record_index, &mut buffer);
                (lsn, reference::Operation::from(operation))
            })
            .peekable();
        let mut content = log.create_zero_page();
        for &sample in page_samples {
            while let Some((_, operation)) = operations.next_if(|(lsn, _)| *lsn <= sample.lsn) {
                operation.apply_to(&mut content);
            }
            if sample != PageSample::new(page, sample.lsn, &content) {
                mismatches.push(sample);
            }
        }
    }
    mismatches
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sender_log::create_test_log;

    #[test]
    fn only_pages_that_differ_from_the_sent_log_are_mismatches() {
        let (mut log, initial_commit) = create_test_log();
        let mut pages = vec![log.create_zero_page(); 17];
        let later_commits = (0..50).map(|i| log.append_commit(Some(0), &[i % 3, 16, i % 5, 16]));
        let mut samples = Vec::new();
        for commit in std::iter::once(initial_commit).chain(later_commits) {
            for record in commit.batches.iter().flat_map(|batch| batch.iter()).map(Result::unwrap) {
                record.operation.apply(&mut pages[record.page as usize]);
            }
            let existing_pages = (0..commit.page_count as u32).zip(&pages);
            samples
                .extend(existing_pages.map(|(page, data)| PageSample::new(page, commit.lsn, data)));
        }
        assert_eq!(find_mismatches(&log, samples.clone()), []);

        let too_new_page = PageSample::new(0, samples[0].lsn, &pages[0]);
        *pages[16].last_mut().unwrap() ^= 1;
        let corrupt_page = PageSample::new(16, log.get_last_version().lsn, &pages[16]);
        samples.extend([corrupt_page, too_new_page]);
        assert_eq!(find_mismatches(&log, samples), [too_new_page, corrupt_page]);
    }
}
