//! The registry of a server's databases, and the operations that change their ownership.
//!
//! Invariants:
//! - The attaches, releases and deletions of one database run one at a time, under the lock of its
//!   slot, in a task that outlives its caller. No lock of one database is needed by another.
//! - A database is attached only after its previous attachment has finished shutting down.
//! - A slot is removed only while nothing else refers to it.
//! - Once `stopping` is set, no attachment stays active.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use arc_swap::ArcSwapOption;
use futures::future::join_all;
use pagestore_bucket::Bucket;
use pagestore_commit_log::{CommitLog, Coverage, LogRecovery};
use pagestore_lifecycle::{Gate, TaskScope};
use pagestore_manifest::{CasOutcome, Ownership, replace_manifest, write_tombstone};
use pagestore_platform::{Backoff, Disk, Environment};
use pagestore_types::{ApiError, DatabaseId, Generation, ServerAddress};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::{runtime::Handle, sync::Semaphore, time::timeout};

use crate::{
    Attachment, EngineStatistics, HotSet, MemoryReservation, Result, StorageConfig,
    attachment::ShutdownMode,
    housekeeping::run_housekeeping,
    node::{Node, Priority, Resources},
    prefetch::prefetch_layers,
    takeover::{Takeover, create_not_found_error, create_not_owner_error},
};

const MAX_CONCURRENT_ON_DEMAND_ATTACHES: usize = 512;
const MAX_CONCURRENT_ORDERED_ATTACHES: usize = 256;
/// How long a request waits for a release in progress, so that its refusal can name the successor.
const HANDOVER_WAIT: Duration = Duration::from_millis(250);

/// What the engine runs on.
pub struct StorageServices {
    pub environment: Environment,
    /// This server, as manifests and refusals name it.
    pub server: ServerAddress,
    /// Used from `foreground` only.
    pub bucket: Bucket,
    /// Used from `background` only, so that bulk transfers have connections of their own.
    pub background_bucket: Bucket,
    pub disk: Arc<dyn Disk>,
    pub log: CommitLog,
    pub recovery: LogRecovery,
    pub foreground: Handle,
    pub background: Handle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachMode {
    /// For a client's request: only if the manifest names this server.
    OnDemand,
    /// For the controller: also if the database is released to another server, or its owner's
    /// log is sealed.
    Ordered,
}

#[derive(Default)]
struct Slot {
    attachment: ArcSwapOption<Attachment>,
    attempt_count: AtomicU64,
    /// Holds the number and error of the last failed attach.
    operation_lock: tokio::sync::Mutex<Option<(u64, ApiError)>>,
}

impl Slot {
    /// Returns the active attachment, after waiting for one that is shutting down.
    async fn get_settled_attachment(&self) -> Option<Arc<Attachment>> {
        let attachment = self.attachment.load_full()?;
        if attachment.is_active() {
            return Some(attachment);
        }
        let _ = attachment.wait_for_shutdown().await;
        self.attachment.store(None);
        None
    }

    fn is_unused(&self) -> bool {
        self.attachment.load().as_ref().is_none_or(|attachment| attachment.is_shutdown_finished())
    }
}

pub struct StorageEngine {
    pub(crate) takeover: Takeover,
    slots: RwLock<FxHashMap<DatabaseId, Arc<Slot>>>,
    on_demand_permits: Semaphore,
    ordered_permits: Semaphore,
    keeps_released_files: AtomicBool,
    /// Cancelled by [`Self::shut_down`].
    scope: TaskScope,
}

impl StorageEngine {
    pub async fn start(config: StorageConfig, services: StorageServices) -> Result<Arc<Self>> {
        let node = Arc::new(Node::new(config, &services));
        node.disk_cache.scan_directories().await.map_err(|error| {
            ApiError::unavailable(format!("cannot read the local cache directory: {error}"))
        })?;
        let resources = Arc::new(Resources::new(&services));
        let StorageServices { recovery, server, foreground, .. } = services;
        let engine = Arc::new(Self {
            takeover: Takeover { node, resources, recovery, server },
            slots: RwLock::default(),
            on_demand_permits: Semaphore::new(MAX_CONCURRENT_ON_DEMAND_ATTACHES),
            ordered_permits: Semaphore::new(MAX_CONCURRENT_ORDERED_ATTACHES),
            keeps_released_files: AtomicBool::new(false),
            scope: TaskScope::new(Gate::new()),
        });
        let housekeeping = run_housekeeping(engine.clone());
        engine.scope.spawn(&foreground, "housekeeping", housekeeping).expect("the gate is open");
        Ok(engine)
    }

    pub fn get_config(&self) -> &StorageConfig {
        &self.takeover.node.config
    }

    /// Returns the attachment of a database, which may be shutting down.
    pub fn get_attachment(&self, database_id: DatabaseId) -> Option<Arc<Attachment>> {
        self.slots.read().get(&database_id)?.attachment.load_full()
    }

    /// Returns the active attachments, in no particular order.
    pub fn list_attachments(&self) -> Vec<Arc<Attachment>> {
        let slots = self.slots.read();
        let attachments = slots.values().filter_map(|slot| slot.attachment.load_full());
        attachments.filter(|attachment| attachment.is_active()).collect()
    }

    pub(crate) fn remove_unused_slots(&self) {
        let is_unused = |slot: &Arc<Slot>| Arc::strong_count(slot) == 1 && slot.is_unused();
        let unused_ids: Vec<_> = self
            .slots
            .read()
            .iter()
            .filter(|(_, slot)| is_unused(slot))
            .map(|(&id, _)| id)
            .collect();
        for database_id in unused_ids {
            let mut slots = self.slots.write();
            if slots.get(&database_id).is_some_and(is_unused) {
                slots.remove(&database_id);
            }
        }
    }

    fn create_stopping_error(&self) -> ApiError {
        ApiError::unavailable(format!("server {} is shutting down", self.takeover.server.id))
    }

    /// Runs an operation on the slot of a database to its end, even if the caller gives up.
    async fn run_operation<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        database_id: DatabaseId,
        name: &'static str,
        operation: impl FnOnce(Arc<Self>, Arc<Slot>) -> F,
    ) -> Result<T> {
        let slot = self.slots.write().entry(database_id).or_default().clone();
        let runtime = self.takeover.node.get_runtime(Priority::Foreground);
        let task = self.scope.spawn(runtime, name, operation(self.clone(), slot));
        task.map_err(|_| self.create_stopping_error())?
            .await
            .map_err(|_| self.create_stopping_error())?
    }

    /// Returns the active attachment of a database, attaching it if `mode` allows.
    pub async fn attach(
        self: &Arc<Self>,
        database_id: DatabaseId,
        mode: AttachMode,
    ) -> Result<Arc<Attachment>> {
        if let Some(attachment) = self.get_attachment(database_id) {
            if attachment.is_active() {
                return Ok(attachment);
            }
            if mode == AttachMode::OnDemand
                && (!attachment.is_shutdown_finished() || self.scope.is_cancelled())
            {
                return Err(self.explain_shutdown(&attachment).await);
            }
        }
        self.run_operation(database_id, "attach", |engine, slot| async move {
            let arrival_number = slot.attempt_count.load(Ordering::SeqCst);
            let mut last_failure = slot.operation_lock.lock().await;
            // A failure whose attempt began after this request arrived is its answer too.
            if let Some((number, error)) = last_failure.as_ref()
                && *number > arrival_number
                && mode == AttachMode::OnDemand
            {
                return Err(error.clone());
            }
            let number = slot.attempt_count.fetch_add(1, Ordering::SeqCst) + 1;
            let outcome = engine.attach_locked(database_id, &slot, mode).await;
            *last_failure = outcome.as_ref().err().map(|error| (number, error.clone()));
            outcome
        })
        .await
    }

    async fn explain_shutdown(&self, attachment: &Attachment) -> ApiError {
        let database_id = attachment.get_id();
        match timeout(HANDOVER_WAIT, attachment.wait_for_handover()).await {
            Ok(Ok(ShutdownMode::Delete)) => create_not_found_error(database_id),
            Ok(Ok(ShutdownMode::Release { successor, .. })) => {
                let successor =
                    successor.clone().filter(|server| server.id != self.takeover.server.id);
                create_not_owner_error(database_id, successor)
            }
            _ => ApiError::unavailable(format!("database {database_id} is shutting down")),
        }
    }

    async fn attach_locked(
        &self,
        database_id: DatabaseId,
        slot: &Slot,
        mode: AttachMode,
    ) -> Result<Arc<Attachment>> {
        if let Some(attachment) = slot.get_settled_attachment().await {
            return Ok(attachment);
        }
        let _permit = match mode {
            AttachMode::OnDemand => self.on_demand_permits.acquire().await,
            AttachMode::Ordered => self.ordered_permits.acquire().await,
        };
        let attachment = self.takeover.attach(database_id, mode).await?;
        slot.attachment.store(Some(attachment.clone()));
        // Either `shut_down` sees the attachment, or this sees its cancellation.
        if self.scope.is_cancelled() {
            attachment.start_shutdown(ShutdownMode::Abandon);
        }
        Ok(attachment)
    }

    /// Downloads layers that an attachment of the database on this server will need.
    pub async fn prefetch(
        self: &Arc<Self>,
        database_id: DatabaseId,
        hot_set: HotSet,
    ) -> Result<()> {
        if self.get_attachment(database_id).is_some_and(|attachment| attachment.is_active()) {
            return Ok(());
        }
        let Takeover { node, resources, .. } = &self.takeover;
        let prefetch = prefetch_layers(node.clone(), resources.clone(), database_id, hot_set);
        let task = self.scope.spawn(node.get_runtime(Priority::Background), "prefetch", prefetch);
        task.map_err(|_| self.create_stopping_error())?
            .await
            .map_err(|_| self.create_stopping_error())?
    }

    /// Flushes a database and gives it up, so that `successor` can attach it. It succeeds at once
    /// if `successor` has the database already, and fails with the owner if a third server has.
    pub async fn release(
        self: &Arc<Self>,
        database_id: DatabaseId,
        successor: Option<ServerAddress>,
    ) -> Result<()> {
        self.run_operation(database_id, "release", |engine, slot| async move {
            let _operation = slot.operation_lock.lock().await;
            let attachment = match slot.get_settled_attachment().await {
                Some(attachment) => attachment,
                None if engine.release_unattached(database_id, &successor).await? => return Ok(()),
                None => engine.attach_locked(database_id, &slot, AttachMode::OnDemand).await?,
            };
            let keeps_local_files = engine.keeps_released_files.load(Ordering::Relaxed);
            let mode = ShutdownMode::Release { successor, keeps_local_files };
            engine.shut_down_attachment(&attachment, mode).await
        })
        .await
    }

    /// Keeps the local files of the databases that are released from now on, because they will
    /// return to the next process of this server.
    pub fn prepare_restart(&self) {
        self.keeps_released_files.store(true, Ordering::Relaxed);
    }

    /// Releases a database without attaching it. Returns `false` if it has to be attached first,
    /// because a log of this server may have commits of it.
    async fn release_unattached(
        &self,
        database_id: DatabaseId,
        successor: &Option<ServerAddress>,
    ) -> Result<bool> {
        let own_id = &self.takeover.server.id;
        loop {
            let stored = self.takeover.read_live_manifest(database_id).await?;
            let ownership = &stored.manifest.ownership;
            let named_id = ownership.get_server().map(|server| &server.id);
            let is_owned = matches!(ownership, Ownership::Owned { .. });
            if is_owned && named_id == Some(own_id) {
                return Ok(false);
            }
            if named_id == successor.as_ref().map(|server| &server.id) {
                return Ok(true);
            }
            if named_id.is_some_and(|id| id != own_id) {
                return Err(create_not_owner_error(database_id, ownership.get_server().cloned()));
            }
            let mut manifest = stored.manifest.clone();
            manifest.ownership = Ownership::Released { successor: successor.clone() };
            let bucket = self.takeover.resources.get_bucket(Priority::Foreground);
            if let CasOutcome::Written(_) = replace_manifest(bucket, &stored, manifest).await? {
                return Ok(true);
            }
        }
    }

    /// Deletes a database. It fails with the owner if that is another server with an open log.
    pub async fn delete(self: &Arc<Self>, database_id: DatabaseId) -> Result<()> {
        self.run_operation(database_id, "delete", |engine, slot| async move {
            let _operation = slot.operation_lock.lock().await;
            match slot.get_settled_attachment().await {
                Some(attachment) => {
                    engine.shut_down_attachment(&attachment, ShutdownMode::Delete).await
                }
                None => engine.delete_unattached(database_id).await,
            }
        })
        .await
    }

    async fn delete_unattached(&self, database_id: DatabaseId) -> Result<()> {
        let takeover = &self.takeover;
        let ensure_owner_stopped =
            |owner, log_id| takeover.ensure_owner_stopped(database_id, owner, log_id);
        let bucket = takeover.resources.get_bucket(Priority::Foreground);
        write_tombstone(bucket, database_id, ensure_owner_stopped).await?;
        takeover.node.log.mark_covered(database_id, Generation(u64::MAX), Coverage::All);
        takeover.node.disk_cache.remove_spare_directory(database_id).await;
        Ok(())
    }

    async fn shut_down_attachment(
        self: &Arc<Self>,
        attachment: &Arc<Attachment>,
        mode: ShutdownMode,
    ) -> Result<()> {
        let is_own_shutdown = *attachment.start_shutdown(mode.clone()) == mode;
        let outcome = attachment.wait_for_shutdown().await;
        if outcome.is_err() {
            self.start_recovery(attachment.get_id());
        }
        outcome?;
        if is_own_shutdown {
            Ok(())
        } else {
            Err(create_not_owner_error(attachment.get_id(), None))
        }
    }

    /// Starts to attach the databases again that were abandoned after a panic.
    pub(crate) fn recover_failed_databases(self: &Arc<Self>) {
        let database_ids = std::mem::take(&mut *self.takeover.node.failed_database_ids.lock());
        database_ids.into_iter().for_each(|database_id| self.start_recovery(database_id));
    }

    fn start_recovery(self: &Arc<Self>, database_id: DatabaseId) {
        let runtime = self.takeover.node.get_runtime(Priority::Foreground);
        let _ = self.scope.spawn(runtime, "recovery", self.clone().recover_database(database_id));
    }

    /// Attaches a database again after a shutdown without a handover. Until this succeeds, or finds
    /// that a handover took effect after all, the database's commits pin the commit log.
    async fn recover_database(self: Arc<Self>, database_id: DatabaseId) {
        let environment = &self.takeover.node.environment;
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(200), Duration::from_secs(10));
        loop {
            backoff.sleep().await;
            match self.attach(database_id, AttachMode::OnDemand).await {
                Err(error) if error.is_retryable() && !self.is_handed_over(database_id).await => {}
                _ => return,
            }
        }
    }

    async fn is_handed_over(&self, database_id: DatabaseId) -> bool {
        let own_log_id = self.takeover.node.log.get_id();
        self.takeover.read_live_manifest(database_id).await.is_ok_and(|stored| {
            !matches!(stored.manifest.ownership, Ownership::Owned { log_id, .. } if log_id == own_log_id)
        })
    }

    /// Releases every database concurrently, to this server's next process, within 20 s.
    pub async fn shut_down(&self) {
        self.scope.cancel();
        let attachments: Vec<_> =
            self.slots.read().values().filter_map(|slot| slot.attachment.load_full()).collect();
        let successor = Some(self.takeover.server.clone());
        for attachment in &attachments {
            let successor = successor.clone();
            attachment.start_shutdown(ShutdownMode::Release { successor, keeps_local_files: true });
        }
        join_all(attachments.iter().map(|attachment| attachment.wait_for_shutdown())).await;
    }

    /// Reserves memory for one part of a commit that is still arriving.
    pub fn reserve_memory(&self, byte_count: u64) -> Result<MemoryReservation> {
        let node = &self.takeover.node;
        let reservation =
            node.partial_commit_memory.try_reserve(byte_count, node.config.max_commit_bytes);
        let in_use_bytes =
            node.partial_commit_memory.get_used_bytes() + node.unflushed_memory.get_used_bytes();
        reservation.filter(|_| in_use_bytes <= node.config.shared_memory_bytes).ok_or_else(|| {
            ApiError::throttled("the server's memory for large commits is full")
                .with_retry_after_ms(200)
        })
    }

    /// Returns the memory that caches and unflushed commits occupy.
    pub fn get_used_memory_bytes(&self) -> u64 {
        let node = &self.takeover.node;
        node.block_cache.get_used_bytes() + node.unflushed_memory.get_used_bytes()
    }

    /// Makes the cache smaller than its share by `byte_count`, for a process that is near its limit.
    pub fn withhold_cache_memory(&self, byte_count: u64) {
        self.takeover.node.withheld_cache_bytes.store(byte_count, Ordering::Relaxed);
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        let node = &self.takeover.node;
        EngineStatistics {
            attachment_count: self.list_attachments().len() as u64,
            unflushed_bytes: node.unflushed_memory.get_used_bytes(),
            cache_bytes: node.block_cache.get_used_bytes(),
            local_disk_bytes: node.disk_cache.get_used_bytes(),
            ..node.counters.take_snapshot()
        }
    }
}
