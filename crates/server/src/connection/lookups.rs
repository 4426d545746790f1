//! The reads that wait for the reactor to look their pages up in memory.
//!
//! Under overload the queue of a connection must be here and not in its socket, where requests have
//! no age and cannot overtake each other.

use pagestore_types::ApiError;

use super::{Connection, READ_REQUEST_COST_BYTES, page_fetch::PageList};
use crate::admission::{DurableRead, PAGES_PER_CLOCK_READ, ReadQueue};

#[derive(Default)]
pub(super) struct Lookups {
    pub queue: ReadQueue,
    /// The read whose lookup has begun, with its pages so far.
    current: Option<Box<(DurableRead, PageList)>>,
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
    pub(super) fn queue_lookup(&mut self, read: DurableRead) -> Result<(), ApiError> {
        self.reserve_queue_entry(self.lookups.queue.get_retained_bytes())?;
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
        let next_read = self.lookups.queue.peek_read()?;
        let is_refused =
            self.refuses_queued_read(next_read.request.database_id, next_read.queue_entry_time);
        let read = self.lookups.queue.pop_read()?;
        self.turn.response_cost_bytes += READ_REQUEST_COST_BYTES;
        if is_refused {
            self.refuse_excess_read(read.request_id);
            return None;
        }
        match self.admit_queued_read(&read, read.get_response_bytes()) {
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
                Ok(None) => {
                    self.turn.record_miss();
                    return self.queue_fetch(read);
                }
                Err(error) => return self.send_error(read.request_id, &error),
            }
            self.turn.record_lookups(1);
        }
        // A cached read says nothing about the queue for the disk.
        if !self.reads.is_window_full {
            self.record_service(&read);
        }
        self.send_pages(&read, &pages);
        self.turn.response_cost_bytes += read.get_response_bytes();
        self.metrics.cached_read_latency.record(read.arrival_time.elapsed(), 1);
    }
}
