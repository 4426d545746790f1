//! Observes the local files that share a connection with a pagestore database.
//!
//! A database in WAL mode commits in SQLite's first phase, possibly before this VFS is called at
//! all, and no interface tells whether it has changes. Its files therefore get a copy of their
//! method table, in which `xWrite`, `xFileControl` and `xClose` pass through this module. So do those
//! of a temporary database, whose writes can fail after the commit is stored.
//!
//! Invariants:
//! - A file has a replaced table exactly while `OBSERVED_FILES` has an entry for it.
//! - The lock is not held during a call to the original methods or to an observer.

use std::{
    collections::BTreeMap,
    ffi::{c_char, c_int, c_void},
    ptr, slice,
    sync::Weak,
};

use pagestore_platform::sync::Mutex;

use crate::{
    error::{Error, Result},
    header::{self, HEADER_BYTES},
    interface::{Connection, ffi, host::copy_string},
    journal::omit_super_journal_record,
};

pub trait LocalFileObserver: Send + Sync {
    /// Is called before a write that SQLite cannot roll back.
    fn check_irreversible_write(&self) -> Result<()>;

    fn has_write_lock(&self) -> bool;

    /// Ends the first commit phase of a database with a rollback journal, and the rollback of a failed one.
    fn check_local_commit(&self) -> Result<()>;

    fn check_local_pragma(&self, name: &str, argument: &str) -> Result<()>;

    /// Returns whether SQLite is finishing a transaction whose commit is durable.
    fn has_stored_commit(&self) -> bool;
}

#[derive(Clone, Copy)]
pub enum FileRole {
    /// A database and its rollback journal, which it lacks in WAL mode.
    Database(Option<super::JournalHandle>),
    Wal,
    /// A rollback journal that must not name a super-journal.
    Journal,
    /// A temporary database or its journal.
    Temporary,
}

#[derive(Clone)]
struct Observation {
    connection: Connection,
    original_methods: &'static ffi::IoMethods,
    role: FileRole,
    observer: Weak<dyn LocalFileObserver>,
    /// Whether `observer` knows of a `journal_mode` that was set before the observation began.
    is_journal_mode_known: bool,
}

/// By the address of the file, with the table that it points to.
static OBSERVED_FILES: Mutex<BTreeMap<usize, (Observation, Box<ffi::ExtendedIoMethods>)>> =
    Mutex::new(BTreeMap::new());

/// Returns whether the database is in WAL mode, or `None` if that is encrypted.
///
/// # Safety
///
/// `file` must be an open database of a connection that the calling thread is using.
pub unsafe fn read_wal_flag(file: *mut ffi::File) -> Option<bool> {
    let mut content = [0_u8; HEADER_BYTES];
    // SAFETY: the buffer has the bytes that are read.
    unsafe {
        ((*(*file).methods).read)(file, content.as_mut_ptr().cast(), HEADER_BYTES as c_int, 0)
    };
    if content == [0; HEADER_BYTES] { Some(false) } else { header::read_wal_flag(&content) }
}

/// # Safety
///
/// `file` must be an open file of `connection`.
pub unsafe fn observe_file(
    connection: Connection,
    file: *mut ffi::File,
    role: FileRole,
    observer: &Weak<dyn LocalFileObserver>,
) {
    let (mut files, observer) = (OBSERVED_FILES.lock(), observer.clone());
    if let Some((observation, _)) = files.get_mut(&file.addr()) {
        observation.is_journal_mode_known &= observation.observer.ptr_eq(&observer);
        (observation.connection, observation.role, observation.observer) =
            (connection, role, observer);
        return;
    }
    // SAFETY: a method table outlives its files, and has the functions of its version.
    unsafe {
        let original = (*file).methods;
        // SQLite recognizes a journal in memory by the address of its table, which has no locks.
        if (*original).lock.is_none() {
            return;
        }
        let base = ffi::IoMethods {
            version: (*original).version.min(3),
            close: close_file,
            write: write_file,
            file_control: control_file,
            ..*original
        };
        let mut methods = Box::new(ffi::ExtendedIoMethods {
            base,
            shared_memory_functions: [None; 4],
            fetch: None,
            unfetch: None,
        });
        let later_function_count = [0, 0, 4, 6][base.version as usize];
        let later_functions: *mut ffi::OpaqueFunction =
            ptr::from_mut(&mut *methods).cast::<ffi::IoMethods>().add(1).cast();
        ptr::copy_nonoverlapping(original.add(1).cast(), later_functions, later_function_count);
        let observation = Observation {
            connection,
            original_methods: &*original,
            role,
            observer,
            is_journal_mode_known: false,
        };
        let (_, methods) = files.entry(file.addr()).or_insert((observation, methods));
        (*file).methods = ptr::from_ref(&**methods).cast();
    }
}

pub fn is_journal_mode_known(file: *mut ffi::File) -> bool {
    OBSERVED_FILES.lock().get(&file.addr()).is_some_and(|(it, _)| it.is_journal_mode_known)
}

pub fn mark_journal_mode_known(file: *mut ffi::File) {
    if let Some((observation, _)) = OBSERVED_FILES.lock().get_mut(&file.addr()) {
        observation.is_journal_mode_known = true;
    }
}

fn get_observation(file: *mut ffi::File) -> Observation {
    OBSERVED_FILES.lock()[&file.addr()].0.clone()
}

unsafe extern "C" fn close_file(file: *mut ffi::File) -> c_int {
    let original_methods = get_observation(file).original_methods;
    // SAFETY: the file is open, and gets its own table back before the copy is freed.
    unsafe {
        (*file).methods = original_methods;
        OBSERVED_FILES.lock().remove(&file.addr());
        (original_methods.close)(file)
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::File,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let Observation { connection, original_methods, role, observer, .. } = get_observation(file);
    connection.host.run_callback(ffi::SQLITE_IOERR_WRITE, || {
        // SAFETY: `data` has `length` readable bytes.
        let mut data = unsafe { slice::from_raw_parts(data.cast(), length as usize) };
        let is_irreversible = match role {
            FileRole::Database(journal) => journal.is_some_and(|journal| !journal.is_open()),
            FileRole::Wal => true,
            FileRole::Temporary => false,
            FileRole::Journal => {
                data = omit_super_journal_record(data);
                false
            }
        };
        if is_irreversible && let Some(observer) = observer.upgrade() {
            observer.check_irreversible_write()?;
        }
        // SAFETY: `data` still has `length` bytes.
        let code = unsafe { (original_methods.write)(file, data.as_ptr().cast(), length, offset) };
        // `FULL` and `IOERR_WRITE` would tell the application that the transaction is not stored.
        if code != ffi::SQLITE_OK && observer.upgrade().is_some_and(|it| it.has_stored_commit()) {
            return Err(Error::FailedWriteAfterCommit(code));
        }
        Ok(code)
    })
}

unsafe extern "C" fn control_file(
    file: *mut ffi::File,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    let Observation { connection, original_methods, role, observer, .. } = get_observation(file);
    // SAFETY: the argument of a pragma is an array of the output, the name and a nullable value.
    connection.host.run_callback(ffi::SQLITE_ERROR, || unsafe {
        if operation == ffi::SQLITE_FCNTL_PRAGMA
            && let [output, name, value] = &mut *argument.cast::<[*mut c_char; 3]>()
            && let (Some(name), Some(value)) = (copy_string(*name), copy_string(*value))
            && let Some(observer) = observer.upgrade()
            && let Err(error) = observer.check_local_pragma(&name.to_ascii_lowercase(), &value)
        {
            *output = connection.host.allocate_string(&error.to_string());
            return Ok(ffi::SQLITE_ERROR);
        }
        if operation == ffi::SQLITE_FCNTL_SYNC
            && matches!(role, FileRole::Database(_))
            && let Some(observer) = observer.upgrade()
            && observer.has_write_lock()
            && connection.is_committing(file)
        {
            observer.check_local_commit()?;
        }
        Ok((original_methods.file_control)(file, operation, argument))
    })
}
