//! The reads that wait for the reactor to look their pages up in memory.
//!
//! Under overload the queue of a connection must be here and not in its socket, where requests have
//! no age and cannot overtake each other.

use pagestore_types::ApiError;

use super::{DurableRead, ReadLookup, look_up_pages, page_fetch::PageList};
use crate::{
    admission::{PAGES_PER_CLOCK_READ, ReadStage::Lookup},
    connection::{Connection, READ_REQUEST_COST_BYTES},
};

/// A load from memory takes about as long as the lookup of this many cached pages.
const PREFETCH_DISTANCE: usize = 2;

impl Connection {
    pub(super) fn queue_lookup(&mut self, read: DurableRead) -> Result<(), ApiError> {
        self.reserve_queue_entry(self.reads.queue.get_retained_bytes(Lookup))?;
        self.reads.queue.push_read(Lookup, read);
        Ok(())
    }

    #[inline]
    pub(in crate::connection) fn continue_lookups(&mut self) {
        while self.reads.count_lookups() > 0 && self.has_quantum_left() {
            let current = self.reads.partial_lookup.take().map(|current| *current);
            if let Some((read, pages)) = current.or_else(|| self.start_next_lookup()) {
                self.continue_lookup(read, pages);
            }
        }
    }

    /// Returns `None` if the next read is refused.
    fn start_next_lookup(&mut self) -> Option<(DurableRead, PageList)> {
        let is_refused = self.reads.queue.refuses_next_read(Lookup, self.turn.start_time);
        let read = self.reads.queue.pop_read(Lookup)?;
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
        if read.is_short() {
            return self.look_up_short_read(read);
        }
        pages.reserve_exact(read.request.pages.len() - pages.len());
        while let Some(&page) = read.request.pages.get(pages.len()) {
            if pages.len() >= PAGES_PER_CLOCK_READ && !self.has_quantum_left() {
                self.reads.partial_lookup = Some(Box::new((read, pages)));
                return;
            }
            if let Some(&later_page) = read.request.pages.get(pages.len() + PREFETCH_DISTANCE) {
                read.replica.get_view().prefetch_page(later_page);
            }
            match read.replica.get_view().try_read_page(page, read.request.lsn) {
                Ok(Some(content)) => pages.push(content),
                Ok(None) => {
                    self.turn.record_miss();
                    return self.queue_fetch(read, None);
                }
                Err(error) => return self.fail_read(read, error),
            }
            self.turn.record_lookups(1);
        }
        self.finish_lookup(&read, &pages);
    }

    fn look_up_short_read(&mut self, read: DurableRead) {
        let lookup = look_up_pages(&read.replica, &read.request);
        self.turn.record_lookups(read.request.pages.len());
        match lookup {
            Ok(ReadLookup::Hit(pages)) => self.finish_lookup(&read, &pages),
            Ok(lookup) => {
                self.turn.record_miss();
                self.queue_fetch(read, Some(lookup));
            }
            Err(error) => self.fail_read(read, error),
        }
    }

    fn finish_lookup(&mut self, read: &DurableRead, pages: &PageList) {
        // A cached read says nothing about the queue for the disk.
        if !self.reads.window.is_full {
            self.reads.queue.record_service(read, self.turn.start_time);
        }
        self.send_pages(read, pages);
        self.turn.response_cost_bytes += read.get_response_bytes();
        self.metrics.cached_read_latency.record(read.arrival_time.elapsed(), 1);
    }
}
