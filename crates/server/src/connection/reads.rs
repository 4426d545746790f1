//! The path of a `ReadPages` request.
//!
//! A short read whose pages are all in memory is answered at once. Any other read takes up to two steps:
//! it waits for its attachment and LSN, and it fetches its missing pages. Only the second step
//! holds page memory, so waiting reads do not limit the fetches of a connection.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, stream::FuturesOrdered};
use pagestore_protocol::{ReadRequest, RequestId};
use pagestore_storage::Attachment;
use pagestore_types::{ApiError, Lsn};
use smallvec::{SmallVec, smallvec};
use tokio::time::Instant;

use super::{
    Connection, Event, create_buffer_memory_error, long_reads::MAX_SHORT_PAGE_COUNT,
    poll_quota::PollQuota,
};
use crate::{
    state::{ServerState, get_wait_timeout},
    token_lifetime::run_while_token_is_valid,
};

/// A connection starts no further fetch while this many page bytes are being fetched.
const MAX_FETCH_BYTES: usize = 4 << 20;

/// Even a read that must not wait for its LSN waits this long for an attach, which is also how it
/// learns that the database is deleted or elsewhere.
const MIN_ATTACH_TIMEOUT: Duration = Duration::from_secs(1);

type PageList = SmallVec<[Bytes; 1]>;

#[derive(Default)]
pub(super) struct ReadState {
    /// Reads at a durable LSN that have not started to fetch.
    queue: VecDeque<DurableRead>,
    /// The response size of the reads that are fetching.
    fetch_bytes: usize,
    /// The reads of this turn that were answered from memory.
    cached_read_count: u64,
    /// Shared with the reads of several pages.
    pub poll_quota: Arc<PollQuota>,
}

impl ReadState {
    pub fn count_queued_reads(&self) -> usize {
        self.queue.len()
    }

    pub fn get_fetch_bytes(&self) -> usize {
        self.fetch_bytes
    }
}

/// A read whose `request.lsn` is durable in `attachment`.
pub(super) struct DurableRead {
    pub request_id: RequestId,
    pub arrival_time: Instant,
    pub request: ReadRequest,
    pub attachment: Arc<Attachment>,
}

impl DurableRead {
    pub fn get_response_bytes(&self) -> usize {
        self.request.pages.len() * self.attachment.get_page_size().as_usize()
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
        request: ReadRequest,
    ) -> Result<(), ApiError> {
        validate_read(&request)?;
        let attachment = self.attachments.get_active(&self.server.engine, request.database_id);
        if let Some(attachment) = attachment {
            let page_size = attachment.get_page_size();
            let response_bytes = request.pages.len() * page_size.as_usize();
            if !self.buffer_account.allows_usage(response_bytes) {
                return Err(create_buffer_memory_error());
            }
            let is_short = request.pages.len() <= MAX_SHORT_PAGE_COUNT;
            if is_short && let Some(pages) = read_cached_pages(attachment, &request)? {
                self.output.push_pages(request_id, request.lsn, page_size, &pages);
                self.turn_cost_bytes += response_bytes;
                self.reads.cached_read_count += 1;
                return Ok(());
            }
            if request.lsn <= attachment.get_durable_lsn() {
                let (arrival_time, attachment) = (self.turn_start, attachment.clone());
                let read = DurableRead { request_id, arrival_time, request, attachment };
                if is_short {
                    self.handle_read_event(ReadEvent::Durable(read));
                } else {
                    self.long_reads.queue.push_back(read);
                }
                return Ok(());
            }
        }
        let source = match attachment {
            Some(attachment) => ReadSource::Attachment(attachment.clone()),
            None => ReadSource::Server(self.server.clone()),
        };
        let read = wait_until_durable(source, request_id, self.turn_start, request);
        let (server, principal) = (self.server.clone(), self.principal);
        let read =
            async move { run_while_token_is_valid(principal, &server.environment, read).await };
        let event = read.map(move |result| match result {
            Ok(read) => Event::Read(ReadEvent::Durable(read)),
            Err(error) => Event::Response(request_id, Err(error)),
        });
        self.pending.push(event.boxed());
        Ok(())
    }

    pub(super) fn handle_read_event(&mut self, event: ReadEvent) {
        match event {
            ReadEvent::Durable(read) => self.reads.queue.push_back(read),
            ReadEvent::Fetched(read, result) => {
                self.reads.fetch_bytes -= read.get_response_bytes();
                match result {
                    Ok(pages) => {
                        let page_size = read.attachment.get_page_size();
                        self.output.push_pages(
                            read.request_id,
                            read.request.lsn,
                            page_size,
                            &pages,
                        );
                        self.metrics.uncached_read_latency.record(read.arrival_time.elapsed(), 1);
                    }
                    Err(error) => self.send_error(read.request_id, &error),
                }
            }
        }
        self.start_fetches();
    }

    pub(super) fn can_start_fetch(&self) -> bool {
        let ReadState { queue, fetch_bytes, .. } = &self.reads;
        queue.front().is_some_and(|read| {
            let total_bytes = fetch_bytes + read.get_response_bytes();
            *fetch_bytes == 0
                || (total_bytes <= MAX_FETCH_BYTES && self.buffer_account.allows_usage(total_bytes))
        })
    }

    pub(super) fn start_fetches(&mut self) {
        while self.can_start_fetch()
            && self.has_quantum_left()
            && let Some(read) = self.reads.queue.pop_front()
        {
            let response_bytes = read.get_response_bytes();
            if !self.buffer_account.allows_usage(response_bytes) {
                self.send_error(read.request_id, &create_buffer_memory_error());
                continue;
            }
            self.reads.fetch_bytes += response_bytes;
            self.turn_cost_bytes += response_bytes;
            let quota = self.reads.poll_quota.clone();
            self.pending.push(Box::pin(async move {
                let result = fetch_pages(&read.attachment, &read.request, &quota).await;
                Event::Read(ReadEvent::Fetched(read, result))
            }));
        }
    }

    /// Records the reads that this turn answered from memory, with one clock read for all.
    pub(super) fn record_cached_reads(&mut self, turn_end: Instant) {
        let read_count = std::mem::take(&mut self.reads.cached_read_count);
        if read_count > 0 {
            self.metrics.cached_read_latency.record(turn_end - self.turn_start, read_count);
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
    Server(Arc<ServerState>),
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
        ReadSource::Server(server) => {
            let attach_timeout = timeout.max(MIN_ATTACH_TIMEOUT);
            let attach = Box::pin(server.wait_for_attachment(request.database_id, attach_timeout));
            let attachment = attach.await?;
            timeout = timeout.saturating_sub(arrival_time.elapsed());
            attachment
        }
    };
    request.lsn = attachment
        .wait_for_lsn(&request.pages, request.lsn, request.not_modified_since, timeout)
        .await?;
    Ok(DurableRead { request_id, arrival_time, request, attachment })
}

async fn fetch_pages(
    attachment: &Attachment,
    request: &ReadRequest,
    quota: &PollQuota,
) -> Result<PageList, ApiError> {
    if let [page] = request.pages[..] {
        return Ok(smallvec![attachment.read_page(page, request.lsn).await?]);
    }
    let read_page = |&page: &u64| quota.run_metered(attachment.read_page(page, request.lsn));
    FuturesOrdered::from_iter(request.pages.iter().map(read_page)).try_collect().await
}
