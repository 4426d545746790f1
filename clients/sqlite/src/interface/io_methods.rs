//! The callbacks that work on an open file, as adapters from C to [`VirtualFile`].
//!
//! SQLite calls them with a file that `initialize_file` has set up, from one thread at a time, and
//! with buffers of the stated length. Every `unsafe` block here relies on that.

use std::{
    cell::{Cell, RefCell, RefMut},
    ffi::{c_char, c_int, c_void},
    ptr, slice,
};

use super::{
    Connection, ffi,
    host::{Host, copy_string},
    workarounds::shell,
};
use crate::{
    error::{Error, Result},
    open_request::OpenRequest,
    virtual_file::{Operation, PageSizeStep, PragmaResult, VirtualFile},
};

/// A private `xFileControl` operation, which stores the `sqlite3_file *` of this VFS. Shims pass it on.
const FCNTL_OPEN_FILE_POINTER: c_int = c_int::from_be_bytes(*b"pgst");

pub enum Content {
    /// A database that is opened on its first use, because `xOpen` does not name the connection.
    Requested(OpenRequest),
    Open(Box<dyn VirtualFile>),
}

#[repr(C)]
pub struct OpenFile {
    base: ffi::File,
    host: &'static Host,
    /// Null until SQLite has finished opening the file.
    connection: Cell<*mut ffi::Sqlite>,
    busy_handler: Cell<Option<ffi::BusyHandler>>,
    /// Whether the connection is known to be the one on which the `sqlite3` shell runs SQL.
    has_shell_functions: Cell<bool>,
    content: RefCell<Content>,
}

impl OpenFile {
    /// Returns `None` for a closed file and for a file of another VFS.
    ///
    /// # Safety
    ///
    /// `file` must be valid for `'a`, and the calling thread must be using its connection.
    pub unsafe fn downcast<'a>(file: *mut ffi::File) -> Option<&'a Self> {
        // SAFETY: only `initialize_file` installs these methods.
        unsafe { ptr::eq((*file).methods, &IO_METHODS).then(|| &*file.cast()) }
    }

    /// Returns the file of this VFS that `file` wraps, or `file` if there is none.
    ///
    /// # Safety
    ///
    /// `file` must be null or valid, and the calling thread must be using its connection.
    pub unsafe fn unwrap_shims(file: *mut ffi::File) -> *mut ffi::File {
        let mut inner_file = file;
        // SAFETY: only `control_file` knows the operation, and it stores one pointer.
        unsafe {
            if let Some(methods) = file.as_ref().and_then(|file| file.methods.as_ref())
                && !ptr::eq(methods, &IO_METHODS)
            {
                (methods.file_control)(file, FCNTL_OPEN_FILE_POINTER, (&raw mut inner_file).cast());
            }
        }
        inner_file
    }

    /// Returns `None` for a journal, and until SQLite has finished opening the file.
    fn find_connection(&self) -> Option<Connection> {
        // SAFETY: SQLite has named this connection and busy handler as those of the file.
        (!self.connection.get().is_null()).then(|| unsafe {
            Connection::new(self.host, self.connection.get())
                .with_file(&self.base, self.busy_handler.get())
        })
    }

    #[inline]
    fn borrow_content(&self) -> Result<RefMut<'_, Content>> {
        self.content.try_borrow_mut().map_err(|_| Error::create_internal("a reentrant call"))
    }

    #[inline]
    pub fn use_content<T>(
        &self,
        body: impl FnOnce(&mut dyn VirtualFile) -> Result<T>,
    ) -> Result<T> {
        let mut content = self.borrow_content()?;
        if let Content::Requested(request) = &*content
            && let Some(connection) = self.find_connection()
        {
            let mut file = request.open_file(connection).map_err(Error::wrap_open)?;
            // A cipher needs the page size before its first read. The main database gets it in its open.
            let step = match !connection.is_main_database() && connection.has_vfs_shim() {
                true => file.prepare_page_size().map_err(Error::wrap_open)?,
                false => PageSizeStep::None,
            };
            *content = Content::Open(file);
            if let PageSizeStep::RunPragma(page_size) = step {
                drop(content);
                connection.prepare_own_pragma(&format!("page_size = {page_size}"));
                // The next `VACUUM` of any database would adopt that size too.
                connection.prepare_own_pragma("page_size = 0");
                content = self.borrow_content()?;
            }
        }
        match &mut *content {
            Content::Requested(request) => body(request),
            Content::Open(file) => body(&mut **file),
        }
    }
}

pub const FILE_STRUCT_SIZE: usize = size_of::<OpenFile>();

/// Without shared memory, SQLite declines to enter WAL mode.
static IO_METHODS: ffi::IoMethods = ffi::IoMethods {
    version: 1,
    close: close_file,
    read: read_file,
    write: write_file,
    truncate: truncate_file,
    sync: sync_file,
    file_size: get_file_size,
    lock: Some(lock_file),
    unlock: Some(unlock_file),
    check_reserved_lock: Some(check_reserved_lock),
    file_control: control_file,
    sector_size: Some(get_sector_size),
    device_characteristics: get_device_characteristics,
};

/// # Safety
///
/// `file` must point to [`FILE_STRUCT_SIZE`] writable bytes with the alignment of a pointer.
pub unsafe fn initialize_file(file: *mut ffi::File, host: &'static Host, content: Content) {
    let open_file = OpenFile {
        base: ffi::File { methods: &IO_METHODS },
        host,
        connection: Cell::new(ptr::null_mut()),
        busy_handler: Cell::new(None),
        has_shell_functions: Cell::new(false),
        content: RefCell::new(content),
    };
    // SAFETY: guaranteed by the caller.
    unsafe { file.cast::<OpenFile>().write(open_file) };
}

/// Runs `body` on an open file, and converts errors and panics to result codes.
#[inline]
fn run_method(
    file: *mut ffi::File,
    default_code: c_int,
    body: impl FnOnce(&mut dyn VirtualFile) -> Result<c_int>,
) -> c_int {
    // SAFETY: see the module documentation.
    let file = unsafe { &*file.cast::<OpenFile>() };
    file.host.run_callback(default_code, || file.use_content(body))
}

/// Like [`run_method`], for a method whose failure SQLite, a driver or the `sqlite3` shell can ignore.
/// `routine_codes` are no failures.
#[inline]
fn run_access_method(
    file: *mut ffi::File,
    default_code: c_int,
    operation: Operation,
    routine_codes: &[c_int],
    body: impl FnOnce(&mut dyn VirtualFile) -> Result<c_int>,
) -> c_int {
    let result_code = run_method(file, default_code, |file| {
        body(file).map_err(|error| file.handle_failure(error, default_code, operation))
    });
    // SAFETY: see the module documentation.
    let file = unsafe { &*file.cast::<OpenFile>() };
    if result_code != ffi::SQLITE_OK && file.host.is_shell && !routine_codes.contains(&result_code)
    {
        shell::handle_failure(file.find_connection(), result_code);
    }
    result_code
}

/// Like [`run_method`], for a truncation or a phase of a commit.
#[inline]
fn run_write_method(
    file: *mut ffi::File,
    default_code: c_int,
    body: impl FnOnce(&mut dyn VirtualFile) -> Result<()>,
) -> c_int {
    run_access_method(file, default_code, Operation::Commit, &[], |file| {
        body(file).map(|()| ffi::SQLITE_OK)
    })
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
    let routine_codes = &[ffi::SQLITE_IOERR_SHORT_READ];
    run_access_method(file, ffi::SQLITE_IOERR_READ, Operation::Read, routine_codes, |file| {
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
    run_access_method(file, ffi::SQLITE_IOERR_WRITE, Operation::Write, &[], |file| {
        // SAFETY: `data` has `length` readable bytes.
        let data = unsafe { slice::from_raw_parts(data.cast(), length as usize) };
        file.write_at(data, offset as u64).map_err(Error::require_rollback)?;
        Ok(ffi::SQLITE_OK)
    })
}

unsafe extern "C" fn truncate_file(file: *mut ffi::File, size: i64) -> c_int {
    run_write_method(file, ffi::SQLITE_IOERR_TRUNCATE, |file| {
        file.truncate(size as u64).map_err(Error::require_rollback)
    })
}

/// Not the commit point: `synchronous=OFF` skips it, a rollback calls it, and a truncation can
/// follow it.
extern "C" fn sync_file(_: *mut ffi::File, _flags: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut ffi::File, size: *mut i64) -> c_int {
    run_method(file, ffi::SQLITE_IOERR, |file| {
        // SAFETY: SQLite passes a writable pointer.
        unsafe { *size = file.get_size() as i64 };
        Ok(ffi::SQLITE_OK)
    })
}

unsafe extern "C" fn lock_file(file: *mut ffi::File, level: c_int) -> c_int {
    // SAFETY: see the module documentation.
    let open_file = unsafe { &*file.cast::<OpenFile>() };
    let shell_connection = open_file.find_connection().filter(|_| open_file.host.is_shell);
    if level == ffi::SQLITE_LOCK_SHARED {
        // After a refusal, this check would restart the busy timeout.
        if let Some(connection) = shell_connection
            && !open_file.has_shell_functions.get()
            && connection.list_running_statements().next().is_some()
        {
            open_file.has_shell_functions.set(connection.has_shell_functions());
        }
        return run_access_method(file, ffi::SQLITE_IOERR_READ, Operation::Lock, &[], |file| {
            file.begin_read().map(|()| ffi::SQLITE_OK).map_err(Error::wrap_lock)
        });
    }
    let busy_codes = &[ffi::SQLITE_BUSY, ffi::SQLITE_BUSY_SNAPSHOT];
    let result_code =
        run_access_method(file, ffi::SQLITE_IOERR_LOCK, Operation::Lock, busy_codes, |file| {
            file.begin_write().map(|()| ffi::SQLITE_OK).map_err(Error::wrap_lock)
        });
    if let Some(connection) = shell_connection
        && busy_codes.contains(&result_code)
    {
        shell::handle_refused_lock(connection, open_file.has_shell_functions.get(), result_code);
    }
    result_code
}

unsafe extern "C" fn unlock_file(file: *mut ffi::File, level: c_int) -> c_int {
    // SAFETY: see the module documentation.
    let content = &unsafe { &*file.cast::<OpenFile>() }.content;
    // SQLite also unlocks a file whose open has failed, which must not repeat that open.
    if matches!(content.try_borrow().as_deref(), Ok(Content::Requested(_))) {
        return ffi::SQLITE_OK;
    }
    run_method(file, ffi::SQLITE_IOERR, |file| {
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
    // SAFETY: see the module documentation. Each operation has its documented argument type.
    unsafe {
        let open_file = &*file.cast::<OpenFile>();
        match operation {
            ffi::SQLITE_FCNTL_BUSYHANDLER => open_file.busy_handler.set(Some(*argument.cast())),
            // The argument is a `sqlite3 **`. Its target changes only in a shared cache.
            ffi::SQLITE_FCNTL_PDB => open_file.connection.set(*argument.cast()),
            FCNTL_OPEN_FILE_POINTER => *argument.cast() = file,
            ffi::SQLITE_FCNTL_VFSNAME => {
                *argument.cast() = open_file.host.allocate_string("pagestore");
            }
            // The argument is the name of a super-journal, or null.
            ffi::SQLITE_FCNTL_SYNC => {
                return run_write_method(file, ffi::SQLITE_IOERR_WRITE, |file| {
                    file.prepare_commit(copy_string(argument.cast()).as_deref())
                });
            }
            ffi::SQLITE_FCNTL_OVERWRITE => {
                return run_write_method(file, ffi::SQLITE_IOERR_WRITE, |file| {
                    file.prepare_overwrite();
                    Ok(())
                });
            }
            ffi::SQLITE_FCNTL_COMMIT_PHASETWO => {
                return run_write_method(file, ffi::SQLITE_IOERR_WRITE, |file| {
                    file.commit().map_err(Error::require_rollback)
                });
            }
            // While the content is borrowed, the pragma is one that the VFS itself runs.
            ffi::SQLITE_FCNTL_PRAGMA if open_file.content.try_borrow().is_ok() => {
                let [output, name, value] = &mut *argument.cast::<[*mut c_char; 3]>();
                let name = copy_string(*name).unwrap_or_default().to_ascii_lowercase();
                return execute_pragma(open_file, &name, copy_string(*value).as_deref(), output);
            }
            _ => return ffi::SQLITE_NOTFOUND,
        }
    }
    ffi::SQLITE_OK
}

fn execute_pragma(
    file: &OpenFile,
    name: &str,
    argument: Option<&str>,
    output: &mut *mut c_char,
) -> c_int {
    file.host.run_callback(ffi::SQLITE_ERROR, || {
        let mut result = file.use_content(|content| content.execute_pragma(name, argument));
        let (result_code, text) = loop {
            match result {
                Ok(PragmaResult::NotHandled) => return Ok(ffi::SQLITE_NOTFOUND),
                Ok(PragmaResult::Deferred(compute_result)) => result = compute_result(),
                Ok(PragmaResult::Value(value)) => break (ffi::SQLITE_OK, value),
                Err(error) => break (error.get_result_code(ffi::SQLITE_ERROR), error.to_string()),
            }
        };
        *output = file.host.allocate_string(&text);
        Ok(result_code)
    })
}

extern "C" fn get_sector_size(_: *mut ffi::File) -> c_int {
    512
}

/// No atomic-write capability is claimed: SQLite needs its journal for `ROLLBACK` and savepoints.
extern "C" fn get_device_characteristics(_: *mut ffi::File) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE | ffi::SQLITE_IOCAP_SUBPAGE_READ
}
