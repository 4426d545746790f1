//! Raises a failed commit in Python, whose `sqlite3` module ignores the result of `sqlite3_reset`,
//! `sqlite3_blob_close` and of `sqlite3_close`. It uses only CPython's stable ABI.

use std::{
    ffi::{CStr, c_char, c_int, c_ulong, c_void},
    mem, ptr,
    sync::atomic::AtomicBool,
};

use super::{
    call_stack::{find_object_path, has_caller_in_object},
    exit_code::{PendingFailure, set_failure_exit_code},
};
use crate::interface::{Connection, host::create_c_string};

type Object = *mut c_void;

const PY_FILE_INPUT: c_int = 257;
const PYBUF_WRITE: c_int = 0x200;
/// Sets `exception_class`. It ends with a NUL.
const PROGRAM: &str =
    concat!(include_str!("python_exception.py"), "exception_class = create_class(*arguments)\n\0");

/// # Safety
///
/// `F` must be the type of the function `name`.
unsafe fn find_function<F>(name: &CStr) -> Option<F> {
    // SAFETY: `name` is NUL-terminated, and the caller guarantees the type.
    unsafe {
        let address = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        (!address.is_null()).then(|| mem::transmute_copy(&address))
    }
}

impl Connection {
    /// Returns whether the `sqlite3` module has made the current call. It and SQLite can be built into Python.
    pub fn is_called_by_python_module(self) -> bool {
        // SAFETY: a function's address is a `usize`, and every supported version has the routine.
        let (python_address, sqlite_address) =
            unsafe { (find_function::<usize>(c"Py_IsInitialized"), self.host.api.step() as usize) };
        python_address.is_some_and(|address| {
            find_object_path(address) == find_object_path(sqlite_address)
                || has_caller_in_object("/_sqlite3.")
        })
    }
}

/// Makes the process exit with 1 instead of 0 if Python is finalizing, when no code is left to get an exception.
pub fn fail_exit_of_interpreter(connection: Connection) {
    // SAFETY: the function has this type, and needs no interpreter lock.
    let is_finalizing = unsafe {
        find_function::<unsafe extern "C" fn() -> c_int>(c"Py_IsInitialized")
            .is_some_and(|is_initialized| is_initialized() == 0)
    };
    if is_finalizing && connection.is_called_by_python_module() {
        set_failure_exit_code();
    }
}

/// Makes this thread raise `sqlite3.OperationalError` as soon as the current call has returned to Python.
/// If no code catches that, the exit code reports the failure.
pub fn raise_after_call(result_code: c_int, message: &str) -> &'static PendingFailure {
    let failure = set_failure_exit_code();
    replace_exception(Some((result_code, message, &failure.is_caught)));
    failure
}

/// Withdraws that exception, unless it has been raised.
pub fn cancel_exception() {
    replace_exception(None);
}

fn replace_exception(failure: Option<(c_int, &str, &'static AtomicBool)>) -> Option<()> {
    // SAFETY: each function has its documented type. All but the first two run with the interpreter lock.
    unsafe {
        let get_thread_state: unsafe extern "C" fn() -> Object =
            find_function(c"PyGILState_GetThisThreadState")?;
        let acquire_lock: unsafe extern "C" fn() -> c_int = find_function(c"PyGILState_Ensure")?;
        let release_lock: unsafe extern "C" fn(c_int) = find_function(c"PyGILState_Release")?;
        let fetch_error: unsafe extern "C" fn(*mut Object, *mut Object, *mut Object) =
            find_function(c"PyErr_Fetch")?;
        let restore_error: unsafe extern "C" fn(Object, Object, Object) =
            find_function(c"PyErr_Restore")?;
        let build_value: unsafe extern "C" fn(*const c_char, ...) -> Object =
            find_function(c"Py_BuildValue")?;
        let view_memory: unsafe extern "C" fn(*mut bool, isize, c_int) -> Object =
            find_function(c"PyMemoryView_FromMemory")?;
        let compile: unsafe extern "C" fn(*const c_char, *const c_char, c_int) -> Object =
            find_function(c"Py_CompileString")?;
        let evaluate: unsafe extern "C" fn(Object, Object, Object) -> Object =
            find_function(c"PyEval_EvalCode")?;
        let get_item: unsafe extern "C" fn(Object, *const c_char) -> Object =
            find_function(c"PyDict_GetItemString")?;
        let get_thread_id: unsafe extern "C" fn() -> c_ulong =
            find_function(c"PyThread_get_thread_ident")?;
        let set_exception: unsafe extern "C" fn(c_ulong, Object) -> c_int =
            find_function(c"PyThreadState_SetAsyncExc")?;
        let release_object: unsafe extern "C" fn(Object) = find_function(c"Py_DecRef")?;
        if get_thread_state().is_null() {
            return None;
        }
        let lock = acquire_lock();
        let Some((result_code, message, is_caught)) = failure else {
            set_exception(get_thread_id(), ptr::null_mut());
            release_lock(lock);
            return Some(());
        };
        let message = create_c_string(message);
        // A blob or a cursor can be dropped while an exception is propagating.
        let [mut kind, mut value, mut traceback] = [ptr::null_mut(); 3];
        fetch_error(&mut kind, &mut value, &mut traceback);
        let variables = build_value(
            c"{s(siN)}".as_ptr(),
            c"arguments".as_ptr(),
            message.as_ptr(),
            result_code,
            view_memory(is_caught.as_ptr(), 1, PYBUF_WRITE),
        );
        let code = compile(PROGRAM.as_ptr().cast(), c"<pagestore>".as_ptr(), PY_FILE_INPUT);
        let result = match variables.is_null() || code.is_null() {
            true => ptr::null_mut(),
            false => evaluate(code, variables, variables),
        };
        if !result.is_null() {
            set_exception(get_thread_id(), get_item(variables, c"exception_class".as_ptr()));
        }
        [result, code, variables].into_iter().for_each(|object| release_object(object));
        restore_error(kind, value, traceback);
        release_lock(lock);
        Some(())
    }
}
