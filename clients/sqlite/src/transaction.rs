//! The pages that a write transaction has written, and their commit.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use pagestore_client::{ChangeSet, Commit, Operation, RecordBatchBuilder};

use crate::{
    error::{Error, Result},
    io_methods::VirtualFile,
    page_cache::{Page, Snapshot},
    page_difference::compute_operations,
    shared_database::SharedDatabase,
    temporary_file::TemporaryFile,
    write_lock::WriteLock,
};

thread_local! {
    /// Is alive while a transaction on this thread is between its two commit phases.
    static PREPARED_TRANSACTION: RefCell<Weak<()>> = const { RefCell::new(Weak::new()) };
}

/// Dropping it rolls the transaction back.
pub struct Transaction {
    database: Arc<SharedDatabase>,
    snapshot: Snapshot,
    lock: WriteLock,
    /// The offset in `content` of each written page.
    page_offsets: BTreeMap<u64, u64>,
    content: TemporaryFile,
    /// The size of the file in bytes.
    size: u64,
    /// The smallest page count so far. Unwritten pages from here on are zeros.
    min_page_count: u64,
    /// The target of [`PREPARED_TRANSACTION`], after the first commit phase.
    preparation: Option<Arc<()>>,
}

impl Transaction {
    pub fn begin(database: &Arc<SharedDatabase>, snapshot: Snapshot) -> Result<Self> {
        Ok(Self {
            lock: WriteLock::acquire(database, snapshot.lsn)?,
            database: database.clone(),
            snapshot,
            page_offsets: BTreeMap::new(),
            content: TemporaryFile::default(),
            size: snapshot.page_count * database.get_page_size() as u64,
            min_page_count: snapshot.page_count,
            preparation: None,
        })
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

    /// Fails if the same `COMMIT` has changed another database. SQLite runs the first phase for
    /// all databases before the second. It uses no super-journal if the main database is in
    /// memory, or with `synchronous=OFF` or `journal_mode=MEMORY`.
    pub fn prepare_commit(&mut self) -> Result<()> {
        PREPARED_TRANSACTION.with_borrow_mut(|prepared| {
            if self.preparation.is_none() && prepared.strong_count() > 0 {
                return Err(Error::SeveralDatabases);
            }
            *prepared = Arc::downgrade(self.preparation.get_or_insert_default());
            Ok(())
        })
    }

    /// Returns the snapshot after the transaction, once it is durable.
    pub fn commit(mut self) -> Result<Snapshot> {
        let (page_count, lsn) = (self.get_page_count(), self.snapshot.lsn.next());
        let (records, pages) = self.encode_changes()?;
        if pages.is_empty() && page_count == self.snapshot.page_count {
            return Ok(self.snapshot);
        }
        let previous_lsn = self.snapshot.lsn;
        self.lock.send_commit(Commit {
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
            is_diverged: false,
            writer_epoch: Default::default(),
        };
        let snapshot = self.database.apply_commit(&changes);
        let mut buffer = vec![0; self.database.get_page_size()];
        for &page in changes.pages.iter().flatten() {
            // The commit is durable, so a failure here must only leave the page uncached.
            if self.read_page(page, 0, &mut buffer).is_ok() {
                self.database.cache_page(lsn, page, Page::from(&buffer[..]));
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
