//! One generation of one database on this server.
//!
//! An [`Attachment`] only builds its components, reports their state and shuts them down. They call it
//! back in three cases: a failure, a full memory layer, and new layer files.
//!
//! Invariants:
//! - An idle attachment has no task, timer or descriptor. Tasks are spawned when there is work,
//!   always through the gate.
//! - The view refuses requests before [`Attachment::is_active`] returns `false`.

mod diagnostics;
pub(crate) mod followers;
mod idleness;
mod shutdown;

use std::sync::{Arc, OnceLock, Weak, atomic::Ordering};

use pagestore_layer_store::LayerStore;
use pagestore_manifest::MAX_READ_PERIOD;
use pagestore_types::{DatabaseId, Generation, OwnUsage, PageSize};

use self::shutdown::Shutdown;
use crate::{
    context::DatabaseContext,
    feed::FollowerFeed,
    history::{
        branch::Branches, page_listing::PageListings, pending_holds::PendingHolds,
        retention::Retention, versions::VersionQueries,
    },
    ingest::{
        backpressure::Backpressure, commit_digests::CommitDigests, commit_stream::CommitStreams,
        flush::Flusher, queue::IngestQueue, resend::ResendChecker, writer::CommitWriter,
    },
    maintenance::scheduler::Maintenance,
    metadata::{
        limits::LimitEnforcer,
        manifest_update::{CommittedManifest, ManifestWriter},
        settings::Settings,
    },
    revocation::TokenRevocations,
    services::AttachmentServices,
    tasks::{Callback, TaskSupervisor},
    view::{DatabaseView, applier::LogApplier},
};

pub(crate) use idleness::{
    ATTACHMENT_BASE_BYTES, DeferredMaintenance, PendingWork, compute_attachment_bytes,
};
pub(crate) use shutdown::ShutdownMode;

/// One generation of a database that this server owns. Callers use its components directly.
pub struct Attachment {
    pub view: Arc<DatabaseView>,
    pub feed: Arc<FollowerFeed>,
    pub limits: Arc<LimitEnforcer>,
    pub settings: Arc<Settings>,
    pub revocations: Arc<TokenRevocations>,

    pub writer: CommitWriter,
    pub streams: Arc<CommitStreams>,
    pub backpressure: Arc<Backpressure>,
    pub flusher: Arc<Flusher>,

    pub versions: Arc<VersionQueries>,
    pub listings: PageListings,
    pub retention: Arc<Retention>,
    pub branches: Arc<Branches>,

    pub maintenance: Arc<Maintenance>,

    pub(crate) store: Arc<LayerStore>,
    pub(crate) manifest: Arc<ManifestWriter>,
    pub(crate) pending_holds: Arc<PendingHolds>,
    services: Arc<AttachmentServices>,
    tasks: Arc<TaskSupervisor>,
    pub(crate) queue: Arc<IngestQueue>,
    start_time: tokio::time::Instant,
    /// Set when shutdown begins.
    shutdown: OnceLock<Shutdown>,
}

/// The engine keeps an attachment until its shutdown has finished, so only stuck tasks find it dropped.
fn create_callback(attachment: &Weak<Attachment>, call: fn(Arc<Attachment>)) -> Callback {
    let attachment = attachment.clone();
    Box::new(move || attachment.upgrade().into_iter().for_each(call))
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
        let view = applier.get_view().clone();
        view.start_sampling();
        services.active_count.fetch_add(1, Ordering::Relaxed);
        let attachment = Arc::new_cyclic(|attachment| {
            let abandon =
                create_callback(attachment, |it| _ = it.start_shutdown(ShutdownMode::Abandon));
            let schedule_flush = create_callback(attachment, |it| it.flusher.schedule_flush());
            let handle_new_layers =
                create_callback(attachment, |it| it.maintenance.handle_new_layers());
            let tasks = TaskSupervisor::new(store.clone(), view.clone(), services.clone(), abandon);
            let feed = FollowerFeed::new(store.clone(), view.clone(), &committed.stored.manifest);
            let context = DatabaseContext { store, view, feed, tasks, services };
            let manifest = ManifestWriter::new(&context, committed);
            let limits = LimitEnforcer::new(&context, &manifest);
            let settings = Settings::new(&context, &manifest, &limits);

            let queue = IngestQueue::new(&context, &manifest, applier, digests, schedule_flush);
            let backpressure = Backpressure::new(&context, &limits, &queue);
            let flusher = Flusher::new(&context, &manifest, &queue, handle_new_layers);
            let resends = ResendChecker::new(&context, &queue, &flusher);
            let writer = CommitWriter::new(&context, &limits, &queue, &backpressure, &resends);
            let streams = CommitStreams::new(
                &context,
                &manifest,
                &limits,
                &queue,
                &backpressure,
                &flusher,
                &resends,
            );
            let revocations = TokenRevocations::new(&context, &manifest, &settings, &queue);

            let versions = VersionQueries::new(&context, &manifest, &limits);
            let listings = PageListings::new(&context, &manifest, &queue);
            let pending_holds = PendingHolds::new(&context, &manifest);
            let retention =
                Retention::new(&context, &manifest, &settings, &flusher, &versions, &pending_holds);
            let branches = Branches::new(&context, &manifest, &flusher, &versions);
            let maintenance = Maintenance::new(
                &context,
                &manifest,
                &flusher,
                &retention,
                &backpressure,
                &branches,
            );

            let DatabaseContext { store, view, feed, tasks, services } = context;
            Self {
                versions,
                listings,
                pending_holds,
                retention,
                branches,
                maintenance,
                start_time: tokio::time::Instant::now(),
                services,
                view,
                feed,
                shutdown: OnceLock::new(),
                store,
                limits,
                settings,
                writer,
                streams,
                backpressure,
                flusher,
                revocations,
                tasks,
                manifest,
                queue,
            }
        });
        attachment.limits.refresh_limits();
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

    /// Returns whether a version has expired, and an earlier attachment can have logged commits.
    pub fn may_have_expired_data_in_former_log(&self) -> crate::Result<bool> {
        Ok(self.store.generation.0 > 1 && self.view.load_map()?.oldest_lsn.0 > 0)
    }

    /// Returns `false` from the moment that shutdown begins.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.shutdown.get().is_none()
    }

    pub fn get_generation(&self) -> Generation {
        self.store.generation
    }

    /// Returns `None` after the shutdown.
    pub fn get_usage(&self) -> Option<OwnUsage> {
        self.manifest.usage.compute_usage(&self.manifest.peek_committed().stored.manifest)
    }

    /// Returns for how long an earlier owner may still serve reads: the source of a move in its read period,
    /// or one that was replaced without a release and has a lease.
    pub async fn compute_earlier_read_period(&self) -> std::time::Duration {
        let is_successor = self.get_generation() > Generation::ZERO.next();
        let read_period_end = self.get_start_time() + MAX_READ_PERIOD * u32::from(is_successor);
        let log_ids = self.manifest.peek_committed().stored.manifest.owner.former_owners.clone();
        let lease_deadline = self.services.recovery.find_lease_deadline(log_ids).await;
        let end_time = lease_deadline.map_or(read_period_end, |it| it.max(read_period_end));
        end_time.saturating_duration_since(tokio::time::Instant::now())
    }
}
