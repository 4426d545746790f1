//! The parts of `sqlite3.h` and `sqlite3ext.h` that the VFS uses. SQLite only appends to these
//! structures, so they are valid for every version from [`MIN_VERSION_NUMBER`] on.

use std::ffi::{c_char, c_int, c_void};

/// 3.39.0 added `sqlite3_db_name`, without which changes to several databases cannot be refused.
pub const MIN_VERSION_NUMBER: c_int = 3_039_000;
/// The version that added `sqlite3_is_interrupted`.
pub const IS_INTERRUPTED_VERSION_NUMBER: c_int = 3_041_000;
/// From this version on, `sqlite3_serialize` is known to fail if a read does.
pub const CHECKED_SERIALIZE_VERSION_NUMBER: c_int = 3_055_000;

pub const SQLITE_OK: c_int = 0;
pub const SQLITE_ERROR: c_int = 1;
pub const SQLITE_PERM: c_int = 3;
pub const SQLITE_BUSY: c_int = 5;
pub const SQLITE_NOMEM: c_int = 7;
pub const SQLITE_READONLY: c_int = 8;
pub const SQLITE_INTERRUPT: c_int = 9;
pub const SQLITE_IOERR: c_int = 10;
pub const SQLITE_NOTFOUND: c_int = 12;
pub const SQLITE_FULL: c_int = 13;
pub const SQLITE_CANTOPEN: c_int = 14;
pub const SQLITE_SCHEMA: c_int = 17;
pub const SQLITE_ROW: c_int = 100;
pub const SQLITE_DONE: c_int = 101;
pub const SQLITE_OK_LOAD_PERMANENTLY: c_int = SQLITE_OK | 1 << 8;
pub const SQLITE_BUSY_SNAPSHOT: c_int = SQLITE_BUSY | 2 << 8;
pub const SQLITE_IOERR_READ: c_int = SQLITE_IOERR | 1 << 8;
pub const SQLITE_IOERR_SHORT_READ: c_int = SQLITE_IOERR | 2 << 8;
pub const SQLITE_IOERR_WRITE: c_int = SQLITE_IOERR | 3 << 8;
pub const SQLITE_IOERR_FSYNC: c_int = SQLITE_IOERR | 4 << 8;
pub const SQLITE_IOERR_TRUNCATE: c_int = SQLITE_IOERR | 6 << 8;
pub const SQLITE_IOERR_LOCK: c_int = SQLITE_IOERR | 15 << 8;
pub const SQLITE_IOERR_COMMIT_ATOMIC: c_int = SQLITE_IOERR | 30 << 8;

pub const SQLITE_OPEN_READONLY: c_int = 0x1;
pub const SQLITE_OPEN_READWRITE: c_int = 0x2;
pub const SQLITE_OPEN_CREATE: c_int = 0x4;
pub const SQLITE_OPEN_MAIN_DB: c_int = 0x100;
pub const SQLITE_OPEN_MAIN_JOURNAL: c_int = 0x800;
pub const SQLITE_OPEN_SUPER_JOURNAL: c_int = 0x4000;
pub const SQLITE_OPEN_WAL: c_int = 0x8_0000;

pub const SQLITE_LOCK_NONE: c_int = 0;
pub const SQLITE_LOCK_SHARED: c_int = 1;

pub const SQLITE_FCNTL_FILE_POINTER: c_int = 7;
pub const SQLITE_FCNTL_OVERWRITE: c_int = 11;
pub const SQLITE_FCNTL_VFSNAME: c_int = 12;
pub const SQLITE_FCNTL_PRAGMA: c_int = 14;
pub const SQLITE_FCNTL_BUSYHANDLER: c_int = 15;
pub const SQLITE_FCNTL_SYNC: c_int = 21;
pub const SQLITE_FCNTL_COMMIT_PHASETWO: c_int = 22;
pub const SQLITE_FCNTL_VFS_POINTER: c_int = 27;
pub const SQLITE_FCNTL_JOURNAL_POINTER: c_int = 28;
pub const SQLITE_FCNTL_PDB: c_int = 30;
pub const SQLITE_FCNTL_DATA_VERSION: c_int = 35;

pub const SQLITE_DENY: c_int = 1;
pub const SQLITE_STMTSTATUS_RUN: c_int = 6;
pub const SQLITE_TRANSIENT: isize = -1;
pub const SQLITE_TXN_NONE: c_int = 0;
pub const SQLITE_TXN_WRITE: c_int = 2;
pub const SQLITE_UTF8: c_int = 1;

pub const SQLITE_IOCAP_POWERSAFE_OVERWRITE: c_int = 0x1000;
pub const SQLITE_IOCAP_SUBPAGE_READ: c_int = 0x8000;

/// A function pointer that this crate copies or skips, and never calls.
pub type OpaqueFunction = Option<unsafe extern "C" fn()>;

/// `sqlite3`.
#[repr(C)]
pub struct Sqlite([u8; 0]);
/// `sqlite3_stmt`.
#[repr(C)]
pub struct Statement([u8; 0]);
/// `sqlite3_context`.
#[repr(C)]
pub struct Context([u8; 0]);
/// `sqlite3_value`.
#[repr(C)]
pub struct Value([u8; 0]);

pub type EntryPoint = unsafe extern "C" fn(*mut Sqlite, *mut *mut c_char, ApiRoutines) -> c_int;
pub type SqlFunction = unsafe extern "C" fn(*mut Context, c_int, *mut *mut Value);
pub type DeleteFunction = unsafe extern "C" fn(*mut Vfs, *const c_char, c_int) -> c_int;
type Text = *const c_char;
pub type Authorizer = unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

/// The argument of `SQLITE_FCNTL_BUSYHANDLER`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct BusyHandler {
    pub function: unsafe extern "C" fn(*mut c_void) -> c_int,
    pub argument: *mut c_void,
}

/// A pointer to `sqlite3_api_routines`, a static table whose length depends on the version.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct ApiRoutines(*const *const c_void);

impl ApiRoutines {
    /// Returns the address of `sqlite3_serialize`, which a build can omit.
    ///
    /// # Safety
    ///
    /// The version of SQLite must be at least [`MIN_VERSION_NUMBER`].
    pub unsafe fn get_serialize_address(self) -> Option<usize> {
        // SAFETY: guaranteed by the caller.
        Some(unsafe { *self.0.add(263) }.addr()).filter(|address| *address != 0)
    }
}

/// Declares each routine by its index in the table. The generated test compares every index with
/// the address of the function of that name in a linked SQLite.
macro_rules! declare_routines {
    ($($index:literal => fn $name:ident($($parameter:tt)*) $(-> $result:ty)?;)*) => {
        impl ApiRoutines {$(
            /// # Safety
            ///
            /// This version of SQLite must have the routine.
            #[inline]
            pub unsafe fn $name(self) -> unsafe extern "C" fn($($parameter)*) $(-> $result)? {
                // SAFETY: guaranteed by the caller.
                unsafe { *self.0.add($index).cast() }
            }
        )*}

        #[test]
        fn each_routine_index_selects_the_function_of_that_name() {
            use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

            use rusqlite::ffi::{sqlite3, sqlite3_api_routines, sqlite3_auto_extension};

            static TABLE: AtomicPtr<*const c_void> = AtomicPtr::new(std::ptr::null_mut());
            extern "C" fn store_table(
                _: *mut sqlite3,
                _: *mut *mut c_char,
                table: *const sqlite3_api_routines,
            ) -> c_int {
                TABLE.store(table.cast_mut().cast(), Relaxed);
                SQLITE_OK
            }
            unsafe extern "C" {$(
                #[link_name = concat!("sqlite3_", stringify!($name))]
                fn $name();
            )*}
            // SAFETY: `store_table` has the signature of an entry point.
            unsafe { sqlite3_auto_extension(Some(store_table)) };
            rusqlite::Connection::open_in_memory().unwrap();
            $(
                // SAFETY: the bundled SQLite is newer than every declared routine.
                let address = unsafe { *TABLE.load(Relaxed).add($index) };
                assert_eq!(address, $name as *const c_void, stringify!($name));
            )*
        }
    };
}

declare_routines! {
    16 => fn close(*mut Sqlite) -> c_int;
    30 => fn column_name(*mut Statement, c_int) -> *const c_char;
    36 => fn column_text(*mut Statement, c_int) -> *const c_char;
    45 => fn create_function(
        *mut Sqlite, *const c_char, c_int, c_int, *mut c_void, SqlFunction, OpaqueFunction,
        OpaqueFunction
    ) -> c_int;
    48 => fn data_count(*mut Statement) -> c_int;
    53 => fn errmsg(*mut Sqlite) -> *const c_char;
    57 => fn finalize(*mut Statement) -> c_int;
    58 => fn free(*mut c_void);
    60 => fn get_autocommit(*mut Sqlite) -> c_int;
    64 => fn interrupt(*mut Sqlite);
    65 => fn last_insert_rowid(*mut Sqlite) -> i64;
    67 => fn libversion_number() -> c_int;
    69 => fn mprintf(*const c_char, ...) -> *mut c_char;
    70 => fn open(*const c_char, *mut *mut Sqlite) -> c_int;
    77 => fn reset(*mut Statement) -> c_int;
    80 => fn result_error(*mut Context, *const c_char, c_int);
    83 => fn result_int64(*mut Context, i64);
    85 => fn result_text(*mut Context, *const c_char, c_int, isize);
    91 => fn set_authorizer(*mut Sqlite, Authorizer, *mut c_void) -> c_int;
    94 => fn step(*mut Statement) -> c_int;
    109 => fn value_text(*mut Value) -> *const c_char;
    116 => fn prepare_v2(
        *mut Sqlite, *const c_char, c_int, *mut *mut Statement, *mut *const c_char
    ) -> c_int;
    127 => fn file_control(*mut Sqlite, *const c_char, c_int, *mut c_void) -> c_int;
    137 => fn result_error_nomem(*mut Context);
    141 => fn vfs_find(*const c_char) -> *mut Vfs;
    142 => fn vfs_register(*mut Vfs, c_int) -> c_int;
    149 => fn context_db_handle(*mut Context) -> *mut Sqlite;
    152 => fn next_stmt(*mut Sqlite, *mut Statement) -> *mut Statement;
    153 => fn sql(*mut Statement) -> *const c_char;
    155 => fn backup_finish(*mut c_void) -> c_int;
    156 => fn backup_init(*mut Sqlite, *const c_char, *mut Sqlite, *const c_char) -> *mut c_void;
    159 => fn backup_step(*mut c_void, c_int) -> c_int;
    167 => fn log(c_int, *const c_char, ...);
    170 => fn stmt_status(*mut Statement, c_int, c_int) -> c_int;
    180 => fn db_filename(*mut Sqlite, *const c_char) -> *const c_char;
    183 => fn errstr(c_int) -> *const c_char;
    184 => fn stmt_busy(*mut Statement) -> c_int;
    185 => fn stmt_readonly(*mut Statement) -> c_int;
    187 => fn uri_boolean(*const c_char, *const c_char, c_int) -> c_int;
    189 => fn uri_parameter(*const c_char, *const c_char) -> *const c_char;
    192 => fn auto_extension(EntryPoint) -> c_int;
    215 => fn expanded_sql(*mut Statement) -> *mut c_char;
    245 => fn uri_key(*const c_char, c_int) -> *const c_char;
    252 => fn txn_state(*mut Sqlite, *const c_char) -> c_int;
    264 => fn db_name(*mut Sqlite, c_int) -> *const c_char;
    266 => fn is_interrupted(*mut Sqlite) -> c_int;
}

/// `sqlite3_vfs`, version 3.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Vfs {
    pub version: c_int,
    pub file_struct_size: c_int,
    pub max_path_length: c_int,
    pub next: *mut Vfs,
    pub name: *const c_char,
    pub application_data: *mut c_void,
    pub open: unsafe extern "C" fn(*mut Vfs, *const c_char, *mut File, c_int, *mut c_int) -> c_int,
    pub delete: DeleteFunction,
    pub access: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_int) -> c_int,
    pub full_pathname: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_char) -> c_int,
    /// `xDlOpen`, `xDlError`, `xDlSym`, `xDlClose` and `xRandomness`.
    pub library_functions: [OpaqueFunction; 5],
    pub sleep: unsafe extern "C" fn(*mut Vfs, c_int) -> c_int,
    /// `xCurrentTime` through `xNextSystemCall`.
    pub system_functions: [OpaqueFunction; 6],
}

/// The start of `sqlite3_vtab`.
#[repr(C)]
pub struct VirtualTable {
    pub module: *const Module,
}

/// `sqlite3_vtab_cursor`.
#[repr(C)]
pub struct Cursor {
    pub table: *mut VirtualTable,
}

pub type Constructor = unsafe extern "C" fn(
    *mut Sqlite,
    *mut c_void,
    c_int,
    *const *const c_char,
    *mut *mut VirtualTable,
    *mut *mut c_char,
) -> c_int;
pub type UpdateMethod =
    unsafe extern "C" fn(*mut VirtualTable, c_int, *mut *mut Value, *mut i64) -> c_int;

/// The start of the `sqlite3_module` of a table that has transactions.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Module {
    pub version: c_int,
    pub create: Constructor,
    pub connect: Constructor,
    pub best_index: OpaqueFunction,
    pub disconnect: unsafe extern "C" fn(*mut VirtualTable) -> c_int,
    pub destroy: OpaqueFunction,
    pub open: unsafe extern "C" fn(*mut VirtualTable, *mut *mut Cursor) -> c_int,
    pub close: unsafe extern "C" fn(*mut Cursor) -> c_int,
    /// `xFilter` through `xRowid`.
    pub cursor_functions: [OpaqueFunction; 5],
    pub update: UpdateMethod,
    pub begin: unsafe extern "C" fn(*mut VirtualTable) -> c_int,
}

/// `sqlite3_file`.
#[repr(C)]
pub struct File {
    pub methods: *const IoMethods,
}

/// `sqlite3_io_methods`, version 1.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct IoMethods {
    pub version: c_int,
    pub close: unsafe extern "C" fn(*mut File) -> c_int,
    pub read: unsafe extern "C" fn(*mut File, *mut c_void, c_int, i64) -> c_int,
    pub write: unsafe extern "C" fn(*mut File, *const c_void, c_int, i64) -> c_int,
    pub truncate: unsafe extern "C" fn(*mut File, i64) -> c_int,
    pub sync: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub file_size: unsafe extern "C" fn(*mut File, *mut i64) -> c_int,
    pub lock: Option<unsafe extern "C" fn(*mut File, c_int) -> c_int>,
    pub unlock: Option<unsafe extern "C" fn(*mut File, c_int) -> c_int>,
    pub check_reserved_lock: Option<unsafe extern "C" fn(*mut File, *mut c_int) -> c_int>,
    pub file_control: unsafe extern "C" fn(*mut File, c_int, *mut c_void) -> c_int,
    pub sector_size: Option<unsafe extern "C" fn(*mut File) -> c_int>,
    pub device_characteristics: unsafe extern "C" fn(*mut File) -> c_int,
}

/// `sqlite3_io_methods`, version 3. Version 2 ends before `fetch`.
#[repr(C)]
pub struct ExtendedIoMethods {
    pub base: IoMethods,
    pub shared_memory_functions: [OpaqueFunction; 4],
    pub fetch: Option<unsafe extern "C" fn(*mut File, i64, c_int, *mut *mut c_void) -> c_int>,
    pub unfetch: Option<unsafe extern "C" fn(*mut File, i64, *mut c_void) -> c_int>,
}
