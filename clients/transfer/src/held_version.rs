//! One version of a database as a source of pages, protected from garbage collection.
//!
//! The protection is a lease in the database's manifest, which a task renews. If the lease expires
//! anyway, reads may fail with `lsn_expired`, but they never return another version.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
use pagestore_client::{
    ApiError, CommitInfo, Database, ErrorCode, PageSize, VersionQuery, WrittenPages,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{PageSource, Result};

/// How long a killed process keeps history from being collected.
const HOLD_DURATION: Duration = Duration::from_secs(600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// With a short retention, the latest version can expire between its lookup and its hold.
const MAX_ATTEMPT_COUNT: usize = 10;

#[derive(Clone, Debug)]
pub struct HeldVersion {
    database: Database,
    commit: CommitInfo,
    hold_id: u64,
    read_count: Arc<AtomicU64>,
    renewal_task: Arc<AbortOnDropHandle<Infallible>>,
}

impl HeldVersion {
    /// Holds the last commit at or before `query`, or the latest one. An LSN that is not durable is
    /// refused, because its version may still change.
    pub async fn acquire(database: &Database, query: Option<VersionQuery>) -> Result<Self> {
        let hold_id = rand::random();
        let mut attempt_count = 0;
        let commit = loop {
            attempt_count += 1;
            match hold_commit(database, hold_id, query).await {
                Err(error)
                    if error.code == ErrorCode::LsnExpired
                        && query.is_none()
                        && attempt_count < MAX_ATTEMPT_COUNT => {}
                result => break result?,
            }
        };
        let holder = database.clone();
        let renewal = tokio::spawn(async move {
            holder.renew_hold(hold_id, commit.lsn, HOLD_DURATION, RENEWAL_INTERVAL).await
        });
        let renewal_task = Arc::new(AbortOnDropHandle::new(renewal));
        Ok(Self {
            database: database.with_retry_budget(false),
            commit,
            hold_id,
            read_count: Arc::default(),
            renewal_task,
        })
    }

    pub fn get_database(&self) -> &Database {
        &self.database
    }

    /// Returns a source with the same hold, whose pages all come from the owner.
    pub(crate) fn without_follower_reads(&self) -> Self {
        Self { database: self.database.without_follower_reads(), ..self.clone() }
    }

    pub fn get_commit(&self) -> CommitInfo {
        self.commit
    }

    /// Ends the hold. Without this call, or if it fails, the hold ends when its lease expires.
    pub async fn release(self) {
        self.renewal_task.abort();
        let release = self.database.hold_version(self.hold_id, self.commit.lsn, Duration::ZERO);
        let _ = tokio::time::timeout(RELEASE_TIMEOUT, release).await;
    }
}

async fn hold_commit(
    database: &Database,
    hold_id: u64,
    query: Option<VersionQuery>,
) -> Result<CommitInfo, ApiError> {
    let commit = database.select_version(query).await?;
    database.hold_version(hold_id, commit.lsn, HOLD_DURATION).await?;
    Ok(commit)
}

impl PageSource for HeldVersion {
    fn get_page_size(&self) -> PageSize {
        self.database.get_page_size()
    }

    fn get_page_count(&self) -> u64 {
        self.commit.page_count
    }

    fn get_identity(&self) -> String {
        format!("database id {} at LSN {}", self.database.get_id(), self.commit.lsn)
    }

    async fn list_written_pages(&self, first_page: u64) -> Result<WrittenPages> {
        Ok(self.database.list_written_pages(first_page, self.commit.lsn).await?)
    }

    async fn read_pages(&self, pages: &[u64]) -> Result<Bytes> {
        Ok(self
            .database
            .read_pages_in_scan(pages, self.commit.lsn, &self.read_count)
            .await?
            .content)
    }

    async fn check_unchanged(&self) -> Result<()> {
        Ok(())
    }
}
