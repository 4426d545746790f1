//! Inspects the other databases of a connection, so that a transaction commits to all or none.

use std::{
    ffi::{CStr, CString, OsStr},
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr,
    sync::Weak,
};

use super::{
    JournalHandle,
    local_files::{
        FileRole, LocalFileObserver, is_journal_mode_known, mark_journal_mode_known, observe_file,
        read_wal_flag,
    },
};
use crate::{
    error::Result,
    interface::{Connection, ffi, io_methods::OpenFile},
    virtual_file::VirtualFile,
};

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

impl Connection {
    /// Runs `body` on each file of this VFS that is in a write transaction.
    pub fn use_write_locked_files(
        self,
        body: impl Fn(&mut dyn VirtualFile) -> Result<()>,
    ) -> Result<()> {
        (self.list_databases().filter(|(schema, _)| self.is_write_locked(schema)))
            .try_for_each(|(schema, _)| self.use_file(schema, &body).unwrap_or(Ok(())))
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

    pub(in crate::interface) fn is_temporary(self, schema: &CStr) -> bool {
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

    fn is_write_locked(self, schema: &CStr) -> bool {
        // SAFETY: `schema` is NUL-terminated.
        unsafe { self.host.api.txn_state()(self.pointer, schema.as_ptr()) == ffi::SQLITE_TXN_WRITE }
    }

    /// Returns whether a commit includes `file`. SQLite turns autocommit on before a commit, but after a
    /// `ROLLBACK`. It recovers a hot journal before the file has a transaction.
    pub fn is_committing(self, file: *mut ffi::File) -> bool {
        self.is_autocommit()
            && self.list_databases().any(|(schema, it)| it == file && self.is_write_locked(schema))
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
    pub(super) fn use_empty_database(self, body: impl FnOnce(Self)) {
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

    fn get_journal_file(self, schema: &CStr) -> *mut ffi::File {
        self.get_pointer(schema, ffi::SQLITE_FCNTL_JOURNAL_POINTER)
    }
}
