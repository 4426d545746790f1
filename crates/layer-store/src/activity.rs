//! Tells housekeeping which databases have had a request or a task, so that it need not scan the others.
//!
//! Invariant: while `is_check_requested` is set, the database is in the [`CheckQueue`], or housekeeping
//! has taken it from there and has yet to call [`Activity::start_check`].

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use pagestore_types::DatabaseId;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct CheckQueue(Arc<Mutex<Vec<DatabaseId>>>);

impl CheckQueue {
    pub fn take_database_ids(&self) -> Vec<DatabaseId> {
        std::mem::take(&mut self.0.lock())
    }
}

pub struct Activity {
    database_id: DatabaseId,
    queue: CheckQueue,
    has_request: AtomicBool,
    is_check_requested: AtomicBool,
}

impl Activity {
    pub(crate) fn new(database_id: DatabaseId, queue: CheckQueue) -> Self {
        Self { database_id, queue, has_request: false.into(), is_check_requested: false.into() }
    }

    /// All calls between two checks except the first cost one load.
    #[inline]
    pub fn record_request(&self) {
        if !self.has_request() {
            self.has_request.store(true, SeqCst);
            self.request_check();
        }
    }

    /// Returns whether there has been a request since the last check.
    #[inline]
    pub fn has_request(&self) -> bool {
        self.has_request.load(SeqCst)
    }

    pub fn is_check_requested(&self) -> bool {
        self.is_check_requested.load(SeqCst)
    }

    pub fn request_check(&self) {
        if !self.is_check_requested() && !self.is_check_requested.swap(true, SeqCst) {
            self.queue.0.lock().push(self.database_id);
        }
    }

    /// Like [`Self::has_request`], and begins the next period.
    pub fn start_check(&self) -> bool {
        self.is_check_requested.store(false, SeqCst);
        self.has_request.swap(false, SeqCst)
    }
}
