//! The path of a `ReadPages` request.
//!
//! A short read whose pages are all in memory is answered at once. Any other read takes up to three
//! steps: it waits for its attachment and LSN, it waits for its lookup in memory, and it fetches its
//! missing pages. Only the last two hold page memory, so waiting reads do not limit the others.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{TryFutureExt, future::BoxFuture};
use pagestore_platform::get_disk_queue_age;
use pagestore_protocol::{ReadRequest, RequestId};
use pagestore_scheduler::{Consumer, READ_QUEUE_TIMEOUT, WorkClass};
use pagestore_storage::{AttachMode, Attachment};
use pagestore_types::{ApiError, DatabaseId, Lsn};
use tokio::time::Instant;

use super::{
    Connection, Event,
    page_fetch::{PageList, fetch_pages},
};
use crate::{
    admission::{DurableRead, PAGES_PER_CLOCK_READ, PollQuota, QueueSummary, ReadQueue},
    settings::get_wait_timeout,
    token_lifetime::check_token,
};

/// A connection starts no further fetch while its fetches are charged this much.
const MAX_FETCH_BYTES: usize = 4 << 20;

/// Starting the fetch of a page costs a reactor about as much as sending this many bytes.
const PAGE_FETCH_COST_BYTES: usize = 20 << 10;

/// Even a read that must not wait for its LSN waits this long for an attach, which is also how it
/// learns that the database is deleted or elsewhere.
const MIN_ATTACH_TIMEOUT: Duration = Duration::from_secs(1);

/// Queued reads that cannot start are refused once no fetch of their connection has succeeded for this
/// long. The periodic timer of the connection causes the turn that notices it.
const FETCH_STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct ReadState {
    /// Reads at a durable LSN that have not started to fetch.
    queue: ReadQueue,
    /// The next of them cannot start until a fetch ends.
    pub is_window_full: bool,
    /// The sum of [`DurableRead::get_fetch_bytes`] over the reads that are fetching.
    fetch_bytes: usize,
    /// When a fetch last succeeded or `queue` was last empty, by the clock of the load shedder.
    progress_time: Option<Instant>,
    /// The reads of this turn that were answered from memory.
    cached_read_count: u64,
    /// Shared with the reads of several pages.
    pub poll_quota: Arc<PollQuota>,
    /// The previous turn used up that quota. Further reads stay queued, where they can be refused.
    pub has_unpolled_fetches: bool,
}

impl ReadState {
    pub fn count_queued_reads(&self) -> usize {
        self.queue.count_reads()
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.fetch_bytes + self.queue.get_retained_bytes()
    }

    pub fn can_start_fetch(&self) -> bool {
        self.queue.count_reads() > 0 && !self.is_window_full
    }
}

pub(super) enum ReadEvent {
    Durable(DurableRead),
    Fetched(DurableRead, Result<PageList, ApiError>),
}

impl Connection {
    pub(super) fn start_read(
        &mut self,
        request_id: RequestId,
        mut request: ReadRequest,
    ) -> Result<(), ApiError> {
        validate_read(&request)?;
        self.principal.authorize_lsn(request.lsn)?;
        if let Some(hint) = &mut request.not_modified_since {
            *hint = self.principal.get_oldest_lsn().max(*hint);
        }
        let arrival_time = self.turn.start_time;
        // A lookup that misses costs several times as much as a refusal. But while fetches wait for the
        // disk, the reactor has time for it, and a read of cached pages is no part of the excess.
        let summary = match self.reads.is_window_full {
            true => QueueSummary::from_queues(request.database_id, [&self.lookups.queue]),
            false => self.summarize_queues(request.database_id),
        };
        if summary.is_some_and(|summary| self.shedder.refuses_new_read(summary, arrival_time)) {
            self.refuse_excess_read(request_id);
            return Ok(());
        }
        let queue_entry_time = self.shedder.get_queue_time(arrival_time);
        let is_immediate = request.pages.len() <= PAGES_PER_CLOCK_READ
            && self.lookups.count_reads() == 0
            && self.has_quantum_left();
        let source = match self.attachments.get_readable(&self.server.engine, request.database_id) {
            Some(attachment) if request.lsn <= attachment.get_durable_lsn() => {
                attachment.charge_reads(request.pages.len())?;
                if !is_immediate {
                    let read = DurableRead {
                        request_id,
                        arrival_time,
                        queue_entry_time,
                        request,
                        attachment: attachment.clone(),
                    };
                    return self.queue_lookup(read);
                }
                let pages = read_cached_pages(attachment, &request);
                self.turn.record_lookups(request.pages.len());
                if let Some(pages) = pages? {
                    let page_size = attachment.get_page_size();
                    self.output.push_pages(request_id, request.lsn, page_size, &pages);
                    self.turn.response_cost_bytes += pages.len() * page_size.as_usize();
                    attachment.count_served_pages(pages.len());
                    self.reads.cached_read_count += 1;
                } else {
                    let read = DurableRead {
                        request_id,
                        arrival_time,
                        queue_entry_time,
                        request,
                        attachment: attachment.clone(),
                    };
                    self.turn.record_miss();
                    self.queue_fetch(read);
                }
                return Ok(());
            }
            Some(attachment) if attachment.is_active() => {
                ReadSource::Attachment(attachment.clone())
            }
            _ => {
                let (server, principal) = (self.server.clone(), self.principal);
                let database_id = request.database_id;
                let timeout = get_wait_timeout(request.timeout_ms).max(MIN_ATTACH_TIMEOUT);
                ReadSource::Attach(Box::pin(async move {
                    server.attach_within(principal, database_id, AttachMode::ForRead, timeout).await
                }))
            }
        };
        let heap_bytes = source.get_heap_bytes() + size_of_val(&request.pages[..]);
        let read = wait_until_durable(source, request_id, arrival_time, request);
        self.start_wait(
            request_id,
            heap_bytes,
            read.map_ok(|it| Event::Read(ReadEvent::Durable(it))),
        )
    }

    #[inline]
    fn summarize_queues(&self, database_id: DatabaseId) -> Option<QueueSummary> {
        QueueSummary::from_queues(database_id, [&self.lookups.queue, &self.reads.queue])
    }

    pub(super) fn refuses_queued_read(
        &mut self,
        database_id: DatabaseId,
        entry_time: Instant,
    ) -> bool {
        self.summarize_queues(database_id).is_some_and(|summary| {
            self.shedder.refuses_queued_read(summary, entry_time, self.turn.start_time)
        })
    }

    pub(super) fn record_service(&mut self, read: &DurableRead) {
        let database_id = read.request.database_id;
        self.shedder.record_service(database_id, read.queue_entry_time, self.turn.start_time);
    }

    pub(super) fn handle_read_event(&mut self, event: ReadEvent) {
        match event {
            ReadEvent::Durable(read) => {
                let queue_entry_time = self.shedder.get_queue_time(self.turn.start_time);
                self.queue_fetch(DurableRead { queue_entry_time, ..read });
            }
            ReadEvent::Fetched(read, result) => {
                self.reads.fetch_bytes -= read.get_fetch_bytes();
                match result {
                    Ok(pages) => {
                        self.record_fetch_progress();
                        self.send_pages(&read, &pages);
                        self.metrics.uncached_read_latency.record(read.arrival_time.elapsed(), 1);
                    }
                    Err(error) => self.send_error(read.request_id, &error),
                }
                self.start_queued_fetches();
            }
        }
    }

    /// Repeats the checks of the arrival, because a client decides how long its reads stay queued.
    fn authorize_read(&self, read: &DurableRead) -> Result<(), ApiError> {
        check_token(&self.principal, &self.server.environment, &read.attachment)?;
        self.server.lease.check_lease(self.turn.start_time)
    }

    pub(super) fn send_pages(&mut self, read: &DurableRead, pages: &[Bytes]) {
        if let Err(error) = self.authorize_read(read) {
            return self.send_error(read.request_id, &error);
        }
        read.attachment.count_served_pages(pages.len());
        let page_size = read.attachment.get_page_size();
        self.output.push_pages(read.request_id, read.request.lsn, page_size, pages);
    }

    /// Reserves `byte_count` bytes for a read that leaves a queue, unless its caller has given up or
    /// may no longer read.
    pub(super) fn admit_queued_read(
        &mut self,
        read: &DurableRead,
        byte_count: usize,
    ) -> Result<(), ApiError> {
        self.authorize_read(read)?;
        if let Some(deadline_ms) = read.request.deadline_ms
            && self.turn.start_time - read.arrival_time > Duration::from_millis(deadline_ms.into())
        {
            return Err(ApiError::throttled(format!(
                "the read was still queued after deadline_ms {deadline_ms}"
            )));
        }
        if !self.buffer_account.try_reserve(byte_count) {
            return Err(self.buffer_account.record_refusal().into());
        }
        Ok(())
    }

    fn record_fetch_progress(&mut self) {
        self.reads.progress_time = Some(self.shedder.get_queue_time(self.turn.start_time));
    }

    fn are_fetches_stalled(&self) -> bool {
        let now = self.shedder.get_queue_time(self.turn.start_time);
        self.reads.progress_time.is_some_and(|time| now - time >= FETCH_STALL_TIMEOUT)
    }

    pub(super) fn queue_fetch(&mut self, read: DurableRead) {
        if self.reads.queue.count_reads() == 0
            && self.has_time_for_fetch()
            && self.reserve_fetch_window(read.request.database_id, read.get_fetch_bytes())
        {
            self.start_fetch(read);
        } else if QueueSummary::from_queues(read.request.database_id, [&self.reads.queue])
            .is_some_and(|summary| self.shedder.refuses_new_read(summary, self.turn.start_time))
        {
            self.refuse_excess_read(read.request_id);
        } else if let Err(error) = self.reserve_queue_entry(self.reads.queue.get_retained_bytes()) {
            self.send_error(read.request_id, &error);
        } else {
            if self.reads.queue.count_reads() == 0 {
                self.record_fetch_progress();
            }
            self.reads.queue.push_read(read);
        }
    }

    #[inline]
    pub(super) fn start_queued_fetches(&mut self) {
        self.reads.is_window_full = false;
        while let Some(read) = self.reads.queue.peek_read()
            && self.has_time_for_fetch()
        {
            let (database_id, fetch_bytes) = (read.request.database_id, read.get_fetch_bytes());
            let mut is_refused = self.refuses_queued_read(database_id, read.queue_entry_time);
            if !is_refused && !self.reserve_fetch_window(database_id, fetch_bytes) {
                is_refused = self.are_fetches_stalled();
                if !is_refused {
                    self.reads.is_window_full = true;
                    return;
                }
            }
            let Some(read) = self.reads.queue.pop_read() else { return };
            if is_refused {
                self.refuse_excess_read(read.request_id)
            } else {
                self.start_fetch(read)
            }
        }
    }

    fn has_time_for_fetch(&self) -> bool {
        self.has_quantum_left() && !self.reads.has_unpolled_fetches
    }

    /// Returns whether a fetch of `fetch_bytes` may join those that are running.
    fn reserve_fetch_window(&mut self, database_id: DatabaseId, fetch_bytes: usize) -> bool {
        let total_bytes = self.reads.fetch_bytes + fetch_bytes;
        self.reads.fetch_bytes == 0
            || (total_bytes <= MAX_FETCH_BYTES
                && !self.is_waiting_for_disk(database_id)
                && self.buffer_account.try_reserve(total_bytes))
    }

    /// While a database waits for the disk, its further reads wait here, where one is refused whole and
    /// before it has cost anything. A short wait counts only in an overload.
    fn is_waiting_for_disk(&self, database_id: DatabaseId) -> bool {
        let (disk_time, consumer) =
            (&self.server.resources.disk_time, Consumer::new(WorkClass::Read, database_id));
        let queue_age = disk_time.as_ref().and_then(|it| get_disk_queue_age(it, consumer));
        queue_age.is_some_and(|age| {
            age >= READ_QUEUE_TIMEOUT / 10 || self.shedder.is_overloaded(database_id)
        })
    }

    fn start_fetch(&mut self, read: DurableRead) {
        if let Err(error) = self.admit_queued_read(&read, read.get_fetch_bytes()) {
            return self.send_error(read.request_id, &error);
        }
        self.record_service(&read);
        self.reads.fetch_bytes += read.get_fetch_bytes();
        self.turn.response_cost_bytes +=
            read.get_response_bytes().max(read.request.pages.len() * PAGE_FETCH_COST_BYTES);
        let quota = self.reads.poll_quota.clone();
        let is_overloaded = self.shedder.is_overloaded(read.request.database_id);
        self.pending.push(Box::pin(async move {
            let result = fetch_pages(&read.attachment, &read.request, &quota, is_overloaded).await;
            Event::Read(ReadEvent::Fetched(read, result))
        }));
    }

    /// Records the reads that this turn answered from memory, with one clock read for all.
    pub(super) fn record_cached_reads(&mut self, turn_end: Instant) {
        let read_count = std::mem::take(&mut self.reads.cached_read_count);
        if read_count > 0 {
            self.metrics.cached_read_latency.record(turn_end - self.turn.start_time, read_count);
        }
    }
}

fn validate_read(
    ReadRequest { lsn, not_modified_since, .. }: &ReadRequest,
) -> Result<(), ApiError> {
    if *lsn > Lsn::MAX {
        return Err(ApiError::invalid_argument(format!(
            "lsn {lsn} is above the limit {}",
            Lsn::MAX
        )));
    }
    match not_modified_since {
        Some(hint) if hint > lsn => {
            Err(ApiError::invalid_argument(format!("not_modified_since {hint} is above lsn {lsn}")))
        }
        _ => Ok(()),
    }
}

/// Returns `None` if the LSN is not durable or any page needs I/O.
#[inline]
fn read_cached_pages(
    attachment: &Attachment,
    request: &ReadRequest,
) -> Result<Option<PageList>, ApiError> {
    request.pages.iter().map(|&page| attachment.try_read_page(page, request.lsn)).collect()
}

enum ReadSource {
    Attachment(Arc<Attachment>),
    /// The database has no active attachment yet.
    Attach(BoxFuture<'static, Result<Arc<Attachment>, ApiError>>),
}

impl ReadSource {
    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Attachment(_) => 0,
            Self::Attach(future) => size_of_val(&**future),
        }
    }
}

async fn wait_until_durable(
    source: ReadSource,
    request_id: RequestId,
    arrival_time: Instant,
    mut request: ReadRequest,
) -> Result<DurableRead, ApiError> {
    let mut timeout = get_wait_timeout(request.timeout_ms);
    let attachment = match source {
        ReadSource::Attachment(attachment) => attachment,
        ReadSource::Attach(attach) => {
            let attachment = attach.await?;
            timeout = timeout.saturating_sub(arrival_time.elapsed());
            attachment
        }
    };
    request.lsn = attachment
        .wait_for_lsn(&request.pages, request.lsn, request.not_modified_since, timeout)
        .await?;
    attachment.charge_reads(request.pages.len())?;
    Ok(DurableRead {
        request_id,
        arrival_time,
        queue_entry_time: arrival_time,
        request,
        attachment,
    })
}
