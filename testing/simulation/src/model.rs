//! What the clients of one database know, and the checks of each reply against it.
//!
//! `history` is the log through the start of the newest epoch that a client has opened, followed by
//! everything that epoch has submitted. Only a writer that knows its epoch can submit, so the true
//! durable log is always a prefix of `history`, and a reply can be checked when it arrives.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use pagestore_reference::{Commit, History};
use pagestore_types::{ApiError, DatabaseStatus, ErrorCode, WriterEpoch};
use tokio::time::Instant;

use crate::report::{Violation, ensure};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Existence {
    #[default]
    Live,
    DeletionRequested,
    Deleted,
}

/// Facts that a reply must reflect if they were known before its request was sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Knowledge {
    pub durable_lsn: u64,
    /// A backup can have a streamed commit that is stored, but that no server has reported yet. Only a
    /// status may be below it: every later epoch, undelete and backup must include it.
    pub backed_up_lsn: u64,
    pub oldest_lsn: u64,
    pub existence: Existence,
}

fn check_backup_is_included(known: Knowledge, lsn: u64) -> Result<(), Violation> {
    let backed_up_lsn = known.backed_up_lsn;
    ensure!(
        lsn >= backed_up_lsn,
        "P1: the log ends at {lsn}, but a backup has LSN {backed_up_lsn}"
    );
    Ok(())
}

pub(crate) struct DatabaseModel {
    pub knowledge: Knowledge,
    pub history: History,
    /// The shortest retention that has been requested.
    pub min_retention: Option<Duration>,
    /// The rewinds that have returned, including those of the ancestors.
    pub rewind_lsns: BTreeSet<u64>,
    /// When the undelete that created this database had returned.
    pub undelete_time: Option<Instant>,
    /// When the deletion of this database had returned.
    pub deletion_time: Option<Instant>,
    /// The start of the last rewind to LSN 0 that has not succeeded, and so may have left its hold.
    pub unfinished_rewind_to_zero_time: Option<Instant>,
    /// Earlier versions belong to an ancestor, or are reported as lost.
    branch_lsn: u64,
    /// The LSN at which each opened epoch started.
    start_lsns: BTreeMap<WriterEpoch, u64>,
    /// The final LSN that the writer of each fenced epoch was told.
    final_lsns: BTreeMap<WriterEpoch, u64>,
    submission_times: BTreeMap<u64, Instant>,
    /// The earlier values of `history` and `submission_times` whose last commits have been discarded.
    abandoned_histories: Vec<(History, BTreeMap<u64, Instant>)>,
}

impl DatabaseModel {
    pub fn new(page_size: usize) -> Self {
        Self {
            knowledge: Knowledge::default(),
            history: History::new(page_size),
            min_retention: None,
            rewind_lsns: BTreeSet::new(),
            undelete_time: None,
            deletion_time: None,
            unfinished_rewind_to_zero_time: None,
            branch_lsn: 0,
            start_lsns: BTreeMap::new(),
            final_lsns: BTreeMap::new(),
            submission_times: BTreeMap::new(),
            abandoned_histories: Vec::new(),
        }
    }

    /// Returns the start of the first opened epoch after `epoch`. The epochs in between were never
    /// reported to a writer and so have no commits.
    fn get_end_lsn(&self, epoch: WriterEpoch) -> Option<u64> {
        self.start_lsns.range(epoch.next()..).next().map(|(_, start_lsn)| *start_lsn)
    }

    /// Returns the pages below `page_count` that any commit has written. All others are zeros.
    pub fn list_written_pages(&self, page_count: u64) -> Vec<u64> {
        let records = self.history.get_commits().iter().flat_map(|commit| &commit.records);
        let pages = records.map(|record| record.page).filter(|page| *page < page_count);
        BTreeSet::from_iter(pages).into_iter().collect()
    }

    /// Returns the LSN of the last commit at or before `lsn`.
    pub fn find_commit_lsn(&self, lsn: u64) -> u64 {
        self.submission_times.range(..=lsn).next_back().map_or(0, |(lsn, _)| *lsn)
    }

    /// Checks the first `status` of a branch that was requested at `lsn`, and returns its model.
    pub fn check_branch(
        &mut self,
        before: Knowledge,
        lsn: Option<u64>,
        status: &DatabaseStatus,
    ) -> Result<Self, Violation> {
        let branch_lsn = status.durable_lsn.0;
        match lsn.map(|lsn| self.find_commit_lsn(lsn)) {
            Some(expected) => {
                ensure!(branch_lsn == expected, "the branch is at {branch_lsn}, not {expected}")
            }
            None => self.check_log_end(before, branch_lsn)?,
        }
        self.derive_model(branch_lsn, status)
    }

    /// Checks the first `status` of the database that has replaced this deleted one, and returns its model.
    pub fn check_undeleted(&mut self, status: &DatabaseStatus) -> Result<Self, Violation> {
        self.check_status(Knowledge { existence: Existence::Live, ..self.knowledge }, status)?;
        check_backup_is_included(self.knowledge, status.durable_lsn.0)?;
        // A late acknowledgement of a commit that the undeleted database lacks then fails its check.
        self.start_lsns.insert(WriterEpoch(u64::MAX), status.durable_lsn.0);
        let model = self.derive_model(self.branch_lsn, status)?;
        Ok(Self { undelete_time: Some(Instant::now()), ..model })
    }

    fn derive_model(&self, branch_lsn: u64, status: &DatabaseStatus) -> Result<Self, Violation> {
        let mut model = Self {
            history: self.history.clone(),
            min_retention: self.min_retention,
            rewind_lsns: self.rewind_lsns.range(..=status.durable_lsn.0).copied().collect(),
            branch_lsn,
            submission_times: self.submission_times.clone(),
            ..Self::new(status.page_size.as_usize())
        };
        model.history.truncate_after(status.durable_lsn.0);
        model.submission_times.split_off(&(status.durable_lsn.0 + 1));
        model
            .check_status(Knowledge { oldest_lsn: branch_lsn, ..Knowledge::default() }, status)
            .map(|()| model)
    }

    fn truncate_history(&mut self, lsn: u64) {
        if lsn < self.history.get_last_lsn() {
            self.abandoned_histories.push((self.history.clone(), self.submission_times.clone()));
        }
        self.history.truncate_after(lsn);
        self.submission_times.split_off(&(lsn + 1));
    }

    /// Continues with `lsns`, at whose end the database has `pages`, after a recovery or a restore of the store.
    /// Only with `may_be_abandoned` can that be a version of an earlier history.
    pub fn restart_at(
        &mut self,
        lsns: RangeInclusive<u64>,
        pages: &[Vec<u8>],
        may_be_abandoned: bool,
    ) -> Result<(), Violation> {
        let (oldest_lsn, lsn) = lsns.into_inner();
        self.branch_lsn = self.branch_lsn.max(oldest_lsn);
        let has_version = |(history, times): &&(History, BTreeMap<u64, Instant>)| {
            let read_page = |page| history.read_page(page, lsn).unwrap_or_default();
            (lsn == 0 || times.contains_key(&lsn))
                && (0..history.get_page_count(lsn)).map(read_page).eq(pages.iter().cloned())
        };
        let current = (self.history.clone(), self.submission_times.clone());
        if !has_version(&&current) {
            let found = self.abandoned_histories.iter().rfind(has_version).cloned();
            ensure!(found.is_some(), "P2: the version at LSN {lsn} is part of no history");
            ensure!(may_be_abandoned, "P2: the version at LSN {lsn} had been discarded");
            (self.history, self.submission_times) = found.expect("it has been checked");
            self.abandoned_histories.push(current);
        }
        self.truncate_history(lsn);
        self.rewind_lsns.clear();
        self.knowledge =
            Knowledge { durable_lsn: lsn, oldest_lsn: self.branch_lsn, ..Knowledge::default() };
        (self.start_lsns, self.final_lsns) = Default::default();
        Ok(())
    }

    fn check_commit_lsn(&self, lsn: u64) -> Result<(), Violation> {
        let is_commit_lsn = lsn == 0 || self.submission_times.contains_key(&lsn);
        ensure!(is_commit_lsn, "P1: LSN {lsn} is reported, but no surviving commit has it");
        Ok(())
    }

    fn record_durable_lsn(&mut self, lsn: u64) -> Result<(), Violation> {
        let last_lsn = self.history.get_last_lsn();
        ensure!(lsn <= last_lsn, "P2: LSN {lsn} is served, but the log ends at {last_lsn}");
        self.knowledge.durable_lsn = self.knowledge.durable_lsn.max(lsn);
        Ok(())
    }

    pub fn record_backup(&mut self, lsn: u64) -> Result<(), Violation> {
        self.check_commit_lsn(lsn)?;
        self.knowledge.backed_up_lsn = self.knowledge.backed_up_lsn.max(lsn);
        Ok(())
    }

    /// Checks a reply that claims to know where the log ends.
    fn check_log_end(&mut self, before: Knowledge, lsn: u64) -> Result<(), Violation> {
        ensure!(before.existence != Existence::Deleted, "I9: a deleted database is served");
        let known_lsn = before.durable_lsn;
        ensure!(lsn >= known_lsn, "P1: the durable LSN moved back from {known_lsn} to {lsn}");
        self.check_commit_lsn(lsn)?;
        self.record_durable_lsn(lsn)
    }

    fn check_epoch_boundaries(&self) -> Result<(), Violation> {
        for (&epoch, &final_lsn) in &self.final_lsns {
            let end_lsn = self.get_end_lsn(epoch).unwrap_or(final_lsn);
            ensure!(
                end_lsn == final_lsn,
                "P1: epoch {epoch} was told final LSN {final_lsn}, but the next starts at {end_lsn}"
            );
        }
        Ok(())
    }

    pub fn check_opened_epoch(
        &mut self,
        before: Knowledge,
        epoch: WriterEpoch,
        start_lsn: u64,
    ) -> Result<(), Violation> {
        self.check_log_end(before, start_lsn)?;
        // Every backed up commit is older than the newest epoch, which has submitted nothing yet.
        let is_newest = self.get_end_lsn(epoch).is_none();
        check_backup_is_included(if is_newest { self.knowledge } else { before }, start_lsn)?;
        ensure!(
            self.start_lsns.insert(epoch, start_lsn).is_none(),
            "two writers have epoch {epoch}"
        );
        // The reply may have been overtaken by that of a later epoch.
        let expected_lsn = self.get_end_lsn(epoch).unwrap_or_else(|| {
            self.truncate_history(start_lsn);
            self.knowledge.durable_lsn
        });
        ensure!(
            start_lsn == expected_lsn,
            "P1: epoch {epoch} starts at LSN {start_lsn}, but LSN {expected_lsn} is durable"
        );
        self.check_epoch_boundaries()
    }

    pub fn record_submission(&mut self, epoch: WriterEpoch, commit: Commit) {
        if self.get_end_lsn(epoch).is_none() {
            self.submission_times.insert(commit.lsn, Instant::now());
            self.history.append_commit(commit);
        }
    }

    pub fn check_acknowledgement(
        &mut self,
        before: Knowledge,
        epoch: WriterEpoch,
        lsn: u64,
    ) -> Result<(), Violation> {
        ensure!(
            before.existence != Existence::Deleted,
            "I9: LSN {lsn} is acknowledged after deletion"
        );
        let end_lsn = self.get_end_lsn(epoch).unwrap_or(lsn);
        ensure!(
            lsn <= end_lsn,
            "P1: epoch {epoch} ended at {end_lsn}, but LSN {lsn} is acknowledged"
        );
        self.record_durable_lsn(lsn)
    }

    /// Checks the failure of the commit at `lsn`.
    pub fn check_commit_error(
        &mut self,
        epoch: WriterEpoch,
        lsn: u64,
        error: &ApiError,
    ) -> Result<(), Violation> {
        if error.code != ErrorCode::WriterFenced {
            return self.check_error(error);
        }
        let Some(final_lsn) = error.final_lsn.map(|final_lsn| final_lsn.0) else { return Ok(()) };
        ensure!(lsn > final_lsn, "P1: LSN {lsn} is refused, but is durable through {final_lsn}");
        self.final_lsns.insert(epoch, final_lsn);
        self.check_commit_lsn(final_lsn)?;
        self.record_durable_lsn(final_lsn)?;
        self.check_epoch_boundaries()
    }

    pub fn check_status(
        &mut self,
        before: Knowledge,
        status: &DatabaseStatus,
    ) -> Result<(), Violation> {
        self.check_log_end(before, status.durable_lsn.0)?;
        self.check_page_count(status.durable_lsn.0, status.page_count)?;
        let (oldest_lsn, known_lsn) = (status.oldest_lsn.0, before.oldest_lsn);
        ensure!(oldest_lsn >= known_lsn, "oldest_lsn moved back from {known_lsn} to {oldest_lsn}");
        self.knowledge.oldest_lsn = self.knowledge.oldest_lsn.max(oldest_lsn);
        oldest_lsn.checked_sub(1).map_or(Ok(()), |lsn| self.check_expiration(lsn))
    }

    pub fn check_page_count(&self, lsn: u64, page_count: u64) -> Result<(), Violation> {
        self.check_commit_lsn(lsn)?;
        let expected = self.history.get_page_count(lsn);
        ensure!(page_count == expected, "P2: page_count at {lsn} is {page_count}, not {expected}");
        Ok(())
    }

    /// Checks a page, or with `None` the claim that it is out of range.
    pub fn check_page(
        &mut self,
        page: u64,
        lsn: u64,
        content: Option<&[u8]>,
    ) -> Result<(), Violation> {
        self.record_durable_lsn(lsn)?;
        self.compare_page(page, lsn, content)
    }

    /// Like [`Self::check_page`], for a page that does not come from the database's own server.
    pub fn compare_page(
        &self,
        page: u64,
        lsn: u64,
        content: Option<&[u8]>,
    ) -> Result<(), Violation> {
        ensure!(lsn >= self.branch_lsn, "LSN {lsn} is served, but is before the branch point");
        let expected = self.history.read_page(page, lsn);
        ensure!(
            content == expected.as_deref(),
            "P2: page {page} at LSN {lsn} differs from the reference (served: {}, exists: {})",
            content.is_some(),
            expected.is_some()
        );
        Ok(())
    }

    /// Checks that `lsn` may have expired: it stopped being the durable LSN long enough ago.
    pub fn check_expiration(&self, lsn: u64) -> Result<(), Violation> {
        let age = self.submission_times.range(lsn + 1..).next().map(|(_, time)| time.elapsed());
        ensure!(
            lsn < self.branch_lsn
                || age.zip(self.min_retention).is_some_and(|(age, retention)| age >= retention),
            "P2: LSN {lsn} has expired; the next commit has age {age:?} and the retention is {:?}",
            self.min_retention
        );
        Ok(())
    }

    /// Checks an error that has no explanation particular to its request.
    pub fn check_error(&self, error: &ApiError) -> Result<(), Violation> {
        let is_deleted = error.code == ErrorCode::DatabaseNotFound
            && self.knowledge.existence != Existence::Live;
        ensure!(error.is_retryable() || is_deleted, "P4: the error is not retryable: {error}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pagestore_reference::{Operation, Record};

    use super::*;

    /// Returns a model in which epoch 1 has submitted LSNs 1 and 2, and LSN 1 is acknowledged.
    fn create_model() -> DatabaseModel {
        let (mut model, epoch) = (DatabaseModel::new(8), WriterEpoch(1));
        model.check_opened_epoch(model.knowledge, epoch, 0).unwrap();
        for lsn in [1, 2] {
            let record = Record { page: 0, operation: Operation::Add { offset: 0, value: 1 } };
            model.record_submission(epoch, Commit { lsn, page_count: 1, records: vec![record] });
        }
        model.check_acknowledgement(model.knowledge, epoch, 1).unwrap();
        model
    }

    #[test]
    fn detects_a_lost_commit() {
        let result = create_model().check_opened_epoch(Knowledge::default(), WriterEpoch(2), 0);
        assert!(result.is_err());
    }

    #[test]
    fn detects_a_doubled_record() {
        assert_eq!(create_model().check_page(0, 1, Some(&1_u64.to_le_bytes())), Ok(()));
        assert!(create_model().check_page(0, 1, Some(&2_u64.to_le_bytes())).is_err());
    }

    #[test]
    fn detects_a_read_of_history_that_is_later_replaced() {
        let mut model = create_model();
        model.check_page(0, 2, Some(&2_u64.to_le_bytes())).unwrap();
        assert!(model.check_opened_epoch(Knowledge::default(), WriterEpoch(2), 1).is_err());
    }

    #[test]
    fn detects_an_acknowledgement_to_a_fenced_writer() {
        let mut model = create_model();
        model.check_opened_epoch(model.knowledge, WriterEpoch(2), 1).unwrap();
        assert!(model.check_acknowledgement(model.knowledge, WriterEpoch(1), 2).is_err());
    }

    #[test]
    fn detects_unexplained_errors() {
        assert!(create_model().check_error(&ApiError::database_not_found("")).is_err());
        assert!(create_model().check_expiration(0).is_err());
    }
}
