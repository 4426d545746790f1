//! Writing a whole file without delaying reads.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{MAX_ALIGNMENT, file::create_open_options};

/// A writer has one chunk in the device queue at a time, so a read waits for at most that much per
/// writer. See `journal/disk-io.md`.
const CHUNK_BYTES: usize = 256 * 1024;

/// Creates the file `path`. Stops and removes it if a write fails or `is_cancelled` returns true.
pub(super) fn create_file(
    path: &Path,
    content: &[u8],
    is_direct: bool,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<()> {
    if is_cancelled() {
        return Err(ErrorKind::Interrupted.into());
    }
    let file = create_open_options(is_direct).write(true).create_new(true).open(path)?;
    let alignment = if is_direct { MAX_ALIGNMENT } else { 1 };
    write_chunks(file, content, alignment, is_cancelled).inspect_err(|_| {
        // The write error is the one to report.
        let _ = fs::remove_file(path);
    })
}

fn write_chunks(
    mut file: File,
    content: &[u8],
    alignment: usize,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<()> {
    let padded_length = content.len().next_multiple_of(alignment);
    if padded_length > CHUNK_BYTES {
        // Allocating first gives few extents and reports a full disk before anything is written.
        match fallocate(&file, FallocateFlags::empty(), 0, padded_length as u64) {
            Ok(()) | Err(Errno::OPNOTSUPP) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let mut allocation = vec![0; padded_length.min(CHUNK_BYTES) + alignment];
    let start = allocation.as_ptr().align_offset(alignment);
    for chunk in content.chunks(CHUNK_BYTES) {
        if is_cancelled() {
            return Err(ErrorKind::Interrupted.into());
        }
        let buffer = &mut allocation[start..][..chunk.len().next_multiple_of(alignment)];
        buffer[..chunk.len()].copy_from_slice(chunk);
        buffer[chunk.len()..].fill(0);
        file.write_all(buffer)?;
    }
    Ok(())
}
