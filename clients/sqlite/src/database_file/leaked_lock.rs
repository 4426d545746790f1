//! Keeps a transaction from reading under a `SHARED` lock that an earlier rollback has left behind.

use super::{DatabaseFile, WriteState};
use crate::{
    error::{Error, Result},
    virtual_file::PragmaResult,
};

impl DatabaseFile {
    /// Returns whether a rollback of any file is scheduled since this one has taken its last lock.
    #[inline]
    pub(super) fn may_have_leaked_lock(&self) -> bool {
        !self.options.has_fixed_version()
            && self.connection_state.has_pending_rollback(self.scheduled_rollback_count)
    }

    /// Returns whether no callback ends the leaked transaction, so that each read must fail until SQLite unlocks.
    pub(super) fn has_unscheduled_leak(&self) -> bool {
        self.may_have_leaked_lock()
            && self.read_transaction.is_some()
            && !self.connection_state.has_rollback_callback()
    }

    /// Is called before or during the rollback of a write transaction. Returns false if the lock can leak.
    pub(super) fn prevent_leaked_lock(&mut self) -> bool {
        if !matches!(&self.write_state, WriteState::Writing(it) if !it.is_committed_without_changes)
        {
            return true;
        }
        if !self.may_have_leaked_lock()
            && self.connection.can_leak_read_transaction()
            && !self.connection.has_table_query()
        {
            self.connection_state.schedule_rollback(self.connection);
        }
        !self.has_unscheduled_leak()
    }

    /// Ends the transaction before a pragma, which can use the first page without a read.
    pub(super) fn end_leak_before_pragma(&self) -> PragmaResult {
        let connection = self.connection;
        PragmaResult::Deferred(Box::new(move || {
            connection.end_leaked_transaction();
            match connection.has_own_transaction() {
                true => Err(Error::ReadOnLeakedLock),
                false => Ok(PragmaResult::NotHandled),
            }
        }))
    }

    /// Is called for each read. A backup and a blob handle start their transactions without a statement.
    pub(super) fn check_leaked_lock(&mut self, is_second_page: bool) -> Result<()> {
        if !self.may_have_leaked_lock() {
            return Ok(());
        }
        if self.has_unscheduled_leak() {
            return Err(Error::ReadOnLeakedLock);
        }
        if self.connection.has_paused_table_query() {
            return Ok(());
        }
        match self.connection.count_executing_statements() {
            1 if self.connection.is_opening_blob() => Err(Error::BlobOnLeakedLock),
            // A backup starts with the second page, since the transaction keeps the first.
            0 if is_second_page => {
                let reader = self.get_reader()?;
                let (database, lsn) = (reader.database.clone(), reader.snapshot.lsn);
                let is_latest = self.run_request(database.confirm_snapshot())?.lsn == lsn;
                if is_latest { Ok(()) } else { Err(Error::BackupOnLeakedLock) }
            }
            // The next backup must read that page too.
            0 => {
                self.connection.release_cached_pages();
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
