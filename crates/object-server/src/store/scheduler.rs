//! Keeps large transfers from delaying small writes in the queue of the disk.
//!
//! A commit waits for a small write, while nothing waits for one piece of a layer. Large transfers
//! therefore have a bounded number of pieces in flight, and a piece yields to small writes for a
//! bounded time. See `journal/object-server-write-path.md`.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::Semaphore;

/// A read or write up to this size is one disk request and never waits for other objects.
pub(super) const MAX_SMALL_TRANSFER_SIZE: u64 = 2 << 20;
/// Larger transfers are split into pieces of this size.
pub(super) const BULK_PIECE_SIZE: usize = 512 << 10;
/// Bounds the wait of a piece, so that continuous small writes cannot starve large transfers.
const MAX_PIECE_DELAY: Duration = Duration::from_millis(1);

pub(super) struct DiskScheduler {
    bulk_permits: Semaphore,
    small_write_count: Mutex<usize>,
    small_writes_done: Condvar,
}

impl DiskScheduler {
    pub fn new(bulk_io_depth: usize) -> Self {
        Self {
            bulk_permits: Semaphore::new(bulk_io_depth),
            small_write_count: Mutex::new(0),
            small_writes_done: Condvar::new(),
        }
    }

    pub fn run_small_write<T>(&self, write: impl FnOnce() -> T) -> T {
        *self.small_write_count.lock() += 1;
        let result = write();
        let mut count = self.small_write_count.lock();
        *count -= 1;
        if *count == 0 {
            self.small_writes_done.notify_all();
        }
        result
    }

    /// Concurrent transfers take turns in FIFO order.
    pub async fn run_bulk_piece<T>(&self, transfer: impl FnOnce() -> T) -> T {
        let _permit = self.bulk_permits.acquire().await;
        self.small_writes_done.wait_while_for(
            &mut self.small_write_count.lock(),
            |count| *count > 0,
            MAX_PIECE_DELAY,
        );
        transfer()
    }
}
