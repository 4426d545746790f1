//! The parts of `sqlite3.h` and `sqlite3ext.h` that the VFS uses. SQLite only appends to these
//! structures, so they are valid for every version from [`MIN_VERSION_NUMBER`] on.

use std::ffi::{c_char, c_int, c_void};

/// 3.31.0 added `sqlite3_uri_key`.
pub const MIN_VERSION_NUMBER: c_int = 3_031_000;

pub const SQLITE_OK: c_int = 0;
pub const SQLITE_ERROR: c_int = 1;
pub const SQLITE_BUSY: c_int = 5;
pub const SQLITE_READONLY: c_int = 8;
pub const SQLITE_IOERR: c_int = 10;
pub const SQLITE_NOTFOUND: c_int = 12;
pub const SQLITE_FULL: c_int = 13;
pub const SQLITE_CANTOPEN: c_int = 14;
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

pub const SQLITE_FCNTL_VFSNAME: c_int = 12;
pub const SQLITE_FCNTL_PRAGMA: c_int = 14;
pub const SQLITE_FCNTL_SYNC: c_int = 21;
pub const SQLITE_FCNTL_COMMIT_PHASETWO: c_int = 22;

pub const SQLITE_IOCAP_POWERSAFE_OVERWRITE: c_int = 0x1000;
pub const SQLITE_IOCAP_SUBPAGE_READ: c_int = 0x8000;

/// A function pointer that this crate copies or skips, and never calls.
pub type OpaqueFunction = Option<unsafe extern "C" fn()>;

/// `sqlite3_api_routines`, through `uri_key`.
#[repr(C)]
pub struct ApiRoutines {
    _routines_0_to_66: [OpaqueFunction; 67],
    pub libversion_number: unsafe extern "C" fn() -> c_int,
    _malloc: OpaqueFunction,
    pub mprintf: unsafe extern "C" fn(*const c_char, ...) -> *mut c_char,
    _routines_70_to_140: [OpaqueFunction; 71],
    pub vfs_find: unsafe extern "C" fn(*const c_char) -> *mut Vfs,
    pub vfs_register: unsafe extern "C" fn(*mut Vfs, c_int) -> c_int,
    _routines_143_to_166: [OpaqueFunction; 24],
    pub log: unsafe extern "C" fn(c_int, *const c_char, ...),
    _routines_168_to_188: [OpaqueFunction; 21],
    pub uri_parameter: unsafe extern "C" fn(*const c_char, *const c_char) -> *const c_char,
    _routines_190_to_244: [OpaqueFunction; 55],
    pub uri_key: unsafe extern "C" fn(*const c_char, c_int) -> *const c_char,
}

/// `sqlite3_vfs`, version 2.
#[repr(C)]
pub struct Vfs {
    pub version: c_int,
    pub file_struct_size: c_int,
    pub max_path_length: c_int,
    pub next: *mut Vfs,
    pub name: *const c_char,
    pub application_data: *mut c_void,
    pub open: unsafe extern "C" fn(*mut Vfs, *const c_char, *mut File, c_int, *mut c_int) -> c_int,
    pub delete: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int) -> c_int,
    pub access: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_int) -> c_int,
    pub full_pathname: unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_char) -> c_int,
    /// `xDlOpen`, `xDlError`, `xDlSym`, `xDlClose`, `xRandomness`, `xSleep`, `xCurrentTime`,
    /// `xGetLastError` and `xCurrentTimeInt64`.
    pub system_functions: [OpaqueFunction; 9],
}

/// `sqlite3_file`.
#[repr(C)]
pub struct File {
    pub methods: *const IoMethods,
}

/// `sqlite3_io_methods`, version 1.
#[repr(C)]
pub struct IoMethods {
    pub version: c_int,
    pub close: unsafe extern "C" fn(*mut File) -> c_int,
    pub read: unsafe extern "C" fn(*mut File, *mut c_void, c_int, i64) -> c_int,
    pub write: unsafe extern "C" fn(*mut File, *const c_void, c_int, i64) -> c_int,
    pub truncate: unsafe extern "C" fn(*mut File, i64) -> c_int,
    pub sync: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub file_size: unsafe extern "C" fn(*mut File, *mut i64) -> c_int,
    pub lock: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub unlock: unsafe extern "C" fn(*mut File, c_int) -> c_int,
    pub check_reserved_lock: unsafe extern "C" fn(*mut File, *mut c_int) -> c_int,
    pub file_control: unsafe extern "C" fn(*mut File, c_int, *mut c_void) -> c_int,
    pub sector_size: unsafe extern "C" fn(*mut File) -> c_int,
    pub device_characteristics: unsafe extern "C" fn(*mut File) -> c_int,
}
