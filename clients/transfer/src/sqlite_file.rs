//! What SQLite's file format and locking protocol require of a program that copies its files.

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
};

use pagestore_client::PageSize;

use crate::{Result, TransferError, opaque_file::is_opaque};

/// SQLite appends these to the path of a database to name its auxiliary files.
pub(crate) const AUXILIARY_SUFFIXES: [&str; 3] = ["-wal", "-journal", "-shm"];

pub(crate) const MAGIC: &[u8] = b"SQLite format 3\0";
pub(crate) const HEADER_BYTES: usize = 100;
/// `PENDING_BYTE` and `RESERVED_BYTE` in SQLite's `os.h`. A write transaction locks one of them.
const WRITER_LOCK_BYTES: Range<libc::off_t> = 0x4000_0000..0x4000_0002;
/// `WAL_WRITE_LOCK` in the `-shm` file.
const WAL_WRITER_LOCK_BYTES: Range<libc::off_t> = 120..121;
/// `SHARED_SIZE` bytes from `SHARED_FIRST` on.
const SHARED_LOCK_BYTES: Range<libc::off_t> = 0x4000_0002..0x4000_0200;

pub(crate) struct SqliteHeader {
    pub page_size: PageSize,
    /// `None` if the last writer did not maintain this field.
    pub page_count: Option<u64>,
}

/// Returns `None` unless `file` is an SQLite database.
pub(crate) fn read_header(file: &File, path: &Path) -> Result<Option<SqliteHeader>> {
    let mut header = [0; HEADER_BYTES];
    match file.read_exact_at(&mut header, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result.map_err(TransferError::wrap_io("read", path))?,
    }
    if !header.starts_with(MAGIC) {
        return Ok(None);
    }
    let page_size = match decode_page_size(&header) {
        // The plaintext header of an encrypted file can end after the magic string.
        byte_count if is_opaque(&header) && PageSize::try_from(byte_count).is_err() => {
            return Ok(None);
        }
        byte_count => PageSize::try_from(byte_count).map_err(|error| {
            let reason = format!("has an invalid SQLite header: {}", error.message);
            TransferError::refuse_file(path, reason)
        })?,
    };
    Ok(Some(SqliteHeader { page_size, page_count: decode_page_count(&header) }))
}

fn decode_integer(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

fn decode_page_size(header: &[u8; HEADER_BYTES]) -> u64 {
    match decode_integer(&header[16..18]) {
        1 => PageSize::MAX.into(),
        byte_count => byte_count,
    }
}

/// The page count is valid while the change counter equals the version-valid-for number.
fn decode_page_count(header: &[u8; HEADER_BYTES]) -> Option<u64> {
    (header[24..28] == header[92..96]).then(|| decode_integer(&header[28..32]))
}

pub(crate) fn decode_file_size(header: &[u8; HEADER_BYTES]) -> Option<u64> {
    Some(decode_page_count(header)? * decode_page_size(header))
}

/// Takes SQLite's SHARED lock until `file` is closed. With a rollback journal, no process can then
/// write to the file. A WAL checkpoint still can. An open write transaction, whose commit that lock
/// would fail, is refused.
pub(crate) fn acquire_shared_lock(file: &File, path: &Path) -> Result<()> {
    let lock = describe_lock(libc::F_RDLCK, SHARED_LOCK_BYTES);
    // SAFETY: the descriptor is open, and `lock` is a valid `flock` that outlives the call.
    let has_writer =
        match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock) } {
            0 => has_conflicting_lock(file, describe_lock(libc::F_RDLCK, WRITER_LOCK_BYTES)),
            _ => match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::WouldBlock => Ok(true),
                error => Err(error),
            },
        };
    match has_writer.map_err(TransferError::wrap_io("lock", path))? {
        true => Err(TransferError::refuse_file(path, "is locked by an SQLite writer")),
        false => Ok(()),
    }
}

/// Fails if a connection in WAL mode has an open write transaction on `database_path`.
pub(crate) fn ensure_no_wal_writer(database_path: &Path) -> Result<()> {
    let mut path = database_path.to_owned();
    path.as_mut_os_string().push("-shm");
    let lock = describe_lock(libc::F_RDLCK, WAL_WRITER_LOCK_BYTES);
    match File::open(&path).and_then(|file| has_conflicting_lock(&file, lock)) {
        Ok(true) => Err(TransferError::refuse_file(database_path, "is locked by an SQLite writer")),
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(TransferError::wrap_io("read", &path)(error))
        }
        _ => Ok(()),
    }
}

/// Returns whether an SQLite connection holds a lock on `path`. One in WAL mode always does.
pub(crate) fn is_locked(path: &Path) -> io::Result<bool> {
    has_conflicting_lock(&File::open(path)?, describe_lock(libc::F_WRLCK, SHARED_LOCK_BYTES))
}

fn has_conflicting_lock(file: &File, mut lock: libc::flock) -> io::Result<bool> {
    // SAFETY: the descriptor is open, and `lock` is a valid `flock` that outlives the call.
    if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &raw mut lock) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(libc::c_int::from(lock.l_type) != libc::F_UNLCK)
}

fn describe_lock(lock_type: libc::c_int, bytes: Range<libc::off_t>) -> libc::flock {
    libc::flock {
        l_type: lock_type as _,
        l_whence: libc::SEEK_SET as _,
        l_start: bytes.start,
        l_len: bytes.end - bytes.start,
        l_pid: 0,
    }
}

/// Returns the WAL or rollback journal that SQLite would apply when it opens `database_path`.
///
/// The journal modes TRUNCATE and PERSIST leave a journal that is empty or starts with zeros.
pub fn find_pending_log(database_path: &Path) -> Result<Option<PathBuf>> {
    for suffix in ["-wal", "-journal"] {
        let mut path = database_path.to_owned();
        path.as_mut_os_string().push(suffix);
        let mut first_byte = [0];
        match File::open(&path).and_then(|mut file| file.read(&mut first_byte)) {
            Ok(_) if first_byte != [0] => return Ok(Some(path)),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(TransferError::wrap_io("read", &path)(error));
            }
            _ => {}
        }
    }
    Ok(None)
}
