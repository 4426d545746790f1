//! The reads that wait for the time of the loop, or for room in the *fetch window* of their connection.
//!
//! Under overload the queue of a connection must be here and not in its socket, where requests have no age
//! and cannot overtake each other. A queued read holds no page and no plan.

use std::time::Duration;

use pagestore_platform::get_disk_queue_age;
use pagestore_scheduler::{Consumer, READ_QUEUE_TIMEOUT, WorkClass};
use pagestore_types::{ApiError, DatabaseId};
use tokio::time::Instant;

use super::{DurableRead, InPlaceLookup, look_up_in_place};
use crate::{
    admission::ReadStage::{self, Fetch, Lookup},
    connection::{Connection, READ_REQUEST_COST_BYTES, SharedIo},
};

/// A connection starts no further fetch while its reads are charged this much.
const MAX_FETCH_BYTES: usize = 4 << 20;

/// Queued reads that cannot start are refused once no fetch of their connection has succeeded for this
/// long. The periodic timer of the connection causes the slice that notices it.
const FETCH_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Limits the reads of one connection that wait for the disk or the store at once.
#[derive(Default)]
pub(super) struct FetchWindow {
    /// The next queued read cannot start until a fetch ends.
    pub is_full: bool,
    /// The active reads that have had a miss, and the futures that fetch pages.
    pub fetch_count: usize,
    /// The memory of all active reads and of those futures.
    pub charged_bytes: usize,
    /// When a fetch last succeeded or none was queued, by the clock of the read queue.
    progress_time: Option<Instant>,
}

impl Connection {
    pub(super) fn queue_lookup(&mut self, read: DurableRead) -> Result<(), ApiError> {
        self.reserve_queue_entry(self.reads.queue.get_retained_bytes(Lookup))?;
        self.requeue_read(read);
        Ok(())
    }

    /// Queues a read that has been admitted before.
    pub(super) fn requeue_read(&mut self, read: DurableRead) {
        self.reads.queue.push_read(Lookup, read);
    }

    pub(super) fn queue_fetch(&mut self, mut read: DurableRead) {
        let (database_id, now) = (read.request.database_id, self.slice.start_time);
        if self.reads.queue.refuses_new_read(database_id, &[Fetch], now) {
            self.refuse_excess_read(read.request_id);
        } else if let Err(error) =
            self.reserve_queue_entry(self.reads.queue.get_retained_bytes(Fetch))
        {
            self.send_error(read.request_id, &error);
        } else {
            if self.reads.queue.count_reads(Fetch) == 0 {
                self.record_fetch_progress();
            }
            read.has_waited = true;
            self.reads.queue.push_read(Fetch, read);
        }
    }

    #[inline]
    pub(super) fn record_fetch_progress(&mut self) {
        self.reads.window.progress_time =
            Some(self.reads.queue.get_queue_time(self.slice.start_time));
    }

    fn are_fetches_stalled(&self) -> bool {
        let now = self.reads.queue.get_queue_time(self.slice.start_time);
        self.reads.window.progress_time.is_some_and(|time| now - time >= FETCH_STALL_TIMEOUT)
    }

    /// Starts queued reads for the rest of the slice.
    #[inline]
    pub(in crate::connection) fn start_queued_reads(&mut self, io: &mut SharedIo) {
        self.reads.window.is_full = false;
        if self.reads.queue.count_reads(Fetch) > 0 {
            self.start_queued_fetches(io);
        }
        while let Some(read) = self.reads.queue.peek_read(Lookup)
            && self.slice.admit_read(self.output.get_queued_bytes(), read.get_response_bytes())
        {
            let is_refused = self.reads.queue.refuses_next_read(Lookup, self.slice.start_time);
            self.start_next_read(io, Lookup, is_refused);
        }
    }

    fn start_queued_fetches(&mut self, io: &mut SharedIo) {
        while self.has_quantum_left()
            && !self.reads.futures.has_unpolled_fetches
            && let Some(read) = self.reads.queue.peek_read(Fetch)
        {
            let (database_id, fetch_bytes) = (read.request.database_id, read.get_fetch_bytes());
            let mut is_refused = self.reads.queue.refuses_next_read(Fetch, self.slice.start_time);
            if !is_refused && !self.reserve_fetch_window(io, database_id, fetch_bytes) {
                is_refused = self.are_fetches_stalled();
                if !is_refused {
                    self.reads.window.is_full = true;
                    return;
                }
            }
            self.start_next_read(io, Fetch, is_refused);
        }
    }

    fn start_next_read(&mut self, io: &mut SharedIo, stage: ReadStage, is_refused: bool) {
        let read = self.reads.queue.pop_read(stage).expect("the stage has a read");
        self.slice.response_cost_bytes += READ_REQUEST_COST_BYTES;
        if is_refused {
            return self.refuse_excess_read(read.request_id);
        }
        if let Err(error) = self.admit_queued_read(&read) {
            return self.send_error(read.request_id, &error);
        }
        let is_fetching = matches!(stage, Fetch);
        if is_fetching {
            self.reads.queue.record_service(&read, self.slice.start_time);
        }
        let (view, queued_bytes) = (read.replica.get_view(), self.output.get_queued_bytes());
        let (buffer, slice) = (&mut io.send_buffer, &mut self.slice);
        match look_up_in_place(view, &read.request, read.page_size, queued_bytes, buffer, slice) {
            Ok(InPlaceLookup::Served) => {
                read.push_response(&mut io.send_buffer);
                self.record_response(&read, is_fetching);
            }
            Ok(InPlaceLookup::Stopped(pages, miss)) => {
                self.activate_read(io, read, (pages, miss), is_fetching);
            }
            Err(error) => self.fail_read(read, error),
        }
    }

    /// Fails if the caller of a read that leaves a queue has given up, or may no longer read.
    fn admit_queued_read(&mut self, read: &DurableRead) -> Result<(), ApiError> {
        self.authorize_read(read)?;
        if let Some(deadline_ms) = read.request.deadline_ms
            && self.slice.start_time - read.arrival_time > Duration::from_millis(deadline_ms.into())
        {
            return Err(ApiError::throttled(format!(
                "the read was still queued after deadline_ms {deadline_ms}"
            )));
        }
        if !self.buffer_account.try_reserve(read.get_response_bytes()) {
            return Err(self.buffer_account.record_refusal().into());
        }
        Ok(())
    }

    /// Returns whether an active read, which is charged already, may start to fetch.
    #[inline]
    pub(super) fn may_skip_fetch_queue(&mut self, io: &SharedIo, database_id: DatabaseId) -> bool {
        self.reads.queue.count_reads(Fetch) == 0
            && !self.reads.futures.has_unpolled_fetches
            && self.reserve_fetch_window(io, database_id, 0)
    }

    /// Returns whether a fetch that adds `fetch_bytes` may join those that are running.
    #[inline]
    fn reserve_fetch_window(&mut self, io: &SharedIo, id: DatabaseId, fetch_bytes: usize) -> bool {
        let total_bytes = self.reads.window.charged_bytes + fetch_bytes;
        self.reads.window.fetch_count == 0
            || (total_bytes <= MAX_FETCH_BYTES
                && !self.is_waiting_for_disk(io, id)
                && self.buffer_account.try_reserve(total_bytes))
    }

    /// While a database waits for the disk, its further reads wait here, where one is refused whole and
    /// before it has cost anything. A short wait counts only in an overload.
    fn is_waiting_for_disk(&self, io: &SharedIo, database_id: DatabaseId) -> bool {
        let (disk_time, consumer) =
            (&self.server.resources.disk_time, Consumer::new(WorkClass::Read, database_id));
        let future_queue_age = disk_time.as_ref().and_then(|it| get_disk_queue_age(it, consumer));
        io.active.blocks.disk.get_queue_age(consumer).max(future_queue_age).is_some_and(|age| {
            age >= READ_QUEUE_TIMEOUT / 10 || self.reads.queue.is_overloaded(database_id)
        })
    }
}
