//! Queries on the log of a database: its status, its versions and their changes.
//!
//! An answer that depends on where the log ends is wrong if this server has lost the database, so
//! it is first confirmed with the commit log (I2).

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::LayerStore;
use pagestore_types::{
    ApiError, ChangeSet, CommitInfo, DatabaseStatus, Lsn, VersionQuery, WriterEpoch,
};

use crate::{
    Result,
    context::DatabaseContext,
    ingest::resend::create_comparison_error,
    metadata::{
        limits::LimitEnforcer, manifest_update::ManifestWriter, ownership::confirm_durable_state,
    },
    services::AttachmentServices,
    view::{
        DatabaseView,
        durable_state::DurableState,
        epoch_history::{has_version, may_have_forgotten},
    },
};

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
    /// The result does not depend on the commits through this LSN. A range that starts below it is treated
    /// like one that has expired.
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

/// Answers the queries on the log of an owned database.
pub struct VersionQueries {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    services: Arc<AttachmentServices>,
    manifest: Arc<ManifestWriter>,
    limits: Arc<LimitEnforcer>,
}

impl VersionQueries {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        limits: &Arc<LimitEnforcer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            services: context.services.clone(),
            manifest: manifest.clone(),
            limits: limits.clone(),
        })
    }

    pub async fn get_status(&self) -> Result<DatabaseStatus> {
        Ok(self.create_status(&confirm_durable_state(&self.view, &self.services.log).await?))
    }

    pub(crate) fn create_status(&self, durable: &DurableState) -> DatabaseStatus {
        let manifest = &self.manifest.peek_committed().stored.manifest;
        DatabaseStatus {
            id: self.store.database_id,
            generation: self.store.generation,
            page_size: self.store.page_size,
            page_count: durable.commit.page_count,
            durable_lsn: durable.commit.lsn,
            // Reads are refused by the view, which gets a new manifest first.
            oldest_lsn: self.view.get_oldest_lsn().min(durable.commit.lsn),
            retention_s: manifest.settings.retention_s,
            retention_version: manifest.settings.retention_version,
            limits: self.limits.get_limits(),
            branch_point: manifest.branch_point,
            former_ids: (manifest.earlier_ids.iter().copied())
                .chain(manifest.get_former_id().filter(|id| !manifest.earlier_ids.contains(id)))
                .collect(),
            name_version: manifest.settings.name_version,
            writer_epoch: durable.get_writer_epoch(),
        }
    }

    /// Returns the last durable commit at or before an LSN or a time.
    pub async fn find_version(&self, query: VersionQuery) -> Result<CommitInfo> {
        match query {
            VersionQuery::Lsn(lsn) if lsn <= self.view.get_durable_lsn() => {
                self.view.ensure_active()?
            }
            _ => drop(confirm_durable_state(&self.view, &self.services.log).await?),
        }
        self.view.search_version(query).await
    }

    /// Returns what changed above `query.after_lsn` through the durable LSN. The calling task does little
    /// work, so it can be a reactor's.
    pub async fn read_changes(&self, query: ChangeQuery) -> Result<ChangeSet> {
        if !query.max_wait.is_zero() {
            let wait = self.view.wait_for_state(|state| query.has_changes(state));
            self.view.wait_while_active(wait, query.max_wait).await?;
        }
        // A former owner does not know later versions either, and must not report them as discarded.
        let is_start_unknown = query.is_start_unknown(&self.view.get_durable_state());
        if !query.may_lag || is_start_unknown {
            confirm_durable_state(&self.view, &self.services.log).await?;
        }
        self.view.ensure_active()?;
        let durable = self.view.get_durable_state();
        let (map, writer_epoch) = (self.view.load_map()?, durable.get_writer_epoch());
        let CommitInfo { lsn, page_count, .. } = durable.commit;
        // It is read after `durable`, because a rewind raises it before its commit.
        let max_rewind_lsn = match self.get_max_rewind_lsn() {
            lsn if lsn > Lsn::ZERO && query.after_lsn < query.hidden_lsn => {
                lsn.max(query.hidden_lsn)
            }
            lsn => lsn,
        };
        let unknown_changes = ChangeSet {
            lsn,
            page_count,
            min_page_count: 0,
            pages: None,
            records: None,
            is_diverged: false,
            is_start_unknown: false,
            max_rewind_lsn,
            writer_epoch,
        };
        if query.is_start_unknown(&durable) {
            let is_diverged = query.after_lsn > lsn
                || query
                    .after_epoch
                    .is_some_and(|epoch| !may_have_forgotten(&durable.writer_epochs, epoch));
            return Ok(ChangeSet { is_diverged, is_start_unknown: true, ..unknown_changes });
        }
        if query.after_lsn > lsn {
            return Err(self.view.create_not_durable_error(query.after_lsn));
        }
        if query.after_lsn < query.hidden_lsn {
            return Ok(unknown_changes);
        }
        let end = (durable.commit, writer_epoch);
        // Compaction can merge the last commits of a parent with those of its branch.
        let branch_point = self.manifest.peek_committed().stored.manifest.branch_point;
        let hidden_lsn = query.hidden_lsn.max(branch_point.map_or(Lsn::ZERO, |point| point.lsn));
        let changes = self.view.search_changes(map, (hidden_lsn, query.after_lsn), end).await?;
        Ok(ChangeSet { max_rewind_lsn, ..changes })
    }

    /// Returns the answer to a commit at `lsn` whose sender may not read the version at its `previous_lsn`.
    /// A comparison with the log would reveal that version, so it is treated like one that has expired.
    pub async fn refuse_hidden_commit(
        &self,
        epoch: WriterEpoch,
        lsn: Lsn,
        denial: ApiError,
    ) -> ApiError {
        let confirmation = confirm_durable_state(&self.view, &self.services.log).await;
        match confirmation.and_then(|it| it.check_epoch(epoch).map(|_| it.commit.lsn)) {
            Ok(durable_lsn) if lsn <= durable_lsn => create_comparison_error(lsn, &denial.message),
            Ok(_) => denial,
            Err(error) => error,
        }
    }

    fn get_max_rewind_lsn(&self) -> Lsn {
        self.manifest.peek_committed().stored.manifest.get_max_rewind_lsn()
    }
}
