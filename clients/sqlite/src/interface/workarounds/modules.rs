//! Wraps the methods of SQLite's R-tree and FTS5 modules, whose faults cause no call of the VFS.
//!
//! Invariant: a virtual table has a blob handle only while it has a cursor. A rollback keeps the read
//! transaction while a blob handle is open, and only then lets the tables close theirs. Later statements
//! would read the old snapshot. SQLite closes the cursors of a failed statement before that rollback.
//!
//! Invariant: a connected R-tree has all of its statements. One with auxiliary columns discards the error of
//! its statistics query, and would then ignore inserts and miss rows.

use std::{
    ffi::{c_char, c_int, c_void},
    ptr,
    sync::OnceLock,
};

use super::read_only_memory::WritableRange;
use crate::{
    error::{Error, Result},
    interface::{
        Connection, ffi,
        host::{Host, MAX_HOST_COUNT, copy_string, take_last_result_code},
    },
    sql_text::starts_with_keyword,
};

/// A module that keeps a blob handle after a write, in some version of SQLite.
struct ModuleKind {
    name: &'static str,
    columns: &'static str,
    row: &'static str,
    is_rtree: bool,
}

/// `rtree_i32` has the methods of `rtree`.
const KINDS: [ModuleKind; 3] = [
    ModuleKind { name: "rtree", columns: "id, x, y, +label", row: "1, 0, 1, 0", is_rtree: true },
    ModuleKind {
        name: "geopoly",
        columns: "label",
        row: "'[[0,0],[1,0],[0,1],[0,0]]', 0",
        is_rtree: true,
    },
    ModuleKind { name: "fts5", columns: "body", row: "'word'", is_rtree: false },
];

struct OriginalModule {
    host: &'static Host,
    methods: ffi::Module,
    /// The number of statements that a table with auxiliary columns prepares. It is `None` for FTS5.
    rtree_statement_count: Option<usize>,
}

/// A constructor does not get its module, so each index has its own instance of the wrappers.
static ORIGINALS: [OnceLock<OriginalModule>; MODULE_COUNT] =
    [const { OnceLock::new() }; MODULE_COUNT];
const MODULE_COUNT: usize = MAX_HOST_COUNT * KINDS.len();
const WRAPPERS: [(ffi::Constructor, ffi::Constructor, ffi::UpdateMethod); MODULE_COUNT] = {
    macro_rules! list_wrappers {
        ($($index:literal)*) => {
            [$((connect_rtree::<$index, true>, connect_rtree::<$index, false>, update_table::<$index>)),*]
        };
    }
    list_wrappers!(0 1 2 3 4 5 6 7 8 9 10 11)
};

/// Changes the modules in place, which covers the tables that are already connected. An error changes
/// nothing, because SQLite then unloads this library. Calls must not overlap.
pub fn wrap_modules(connection: Connection) -> Result<()> {
    let mut modules = Vec::new();
    for kind in &KINDS {
        let mut result = Err(Error::UnwrappedModule(kind.name, "the open has failed".to_owned()));
        connection.use_empty_database(|empty| result = empty.inspect_module(kind));
        if let Some((pointer, original)) = result? {
            // SAFETY: the module is a static structure.
            let range = unsafe { WritableRange::new(pointer) }
                .map_err(|error| Error::UnwrappedModule(kind.name, error.to_string()))?;
            modules.push((pointer, original, range));
        }
    }
    let first_index = ORIGINALS.iter().take_while(|slot| slot.get().is_some()).count();
    if first_index + modules.len() > MODULE_COUNT {
        return Err(Error::Unsupported("the process has too many copies of SQLite"));
    }
    // The modules can share a page, whose protection the end of either range restores.
    let mut ranges = Vec::new();
    for (index, (pointer, original, range)) in (first_index..).zip(modules) {
        let is_rtree = ORIGINALS[index].get_or_init(|| original).rtree_statement_count.is_some();
        let (create, connect, update) = WRAPPERS[index];
        // SAFETY: `range` keeps the module writable. Another thread calls either function of each field.
        unsafe {
            (*pointer).update = update;
            if is_rtree {
                ((*pointer).create, (*pointer).connect) = (create, connect);
                (*pointer).begin = begin_rtree_transaction;
            }
        }
        ranges.push(range);
    }
    Ok(())
}

impl Connection {
    /// Writes to a table of `kind` in this empty database. Returns its module if that needs the wrappers.
    fn inspect_module(
        self,
        kind: &ModuleKind,
    ) -> Result<Option<(*mut ffi::Module, OriginalModule)>> {
        let ModuleKind { name, columns, row, is_rtree } = kind;
        let execute_sql = |sql: &str| {
            let statement = self.start_statement(sql);
            // SAFETY: the message is NUL-terminated.
            let copy_message = || unsafe { copy_string(self.host.api.errmsg()(self.pointer)) };
            (statement.result_code != ffi::SQLITE_DONE).then(copy_message).flatten()
        };
        match execute_sql(&format!("CREATE VIRTUAL TABLE probe USING {name}({columns})")) {
            Some(message) if message.starts_with("no such module") => return Ok(None),
            Some(message) => return Err(Error::UnwrappedModule(name, message)),
            None => {}
        }
        let rtree_statement_count = is_rtree.then(|| self.list_statements().count());
        let insert = format!("INSERT INTO probe VALUES ({row})");
        if let Some(message) = execute_sql("BEGIN").or_else(|| execute_sql(&insert)) {
            return Err(Error::UnwrappedModule(name, message));
        }
        if !is_rtree && !self.has_blob_handle() {
            return Ok(None);
        }
        let table = self.find_virtual_table("probe").ok_or_else(|| {
            Error::UnwrappedModule(name, "EXPLAIN does not show its table".to_owned())
        })?;
        // SAFETY: the table is connected, and its module has every method of `ffi::Module`.
        let (pointer, methods) = unsafe { ((*table).module.cast_mut(), *(*table).module) };
        Ok(Some((pointer, OriginalModule { host: self.host, methods, rtree_statement_count })))
    }

    /// No routine returns a virtual table, but `EXPLAIN` prints its address.
    fn find_virtual_table(self, name: &str) -> Option<*const ffi::VirtualTable> {
        const P4_COLUMN: c_int = 5;
        let mut statement = self.start_statement(&format!("EXPLAIN SELECT * FROM {name}"));
        while statement.result_code == ffi::SQLITE_ROW {
            if let Some(operand) = statement.get_text(P4_COLUMN)
                && let Some(address) = operand.strip_prefix("vtab:")
            {
                return usize::from_str_radix(address, 16).ok().map(ptr::with_exposed_provenance);
            }
            statement.run_step();
        }
        None
    }
}

fn get_original(index: usize) -> &'static OriginalModule {
    ORIGINALS[index].wait()
}

/// Writes beside a cursor, whose end closes the blob handle. FTS5 cannot open one after an interrupt.
unsafe extern "C" fn update_table<const INDEX: usize>(
    table: *mut ffi::VirtualTable,
    argument_count: c_int,
    arguments: *mut *mut ffi::Value,
    rowid: *mut i64,
) -> c_int {
    let (methods, mut cursor) = (&get_original(INDEX).methods, ptr::null_mut());
    // SAFETY: the arguments are SQLite's, which also gives a new cursor its table.
    unsafe {
        let result_code = (methods.open)(table, &mut cursor);
        if result_code != ffi::SQLITE_OK {
            return result_code;
        }
        (*cursor).table = table;
        let result_code = (methods.update)(table, argument_count, arguments, rowid);
        (methods.close)(cursor);
        result_code
    }
}

/// The original only makes the table keep its blob handle after its last cursor.
extern "C" fn begin_rtree_transaction(_: *mut ffi::VirtualTable) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn connect_rtree<const INDEX: usize, const IS_CREATION: bool>(
    pointer: *mut ffi::Sqlite,
    client_data: *mut c_void,
    argument_count: c_int,
    arguments: *const *const c_char,
    table: *mut *mut ffi::VirtualTable,
    error_message: *mut *mut c_char,
) -> c_int {
    let OriginalModule { host, methods, rtree_statement_count } = get_original(INDEX);
    let constructor = if IS_CREATION { methods.create } else { methods.connect };
    // SAFETY: the arguments are SQLite's, and a successful constructor has stored a table.
    unsafe {
        // The list starts with the newest statement.
        let connection = Connection::new(host, pointer);
        let previous_statement = connection.list_statements().next();
        take_last_result_code();
        let result_code =
            constructor(pointer, client_data, argument_count, arguments, table, error_message);
        let list_new_statements =
            || connection.list_statements().take_while(|it| Some(*it) != previous_statement);
        // The `UPDATE` of the auxiliary columns is prepared last, and its result replaces the error.
        let is_incomplete = result_code == ffi::SQLITE_OK
            && (list_new_statements().next())
                .is_some_and(|it| starts_with_keyword(connection.get_sql(it), "update"))
            && Some(list_new_statements().count()) < *rtree_statement_count;
        if !is_incomplete {
            return result_code;
        }
        (methods.disconnect)(table.replace(ptr::null_mut()));
        let result_code = take_last_result_code().unwrap_or(ffi::SQLITE_INTERRUPT);
        *error_message = host.api.mprintf()(c"%s".as_ptr(), host.api.errstr()(result_code));
        result_code
    }
}
