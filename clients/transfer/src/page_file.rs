//! A local file as a source of pages.

use std::{
    fs::{self, File, Metadata},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use pagestore_client::PageSize;

use crate::{
    PageSource, Result, TransferError,
    source::run_blocking,
    sqlite_file::{AUXILIARY_SUFFIXES, acquire_shared_lock, find_pending_log, read_header},
};

/// An open file whose size is a whole number of pages.
#[derive(Clone, Debug)]
pub struct PageFile {
    file: Arc<File>,
    path: Arc<Path>,
    page_size: PageSize,
    page_count: u64,
    identity: Arc<str>,
}

impl PageFile {
    /// Opens `path`. An SQLite header determines the page size; `page_size` must not contradict it.
    ///
    /// Closing any descriptor of a file releases the process's POSIX locks on it, so the calling
    /// process must not have the file open in SQLite.
    pub fn open(path: &Path, page_size: Option<PageSize>) -> Result<Self> {
        let refuse = |reason: String| Err(TransferError::refuse_file(path, reason));
        let to_error = TransferError::wrap_io("open", path);
        // Opening a FIFO would block.
        if !fs::metadata(path).map_err(&to_error)?.is_file() {
            return refuse("is not a regular file".into());
        }
        let file = File::open(path).map_err(&to_error)?;
        acquire_shared_lock(&file, path)?;
        // The identity is taken first, so that a checkpoint after the next check is noticed.
        let metadata = file.metadata().map_err(&to_error)?;
        // SQLite resolves symbolic links before it names a WAL or journal.
        if let Some(log_path) = find_pending_log(&fs::canonicalize(path).map_err(&to_error)?)? {
            return refuse(format!(
                "has pending changes in {}; stop its writers and run `PRAGMA \
                 wal_checkpoint(TRUNCATE)` on it in SQLite, or use a copy made by `VACUUM INTO`",
                log_path.display()
            ));
        }
        let header = read_header(&file, path)?;
        let page_size = match (header.as_ref().map(|header| header.page_size), page_size) {
            (Some(actual), Some(expected)) if actual != expected => {
                return refuse(format!("has SQLite page size {actual}; expected {expected}"));
            }
            (actual, expected) => actual.or(expected).unwrap_or_default(),
        };
        if !metadata.len().is_multiple_of(page_size.into()) {
            return refuse(format!(
                "has {} bytes, which is not a multiple of page_size {page_size}",
                metadata.len()
            ));
        }
        let page_count = metadata.len() / u64::from(page_size);
        if let Some(expected_count) = header.and_then(|header| header.page_count)
            && expected_count > page_count
        {
            return refuse(format!(
                "is truncated: it has {page_count} pages, and its header says {expected_count}"
            ));
        }
        let identity = format_identity(&metadata).into();
        Ok(Self { file: file.into(), path: path.into(), page_size, page_count, identity })
    }
}

/// Every write sets the status change time, which unlike the modification time cannot be reset.
fn format_identity(metadata: &Metadata) -> String {
    format!(
        "the file with inode {}, size {} and ctime {}.{:09}",
        metadata.ino(),
        metadata.len(),
        metadata.ctime(),
        metadata.ctime_nsec()
    )
}

impl PageSource for PageFile {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn get_page_count(&self) -> u64 {
        self.page_count
    }

    fn get_identity(&self) -> String {
        self.identity.to_string()
    }

    async fn read_pages(&self, pages: Range<u64>) -> Result<Bytes> {
        let (file, page_size) = (self.file.clone(), u64::from(self.page_size));
        let result = run_blocking(move || {
            let mut content = vec![0; ((pages.end - pages.start) * page_size) as usize];
            file.read_exact_at(&mut content, pages.start * page_size).map(|()| content.into())
        });
        result.await.or_else(|error| {
            self.check_unchanged()?;
            Err(TransferError::wrap_io("read", &self.path)(error))
        })
    }

    fn check_unchanged(&self) -> Result<()> {
        let metadata = self.file.metadata().map_err(TransferError::wrap_io("read", &self.path))?;
        if *format_identity(&metadata) != *self.identity {
            return Err(TransferError::refuse_file(&self.path, "changed while it was being read"));
        }
        Ok(())
    }
}

/// Returns the sorted entries of `directory`, except subdirectories, names that start with a dot,
/// and the auxiliary files of the SQLite databases in it.
pub fn list_page_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let to_error = TransferError::wrap_io("list", directory);
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).map_err(&to_error)? {
        let entry = entry.map_err(&to_error)?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_auxiliary = (AUXILIARY_SUFFIXES.iter())
            .filter_map(|suffix| name.strip_suffix(suffix))
            .any(|database_name| directory.join(database_name).is_file());
        if !(is_auxiliary || name.starts_with('.') || entry.path().is_dir()) {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}
