//! The entry point of the extension, and the hook that finishes opening each later connection.

use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
};

use pagestore_platform::sync::Mutex;

use super::{
    Connection, ffi,
    functions::register_functions,
    host::{Host, create_c_string},
    vfs::{create_vfs, find_host},
    workarounds::{
        default_vfs::guard_default_vfs, modules::wrap_modules, super_journal::observe_deletions,
    },
};
use crate::{
    error::{Error, Result},
    virtual_file::PageSizeStep,
};

/// Registers the VFS. It does not become the default.
///
/// # Safety
///
/// The arguments must be those that SQLite passes to the entry point of an extension.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_extension_init(
    connection: *mut ffi::Sqlite,
    error_message: *mut *mut c_char,
    api: ffi::ApiRoutines,
) -> c_int {
    /// The address of each `Host` that this copy of the library has registered.
    static HOST_ADDRESSES: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    thread_local! {
        static IS_WRAPPING_MODULES: Cell<bool> = const { Cell::new(false) };
    }
    // That opens connections, into which an automatic extension may load this one again.
    if IS_WRAPPING_MODULES.get() {
        return ffi::SQLITE_OK_LOAD_PERMANENTLY;
    }
    let mut host_addresses = HOST_ADDRESSES.lock();
    // SAFETY: routines of later versions are called only after the version check.
    unsafe {
        let refuse_load = |message: &CStr| {
            *error_message = api.mprintf()(c"%s".as_ptr(), message.as_ptr());
            ffi::SQLITE_ERROR
        };
        let version_number = api.libversion_number()();
        if version_number < ffi::MIN_VERSION_NUMBER {
            return refuse_load(c"the pagestore VFS requires SQLite 3.39.0 or later");
        }
        let system_vfs = api.vfs_find()(c"unix".as_ptr());
        if system_vfs.is_null() {
            return refuse_load(c"the pagestore VFS requires the unix VFS");
        }
        // Another copy of the library serves the VFS. The hooks of this one would not recognize its files.
        if find_host(api).is_some_and(|host| !host_addresses.contains(&ptr::from_ref(host).addr()))
        {
            return ffi::SQLITE_OK_LOAD_PERMANENTLY;
        }
        let host = match find_host(api) {
            Some(host) => host,
            None => {
                let is_shell = is_shell_connection(api, connection);
                let host =
                    &*Box::leak(Box::new(Host { api, version_number, system_vfs, is_shell }));
                IS_WRAPPING_MODULES.set(true);
                let result = wrap_modules(Connection::new(host, connection));
                IS_WRAPPING_MODULES.set(false);
                if let Err(error) = result {
                    return refuse_load(&create_c_string(&error.to_string()));
                }
                host
            }
        };
        if api.auto_extension()(initialize_connection) != ffi::SQLITE_OK {
            // SQLite's modules refer to this library, which an error would unload.
            host.report_error(
                &Error::Unsupported("sqlite3_auto_extension failed"),
                ffi::SQLITE_NOMEM,
            );
            return ffi::SQLITE_OK_LOAD_PERMANENTLY;
        }
        if find_host(api).is_none() {
            host_addresses.push(ptr::from_ref(host).addr());
            api.vfs_register()(Box::leak(Box::new(create_vfs(host))), 0);
            observe_deletions(host);
            guard_default_vfs(host);
        }
        register_functions(host, connection);
    }
    ffi::SQLITE_OK_LOAD_PERMANENTLY
}

/// Recognizes the `sqlite3` shell by an SQL function that only it defines.
///
/// # Safety
///
/// The calling thread must be using `connection`.
pub(super) unsafe fn is_shell_connection(
    api: ffi::ApiRoutines,
    connection: *mut ffi::Sqlite,
) -> bool {
    let prepare_statement = |sql: &CStr| {
        let mut statement = ptr::null_mut();
        // SAFETY: `sql` is NUL-terminated, and `finalize` accepts null.
        unsafe {
            api.prepare_v2()(connection, sql.as_ptr(), -1, &mut statement, ptr::null_mut());
            api.finalize()(statement);
        }
        !statement.is_null()
    };
    let is_shell = prepare_statement(c"SELECT shell_add_schema(1, 2, 3)");
    // This clears the connection's error code.
    prepare_statement(c"");
    is_shell
}

/// SQLite calls this at the end of every `sqlite3_open`, which fails if this does.
unsafe extern "C" fn initialize_connection(
    pointer: *mut ffi::Sqlite,
    error_message: *mut *mut c_char,
    api: ffi::ApiRoutines,
) -> c_int {
    let Some(host) = find_host(api) else { return ffi::SQLITE_OK };
    // SAFETY: this thread is opening the connection, and `error_message` is writable.
    host.run_callback(ffi::SQLITE_CANTOPEN, || unsafe {
        register_functions(host, pointer);
        let connection = Connection::new(host, pointer);
        let Err(error) = open_main_database(connection) else { return Ok(ffi::SQLITE_OK) };
        host.report_error(&error, ffi::SQLITE_CANTOPEN);
        if !host.is_shell {
            *error_message = host.allocate_string(&format!("pagestore: {error}"));
            return Ok(ffi::SQLITE_CANTOPEN);
        }
        if matches!(error, Error::UnnamedDatabase) {
            api.set_authorizer()(pointer, deny_statement, ptr::null_mut());
        }
        Ok(ffi::SQLITE_OK)
    })
}

fn open_main_database(connection: Connection) -> Result<()> {
    match connection.use_file(c"main", |file| file.prepare_page_size()).transpose()? {
        Some(PageSizeStep::RunPragma(page_size)) => {
            connection.query_text(&format!("PRAGMA page_size = {page_size}"));
        }
        Some(PageSizeStep::ReadHeader) => {
            connection.query_text("PRAGMA schema_version");
            // The pragma may have failed before it started that transaction.
            connection.use_file(c"main", |file| {
                file.end_read();
                Ok(())
            });
        }
        None if connection.has_pagestore_vfs() => return Err(Error::UnnamedDatabase),
        _ => {}
    }
    Ok(())
}

extern "C" fn deny_statement(
    _: *mut c_void,
    _action: c_int,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    ffi::SQLITE_DENY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_that_cannot_list_databases_is_refused() {
        extern "C" fn get_version_number() -> c_int {
            3_038_005
        }
        extern "C" fn find_no_vfs(_: *const c_char) -> *mut ffi::Vfs {
            ptr::null_mut()
        }
        let mut routines = [ptr::null::<c_void>(); 142];
        routines[67] = get_version_number as *const c_void;
        routines[69] = rusqlite::ffi::sqlite3_mprintf as *const c_void;
        routines[141] = find_no_vfs as *const c_void;
        let mut message = ptr::null_mut();
        // SAFETY: `ApiRoutines` is a pointer to the table, which has every routine of a refused load.
        unsafe {
            let api =
                std::mem::transmute::<*const *const c_void, ffi::ApiRoutines>(routines.as_ptr());
            assert_eq!(
                sqlite3_extension_init(ptr::null_mut(), &mut message, api),
                ffi::SQLITE_ERROR
            );
            assert_eq!(
                CStr::from_ptr(message),
                c"the pagestore VFS requires SQLite 3.39.0 or later"
            );
            rusqlite::ffi::sqlite3_free(message.cast());
        }
    }
}
