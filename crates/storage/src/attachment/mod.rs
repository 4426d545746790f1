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

mod backpressure;
mod branch;
mod commit_digests;
mod commit_stream;
mod commit_ticket;
mod compaction;
mod diagnostics;
mod epoch_history;
mod erasure;
mod flush;
pub(crate) mod garbage_collection;
mod ingest;
mod limits;
mod lsn_waiters;
mod maintenance;
mod manifest_update;
mod open_layers;
mod page_listing;
mod panic_backoff;
mod pending_holds;
mod read;
mod resend;
mod revocation;
mod rewrite;
pub(crate) mod schema_rewind;
mod services;
mod shutdown;
mod stream_memory;
mod tasks;
mod upgrade;
mod usage;
mod versions;
mod writer;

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

use self::{
    ingest::{AdmissionState, AppliedState},
    maintenance::MaintenanceState,
    shutdown::Shutdown,
};
use crate::Result;

pub(crate) use commit_digests::CommitDigests;
pub use commit_ticket::CommitTicket;
pub(crate) use epoch_history::record_writer_epoch;
pub(crate) use garbage_collection::expire_whole_files;
pub(crate) use manifest_update::{CommittedManifest, get_coverage};
pub use revocation::{SigningKeyCheck, TokenPermit, TokenValidity};
pub(crate) use services::AttachmentServices;
pub(crate) use shutdown::ShutdownMode;
pub use versions::ChangeQuery;
pub use writer::{PendingEpoch, WriterCondition};

/// What has become durable. The two fields change in log order.
#[derive(Clone)]
struct DurableState {
    commit: CommitInfo,
    writer_epochs: Arc<Vec<WriterEpochStart>>,
}

/// The children of the store's root scope, in the order in which shutdown cancels them.
struct Scopes {
    requests: TaskScope,
    maintenance: TaskScope,
    ingest: TaskScope,
    flush: TaskScope,
}

pub struct Attachment {
    pub(crate) store: Arc<LayerStore>,
    services: Arc<AttachmentServices>,
    scopes: Scopes,
    map: ArcSwapOption<FileMap>,
    /// Serializes the writers of `map`.
    map_lock: Mutex<()>,
    /// A copy of the LSN in `durable` that reads load without a lock.
    durable_lsn: AtomicU64,
    durable: watch::Sender<DurableState>,
    lsn_waiters: lsn_waiters::LsnWaiters,
    admission: Mutex<AdmissionState>,
    applied: Mutex<AppliedState>,
    manifest: ArcSwap<CommittedManifest>,
    /// Held from the choice of the next manifest until its layer map is published.
    manifest_lock: tokio::sync::Mutex<()>,
    flush_lock: tokio::sync::Mutex<()>,
    history_update_queues: garbage_collection::HistoryUpdateQueues,
    /// The version of the retention below format level 3, where the manifest has none.
    unstored_retention_version: AtomicU64,
    pending_holds: pending_holds::PendingHolds,
    /// Held by a listing that sorts the pages of large memory layers.
    listing_lock: tokio::sync::Mutex<()>,
    is_flush_scheduled: AtomicBool,
    maintenance: MaintenanceState,
    reference_searches: branch::ReferenceSearchSchedule,
    /// Set when shutdown begins.
    shutdown: OnceLock<Shutdown>,
    last_error: Mutex<Option<String>>,
    read_count: Counter,
    /// The value of `read_count` at the last sample of the read rate.
    sampled_read_count: AtomicU64,
    /// `ingested_bytes` and the page count at that sample.
    sampled_ingest: Mutex<(u64, u64)>,
    /// Unlike `read_count`, it excludes the lookups of reads that were repeated or refused.
    served_page_count: Counter,
    ingested_bytes: Counter,
    /// The usage of earlier attachments.
    initial_usage: UsageCounters,
    /// For how long the usage that no manifest has is known to have been large.
    unsaved_usage_age_ms: AtomicU64,
    limits: limits::LimitState,
    start_time: tokio::time::Instant,
    token_permits: revocation::TokenPermits,
    schema_rewinds: schema_rewind::SchemaRewinds,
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
            schema_rewinds: schema_rewind::SchemaRewinds::new(manifest),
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
    fn ensure_active(&self) -> Result<()> {
        if self.is_active() { Ok(()) } else { Err(self.store.create_refusal()) }
    }

    pub(crate) fn load_map(&self) -> Result<Arc<FileMap>> {
        self.map.load_full().ok_or_else(|| self.store.create_refusal())
    }

    /// Publishes a new version of the layer map, unless shutdown has removed the map.
    fn update_map(&self, change: impl FnOnce(&mut FileMap)) {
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

    fn record_background_error(&self, activity: &str, error: &ApiError) {
        if self.is_active() {
            tracing::warn!(database_id = %self.get_id(), %error, "{activity} failed");
            self.store.counters.background_errors.add(1);
            *self.last_error.lock() = Some(format!("{activity}: {error}"));
        }
    }
}
