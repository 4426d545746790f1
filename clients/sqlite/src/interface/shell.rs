//! The exit code of the `sqlite3` shell, whose `.import` ignores the result of its `COMMIT`.

use std::{
    ffi::{c_int, c_void},
    ptr,
    sync::Once,
};

unsafe extern "C" {
    safe fn atexit(callback: extern "C" fn()) -> c_int;
    fn fflush(stream: *mut c_void) -> c_int;
    safe fn _exit(exit_code: c_int) -> !;
}

/// Makes the exit code of the process 1, whenever it exits.
pub fn set_failure_exit_code() {
    extern "C" fn exit_with_failure() {
        // SAFETY: a null `stream` selects all output streams.
        unsafe { fflush(ptr::null_mut()) };
        _exit(1);
    }
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| _ = atexit(exit_with_failure));
}
