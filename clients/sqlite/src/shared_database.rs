//! The state of one database that the connections of a process share.
//!
//! Invariants:
//! - `cache` is `None` only until the first snapshot, and its latest LSN never decreases.
//! - The latest snapshot has every commit that was acknowledged before `confirmation_time`.
//! - No lock is held during a request.

use std::{
    sync::{Arc, Weak, atomic::AtomicBool},
    time::{Duration, Instant},
};

use pagestore_client::{ApiError, ChangeSet, Database, Lsn, VersionQuery, WriterState};
use pagestore_platform::Environment;
use parking_lot::Mutex;

use crate::{
    error::{Error, Result},
    page_cache::{CacheState, Page, PageStore, Snapshot},
    process::Cluster,
    runtime::{BackgroundTask, Runtime},
};

const FEED_POLL_TIMEOUT: Duration = Duration::from_secs(10);
const FEED_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct SharedDatabase {
    cluster: Arc<Cluster>,
    pub remote: Database,
    cache: Mutex<Option<CacheState>>,
    confirmation_time: Mutex<Option<Instant>>,
    feed_follower: Mutex<Weak<BackgroundTask>>,
    /// Whether a connection of this process has the write lock.
    pub is_write_locked: AtomicBool,
    /// Identifies this process in commit reservations.
    pub holder_id: u64,
    /// The epoch and LSN of this process's last commit, if no later one has an unknown outcome.
    pub writer: Mutex<Option<WriterState>>,
}

impl SharedDatabase {
    pub fn new(cluster: Arc<Cluster>, remote: Database) -> Self {
        Self {
            cluster,
            remote,
            cache: Mutex::default(),
            confirmation_time: Mutex::default(),
            feed_follower: Mutex::default(),
            is_write_locked: AtomicBool::new(false),
            holder_id: Environment::system().generate_u64(),
            writer: Mutex::default(),
        }
    }

    pub fn get_runtime(&self) -> &'static Runtime {
        &self.cluster.process.runtime
    }

    pub fn get_store(&self) -> &'static PageStore {
        &self.cluster.process.pages
    }

    pub fn get_page_size(&self) -> usize {
        self.remote.get_page_size().as_usize()
    }

    /// Returns a past version, with its own cache generation that never advances.
    pub fn open_version(&self, query: VersionQuery) -> Result<(Arc<Self>, Snapshot)> {
        let remote = self.remote.clone();
        let version = self.get_runtime().run_task(async move {
            // The content at such an LSN could still change.
            if let VersionQuery::Lsn(lsn) = query
                && lsn > remote.get_known_durable_lsn()
                && let durable_lsn = remote.get_status().await?.durable_lsn
                && lsn > durable_lsn
            {
                let message = format!("lsn {lsn} is above the durable LSN {durable_lsn}");
                return Err(ApiError::lsn_not_durable(message));
            }
            remote.find_version(query).await
        })?;
        let cache = CacheState::new(self.get_store(), version.lsn, version.page_count);
        let snapshot = cache.get_latest_snapshot();
        let database = Self::new(self.cluster.clone(), self.remote.clone());
        *database.cache.lock() = Some(cache);
        Ok((Arc::new(database), snapshot))
    }

    fn get_latest_snapshot(&self) -> Option<Snapshot> {
        self.cache.lock().as_ref().map(CacheState::get_latest_snapshot)
    }

    /// Returns a snapshot with every commit that was acknowledged more than `max_lag` ago.
    pub fn pin_snapshot(self: &Arc<Self>, max_lag: Duration) -> Result<Snapshot> {
        let is_recent = self.confirmation_time.lock().is_some_and(|time| time.elapsed() < max_lag);
        if !is_recent {
            self.get_runtime().run_task(self.clone().confirm_latest_snapshot())?;
        }
        self.get_latest_snapshot().ok_or(Error::Internal("a confirmed database has no snapshot"))
    }

    async fn confirm_latest_snapshot(self: Arc<Self>) -> Result<(), ApiError> {
        let start_time = Instant::now();
        loop {
            if let Some(snapshot) = self.get_latest_snapshot() {
                self.apply_changes(&self.remote.read_changes(snapshot.lsn, Duration::ZERO).await?);
                break;
            }
            let status = self.remote.get_status().await?;
            // Another connection may have stored an older status meanwhile.
            if let cache @ None = &mut *self.cache.lock() {
                let store = self.get_store();
                *cache = Some(CacheState::new(store, status.durable_lsn, status.page_count));
                break;
            }
        }
        let mut confirmation_time = self.confirmation_time.lock();
        *confirmation_time = confirmation_time.max(Some(start_time));
        Ok(())
    }

    /// Makes the next snapshot ask the server if `lsn` is not known here yet.
    pub fn require_lsn(&self, lsn: Lsn) {
        if self.get_latest_snapshot().is_none_or(|snapshot| snapshot.lsn < lsn) {
            *self.confirmation_time.lock() = None;
        }
    }

    /// Applies other processes' commits as they happen, until the last returned handle is dropped.
    pub fn follow_change_feed(self: &Arc<Self>) -> Arc<BackgroundTask> {
        let mut feed_follower = self.feed_follower.lock();
        feed_follower.upgrade().unwrap_or_else(|| {
            let task = Arc::new(self.get_runtime().spawn_background_task(self.clone().poll_feed()));
            *feed_follower = Arc::downgrade(&task);
            task
        })
    }

    async fn poll_feed(self: Arc<Self>) {
        while let Some(snapshot) = self.get_latest_snapshot() {
            match self.remote.read_lagging_changes(snapshot.lsn, FEED_POLL_TIMEOUT).await {
                Ok(changes) => self.apply_changes(&changes),
                // A transaction reports the failure once its `max_lag` is exceeded.
                Err(_) => tokio::time::sleep(FEED_RETRY_DELAY).await,
            }
        }
    }

    fn apply_changes(&self, changes: &ChangeSet) {
        if let Some(cache) = &mut *self.cache.lock() {
            cache.apply_changes(self.get_store(), changes);
        }
    }

    /// Applies a commit of this process, and returns the snapshot at its LSN.
    pub fn apply_commit(&self, changes: &ChangeSet) -> Snapshot {
        let (store, &ChangeSet { lsn, page_count, .. }) = (self.get_store(), changes);
        let mut cache = self.cache.lock();
        let cache = cache.get_or_insert_with(|| CacheState::new(store, lsn, page_count));
        cache.apply_changes(store, changes);
        cache.get_earlier_snapshot(lsn, page_count)
    }

    /// Offers the content that `page` has at `lsn` to the cache.
    pub fn cache_page(&self, lsn: Lsn, page: u64, content: Page) {
        if let Some(cache) = &mut *self.cache.lock() {
            cache.insert_page(self.get_store(), lsn, page, content);
        }
    }

    /// Reads `pages` from the server and caches them.
    pub async fn fetch_pages(
        self: Arc<Self>,
        lsn: Lsn,
        pages: Vec<u64>,
    ) -> Result<Vec<Page>, ApiError> {
        let response = self.remote.read_pages(&pages, lsn).await?;
        let contents: Vec<Page> = response.iter().map(Page::from).collect();
        for (page, content) in pages.into_iter().zip(&contents) {
            self.cache_page(lsn, page, content.clone());
        }
        Ok(contents)
    }
}
