//! The callbacks that work on file names.
//!
//! Only databases have a name in pagestore. A rollback journal is private to its connection and
//! ends with it: a commit is atomic, so there is never a hot journal to recover from.

use std::{
    cell::RefCell,
    ffi::{CStr, c_char, c_int},
    ptr, thread,
    time::Duration,
};

use pagestore_session::{Completion, TemporaryFile};

use super::{
    ffi,
    host::{Host, copy_string},
    io_methods::{Content, FILE_STRUCT_SIZE, initialize_file},
};
use crate::{
    connection_state::ConnectionState,
    deletion_detector::DeletionDetector,
    error::Error,
    journal::Journal,
    open_request::{OpenRequest, create_unique_path},
};

pub const VFS_NAME: &CStr = c"pagestore";

thread_local! {
    /// The lock request for which this thread is running the busy handler.
    pub static LOCK_COMPLETION: RefCell<Option<Completion>> = const { RefCell::new(None) };
    /// The super-journal of this thread's last commit that had one.
    static SUPER_JOURNAL_PATH: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn is_current_super_journal(path: &str) -> bool {
    SUPER_JOURNAL_PATH.try_with(|it| it.borrow().as_deref() == Some(path)).unwrap_or(false)
}

pub fn create_vfs(host: &'static Host) -> ffi::Vfs {
    // SAFETY: the `unix` VFS is a static structure of version 3.
    let system_vfs = unsafe { *host.system_vfs };
    ffi::Vfs {
        version: 2,
        file_struct_size: system_vfs.file_struct_size.max(FILE_STRUCT_SIZE as c_int),
        next: ptr::null_mut(),
        name: VFS_NAME.as_ptr(),
        application_data: ptr::from_ref(host).cast_mut().cast(),
        open: open_file,
        delete: delete_file,
        access: check_access,
        full_pathname: resolve_path,
        sleep: sleep_until_lock_result,
        // These functions ignore their `sqlite3_vfs` argument.
        ..system_vfs
    }
}

/// Returns the host of the VFS that is registered with this copy of SQLite.
pub fn find_host(api: ffi::ApiRoutines) -> Option<&'static Host> {
    // SAFETY: the VFS of this name comes from `create_vfs`.
    unsafe { api.vfs_find()(VFS_NAME.as_ptr()).as_ref().map(|vfs| &*vfs.application_data.cast()) }
}

unsafe extern "C" fn open_file(
    vfs: *mut ffi::Vfs,
    path: *const c_char,
    file: *mut ffi::File,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `application_data` is the leaked `Host`. `file` has `file_struct_size` bytes, and
    // null methods tell SQLite not to close it after a failure.
    let host = unsafe {
        (*file).methods = ptr::null();
        &*(*vfs).application_data.cast::<Host>()
    };
    host.run_callback(ffi::SQLITE_CANTOPEN, || {
        let mut granted_flags = flags;
        // SAFETY: `path` is null or NUL-terminated.
        let content = match unsafe { copy_string(path) } {
            Some(name) if flags & ffi::SQLITE_OPEN_SUPER_JOURNAL != 0 => {
                // A rollback opens it again.
                if !is_current_super_journal(&name) {
                    ConnectionState::prepare_super_journal(&name)?;
                    let _ = SUPER_JOURNAL_PATH.try_with(|it| it.replace(Some(name)));
                }
                Content::Open(Box::new(TemporaryFile::default()))
            }
            _ if flags & ffi::SQLITE_OPEN_WAL != 0 => {
                return Err(Error::Unsupported("journal_mode WAL is not supported"));
            }
            Some(name) if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 => {
                Content::Open(Box::new(Journal::new(DeletionDetector::find_by_journal(&name))))
            }
            Some(name) if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 => {
                // SAFETY: `path` names a database.
                let request = unsafe { parse_request(host, path, name, flags) };
                if request.is_read_only {
                    granted_flags &= !(ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_CREATE);
                    granted_flags |= ffi::SQLITE_OPEN_READONLY;
                }
                Content::Requested(request)
            }
            _ => {
                let system_vfs = host.system_vfs;
                // SAFETY: `file` is also large enough for the system VFS.
                return Ok(unsafe {
                    ((*system_vfs).open)(system_vfs, path, file, flags, output_flags)
                });
            }
        };
        // SAFETY: `file` has at least `FILE_STRUCT_SIZE` bytes. `output_flags` is null or writable.
        unsafe {
            initialize_file(file, host, content);
            if let Some(output_flags) = output_flags.as_mut() {
                *output_flags = granted_flags;
            }
        }
        Ok(ffi::SQLITE_OK)
    })
}

/// # Safety
///
/// `path` must be the name that SQLite passed to `xOpen` for a database.
unsafe fn parse_request(
    host: &Host,
    path: *const c_char,
    unique_path: String,
    flags: c_int,
) -> OpenRequest {
    // SAFETY: the URI functions accept such a `path`. It lies in the pager's heap allocation, which
    // no other thread knows yet, and the overwritten value keeps its length.
    let (parameters, is_immutable) = unsafe {
        // Locks are the only sign of where a transaction starts and ends. SQLite reads `nolock`
        // after `xOpen`, so this makes it take them all the same.
        let nolock_value = host.api.uri_parameter()(path, c"nolock".as_ptr());
        if !nolock_value.is_null() {
            nolock_value.cast_mut().write_bytes(b'0', CStr::from_ptr(nolock_value).count_bytes());
        }
        let is_immutable = host.api.uri_boolean()(path, c"immutable".as_ptr(), 0) != 0;
        (host.list_uri_parameters(path), is_immutable)
    };
    let is_read_only = flags & ffi::SQLITE_OPEN_READONLY != 0
        || is_immutable
        || parameters.iter().any(|(key, _)| key == "lsn" || key == "time");
    let may_create = !is_read_only && flags & ffi::SQLITE_OPEN_CREATE != 0;
    OpenRequest { unique_path, parameters, is_immutable, is_read_only, may_create }
}

/// SQLite deletes only journals, which are gone once they are closed.
unsafe extern "C" fn delete_file(
    vfs: *mut ffi::Vfs,
    path: *const c_char,
    _must_sync: c_int,
) -> c_int {
    // SAFETY: `application_data` is the leaked `Host`, and `path` is NUL-terminated.
    let (host, path) = unsafe { (&*(*vfs).application_data.cast::<Host>(), CStr::from_ptr(path)) };
    report_deletion(host, path)
}

/// Sends the commit that waits for the deletion of `path`, if there is one. Returns its result code.
pub(super) fn report_deletion(host: &Host, path: &CStr) -> c_int {
    let path = path.to_string_lossy();
    if !path.contains("-mj") || path.ends_with("-journal") {
        return ffi::SQLITE_OK;
    }
    host.run_callback(ffi::SQLITE_IOERR_WRITE, || {
        ConnectionState::delete_super_journal(&path).map(|()| ffi::SQLITE_OK)
    })
}

/// SQLite asks about journals and WAL files, which never exist by name. It rolls a temporary database
/// back only if the super-journal exists.
unsafe extern "C" fn check_access(
    _: *mut ffi::Vfs,
    path: *const c_char,
    _flags: c_int,
    is_accessible: *mut c_int,
) -> c_int {
    // SAFETY: `path` is NUL-terminated, and SQLite passes a writable pointer.
    unsafe {
        *is_accessible = CStr::from_ptr(path).to_str().is_ok_and(is_current_super_journal).into()
    };
    ffi::SQLITE_OK
}

unsafe extern "C" fn resolve_path(
    _: *mut ffi::Vfs,
    path: *const c_char,
    output_size: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `path` is NUL-terminated, and `output` has `output_size` bytes.
    unsafe {
        match CStr::from_ptr(path).to_str().map(|path| create_unique_path(path) + "\0") {
            Ok(path) if path.len() <= output_size as usize => {
                ptr::copy_nonoverlapping(path.as_ptr().cast(), output, path.len());
                ffi::SQLITE_OK
            }
            _ => ffi::SQLITE_CANTOPEN,
        }
    }
}

/// SQLite's busy handler sleeps here, for up to 100 ms at a time.
pub extern "C" fn sleep_until_lock_result(_: *mut ffi::Vfs, microseconds: c_int) -> c_int {
    let duration = Duration::from_micros(microseconds.max(0) as u64);
    match LOCK_COMPLETION.try_with(|completion| completion.borrow().clone()) {
        Ok(Some(completion)) => drop(completion.wait_for(duration)),
        _ => thread::sleep(duration),
    }
    microseconds
}
