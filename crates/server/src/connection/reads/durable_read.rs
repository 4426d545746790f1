//! A read at a durable LSN, and the wait for its attachment and LSN that precedes it.

use std::sync::Arc;

use futures::future::BoxFuture;
use pagestore_protocol::{ReadRequest, RequestId};
use pagestore_storage::{Attachment, Replica};
use pagestore_types::{ApiError, DatabaseId, Lsn};
use tokio::time::Instant;

use crate::{
    admission::{PAGES_PER_CLOCK_READ, QueuedRead},
    settings::get_wait_timeout,
};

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
}

impl DurableRead {
    /// Returns whether its pages are looked up without interruption.
    pub fn is_short(&self) -> bool {
        self.request.pages.len() <= PAGES_PER_CLOCK_READ
    }

    pub fn get_response_bytes(&self) -> usize {
        self.request.pages.len() * self.replica.get_page_size().as_usize()
    }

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
    let queue_entry_time = arrival_time;
    Ok(DurableRead { request_id, arrival_time, queue_entry_time, request, requested_lsn, replica })
}
