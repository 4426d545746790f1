//! Derives the one log that all replies for a database must agree with.
//!
//! A writer learns the durable LSN at which its epoch starts. That LSN ends the previous epoch, so
//! it decides which commits without an acknowledgement were stored. All commits of the last epoch
//! count, because any of them may have been stored.

use std::collections::BTreeMap;

use pagestore_reference::History;

use super::{Promise, Report};
use crate::history::{Call, Reply, Request};

pub(super) struct ExpectedLog {
    pub history: History,
    /// For each LSN in `history`: the epoch of its commit, and the time when it was sent.
    origins: BTreeMap<u64, (u64, u64)>,
    epoch_start_lsns: BTreeMap<u64, u64>,
}

impl ExpectedLog {
    pub fn derive(page_size: usize, calls: &[&Call], report: &mut Report) -> Self {
        let mut epoch_start_lsns = BTreeMap::new();
        let mut commits = BTreeMap::new();
        for call in calls {
            if let Ok(Reply::WriterOpened { epoch, durable_lsn }) = call.result
                && epoch_start_lsns.insert(epoch, durable_lsn).is_some()
            {
                report.add_violation(Promise::P1, format!("two writers share an epoch: {call:?}"));
            }
            if let Request::Commit { epoch, commit } = call.request {
                commits.insert((epoch, commit.lsn), (commit, call.interval.start_us));
            }
        }
        let mut log =
            Self { history: History::new(page_size), origins: BTreeMap::new(), epoch_start_lsns };
        for (&(epoch, lsn), (commit, send_time_us)) in &commits {
            if commit.previous_lsn == log.history.get_last_lsn()
                && log.get_final_lsn(epoch).is_none_or(|final_lsn| lsn <= final_lsn)
            {
                log.history.append_commit(commit.to_reference(page_size));
                log.origins.insert(lsn, (epoch, *send_time_us));
            }
        }
        log
    }

    /// Returns the LSN at which a later epoch ended `epoch`.
    pub fn get_final_lsn(&self, epoch: u64) -> Option<u64> {
        self.epoch_start_lsns.range(epoch + 1..).next().map(|(_, lsn)| *lsn)
    }

    pub fn has_commit(&self, epoch: u64, lsn: u64) -> bool {
        self.origins.get(&lsn).is_some_and(|origin| origin.0 == epoch)
    }

    /// Returns whether `lsn` is 0 or the LSN of a commit.
    pub fn is_commit_boundary(&self, lsn: u64) -> bool {
        lsn == 0 || self.origins.contains_key(&lsn)
    }

    /// Returns whether a commit at or above `lsn` had been sent at `time_us`.
    pub fn was_sent(&self, lsn: u64, time_us: u64) -> bool {
        lsn == 0 || self.origins.range(lsn..).next().is_some_and(|(_, origin)| origin.1 <= time_us)
    }
}
