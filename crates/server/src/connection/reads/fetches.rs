//! The reads whose pages are not all in memory. A *window* limits how many of them fetch at once.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use pagestore_platform::get_disk_queue_age;
use pagestore_scheduler::{Consumer, READ_QUEUE_TIMEOUT, WorkClass};
use pagestore_types::{ApiError, DatabaseId};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Connection, DurableRead, Event, ReadEvent, ReadLookup, look_up_pages,
    page_fetch::{PageList, fetch_pages},
};
use crate::admission::{PAGE_POLL_COST_BYTES, PollQuota, ReadStage::Fetch};

/// A connection starts no further fetch while its fetches are charged this much.
const MAX_FETCH_BYTES: usize = 4 << 20;

/// A smaller backlog of fetches ends sooner than another reactor could help.
const MIN_DELEGATION_BACKLOG_BYTES: usize = 256 << 10;

/// Starting the fetch of a page costs a reactor about as much as sending this many bytes.
const PAGE_FETCH_COST_BYTES: usize = 16 << 10;

/// Queued reads that cannot start are refused once no fetch of their connection has succeeded for this
/// long. The periodic timer of the connection causes the turn that notices it.
const FETCH_STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct FetchWindow {
    /// The next queued read cannot start until a fetch ends.
    pub is_full: bool,
    /// The sum of [`DurableRead::get_fetch_bytes`] over the reads that are fetching.
    pub fetch_bytes: usize,
    /// When a fetch last succeeded or none was queued, by the clock of the read queue.
    progress_time: Option<Instant>,
    /// Shared with the futures of fetches. `None` if the turn began without any, and has started none.
    poll_quota: Option<Arc<PollQuota>>,
    /// The previous turn used up that quota. Further reads stay queued, where they can be refused.
    has_unpolled_fetches: bool,
}

impl FetchWindow {
    #[inline]
    pub fn start_turn(&mut self, quantum_bytes: usize) {
        self.has_unpolled_fetches = self.has_deferred_poll();
        self.poll_quota.take_if(|quota| Arc::strong_count(quota) == 1);
        if let Some(quota) = &self.poll_quota {
            quota.reset(quantum_bytes / PAGE_POLL_COST_BYTES);
        }
    }

    #[inline]
    pub fn has_deferred_poll(&self) -> bool {
        self.poll_quota.as_ref().is_some_and(|quota| quota.has_deferred_poll())
    }

    fn share_poll_quota(&mut self, quantum_bytes: usize) -> Arc<PollQuota> {
        let create_quota = || {
            let quota = Arc::<PollQuota>::default();
            quota.reset(quantum_bytes / PAGE_POLL_COST_BYTES);
            quota
        };
        self.poll_quota.get_or_insert_with(create_quota).clone()
    }
}

impl Connection {
    fn record_fetch_progress(&mut self) {
        self.reads.window.progress_time =
            Some(self.reads.queue.get_queue_time(self.turn.start_time));
    }

    fn are_fetches_stalled(&self) -> bool {
        let now = self.reads.queue.get_queue_time(self.turn.start_time);
        self.reads.window.progress_time.is_some_and(|time| now - time >= FETCH_STALL_TIMEOUT)
    }

    /// `lookup` is that of this turn, if any. A queued read does not keep it, since it pins cached blocks.
    pub(super) fn queue_fetch(&mut self, read: DurableRead, lookup: Option<ReadLookup>) {
        if self.reads.queue.count_reads(Fetch) == 0
            && self.has_time_for_fetch()
            && self.reserve_fetch_window(read.request.database_id, read.get_fetch_bytes())
        {
            self.start_fetch(read, lookup);
        } else if self.reads.queue.refuses_new_read(
            read.request.database_id,
            &[Fetch],
            self.turn.start_time,
        ) {
            self.refuse_excess_read(read.request_id);
        } else if let Err(error) =
            self.reserve_queue_entry(self.reads.queue.get_retained_bytes(Fetch))
        {
            self.send_error(read.request_id, &error);
        } else {
            if self.reads.queue.count_reads(Fetch) == 0 {
                self.record_fetch_progress();
            }
            self.reads.queue.push_read(Fetch, read);
        }
    }

    #[inline]
    pub(in crate::connection) fn start_queued_fetches(&mut self) {
        self.reads.window.is_full = false;
        while let Some(read) = self.reads.queue.peek_read(Fetch)
            && self.has_time_for_fetch()
        {
            let (database_id, fetch_bytes) = (read.request.database_id, read.get_fetch_bytes());
            let mut is_refused = self.reads.queue.refuses_next_read(Fetch, self.turn.start_time);
            if !is_refused && !self.reserve_fetch_window(database_id, fetch_bytes) {
                is_refused = self.are_fetches_stalled();
                if !is_refused {
                    self.reads.window.is_full = true;
                    return;
                }
            }
            let Some(read) = self.reads.queue.pop_read(Fetch) else { return };
            if is_refused {
                self.refuse_excess_read(read.request_id)
            } else {
                self.start_fetch(read, None)
            }
        }
    }

    fn has_time_for_fetch(&self) -> bool {
        self.has_quantum_left() && !self.reads.window.has_unpolled_fetches
    }

    /// Returns whether a fetch of `fetch_bytes` may join those that are running.
    fn reserve_fetch_window(&mut self, database_id: DatabaseId, fetch_bytes: usize) -> bool {
        let total_bytes = self.reads.window.fetch_bytes + fetch_bytes;
        self.reads.window.fetch_bytes == 0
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
            age >= READ_QUEUE_TIMEOUT / 10 || self.reads.queue.is_overloaded(database_id)
        })
    }

    fn start_fetch(&mut self, read: DurableRead, lookup: Option<ReadLookup>) {
        if let Err(error) = self.admit_queued_read(&read, read.get_fetch_bytes()) {
            return self.send_error(read.request_id, &error);
        }
        self.reads.queue.record_service(&read, self.turn.start_time);
        let delegate_index = self.select_delegate(&read);
        let lookup = match lookup {
            _ if delegate_index.is_some() => Ok(ReadLookup::Slow),
            Some(lookup) => Ok(lookup),
            None if read.is_short() => {
                let lookup = look_up_pages(&read.replica, &read.request);
                self.turn.record_miss();
                lookup
            }
            None => Ok(ReadLookup::Slow),
        };
        let fetch_bytes = read.get_fetch_bytes();
        self.turn.response_cost_bytes +=
            read.get_response_bytes().max(read.request.pages.len() * PAGE_FETCH_COST_BYTES);
        match lookup {
            Err(error) => return self.fail_read(read, error),
            Ok(ReadLookup::Hit(pages)) => return self.send_fetched_pages(&read, &pages),
            Ok(ReadLookup::Planned(plan)) => {
                if let Some(read) = self.reads.disk.start_read(read, plan) {
                    self.push_fetch_future(read);
                }
            }
            Ok(ReadLookup::Slow) => match delegate_index {
                Some(reactor_index) => self.delegate_fetch(read, reactor_index),
                None => self.push_fetch_future(read),
            },
        }
        self.reads.window.fetch_bytes += fetch_bytes;
    }

    /// Returns another reactor if this one is the bottleneck of the connection.
    fn select_delegate(&self, read: &DurableRead) -> Option<usize> {
        // The queued reads are assumed to be as large as this one.
        let read_count = 1 + self.reads.queue.count_reads(Fetch) + self.reads.count_lookups();
        let queued_bytes = read_count * read.get_fetch_bytes();
        let has_backlog = self.turn.continues_backlog()
            && self.reads.window.fetch_bytes + queued_bytes >= MIN_DELEGATION_BACKLOG_BYTES;
        has_backlog.then(|| self.server.reactors[self.reactor_index].load.select_delegate())?
    }

    fn delegate_fetch(&mut self, read: DurableRead, reactor_index: usize) {
        self.metrics.count_delegated_read();
        let is_overloaded = self.reads.queue.is_overloaded(read.request.database_id);
        let (server, replica, request) =
            (self.server.clone(), read.replica.clone(), read.request.clone());
        let task = self.server.reactors[reactor_index].runtime.spawn(async move {
            let (consumer, quota) =
                (Consumer::new(WorkClass::Read, request.database_id), PollQuota::default());
            // The box moves the allocation of the large future to the other reactor too.
            let fetch = Box::pin(fetch_pages(&replica, &request, &quota, is_overloaded));
            server.reactors[reactor_index].run_delegated_fetch(consumer, &quota, fetch).await
        });
        self.pending.push(Box::pin(AbortOnDropHandle::new(task).map(|result| {
            let result = result.unwrap_or_else(|error| {
                Err(ApiError::unavailable(format!("the fetch has failed: {error}")))
            });
            Event::Read(ReadEvent::Fetched(read, result))
        })));
    }

    pub(super) fn push_fetch_future(&mut self, read: DurableRead) {
        let quota = self.reads.window.share_poll_quota(self.turn.quantum_bytes);
        let is_overloaded = self.reads.queue.is_overloaded(read.request.database_id);
        self.pending.push(Box::pin(async move {
            let result = fetch_pages(&read.replica, &read.request, &quota, is_overloaded).await;
            Event::Read(ReadEvent::Fetched(read, result))
        }));
    }

    fn send_fetched_pages(&mut self, read: &DurableRead, pages: &PageList) {
        self.record_fetch_progress();
        self.send_pages(read, pages);
        self.metrics.uncached_read_latency.record(read.arrival_time.elapsed(), 1);
    }

    pub(super) fn finish_fetch(&mut self, read: DurableRead, result: Result<PageList, ApiError>) {
        self.reads.window.fetch_bytes -= read.get_fetch_bytes();
        match result {
            Ok(pages) => self.send_fetched_pages(&read, &pages),
            Err(error) => self.fail_read(read, error),
        }
        self.start_queued_fetches();
    }
}
