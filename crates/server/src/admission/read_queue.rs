//! A queue of reads in which the databases of one connection are served round robin.

use std::{collections::VecDeque, sync::Arc};

use pagestore_protocol::{ReadRequest, RequestId};
use pagestore_storage::Attachment;
use pagestore_types::DatabaseId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// The fetch of a page holds a future, an index block and a disk buffer, however small the page is.
const MIN_PAGE_FETCH_BYTES: usize = 8 << 10;

/// A read whose `request.lsn` is durable in `attachment`.
pub(crate) struct DurableRead {
    pub request_id: RequestId,
    pub arrival_time: Instant,
    /// When it became ready for its lookup, by the clock of the connection's load shedder.
    pub queue_entry_time: Instant,
    pub request: ReadRequest,
    pub attachment: Arc<Attachment>,
}

impl DurableRead {
    pub fn get_response_bytes(&self) -> usize {
        self.request.pages.len() * self.attachment.get_page_size().as_usize()
    }

    pub fn get_fetch_bytes(&self) -> usize {
        self.get_response_bytes().max(self.request.pages.len() * MIN_PAGE_FETCH_BYTES)
    }
}

/// The queued reads of one database, of which there is at least one.
#[derive(Clone, Copy)]
pub(crate) struct QueueSummary {
    pub database_id: DatabaseId,
    pub read_count: usize,
    pub oldest_entry_time: Instant,
}

impl QueueSummary {
    /// Returns `None` if none of `queues` has a read of `database_id`.
    #[inline]
    pub fn from_queues<const N: usize>(
        database_id: DatabaseId,
        queues: [&ReadQueue; N],
    ) -> Option<Self> {
        let queues = queues.map(|queue| queue.queues.get(&database_id));
        let queues = queues.iter().flatten();
        let oldest_entry_time = queues.clone().map(|reads| reads[0].queue_entry_time).min()?;
        let read_count = queues.map(|reads| reads.len()).sum();
        Some(Self { database_id, read_count, oldest_entry_time })
    }
}

/// Invariant: `order` lists each key of `queues` once, and none of `queues` is empty.
#[derive(Default)]
pub(crate) struct ReadQueue {
    queues: FxHashMap<DatabaseId, VecDeque<DurableRead>>,
    order: VecDeque<DatabaseId>,
    read_count: usize,
    page_count: usize,
}

impl ReadQueue {
    pub fn count_reads(&self) -> usize {
        self.read_count
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.read_count * size_of::<DurableRead>() + self.page_count * size_of::<u64>()
    }

    pub fn push_read(&mut self, read: DurableRead) {
        let queue = self.queues.entry(read.request.database_id).or_default();
        if queue.is_empty() {
            self.order.push_back(read.request.database_id);
        }
        self.read_count += 1;
        self.page_count += read.request.pages.len();
        queue.push_back(read);
    }

    pub fn peek_read(&self) -> Option<&DurableRead> {
        self.queues.get(self.order.front()?)?.front()
    }

    #[inline]
    pub fn pop_read(&mut self) -> Option<DurableRead> {
        let database_id = self.order.pop_front()?;
        let queue = self.queues.get_mut(&database_id)?;
        let read = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&database_id);
        } else {
            self.order.push_back(database_id);
        }
        self.read_count -= 1;
        self.page_count -= read.request.pages.len();
        Some(read)
    }
}
