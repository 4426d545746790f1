//! The pages that a write transaction has written, and their commit.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
};

use futures::{StreamExt, stream};
use pagestore_client::{
    ApiError, ChangeSet, CommitHeader, Database, Lsn, Operation, RecordBatchBuilder, WriterEpoch,
};
use tokio::sync::oneshot;

use crate::{
    database_handle::DatabaseHandle,
    error::{Error, Result},
    original_pages::OriginalPages,
    page_cache::{Page, Snapshot},
    page_difference::compute_operations,
    temporary_file::TemporaryFile,
    write_lock::WriteLock,
};

/// Dropping it rolls the transaction back.
pub struct Transaction {
    database: Arc<DatabaseHandle>,
    snapshot: Snapshot,
    lock: WriteLock,
    pages: ChangedPages,
    /// The size of the file in bytes.
    size: u64,
    /// The offset after the last byte that has been written.
    pub written_size: u64,
    /// Whether it only deletes data, so that the pages which it adds may exceed the size limit.
    pub is_deletion: bool,
    /// A commit is attempted only once.
    is_commit_started: bool,
}

impl Transaction {
    pub fn begin(lock: WriteLock, snapshot: Snapshot) -> Self {
        let database = lock.get_database().clone();
        Self {
            lock,
            snapshot,
            pages: ChangedPages { min_page_count: snapshot.page_count, ..ChangedPages::default() },
            size: snapshot.page_count * database.get_page_size() as u64,
            written_size: 0,
            is_deletion: false,
            is_commit_started: false,
            database,
        }
    }

    /// Continues with another token.
    pub fn set_database(&mut self, database: Arc<DatabaseHandle>) {
        self.lock.set_database(database.clone());
        self.database = database;
    }

    pub fn has_written_page(&self, page: u64) -> bool {
        self.pages.page_offsets.contains_key(&page)
    }

    pub fn has_changes(&self) -> bool {
        !self.pages.page_offsets.is_empty()
            || self.pages.min_page_count != self.snapshot.page_count
            || self.get_page_count() != self.snapshot.page_count
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Reads part of `page`. Returns `false` if it has the content of the snapshot instead.
    pub fn read_page(&mut self, page: u64, offset: usize, buffer: &mut [u8]) -> Result<bool> {
        self.pages.read_page(page, offset, buffer)
    }

    /// Notes the `content` that `page` has in the snapshot, so that a write of it that follows soon is
    /// committed as a difference even if the cache evicts it.
    pub fn record_read(&mut self, page: u64, content: Page) {
        self.pages.originals.record_read(page, content);
    }

    /// Replaces `page`, and extends the file to at least `min_size` bytes.
    pub fn write_page(&mut self, page: u64, content: &[u8], min_size: u64) -> Result<()> {
        self.pages.originals.retain_page(page)?;
        let offset =
            self.pages.page_offsets.get(&page).copied().unwrap_or(self.pages.content.get_size());
        self.pages.content.write_at(content, offset)?;
        self.pages.page_offsets.insert(page, offset);
        self.size = self.size.max(min_size);
        self.written_size = self.written_size.max(min_size);
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) {
        self.size = size;
        let page_count = self.get_page_count();
        self.pages.page_offsets.split_off(&page_count);
        self.pages.min_page_count = self.pages.min_page_count.min(page_count);
    }

    fn get_page_count(&self) -> u64 {
        self.size.div_ceil(self.database.get_page_size() as u64)
    }

    /// Returns the size that a transaction other than a deletion may fill, if deletions have added pages.
    pub fn get_max_content_bytes(&self) -> Option<u64> {
        self.lock.get_max_content_bytes()
    }

    pub fn has_size_limit(&self) -> bool {
        self.lock.has_size_limit()
    }

    pub fn is_commit_started(&self) -> bool {
        self.is_commit_started
    }

    /// Returns the snapshot after the transaction, once it is durable. A second call fails.
    pub fn commit(&mut self) -> Result<Snapshot> {
        if std::mem::replace(&mut self.is_commit_started, true) {
            return Err(Error::Fenced(self.snapshot.lsn));
        }
        let (page_count, lsn) = (self.get_page_count(), self.snapshot.lsn.next());
        let header = CommitHeader { previous_lsn: self.snapshot.lsn, lsn, page_count };
        if self.is_deletion && page_count > self.snapshot.page_count {
            self.lock.allow_growth(header)?;
        }
        let candidates = self.list_candidate_pages();
        let (writer_epoch, pages) = match self.encode_small_commit(&candidates)? {
            None => (self.stream_commit(header, &candidates)?, candidates),
            Some((_, pages)) if pages.is_empty() && page_count == self.snapshot.page_count => {
                return Ok(self.snapshot);
            }
            Some((records, pages)) => {
                let commit = header.with_batches(records.finish());
                let permit = self.database.client.admit_commit(commit.get_byte_count());
                let send = |remote: Database, epoch| async move {
                    let remote =
                        if permit.is_some() { remote } else { remote.with_bulk_connection() };
                    remote.commit(epoch, commit).await
                };
                (self.lock.send_commit(header, send, || {})?, pages)
            }
        };

        let changes = ChangeSet {
            lsn,
            page_count,
            min_page_count: page_count,
            pages: Some(pages),
            records: None,
            writer_epoch,
            is_diverged: false,
            is_start_unknown: false,
            max_rewind_lsn: Lsn::ZERO,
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

    /// Returns the pages that may differ from the snapshot, in order.
    fn list_candidate_pages(&self) -> Vec<u64> {
        // A commit has one page count, so pages that were dropped and added again need a record.
        let regrown_pages =
            self.pages.min_page_count..self.snapshot.page_count.min(self.get_page_count());
        let mut candidates: Vec<u64> =
            self.pages.page_offsets.keys().copied().chain(regrown_pages).collect();
        candidates.sort_unstable();
        candidates.dedup();
        candidates
    }

    /// Returns the records and the pages that they change, or `None` if the commit must be streamed.
    fn encode_small_commit(
        &mut self,
        candidates: &[u64],
    ) -> Result<Option<(RecordBatchBuilder, Vec<u64>)>> {
        let (mut records, mut pages) = (RecordBatchBuilder::default(), Vec::new());
        let mut record_count = 0;
        for &page in candidates {
            let count =
                self.pages.encode_page(&self.database, self.snapshot, page, &mut records)?;
            pages.extend((count > 0).then_some(page));
            record_count += count;
            if self.lock.is_stream_needed(records.get_byte_count() as u64, 0)? {
                return Ok(None);
            }
        }
        let is_stream_needed =
            self.lock.is_stream_needed(records.get_byte_count() as u64, record_count)?;
        Ok((!is_stream_needed).then_some((records, pages)))
    }

    /// The sending task requests the records from an index of `candidates` on, and this thread
    /// answers with one batch and the next index.
    fn stream_commit(&mut self, header: CommitHeader, candidates: &[u64]) -> Result<WriterEpoch> {
        let ((request_sender, requests), end_index) = (mpsc::channel(), candidates.len());
        let send = |remote: Database, epoch| async move {
            let request_sender = &request_sender;
            let request_records = |index: usize| async move {
                if index == end_index {
                    return Ok(None);
                }
                let (reply, response) = oneshot::channel();
                let _ = request_sender.send((index, reply));
                let result: Result<_> =
                    response.await.unwrap_or(Err(Error::Internal("encoding has stopped")));
                result.map(Some).map_err(|error| ApiError::unavailable(error.to_string()))
            };
            remote
                .with_bulk_connection()
                .commit_stream(epoch, header, || stream::try_unfold(0, request_records).boxed())
                .await
        };
        let mut encode_batch = |mut index: usize| {
            let mut records = RecordBatchBuilder::with_capacity(usize::MAX);
            while index < end_index
                && records.get_byte_count() < RecordBatchBuilder::TARGET_BATCH_BYTES
            {
                self.pages.encode_page(
                    &self.database,
                    self.snapshot,
                    candidates[index],
                    &mut records,
                )?;
                index += 1;
            }
            Ok((records.finish(), index))
        };
        let _work = self.database.get_runtime().begin_background_work();
        self.lock.send_commit(header, send, || {
            for (index, reply) in requests {
                let _ = reply.send(encode_batch(index));
            }
        })
    }
}

#[derive(Default)]
struct ChangedPages {
    /// The offset in `content` of each written page.
    page_offsets: BTreeMap<u64, u64>,
    content: TemporaryFile,
    originals: OriginalPages,
    /// The smallest page count so far. Unwritten pages from here on are zeros.
    min_page_count: u64,
}

impl ChangedPages {
    fn read_page(&mut self, page: u64, offset: usize, buffer: &mut [u8]) -> Result<bool> {
        match self.page_offsets.get(&page) {
            Some(page_offset) => self.content.read_at(buffer, page_offset + offset as u64)?,
            None if page >= self.min_page_count => buffer.fill(0),
            None => return Ok(false),
        }
        Ok(true)
    }

    /// Adds the records that change `page` from its content in `snapshot`. Returns their number.
    fn encode_page(
        &mut self,
        database: &DatabaseHandle,
        snapshot: Snapshot,
        page: u64,
        records: &mut RecordBatchBuilder,
    ) -> Result<u64> {
        let mut content = vec![0; database.get_page_size()];
        self.read_page(page, 0, &mut content)?;
        let cached_content =
            (page < snapshot.page_count).then(|| database.get_store().get_page(snapshot, page));
        let old_content = match cached_content {
            Some(None) => self.originals.read_page(page, content.len())?,
            cached_content => cached_content.flatten(),
        };
        let operations = match old_content {
            Some(old_content) => compute_operations(&old_content, &content),
            None => vec![Operation::Image { data: &content }],
        };
        operations.iter().for_each(|&operation| records.push(page, operation));
        Ok(operations.len() as u64)
    }
}
