//! The reads with pages that neither memory nor an open local file can supply, or whose replay is long.

use std::sync::Arc;

use pagestore_types::ApiError;

use super::{
    DurableRead, ReadEvent,
    page_fetch::{PageList, fetch_pages},
};
use crate::{
    admission::{PAGE_POLL_COST_BYTES, PollQuota},
    connection::{Connection, Event},
};

/// Starting the fetch of a page costs a reactor about as much as sending this many bytes.
const PAGE_FETCH_COST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct FetchFutures {
    /// Shared with the futures. `None` if the slice began without any, and has started none.
    poll_quota: Option<Arc<PollQuota>>,
    /// The previous slice used up that quota. Further reads stay queued, where they can be refused.
    pub has_unpolled_fetches: bool,
}

impl FetchFutures {
    #[inline]
    pub fn start_slice(&mut self, quantum_bytes: usize) {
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
    /// Fetches the empty ones of `pages`. The future takes over the read's part of the fetch window.
    #[cold]
    pub(super) fn start_fetch_future(&mut self, read: DurableRead, pages: PageList) {
        self.metrics.count_slow_read();
        let missing_count = pages.iter().filter(|page| page.is_empty()).count();
        self.slice.response_cost_bytes += missing_count * PAGE_FETCH_COST_BYTES;
        self.reads.window.fetch_count += 1;
        self.reads.window.charged_bytes += read.get_fetch_bytes();
        let quota = self.reads.futures.share_poll_quota(self.slice.quantum_bytes);
        let is_overloaded = self.reads.queue.is_overloaded(read.request.database_id);
        self.pending.push(Box::pin(async move {
            let fetch = fetch_pages(&read.replica, &read.request, pages, &quota, is_overloaded);
            let result = fetch.await;
            Event::Read(ReadEvent::Fetched(read, result))
        }));
    }

    pub(super) fn finish_fetch(&mut self, read: DurableRead, result: Result<PageList, ApiError>) {
        self.reads.window.fetch_count -= 1;
        self.reads.window.charged_bytes -= read.get_fetch_bytes();
        match result {
            Ok(pages) => self.send_pages(&read, pages, true),
            Err(error) => self.fail_read(read, error),
        }
    }
}
