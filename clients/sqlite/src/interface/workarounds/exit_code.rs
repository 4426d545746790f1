//! Reports a failure that the program cannot learn of through the exit code of its process.

use std::{
    ffi::{c_int, c_void},
    mem, ptr,
    sync::Once,
};

type ExitCallback = extern "C" fn(c_int, *mut c_void);
/// glibc's `on_exit`, whose callback receives the exit code.
type OnExit = unsafe extern "C" fn(ExitCallback, *mut c_void) -> c_int;

pub extern "C" fn exit_with_failure() {
    // SAFETY: a null stream selects all output streams.
    unsafe {
        libc::fflush(ptr::null_mut());
        libc::_exit(1);
    }
}

extern "C" fn replace_zero_exit_code(exit_code: c_int, _: *mut c_void) {
    if exit_code == 0 {
        exit_with_failure();
    }
}

/// Makes the process exit with 1 instead of 0. Without `on_exit`, that replaces every exit code.
pub fn set_failure_exit_code() {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the symbol is null or has the type `OnExit`, and this library is never unloaded.
    REGISTRATION.call_once(|| unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"on_exit".as_ptr());
        match mem::transmute::<*mut c_void, Option<OnExit>>(symbol) {
            Some(on_exit) => on_exit(replace_zero_exit_code, ptr::null_mut()),
            None => libc::atexit(exit_with_failure),
        };
    });
}
