//! Recognizes the statements that SQLite runs on behalf of another.
//!
//! An I/O error of any statement rolls the whole transaction back. The caller of a nested statement can
//! discard that error, as the R-tree module and the loading of a schema do, and continue without a transaction.

use std::ffi::CStr;

use crate::{
    interface::{Connection, ffi},
    sql_text::{contains_keyword, contains_text, starts_with_keyword},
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

    /// An earlier version keeps that R-tree without its statements until the next lock, which a query would postpone.
    /// An interrupt lasts beside that query, and fails the connection of the table. Returns whether it has set one.
    pub fn interrupt_rtree_connection(self) -> bool {
        let is_needed = self.host.version_number < ffi::CHECKED_RTREE_VERSION_NUMBER
            && (self.list_paused_queries())
                .any(|sql| has_table_keyword(sql) || starts_with_keyword(sql, "pragma"));
        if is_needed {
            self.interrupt_statements();
        }
        is_needed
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

    /// Returns whether a blob handle is open, and no `ROLLBACK` will end the transaction after it.
    pub fn can_leak_read_transaction(self) -> bool {
        self.has_blob_handle()
            && !self.list_running_statements().any(|(sql, _)| starts_with_keyword(sql, "rollback"))
    }

    fn has_blob_handle(self) -> bool {
        self.list_running_statements().any(|(sql, _)| sql.is_empty())
    }

    /// Returns the text of each query of the application that has started and has not been reset.
    pub(super) fn list_running_queries(&self) -> impl Iterator<Item = &[u8]> {
        self.list_running_statements().filter_map(select_application_query)
    }

    /// Returns those that wait for their next step.
    fn list_paused_queries(&self) -> impl Iterator<Item = &[u8]> {
        self.list_statements_by_row(true).filter_map(select_application_query)
    }

    /// Returns whether one of those accesses a database. Without the count of readers, its keywords decide.
    pub fn has_paused_table_query(self) -> bool {
        match self.count_readers() {
            Some(reader_count) => reader_count > self.count_executing_statements(),
            None => self.list_paused_queries().any(has_table_keyword),
        }
    }

    /// Returns whether a statement besides the paused queries and the blob handles is running.
    pub(super) fn is_executing_sql(self) -> bool {
        let statements = self.list_running_statements().filter(|(sql, _)| !sql.is_empty());
        statements.count() > self.list_paused_queries().count()
    }

    /// Returns the number of running statements and blob handles besides the paused queries.
    pub fn count_executing_statements(self) -> usize {
        self.list_running_statements().count() - self.list_paused_queries().count()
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

    /// Returns whether an R-tree is reading its statistics. If it has auxiliary columns, it discards any error
    /// but `SQLITE_NOMEM`, and then stays connected without the statements that read and write its rows.
    pub fn is_connecting_rtree(self) -> bool {
        self.list_running_statements()
            .any(|(sql, _)| sql.starts_with(b"SELECT stat FROM '") && sql.ends_with(b"_rowid'"))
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
        // An interrupt lasts until the others end, and refuses the `ROLLBACK` that would release the write lock
        // or close an R-tree's blob handle. A failed allocation is an interrupt that ends with the outermost step.
        let may_interrupt = is_alone || !(is_writing || self.has_blob_handle());
        if may_interrupt || !self.fail_allocation() {
            self.interrupt_statements();
        }
    }

    /// Fails the statements that are being prepared or executed with `SQLITE_NOMEM`. Returns whether it has.
    pub(super) fn fail_allocation(self) -> bool {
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

fn select_application_query((sql, is_read_only): (&[u8], bool)) -> Option<&[u8]> {
    (is_read_only && !sql.is_empty() && !is_module_query(sql)).then_some(sql)
}

pub(super) fn has_table_keyword(sql: &[u8]) -> bool {
    ["from", "in"].iter().any(|keyword| contains_keyword(sql, keyword))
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
