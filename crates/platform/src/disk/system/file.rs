//! A file that is open for reading.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind},
    mem::ManuallyDrop,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use rustix::fs::{AtFlags, StatxFlags, statx};
use tokio::runtime::Handle;

use super::{MAX_ALIGNMENT, read::ReadOperation, ring};
use crate::{DiskFile, OperationGuard, disk::validate_range};

pub(super) fn create_open_options(is_direct: bool) -> OpenOptions {
    let mut options = OpenOptions::new();
    options.custom_flags(if is_direct { libc::O_DIRECT } else { 0 });
    options
}

/// Returns the alignment that `O_DIRECT` requires in `directory`, or `None` if it is unsupported.
pub(super) fn detect_direct_alignment(directory: &Path) -> io::Result<Option<usize>> {
    let path = directory.join(".direct-io-probe");
    let probe = create_open_options(true).write(true).create(true).open(&path);
    // A rejected `O_DIRECT` open can still have created the file.
    let _ = fs::remove_file(&path);
    let probe = match probe {
        Ok(probe) => probe,
        Err(error) if error.kind() == ErrorKind::InvalidInput => return Ok(None),
        Err(error) => return Err(error),
    };
    let alignment = match statx(&probe, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN) {
        Ok(status) if status.stx_mask & StatxFlags::DIOALIGN.bits() != 0 => {
            status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize
        }
        _ => MAX_ALIGNMENT,
    };
    Ok((1..=MAX_ALIGNMENT).contains(&alignment).then_some(alignment))
}

/// A descriptor that does not free a removed file's extents on the thread that drops it.
///
/// The last `close` of a removed file does that work, which would stall a reactor.
pub(super) struct Descriptor(ManuallyDrop<File>);

impl Descriptor {
    pub fn get_file(&self) -> &File {
        &self.0
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        // SAFETY: `self.0` is not used again.
        let file = unsafe { ManuallyDrop::take(&mut self.0) };
        if file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn_blocking(move || drop(file));
        }
    }
}

pub(super) struct SystemFile {
    descriptor: Arc<Descriptor>,
    byte_count: u64,
    alignment: usize,
    uses_io_uring: bool,
}

impl SystemFile {
    pub fn open(
        path: &Path,
        direct_alignment: Option<usize>,
        uses_io_uring: bool,
    ) -> io::Result<Self> {
        let file = create_open_options(direct_alignment.is_some()).read(true).open(path)?;
        Ok(Self {
            byte_count: file.metadata()?.len(),
            descriptor: Arc::new(Descriptor(ManuallyDrop::new(file))),
            alignment: direct_alignment.unwrap_or(1),
            uses_io_uring,
        })
    }
}

#[async_trait]
impl DiskFile for SystemFile {
    async fn read_range(
        &self,
        offset: u64,
        length: usize,
        guard: OperationGuard,
    ) -> io::Result<Bytes> {
        validate_range(offset, length, self.byte_count)?;
        if length == 0 {
            return Ok(Bytes::new());
        }
        let descriptor = Arc::clone(&self.descriptor);
        let (operation, result) =
            ReadOperation::new(descriptor, offset, length, self.alignment, guard);
        match self.uses_io_uring.then(ring::get_current_queue).flatten() {
            // A refused operation is dropped, which `result` reports.
            Some(queue) => drop(queue.send(operation).await),
            None => operation.run_on_blocking_pool(),
        }
        result.await.map_err(|_| io::Error::other("the runtime shut down during a disk read"))?
    }
}
