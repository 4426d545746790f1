//! SQLCipher's change of the key, which reports success after any failure.
//!
//! It then writes with the new key and reads with the old one, or the reverse. Invariant: after a failed rekey,
//! the file takes no commit but that of another rekey, which writes every page.

use std::{
    cell::{Cell, RefCell},
    ffi::c_int,
    rc::Rc,
};

use super::{DatabaseFile, WriteState};
use crate::{
    error::{Error, Result},
    interface::ffi,
    virtual_file::PragmaResult,
};

#[derive(Default)]
pub struct RekeyState {
    is_in_pragma: Cell<bool>,
    has_committed: Cell<bool>,
    /// The result code and the message of the last failure since a successful rekey.
    failure: RefCell<Option<(c_int, String)>>,
}

impl RekeyState {
    pub fn check_failure(&self) -> Result<()> {
        match self.failure.borrow().clone() {
            Some((result_code, message)) => Err(Error::FailedRekey { result_code, message }),
            None => Ok(()),
        }
    }
}

impl DatabaseFile {
    /// Runs the pragma `name` itself, to replace its result.
    pub(super) fn wrap_rekey_pragma(&self, name: &str, key: &str) -> PragmaResult {
        // SQLite3 Multiple Ciphers, which is a shim, reports a failure and restores the key.
        if self.rekey.is_in_pragma.get() || self.connection.has_vfs_shim() {
            return PragmaResult::NotHandled;
        }
        let (state, connection) = (Rc::clone(&self.rekey), self.connection);
        let pragma = format!("{name} = '{}'", key.replace('\'', "''"));
        PragmaResult::Deferred(Box::new(move || {
            state.has_committed.set(false);
            state.is_in_pragma.set(true);
            let has_result = connection.prepare_own_pragma(&pragma);
            state.is_in_pragma.set(false);
            if state.has_committed.get() {
                return Ok(PragmaResult::Value("ok".to_owned()));
            }
            if has_result {
                let cause =
                    "the database is read-only, or has a page that the old key does not decrypt";
                state.failure.borrow_mut().get_or_insert((ffi::SQLITE_ERROR, cause.to_owned()));
            }
            // Otherwise this SQLite has no such pragma, or has refused it before any lock.
            state.check_failure().map(|()| PragmaResult::NotHandled)
        }))
    }

    /// `is_write` tells whether SQLite has the write lock or requests it.
    fn is_rekeying(&self, is_write: bool) -> bool {
        let connection = self.connection;
        // The application may also call `sqlite3_rekey`, whose symbol a static build does not export.
        let is_in_function = || {
            let is_write_without_statement = is_write
                && self.header.was_opaque
                && connection.list_running_statements().next().is_none()
                && !connection.has_transaction_to_lose()
                && !connection.is_in_backup_step();
            is_write_without_statement || connection.is_in_rekey_function()
        };
        self.rekey.is_in_pragma.get()
            || (connection.list_running_statements().all(|(_, is_read_only)| is_read_only)
                && !connection.has_vfs_shim()
                && is_in_function())
    }

    /// A refused lock counts too. If the busy handler gets it later, the commit clears the failure.
    pub(super) fn record_rekey_failure(&self, result_code: c_int, message: &str, is_lock: bool) {
        let is_write = matches!(self.write_state, WriteState::Writing(_))
            || (is_lock && self.read_transaction.is_some());
        if self.is_rekeying(is_write) {
            self.rekey.failure.replace(Some((result_code, message.to_owned())));
        }
    }

    /// Precedes a write transaction and its commit.
    pub(super) fn check_write_key(&self) -> Result<()> {
        match self.rekey.check_failure() {
            Err(error) if !self.is_rekeying(true) => Err(Error::EarlierFailure(Box::new(error))),
            _ => Ok(()),
        }
    }

    /// Follows a commit that [`Self::check_write_key`] has permitted.
    pub(super) fn record_rekey_commit(&self) {
        self.rekey.has_committed.set(true);
        self.rekey.failure.take();
    }
}
