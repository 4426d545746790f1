//! One version of a stored object.

use std::{fs::File, io, ops::Range, time::SystemTime};

use bytes::Bytes;

use super::{
    buffer::{BLOCK_SIZE, read_range},
    pool::FileLease,
};

/// A random number that identifies one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version(pub u64);

impl Version {
    /// No object has this version.
    pub const UNUSED: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Metadata {
    pub version: Version,
    pub byte_count: u64,
    pub write_time: SystemTime,
}

/// It stays readable after it has been replaced or deleted.
pub(crate) struct Object {
    pub metadata: Metadata,
    /// `None` if the file was missing at start-up. The object is then empty.
    pub(super) file: Option<FileLease>,
    /// Some or all of the content was missing at start-up.
    pub(super) is_damaged: bool,
    pub(super) cached_content: Option<Bytes>,
}

impl Object {
    pub(super) fn open_file(&self) -> io::Result<Option<(&FileLease, File)>> {
        self.file.as_ref().map(|lease| Ok((lease, lease.open_file()?))).transpose()
    }

    /// `range` must be within the object.
    pub(super) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        if let Some(content) = &self.cached_content {
            return Ok(content.slice(range.start as usize..range.end as usize));
        }
        let Some((_, file)) = self.open_file()? else { return Ok(Bytes::new()) };
        read_range(&file, BLOCK_SIZE as u64 + range.start, (range.end - range.start) as usize)
    }

    pub fn read_first_block(&self) -> io::Result<Bytes> {
        self.read_range(0..self.metadata.byte_count.min(BLOCK_SIZE as u64))
    }
}
