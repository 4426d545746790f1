//! Makes sure that the application learns of each failure that ends its transaction.
//!
//! Invariant: if SQLite or a driver can discard such an error, the connection keeps it, and its next
//! transaction fails with it.
//!
//! Invariant: no write uses a virtual table that was connected during a failed nested statement. FTS5 keeps
//! the totals that it could not read as zeros.

use std::ffi::c_int;

use super::{DatabaseFile, WriteState};
use crate::{
    error::{Error, Result, SessionError},
    interface::{
        Nesting, can_cause_rollback, cancel_exception, fail_exit_of_interpreter, ffi,
        record_error_message,
    },
    virtual_file::Operation,
};

impl DatabaseFile {
    /// Returns the error for SQLite.
    pub(super) fn process_failure(
        &mut self,
        error: Error,
        default_code: c_int,
        operation: Operation,
    ) -> Error {
        let (connection, result_code) = (self.connection, error.get_result_code(default_code));
        // After a stored commit, only its rollback can fail.
        if matches!(self.write_state, WriteState::Committed { .. }) {
            return error;
        }
        if can_cause_rollback(result_code)
            && operation != Operation::Write
            && connection.is_loading_statistics()
        {
            return Error::SkippedStatistics(Box::new(error));
        }
        self.expire_prepared_pragmas();
        if can_cause_rollback(result_code)
            && (!connection.is_autocommit() || connection.is_running_commit_statement())
        {
            self.connection_state.record_rollback(&error, false);
        } else if can_cause_rollback(result_code) && connection.is_releasing_savepoint() {
            // SQLite then returns to the savepoint's transaction, without its changes.
            self.connection_state.record_rollback(&error, true);
        }
        if matches!(error, Error::UnacknowledgedRollback(_)) {
            return error;
        }
        let message = error.to_string();
        self.record_rekey_failure(result_code, &message, operation == Operation::Lock);
        if operation != Operation::Lock
            && matches!(self.write_state, WriteState::Writing(_))
            && connection.may_be_committing_in_reset(operation != Operation::Commit)
        {
            let failure = Error::FailedCommitInReset { result_code, message: message.clone() };
            let is_ignored = connection.is_ending_statement()
                || (operation == Operation::Commit && connection.has_only_writable_blob());
            if is_ignored && error.is_routine() {
                record_error_message(failure.to_string());
            }
            // The statement of a forked process belongs to its parent.
            let is_ignored =
                is_ignored && !matches!(error, Error::Session(SessionError::InheritedConnection));
            if is_ignored {
                fail_exit_of_interpreter(connection);
            }
            if is_ignored && self.is_plain_python_connection() {
                let is_busy = result_code & 0xff == ffi::SQLITE_BUSY;
                let result_code = if is_busy { ffi::SQLITE_IOERR_LOCK } else { result_code };
                self.python_exception.get_or_insert((result_code, failure.to_string()));
            }
            self.connection_state.record_unreported_failure(failure);
        }
        if !can_cause_rollback(result_code) {
            return error;
        }
        let nesting = connection.detect_nesting();
        self.has_failed_virtual_table |= nesting != Nesting::None && connection.is_module_active();
        let is_transaction_lost = nesting != Nesting::None && connection.has_transaction_to_lose();
        if is_transaction_lost {
            let failure = Error::FailedNestedStatement { result_code, message };
            self.connection_state.record_unreported_failure(failure);
        }
        if connection.is_checking_integrity() {
            connection.fail_integrity_check(self.connection_state.has_write_transaction());
        } else if is_transaction_lost
            && nesting == Nesting::Certain
            && connection.is_in_step() != Some(false)
        {
            connection.interrupt_statements();
        }
        error
    }

    /// Is called for each lock. A new schema disconnects the virtual tables.
    pub(super) fn discard_failed_virtual_tables(&mut self, is_write: bool) -> Result<()> {
        if !self.has_failed_virtual_table {
            return Ok(());
        }
        // A changed table would be connected a second time, and both instances would write at the commit.
        let resets_all_schemas = is_write || self.header.was_opaque;
        if self.connection.may_have_changed_tables(resets_all_schemas) {
            return if is_write { Err(Error::FailedVirtualTable) } else { Ok(()) };
        }
        if !resets_all_schemas {
            self.header.invalidate_schema();
            self.has_failed_virtual_table = false;
            return Ok(());
        }
        self.has_failed_virtual_table = !self.connection.reset_schemas();
        match self.has_failed_virtual_table {
            false => Err(Error::SchemaReset),
            true if is_write => Err(Error::FailedVirtualTable),
            true => Ok(()),
        }
    }

    /// Is called for a `SHARED` lock.
    pub(super) fn report_earlier_failure_in_step(&self) -> Result<()> {
        // Otherwise SQLite can discard the error, as in its schema check after a syntax error.
        if self.connection_state.has_unreported_failure()
            && !self.connection.is_preparing_statement()
            && (self.connection.is_in_step() != Some(false) || self.connection.is_in_backup_step())
        {
            self.report_earlier_failure()?;
        }
        Ok(())
    }

    pub(super) fn report_earlier_failure(&self) -> Result<()> {
        let result = self.connection_state.take_unreported_failure();
        // One call of a cursor can reset a statement and start the next. It must raise only once.
        if matches!(result, Err(Error::FailedCommitInReset { .. }))
            && self.is_plain_python_connection()
        {
            cancel_exception();
        }
        result.map_err(|error| Error::EarlierFailure(Box::new(error)))
    }

    /// `pagestore.sqlite.Connection` tracks rollbacks, and asks for a failure itself.
    fn is_plain_python_connection(&self) -> bool {
        !self.connection_state.is_tracking_rollbacks()
            && self.connection.is_called_by_python_module()
    }
}
