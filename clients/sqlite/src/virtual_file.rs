//! The safe interface behind SQLite's `sqlite3_io_methods`.

use std::{ffi::c_int, rc::Rc};

use pagestore_session::TemporaryFile;

use crate::{
    deletion_detector::DeletionDetector,
    error::{Error, Result},
};

pub enum PragmaResult {
    /// SQLite must execute the pragma.
    NotHandled,
    Value(String),
    /// Computes the result once the file is no longer borrowed, so that SQLite can access it.
    Deferred(Box<dyn FnOnce() -> Result<Self>>),
}

/// How SQLite learns the page size. It has read the header before the file was opened, and has assumed its default.
#[derive(PartialEq, Eq)]
pub enum PageSizeStep {
    None,
    /// The next read transaction must read nothing else.
    ReadHeader,
    /// A read would precede `PRAGMA key`, or find no header.
    RunPragma(u64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Lock,
    Read,
    Write,
    /// A truncation, or a phase of a commit.
    Commit,
}

/// A file as SQLite's pager uses it. The defaults suit a file that is private to one connection.
pub trait VirtualFile {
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

    /// Returns what the journal of this file reports its writes to.
    fn get_deletion_detector(&self) -> Option<Rc<DeletionDetector>> {
        None
    }

    /// The first commit phase. A rollback that restores pages calls it too.
    fn prepare_commit(&mut self, _super_journal_path: Option<&str>) -> Result<()> {
        Ok(())
    }

    /// Precedes the writes of a `VACUUM`.
    fn prepare_overwrite(&mut self) {}

    /// Follows the first commit phase of all databases, if this VFS has their super-journal.
    fn commit_at_super_journal_deletion(&mut self) -> Result<()> {
        Ok(())
    }

    /// The second commit phase.
    fn commit(&mut self) -> Result<()> {
        Ok(())
    }

    /// Follows a failed `operation`, whose result code has `default_code`. Returns the error for SQLite.
    fn handle_failure(
        &mut self,
        error: Error,
        _default_code: c_int,
        _operation: Operation,
    ) -> Error {
        error
    }

    /// Discards any writes that have not been committed.
    fn end_write(&mut self) {}

    fn end_read(&mut self) {}

    fn execute_pragma(&mut self, _name: &str, _argument: Option<&str>) -> Result<PragmaResult> {
        Ok(PragmaResult::NotHandled)
    }

    /// Follows the open of a main database, or of an attached one with a VFS shim.
    fn prepare_page_size(&mut self) -> Result<PageSizeStep> {
        Ok(PageSizeStep::None)
    }
}

impl VirtualFile for TemporaryFile {
    fn get_size(&self) -> u64 {
        TemporaryFile::get_size(self)
    }

    fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<()> {
        Ok(TemporaryFile::read_at(self, buffer, offset)?)
    }

    fn write_at(&mut self, data: &[u8], offset: u64) -> Result<()> {
        Ok(TemporaryFile::write_at(self, data, offset)?)
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        Ok(TemporaryFile::truncate(self, size)?)
    }
}
