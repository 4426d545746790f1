//! Failures in the `sqlite3` shell, whose `.import`, `.clone` and `.dump` ignore I/O errors.

use std::{
    env,
    ffi::{OsString, c_int, c_void},
    io::{self, IsTerminal},
    mem, ptr,
    sync::Once,
};

use pagestore_session::WaitPolicy;

use crate::{
    interface::{Connection, ffi, host::record_error_message},
    sql_text::starts_with_keyword,
};

type ExitCallback = extern "C" fn(c_int, *mut c_void);
/// glibc's `on_exit`, whose callback receives the exit code.
type OnExit = unsafe extern "C" fn(ExitCallback, *mut c_void) -> c_int;

extern "C" fn exit_with_failure() {
    // SAFETY: a null stream selects all output streams.
    unsafe {
        libc::fflush(ptr::null_mut());
        libc::_exit(1);
    }
}

extern "C" fn replace_zero_exit_code(exit_code: c_int, _: *mut c_void) {
    if exit_code == 0 {
        exit_with_failure();
    }
}

/// Makes the process exit with 1 instead of 0. Without `on_exit`, that replaces every exit code.
fn set_failure_exit_code() {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the symbol is null or has the type `OnExit`, and this library is never unloaded.
    REGISTRATION.call_once(|| unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"on_exit".as_ptr());
        match mem::transmute::<*mut c_void, Option<OnExit>>(symbol) {
            Some(on_exit) => on_exit(replace_zero_exit_code, ptr::null_mut()),
            None => libc::atexit(exit_with_failure),
        };
    });
}

/// Returns whether a shell with `arguments` takes its commands from a user. One that has commands as
/// arguments does not, although a script passes its terminal on.
fn is_interactive(mut arguments: impl Iterator<Item = OsString>, mut has_terminal: bool) -> bool {
    let mut operand_count = 0;
    while let Some(argument) = arguments.next() {
        let argument = argument.to_string_lossy();
        match argument.strip_prefix("--").or(argument.strip_prefix('-')) {
            None => operand_count += 1,
            Some("bail" | "batch") => return false,
            Some("interactive") => has_terminal = true,
            Some("lookaside" | "pagecache") => drop(arguments.nth(1)),
            Some(
                "cmd" | "escape" | "heap" | "init" | "maxsize" | "mmap" | "newline" | "nonce"
                | "nullvalue" | "screenwidth" | "separator" | "sorterref" | "threadsafe" | "vfs",
            ) => drop(arguments.next()),
            Some(_) => {}
        }
    }
    has_terminal && operand_count <= 1
}

/// Follows a callback that has failed with `result_code`. It ends a shell that is not interactive
/// and may ignore the error: that one would store the rest of an import, and run its next command.
pub fn handle_failure(connection: Option<Connection>, result_code: c_int) {
    let is_running_only = |is_selected: fn(&[u8]) -> bool| {
        connection.is_some_and(|connection| {
            let mut statements = connection.list_running_statements().peekable();
            statements.peek().is_some() && statements.all(|(sql, _)| is_selected(sql))
        })
    };
    let is_interactive = is_interactive(env::args_os().skip(1), io::stdin().is_terminal());
    match result_code {
        // SQLite repeats the statement.
        ffi::SQLITE_SCHEMA => return,
        // `journal_mode` succeeds without the lock that it requests, and other pragmas report the error.
        ffi::SQLITE_READONLY if is_running_only(|sql| starts_with_keyword(sql, "pragma")) => return,
        ffi::SQLITE_INTERRUPT if is_interactive => return,
        _ => set_failure_exit_code(),
    }
    // The statements of a dot command lack the semicolon, except on the second connection of `.clone`.
    let is_reported = || {
        is_running_only(|sql| sql.ends_with(b";"))
            && connection.is_some_and(Connection::has_shell_functions)
    };
    if !is_interactive && !is_reported() {
        exit_with_failure();
    }
}

/// Follows a refused write lock. `.import` and `.clone` skip a row after that, and continue.
/// `has_shell_functions` is false for the second connection of `.clone`.
pub fn handle_refused_lock(connection: Connection, has_shell_functions: bool, result_code: c_int) {
    let is_ignored = |sql: &[u8]| {
        !has_shell_functions || (sql.starts_with(b"INSERT INTO ") && sql.ends_with(b"?)"))
    };
    if !connection.list_running_statements().any(|(sql, _)| is_ignored(sql)) {
        return;
    }
    // SQLite asks the busy handler next, unless the transaction has read.
    if !connection.has_own_transaction() && connection.invoke_busy_handler(None) {
        // A statement restarts the handler's count, so that SQLite gets the same answer.
        connection.query_text("PRAGMA busy_timeout");
        return;
    }
    record_error_message("a row is not stored, because the database is locked".to_owned());
    handle_failure(None, result_code);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shell_with_commands_as_arguments_is_not_interactive() {
        for (arguments, has_terminal, expected) in [
            (":memory:", true, true),
            (":memory:", false, false),
            ("-interactive", false, true),
            ("-cmd .load --cmd .open :memory:", true, true),
            ("-csv :memory: .import", true, false),
            ("--batch", true, false),
        ] {
            let result = is_interactive(arguments.split(' ').map(OsString::from), has_terminal);
            assert_eq!(result, expected, "{arguments}");
        }
    }
}
