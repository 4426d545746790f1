//! Replaces the image of a multi-threaded process.

use std::{
    ffi::{CString, OsString},
    io,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
    ptr,
};

/// Runs `executable` in this process. `arguments` start with the program name. It returns only on
/// failure.
///
/// `CommandExt::exec` would first restore the default action of SIGPIPE. Another thread that then
/// writes to a closed socket would kill the process.
pub fn replace_process_image(
    executable: &Path,
    arguments: impl IntoIterator<Item = OsString>,
) -> io::Error {
    let arguments: Result<Vec<_>, _> =
        arguments.into_iter().map(|argument| CString::new(argument.into_vec())).collect();
    let (executable, arguments) = match (CString::new(executable.as_os_str().as_bytes()), arguments)
    {
        (Ok(executable), Ok(arguments)) => (executable, arguments),
        (Err(error), _) | (_, Err(error)) => return error.into(),
    };
    let pointers: Vec<_> =
        arguments.iter().map(|argument| argument.as_ptr()).chain([ptr::null()]).collect();
    // SAFETY: all strings end with NUL and outlive the call, and `pointers` ends with null.
    unsafe { libc::execv(executable.as_ptr(), pointers.as_ptr()) };
    io::Error::last_os_error()
}
