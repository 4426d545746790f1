//! Fetches the missing pages of one admitted read.
//!
//! All pages are fetched at once, and each can need a block of every run. That alone can exceed what a
//! disk or the store serves within the queue timeout, however idle the server is. So after a refusal the
//! read keeps the pages that it has, and continues with fewer at a time.
//!
//! While the store is overloaded, a read starts with one page until it is admitted, so that a refusal is cheap.
//! An admitted read returns to more pages at a time, because neighboring ones share requests to the store.

use std::{future::poll_fn, pin::pin};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesOrdered};
use pagestore_protocol::ReadRequest;
use pagestore_scheduler::{READ_QUEUE_TIMEOUT, RequestAdmission, is_request_admitted};
use pagestore_storage::Replica;
use pagestore_types::{ApiError, ErrorCode};
use smallvec::SmallVec;
use tokio::time::sleep;

use crate::admission::PollQuota;

/// A refusal divides the number of pages that are fetched at once by this.
const WINDOW_DIVISOR: usize = 4;

pub(super) type PageList = SmallVec<[Bytes; 1]>;

/// Fills the empty ones of `pages`. A refusal fails the read if its database `is_overloaded`, or if a single page was being fetched.
pub(super) async fn fetch_pages(
    replica: &Replica,
    request: &ReadRequest,
    mut pages: PageList,
    quota: &PollQuota,
    is_overloaded: bool,
) -> Result<PageList, ApiError> {
    let mut admission = RequestAdmission::default();
    if let [page] = request.pages[..] {
        // `run_metered` would double the size of the future.
        let mut read = pin!(replica.get_view().read_page(page, request.lsn));
        let read = poll_fn(|context| {
            admission.poll_request(|| quota.poll_metered(read.as_mut(), context))
        });
        pages[0] = read.await?;
        return Ok(pages);
    }
    let mut read = Box::pin(fetch_several_pages(replica, request, pages, quota, is_overloaded));
    poll_fn(|context| admission.poll_request(|| read.as_mut().poll(context))).await
}

async fn fetch_several_pages(
    replica: &Replica,
    request: &ReadRequest,
    mut pages: PageList,
    quota: &PollQuota,
    is_overloaded: bool,
) -> Result<PageList, ApiError> {
    let read_page = |index: usize| {
        let read =
            quota.run_metered(replica.get_view().read_page(request.pages[index], request.lsn));
        read.map(move |result| (index, result))
    };
    let mut window_length = request.pages.len();
    loop {
        let missing_indexes = Vec::from_iter((0..pages.len()).filter(|&it| pages[it].is_empty()));
        let (mut indexes, mut is_refused) = (missing_indexes.into_iter(), false);
        let mut is_probing =
            !is_request_admitted() && replica.get_view().are_store_reads_overloaded();
        let mut read_count = if is_probing { 1 } else { window_length };
        let mut reads = FuturesOrdered::from_iter(indexes.by_ref().take(read_count).map(read_page));
        while let Some((index, result)) = reads.next().await {
            match result {
                Ok(page) => pages[index] = page,
                Err(error)
                    if error.code == ErrorCode::Throttled
                        && window_length > 1
                        && !is_overloaded =>
                {
                    is_refused = true;
                }
                Err(error) => return Err(error),
            }
            if is_refused {
                continue;
            }
            if is_request_admitted() {
                let step = if std::mem::take(&mut is_probing) { pages.len() } else { 1 };
                window_length = pages.len().min(window_length + step);
                read_count = window_length;
            } else {
                // A page that has needed no permit says nothing about the others.
                read_count = window_length.min(read_count + 1);
            }
            reads.extend(indexes.by_ref().take(read_count - reads.len()).map(read_page));
        }
        if !is_refused {
            return Ok(pages);
        }
        window_length = window_length.div_ceil(WINDOW_DIVISOR);
        // The queue that has caused the refusal takes this long to drain.
        sleep(READ_QUEUE_TIMEOUT / 2).await;
    }
}
