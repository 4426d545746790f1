//! One database, as the connections of a process that have the same token see it.
//!
//! Invariants:
//! - The latest snapshot has every commit that was acknowledged before `confirmation_time`.
//! - Handles with different tokens share cached pages, but never a confirmation or a request, so a
//!   server authorizes each transaction's own token. Within `max_lag`, it has done so for the same
//!   version.
//! - A page from a new network connection is used only once its history is known to be current.
//! - No lock is held during a request.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pagestore_client::{
    ChangeQuery, ChangeSet, Database, DatabaseStatus, ErrorCode, Lsn, VersionQuery, WriterEpoch,
};
use pagestore_platform::sync::Mutex;

use crate::{
    error::{Error, Result},
    page_cache::{CacheState, History, Page, PageStore, Snapshot},
    runtime::{BackgroundTask, Runtime},
    shared_client::SharedClient,
    snapshot_holds::SnapshotHolds,
};

const FEED_POLL_TIMEOUT: Duration = Duration::from_secs(10);
const FEED_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A larger response is copied to the cache outside the event loop, which receives the next meanwhile.
const MAX_INLINE_COPY_BYTES: usize = 256 << 10;

/// The epoch and LSN of a commit of this process, and when it was acknowledged.
pub type LastCommit = Mutex<Option<((WriterEpoch, Lsn), Instant)>>;

/// A writer epoch that this process has opened.
#[derive(Clone, Copy)]
pub struct OwnedEpoch {
    pub epoch: WriterEpoch,
    /// No commit above this LSN has been sent with the epoch.
    pub sent_lsn: Lsn,
}

#[derive(Default)]
struct RewindBound {
    /// No rewind has a higher LSN.
    max_lsn: Lsn,
    /// Whether the last change set had no `max_rewind_lsn`, as before `cluster finalize`.
    is_unreported: bool,
}

impl RewindBound {
    /// Without a `max_rewind_lsn`, each commit of another writer, up to `foreign_lsn`, may be a rewind.
    fn record_changes(&mut self, max_rewind_lsn: Lsn, foreign_lsn: Option<Lsn>) {
        let was_unreported =
            std::mem::replace(&mut self.is_unreported, max_rewind_lsn == Lsn::ZERO);
        let unreported_lsn = foreign_lsn.filter(|_| was_unreported || self.is_unreported);
        self.max_lsn = self.max_lsn.max(max_rewind_lsn).max(unreported_lsn.unwrap_or_default());
    }
}

/// What the handles of one database share.
pub struct SharedDatabase {
    runtime: &'static Runtime,
    store: &'static PageStore,
    cache: Mutex<CacheState>,
    pub owned_epoch: Mutex<Option<OwnedEpoch>>,
    /// The holder that got the write lock last. It is accessed under the lock of `owned_epoch`.
    pub last_holder_id: AtomicU64,
    /// It is written under the lock of `cache`.
    rewinds: Mutex<RewindBound>,
    /// Is also shared with handles that name the cluster differently.
    last_commit: Arc<LastCommit>,
}

impl SharedDatabase {
    pub fn new(
        runtime: &'static Runtime,
        store: &'static PageStore,
        status: &DatabaseStatus,
        last_commit: Arc<LastCommit>,
    ) -> Self {
        let cache =
            CacheState::new(store, status.durable_lsn, status.page_count, status.writer_epoch);
        Self {
            runtime,
            store,
            cache: Mutex::new(cache),
            owned_epoch: Mutex::default(),
            last_holder_id: AtomicU64::default(),
            rewinds: Mutex::default(),
            last_commit,
        }
    }
}

/// The version from which a request asks for changes.
#[derive(Clone, Copy)]
pub struct BaseVersion {
    pub snapshot: Snapshot,
    /// `None` if no epoch has been opened.
    pub epoch: Option<WriterEpoch>,
    request_time: Instant,
}

pub struct DatabaseHandle {
    pub shared: Arc<SharedDatabase>,
    pub remote: Database,
    pub holds: Arc<SnapshotHolds>,
    /// Keeps the client available for other databases with the same credentials.
    pub client: Arc<SharedClient>,
    confirmation_time: Mutex<Option<Instant>>,
    /// The latest version that a server has reported to this token.
    authorized_version: Mutex<(History, Lsn)>,
    /// The connection count of `remote` when a server last reported changes.
    verified_connection_count: AtomicU64,
    feed_follower: Mutex<Weak<BackgroundTask>>,
}

impl DatabaseHandle {
    pub fn new(
        shared: Arc<SharedDatabase>,
        client: Arc<SharedClient>,
        remote: Database,
        retention_s: Option<u64>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared,
            holds: SnapshotHolds::new(remote.clone(), retention_s),
            verified_connection_count: AtomicU64::new(remote.get_connection_count()),
            remote,
            client,
            confirmation_time: Mutex::default(),
            authorized_version: Mutex::default(),
            feed_follower: Mutex::default(),
        })
    }

    pub fn get_runtime(&self) -> &'static Runtime {
        self.shared.runtime
    }

    pub fn get_store(&self) -> &'static PageStore {
        self.shared.store
    }

    pub fn get_page_size(&self) -> usize {
        self.remote.get_page_size().as_usize()
    }

    pub fn get_latest_snapshot(&self) -> Snapshot {
        self.shared.cache.lock().get_latest_snapshot()
    }

    pub fn get_base_version(&self) -> BaseVersion {
        let cache = self.shared.cache.lock();
        let epoch = Some(cache.get_epoch()).filter(|epoch| *epoch != WriterEpoch::ZERO);
        BaseVersion { snapshot: cache.get_latest_snapshot(), epoch, request_time: Instant::now() }
    }

    /// Returns the latest snapshot if it has this process's commits, and every other commit that
    /// was acknowledged more than `max_lag` ago.
    pub fn find_recent_snapshot(&self, max_lag: Duration) -> Option<Snapshot> {
        let confirmation_time =
            self.confirmation_time.lock().filter(|time| time.elapsed() < max_lag)?;
        let last_commit = *self.shared.last_commit.lock();
        let cache = self.shared.cache.lock();
        let snapshot = cache.get_latest_snapshot();
        let has_last_commit = last_commit.is_none_or(|((epoch, lsn), time)| {
            time < confirmation_time || (epoch <= cache.get_epoch() && lsn <= snapshot.lsn)
        });
        let is_authorized = (snapshot.history, snapshot.lsn) <= *self.authorized_version.lock();
        (has_last_commit && is_authorized).then_some(snapshot)
    }

    fn record_authorized_version(&self, base: Snapshot, changes: &ChangeSet) {
        let mut version = self.authorized_version.lock();
        *version = (base.history, changes.lsn).max(*version);
    }

    /// Returns a snapshot with every commit that was acknowledged before the call.
    pub async fn confirm_snapshot(self: Arc<Self>) -> Result<Snapshot> {
        while !self.read_changes(Duration::ZERO, false).await? {}
        Ok(self.get_latest_snapshot())
    }

    pub async fn open_version(self: Arc<Self>, query: VersionQuery) -> Result<Snapshot> {
        let latest = self.clone().confirm_snapshot().await?;
        let version = self.remote.select_version(Some(query)).await?;
        Ok(latest.create_past_version(self.get_store(), version.lsn, version.page_count))
    }

    async fn read_changes(&self, timeout: Duration, may_lag: bool) -> Result<bool> {
        let base = self.get_base_version();
        let query =
            ChangeQuery { after_lsn: base.snapshot.lsn, after_epoch: base.epoch, timeout, may_lag };
        Ok(self.apply_changes(base, &self.remote.query_changes(query).await?, !may_lag))
    }

    /// Returns `false` if `base` belongs to a discarded history, so that nothing was learned.
    pub fn apply_changes(
        &self,
        base: BaseVersion,
        changes: &ChangeSet,
        is_confirmed: bool,
    ) -> bool {
        let own_epoch = self.shared.last_commit.lock().map(|((epoch, _), _)| epoch);
        let mut cache = self.shared.cache.lock();
        if cache.get_latest_snapshot().history != base.snapshot.history {
            return false;
        }
        // Every restore closes the connection. Without a reconnection, the epoch is only too old.
        let may_be_restored = changes.is_start_unknown
            && self.remote.get_connection_count() != self.verified_connection_count.load(Relaxed);
        let diverged = may_be_restored.then(|| ChangeSet { is_diverged: true, ..changes.clone() });
        cache.apply_changes(self.get_store(), base.snapshot, diverged.as_ref().unwrap_or(changes));
        if cache.get_latest_snapshot().history != base.snapshot.history {
            *self.shared.rewinds.lock() = RewindBound::default();
        }
        let has_only_own_commits = changes.lsn <= base.snapshot.lsn
            || [base.epoch, own_epoch] == [Some(changes.writer_epoch); 2];
        let foreign_lsn = (!has_only_own_commits).then_some(changes.lsn);
        self.shared.rewinds.lock().record_changes(changes.max_rewind_lsn, foreign_lsn);
        drop(cache);
        self.record_authorized_version(base.snapshot, changes);
        self.verified_connection_count.store(self.remote.get_connection_count(), Relaxed);
        if is_confirmed {
            let mut confirmation_time = self.confirmation_time.lock();
            *confirmation_time = confirmation_time.max(Some(base.request_time));
        }
        true
    }

    /// Returns whether a rewind or a restore of the cluster may lie between two snapshots.
    pub fn may_have_rewound(&self, earlier: Snapshot, later: Snapshot) -> bool {
        earlier.history != later.history
            || earlier.lsn < later.lsn.min(self.shared.rewinds.lock().max_lsn)
    }

    /// Makes the next snapshot ask the server, whatever its `max_lag`.
    pub fn require_confirmation(&self) {
        *self.confirmation_time.lock() = None;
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
        let _work = self.get_runtime().begin_background_work();
        loop {
            // A transaction reports the failure once its `max_lag` is exceeded.
            match self.read_changes(FEED_POLL_TIMEOUT, true).await {
                Ok(_) => {}
                // A deleted id never returns, and each request for it makes its server read the manifest.
                Err(error) if error.has_code(ErrorCode::DatabaseNotFound) => return,
                Err(_) => tokio::time::sleep(FEED_RETRY_DELAY).await,
            }
        }
    }

    /// Applies a commit of this process, and returns the snapshot at its LSN.
    pub fn apply_commit(&self, base: Snapshot, changes: &ChangeSet) -> Snapshot {
        let (store, &ChangeSet { lsn, page_count, writer_epoch, .. }) = (self.get_store(), changes);
        let mut last_commit = self.shared.last_commit.lock();
        let version = last_commit.map(|(version, _)| version).max(Some((writer_epoch, lsn)));
        *last_commit = version.zip(Some(Instant::now()));
        drop(last_commit);
        self.record_authorized_version(base, changes);
        let mut cache = self.shared.cache.lock();
        cache.apply_changes(store, base, changes);
        match cache.get_latest_snapshot().history == base.history {
            true => cache.get_earlier_snapshot(lsn, page_count),
            false => base.create_past_version(store, lsn, page_count),
        }
    }

    pub fn take_removed_pages(&self) -> Vec<u64> {
        self.shared.cache.lock().take_removed_pages()
    }

    /// Offers the content that `page` has in `snapshot` to the cache.
    pub fn cache_page(&self, snapshot: Snapshot, page: u64, content: Page) {
        self.shared.cache.lock().insert_page(self.get_store(), snapshot, page, content);
    }

    /// Reads `pages` from the server and caches them.
    pub async fn fetch_pages(
        self: Arc<Self>,
        snapshot: Snapshot,
        pages: Vec<u64>,
    ) -> Result<Vec<Page>> {
        // The caller limits its own reads, and cannot retry a refusal.
        let response =
            self.remote.with_retry_budget(false).read_pages(&pages, snapshot.lsn).await?;
        // A read names only an LSN, and every restore of the cluster closes the connection.
        while self.remote.get_connection_count() != self.verified_connection_count.load(Relaxed) {
            self.read_changes(Duration::ZERO, true).await?;
        }
        if self.get_latest_snapshot().history != snapshot.history {
            return Err(Error::DiscardedSnapshot(snapshot.lsn));
        }
        let is_large = response.content.len() > MAX_INLINE_COPY_BYTES;
        let cache_pages = move || {
            let contents: Vec<Page> = response.iter().map(Page::from).collect();
            for (page, content) in pages.into_iter().zip(&contents) {
                self.cache_page(snapshot, page, content.clone());
            }
            contents
        };
        if !is_large {
            return Ok(cache_pages());
        }
        let result = tokio::task::spawn_blocking(cache_pages).await;
        result.map_err(|_| Error::Internal("a task panicked"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_writers_commit_counts_as_a_rewind_until_the_server_reports_rewinds() {
        let mut bound = RewindBound::default();
        for (max_rewind_lsn, foreign_lsn, expected_lsn) in
            [(0, None, 0), (0, Some(3), 3), (1, Some(5), 5), (1, Some(7), 5), (8, Some(9), 8)]
        {
            bound.record_changes(Lsn(max_rewind_lsn), foreign_lsn.map(Lsn));
            assert_eq!(bound.max_lsn, Lsn(expected_lsn));
        }
    }
}
