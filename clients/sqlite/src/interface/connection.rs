//! What a file can learn about its connection: the running statement and the other databases.
//!
//! These calls are made inside SQLite's callbacks. Unless the caller is a running statement, one that
//! runs there must neither read a database nor need the schema, or its end would also end the
//! caller's transaction.

use std::{
    ffi::{CStr, CString, OsStr, c_int},
    iter,
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr,
    sync::{
        Weak,
        atomic::{AtomicPtr, Ordering::Relaxed},
    },
};

use pagestore_session::{Completion, PendingResult, WaitPolicy};

use super::{
    call_stack::has_caller,
    default_vfs::GUARDED_VFS_NAME,
    extension::is_shell_connection,
    ffi,
    host::{Host, copy_string, create_c_string},
    io_methods::OpenFile,
    local_files::{
        FileRole, LocalFileObserver, is_journal_mode_known, mark_journal_mode_known, observe_file,
        read_wal_flag,
    },
    vfs::{LOCK_COMPLETION, VFS_NAME},
};
use crate::{
    error::{Result, SessionError},
    journal::{JOURNAL_MAGIC, omit_super_journal_record},
    virtual_file::VirtualFile,
};

const JOURNAL_HEADER_BYTES: usize = 28;
/// The field with the database's page count before the transaction.
const JOURNAL_PAGE_COUNT_RANGE: Range<usize> = 16..20;
/// Returns 1 if it runs inside the `sqlite3_step` of another statement, and otherwise 0.
const NESTING_QUERY: &str = "SELECT pagestore_is_nested()";

/// A connection, as seen from one of its files. It is valid during that file's callbacks.
#[derive(Clone, Copy)]
pub struct Connection {
    pub(super) host: &'static Host,
    pointer: *mut ffi::Sqlite,
    file: *const ffi::File,
    busy_handler: Option<ffi::BusyHandler>,
}

// SAFETY: it is used only in callbacks, which SQLite serializes for each connection.
unsafe impl Send for Connection {}

/// The rollback journal of a database. SQLite opens it when a transaction first changes a page,
/// unless `journal_mode` is `OFF`. It is valid until the database is closed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct JournalHandle(*mut ffi::File);

// SAFETY: the only access from another thread is the atomic load in `is_open`.
unsafe impl Send for JournalHandle {}

impl JournalHandle {
    pub fn is_open(self) -> bool {
        // SAFETY: the structure is part of the pager, and its first member is an aligned pointer.
        !unsafe { AtomicPtr::<ffi::IoMethods>::from_ptr(self.0.cast()) }.load(Relaxed).is_null()
    }

    /// Returns `None` unless the current transaction has changed a page. A journal that stays open
    /// between transactions is truncated, or its header is overwritten with zeros.
    fn read_header(self) -> Option<[u8; JOURNAL_HEADER_BYTES]> {
        if !self.is_open() {
            return None;
        }
        let mut header = [0_u8; JOURNAL_HEADER_BYTES];
        // SAFETY: the journal is open, belongs to the calling thread's connection, and fills `header`.
        let result_code = unsafe {
            let read = (*(*self.0).methods).read;
            read(self.0, header.as_mut_ptr().cast(), header.len() as c_int, 0)
        };
        match result_code {
            ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ => {
                Some(header).filter(|header| *header != [0; JOURNAL_HEADER_BYTES])
            }
            // An unreadable journal may have any change.
            _ => Some([u8::MAX; JOURNAL_HEADER_BYTES]),
        }
    }

    /// Invalidates the name of a super-journal at the end of the journal, if there is one.
    fn erase_super_journal_record(self) {
        if !self.is_open() {
            return;
        }
        let (mut size, mut end) = (0, [0_u8; JOURNAL_MAGIC.len()]);
        let length = end.len() as c_int;
        // SAFETY: the journal is open and belongs to the calling thread's connection, and both
        // buffers have `length` bytes.
        unsafe {
            let methods = &*(*self.0).methods;
            (methods.file_size)(self.0, &mut size);
            let offset = size - i64::from(length);
            if offset > 0
                && (methods.read)(self.0, end.as_mut_ptr().cast(), length, offset) == ffi::SQLITE_OK
                && end == JOURNAL_MAGIC
            {
                (methods.write)(
                    self.0,
                    omit_super_journal_record(&end).as_ptr().cast(),
                    length,
                    offset,
                );
            }
        }
    }

    fn has_header(self) -> bool {
        self.read_header().is_some()
    }

    /// Like [`Self::has_header`], but false for a database that was empty. SQLite writes the first page
    /// of such a database whenever it locks it.
    fn has_changed_existing_database(self) -> bool {
        self.read_header().is_some_and(|header| header[JOURNAL_PAGE_COUNT_RANGE] != [0; 4])
    }
}

/// The state of another database file that the transaction has locked for writing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OtherDatabase {
    Temporary,
    /// It has no journal, so it is unchanged unless its `journal_mode` is `OFF`.
    Unjournaled,
    /// Like `Unjournaled`, for a local file whose `journal_mode` may have been set unobserved.
    UnknownJournalMode,
    Changed,
    /// It is in WAL mode, where changes show only once they are written.
    Wal,
}

/// A temporary database, or one in memory, that was empty before the current transaction.
pub struct NewDatabase {
    schema: CString,
    committed_data_version: u32,
}

/// A statement that is finalized when it is dropped.
struct OwnedStatement {
    api: ffi::ApiRoutines,
    pointer: *mut ffi::Statement,
    result_code: c_int,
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
    fn get_pointer<T>(self, schema: &CStr, operation: c_int) -> *mut T {
        let mut result: *mut T = ptr::null_mut();
        let output = (&raw mut result).cast();
        // SAFETY: SQLite answers the pointer operations itself, by storing one pointer.
        unsafe { self.host.api.file_control()(self.pointer, schema.as_ptr(), operation, output) };
        result
    }

    fn get_file(self, schema: &CStr) -> *mut ffi::File {
        self.get_pointer(schema, ffi::SQLITE_FCNTL_FILE_POINTER)
    }

    fn get_journal_file(self, schema: &CStr) -> *mut ffi::File {
        self.get_pointer(schema, ffi::SQLITE_FCNTL_JOURNAL_POINTER)
    }

    pub fn is_main_database(self) -> bool {
        ptr::eq(self.get_file(c"main"), self.file)
    }

    /// Fails if the main database is a pagestore database that cannot be opened.
    pub fn check_main_database(self) -> Result<()> {
        self.use_file(c"main", |_| Ok(())).unwrap_or(Ok(()))
    }

    fn has_vfs(self, schema: &CStr, name: &CStr) -> bool {
        let vfs: *mut ffi::Vfs = self.get_pointer(schema, ffi::SQLITE_FCNTL_VFS_POINTER);
        // SAFETY: a VFS outlives its files, and its name is NUL-terminated.
        unsafe { vfs.as_ref().is_some_and(|vfs| CStr::from_ptr(vfs.name) == name) }
    }

    pub(super) fn has_pagestore_vfs(self) -> bool {
        self.has_vfs(c"main", VFS_NAME)
    }

    /// Returns whether SQLite deletes the connection's super-journals through this library.
    pub fn reports_super_journal_deletion(self) -> bool {
        self.has_pagestore_vfs() || self.has_vfs(c"main", GUARDED_VFS_NAME)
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

    /// Runs `body` on each file of this VFS that is in a write transaction.
    pub fn use_write_locked_files(
        self,
        body: impl Fn(&mut dyn VirtualFile) -> Result<()>,
    ) -> Result<()> {
        (self.list_databases().filter(|(schema, _)| self.is_write_locked(schema)))
            .try_for_each(|(schema, _)| self.use_file(schema, &body).unwrap_or(Ok(())))
    }

    /// Returns the schema name and file of each open database.
    fn list_databases(&self) -> impl Iterator<Item = (&CStr, *mut ffi::File)> {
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

    /// Like [`Self::list_databases`], without this file and the databases in memory.
    fn list_other_files(&self) -> impl Iterator<Item = (&CStr, *mut ffi::File)> {
        self.list_databases().filter(|&(_, file)| {
            // SAFETY: the file belongs to this connection.
            !ptr::eq(file, self.file) && unsafe { !(*file).methods.is_null() }
        })
    }

    /// Like [`Self::list_other_files`], with only the durable databases of other VFSs.
    fn list_local_files(&self) -> impl Iterator<Item = (&CStr, *mut ffi::File)> {
        self.list_other_files().filter(|&(schema, file)| {
            // SAFETY: the file belongs to this connection.
            !self.is_temporary(schema) && unsafe { OpenFile::downcast(file) }.is_none()
        })
    }

    fn find_own_schema(&self) -> Option<&CStr> {
        self.list_databases().find(|&(_, file)| ptr::eq(file, self.file)).map(|(schema, _)| schema)
    }

    fn is_temporary(self, schema: &CStr) -> bool {
        // SAFETY: the result is null or NUL-terminated.
        let path = unsafe { self.host.api.db_filename()(self.pointer, schema.as_ptr()).as_ref() };
        // Older versions report a name for a database of that VFS.
        path.is_none_or(|first_byte| *first_byte == 0) || self.has_vfs(schema, c"memdb")
    }

    /// Returns whether the open journal of the local database `schema` is a WAL.
    fn has_open_wal(self, schema: &CStr, file: *mut ffi::File) -> bool {
        // SAFETY: the file is an open database of this connection, which has a NUL-terminated path.
        unsafe {
            read_wal_flag(file).unwrap_or_else(|| {
                let path =
                    CStr::from_ptr(self.host.api.db_filename()(self.pointer, schema.as_ptr()));
                Path::new(OsStr::from_bytes(&[path.to_bytes(), b"-wal"].concat())).exists()
            })
        }
    }

    /// Reports the pragmas without a schema name, which SQLite applies to all databases, but passes only
    /// to the file of the main one. Returns false if that has no file.
    pub fn observe_main_pragmas(self, observer: Weak<dyn LocalFileObserver>) -> bool {
        let file = self.get_file(c"main");
        // SAFETY: the file belongs to this connection. `observe_local_files` covers a durable one.
        unsafe {
            let is_open = !(*file).methods.is_null();
            if is_open && self.is_temporary(c"main") {
                observe_file(self, file, FileRole::Temporary, &observer);
            }
            is_open
        }
    }

    /// Returns whether a statement besides the committing one has started and has not been reset.
    pub fn has_unfinished_query(self) -> bool {
        self.list_running_statements().count() > 1
    }

    /// Returns whether SQLite is reading a schema for a statement that it is preparing.
    pub fn is_loading_schema(self) -> bool {
        self.list_running_statements().next().is_none()
            && self.prepare_statement(c"PRAGMA main.locking_mode").result_code == ffi::SQLITE_ERROR
    }

    fn is_write_locked(self, schema: &CStr) -> bool {
        // SAFETY: `schema` is NUL-terminated.
        unsafe { self.host.api.txn_state()(self.pointer, schema.as_ptr()) == ffi::SQLITE_TXN_WRITE }
    }

    /// Returns whether a commit includes `file`. SQLite turns autocommit on before a commit, but after a
    /// `ROLLBACK`. It recovers a hot journal before the file has a transaction.
    pub(super) fn is_committing(self, file: *mut ffi::File) -> bool {
        // SAFETY: the connection is open.
        let is_autocommit = unsafe { self.host.api.get_autocommit()(self.pointer) } != 0;
        is_autocommit
            && self.list_databases().any(|(schema, it)| it == file && self.is_write_locked(schema))
    }

    /// Returns whether the connection has no other database, not even in memory.
    pub fn is_only_database(self) -> bool {
        self.list_databases().count() == 1
    }

    fn find_journal(self) -> Option<JournalHandle> {
        self.find_own_schema().map(|schema| JournalHandle(self.get_journal_file(schema)))
    }

    pub fn has_journaled_changes(self) -> bool {
        self.find_journal().is_none_or(JournalHandle::has_header)
    }

    /// Returns whether SQLite commits `file` after this file.
    fn is_later_file(self, file: *mut ffi::File) -> bool {
        (self.list_databases().skip_while(|&(_, other)| !ptr::eq(other, self.file)))
            .any(|(_, other)| other == file)
    }

    /// Lets SQLite roll the temporary databases back after their first commit phase, also without the
    /// super-journal.
    pub fn erase_super_journal_records(self) {
        for (schema, _) in self.list_databases().filter(|(schema, _)| self.is_temporary(schema)) {
            JournalHandle(self.get_journal_file(schema)).erase_super_journal_record();
        }
    }

    /// Returns the temporary databases, and those in memory, that commit before this file.
    fn list_earlier_temporary_databases(&self) -> impl Iterator<Item = (&CStr, JournalHandle)> {
        (self.list_databases().take_while(|&(_, file)| !ptr::eq(file, self.file)))
            .filter(|(schema, _)| self.is_temporary(schema))
            .map(|(schema, _)| (schema, JournalHandle(self.get_journal_file(schema))))
    }

    /// Returns whether one of those has changed, and was not empty.
    pub fn has_earlier_temporary_changes(self) -> bool {
        self.list_earlier_temporary_databases().any(|(_, it)| it.has_changed_existing_database())
    }

    /// Returns those that were empty and may have changed. Their journals do not tell.
    pub fn list_earlier_new_temporary_databases(self) -> Vec<NewDatabase> {
        self.list_earlier_temporary_databases()
            .filter(|(schema, _)| self.is_write_locked(schema))
            .filter(|(_, journal)| journal.has_header() && !journal.has_changed_existing_database())
            .map(|(schema, _)| NewDatabase {
                schema: schema.to_owned(),
                committed_data_version: self.get_data_version(schema).wrapping_add(1),
            })
            .collect()
    }

    /// Returns a number that each commit of any connection increments.
    fn get_data_version(self, schema: &CStr) -> u32 {
        let (mut version, operation) = (0_u32, ffi::SQLITE_FCNTL_DATA_VERSION);
        let output = (&raw mut version).cast();
        // SAFETY: SQLite answers this operation itself, by storing one `unsigned int`.
        unsafe { self.host.api.file_control()(self.pointer, schema.as_ptr(), operation, output) };
        version
    }

    /// Restores an empty database into `database`, unless another connection of a shared cache has
    /// committed to it. SQLite refuses that while a statement is reading.
    pub fn clear_database(self, database: &NewDatabase) {
        let NewDatabase { schema, committed_data_version } = database;
        let page_size = self.query_pragma(schema, "page_size");
        self.use_empty_database(|empty| {
            // A database in memory takes only pages of its own size.
            if let Some(page_size) = page_size {
                empty.start_statement(&format!("PRAGMA page_size = {page_size}"));
            }
            // The backup of a database without a page would finish when it takes the locks.
            if empty.start_statement("PRAGMA user_version = 0").result_code == ffi::SQLITE_DONE {
                let is_unchanged = || self.get_data_version(schema) == *committed_data_version;
                self.run_backup(schema, empty, c"main", is_unchanged);
            }
        });
    }

    /// Returns the state of each, and whether SQLite commits it after this file.
    pub fn list_write_locked_databases(self) -> Vec<(OtherDatabase, bool)> {
        let classify_file = |(schema, file)| {
            // SAFETY: the file is an open database of this connection.
            let is_local = unsafe { OpenFile::downcast(file).is_none() };
            let journal = JournalHandle(self.get_journal_file(schema));
            match journal.is_open() {
                _ if self.is_temporary(schema) => OtherDatabase::Temporary,
                true if is_local && self.has_open_wal(schema, file) => OtherDatabase::Wal,
                true if journal.has_header() => OtherDatabase::Changed,
                false if is_local && self.is_later_file(file) && !is_journal_mode_known(file) => {
                    OtherDatabase::UnknownJournalMode
                }
                _ => OtherDatabase::Unjournaled,
            }
        };
        (self.list_other_files().filter(|(schema, _)| self.is_write_locked(schema)))
            .map(|(schema, file)| (classify_file((schema, file)), self.is_later_file(file)))
            .collect()
    }

    /// Reports the pragmas and irreversible writes of the local databases, until they are closed.
    pub fn observe_local_files(self, observer: Weak<dyn LocalFileObserver>) {
        for (schema, file) in self.list_local_files() {
            let journal = JournalHandle(self.get_journal_file(schema));
            // SAFETY: both files belong to this connection. In WAL mode, `journal` is the WAL.
            unsafe {
                let is_wal = journal.is_open() && self.has_open_wal(schema, file);
                observe_file(
                    self,
                    file,
                    FileRole::Database((!is_wal).then_some(journal)),
                    &observer,
                );
                if is_wal {
                    observe_file(self, journal.0, FileRole::Wal, &observer);
                }
            }
        }
    }

    /// Reports the failed writes of the temporary databases, until they are closed.
    pub fn observe_temporary_files(self, observer: Weak<dyn LocalFileObserver>) {
        for (schema, file) in self.list_other_files().filter(|(it, _)| self.is_temporary(it)) {
            let journal = JournalHandle(self.get_journal_file(schema));
            // SAFETY: both files belong to this connection.
            unsafe {
                observe_file(self, file, FileRole::Temporary, &observer);
                if journal.is_open() {
                    observe_file(self, journal.0, FileRole::Temporary, &observer);
                }
            }
        }
    }

    /// Is called when this file is about to get its `SHARED` lock. It makes up for what no callback
    /// of the local databases reports:
    ///
    /// - One that commits before this file must be refused by its WAL. SQLite opens that at the first
    ///   read after `journal_mode=WAL`, which this makes.
    /// - One that commits after this file can have had its `journal_mode` set before it was observed.
    pub fn inspect_local_files(self, observer: Weak<dyn LocalFileObserver>) {
        // Only a running statement keeps the end of another from ending the transaction.
        if self.list_local_files().next().is_none()
            || self.list_running_statements().next().is_none()
        {
            return;
        }
        self.observe_local_files(observer.clone());
        for (schema, file) in self.list_local_files() {
            if !self.is_later_file(file) {
                let is_journal_open = JournalHandle(self.get_journal_file(schema)).is_open();
                // SAFETY: the file is an open database of this connection.
                if !is_journal_open && unsafe { read_wal_flag(file) } != Some(false) {
                    // `ATTACH` is loading a schema, which refuses a schema name.
                    let version = match schema == c"main" {
                        true => self.query_text("PRAGMA schema_version"),
                        false => self.query_pragma(schema, "schema_version"),
                    };
                    if version.is_none() {
                        self.read_header_without_authorizer(schema);
                    }
                }
            } else if !is_journal_mode_known(file)
                && let Some(mode) = self.query_pragma(schema, "journal_mode")
                && let Some(observer) = observer.upgrade()
                && observer.check_local_pragma("journal_mode", &mode).is_ok()
            {
                mark_journal_mode_known(file);
            }
        }
    }

    /// A backup of no pages begins a read transaction without a statement.
    fn read_header_without_authorizer(self, schema: &CStr) {
        self.use_empty_database(|empty| empty.run_backup(c"main", self, schema, || false));
    }

    /// Runs `body` with a new connection to a database in memory, unless the open fails.
    fn use_empty_database(self, body: impl FnOnce(Self)) {
        let (api, mut pointer) = (self.host.api, ptr::null_mut());
        // SAFETY: the name is NUL-terminated, and the connection ends here. `close` accepts null.
        unsafe {
            if api.open()(c":memory:".as_ptr(), &mut pointer) == ffi::SQLITE_OK {
                body(Self::new(self.host, pointer));
            }
            api.close()(pointer);
        }
    }

    /// Locks `source` and `schema`, and then copies the former into the latter if `should_copy` agrees.
    fn run_backup(
        self,
        schema: &CStr,
        source: Self,
        source_schema: &CStr,
        should_copy: impl FnOnce() -> bool,
    ) {
        let (api, source_schema) = (self.host.api, source_schema.as_ptr());
        // SAFETY: the names are NUL-terminated, and the backup ends here.
        unsafe {
            let backup =
                api.backup_init()(self.pointer, schema.as_ptr(), source.pointer, source_schema);
            if !backup.is_null() {
                if api.backup_step()(backup, 0) == ffi::SQLITE_OK && should_copy() {
                    api.backup_step()(backup, -1);
                }
                api.backup_finish()(backup);
            }
        }
    }

    /// Keeps the open journals of local databases from naming a super-journal.
    pub fn omit_super_journal_records(self, observer: Weak<dyn LocalFileObserver>) {
        for (schema, file) in self.list_local_files() {
            let journal = JournalHandle(self.get_journal_file(schema));
            // SAFETY: both files belong to this connection.
            unsafe {
                if journal.is_open() && !self.has_open_wal(schema, file) {
                    observe_file(self, journal.0, FileRole::Journal, &observer);
                }
            }
        }
    }

    fn list_statements(self) -> impl Iterator<Item = *mut ffi::Statement> {
        let get_next = move |previous: &*mut ffi::Statement| {
            // SAFETY: `previous` is null or a statement of this connection.
            let next = unsafe { self.host.api.next_stmt()(self.pointer, *previous) };
            (!next.is_null()).then_some(next)
        };
        iter::successors(get_next(&ptr::null_mut()), get_next)
    }

    fn get_sql(&self, statement: *mut ffi::Statement) -> &[u8] {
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

    fn prepare_statement(self, sql: &CStr) -> OwnedStatement {
        let (api, mut pointer) = (self.host.api, ptr::null_mut());
        // SAFETY: `sql` is NUL-terminated.
        let result_code = unsafe {
            api.prepare_v2()(self.pointer, sql.as_ptr(), -1, &mut pointer, ptr::null_mut())
        };
        OwnedStatement { api, pointer, result_code }
    }

    /// Runs `sql` up to its first row.
    fn start_statement(self, sql: &str) -> OwnedStatement {
        let mut statement = self.prepare_statement(&create_c_string(sql));
        if !statement.pointer.is_null() {
            // SAFETY: the pointer is a statement.
            statement.result_code = unsafe { statement.api.step()(statement.pointer) };
        }
        statement
    }

    fn query_pragma(self, schema: &CStr, pragma: &str) -> Option<String> {
        let schema = schema.to_string_lossy().replace('"', "\"\"");
        self.query_text(&format!("PRAGMA \"{schema}\".{pragma}"))
    }

    pub(super) fn query_text(self, sql: &str) -> Option<String> {
        let statement = self.start_statement(sql);
        // SAFETY: the statement has a row.
        let copy_text =
            || unsafe { copy_string(statement.api.column_text()(statement.pointer, 0)) };
        (statement.result_code == ffi::SQLITE_ROW).then(copy_text)?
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
        // SAFETY: the connection is open.
        if unsafe { self.host.api.get_autocommit()(self.pointer) } == 0
            || list_writes().count() == 0
        {
            return false;
        }
        let has_returning =
            |sql: &[u8]| sql.windows(9).any(|word| word.eq_ignore_ascii_case(b"returning"));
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

    /// Returns whether `sqlite3_step` is running, unless an authorizer or an interrupt fails the query.
    pub fn is_in_step(self) -> Option<bool> {
        if self.list_running_statements().next().is_none() {
            return Some(false);
        }
        self.query_text(NESTING_QUERY).map(|result| result != "0")
    }

    pub(super) fn has_shell_functions(self) -> bool {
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

    /// Computes the result of [`NESTING_QUERY`]. SQLite expands a nested statement as a comment.
    pub(super) fn is_nesting_query_nested(self) -> Option<bool> {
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

    /// Returns `None` if this version of SQLite has no such routine.
    fn get_interrupt_flag(self) -> Option<bool> {
        (self.host.version_number >= ffi::IS_INTERRUPTED_VERSION_NUMBER)
            // SAFETY: this version has the routine.
            .then(|| unsafe { self.host.api.is_interrupted()(self.pointer) } != 0)
    }
}

impl WaitPolicy for Connection {
    fn is_interrupted(self) -> bool {
        self.get_interrupt_flag() == Some(true)
    }

    /// Waits for `pending`, or until the application calls `sqlite3_interrupt`.
    fn wait_interruptibly<T>(self, pending: PendingResult<T>) -> Result<T, SessionError> {
        let mut running_statement = None;
        pending.wait_unless_interrupted(|| {
            // The parser of older versions reports the flag, which stays set only while some
            // statement is running. None is while the schema is being loaded.
            self.get_interrupt_flag().unwrap_or_else(|| {
                if self.list_running_statements().next().is_none() {
                    running_statement.replace(self.start_statement("SELECT 1"));
                }
                self.start_statement(" ").result_code == ffi::SQLITE_INTERRUPT
            })
        })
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
