//! Keeps a transaction from reading under a `SHARED` lock that an earlier rollback has left behind.

use super::{DatabaseFile, WriteState};
use crate::error::{Error, Result};

impl DatabaseFile {
    /// Is called before or during the rollback of a write transaction. Returns false if the lock can leak.
    pub(super) fn prevent_leaked_lock(&mut self) -> bool {
        if !matches!(&self.write_state, WriteState::Writing(it) if !it.is_committed_without_changes)
            || self.scheduled_rollback.as_ref().is_some_and(|it| it.is_pending())
            || !self.connection.can_leak_read_transaction()
        {
            return true;
        }
        self.scheduled_rollback = self.connection.schedule_rollback();
        self.scheduled_rollback.is_some()
    }

    /// Is called for each read. A backup and a blob handle start their transactions without a statement.
    pub(super) fn check_leaked_lock(&mut self, is_second_page: bool) -> Result<()> {
        if !self.scheduled_rollback.as_ref().is_some_and(|it| it.is_pending()) {
            return Ok(());
        }
        match self.connection.list_running_statements().count() {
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
