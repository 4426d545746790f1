//! Reads the rollback journal of any database, which is the only sign that it has changed.

use std::{
    ffi::c_int,
    ops::Range,
    sync::atomic::{AtomicPtr, Ordering::Relaxed},
};

use crate::{
    interface::ffi,
    journal::{JOURNAL_MAGIC, omit_super_journal_record},
};

const JOURNAL_HEADER_BYTES: usize = 28;
/// The field with the database's page count before the transaction.
const JOURNAL_PAGE_COUNT_RANGE: Range<usize> = 16..20;

/// The rollback journal of a database. SQLite opens it when a transaction first changes a page,
/// unless `journal_mode` is `OFF`. It is valid until the database is closed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct JournalHandle(pub(super) *mut ffi::File);

// SAFETY: the only access from another thread is the atomic load in `is_open`.
unsafe impl Send for JournalHandle {}

impl JournalHandle {
    pub fn is_open(self) -> bool {
        // SAFETY: the structure is part of the pager, and its first member is an aligned pointer.
        !unsafe { AtomicPtr::<ffi::IoMethods>::from_ptr(self.0.cast()) }.load(Relaxed).is_null()
    }

    /// Returns `None` unless the current transaction has changed a page. A journal that stays open
    /// between transactions is truncated, or its header is overwritten with zeros.
    fn read_header(self) -> Option<[u8; JOURNAL_HEADER_BYTES]> {
        if !self.is_open() {
            return None;
        }
        let mut header = [0_u8; JOURNAL_HEADER_BYTES];
        // SAFETY: the journal is open, belongs to the calling thread's connection, and fills `header`.
        let result_code = unsafe {
            let read = (*(*self.0).methods).read;
            read(self.0, header.as_mut_ptr().cast(), header.len() as c_int, 0)
        };
        match result_code {
            ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ => {
                Some(header).filter(|header| *header != [0; JOURNAL_HEADER_BYTES])
            }
            // An unreadable journal may have any change.
            _ => Some([u8::MAX; JOURNAL_HEADER_BYTES]),
        }
    }

    /// Invalidates the name of a super-journal at the end of the journal, if there is one.
    pub(super) fn erase_super_journal_record(self) {
        if !self.is_open() {
            return;
        }
        let (mut size, mut end) = (0, [0_u8; JOURNAL_MAGIC.len()]);
        let length = end.len() as c_int;
        // SAFETY: the journal is open and belongs to the calling thread's connection, and both
        // buffers have `length` bytes.
        unsafe {
            let methods = &*(*self.0).methods;
            (methods.file_size)(self.0, &mut size);
            let offset = size - i64::from(length);
            if offset > 0
                && (methods.read)(self.0, end.as_mut_ptr().cast(), length, offset) == ffi::SQLITE_OK
                && end == JOURNAL_MAGIC
            {
                (methods.write)(
                    self.0,
                    omit_super_journal_record(&end).as_ptr().cast(),
                    length,
                    offset,
                );
            }
        }
    }

    pub(super) fn has_header(self) -> bool {
        self.read_header().is_some()
    }

    /// Like [`Self::has_header`], but false for a database that was empty. SQLite writes the first page
    /// of such a database whenever it locks it.
    pub(super) fn has_changed_existing_database(self) -> bool {
        self.read_header().is_some_and(|header| header[JOURNAL_PAGE_COUNT_RANGE] != [0; 4])
    }
}
