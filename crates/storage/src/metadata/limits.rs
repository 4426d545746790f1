//! Enforces the limits that an operator has set for a database, or else for the cluster.
//!
//! The limits in force are a copy, which [`LimitEnforcer::refresh_limits`] replaces after either source
//! has changed.

use std::{sync::Arc, time::Duration};

use pagestore_layer_store::LayerStore;
use pagestore_manifest::StoredRateDebts;
use pagestore_types::{ApiError, DatabaseLimits, Timestamp};
use parking_lot::Mutex;

use super::manifest_update::ManifestWriter;
use crate::{
    Result,
    context::DatabaseContext,
    rate_limit::{RateExcess, RateLimit},
    services::AttachmentServices,
    view::DatabaseView,
};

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
        (reads.or(ingest).is_some() && self.store.get_format_level().is_finalized())
            .then(|| Box::new(StoredRateDebts { time: self.get_time(), reads, ingest }))
    }

    pub(crate) fn import_debts(&self, debts: &StoredRateDebts) {
        let age = Duration::from_micros(self.get_time().0.saturating_sub(debts.time.0));
        debts.reads.inspect(|&debt| self.view.read_limit.import_debt(debt, age));
        debts.ingest.inspect(|&debt| self.ingest_limit.import_debt(debt, age));
    }

    fn get_time(&self) -> Timestamp {
        self.store.process.environment.get_cluster_time().earliest
    }

    /// Refuses a commit that grows the database from `last_page_count` to `page_count` pages, if those exceed `max_size_bytes`.
    pub(crate) fn check_size_limit(&self, last_page_count: u64, page_count: u64) -> Result<()> {
        let page_size = u64::from(self.store.page_size);
        match self.get_limits().max_size_bytes {
            Some(max_size_bytes)
                if page_count > (max_size_bytes / page_size).max(last_page_count) =>
            {
                Err(ApiError::too_large(format!(
                    "page_count {page_count} at page_size {page_size} exceeds the database's limit \
                     max_size_bytes {max_size_bytes}"
                )))
            }
            _ => Ok(()),
        }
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
