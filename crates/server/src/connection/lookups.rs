//! The reads that wait for the reactor to look their pages up in memory, and the shedding of their
//! excess.
//!
//! Under overload the queue of a connection must be here and not in its socket, where requests have
//! no age and cannot overtake each other. A database with a deep, standing queue gets `throttled`.
//! Time in which the client did not read its responses is not overload, and does not count.

use std::time::Duration;

use pagestore_scheduler::Overloaded;
use pagestore_types::{ApiError, DatabaseId};
use tokio::time::Instant;

use super::{
    Connection, READ_REQUEST_COST_BYTES,
    read_queue::ReadQueue,
    reads::{DurableRead, PageList},
    turn::PAGES_PER_CLOCK_READ,
};

/// A client with no more reads of a database in flight limits its own rate, as a scan does. Refusing
/// them would shed no load.
const MAX_UNSHED_READ_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Lookups {
    queue: ReadQueue,
    /// The read whose lookup has begun, with its pages so far.
    current: Option<Box<(DurableRead, PageList)>>,
    /// The total time for which the socket has accepted no output.
    pub blocked_time: Duration,
}

impl Lookups {
    #[inline]
    pub fn count_reads(&self) -> usize {
        self.queue.count_reads() + usize::from(self.current.is_some())
    }

    pub fn get_retained_bytes(&self) -> usize {
        let current_bytes = self.current.as_ref().map_or(0, |it| it.0.get_response_bytes());
        self.queue.get_retained_bytes() + current_bytes
    }
}

impl Connection {
    pub(super) fn queue_lookup(&mut self, mut read: DurableRead) -> Result<(), ApiError> {
        let max_age = self.server.settings.read_queue_timeout / 2;
        self.check_queue_age(read.request.database_id, max_age)?;
        if !self.buffer_account.try_reserve(self.lookups.queue.get_retained_bytes()) {
            return Err(self.buffer_account.record_refusal().into());
        }
        read.queue_entry_time = self.get_queue_time();
        self.lookups.queue.push_read(read);
        Ok(())
    }

    #[inline]
    pub(super) fn continue_lookups(&mut self) {
        while self.lookups.count_reads() > 0 && self.has_quantum_left() {
            let current = self.lookups.current.take().map(|current| *current);
            if let Some((read, pages)) = current.or_else(|| self.start_next_lookup()) {
                self.continue_lookup(read, pages);
            }
        }
    }

    /// Returns `None` if the next read is refused.
    fn start_next_lookup(&mut self) -> Option<(DurableRead, PageList)> {
        let database_id = self.lookups.queue.peek_read()?.request.database_id;
        let result = self.check_queue_age(database_id, self.server.settings.read_queue_timeout);
        let read = self.lookups.queue.pop_read()?;
        self.turn.response_cost_bytes += READ_REQUEST_COST_BYTES;
        match result.map_err(ApiError::from).and_then(|()| self.admit_queued_read(&read)) {
            Ok(()) => Some((read, PageList::new())),
            Err(error) => {
                self.send_error(read.request_id, &error);
                None
            }
        }
    }

    fn continue_lookup(&mut self, read: DurableRead, mut pages: PageList) {
        pages.reserve_exact(read.request.pages.len() - pages.len());
        while let Some(&page) = read.request.pages.get(pages.len()) {
            if pages.len() >= PAGES_PER_CLOCK_READ && !self.has_quantum_left() {
                self.lookups.current = Some(Box::new((read, pages)));
                return;
            }
            match read.attachment.try_read_page(page, read.request.lsn) {
                Ok(Some(content)) => pages.push(content),
                Ok(None) => return self.queue_fetch(read),
                Err(error) => return self.send_error(read.request_id, &error),
            }
            self.turn.record_lookups(1);
        }
        self.send_pages(&read, &pages);
        self.turn.response_cost_bytes += read.get_response_bytes();
        self.metrics.cached_read_latency.record(read.arrival_time.elapsed(), 1);
    }

    /// Returns a clock that stops while the socket accepts no output.
    fn get_queue_time(&self) -> Instant {
        self.turn.start_time - self.lookups.blocked_time
    }

    fn check_queue_age(
        &self,
        database_id: DatabaseId,
        max_age: Duration,
    ) -> Result<(), Overloaded> {
        match self.lookups.queue.get_database_queue(database_id) {
            Some(queue)
                if queue.len() > MAX_UNSHED_READ_COUNT
                    && self.get_queue_time() - queue[0].queue_entry_time >= max_age =>
            {
                Err(self.server.reactors[self.reactor_index].backlog_turns.record_refusal())
            }
            _ => Ok(()),
        }
    }
}
