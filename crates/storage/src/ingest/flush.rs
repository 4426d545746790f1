//! Turns frozen memory layers into delta files, oldest first.
//!
//! Invariants:
//! - One flush runs at a time, under `flush_lock`, and it starts at the flushed LSN. Shutdown's
//!   final flush does not take the lock; the manifest CAS decides between the two.
//! - `is_flush_scheduled` is cleared before the flush task looks for work for the last time, so a
//!   freeze is never left without a task.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::future::OptionFuture;
use pagestore_layer_store::{FLUSH_TASK, FileMap, LayerStore, OutputOptions, Priority, RunWriter};
use pagestore_layers::MemoryContent;
use pagestore_platform::Backoff;
use pagestore_types::Lsn;
use tokio::sync::oneshot;

use super::queue::IngestQueue;
use crate::{
    Result,
    context::DatabaseContext,
    metadata::manifest_update::ManifestWriter,
    services::BYTES_PER_STORE_OPERATION,
    tasks::{Callback, TaskSupervisor},
    view::{DatabaseView, durable_state::DurableState, epoch_history::select_flushed_epochs},
};

pub(crate) type FlushTarget = Arc<OnceLock<DurableState>>;

/// Returns the frozen layers of `map` above `start_lsn` through `end_lsn`.
pub(crate) fn iter_frozen_contents(
    map: &FileMap,
    start_lsn: Lsn,
    end_lsn: Lsn,
) -> impl Iterator<Item = Arc<MemoryContent>> {
    let layers = map
        .memory_layers
        .iter()
        .filter(move |layer| (start_lsn..end_lsn).contains(&layer.start_lsn));
    layers.map(|layer| layer.get_frozen_content())
}

/// Schedules and runs the flushes of one database.
pub struct Flusher {
    store: Arc<LayerStore>,
    view: Arc<DatabaseView>,
    tasks: Arc<TaskSupervisor>,
    manifest: Arc<ManifestWriter>,
    queue: Arc<IngestQueue>,
    flush_lock: tokio::sync::Mutex<()>,
    is_flush_scheduled: AtomicBool,
    /// Starts the maintenance that new deltas may need.
    handle_new_layers: Callback,
}

impl Flusher {
    pub(crate) fn new(
        context: &DatabaseContext,
        manifest: &Arc<ManifestWriter>,
        queue: &Arc<IngestQueue>,
        handle_new_layers: Callback,
    ) -> Arc<Self> {
        Arc::new(Self {
            store: context.store.clone(),
            view: context.view.clone(),
            tasks: context.tasks.clone(),
            manifest: manifest.clone(),
            queue: queue.clone(),
            flush_lock: Default::default(),
            is_flush_scheduled: AtomicBool::new(false),
            handle_new_layers,
        })
    }

    /// Stores everything that is durable now in layer files.
    pub async fn flush(self: &Arc<Self>) -> Result<()> {
        self.flush_to_target(FlushTarget::default()).await
    }

    /// Stores everything that was durable at the first call with a clone of `target`.
    pub(crate) async fn flush_to_target(self: &Arc<Self>, target: FlushTarget) -> Result<()> {
        self.view.ensure_active()?;
        let flusher = self.clone();
        let (mut caller, _receiver) = oneshot::channel::<()>();
        let flush = async move {
            let target = target.get_or_init(|| flusher.queue.freeze_open_layer());
            // The background task takes over if this flush fails, or its caller stops waiting.
            let outcome = flusher.flush_through(target, Some(&mut caller)).await;
            flusher.schedule_flush();
            outcome
        };
        self.tasks.run_task(&self.tasks.scopes.flush, Priority::Flush, FLUSH_TASK, flush).await
    }

    /// Once `caller` is closed, it starts no further flush.
    async fn flush_through(
        self: &Arc<Self>,
        target: &DurableState,
        mut caller: Option<&mut oneshot::Sender<()>>,
    ) -> Result<()> {
        while !target.is_covered_by(&self.manifest.peek_committed().stored.manifest) {
            let cancellation = OptionFuture::from(caller.as_mut().map(|caller| caller.closed()));
            let _flusher = tokio::select! {
                biased;
                Some(()) = cancellation => return Err(self.store.create_refusal()),
                guard = self.flush_lock.lock() => guard,
            };
            self.flush_oldest_layers().await?;
        }
        Ok(())
    }

    /// Freezes the open layer and flushes it in the background.
    pub(crate) fn start_flush(self: &Arc<Self>) {
        // During an outage, further frozen layers would only lengthen reads.
        let is_blocked =
            self.store.memory.has_store_outage() && self.is_flush_scheduled.load(Ordering::SeqCst);
        if !is_blocked && self.view.is_active() && self.queue.try_freeze_open_layer() {
            self.schedule_flush();
        }
    }

    pub(crate) fn schedule_flush(self: &Arc<Self>) {
        if !self.is_flush_scheduled.swap(true, Ordering::SeqCst) {
            let task = self.clone().run_flushes();
            self.tasks.spawn_task(&self.tasks.scopes.flush, Priority::Flush, FLUSH_TASK, task);
        }
    }

    async fn run_flushes(self: Arc<Self>) {
        let environment = &self.store.process.environment;
        let mut backoff =
            Backoff::new(environment, Duration::from_millis(100), Duration::from_secs(5));
        loop {
            let target = self.queue.get_frozen_state();
            if let Err(error) = self.flush_through(&target, None).await {
                self.tasks.record_background_error("flush", &error);
                backoff.sleep().await;
                continue;
            }
            self.is_flush_scheduled.store(false, Ordering::SeqCst);
            let is_done = self
                .queue
                .get_frozen_state()
                .is_covered_by(&self.manifest.peek_committed().stored.manifest);
            if is_done || self.is_flush_scheduled.swap(true, Ordering::SeqCst) {
                return;
            }
        }
    }

    /// Flushes as many frozen layers as one job may buffer, and the frozen writer epochs. The caller
    /// holds `flush_lock`.
    async fn flush_oldest_layers(self: &Arc<Self>) -> Result<()> {
        let store = &self.store;
        let frozen = self.queue.get_frozen_state();
        let map = self.view.load_map()?;
        let max_bytes = store.config.get_max_buffered_file_bytes();
        let (mut contents, mut byte_count) = (Vec::new(), 0);
        for content in iter_frozen_contents(&map, map.flushed.lsn, frozen.commit.lsn) {
            if byte_count < max_bytes {
                byte_count += content.get_byte_count();
                contents.push(content);
            }
        }
        let flushed = contents.last().map_or(map.flushed, |content| content.get_last_commit());

        let memory_bytes = contents.iter().map(|content| content.get_memory_bytes()).sum();
        // The fixed part limits the number of small flushes that are in progress.
        let fixed_bytes = BYTES_PER_STORE_OPERATION.min(store.config.file_buffer_bytes / 64);
        let consumer = store.get_consumer(Priority::Flush);
        let buffer = store.memory.acquire_file_buffer(consumer, fixed_bytes + byte_count).await;
        self.store.reach_failpoint("flush.before_upload").await?;
        let scope = self.tasks.scopes.flush.clone();
        let options =
            OutputOptions { scope, priority: Priority::Flush, is_urgent: false, is_cached: true };
        let layers =
            Box::pin(RunWriter::write_memory_layers(&self.store, options, &map, &contents)).await?;
        drop((buffer, contents, map));
        self.store.reach_failpoint("flush.before_manifest").await?;
        // The boxes keep the tasks small that wait above, of which an outage leaves one per database.
        let update =
            self.manifest.update_manifest(Priority::Flush, layers, Vec::new(), |manifest| {
                manifest.flushed = flushed;
                manifest.writer_epochs = select_flushed_epochs(&frozen.writer_epochs);
                self.queue.store_digests(manifest);
                Ok(())
            });
        Box::pin(update).await?;

        self.queue.release_unflushed_bytes(memory_bytes);
        store.memory.flushed.notify_waiters();
        if byte_count > 0 {
            store.counters.flushes.add(1);
            self.report_new_layers();
        }
        Ok(())
    }

    /// No flush runs while the result is held, except the final one of a shutdown.
    pub(crate) async fn lock_flushes(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.flush_lock.lock().await
    }

    pub(super) fn report_new_layers(&self) {
        (self.handle_new_layers)();
    }
}
