//! The SQL functions `pagestore_lsn([schema])`, `pagestore_commit_lsn([schema])` and
//! `pagestore_last_error()`, and two for the VFS itself.

use std::{
    ffi::{CStr, c_int},
    ptr,
    sync::OnceLock,
};

use super::{
    Connection, ffi,
    host::{Host, MAX_HOST_COUNT, create_c_string, get_last_error},
};
use crate::{error::Error, virtual_file::PragmaResult};

/// A function needs its copy of SQLite even to read its user data. Each copy therefore gets its own
/// instance of the functions, with an index in this array.
static HOSTS: [OnceLock<&'static Host>; MAX_HOST_COUNT] =
    [const { OnceLock::new() }; MAX_HOST_COUNT];
const FUNCTIONS: [[ffi::SqlFunction; 5]; MAX_HOST_COUNT] =
    [list_functions::<0>(), list_functions::<1>(), list_functions::<2>(), list_functions::<3>()];

const fn list_functions<const HOST_INDEX: usize>() -> [ffi::SqlFunction; 5] {
    [
        return_lsn::<HOST_INDEX, false>,
        return_lsn::<HOST_INDEX, true>,
        return_last_error::<HOST_INDEX>,
        return_is_nested::<HOST_INDEX>,
        fail_allocation::<HOST_INDEX>,
    ]
}

/// # Safety
///
/// `connection` must belong to `host`, and the calling thread must be using it.
pub unsafe fn register_functions(host: &'static Host, connection: *mut ffi::Sqlite) {
    let Some(index) = HOSTS.iter().position(|slot| ptr::eq(*slot.get_or_init(|| host), host))
    else {
        return;
    };
    let [
        lsn_function,
        commit_lsn_function,
        last_error_function,
        is_nested_function,
        failing_function,
    ] = FUNCTIONS[index];
    for (name, argument_count, function) in [
        (c"pagestore_lsn", 0, lsn_function),
        (c"pagestore_lsn", 1, lsn_function),
        (c"pagestore_commit_lsn", 0, commit_lsn_function),
        (c"pagestore_commit_lsn", 1, commit_lsn_function),
        (c"pagestore_last_error", 0, last_error_function),
        (c"pagestore_is_nested", 0, is_nested_function),
        (c"pagestore_fail_allocation", 0, failing_function),
    ] {
        // SAFETY: guaranteed by the caller.
        unsafe {
            host.api.create_function()(
                connection,
                name.as_ptr(),
                argument_count,
                ffi::SQLITE_UTF8,
                ptr::null_mut(),
                function,
                None,
                None,
            )
        };
    }
}

unsafe extern "C" fn return_lsn<const HOST_INDEX: usize, const IS_COMMIT: bool>(
    context: *mut ffi::Context,
    argument_count: c_int,
    arguments: *mut *mut ffi::Value,
) {
    let Some(&host) = HOSTS[HOST_INDEX].get() else { return };
    // SAFETY: SQLite passes a valid context and `argument_count` values, and copies the strings.
    host.run_callback(ffi::SQLITE_ERROR, || unsafe {
        let argument = (argument_count > 0).then(|| host.api.value_text()(*arguments));
        let schema =
            argument.filter(|text| !text.is_null()).map_or(c"main", |text| CStr::from_ptr(text));
        let connection = Connection::new(host, host.api.context_db_handle()(context));
        let return_error = |error: Error| {
            host.api.result_error()(context, create_c_string(&error.to_string()).as_ptr(), -1);
        };
        let pragma = if IS_COMMIT { "pagestore_commit_lsn" } else { "pagestore_lsn" };
        match connection.use_file(schema, |file| file.execute_pragma(pragma, None)) {
            Some(Ok(PragmaResult::Value(lsn))) => match lsn.parse() {
                Ok(lsn) => host.api.result_int64()(context, lsn),
                // SQLite's integers are signed.
                Err(_) => return_text(host, context, &lsn),
            },
            Some(Err(error)) => return_error(error),
            _ => return_error(Error::InvalidOption(format!(
                "schema {schema:?} is not a pagestore database"
            ))),
        }
        Ok(ffi::SQLITE_OK)
    });
}

unsafe extern "C" fn return_last_error<const HOST_INDEX: usize>(
    context: *mut ffi::Context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::Value,
) {
    if let Some(host) = HOSTS[HOST_INDEX].get() {
        // SAFETY: SQLite passes a valid context.
        unsafe { return_text(host, context, &get_last_error()) };
    }
}

unsafe extern "C" fn return_is_nested<const HOST_INDEX: usize>(
    context: *mut ffi::Context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::Value,
) {
    let Some(&host) = HOSTS[HOST_INDEX].get() else { return };
    // SAFETY: SQLite passes a valid context.
    unsafe {
        let connection = Connection::new(host, host.api.context_db_handle()(context));
        if let Some(is_nested) = connection.is_nesting_query_nested() {
            host.api.result_int64()(context, is_nested.into());
        }
    }
}

unsafe extern "C" fn fail_allocation<const HOST_INDEX: usize>(
    context: *mut ffi::Context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::Value,
) {
    if let Some(host) = HOSTS[HOST_INDEX].get() {
        // SAFETY: SQLite passes a valid context.
        unsafe { host.api.result_error_nomem()(context) };
    }
}

/// # Safety
///
/// `context` must be that of a running SQL function of `host`.
unsafe fn return_text(host: &Host, context: *mut ffi::Context, text: &str) {
    let text = create_c_string(text);
    // SAFETY: `SQLITE_TRANSIENT` makes SQLite copy the string.
    unsafe { host.api.result_text()(context, text.as_ptr(), -1, ffi::SQLITE_TRANSIENT) };
}
