//! Enforces the limits that an operator has set for a database, or else for the cluster.
//!
//! The limits in force are a copy, which [`LimitEnforcer::refresh_limits`] replaces after either source
//! has changed.

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::LayerStore;
use pagestore_manifest::{GrowthAllowance, RateDebt, StoredRateDebts};
use pagestore_types::{ApiError, CommitHeader, DatabaseLimits, Lsn, Timestamp};
use parking_lot::Mutex;

use super::manifest_update::ManifestWriter;
use crate::{
    Result,
    context::DatabaseContext,
    rate_limit::{RateExcess, RateLimit},
    services::AttachmentServices,
    view::DatabaseView,
};

/// The delete markers of FTS5 can double its index, and a merge copies both before it frees them.
const MAX_GROWTH_FACTOR: u64 = 4;
/// The debts get a manifest write once the wait that they cause differs by this much from the stored one.
/// Requests within the burst never cause one.
const MAX_UNSAVED_WAIT_S: f64 = 3.0;

/// Returns the waits in seconds that `debts` cause at `time`, for reads and for commits.
fn compute_waits_s(debts: Option<&StoredRateDebts>, time: Timestamp) -> [f64; 2] {
    let Some(debts) = debts else { return [0.0; 2] };
    let age_s = time.0.saturating_sub(debts.time.0) as f64 / 1e6;
    let compute_wait_s = |debt: RateDebt| (debt.cost as f64 / debt.limit as f64 - age_s).max(0.0);
    [debts.reads, debts.ingest].map(|debt| debt.map_or(0.0, compute_wait_s))
}

/// The limits in force, and how much of each rate is used.
pub struct LimitEnforcer {
    store: Arc<LayerStore>,
    services: Arc<AttachmentServices>,
    manifest: Arc<ManifestWriter>,
    /// It has the read limit.
    view: Arc<DatabaseView>,
    ingest_limit: RateLimit,
    limits: Mutex<DatabaseLimits>,
}

impl LimitEnforcer {
    pub(crate) fn new(context: &DatabaseContext, manifest: &Arc<ManifestWriter>) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            services: context.services.clone(),
            manifest: manifest.clone(),
            view: context.view.clone(),
            ingest_limit: RateLimit::new("max_ingest_bytes_per_s"),
            limits: Mutex::default(),
        })
    }

    /// Returns the limits in force.
    pub fn get_limits(&self) -> DatabaseLimits {
        *self.limits.lock()
    }

    pub(crate) fn refresh_limits(&self) {
        let mut enforced_limits = self.limits.lock();
        let limits = self
            .manifest
            .peek_committed()
            .stored
            .manifest
            .settings
            .limits
            .with_defaults(**self.services.default_limits.load());
        if std::mem::replace(&mut *enforced_limits, limits) != limits {
            self.view.read_limit.set_limit(limits.max_reads_per_s);
            self.ingest_limit.set_limit(limits.max_ingest_bytes_per_s);
        }
    }

    /// Returns what a release stores, so that the next attachment does not start with unused rates.
    pub(crate) fn export_debts(&self) -> Option<Box<StoredRateDebts>> {
        let (reads, ingest) = (self.view.read_limit.export_debt(), self.ingest_limit.export_debt());
        reads
            .or(ingest)
            .is_some()
            .then(|| Box::new(StoredRateDebts { time: self.get_time(), reads, ingest }))
    }

    /// Stores the debts if a crash would forget a long wait, or restore one that a higher limit has ended.
    pub(crate) fn check_unsaved_debts(self: &Arc<Self>) {
        let (debts, committed) = (self.export_debts(), self.manifest.peek_committed());
        let stored_debts = committed.stored.manifest.handover.rate_debts.as_deref();
        if debts.is_none() && stored_debts.is_none() {
            return;
        }
        let time = self.get_time();
        let [waits_s, stored_waits_s] =
            [debts.as_deref(), stored_debts].map(|debts| compute_waits_s(debts, time));
        if waits_s.iter().zip(stored_waits_s).any(|(a, b)| (a - b).abs() > MAX_UNSAVED_WAIT_S) {
            let limits = self.clone();
            self.manifest
                .start_usage_update(move |it| it.handover.rate_debts = limits.export_debts());
        }
    }

    pub(crate) fn import_debts(&self, debts: &StoredRateDebts) {
        let age = Duration::from_micros(self.get_time().0.saturating_sub(debts.time.0));
        debts.reads.inspect(|&debt| self.view.read_limit.import_debt(debt, age));
        debts.ingest.inspect(|&debt| self.ingest_limit.import_debt(debt, age));
    }

    fn get_time(&self) -> Timestamp {
        self.store.process.environment.get_cluster_time().earliest
    }

    /// Refuses a commit that grows the database from `last_page_count` pages beyond `max_size_bytes`, unless it has an allowance.
    pub(crate) fn check_size_limit(
        &self,
        last_page_count: u64,
        header: CommitHeader,
    ) -> Result<()> {
        let CommitHeader { previous_lsn, page_count, .. } = header;
        let page_size = u64::from(self.store.page_size);
        let has_allowance = |max_size_bytes| {
            let allowance =
                &self.manifest.peek_committed().stored.manifest.settings.growth_allowance;
            allowance.as_ref().is_some_and(|it| {
                (it.previous_lsn, it.page_count, it.max_size_bytes)
                    == (previous_lsn, page_count, max_size_bytes)
            })
        };
        match self.get_limits().max_size_bytes {
            Some(max_size_bytes)
                if page_count > (max_size_bytes / page_size).max(last_page_count)
                    && !has_allowance(max_size_bytes) =>
            {
                Err(ApiError::too_large(format!(
                    "page_count {page_count} at page_size {page_size} exceeds the database's limit \
                     max_size_bytes {max_size_bytes}"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns the `max_page_count` of `allowance`, if that still applies.
    fn select_bound(&self, allowance: Option<GrowthAllowance>) -> Option<u64> {
        let allowance = allowance?;
        // Only a higher limit can have let the database outgrow it.
        (self.get_limits().max_size_bytes == Some(allowance.max_size_bytes)
            && allowance.max_page_count >= self.view.get_durable_state().commit.page_count)
            .then_some(allowance.max_page_count)
    }

    /// Returns the size without the pages that allowances may have added, if there has been one.
    pub fn get_max_content_bytes(&self) -> Option<u64> {
        let committed = self.manifest.peek_committed();
        let allowance = committed.stored.manifest.settings.growth_allowance.as_deref().copied();
        let page_count = self.select_bound(allowance)? / MAX_GROWTH_FACTOR;
        Some(page_count.saturating_mul(u64::from(self.store.page_size)))
    }

    /// Returns the allowance that the next commit needs for `page_count` pages, or else `current`.
    pub(crate) fn compute_allowance(
        &self,
        current: Option<GrowthAllowance>,
        previous_lsn: Lsn,
        page_count: u64,
    ) -> Result<Option<GrowthAllowance>> {
        let Some(max_size_bytes) = self.get_limits().max_size_bytes else { return Ok(current) };
        let last_commit = self.view.get_durable_state().commit;
        if previous_lsn != last_commit.lsn {
            return Err(ApiError::lsn_conflict(format!(
                "previous_lsn {previous_lsn} is not the durable LSN {}",
                last_commit.lsn
            )));
        }
        let limit_page_count = max_size_bytes / u64::from(self.store.page_size);
        let allowed_page_count = limit_page_count.max(last_commit.page_count);
        if page_count <= allowed_page_count {
            return Ok(current);
        }
        let earlier_bound = self.select_bound(current);
        let max_page_count = allowed_page_count
            .saturating_mul(MAX_GROWTH_FACTOR)
            .min(earlier_bound.unwrap_or(u64::MAX));
        if page_count > max_page_count {
            return Err(ApiError::too_large(format!(
                "page_count {page_count} exceeds the {max_page_count} pages that a deletion may use \
                 beyond the database's limit max_size_bytes {max_size_bytes}"
            )));
        }
        Ok(Some(GrowthAllowance { previous_lsn, page_count, max_page_count, max_size_bytes }))
    }

    pub(crate) fn check_ingest_rate(&self) -> Result<(), RateExcess> {
        self.ingest_limit.try_charge_cost(0)
    }

    /// Returns whether a read or a commit would have to wait for a rate limit.
    pub(crate) fn has_exceeded_rate(&self) -> bool {
        self.view.read_limit.try_charge_cost(0).is_err() || self.check_ingest_rate().is_err()
    }

    /// A commit is never split, so a large one is admitted whole and delays those after it.
    pub(crate) fn charge_ingest(&self, byte_count: u64) {
        self.ingest_limit.charge_cost(byte_count);
    }
}
