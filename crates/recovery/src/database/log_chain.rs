//! The commits of one database in the logs of consecutive generations.

use std::ops::RangeInclusive;

use pagestore_bucket::LOG_PREFIX;
use pagestore_manifest::{LogStream, Manifest, compute_epoch_bound};
use pagestore_types::{DatabaseId, Generation, Lsn};

use super::DatabaseRecovery;
use crate::{Finding, Outcome, RecoveryError, lost_counters::LostCounters};

/// Streams in ascending order, each with the LSNs from and to which its sequences of commits lead.
pub(super) struct LogChain(Vec<(LogStream, Vec<RangeInclusive<Lsn>>)>);

impl LogChain {
    /// Returns the sequences of consecutive commits, which may span streams.
    pub fn list_ranges(&self) -> Vec<RangeInclusive<Lsn>> {
        let mut ranges = Vec::<RangeInclusive<Lsn>>::new();
        for next in self.0.iter().flat_map(|(_, ranges)| ranges) {
            let continued = ranges.pop_if(|range| range.end() == next.start());
            ranges.push(*continued.as_ref().unwrap_or(next).start()..=*next.end());
        }
        ranges
    }

    /// Returns the LSN to which the chain continues `flushed_lsn`, above which it was read, and whether it
    /// has commits after a gap.
    pub fn find_last_lsn(&self, flushed_lsn: Lsn) -> (Lsn, bool) {
        let ranges = self.list_ranges();
        let continuation = ranges.first().filter(|range| *range.start() <= flushed_lsn);
        let last_lsn = continuation.map_or(flushed_lsn, |range| *range.end());
        (last_lsn, ranges.last().is_some_and(|range| *range.end() > last_lsn))
    }

    /// Returns the streams that have a commit above `flushed_lsn`, and at or below `last_lsn`.
    pub fn select_streams(&self, flushed_lsn: Lsn, last_lsn: Lsn) -> Vec<LogStream> {
        let is_needed =
            |it: &RangeInclusive<Lsn>| *it.end() > flushed_lsn && *it.start() < last_lsn;
        let streams = self.0.iter().filter(|(_, ranges)| ranges.iter().any(is_needed));
        streams.map(|&(stream, _)| stream).collect()
    }
}

/// Returns the generation of a manifest that discards logged commits of `generation`. A release that
/// refuses a commit skips as many.
pub(super) fn skip_generations(generation: Generation) -> Generation {
    generation.next().next()
}

impl DatabaseRecovery<'_> {
    pub(super) async fn read_log_chain(
        &self,
        streams: &[LogStream],
        above_lsn: Lsn,
    ) -> Result<LogChain, RecoveryError> {
        let mut chain = Vec::new();
        for &stream in streams {
            let mut ranges =
                self.logs.list_commit_ranges(self.cluster, self.id, stream, above_lsn).await?;
            let max_lsn = self.find_max_lsn(stream).await?;
            ranges.retain_mut(|range| {
                *range = *range.start()..=max_lsn.min(*range.end());
                *range.end() > above_lsn.max(*range.start())
            });
            chain.push((stream, ranges));
        }
        Ok(LogChain(chain))
    }

    /// Returns the LSN at which a later generation has continued `stream`, if the log of `stream` is damaged.
    /// Its owner may have sent further commits after the seal, which are not part of the history.
    async fn find_max_lsn(&self, stream: LogStream) -> Result<Lsn, RecoveryError> {
        if self.logs.is_intact(stream.log_id) {
            return Ok(Lsn::MAX);
        }
        for later in self.logs.list_streams(self.id) {
            if later.generation > stream.generation
                && let Some(lsn) = self.logs.find_start_lsn(self.cluster, self.id, later).await?
            {
                return Ok(lsn);
            }
        }
        Ok(Lsn::MAX)
    }

    /// Returns the last streams whose commits are all part of the history, for a database without a usable
    /// manifest. Those that precede the streams of `copy` are in its layers.
    pub(super) fn infer_log_streams(&self, copy: Option<&Manifest>) -> Vec<LogStream> {
        let inherited = copy.map_or(&[][..], |copy| &copy.inherited_logs);
        let min_generation = copy.map_or(Generation::ZERO, |copy| copy.generation);
        let mut streams = self.logs.list_streams(self.id);
        streams.retain(|stream| stream.generation >= min_generation || inherited.contains(stream));
        let is_finalized = self.cluster.bucket.get_format_level().is_finalized();
        let is_continued = |earlier: &LogStream, later: &LogStream| {
            inherited.contains(earlier)
                || is_finalized && later.generation <= skip_generations(earlier.generation)
        };
        streams.chunk_by(is_continued).next_back().unwrap_or_default().to_vec()
    }

    /// If `manifest` inherits logs and one of its logs is damaged, makes it end at the last commit that
    /// they reach without a gap, with a new writer epoch. The salvage reports a loss in the owner's log.
    pub(super) async fn truncate_inherited_logs(
        &self,
        manifest: &mut Manifest,
        counters: &LostCounters,
    ) -> Result<Option<Finding>, RecoveryError> {
        let (streams, flushed_lsn) = (manifest.list_log_streams(), manifest.flushed.lsn);
        if manifest.inherited_logs.is_empty() || self.logs.are_intact(&streams) {
            return Ok(None);
        }
        let chain = self.read_log_chain(&streams, flushed_lsn).await?;
        let (last_lsn, _) = chain.find_last_lsn(flushed_lsn);
        let now = self.cluster.environment.get_wall_time();
        let known_epoch =
            compute_epoch_bound(manifest.generation.next(), now).max(manifest.get_writer_epoch());
        self.start_epoch(manifest, counters.skip_lost_epochs(known_epoch), last_lsn).await?;
        let mut log_ids = manifest.inherited_logs.iter().map(|stream| stream.log_id);
        let Some(log_id) = log_ids.find(|&id| !self.logs.is_intact(id)) else { return Ok(None) };
        manifest.inherited_logs = chain.select_streams(flushed_lsn, last_lsn);
        manifest.generation = skip_generations(manifest.generation);
        let key = format!("{LOG_PREFIX}{log_id}/");
        let detail = format!("commits above LSN {last_lsn}, if there were any, are lost");
        let finding = Finding::new(Outcome::PossibleLoss, key, "it is damaged", detail);
        Ok(Some(finding.with_database(self.id, Some(last_lsn))))
    }

    /// Returns the LSN that each damaged stream of `manifest` must continue in a salvage, and the highest
    /// one that it may reach.
    pub async fn list_lsn_bounds(
        &self,
        manifest: Option<&Manifest>,
    ) -> Result<Vec<((DatabaseId, Generation), RangeInclusive<Lsn>)>, RecoveryError> {
        let Some(manifest) = manifest else { return Ok(Vec::new()) };
        let (streams, flushed_lsn) = (manifest.list_log_streams(), manifest.flushed.lsn);
        if manifest.inherited_logs.is_empty() || self.logs.are_intact(&streams) {
            return Ok(Vec::new());
        }
        let chain = self.read_log_chain(&streams, flushed_lsn).await?;
        let mut lsn_bounds = Vec::new();
        for (index, stream) in streams.iter().enumerate() {
            if !self.logs.is_intact(stream.log_id) {
                let (start_lsn, _) = LogChain(chain.0[..index].to_vec()).find_last_lsn(flushed_lsn);
                lsn_bounds.push((
                    (self.id, stream.generation),
                    start_lsn..=self.find_max_lsn(*stream).await?,
                ));
            }
        }
        Ok(lsn_bounds)
    }
}
