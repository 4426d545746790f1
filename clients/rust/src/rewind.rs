//! Restores an earlier version in place, as one streamed commit of the pages that differ.
//!
//! Until that commit, a rewind has only fenced the earlier writers, so it can be interrupted anywhere.

use std::{
    collections::BTreeSet, convert::Infallible, future::ready, ops::Range, sync::atomic::AtomicU64,
    time::Duration,
};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagestore_protocol::{
    MAX_PAGES_PER_READ, WriterState,
    control::{ReservationRequest, ServerRequest, TransactionStart},
};
use pagestore_types::{
    ApiError, ChangeSet, CommitHeader, CommitInfo, ErrorCode, Lsn, Operation, RecordBatch,
    RecordBatchBuilder, VersionQuery, WriterToken,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    ChangeQuery, Database, WriterCondition,
    commit_stream::StreamSource,
    volume_instance::{
        self, FENCE_DELAY, LINEAGE_PAGE, compute_rewound_lineage, may_have_running_instance,
    },
};

/// For this long, an interrupted rewind keeps its version from expiring.
const HOLD_DURATION: Duration = Duration::from_secs(120);
/// For this long, an interrupted rewind keeps writers that use reservations waiting.
const RESERVATION_DURATION: Duration = Duration::from_secs(6);
/// The first attempt fences a transaction that holds the reservation for longer.
const FIRST_QUEUE_WAIT: Duration = Duration::from_millis(1500);
/// Once a writer has fenced the rewind, it waits for its turn, since the next one would do so again.
const LATER_QUEUE_WAIT: Duration = Duration::from_secs(60);
/// The server drops a stream after 60 s without a part, so equal pages and slow reads give an empty one this often.
const PART_INTERVAL: Duration = Duration::from_secs(10);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// Each writer that opens an epoch during a rewind costs one attempt.
const MAX_ATTEMPT_COUNT: usize = 4;
const MAX_READ_BYTES: usize = 1 << 20;
const MAX_READS_IN_FLIGHT: usize = 8;

struct Rewind {
    database: Database,
    target: CommitInfo,
    /// Identifies the version hold and the reservation.
    holder_id: u64,
    expected_lsn: Option<Lsn>,
    read_count: AtomicU64,
}

impl Database {
    /// Appends a commit after which the database equals its last commit at or before `version`, and
    /// returns its LSN. It fences every earlier writer. All history stays readable, so a second rewind
    /// undoes it. For a volume that may be in use, it returns only after the lease of that instance, 11 s.
    /// A volume keeps its lineage record, which is no part of its files.
    pub async fn rewind_to_version(&self, version: VersionQuery) -> Result<Lsn, ApiError> {
        self.rewind_to_version_if(version, None).await
    }

    /// Like [`Self::rewind_to_version`], but it fails with `lsn_conflict` and fences nobody unless the log
    /// ends at `expected_lsn`. Repeating the call therefore cannot undo a later commit.
    pub async fn rewind_to_version_if(
        &self,
        version: VersionQuery,
        expected_lsn: Option<Lsn>,
    ) -> Result<Lsn, ApiError> {
        let holder_id = self.get_config().environment.generate_u64();
        let target = match version {
            VersionQuery::Lsn(Lsn::ZERO) => self.find_version(version).await?,
            _ => self.select_version(Some(version)).await?,
        };
        let rewind = Rewind {
            database: self.with_retry_budget(false),
            target,
            holder_id,
            expected_lsn,
            read_count: AtomicU64::new(0),
        };
        rewind.announce_rewind().await?;
        self.hold_version(holder_id, target.lsn, HOLD_DURATION).await?;
        let outcome = tokio::select! {
            biased;
            outcome = rewind.run_attempts() => outcome,
            never = self.renew_hold(holder_id, target.lsn, HOLD_DURATION, HOLD_DURATION / 4) => match never {},
            never = rewind.renew_reservation() => match never {},
        };
        let release = futures::future::join(
            self.hold_version(holder_id, target.lsn, Duration::ZERO),
            self.reserve_commit(holder_id, target.lsn, Duration::ZERO),
        );
        // Both expire if they are not released.
        _ = timeout(RELEASE_TIMEOUT, release).await;
        let (lsn, lease_end) = outcome?;
        if let Some(lease_end) = lease_end {
            sleep_until(lease_end).await;
        }
        Ok(lsn)
    }
}

impl Rewind {
    async fn announce_rewind(&self) -> Result<(), ApiError> {
        let request = ServerRequest::AnnounceRewind { target_lsn: self.target.lsn };
        match self.database.call_server(request, self.database.get_config().request_timeout).await {
            // The commits of a database token are not audited.
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(()),
            outcome => outcome,
        }
    }

    async fn renew_reservation(&self) -> Infallible {
        loop {
            sleep(RESERVATION_DURATION / 3).await;
            _ = self
                .database
                .reserve_commit(
                    self.holder_id,
                    self.database.get_known_durable_lsn(),
                    RESERVATION_DURATION,
                )
                .await;
        }
    }

    /// Makes writers that use reservations, as SQLite does, wait instead of fencing the rewind. The
    /// rewind is correct without it, so it proceeds after a refusal.
    async fn reserve_commit(&self, max_wait: Duration) {
        let duration_ms = RESERVATION_DURATION.as_millis() as u32;
        let transaction = Some(TransactionStart {
            previous_epoch: None,
            accepts_later_lsn: self.expected_lsn.is_none(),
            wait_ms: max_wait.as_millis() as u32,
            owned_epoch: None,
            writer_token: self.generate_writer_token(),
        });
        let holder_id = self.holder_id;
        let previous_lsn = self.expected_lsn.unwrap_or(self.database.get_known_durable_lsn());
        _ = self
            .database
            .request_reservation(ReservationRequest {
                holder_id,
                previous_lsn,
                duration_ms,
                transaction,
            })
            .await;
    }

    fn generate_writer_token(&self) -> WriterToken {
        WriterToken(self.database.get_config().environment.generate_u128())
    }

    async fn run_attempts(&self) -> Result<(Lsn, Option<Instant>), ApiError> {
        for attempt in 1..MAX_ATTEMPT_COUNT {
            let queue_wait = if attempt == 1 { FIRST_QUEUE_WAIT } else { LATER_QUEUE_WAIT };
            match self.run_attempt(queue_wait).await {
                // Without `final_lsn`, the commit may be durable, and later ones must not be undone.
                Err(ApiError { code: ErrorCode::WriterFenced, final_lsn: Some(_), .. }) => {}
                outcome => return outcome,
            }
        }
        self.run_attempt(LATER_QUEUE_WAIT).await
    }

    /// Returns the commit's LSN, and until when the fenced instance of a volume can answer from its caches.
    async fn run_attempt(&self, queue_wait: Duration) -> Result<(Lsn, Option<Instant>), ApiError> {
        let Self { database, target, .. } = self;
        let may_be_volume = database.get_page_size().as_usize() == volume_instance::PAGE_SIZE;
        let earlier_status = if may_be_volume { Some(database.get_status().await?) } else { None };
        self.reserve_commit(queue_wait).await;
        let token = self.generate_writer_token();
        let WriterState { epoch, durable_lsn } = match self.expected_lsn {
            None => database.open_epoch(token).await?,
            expected_lsn => {
                let condition = WriterCondition { expected_epoch: None, expected_lsn };
                database.open_epoch_if(token, condition).await?
            }
        };
        let lease_end = Instant::now() + FENCE_DELAY;
        // If it ends above `durable_lsn`, the epoch has been fenced, and the commit is refused.
        let query = ChangeQuery { after_lsn: target.lsn, ..ChangeQuery::default() };
        let changes = database.query_changes(query).await?;
        let has_lease = match &earlier_status {
            Some(status) => {
                may_have_running_instance(database, status, changes.lsn, changes.page_count).await
            }
            None => false,
        };
        let lsn = durable_lsn.next();
        let header = CommitHeader { previous_lsn: durable_lsn, lsn, page_count: target.page_count };
        let lineage_records =
            if may_be_volume { self.compute_lineage_records(&changes).await? } else { None };
        let read_records = || {
            self.read_records(&changes).chain(stream::iter(lineage_records.clone().map(Ok))).boxed()
        };
        let source = StreamSource::Rewind { target_lsn: target.lsn };
        database.send_stream(epoch, header, read_records, source).await?;
        Ok((lsn, has_lease.then_some(lease_end)))
    }

    /// Returns the last records of a volume's rewind, or `None` for another database.
    async fn compute_lineage_records(
        &self,
        current: &ChangeSet,
    ) -> Result<Option<Vec<RecordBatch>>, ApiError> {
        let target_version = (self.target.lsn, self.target.page_count);
        let page = compute_rewound_lineage(
            &self.database,
            (current.lsn, current.page_count),
            target_version,
        );
        Ok(page.await?.map(|data| {
            let mut records = RecordBatchBuilder::default();
            records.push(LINEAGE_PAGE, Operation::Image { data: &data });
            records.finish()
        }))
    }

    fn read_records<'a>(
        &'a self,
        changes: &'a ChangeSet,
    ) -> impl Stream<Item = Result<Vec<RecordBatch>, ApiError>> + Send + 'a {
        let page_count = self.target.page_count;
        let (mut listed_pages, first_unlisted_page) = match &changes.pages {
            Some(pages) => (pages.clone(), changes.min_page_count.min(page_count)),
            None => (Vec::new(), 0),
        };
        listed_pages.retain(|&page| page < first_unlisted_page);
        let written_pages = stream::try_unfold(first_unlisted_page, move |first_page| async move {
            if first_page >= page_count {
                return Ok::<_, ApiError>(None);
            }
            let (ranges, end_page) = self.list_written_ranges(first_page, changes.lsn).await?;
            Ok(Some((stream::iter(ranges).flat_map(stream::iter).map(Ok), end_page)))
        });
        let pages_per_read =
            (MAX_READ_BYTES / self.database.get_page_size().as_usize()).min(MAX_PAGES_PER_READ);
        let comparisons = (stream::iter(listed_pages).map(Ok).chain(written_pages.try_flatten()))
            .try_chunks(pages_per_read)
            .map_err(|stream::TryChunksError(_, error)| error)
            .map_ok(move |pages| self.compare_pages(pages, changes))
            .try_buffered(MAX_READS_IN_FLIGHT)
            .try_filter(|batches| ready(!batches.is_empty()));
        stream::unfold(comparisons.boxed(), async |mut comparisons| {
            let part = timeout(PART_INTERVAL, comparisons.next()).await;
            let empty_part = || Some(Ok(vec![RecordBatch(Default::default())]));
            Some((part.unwrap_or_else(|_| empty_part())?, comparisons))
        })
    }

    /// Returns disjoint ranges of the next pages that may have content in either version, and where they end.
    async fn list_written_ranges(
        &self,
        first_page: u64,
        current_lsn: Lsn,
    ) -> Result<(Vec<Range<u64>>, u64), ApiError> {
        let list_pages = |lsn| self.database.list_written_pages(first_page, lsn);
        let (target, current) =
            futures::try_join!(list_pages(self.target.lsn), list_pages(current_lsn))?;
        let end_page = target.end_page.min(current.end_page).min(self.target.page_count);
        let bounds: BTreeSet<_> = target
            .ranges
            .iter()
            .chain(&current.ranges)
            .map(|range| (range.start, range.end))
            .collect();
        let mut next_page = first_page;
        let ranges = bounds.into_iter().map(|(start, end)| {
            let range = start.max(next_page)..end.min(end_page);
            next_page = next_page.max(range.end);
            range
        });
        Ok((ranges.collect(), end_page))
    }

    /// Returns an image from the target version for each of the ascending `pages` that has changed.
    async fn compare_pages(
        &self,
        pages: Vec<u64>,
        current: &ChangeSet,
    ) -> Result<Vec<RecordBatch>, ApiError> {
        let existing_pages = &pages[..pages.partition_point(|&page| page < current.page_count)];
        let read_pages =
            |pages, lsn| self.database.read_pages_in_scan(pages, lsn, &self.read_count);
        let read_current = async {
            match existing_pages {
                [] => Ok(None),
                _ => read_pages(existing_pages, current.lsn).await.map(Some),
            }
        };
        let (target, current) =
            futures::try_join!(read_pages(&pages, self.target.lsn), read_current)?;
        let mut current_pages = current.iter().flat_map(|pages| pages.iter());
        let mut records = RecordBatchBuilder::default();
        for (&page, data) in pages.iter().zip(target.iter()) {
            let has_changed = match current_pages.next() {
                Some(current_data) => current_data != data,
                None => data.iter().any(|&byte| byte != 0),
            };
            if has_changed {
                records.push(page, Operation::Image { data });
            }
        }
        Ok(records.finish())
    }
}
