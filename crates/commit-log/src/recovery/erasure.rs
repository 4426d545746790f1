//! Erases obsolete entries from an ended log that damage or a damaged database keeps from being trimmed.
//!
//! Every object keeps its key, its size and an intact index, so the other streams, cached scans, and all
//! evidence of the log's length stay as they are.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
};

use bytes::Bytes;
use pagestore_bucket::{Bucket, WriteOutcome};
use pagestore_types::{DatabaseId, Generation, LogId};

use super::{LogRecovery, sealed_log::read_coverage};
use crate::{
    Coverage, LogError,
    format::{Container, ObjectName, Run, StreamId, get_log_prefix},
};

impl LogRecovery {
    /// Overwrites with zeros the runs of each stream whose generation has ended in its manifest. That
    /// includes runs which the header does not lead to. A damaged object keeps only the runs that the log needs.
    ///
    /// The log must be sealed, or have ended with damage that prevents its seal. A sealer reads only indexes.
    pub async fn erase_ended_streams(&self, log_id: LogId) -> Result<(), LogError> {
        self.erase_ended_streams_of(log_id, |_| true).await
    }

    /// Like [`Self::erase_ended_streams`], but only for the databases that `is_selected` accepts.
    pub async fn erase_ended_streams_of(
        &self,
        log_id: LogId,
        is_selected: impl Fn(DatabaseId) -> bool,
    ) -> Result<(), LogError> {
        let mut eraser =
            LogEraser { recovery: self, log_id, is_selected, ended_streams: BTreeMap::new() };
        for object in self.bucket.list(&get_log_prefix(log_id)).await? {
            if let Some(
                name @ (ObjectName::Segment(_) | ObjectName::SegmentCopy(_) | ObjectName::Pack(_)),
            ) = ObjectName::parse(&object.key)
            {
                eraser.erase_object(name).await?;
            }
        }
        Ok(())
    }

    /// Returns whether the manifest shows that no entry of `generation` is needed any more.
    pub async fn has_stream_ended(
        &self,
        log_id: LogId,
        database_id: DatabaseId,
        generation: Generation,
    ) -> Result<bool, LogError> {
        has_stream_ended(&self.bucket, log_id, StreamId { database_id, generation }).await
    }
}

async fn has_stream_ended(
    bucket: &Bucket,
    log_id: LogId,
    stream: StreamId,
) -> Result<bool, LogError> {
    Ok(matches!(read_coverage(bucket, log_id, stream).await?, Some(Coverage::All)))
}

/// The runs of one object that an erasure knows.
struct KnownRuns {
    runs: Vec<Run>,
    /// Whether no reader needs any byte outside of `runs`.
    is_remainder_unused: bool,
}

struct LogEraser<'a, F> {
    recovery: &'a LogRecovery,
    log_id: LogId,
    is_selected: F,
    /// Caches whether the generation of each stream has ended.
    ended_streams: BTreeMap<StreamId, bool>,
}

impl<F: Fn(DatabaseId) -> bool> LogEraser<'_, F> {
    async fn erase_object(&mut self, name: ObjectName) -> Result<(), LogError> {
        let (bucket, key) = (&self.recovery.bucket, name.get_key(self.log_id));
        let Some(object) = bucket.get(&key).await? else { return Ok(()) };
        let Some(known) = self.find_runs(name, &object.content).await? else { return Ok(()) };
        let mut content = match known.is_remainder_unused {
            true => vec![0; object.content.len()],
            false => object.content.to_vec(),
        };
        for run in &known.runs {
            let range = clip_range(run, content.len());
            match self.is_erasable(run.stream).await? {
                true => content[range].fill(0),
                false => content[range.clone()].copy_from_slice(&object.content[range]),
            }
        }
        if content == object.content {
            return Ok(());
        }
        // A download that was altered in transit must not replace the only copy of the other runs.
        if bucket.get(&key).await?.as_ref() != Some(&object) {
            return Err(LogError::Changed(self.log_id));
        }
        match bucket.replace(&key, &object.version, content).await? {
            WriteOutcome::Written(_) => Ok(()),
            WriteOutcome::Conflict(_) => Err(LogError::Changed(self.log_id)),
        }
    }

    async fn is_erasable(&mut self, stream: StreamId) -> Result<bool, LogError> {
        if !(self.is_selected)(stream.database_id) {
            return Ok(false);
        }
        Ok(match self.ended_streams.entry(stream) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                *entry.insert(has_stream_ended(&self.recovery.bucket, self.log_id, stream).await?)
            }
        })
    }

    /// Returns `None` if nothing shows which bytes of `content`, the object `name`, are still needed.
    async fn find_runs(
        &self,
        name: ObjectName,
        content: &Bytes,
    ) -> Result<Option<KnownRuns>, LogError> {
        if let Some(runs) = self.list_indexed_runs(content) {
            return Ok(Some(KnownRuns { runs, is_remainder_unused: false }));
        }
        let (original_name, duplicate_name) = match name {
            ObjectName::Segment(position) => (name, Some(ObjectName::SegmentCopy(position))),
            ObjectName::SegmentCopy(position) => {
                (ObjectName::Segment(position), Some(ObjectName::Segment(position)))
            }
            _ => (name, None),
        };
        // It may be the only copy of the object that its index names, which an operator can restore.
        if Container::find_identity(content).is_some_and(|it| it != (self.log_id, original_name)) {
            return Ok(None);
        }
        match self.recovery.get_sealed_log(self.log_id).await {
            // Neither a reader nor a salvage finds any other run of this object.
            Ok(log) => {
                let runs = log.runs.iter_runs().filter(|run| run.range.object == original_name);
                Ok(Some(KnownRuns { runs: runs.cloned().collect(), is_remainder_unused: true }))
            }
            Err(LogError::Corrupt { .. } | LogError::NotSealed(_)) => {
                let Some(duplicate_name) = duplicate_name else { return Ok(None) };
                let duplicate =
                    self.recovery.bucket.get(&duplicate_name.get_key(self.log_id)).await?;
                let runs = duplicate.and_then(|it| self.list_indexed_runs(&it.content));
                Ok(runs.map(|runs| KnownRuns { runs, is_remainder_unused: false }))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the runs within `content`, unless its index is corrupt or does not match it. The object may be
    /// stored under the key of another one of this log.
    fn list_indexed_runs(&self, content: &Bytes) -> Option<Vec<Run>> {
        let (_, name) = Container::find_identity(content)?;
        let mut runs = Container::decode(self.log_id, name, content).ok()?.runs;
        runs.retain(|run| run.range.object == name);
        // In a pack of another size, the offsets of the index may lie in other runs.
        runs.last().is_none_or(|run| run.range.get_end() == content.len() as u64).then_some(runs)
    }
}

/// Returns the part of `run` that lies within an object of `object_bytes`, which may be truncated.
fn clip_range(run: &Run, object_bytes: usize) -> Range<usize> {
    let clip_offset = |offset: u64| offset.min(object_bytes as u64) as usize;
    clip_offset(run.range.offset)..clip_offset(run.range.get_end())
}
