//! The unflushed log entries that a follower has received.
//!
//! Invariants:
//! - Commits arrive in any order, and some never do. Those through `complete_lsn` have no gap.
//! - The commits at or below `confirmed_lsn` are durable. All others come from the current generation.

use std::{collections::BTreeMap, sync::Arc};

use pagestore_commit_log::LogPayload;
use pagestore_scheduler::{Permit, Resource};
use pagestore_types::{Commit, Lsn, Timestamp, WriterEpoch, WriterEpochStart};

/// What a commit occupies here besides its records.
const COMMIT_OVERHEAD_BYTES: u64 = 224;
const MAX_EPOCH_COUNT: usize = 128;

struct TailCommit {
    commit: Arc<Commit>,
    time: Timestamp,
    charged_bytes: u64,
}

pub(super) struct LogTail {
    /// By `previous_lsn`.
    commits: BTreeMap<Lsn, TailCommit>,
    epochs: BTreeMap<WriterEpoch, WriterEpochStart>,
    /// `epochs` has all that start at or above this LSN. `None` until the backfill has ended.
    epochs_start_lsn: Option<Lsn>,
    flushed_lsn: Lsn,
    complete_lsn: Lsn,
    confirmed_lsn: Lsn,
    memory: Permit,
}

impl LogTail {
    /// `memory` must be empty.
    pub fn new(memory: Permit) -> Self {
        let (commits, epochs, flushed_lsn, complete_lsn, confirmed_lsn) = Default::default();
        let epochs_start_lsn = None;
        Self { commits, epochs, epochs_start_lsn, flushed_lsn, complete_lsn, confirmed_lsn, memory }
    }

    pub fn get_confirmed_lsn(&self) -> Lsn {
        self.confirmed_lsn
    }

    pub fn has_gap(&self) -> bool {
        self.complete_lsn < self.confirmed_lsn
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory.get_cost()
    }

    /// Without memory, the commit is dropped.
    pub fn insert_commit(&mut self, commit: Arc<Commit>, time: Timestamp, memory: &Resource) {
        let previous_lsn = commit.previous_lsn;
        if previous_lsn < self.complete_lsn || self.commits.contains_key(&previous_lsn) {
            return;
        }
        let charged_bytes = commit.get_byte_count() as u64 + COMMIT_OVERHEAD_BYTES;
        let Some(permit) = memory.try_acquire(self.memory.get_consumer(), charged_bytes) else {
            return;
        };
        self.memory.merge(permit);
        self.commits.insert(previous_lsn, TailCommit { commit, time, charged_bytes });
        self.advance_complete_lsn();
    }

    fn advance_complete_lsn(&mut self) {
        while let Some(next) = self.commits.get(&self.complete_lsn) {
            self.complete_lsn = next.commit.lsn;
        }
    }

    /// Reserves `byte_count` bytes for the index of the commit after `previous_lsn`, until its flush.
    pub fn reserve_index(&mut self, previous_lsn: Lsn, byte_count: u64, memory: &Resource) -> bool {
        let Some(entry) = self.commits.get_mut(&previous_lsn) else { return false };
        let Some(permit) = memory.try_acquire(self.memory.get_consumer(), byte_count) else {
            return false;
        };
        self.memory.merge(permit);
        entry.charged_bytes += byte_count;
        true
    }

    pub fn insert_epoch(&mut self, start: WriterEpochStart) {
        self.epochs.insert(start.epoch, start);
        if self.epochs.len() > MAX_EPOCH_COUNT
            && let Some((_, dropped)) = self.epochs.pop_first()
        {
            self.epochs_start_lsn =
                self.epochs_start_lsn.map(|it| it.max(dropped.start_lsn.next()));
        }
    }

    pub fn end_backfill(&mut self, epochs: Option<Vec<WriterEpochStart>>) {
        // A full list may already have dropped an epoch.
        if let Some(epochs) = epochs.filter(|_| self.epochs.len() < MAX_EPOCH_COUNT) {
            self.epochs_start_lsn = Some(self.flushed_lsn);
            epochs.into_iter().for_each(|start| self.insert_epoch(start));
        }
    }

    pub fn confirm_lsn(&mut self, lsn: Lsn) {
        self.confirmed_lsn = self.confirmed_lsn.max(lsn);
    }

    /// Drops the entries that layer files now hold.
    pub fn trim_through(&mut self, flushed_lsn: Lsn) {
        let kept_commits = self.commits.split_off(&flushed_lsn);
        let flushed_commits = std::mem::replace(&mut self.commits, kept_commits);
        self.release_memory(flushed_commits.into_values());
        self.epochs.retain(|_, start| start.start_lsn >= flushed_lsn);
        self.flushed_lsn = flushed_lsn;
        self.complete_lsn = self.complete_lsn.max(flushed_lsn);
        self.confirm_lsn(flushed_lsn);
        self.advance_complete_lsn();
    }

    /// Precedes the entries of another feed, whose generation may have other commits at the same LSNs.
    pub fn discard_unconfirmed_entries(&mut self) {
        let is_unconfirmed = |_: &Lsn, it: &mut TailCommit| it.commit.lsn > self.confirmed_lsn;
        let discarded = Vec::from_iter(self.commits.extract_if(.., is_unconfirmed));
        if let Some(&(previous_lsn, _)) = discarded.first() {
            self.complete_lsn = self.complete_lsn.min(previous_lsn);
        }
        self.release_memory(discarded.into_iter().map(|(_, entry)| entry));
        self.epochs.clear();
        self.epochs_start_lsn = None;
    }

    fn release_memory(&mut self, entries: impl Iterator<Item = TailCommit>) {
        drop(self.memory.split_off(entries.map(|entry| entry.charged_bytes).sum()));
    }

    /// Returns the commit after `previous_lsn`, if it is known to be durable.
    pub fn get_confirmed_commit(&self, previous_lsn: Lsn) -> Option<(Arc<Commit>, Timestamp)> {
        let entry = self.commits.get(&previous_lsn)?;
        (entry.commit.lsn <= self.confirmed_lsn).then(|| (entry.commit.clone(), entry.time))
    }

    /// Returns the durable entries after `lsn` in log order, up to the first gap. The last is a commit.
    pub fn list_confirmed_entries(&self, mut lsn: Lsn) -> Vec<LogPayload> {
        let mut entries = Vec::new();
        if self.epochs_start_lsn.is_none_or(|start_lsn| lsn < start_lsn) {
            return entries;
        }
        let first_lsn = lsn;
        let mut epochs = self.epochs.values().filter(|it| it.start_lsn >= first_lsn).peekable();
        while let Some((commit, time)) = self.get_confirmed_commit(lsn) {
            while let Some(start) = epochs.next_if(|start| start.start_lsn <= lsn) {
                entries.push(LogPayload::WriterEpoch(*start));
            }
            lsn = commit.lsn;
            entries.push(LogPayload::Commit { commit, time });
        }
        entries
    }
}
