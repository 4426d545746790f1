//! A local file as a source of pages.
//!
//! Metadata does not prove that a file is unchanged: a store through a shared mapping updates no
//! timestamp. So a file is identified by its content. Opening it hashes each chunk, and a later
//! read returns a chunk only if it still has that hash.

use std::{
    fs::{self, File, Metadata},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_client::PageSize;

use crate::{
    PageSource, Result, TransferError,
    opaque_file::{self, TRAILER_BYTES},
    source::{CHUNK_BYTES, MAX_CONCURRENT_CHUNKS, run_blocking},
    sqlite_file::{
        AUXILIARY_SUFFIXES, HEADER_BYTES, SqliteHeader, acquire_shared_lock, ensure_no_wal_writer,
        find_pending_log, read_header,
    },
};

/// An open file that is read as a whole number of pages.
#[derive(Clone, Debug)]
pub struct PageFile {
    file: Arc<File>,
    path: Arc<Path>,
    page_size: PageSize,
    page_count: u64,
    /// The path after which SQLite names a WAL or journal: it has no symbolic link.
    canonical_path: Arc<Path>,
    change_stamp: ChangeStamp,
    chunk_hashes: Arc<[blake3::Hash]>,
}

impl PageFile {
    /// Opens `path` and reads it once. An SQLite header determines the page size; `page_size` must
    /// not contradict it.
    ///
    /// Closing any descriptor of a file releases the process's POSIX locks on it, so the calling
    /// process must not have the file open in SQLite.
    pub async fn open(path: &Path, page_size: Option<PageSize>) -> Result<Self> {
        Self::open_file(path, None, |header_size| match (header_size, page_size) {
            (Some(actual), Some(expected)) if actual != expected => {
                Err(format!("has SQLite page size {actual}; expected {expected}"))
            }
            (actual, expected) => Ok(actual.or(expected).unwrap_or_default()),
        })
        .await
    }

    /// Like [`Self::open`], but for a comparison with a database of `page_size`. SQLite may use pages
    /// of another size in it. If they end within a page of `page_size`, that page is padded
    /// as the SQLite extension stores it.
    pub async fn open_for_comparison(path: &Path, page_size: PageSize) -> Result<Self> {
        Self::open_file(path, Some(PageSize::MIN), |_| Ok(page_size)).await
    }

    /// `select_page_size` gets the page size of the SQLite header, and may return a refusal. A file without
    /// that header consists of pages of `opaque_page_size`, by default the selected size.
    async fn open_file(
        path: &Path,
        opaque_page_size: Option<PageSize>,
        select_page_size: impl FnOnce(Option<PageSize>) -> Result<PageSize, String>,
    ) -> Result<Self> {
        let refuse = |reason: String| Err(TransferError::refuse_file(path, reason));
        let to_error = TransferError::wrap_io("open", path);
        // Opening a FIFO would block.
        if !fs::metadata(path).map_err(&to_error)?.is_file() {
            return refuse("is not a regular file".into());
        }
        let file = File::open(path).map_err(&to_error)?;
        acquire_shared_lock(&file, path)?;
        // The metadata is read first, so that a checkpoint after the next check is noticed.
        let metadata = file.metadata().map_err(&to_error)?;
        let canonical_path = fs::canonicalize(path).map_err(&to_error)?;
        if let Some(log_path) = find_pending_log(&canonical_path)? {
            return refuse(format!(
                "has pending changes in {}; stop its writers and run `PRAGMA \
                 wal_checkpoint(TRUNCATE)` on it in SQLite, or use a copy made by `VACUUM INTO`",
                log_path.display()
            ));
        }
        ensure_no_wal_writer(&canonical_path)?;
        let header = read_header(&file, path)?;
        let page_size = select_page_size(header.as_ref().map(|header| header.page_size))
            .map_err(|reason| TransferError::refuse_file(path, reason))?;
        let header_page_size = header
            .as_ref()
            .map_or(opaque_page_size.unwrap_or(page_size), |header| header.page_size);
        let file_page_size = u64::from(header_page_size).min(page_size.into());
        if !metadata.len().is_multiple_of(file_page_size) {
            return refuse(format!(
                "has {} bytes, which is not a multiple of page_size {file_page_size}",
                metadata.len()
            ));
        }
        let page_count = metadata.len().div_ceil(page_size.into());
        if let Some(SqliteHeader { page_size, page_count: Some(expected_count) }) = header
            && let page_count = metadata.len() / u64::from(page_size)
            && expected_count > page_count
        {
            return refuse(format!(
                "is truncated: it has {page_count} pages, and its header says {expected_count}"
            ));
        }
        let mut file = Self {
            file: file.into(),
            path: path.into(),
            page_size,
            page_count,
            canonical_path: canonical_path.into(),
            change_stamp: ChangeStamp::new(&metadata),
            chunk_hashes: Arc::default(),
        };
        file.chunk_hashes = file.hash_chunks().await?.into();
        file.check_metadata()?;
        Ok(file)
    }

    async fn hash_chunks(&self) -> Result<Vec<blake3::Hash>> {
        stream::iter(0..self.get_byte_count().div_ceil(CHUNK_BYTES as u64))
            .map(|index| async move { Ok(self.read_chunk(index).await?.1) })
            .buffered(MAX_CONCURRENT_CHUNKS)
            .try_collect()
            .await
    }

    /// Returns the current content of the chunk at `index`, and its hash.
    async fn read_chunk(&self, index: u64) -> Result<(Vec<u8>, blake3::Hash)> {
        let (file, offset) = (self.file.clone(), index * CHUNK_BYTES as u64);
        let byte_count = (self.get_byte_count() - offset).min(CHUNK_BYTES as u64);
        let unpadded_byte_count = byte_count.min(self.change_stamp.byte_count - offset);
        let result = run_blocking(move || {
            let mut content = vec![0; byte_count as usize];
            file.read_exact_at(&mut content[..unpadded_byte_count as usize], offset)?;
            if unpadded_byte_count < byte_count {
                let mut header = [0; HEADER_BYTES];
                file.read_exact_at(&mut header, 0)?;
                if opaque_file::is_opaque(&header) {
                    content.truncate(content.len() - TRAILER_BYTES);
                    content.extend(opaque_file::encode_trailer(offset + unpadded_byte_count));
                }
            }
            let hash = blake3::hash(&content);
            Ok((content, hash))
        });
        result.await.or_else(|error| {
            self.check_metadata()?;
            Err(TransferError::wrap_io("read", &self.path)(error))
        })
    }

    fn check_metadata(&self) -> Result<()> {
        let metadata = self.file.metadata().map_err(TransferError::wrap_io("read", &self.path))?;
        self.ensure_unchanged(ChangeStamp::new(&metadata) == self.change_stamp)
    }

    fn ensure_unchanged(&self, is_unchanged: bool) -> Result<()> {
        let create_error =
            || TransferError::refuse_file(&self.path, "changed while it was being read");
        is_unchanged.then_some(()).ok_or_else(create_error)
    }
}

/// Every `write` call changes it, even one whose effect is undone before the next read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ChangeStamp {
    byte_count: u64,
    status_change_time: (i64, i64),
}

impl ChangeStamp {
    fn new(metadata: &Metadata) -> Self {
        let status_change_time = (metadata.ctime(), metadata.ctime_nsec());
        Self { byte_count: metadata.len(), status_change_time }
    }
}

impl PageSource for PageFile {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn get_page_count(&self) -> u64 {
        self.page_count
    }

    fn get_identity(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for hash in self.chunk_hashes.iter() {
            hasher.update(hash.as_bytes());
        }
        format!("the file with {} bytes and digest {}", self.get_byte_count(), hasher.finalize())
    }

    async fn read_pages(&self, pages: &[u64]) -> Result<Bytes> {
        let pages = pages[0]..pages[0] + pages.len() as u64;
        let index = pages.start * u64::from(self.page_size) / CHUNK_BYTES as u64;
        let (content, hash) = self.read_chunk(index).await?;
        self.ensure_unchanged(hash == self.chunk_hashes[index as usize])?;
        let get_offset =
            |page| (page * u64::from(self.page_size) - index * CHUNK_BYTES as u64) as usize;
        Ok(Bytes::from(content).slice(get_offset(pages.start)..get_offset(pages.end)))
    }

    async fn check_unchanged(&self) -> Result<()> {
        self.ensure_unchanged(self.hash_chunks().await? == *self.chunk_hashes)?;
        // The shared lock does not stop a commit in WAL mode, which changes only the WAL.
        self.ensure_unchanged(find_pending_log(&self.canonical_path)?.is_none())?;
        self.check_metadata()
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
