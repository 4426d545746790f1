//! Calls into the copy of SQLite that loaded the extension. A process can contain several copies.

use std::{
    cell::{Cell, RefCell},
    env,
    ffi::{CStr, CString, c_char, c_int},
    io::{self, Write},
    panic::{AssertUnwindSafe, catch_unwind},
};

use super::ffi;
use crate::error::{Error, Result};

/// The copies of SQLite in one process that get callbacks without client data.
pub const MAX_HOST_COUNT: usize = 4;

thread_local! {
    static LAST_ERROR: RefCell<String> = const { RefCell::new(String::new()) };
    static LAST_RESULT_CODE: Cell<Option<c_int>> = const { Cell::new(None) };
}

/// Returns the message of this thread's last failure.
pub fn get_last_error() -> String {
    LAST_ERROR.with_borrow(String::clone)
}

/// Returns the result code of this thread's last failed callback since the previous call.
pub fn take_last_result_code() -> Option<c_int> {
    LAST_RESULT_CODE.take()
}

/// Writes `message` to standard error, and makes it this thread's last failure.
pub fn record_error_message(message: String) {
    if env::var_os("PAGESTORE_SQLITE_QUIET").is_none() {
        let _ = writeln!(io::stderr(), "pagestore: {message}");
    }
    let _ = LAST_ERROR.try_with(|last_error| last_error.replace(message));
}

pub struct Host {
    pub api: ffi::ApiRoutines,
    pub version_number: c_int,
    /// The `unix` VFS, which provides SQLite's own temporary files.
    pub system_vfs: *mut ffi::Vfs,
    /// Whether the program is the `sqlite3` shell. It replaces a database that fails to open by one
    /// in memory, so there the open succeeds and every statement fails.
    pub is_shell: bool,
}

// SAFETY: the pointers lead to static structures, which SQLite itself shares between threads.
unsafe impl Sync for Host {}

impl Host {
    /// Runs the body of a callback. Errors and panics become result codes, so nothing unwinds
    /// into SQLite.
    #[inline]
    pub fn run_callback(&self, default_code: c_int, body: impl FnOnce() -> Result<c_int>) -> c_int {
        let run_body = || body().unwrap_or_else(|error| self.report_error(&error, default_code));
        catch_unwind(AssertUnwindSafe(run_body))
            .unwrap_or_else(|_| self.report_error(&Error::create_internal("panic"), default_code))
    }

    /// A VFS can return only a number, so the message takes every other route to the user.
    #[cold]
    pub fn report_error(&self, error: &Error, default_code: c_int) -> c_int {
        let result_code = error.get_result_code(default_code);
        LAST_RESULT_CODE.set(Some(result_code));
        if !error.is_routine() {
            let message = error.to_string();
            let text = create_c_string(&message);
            // SAFETY: the format consumes exactly one NUL-terminated string.
            unsafe { self.api.log()(result_code, c"pagestore: %s".as_ptr(), text.as_ptr()) };
            record_error_message(message);
        }
        result_code
    }

    /// Returns a copy of `text` that SQLite must free.
    pub fn allocate_string(&self, text: &str) -> *mut c_char {
        let text = create_c_string(text);
        // SAFETY: the format consumes exactly one NUL-terminated string.
        unsafe { self.api.mprintf()(c"%s".as_ptr(), text.as_ptr()) }
    }

    /// # Safety
    ///
    /// `path` must be the name that SQLite passed to `xOpen` for a main database.
    pub unsafe fn list_uri_parameters(&self, path: *const c_char) -> Vec<(String, String)> {
        let get_parameter = |index| {
            // SAFETY: both functions accept such a `path`, and return null or a string inside it.
            unsafe {
                let key = self.api.uri_key()(path, index);
                Some((copy_string(key)?, copy_string(self.api.uri_parameter()(path, key))?))
            }
        };
        (0..).map_while(get_parameter).collect()
    }
}

pub fn create_c_string(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).unwrap_or_default()
}

/// # Safety
///
/// `text` must be null or NUL-terminated.
pub unsafe fn copy_string(text: *const c_char) -> Option<String> {
    // SAFETY: guaranteed by the caller.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned())
}
