//! Writing and removing files without delaying reads.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Weak,
};

use bytes::Bytes;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{
    MAX_ALIGNMENT, cost_model::PIECE_BYTES, device::Device, file::create_open_options,
    thread_pool::JobContext,
};
use crate::disk::create_revocation_error;

/// On a file system that is mounted with `discard`, releasing many blocks at once stalls the device
/// for tens of milliseconds. Smaller steps than this cost more time in all.
const SHRINK_STEP_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteMode {
    Create,
    Overwrite,
    Extend { offset: u64 },
}

/// The bytes of a file. The caller's future owns them, so that a thread that is blocked in the
/// kernel retains only its copy of one piece.
pub(super) struct ContentReader {
    buffers: Weak<Vec<Bytes>>,
    byte_count: usize,
    buffer_index: usize,
    buffer_offset: usize,
}

impl ContentReader {
    pub fn new(buffers: Weak<Vec<Bytes>>, byte_count: usize) -> Self {
        Self { buffers, byte_count, buffer_index: 0, buffer_offset: 0 }
    }

    /// Fills `space` with the next bytes, and with zeros after the last.
    fn copy_next_bytes(&mut self, mut space: &mut [u8]) -> io::Result<()> {
        let buffers = self.buffers.upgrade().ok_or_else(create_revocation_error)?;
        while let Some(buffer) = buffers.get(self.buffer_index) {
            self.buffer_offset += space.write(&buffer[self.buffer_offset..])?;
            if self.buffer_offset < buffer.len() {
                break;
            }
            (self.buffer_index, self.buffer_offset) = (self.buffer_index + 1, 0);
        }
        space.fill(0);
        Ok(())
    }
}

/// Writes the file `path`. Removes it if a write fails or the job is cancelled.
pub(super) fn write_file(
    device: &Device,
    job: &JobContext<'_>,
    path: &Path,
    content: ContentReader,
    mode: WriteMode,
    is_direct: bool,
) -> io::Result<()> {
    let mut options = create_open_options(is_direct);
    options.write(true).create_new(mode == WriteMode::Create);
    let file = job.make_call(|| options.open(path))?;
    let alignment = if is_direct { MAX_ALIGNMENT } else { 1 };
    let start_offset = if let WriteMode::Extend { offset } = mode { offset } else { 0 };
    write_pieces(device, job, file, start_offset, content, alignment).inspect_err(|_| {
        // The write error is the one to report.
        let _ = job.make_cleanup_call(|| fs::remove_file(path));
    })
}

fn write_pieces(
    device: &Device,
    job: &JobContext<'_>,
    file: File,
    start_offset: u64,
    mut content: ContentReader,
    alignment: usize,
) -> io::Result<()> {
    let padded_length = content.byte_count.next_multiple_of(alignment);
    if padded_length > PIECE_BYTES {
        // Allocating first gives few extents and reports a full disk before anything is written.
        job.make_call(|| {
            match fallocate(&file, FallocateFlags::empty(), 0, padded_length as u64) {
                Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
                Err(error) => Err(error.into()),
            }
        })?;
    }
    let piece_bytes = device.get_piece_bytes();
    let mut allocation = vec![0; padded_length.min(piece_bytes) + alignment];
    let start = allocation.as_ptr().align_offset(alignment);
    for offset in (0..padded_length).step_by(piece_bytes) {
        let piece = &mut allocation[start..][..(padded_length - offset).min(piece_bytes)];
        content.copy_next_bytes(piece)?;
        let _permit = device.acquire_time_blocking(job, piece.len())?;
        device.make_transfer(job, piece.len(), || {
            file.write_all_at(piece, start_offset + offset as u64)
        })?;
    }
    shrink_file(device, job, &file, start_offset + padded_length as u64)
}

/// Unlinks `path`, and then releases its blocks gradually unless the file has another name.
pub(super) fn remove_file(device: &Device, job: &JobContext<'_>, path: &Path) -> io::Result<()> {
    let file = job.make_call(|| File::options().write(true).open(path));
    job.make_call(|| fs::remove_file(path))?;
    if let Ok(file) = file
        && job.make_call(|| file.metadata()).is_ok_and(|metadata| metadata.nlink() == 0)
    {
        // After a failure, closing the file releases the remaining blocks.
        let _ = shrink_file(device, job, &file, SHRINK_STEP_BYTES);
    }
    Ok(())
}

/// Like [`fs::remove_dir_all`], but each call can be revoked and counts as progress.
pub(super) fn remove_directory(job: &JobContext<'_>, path: &Path) -> io::Result<()> {
    let entries = job.make_call(|| fs::read_dir(path)?.collect::<io::Result<Vec<_>>>())?;
    for entry in entries {
        let result = match entry.file_type()?.is_dir() {
            true => remove_directory(job, &entry.path()),
            false => job.make_call(|| fs::remove_file(entry.path())),
        };
        result.or_else(
            |error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) },
        )?;
    }
    job.make_call(|| fs::remove_dir(path))
}

fn shrink_file(
    device: &Device,
    job: &JobContext<'_>,
    file: &File,
    min_length: u64,
) -> io::Result<()> {
    let length = job.make_call(|| file.metadata())?.len();
    iter_shrink_steps(length, min_length).try_for_each(|length| {
        // A discard occupies the device about as long as a write of the same blocks.
        let _permit = device.acquire_time_blocking(job, SHRINK_STEP_BYTES as usize)?;
        job.make_call(|| file.set_len(length))
    })
}

/// Releases the blocks of `file` down to `min_length`, a megabyte at a time.
pub fn shrink_file_gradually(file: &File, min_length: u64) -> io::Result<()> {
    iter_shrink_steps(file.metadata()?.len(), min_length)
        .try_for_each(|length| file.set_len(length))
}

/// Iterates over the successive lengths of a file that shrinks from `length` to `min_length`.
fn iter_shrink_steps(length: u64, min_length: u64) -> impl Iterator<Item = u64> {
    let step_count = length.saturating_sub(min_length).div_ceil(SHRINK_STEP_BYTES);
    (0..step_count).rev().map(move |index| min_length + index * SHRINK_STEP_BYTES)
}
