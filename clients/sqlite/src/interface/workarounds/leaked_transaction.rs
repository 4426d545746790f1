//! Ends the read transaction that SQLite leaks if it rolls back beside the blob handle of a virtual table.
//!
//! A rollback keeps the `SHARED` lock while another statement reads. It closes an R-tree's blob handle only
//! afterwards, so the next statement would read the old snapshot without a call of the VFS.
//!
//! No hook precedes a statement's first read. But SQLite disconnects a virtual table whose module has been
//! dropped at the start of the next `sqlite3_prepare`, and prepares each expired statement again.
//!
//! Invariant: no table waits for its disconnection while a query can open a table. Earlier versions of SQLite
//! expire all statements then, which aborts that query.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use super::nesting::has_table_keyword;
use crate::{
    interface::{
        Connection, ffi,
        host::{copy_string, create_c_string},
    },
    sql_text::{contains_text, starts_with_keyword},
};

/// Each `sqlite3_prepare` or schema reset before the end of the failed statement uses up one table.
const TABLE_COUNT: usize = 8;
const SCHEMA_TABLE_PREFIXES: [&str; 3] = ["sqlite_schema", "sqlite_master", "sqlite_temp_"];

/// The end of a leaked transaction, which precedes the connection's next statement.
pub struct ScheduledRollback {
    connection: Connection,
    /// The index of the table whose module has been dropped last.
    dropped_index: AtomicUsize,
    connected_count: AtomicUsize,
    is_pending: AtomicBool,
}

// SAFETY: it is used only in callbacks, which SQLite serializes for each connection.
unsafe impl Sync for ScheduledRollback {}

/// The client data of a module.
type TableId = (Arc<ScheduledRollback>, usize);

#[repr(C)]
struct Table {
    base: ffi::VirtualTable,
    id: TableId,
}

static MODULE: ffi::Module = ffi::Module {
    version: 1,
    create: None,
    connect: connect_table,
    best_index: refuse_query,
    disconnect: disconnect_table,
    other_functions: [None; 15],
};

impl Connection {
    /// Returns whether a running query reads a table. Its end also ends the transaction, so nothing can leak.
    pub fn has_table_query(self) -> bool {
        self.list_running_queries().any(|sql| self.may_open_table(sql))
    }

    /// Is called after a rollback. Returns whether it has kept a read transaction that nothing will end.
    pub fn has_leaked_transaction(self) -> bool {
        // SAFETY: null selects the highest state of all databases.
        let state = unsafe { self.host.api.txn_state()(self.pointer, ptr::null()) };
        // The one reader is the statement that has rolled back. If that is a `ROLLBACK` or a query of an
        // explicit transaction, its end commits or rolls back once more.
        state == ffi::SQLITE_TXN_READ
            && self.count_readers() == Some(1)
            && (self.is_autocommit()
                || self.list_running_statements().any(|(_, is_read_only)| !is_read_only))
    }

    /// Loads the schemas that a finished rollback has discarded, which [`Self::schedule_rollback`] needs.
    pub fn load_schemas(self) {
        self.look_up_missing_blob(c"main", &format_module_name(TABLE_COUNT));
    }

    /// Makes each prepared statement pass through `sqlite3_prepare` again.
    pub fn expire_statements(self) {
        let (option, mut value) = (ffi::SQLITE_DBCONFIG_TRIGGER_EQP, 0);
        // SAFETY: the option takes a new value or -1, and a pointer for the resulting value.
        unsafe {
            let set_option = |new_value: c_int, output: *mut c_int| {
                self.host.api.db_config()(self.pointer, option, new_value, output)
            };
            // Each change of a flag expires the statements. No authorizer or interrupt prevents it.
            set_option(-1, &mut value);
            set_option(1 - value, ptr::null_mut());
            set_option(value, ptr::null_mut());
        }
    }

    /// Returns whether the query `sql` can open a table after its first row.
    fn may_open_table(self, sql: &[u8]) -> bool {
        // A pragma can act when it is prepared.
        if starts_with_keyword(sql, "pragma") {
            return contains_text(sql, "_check");
        }
        if !has_table_keyword(sql) {
            return false;
        }
        // Without a schema, the name of any other table is an error. SQLite resolves those before functions.
        let mut message = None;
        self.use_empty_database(|empty| {
            let statement =
                empty.prepare_statement(&create_c_string(&String::from_utf8_lossy(sql)));
            // SAFETY: the message is NUL-terminated.
            let copy_message = || unsafe { copy_string(self.host.api.errmsg()(empty.pointer)) };
            message = (statement.result_code != ffi::SQLITE_OK).then(copy_message).flatten();
        });
        message.is_some_and(|it| it.starts_with("no such table"))
            || SCHEMA_TABLE_PREFIXES.iter().any(|name| contains_text(sql, name))
    }

    /// Is called during a rollback. Returns `None` if an interrupt, a failed allocation or a schema reset prevents it.
    pub fn schedule_rollback(self) -> Option<Arc<ScheduledRollback>> {
        // After a failed allocation, SQLite would destroy the client data of a new module twice.
        if self.prepare_statement(c" ").result_code != ffi::SQLITE_OK {
            return None;
        }
        let rollback = Arc::new(ScheduledRollback {
            connection: self,
            dropped_index: AtomicUsize::new(0),
            connected_count: AtomicUsize::new(0),
            is_pending: AtomicBool::new(true),
        });
        (0..TABLE_COUNT).for_each(|index| self.create_table((rollback.clone(), index)));
        self.drop_module(0);
        if rollback.connected_count.load(Relaxed) < TABLE_COUNT {
            rollback.finish();
        }
        rollback.is_pending().then_some(rollback)
    }

    fn create_table(self, id: TableId) {
        let (api, name) = (self.host.api, format_module_name(id.1));
        let client_data = Box::into_raw(Box::new(id)).cast();
        // SAFETY: the name is NUL-terminated, and SQLite passes `client_data` to `drop_id` once.
        unsafe {
            api.create_module_v2()(
                self.pointer,
                name.as_ptr(),
                &MODULE,
                client_data,
                Some(drop_id),
            );
            // A schema must not be loaded during a rollback. `connect_table` follows that check, and lifts the limit.
            let limit = api.limit()(self.pointer, ffi::SQLITE_LIMIT_SQL_LENGTH, 1);
            // This connects the table without a statement, and then fails because it is virtual.
            self.look_up_missing_blob(c"main", &name);
            api.limit()(self.pointer, ffi::SQLITE_LIMIT_SQL_LENGTH, limit);
        }
    }

    /// Unless `table` is virtual, this runs a program that reads `schema`, without a call of the authorizer.
    fn look_up_missing_blob(self, schema: &CStr, table: &CStr) {
        let (schema, table, mut blob) = (schema.as_ptr(), table.as_ptr(), ptr::null_mut());
        // SAFETY: the names are NUL-terminated. No row of a schema has a negative id, so `blob` stays null.
        unsafe {
            self.host.api.blob_open()(
                self.pointer,
                schema,
                table,
                c"sql".as_ptr(),
                -1,
                0,
                &mut blob,
            )
        };
    }

    fn drop_module(self, index: usize) {
        let (api, name) = (self.host.api, format_module_name(index));
        // SAFETY: the name is NUL-terminated.
        unsafe {
            api.create_module_v2()(self.pointer, name.as_ptr(), ptr::null(), ptr::null_mut(), None)
        };
    }

    /// The end of any statement that accesses a database does that, even if it fails, unless another is reading.
    pub fn end_leaked_transaction(self) {
        // SAFETY: the name is NUL-terminated, and null selects the highest state of all databases.
        let is_reading = |schema| unsafe {
            self.host.api.txn_state()(self.pointer, schema) == ffi::SQLITE_TXN_READ
        };
        if is_reading(ptr::null())
            && self.is_autocommit()
            && self.count_executing_statements() == 0
            && self.start_statement("ROLLBACK").result_code != ffi::SQLITE_ERROR
            // The authorizer has denied it.
            && let Some((schema, _)) = self.list_databases().find(|it| is_reading(it.0.as_ptr()))
        {
            self.look_up_missing_blob(schema, c"sqlite_master");
        }
    }
}

impl ScheduledRollback {
    /// Returns whether the connection has started no statement since the failed one.
    pub fn is_pending(&self) -> bool {
        self.is_pending.load(Relaxed)
    }

    fn finish(&self) {
        self.is_pending.store(false, Relaxed);
        (0..TABLE_COUNT).for_each(|index| self.connection.drop_module(index));
    }

    fn handle_disconnection(&self, index: usize) {
        // `sqlite3_close` disconnects the other tables first. A driver may have freed its callbacks by then.
        if index != self.dropped_index.load(Relaxed) {
            self.is_pending.store(false, Relaxed);
        }
        if !self.is_pending() {
            return;
        }
        let is_early = self.connection.is_executing_sql();
        if is_early && index + 2 < TABLE_COUNT {
            self.dropped_index.store(index + 1, Relaxed);
            self.connection.drop_module(index + 1);
        } else {
            self.finish();
            // This disconnects the other tables.
            self.connection.prepare_statement(c"");
            self.connection.end_leaked_transaction();
        }
    }
}

fn format_module_name(index: usize) -> CString {
    create_c_string(&format!("pagestore_rollback_{index}"))
}

unsafe extern "C" fn connect_table(
    pointer: *mut ffi::Sqlite,
    client_data: *mut c_void,
    _argument_count: c_int,
    _arguments: *const *const c_char,
    table: *mut *mut ffi::VirtualTable,
    _error_message: *mut *mut c_char,
) -> c_int {
    // SAFETY: `client_data` comes from `create_table`, and `table` is writable.
    unsafe {
        let id = (*client_data.cast::<TableId>()).clone();
        let api = id.0.connection.host.api;
        api.limit()(pointer, ffi::SQLITE_LIMIT_SQL_LENGTH, c_int::MAX);
        let result_code = api.declare_vtab()(pointer, c"CREATE TABLE x(a)".as_ptr());
        if result_code == ffi::SQLITE_OK {
            id.0.connected_count.fetch_add(1, Relaxed);
            *table = Box::into_raw(Box::new(Table { base: std::mem::zeroed(), id })).cast();
        }
        result_code
    }
}

extern "C" fn refuse_query(_: *mut ffi::VirtualTable, _index_info: *mut c_void) -> c_int {
    ffi::SQLITE_ERROR
}

unsafe extern "C" fn disconnect_table(table: *mut ffi::VirtualTable) -> c_int {
    // SAFETY: `table` comes from `connect_table`, and SQLite does not use it after this call.
    let (rollback, index) = unsafe { Box::from_raw(table.cast::<Table>()) }.id;
    rollback.connection.host.run_callback(ffi::SQLITE_OK, || {
        rollback.handle_disconnection(index);
        Ok(ffi::SQLITE_OK)
    })
}

unsafe extern "C" fn drop_id(client_data: *mut c_void) {
    // SAFETY: `client_data` comes from `create_table`.
    drop(unsafe { Box::from_raw(client_data.cast::<TableId>()) });
}
