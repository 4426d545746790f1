//! Applies the log entries that a manifest lacks, for an attach.
//!
//! They normally stay in the open memory layer, and the new manifest inherits their logs. If the memory for
//! unflushed commits is short, or the inherited logs would be too many, they become runs of layers,
//! which are uploaded while later entries are downloaded. The memory then depends only on this server's
//! layer size, and not on the size of the log or of any commit in it (I10).

use std::{collections::VecDeque, pin::pin, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use pagestore_commit_log::{CommitPart, EntryReader, RecoveredEntry};
use pagestore_layer_store::{
    LargeCommit, Layer, LayerStore, OutputOptions, Priority, RunWriter, Uploader,
};
use pagestore_layers::MemoryLayer;
use pagestore_manifest::Manifest;
use pagestore_scheduler::{Consumer, Permit, WorkClass};
use pagestore_types::{Commit, CommitHasher, CommitInfo, RecordBatch, Timestamp};

use super::attempt_error::AttemptError;
use crate::{
    ingest::commit_digests::CommitDigests,
    view::{
        DatabaseView,
        applier::{DurableEntry, LogApplier},
    },
};

/// Each run adds a layer that reads must search until the next compaction, so a log is divided
/// into no more runs than this unless they would be too large.
const PREFERRED_RUN_COUNT: u64 = 6;
/// Covers the fixed size of a memory layer.
const MIN_RESERVED_BYTES: u64 = 4 << 10;

type Result<T> = std::result::Result<T, AttemptError>;

/// The state of a database during and after a replay.
pub(crate) struct Replay {
    pub applier: LogApplier,
    pub digests: CommitDigests,
    /// The files of the view that no manifest lists yet.
    pub new_layers: Vec<Arc<Layer>>,
    /// The memory of the open layer. It is `None` if every commit has been uploaded.
    pub unflushed_memory: Option<Permit>,
}

/// Reserves unflushed memory for `log_bytes` of entries, unless that would throttle new commits.
fn reserve_unflushed_memory(store: &LayerStore, log_bytes: u64) -> Option<Permit> {
    let (pool, byte_count) = (&store.memory.unflushed, 2 * log_bytes + MIN_RESERVED_BYTES);
    let has_room = byte_count <= store.config.get_max_unflushed_bytes_per_database()
        && pool.get_usage() + byte_count <= pool.get_capacity() / 4 * 3;
    let consumer = Consumer::new(WorkClass::Commit, store.database_id);
    has_room.then(|| pool.try_acquire(consumer, byte_count))?
}

impl Replay {
    /// `applier` has the layers of `manifest`.
    pub fn new(applier: LogApplier, manifest: &Manifest) -> Self {
        Self {
            applier,
            digests: CommitDigests::new(manifest),
            new_layers: Vec::new(),
            unflushed_memory: None,
        }
    }

    /// Applies as many of the first durable `commits` as unflushed memory allows. They have `byte_count` bytes.
    pub async fn apply_commits(
        mut self,
        store: &LayerStore,
        commits: Vec<(Arc<Commit>, Timestamp)>,
        byte_count: u64,
    ) -> Result<Self> {
        let Some(mut memory) = reserve_unflushed_memory(store, byte_count) else { return Ok(self) };
        let mut open_bytes = 0;
        for (commit, time) in commits {
            commit
                .validate(store.page_size)
                .map_err(|error| AttemptError::Suspect(error.message))?;
            let outcome =
                self.applier.apply_entry(DurableEntry::Commit { commit: &commit, time })?;
            self.digests.record_digest(commit.previous_lsn, commit.compute_digest());
            open_bytes = outcome.map_or(0, |outcome| outcome.memory_bytes);
            if open_bytes >= memory.get_cost() {
                break;
            }
            tokio::task::coop::consume_budget().await;
        }
        memory.set_cost(open_bytes);
        self.unflushed_memory = Some(memory);
        self.applier.publish_entries();
        Ok(self)
    }

    /// Applies the entries of `readers` in order. It uploads them all unless `may_inherit` is set.
    pub async fn apply_entries(
        mut self,
        store: &Arc<LayerStore>,
        priority: Priority,
        readers: Vec<EntryReader>,
        may_inherit: bool,
    ) -> Result<Self> {
        let log_bytes: u64 = readers.iter().map(EntryReader::get_byte_count).sum();
        let max_run_bytes = store.config.compaction.target_layer_bytes;
        let batch_bytes = max_run_bytes / 4;
        let run_bytes = log_bytes.div_ceil(PREFERRED_RUN_COUNT).clamp(batch_bytes, max_run_bytes);
        // One run is indexed, one commit is incomplete, and the others are being uploaded.
        let run_count = store.config.get_max_buffered_file_count() as u64 + 2;
        let layer_bytes = (run_count * run_bytes).min(MemoryLayer::MAX_EXPANSION * log_bytes);
        let memory_bytes = readers
            .iter()
            .map(|reader| reader.estimate_buffer_bytes(batch_bytes))
            .max()
            .unwrap_or(0)
            + layer_bytes;
        let _memory = store
            .memory
            .replays
            .acquire(store.get_consumer(Priority::Handover), memory_bytes)
            .await;
        let open_bytes = self.unflushed_memory.as_ref().map_or(0, Permit::get_cost);
        self.unflushed_memory =
            may_inherit.then(|| reserve_unflushed_memory(store, log_bytes)).flatten();
        if let Some(memory) = &mut self.unflushed_memory {
            memory.set_cost(memory.get_cost() + open_bytes);
        }
        store.memory.pressure.notify_one();

        let mut writer = ReplayWriter {
            store,
            options: OutputOptions {
                scope: store.scope.clone(),
                priority,
                is_urgent: true,
                is_cached: true,
            },
            run_bytes,
            open_bytes,
            view: self.applier.get_view().clone(),
            replay: self,
            slice: (Vec::new(), 0),
            large_commit: None,
            hasher: None,
            uploaders: VecDeque::new(),
        };
        let mut outcome = writer.write_entries(readers, batch_bytes).await;
        for uploader in writer.uploaders {
            outcome = outcome.and(uploader.finish().await.map(drop).map_err(Into::into));
        }
        outcome?;
        writer.replay.applier.publish_entries();
        Ok(writer.replay)
    }

    fn add_run(&mut self, layers: &[Arc<Layer>], last_commit: CommitInfo) {
        self.new_layers.extend_from_slice(layers);
        self.applier.get_view().update_map(|map| {
            map.insert_files(layers.iter().cloned());
            map.set_flushed(last_commit);
        });
        self.digests.trim_digests(last_commit.lsn);
    }
}

struct ReplayWriter<'a> {
    store: &'a Arc<LayerStore>,
    options: OutputOptions,
    run_bytes: u64,
    /// The memory of the open layer.
    open_bytes: u64,
    replay: Replay,
    view: Arc<DatabaseView>,
    /// The records of the incomplete commit that `large_commit` lacks, and their size in a layer.
    slice: (Vec<RecordBatch>, u64),
    large_commit: Option<LargeCommit<'a>>,
    /// Has the records of the incomplete commit.
    hasher: Option<CommitHasher>,
    uploaders: VecDeque<Uploader<'a>>,
}

impl ReplayWriter<'_> {
    async fn write_entries(&mut self, readers: Vec<EntryReader>, batch_bytes: u64) -> Result<()> {
        let flushed_lsn = self.view.get_durable_lsn();
        let mut batches =
            pin!(stream::iter(readers).flat_map(|reader| reader.read_parts(batch_bytes)));
        while let Some(entries) = batches.try_next().await? {
            for entry in entries {
                match entry {
                    RecoveredEntry::WriterEpoch(start) => {
                        if start.start_lsn > flushed_lsn {
                            self.replay.applier.check_continuity(start.start_lsn)?;
                        }
                        self.replay.applier.apply_entry(DurableEntry::WriterEpoch(start))?;
                    }
                    RecoveredEntry::CommitPart(part) if part.commit.lsn <= flushed_lsn => {}
                    RecoveredEntry::CommitPart(part) => self.write_part(part).await?,
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        match &mut self.replay.unflushed_memory {
            Some(memory) => memory.set_cost(self.open_bytes),
            None => self.start_run().await?,
        }
        Ok(())
    }

    async fn write_part(
        &mut self,
        CommitPart { mut commit, time, is_last, .. }: CommitPart,
    ) -> Result<()> {
        self.replay.applier.check_continuity(commit.previous_lsn)?;
        let mut hasher =
            self.hasher.take().unwrap_or_else(|| CommitHasher::new(commit.get_header()));
        for batch in std::mem::take(&mut commit.batches) {
            hasher.add_batch(&batch);
            if self.slice.1 >= self.store.config.compaction.target_layer_bytes {
                self.store_slice(&commit).await?;
            }
            let part = Commit { batches: vec![batch], ..commit };
            let record_count = part
                .validate(self.store.page_size)
                .map_err(|error| AttemptError::Suspect(error.message))?;
            self.slice.1 += MemoryLayer::estimate_bytes(&part, record_count as u64);
            self.slice.0.extend(part.batches);
        }
        if is_last {
            self.replay.digests.record_digest(commit.previous_lsn, hasher.compute_digest());
            self.complete_commit(commit, time).await?;
        } else {
            self.hasher = Some(hasher);
        }
        Ok(())
    }

    async fn store_slice(&mut self, header: &Commit) -> Result<()> {
        self.start_run().await?;
        let slice = Commit { batches: std::mem::take(&mut self.slice).0, ..*header };
        let create = || {
            LargeCommit::new(self.store, self.options.clone(), (header.previous_lsn, header.lsn))
        };
        Ok(self.large_commit.get_or_insert_with(create).add_slice(slice).await?)
    }

    async fn complete_commit(&mut self, header: Commit, time: Timestamp) -> Result<()> {
        if self.large_commit.is_some() {
            self.store_slice(&header).await?;
        }
        if let Some(large_commit) = self.large_commit.take() {
            // The merge reads base pages, which the earlier runs can have only in their objects.
            while let Some(uploader) = self.uploaders.pop_front() {
                uploader.finish().await?;
            }
            let commit = CommitInfo { lsn: header.lsn, time, page_count: header.page_count };
            let uploader = Uploader::new(self.store, self.options.clone());
            let layers =
                large_commit.merge_slices(&*self.view.load_map()?, commit, uploader).await?;
            self.replay.add_run(&layers, commit);
            self.replay.applier.apply_entry(DurableEntry::FlushedCommit(commit))?;
            return Ok(());
        }
        let commit = Commit { batches: std::mem::take(&mut self.slice).0, ..header };
        let outcome =
            self.replay.applier.apply_entry(DurableEntry::Commit { commit: &commit, time })?;
        self.open_bytes = outcome.map_or(0, |outcome| outcome.memory_bytes);
        let reserved_bytes = self.replay.unflushed_memory.as_ref().map_or(0, Permit::get_cost);
        if self.open_bytes >= self.run_bytes.max(reserved_bytes) {
            self.start_run().await?;
        }
        Ok(())
    }

    /// Adds the files of the open layer to the map, and starts their uploads.
    async fn start_run(&mut self) -> Result<()> {
        // The attach waits for an upload in any case, so the later entries are uploaded too.
        self.replay.unflushed_memory = None;
        let Some(layer) = self.replay.applier.freeze_layer() else { return Ok(()) };
        if self.uploaders.len() == self.store.config.get_max_buffered_file_count() {
            self.uploaders.pop_front().expect("the queue is full").finish().await?;
        }
        let (map, content) = (self.view.load_map()?, layer.get_frozen_content());
        let last_commit = content.get_last_commit();
        let uploader =
            RunWriter::start_memory_layers(self.store, self.options.clone(), &map, &[content])
                .await?;
        self.replay.add_run(uploader.get_layers(), last_commit);
        self.uploaders.push_back(uploader);
        Ok(())
    }
}
