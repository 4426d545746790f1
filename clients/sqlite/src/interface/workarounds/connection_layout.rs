//! Finds the fields of `struct sqlite3` that no routine returns. Their offsets depend on the version and
//! the build options, so they are measured on an empty connection.

use std::{
    ffi::{c_int, c_void},
    ptr,
};

use crate::interface::{Connection, extension::deny_statement, ffi};

/// Offsets in bytes.
#[derive(Clone, Copy)]
pub struct ConnectionLayout {
    /// `nVdbeRead`.
    reader_count_offset: usize,
    /// `xRollbackCallback`.
    rollback_hook_offset: usize,
    /// `xAuth`, which `pAuthArg` follows. Only the versions that need it are measured.
    authorizer_offset: Option<usize>,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct AuthorizerFields {
    pub function: Option<ffi::Authorizer>,
    pub argument: *mut c_void,
}

impl Connection {
    /// Returns `None` unless exactly one field has the behavior of each.
    pub fn measure_layout(self) -> Option<ConnectionLayout> {
        let mut layout = None;
        self.use_empty_database(|empty| layout = empty.find_fields());
        layout
    }

    fn find_fields(self) -> Option<ConnectionLayout> {
        Some(ConnectionLayout {
            reader_count_offset: self.find_reader_count()?,
            rollback_hook_offset: self.find_rollback_hook()?,
            authorizer_offset: self.find_authorizer(),
        })
    }

    fn find_authorizer(self) -> Option<usize> {
        // SAFETY: every supported version has this entry.
        let has_authorizer = unsafe { self.host.api.has_set_authorizer() };
        if !has_authorizer || self.host.version_number >= ffi::CHECKED_RTREE_VERSION_NUMBER {
            return None;
        }
        let argument = ptr::from_ref(self.host).cast_mut().cast::<c_void>();
        // SAFETY: the connection is open, and the function ignores its argument.
        unsafe { self.host.api.set_authorizer()(self.pointer, deny_statement, argument) };
        let [mut offsets, mut argument_offsets] = [(); 2].map(|()| self.list_offsets::<usize>());
        self.retain_offsets(&mut offsets, deny_statement as ffi::Authorizer as usize);
        self.retain_offsets(&mut argument_offsets, argument.addr());
        offsets.retain(|offset| argument_offsets.contains(&(offset + size_of::<usize>())));
        (offsets.len() == 1).then(|| offsets[0])
    }

    fn find_reader_count(self) -> Option<usize> {
        let (mut offsets, mut statements) = (self.list_offsets::<c_int>(), Vec::new());
        let (reader, other) = ("PRAGMA user_version", "SELECT 1");
        for (sql, expected_count) in [(other, 0), (reader, 1), (other, 1), (reader, 2), (reader, 3)]
        {
            statements.push(self.start_statement(sql));
            self.retain_offsets::<c_int>(&mut offsets, expected_count);
        }
        drop(statements);
        self.retain_offsets::<c_int>(&mut offsets, 0);
        (offsets.len() == 1).then(|| offsets[0])
    }

    fn find_rollback_hook(self) -> Option<usize> {
        extern "C" fn ignore_rollback(_: *mut c_void) {}
        let mut offsets = self.list_offsets::<usize>();
        for hook in [Some(ignore_rollback as ffi::RollbackHook), None] {
            // SAFETY: the connection is open.
            unsafe { self.host.api.rollback_hook()(self.pointer, hook, ptr::null_mut()) };
            self.retain_offsets(&mut offsets, hook.map_or(0, |hook| hook as usize));
        }
        (offsets.len() == 1).then(|| offsets[0])
    }

    fn list_offsets<T>(self) -> Vec<usize> {
        // SAFETY: SQLite has allocated the structure.
        let size = unsafe { self.host.api.msize()(self.pointer.cast()) } as usize;
        (0..size / size_of::<T>()).map(|index| index * size_of::<T>()).collect()
    }

    fn retain_offsets<T: PartialEq>(self, offsets: &mut Vec<usize>, expected_value: T) {
        // SAFETY: `list_offsets` returns aligned offsets within the allocation, and `T` is an integer.
        offsets.retain(|&offset| unsafe {
            self.pointer.byte_add(offset).cast::<T>().read_volatile() == expected_value
        });
    }

    /// Returns the number of running statements and blob handles that access a database. The end of the
    /// last one ends the transaction.
    pub fn count_readers(self) -> Option<usize> {
        let offset = self.host.connection_layout.get()?.reader_count_offset;
        // SAFETY: the offset is that of an `int`, and the calling thread is using the connection.
        Some(unsafe { self.pointer.byte_add(offset).cast::<c_int>().read() } as usize)
    }

    pub(super) fn get_authorizer_fields(self) -> Option<*mut AuthorizerFields> {
        let offset = self.host.connection_layout.get()?.authorizer_offset?;
        // SAFETY: the offset is within the structure.
        Some(unsafe { self.pointer.byte_add(offset) }.cast())
    }

    pub(super) fn get_rollback_hook_field(self) -> Option<*mut Option<ffi::RollbackHook>> {
        let offset = self.host.connection_layout.get()?.rollback_hook_offset;
        // SAFETY: the offset is within the structure.
        Some(unsafe { self.pointer.byte_add(offset) }.cast())
    }
}
