//! Reports a `CREATE` or `DROP` that has nothing to do. Beside an unfinished query it causes no call of the VFS,
//! and only a trace callback sees each kind. The callback's argument stays unchanged, since `sqlite3_trace` returns it.

use std::{
    ffi::{c_int, c_uint, c_void},
    ptr,
};

use super::statements::is_schema_statement;
use crate::interface::{Connection, ffi, functions::HOSTS, host::MAX_HOST_COUNT};

/// By the index in [`HOSTS`].
static CALLBACKS: [ffi::TraceFunction; MAX_HOST_COUNT] =
    [trace_statement::<0>, trace_statement::<1>, trace_statement::<2>, trace_statement::<3>];

/// Removes its callback when it is dropped, which must happen in a callback of its connection.
pub struct SchemaStatementObserver(Connection, ffi::TraceFunction);

impl Connection {
    /// Makes each such statement raise the commit LSN, unless the application has a trace callback or sets one.
    pub fn observe_schema_statements(self) -> Option<SchemaStatementObserver> {
        let (mask, function) = self.get_trace_fields()?;
        let index =
            HOSTS.iter().position(|it| it.get().is_some_and(|it| ptr::eq(*it, self.host)))?;
        // SAFETY: the calling thread is using the connection.
        unsafe {
            (mask.read() == 0).then(|| {
                function.write(Some(CALLBACKS[index]));
                mask.write(ffi::SQLITE_TRACE_STMT);
                SchemaStatementObserver(self, CALLBACKS[index])
            })
        }
    }
}

impl Drop for SchemaStatementObserver {
    fn drop(&mut self) {
        let Some((mask, function)) = self.0.get_trace_fields() else { return };
        // SAFETY: the calling thread is using the connection.
        unsafe {
            if function.read().is_some_and(|function| ptr::fn_addr_eq(function, self.1)) {
                mask.write(mask.read() & !ffi::SQLITE_TRACE_STMT);
                function.write(None);
            }
        }
    }
}

unsafe extern "C" fn trace_statement<const HOST_INDEX: usize>(
    _event: c_uint,
    _argument: *mut c_void,
    statement: *mut c_void,
    _text: *mut c_void,
) -> c_int {
    let Some(&host) = HOSTS[HOST_INDEX].get() else { return ffi::SQLITE_OK };
    host.run_callback(ffi::SQLITE_OK, || {
        // SAFETY: SQLite passes the running statement.
        let connection = unsafe { Connection::new(host, host.api.db_handle()(statement.cast())) };
        if is_schema_statement(connection.get_sql(statement.cast())) {
            for (schema, _) in connection.list_databases() {
                connection.use_file(schema, |it| {
                    it.execute_pragma("pagestore_commit_lsn", Some("schema"))
                });
            }
        }
        Ok(ffi::SQLITE_OK)
    })
}
