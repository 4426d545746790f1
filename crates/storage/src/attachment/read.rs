//! Reads of pages, versions and changes.
//!
//! Reads are served only at or below the durable LSN (I3). Such a page never changes, so it is
//! right even if this server has lost the database meanwhile. An answer that depends on where the
//! log ends is not, and is first confirmed with the commit log (I2).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pagestore_layers::BlockSource;
use pagestore_types::{ApiError, ChangeSet, CommitInfo, DatabaseStatus, Lsn, VersionQuery};
use tokio::time::timeout;

use super::{Attachment, DurableState};
use crate::{
    Result,
    files::{BlockProvider, CacheProvider, FileMap, Layer, ScanProvider},
};

pub(super) fn create_expired_error(lsn: Lsn, oldest_lsn: Lsn) -> ApiError {
    ApiError::lsn_expired(format!("lsn {lsn} is below oldest_lsn {oldest_lsn}"))
}

/// Returns `None` if `source` lacks a block. `lsn` must be durable.
#[inline]
fn search_page(
    map: &FileMap,
    source: &mut impl BlockSource<Layer>,
    page: u64,
    lsn: Lsn,
) -> Option<Result<Bytes>> {
    if lsn < map.oldest_lsn {
        return Some(Err(create_expired_error(lsn, map.oldest_lsn)));
    }
    let content = map.reconstruct_page(source, page, lsn);
    if page >= map.get_min_page_count(lsn) {
        let page_count = map.find_commit(source, |commit_lsn, _| commit_lsn <= lsn)?.page_count;
        if page >= page_count {
            let message = format!("page {page} is not below page_count {page_count} at lsn {lsn}");
            return Some(Err(ApiError::page_out_of_range(message)));
        }
    }
    content.map(Ok)
}

impl Attachment {
    /// Returns the page if it is in memory, or `None` if it needs I/O or `lsn` is not durable yet.
    #[inline]
    pub fn try_read_page(&self, page: u64, lsn: Lsn) -> Result<Option<Bytes>> {
        self.ensure_active()?;
        if lsn > self.get_durable_lsn() {
            return Ok(None);
        }
        let map = self.map.load();
        let map = map.as_ref().ok_or_else(|| self.store.create_refusal())?;
        let provider = CacheProvider(self.get_node());
        let content = provider.try_resolve(|source| search_page(map, source, page, lsn));
        if content.is_some() {
            self.read_count.add(1);
        }
        content.transpose()
    }

    /// Returns `page` as of `lsn`, which must be durable: see [`Self::wait_for_lsn`].
    pub async fn read_page(&self, page: u64, lsn: Lsn) -> Result<Bytes> {
        self.ensure_active()?;
        if lsn > self.get_durable_lsn() {
            return Err(self.create_not_durable_error(lsn));
        }
        let map = self.load_map()?;
        self.read_count.add(1);
        self.get_node().counters.uncached_page_reads.add(1);
        self.store.reach_failpoint("read.after_map_load").await?;
        CacheProvider(self.get_node())
            .resolve(|source| search_page(&map, source, page, lsn))
            .await?
    }

    /// Reads `pages` in order to leave their images in the memory layer, so that no client's read
    /// has to replay a long list of records.
    pub(super) async fn replay_long_pages(self: Arc<Self>, pages: Vec<u64>) {
        let mut provider = ScanProvider::new(self.get_node());
        for page in pages {
            let Ok((map, commit)) = self.load_map_at_durable_commit() else { return };
            let replay = provider.resolve(|source| map.reconstruct_page(source, page, commit.lsn));
            // A client's read of the page reports the error.
            if replay.await.is_err() {
                return;
            }
            self.get_node().counters.long_page_replays.add(1);
            tokio::task::yield_now().await;
        }
    }

    fn create_not_durable_error(&self, lsn: Lsn) -> ApiError {
        let durable_lsn = self.get_durable_lsn();
        ApiError::lsn_not_durable(format!("lsn {lsn} is above the durable LSN {durable_lsn}"))
    }

    /// Waits until a read at `lsn` can be answered, and returns the LSN to read at. That is below
    /// `lsn` only if the caller knows that its pages are `not_modified_since` an earlier one.
    pub async fn wait_for_lsn(
        &self,
        lsn: Lsn,
        not_modified_since: Option<Lsn>,
        max_wait: Duration,
    ) -> Result<Lsn> {
        let required_lsn = not_modified_since.map_or(lsn, |hint| hint.min(lsn));
        if required_lsn > self.get_durable_lsn()
            && !self.wait_until_durable(required_lsn, max_wait).await?
        {
            return Err(self.create_not_durable_error(required_lsn));
        }
        Ok(lsn.min(self.get_durable_lsn()))
    }

    /// Returns whether `lsn` became durable within `max_wait`.
    async fn wait_until_durable(&self, lsn: Lsn, max_wait: Duration) -> Result<bool> {
        let mut durable = self.durable.subscribe();
        let wait = async { durable.wait_for(|state| state.commit.lsn >= lsn).await.is_ok() };
        tokio::select! {
            biased;
            () = self.scopes.requests.cancelled() => Err(self.store.create_refusal()),
            outcome = timeout(max_wait, wait) => Ok(outcome == Ok(true)),
        }
    }

    /// Returns the durable state, having confirmed that no other attachment had taken over when
    /// this call began: the log was unsealed and this attachment active at some later time.
    pub(super) async fn confirm_durable_state(&self) -> Result<DurableState> {
        self.ensure_active()?;
        tokio::select! {
            biased;
            () = self.scopes.requests.cancelled() => {}
            outcome = self.get_node().log.confirm_ownership() => outcome.map_err(|error| {
                ApiError::unavailable(format!("cannot confirm the durable LSN: {error}"))
            })?,
        }
        let state = self.durable.borrow().clone();
        self.ensure_active().map(|()| state)
    }

    pub async fn get_status(&self) -> Result<DatabaseStatus> {
        Ok(self.create_status(&self.confirm_durable_state().await?))
    }

    pub(super) fn create_status(&self, durable: &DurableState) -> DatabaseStatus {
        let manifest = &self.manifest.load().stored.manifest;
        DatabaseStatus {
            id: self.get_id(),
            generation: self.store.generation,
            page_size: self.get_page_size(),
            page_count: durable.commit.page_count,
            durable_lsn: durable.commit.lsn,
            oldest_lsn: manifest.oldest_lsn.min(durable.commit.lsn),
            retention_s: manifest.retention_s,
            writer_epoch: durable.get_writer_epoch(),
        }
    }

    /// Returns the last durable commit at or before an LSN or a time.
    pub async fn find_version(&self, query: VersionQuery) -> Result<CommitInfo> {
        match query {
            VersionQuery::Lsn(lsn) if lsn <= self.get_durable_lsn() => self.ensure_active()?,
            _ => drop(self.confirm_durable_state().await?),
        }
        self.search_version(query).await
    }

    pub(super) async fn search_version(&self, query: VersionQuery) -> Result<CommitInfo> {
        let (map, durable_commit) = self.load_map_at_durable_commit()?;
        let is_at_or_before = |lsn, time| {
            lsn <= durable_commit.lsn
                && match query {
                    VersionQuery::Lsn(query_lsn) => lsn <= query_lsn,
                    VersionQuery::Time(query_time) => time <= query_time,
                }
        };
        let mut provider = CacheProvider(self.get_node());
        let commit = provider.resolve(|source| map.find_commit(source, is_at_or_before)).await?;
        if commit.lsn >= map.oldest_lsn && is_at_or_before(commit.lsn, commit.time) {
            return Ok(commit);
        }
        Err(match query {
            VersionQuery::Lsn(lsn) => create_expired_error(lsn, map.oldest_lsn),
            VersionQuery::Time(_) => ApiError::lsn_expired(format!(
                "the requested time is before the commit at oldest_lsn {}",
                map.oldest_lsn
            )),
        })
    }

    /// Returns a map and a durable commit that it holds and has not expired.
    fn load_map_at_durable_commit(&self) -> Result<(Arc<FileMap>, CommitInfo)> {
        let commit = self.durable.borrow().commit;
        let map = self.load_map()?;
        let commit = if commit.lsn < map.flushed.lsn { map.flushed } else { commit };
        Ok((map, commit))
    }

    /// Returns what changed above `start_lsn` through the durable LSN, after waiting up to
    /// `max_wait` for there to be a change.
    ///
    /// With `is_confirmed`, the result has every commit that was acknowledged before this call.
    /// Without it no store request is made, and a server that has lost the database unnoticed may
    /// report an older LSN.
    pub async fn read_changes(
        &self,
        start_lsn: Lsn,
        max_page_count: usize,
        max_wait: Duration,
        is_confirmed: bool,
    ) -> Result<ChangeSet> {
        if !max_wait.is_zero() {
            self.wait_until_durable(Lsn(start_lsn.0.saturating_add(1)), max_wait).await?;
        }
        if is_confirmed {
            self.confirm_durable_state().await?;
        }
        self.ensure_active()?;
        let (map, end) = self.load_map_at_durable_commit()?;
        if start_lsn > end.lsn {
            return Err(self.create_not_durable_error(start_lsn));
        }
        let mut provider = CacheProvider(self.get_node());
        provider.resolve(|source| map.find_changes(source, start_lsn, end, max_page_count)).await
    }
}
