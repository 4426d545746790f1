//! Writing a whole file without delaying reads.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use bytes::Bytes;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{MAX_ALIGNMENT, file::create_open_options, shrink_file_gradually};

/// A writer has one chunk in the device queue at a time, so a read waits for at most that much per
/// writer. See `journal/disk-io.md`.
const CHUNK_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteMode {
    Create,
    Overwrite,
}

/// Writes the file `path`. Stops and removes it if a write fails or `is_cancelled` returns true.
pub(super) fn write_file(
    path: &Path,
    content: &[Bytes],
    mode: WriteMode,
    is_direct: bool,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<()> {
    if is_cancelled() {
        return Err(ErrorKind::Interrupted.into());
    }
    let file = create_open_options(is_direct)
        .write(true)
        .create_new(mode == WriteMode::Create)
        .open(path)?;
    let alignment = if is_direct { MAX_ALIGNMENT } else { 1 };
    write_chunks(file, content, alignment, is_cancelled).inspect_err(|_| {
        // The write error is the one to report.
        let _ = fs::remove_file(path);
    })
}

fn write_chunks(
    mut file: File,
    content: &[Bytes],
    alignment: usize,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<()> {
    let padded_length = content.iter().map(Bytes::len).sum::<usize>().next_multiple_of(alignment);
    if padded_length > CHUNK_BYTES {
        // Allocating first gives few extents and reports a full disk before anything is written.
        match fallocate(&file, FallocateFlags::empty(), 0, padded_length as u64) {
            Ok(()) | Err(Errno::OPNOTSUPP) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let mut allocation = vec![0; padded_length.min(CHUNK_BYTES) + alignment];
    let start = allocation.as_ptr().align_offset(alignment);
    let mut pieces = content.iter().map(|piece| &piece[..]);
    let mut piece = &[][..];
    for offset in (0..padded_length).step_by(CHUNK_BYTES) {
        if is_cancelled() {
            return Err(ErrorKind::Interrupted.into());
        }
        let buffer = &mut allocation[start..][..(padded_length - offset).min(CHUNK_BYTES)];
        let mut space = &mut *buffer;
        while !space.is_empty()
            && let Some(source) =
                Some(piece).filter(|piece| !piece.is_empty()).or_else(|| pieces.next())
        {
            piece = &source[space.write(source)?..];
        }
        space.fill(0);
        file.write_all(buffer)?;
    }
    shrink_file_gradually(&file, padded_length as u64)
}
