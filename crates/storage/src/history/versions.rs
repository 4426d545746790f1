//! Queries on the log of a database: its status, its versions and their changes.
//!
//! An answer that depends on where the log ends is wrong if this server has lost the database, so
//! it is first confirmed with the commit log (I2).

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::{BlockProvider, CacheProvider, FileMap, Priority};
use pagestore_types::{
    ApiError, ChangeSet, CommitInfo, DatabaseStatus, Lsn, VersionQuery, WriterEpoch,
};
use tokio::sync::oneshot;

use crate::{
    Result,
    attachment::{Attachment, DurableState},
    view::{
        epoch_history::{has_version, may_have_forgotten},
        read::create_expired_error,
    },
};

/// A change set with more pages than this has no page list.
const MAX_CHANGED_PAGE_COUNT: usize = 16_384;
/// A change set has the records of its commits if they are at most this large.
const MAX_CHANGE_RECORD_BYTES: usize = 16 << 10;

/// A request for the changes after a version.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChangeQuery {
    pub after_lsn: Lsn,
    /// The writer epoch that was reported together with `after_lsn`.
    pub after_epoch: Option<WriterEpoch>,
    /// How long to wait for a later commit, or for another epoch than `after_epoch`.
    pub max_wait: Duration,
    /// Skips the confirmation of ownership, so the result may lack acknowledged commits.
    pub may_lag: bool,
    /// The result names no page that only the commits through this LSN have changed.
    pub hidden_lsn: Lsn,
}

impl ChangeQuery {
    fn is_start_unknown(&self, durable: &DurableState) -> bool {
        self.after_epoch.is_some_and(|epoch| {
            !has_version(&durable.writer_epochs, durable.commit.lsn, self.after_lsn, epoch)
        })
    }

    fn has_changes(&self, durable: &DurableState) -> bool {
        durable.commit.lsn > self.after_lsn
            || self.after_epoch.is_some_and(|epoch| epoch != durable.get_writer_epoch())
            || self.is_start_unknown(durable)
    }
}

impl Attachment {
    /// Returns the durable state, having confirmed that no other attachment had taken over when
    /// this call began: the log was unsealed and this attachment active at some later time.
    pub(crate) async fn confirm_durable_state(&self) -> Result<DurableState> {
        self.ensure_active()?;
        tokio::select! {
            biased;
            () = self.scopes.requests.cancelled() => {}
            outcome = self.services.log.confirm_ownership() => outcome.map_err(|error| {
                ApiError::unavailable(format!("cannot confirm the durable LSN: {error}"))
            })?,
        }
        let state = self.durable.borrow().clone();
        self.ensure_active().map(|()| state)
    }

    pub async fn get_status(&self) -> Result<DatabaseStatus> {
        Ok(self.create_status(&self.confirm_durable_state().await?))
    }

    pub(crate) fn create_status(&self, durable: &DurableState) -> DatabaseStatus {
        let manifest = &self.manifest.load().stored.manifest;
        DatabaseStatus {
            id: self.get_id(),
            generation: self.store.generation,
            page_size: self.get_page_size(),
            page_count: durable.commit.page_count,
            durable_lsn: durable.commit.lsn,
            oldest_lsn: manifest.oldest_lsn.min(durable.commit.lsn),
            retention_s: manifest.retention_s,
            retention_version: self.get_retention_version(manifest),
            limits: self.get_limits(),
            branch_point: manifest.branch_point,
            name_version: manifest.name_version,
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

    pub(crate) async fn search_version(&self, query: VersionQuery) -> Result<CommitInfo> {
        let (map, durable_commit) = self.load_map_at_durable_commit()?;
        let is_at_or_before = |lsn, time| {
            lsn <= durable_commit.lsn
                && match query {
                    VersionQuery::Lsn(query_lsn) => lsn <= query_lsn,
                    VersionQuery::Time(query_time) => time <= query_time,
                }
        };
        let mut provider = CacheProvider::for_client(&self.store);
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
    pub(crate) fn load_map_at_durable_commit(&self) -> Result<(Arc<FileMap>, CommitInfo)> {
        let mut commit = self.durable.borrow().commit;
        let map = self.load_map()?;
        if commit.lsn < map.flushed.lsn {
            // The map has a streamed commit shortly before that is published as durable.
            commit = std::cmp::min_by_key(map.flushed, self.durable.borrow().commit, |commit| {
                commit.lsn
            });
        }
        Ok((map, commit))
    }

    /// Returns what changed above `query.after_lsn` through the durable LSN. The calling task does little
    /// work, so it can be a reactor's.
    pub async fn read_changes(&self, query: ChangeQuery) -> Result<ChangeSet> {
        if !query.max_wait.is_zero() {
            let mut durable = self.durable.subscribe();
            let wait = async { drop(durable.wait_for(|state| query.has_changes(state)).await) };
            self.wait_while_active(wait, query.max_wait).await?;
        }
        // A former owner does not know later versions either, and must not report them as discarded.
        let is_start_unknown = query.is_start_unknown(&self.durable.borrow());
        if !query.may_lag || is_start_unknown {
            self.confirm_durable_state().await?;
        }
        self.ensure_active()?;
        let durable = self.durable.borrow().clone();
        let (map, writer_epoch) = (self.load_map()?, durable.get_writer_epoch());
        let CommitInfo { lsn, page_count, .. } = durable.commit;
        if query.is_start_unknown(&durable) {
            let is_diverged = query.after_lsn > lsn
                || query
                    .after_epoch
                    .is_some_and(|epoch| !may_have_forgotten(&durable.writer_epochs, epoch));
            return Ok(ChangeSet {
                lsn,
                page_count,
                min_page_count: 0,
                pages: None,
                records: None,
                is_diverged,
                is_start_unknown: true,
                writer_epoch,
            });
        }
        if query.after_lsn > lsn {
            return Err(self.create_not_durable_error(query.after_lsn));
        }
        let end = (durable.commit, writer_epoch);
        // Compaction can merge the last commits of a parent with those of its branch.
        let branch_point = self.manifest.load().stored.manifest.branch_point;
        let hidden_lsn = query.hidden_lsn.max(branch_point.map_or(Lsn::ZERO, |point| point.lsn));
        self.search_changes(map, (hidden_lsn, query.after_lsn), end).await
    }

    async fn search_changes(
        &self,
        map: Arc<FileMap>,
        lsns @ (_, after_lsn): (Lsn, Lsn),
        end: (CommitInfo, WriterEpoch),
    ) -> Result<ChangeSet> {
        if let Some(changes) = map.find_recent_changes(after_lsn, end, MAX_CHANGE_RECORD_BYTES) {
            return Ok(changes);
        }
        let (store, (mut reply, changes)) = (self.store.clone(), oneshot::channel());
        let search = async move {
            let mut provider = CacheProvider::for_client(&store);
            let changes = provider
                .resolve(|source| map.find_changes(source, lsns, end, MAX_CHANGED_PAGE_COUNT));
            tokio::select! {
                biased;
                () = reply.closed() => {}
                result = changes => drop(reply.send(result)),
            }
        };
        self.store.spawn(&self.scopes.requests, Priority::Foreground, "change search", search)?;
        tokio::select! {
            biased;
            () = self.scopes.requests.cancelled() => Err(self.store.create_refusal()),
            result = changes => result.map_err(|_| self.store.create_refusal())?,
        }
    }
}
