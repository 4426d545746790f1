//! A read at a durable LSN, and the wait for its attachment and LSN that precedes it.

use std::sync::Arc;

use futures::future::BoxFuture;
use pagestore_protocol::{Pages, ReadRequest, RequestId};
use pagestore_storage::{Attachment, Replica};
use pagestore_types::{ApiError, DatabaseId, Lsn, PageSize};
use tokio::time::Instant;

use crate::{admission::QueuedRead, connection::output::SendBuffer, settings::get_wait_timeout};

/// The fetch of a page holds a future, an index block and a disk buffer, however small the page is.
const MIN_PAGE_FETCH_BYTES: usize = 8 << 10;

/// A read whose `request.lsn` is durable in `replica`.
pub(in crate::connection) struct DurableRead {
    pub request_id: RequestId,
    pub arrival_time: Instant,
    /// When it became ready for its lookup, by the clock of the read queue.
    pub queue_entry_time: Instant,
    pub request: ReadRequest,
    /// The client's LSN. `request.lsn` is a lower one if `not_modified_since` has saved a wait.
    pub requested_lsn: Lsn,
    pub replica: Replica,
    pub page_size: PageSize,
    /// Whether it has waited for an attach, its LSN or the fetch window.
    pub has_waited: bool,
}

impl DurableRead {
    #[inline]
    pub fn new(
        request_id: RequestId,
        arrival_time: Instant,
        request: ReadRequest,
        replica: Replica,
    ) -> Self {
        Self {
            request_id,
            arrival_time,
            queue_entry_time: arrival_time,
            requested_lsn: request.lsn,
            request,
            page_size: replica.get_page_size(),
            replica,
            has_waited: false,
        }
    }

    #[inline]
    pub fn encode_prefix(&self) -> [u8; Pages::PREFIX_BYTES] {
        let ReadRequest { lsn, pages, .. } = &self.request;
        Pages::encode_prefix(self.request_id, *lsn, self.page_size, pages.len())
    }

    /// Completes the response whose pages are in the content space of `buffer`.
    #[inline]
    pub fn push_response(&self, buffer: &mut SendBuffer) {
        buffer.push_response(self.encode_prefix(), self.get_response_bytes());
    }

    #[inline]
    pub fn get_response_bytes(&self) -> usize {
        self.request.pages.len() * self.page_size.as_usize()
    }

    #[inline]
    pub fn get_fetch_bytes(&self) -> usize {
        self.get_response_bytes().max(self.request.pages.len() * MIN_PAGE_FETCH_BYTES)
    }
}

impl QueuedRead for DurableRead {
    fn get_database_id(&self) -> DatabaseId {
        self.request.database_id
    }

    fn get_entry_time(&self) -> Instant {
        self.queue_entry_time
    }

    fn count_pages(&self) -> usize {
        self.request.pages.len()
    }

    fn get_retained_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.request.pages[..])
    }
}

pub(super) enum ReadSource {
    Replica(Replica),
    /// The database has no active attachment yet.
    Attach(BoxFuture<'static, Result<Arc<Attachment>, ApiError>>),
}

impl ReadSource {
    pub fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Replica(_) => 0,
            Self::Attach(future) => size_of_val(&**future),
        }
    }
}

pub(super) async fn wait_until_durable(
    source: ReadSource,
    request_id: RequestId,
    arrival_time: Instant,
    mut request: ReadRequest,
) -> Result<DurableRead, ApiError> {
    let replica = match source {
        ReadSource::Replica(replica) => replica,
        ReadSource::Attach(attach) => Replica::Owner(attach.await?),
    };
    let timeout = get_wait_timeout(request.timeout_ms).saturating_sub(arrival_time.elapsed());
    let requested_lsn = request.lsn;
    request.lsn = replica
        .get_view()
        .wait_for_lsn(&request.pages, request.lsn, request.not_modified_since, timeout)
        .await?;
    let read = DurableRead::new(request_id, arrival_time, request, replica);
    Ok(DurableRead { requested_lsn, has_waited: true, ..read })
}
