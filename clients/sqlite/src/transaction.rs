//! The pages that a write transaction has written, and their commit.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_client::{ChangeSet, Commit, Operation, RecordBatchBuilder};

use crate::{
    connection_state::WriteRegistration,
    database_handle::DatabaseHandle,
    error::{Error, Result},
    page_cache::{Page, Snapshot},
    page_difference::compute_operations,
    temporary_file::TemporaryFile,
    virtual_file::VirtualFile,
    write_lock::WriteLock,
};

/// Dropping it rolls the transaction back.
pub struct Transaction {
    database: Arc<DatabaseHandle>,
    snapshot: Snapshot,
    lock: WriteLock,
    /// The offset in `content` of each written page.
    page_offsets: BTreeMap<u64, u64>,
    content: TemporaryFile,
    /// The size of the file in bytes.
    size: u64,
    /// The smallest page count so far. Unwritten pages from here on are zeros.
    min_page_count: u64,
    /// The offset after the last byte that has been written.
    pub written_size: u64,
    /// A commit is attempted only once.
    is_commit_started: bool,
    pub registration: WriteRegistration,
}

impl Transaction {
    pub fn begin(lock: WriteLock, snapshot: Snapshot, registration: WriteRegistration) -> Self {
        let database = lock.get_database().clone();
        Self {
            lock,
            snapshot,
            page_offsets: BTreeMap::new(),
            content: TemporaryFile::default(),
            size: snapshot.page_count * database.get_page_size() as u64,
            min_page_count: snapshot.page_count,
            written_size: 0,
            is_commit_started: false,
            registration,
            database,
        }
    }

    /// Continues with another token.
    pub fn set_database(&mut self, database: Arc<DatabaseHandle>) {
        self.lock.set_database(database.clone());
        self.database = database;
    }

    pub fn has_written_page(&self, page: u64) -> bool {
        self.page_offsets.contains_key(&page)
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Reads part of `page`. Returns `false` if it has the content of the snapshot instead.
    pub fn read_page(&mut self, page: u64, offset: usize, buffer: &mut [u8]) -> Result<bool> {
        match self.page_offsets.get(&page) {
            Some(page_offset) => self.content.read_at(buffer, page_offset + offset as u64)?,
            None if page >= self.min_page_count => buffer.fill(0),
            None => return Ok(false),
        }
        Ok(true)
    }

    /// Replaces `page`, and extends the file to at least `min_size` bytes.
    pub fn write_page(&mut self, page: u64, content: &[u8], min_size: u64) -> Result<()> {
        let offset = self.page_offsets.get(&page).copied().unwrap_or(self.content.get_size());
        self.content.write_at(content, offset)?;
        self.page_offsets.insert(page, offset);
        self.size = self.size.max(min_size);
        self.written_size = self.written_size.max(min_size);
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) {
        self.size = size;
        let page_count = self.get_page_count();
        self.page_offsets.split_off(&page_count);
        self.min_page_count = self.min_page_count.min(page_count);
    }

    fn get_page_count(&self) -> u64 {
        self.size.div_ceil(self.database.get_page_size() as u64)
    }

    /// Returns the snapshot after the transaction, once it is durable.
    pub fn commit(&mut self) -> Result<Snapshot> {
        // After `SQLITE_BUSY`, an application may repeat `COMMIT`, which can never succeed.
        if std::mem::replace(&mut self.is_commit_started, true) {
            return Err(Error::FencedWithRollback(self.snapshot.lsn));
        }
        let (page_count, lsn) = (self.get_page_count(), self.snapshot.lsn.next());
        let (records, pages) = self.encode_changes()?;
        if pages.is_empty() && page_count == self.snapshot.page_count {
            return Ok(self.snapshot);
        }
        let previous_lsn = self.snapshot.lsn;
        let writer_epoch = self.lock.send_commit(Commit {
            previous_lsn,
            lsn,
            page_count,
            batches: records.finish(),
        })?;

        let changes = ChangeSet {
            lsn,
            page_count,
            min_page_count: page_count,
            pages: Some(pages),
            writer_epoch,
            is_diverged: false,
        };
        let snapshot = self.database.apply_commit(self.snapshot, &changes);
        let mut buffer = vec![0; self.database.get_page_size()];
        for &page in changes.pages.iter().flatten() {
            // The commit is durable, so a failure here must only leave the page uncached.
            if self.read_page(page, 0, &mut buffer).is_ok() {
                self.database.cache_page(snapshot, page, Page::from(&buffer[..]));
            }
        }
        Ok(snapshot)
    }

    /// Returns the records, and the pages that they change.
    fn encode_changes(&mut self) -> Result<(RecordBatchBuilder, Vec<u64>)> {
        // A commit has one page count, so pages that were dropped and added again need a record.
        let regrown_pages =
            self.min_page_count..self.snapshot.page_count.min(self.get_page_count());
        let mut candidates: Vec<u64> =
            self.page_offsets.keys().copied().chain(regrown_pages).collect();
        candidates.sort_unstable();
        candidates.dedup();

        let (mut records, mut pages) = (RecordBatchBuilder::default(), Vec::new());
        let mut content = vec![0; self.database.get_page_size()];
        for page in candidates {
            self.read_page(page, 0, &mut content)?;
            let old_content = (page < self.snapshot.page_count)
                .then(|| self.database.get_store().get_page(self.snapshot, page));
            let operations = match old_content.flatten() {
                Some(old_content) => compute_operations(&old_content, &content),
                None => vec![Operation::Image { data: &content }],
            };
            if !operations.is_empty() {
                pages.push(page);
            }
            operations.into_iter().for_each(|operation| records.push(page, operation));
            if records.get_byte_count() as u64 > self.lock.get_max_commit_bytes() {
                return Err(Error::CommitTooLarge(self.lock.get_max_commit_bytes()));
            }
        }
        Ok((records, pages))
    }
}
