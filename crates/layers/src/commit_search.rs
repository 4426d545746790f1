//! Queries on commit tables: versions, page counts and shrinks.
//!
//! Each query returns `None` if `source` lacks a block. LSN arguments must be between the map's
//! `oldest_lsn` and the durable LSN.

use std::sync::Arc;

use pagestore_manifest::CommitRange;
use pagestore_types::{CommitInfo, Lsn, Timestamp};

use crate::{BlockSource, LayerHandle, LayerMap};

pub(crate) fn get_commit_range<L: LayerHandle>(layer: &Arc<L>) -> &CommitRange {
    layer.get_descriptor().commits.as_ref().expect("a commit layer has a commit table")
}

/// Returns the last commit of a file's table for which `is_at_or_before` holds, or else its first.
pub(crate) fn search_commit_table<L: LayerHandle>(
    layer: &Arc<L>,
    source: &mut impl BlockSource<L>,
    is_at_or_before: impl Fn(Lsn, Timestamp) -> bool,
) -> Option<CommitInfo> {
    let end_lsn = layer.get_descriptor().end_lsn;
    let is_at_or_before = |lsn, time| lsn <= end_lsn && is_at_or_before(lsn, time);
    let summary = source.get_summary(layer)?;
    let blocks = &summary.commit_blocks;
    let count = blocks.partition_point(|block| is_at_or_before(block.first_lsn, block.first_time));
    let entries = source.get_commits(layer, blocks[count.saturating_sub(1)].get_address())?;
    let count = entries.partition_point(|&entry| {
        let commit = CommitInfo::from(entry);
        is_at_or_before(commit.lsn, commit.time)
    });
    Some(entries[count.saturating_sub(1)].into())
}

impl<L: LayerHandle> LayerMap<L> {
    /// Returns the last commit for which `is_at_or_before` holds. The predicate must hold for a
    /// prefix of the log. If that prefix ends below `oldest_lsn`, the result does not satisfy the
    /// predicate or is itself below `oldest_lsn`.
    pub fn find_commit(
        &self,
        source: &mut impl BlockSource<L>,
        is_at_or_before: impl Fn(Lsn, Timestamp) -> bool,
    ) -> Option<CommitInfo> {
        for layer in self.memory_layers.iter().rev() {
            let commits = &layer.lock_content().table.commits;
            let count = commits.partition_point(|commit| is_at_or_before(commit.lsn, commit.time));
            if count > 0 {
                return Some(commits[count - 1]);
            }
        }
        if is_at_or_before(self.flushed.lsn, self.flushed.time)
            || self.oldest_lsn == self.flushed.lsn
        {
            return Some(self.flushed);
        }
        // Bisect on LSNs, since the layers are not keyed by time.
        let mut candidate = self.get_commit_layer(self.oldest_lsn);
        let mut upper_lsn = self.flushed.lsn;
        while candidate.get_descriptor().end_lsn < upper_lsn {
            let middle_lsn = Lsn(candidate.get_descriptor().end_lsn.0.midpoint(upper_lsn.0));
            let layer = self.get_commit_layer(middle_lsn);
            let start_lsn = layer.get_descriptor().start_lsn;
            if is_at_or_before(start_lsn, get_commit_range(layer).start_time) {
                candidate = layer;
            } else {
                upper_lsn = start_lsn;
            }
        }
        search_commit_table(candidate, source, is_at_or_before)
    }

    /// Returns the file whose commit table has the last commit at or before `lsn`, which must be
    /// below the flushed LSN.
    pub(crate) fn get_commit_layer(&self, lsn: Lsn) -> &Arc<L> {
        self.commit_layers.get_prev(&lsn).expect("commit tables cover the retained LSNs").1
    }

    /// Returns a lower bound on the page count at `lsn` without reading any block.
    #[inline]
    pub fn get_min_page_count(&self, lsn: Lsn) -> u64 {
        match self.memory_layers.iter().rfind(|layer| layer.start_lsn < lsn) {
            Some(layer) => layer.lock_content().min_page_count,
            None if lsn >= self.flushed.lsn => self.flushed.page_count,
            None => get_commit_range(self.get_commit_layer(lsn)).min_page_count,
        }
    }

    /// Returns the files whose commit tables may have a shrink above `floor_lsn` through `lsn`
    /// that dropped `page`, newest first.
    pub(crate) fn iter_shrink_layers(
        &self,
        page: u64,
        floor_lsn: Lsn,
        lsn: Lsn,
    ) -> impl Iterator<Item = &Arc<L>> {
        (self.shrink_layers.range(..lsn).rev().map(|(_, layer)| layer))
            .take_while(move |layer| layer.get_descriptor().end_lsn > floor_lsn)
            .filter(move |layer| get_commit_range(layer).min_shrunk_page_count <= Some(page))
    }

    /// Returns the LSN of the last shrink through `lsn` that dropped `page`, or `floor_lsn` if
    /// that is higher.
    #[inline]
    pub fn find_last_shrink(
        &self,
        source: &mut impl BlockSource<L>,
        page: u64,
        floor_lsn: Lsn,
        lsn: Lsn,
    ) -> Option<Lsn> {
        for layer in self.memory_layers.iter().rev().filter(|layer| layer.start_lsn < lsn) {
            if let Some(shrink_lsn) = layer.lock_content().shrinks.find_last_drop(page, lsn) {
                return Some(shrink_lsn.max(floor_lsn));
            }
        }
        if !self.shrink_layers.is_empty() {
            for layer in self.iter_shrink_layers(page, floor_lsn, lsn) {
                let summary = source.get_summary(layer)?;
                let lsn = lsn.min(layer.get_descriptor().end_lsn);
                if let Some(shrink_lsn) = summary.shrinks.find_last_drop(page, lsn) {
                    return Some(shrink_lsn.max(floor_lsn));
                }
            }
        }
        Some(floor_lsn)
    }
}
