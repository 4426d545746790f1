//! Enforces the limits that an operator has set for a database, or else for the cluster.
//!
//! The limits in force are a copy, which [`LimitEnforcer::refresh_limits`] replaces after either source
//! has changed. A read of a database without a read limit costs one load of a flag.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use pagestore_layer_store::LayerStore;
use pagestore_scheduler::TokenBucket;
use pagestore_types::{ApiError, DatabaseLimits};
use parking_lot::Mutex;

use super::manifest_update::ManifestWriter;
use crate::{
    Result,
    context::DatabaseContext,
    rate_limit::{RateExcess, check_rate},
    services::AttachmentServices,
};

#[derive(Default)]
struct EnforcedLimits {
    limits: DatabaseLimits,
    reads: TokenBucket,
    ingest: TokenBucket,
}

fn change_rate(bucket: &mut TokenBucket, old_limit: Option<u64>, new_limit: Option<u64>) {
    match old_limit.zip(new_limit) {
        Some((old_limit, new_limit)) => bucket.change_rate(old_limit as f64, new_limit as f64),
        None => *bucket = TokenBucket::default(),
    }
}

/// The limits in force, and how much of each rate is used.
pub struct LimitEnforcer {
    store: Arc<LayerStore>,
    services: Arc<AttachmentServices>,
    manifest: Arc<ManifestWriter>,
    has_read_limit: AtomicBool,
    enforced: Mutex<EnforcedLimits>,
}

impl LimitEnforcer {
    pub(crate) fn new(context: &DatabaseContext, manifest: &Arc<ManifestWriter>) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            services: context.services.clone(),
            manifest: manifest.clone(),
            has_read_limit: AtomicBool::new(false),
            enforced: Mutex::default(),
        })
    }

    /// Returns the limits in force.
    pub fn get_limits(&self) -> DatabaseLimits {
        self.enforced.lock().limits
    }

    pub(crate) fn refresh_limits(&self) {
        let mut enforced = self.enforced.lock();
        let limits = self
            .manifest
            .peek_committed()
            .stored
            .manifest
            .settings
            .limits
            .with_defaults(**self.services.default_limits.load());
        let old_limits = std::mem::replace(&mut enforced.limits, limits);
        if old_limits != limits {
            let EnforcedLimits { reads, ingest, .. } = &mut *enforced;
            change_rate(reads, old_limits.max_reads_per_s, limits.max_reads_per_s);
            change_rate(ingest, old_limits.max_ingest_bytes_per_s, limits.max_ingest_bytes_per_s);
            self.has_read_limit.store(limits.max_reads_per_s.is_some(), Relaxed);
        }
    }

    /// Charges a client's request for `page_count` pages against `max_reads_per_s`, or refuses it.
    #[inline]
    pub fn charge_reads(&self, page_count: usize) -> Result<()> {
        if !self.has_read_limit.load(Relaxed) {
            return Ok(());
        }
        let EnforcedLimits { limits, reads, .. } = &mut *self.enforced.lock();
        check_rate(reads, "max_reads_per_s", limits.max_reads_per_s)?;
        reads.charge_cost(page_count as u64);
        Ok(())
    }

    /// Adds the memory that [`Self::charge_reads`] touches if there is no limit.
    #[inline]
    pub(crate) fn list_read_lines(&self, list: &mut pagestore_platform::PrefetchList) {
        list.add_line(&self.has_read_limit);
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
        let EnforcedLimits { limits, ingest, .. } = &mut *self.enforced.lock();
        check_rate(ingest, "max_ingest_bytes_per_s", limits.max_ingest_bytes_per_s)
    }

    /// Returns whether a read or a commit would have to wait for a rate limit.
    pub(crate) fn has_exceeded_rate(&self) -> bool {
        self.charge_reads(0).is_err() || self.check_ingest_rate().is_err()
    }

    /// A commit is never split, so a large one is admitted whole and delays those after it.
    pub(crate) fn charge_ingest(&self, byte_count: u64) {
        let mut enforced = self.enforced.lock();
        if enforced.limits.max_ingest_bytes_per_s.is_some() {
            enforced.ingest.charge_cost(byte_count);
        }
    }
}
