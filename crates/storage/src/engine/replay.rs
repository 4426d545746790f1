//! Turns the log entries that a manifest lacks into layers, for an attach.
//!
//! The entries become runs of layers, which are uploaded while later entries are downloaded. The
//! time is therefore that of the slower transfer. The memory depends only on this server's layer
//! size, and not on the size of the log or of any commit in it (I10).

use std::{collections::VecDeque, pin::pin, sync::Arc};

use futures::TryStreamExt;
use pagestore_commit_log::{CommitPart, EntryReader, RecoveredEntry};
use pagestore_layer_store::{
    LargeCommit, Layer, LayerStore, OutputOptions, Priority, RunWriter, Uploader,
};
use pagestore_layers::MemoryLayer;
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

type Result<T> = std::result::Result<T, AttemptError>;

/// The state of a database during and after a replay.
pub(crate) struct Replay {
    pub applier: LogApplier,
    pub digests: CommitDigests,
    /// The files of the view that no manifest lists yet.
    pub new_layers: Vec<Arc<Layer>>,
}

impl Replay {
    /// Applies the entries of `reader` and uploads their layers.
    pub async fn apply_entries(
        self,
        store: &Arc<LayerStore>,
        priority: Priority,
        reader: EntryReader,
    ) -> Result<Self> {
        let (log_bytes, max_run_bytes) =
            (reader.get_byte_count(), store.config.compaction.target_layer_bytes);
        let batch_bytes = max_run_bytes / 4;
        let run_bytes = log_bytes.div_ceil(PREFERRED_RUN_COUNT).clamp(batch_bytes, max_run_bytes);
        // One run is indexed, one commit is incomplete, and the others are being uploaded.
        let run_count = store.config.get_max_buffered_file_count() as u64 + 2;
        let layer_bytes = (run_count * run_bytes).min(MemoryLayer::MAX_EXPANSION * log_bytes);
        let memory_bytes = reader.estimate_buffer_bytes(batch_bytes) + layer_bytes;
        let _memory = store
            .memory
            .replays
            .acquire(store.get_consumer(Priority::Handover), memory_bytes)
            .await;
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
            view: self.applier.get_view().clone(),
            replay: self,
            slice: (Vec::new(), 0),
            large_commit: None,
            hasher: None,
            uploaders: VecDeque::new(),
        };
        let mut outcome = writer.write_entries(reader, batch_bytes).await;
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
    async fn write_entries(&mut self, reader: EntryReader, batch_bytes: u64) -> Result<()> {
        let flushed_lsn = self.view.get_durable_lsn();
        let mut batches = pin!(reader.read_parts(batch_bytes));
        while let Some(entries) = batches.try_next().await? {
            for entry in entries {
                match entry {
                    RecoveredEntry::WriterEpoch(start) => {
                        self.replay.applier.apply_entry(DurableEntry::WriterEpoch(start))?;
                    }
                    RecoveredEntry::CommitPart(part) if part.commit.lsn <= flushed_lsn => {}
                    RecoveredEntry::CommitPart(part) => self.write_part(part).await?,
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        self.start_run().await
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
        if outcome.is_some_and(|outcome| outcome.memory_bytes >= self.run_bytes) {
            self.start_run().await?;
        }
        Ok(())
    }

    /// Adds the files of the open layer to the map, and starts their uploads.
    async fn start_run(&mut self) -> Result<()> {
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
