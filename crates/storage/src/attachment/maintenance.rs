//! Schedules compaction, garbage collection and eviction.
//!
//! Invariants:
//! - Compaction and garbage collection of one attachment never overlap: each step holds `lock`.
//! - At most one background task runs. `is_requested` is set by whatever may have created work,
//!   and housekeeping starts a task for a request that arrived while the last one was ending.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use pagestore_manifest::Manifest;
use pagestore_platform::Backoff;
use pagestore_types::Lsn;

use super::Attachment;
use crate::{
    Result,
    files::COMPACTION_TASK,
    files::{FileMap, Layer},
    node::Priority,
};

const EVICTION_CONCURRENCY: usize = 16;

pub(super) struct MaintenanceState {
    lock: tokio::sync::Mutex<()>,
    is_requested: AtomicBool,
    is_running: AtomicBool,
    is_in_debt: AtomicBool,
}

impl MaintenanceState {
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            lock: tokio::sync::Mutex::new(()),
            is_requested: AtomicBool::new(!manifest.layers.is_empty()),
            is_running: AtomicBool::new(false),
            is_in_debt: AtomicBool::new(false),
        }
    }

    pub fn is_in_debt(&self) -> bool {
        self.is_in_debt.load(Ordering::Relaxed)
    }
}

impl Attachment {
    /// Flushes, merges all that can be merged, makes an image of every changed partition, and
    /// collects garbage.
    pub async fn compact(self: &Arc<Self>) -> Result<()> {
        self.flush().await?;
        let attachment = self.clone();
        let compaction = async move {
            let flushed_lsn = attachment.load_map()?.flushed.lsn;
            attachment.run_maintenance_steps(Some(flushed_lsn)).await
        };
        self.run_task(&self.scopes.maintenance, Priority::Background, COMPACTION_TASK, compaction)
            .await
    }

    /// Drops the local copy of every layer file.
    pub async fn evict(self: &Arc<Self>) -> Result<()> {
        self.ensure_active()?;
        let layers: Vec<_> = self.load_map()?.iter_files().cloned().collect();
        let eviction = async move {
            let evict = |layer: Arc<Layer>| async move { layer.evict().await };
            stream::iter(layers).for_each_concurrent(EVICTION_CONCURRENCY, evict).await;
            Ok(())
        };
        self.run_task(&self.scopes.maintenance, Priority::Background, "eviction", eviction).await
    }

    pub(super) fn update_read_depth(&self) {
        let config = &self.get_node().config;
        let read_depth = self.map.load().as_ref().map_or(0, |map| map.get_read_depth());
        let is_in_debt =
            config.max_concurrent_compactions > 0 && config.compaction.is_in_debt(read_depth);
        self.maintenance.is_in_debt.store(is_in_debt, Ordering::Relaxed);
    }

    /// Starts the maintenance task if it has anything to do.
    pub(crate) fn check_maintenance(self: &Arc<Self>) {
        if self.maintenance.is_requested.load(Ordering::Relaxed)
            || !self.store.objects.lock().deletable_keys.is_empty()
            || self.has_expired_file()
            || self.store.is_orphan_sweep_due()
        {
            self.schedule_maintenance();
        }
    }

    pub(super) fn schedule_maintenance(self: &Arc<Self>) {
        self.maintenance.is_requested.store(true, Ordering::SeqCst);
        if !self.maintenance.is_running.swap(true, Ordering::SeqCst) {
            let task = self.clone().run_maintenance();
            self.spawn_task(&self.scopes.maintenance, Priority::Background, COMPACTION_TASK, task);
        }
    }

    async fn run_maintenance(self: Arc<Self>) {
        self.get_node().panic_backoffs.wait_for_delay(self.get_id()).await;
        let environment = &self.get_node().environment;
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(200), Duration::from_secs(30));
        while self.maintenance.is_requested.swap(false, Ordering::SeqCst) {
            if let Err(error) = self.run_maintenance_steps(None).await {
                self.record_background_error("maintenance", &error);
                self.maintenance.is_requested.store(true, Ordering::SeqCst);
                backoff.sleep().await;
            }
        }
        self.maintenance.is_running.store(false, Ordering::SeqCst);
    }

    /// Runs jobs until the policies are satisfied. With `forced_lsn`, it goes on until everything
    /// through that LSN is below an image.
    async fn run_maintenance_steps(self: &Arc<Self>, forced_lsn: Option<Lsn>) -> Result<()> {
        let config = &self.get_node().config;
        let is_forced = forced_lsn.is_some();
        let is_compaction_enabled = is_forced || config.max_concurrent_compactions > 0;
        let mut is_first_step = true;
        loop {
            let _step = self.maintenance.lock.lock().await;
            if (is_forced && is_first_step) || self.has_expired_file() {
                self.expire_history().await?;
            }
            if (is_forced && is_first_step) || self.store.is_orphan_sweep_due() {
                self.sweep_orphans().await?;
            }
            is_first_step = false;
            let plan = |map: &FileMap| {
                (config.compaction.plan_job(map, forced_lsn))
                    .or_else(|| map.plan_retention_image(is_forced))
            };
            let has_run_job = is_compaction_enabled && self.run_planned_job(plan).await?;
            self.drop_garbage().await?;
            self.delete_unused_objects().await?;
            if !has_run_job {
                return Ok(());
            }
        }
    }
}
