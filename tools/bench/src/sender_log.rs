//! The log of one database as its sender remembers it: four bytes per record.

use std::sync::Arc;

use pagestore_types::{Commit, Lsn, Operation, RecordBatchBuilder};

use crate::{plan::Plan, random::Seed, records::RecordShape};

/// The state of a database at the end of a commit.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Version {
    pub lsn: Lsn,
    pub page_count: u32,
    /// The number of records in the log through this commit.
    pub record_count: usize,
    /// The stream that sent the commit, or `None` for the initial load.
    stream_index: Option<u32>,
}

pub(crate) struct SenderLog {
    plan: Arc<Plan>,
    content_seed: Seed,
    /// The page of each record.
    record_pages: Vec<u32>,
    versions: Vec<Version>,
    /// For a prefix of `versions`, the time at which each was first reported as durable.
    durable_times_s: Vec<f64>,
}

impl SenderLog {
    pub fn new(plan: Arc<Plan>, content_seed: Seed) -> Self {
        let (record_pages, versions, durable_times_s) = Default::default();
        Self { plan, content_seed, record_pages, versions, durable_times_s }
    }

    /// Returns the log of a branch at the durable LSN.
    pub fn create_branch(&self) -> Self {
        let versions = self.versions[..self.durable_times_s.len()].to_vec();
        let record_count = versions.last().map_or(0, |version| version.record_count);
        let record_pages = self.record_pages[..record_count].to_vec();
        let mut log =
            Self { record_pages, versions, ..Self::new(self.plan.clone(), self.content_seed) };
        log.finish_initial_load();
        log
    }

    pub fn create_zero_page(&self) -> Vec<u8> {
        vec![0; self.plan.workload.page_size.as_usize()]
    }

    /// Allocates ahead, so that a reallocation does not stall the timed path.
    pub fn reserve(&mut self, commit_count: usize, record_count: usize) {
        self.record_pages.reserve(record_count);
        self.versions.reserve(commit_count);
        self.durable_times_s.reserve(commit_count);
    }

    /// Generates the next commit, with one record for each of `pages`. An LSN is a byte position.
    pub fn append_commit(&mut self, stream_index: Option<usize>, pages: &[u32]) -> Commit {
        let previous = self.get_last_version();
        let stream_index = stream_index.map(|index| index as u32);
        let shape = get_shape(&self.plan, stream_index);
        let mut builder =
            RecordBatchBuilder::with_capacity(shape.estimate_batch_bytes(pages.len()));
        let mut buffer = self.create_zero_page();
        let mut page_count = previous.page_count;
        for (record_index, &page) in (previous.record_count as u64..).zip(pages) {
            let seed = self.content_seed.derive(record_index);
            builder.push(page.into(), shape.generate_operation(seed, &mut buffer));
            page_count = page_count.max(page + 1);
        }
        let mut commit = Commit {
            previous_lsn: previous.lsn,
            lsn: previous.lsn,
            page_count: page_count.into(),
            batches: builder.finish(),
        };
        commit.lsn.0 += commit.get_byte_count() as u64;
        self.record_pages.extend_from_slice(pages);
        let record_count = self.record_pages.len();
        self.versions.push(Version { lsn: commit.lsn, page_count, record_count, stream_index });
        commit
    }

    /// Declares everything so far durable at every past time, which raises older LSNs to it.
    pub fn finish_initial_load(&mut self) {
        self.durable_times_s.resize(self.versions.len(), f64::NEG_INFINITY);
    }

    pub fn mark_durable(&mut self, durable_lsn: Lsn, time_s: f64) {
        let pending_versions = self.versions[self.durable_times_s.len()..].iter();
        let new_count = pending_versions.take_while(|version| version.lsn <= durable_lsn).count();
        self.durable_times_s.extend(std::iter::repeat_n(time_s, new_count));
    }

    /// Returns the newest commit sent.
    pub fn get_last_version(&self) -> Version {
        self.versions.last().copied().unwrap_or_default()
    }

    /// Returns the newest commit that had been reported as durable at `time_s`.
    #[inline]
    pub fn find_durable_version(&self, time_s: f64) -> Version {
        let durable_count = match self.durable_times_s.last() {
            Some(&last_time_s) if last_time_s <= time_s => self.durable_times_s.len(),
            _ => self.durable_times_s.partition_point(|&durable_s| durable_s <= time_s),
        };
        self.versions[..durable_count].last().copied().unwrap_or_default()
    }

    /// Returns the commit that ends at `lsn`.
    pub fn find_version(&self, lsn: Lsn) -> Option<Version> {
        let index = self.versions.binary_search_by_key(&lsn, |version| version.lsn).ok()?;
        Some(self.versions[index])
    }

    /// Returns the page of each record of the commit that ends at `version`.
    pub fn list_changed_pages(&self, version: Version) -> &[u32] {
        let earlier_count = self.versions.partition_point(|other| other.lsn < version.lsn);
        let start = self.versions[..earlier_count].last().map_or(0, |other| other.record_count);
        &self.record_pages[start..version.record_count]
    }

    pub fn get_record_pages(&self) -> &[u32] {
        &self.record_pages
    }

    /// Returns the LSN of the commit that holds a record, and the record's operation.
    pub fn regenerate_record<'a>(
        &self,
        record_index: usize,
        buffer: &'a mut [u8],
    ) -> (Lsn, Operation<'a>) {
        let index = self.versions.partition_point(|version| version.record_count <= record_index);
        let version = self.versions[index];
        let seed = self.content_seed.derive(record_index as u64);
        (version.lsn, get_shape(&self.plan, version.stream_index).generate_operation(seed, buffer))
    }
}

fn get_shape(plan: &Plan, stream_index: Option<u32>) -> &RecordShape {
    stream_index.map_or(&plan.initial_record_shape, |index| {
        plan.streams[index as usize].record_shape.as_ref().expect("the stream sends commits")
    })
}

/// Creates a log with 16 initial pages, whose stream 0 sends records of every type.
#[cfg(test)]
pub(crate) fn create_test_log() -> (SenderLog, Commit) {
    let stream = "[[stream]]\nname = 's'\ngroup = 'main'\noperation = 'commit'\nrate_per_s = 1\n\
        record_bytes = [[100, 9], [8192, 1]]\nrecord_ops = { write = 1, copy = 1, add = 1 }";
    let plan = Arc::new(Plan::new(crate::workload::parse_test_workload(stream).unwrap()));
    let seed = plan.create_seed(crate::random::Purpose::RecordContent);
    let mut log = SenderLog::new(plan, seed);
    let initial_commit = log.append_commit(None, &Vec::from_iter(0..16));
    log.finish_initial_load();
    (log, initial_commit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_past_time_selects_the_lsn_that_was_durable_then() {
        let (mut log, initial_commit) = create_test_log();
        let lsns = [[1, 2], [3, 16], [4, 5]].map(|pages| log.append_commit(Some(0), &pages).lsn);
        log.mark_durable(lsns[0], 1.0);
        log.mark_durable(lsns[1], 2.0);
        log.mark_durable(lsns[0], 3.0);

        let versions = [-5.0, 0.9, 1.0, 2.5, 9.0].map(|time_s| log.find_durable_version(time_s));
        let expected_lsns = [initial_commit.lsn, initial_commit.lsn, lsns[0], lsns[1], lsns[1]];
        assert_eq!(versions.map(|version| version.lsn), expected_lsns);
        assert_eq!(versions.map(|version| version.page_count), [16, 16, 16, 17, 17]);
        assert_eq!(log.list_changed_pages(versions[4]), [3, 16]);
        assert_eq!(log.get_last_version().lsn, lsns[2]);
    }
}
