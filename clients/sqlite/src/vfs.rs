//! The entry point of the extension, and the callbacks that work on file names.
//!
//! Only main databases have a name in pagestore. A rollback journal is private to its connection
//! and ends with it: a commit is atomic, so there is never a hot journal to recover from.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
};

use crate::{
    database_file::DatabaseFile,
    error::Error,
    ffi,
    host::{Host, copy_string},
    io_methods::{FILE_STRUCT_SIZE, initialize_file},
    options::OpenOptions,
    temporary_file::TemporaryFile,
};

const VFS_NAME: &CStr = c"pagestore";

/// Registers the VFS. It does not become the default.
///
/// # Safety
///
/// The arguments must be those that SQLite passes to the entry point of an extension.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_extension_init(
    _connection: *mut c_void,
    error_message: *mut *mut c_char,
    api: *const ffi::ApiRoutines,
) -> c_int {
    // SAFETY: `api` points to a static table. Its later entries are read only after the version
    // check. In those versions, the `unix` VFS is a static structure of version 3.
    unsafe {
        let refuse_load = |message: &CStr| {
            *error_message = ((*api).mprintf)(c"%s".as_ptr(), message.as_ptr());
            ffi::SQLITE_ERROR
        };
        if ((*api).libversion_number)() < ffi::MIN_VERSION_NUMBER {
            return refuse_load(c"the pagestore VFS requires SQLite 3.31.0 or later");
        }
        let api = &*api;
        if !(api.vfs_find)(VFS_NAME.as_ptr()).is_null() {
            return ffi::SQLITE_OK_LOAD_PERMANENTLY;
        }
        // Its system functions ignore their `sqlite3_vfs` argument, so they can be copied.
        let system_vfs = (api.vfs_find)(c"unix".as_ptr());
        if system_vfs.is_null() {
            return refuse_load(c"the pagestore VFS requires the unix VFS");
        }
        let vfs = ffi::Vfs {
            version: 2,
            file_struct_size: (*system_vfs).file_struct_size.max(FILE_STRUCT_SIZE as c_int),
            max_path_length: (*system_vfs).max_path_length,
            next: ptr::null_mut(),
            name: VFS_NAME.as_ptr(),
            application_data: Box::into_raw(Box::new(Host { api, system_vfs })).cast(),
            open: open_file,
            delete: delete_file,
            access: check_access,
            full_pathname: copy_path,
            system_functions: (*system_vfs).system_functions,
        };
        match (api.vfs_register)(Box::into_raw(Box::new(vfs)), 0) {
            ffi::SQLITE_OK => ffi::SQLITE_OK_LOAD_PERMANENTLY,
            result_code => result_code,
        }
    }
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
        match unsafe { copy_string(path) } {
            _ if flags & ffi::SQLITE_OPEN_SUPER_JOURNAL != 0 => {
                return Err(Error::SeveralDatabases);
            }
            _ if flags & ffi::SQLITE_OPEN_WAL != 0 => {
                return Err(Error::Unsupported("journal_mode WAL is not supported"));
            }
            Some(_) if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 => {
                // SAFETY: `file` has at least `FILE_STRUCT_SIZE` bytes.
                unsafe { initialize_file(file, host, TemporaryFile::default()) };
            }
            Some(name) if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 => {
                // SAFETY: `path` names a main database.
                let parameters = unsafe { host.list_uri_parameters(path) };
                let options = OpenOptions::parse(&name, parameters)?;
                if options.version.is_some() {
                    granted_flags &= !(ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_CREATE);
                    granted_flags |= ffi::SQLITE_OPEN_READONLY;
                }
                let may_create = granted_flags & ffi::SQLITE_OPEN_CREATE != 0;
                let database_file = DatabaseFile::open(options, may_create)?;
                // SAFETY: `file` has at least `FILE_STRUCT_SIZE` bytes.
                unsafe { initialize_file(file, host, database_file) };
            }
            _ => {
                let system_vfs = host.system_vfs;
                // SAFETY: `file` is also large enough for the system VFS.
                return Ok(unsafe {
                    ((*system_vfs).open)(system_vfs, path, file, flags, output_flags)
                });
            }
        }
        // SAFETY: `output_flags` is null or writable.
        if let Some(output_flags) = unsafe { output_flags.as_mut() } {
            *output_flags = granted_flags;
        }
        Ok(ffi::SQLITE_OK)
    })
}

/// SQLite deletes only journals, which are gone once they are closed.
extern "C" fn delete_file(_: *mut ffi::Vfs, _path: *const c_char, _must_sync: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// SQLite asks about journals and WAL files, which never exist by name.
unsafe extern "C" fn check_access(
    _: *mut ffi::Vfs,
    _path: *const c_char,
    _flags: c_int,
    is_accessible: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a writable pointer.
    unsafe { *is_accessible = 0 };
    ffi::SQLITE_OK
}

/// A database name does not depend on the working directory.
unsafe extern "C" fn copy_path(
    _: *mut ffi::Vfs,
    path: *const c_char,
    output_size: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `path` is NUL-terminated, and `output` is another buffer of `output_size` bytes.
    unsafe {
        let byte_count = CStr::from_ptr(path).count_bytes() + 1;
        if byte_count > output_size as usize {
            return ffi::SQLITE_CANTOPEN;
        }
        ptr::copy_nonoverlapping(path, output, byte_count);
    }
    ffi::SQLITE_OK
}
