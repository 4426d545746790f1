//! Erases obsolete entries from an ended log that damage or a damaged database keeps from being trimmed.
//!
//! Only the content of runs is overwritten. Every object keeps its key, size and index, so the other
//! streams, cached scans, and all evidence of the log's length stay as they are.

use std::collections::{BTreeMap, btree_map::Entry};

use pagestore_bucket::{Bucket, WriteOutcome};
use pagestore_types::{DatabaseId, Generation, LogId};

use super::{LogRecovery, sealed_log::read_coverage};
use crate::{
    Coverage, LogError,
    format::{Container, ObjectName, StreamId, get_log_prefix},
};

impl LogRecovery {
    /// Overwrites with zeros the runs of each stream whose generation has ended in its manifest. That
    /// includes runs which the header does not lead to. An object with a corrupt index stays whole.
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
        let bucket = &self.bucket;
        let mut ended_streams = BTreeMap::new();
        for object in bucket.list(&get_log_prefix(log_id)).await? {
            if let Some(
                name @ (ObjectName::Segment(_) | ObjectName::SegmentCopy(_) | ObjectName::Pack(_)),
            ) = ObjectName::parse(&object.key)
            {
                erase_runs(bucket, log_id, name, &is_selected, &mut ended_streams).await?;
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

/// `ended_streams` caches whether the generation of each stream has ended.
async fn erase_runs(
    bucket: &Bucket,
    log_id: LogId,
    name: ObjectName,
    is_selected: impl Fn(DatabaseId) -> bool,
    ended_streams: &mut BTreeMap<StreamId, bool>,
) -> Result<(), LogError> {
    let key = name.get_key(log_id);
    let Some(object) = bucket.get(&key).await? else { return Ok(()) };
    let Ok(container) = Container::decode(log_id, name, &object.content) else { return Ok(()) };
    // In a pack of another size, the offsets of the index may lie in other runs.
    let runs: Vec<_> = container.runs.iter().filter(|run| run.range.object == name).collect();
    if runs.last().is_none_or(|run| run.range.get_end() != object.content.len() as u64) {
        return Ok(());
    }
    let mut content = object.content.to_vec();
    for run in Vec::from_iter(runs.into_iter().filter(|run| is_selected(run.stream.database_id))) {
        if let Entry::Vacant(entry) = ended_streams.entry(run.stream) {
            entry.insert(has_stream_ended(bucket, log_id, run.stream).await?);
        }
        if ended_streams[&run.stream] {
            content[run.range.offset as usize..run.range.get_end() as usize].fill(0);
        }
    }
    if content == object.content {
        return Ok(());
    }
    // A download that was altered in transit must not replace the only copy of the other runs.
    if bucket.get(&key).await?.as_ref() != Some(&object) {
        return Err(LogError::Changed(log_id));
    }
    match bucket.replace(&key, &object.version, content).await? {
        WriteOutcome::Written(_) => Ok(()),
        WriteOutcome::Conflict(_) => Err(LogError::Changed(log_id)),
    }
}
