//! Performs a file system's I/O on a database in memory, at times that the test chooses.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

use nix::{errno::Errno, libc};
use pagestore_client::{Commit, Lsn, PageSize, RecordBatch};
use pagestore_session::Page;

use super::consistency::check_consistency;
use crate::file_system::{
    Abort, Fetch, FileSystem, NewFile, Outcome, PageCache, Transaction, ZERO_PAGE,
    format::{InodeNumber, PAGE_SIZE, ROOT_INODE},
};

pub const REGULAR_FILE: NewFile =
    NewFile { mode: libc::S_IFREG as u16 | 0o600, user_id: 7, group_id: 8 };
pub const DIRECTORY: NewFile = NewFile { mode: libc::S_IFDIR as u16 | 0o700, ..REGULAR_FILE };
pub const TIME_NS: i64 = 1_800_000_000_000_000_000;

#[derive(Clone, Default)]
pub struct Version {
    pub lsn: Lsn,
    pub page_count: u64,
    /// Without pages of zeros.
    pub pages: BTreeMap<u64, Page>,
}

impl Version {
    fn apply_commit(&mut self, commit: &Commit) {
        assert_eq!(commit.previous_lsn, self.lsn);
        assert!(commit.page_count >= self.page_count);
        commit.validate(PageSize::try_from(PAGE_SIZE as u64).unwrap()).unwrap();
        (self.lsn, self.page_count) = (commit.lsn, commit.page_count);
        for record in commit.batches.iter().flat_map(RecordBatch::iter).map(Result::unwrap) {
            let mut content = self.pages.remove(&record.page).unwrap_or_else(|| ZERO_PAGE.clone());
            record.operation.apply(Arc::make_mut(&mut content));
            if content != *ZERO_PAGE {
                self.pages.insert(record.page, content);
            }
        }
    }
}

pub struct TestVolume {
    pub file_system: FileSystem,
    pub version: Version,
    pub committed_bytes: usize,
    pub max_commit_bytes: usize,
    pub fetched_page_count: usize,
    /// If set, it receives the last version of each group, with the value that `request_count` had at its group's start.
    pub history: Option<Vec<(Version, usize)>>,
    pub request_count: usize,
    commit_in_flight: Option<(Vec<Commit>, usize)>,
}

impl TestVolume {
    pub fn create(cache_page_count: usize) -> Self {
        let mut version = Version::default();
        version.apply_commit(&FileSystem::create_first_commit(1, TIME_NS));
        Self::open(version, cache_page_count)
    }

    pub fn open(version: Version, cache_page_count: usize) -> Self {
        let capacity = NonZeroUsize::new(cache_page_count).unwrap();
        Self {
            file_system: FileSystem::new(PageCache::new(capacity, version.lsn, version.page_count)),
            version,
            committed_bytes: 0,
            max_commit_bytes: 0,
            fetched_page_count: 0,
            history: None,
            request_count: 0,
            commit_in_flight: None,
        }
    }

    /// Returns what another node would mount after a crash of this one.
    pub fn reopen(&self) -> Self {
        Self::open(self.version.clone(), 4096)
    }

    pub fn execute<T>(
        &mut self,
        request: impl Fn(&mut Transaction<'_>) -> Outcome<T>,
    ) -> Result<T, Errno> {
        self.complete_step(|it| it.execute(TIME_NS, &request)).map_err(|abort| match abort {
            Abort::Refused(errno) => errno,
            abort => panic!("{abort:?}"),
        })
    }

    pub fn complete_step<T>(&mut self, step: impl Fn(&mut FileSystem) -> Outcome<T>) -> Outcome<T> {
        loop {
            match step(&mut self.file_system) {
                Err(Abort::NeedsPages(pages)) => {
                    let (fetch, contents) = self.begin_fetch(&pages).unwrap();
                    self.file_system.cache.end_fetch(fetch, contents);
                }
                Err(Abort::NeedsCommit) => assert!(self.advance_commit(), "nothing to wait for"),
                Err(Abort::NeedsExtent | Abort::NeedsTrim(_)) => {}
                outcome => return outcome,
            }
        }
    }

    pub fn begin_fetch(&mut self, pages: &[u64]) -> Option<(Fetch, Vec<Page>)> {
        let fetch = self.file_system.cache.begin_fetch(pages)?;
        assert_eq!(fetch.lsn, self.version.lsn);
        assert!(fetch.pages.iter().all(|&page| page < self.version.page_count));
        self.fetched_page_count += fetch.pages.len();
        let get_content = |page| self.version.pages.get(page).unwrap_or(&ZERO_PAGE).clone();
        let contents = fetch.pages.iter().map(get_content).collect();
        Some((fetch, contents))
    }

    /// Ends the group in flight, or else begins one. Returns `false` if neither was possible.
    pub fn advance_commit(&mut self) -> bool {
        let Some((commits, request_count)) = self.commit_in_flight.take() else {
            let commits = self.file_system.begin_commits();
            self.commit_in_flight = (!commits.is_empty()).then_some((commits, self.request_count));
            return self.commit_in_flight.is_some();
        };
        for (index, commit) in commits.iter().enumerate() {
            self.version.apply_commit(commit);
            self.committed_bytes += commit.get_byte_count();
            self.max_commit_bytes = self.max_commit_bytes.max(commit.get_byte_count());
            if self.history.is_some() && index + 1 < commits.len() {
                check_consistency(&self.version);
            }
        }
        self.file_system.cache.end_commits(self.version.lsn, self.version.page_count);
        if let Some(history) = &mut self.history {
            history.push((self.version.clone(), request_count));
        }
        true
    }

    pub fn sync_changes(&mut self) {
        let lsn = self.file_system.cache.get_latest_lsn();
        while self.version.lsn < lsn {
            assert!(self.advance_commit());
        }
    }

    pub fn reclaim_all_space(&mut self) {
        while self.complete_step(FileSystem::reclaim_space).unwrap() {}
    }

    pub fn create_file(&mut self, name: &str) -> InodeNumber {
        self.execute(|it| it.create_file(ROOT_INODE, name.as_bytes(), REGULAR_FILE)).unwrap()
    }

    pub fn remove_file(&mut self, name: &str) {
        self.execute(|it| it.remove_file(ROOT_INODE, name.as_bytes(), false)).unwrap();
    }

    pub fn write_file(&mut self, number: InodeNumber, offset: u64, data: &[u8]) {
        self.execute(|it| it.write_file(number, offset, data)).unwrap();
    }

    pub fn read_file(&mut self, number: InodeNumber, offset: u64, size: u64) -> Vec<u8> {
        let content = self.execute(|it| it.read_file(number, offset..offset + size)).unwrap();
        content.list_slices().collect::<Vec<_>>().concat()
    }

    pub fn list_directory(&mut self, number: InodeNumber) -> BTreeMap<String, InodeNumber> {
        let (mut entries, mut cursor) = (BTreeMap::new(), 0);
        while let batch = self.execute(|it| it.list_directory(number, cursor)).unwrap()
            && let Some(last_entry) = batch.last()
        {
            cursor = last_entry.next_cursor;
            for entry in batch {
                assert_eq!(
                    entries.insert(String::from_utf8(entry.name).unwrap(), entry.inode),
                    None
                );
            }
        }
        entries
    }

    pub fn count_used_extents(&self) -> u64 {
        self.file_system.get_space_usage().used_extent_count
    }
}
