//! Keeps a driver that does not parse URIs from creating a local file whose name is a pagestore
//! URI. The default `unix` VFS is replaced by a copy that refuses such names.

use std::{
    ffi::{CStr, c_char, c_int},
    ptr,
};

use crate::{
    error::Error,
    interface::{
        ffi,
        host::{Host, copy_string},
        vfs::sleep_until_lock_result,
    },
    open_request::is_unparsed_uri,
};

const GUARDED_VFS_NAME: &CStr = c"unix-checked";

#[repr(C)]
struct GuardedVfs {
    base: ffi::Vfs,
    host: &'static Host,
}

/// Leaves a default VFS that the application has chosen in place.
pub fn guard_default_vfs(host: &'static Host) {
    // SAFETY: the `unix` VFS is a static structure of version 3. Its functions use only the members
    // of their `sqlite3_vfs` argument, so they work with a copy.
    unsafe {
        if host.api.vfs_find()(ptr::null()) == host.system_vfs {
            let base = ffi::Vfs {
                next: ptr::null_mut(),
                name: GUARDED_VFS_NAME.as_ptr(),
                full_pathname: resolve_path,
                sleep: sleep_until_lock_result,
                ..*host.system_vfs
            };
            host.api.vfs_register()(Box::into_raw(Box::new(GuardedVfs { base, host })).cast(), 1);
        }
    }
}

unsafe extern "C" fn resolve_path(
    vfs: *mut ffi::Vfs,
    path: *const c_char,
    output_size: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `vfs` is the registered `GuardedVfs`, and the other arguments are SQLite's.
    unsafe {
        let host = (*vfs.cast::<GuardedVfs>()).host;
        host.run_callback(ffi::SQLITE_CANTOPEN, || {
            if copy_string(path).is_some_and(|path| is_unparsed_uri(&path)) {
                return Err(Error::UnparsedUri);
            }
            Ok(((*host.system_vfs).full_pathname)(vfs, path, output_size, output))
        })
    }
}
