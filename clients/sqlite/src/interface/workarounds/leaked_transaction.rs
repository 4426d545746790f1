//! Ends the read transaction that SQLite leaks if it rolls back beside the blob handle of a virtual table.
//!
//! A rollback keeps the `SHARED` lock while another statement reads. It closes an R-tree's blob handle only
//! afterwards, so the next statement would read the old snapshot without a call of the VFS.
//!
//! The application owns all of SQLite's hooks. But SQLite disconnects a virtual table whose module has been
//! dropped at the start of the next `sqlite3_prepare`, and prepares each expired statement again.

use std::{
    ffi::{CString, c_char, c_int, c_void},
    ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use crate::interface::{Connection, ffi, host::create_c_string};

/// Each `sqlite3_prepare` or schema reset before the end of the failed statement uses up one table.
const TABLE_COUNT: usize = 8;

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
    /// Is called during a rollback. Returns `None` if an interrupt, the authorizer or a schema reset prevents it.
    pub fn schedule_rollback(self) -> Option<Arc<ScheduledRollback>> {
        // A pragma that sets a flag expires all statements, and aborts a query that has yet to open a table.
        if self.count_paused_table_queries() == 0 {
            let value = self.query_text("PRAGMA empty_result_callbacks")?;
            self.start_statement(&format!("PRAGMA empty_result_callbacks = {value}"));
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
        let (api, name, mut blob) = (self.host.api, format_module_name(id.1), ptr::null_mut());
        let (name, client_data) = (name.as_ptr(), Box::into_raw(Box::new(id)).cast());
        // SAFETY: the names are NUL-terminated, and SQLite passes `client_data` to `drop_id` once.
        unsafe {
            api.create_module_v2()(self.pointer, name, &MODULE, client_data, Some(drop_id));
            // A schema must not be loaded during a rollback. `connect_table` follows that check, and lifts the limit.
            let limit = api.limit()(self.pointer, ffi::SQLITE_LIMIT_SQL_LENGTH, 1);
            // This connects the table without a statement, and then fails because it is virtual.
            api.blob_open()(self.pointer, c"main".as_ptr(), name, c"".as_ptr(), 0, 0, &mut blob);
            api.limit()(self.pointer, ffi::SQLITE_LIMIT_SQL_LENGTH, limit);
        }
    }

    fn drop_module(self, index: usize) {
        let (api, name) = (self.host.api, format_module_name(index));
        // SAFETY: the name is NUL-terminated.
        unsafe {
            api.create_module_v2()(self.pointer, name.as_ptr(), ptr::null(), ptr::null_mut(), None)
        };
    }

    /// The end of any statement that accesses a database does that, even if it fails, unless another is reading.
    fn end_leaked_transaction(self) {
        // SAFETY: null selects the highest state of all databases.
        let state = unsafe { self.host.api.txn_state()(self.pointer, ptr::null()) };
        if state == ffi::SQLITE_TXN_READ
            && self.is_autocommit()
            && self.count_executing_statements() == 0
            && self.start_statement("ROLLBACK").result_code != ffi::SQLITE_ERROR
        {
            // The authorizer has denied it.
            self.start_statement("PRAGMA schema_version");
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
        let is_early = self.connection.count_executing_statements() > 0;
        if is_early && index + 2 < TABLE_COUNT {
            self.dropped_index.store(index + 1, Relaxed);
            self.connection.drop_module(index + 1);
        } else {
            self.finish();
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
