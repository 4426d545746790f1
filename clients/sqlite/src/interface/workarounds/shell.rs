//! Failures in the `sqlite3` shell, whose `.import`, `.clone` and `.dump` ignore I/O errors.

use std::{
    env,
    ffi::{OsString, c_int},
    io::{self, IsTerminal},
};

use pagestore_session::WaitPolicy;

use super::exit_code::{exit_with_failure, set_failure_exit_code};
use crate::{
    interface::{Connection, ffi, host::record_error_message},
    sql_text::starts_with_keyword,
};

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
        _ => _ = set_failure_exit_code(),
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
