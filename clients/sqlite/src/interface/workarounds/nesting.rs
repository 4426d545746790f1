//! Recognizes the statements that SQLite runs on behalf of another.
//!
//! An I/O error of any statement rolls the whole transaction back. The caller of a nested statement can
//! discard that error, as the R-tree module and the loading of a schema do, and continue without a transaction.

use std::ffi::CStr;

use crate::{
    interface::{Connection, ffi},
    sql_text::{contains_text, starts_with_keyword},
};

/// Whether the statement that has led to the current callback runs on behalf of another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Nesting {
    /// The application gets its error.
    None,
    /// Another statement has returned a row. It may be running, or wait for the application's next step.
    Possible,
    Certain,
}

impl Connection {
    pub fn detect_nesting(self) -> Nesting {
        let api = self.host.api;
        let (mut running_count, mut rowless_count, mut textless_count) = (0, 0, 0);
        let mut prepared_count = 0;
        for statement in self.list_statements() {
            // SAFETY: the statement belongs to this connection.
            let (is_running, has_row) =
                unsafe { (api.stmt_busy()(statement) != 0, api.data_count()(statement) != 0) };
            // A statement has no text while it is being prepared. Nor have blob handles and schema queries.
            let is_textless = self.get_sql(statement).is_empty();
            running_count += usize::from(is_running);
            rowless_count += usize::from(is_running && !has_row);
            textless_count += usize::from(is_textless);
            prepared_count += usize::from(is_textless && !is_running);
        }
        match running_count + prepared_count {
            _ if running_count == 0 => Nesting::None,
            _ if self.has_internal_query() => Nesting::Certain,
            1 => Nesting::None,
            // It reports the failed lock of its file, and causes no rollback that would end an interrupt.
            _ if self
                .list_running_statements()
                .any(|(sql, _)| starts_with_keyword(sql, "attach")) =>
            {
                Nesting::None
            }
            _ if textless_count > 0 || rowless_count > 1 => Nesting::Certain,
            _ => Nesting::Possible,
        }
    }

    fn has_internal_query(self) -> bool {
        self.list_schema_query_columns().next().is_some()
            || self.list_running_statements().any(|(sql, _)| is_module_query(sql))
    }

    /// Returns whether a query or a blob handle is running that may be a virtual table's.
    pub fn is_module_active(self) -> bool {
        self.list_running_statements().any(|(sql, _)| sql.is_empty() || is_module_query(sql))
    }

    /// Returns whether an explicit transaction has written to `temp`, or with `is_any_database` to any database.
    pub fn may_have_changed_tables(self, is_any_database: bool) -> bool {
        let schema = if is_any_database { std::ptr::null() } else { c"temp".as_ptr() };
        // SAFETY: the name is NUL-terminated, and null selects the highest state of all databases.
        let state = unsafe { self.host.api.txn_state()(self.pointer, schema) };
        state == ffi::SQLITE_TXN_WRITE && !self.is_autocommit()
    }

    /// Discards all schemas, unless the authorizer denies that, or the current lock is not that of a statement
    /// of the application. SQLite must then prepare that statement again.
    pub fn reset_schemas(self) -> bool {
        if self.is_preparing_statement()
            || self.detect_nesting() == Nesting::Certain
            || self.list_statements_by_row(false).all(|(sql, _)| sql.is_empty())
        {
            return false;
        }
        // An authorizer can also ignore a pragma, which leaves its query without a column.
        self.query_text("PRAGMA writable_schema").is_some()
            && self.prepare_statement(c"PRAGMA writable_schema = RESET").result_code
                == ffi::SQLITE_OK
    }

    /// Like [`Self::list_running_statements`], with those whose last step has or has not returned a row.
    fn list_statements_by_row(&self, has_row: bool) -> impl Iterator<Item = (&[u8], bool)> {
        let api = self.host.api;
        // SAFETY: each statement belongs to this connection.
        self.list_statements().filter_map(move |statement| unsafe {
            (api.stmt_busy()(statement) != 0 && (api.data_count()(statement) != 0) == has_row)
                .then(|| (self.get_sql(statement), api.stmt_readonly()(statement) != 0))
        })
    }

    pub(super) fn has_blob_handle(self) -> bool {
        self.list_running_statements().any(|(sql, _)| sql.is_empty())
    }

    /// Returns the name of the first column of each running query that loads a schema or its statistics.
    fn list_schema_query_columns(&self) -> impl Iterator<Item = &[u8]> {
        let api = self.host.api;
        let statements = self.list_statements().filter(|it| self.get_sql(*it).is_empty());
        // SAFETY: each statement belongs to this connection. A name lasts as long, and a blob has none.
        statements.filter_map(move |statement| unsafe {
            let name =
                (api.stmt_busy()(statement) != 0).then(|| api.column_name()(statement, 0))?;
            (!name.is_null()).then(|| CStr::from_ptr(name).to_bytes())
        })
    }

    /// Returns whether SQLite is reading `sqlite_stat1` or `sqlite_stat4` for a schema. It discards any error.
    pub fn is_loading_statistics(self) -> bool {
        self.list_schema_query_columns()
            .any(|name| name.ends_with(b"tbl") || name.ends_with(b"idx"))
    }

    /// Returns whether SQLite is loading a schema or connecting a virtual table for a statement that has not started.
    pub fn is_preparing_statement(self) -> bool {
        // SAFETY: the statement belongs to this connection.
        let is_running = |statement| unsafe { self.host.api.stmt_busy()(statement) } != 0;
        self.list_statements().any(|it| self.get_sql(it).is_empty() && !is_running(it))
            || (self.has_internal_query() && self.list_running_statements().count() == 1)
    }

    pub fn is_checking_integrity(self) -> bool {
        let mut statements = self.list_statements_by_row(false);
        statements.any(|(sql, _)| starts_with_keyword(sql, "pragma") && names_check(sql))
    }

    /// Makes the running check fail, which would report an unread page as damaged.
    pub fn fail_integrity_check(self, is_writing: bool) {
        // The table-valued function of a check runs the pragma as a second statement.
        let is_alone = self.list_running_statements().all(|(sql, _)| names_check(sql));
        // An interrupt lasts until the others end, and refuses the `ROLLBACK` that would release the write lock.
        // A failed allocation is an interrupt that ends with the outermost step.
        let may_interrupt = is_alone || !(is_writing || self.has_blob_handle());
        if may_interrupt || !self.fail_allocation() {
            self.interrupt_statements();
        }
    }

    /// Fails the statements that are being prepared or executed with `SQLITE_NOMEM`. Returns whether it has.
    fn fail_allocation(self) -> bool {
        self.start_statement("SELECT pagestore_fail_allocation()").result_code == ffi::SQLITE_NOMEM
    }

    /// Returns whether a rollback would end an explicit transaction, or undo a running statement.
    pub fn has_transaction_to_lose(self) -> bool {
        !self.is_autocommit()
            || self.list_running_statements().any(|(_, is_read_only)| !is_read_only)
    }

    /// Fails each running statement at its next loop or nested statement, unless it fails earlier.
    pub fn interrupt_statements(self) {
        // SAFETY: the connection is open.
        unsafe { self.host.api.interrupt()(self.pointer) };
    }
}

/// SQLite's modules name their tables with a schema in single quotes.
fn is_module_query(sql: &[u8]) -> bool {
    sql.starts_with(b"SELECT ") && contains_text(sql, " FROM '") && contains_text(sql, "'.")
}

fn names_check(sql: &[u8]) -> bool {
    contains_text(sql, "integrity_check") || contains_text(sql, "quick_check")
}

/// Returns whether SQLite can roll the transaction back after a statement has got `result_code`.
pub fn can_cause_rollback(result_code: std::ffi::c_int) -> bool {
    matches!(result_code & 0xff, ffi::SQLITE_IOERR | ffi::SQLITE_FULL)
}
