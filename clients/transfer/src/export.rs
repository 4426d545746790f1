//! Writes a source of pages to a file or a stream.

use std::{
    fs::File,
    io::{self, Seek, Write},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::{self, Path, PathBuf},
};

use futures::TryStreamExt;
use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::TempPath;

use crate::{
    PageSource, Progress, Result, TransferError,
    opaque_file::{self, TRAILER_BYTES},
    source::{iter_zeros, run_blocking, stream_extents},
    sqlite_file::{find_pending_log, is_locked},
};

const TEMPORARY_PREFIX: &str = ".pagestore-export-";
const WRITEBACK_INTERVAL_BYTES: usize = 8 << 20;

/// Writes all pages to `output` in order, and returns it flushed.
pub async fn export_to_stream<Output: Write + Send + 'static>(
    source: &impl PageSource,
    output: Output,
    progress: Progress<'_>,
) -> Result<Output> {
    let write_zeros = |output: &mut Output, byte_count| {
        iter_zeros(byte_count).try_for_each(|zeros| output.write_all(&zeros))
    };
    write_pages(source, output, write_zeros, progress).await
}

/// Calls `append_zeros` for the pages that were never written. Omits the padding of an [opaque file](opaque_file).
async fn write_pages<Output: Write + Send + 'static>(
    source: &impl PageSource,
    mut output: Output,
    append_zeros: fn(&mut Output, u64) -> io::Result<()>,
    progress: Progress<'_>,
) -> Result<Output> {
    let mut chunks = stream_extents(source);
    let (mut byte_count, mut file_size, mut is_opaque) = (0, source.get_byte_count(), false);
    let mut derived_padding_bytes = None;
    while let Some(mut extents) = chunks.try_next().await? {
        for (offset, content) in &mut extents {
            if content.is_empty() {
                *offset = file_size;
                continue;
            }
            is_opaque |= *offset == 0 && opaque_file::is_opaque(content);
            if *offset == 0 {
                let page_size = source.get_page_size().into();
                derived_padding_bytes =
                    opaque_file::derive_padding_bytes(content, file_size, page_size);
            }
            if *offset + content.len() as u64 == file_size {
                let end = match is_opaque {
                    true => find_padding(source, content),
                    false => (derived_padding_bytes.map(|it| content.len() - it as usize))
                        .filter(|&start| content[start..].iter().all(|&byte| byte == 0)),
                };
                content.truncate(end.unwrap_or(content.len()));
                file_size = *offset + content.len() as u64;
            }
        }
        let write = move || {
            for (offset, content) in extents {
                if offset > byte_count {
                    append_zeros(&mut output, offset - byte_count)?;
                }
                output.write_all(&content)?;
                byte_count = offset + content.len() as u64;
            }
            output.flush().map(|()| (output, byte_count))
        };
        (output, byte_count) = run_blocking(write).await.map_err(TransferError::Output)?;
        progress(byte_count);
    }
    source.check_unchanged().await?;
    Ok(output)
}

/// Returns the index in `last_pages` from which they have only zeros and a trailer.
fn find_padding(source: &impl PageSource, last_pages: &[u8]) -> Option<usize> {
    let (stored_size, page_size) = (source.get_byte_count(), source.get_page_size().into());
    let padding_bytes = opaque_file::decode_padding_bytes(last_pages, stored_size, page_size)?;
    let start = last_pages.len().checked_sub(padding_bytes as usize)?;
    let zeros = last_pages.get(start..last_pages.len() - TRAILER_BYTES)?;
    zeros.iter().all(|&byte| byte == 0).then_some(start)
}

/// Writes all pages to a file that only its owner can read. `path` gets either the complete and
/// durable file or no change.
pub async fn export_to_file(
    source: &impl PageSource,
    path: &Path,
    may_overwrite: bool,
    progress: Progress<'_>,
) -> Result<()> {
    let to_error = TransferError::wrap_io("write", path);
    check_destination(source, path, may_overwrite)?;
    let absolute_path = path::absolute(path).map_err(&to_error)?;
    let directory = absolute_path.parent().unwrap_or(&absolute_path).to_owned();
    let (file, temporary_path) = create_temporary_file(&directory).map_err(&to_error)?;
    let output = WritebackFile { file, dirty_byte_count: 0 };
    let output = write_pages(source, output, WritebackFile::append_hole, progress).await.map_err(
        |error| match error {
            TransferError::Output(error) => to_error(error),
            error => error,
        },
    )?;
    let file = run_blocking(move || output.file.sync_all().map(|()| output.file))
        .await
        .map_err(&to_error)?;
    // A program may have opened the destination during the transfer.
    check_destination(source, path, may_overwrite)?;
    let publish = move || -> io::Result<()> {
        let temporary_path =
            temporary_path.map_or_else(|| link_unnamed_file(&file, &directory), Ok)?;
        if may_overwrite {
            temporary_path.persist(absolute_path)?;
        } else {
            temporary_path.persist_noclobber(absolute_path)?;
        }
        File::open(directory)?.sync_all()
    };
    run_blocking(publish).await.map_err(to_error)
}

/// Where the file system allows it, the file has no path, so that a crash leaves nothing behind.
fn create_temporary_file(directory: &Path) -> io::Result<(File, Option<TempPath>)> {
    match File::options().write(true).mode(0o600).custom_flags(libc::O_TMPFILE).open(directory) {
        Ok(file) if get_descriptor_path(&file).exists() => Ok((file, None)),
        _ => {
            let named_file =
                tempfile::Builder::new().prefix(TEMPORARY_PREFIX).tempfile_in(directory)?;
            let (file, path) = named_file.into_parts();
            Ok((file, Some(path)))
        }
    }
}

fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn link_unnamed_file(file: &File, directory: &Path) -> io::Result<TempPath> {
    let create_link = |path: &Path| {
        Ok(linkat(CWD, get_descriptor_path(file), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
    };
    let link = tempfile::Builder::new().prefix(TEMPORARY_PREFIX).make_in(directory, create_link)?;
    // A file system without a journal would otherwise keep the link count of zero in a power loss.
    file.sync_all().map(|()| link.into_temp_path())
}

fn check_destination(source: &impl PageSource, path: &Path, may_overwrite: bool) -> Result<()> {
    let reason = match (path.symlink_metadata(), find_pending_log(path)?) {
        (Ok(metadata), _) if !metadata.is_file() => "exists and is not a regular file".to_owned(),
        (Ok(_), _) if !may_overwrite => "already exists".to_owned(),
        (_, Some(log_path)) => {
            format!("would be corrupted when SQLite applies {} to it", log_path.display())
        }
        (Ok(metadata), _) if metadata.len() > 0 && source.get_page_count() == 0 => format!(
            "has {} bytes, and the selected version has no pages; remove the file to replace it",
            metadata.len()
        ),
        (Ok(_), _) if is_locked(path).map_err(TransferError::wrap_io("open", path))? => {
            "is in use by an SQLite connection, whose later commits would be lost".to_owned()
        }
        (_, None) => return Ok(()),
    };
    Err(TransferError::refuse_file(path, reason))
}

/// Starts writeback as data arrives, so that the disk works during the transfer, not after it.
struct WritebackFile {
    file: File,
    dirty_byte_count: usize,
}

impl WritebackFile {
    fn append_hole(&mut self, byte_count: u64) -> io::Result<()> {
        let size = self.file.stream_position()?.saturating_add(byte_count);
        self.file.set_len(size)?;
        self.file.seek(io::SeekFrom::End(0)).map(drop)
    }
}

impl Write for WritebackFile {
    fn write(&mut self, content: &[u8]) -> io::Result<usize> {
        let byte_count = self.file.write(content)?;
        self.dirty_byte_count += byte_count;
        if self.dirty_byte_count >= WRITEBACK_INTERVAL_BYTES {
            self.dirty_byte_count = 0;
            // SAFETY: the descriptor is open, and the call takes no pointer. It is only a hint: the
            // final `fsync` reports any failure.
            unsafe {
                libc::sync_file_range(self.file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE)
            };
        }
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_temporary_file_has_no_directory_entry_until_it_is_linked() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (mut file, _path) = create_temporary_file(directory.path()).unwrap();
        file.write_all(b"content").unwrap();
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        let path = link_unnamed_file(&file, directory.path()).unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"content");
    }
}
