//! What a file can learn about its connection: the running statement and the other databases.
//!
//! These calls are made inside SQLite's callbacks. Unless the caller is a running statement, one that
//! runs there must neither read a database nor need the schema, or its end would also end the
//! caller's transaction.

use std::{
    ffi::{CStr, c_int},
    iter, ptr,
    rc::Rc,
};

use pagestore_session::{Completion, PendingResult, WaitPolicy};

use super::{
    ffi,
    host::{Host, copy_string, create_c_string},
    io_methods::OpenFile,
    vfs::{LOCK_COMPLETION, VFS_NAME},
};
use crate::{
    deletion_detector::DeletionDetector,
    error::{Result, SessionError},
    virtual_file::VirtualFile,
};

/// A connection, as seen from one of its files. It is valid during that file's callbacks.
#[derive(Clone, Copy)]
pub struct Connection {
    pub(super) host: &'static Host,
    pub(super) pointer: *mut ffi::Sqlite,
    pub(super) file: *const ffi::File,
    busy_handler: Option<ffi::BusyHandler>,
}

// SAFETY: it is used only in callbacks, which SQLite serializes for each connection.
unsafe impl Send for Connection {}

/// A statement that is finalized when it is dropped.
pub(super) struct OwnedStatement {
    api: ffi::ApiRoutines,
    pointer: *mut ffi::Statement,
    pub result_code: c_int,
}

impl OwnedStatement {
    /// Does nothing if the statement could not be prepared, or is empty.
    pub fn run_step(&mut self) {
        if !self.pointer.is_null() {
            // SAFETY: the pointer is a statement.
            self.result_code = unsafe { self.api.step()(self.pointer) };
        }
    }

    /// Returns `None` without a current row, and for null.
    pub fn get_text(&self, column_index: c_int) -> Option<String> {
        // SAFETY: the statement has a row.
        let copy_text =
            || unsafe { copy_string(self.api.column_text()(self.pointer, column_index)) };
        (self.result_code == ffi::SQLITE_ROW).then(copy_text)?
    }
}

impl Drop for OwnedStatement {
    fn drop(&mut self) {
        // SAFETY: the pointer is null or a statement that nothing else refers to.
        unsafe { self.api.finalize()(self.pointer) };
    }
}

impl Connection {
    /// # Safety
    ///
    /// `pointer` must belong to `host`. The result may be used only while SQLite is running a
    /// callback for that connection on the calling thread.
    pub(super) unsafe fn new(host: &'static Host, pointer: *mut ffi::Sqlite) -> Self {
        Self { host, pointer, file: ptr::null(), busy_handler: None }
    }

    /// # Safety
    ///
    /// `busy_handler` must be that of `file`, and the result may be used only while `file` is open.
    pub(super) unsafe fn with_file(
        self,
        file: *const ffi::File,
        busy_handler: Option<ffi::BusyHandler>,
    ) -> Self {
        Self { file, busy_handler, ..self }
    }

    /// Returns a number that no other open connection has.
    pub fn get_id(self) -> usize {
        self.pointer.addr()
    }

    /// Returns null for a database that is not open, such as an unused `temp`.
    pub(super) fn get_pointer<T>(self, schema: &CStr, operation: c_int) -> *mut T {
        let mut result: *mut T = ptr::null_mut();
        let output = (&raw mut result).cast();
        // SAFETY: SQLite answers the pointer operations itself, by storing one pointer.
        unsafe { self.host.api.file_control()(self.pointer, schema.as_ptr(), operation, output) };
        result
    }

    /// Returns the file of this VFS, also below a VFS shim, and otherwise the outermost file.
    pub(super) fn get_file(self, schema: &CStr) -> *mut ffi::File {
        // SAFETY: the file is null or belongs to this connection.
        unsafe { OpenFile::unwrap_shims(self.get_pointer(schema, ffi::SQLITE_FCNTL_FILE_POINTER)) }
    }

    pub fn is_main_database(self) -> bool {
        ptr::eq(self.get_file(c"main"), self.file)
    }

    /// Fails if the main database is a pagestore database that cannot be opened.
    pub fn check_main_database(self) -> Result<()> {
        self.use_file(c"main", |_| Ok(())).unwrap_or(Ok(()))
    }

    pub(super) fn has_vfs(self, schema: &CStr, name: &CStr) -> bool {
        let vfs: *mut ffi::Vfs = self.get_pointer(schema, ffi::SQLITE_FCNTL_VFS_POINTER);
        // SAFETY: a VFS outlives its files, and its name is NUL-terminated.
        unsafe { vfs.as_ref().is_some_and(|vfs| CStr::from_ptr(vfs.name) == name) }
    }

    pub(super) fn has_pagestore_vfs(self) -> bool {
        let file = self.get_file(c"main");
        // SAFETY: the file belongs to this connection.
        self.has_vfs(c"main", VFS_NAME)
            || (!file.is_null() && unsafe { OpenFile::downcast(file) }.is_some())
    }

    /// Returns `None` unless `schema` names a file of this VFS.
    pub(super) fn use_file<T>(
        self,
        schema: &CStr,
        body: impl FnOnce(&mut dyn VirtualFile) -> Result<T>,
    ) -> Option<Result<T>> {
        let file = Some(self.get_file(schema)).filter(|file| !file.is_null())?;
        // SAFETY: the file belongs to this connection.
        unsafe { OpenFile::downcast(file) }.map(|file| file.use_content(body))
    }

    /// Returns `None` during a callback of this file.
    pub fn get_deletion_detector(self) -> Option<Rc<DeletionDetector>> {
        self.use_file(self.find_own_schema()?, |file| Ok(file.get_deletion_detector()))?.ok()?
    }

    /// Returns the schema name and file of each open database.
    pub(super) fn list_databases(&self) -> impl Iterator<Item = (&CStr, *mut ffi::File)> {
        let get_schema = move |index| {
            // SAFETY: the result is null, or a string that lasts until the next `DETACH`.
            unsafe {
                let schema = self.host.api.db_name()(self.pointer, index);
                (!schema.is_null()).then(|| CStr::from_ptr(schema))
            }
        };
        let databases = (0..).map_while(get_schema).map(|schema| (schema, self.get_file(schema)));
        databases.filter(|(_, file)| !file.is_null())
    }

    pub(super) fn find_own_schema(&self) -> Option<&CStr> {
        self.list_databases().find(|&(_, file)| ptr::eq(file, self.file)).map(|(schema, _)| schema)
    }

    /// Returns whether SQLite has begun a transaction on this file, which follows its locks.
    pub fn has_own_transaction(self) -> bool {
        // SAFETY: the schema name is NUL-terminated.
        let get_state =
            |schema: &CStr| unsafe { self.host.api.txn_state()(self.pointer, schema.as_ptr()) };
        self.find_own_schema().is_some_and(|schema| get_state(schema) != ffi::SQLITE_TXN_NONE)
    }

    /// Returns whether no `BEGIN` or `SAVEPOINT` is in effect. SQLite ends them before it commits.
    pub fn is_autocommit(self) -> bool {
        // SAFETY: the connection is open.
        unsafe { self.host.api.get_autocommit()(self.pointer) != 0 }
    }

    /// Returns whether another VFS wraps this file.
    pub fn has_vfs_shim(self) -> bool {
        self.find_own_schema().is_some_and(|schema| {
            !ptr::eq(self.get_pointer(schema, ffi::SQLITE_FCNTL_FILE_POINTER), self.file)
        })
    }

    /// Also detects the vacuum that SQLite3 Multiple Ciphers runs for a `rekey`, without a statement.
    pub fn has_vacuum_database(self) -> bool {
        (self.list_databases()).any(|(schema, _)| {
            schema.to_bytes().starts_with(b"vacuum_") && self.is_temporary(schema)
        })
    }

    /// Returns whether the connection has no other database, not even in memory.
    pub fn is_only_database(self) -> bool {
        self.list_databases().count() == 1
    }

    pub(super) fn list_statements(self) -> impl Iterator<Item = *mut ffi::Statement> {
        let get_next = move |previous: &*mut ffi::Statement| {
            // SAFETY: `previous` is null or a statement of this connection.
            let next = unsafe { self.host.api.next_stmt()(self.pointer, *previous) };
            (!next.is_null()).then_some(next)
        };
        iter::successors(get_next(&ptr::null_mut()), get_next)
    }

    pub(super) fn get_sql(&self, statement: *mut ffi::Statement) -> &[u8] {
        // SAFETY: `statement` comes from `list_statements`, and its text is null or lasts as long.
        unsafe {
            let sql = self.host.api.sql()(statement);
            if sql.is_null() { &[] } else { CStr::from_ptr(sql).to_bytes() }
        }
    }

    /// Returns the text of each statement that has started and has not been reset, and whether it
    /// is read-only.
    pub fn list_running_statements(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let api = self.host.api;
        // SAFETY: each statement belongs to this connection.
        self.list_statements().filter_map(move |statement| unsafe {
            (api.stmt_busy()(statement) != 0)
                .then(|| (self.get_sql(statement), api.stmt_readonly()(statement) != 0))
        })
    }

    /// Returns the text of each statement that can write and has run, with its address and its number of runs.
    pub fn list_used_writes(&self) -> impl Iterator<Item = (&[u8], (usize, c_int))> {
        let api = self.host.api;
        // SAFETY: each statement belongs to this connection.
        self.list_statements().filter_map(move |statement| unsafe {
            let run_count = api.stmt_status()(statement, ffi::SQLITE_STMTSTATUS_RUN, 0);
            (run_count > 0 && api.stmt_readonly()(statement) == 0)
                .then(|| (self.get_sql(statement), (statement.addr(), run_count)))
        })
    }

    /// Returns up to `max_bytes` of the text of each running statement that can write.
    pub fn list_write_prefixes(&self, max_bytes: usize) -> impl Iterator<Item = &[u8]> {
        let api = self.host.api;
        // SAFETY: each statement belongs to this connection, and its text is null or NUL-terminated.
        self.list_statements().filter_map(move |statement| unsafe {
            (api.stmt_busy()(statement) != 0 && api.stmt_readonly()(statement) == 0).then(|| {
                match api.sql()(statement) {
                    sql if sql.is_null() => &[][..],
                    sql => std::slice::from_raw_parts(sql.cast(), libc::strnlen(sql, max_bytes)),
                }
            })
        })
    }

    pub fn get_last_insert_rowid(self) -> i64 {
        // SAFETY: the connection is open.
        unsafe { self.host.api.last_insert_rowid()(self.pointer) }
    }

    pub(super) fn prepare_statement(self, sql: &CStr) -> OwnedStatement {
        let (api, mut pointer) = (self.host.api, ptr::null_mut());
        // SAFETY: `sql` is NUL-terminated.
        let result_code = unsafe {
            api.prepare_v2()(self.pointer, sql.as_ptr(), -1, &mut pointer, ptr::null_mut())
        };
        OwnedStatement { api, pointer, result_code }
    }

    /// Runs `sql` up to its first row.
    pub(super) fn start_statement(self, sql: &str) -> OwnedStatement {
        let mut statement = self.prepare_statement(&create_c_string(sql));
        statement.run_step();
        statement
    }

    pub(super) fn query_pragma(self, schema: &CStr, pragma: &str) -> Option<String> {
        self.query_text(&format_pragma(schema, pragma))
    }

    /// Executes a pragma of this file that acts when it is prepared. Returns whether it has a result.
    pub fn prepare_own_pragma(self, pragma: &str) -> bool {
        self.find_own_schema().is_some_and(|schema| {
            let statement =
                self.prepare_statement(&create_c_string(&format_pragma(schema, pragma)));
            // SAFETY: the pointer is a statement.
            !statement.pointer.is_null()
                && !unsafe { statement.api.column_name()(statement.pointer, 0) }.is_null()
        })
    }

    pub fn query_text(self, sql: &str) -> Option<String> {
        self.start_statement(sql).get_text(0)
    }

    /// Returns `None` if this version of SQLite has no such routine.
    fn get_interrupt_flag(self) -> Option<bool> {
        (self.host.version_number >= ffi::IS_INTERRUPTED_VERSION_NUMBER)
            // SAFETY: this version has the routine.
            .then(|| unsafe { self.host.api.is_interrupted()(self.pointer) } != 0)
    }
}

fn format_pragma(schema: &CStr, pragma: &str) -> String {
    format!("PRAGMA \"{}\".{pragma}", schema.to_string_lossy().replace('"', "\"\""))
}

impl WaitPolicy for Connection {
    fn is_interrupted(self) -> bool {
        self.get_interrupt_flag() == Some(true)
    }

    /// Waits for `pending`, or until the application calls `sqlite3_interrupt`.
    fn wait_interruptibly<T>(self, pending: PendingResult<T>) -> Result<T, SessionError> {
        let mut running_statement = None;
        let mut is_interrupted = || {
            // The parser of older versions reports the flag, which stays set only while some
            // statement is running. None is while the schema is being loaded.
            self.get_interrupt_flag().unwrap_or_else(|| {
                if self.list_running_statements().next().is_none() {
                    running_statement.replace(self.start_statement("SELECT 1"));
                }
                self.start_statement(" ").result_code == ffi::SQLITE_INTERRUPT
            })
        };
        pending.wait_unless_interrupted(&mut is_interrupted)
    }

    /// Returns whether the application wants to keep waiting for a lock. SQLite's own handler
    /// sleeps first, until `completion` at the latest.
    fn invoke_busy_handler(self, completion: Option<Completion>) -> bool {
        let outer_completion = LOCK_COMPLETION.replace(completion);
        // SAFETY: this is the documented use of `SQLITE_FCNTL_BUSYHANDLER`.
        let invoke = |handler: ffi::BusyHandler| unsafe { (handler.function)(handler.argument) };
        let should_wait = self.busy_handler.is_some_and(|handler| invoke(handler) != 0);
        LOCK_COMPLETION.set(outer_completion);
        should_wait
    }
}
