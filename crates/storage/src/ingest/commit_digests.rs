//! The digests of the commits that a writer is likely to resend: all unflushed ones, and the last
//! flushed ones. The manifest has the latter.

use std::collections::VecDeque;

use pagestore_manifest::Manifest;
use pagestore_types::{CommitDigest, Lsn};

/// Each adds about 12 bytes to every write of the manifest.
const FLUSHED_DIGEST_COUNT: usize = 256;

/// In ascending order.
pub(crate) struct CommitDigests(VecDeque<CommitDigest>);

impl CommitDigests {
    pub fn new(manifest: &Manifest) -> Self {
        let mut digests = Self(manifest.commit_digests.iter().copied().collect());
        // A recovery may have discarded the last commits.
        digests.remove_above(manifest.flushed.lsn);
        digests
    }

    fn count_through(&self, lsn: Lsn) -> usize {
        self.0.partition_point(|digest| digest.lsn <= lsn)
    }

    fn remove_above(&mut self, lsn: Lsn) {
        while self.0.pop_back_if(|digest| digest.lsn > lsn).is_some() {}
    }

    /// Replaces the digest of a streamed commit after `previous_lsn` that was not stored.
    pub fn record_digest(&mut self, previous_lsn: Lsn, digest: CommitDigest) {
        self.remove_above(previous_lsn);
        self.0.push_back(digest);
    }

    pub fn find_digest(&self, lsn: Lsn) -> Option<CommitDigest> {
        self.0.get(self.count_through(lsn).checked_sub(1)?).copied().filter(|it| it.lsn == lsn)
    }

    /// Drops all but the last of the digests through `flushed_lsn`.
    pub fn trim_digests(&mut self, flushed_lsn: Lsn) {
        self.0.drain(..self.count_through(flushed_lsn).saturating_sub(FLUSHED_DIGEST_COUNT));
        self.0.shrink_to(2 * self.0.len());
    }

    /// Updates `manifest`, which already has its new flushed commit and writer epochs.
    pub fn store_digests(&mut self, manifest: &mut Manifest) {
        // A commit of an earlier epoch is fenced whatever its records are.
        let start_lsn = manifest.writer_epochs.last().map_or(Lsn::ZERO, |start| start.start_lsn);
        self.0.drain(..self.count_through(start_lsn));
        self.trim_digests(manifest.flushed.lsn);
        let flushed_count = self.count_through(manifest.flushed.lsn);
        manifest.commit_digests = self.0.range(..flushed_count).copied().collect();
    }
}
