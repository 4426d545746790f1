//! Runs requests on a [`FileSystem`] from many threads, and performs the I/O that they need.
//!
//! Invariants:
//! - The lock is never held during I/O.
//! - A sync succeeds once every request that completed before it is durable. That includes a writeback
//!   only if [`Volume::finish_sync`] performs the sync.
//! - The first failure is permanent: from then on every request and every sync gets `EIO`.

use std::{
    collections::VecDeque,
    num::NonZeroUsize,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::errno::Errno;
use pagestore_client::{Commit, Lsn};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, SetOnce, oneshot},
    task::yield_now,
    time::sleep,
};

use super::{
    Backend,
    read_ahead::{CHUNK_SIZE, ReadAhead},
};
use crate::{
    Result, VolumeError,
    file_system::{
        Abort, DirectoryEntry, Fetch, FileSystem, Outcome, PageCache, SpaceUsage, Transaction,
        format::{InodeNumber, PAGE_SIZE, ROOT_INODE},
    },
};

/// Changes that no sync follows are committed after this time, or at this size.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
const EARLY_COMMIT_SIZE: usize = 512 << 10;
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// The kernel releases a deleted file asynchronously, so `ENOSPC` is final only after this time.
const RELEASE_DELAY: Duration = Duration::from_millis(100);
/// Most overwrites leave a coarse modification time, and thus the inode's page, unchanged.
const TIME_RESOLUTION_NS: i64 = 10_000_000;

pub type RequestResult<T> = Result<T, Errno>;
pub type SyncCallback = Box<dyn FnOnce(RequestResult<()>) + Send>;

struct State {
    file_system: FileSystem,
    /// In LSN order.
    syncs: VecDeque<(Lsn, SyncCallback)>,
    /// Includes the last stored change of a mapping.
    writeback_lsn: Lsn,
    /// The end of the last group of commits that was begun.
    sent_lsn: Lsn,
}

pub struct Volume {
    pub backend: Backend,
    pub runtime: Handle,
    state: Mutex<State>,
    read_ahead: Mutex<ReadAhead>,
    commit_request: Notify,
    /// Signals that a commit has begun or ended.
    commit_progress: Notify,
    failure: SetOnce<VolumeError>,
}

/// Saturates outside the years 1678 to 2261.
pub fn convert_to_nanoseconds(time: SystemTime) -> i64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(duration) => duration.as_nanos().try_into().unwrap_or(i64::MAX),
        Err(error) => -error.duration().as_nanos().try_into().unwrap_or(i64::MAX),
    }
}

fn get_coarse_time_ns() -> i64 {
    convert_to_nanoseconds(SystemTime::now()) / TIME_RESOLUTION_NS * TIME_RESOLUTION_NS
}

impl Volume {
    /// Checks the root directory, and starts tasks that end with the runtime.
    pub async fn start(backend: Backend, cache_size_bytes: u64) -> Result<Arc<Self>> {
        let capacity = NonZeroUsize::MIN.saturating_add(cache_size_bytes as usize / PAGE_SIZE);
        let cache = PageCache::new(capacity, backend.start_lsn, backend.start_page_count);
        let mut file_system = FileSystem::new(cache);
        file_system.set_size_limit(backend.start_size_limit);
        let volume = Arc::new(Self {
            backend,
            runtime: Handle::current(),
            state: Mutex::new(State {
                file_system,
                syncs: VecDeque::new(),
                writeback_lsn: Lsn::ZERO,
                sent_lsn: Lsn::ZERO,
            }),
            read_ahead: Mutex::new(ReadAhead::new(cache_size_bytes)),
            commit_request: Notify::new(),
            commit_progress: Notify::new(),
            failure: SetOnce::new(),
        });
        let listing = volume.execute(|it| it.list_directory(ROOT_INODE, 0)).await;
        volume.describe_result("read the root directory", listing)?;
        volume.spawn_task(volume.clone().store_commits());
        volume.spawn_task(volume.clone().request_periodic_commits());
        volume.spawn_task(volume.clone().reclaim_space());
        volume.spawn_task(volume.clone().poll_status());
        Ok(volume)
    }

    /// Executes `request`, or returns `None` if it would have to wait.
    pub fn try_execute<T>(
        &self,
        request: impl FnOnce(&mut Transaction<'_>) -> Outcome<T>,
    ) -> Option<RequestResult<T>> {
        match self.attempt_step(|it| it.file_system.execute(get_coarse_time_ns(), request)) {
            Ok(result) => Some(Ok(result)),
            Err(Abort::Refused(errno)) if errno != Errno::ENOSPC => Some(Err(errno)),
            Err(_) => None,
        }
    }

    /// Repeats `request` until it has a result. Only the last attempt has an effect.
    pub async fn execute<T>(
        &self,
        request: impl Fn(&mut Transaction<'_>) -> Outcome<T>,
    ) -> RequestResult<T> {
        self.complete_step(|it| it.file_system.execute(get_coarse_time_ns(), &request)).await
    }

    pub async fn list_entries(&self, directory: InodeNumber) -> RequestResult<Vec<DirectoryEntry>> {
        let mut entries = Vec::<DirectoryEntry>::new();
        loop {
            let cursor = entries.last().map_or(0, |entry| entry.next_cursor);
            match self.execute(|it| it.list_directory(directory, cursor)).await? {
                batch if batch.is_empty() => return Ok(entries),
                batch => entries.extend(batch),
            }
        }
    }

    /// Stores the kernel's writeback of a mapping, or defers it until there is space.
    pub async fn write_mapped_pages(
        &self,
        number: InodeNumber,
        offset: u64,
        data: &[u8],
    ) -> RequestResult<()> {
        let mut result = self.execute_writeback(|it| it.write_file(number, offset, data)).await;
        if result == Err(Errno::ENOSPC) {
            result = self.execute(|it| it.defer_write(number, offset, data)).await;
        }
        // No program would learn of the loss.
        result.inspect_err(|&errno| {
            self.record_failure(VolumeError::wrap_io("store the changes of a mapped file")(errno));
        })
    }

    pub async fn store_deferred_pages(&self) -> RequestResult<()> {
        while self.state.lock().file_system.has_deferred_pages() {
            self.execute_writeback(|it| it.store_deferred_page()).await?;
        }
        Ok(())
    }

    async fn execute_writeback<T>(
        &self,
        request: impl Fn(&mut Transaction<'_>) -> Outcome<T>,
    ) -> RequestResult<T> {
        let step = |state: &mut State| {
            let result = state.file_system.execute(get_coarse_time_ns(), &request)?;
            state.writeback_lsn = state.file_system.cache.get_latest_lsn();
            Ok(result)
        };
        self.complete_step(step).await
    }

    /// Calls `callback` once all completed requests are durable.
    pub fn request_sync(&self, callback: impl FnOnce(RequestResult<()>) + Send + 'static) {
        self.wait_for_lsn(self.get_latest_lsn(), Box::new(callback));
    }

    /// Returns the LSN that includes all completed requests.
    pub fn get_latest_lsn(&self) -> Lsn {
        self.state.lock().file_system.cache.get_latest_lsn()
    }

    /// Calls `callback` once `lsn` and all completed writebacks are durable, or with `ENOSPC` if there is
    /// no space for one of them.
    pub fn finish_sync(self: &Arc<Self>, lsn: Lsn, callback: SyncCallback) {
        let state = self.state.lock();
        let (lsn, has_deferred_pages) =
            (lsn.max(state.writeback_lsn), state.file_system.has_deferred_pages());
        drop(state);
        if !has_deferred_pages {
            return self.wait_for_lsn(lsn, callback);
        }
        let volume = self.clone();
        self.runtime.spawn(async move {
            let result = volume.store_deferred_pages().await;
            volume.request_sync(move |synced| callback(synced.and(result)));
        });
    }

    /// Calls `callback` once `lsn` is durable.
    pub fn wait_for_lsn(&self, lsn: Lsn, callback: SyncCallback) {
        let mut state = self.state.lock();
        let cache = &state.file_system.cache;
        let (has_failed, is_open) = (self.has_failed(), lsn > state.sent_lsn);
        if has_failed || lsn <= cache.get_durable_lsn() {
            drop(state);
            return callback(if has_failed { Err(Errno::EIO) } else { Ok(()) });
        }
        let index = state.syncs.partition_point(|sync| sync.0 <= lsn);
        state.syncs.insert(index, (lsn, callback));
        drop(state);
        // An earlier LSN is already in flight.
        if is_open {
            self.commit_request.notify_one();
        }
    }

    pub async fn sync_changes(&self) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.request_sync(|result| _ = sender.send(result));
        self.describe_result("sync the volume", receiver.await.unwrap_or(Err(Errno::EIO)))
    }

    /// Lets a full volume allocate one extent beyond its size limit, unless another change comes first.
    pub async fn allow_extra_extent(&self) -> Result<()> {
        self.sync_changes().await?;
        let page_count = self.state.lock().file_system.compute_next_page_count();
        self.backend.allow_growth(self.get_latest_lsn(), page_count).await?;
        self.state.lock().file_system.set_allowed_page_count(page_count);
        Ok(())
    }

    /// Fetches the content after `range` if the file is being read sequentially. Returns whether `range`
    /// is part of a long scan.
    pub fn start_read_ahead(self: &Arc<Self>, number: InodeNumber, range: &Range<u64>) -> bool {
        let mut read_ahead = self.read_ahead.lock();
        let (next_range, is_scan) =
            (read_ahead.record_read(number, range), read_ahead.is_scanning(number));
        drop(read_ahead);
        if let Some(next_range) = next_range {
            self.prefetch_range(number, next_range);
        }
        is_scan
    }

    fn prefetch_range(self: &Arc<Self>, number: InodeNumber, range: Range<u64>) {
        // The task can outlive the read, and the file must not be reclaimed meanwhile.
        let Some(Ok(_)) = self.try_execute(|it| it.reference_inode(number)) else { return };
        let volume = self.clone();
        self.runtime.spawn(async move {
            let pages = volume.execute(|it| it.list_file_pages(number, range.clone())).await;
            volume.release_inode(number, 1);
            for chunk in pages.unwrap_or_default().chunks(CHUNK_SIZE as usize / PAGE_SIZE) {
                if let Some(fetch) = volume.state.lock().file_system.cache.begin_fetch(chunk) {
                    let volume = volume.clone();
                    tokio::spawn(async move { volume.run_fetch(fetch).await });
                }
            }
        });
    }

    pub fn release_inode(&self, number: InodeNumber, count: u64) {
        self.state.lock().file_system.release_inode(number, count);
    }

    pub fn get_generation(&self, number: InodeNumber) -> u32 {
        self.state.lock().file_system.get_generation(number)
    }

    pub fn has_lost_link(&self, number: InodeNumber) -> bool {
        self.state.lock().file_system.has_lost_link(number)
    }

    pub fn list_referenced_inodes(&self) -> Vec<InodeNumber> {
        self.state.lock().file_system.list_referenced_inodes()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.initialized()
    }

    pub fn get_space_usage(&self) -> SpaceUsage {
        self.state.lock().file_system.get_space_usage()
    }

    pub async fn wait_for_failure(&self) -> VolumeError {
        self.failure.wait().await.clone()
    }

    /// Replaces the `EIO` of a failed volume by its cause.
    pub fn describe_result<T>(&self, action: &str, result: RequestResult<T>) -> Result<T> {
        let result = result.map_err(VolumeError::wrap_io(action));
        result.map_err(|error| self.failure.get().cloned().unwrap_or(error))
    }

    pub fn record_failure(&self, error: VolumeError) {
        _ = self.failure.set(error);
        let syncs = std::mem::take(&mut self.state.lock().syncs);
        syncs.into_iter().for_each(|(_, callback)| callback(Err(Errno::EIO)));
        self.commit_progress.notify_waiters();
    }

    fn spawn_task(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        let volume = self.clone();
        tokio::spawn(async move { task.await.map_err(|error| volume.record_failure(error)) });
    }

    fn attempt_step<T>(&self, step: impl FnOnce(&mut State) -> Outcome<T>) -> Outcome<T> {
        if self.failure.initialized() {
            return Err(Errno::EIO.into());
        }
        let mut state = self.state.lock();
        let previous_size = state.file_system.cache.get_open_commit_size();
        let outcome = step(&mut state);
        let size = state.file_system.cache.get_open_commit_size();
        drop(state);
        if (previous_size..size).contains(&EARLY_COMMIT_SIZE) {
            self.commit_request.notify_one();
        }
        outcome
    }

    async fn complete_step<T>(&self, step: impl Fn(&mut State) -> Outcome<T>) -> RequestResult<T> {
        let mut has_awaited_release = false;
        loop {
            let commit_progress = self.commit_progress.notified();
            let abort = match self.attempt_step(&step) {
                Ok(result) => return Ok(result),
                Err(abort) => abort,
            };
            match abort {
                Abort::Refused(Errno::ENOSPC)
                    if !has_awaited_release && self.has_unreclaimed_files() =>
                {
                    has_awaited_release = true;
                    sleep(RELEASE_DELAY).await;
                }
                Abort::Refused(errno) => return Err(errno),
                Abort::Damaged(reason) => self.record_failure(VolumeError::Damaged(reason)),
                Abort::NeedsPages(pages) => self.fetch_pages(&pages).await,
                Abort::NeedsCommit => {
                    self.commit_request.notify_one();
                    commit_progress.await;
                }
                Abort::NeedsExtent | Abort::NeedsTrim(_) => yield_now().await,
            }
        }
    }

    pub fn has_unreclaimed_files(&self) -> bool {
        self.state.lock().file_system.has_unreclaimed_files()
    }

    async fn fetch_pages(&self, pages: &[u64]) {
        let (other_fetch, own_fetch) = {
            let cache = &mut self.state.lock().file_system.cache;
            (cache.find_fetch(pages), cache.begin_fetch(pages))
        };
        if let Some(fetch) = own_fetch {
            self.run_fetch(fetch).await;
        }
        if let Some(signal) = other_fetch {
            signal.wait().await;
        }
    }

    async fn run_fetch(&self, fetch: Fetch) {
        let result = tokio::select! {
            result = self.backend.read_pages(&fetch.pages, fetch.lsn) => result,
            error = self.wait_for_failure() => Err(error),
        };
        let contents = result.map_err(|error| self.record_failure(error)).unwrap_or_default();
        self.state.lock().file_system.cache.end_fetch(fetch, contents);
    }

    /// Sends one group of commits at a time, so the next one serves all syncs that arrive meanwhile.
    async fn store_commits(self: Arc<Self>) -> Result<()> {
        loop {
            self.commit_request.notified().await;
            if self.failure.initialized() {
                return Ok(());
            }
            let (commits, last_header, previous_page_count, dirty_pages) = {
                let State { file_system, sent_lsn, .. } = &mut *self.state.lock();
                let commits = file_system.begin_commits();
                let Some(last_header) = commits.last().map(Commit::get_header) else { continue };
                *sent_lsn = last_header.lsn;
                let cache = &file_system.cache;
                let dirty_pages = self.backend.is_past_version().then(|| cache.list_dirty_pages());
                (
                    commits,
                    last_header,
                    cache.get_durable_page_count(),
                    dirty_pages.unwrap_or_default(),
                )
            };
            self.commit_progress.notify_waiters();
            let (lsn, requested_page_count) = (last_header.lsn, last_header.page_count);
            let page_count =
                self.backend.store_commits(commits, previous_page_count, dirty_pages).await?;
            let syncs: Vec<_> = {
                let State { file_system, syncs, .. } = &mut *self.state.lock();
                file_system.cache.end_commits(lsn, page_count);
                if page_count < requested_page_count {
                    file_system.set_allowed_page_count(0);
                    file_system.set_size_limit(Some(page_count * PAGE_SIZE as u64));
                }
                syncs.drain(..syncs.partition_point(|sync| sync.0 <= lsn)).collect()
            };
            syncs.into_iter().for_each(|(_, callback)| callback(Ok(())));
            self.commit_progress.notify_waiters();
        }
    }

    async fn request_periodic_commits(self: Arc<Self>) -> Result<()> {
        loop {
            let lsn = self.state.lock().file_system.cache.get_latest_lsn();
            sleep(COMMIT_INTERVAL / 2).await;
            // While syncs cause commits, another commit would only delay one of them.
            if self.state.lock().file_system.cache.get_durable_lsn() < lsn {
                self.commit_request.notify_one();
            }
        }
    }

    async fn reclaim_space(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(COMMIT_INTERVAL).await;
            while self.has_unreclaimed_files()
                && self.complete_step(|it| it.file_system.reclaim_space()).await == Ok(true)
            {
                yield_now().await;
            }
            _ = self.store_deferred_pages().await;
        }
    }

    /// Notices a fence, a deletion or a revocation while the volume is idle, and changes of the size limit.
    async fn poll_status(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(EPOCH_CHECK_INTERVAL).await;
            let status = self.backend.confirm_epoch().await?;
            if !self.backend.is_past_version() {
                self.state.lock().file_system.set_size_limit(status.limits.max_size_bytes);
            }
        }
    }
}
