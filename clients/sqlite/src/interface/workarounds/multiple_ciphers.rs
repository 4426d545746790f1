//! SQLite3 Multiple Ciphers encrypts in a VFS shim. Up to version 2.6, it ignores the key of an attached file
//! whose URI names another VFS.

use std::ffi::c_int;

use pagestore_transfer::opaque_file::{has_cipher_space, is_opaque};

use crate::{
    header::{HEADER_BYTES, MAGIC},
    interface::{Connection, ffi},
    sql_text::{contains_keyword, starts_with_keyword},
};

impl Connection {
    /// Returns whether this file, which is being attached, may have a key that nothing would apply.
    pub fn may_ignore_key(self) -> bool {
        // SAFETY: the name is NUL-terminated.
        let is_multiple_ciphers =
            !unsafe { self.host.api.vfs_find()(c"multipleciphers-unix".as_ptr()) }.is_null();
        let has_key_clause =
            |sql| starts_with_keyword(sql, "attach") && contains_keyword(sql, "key");
        is_multiple_ciphers
            && !self.has_vfs_shim()
            && (self.list_running_statements().any(|(sql, _)| has_key_clause(sql))
                || self.may_have_main_key())
    }

    /// Without a `KEY` clause, an attached database gets the key of the main one. An empty one may have a key.
    fn may_have_main_key(self) -> bool {
        let vfs: *mut ffi::Vfs = self.get_pointer(c"main", ffi::SQLITE_FCNTL_VFS_POINTER);
        let file: *mut ffi::File = self.get_pointer(c"main", ffi::SQLITE_FCNTL_FILE_POINTER);
        // SAFETY: the main database has a VFS with a NUL-terminated name, and a durable one has an open file.
        unsafe {
            let vfs_name = std::ffi::CStr::from_ptr((*vfs).name).to_bytes();
            if !vfs_name.starts_with(b"multipleciphers-") || self.is_temporary(c"main") {
                return false;
            }
            let read_start = |buffer: &mut [u8]| {
                let read = (*(*file).methods).read;
                read(file, buffer.as_mut_ptr().cast(), buffer.len() as c_int, 0) == ffi::SQLITE_OK
            };
            // The shim decrypts every read but that of the magic string.
            let mut header = [0; HEADER_BYTES];
            let is_readable = read_start(&mut header[..MAGIC.len()])
                && header.starts_with(MAGIC)
                && read_start(&mut header);
            !is_readable || is_opaque(&header) || has_cipher_space(&header)
        }
    }
}
