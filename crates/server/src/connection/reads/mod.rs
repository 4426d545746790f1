//! The path of a `ReadPages` request.
//!
//! A short read whose pages are all in memory is answered at once. Any other read takes up to three
//! steps: it waits for its attachment and LSN, it waits for its lookup in memory, and it fetches its
//! missing pages. Only the last two hold page memory, so waiting reads do not limit the others.

mod disk_reads;
mod durable_read;
mod fetches;
mod latency_sampler;
mod lookups;
mod page_fetch;
mod refusals;

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use pagestore_protocol::{ReadRequest, RequestId};
use pagestore_storage::AttachMode;
use pagestore_types::{ApiError, ErrorCode, Lsn, ReadTarget};
use tokio::time::Instant;

use self::{
    disk_reads::{DiskReads, ReadLookup, look_up_pages},
    durable_read::{DurableRead, ReadSource, wait_until_durable},
    fetches::FetchWindow,
    latency_sampler::LatencySampler,
    page_fetch::PageList,
};
use super::{Connection, Event};
use crate::{
    admission::{
        PAGES_PER_CLOCK_READ, ReadQueue,
        ReadStage::{self, Fetch, Lookup},
        Turn,
    },
    settings::get_wait_timeout,
    token_lifetime::check_token,
};

/// Even a read that must not wait for its LSN waits this long for an attach, which is also how it
/// learns that the database is deleted or elsewhere.
const MIN_ATTACH_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct ReadState {
    queue: ReadQueue<DurableRead>,
    /// The read whose lookup continues in the next turn, with its pages so far.
    partial_lookup: Option<Box<(DurableRead, PageList)>>,
    window: FetchWindow,
    disk: DiskReads,
    sampler: LatencySampler,
    /// The reads of this turn that were answered from memory.
    cached_read_count: u64,
}

impl ReadState {
    pub fn new(queue_timeout: Duration) -> Self {
        let (partial_lookup, window, disk, sampler, cached_read_count) = Default::default();
        Self {
            queue: ReadQueue::new(queue_timeout),
            partial_lookup,
            window,
            disk,
            sampler,
            cached_read_count,
        }
    }

    /// `blocked_time` is the time since the previous turn in which the socket accepted no output.
    #[inline]
    pub fn start_turn(&mut self, turn: &Turn, blocked_time: Duration) {
        self.queue.start_turn(turn.start_time, blocked_time);
        self.window.start_turn(turn.quantum_bytes);
    }

    #[inline]
    pub fn count_lookups(&self) -> usize {
        self.queue.count_reads(Lookup) + usize::from(self.partial_lookup.is_some())
    }

    /// Counts the reads in flight that are no futures.
    pub fn count_reads(&self) -> usize {
        self.count_lookups() + self.queue.count_reads(Fetch) + self.disk.count_reads()
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.queue.get_retained_bytes(Lookup)
            + self.queue.get_retained_bytes(Fetch)
            + self.partial_lookup.as_ref().map_or(0, |lookup| lookup.0.get_response_bytes())
            + self.window.fetch_bytes
    }

    /// Returns whether a queued read waits only for reactor time.
    pub fn has_runnable_read(&self) -> bool {
        self.count_lookups() > 0 || (self.queue.count_reads(Fetch) > 0 && !self.window.is_full)
    }

    /// Returns whether this turn has left a fetch unpolled.
    pub fn has_deferred_fetch(&self) -> bool {
        self.window.has_deferred_poll() || self.disk.has_deferred_results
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
        let stages = if self.reads.window.is_full { &[Lookup] } else { ReadStage::ALL };
        if self.reads.queue.refuses_new_read(request.database_id, stages, arrival_time) {
            self.refuse_excess_read(request_id);
            return Ok(());
        }
        let queue_entry_time = self.reads.queue.get_queue_time(arrival_time);
        let is_immediate = request.pages.len() <= PAGES_PER_CLOCK_READ
            && self.reads.count_lookups() == 0
            && self.has_quantum_left();
        let replica =
            self.attachments.get_replica(&self.server.engine, request.database_id, request.target);
        let source = match replica.filter(|replica| !replica.is_expiring(request.lsn)) {
            Some(replica) if replica.prepare_read(request.lsn, request.target) => {
                replica.charge_reads(request.pages.len())?;
                if !is_immediate {
                    let read = DurableRead {
                        request_id,
                        arrival_time,
                        queue_entry_time,
                        requested_lsn: request.lsn,
                        request,
                        replica: replica.clone(),
                    };
                    return self.queue_lookup(read);
                }
                let lookup = look_up_pages(replica, &request);
                self.turn.record_lookups(request.pages.len());
                let lookup = lookup?;
                if let ReadLookup::Hit(pages) = &lookup {
                    let page_size = replica.get_page_size();
                    self.output.push_pages(request_id, request.lsn, page_size, pages);
                    self.turn.response_cost_bytes += pages.len() * page_size.as_usize();
                    replica.get_view().count_served_pages(pages.len());
                    self.reads.cached_read_count += 1;
                    self.reads.sampler.record_read(replica, arrival_time);
                } else {
                    let read = DurableRead {
                        request_id,
                        arrival_time,
                        queue_entry_time,
                        requested_lsn: request.lsn,
                        request,
                        replica: replica.clone(),
                    };
                    self.turn.record_miss();
                    self.queue_fetch(read, Some(lookup));
                }
                return Ok(());
            }
            Some(replica) if replica.accepts_waits(request.target) => {
                ReadSource::Replica(replica.clone())
            }
            _ if request.target != ReadTarget::Owner => {
                let id = request.database_id;
                return Err(ApiError::unavailable(format!(
                    "no replica of database {id} on this server may answer this token"
                )));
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
        let unattached_id = matches!(source, ReadSource::Attach(_)).then_some(request.database_id);
        let heap_bytes = source.get_heap_bytes() + size_of_val(&request.pages[..]);
        let read = wait_until_durable(source, request_id, arrival_time, request);
        let event = read.map(|read| {
            let read = read?;
            read.replica.charge_reads(read.request.pages.len())?;
            Ok(Event::Read(ReadEvent::Durable(read)))
        });
        self.start_wait(request_id, heap_bytes, event)
            .inspect_err(|_| _ = unattached_id.map(|id| self.server.engine.queue_attach(id)))
    }

    /// Answers `read` with `error`. If only the substitute for its LSN has expired, it gets a later one.
    #[cold]
    fn fail_read(&mut self, read: DurableRead, error: ApiError) {
        let DurableRead { request_id, arrival_time, mut request, requested_lsn, replica, .. } =
            read;
        if error.code != ErrorCode::LsnExpired || request.lsn == requested_lsn {
            return self.send_error(request_id, &error);
        }
        (request.not_modified_since, request.lsn) = (Some(request.lsn.next()), requested_lsn);
        let heap_bytes = size_of_val(&request.pages[..]);
        let read =
            wait_until_durable(ReadSource::Replica(replica), request_id, arrival_time, request);
        let event = read.map_ok(|read| Event::Read(ReadEvent::Durable(read)));
        if let Err(error) = self.start_wait(request_id, heap_bytes, event) {
            self.send_error(request_id, &error);
        }
    }

    pub(super) fn handle_read_event(&mut self, event: ReadEvent) {
        match event {
            ReadEvent::Durable(read) => {
                let queue_entry_time = self.reads.queue.get_queue_time(self.turn.start_time);
                self.queue_fetch(DurableRead { queue_entry_time, ..read }, None);
            }
            ReadEvent::Fetched(read, result) => self.finish_fetch(read, result),
        }
    }

    /// Repeats the checks of the arrival, because a client decides how long its reads stay queued.
    fn authorize_read(&self, read: &DurableRead) -> Result<(), ApiError> {
        check_token(&self.principal, &self.server.environment, &read.replica)?;
        self.server.lease.check_lease(self.turn.start_time)
    }

    fn send_pages(&mut self, read: &DurableRead, pages: &[Bytes]) {
        if let Err(error) = self.authorize_read(read) {
            return self.send_error(read.request_id, &error);
        }
        read.replica.get_view().count_served_pages(pages.len());
        self.reads.sampler.record_read(&read.replica, read.arrival_time);
        let page_size = read.replica.get_page_size();
        self.output.push_pages(read.request_id, read.request.lsn, page_size, pages);
    }

    /// Reserves `byte_count` bytes for a read that leaves a queue, unless its caller has given up or
    /// may no longer read.
    fn admit_queued_read(&mut self, read: &DurableRead, byte_count: usize) -> Result<(), ApiError> {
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
