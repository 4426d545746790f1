//! Makes SQLite's own `unix` VFSs report the deletion of a super-journal, for which a commit may be waiting.
//! SQLite deletes that through the VFS of the main database, which may have been opened before this library.

use std::{
    ffi::{CStr, c_char, c_int},
    ptr,
    sync::OnceLock,
};

use crate::interface::{
    Connection, ffi,
    host::{Host, MAX_HOST_COUNT},
    vfs::report_deletion,
};

/// Each copy of SQLite and its original function, which the hook with the same index calls.
static ORIGINALS: [OnceLock<(&Host, ffi::DeleteFunction)>; MAX_HOST_COUNT] =
    [const { OnceLock::new() }; MAX_HOST_COUNT];
static HOOKS: [ffi::DeleteFunction; MAX_HOST_COUNT] =
    [delete_file::<0>, delete_file::<1>, delete_file::<2>, delete_file::<3>];

/// Later copies of those VFSs inherit the hook.
pub fn observe_deletions(host: &'static Host) {
    // SAFETY: SQLite's VFSs are static, mutable structures. Another thread calls either function.
    unsafe {
        let original = (*host.system_vfs).delete;
        let Some(index) = ORIGINALS.iter().position(|slot| slot.set((host, original)).is_ok())
        else {
            return;
        };
        for name in [c"unix", c"unix-excl", c"unix-dotfile", c"unix-none"] {
            let vfs = host.api.vfs_find()(name.as_ptr());
            if !vfs.is_null() && ptr::fn_addr_eq((*vfs).delete, original) {
                (*vfs).delete = HOOKS[index];
            }
        }
    }
}

impl Connection {
    /// Returns whether SQLite deletes the connection's super-journals through this library.
    pub fn reports_super_journal_deletion(self) -> bool {
        let vfs: *mut ffi::Vfs = self.get_pointer(c"main", ffi::SQLITE_FCNTL_VFS_POINTER);
        // SAFETY: a VFS outlives its files.
        let is_hook = |hook: &ffi::DeleteFunction| unsafe { ptr::fn_addr_eq((*vfs).delete, *hook) };
        self.has_pagestore_vfs() || (!vfs.is_null() && HOOKS.iter().any(is_hook))
    }
}

unsafe extern "C" fn delete_file<const INDEX: usize>(
    vfs: *mut ffi::Vfs,
    path: *const c_char,
    must_sync: c_int,
) -> c_int {
    let Some(&(host, original)) = ORIGINALS[INDEX].get() else { return ffi::SQLITE_IOERR };
    // SAFETY: the arguments are SQLite's.
    unsafe {
        let commit_code = report_deletion(host, CStr::from_ptr(path));
        // No journal names the super-journal of such a commit, so its rollback would not delete it.
        let deletion_code = original(vfs, path, must_sync);
        if commit_code == ffi::SQLITE_OK { deletion_code } else { commit_code }
    }
}
