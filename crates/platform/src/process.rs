//! Replaces the image of a multi-threaded process.

use std::{
    env,
    ffi::{CString, NulError, OsString},
    io,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
    ptr,
};

/// Runs `executable` in this process, with `new_variables` set in its environment.
/// `arguments` start with the program name. It returns only on failure.
///
/// `CommandExt::exec` would first restore the default action of SIGPIPE. Another thread that then
/// writes to a closed socket would kill the process.
pub fn replace_process_image(
    executable: &Path,
    arguments: impl IntoIterator<Item = OsString>,
    new_variables: &[(&str, &str)],
) -> io::Error {
    let variables = env::vars_os()
        .filter(|variable| new_variables.iter().all(|(name, _)| variable.0 != *name))
        .chain(new_variables.iter().map(|(name, value)| (name.into(), value.into())))
        .map(|(name, value)| [name, value].join("=".as_ref()));
    let (Ok(executable), Ok(arguments), Ok(variables)) = (
        CString::new(executable.as_os_str().as_bytes()),
        convert_strings(arguments),
        convert_strings(variables),
    ) else {
        return io::Error::new(io::ErrorKind::InvalidInput, "an argument contains a NUL byte");
    };
    let [argument_pointers, variable_pointers] = [&arguments, &variables].map(|strings| {
        strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect::<Vec<_>>()
    });
    // SAFETY: all strings end with NUL and outlive the call, and both arrays end with null.
    unsafe {
        libc::execve(executable.as_ptr(), argument_pointers.as_ptr(), variable_pointers.as_ptr())
    };
    io::Error::last_os_error()
}

fn convert_strings(strings: impl IntoIterator<Item = OsString>) -> Result<Vec<CString>, NulError> {
    strings.into_iter().map(|string| CString::new(string.into_vec())).collect()
}
