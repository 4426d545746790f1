//! The state that the FUSE thread shares with the supervisor, and the rule for when requests are answered.
//!
//! Invariant: the mount gives no answer once a successor can have started. Requests wait while the lease has
//! expired, no cache timeout exceeds the lease, and a clean end first empties the kernel's cache.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use fuser::{INodeNo, Notifier};
use nix::errno::Errno;
use tokio::{sync::RwLock, time::sleep};

use super::{
    callers::{Caller, Callers},
    replayed_links::ReplayedLinks,
    writeback::Writeback,
};
use crate::{
    file_system::format::{InodeNumber, ROOT_INODE},
    storage::{CACHE_TIMEOUT, RequestResult, Volume},
};

const PAST_VERSION_CACHE_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Instance {
    pub volume: Arc<Volume>,
    pub callers: Callers,
    pub writeback: Writeback,
    pub replayed_links: ReplayedLinks,
    notifier: Notifier,
    is_closed: AtomicBool,
    /// Each request in [`Self::run_request`] has a read lock.
    requests: RwLock<()>,
}

impl Instance {
    pub fn new(volume: Arc<Volume>, callers: Callers, notifier: Notifier) -> Self {
        let writeback = Writeback::new(volume.clone());
        Self {
            volume,
            callers,
            writeback,
            replayed_links: ReplayedLinks::default(),
            notifier,
            is_closed: false.into(),
            requests: RwLock::default(),
        }
    }

    pub fn get_cache_timeout(&self) -> Duration {
        let backend = &self.volume.backend;
        if self.is_closed.load(Ordering::SeqCst) {
            Duration::ZERO
        } else if backend.is_past_version() {
            PAST_VERSION_CACHE_TIMEOUT
        } else {
            backend.get_remaining_lease().min(CACHE_TIMEOUT)
        }
    }

    /// Returns whether a request of `thread_id` may be executed at once.
    pub fn may_answer(&self, thread_id: u32) -> bool {
        !self.is_closed.load(Ordering::SeqCst)
            && (!self.volume.backend.get_remaining_lease().is_zero()
                || self.callers.classify_thread(thread_id) == Caller::Guard)
    }

    /// Runs a request of `thread_id` once it may be answered.
    pub async fn run_request<T>(
        &self,
        thread_id: u32,
        request: impl Future<Output = RequestResult<T>>,
    ) -> RequestResult<T> {
        let _lock = self.requests.read().await;
        while !self.may_answer(thread_id) {
            if self.is_closed.load(Ordering::SeqCst) || self.volume.has_failed() {
                return Err(Errno::EIO);
            }
            sleep(LEASE_POLL_INTERVAL).await;
        }
        request.await
    }

    /// Refuses all later requests, and waits for the earlier ones.
    pub async fn close_mount(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        drop(self.requests.write().await);
    }

    /// Keeps the kernel from storing the attributes in the replies to its pending lookups and `stat` calls.
    /// Their callers still get them. This waits for no page and no request.
    pub fn invalidate_attributes(&self, number: InodeNumber) {
        // It fails if the kernel does not have the inode.
        _ = self.notifier.inval_inode(INodeNo(number.into()), -1, 0);
    }

    /// Removes all attributes and pages from the kernel's cache. The kernel waits for the pages of requests,
    /// so call it only once all of them are answered without I/O.
    pub fn invalidate_kernel_cache(&self) {
        for number in self.volume.list_referenced_inodes().into_iter().chain([ROOT_INODE]) {
            // It fails if the kernel has just released the inode.
            _ = self.notifier.inval_inode(INodeNo(number.into()), 0, 0);
        }
    }
}
