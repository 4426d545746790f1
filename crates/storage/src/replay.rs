//! Turns the log entries that a manifest lacks into layers, for an attach.
//!
//! Each batch of entries becomes one run of layers, which is uploaded while later batches are
//! downloaded. The time is therefore that of the slower transfer, and not the sum of both.

use std::{collections::VecDeque, pin::pin, sync::Arc};

use futures::{Stream, TryStreamExt};
use pagestore_commit_log::LogPayload;
use pagestore_layers::MemoryLayer;
use pagestore_types::WriterEpochStart;

use crate::{
    attachment::record_writer_epoch,
    files::{FileMap, Layer, LayerStore, OutputOptions, RunWriter, Uploader},
    node::Priority,
    takeover::AttemptError,
};

/// Bounds the memory of a replay.
const MAX_UPLOADING_BATCH_COUNT: usize = 4;

/// The state of a database during and after a replay.
pub(crate) struct Replay {
    pub map: FileMap,
    pub writer_epochs: Vec<WriterEpochStart>,
    /// The files of `map` that no manifest lists yet.
    pub new_layers: Vec<Arc<Layer>>,
}

impl Replay {
    /// Applies `batches` and uploads their layers. Even after an error, no upload is in flight.
    pub async fn apply_batches(
        mut self,
        store: &Arc<LayerStore>,
        priority: Priority,
        batches: impl Stream<Item = Result<Vec<LogPayload>, AttemptError>>,
    ) -> Result<Self, AttemptError> {
        let scope = store.scope.clone();
        let options = OutputOptions { scope, priority, is_urgent: true, is_cached: true };
        let mut uploaders = VecDeque::<Uploader>::new();
        let write_batches = async {
            let mut batches = pin!(batches);
            while let Some(entries) = batches.try_next().await? {
                if uploaders.len() == MAX_UPLOADING_BATCH_COUNT {
                    uploaders.pop_front().expect("the queue is full").finish().await?;
                }
                uploaders.extend(self.start_batch(store, options.clone(), entries).await?);
            }
            Ok(())
        };
        let mut outcome: Result<(), AttemptError> = write_batches.await;
        for uploader in uploaders {
            outcome = outcome.and(uploader.finish().await.map(drop).map_err(Into::into));
        }
        outcome.map(|()| self)
    }

    /// Adds the layers of `entries` to the map. Returns their uploads, if there are commits.
    async fn start_batch<'a>(
        &mut self,
        store: &'a Arc<LayerStore>,
        options: OutputOptions,
        entries: Vec<LogPayload>,
    ) -> Result<Option<Uploader<'a>>, AttemptError> {
        let (node, map) = (&store.node, &mut self.map);
        let layer = Arc::new(MemoryLayer::new(node.allocate_id(), map.page_size, map.flushed));
        let (mut end_lsn, now) = (map.flushed.lsn, node.environment.get_cluster_time().latest);
        for entry in entries {
            match entry {
                LogPayload::WriterEpoch(start) => {
                    record_writer_epoch(&mut self.writer_epochs, start)
                }
                LogPayload::Commit { commit, .. } if commit.lsn <= map.flushed.lsn => {}
                LogPayload::Commit { commit, time } => {
                    if commit.previous_lsn != end_lsn {
                        let problem = format!(
                            "the log has no commit from lsn {end_lsn} to {}",
                            commit.previous_lsn
                        );
                        return Err(AttemptError::Suspect(problem));
                    }
                    commit
                        .validate(map.page_size)
                        .map_err(|error| AttemptError::Suspect(error.message))?;
                    layer.append(&commit, time, now);
                    end_lsn = commit.lsn;
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        if end_lsn == map.flushed.lsn {
            return Ok(None);
        }

        let content = layer.get_frozen_content();
        let flushed = content.get_last_commit();
        map.memory_layers.push(layer);
        let uploader = RunWriter::start_memory_layers(store, options, map, &[content]).await?;
        self.new_layers.extend_from_slice(uploader.get_layers());
        map.insert_files(uploader.get_layers().iter().cloned());
        map.set_flushed(flushed);
        Ok(Some(uploader))
    }
}
