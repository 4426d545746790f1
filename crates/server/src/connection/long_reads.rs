//! Reads of many pages, which are looked up in memory over several turns.
//!
//! A page may need a replay, so its size says little about its cost. These lookups are therefore
//! limited by time. They have their own queue, so that a stuck fetch delays none of them.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use pagestore_types::ApiError;

use super::{
    Connection,
    reads::{DurableRead, ReadEvent},
};

/// A read of up to this many pages is looked up at once.
pub(super) const MAX_SHORT_PAGE_COUNT: usize = 32;
/// Lookups stop this long after the start of a turn.
const TIME_SLICE: Duration = Duration::from_micros(100);
const PAGES_PER_CLOCK_READ: usize = 8;

#[derive(Default)]
pub(super) struct LongReads {
    pub queue: VecDeque<DurableRead>,
    /// The pages so far of the first read.
    pages: Vec<Bytes>,
}

impl LongReads {
    pub fn get_retained_bytes(&self) -> usize {
        self.pages.first().map_or(0, |page| page.len() * self.pages.len())
    }

    /// Looks up the next pages of `read`. Returns whether they were all in memory.
    fn look_up_pages(&mut self, read: &DurableRead) -> Result<bool, ApiError> {
        for &page in read.request.pages[self.pages.len()..].iter().take(PAGES_PER_CLOCK_READ) {
            match read.attachment.try_read_page(page, read.request.lsn)? {
                Some(content) => self.pages.push(content),
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}

impl Connection {
    pub(super) fn continue_long_reads(&mut self) {
        while self.has_quantum_left()
            && let Some(read) = self.long_reads.queue.pop_front()
        {
            match self.long_reads.look_up_pages(&read) {
                Ok(true) if self.long_reads.pages.len() < read.request.pages.len() => {
                    self.long_reads.queue.push_front(read);
                }
                outcome => self.finish_long_read(read, outcome),
            }
            if self.turn_start.elapsed() >= TIME_SLICE {
                return;
            }
        }
    }

    fn finish_long_read(&mut self, read: DurableRead, outcome: Result<bool, ApiError>) {
        let pages = std::mem::take(&mut self.long_reads.pages);
        match outcome {
            Ok(true) => {
                let page_size = read.attachment.get_page_size();
                self.output.push_pages(read.request_id, read.request.lsn, page_size, &pages);
                self.turn_cost_bytes += read.get_response_bytes();
                self.metrics.cached_read_latency.record(read.arrival_time.elapsed(), 1);
            }
            Ok(false) => self.handle_read_event(ReadEvent::Durable(read)),
            Err(error) => self.send_error(read.request_id, &error),
        }
    }
}
