//! One generation of one database on this server.
//!
//! Invariants:
//! - The layer map changes only in [`Attachment::update_map`], by one atomic swap, and a read uses
//!   one version throughout (I4). After shutdown there is no map, rather than an empty one.
//! - The durable LSN is published after the map has its commit, and a read loads the LSN first.
//! - An idle attachment has no task, timer or descriptor. Tasks are spawned when there is work,
//!   always through the gate.
//!
//! Lock order: `applied`, then `admission` or `map_lock`. No synchronous lock is held across an
//! await.

mod diagnostics;
mod panic_backoff;
mod services;
mod shutdown;
mod tasks;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use arc_swap::{ArcSwap, ArcSwapOption};
use pagestore_layer_store::{Counter, FileMap, LayerStore};
use pagestore_lifecycle::TaskScope;
use pagestore_types::{
    ApiError, CommitInfo, DatabaseId, Lsn, PageSize, RetentionCondition, UsageCounters,
    WriterEpochStart, envelope::FormatLevel,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::shutdown::Shutdown;
use crate::{
    Result,
    ingest::queue::{AdmissionState, AppliedState},
    maintenance::scheduler::MaintenanceState,
};

pub(crate) use crate::history::retention::expire_whole_files;
pub use crate::history::versions::ChangeQuery;
pub(crate) use crate::ingest::commit_digests::CommitDigests;
pub use crate::ingest::commit_ticket::CommitTicket;
pub use crate::ingest::writer::{PendingEpoch, WriterCondition};
pub(crate) use crate::metadata::manifest_update::{CommittedManifest, get_coverage};
pub use crate::metadata::revocation::{SigningKeyCheck, TokenPermit, TokenValidity};
pub(crate) use crate::view::epoch_history::record_writer_epoch;
pub(crate) use services::AttachmentServices;
pub(crate) use shutdown::ShutdownMode;

/// What has become durable. The two fields change in log order.
#[derive(Clone)]
pub(crate) struct DurableState {
    pub(crate) commit: CommitInfo,
    pub(crate) writer_epochs: Arc<Vec<WriterEpochStart>>,
}

/// The children of the store's root scope, in the order in which shutdown cancels them.
pub(crate) struct Scopes {
    pub(crate) requests: TaskScope,
    pub(crate) maintenance: TaskScope,
    pub(crate) ingest: TaskScope,
    pub(crate) flush: TaskScope,
}

pub struct Attachment {
    pub(crate) store: Arc<LayerStore>,
    pub(crate) services: Arc<AttachmentServices>,
    pub(crate) scopes: Scopes,
    pub(crate) map: ArcSwapOption<FileMap>,
    /// Serializes the writers of `map`.
    pub(crate) map_lock: Mutex<()>,
    /// A copy of the LSN in `durable` that reads load without a lock.
    pub(crate) durable_lsn: AtomicU64,
    pub(crate) durable: watch::Sender<DurableState>,
    pub(crate) lsn_waiters: crate::view::lsn_waiters::LsnWaiters,
    pub(crate) admission: Mutex<AdmissionState>,
    pub(crate) applied: Mutex<AppliedState>,
    pub(crate) manifest: ArcSwap<CommittedManifest>,
    /// Held from the choice of the next manifest until its layer map is published.
    pub(crate) manifest_lock: tokio::sync::Mutex<()>,
    pub(crate) flush_lock: tokio::sync::Mutex<()>,
    pub(crate) history_update_queues: crate::history::retention::HistoryUpdateQueues,
    /// The version of the retention below format level 3, where the manifest has none.
    pub(crate) unstored_retention_version: AtomicU64,
    pub(crate) pending_holds: crate::history::pending_holds::PendingHolds,
    /// Held by a listing that sorts the pages of large memory layers.
    pub(crate) listing_lock: tokio::sync::Mutex<()>,
    pub(crate) is_flush_scheduled: AtomicBool,
    pub(crate) maintenance: MaintenanceState,
    pub(crate) reference_searches: crate::history::branch::ReferenceSearchSchedule,
    /// Set when shutdown begins.
    pub(crate) shutdown: OnceLock<Shutdown>,
    pub(crate) last_error: Mutex<Option<String>>,
    pub(crate) read_count: Counter,
    /// The value of `read_count` at the last sample of the read rate.
    pub(crate) sampled_read_count: AtomicU64,
    /// `ingested_bytes` and the page count at that sample.
    pub(crate) sampled_ingest: Mutex<(u64, u64)>,
    /// Unlike `read_count`, it excludes the lookups of reads that were repeated or refused.
    pub(crate) served_page_count: Counter,
    pub(crate) ingested_bytes: Counter,
    /// The usage of earlier attachments.
    pub(crate) initial_usage: UsageCounters,
    /// For how long the usage that no manifest has is known to have been large.
    pub(crate) unsaved_usage_age_ms: AtomicU64,
    pub(crate) limits: crate::metadata::limits::LimitState,
    pub(crate) start_time: tokio::time::Instant,
    pub(crate) token_permits: crate::metadata::revocation::TokenPermits,
}

impl Attachment {
    /// Starts to serve a database whose `manifest` names this process, and whose files are `map`.
    pub(crate) fn new(
        store: Arc<LayerStore>,
        services: Arc<AttachmentServices>,
        committed: CommittedManifest,
        map: FileMap,
        digests: CommitDigests,
    ) -> Arc<Self> {
        let manifest = &committed.stored.manifest;
        let durable = DurableState {
            commit: manifest.flushed,
            writer_epochs: Arc::new(manifest.writer_epochs.clone()),
        };
        let scopes = Scopes {
            requests: store.scope.create_child(),
            maintenance: store.scope.create_child(),
            ingest: store.scope.create_child(),
            flush: store.scope.create_child(),
        };
        // The level may have risen since the attach, which sets `schema_rewind_lsn` at level 3.
        let is_version_unstored =
            store.get_format_level() < FormatLevel::V3 || manifest.schema_rewind_lsn.0 == 0;
        let unstored_retention_version = match is_version_unstored {
            true => RetentionCondition::compute_unstored_version(store.generation.0),
            false => 0,
        };
        services.active_count.fetch_add(1, Ordering::Relaxed);
        let attachment = Arc::new(Self {
            initial_usage: manifest.usage,
            unsaved_usage_age_ms: AtomicU64::new(0),
            limits: Default::default(),
            start_time: tokio::time::Instant::now(),
            token_permits: Default::default(),
            services,
            scopes,
            lsn_waiters: Default::default(),
            sampled_read_count: AtomicU64::new(0),
            sampled_ingest: Mutex::new((0, durable.commit.page_count)),
            map: ArcSwapOption::from_pointee(map),
            map_lock: Mutex::new(()),
            durable_lsn: AtomicU64::new(durable.commit.lsn.0),
            admission: Mutex::new(AdmissionState::new(&store, &durable, digests)),
            applied: Mutex::new(AppliedState::new(&durable)),
            durable: watch::Sender::new(durable),
            maintenance: MaintenanceState::new(manifest),
            reference_searches: Default::default(),
            manifest: ArcSwap::from_pointee(committed),
            manifest_lock: tokio::sync::Mutex::new(()),
            flush_lock: tokio::sync::Mutex::new(()),
            history_update_queues: Default::default(),
            unstored_retention_version: unstored_retention_version.into(),
            pending_holds: Default::default(),
            listing_lock: tokio::sync::Mutex::new(()),
            is_flush_scheduled: AtomicBool::new(false),
            shutdown: OnceLock::new(),
            last_error: Mutex::new(None),
            read_count: Counter::default(),
            served_page_count: Counter::default(),
            ingested_bytes: Counter::default(),
            store,
        });
        attachment.refresh_limits();
        attachment
    }

    pub fn get_id(&self) -> DatabaseId {
        self.store.database_id
    }

    #[inline]
    pub fn get_page_size(&self) -> PageSize {
        self.store.page_size
    }

    /// Returns when this process began to serve the database.
    pub fn get_start_time(&self) -> tokio::time::Instant {
        self.start_time
    }

    /// Returns `false` from the moment that shutdown begins.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.shutdown.get().is_none()
    }

    #[inline]
    pub fn get_durable_lsn(&self) -> Lsn {
        Lsn(self.durable_lsn.load(Ordering::Acquire))
    }

    #[inline]
    pub(crate) fn ensure_active(&self) -> Result<()> {
        if self.is_active() { Ok(()) } else { Err(self.store.create_refusal()) }
    }

    pub(crate) fn load_map(&self) -> Result<Arc<FileMap>> {
        self.map.load_full().ok_or_else(|| self.store.create_refusal())
    }

    /// Publishes a new version of the layer map, unless shutdown has removed the map.
    pub(crate) fn update_map(&self, change: impl FnOnce(&mut FileMap)) {
        let _writer = self.map_lock.lock();
        if let Some(map) = self.map.load_full() {
            let mut map = FileMap::clone(&map);
            change(&mut map);
            if cfg!(debug_assertions) {
                map.check_invariants();
            }
            self.map.store(Some(Arc::new(map)));
        }
    }

    pub(crate) fn record_background_error(&self, activity: &str, error: &ApiError) {
        if self.is_active() {
            tracing::warn!(database_id = %self.get_id(), %error, "{activity} failed");
            self.store.counters.background_errors.add(1);
            *self.last_error.lock() = Some(format!("{activity}: {error}"));
        }
    }
}
