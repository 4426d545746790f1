//! A rollback journal, which only its own transaction ever reads.

use std::rc::Rc;

use pagestore_session::TemporaryFile;

use crate::{deletion_detector::DeletionDetector, error::Result, virtual_file::VirtualFile};

const MIN_PAGE_BYTES: usize = 512;
pub const JOURNAL_MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];

/// Returns what to write to a journal in place of `data`.
///
/// SQLite does not roll back a journal that names a missing super-journal, and those of this VFS
/// exist for no other. None is needed, since a transaction changes only one database. The record
/// is valid once it ends with the magic number, which no other write consists of.
pub fn omit_super_journal_record(data: &[u8]) -> &[u8] {
    if data == JOURNAL_MAGIC { &[0; JOURNAL_MAGIC.len()] } else { data }
}

pub struct Journal {
    content: TemporaryFile,
    deletion_detector: Option<Rc<DeletionDetector>>,
}

impl Journal {
    pub fn new(deletion_detector: Option<Rc<DeletionDetector>>) -> Self {
        Self { content: TemporaryFile::default(), deletion_detector }
    }
}

impl VirtualFile for Journal {
    fn get_size(&self) -> u64 {
        self.content.get_size()
    }

    fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<()> {
        Ok(self.content.read_at(buffer, offset)?)
    }

    fn write_at(&mut self, data: &[u8], offset: u64) -> Result<()> {
        if data.len() >= MIN_PAGE_BYTES {
            self.deletion_detector.iter().for_each(|detector| detector.record_change());
        }
        Ok(self.content.write_at(omit_super_journal_record(data), offset)?)
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        Ok(self.content.truncate(size)?)
    }
}
