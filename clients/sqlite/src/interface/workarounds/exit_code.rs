//! Reports a failure that the program cannot learn of through the exit code of its process.

use std::{
    ffi::{c_int, c_void},
    mem, process, ptr,
    sync::{
        Once,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use pagestore_platform::sync::Mutex;

/// A failure that sets the exit code unless one of its flags is set by then.
pub struct PendingFailure {
    /// A forked process is not responsible for it.
    process_id: u32,
    /// Whether Python code has got it as an exception.
    pub is_caught: AtomicBool,
    /// Whether a later statement has failed with it.
    pub is_reported: AtomicBool,
}

static PENDING_FAILURES: Mutex<Vec<&PendingFailure>> = Mutex::new(Vec::new());

type ExitCallback = extern "C" fn(c_int, *mut c_void);
/// glibc's `on_exit`, whose callback receives the exit code.
type OnExit = unsafe extern "C" fn(ExitCallback, *mut c_void) -> c_int;

pub fn exit_with_failure() {
    // SAFETY: a null stream selects all output streams.
    unsafe {
        libc::fflush(ptr::null_mut());
        libc::_exit(1);
    }
}

extern "C" fn replace_zero_exit_code(exit_code: c_int, _: *mut c_void) {
    let is_unnoticed = |it: &&PendingFailure| {
        it.process_id == process::id()
            && !it.is_caught.load(Relaxed)
            && !it.is_reported.load(Relaxed)
    };
    if exit_code == 0 && PENDING_FAILURES.lock().iter().any(is_unnoticed) {
        exit_with_failure();
    }
}

extern "C" fn replace_exit_code() {
    replace_zero_exit_code(0, ptr::null_mut());
}

/// Makes the process exit with 1 instead of 0. Without `on_exit`, that replaces every exit code.
pub fn set_failure_exit_code() -> &'static PendingFailure {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the symbol is null or has the type `OnExit`, and this library is never unloaded.
    REGISTRATION.call_once(|| unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"on_exit".as_ptr());
        match mem::transmute::<*mut c_void, Option<OnExit>>(symbol) {
            Some(on_exit) => on_exit(replace_zero_exit_code, ptr::null_mut()),
            None => libc::atexit(replace_exit_code),
        };
    });
    let (is_caught, is_reported) = Default::default();
    // A Python class can refer to it until the process ends.
    let failure =
        Box::leak(Box::new(PendingFailure { process_id: process::id(), is_caught, is_reported }));
    PENDING_FAILURES.lock().push(failure);
    failure
}
