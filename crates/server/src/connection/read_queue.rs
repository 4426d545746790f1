//! A queue of reads in which the databases of one connection are served round robin.

use std::collections::VecDeque;

use pagestore_types::DatabaseId;
use rustc_hash::FxHashMap;

use super::reads::DurableRead;

/// Invariant: `order` lists each key of `queues` once, and none of `queues` is empty.
#[derive(Default)]
pub(super) struct ReadQueue {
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

    /// Returns the reads of one database, oldest first.
    pub fn get_database_queue(&self, database_id: DatabaseId) -> Option<&VecDeque<DurableRead>> {
        self.queues.get(&database_id)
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

    /// Returns the reads of the database that is served next.
    pub fn get_next_queue(&self) -> Option<&VecDeque<DurableRead>> {
        self.queues.get(self.order.front()?)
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
