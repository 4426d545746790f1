//! One generation of one database on this server.
//!
//! Invariants:
//! - An idle attachment has no task, timer or descriptor. Tasks are spawned when there is work,
//!   always through the gate.
//!
//! Lock order: `applied`, then `admission` or `map_lock`. No synchronous lock is held across an
//! await.

mod delegation;
mod diagnostics;
mod idleness;
mod panic_backoff;
mod services;
mod shutdown;
mod tasks;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use arc_swap::ArcSwap;
use pagestore_layer_store::LayerStore;
use pagestore_lifecycle::TaskScope;
use pagestore_types::{ApiError, DatabaseId, PageSize, UsageCounters};
use parking_lot::Mutex;

use self::shutdown::Shutdown;
use crate::{
    ingest::queue::{AdmissionState, AppliedState},
    maintenance::scheduler::MaintenanceState,
    view::{DatabaseView, applier::LogApplier},
};

pub(crate) use crate::history::retention::expire_whole_files;
pub use crate::history::versions::ChangeQuery;
pub(crate) use crate::ingest::commit_digests::CommitDigests;
pub use crate::ingest::commit_ticket::CommitTicket;
pub use crate::ingest::writer::{PendingEpoch, WriterCondition};
pub(crate) use crate::metadata::manifest_update::{CommittedManifest, get_coverage};
pub use crate::metadata::revocation::{SigningKeyCheck, TokenPermit, TokenValidity};
pub(crate) use idleness::{ATTACHMENT_BASE_BYTES, DeferredMaintenance, PendingWork};
pub(crate) use services::AttachmentServices;
pub(crate) use shutdown::ShutdownMode;

/// The children of the store's root scope, in the order in which shutdown cancels them.
pub(crate) struct Scopes {
    pub(crate) maintenance: TaskScope,
    pub(crate) ingest: TaskScope,
    pub(crate) flush: TaskScope,
}

pub struct Attachment {
    pub(crate) store: Arc<LayerStore>,
    pub(crate) services: Arc<AttachmentServices>,
    pub(crate) scopes: Scopes,
    pub view: Arc<DatabaseView>,
    pub(crate) admission: Mutex<AdmissionState>,
    pub(crate) applied: Mutex<AppliedState>,
    pub(crate) manifest: ArcSwap<CommittedManifest>,
    /// Held from the choice of the next manifest until its layer map is published.
    pub(crate) manifest_lock: tokio::sync::Mutex<()>,
    pub(crate) flush_lock: tokio::sync::Mutex<()>,
    pub(crate) history_update_queues: crate::history::retention::HistoryUpdateQueues,
    pub(crate) pending_holds: crate::history::pending_holds::PendingHolds,
    /// Held by a listing that sorts the pages of large memory layers.
    pub(crate) listing_lock: tokio::sync::Mutex<()>,
    pub(crate) is_flush_scheduled: AtomicBool,
    pub(crate) maintenance: MaintenanceState,
    pub(crate) reference_searches: crate::history::branch::ReferenceSearchSchedule,
    pub(crate) recent_branch_points: crate::history::branch::RecentBranchPoints,
    /// Set when shutdown begins.
    pub(crate) shutdown: OnceLock<Shutdown>,
    pub(crate) last_error: Mutex<Option<String>>,
    /// The usage of earlier attachments.
    pub(crate) initial_usage: UsageCounters,
    /// For how long the usage that no manifest has is known to have been large.
    pub(crate) unsaved_usage_age_ms: AtomicU64,
    pub(crate) limits: crate::metadata::limits::LimitState,
    pub(crate) start_time: tokio::time::Instant,
    pub(crate) token_permits: crate::metadata::revocation::TokenPermits,
}

impl Attachment {
    /// Starts to serve a database whose `manifest` names this process, from the view of `applier`.
    pub(crate) fn new(
        store: Arc<LayerStore>,
        services: Arc<AttachmentServices>,
        committed: CommittedManifest,
        applier: LogApplier,
        digests: CommitDigests,
    ) -> Arc<Self> {
        let manifest = &committed.stored.manifest;
        let view = applier.get_view().clone();
        view.start_sampling();
        let durable = view.get_durable_state();
        let scopes = Scopes {
            maintenance: store.scope.create_child(),
            ingest: store.scope.create_child(),
            flush: store.scope.create_child(),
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
            view,
            admission: Mutex::new(AdmissionState::new(&store, &durable, digests)),
            applied: Mutex::new(AppliedState::new(applier)),
            maintenance: MaintenanceState::new(manifest),
            reference_searches: Default::default(),
            recent_branch_points: Default::default(),
            manifest: ArcSwap::from_pointee(committed),
            manifest_lock: tokio::sync::Mutex::new(()),
            flush_lock: tokio::sync::Mutex::new(()),
            history_update_queues: Default::default(),
            pending_holds: Default::default(),
            listing_lock: tokio::sync::Mutex::new(()),
            is_flush_scheduled: AtomicBool::new(false),
            shutdown: OnceLock::new(),
            last_error: Mutex::new(None),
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

    pub(crate) fn record_background_error(&self, activity: &str, error: &ApiError) {
        if self.is_active() {
            tracing::warn!(database_id = %self.get_id(), %error, "{activity} failed");
            self.store.counters.background_errors.add(1);
            *self.last_error.lock() = Some(format!("{activity}: {error}"));
        }
    }
}
