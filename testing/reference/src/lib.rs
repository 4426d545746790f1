//! The reference replay: what a read of page P at LSN L must return.
//!
//! Tests and benchmarks compare the server with this crate, so the replay in this file uses no
//! code of the product, and it prefers obvious code to fast code. Invalid input is a bug in the
//! caller and panics.

mod conversion;

pub use conversion::encode_records;

/// A change to one page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub page: u64,
    pub operation: Operation,
}

/// What a record does to its page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Replaces the page.
    Image { data: Vec<u8> },
    /// Overwrites the bytes at `offset`.
    Write { offset: usize, data: Vec<u8> },
    /// Copies `length` bytes within the page, reading all of them before it writes any.
    Copy { source: usize, destination: usize, length: usize },
    /// Adds `value` to the little-endian 64-bit integer at `offset`, wrapping on overflow.
    Add { offset: usize, value: u64 },
    /// Makes the page zeros.
    Discard,
}

impl Operation {
    /// Applies the operation to the content of a page.
    pub fn apply_to(&self, content: &mut [u8]) {
        match *self {
            Self::Image { ref data } => content.copy_from_slice(data),
            Self::Write { offset, ref data } => {
                content[offset..offset + data.len()].copy_from_slice(data);
            }
            Self::Copy { source, destination, length } => {
                let data = content[source..source + length].to_vec();
                content[destination..destination + length].copy_from_slice(&data);
            }
            Self::Add { offset, value } => {
                let mut integer = [0; 8];
                integer.copy_from_slice(&content[offset..offset + 8]);
                let sum = u64::from_le_bytes(integer).wrapping_add(value);
                content[offset..offset + 8].copy_from_slice(&sum.to_le_bytes());
            }
            Self::Discard => content.fill(0),
        }
    }
}

/// An atomic group of records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    pub lsn: u64,
    /// The size of the database in pages after this commit. Pages at or above it are dropped.
    pub page_count: u64,
    pub records: Vec<Record>,
}

/// The whole log of one database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    page_size: usize,
    commits: Vec<Commit>,
}

impl History {
    /// Creates the empty database: LSN 0, no pages.
    pub fn new(page_size: usize) -> Self {
        Self { page_size, commits: Vec::new() }
    }

    pub fn append_commit(&mut self, commit: Commit) {
        let last_lsn = self.get_last_lsn();
        assert!(commit.lsn > last_lsn, "lsn {} is not above the last lsn {last_lsn}", commit.lsn);
        for Record { page, .. } in &commit.records {
            let page_count = commit.page_count;
            assert!(*page < page_count, "page {page} is not below page_count {page_count}");
        }
        self.commits.push(commit);
    }

    /// Discards the commits above `lsn`, as a crash may do to commits that were not durable.
    pub fn truncate_after(&mut self, lsn: u64) {
        self.commits.retain(|commit| commit.lsn <= lsn);
    }

    pub fn get_page_size(&self) -> usize {
        self.page_size
    }

    pub fn get_commits(&self) -> &[Commit] {
        &self.commits
    }

    pub fn get_last_lsn(&self) -> u64 {
        self.commits.last().map_or(0, |commit| commit.lsn)
    }

    /// Returns the page count after the last commit at or before `lsn`.
    pub fn get_page_count(&self, lsn: u64) -> u64 {
        self.get_prefix(lsn).last().map_or(0, |commit| commit.page_count)
    }

    /// Replays the log through `lsn`. Returns `None` if `page` does not exist at `lsn`.
    pub fn read_page(&self, page: u64, lsn: u64) -> Option<Vec<u8>> {
        let mut content = None;
        for commit in self.get_prefix(lsn) {
            if page >= commit.page_count {
                content = None;
                continue;
            }
            let content = content.get_or_insert_with(|| vec![0; self.page_size]);
            for record in commit.records.iter().filter(|record| record.page == page) {
                record.operation.apply_to(content);
            }
        }
        content
    }

    fn get_prefix(&self, lsn: u64) -> &[Commit] {
        &self.commits[..self.commits.partition_point(|commit| commit.lsn <= lsn)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_commit(lsn: u64, page_count: u64, page: u64, operations: &[Operation]) -> Commit {
        let records = operations.iter().cloned().map(|operation| Record { page, operation });
        Commit { lsn, page_count, records: records.collect() }
    }

    #[test]
    fn a_read_sees_exactly_the_commits_through_its_lsn() {
        let mut history = History::new(8);
        let image = Operation::Image { data: vec![0xff, 2, 3, 4, 5, 6, 7, 8] };
        history.append_commit(create_commit(10, 2, 1, &[image]));
        let operations = [
            Operation::Copy { source: 0, destination: 1, length: 3 },
            Operation::Add { offset: 0, value: 1 },
            Operation::Write { offset: 7, data: vec![9] },
        ];
        history.append_commit(create_commit(20, 2, 1, &operations));

        assert_eq!(history.read_page(1, 9), None);
        assert_eq!(history.read_page(1, 19).unwrap(), [0xff, 2, 3, 4, 5, 6, 7, 8]);
        assert_eq!(history.read_page(1, 20).unwrap(), [0, 0, 3, 3, 5, 6, 7, 9]);
        assert_eq!(history.read_page(0, 20).unwrap(), [0; 8]);
        assert_eq!(history.read_page(2, 20), None);
    }

    #[test]
    fn a_page_is_zeros_after_shrink_and_regrow() {
        let mut history = History::new(8);
        history.append_commit(create_commit(1, 2, 1, &[Operation::Image { data: vec![1; 8] }]));
        history.append_commit(create_commit(2, 1, 0, &[]));
        history.append_commit(create_commit(3, 2, 0, &[]));

        assert_eq!([0, 1, 2, 3, 4].map(|lsn| history.get_page_count(lsn)), [0, 2, 1, 2, 2]);
        assert_eq!(history.read_page(1, 1).unwrap(), [1; 8]);
        assert_eq!(history.read_page(1, 2), None);
        assert_eq!(history.read_page(1, 3).unwrap(), [0; 8]);

        history.truncate_after(1);
        assert_eq!(history.read_page(1, 3).unwrap(), [1; 8]);
    }
}
