//! A fixed sequence of pages, and its conversion to an ordered stream of chunks.

use std::{future::ready, iter, panic};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagestore_client::{PageSize, WrittenPages};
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

    /// Returns the next pages from `first_page` on that may have content. By default, all may.
    fn list_written_pages(
        &self,
        first_page: u64,
    ) -> impl Future<Output = Result<WrittenPages>> + Send {
        ready(Ok(list_all_pages(first_page)))
    }

    /// Returns the concatenated content of up to 1 MiB of ascending `pages`. If the source lists all
    /// its pages as written, they are consecutive and lie within one aligned MiB.
    fn read_pages(&self, pages: &[u64]) -> impl Future<Output = Result<Bytes>> + Send;

    /// Fails if the pages that have been read may not belong to one version.
    fn check_unchanged(&self) -> impl Future<Output = Result<()>> + Send;

    fn get_byte_count(&self) -> u64 {
        self.get_page_count().saturating_mul(self.get_page_size().into())
    }
}

/// Receives the number of bytes that are complete, counted from the first page.
pub type Progress<'a> = &'a (dyn Fn(u64) + Sync);

fn list_all_pages(first_page: u64) -> WrittenPages {
    WrittenPages { ranges: Vec::from_iter(iter::once(first_page..u64::MAX)), end_page: u64::MAX }
}

pub(crate) struct Chunk {
    /// Ascending and not empty.
    pub pages: Vec<u64>,
    pub content: Bytes,
}

impl Chunk {
    /// Returns the byte offset in the source and the content of each run of consecutive pages.
    fn into_extents(mut self) -> Vec<(u64, Bytes)> {
        let page_size = self.content.len() / self.pages.len();
        let runs = self.pages.chunk_by(|page, next_page| page + 1 == *next_page);
        runs.map(|run| {
            (run[0].saturating_mul(page_size as u64), self.content.split_to(run.len() * page_size))
        })
        .collect()
    }
}

/// Returns `byte_count` zeros in pieces.
pub(crate) fn iter_zeros(byte_count: u64) -> impl Iterator<Item = Bytes> {
    static ZEROS: [u8; PageSize::MAX.as_usize()] = [0; _];
    (0..byte_count).step_by(ZEROS.len()).map(move |offset| {
        Bytes::from_static(&ZEROS[..(byte_count - offset).min(ZEROS.len() as u64) as usize])
    })
}

/// Yields `convert` of each chunk of the written pages from `first_page` on, in order. Chunks are
/// read and converted ahead in parallel tasks.
pub(crate) fn stream_chunks<T: Send + 'static>(
    source: &impl PageSource,
    first_page: u64,
    convert: fn(Chunk) -> T,
) -> impl Stream<Item = Result<T>> + Unpin {
    let page_count = source.get_page_count();
    let chunk_page_count = CHUNK_BYTES / source.get_page_size().as_usize();
    let list_chunks = move |first_page: u64| async move {
        if first_page >= page_count {
            return Result::<_>::Ok(None);
        }
        let WrittenPages { ranges, end_page } = source.list_written_pages(first_page).await?;
        let mut pages = ranges.into_iter().flatten().take_while(move |&page| page < page_count);
        let mut next_length = chunk_page_count - (first_page % chunk_page_count as u64) as usize;
        let page_lists = iter::from_fn(move || {
            let length = std::mem::replace(&mut next_length, chunk_page_count);
            Some(Vec::from_iter(pages.by_ref().take(length))).filter(|pages| !pages.is_empty())
        });
        Ok(Some((stream::iter(page_lists).map(Result::<_>::Ok).boxed(), end_page)))
    };
    stream::try_unfold(first_page, list_chunks)
        .try_flatten()
        .map(move |pages| {
            let source = source.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let pages = pages?;
                let content = source.read_pages(&pages).await?;
                Ok(convert(Chunk { pages, content }))
            }))
        })
        .buffered(MAX_CONCURRENT_CHUNKS)
        .map(propagate_panic)
        .boxed()
}

/// Yields the extents of each chunk, and then an empty extent at the end of `source`.
pub(crate) fn stream_extents(
    source: &impl PageSource,
) -> impl Stream<Item = Result<Vec<(u64, Bytes)>>> + Unpin {
    let end = vec![(source.get_byte_count(), Bytes::new())];
    stream_chunks(source, 0, Chunk::into_extents).chain(stream::iter([Ok(end)]))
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
