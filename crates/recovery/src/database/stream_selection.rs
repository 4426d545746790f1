//! Selects the log streams from which a manifest is rebuilt.
//!
//! After a return to an older copy of the store, generations and LSNs repeat, so neither proves that two
//! streams belong to one history. Only a manifest or its copy does. Without one, any contradiction is refused.

use std::collections::{BTreeMap, BTreeSet};

use pagestore_manifest::{LogStream, Manifest, ObjectName};
use pagestore_types::{CommitInfo, Generation, Lsn};

use super::{DatabaseRecovery, Failure, is_restored, log_chain::LogChain};

pub(super) fn create_ambiguity_failure(evidence: String) -> Failure {
    Failure::Damage(format!("its remaining objects may be from different histories: {evidence}"))
}

/// Fails unless the commits of `chain` above `flushed` can follow that commit. Commit times never fall within
/// a history, and those of an abandoned history precede those of the next one.
pub(super) fn check_commit_times(chain: &LogChain, flushed: CommitInfo) -> Result<(), Failure> {
    let mut previous_time = flushed.time;
    for span in chain.iter_spans().filter(|span| span.lsn >= flushed.lsn) {
        let Some(time) = span.commit_time else { continue };
        if time < previous_time || span.lsn == flushed.lsn && time != flushed.time {
            return Err(create_ambiguity_failure(format!(
                "the time of the logged commit at LSN {} contradicts the layers or an earlier commit",
                span.lsn
            )));
        }
        previous_time = time;
    }
    Ok(())
}

impl DatabaseRecovery<'_> {
    /// `latest` is the latest readable version, which may be `copy`. With `has_generation_copies`, every
    /// owner since `copy` has stored a copy before its first entry.
    pub(super) async fn select_log_chain(
        &self,
        objects: &BTreeMap<String, u64>,
        copy: Option<&Manifest>,
        latest: Option<&Manifest>,
        has_generation_copies: bool,
    ) -> Result<LogChain, Failure> {
        let names =
            objects.keys().filter(|key| !is_restored(key)).filter_map(|key| ObjectName::parse(key));
        let layer_generation = names.map(|name| name.generation).max().unwrap_or_default();
        let is_current = latest.is_some_and(|latest| latest.owner.generation >= layer_generation);
        let mut streams: BTreeSet<_> =
            copy.into_iter().chain(latest).flat_map(|it| it.owner.list_log_streams()).collect();
        if !(is_current && has_generation_copies) {
            let min_generation = copy.map_or(Generation::ZERO, |copy| copy.owner.generation);
            let listed_generations = BTreeSet::from_iter(streams.iter().map(|it| it.generation));
            streams.extend(self.logs.list_streams(self.id).into_iter().filter(|stream| {
                stream.generation >= min_generation
                    && !listed_generations.contains(&stream.generation)
            }));
        }
        if !is_current {
            // The owner that has written the newest layer may have started without refused commits.
            streams.retain(|stream| stream.generation.skip_refused_commits() >= layer_generation);
        }
        let streams = Vec::from_iter(streams);
        if let Some(pair) = streams.windows(2).find(|it| it[0].generation == it[1].generation) {
            return Err(create_ambiguity_failure(format!(
                "logs {} and {} both have generation {}",
                pair[0].log_id, pair[1].log_id, pair[0].generation
            )));
        }
        let mut chain = self.read_log_chain(&streams, Lsn::ZERO).await?;
        // A release that refuses commits logs its final LSN in the generation that it skips to.
        chain.truncate_at_successors(|stream, next| {
            next == LogStream { generation: stream.generation.skip_refused_commits(), ..stream }
        });
        if let Some(latest) = latest {
            let listed_streams = latest.owner.list_log_streams();
            let owner_end_lsn = self.find_owner_end_lsn(latest).await?.unwrap_or(Lsn::MAX);
            for (stream, spans) in &mut chain.0 {
                if listed_streams.last() == Some(stream) {
                    spans.retain(|span| span.lsn <= owner_end_lsn);
                }
                if stream.generation <= latest.owner.generation && !listed_streams.contains(stream)
                {
                    spans.retain(|span| span.lsn <= latest.flushed.lsn);
                }
            }
        }
        let spans = Vec::from_iter(chain.iter_spans());
        if let Some(pair) = spans.windows(2).find(|pair| pair[1].previous_lsn < pair[0].lsn) {
            return Err(create_ambiguity_failure(format!(
                "one log continues LSN {}, and an earlier one reaches LSN {}",
                pair[1].previous_lsn, pair[0].lsn
            )));
        }
        Ok(chain)
    }
}
