//! A fixed sequence of pages, and its conversion to an ordered stream of chunks.

use std::{ops::Range, panic};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use pagestore_client::PageSize;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::Result;

/// The unit of reads and commits. It is a multiple of every page size.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;
pub(crate) const MAX_CONCURRENT_CHUNKS: usize = 16;

/// Pages that do not change while they are read. Clones are cheap.
pub trait PageSource: Clone + Send + Sync + 'static {
    fn get_page_size(&self) -> PageSize;

    fn get_page_count(&self) -> u64;

    /// Returns a text that is equal only for sources with equal pages.
    fn get_identity(&self) -> String;

    /// Returns the concatenated content of `pages`, which lie within one aligned MiB.
    fn read_pages(&self, pages: Range<u64>) -> impl Future<Output = Result<Bytes>> + Send;

    /// Fails if the pages that have been read may not belong to one version.
    fn check_unchanged(&self) -> impl Future<Output = Result<()>> + Send;

    fn get_byte_count(&self) -> u64 {
        self.get_page_count().saturating_mul(self.get_page_size().into())
    }
}

/// Receives the number of bytes that are complete, counted from the first page.
pub type Progress<'a> = &'a (dyn Fn(u64) + Sync);

pub(crate) struct Chunk {
    pub pages: Range<u64>,
    pub content: Bytes,
}

/// Yields `convert` of each chunk from `first_page` on, in order. Chunks are read and converted
/// ahead in parallel tasks.
pub(crate) fn stream_chunks<T: Send + 'static>(
    source: &impl PageSource,
    first_page: u64,
    convert: fn(Chunk) -> T,
) -> impl Stream<Item = Result<T>> + Unpin {
    let page_count = source.get_page_count();
    let chunk_page_count = (CHUNK_BYTES / source.get_page_size().as_usize()) as u64;
    let get_boundary =
        move |index: u64| index.saturating_mul(chunk_page_count).max(first_page).min(page_count);
    let ranges = (first_page / chunk_page_count..page_count.div_ceil(chunk_page_count))
        .map(move |index| get_boundary(index)..get_boundary(index + 1));
    stream::iter(ranges.filter(|pages| !pages.is_empty()))
        .map(move |pages| {
            let source = source.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let content = source.read_pages(pages.clone()).await?;
                Ok(convert(Chunk { pages, content }))
            }))
        })
        .buffered(MAX_CONCURRENT_CHUNKS)
        .map(propagate_panic)
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    propagate_panic(tokio::task::spawn_blocking(function).await)
}

/// A task that is still awaited has not been aborted, so its only failure is a panic.
fn propagate_panic<T>(result: Result<T, JoinError>) -> T {
    result.unwrap_or_else(|error| panic::resume_unwind(error.into_panic()))
}
