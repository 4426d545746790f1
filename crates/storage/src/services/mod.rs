//! What the attachments of a server share, apart from their files.

pub(crate) mod expiry_clock;
pub(crate) mod open_layers;
pub(crate) mod panic_backoff;
pub(crate) mod reservations;
pub(crate) mod sharing_monitor;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use arc_swap::ArcSwap;
use pagestore_commit_log::{CommitLog, LogRecovery};
use pagestore_layer_store::{FileServices, Priority};
use pagestore_manifest::Manifest;
use pagestore_scheduler::{Consumer, MemoryAccount, Permit, Resource, Scheduler, WorkClass};
use pagestore_types::{DatabaseId, DatabaseLimits};
use parking_lot::Mutex;

use self::{
    expiry_clock::ExpiryClock, open_layers::OpenLayers, panic_backoff::PanicBackoffs,
    reservations::ReservationKeeper, sharing_monitor::SharingMonitor,
};
use crate::{StorageConfig, follower::registry::FollowerRegistry};

/// More would fill the foreground run queue, in which the commit log and ingest wait too.
const MAX_FOREGROUND_HANDOVER_COUNT: u64 = 16;
/// Bounds the connections to object storage when thousands of databases are released at once.
const MAX_CONCURRENT_RELEASES: u64 = 256;
/// The memory of one operation on a database's objects: its tasks, its buffers and its connection.
pub(crate) const BYTES_PER_STORE_OPERATION: u64 = 128 << 10;
const STORE_OPERATION_COUNT_RANGE: (u64, u64) = (64, 1024);
/// A pipelining writer resends up to 1,024 commits after a reconnection.
const MIN_RESEND_CHECK_COUNT: u64 = 2048;

/// The memory of a resend check's task and of its barrier.
pub(crate) const BYTES_PER_CHECK: u64 = 2048;

/// Returns how many operations of one kind, such as attaches, the memory allows at once.
pub(crate) fn compute_store_operation_count(config: &StorageConfig) -> u64 {
    let (min_count, max_count) = STORE_OPERATION_COUNT_RANGE;
    (config.file_buffer_bytes / BYTES_PER_STORE_OPERATION).clamp(min_count, max_count)
}

/// Returns whether the server accepts the database tokens that the key with this id has signed.
/// The second argument is true if the id is that of an admin token itself.
pub type SigningKeyCheck = Arc<dyn Fn(u32, bool) -> bool + Send + Sync>;

pub(crate) struct AttachmentServices {
    pub log: CommitLog,
    pub recovery: LogRecovery,
    /// Those of other servers' databases.
    pub followers: Arc<FollowerRegistry>,
    pub open_layers: Arc<OpenLayers>,
    pub expiry_clock: Arc<ExpiryClock>,
    pub sharing: Arc<SharingMonitor>,
    pub reservations: OnceLock<Arc<dyn ReservationKeeper>>,
    pub active_count: AtomicU64,
    pub failures: Failures,
    pub default_limits: Arc<ArcSwap<DatabaseLimits>>,
    pub(crate) is_signing_key_accepted: SigningKeyCheck,
    pub(crate) compactions: Resource,
    pub(crate) releases: Resource,
    /// In an outage, every database would otherwise have one of each in progress.
    pub(crate) manifest_writes: Resource,
    pub(crate) cleanups: Resource,
    /// For small final flushes alone, while the commits of a store outage fill `final_flush_bytes`.
    pub(crate) final_flush_reserve: Resource,
    pub(crate) resend_checks: Resource,
    foreground_handovers: Resource,
}

/// What an attachment that ended without a handover leaves for the next one.
#[derive(Default)]
pub(crate) struct Failures {
    /// The databases that were abandoned after a panic, and are to be attached again.
    pub database_ids: Mutex<Vec<DatabaseId>>,
    /// The last known manifest version, until the manifest has been read again.
    pub manifest_versions: Mutex<BTreeMap<DatabaseId, u64>>,
    pub(crate) panic_backoffs: PanicBackoffs,
}

impl AttachmentServices {
    pub fn new(
        files: &FileServices,
        scheduler: &Scheduler,
        log: CommitLog,
        recovery: LogRecovery,
        followers: Arc<FollowerRegistry>,
        is_signing_key_accepted: SigningKeyCheck,
    ) -> Self {
        let FileServices { config, memory, process, .. } = files;
        let reserve_bytes = config.max_final_flush_bytes.min(config.file_buffer_bytes) / 16;
        let operation_count = compute_store_operation_count(config);
        Self {
            manifest_writes: Resource::new("manifest_writes", operation_count),
            cleanups: Resource::new("cleanups", operation_count / 2),
            log,
            recovery,
            default_limits: followers.default_limits.clone(),
            followers,
            is_signing_key_accepted,
            expiry_clock: Arc::new(ExpiryClock::new(process.environment.clone())),
            open_layers: Default::default(),
            sharing: Default::default(),
            reservations: OnceLock::new(),
            active_count: AtomicU64::new(0),
            failures: Failures::default(),
            compactions: scheduler
                .create_resource("compactions", config.max_concurrent_compactions.max(1) as u64),
            releases: scheduler.create_resource("releases", MAX_CONCURRENT_RELEASES),
            final_flush_reserve: memory.accounts.create_resource(
                MemoryAccount::Jobs,
                "final_flush_reserve_bytes",
                reserve_bytes,
                reserve_bytes,
            ),
            resend_checks: memory.create_resource(
                MemoryAccount::Commits,
                "resend_check_bytes",
                (config.shared_memory_bytes / 32).max(MIN_RESEND_CHECK_COUNT * BYTES_PER_CHECK),
            ),
            foreground_handovers: Resource::new(
                "foreground_handovers",
                MAX_FOREGROUND_HANDOVER_COUNT,
            ),
        }
    }

    /// Precedes a write of `manifest`. It removes the former owners whose lease is known to have ended.
    pub fn remove_ended_owners(&self, manifest: &mut Manifest) {
        manifest
            .owner
            .former_owners
            .retain(|&log_id| !self.recovery.get_lease_deadlines().has_lease_ended(log_id));
    }

    /// Selects the runtime of an attach or a release, which holds the permit until it ends. The
    /// excess of a burst runs in the background.
    pub fn select_handover_priority(&self, database_id: DatabaseId) -> (Priority, Option<Permit>) {
        let permit =
            self.foreground_handovers.try_acquire(Consumer::new(WorkClass::Commit, database_id), 1);
        (if permit.is_some() { Priority::Foreground } else { Priority::Handover }, permit)
    }
}
