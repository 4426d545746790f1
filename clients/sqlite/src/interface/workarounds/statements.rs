//! Infers from the statements of a connection what the application is doing.

use super::call_stack::{has_caller, has_exported_caller};
use crate::{
    interface::{
        Connection,
        extension::is_shell_connection,
        ffi,
        host::{copy_string, create_c_string},
    },
    sql_text::{contains_text, starts_with_keyword},
};

/// Returns 1 if it runs inside the `sqlite3_step` of another statement, and otherwise 0.
const NESTING_QUERY: &str = "SELECT pagestore_is_nested()";

impl Connection {
    /// Returns whether a statement besides the committing one has started and has not been reset.
    pub fn has_unfinished_query(self) -> bool {
        self.list_running_statements().count() > 1
    }

    /// Returns whether SQLite is reading a schema for a statement that it is preparing.
    pub fn is_loading_schema(self) -> bool {
        self.list_running_statements().next().is_none()
            && self.prepare_statement(c"PRAGMA main.locking_mode").result_code == ffi::SQLITE_ERROR
    }

    /// Makes SQLite compile the selected pragmas again when they first run. The result of a VFS
    /// pragma is a constant in its program, which expires only by being run.
    pub fn expire_unused_pragmas(self, is_selected: impl Fn(&[u8]) -> bool) {
        let api = self.host.api;
        for statement in self.list_statements() {
            // SAFETY: the statement belongs to this connection, and has never been started.
            unsafe {
                if api.stmt_status()(statement, ffi::SQLITE_STMTSTATUS_RUN, 0) == 0
                    && api.stmt_busy()(statement) == 0
                    && is_selected(self.get_sql(statement))
                {
                    api.step()(statement);
                    api.reset()(statement);
                }
            }
        }
    }

    /// Returns `None` if the pragma fails. Like every statement, it restarts the count of the busy handler.
    pub fn has_exclusive_locking_mode(self) -> Option<bool> {
        let query_own_mode = |schema| self.query_pragma(schema, "locking_mode");
        // The connection's default decides while a schema is being loaded, which refuses a name.
        Some(
            self.query_text("PRAGMA locking_mode")? == "exclusive"
                && self.find_own_schema().and_then(query_own_mode).is_none_or(|it| it != "normal"),
        )
    }

    /// Returns whether `sqlite3_serialize` may be running, in a version that returns zeros for a page
    /// whose read fails. It runs one pragma, and then reads every page.
    pub fn may_ignore_read_errors(self) -> bool {
        let is_own_page_count = |sql: &[u8]| {
            let schema = sql.strip_prefix(b"PRAGMA \"")?.strip_suffix(b"\".page_count")?;
            let schema = String::from_utf8_lossy(schema).replace("\"\"", "\"");
            Some(self.get_file(&create_c_string(&schema)).cast_const() == self.file)
        };
        self.host.version_number < ffi::CHECKED_SERIALIZE_VERSION_NUMBER
            && self.list_running_statements().any(|(sql, _)| is_own_page_count(sql) == Some(true))
    }

    /// Like [`Self::may_ignore_read_errors`], while that pragma is being prepared. Its text is not
    /// available yet, and only the call stack tells it from an application's `PRAGMA page_count`.
    pub fn is_preparing_unchecked_serialize(self) -> bool {
        self.host.version_number < ffi::CHECKED_SERIALIZE_VERSION_NUMBER
            // SAFETY: every supported version has this entry, which is null if it omits the routine.
            && unsafe { self.host.api.get_serialize_address() }.is_some_and(has_caller)
    }

    /// Returns whether a statement or a blob handle is committing outside `sqlite3_step`, that is in
    /// `sqlite3_reset`, `sqlite3_finalize` or `sqlite3_blob_close`. If unknown, it returns whether it can.
    pub fn may_be_committing_in_reset(self, is_page_access: bool) -> bool {
        let list_writes =
            || self.list_running_statements().filter(|(_, is_read_only)| !is_read_only);
        if !self.is_autocommit() || list_writes().count() == 0 {
            return false;
        }
        let has_returning = |sql| contains_text(sql, "returning");
        match self.is_in_step() {
            Some(false) => true,
            // A virtual table, such as FTS5, steps its own statements during a commit.
            Some(true) => {
                is_page_access
                    && self.list_running_statements().count() > 1
                    && list_writes().any(|(sql, _)| has_returning(sql))
            }
            // A blob handle has no text.
            None => list_writes().any(|(sql, _)| sql.is_empty() || has_returning(sql)),
        }
    }

    /// Returns whether a blob handle is the only running statement that can write.
    pub fn has_only_writable_blob(self) -> bool {
        let mut writes = self.list_running_statements().filter(|(_, is_read_only)| !is_read_only);
        writes.next().is_some_and(|(sql, _)| sql.is_empty()) && writes.next().is_none()
    }

    /// Returns whether `sqlite3_step` is running, unless an authorizer or an interrupt fails the query.
    pub fn is_in_step(self) -> Option<bool> {
        if self.list_running_statements().next().is_none() {
            return Some(false);
        }
        self.query_text(NESTING_QUERY).map(|result| result != "0")
    }

    pub fn has_shell_functions(self) -> bool {
        // SAFETY: the calling thread is using the connection.
        unsafe { is_shell_connection(self.host.api, self.pointer) }
    }

    /// Returns whether the `sqlite3` shell may be committing an `.import`. A typed `COMMIT` has a semicolon.
    pub fn may_be_committing_shell_import(self) -> bool {
        self.host.is_shell && self.list_running_statements().any(|(sql, _)| sql == b"COMMIT")
    }

    /// Returns whether `sqlite3_backup_step` is running, which returns the error of a lock.
    pub fn is_in_backup_step(self) -> bool {
        // SAFETY: every supported version has the routine.
        has_caller(unsafe { self.host.api.backup_step() } as usize)
    }

    /// Returns whether `sqlite3_reset` or `sqlite3_finalize` is running. The close of a blob handle calls the latter.
    pub fn is_ending_statement(self) -> bool {
        // SAFETY: every supported version has the routines.
        unsafe { [self.host.api.reset() as usize, self.host.api.finalize() as usize] }
            .into_iter()
            .any(has_caller)
    }

    /// SQLite reports autocommit mode during that statement.
    pub fn is_running_commit_statement(self) -> bool {
        (self.list_running_statements())
            .any(|(sql, _)| starts_with_keyword(sql, "commit") || starts_with_keyword(sql, "end"))
    }

    pub fn is_releasing_savepoint(self) -> bool {
        self.list_running_statements().any(|(sql, _)| starts_with_keyword(sql, "release"))
    }

    pub fn is_in_rekey_function(self) -> bool {
        has_exported_caller(c"sqlite3_rekey_v2")
    }

    /// Computes the result of [`NESTING_QUERY`]. SQLite expands a nested statement as a comment.
    pub fn is_nesting_query_nested(self) -> Option<bool> {
        let statement =
            self.list_statements().find(|it| self.get_sql(*it) == NESTING_QUERY.as_bytes())?;
        // SAFETY: the statement belongs to this connection, and its text is null or must be freed.
        unsafe {
            let text = self.host.api.expanded_sql()(statement);
            let is_nested = copy_string(text).map(|text| text.starts_with("--"));
            self.host.api.free()(text.cast());
            is_nested
        }
    }
}
