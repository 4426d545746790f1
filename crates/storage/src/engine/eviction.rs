//! Releases the least recently used attachments beyond `max_attachment_bytes`, and optionally idle ones.
//!
//! An *evicted* database is released to this server, as after a restart: its manifest has all its state,
//! and its next request attaches it. Maintenance that becomes due meanwhile attaches it too.
//!
//! Invariants:
//! - An attach has its permit before it allocates, and keeps it until its shutdown has finished.
//! - An eviction starts under the operation lock of its slot, so it interrupts no move or deletion.
//! - Requests and maintenance are interrupted only for an attach that waits or far above the capacity, and a
//!   streamed commit never.
//! - Deferred maintenance interrupts no other maintenance, or two databases could evict each other forever.

use std::{
    ops::Bound,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagestore_layer_store::Priority;
use pagestore_scheduler::{Consumer, Permit, WorkClass};
use pagestore_types::{DatabaseId, ErrorCode};
use tokio::{
    task::coop::consume_budget,
    time::{Instant, sleep, timeout},
};

use super::{
    AttachMode, StorageEngine, attach_memory::compute_max_usage, checks::SCAN_INTERVAL,
    registry::Eviction,
};
use crate::{
    Result,
    attachment::{ATTACHMENT_BASE_BYTES, Attachment, PendingWork, ShutdownMode},
};

/// One part in this many of the capacity is kept free, so that an attach seldom waits for a release.
const RESERVE_DIVISOR: u64 = 8;
/// How often victims are searched while attaches wait.
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// These are multiples of `min_attachment_age`: how long a victim has had no request if no attach waits,
/// and how long it has been attached if its requests or its maintenance are interrupted.
const MIN_IDLE_FACTOR: u32 = 5;
const REQUEST_AGE_FACTOR: u32 = 3;
const MAINTENANCE_AGE_FACTOR: u32 = 30;
/// If more than this many attaches wait for each attachment, the first two ages shrink in proportion, at
/// most to one part in `MAX_AGE_DIVISOR`. The queue would otherwise take longer than a client waits.
const MAX_WAITERS_PER_ATTACHMENT: u64 = 4;
const MAX_AGE_DIVISOR: u64 = 10;
/// How often idle attachments are searched per `database_idle_timeout`.
const IDLE_SCAN_COUNT: u32 = 16;
/// Spreads out the releases of databases that became idle together.
const IDLE_RELEASE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_STORE_PROBE_AGE: Duration = Duration::from_secs(1);
/// About the size of a small manifest.
const PROBE_BYTES: usize = 1024;
const MAX_CONCURRENT_RESUMPTIONS: usize = 32;
const RESUMPTION_RETRY_DELAY: Duration = Duration::from_secs(30);

impl StorageEngine {
    /// Grants memory in order of arrival, since its shortage can last and clients wait for moves too.
    /// The wait of a request ends once the database is found to be deleted or elsewhere.
    pub(super) async fn acquire_attachment_memory(
        &self,
        database_id: DatabaseId,
        mode: AttachMode,
        byte_count: u64,
    ) -> Result<Permit> {
        self.attach_signal.notify_one();
        let consumer = Consumer::new(WorkClass::Read, database_id);
        let check_manifest = async {
            let _permit = self.attaches.acquire(consumer, 1).await;
            let read =
                Box::pin(self.takeover.read_live_manifest(database_id, Priority::Foreground));
            self.takeover.check_named_server(&read.await?.manifest, mode)
        };
        let memory = &self.files.memory.attachments;
        tokio::select! {
            biased;
            permit = memory.acquire(consumer, byte_count) => Ok(permit),
            Err(error) = check_manifest, if mode != AttachMode::Ordered => Err(error),
        }
    }

    /// Never returns.
    pub(super) async fn run_evictions(self: &Arc<Self>) {
        loop {
            self.evict_attachments().await;
            sleep(EVICTION_INTERVAL).await;
            if !self.files.memory.attachments.has_waiters() {
                _ = timeout(SCAN_INTERVAL, self.attach_signal.notified()).await;
            }
        }
    }

    /// Evicts the attachments that have had no request for `database_idle_timeout`, if that is set.
    pub(super) async fn run_idle_evictions(self: &Arc<Self>) {
        let Some(idle_timeout) = self.files.config.database_idle_timeout else { return };
        loop {
            sleep(idle_timeout / IDLE_SCAN_COUNT).await;
            let mut start = Bound::Unbounded;
            while !self.files.memory.has_store_outage() {
                let next = self.registry.lock().find_least_recent(start);
                let Some((key @ (request_time, _), attachment)) = next else { break };
                if request_time.is_some_and(|time| time.elapsed() < idle_timeout) {
                    break;
                }
                start = Bound::Excluded(key);
                if attachment.get_start_time().elapsed() >= idle_timeout
                    && self.evict_if(&attachment, || attachment.is_quiescent()).await
                {
                    sleep(IDLE_RELEASE_INTERVAL).await;
                }
                consume_budget().await;
            }
        }
    }

    async fn evict_attachments(self: &Arc<Self>) {
        // A database that is attached stays available in an outage, and its release would fail.
        if self.files.memory.has_store_outage() {
            return;
        }
        let (memory, min_age) =
            (&self.files.memory.attachments, self.files.config.min_attachment_age);
        // Attachments also yield to the other accounts, once those have borrowed all the rest.
        let capacity = memory.get_available_capacity();
        let reserve_bytes = capacity / RESERVE_DIVISOR;
        if !self.files.memory.attachments.has_waiters() {
            let is_victim = |work, age: Duration, idle_duration| {
                work == PendingWork::None && age.min(idle_duration) >= MIN_IDLE_FACTOR * min_age
            };
            // Only idle attachments make room for a large commit, which is beyond its fair share.
            let target_bytes = match self.files.memory.compute_commit_deficit() {
                0 => capacity,
                deficit_bytes => memory.get_usage().saturating_sub(deficit_bytes),
            };
            self.evict_down_to(target_bytes.min(capacity - reserve_bytes), is_victim).await;
            // New layers are charged without a wait, so busy attachments can outgrow the capacity.
            for (max_work, age_factor) in [
                (PendingWork::Requests, REQUEST_AGE_FACTOR),
                (PendingWork::Maintenance, MAINTENANCE_AGE_FACTOR),
            ] {
                let is_victim = move |work, age, _| work <= max_work && age >= age_factor * min_age;
                self.evict_down_to(compute_max_usage(memory.get_capacity()), is_victim).await;
            }
            return;
        }
        let reserve_bytes = reserve_bytes.max(ATTACHMENT_BASE_BYTES);
        let waiter_count = self.files.memory.attachments.create_report().waiter_count as u64;
        let request_count = waiter_count.saturating_sub(self.resumption_count.load(Relaxed));
        // An attach that has found many layers waits for more than the base.
        let layer_bytes = (self.files.memory.attachments.sum_requested_costs())
            .saturating_sub(waiter_count * ATTACHMENT_BASE_BYTES);
        let compute_bytes = |count: u64| match count {
            0 => 0,
            _ => reserve_bytes.min(count * ATTACHMENT_BASE_BYTES + layer_bytes),
        };
        let attachment_count = self.files.memory.attachments.count_consumers() as u64;
        let attachment_count = attachment_count.saturating_sub(waiter_count).max(1);
        let age_divisor = request_count.div_ceil(attachment_count * MAX_WAITERS_PER_ATTACHMENT);
        let short_age = min_age / age_divisor.clamp(1, MAX_AGE_DIVISOR) as u32;
        for (free_bytes, max_work, victim_age) in [
            (reserve_bytes, PendingWork::None, short_age),
            (compute_bytes(waiter_count), PendingWork::Requests, REQUEST_AGE_FACTOR * short_age),
            (compute_bytes(request_count), PendingWork::Cleanup, REQUEST_AGE_FACTOR * min_age),
            (
                compute_bytes(request_count),
                PendingWork::Maintenance,
                MAINTENANCE_AGE_FACTOR * min_age,
            ),
        ] {
            let is_victim = move |work, age, _| work <= max_work && age >= victim_age;
            self.evict_down_to(capacity.saturating_sub(free_bytes), is_victim).await;
        }
    }

    /// `is_victim` gets an attachment's work, its age, and the time since its last request.
    async fn evict_down_to(
        self: &Arc<Self>,
        target_bytes: u64,
        is_victim: impl Fn(PendingWork, Duration, Duration) -> bool,
    ) {
        let mut start = Bound::Unbounded;
        while self.registry.lock().retained_bytes > target_bytes {
            let Some((key, attachment)) = self.registry.lock().find_least_recent(start) else {
                return;
            };
            start = Bound::Excluded(key);
            let age = attachment.get_start_time().elapsed();
            let idle_duration = key.0.map_or(Duration::MAX, |time| time.elapsed());
            let is_victim = || is_victim(attachment.get_pending_work(), age, idle_duration);
            self.evict_if(&attachment, is_victim).await;
            consume_budget().await;
        }
    }

    /// Starts an eviction if `is_victim` holds both before and after the waits for that. Returns whether it does.
    async fn evict_if(
        self: &Arc<Self>,
        attachment: &Arc<Attachment>,
        is_victim: impl Fn() -> bool,
    ) -> bool {
        if !is_victim() {
            return false;
        }
        let permit =
            self.evictions.acquire(Consumer::new(WorkClass::Commit, attachment.get_id()), 1).await;
        let is_confirmed = self.confirm_store_access(attachment.get_id()).await && is_victim();
        if is_confirmed {
            self.start_eviction(attachment.clone(), permit);
        }
        is_confirmed
    }

    /// Only a pending write of the log reveals an outage by itself. So an eviction, which would make the
    /// database unavailable in one, needs a recent probe of each kind of request that an attach sends.
    async fn confirm_store_access(&self, victim_id: DatabaseId) -> bool {
        if self.store_probe_time.lock().is_none_or(|time| time.elapsed() >= MAX_STORE_PROBE_AGE) {
            let (bucket, process) =
                (self.files.get_bucket(Priority::Foreground), &self.files.process);
            let (is_accessible, deletion) =
                Box::pin(bucket.probe_access(&process.environment, PROBE_BYTES)).await;
            if !is_accessible {
                deletion.await;
                sleep(EVICTION_INTERVAL).await;
                return false;
            }
            *self.store_probe_time.lock() = Some(Instant::now());
            let spawner = process.create_spawner(Priority::Foreground, victim_id);
            _ = self.scope.spawn(spawner, "probe deletion", deletion);
        }
        !self.files.memory.has_store_outage()
    }

    /// Does nothing if another operation on the database is in progress.
    fn start_eviction(self: &Arc<Self>, attachment: Arc<Attachment>, permit: Permit) {
        let database_id = attachment.get_id();
        let slot = self.get_or_create_slot(database_id);
        let Ok(_operation) = slot.operation_lock.try_lock() else { return };
        if !attachment.is_active() {
            return;
        }
        let eviction = Eviction { had_branch_point: attachment.has_unexpired_branch_point() };
        self.registry.lock().update_entry(database_id, |entry| entry.eviction = Some(eviction));
        let min_kept_bytes = self.files.config.compaction.target_layer_bytes;
        attachment.start_shutdown(ShutdownMode::Release {
            successor: Some(self.takeover.server.clone()),
            // A spare directory costs memory and requests, which only a long download is worth.
            keeps_local_files: attachment.get_load().stored_bytes > min_kept_bytes,
            has_read_period: false,
        });
        self.files.counters.evicted_attachments.add(1);
        let engine = self.clone();
        let spawner = self.files.process.create_spawner(Priority::Foreground, database_id);
        _ = self.scope.spawn(spawner, "eviction", async move {
            let _permit = permit;
            let outcome = attachment.wait_for_shutdown().await;
            engine.remove_stopped_attachment(database_id);
            engine
                .get_or_create_slot(database_id)
                .attachment
                .compare_and_swap(&Some(attachment), None);
            if outcome.is_err() {
                engine.start_recovery(database_id);
            }
        });
    }

    /// Attaches the evicted databases whose maintenance is due. Never returns.
    pub(super) async fn run_deferred_maintenance(self: &Arc<Self>) {
        let mut resumptions = FuturesUnordered::new();
        loop {
            let retry_time = Instant::now() + RESUMPTION_RETRY_DELAY;
            while resumptions.len() < MAX_CONCURRENT_RESUMPTIONS
                && let Some(database_id) = self.registry.lock().claim_due_maintenance(retry_time)
            {
                resumptions.push(self.attach_for_maintenance(database_id).boxed());
            }
            self.resumption_count.store(resumptions.len() as u64, Relaxed);
            tokio::select! {
                biased;
                Some(()) = resumptions.next() => {}
                () = sleep(SCAN_INTERVAL) => {}
            }
        }
    }

    /// The maintenance stays scheduled until the database is attached, or known to be deleted or elsewhere.
    async fn attach_for_maintenance(self: &Arc<Self>, database_id: DatabaseId) {
        let cancel_maintenance = || _ = self.registry.lock().take_deferred_maintenance(database_id);
        self.attach_unless_gone(database_id, cancel_maintenance).await;
    }

    /// Tries once to attach a database. Calls `handle_absence` if that is deleted or elsewhere.
    pub(super) async fn attach_unless_gone(
        self: &Arc<Self>,
        database_id: DatabaseId,
        handle_absence: impl FnOnce(),
    ) {
        if self.ensure_attached(database_id, AttachMode::OnDemand, false).await.is_ok() {
            return;
        }
        // The lock keeps the database from returning, and being evicted again, after the read.
        let slot = self.get_or_create_slot(database_id);
        let _operation = slot.operation_lock.lock().await;
        let is_gone =
            match self.takeover.read_live_manifest(database_id, Priority::Foreground).await {
                Ok(stored) => (stored.manifest.owner.ownership.get_server())
                    .is_none_or(|server| server.id != self.takeover.server.id),
                Err(error) => error.code == ErrorCode::DatabaseNotFound,
            };
        if is_gone {
            handle_absence();
        }
    }
}
