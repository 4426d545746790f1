//! The changes of a log that only an operator's command makes, and that need no salvage.

use std::collections::BTreeMap;

use pagestore_bucket::WriteOutcome;
use pagestore_types::{DatabaseId, Generation, LogId, Lsn};

use super::{
    LogRecovery, final_checkpoint::FinalCheckpoint, listing::LogListing, salvage::encode_runs,
    sealed_log::read_coverage, stored_segments::decode_intact_segment,
};
use crate::{
    LogError,
    format::{FragmentHeader, HeaderCas, ObjectName, Run, decode_fragments},
};

impl LogRecovery {
    /// Replaces each missing or corrupt segment of a log that is not open by its copy, if that is intact.
    /// It passes the key to `before_replacement` first, and returns all those keys.
    pub async fn repair_segments<E: From<LogError>>(
        &self,
        log_id: LogId,
        before_replacement: impl AsyncFn(&str) -> Result<(), E>,
    ) -> Result<Vec<String>, E> {
        let (bucket, header) = (&self.bucket, self.get_header(log_id).await?);
        let positions = header.trim_position..header.get_end().unwrap_or(u64::MAX);
        let mut keys = Vec::new();
        if header.ensemble.is_some() {
            return Ok(keys);
        }
        let read_object = async |name: ObjectName| {
            let object = bucket.get(&name.get_key(log_id)).await?;
            let container =
                object.as_ref().and_then(|it| decode_intact_segment(log_id, name, &it.content));
            Ok::<_, LogError>((object, container.is_some()))
        };
        let listing = LogListing::read(bucket, log_id).await?;
        for position in listing.copies.into_iter().filter(|it| positions.contains(it)) {
            let name = ObjectName::Segment(position);
            let (segment, false) = read_object(name).await? else { continue };
            let (Some(copy), true) = read_object(ObjectName::SegmentCopy(position)).await? else {
                continue;
            };
            let key = name.get_key(log_id);
            let outcome = match segment {
                Some(segment) => {
                    before_replacement(&key).await?;
                    bucket.replace(&key, &segment.version, copy.content).await
                }
                None if header.is_sealed() => bucket.create(&key, copy.content).await,
                // The sealer decides whether it is part of the log.
                None => continue,
            };
            if let WriteOutcome::Conflict(_) = outcome.map_err(LogError::from)? {
                return Err(LogError::Changed(log_id).into());
            }
            keys.push(key);
        }
        Ok(keys)
    }

    /// Removes from an intact, sealed log the entries of each stream in `max_lsns` that end above its LSN,
    /// or all of them for `None`. The other streams keep every entry that their manifests do not cover.
    pub async fn cut_streams(
        &self,
        log_id: LogId,
        max_lsns: &BTreeMap<(DatabaseId, Generation), Option<Lsn>>,
    ) -> Result<(), LogError> {
        let log = self.get_sealed_log(log_id).await?;
        let mut checkpoint = FinalCheckpoint::new(&self.bucket, &self.environment, log_id);
        for stream in Vec::from_iter(log.runs.iter_streams().map(|(stream, _)| stream)) {
            let coverage = read_coverage(&self.bucket, log_id, stream).await?;
            let max_lsn = max_lsns.get(&(stream.database_id, stream.generation));
            for run in log.runs.iter_stream_runs(stream) {
                // A covered run may have been erased.
                if max_lsn == Some(&None) || coverage.is_some_and(|it| run.bounds.is_covered_by(it))
                {
                    continue;
                }
                if max_lsn.is_none() && run.get_pack_sequence().is_some() {
                    checkpoint.append_runs(vec![run.clone()]).await?;
                    continue;
                }
                let content =
                    self.fetcher.fetch_runs(log_id, std::slice::from_ref(run)).await?.pop();
                let Some(&Some(max_lsn)) = max_lsn else {
                    checkpoint.append_runs(vec![Run { content, ..run.clone() }]).await?;
                    continue;
                };
                let fragments =
                    content.into_iter().flat_map(decode_fragments).map_while(Result::ok);
                let kept = fragments.filter(|fragment| match fragment.header {
                    FragmentHeader::WriterEpoch(start) => start.start_lsn <= max_lsn,
                    FragmentHeader::Batch { commit, .. } => commit.lsn <= max_lsn,
                });
                checkpoint.append_runs(encode_runs(log_id, stream, kept)).await?;
            }
        }
        // This gives the checkpoint the number of a salvage, so that no sealer takes it for complete.
        checkpoint.append_salvage_epochs(Vec::new()).await?;
        let end = log.stored.header.get_end()?;
        let outcome = checkpoint.seal_header(&self.environment, &log.stored, end).await?;
        self.scans.evict(log_id);
        match outcome {
            HeaderCas::Written(_) => Ok(()),
            HeaderCas::Conflict(_) => Err(LogError::Changed(log_id)),
        }
    }
}
