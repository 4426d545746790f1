//! Decides whether a commit that does not continue the log is a resend of a stored one.
//!
//! The epoch, the LSNs and the page count must be those of a stored commit, and so must the digest.
//! If that commit has no digest, the records must turn the version before it into its version: they
//! must yield the stored content of their pages, and the stored commit must have changed no other page.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_layer_store::{ChunkMerger, LayerStore, Priority, ScanProvider};
use pagestore_layers::IndexEntry;
use pagestore_layers::PageMap;
use pagestore_scheduler::{Consumer, Permit, WorkClass};
use pagestore_types::{
    ApiError, Commit, CommitDigest, CommitHasher, CommitHeader, ErrorCode, Lsn, Operation, Record,
    RecordBatch, VersionQuery, WriterEpoch,
};

use super::{
    flush::Flusher,
    queue::{IngestQueue, admission::AdmissionState, commit_ticket::CommitTicket},
};
use crate::{
    Result,
    context::DatabaseContext,
    metadata::ownership::confirm_durable_state,
    services::{AttachmentServices, BYTES_PER_CHECK},
    view::DatabaseView,
};

/// The records of a batch are sorted by page in groups of this length.
const GROUP_LENGTH: usize = 1 << 15;
const MAX_CONCURRENT_PAGE_COUNT: usize = 16;
/// The memory of a page that is known to equal the stored one.
const BYTES_PER_PAGE: u64 = 96;

/// The end of the log when a request arrived, and what was known then about the commit at its LSN.
pub(crate) struct ResendCheck {
    barrier: CommitTicket,
    epoch: WriterEpoch,
    header: CommitHeader,
    pub stored_digest: Option<CommitDigest>,
    _memory: Permit,
}

fn create_conflict_error(CommitHeader { previous_lsn, lsn, .. }: CommitHeader) -> ApiError {
    ApiError::lsn_conflict(format!(
        "the commit from previous_lsn {previous_lsn} to lsn {lsn} differs from the stored commit at that lsn"
    ))
}

pub(crate) fn create_comparison_error(lsn: Lsn, cause: &str) -> ApiError {
    ApiError::lsn_expired(format!(
        "the log has passed lsn {lsn}, but the commit cannot be compared with it: {cause}"
    ))
}

/// Compares resent commits with the log of one database.
pub(crate) struct ResendChecker {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    services: Arc<AttachmentServices>,
    queue: Arc<IngestQueue>,
    flusher: Arc<Flusher>,
}

impl ResendChecker {
    pub(crate) fn new(
        context: &DatabaseContext,
        queue: &Arc<IngestQueue>,
        flusher: &Arc<Flusher>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            services: context.services.clone(),
            queue: queue.clone(),
            flusher: flusher.clone(),
        })
    }

    pub(crate) fn create_resend_check(
        &self,
        admission: &mut AdmissionState,
        epoch: WriterEpoch,
        header: CommitHeader,
    ) -> Result<ResendCheck> {
        admission.ensure_queue_capacity()?;
        let resource = &self.services.resend_checks;
        let consumer = Consumer::new(WorkClass::Commit, self.store.database_id);
        let permit = resource.try_acquire(consumer, BYTES_PER_CHECK);
        let _memory = permit.ok_or_else(|| resource.record_refusal())?;
        let stored_digest =
            admission.digests.find_digest(header.lsn).filter(|it| it.lsn <= admission.last_lsn);
        Ok(ResendCheck {
            barrier: self.queue.enqueue(admission, None),
            epoch,
            header,
            stored_digest,
            _memory,
        })
    }

    /// The ticket resolves to the durable LSN if `commit`, which has `digest`, is stored.
    pub(crate) fn start_resend_check(
        self: &Arc<Self>,
        check: ResendCheck,
        mut commit: Commit,
        digest: CommitDigest,
        may_be_stored: bool,
    ) -> Result<CommitTicket> {
        let (header, stored_digest) = (check.header, check.stored_digest);
        // The wait can last as long as an outage, so it keeps the records only if it needs them.
        if stored_digest.is_some() || !may_be_stored {
            commit.batches = Vec::new();
        }
        let memory = self.reserve_comparison_memory(commit.get_byte_count() as u64)?;
        let checker = self.clone();
        let compare = async move {
            let (_memory, durable_lsn) = (memory, checker.check_resent_header(check).await?);
            if !may_be_stored || stored_digest.is_some_and(|stored| stored != digest) {
                return Err(create_conflict_error(header));
            } else if stored_digest.is_none() {
                let mut comparison = RecordComparison::new(&checker, header, None);
                for batch in &commit.batches {
                    comparison.add_batch(batch).await?;
                }
                comparison.check_equality().await?;
            }
            Ok(durable_lsn)
        };
        let (mut reply, ticket) = CommitTicket::create();
        let task = async move {
            tokio::select! {
                biased;
                () = reply.closed() => {}
                result = compare => drop(reply.send(result)),
            }
        };
        self.store.spawn(
            self.view.get_request_scope(),
            Priority::Foreground,
            "resend check",
            task,
        )?;
        Ok(ticket)
    }

    fn reserve_comparison_memory(&self, byte_count: u64) -> Result<Permit> {
        let resource = &self.store.memory.large_commits;
        let consumer = Consumer::new(WorkClass::Commit, self.store.database_id);
        if byte_count == 0 {
            return Ok(resource.force_acquire(consumer, 0));
        }
        resource.try_acquire(consumer, byte_count).ok_or_else(|| resource.record_refusal().into())
    }

    /// Returns the durable LSN if the log has a commit of the epoch with the LSNs and the page count
    /// of `check`, or if only the digest of the commit at that LSN can still tell.
    pub(crate) async fn check_resent_header(&self, check: ResendCheck) -> Result<Lsn> {
        let ResendCheck { barrier, epoch, header, stored_digest, _memory } = check;
        let CommitHeader { previous_lsn, lsn, page_count } = header;
        let end_lsn = barrier.await?;
        let durable = confirm_durable_state(&self.view, &self.services.log).await?;
        let epoch_start_lsn = durable.check_epoch(epoch)?;
        if (epoch_start_lsn..lsn).contains(&previous_lsn) && lsn <= end_lsn {
            let find_commit = |lsn| self.view.search_version(VersionQuery::Lsn(lsn));
            let compare_header = async {
                let stored = find_commit(lsn).await?;
                Result::<bool>::Ok(
                    (stored.lsn, stored.page_count) == (lsn, page_count)
                        && (previous_lsn.next() == lsn
                            || find_commit(Lsn(lsn.0 - 1)).await?.lsn == previous_lsn),
                )
            };
            let is_equal = match compare_header.await {
                Err(error) if error.code != ErrorCode::LsnExpired => return Err(error),
                Err(error) if stored_digest.is_none() => {
                    return Err(create_comparison_error(lsn, &error.message));
                }
                outcome => outcome.unwrap_or(true),
            };
            if is_equal {
                return Ok(durable.commit.lsn);
            }
        }
        Err(ApiError::lsn_conflict(format!(
            "the commit from previous_lsn {previous_lsn} to lsn {lsn} does not continue the log, \
             which ends at {end_lsn}, and is not a stored commit of epoch {epoch}"
        )))
    }
}

/// Compares validated records, which arrive in order, with the stored commit of the same header.
pub(crate) struct RecordComparison<'a> {
    checker: &'a ResendChecker,
    header: CommitHeader,
    stored_digest: Option<CommitDigest>,
    hasher: CommitHasher,
    /// Without a digest: each page after its records so far, or `None` if that is the stored page.
    pages: PageMap<Option<Bytes>>,
    differing_page_count: u64,
    memory: Option<Permit>,
}

impl<'a> RecordComparison<'a> {
    pub fn new(
        checker: &'a ResendChecker,
        header: CommitHeader,
        stored_digest: Option<CommitDigest>,
    ) -> Self {
        Self {
            checker,
            header,
            stored_digest,
            hasher: CommitHasher::new(header),
            pages: checker.store.process.page_hash_state.create_map(),
            differing_page_count: 0,
            memory: None,
        }
    }

    pub async fn add_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        if self.stored_digest.is_some() {
            self.hasher.add_batch(batch);
            return Ok(());
        }
        let mut records = batch.iter().flatten();
        loop {
            let mut group = Vec::from_iter(records.by_ref().take(GROUP_LENGTH));
            if group.is_empty() {
                return Ok(());
            }
            group.sort_by_key(|record| record.page);
            let page_records = Vec::from_iter(group.chunk_by(|a, b| a.page == b.page));
            for page_records in page_records.chunks(MAX_CONCURRENT_PAGE_COUNT) {
                let replays = Vec::from_iter(page_records.iter().map(|it| self.replay_page(it)));
                let pages: Vec<_> =
                    stream::iter(replays).buffered(MAX_CONCURRENT_PAGE_COUNT).try_collect().await?;
                for (page, content) in pages {
                    self.differing_page_count += u64::from(content.is_some());
                    let earlier_content = self.pages.insert(page, content).flatten();
                    self.differing_page_count -= u64::from(earlier_content.is_some());
                }
                self.reserve_memory()?;
                tokio::task::coop::consume_budget().await;
            }
        }
    }

    /// Applies the next `records` of one page. Returns the page and its entry for `pages`.
    async fn replay_page(&self, records: &[Record<'_>]) -> Result<(u64, Option<Bytes>)> {
        let (page, CommitHeader { previous_lsn, lsn, .. }) = (records[0].page, self.header);
        let stored = self.read_page(page, lsn).await?;
        // Records that only overwrite leave their own result as it is, so they can still prove a conflict.
        let has_expired = previous_lsn < self.checker.view.load_map()?.oldest_lsn;
        let reads_page = |record: &Record| {
            matches!(record.operation, Operation::Add { .. } | Operation::Copy { .. })
        };
        if has_expired && records.iter().any(reads_page) {
            return Err(self.create_expiry_error());
        }
        let mut content = match self.pages.get(&page) {
            Some(Some(content)) => content.to_vec(),
            None if has_expired => stored.to_vec(),
            Some(None) => stored.to_vec(),
            None => self.read_page(page, previous_lsn).await?.to_vec(),
        };
        records.iter().for_each(|record| record.operation.apply(&mut content));
        Ok((page, (content != stored).then(|| content.into())))
    }

    async fn read_page(&self, page: u64, lsn: Lsn) -> Result<Bytes> {
        match self.checker.view.read_page(page, lsn).await {
            Err(error) if error.code == ErrorCode::PageOutOfRange => {
                Ok(vec![0; self.checker.store.page_size.as_usize()].into())
            }
            Err(error) if error.code == ErrorCode::LsnExpired => {
                Err(create_comparison_error(self.header.lsn, &error.message))
            }
            result => result,
        }
    }

    fn create_expiry_error(&self) -> ApiError {
        let CommitHeader { previous_lsn, lsn, .. } = self.header;
        create_comparison_error(lsn, &format!("previous_lsn {previous_lsn} has expired"))
    }

    /// Returns whether the stored commit has changed a page for which no record was added.
    async fn has_other_changed_page(&self) -> Result<bool> {
        let (checker, CommitHeader { previous_lsn, lsn, .. }) = (self.checker, self.header);
        if checker.view.load_map()?.flushed.lsn < lsn {
            checker.flusher.flush().await?;
        }
        let deltas = {
            let map = checker.view.load_map()?;
            if previous_lsn < map.oldest_lsn {
                return Err(self.create_expiry_error());
            }
            Vec::from_iter(map.iter_deltas_across(previous_lsn).cloned())
        };
        let store = &checker.store;
        let max_file_bytes = deltas.iter().map(|layer| layer.descriptor.byte_count).max();
        let consumer = store.get_consumer(Priority::Foreground);
        let _buffer = store.memory.acquire_file_buffer(consumer, max_file_bytes.unwrap_or(0)).await;
        let may_have_other_change = |entry: &IndexEntry| {
            let last_lsn = if entry.is_final_image() { entry.get_first_lsn() } else { Lsn::MAX };
            (entry.get_first_lsn()..=last_lsn).contains(&lsn)
                && !self.pages.contains_key(&entry.get_page())
        };
        for layer in deltas.chunks(1) {
            let mut merger =
                ChunkMerger::new(ScanProvider::new(store, Priority::Foreground), layer);
            while let Some(chunk) = merger.read_selected_chunk(may_have_other_change).await? {
                // A record that leaves its page as it is may be missing from a resend of the same effect.
                if chunk.iter_operations().any(|(record_lsn, _)| record_lsn == lsn)
                    && self.read_page(chunk.page, previous_lsn).await?
                        != self.read_page(chunk.page, lsn).await?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn reserve_memory(&mut self) -> Result<()> {
        let byte_count = self.pages.len() as u64 * BYTES_PER_PAGE
            + self.differing_page_count * u64::from(self.checker.store.page_size);
        let max_bytes = self.checker.store.config.get_large_commit_bytes() / 4;
        if byte_count > max_bytes {
            let cause = format!("it has no digest, and its pages need more than {max_bytes} bytes");
            return Err(create_comparison_error(self.header.lsn, &cause));
        }
        if byte_count > self.memory.as_ref().map_or(0, Permit::get_cost) {
            self.memory = None;
            let byte_count = byte_count.next_power_of_two().min(max_bytes);
            self.memory = Some(self.checker.reserve_comparison_memory(byte_count)?);
        }
        Ok(())
    }

    /// Succeeds if all records so far are the stored commit.
    pub async fn check_equality(&self) -> Result<()> {
        let is_equal = match self.stored_digest {
            Some(stored_digest) => stored_digest == self.hasher.compute_digest(),
            None => {
                self.differing_page_count == 0 && !Box::pin(self.has_other_changed_page()).await?
            }
        };
        if is_equal { Ok(()) } else { Err(create_conflict_error(self.header)) }
    }
}
