//! Observes the pragmas of a connection whose main database has no file.
//!
//! A pragma without a schema name applies to every database, but SQLite reports it only to the file
//! of the main one. Without that file, only an authorizer sees it. A connection has one authorizer,
//! so this one is installed only where it cannot replace that of the application.

use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_void},
};

use super::{
    ffi,
    host::{Host, copy_string, record_error_message},
    local_files::LocalFileObserver,
};
use crate::{connection_state::ConnectionState, error::Error};

/// The pragmas that use a field of the database header without loading the schema.
const HEADER_PRAGMAS: [&str; 4] =
    ["application_id", "freelist_count", "schema_version", "user_version"];

thread_local! {
    static HAS_OBSERVED_PRAGMA: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
///
/// The calling thread must be using `connection`, which must belong to `host`.
pub unsafe fn install_authorizer(host: &Host, connection: *mut ffi::Sqlite) {
    // SAFETY: the callback uses only the address of its argument.
    unsafe { host.api.set_authorizer()(connection, authorize_action, connection.cast()) };
}

/// Returns whether the authorizer has seen a pragma on this thread since the last call.
pub fn take_pragma_observation() -> bool {
    HAS_OBSERVED_PRAGMA.take()
}

unsafe extern "C" fn authorize_action(
    connection: *mut c_void,
    action: c_int,
    name: *const c_char,
    argument: *const c_char,
    schema: *const c_char,
    _trigger: *const c_char,
) -> c_int {
    if action != ffi::SQLITE_PRAGMA {
        return ffi::SQLITE_OK;
    }
    HAS_OBSERVED_PRAGMA.set(true);
    // SAFETY: SQLite passes null or NUL-terminated strings.
    let (name, argument) = unsafe { (copy_string(name), copy_string(argument)) };
    let name = name.unwrap_or_default().to_ascii_lowercase();
    let find_state = || ConnectionState::find_by_id(connection.addr());
    if HEADER_PRAGMAS.contains(&name.as_str())
        && find_state().is_some_and(|state| state.has_uncommitted_header())
    {
        record_error_message(Error::UncommittedHeader.to_string());
        return ffi::SQLITE_DENY;
    }
    if let Some(argument) = argument
        && schema.is_null()
        && let Some(state) = find_state()
        && let Err(error) = state.check_local_pragma(&name, &argument)
    {
        record_error_message(error.to_string());
        return ffi::SQLITE_DENY;
    }
    ffi::SQLITE_OK
}
