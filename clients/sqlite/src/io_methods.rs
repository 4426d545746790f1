//! The callbacks that work on an open file, as adapters from C to [`VirtualFile`].
//!
//! SQLite calls them with a file that `initialize_file` has set up, from one thread at a time, and
//! with buffers of the stated length. Every `unsafe` block here relies on that.

use std::{
    ffi::{c_char, c_int, c_void},
    slice,
};

use crate::{
    error::{Error, Result},
    ffi,
    host::{Host, copy_string},
};

/// A file as SQLite's pager uses it. The defaults suit a file that is private to one connection.
pub trait VirtualFile: Send {
    fn get_size(&self) -> u64;

    /// Fills `buffer`, which ends within the file.
    fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<()>;

    fn write_at(&mut self, data: &[u8], offset: u64) -> Result<()>;

    fn truncate(&mut self, size: u64) -> Result<()>;

    fn begin_read(&mut self) -> Result<()> {
        Ok(())
    }

    /// Follows `begin_read`. It is called again for each stronger lock.
    fn begin_write(&mut self) -> Result<()> {
        Ok(())
    }

    /// The first commit phase. A rollback that restores pages calls it too.
    fn prepare_commit(&mut self) -> Result<()> {
        Ok(())
    }

    fn commit(&mut self) -> Result<()> {
        Ok(())
    }

    /// Discards any writes that have not been committed.
    fn end_write(&mut self) {}

    fn end_read(&mut self) {}

    /// Returns the result of a pragma, or `None` if SQLite must execute it.
    fn execute_pragma(&mut self, _name: &str, _argument: Option<&str>) -> Result<Option<String>> {
        Ok(None)
    }
}

#[repr(C)]
struct OpenFile {
    base: ffi::File,
    host: &'static Host,
    content: Box<dyn VirtualFile>,
}

pub const FILE_STRUCT_SIZE: usize = size_of::<OpenFile>();

/// Version 1 has no shared memory, so SQLite declines to enter WAL mode.
static IO_METHODS: ffi::IoMethods = ffi::IoMethods {
    version: 1,
    close: close_file,
    read: read_file,
    write: write_file,
    truncate: truncate_file,
    sync: sync_file,
    file_size: get_file_size,
    lock: lock_file,
    unlock: unlock_file,
    check_reserved_lock,
    file_control: control_file,
    sector_size: get_sector_size,
    device_characteristics: get_device_characteristics,
};

/// # Safety
///
/// `file` must point to [`FILE_STRUCT_SIZE`] writable bytes with the alignment of a pointer.
pub unsafe fn initialize_file(
    file: *mut ffi::File,
    host: &'static Host,
    content: impl VirtualFile + 'static,
) {
    let base = ffi::File { methods: &IO_METHODS };
    // SAFETY: guaranteed by the caller.
    unsafe { file.cast::<OpenFile>().write(OpenFile { base, host, content: Box::new(content) }) };
}

/// Runs `body` on an open file, and converts errors and panics to result codes.
#[inline]
fn run_method(
    file: *mut ffi::File,
    default_code: c_int,
    body: impl FnOnce(&mut dyn VirtualFile, &Host) -> Result<c_int>,
) -> c_int {
    // SAFETY: see the module documentation.
    let OpenFile { host, content, .. } = unsafe { &mut *file.cast::<OpenFile>() };
    host.run_callback(default_code, || body(&mut **content, host))
}

unsafe extern "C" fn close_file(file: *mut ffi::File) -> c_int {
    // SAFETY: SQLite does not use the file after this call.
    let OpenFile { host, content, .. } = unsafe { file.cast::<OpenFile>().read() };
    host.run_callback(ffi::SQLITE_IOERR, || {
        drop(content);
        Ok(ffi::SQLITE_OK)
    })
}

unsafe extern "C" fn read_file(
    file: *mut ffi::File,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    run_method(file, ffi::SQLITE_IOERR_READ, |file, _| {
        // SAFETY: `buffer` has `length` writable bytes, which are only written here.
        let buffer = unsafe { slice::from_raw_parts_mut(buffer.cast(), length as usize) };
        let available_length = file.get_size().saturating_sub(offset as u64).min(length as u64);
        let (available, missing) = buffer.split_at_mut(available_length as usize);
        if !available.is_empty() {
            file.read_at(available, offset as u64)?;
        }
        missing.fill(0);
        Ok(if missing.is_empty() { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ })
    })
}

unsafe extern "C" fn write_file(
    file: *mut ffi::File,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    run_method(file, ffi::SQLITE_IOERR_WRITE, |file, _| {
        // SAFETY: `data` has `length` readable bytes.
        let data = unsafe { slice::from_raw_parts(data.cast(), length as usize) };
        file.write_at(data, offset as u64).map(|()| ffi::SQLITE_OK)
    })
}

unsafe extern "C" fn truncate_file(file: *mut ffi::File, size: i64) -> c_int {
    run_method(file, ffi::SQLITE_IOERR_TRUNCATE, |file, _| {
        file.truncate(size as u64).map(|()| ffi::SQLITE_OK)
    })
}

/// Not the commit point: `synchronous=OFF` skips it, a rollback calls it, and a truncation can
/// follow it.
extern "C" fn sync_file(_: *mut ffi::File, _flags: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut ffi::File, size: *mut i64) -> c_int {
    run_method(file, ffi::SQLITE_IOERR, |file, _| {
        // SAFETY: SQLite passes a writable pointer.
        unsafe { *size = file.get_size() as i64 };
        Ok(ffi::SQLITE_OK)
    })
}

unsafe extern "C" fn lock_file(file: *mut ffi::File, level: c_int) -> c_int {
    if level == ffi::SQLITE_LOCK_SHARED {
        run_method(file, ffi::SQLITE_IOERR_READ, |file, _| {
            file.begin_read().map(|()| ffi::SQLITE_OK)
        })
    } else {
        run_method(file, ffi::SQLITE_IOERR_LOCK, |file, _| {
            file.begin_write().map(|()| ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn unlock_file(file: *mut ffi::File, level: c_int) -> c_int {
    run_method(file, ffi::SQLITE_IOERR, |file, _| {
        file.end_write();
        if level == ffi::SQLITE_LOCK_NONE {
            file.end_read();
        }
        Ok(ffi::SQLITE_OK)
    })
}

/// SQLite asks only to decide whether an existing journal is hot, and none exists.
unsafe extern "C" fn check_reserved_lock(_: *mut ffi::File, is_reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a writable pointer.
    unsafe { *is_reserved = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn control_file(
    file: *mut ffi::File,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    run_method(file, ffi::SQLITE_IOERR_WRITE, |file, host| match operation {
        // The argument names a super-journal. With one, SQLite ignores errors in the second
        // commit phase, so the transaction must be refused here.
        ffi::SQLITE_FCNTL_SYNC if !argument.is_null() => Err(Error::SeveralDatabases),
        ffi::SQLITE_FCNTL_SYNC => file.prepare_commit().map(|()| ffi::SQLITE_OK),
        ffi::SQLITE_FCNTL_COMMIT_PHASETWO => file.commit().map(|()| ffi::SQLITE_OK),
        ffi::SQLITE_FCNTL_VFSNAME => {
            // SAFETY: the argument is a writable `char *`.
            unsafe { *argument.cast() = host.allocate_string("pagestore") };
            Ok(ffi::SQLITE_OK)
        }
        ffi::SQLITE_FCNTL_PRAGMA => {
            // SAFETY: the argument is an array of the output, the name and a nullable value.
            let (output, name, value) = unsafe {
                let [output, name, value] = &mut *argument.cast::<[*mut c_char; 3]>();
                (output, copy_string(*name).unwrap_or_default(), copy_string(*value))
            };
            let (result_code, text) =
                match file.execute_pragma(&name.to_ascii_lowercase(), value.as_deref()) {
                    Ok(None) => return Ok(ffi::SQLITE_NOTFOUND),
                    Ok(Some(result)) => (ffi::SQLITE_OK, result),
                    Err(error) => (ffi::SQLITE_ERROR, error.to_string()),
                };
            *output = host.allocate_string(&text);
            Ok(result_code)
        }
        _ => Ok(ffi::SQLITE_NOTFOUND),
    })
}

extern "C" fn get_sector_size(_: *mut ffi::File) -> c_int {
    512
}

/// No atomic-write capability is claimed: SQLite needs its journal for `ROLLBACK` and savepoints.
extern "C" fn get_device_characteristics(_: *mut ffi::File) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE | ffi::SQLITE_IOCAP_SUBPAGE_READ
}
