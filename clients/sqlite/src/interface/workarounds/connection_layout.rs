//! Finds two fields of `struct sqlite3` that no routine returns. Their offsets depend on the version and
//! the build options, so they are measured on an empty connection.

use std::{ffi::c_int, ptr};

use crate::interface::{Connection, ffi};

/// Offsets in bytes.
#[derive(Clone, Copy)]
pub struct ConnectionLayout {
    /// `nVdbeRead`.
    reader_count_offset: usize,
    /// `xRollbackCallback`.
    rollback_hook_offset: usize,
}

impl Connection {
    /// Returns `None` unless exactly one field has the behavior of each.
    pub fn measure_layout(self) -> Option<ConnectionLayout> {
        let mut layout = None;
        self.use_empty_database(|empty| {
            layout = empty.find_reader_count().zip(empty.find_rollback_hook());
        });
        layout.map(|(reader_count_offset, rollback_hook_offset)| ConnectionLayout {
            reader_count_offset,
            rollback_hook_offset,
        })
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
        extern "C" fn ignore_rollback(_: *mut std::ffi::c_void) {}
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

    pub(super) fn get_rollback_hook_field(self) -> Option<*mut Option<ffi::RollbackHook>> {
        let offset = self.host.connection_layout.get()?.rollback_hook_offset;
        // SAFETY: the offset is within the structure.
        Some(unsafe { self.pointer.byte_add(offset) }.cast())
    }
}
