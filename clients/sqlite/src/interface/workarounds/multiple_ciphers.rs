//! SQLite3 Multiple Ciphers encrypts in a VFS shim. Up to version 2.6, it ignores the key of an attached file
//! that has no shim, or another than the main database.

use std::ffi::{CStr, c_int};

use pagestore_transfer::opaque_file::{has_cipher_space, is_opaque};

use crate::{
    header::{HEADER_BYTES, MAGIC},
    interface::{Connection, ffi},
    sql_text::{contains_keyword, starts_with_keyword},
};

impl Connection {
    /// Returns whether the library would accept a key for this attached file, and not apply it.
    pub fn ignores_keys(self) -> bool {
        // SAFETY: the name is NUL-terminated.
        let is_multiple_ciphers =
            !unsafe { self.host.api.vfs_find()(c"multipleciphers-unix".as_ptr()) }.is_null();
        is_multiple_ciphers && (!self.has_vfs_shim() || self.has_other_main_shim())
    }

    /// Returns whether this file, which is being attached, may have a key.
    pub fn may_attach_with_key(self) -> bool {
        let has_key_clause =
            |sql| starts_with_keyword(sql, "attach") && contains_keyword(sql, "key");
        match self.list_running_statements().find(|(sql, _)| has_key_clause(sql)) {
            // An empty key asks for plaintext.
            Some((sql, _)) => {
                let text = String::from_utf8_lossy(sql)
                    .replace(|it: char| it.is_whitespace() || it == ';', "");
                let may_have_comment = text.contains("--") || text.contains("/*");
                may_have_comment || !text.to_ascii_lowercase().ends_with("key''")
            }
            None => self.may_have_main_key(),
        }
    }

    fn get_vfs_name(&self, schema: &CStr) -> &CStr {
        let vfs: *mut ffi::Vfs = self.get_pointer(schema, ffi::SQLITE_FCNTL_VFS_POINTER);
        // SAFETY: an open database has a VFS, which outlives it and has a NUL-terminated name.
        unsafe { CStr::from_ptr((*vfs).name) }
    }

    fn has_main_shim(self) -> bool {
        self.get_vfs_name(c"main").to_bytes().starts_with(b"multipleciphers-")
    }

    fn has_other_main_shim(self) -> bool {
        let is_other = |schema| self.get_vfs_name(schema) != self.get_vfs_name(c"main");
        self.has_main_shim() && self.find_own_schema().is_some_and(is_other)
    }

    /// Without a `KEY` clause, an attached database gets the key of the main one. An empty one may have a key.
    fn may_have_main_key(self) -> bool {
        if !self.has_main_shim() || self.is_temporary(c"main") {
            return false;
        }
        let file: *mut ffi::File = self.get_pointer(c"main", ffi::SQLITE_FCNTL_FILE_POINTER);
        // SAFETY: a durable database has an open file, and each buffer has the bytes that are read.
        unsafe {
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
